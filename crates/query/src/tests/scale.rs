//! The rounds and bytes of a query at 800 stand-in sites, each with a full window of a million customers:
//!
//! `cargo test --release -p safezone-query scale -- --ignored --nocapture`
//!
//! With `ONLY`, it runs the cases whose rules have that text.
//! A stand-in draws its rows anew at each pass, since one machine cannot hold them all. So this says nothing of a site's time.

use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Poisson};
use safezone_rules::GroupKey;
use safezone_zones::Condition;
use xxhash_rust::xxh3::xxh3_64;

use super::condition;
use crate::*;

const SITES: usize = 800;
const CUSTOMERS: usize = 1_000_000;
const THREADS: usize = 4;

/// Each customer's share of the records by Zipf's law, and its ratio of errors. That is 0.2%, and for 30 customers 5% to 60%.
static FLEET: LazyLock<Vec<(f64, f64)>> = LazyLock::new(|| {
    let harmonic: f64 = (1..=CUSTOMERS).map(|rank| 1.0 / rank as f64).sum();
    let mut fleet = Vec::from_iter((1..=CUSTOMERS).map(|rank| (1.0 / rank as f64 / harmonic, 0.002)));
    (0..30u32).for_each(|nth| {
        fleet[20 * 7usize.pow(nth % 6) + nth as usize].1 = 0.05 + 0.019 * f64::from(nth * 7 % 30)
    });
    fleet
});

fn dice(site: usize, customer: usize) -> u64 {
    xxh3_64(&(site * CUSTOMERS + customer).to_le_bytes())
}

/// A site has 45 to 135 million records, and each customer is a quarter to four times as busy there as on average.
struct StandIn(usize);

impl StandIn {
    #[expect(clippy::cast_possible_truncation, reason = "they are counts")]
    fn sums(&self, customer: usize) -> [i128; 2] {
        let (dice, (share, errors)) = (dice(self.0, customer), FLEET[customer]);
        let size = 45e6 + 90e6 * (self.0 as f64 / SITES as f64);
        let mean = size * share * [0.25, 0.5, 1.0, 4.0][dice as usize % 4] / 1.4375;
        let rng = &mut SmallRng::seed_from_u64(dice);
        let [failed, others] =
            [errors, 1.0 - errors].map(|part| Poisson::new(mean * part).unwrap().sample(rng) as i64);
        [(failed + others).into(), failed.into()]
    }
}

impl Rows for StandIn {
    fn slots(&self) -> usize {
        CUSTOMERS
    }

    fn each(&self, visit: &mut dyn FnMut(usize, &[i128])) {
        (0..CUSTOMERS).for_each(|customer| visit(customer, &self.sums(customer)));
    }

    fn entry(&self, slot: usize) -> (GroupKey, Vec<i128>) {
        (GroupKey::new([format!("customer-{slot:07}")]), self.sums(slot).to_vec())
    }

    fn slot_of(&self, key: &GroupKey) -> Option<usize> {
        key.values().next()?.strip_prefix("customer-")?.parse().ok()
    }
}

fn play(condition: &Condition, questions: Receiver<(usize, Request)>, answers: Sender<(usize, Answer)>) {
    let mut witnesses = std::collections::HashMap::new();
    for (site, request) in questions {
        let mut summary = None;
        let witness = witnesses.entry(site).or_insert_with(|| {
            let made = Witness::new(
                Box::new(StandIn(site)),
                Condition { min_records: 0, ..condition.clone() },
                false,
            );
            summary = Some(made.1);
            made.0
        });
        let reply = witness.answer(&request).unwrap();
        answers
            .send((site, if let Some(it) = summary { Answer::Begun(it, reply) } else { Answer::More(reply) }))
            .unwrap();
    }
}

/// Also gives the rounds, the bytes of the site that has most, and the leader's own time.
fn inquire(goal: Goal, condition: &Condition, budget: usize) -> (Outcome, usize, usize, Duration) {
    std::thread::scope(|scope| {
        let (to_leader, answers) = channel();
        let threads = [(); THREADS].map(|()| {
            let ((to_sites, questions), to_leader) = (channel(), to_leader.clone());
            scope.spawn(move || play(condition, questions, to_leader));
            to_sites
        });
        let mut inquiry = Inquiry::new(goal, condition.clone(), &[0; SITES], budget);
        let (mut requests, mut rounds, mut bytes, mut took) =
            (inquiry.next_round(), 0, [0; SITES], Duration::ZERO);
        while !requests.is_empty() {
            for (site, request) in &requests {
                bytes[*site] += Question::More(u64::MAX >> 20, request.clone()).encode(u64::MAX).len();
                threads[site % THREADS].send((*site, request.clone())).unwrap();
            }
            let (come, began) = (Vec::from_iter(answers.iter().take(requests.len())), Instant::now());
            for (site, answer) in come {
                bytes[site] += answer.encode().len();
                match answer {
                    Answer::Begun(summary, reply) => inquiry.take(site, Some(summary), reply).unwrap(),
                    Answer::More(reply) => inquiry.take(site, None, reply).unwrap(),
                    _ => unreachable!(),
                }
            }
            (requests, rounds, took) = (inquiry.next_round(), rounds + 1, took + began.elapsed());
        }
        (inquiry.outcome(), rounds, bytes.into_iter().max().unwrap(), took)
    })
}

#[test]
#[ignore = "a measurement"]
fn eight_hundred_sites_with_a_million_customers() {
    let of_customer = |customer| {
        (0..SITES).map(|site| StandIn(site).sums(customer)).fold([0; 2], |a, b| [a[0] + b[0], a[1] + b[1]])
    };
    let truth: Vec<[i128; 2]> = std::thread::scope(|scope| {
        let part = |nth| {
            scope.spawn(move || {
                Vec::from_iter((nth * CUSTOMERS / THREADS..(nth + 1) * CUSTOMERS / THREADS).map(of_customer))
            })
        };
        Vec::from_iter((0..THREADS).map(part)).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let cases = [
        (Goal::Top(10), "value = 'sum(x)', above = 0", 5000),
        (Goal::Top(10), "value = 'mean(x)', above = 0, min_records = 1000", 5000),
        (Goal::Top(10), "value = 'mean(x)', above = 0, min_records = 10_000", 5000),
        (Goal::Across, "value = 'mean(x)', above = 0.04, min_records = 100_000", (16 << 20) / SITES),
        (Goal::Across, "value = 'mean(x)', above = 0.04, min_records = 1000", (16 << 20) / SITES),
    ];
    let only = std::env::var("ONLY").unwrap_or_default();
    for (goal, rule, budget) in cases.into_iter().filter(|(_, rule, _)| rule.contains(&only)) {
        let condition = condition(rule);
        let (outcome, rounds, bytes, took) = inquire(goal, &condition, budget);
        let values = truth.iter().filter_map(|sums| condition.judge(sums).value());
        let mut best = Vec::from_iter(values.filter(|value| condition.limit.is_across(*value)));
        best.sort_by(|a, b| b.total_cmp(a));
        best.truncate(if goal == Goal::Across { usize::MAX } else { 10 });
        let found = best.iter().filter(|value| outcome.rows.iter().any(|row| row.rank == **value)).count();
        assert!(!outcome.is_proved || found == best.len());
        println!(
            "{goal:?} of {rule}: {rounds} rounds, {bytes} bytes at most, {took:.0?} at the leader; {found} of {} found, {} proved",
            best.len(),
            outcome.proved_rows
        );
    }
}

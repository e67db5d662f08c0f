//! Whole records from servers of uneven size, under rules with and without `where` and `by`.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safezone_ingest::{Decoder, Encoding, Format, Limits};

use super::*;
use crate::window::Pane;

const RULES: &str = "window = '1m'\nfields = { status.type = 'number', host.type = 'string' }\nrule = [
    { name = 'share', value = 'mean(status >= 500)', above = 0.1 },
    { name = 'errors', value = 'count()', where = 'status >= 500', above = 100 },
    { name = 'share-by-host', value = 'mean(status >= 500)', by = ['host'], above = 0.1 },
    { name = 'errors-by-host', value = 'count()', where = 'status >= 500', by = ['host'], above = 100 },
    { name = 'quiet-by-host', value = 'count()', by = ['host'], below = 5 },
]";
/// For each of those, whether it has a `where`, and a `by`.
const KINDS: [[bool; 2]; 5] = [[false, false], [true, false], [false, true], [true, true], [false, true]];

fn request(host: &str, status: u32) -> String {
    format!("{{\"host\": \"{host}\", \"status\": {status}}}\n")
}

impl Rig {
    /// A source covers the last second with these records.
    fn ship(&mut self, name: &str, more: &str, body: &str) {
        let decoded = Decoder::new(&self.rules, Limits::default()).decode(
            Format::Ndjson,
            Encoding::Identity,
            body.as_bytes(),
        );
        let (rules, batch) = (&self.rules, decoded.unwrap().batch);
        let mut lines = Lines::new(rules, batch.records as u64, Pane::of(rules, &batch).counted(rules));
        lines.keys = KeyCounts::of(rules, &batch);
        self.request(&format!("source={name}&every_ms=1000&from_age_ms=1000{more}"), Some(lines));
    }

    fn doubts(&self) -> Vec<bool> {
        self.gaps.iter().map(Gaps::forbid_safe).collect()
    }
}

#[test]
fn a_rule_by_customer_waits_for_a_small_source_that_had_most_of_one_until_that_moves_or_the_source_expires() {
    let by_host = Vec::from(KINDS.map(|[_, has_by]| has_by));
    for ending in ["moves", "expires", "is shared"] {
        let mut rig = Rig::new(&format!("source_expiry = '5m'\n{RULES}"));
        let large = |acme| request("shop", 200).repeat(100) + &request("acme", 200).repeat(acme);
        let elsewhere = if ending == "is shared" { 10 } else { 1 };
        rig.run(70, |rig| {
            rig.ship("small", "", &request("acme", 200).repeat(10));
            rig.ship("large", "", &large(elsewhere));
        });
        rig.run(100, |rig| rig.ship("large", "", &large(elsewhere)));
        if ending != "is shared" {
            assert_eq!((rig.doubts(), rig.state("small")), (by_host.clone(), Some(SourceState::Awaited)));
            assert!(
                rig.gaps[4].iter().all(|gap| gap.part == safezone_protocol::Part::WHOLE),
                "acme looks silent"
            );
        }
        if ending == "expires" {
            rig.restart(0);
            rig.run(150, |rig| rig.ship("large", "", &large(1)));
            assert_eq!(rig.doubts(), by_host);
        }
        rig.run(90, |rig| rig.ship("large", "", &large(if ending == "expires" { 1 } else { 11 })));
        assert_eq!(rig.doubts(), [false; 5], "{ending}");
    }
}

#[derive(Clone)]
struct Server {
    name: String,
    records: usize,
    /// The second from which its shipper has been dead.
    died: Option<u64>,
    has_had_errors: bool,
}

/// Whether a rule must be in doubt, if the truth is not too near the tolerance to say. `was_over` if the dead have lacked
/// more than that at any time since they died.
fn is_due(servers: &[Server], has_where: bool, tolerance: f64, was_over: &mut bool) -> Option<bool> {
    let dead = || servers.iter().filter(|it| it.died.is_some());
    let lack = dead().map(|it| it.records).sum::<usize>() as f64
        / servers.iter().map(|it| it.records).sum::<usize>() as f64;
    *was_over = dead().count() > 0 && (*was_over || lack > 0.8 * tolerance);
    match lack > 1.1 * tolerance {
        true => Some(true),
        false if *was_over || has_where && dead().any(|it| it.has_had_errors) => None,
        false => Some(false),
    }
}

/// Gives how many times a rule had to be in doubt, and to be SAFE beside a dead shipper.
fn run(seed: u64) -> [usize; 2] {
    let mut rng = StdRng::seed_from_u64(seed);
    let tolerance = [0.2, 0.2, 0.0, 0.4][usize::try_from(seed % 4).unwrap()];
    let mut rig = Rig::new(&format!("source_tolerance = {tolerance:?}\n{RULES}"));
    let new = |name, records| Server { name, records, died: None, has_had_errors: false };
    let sizes = Vec::from_iter((0..rng.random_range(2..12)).map(|_| [2, 5, 10, 40][rng.random_range(0..4)]));
    let mut servers =
        Vec::from_iter(sizes.iter().zip(0..).map(|(size, nth)| new(format!("web-{nth}"), *size)));
    let (mut settled, mut was_over, mut judged) = (20, false, [0; 2]);
    for second in 0..300 {
        let nth = rng.random_range(0..servers.len());
        let is_live = servers[nth].died.is_none();
        // Something happens only now and then, and has some seconds to show.
        match rng.random_range(0..7) {
            _ if second < settled + 8 => {}
            0 | 1 if is_live => (servers[nth].died, settled) = (Some(second), second + 6),
            2 if !is_live => {
                (_, _, settled) = (rig.sources.retire(&servers[nth].name), servers.remove(nth), second + 1)
            }
            2 if is_live => (_, settled) = (rig.restart(0), second + 1),
            // A rollout replaces some of the live servers, or an autoscaler takes them away.
            kind @ (3 | 4) if is_live => {
                let leaving =
                    Vec::from_iter(servers.extract_if(.., |it| it.died.is_none() && rng.random_ratio(2, 3)));
                for old in leaving {
                    rig.ship(
                        &old.name,
                        "&state=stopping&leaving=true",
                        &request("shop", 200).repeat(old.records),
                    );
                    servers.extend((kind == 3).then(|| new(format!("{}-{second}", old.name), old.records)));
                }
                settled = second + 7;
            }
            5 if is_live => {
                servers[nth].has_had_errors = true;
                rig.request(
                    &format!("source={}&every_ms=1000", servers[nth].name),
                    Some(Lines::new(&rig.rules, 0, [0, 1, 0, 1, 0])),
                );
            }
            _ => {}
        }
        if servers.is_empty() {
            break;
        }
        for server in servers.iter().filter(|it| it.died.is_none()) {
            let hosts =
                (0..server.records).map(|_| request(["shop", "blog", "api"][rng.random_range(0..3)], 200));
            rig.ship(&server.name, "", &String::from_iter(hosts));
        }
        rig.run(1, |_| {});
        for (is_doubted, [has_where, has_by]) in rig.doubts().into_iter().zip(KINDS) {
            // A server with over a third of the load may well have most of some customer.
            let may_own = has_by && tolerance > 0.3 && servers.iter().any(|it| it.died.is_some());
            let due = is_due(&servers, has_where, tolerance, &mut was_over)
                .filter(|due| second >= settled && (*due || !may_own));
            assert!(
                due.is_none_or(|due| due == is_doubted),
                "seed {seed} at {second} s: {:?} of {:?}",
                rig.doubts(),
                rig.gaps
            );
            judged[0] += usize::from(due == Some(true));
            judged[1] += usize::from(due == Some(false) && servers.iter().any(|it| it.died.is_some()));
        }
    }
    judged
}

#[test]
fn a_rule_is_in_doubt_just_when_the_dead_shippers_have_more_than_the_tolerance_of_what_the_site_serves() {
    let seeds = std::env::var("SEEDS").map_or(40, |it| it.parse().unwrap());
    let judged = (0..seeds).map(run).fold([0; 2], |sum, more| [sum[0] + more[0], sum[1] + more[1]]);
    assert!(judged.iter().all(|times| *times > 1_000), "{judged:?}");
}

/// See journal/bugs/lagging-servers-customer-is-safe-or-silent.md.
#[test]
#[should_panic(expected = "a customer of the live server is in doubt")]
fn a_lagging_sources_own_customer_puts_no_other_in_doubt() {
    let (mut rig, shop) = (Rig::new(RULES), request("shop", 200).repeat(100));
    rig.run(70, |rig| {
        rig.ship("small", "", &request("acme", 200).repeat(10));
        rig.ship("large", "", &shop);
    });
    rig.run(10, |rig| rig.ship("large", "", &shop));
    assert!(!rig.gaps[2].forbid_safe(), "a customer of the live server is in doubt");
}

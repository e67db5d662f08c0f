//! Whole inquiries over tables in memory, against sums over all of them.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Zipf};
use safezone_rules::sums::SplitRows;
use safezone_rules::{GroupKey, KeyRef, RuleSet};
use safezone_zones::Condition;

use crate::*;

type Records = Vec<(String, Vec<i128>)>;

fn condition(rule: &str) -> Condition {
    let fields = "x.type = 'number', c = { type = 'category', values = ['a', 'b', 'c'] }";
    let rules =
        RuleSet::parse(&format!("fields = {{ {fields} }}\nrule = [{{ name = 'r', {rule} }}]")).unwrap();
    rules.rules()[0].condition.clone()
}

fn table(records: &Records, dims: usize) -> Table {
    let (mut table, mut rows) = (Table::new(dims, 7), RowList::new(dims));
    for (key, sums) in records {
        let start = rows.row(KeyRef::new(key.as_bytes())) * dims;
        rows.sums()[start..].copy_from_slice(sums);
    }
    table.add(&rows);
    table
}

/// Runs an inquiry through the messages' bytes, and checks all that it claims. Site 0 falls silent in round `dies_in`.
fn inquire(
    condition: &Condition,
    sites: &[Records],
    classes: usize,
    top: usize,
    dies_in: usize,
) -> (Outcome, usize) {
    let tables = Vec::from_iter(sites.iter().map(|records| table(records, condition.dims())));
    let class_of = Vec::from_iter((0..sites.len()).map(|site| site % classes));
    let (mut inquiry, mut rounds, mut gone) = (Inquiry::new(condition, &class_of, top, 8 << 20), 0, 0);
    loop {
        let requests = inquiry.next_round();
        if requests.is_empty() {
            break;
        }
        rounds += 1;
        for (site, request) in requests {
            if site == 0 && rounds == dies_in {
                inquiry.give_up(0);
                gone = 1;
                continue;
            }
            let answer = tables[site].answer(condition, &decode(&encode(&request)).unwrap());
            inquiry.take(site, decode(&encode(&answer)).unwrap()).unwrap();
        }
    }
    let outcome = inquiry.outcome();
    let mut truth = BTreeMap::new();
    for (site, records) in sites.iter().enumerate().skip(gone) {
        for (key, sums) in records {
            let row = truth.entry((site % classes, GroupKey::new([key]))).or_insert(vec![0; sums.len()]);
            row.iter_mut().zip(sums).for_each(|(sum, more)| *sum += more);
        }
    }
    outcome.rows.iter().for_each(|row| assert_eq!(row.sums, truth[&(row.class, row.key.clone())]));
    let weights = Weights::at(condition, &outcome.total);
    let mut scores = Vec::from_iter(truth.values().map(|sums| weights.score(sums)));
    scores.sort_by(|a, b| b.total_cmp(a));
    for (row, best) in outcome.rows.iter().zip(&scores).take(outcome.proved_rows) {
        assert!(
            (weights.score(&row.sums) - best).abs() <= 1e-6 * best.abs(),
            "{row:?} is not the best, {best}"
        );
    }
    assert!(!outcome.is_proved || outcome.proved_rows == top.min(scores.len()));
    (outcome, rounds)
}

const ERRORS: &str = "value = 'mean(x)', above = 0.05";

fn names(outcome: &Outcome) -> Vec<&str> {
    outcome.rows.iter().flat_map(|row| row.key.values()).collect()
}

#[test]
fn random_fleets_get_exact_rows_and_claim_no_more_than_is_true() {
    let mut proved = 0;
    for seed in 0..300u16 {
        let rng = &mut StdRng::seed_from_u64(seed.into());
        let rule = [ERRORS, "value = 'mean(x)', below = 0.5", "value = 'variance(x)', above = 0.1"]
            [usize::from(seed) % 3];
        let condition = condition(rule);
        let keys =
            Zipf::new([5.0, 500.0, 50_000.0][rng.random_range(0..3)], rng.random_range(0.3..1.5)).unwrap();
        let (count, rate) = (rng.random_range(1..12), rng.random_range(0.0..0.6));
        let mut site = |_| {
            let records = rng.random_range(0..8000);
            let record = |_| {
                let (key, x) = (keys.sample(rng), i128::from(rng.random_bool(rate)));
                (format!("/{key}"), [1, x, x][..condition.dims()].to_vec())
            };
            (0..records).map(record).collect()
        };
        let sites = Vec::from_iter((0..count).map(&mut site));
        // The weights of a variance follow the records, and those of a site that is given up have moved them.
        let dies_in = rng.random_range(0..if seed % 3 == 2 { 2 } else { 6 });
        let (classes, top) = (rng.random_range(1..3), rng.random_range(1..30));
        proved += usize::from(inquire(&condition, &sites, classes, top, dies_in).0.is_proved);
    }
    assert!(proved > 250, "only {proved} tops were proved");
}

#[test]
fn a_row_that_is_best_nowhere_and_best_overall_is_found() {
    let site = |site: usize| {
        let local = (0..100).map(move |nth| (format!("own-{site}-{nth}"), vec![20, 20]));
        let healthy = (0..5000).map(|nth| (format!("fine-{nth}"), vec![3, 0]));
        local.chain(healthy).chain([("everywhere".into(), vec![5, 5])]).collect()
    };
    let (outcome, _) = inquire(&condition(ERRORS), &Vec::from_iter((0..50).map(site)), 1, 3, 0);
    assert_eq!((names(&outcome)[0], outcome.is_proved), ("everywhere", true));
}

#[test]
fn a_top_that_the_budget_cannot_prove_is_not_claimed() {
    let site = |site: usize| {
        let noise = (0..30_000).map(move |nth| (format!("request-{site}-{nth}"), vec![1, 1]));
        noise.chain([("hot".into(), vec![900, 900])]).collect()
    };
    let (outcome, _) = inquire(&condition(ERRORS), &Vec::from_iter((0..4).map(site)), 1, 5, 0);
    assert_eq!((names(&outcome)[0], outcome.rows.len()), ("hot", 5));
    assert_eq!((outcome.proved_rows, outcome.is_proved), (1, false));
}

#[test]
fn small_tables_take_one_round() {
    let site: Records = (0..150).map(|nth| (format!("east-{nth}"), vec![1000, nth])).collect();
    let (outcome, rounds) = inquire(&condition(ERRORS), &vec![site; 800], 1, 2, 0);
    assert_eq!((names(&outcome), outcome.is_proved, rounds), (vec!["east-149", "east-148"], true, 1));
}

#[test]
fn a_site_whose_log_changes_between_two_answers_is_given_up() {
    let (condition, records) =
        (condition(ERRORS), |site| (0..2000).map(move |nth| (format!("{site}{nth}"), vec![1, 1])));
    let mut inquiry = Inquiry::new(&condition, &[0, 0], 1, 1 << 20);
    for (site, request) in inquiry.next_round() {
        inquiry.take(site, table(&records(site).collect(), 2).answer(&condition, &request)).unwrap();
    }
    let (site, request) = inquiry.next_round().remove(0);
    assert!(inquiry.take(site, table(&Vec::new(), 2).answer(&condition, &request)).is_err());
    assert_eq!(inquiry.outcome().total, [2000, 2000]);
}

#[test]
fn the_row_that_takes_the_value_across_ranks_first_for_every_kind_of_statistic() {
    let cases: [(&str, &[i128], &[i128]); 8] = [
        (ERRORS, &[1000, 200], &[2, 2]),
        ("value = 'mean(x)', below = 0.95", &[100, 50], &[10_000, 9_600]),
        ("value = 'count()', above = 10", &[9], &[8]),
        ("value = 'sum(x) / count()', above = 0.05", &[1000, 400], &[2, 2]),
        ("value = 'entropy(c)', below = 1.2", &[900, 0, 0, 0], &[0, 50, 40, 0]),
        ("value = 'stddev(x)', above = 10", &[2, 1000, 500_000], &[1000, 5000, 26_000]),
        ("value = 'mean(x^2) / mean(x)^2', above = 2", &[2, 500_000, 1000], &[1000, 26_000, 5000]),
        ("value = 'quantile(x, 0.99, [10, 100, 1000])', above = 100", &[0, 0, 0, 50], &[9000, 900, 10, 0]),
    ];
    for (rule, culprit, other) in cases {
        let site = vec![("bystander".into(), other.to_vec()), ("culprit".into(), culprit.to_vec())];
        let (outcome, _) = inquire(&condition(rule), &[site], 1, 2, 0);
        assert_eq!(names(&outcome), ["culprit", "bystander"], "{rule}");
        assert!(outcome.rows[0].score > 0.0, "{rule}");
    }
}

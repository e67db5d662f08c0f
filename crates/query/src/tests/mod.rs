//! Whole inquiries over tables in memory, against sums over all of them.

mod distinct;
mod scale;

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Zipf};
use safezone_rules::sums::SplitRows;
use safezone_rules::{GroupKey, KeyRef, RuleSet};
use safezone_zones::Condition;

use crate::weights::Weights;
use crate::*;

type Records = Vec<(String, Vec<i128>)>;

/// What a small fleet's sites may each send.
const BUDGET: usize = 512 << 10;

fn condition(rule: &str) -> Condition {
    let fields = "x.type = 'number', y.type = 'number', c = { type = 'category', values = ['a', 'b', 'c'] }";
    let rules =
        RuleSet::parse(&format!("fields = {{ {fields} }}\nrule = [{{ name = 'r', {rule} }}]")).unwrap();
    rules.rules()[0].condition.clone()
}

fn witness(condition: &Condition, records: &Records) -> (Witness, Summary) {
    let dims = condition.dims();
    let (mut table, mut rows) = (Table::new(dims, 7), RowList::new(dims));
    for (key, sums) in records {
        let start = rows.row(KeyRef::new(key.as_bytes())) * dims;
        rows.sums()[start..].copy_from_slice(sums);
    }
    table.add(&rows);
    Witness::new(Box::new(table), Condition { min_records: 0, ..condition.clone() }, false)
}

/// An answer, by way of the bytes of both messages.
fn ask(witness: &mut Witness, request: Request) -> Reply {
    let Some((_, Question::More(_, request))) = Question::decode(&Question::More(0, request).encode(0))
    else {
        panic!()
    };
    let Some(Answer::More(reply)) = Answer::decode(&Answer::More(witness.answer(&request).unwrap()).encode())
    else {
        panic!()
    };
    reply
}

#[derive(Clone, Copy)]
struct Setting {
    goal: Goal,
    classes: usize,
    budget: usize,
    /// The round in which site 0 falls silent.
    dies_in: usize,
}

fn pushing(top: usize) -> Setting {
    Setting { goal: Goal::Pushing(top), classes: 1, budget: BUDGET, dies_in: 0 }
}

/// Runs an inquiry, and checks all that it claims. It also gives the number of rounds.
fn inquire(
    condition: &Condition,
    sites: &[Records],
    Setting { goal, classes, budget, dies_in }: Setting,
) -> (Outcome, usize) {
    let mut witnesses = Vec::from_iter(sites.iter().map(|records| witness(condition, records)));
    let class_of = Vec::from_iter((0..sites.len()).map(|site| site % classes));
    let (mut inquiry, mut rounds, mut gone) =
        (Inquiry::new(goal, condition.clone(), &class_of, budget), 0, 0);
    while let requests @ [_, ..] = &inquiry.next_round()[..] {
        rounds += 1;
        for (site, request) in requests.iter().cloned() {
            if site == 0 && rounds == dies_in {
                inquiry.give_up(0);
                gone = 1;
                continue;
            }
            let (witness, summary) = &mut witnesses[site];
            inquiry.take(site, (rounds == 1).then(|| summary.clone()), ask(witness, request)).unwrap();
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
    let (weights, side) = (Weights::at(condition, &outcome.total), score::sign(condition.limit));
    let rank = |sums: &Vec<i128>| match goal {
        Goal::Pushing(_) => Some(weights.score(sums)),
        Goal::Top(_) => condition.judge(sums).value().map(|value| side * value),
        Goal::Across if condition.may_hide_a_crossing(sums) => Some(f64::MAX),
        Goal::Across => {
            condition.judge(sums).value().filter(|it| condition.limit.is_across(*it)).map(|it| side * it)
        }
    };
    let mut ranks = Vec::from_iter(truth.values().filter_map(rank));
    ranks.sort_by(|a, b| b.total_cmp(a));
    let top = if let Goal::Top(top) | Goal::Pushing(top) = goal { top } else { usize::MAX };
    for (row, best) in outcome.rows.iter().zip(&ranks).take(outcome.proved_rows) {
        assert!(
            (rank(&row.sums).unwrap() - best).abs() <= 1e-9 * best.abs(),
            "{row:?} is not the best, {best}"
        );
    }
    assert!(!outcome.is_proved || outcome.proved_rows == top.min(ranks.len()));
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
        proved += usize::from(
            inquire(&condition, &sites, Setting { classes, dies_in, ..pushing(top) }).0.is_proved,
        );
    }
    assert!(proved > 250, "only {proved} tops were proved");
}

/// Each value with a limit inside its range, and the sums of a record with these numbers. `x` may be negative, and `y` is 0 to 3.
type Sums = fn(i128, i128) -> Vec<i128>;
const STATISTICS: [(&str, f64, Sums); 12] = [
    ("count()", 20.0, |_, _| vec![1]),
    ("sum(x)", 20.0, |x, _| vec![1, x]),
    ("3 - rate(x)", 2.99, |x, _| vec![1, x]),
    ("mean(x)", 1.5, |x, _| vec![1, x]),
    ("ratio(x, y)", 1.5, |x, y| vec![1, x, y]),
    ("ratio(y, x)", 1.5, |x, y| vec![1, y, x]),
    ("sum(x) / sum(y)", 1.5, |x, y| vec![1, x, y]),
    ("variance(x)", 2.0, |x, _| vec![1, x, x * x]),
    ("correlation(x, y)", 0.5, |x, y| vec![1, x, y, x * x, y * y, x * y]),
    ("entropy(c)", 1.0, |_, y| (0..4).map(|bin| i128::from(bin == y)).collect()),
    ("herfindahl(c)", 0.5, |_, y| (0..4).map(|bin| i128::from(bin == y)).collect()),
    ("quantile(y, 0.7, [0, 1, 2])", 1.2, |_, y| (0..4).map(|bin| i128::from(bin == y)).collect()),
];

/// The budgets are small, so that most proofs rest on bounds and not on whole tables.
#[test]
fn a_top_by_value_is_proved_only_if_it_is_the_true_one_and_so_is_a_count_across_a_limit() {
    let mut proved = BTreeMap::<_, usize>::new();
    for seed in 0..720u16 {
        let (rng, (value, limit, sums)) =
            (&mut StdRng::seed_from_u64(seed.into()), STATISTICS[usize::from(seed) % 12]);
        let (side, least) =
            (["above", "below"][usize::from(seed / 12) % 2], [0, 0, 5, 100][rng.random_range(0..4)]);
        let condition = condition(&format!("value = '{value}', {side} = {limit}, min_records = {least}"));
        let keys =
            Zipf::new([30.0, 1000.0, 20_000.0][rng.random_range(0..3)], rng.random_range(0.5..1.5)).unwrap();
        let (count, noise) = (rng.random_range(1..8), rng.random_range(0.0..0.3));
        let mut site = |site: usize| {
            let records = rng.random_range(0..4000);
            let record = |_| {
                let key: f64 = keys.sample(rng);
                // Some keys differ from the others, and some of those only at one site.
                let is_odd =
                    rng.random_bool(if key % 17.0 == 3.0 || key % 23.0 == site as f64 { 0.7 } else { noise });
                let (x, y) = if is_odd { (rng.random_range(-3..9), rng.random_range(0..4)) } else { (1, 1) };
                (format!("customer-{key}"), sums(x, y))
            };
            (0..records).map(record).collect()
        };
        let sites = Vec::from_iter((0..count).map(&mut site));
        let goal = if rng.random_bool(0.3) { Goal::Across } else { Goal::Top(rng.random_range(1..20)) };
        let budget = [2000, 5000, 20_000][rng.random_range(0..3)];
        let setting =
            Setting { goal, classes: rng.random_range(1..3), budget, dies_in: rng.random_range(0..8) };
        let (outcome, rounds) = inquire(&condition, &sites, setting);
        *proved.entry(value).or_default() += usize::from(outcome.is_proved && rounds > 1);
    }
    assert!(proved.values().all(|count| *count >= 5), "too few proofs took more than one round: {proved:?}");
}

#[test]
fn a_row_that_is_best_nowhere_and_best_overall_is_found() {
    let site = |site: usize| {
        let local = (0..100).map(move |nth| (format!("own-{site}-{nth}"), vec![20, 20]));
        let healthy = (0..5000).map(|nth| (format!("fine-{nth}"), vec![3, 0]));
        local.chain(healthy).chain([("everywhere".into(), vec![5, 5])]).collect()
    };
    let (outcome, _) = inquire(&condition(ERRORS), &Vec::from_iter((0..50).map(site)), pushing(3));
    assert_eq!((names(&outcome)[0], outcome.is_proved), ("everywhere", true));
}

/// Simpson's paradox: at each site, hundreds of others have a higher ratio and more errors.
#[test]
fn the_highest_ratio_is_found_although_it_leads_at_no_site() {
    let site = |site: usize| {
        let mixed = (0..800).map(move |nth| {
            (format!("mixed-{nth}"), if nth % 4 == site { vec![100, 90] } else { vec![1000, 0] })
        });
        let healthy = (0..20_000).map(|nth| (format!("fine-{nth}"), vec![3, 0]));
        mixed.chain(healthy).chain([("steady".into(), vec![10, 3])]).collect()
    };
    let setting = Setting { goal: Goal::Top(1), ..pushing(1) };
    let (outcome, _) = inquire(&condition(ERRORS), &Vec::from_iter((0..4).map(site)), setting);
    assert_eq!((names(&outcome), outcome.is_proved), (vec!["steady"], true));

    // The bar falls with a site that is given up just as the others have been ruled out by its row.
    let mut sites: Vec<Records> = (0..4).map(site).collect();
    sites[0].push(("lost".into(), vec![1000, 990]));
    let (outcome, _) = inquire(&condition(ERRORS), &sites, Setting { dies_in: 3, ..setting });
    assert_eq!((names(&outcome), outcome.is_proved), (vec!["steady"], true));
}

#[test]
fn rows_that_only_equal_the_last_leave_the_top_proved() {
    for (rule, sums) in [
        (ERRORS, vec![3, 1]),
        ("value = 'mean(x)', below = 1", vec![3, 0]),
        ("value = 'entropy(c)', below = 1", vec![0, 7, 0, 0]),
    ] {
        let site: Records = (0..30_000).map(|nth| (format!("alike-{nth}"), sums.clone())).collect();
        let (outcome, _) = inquire(
            &condition(rule),
            &vec![site; 3],
            Setting { goal: Goal::Top(10), budget: 5000, ..pushing(1) },
        );
        assert!(outcome.is_proved, "{rule}");
    }
}

#[test]
fn single_failures_at_each_site_are_ruled_out_by_the_records_that_a_row_needs() {
    let site = |site: usize| {
        let noise = (0..5000).map(move |nth| (format!("once-{site}-{nth}"), vec![1, 1]));
        let healthy = (0..5000).map(|nth| (format!("fine-{nth}"), vec![1000, 0]));
        noise.chain(healthy).chain([("failing".into(), vec![100, 40])]).collect()
    };
    let setting = Setting { goal: Goal::Top(1), budget: 5000, ..pushing(1) };
    let rule = condition(&format!("{ERRORS}, min_records = 100"));
    let (outcome, _) = inquire(&rule, &Vec::from_iter((0..8).map(site)), setting);
    assert_eq!((names(&outcome), outcome.is_proved), (vec!["failing"], true));
}

#[test]
fn rows_at_a_limit_of_zero_need_not_be_sent() {
    let site: Records = (0..30_000).map(|nth| (format!("key-{nth}"), vec![3, i128::from(nth < 5)])).collect();
    let setting = Setting { goal: Goal::Across, budget: 5000, ..pushing(1) };
    let (outcome, _) = inquire(&condition("value = 'mean(x)', above = 0"), &vec![site; 3], setting);
    assert_eq!((outcome.rows.len(), outcome.is_proved), (5, true));
}

#[test]
fn a_top_that_the_budget_cannot_prove_is_not_claimed() {
    let site = |site: usize| {
        let noise = (0..30_000).map(move |nth| (format!("request-{site}-{nth}"), vec![1, 1]));
        noise.chain([("hot".into(), vec![900, 900])]).collect()
    };
    let (outcome, _) = inquire(&condition(ERRORS), &Vec::from_iter((0..4).map(site)), pushing(5));
    assert_eq!((names(&outcome)[0], outcome.rows.len()), ("hot", 5));
    assert_eq!((outcome.proved_rows, outcome.is_proved), (1, false));
}

#[test]
fn small_tables_take_one_round() {
    let site: Records = (0..150).map(|nth| (format!("east-{nth}"), vec![1000, nth])).collect();
    let (outcome, rounds) =
        inquire(&condition(ERRORS), &vec![site; 800], Setting { budget: 5000, ..pushing(2) });
    assert_eq!((names(&outcome), outcome.is_proved, rounds), (vec!["east-149", "east-148"], true, 1));
}

#[test]
fn a_site_whose_answer_is_for_other_sums_is_given_up() {
    let records = |dims| (0..5000).map(|nth| (format!("key-{nth}"), vec![1; dims])).collect();
    let mut inquiry = Inquiry::new(Goal::Pushing(1), condition(ERRORS), &[0, 0], 5000);
    let sites = [
        witness(&condition(ERRORS), &records(2)),
        witness(&condition("value = 'count()', above = 1"), &records(1)),
    ];
    for ((site, request), (mut witness, summary)) in inquiry.next_round().into_iter().zip(sites) {
        assert_eq!(inquiry.take(site, Some(summary), ask(&mut witness, request)).is_ok(), site == 0);
    }
    assert_eq!(inquiry.outcome().total, [5000, 5000]);
}

/// Its questions are an enum whose variants are 0 and 1.
#[test]
fn a_site_of_the_last_release_takes_no_question_for_one_of_its_own_and_its_refusal_is_understood() {
    assert!(Question::Reach.encode(0)[0] > 1);
    let refusal = [&[1, 27][..], b"it cannot read the question"].concat();
    assert_eq!(Answer::decode(&refusal), Some(Answer::Refused(UNREADABLE.into())));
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
        let (outcome, _) = inquire(&condition(rule), &[site], pushing(2));
        assert_eq!(names(&outcome), ["culprit", "bystander"], "{rule}");
        assert!(outcome.rows[0].rank > 0.0, "{rule}");
    }
}

//! What rules cost to compile, to add up for each key, and to judge: `cargo bench -p safezone-rules`.

#![allow(clippy::cast_possible_truncation, clippy::cast_possible_wrap, reason = "a test makes its own data")]

use divan::counter::ItemsCount;
use divan::{Bencher, black_box};
use safezone_rules::{Batch, Rule, RuleSet};

const CUSTOMERS: f64 = 10_000.0;
const RECORDS: usize = 1500;
const FIELDS: &str = "[fields]
customer = { type = 'string' }
status = { type = 'number' }
time_ms = { type = 'number' }
";
const VALUES: [&str; 4] = [
    "mean(status >= 500)",
    "rate(time_ms)",
    "quantile(time_ms, 0.99, [10, 25, 50, 100, 250, 500, 1000, 2500])",
    "min(mean(status >= 500)[5m], mean(status >= 500)[1h]) / 0.001",
];

fn main() {
    divan::main();
}

fn rule(value: &str, by: &str) -> Rule {
    let source = format!("{FIELDS}[[rule]]\nname = 'r'\nvalue = '{value}'\nabove = 900\nby = [{by}]");
    RuleSet::parse(&source).expect("the file is valid").rules()[0].clone()
}

/// A hundredth of a second at 150,000 records a second, with customers drawn by Zipf's law.
fn batch() -> Batch {
    let spread = |record: usize| (record as f64 * 0.618_034).fract();
    let ranks: Vec<i64> = (0..RECORDS).map(|record| CUSTOMERS.powf(spread(record)) as i64).collect();
    let mut distinct = ranks.clone();
    distinct.sort_unstable();
    distinct.dedup();
    let columns = vec![
        ranks.iter().map(|rank| distinct.partition_point(|known| known < rank) as i64).collect(),
        (0..RECORDS).map(|record| if record % 97 == 0 { 502 } else { 200 }).collect(),
        (0..RECORDS as i64).map(|record| record * record % 701).collect(),
    ];
    let names = distinct.iter().map(|rank| format!("customer-{rank}")).collect();
    Batch { records: RECORDS, columns, dictionaries: vec![names], ..Batch::default() }
}

fn accumulate(bencher: Bencher, rule: &Rule) {
    let batch = batch();
    let add_up = || rule.accumulate_groups(black_box(&batch), |key, sums| _ = black_box((key, sums)));
    bencher.counter(ItemsCount::new(RECORDS)).bench(add_up);
}

#[divan::bench(args = VALUES)]
fn accumulate_by_one_field(bencher: Bencher, value: &str) {
    accumulate(bencher, &rule(value, "'customer'"));
}

#[divan::bench]
fn accumulate_by_two_fields(bencher: Bencher) {
    accumulate(bencher, &rule(VALUES[0], "'customer', 'status'"));
}

/// A rule, and the sums of the batch's largest customer.
fn one_group(value: &str) -> (Rule, Vec<i128>) {
    let (rule, mut largest) = (rule(value, "'customer'"), Vec::new());
    rule.accumulate_groups(&batch(), |key, sums| {
        if key.as_bytes() == b"customer-1" {
            largest = sums.to_vec();
        }
    });
    (rule, largest)
}

#[divan::bench(args = VALUES, sample_size = 100)]
fn judge_a_group(bencher: Bencher, value: &str) {
    let (rule, sums) = one_group(value);
    bencher.bench(|| rule.condition.judge(black_box(&sums)));
}

#[divan::bench(args = VALUES, sample_size = 1000)]
fn default_margin(bencher: Bencher, value: &str) {
    let (rule, sums) = one_group(value);
    let zone = rule.condition.default_zone().expect("each of these has one");
    bencher.bench(|| zone.margin(black_box(1.0 / 800.0), black_box(&sums)));
}

/// All that `rules check` and `rules apply` do with a file.
#[divan::bench(args = [250, 2500], sample_count = 10)]
fn compile_explain_and_compare(bencher: Bencher, rules: usize) {
    let table = |n| {
        format!("[[rule]]\nname = 'r{n}'\nvalue = 'variance(time_ms)'\nwhere = 'status == {n}'\nabove = 1\n")
    };
    let source = FIELDS.to_owned() + &(0..rules).map(table).collect::<String>();
    bencher
        .bench(|| RuleSet::parse(&source).map(|set| (set.explain(), set.diff(&set))).expect("it is valid"));
}

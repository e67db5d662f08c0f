//! A load of keyed rules over many customers, and the check of every group's sums.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use safezone_rules::{Batch, GroupKey, Rule, RuleSet};

use super::load::{Body, Pool, Sent};
use super::{SITE, SitePlan};
use crate::cluster::{Cluster, wait_until};
use crate::group_scrape::GroupScrape;
use crate::load::Encoder;

const RULES: &str = r#"
window = "5m"

[fields]
bytes = { type = "number" }
customer = { type = "string" }
latency_ms = { type = "number" }
status = { type = "number" }

[[rule]]
name = "errors"
value = "mean(status >= 500)"
by = ["customer"]
above = 0.05
min_records = 1000

[[rule]]
name = "latency"
value = "quantile(latency_ms, 0.99, [50, 250, 1000, 5000])"
by = ["customer"]
above = 2000
min_records = 1000

[[rule]]
name = "bandwidth"
value = "rate(bytes)"
by = ["customer"]
above = 1e12
"#;

/// What further rules take the mean of.
const MORE_MEANS: [&str; 17] = [
    "latency_ms",
    "bytes",
    "status >= 400",
    "status == 502",
    "status == 404",
    "status == 429",
    "status == 304",
    "status < 300",
    "latency_ms > 30",
    "latency_ms > 100",
    "latency_ms > 300",
    "latency_ms > 2000",
    "latency_ms * (status >= 500)",
    "bytes < 300",
    "bytes > 500000",
    "bytes > 1000000",
    "bytes * (status >= 500)",
];

/// The bodies hold this many records for each customer, which is enough for the rarest of a million to have one.
const RECORDS_PER_CUSTOMER: usize = 15;
/// They also last several seconds, so that the keys of one pane are not the same as those of the next.
const MIN_RECORDS: usize = 600_000;

/// Bodies in which the customer of rank r sends in proportion to 1/r.
pub fn pool(plan: &SitePlan) -> anyhow::Result<Pool> {
    let more = MORE_MEANS.iter().zip(3..plan.rules).map(|(term, index)| {
        format!("[[rule]]\nname = 'r{index}'\nvalue = 'mean({term})'\nby = ['customer']\nabove = 1e9\nmin_records = 1000\n")
    });
    let rules = Arc::new(RuleSet::parse(&(RULES.to_owned() + &String::from_iter(more)))?);
    let encoder = Encoder::new(plan.format, &rules);
    let customers = plan.customers as usize;
    let records = MIN_RECORDS.max(RECORDS_PER_CUSTOMER * customers) as f64;
    let harmonic: f64 = (1..=customers).map(|rank| 1.0 / rank as f64).sum();
    let records_of = |rank| std::iter::repeat_n(rank, (records / harmonic / rank as f64).round() as usize);
    let mut ranks: Vec<usize> = (1..=customers).flat_map(records_of).collect();
    let mut rng = StdRng::seed_from_u64(0);
    ranks.shuffle(&mut rng);

    let bodies = ranks.chunks(plan.batch as usize).map(|ranks| {
        let batch = batch(ranks, &mut rng);
        Ok(Body {
            bytes: encoder.encode(&batch)?.into(),
            records: batch.records,
            pane: Vec::new(),
            keyed: Some(batch),
        })
    });
    Ok(Pool { bodies: bodies.collect::<anyhow::Result<_>>()?, rules, content_type: encoder.content_type() })
}

fn batch(ranks: &[usize], rng: &mut StdRng) -> Batch {
    let mut column = |value: fn(&mut StdRng) -> i64| ranks.iter().map(|_| value(rng)).collect();
    let columns = vec![
        column(|rng| rng.random_range(8.0..20.0f64).exp2() as i64),
        (0..).take(ranks.len()).collect(),
        column(|rng| (8.0 / rng.random_range(0.001..1.0f64).powf(0.8)) as i64),
        column(|rng| if rng.random_bool(0.01) { 502 } else { 200 }),
    ];
    let names = ranks.iter().map(|rank| format!("customer-{rank:06}")).collect();
    Batch { records: ranks.len(), columns, dictionaries: vec![Default::default(), names], ..Batch::default() }
}

/// Compares the groups of every keyed rule with the acknowledgements. Gives the most groups that a rule has.
pub async fn check_groups(cluster: &Cluster, pool: &Pool, sent: &[Sent]) -> anyhow::Result<usize> {
    let last_tick = sent.iter().map(|sent| sent.tick).max().unwrap_or(0);
    let mut most = 0;
    for rule in pool.rules.rules().iter().filter(|rule| rule.is_keyed()) {
        let sealed = wait_until("the last batch's groups are sealed", Duration::from_secs(20), async || {
            GroupScrape::fetch(cluster, cluster.url(SITE), &rule.name).await.filter(|it| it.tick >= last_tick)
        });
        let GroupScrape { tick, incomplete, groups } = sealed.await?;
        ensure!(incomplete.is_none(), "`{}` is incomplete: {incomplete:?}", rule.name);
        let expected = sums_by_key(rule, tick, pool, sent);
        for (key, sums) in &groups {
            let right = expected.get(key);
            ensure!(Some(sums) == right, "at tick {tick}, {key:?} has {sums:?}, and should have {right:?}");
        }
        ensure!(
            groups.len() == expected.len(),
            "`{}` has {} of {} groups",
            rule.name,
            groups.len(),
            expected.len()
        );
        most = most.max(groups.len());
    }
    Ok(most)
}

fn sums_by_key(rule: &Rule, tick: u64, pool: &Pool, sent: &[Sent]) -> HashMap<GroupKey, Vec<i128>> {
    let mut times = vec![0; pool.bodies.len()];
    sent.iter().filter(|sent| sent.tick + rule.window_ticks > tick).for_each(|sent| times[sent.body] += 1);
    let mut totals = HashMap::new();
    for (body, &times) in pool.bodies.iter().zip(&times).filter(|(_, times)| **times > 0) {
        let Some(batch) = &body.keyed else { continue };
        rule.accumulate_groups(batch, |key, sums| {
            let total = totals.entry(key.to_key()).or_insert_with(|| vec![0; sums.len()]);
            total.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum * times);
        });
    }
    totals
}

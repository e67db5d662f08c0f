//! What a query must give, worked out from the records in floating point. It uses none of the product's code.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

pub const FIELDS: &str = "[fields]
status = { type = 'number' }
ms = { type = 'number', decimals = 1, required = false }
kib = { type = 'number' }
customer = { type = 'string', required = false }
origin = { type = 'category', values = ['east', 'west'] }";

/// The last site has no region.
pub const REGIONS: [&str; 3] = ["eu", "eu", "us"];

#[derive(Clone, Debug)]
pub struct Record {
    pub site: usize,
    pub customer: Option<String>,
    pub origin: &'static str,
    pub status: u32,
    pub ms: Option<f64>,
    pub kib: f64,
}

/// A few customers and one site have most of the records. Some customers fail or are slow, and some of those only at one site.
pub fn records(rng: &mut StdRng, count: usize, sites: usize, customers: f64) -> Vec<Record> {
    let record = |_| {
        let rank = customers.powf(rng.random()).floor();
        let site = rng.random_range(0..sites + 2).saturating_sub(2);
        let is_odd = rank % 19.0 == 7.0 || rank % 31.0 == site as f64;
        let kib = f64::from(rng.random_range(1..200));
        let ms = f64::from(rng.random_range(0..3000)) / 10.0 + if is_odd { kib } else { 0.0 };
        Record {
            site,
            customer: rng.random_bool(0.98).then(|| format!("customer-{rank}")),
            origin: ["east", "east", "west", "south"][rng.random_range(0..if is_odd { 2 } else { 4 })],
            status: if rng.random_bool(if is_odd { 0.1 + rank % 7.0 / 10.0 } else { 0.01 }) {
                503
            } else {
                200
            },
            ms: rng.random_bool(0.95).then_some(ms),
            kib,
        }
    };
    (0..count).map(record).collect()
}

impl Record {
    pub fn line(&self) -> String {
        let Self { customer, origin, status, ms, kib, .. } = self;
        format!(
            "{}\n",
            json!({"customer": customer, "origin": origin, "status": status, "ms": ms, "kib": kib})
        )
    }

    fn label(&self, name: &str) -> Option<String> {
        match name {
            "customer" => self.customer.clone(),
            "origin" => Some(self.origin.replace("south", "other")),
            "status" => Some(self.status.to_string()),
            "site.name" => Some(format!("site-{}", self.site)),
            "site.region" => REGIONS.get(self.site).map(|region| (*region).to_owned()),
            _ => unreachable!(),
        }
    }
}

type Group<'a> = &'a [&'a Record];

fn sum(group: Group<'_>, of: impl Fn(&Record) -> f64) -> f64 {
    group.iter().map(|record| of(record)).sum()
}

fn mean(group: Group<'_>, of: impl Fn(&Record) -> f64) -> f64 {
    sum(group, of) / group.len() as f64
}

/// It is exactly 0 for a number that does not vary.
fn covariance(group: Group<'_>, x: fn(&Record) -> f64, y: fn(&Record) -> f64) -> f64 {
    let from_first = |of: fn(&Record) -> f64| move |record: &Record| of(record) - of(group[0]);
    let (x, y) = (from_first(x), from_first(y));
    let (mean_x, mean_y) = (mean(group, x), mean(group, y));
    mean(group, |record| (x(record) - mean_x) * (y(record) - mean_y))
}

fn over_origins(group: Group<'_>, term: impl Fn(f64, usize) -> f64) -> f64 {
    let shares = ["east", "west", "south"].map(|origin| mean(group, |it| f64::from(it.origin == origin)));
    shares.into_iter().zip(0..).filter(|(share, _)| *share > 0.0).map(|(share, nth)| term(share, nth)).sum()
}

fn quantile(group: Group<'_>) -> f64 {
    let (rank, up_to) = (0.75 * group.len() as f64, |bound: f64| sum(group, |it| f64::from(ms(it) <= bound)));
    let bucket =
        [(0.0, 50.0), (50.0, 200.0), (200.0, 400.0)].into_iter().find(|(_, end)| up_to(*end) >= rank);
    bucket.map_or(400.0, |(start, end)| {
        let before = if start > 0.0 { up_to(start) } else { 0.0 };
        start + (end - start) * (rank - before) / (up_to(end) - before)
    })
}

fn ms(record: &Record) -> f64 {
    record.ms.unwrap()
}

fn kib(record: &Record) -> f64 {
    record.kib
}

fn failed(record: &Record) -> f64 {
    f64::from(record.status >= 500)
}

type Statistic = (&'static str, fn(Group<'_>) -> f64);

/// Each is not finite where it has no value.
pub const STATISTICS: [Statistic; 20] = [
    ("count()", |it| it.len() as f64),
    ("sum(status >= 500)", |it| sum(it, failed)),
    ("mean(status >= 500)", |it| mean(it, failed)),
    ("rate(kib)", |it| sum(it, kib) / 600.0),
    ("mean(ms)", |it| mean(it, ms)),
    ("ratio(ms, kib)", |it| sum(it, ms) / sum(it, kib)),
    ("ratio(kib, status >= 500)", |it| sum(it, kib) / sum(it, failed)),
    ("variance(ms)", |it| covariance(it, ms, ms)),
    ("stddev(kib)", |it| covariance(it, kib, kib).sqrt()),
    ("covariance(ms, kib)", |it| covariance(it, ms, kib)),
    ("correlation(ms, kib)", |it| {
        covariance(it, ms, kib) / (covariance(it, ms, ms) * covariance(it, kib, kib)).sqrt()
    }),
    ("slope(ms, kib)", |it| covariance(it, ms, kib) / covariance(it, kib, kib)),
    ("cosine(ms, kib)", |it| {
        sum(it, |r| ms(r) * kib(r)) / (sum(it, |r| ms(r).powi(2)) * sum(it, |r| kib(r).powi(2))).sqrt()
    }),
    ("entropy(origin)", |it| over_origins(it, |share, _| -share * share.log2())),
    ("herfindahl(origin)", |it| over_origins(it, |share, _| share * share)),
    ("kl_divergence(origin, {east: 5, west: 4, other: 1})", |it| {
        over_origins(it, |share, nth| share * (share / [0.5, 0.4, 0.1][nth]).log2())
    }),
    ("quantile(ms, 0.75, [50, 200, 400])", quantile),
    ("mean(kib^2) / mean(kib)^2", |it| mean(it, |r| kib(r).powi(2)) / mean(it, kib).powi(2)),
    ("100 * sum(status >= 500) / count()", |it| 100.0 * mean(it, failed)),
    ("sum(kib) - 100 * count()", |it| sum(it, kib) - 100.0 * it.len() as f64),
];

type Test = (&'static str, fn(&Record) -> bool);

fn is(record: &Record, customer: &str) -> bool {
    record.customer.as_deref() == Some(customer)
}

const FILTERS: [Test; 6] = [
    ("origin == 'east'", |it| it.origin == "east"),
    ("kib > 50 and origin != 'other'", |it| it.kib > 50.0 && it.origin != "south"),
    ("customer =~ 'customer-1.*'", |it| {
        it.customer.as_ref().is_some_and(|name| name.starts_with("customer-1"))
    }),
    ("customer == 'customer-7'", |it| is(it, "customer-7")),
    ("origin == 'east' and customer == 'customer-26'", |it| it.origin == "east" && is(it, "customer-26")),
    ("customer == 'nobody'", |_| false),
];

const SELECTORS: [Test; 2] = [("region == 'eu'", |it| it.site < 2), ("region != 'eu'", |it| it.site >= 2)];

const SPLITS: [&[&str]; 8] = [
    &[],
    &["customer"],
    &["customer"],
    &["customer"],
    &["origin", "customer"],
    &["site.region", "customer"],
    &["origin", "status"],
    &["site.name"],
];

#[derive(Clone, Debug)]
pub struct Question {
    pub statistic: Statistic,
    pub filter: Option<Test>,
    pub sites: Option<Test>,
    pub by: &'static [&'static str],
    pub min_records: usize,
    pub top: usize,
    pub is_lowest: bool,
}

/// A row's values in the order of `by`, its records and its value.
pub type Rows = BTreeMap<Vec<String>, (usize, Option<f64>)>;

impl Question {
    pub fn random(rng: &mut StdRng, statistic: Statistic) -> Self {
        Self {
            statistic,
            filter: FILTERS.choose(rng).copied().filter(|_| rng.random_bool(0.4)),
            sites: SELECTORS.choose(rng).copied().filter(|_| rng.random_bool(0.2)),
            by: SPLITS.choose(rng).unwrap(),
            min_records: [0, 0, 5, 100][rng.random_range(0..4)],
            top: [1, 10, 10, 300][rng.random_range(0..4)],
            is_lowest: rng.random_bool(0.4),
        }
    }

    pub fn body(&self) -> Value {
        json!({
            "value": self.statistic.0, "where": self.filter.map(|it| it.0), "sites": self.sites.map(|it| it.0), "by": self.by,
            "min_records": self.min_records, "top": self.top, "order": if self.is_lowest { "lowest" } else { "highest" },
        })
    }

    /// Every row, over the sites that are not `missing`.
    pub fn rows(&self, records: &[Record], missing: &[usize]) -> Rows {
        let counts = |record: &&Record| {
            !missing.contains(&record.site)
                && self.filter.iter().chain(&self.sites).all(|(_, passes)| passes(record))
                && (record.ms.is_some() || !self.statistic.0.contains("ms"))
        };
        let mut groups = BTreeMap::from_iter(self.by.is_empty().then(|| (Vec::new(), Vec::new())));
        for record in records.iter().filter(counts) {
            if let Some(values) = self.by.iter().map(|name| record.label(name)).collect() {
                groups.entry(values).or_default().push(record);
            }
        }
        let is_total = ["count", "sum", "rate("].iter().any(|it| self.statistic.0.starts_with(it));
        let least = self.min_records.max(usize::from(!is_total));
        let value = |group: Group<'_>| {
            (group.len() >= least).then(|| self.statistic.1(group)).filter(|it| it.is_finite())
        };
        groups.into_iter().map(|(values, group)| (values, (group.len(), value(&group)))).collect()
    }

    /// Checks an answer's rows, their order, and what it says is proved.
    pub fn check(&self, answer: &Value, records: &[Record], missing: &[usize]) {
        let (truth, context) = (self.rows(records, missing), format!("{}\n{answer}", self.body()));
        let is_selected =
            |site: &&usize| self.sites.is_none_or(|it| it.1(&Record { site: **site, ..records[0].clone() }));
        let is_labelled = |site: &&usize| **site < REGIONS.len() || !self.by.contains(&"site.region");
        let named = Vec::from_iter(
            missing.iter().filter(is_selected).filter(is_labelled).map(|site| format!("site-{site}")),
        );
        assert_eq!(answer["missing_sites"], json!(named), "{context}");
        let (rows, side) = (answer["rows"].as_array().unwrap(), if self.is_lowest { -1.0 } else { 1.0 });
        let mut seen = std::collections::BTreeSet::new();
        for row in rows {
            let values =
                Vec::from_iter(self.by.iter().map(|name| row["values"][name].as_str().unwrap().to_owned()));
            let (records, value) = truth[&values];
            assert!(
                row["records"] == records && agree(row["value"].as_f64(), value),
                "{row} has {records}, {value:?}: {context}"
            );
            assert!(seen.insert(values), "{row} comes twice: {context}");
        }
        if self.by.is_empty() {
            return assert!(rows.len() == 1 && answer["proved"] == true, "{context}");
        }
        let given = Vec::from_iter(rows.iter().map(|row| side * row["value"].as_f64().unwrap()));
        assert!(given.is_sorted_by(|a, b| a >= b) && given.len() <= self.top, "{context}");
        let mut best = Vec::from_iter(truth.values().filter_map(|(_, value)| Some(side * (*value)?)));
        best.sort_by(|a, b| b.total_cmp(a));
        best.truncate(self.top);
        if answer["proved"] == true {
            let are_best = given.iter().zip(&best).all(|(a, b)| agree(Some(*a), Some(*b)));
            assert!(are_best && given.len() == best.len(), "the top is {best:?}: {context}");
        }
    }
}

pub fn agree(one: Option<f64>, other: Option<f64>) -> bool {
    one.zip(other).map_or(one == other, |(a, b)| (a - b).abs() <= 1e-9 * b.abs().max(1.0))
}

//! The counters of the wanted metrics, from a page in Prometheus's text format.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, bail, ensure};
use prometheus_parse::{Scrape, Value};

/// A series' labels, with its metric's name as `__name__`.
pub type Labels = BTreeMap<String, String>;

/// The label that holds a metric's name, as in Prometheus.
pub const NAME: &str = "__name__";

/// One counter, or all the series of one histogram or summary.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reading {
    pub count: f64,
    /// Of what it has observed.
    pub sum: Option<f64>,
    /// Each upper bound with the count up to it, in order. The last bound is infinite.
    pub buckets: Vec<(f64, f64)>,
}

/// What a page has of the wanted metrics.
#[derive(Debug, Default)]
pub struct Page {
    pub readings: HashMap<Labels, Reading>,
    /// Those that it neither declares nor has a series of.
    pub lacking: Vec<String>,
}

const PARTS: [&str; 3] = ["_bucket", "_count", "_sum"];

/// The name that a histogram's series have in common.
fn family(name: &str) -> &str {
    PARTS.iter().find_map(|part| name.strip_suffix(part)).unwrap_or(name)
}

/// Reads a page. Any of a histogram's names stands for the whole of it.
pub fn read(text: &str, metrics: &[String]) -> anyhow::Result<Page> {
    let mut page = Page { lacking: metrics.to_vec(), ..Page::default() };
    let mut is_wanted = |name: &str| {
        page.lacking.retain(|metric| family(metric) != family(name));
        metrics.iter().any(|metric| family(metric) == family(name))
    };
    let mut parts = HashMap::<Labels, Parts>::new();
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.trim();
        if let Some(comment) = line.strip_prefix('#') {
            if let ["TYPE", name, kind] = *Vec::from_iter(comment.split_whitespace()) {
                let is_named = is_wanted(name) && metrics.iter().any(|metric| metric == name);
                ensure!(!is_named || kind != "gauge", "{name} is a gauge, and only counters have increases");
            }
            continue;
        }
        if !line.split(['{', ' ', '\t']).next().is_some_and(&mut is_wanted) {
            continue;
        }
        // The parser passes over a line that it cannot read, so it gets one at a time.
        let sample = Scrape::parse([Ok(line.to_owned())].into_iter())?.samples.pop();
        let sample = sample.with_context(|| format!("line {number} is not in Prometheus's text format"))?;
        let Value::Untyped(value) = sample.value else { continue };
        let labels = sample.labels.iter().filter(|(_, value)| !value.is_empty());
        let mut labels = Labels::from_iter(labels.map(|(name, value)| (name.clone(), value.clone())));
        let (name, part) = sample.metric.split_at(family(&sample.metric).len());
        if part.is_empty() && labels.contains_key("quantile") {
            continue;
        }
        ensure!(part == "_sum" || value >= 0.0, "line {number} has a counter that is negative, or no number");
        ensure!(part == "_sum" || value.is_finite(), "line {number} has a counter that is infinite");
        let bound = (part == "_bucket").then(|| labels.remove("le")).flatten();
        labels.insert(NAME.into(), name.into());
        let parts = parts.entry(labels).or_default();
        let earlier = match (part, bound) {
            (_, Some(bound)) => {
                let bound = bound.parse().ok().filter(|bound: &f64| !bound.is_nan());
                parts.buckets.push((bound.with_context(|| format!("line {number} has a bad `le`"))?, value));
                None
            }
            ("_bucket", None) => bail!("line {number} has a bucket with no `le`"),
            ("_count", _) => parts.count.replace(value),
            ("_sum", _) => parts.sum.replace(value),
            _ => parts.plain.replace(value),
        };
        ensure!(earlier.is_none(), "line {number} repeats a series");
    }
    page.readings = parts.into_iter().flat_map(|(labels, parts)| parts.readings(labels)).collect();
    Ok(page)
}

/// The series that differ only in the end of their name, and in `le`.
#[derive(Default)]
struct Parts {
    plain: Option<f64>,
    count: Option<f64>,
    sum: Option<f64>,
    buckets: Vec<(f64, f64)>,
}

impl Parts {
    fn readings(self, labels: Labels) -> impl Iterator<Item = (Labels, Reading)> {
        let Self { plain, count, sum, mut buckets } = self;
        buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((count, _)) = count.zip(buckets.last().filter(|(bound, _)| bound.is_finite())) {
            buckets.push((f64::INFINITY, count));
        }
        let counter = |count| Reading { count, ..Reading::default() };
        let observed = match (buckets.last(), count, sum) {
            (Some(&(_, count)), ..) => Some(("_bucket", Reading { count, sum, buckets })),
            (None, Some(count), _) => Some(("_count", Reading { count, sum, buckets })),
            (None, None, sum) => sum.filter(|sum| sum.is_finite()).map(|sum| ("_sum", counter(sum))),
        };
        plain.map(|count| ("", counter(count))).into_iter().chain(observed).map(move |(part, reading)| {
            let mut labels = labels.clone();
            labels.entry(NAME.into()).and_modify(|name| name.push_str(part));
            (labels, reading)
        })
    }
}

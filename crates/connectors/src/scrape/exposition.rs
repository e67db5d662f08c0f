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
    /// NaN if the page gives it, or one of its buckets, a value that no counter can have.
    pub count: f64,
    /// Of what it has observed.
    pub sum: Option<f64>,
    /// Each upper bound with the count up to it, in order. The last bound is infinite.
    pub buckets: Vec<(f64, f64)>,
}

/// The series of one metric.
pub type Readings = HashMap<Labels, Reading>;

/// What matters of one page.
#[derive(Debug)]
pub struct Page {
    /// The wanted metrics that it declares or has a series of, each under the name that its series have in common.
    pub(super) metrics: BTreeMap<String, Readings>,
    /// How many of its series say that the exporter cannot reach what it exports, as `nginx_up 0` does.
    pub(super) failures: usize,
    /// Whether one of those is of the whole exporter, and not of one of its collectors.
    pub(super) is_down: bool,
}

const PARTS: [&str; 3] = ["_bucket", "_count", "_sum"];
const OF_A_COLLECTOR: &str = "_collector_success";

/// The name that a histogram's series have in common.
fn family(name: &str) -> &str {
    PARTS.iter().find_map(|part| name.strip_suffix(part)).unwrap_or(name)
}

/// The wanted metric that a series belongs to. Any of a histogram's names stands for the whole of it, and OpenMetrics
/// names a counter without its `_total`. That applies to the `unmatched` metrics, which have no series of their own.
fn metric_of<'a>(name: &str, metrics: &'a [String], unmatched: &[&'a str]) -> Option<&'a str> {
    let own = metrics.iter().map(|metric| family(metric)).find(|it| *it == family(name));
    own.or_else(|| unmatched.iter().copied().find(|it| name.strip_suffix("_total") == Some(it)))
}

fn series_name(line: &str) -> &str {
    line.trim_start().split(['{', ' ', '\t']).next().unwrap_or_default()
}

/// By convention that is `NAME_up` with no labels, or a series for each of the exporter's collectors.
fn tells_of_failure(line: &str) -> bool {
    let name = series_name(line);
    let rest = match name.rsplit('_').next() {
        Some("up") => &line[name.len()..],
        _ if name.ends_with(OF_A_COLLECTOR) => line.rsplit('}').next().unwrap_or_default(),
        _ => return false,
    };
    rest.split_whitespace().next().and_then(|value| value.parse().ok()) == Some(0.0)
}

/// The wanted metrics that a page has nothing of.
pub fn lacking<'a>(page: &Page, metrics: &'a [String]) -> Vec<&'a str> {
    metrics.iter().map(String::as_str).filter(|metric| !page.metrics.contains_key(family(metric))).collect()
}

/// The first of a page's series that cannot be read.
pub fn unreadable(page: &Page) -> Option<&Labels> {
    page.metrics.values().flatten().filter(|(_, it)| it.count.is_nan()).map(|(labels, _)| labels).min()
}

/// Reads a page. Of a series that it repeats the first line counts, as in Prometheus.
pub fn read(text: &str, metrics: &[String]) -> anyhow::Result<Page> {
    let mut page = BTreeMap::<&str, HashMap<Labels, Parts>>::new();
    let families = metrics.iter().map(|metric| family(metric));
    let unmatched =
        Vec::from_iter(families.filter(|it| text.lines().all(|line| family(series_name(line)) != *it)));
    let (mut kinds, mut failures, mut is_down) = (HashMap::new(), 0, false);
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.trim();
        if let Some(comment) = line.strip_prefix('#') {
            if let ["TYPE", name, kind] = *Vec::from_iter(comment.split_whitespace()) {
                let is_named = metrics.iter().any(|metric| metric == name);
                ensure!(!is_named || kind != "gauge", "{name} is a gauge, and only counters have increases");
                kinds.insert(name, kind);
                let metric = metric_of(name, metrics, &unmatched)
                    .or_else(|| metric_of(&format!("{name}_total"), metrics, &[]));
                if let Some(metric) = metric.filter(|_| kind != "gauge") {
                    page.entry(metric).or_default();
                }
            }
            continue;
        }
        let name = series_name(line);
        if tells_of_failure(line) {
            failures += 1;
            is_down |= !name.ends_with(OF_A_COLLECTOR);
        }
        let Some(metric) = metric_of(name, metrics, &unmatched) else { continue };
        let kind = kinds.get(name).copied();
        // The series that have a summary's own name are its quantiles.
        if matches!(kind, Some("gauge" | "summary")) {
            continue;
        }
        // The parser passes over a line that it cannot read, so it gets one at a time.
        let sample = Scrape::parse([Ok(line.to_owned())].into_iter())?.samples.pop();
        let sample = sample.with_context(|| format!("line {number} is not in Prometheus's text format"))?;
        let Value::Untyped(value) = sample.value else { continue };
        let labels = sample.labels.iter().filter(|(_, value)| !value.is_empty());
        let mut labels = Labels::from_iter(labels.map(|(name, value)| (name.clone(), value.clone())));
        let (name, part) = sample.metric.split_at(family(&sample.metric).len());
        if part.is_empty()
            && labels.contains_key("quantile")
            && kind != Some("counter")
            && !name.ends_with("_total")
        {
            continue;
        }
        let value = if part == "_sum" || (0.0..f64::INFINITY).contains(&value) { value } else { f64::NAN };
        let bound = (part == "_bucket").then(|| labels.remove("le")).flatten();
        labels.insert(NAME.into(), name.into());
        let parts = page.entry(metric).or_default().entry(labels).or_default();
        let place = match (part, bound) {
            (_, Some(bound)) => {
                let bound = bound.parse().ok().filter(|bound: &f64| !bound.is_nan());
                parts.buckets.push((bound.with_context(|| format!("line {number} has a bad `le`"))?, value));
                continue;
            }
            ("_bucket", None) => bail!("line {number} has a bucket with no `le`"),
            ("_count", _) => &mut parts.count,
            ("_sum", _) => &mut parts.sum,
            _ => &mut parts.plain,
        };
        place.get_or_insert(value);
    }
    let readings = |parts: HashMap<Labels, Parts>| {
        parts.into_iter().flat_map(|(labels, parts)| parts.readings(labels)).collect()
    };
    let metrics = page.into_iter().map(|(metric, parts)| (metric.into(), readings(parts))).collect();
    Ok(Page { metrics, failures, is_down })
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
        buckets.dedup_by_key(|(bound, _)| *bound);
        if let Some((count, _)) = count.zip(buckets.last().filter(|(bound, _)| bound.is_finite())) {
            buckets.push((f64::INFINITY, count));
        }
        let counter = |count| Reading { count, ..Reading::default() };
        let observed = match (buckets.last(), count, sum) {
            (Some(&(_, count)), ..) => {
                let count = if buckets.iter().any(|(_, count)| count.is_nan()) { f64::NAN } else { count };
                Some(("_bucket", Reading { count, sum, buckets }))
            }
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

//! The counters of the wanted metrics, from an exporter's page.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::ensure;
use promql_parser::parser::{Expr, VectorSelector};
use serde::{Deserialize, Serialize};

use super::sample::{self, Labels, NAME, with_underscores};

/// One counter, or all the series of one histogram or summary.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// NaN if the page gives it, or one of its buckets, a value that no counter can have.
    pub count: f64,
    /// Of what it has observed.
    pub sum: Option<f64>,
    /// Each upper bound with the count up to it, in order. The last bound is infinite.
    pub buckets: Vec<(f64, f64)>,
}

/// What matters of one page.
#[derive(Debug)]
pub struct Page {
    /// The series of each wanted metric, under the name that they have in common.
    pub(super) metrics: BTreeMap<String, HashMap<Labels, Reading>>,
    /// What it lacks, or has and cannot be used.
    pub(super) flaw: Option<String>,
}

/// The name that a histogram's series have in common.
pub fn family(name: &str) -> &str {
    ["_bucket", "_count", "_sum"].iter().find_map(|part| name.strip_suffix(part)).unwrap_or(name)
}

/// Each line's metric, and the page from that line on. A comment has the name `#`.
fn lines(text: &str) -> impl Iterator<Item = (String, &str)> {
    let text = text.trim_start_matches('\u{feff}');
    let starts = std::iter::once(0).chain(memchr::memchr_iter(b'\n', text.as_bytes()).map(|end| end + 1));
    starts.map(|start| text[start..].trim_start_matches([' ', '\t'])).filter_map(|line| {
        match line.as_bytes().first()? {
            b'#' => Some(("#".into(), &line[1..])),
            b'{' => Some((sample::parse(line)?.0.remove(NAME)?, line)),
            _ => Some((sample::word(line)?.0, line)),
        }
    })
}

/// The metric and the type in a comment that declares them.
fn declaration(comment: &str) -> Option<(String, String)> {
    let (name, rest) = sample::word(comment.trim_start_matches([' ', '\t']).strip_prefix("TYPE")?)?;
    Some((name, sample::word(rest)?.0))
}

/// Reads `--up`.
pub fn selector(text: &str) -> Result<VectorSelector, String> {
    match promql_parser::parser::parse(text)? {
        Expr::VectorSelector(selector) if selector.matchers.or_matchers.is_empty() => Ok(selector),
        _ => Err(
            "write it as a selector, such as nginx_up or 'node_scrape_collector_success{collector=\"nfs\"}'"
                .into(),
        ),
    }
}

/// Whether a page has some series that `up` selects, and each is above 0.
pub fn is_up(text: &str, up: &VectorSelector) -> bool {
    let is_selected = |labels: &Labels| {
        let renamed = sample::renamed(labels);
        let value = |name: &String| labels.get(name).or(renamed.get(name)).map_or("", String::as_str);
        up.matchers.matchers.iter().all(|it| it.is_match(value(&it.name)))
    };
    let is_named =
        |name: &str| up.name.as_ref().map_or(name != "#", |it| it == name || *it == with_underscores(name));
    let named = lines(text).filter(|(name, _)| is_named(name));
    let selected =
        named.filter_map(|(_, line)| sample::parse(line)).filter(|(labels, _)| is_selected(labels));
    selected.map(|(_, value)| value > 0.0).reduce(|one, other| one && other) == Some(true)
}

/// For a scraper with no `--up`: a gauge by which the exporter says that it is down, and so hides a metric.
///
/// `nginx_up` speaks for the metrics that begin with `nginx_`, and `up` for all. It is believed only if none of those has a
/// series, since one that has may show the very failure. Any other gauge, such as `replica_up`, may be about something else.
pub fn failure(text: &str, page: &Page) -> Option<String> {
    let hidden = page.metrics.iter().filter(|(_, series)| series.is_empty());
    let words = hidden.flat_map(|(metric, _)| ["", &metric[..metric.find('_').map_or(0, |at| at + 1)]]);
    let is_blank = |word: &&str| {
        page.metrics.iter().all(|(metric, series)| series.is_empty() || !metric.starts_with(*word))
    };
    let is_zero = |gauge: &String| {
        let values =
            lines(text).filter(|(name, _)| name == gauge).filter_map(|(_, line)| sample::parse(line));
        values.map(|it| it.1 == 0.0).reduce(|one, other| one && other) == Some(true)
    };
    BTreeSet::from_iter(words).into_iter().filter(is_blank).map(|word| format!("{word}up")).find(is_zero)
}

/// Reads a page, which must have or declare one of the metrics. Of a series that it repeats the first line counts, as in
/// Prometheus. A line that cannot be read costs its own series alone.
pub fn read(text: &str, metrics: &[String]) -> anyhow::Result<Page> {
    let names = HashSet::<String>::from_iter(lines(text).map(|(name, _)| name));
    // Any of a histogram's names stands for the whole of it, and OpenMetrics names a counter without its `_total`.
    let metric_of = |name: &str| {
        let mut families = metrics.iter().map(|metric| family(metric));
        let has_no_series = |metric: &&str| names.iter().all(|name| family(name) != *metric);
        let own = families.clone().find(|it| *it == family(name));
        own.or_else(|| families.find(|it| name.strip_suffix("_total") == Some(it)).filter(has_no_series))
    };
    let find = |name: &str| {
        let escaped = || metric_of(&with_underscores(name)).map(|metric| (metric, true));
        metric_of(name).map(|metric| (metric, false)).or_else(escaped)
    };
    let wanted = HashMap::<&str, _>::from_iter(names.iter().filter_map(|name| Some((&**name, find(name)?))));
    let (mut page, mut kinds, mut flaw) =
        (BTreeMap::<&str, HashMap<Labels, Parts>>::new(), HashMap::new(), None);
    for (name, line) in lines(text) {
        if let Some((name, kind)) = (name == "#").then(|| declaration(line)).flatten() {
            let is_gauge = kind.starts_with("gauge");
            ensure!(
                !is_gauge || !metrics.contains(&name),
                "{name} is a gauge, and only counters have increases"
            );
            if let Some((metric, _)) =
                find(&name).or_else(|| find(&format!("{name}_total"))).filter(|_| !is_gauge)
            {
                page.entry(metric).or_default();
            }
            kinds.insert(name, kind);
            continue;
        }
        let kind = kinds.get(&name).map(String::as_str);
        // The series that have a summary's own name are its quantiles.
        let Some(&(metric, is_escaped)) =
            wanted.get(&*name).filter(|_| !matches!(kind, Some("gauge" | "summary")))
        else {
            continue;
        };
        let Some((mut labels, value)) = sample::parse(line) else {
            flaw.get_or_insert_with(|| format!("a line of {name} is not in Prometheus's text format"));
            continue;
        };
        let (stem, part) = name.split_at(family(&name).len());
        let bound = labels
            .get("le")
            .and_then(|it| it.parse().ok())
            .filter(|it: &f64| part == "_bucket" && !it.is_nan());
        let is_quantile =
            labels.contains_key("quantile") && kind != Some("counter") && !name.ends_with("_total");
        // Buckets with no `le` are counters, unless their `_count` stands for them.
        let is_counted = part == "_bucket" && bound.is_none() && names.contains(&format!("{stem}_count"));
        if is_counted || part.is_empty() && is_quantile {
            continue;
        }
        let is_plain = part.is_empty() || part == "_bucket" && bound.is_none();
        labels.retain(|label, _| bound.is_none() || label != "le");
        labels.insert(NAME.into(), if is_plain { &name } else { stem }.into());
        if is_escaped {
            labels = labels.into_iter().map(|(label, value)| (with_underscores(&label), value)).collect();
            labels.entry(NAME.into()).and_modify(|name| *name = with_underscores(name));
        }
        let parts = page.entry(metric).or_default().entry(labels).or_default();
        match (bound, part) {
            (Some(bound), _) => parts.buckets.push((bound, usable(value))),
            (_, "_count") => _ = parts.count.get_or_insert(usable(value)),
            (_, "_sum") => _ = parts.sum.get_or_insert(value),
            _ => _ = parts.plain.get_or_insert(usable(value)),
        }
    }
    let lacking =
        Vec::from_iter(metrics.iter().map(String::as_str).filter(|it| !page.contains_key(family(it))));
    let flaw = flaw.or((!lacking.is_empty()).then(|| format!("the page has no {}", lacking.join(" or "))));
    ensure!(!page.is_empty(), flaw.unwrap_or_default());
    metrics.iter().for_each(|metric| _ = page.entry(family(metric)).or_default());
    let readings = |parts: HashMap<Labels, Parts>| {
        parts.into_iter().flat_map(|(labels, parts)| parts.readings(labels)).collect()
    };
    Ok(Page {
        metrics: page.into_iter().map(|(metric, parts)| (metric.into(), readings(parts))).collect(),
        flaw,
    })
}

fn usable(count: f64) -> f64 {
    if (0.0..f64::INFINITY).contains(&count) { count } else { f64::NAN }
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
        // `_count` and the last bucket count the same. If only one of them falls, the histogram has not been reset.
        if let Some((count, (_, last))) =
            count.zip(buckets.last_mut()).filter(|(count, last)| *count > last.1)
        {
            *last = count;
        }
        let counter = |count| Reading { count, ..Reading::default() };
        let observed = match (buckets.last(), count, sum) {
            (Some(&(_, count)), ..) => {
                let count = if buckets.iter().any(|(_, count)| count.is_nan()) { f64::NAN } else { count };
                Some(("_bucket", Reading { count, sum, buckets }))
            }
            (None, Some(count), _) => Some(("_count", Reading { count, sum, buckets })),
            (None, None, sum) => sum.map(|sum| ("_sum", counter(usable(sum)))),
        };
        plain.map(|count| ("", counter(count))).into_iter().chain(observed).map(move |(part, reading)| {
            let mut labels = labels.clone();
            labels.entry(NAME.into()).and_modify(|name| name.push_str(part));
            (labels, reading)
        })
    }
}

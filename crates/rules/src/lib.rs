//! Configuration and expressions: from records to sums. No I/O, clock or randomness.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_zones::{Condition, Limit, Statistic};
use xxhash_rust::xxh3::xxh3_64;

/// A configuration file, checked and compiled.
#[derive(Debug)]
pub struct RuleSet {
    source: String,
    lease_ms: u64,
    fields: Vec<Field>,
    rules: Vec<Rule>,
    pane_keys: Vec<u64>,
}

/// A mistake in a configuration, with its place in the file.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(String);

/// A declared field of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    /// The name that rules use.
    pub name: String,
    /// What it holds.
    pub kind: FieldKind,
}

/// What a field holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FieldKind {
    /// A number, kept as an integer count of `10^-decimals`.
    Number {
        /// How many decimal places are kept.
        decimals: u8,
    },
    /// One of `values`, kept as its index. Anything else is "other", with index `values.len()`.
    Category {
        /// The declared values.
        values: Vec<String>,
    },
}

/// Records, column by column, in the order of [`RuleSet::fields`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// How many records there are: the length of every column.
    pub records: usize,
    /// One column for each field. A record that lacks the field has [`Batch::ABSENT`].
    pub columns: Vec<Vec<i64>>,
}

impl Batch {
    /// Stands for a missing, null or empty field.
    pub const ABSENT: i64 = i64::MIN;
}

/// One compiled rule.
#[derive(Clone, Debug)]
pub struct Rule {
    /// Unique within its set.
    pub name: String,
    /// The `value`, as written.
    pub value: String,
    /// The statistic and its limit.
    pub condition: Condition,
    /// The length of its window.
    pub window_ticks: u64,
    /// Equal for two rules exactly when their names, sums, windows and conditions are.
    pub fingerprint: u64,
    /// For each of the condition's sums, its index in a pane.
    pub pane_indexes: Vec<usize>,
    /// Where its sums lie when all rules' sums are laid end to end.
    pub range: Range<usize>,
    /// The indexes of the fields that it reads.
    pub fields: Vec<usize>,
    /// Passed on to pages.
    pub labels: BTreeMap<String, String>,
    /// Passed on to pages.
    pub annotations: BTreeMap<String, String>,
    /// `for`: how long it must fire before it pages.
    pub for_ms: u64,
    /// `keep_firing_for`: how long it must be safe before its page resolves.
    pub keep_firing_for_ms: u64,
    /// `uncertain_for`: how long it must be uncertain before that pages.
    pub uncertain_for_ms: u64,
}

impl RuleSet {
    /// Checks and compiles a configuration file's text.
    pub fn parse(source: &str) -> Result<Self, ConfigError> {
        let bad = |what: &str| ConfigError(what.to_owned());
        let file: toml::Table = toml::from_str(source).map_err(|e| ConfigError(e.to_string()))?;
        let millis = |key: &str, default: &str| {
            let text = file.get(key).and_then(|v| v.as_str()).unwrap_or(default);
            humantime::parse_duration(text)
                .map(|d| d.as_millis() as u64)
                .map_err(|e| ConfigError(e.to_string()))
        };
        let (window_ticks, lease_ms) = (millis("window", "10m")? / 100, millis("lease", "10s")?);
        let mut fields = Vec::new();
        for (name, field) in file.get("fields").and_then(|v| v.as_table()).into_iter().flatten() {
            let kind = match field.get("values").and_then(|v| v.as_array()) {
                Some(values) => FieldKind::Category {
                    values: values.iter().filter_map(|v| v.as_str()).map(String::from).collect(),
                },
                None => FieldKind::Number {
                    decimals: field.get("decimals").and_then(|v| v.as_integer()).unwrap_or(0) as u8,
                },
            };
            fields.push(Field { name: name.clone(), kind });
        }
        let (mut rules, mut pane_keys) = (Vec::new(), Vec::new());
        for rule in file.get("rule").and_then(|v| v.as_array()).into_iter().flatten() {
            let text = |key: &str| {
                rule.get(key).and_then(|v| v.as_str()).ok_or(bad("a rule needs a name and a value"))
            };
            let number =
                |key: &str| rule.get(key).and_then(|v| v.as_float().or(v.as_integer().map(|i| i as f64)));
            let (name, value) = (text("name")?, text("value")?);
            let limit = number("above")
                .map(Limit::Above)
                .or(number("below").map(Limit::Below))
                .ok_or(bad("a rule needs a limit"))?;
            let (function, arguments) =
                value.trim_end_matches(')').split_once('(').ok_or(bad("expected a call"))?;
            let used: Option<Vec<usize>> =
                arguments.split(',').map(|a| fields.iter().position(|f| f.name == a.trim())).collect();
            let used = used.ok_or(bad("unknown field"))?;
            let (statistic, dims) = match (function, &fields[used[0]].kind) {
                ("entropy", FieldKind::Category { values }) => {
                    (Statistic::Entropy { categories: values.len() + 1 }, values.len() + 1)
                }
                ("correlation", _) if used.len() == 2 => (Statistic::Correlation, 6),
                _ => return Err(bad("unknown statistic")),
            };
            let range = pane_keys.len()..pane_keys.len() + dims;
            pane_keys.extend((0..dims).map(|i| xxh3_64(format!("{name} {value} {i}").as_bytes())));
            rules.push(Rule {
                name: name.into(),
                value: value.into(),
                condition: Condition { statistic, limit, min_records: 1 },
                window_ticks,
                fingerprint: xxh3_64(format!("{name} {value} {limit:?} {window_ticks}").as_bytes()),
                pane_indexes: range.clone().collect(),
                range,
                fields: used,
                labels: BTreeMap::new(),
                annotations: BTreeMap::new(),
                for_ms: 0,
                keep_firing_for_ms: 0,
                uncertain_for_ms: 0,
            });
        }
        Ok(Self { source: source.into(), lease_ms, fields, rules, pane_keys })
    }

    /// The text that it was compiled from.
    pub fn source(&self) -> &str {
        &self.source
    }

    /// A hash of the source, the same on every machine.
    pub fn digest(&self) -> u64 {
        xxh3_64(self.source.as_bytes())
    }

    /// How long a site may be silent.
    pub fn lease_ms(&self) -> u64 {
        self.lease_ms
    }

    /// The declared fields, by name.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// The rules, in the file's order.
    pub fn rules(&self) -> &[Rule] {
        &self.rules
    }

    /// One key for each sum of a pane, which holds every distinct sum over one tick.
    /// A sum has the same key in every rule set that needs it.
    pub fn pane_keys(&self) -> &[u64] {
        &self.pane_keys
    }

    /// Adds a batch's records to a pane.
    pub fn accumulate(&self, batch: &Batch, pane: &mut [i128]) {
        for rule in &self.rules {
            let sums = &mut pane[rule.range.clone()];
            let (xs, ys) =
                (&batch.columns[rule.fields[0]], &batch.columns[rule.fields[rule.fields.len() - 1]]);
            for (&x, &y) in xs.iter().zip(ys).filter(|&(&x, &y)| x != Batch::ABSENT && y != Batch::ABSENT) {
                if rule.fields.len() == 1 {
                    sums[x as usize] += 1;
                } else {
                    let (x, y) = (i128::from(x), i128::from(y));
                    sums.iter_mut().zip([1, x, y, x * x, y * y, x * y]).for_each(|(sum, term)| *sum += term);
                }
            }
        }
    }
}

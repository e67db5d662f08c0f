//! What a rule's file says about its table.

use std::collections::BTreeSet;
use std::fmt;

use safezone_zones::{Limit, Statistic};
use serde::{Deserialize, Serialize};

/// No value is this far from 0. A limit there is never crossed, or always.
pub(crate) const NEVER: f64 = Limit::NEVER;

/// A column's name as it is kept and compared: in lower case, with `_` for a space.
pub fn column_name(written: &str) -> String {
    written.trim().to_lowercase().replace(' ', "_")
}

/// The limit and the `recover_at` that one key is judged by.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnLimit {
    /// Where it fires.
    pub limit: Limit,
    /// Once it fires, it stays firing while the value is strictly beyond this.
    pub recover_at: Option<f64>,
}

impl OwnLimit {
    /// The one with this [threshold](Self::threshold), on the side of `side`.
    pub fn named(side: Limit, threshold: Option<f64>, recover_at: Option<f64>) -> Self {
        let limit = side.at(threshold.unwrap_or(beyond(side)));
        Self { limit, recover_at: recover_at.filter(|it| threshold.is_some() && !limit.is_across(*it)) }
    }

    /// Its number, unless it stands for having no limit.
    pub fn threshold(self) -> Option<f64> {
        Some(self.limit.threshold()).filter(|it| it.abs() < NEVER)
    }

    /// Its numbers in a form that can be sorted. Two of one side are equal if these are.
    pub fn bits(self) -> (u64, Option<u64>) {
        (self.limit.threshold().to_bits(), self.recover_at.map(f64::to_bits))
    }
}

/// A number that each row may give for itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Column {
    /// The column that has it, if any.
    pub name: Option<String>,
    /// The number of a key that has no row, or an empty cell.
    pub default: Option<f64>,
}

impl fmt::Display for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.name, self.default) {
            (Some(name), Some(default)) => write!(f, "its row's {name} (by default {default})"),
            (Some(name), None) => write!(f, "its row's {name} (if it has one)"),
            (None, default) => write!(f, "{}", default.unwrap_or(f64::NAN)),
        }
    }
}

/// A rule's `table`, and the columns that it reads.
#[derive(Clone, Debug)]
pub struct TableUse {
    /// The table's name.
    pub name: String,
    /// `above` or `below`.
    pub limit: Column,
    /// `recover_at`.
    pub recover_at: Column,
    /// The columns that its labels and annotations read.
    pub in_templates: BTreeSet<String>,
    /// Whether a row stands for one key. If `by` has several fields it stands for any number, which nobody can list.
    pub lists_keys: bool,
    /// What a wait is about, apart from the limit.
    pub(crate) wait_subject: String,
}

impl TableUse {
    /// Whether any key can have a limit or a `recover_at` of its own.
    pub fn has_limits(&self) -> bool {
        self.limit_columns().next().is_some()
    }

    /// The columns that have those.
    pub fn limit_columns(&self) -> impl Iterator<Item = &str> {
        [&self.limit, &self.recover_at].into_iter().filter_map(|column| column.name.as_deref())
    }

    /// Every column that the rule reads.
    pub fn columns(&self) -> impl Iterator<Item = &str> {
        self.limit_columns().chain(self.in_templates.iter().map(String::as_str))
    }

    /// That of a key with these cells. Only the side of `side` counts. A default `recover_at` that is across a key's own
    /// limit is not for that key.
    pub(crate) fn own_limit(&self, side: Limit, limit: Option<f64>, recover_at: Option<f64>) -> OwnLimit {
        OwnLimit::named(side, limit.or(self.limit.default), recover_at.or(self.recover_at.default))
    }

    /// The limit of the rule's condition, which floors are under. It is that of a key with no row, unless there may be
    /// stricter keys that nobody can list. Every key is across it then, so that each is cut, and judged by its own.
    pub(crate) fn proved_limit(&self, side: Limit) -> OwnLimit {
        if self.lists_keys || self.limit.name.is_none() {
            self.own_limit(side, None, None)
        } else {
            OwnLimit { limit: side.at(-beyond(side)), recover_at: None }
        }
    }
}

/// A number that is across any limit of this side.
fn beyond(side: Limit) -> f64 {
    if matches!(side, Limit::Above(_)) { NEVER } else { -NEVER }
}

/// A quantile is known only within its buckets, so its true value may pass a limit that it never shows.
pub(crate) fn never_crosses(statistic: &Statistic, limit: Limit) -> Option<String> {
    let Statistic::Quantile { bounds, .. } = statistic else { return None };
    let (lowest, highest) = (bounds.first()?.min(0.0), *bounds.last()?);
    match limit {
        Limit::Above(limit) if limit >= highest => {
            Some(format!("a quantile is never above its highest bound, {highest}: add a bound above {limit}"))
        }
        Limit::Below(limit) if limit <= lowest => {
            Some(format!("these buckets start at {lowest}: add a bound below {limit}"))
        }
        _ => None,
    }
}

//! A compiled rule.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_zones::Condition;

/// One compiled rule.
#[derive(Clone, Debug)]
pub struct Rule {
    /// Unique within its set.
    pub name: String,
    /// The `value`, as written.
    pub value: String,
    /// The `where`, as written.
    pub filter: Option<String>,
    /// The statistic and its limit.
    pub condition: Condition,
    /// The length of its window.
    pub window_ticks: u64,
    /// Equal for two rules exactly when their names, sums, windows and conditions are.
    pub fingerprint: u64,
    /// For each of the condition's sums, what it adds up, in words.
    pub sum_names: Vec<String>,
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

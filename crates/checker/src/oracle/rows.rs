//! The limits that single keys have had, and when.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::Rule;
use safezone_rules::table::column_name;
use safezone_zones::Limit;
use serde::{Deserialize, Serialize};

use super::keys::Key;

/// A cut that is judged just after an edit may be of a tick from this long before it.
const CUT_AGE_MS: u64 = 3000;

/// One key's row in a table, from an edit on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowEdit {
    /// The table.
    pub table: String,
    /// The name of its first column.
    pub key_column: String,
    /// The key.
    pub key: String,
    /// Its numbers, by column.
    pub cells: BTreeMap<String, f64>,
    /// From when the edit was asked for until it was known to be stored. It is empty for a row that is there at the start.
    pub when_ms: Range<u64>,
}

/// By key number, each rule that the key may have been judged by, and the ticks of the cuts that it may have been used on.
pub(super) type OwnRules = HashMap<usize, Vec<(Range<u64>, Rule)>>;

/// A rule that waits for a lease or more is judged only once in a lease, so an edit can reach back that much further.
pub(super) fn own_rules(rule: &Rule, lease_ms: u64, keys: &[Key], edits: &[RowEdit]) -> OwnRules {
    let mut own = OwnRules::new();
    let Some(used) = rule.table.as_ref().filter(|used| used.has_limits()) else { return own };
    let fields = rule.by.iter().zip(&rule.by_names).filter(|(entry, _)| entry.field().is_some());
    let fields = Vec::from_iter(fields.map(|(_, name)| column_name(name)));
    let mut numbers = HashMap::<_, Vec<usize>>::new();
    for (number, key) in keys.iter().enumerate().filter(|(_, key)| key.len() == fields.len()) {
        fields.iter().zip(key).for_each(|named| numbers.entry(named).or_default().push(number));
    }
    let usual = || vec![(0..u64::MAX, with_row(rule, &BTreeMap::new()))];
    // With several fields, the limit in the rule's condition is not that of a key with no row.
    own.extend((0..keys.len()).filter(|_| fields.len() > 1).map(|number| (number, usual())));
    let wait_ms = rule.for_ms.max(rule.keep_firing_for_ms);
    let lead_ticks = (CUT_AGE_MS + if wait_ms >= lease_ms { lease_ms } else { 0 }) / TICK_MS;
    for edit in edits.iter().filter(|edit| edit.table == used.name) {
        for number in numbers.get(&(&edit.key_column, &edit.key)).into_iter().flatten() {
            let spells = own.entry(*number).or_insert_with(usual);
            let (next, last) = (with_row(rule, &edit.cells), spells.last_mut().expect("it starts with one"));
            if (next.condition.limit, next.recover_at) != (last.1.condition.limit, last.1.recover_at) {
                last.0.end = if edit.when_ms.is_empty() { 0 } else { Tick::at(edit.when_ms.end).0 + 1 };
                spells.retain(|(ticks, _)| !ticks.is_empty());
                spells.push((Tick::at(edit.when_ms.start).0.saturating_sub(lead_ticks)..u64::MAX, next));
            }
        }
    }
    own
}

fn with_row(rule: &Rule, cells: &BTreeMap<String, f64>) -> Rule {
    let (used, mut own) = (rule.table.as_ref().expect("it has a table"), rule.clone());
    let cell = |column: &Option<String>| cells.get(column.as_ref()?).copied();
    let limit = cell(&used.limit.name).or(used.limit.default);
    let recover_at = limit.and(cell(&used.recover_at.name).or(used.recover_at.default));
    (own.condition.limit, own.recover_at) = match rule.condition.limit {
        Limit::Above(_) => {
            (Limit::Above(limit.unwrap_or(f64::MAX)), recover_at.filter(|it| Some(*it) <= limit))
        }
        Limit::Below(_) => {
            (Limit::Below(limit.unwrap_or(f64::MIN)), recover_at.filter(|it| Some(*it) >= limit))
        }
    };
    own
}

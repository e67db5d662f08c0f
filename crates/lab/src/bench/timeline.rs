//! What happened when, as clients saw it.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_coordinator::json::State;
use serde::Serialize;

use crate::promises::Record;

/// A stretch is steady from this long after one event until this long before the next.
const SETTLE_MS: u64 = 10_000;
/// A shorter stretch could fall between two heartbeats.
const SHORTEST_STEADY_MS: u64 = 9_000;

/// The first sighting of an epoch.
#[derive(Clone, Debug, Serialize)]
pub struct Change {
    /// When a client first held it.
    pub at_unix_ms: u64,
    /// The rule.
    pub rule: String,
    /// The group, which is empty for the rule itself.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub group: BTreeMap<String, String>,
    /// Its new status.
    pub status: State,
    /// The epoch.
    pub epoch: u64,
}

/// A time during which a rule was UNCERTAIN.
#[derive(Clone, Debug, Serialize)]
pub struct Spell {
    /// The rule.
    pub rule: String,
    /// When it began.
    pub from_unix_ms: u64,
    /// How long it lasted.
    pub lasted_ms: u64,
}

pub fn changes(record: &Record) -> Vec<Change> {
    let mut by_epoch = BTreeMap::new();
    for sighting in &record.sightings {
        let (at_unix_ms, seen) = (sighting.at_ms, &sighting.status);
        let first = || Change {
            at_unix_ms,
            rule: seen.rule.clone(),
            group: seen.group.clone(),
            status: seen.status,
            epoch: seen.epoch,
        };
        let change = by_epoch.entry(seen.epoch).or_insert_with(first);
        change.at_unix_ms = change.at_unix_ms.min(at_unix_ms);
    }
    by_epoch.into_values().collect()
}

/// The spells that reach into the story.
pub fn uncertain_spells(record: &Record, changes: &[Change]) -> Vec<Spell> {
    let (mut open, mut spans) = (BTreeMap::new(), Vec::new());
    for Change { at_unix_ms, rule, status, .. } in changes.iter().filter(|change| change.group.is_empty()) {
        if *status == State::Uncertain {
            open.entry(rule).or_insert(*at_unix_ms);
        } else if let Some(from_ms) = open.remove(rule) {
            spans.push((rule, from_ms..*at_unix_ms));
        }
    }
    spans.extend(open.into_iter().map(|(rule, from_ms)| (rule, from_ms..record.until_ms)));
    let spell = |(rule, ms): (&String, Range<u64>)| Spell {
        rule: rule.clone(),
        from_unix_ms: ms.start,
        lasted_ms: ms.end.saturating_sub(ms.start),
    };
    spans.into_iter().filter(|(_, ms)| ms.end > record.from_ms).map(spell).collect()
}

/// The longest stretch of the story that is clear of faults and changes.
pub fn steadiest(record: &Record, changes: &[Change]) -> Option<Range<u64>> {
    let faults = record.faults.iter().map(|fault| (fault.from_ms, fault.until_ms));
    let mut events: Vec<_> =
        changes.iter().map(|change| (change.at_unix_ms, change.at_unix_ms)).chain(faults).collect();
    events.push((record.until_ms + SETTLE_MS, u64::MAX));
    events.sort_unstable();
    let mut clear_from_ms = record.from_ms;
    let gaps = events.into_iter().map(|(from_ms, until_ms)| {
        let gap = clear_from_ms..from_ms.saturating_sub(SETTLE_MS);
        clear_from_ms = clear_from_ms.max(until_ms.saturating_add(SETTLE_MS));
        gap
    });
    gaps.filter(|gap| gap.end >= gap.start.saturating_add(SHORTEST_STEADY_MS))
        .max_by_key(|gap| gap.end - gap.start)
}

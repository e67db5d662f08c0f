//! Whether a field that records used to have has gone, as it does when a shipper renames it.
//!
//! A record that lacks a field counts for no rule that reads it, so such a rule would be SAFE on an empty window. But a
//! field that seldom comes, such as an error's code, is missing from a healthy fleet's windows too. So a field has gone
//! only if most records had it, it is not known to come and go, and the records that lack it are not of another kind.

use std::collections::BTreeMap;

use safezone_protocol::{NoKeys, TICK_MS, Tick};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A field is usual once most records have had it, and at least this many, over at least this many ticks.
const USUAL_RECORDS: u64 = 20;
const USUAL_TICKS: u64 = 3;
/// A field is absent once this many records in a row have lacked it, or fewer if hardly any did before…
const ABSENT_RECORDS: u64 = 30;
const ABSENT_RECORDS_IF_NEVER_BEFORE: u64 = 5;
/// …and it has not come for this long.
const ABSENT_TICKS: u64 = 1000 / TICK_MS;
/// A field that is back for a day has earned a fresh start.
const STEADY_TICKS: u64 = 86_400_000 / TICK_MS;

/// Each declared field's history, by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Presence(BTreeMap<String, History>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct History {
    /// Since the field was last absent: how many records have had it, how many have not, and in how many ticks it came.
    with: u64,
    without: u64,
    ticks: u64,
    /// The last tick at which it came, and how many records have lacked it since.
    last: Option<Tick>,
    lacking: u64,
    is_absent: bool,
    /// How many of those records look like the ones that had it, and when that became too many for a usual field.
    lacking_alike: u64,
    gone_since: Option<Tick>,
    /// The [`bit`] of each field that has been in one record with it.
    companions: u128,
    /// When it last came back from an absence.
    back_since: Tick,
    absences: Absences,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Absences {
    #[default]
    None,
    /// It has gone once and come back, as when a shipper was mended.
    One,
    ComesAndGoes,
}

impl History {
    fn push(&mut self, tick: Tick, with: u64, without: u64) {
        if with > 0 {
            if self.is_absent {
                let is_first = self.gone_since.is_some() && self.absences == Absences::None;
                let absences = if is_first { Absences::One } else { Absences::ComesAndGoes };
                *self = Self { absences, back_since: tick, ..Self::default() };
            } else if tick.since(self.back_since) >= STEADY_TICKS {
                self.absences = Absences::None;
            }
            self.with = self.with.saturating_add(with);
            self.without = self.without.saturating_add(without).saturating_add(self.lacking);
            self.ticks = self.ticks.saturating_add(u64::from(self.last != Some(tick)));
            (self.last, self.lacking, self.lacking_alike) = (Some(tick), 0, 0);
        } else if without > 0 {
            self.lacking = self.lacking.saturating_add(without);
            self.is_absent |= self.is_too_long_without(self.lacking, tick);
        }
    }

    fn is_too_long_without(&self, records: u64, tick: Tick) -> bool {
        let never_lacked = self.without <= self.with / 100;
        let enough = if never_lacked { ABSENT_RECORDS_IF_NEVER_BEFORE } else { ABSENT_RECORDS };
        records >= enough && self.last.is_none_or(|last| tick.since(last) >= ABSENT_TICKS)
    }

    /// Whether it is usual, has not come in the latest records, and is not yet known to have gone.
    fn may_be_going(&self) -> bool {
        let is_usual = self.with >= USUAL_RECORDS && self.ticks >= USUAL_TICKS && self.with > self.without;
        is_usual && self.lacking > 0 && self.gone_since.is_none() && self.absences != Absences::ComesAndGoes
    }
}

/// Stands for a field in a set. Two fields seldom share one.
fn bit(field: &str) -> u128 {
    1 << (xxh3_64(field.as_bytes()) % 128)
}

impl Presence {
    /// Takes in the records of `tick`, and how many of them have each field of `rules`.
    pub fn push(&mut self, tick: Tick, rules: &RuleSet, records: u64, with_field: &[u64]) {
        let fields = || rules.fields().iter().map(|field| &field.name).zip(with_field.iter().copied());
        let bits: Vec<(u128, u64)> = fields().map(|(name, with)| (bit(name), with)).collect();
        for (name, with) in fields() {
            let mut history = self.history_of(name);
            history.push(tick, with, records.saturating_sub(with));
            if with > 0 {
                // Two fields that together outnumber the records were both in some of them.
                let together = bits.iter().filter(|(_, others)| with + others > records);
                history.companions = together.fold(history.companions, |all, (bit, _)| all | bit);
            } else if records > 0 && history.may_be_going() {
                // A record with any other field is of another kind of log, and says only that the first kind has paused.
                let strangers = bits.iter().filter(|(bit, _)| history.companions & bit == 0);
                let of_another_kind = strangers.map(|(_, with)| *with).max();
                let alike = records.saturating_sub(of_another_kind.unwrap_or(0));
                history.lacking_alike = history.lacking_alike.saturating_add(alike);
                history.gone_since = history.is_too_long_without(history.lacking_alike, tick).then_some(tick);
            }
            match self.0.get_mut(name) {
                Some(known) => *known = history,
                None => _ = self.0.insert(name.clone(), history),
            }
        }
    }

    fn history_of(&self, field: &str) -> History {
        self.0.get(field).copied().unwrap_or_default()
    }

    /// Whether a window can have had it at `tick`.
    pub fn fits(&self, tick: Tick) -> bool {
        self.0.values().all(|history| history.last.max(history.gone_since) <= Some(tick))
    }

    /// Forgets the fields that `rules` do not declare.
    pub fn keep_fields_of(&mut self, rules: &RuleSet) {
        self.0.retain(|name, _| rules.fields().iter().any(|field| field.name == *name));
    }

    /// How many fields have gone.
    pub fn gone_fields(&self) -> usize {
        self.0.values().filter(|history| history.gone_since.is_some()).count()
    }

    /// Adds to what a keyed rule's table knows: `None` if this site sees records with all the fields of `rule`.
    ///
    /// A field that has gone is told at once, though older records are still in the window. The value would otherwise
    /// cross back, and resolve its page, just before the last of them had left.
    pub fn no_keys(
        &self,
        rules: &RuleSet,
        rule: &Rule,
        of_table: Option<NoKeys>,
        tick: Tick,
    ) -> Option<NoKeys> {
        let read = rule.fields.iter().filter(|&&field| !rule.by.iter().any(|by| by.field() == Some(field)));
        let histories = read.map(|&field| self.history_of(&rules.fields()[field].name));
        let gone_since = histories.clone().filter_map(|history| history.gone_since).min();
        let expiries = histories.map(|history| history.last.map_or(Tick(0), |last| last + rule.span_ticks()));
        let empty_since = expiries.min().filter(|expiry| !rule.is_keyed() && *expiry <= tick);
        let since = [of_table.map(|it| it.since), gone_since, empty_since].into_iter().flatten().min()?;
        Some(NoKeys { since, keyless_since: gone_since.or(of_table.and_then(|it| it.keyless_since)) })
    }
}

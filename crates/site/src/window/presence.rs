//! Whether a field that records used to have has gone, as it does when a shipper renames it.
//!
//! A record that lacks a field counts for no rule that reads it, so such a rule would be SAFE on an empty window. But a
//! field that seldom comes, such as an error's code, is missing from a healthy fleet's windows too. So a field has gone
//! if a new name has taken its place (see `renames`). Without one, it has gone only if most records had it, it is not known
//! to come and go, and the records that lack it are not of another kind.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use safezone_protocol::{NoKeys, TICK_MS, Tick};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Pane;
use super::renames::{Arrival, Kept, Seen, Successors};

/// A field is usual once most records have had it, and at least this many, over at least this many ticks unless all had it.
pub(super) const USUAL_RECORDS: u64 = 20;
const USUAL_TICKS: u64 = 3;
/// A field is absent once this many records in a row have lacked it, or fewer if hardly any did before…
pub(super) const ABSENT_RECORDS: u64 = 30;
pub(super) const ABSENT_RECORDS_IF_NEVER_BEFORE: u64 = 5;
/// …and it has not come for this long.
pub(super) const ABSENT_TICKS: u64 = 1000 / TICK_MS;
/// A field that is back for a day has earned a fresh start.
const STEADY_TICKS: u64 = 86_400_000 / TICK_MS;

/// What is known of each declared field, by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Presence {
    histories: BTreeMap<String, History>,
    successors: BTreeMap<String, Successors>,
    seen: Seen,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct History {
    /// Since the field was last absent: how many records have had it, how many have not, and in how many ticks it came.
    with: u64,
    without: u64,
    ticks: u64,
    /// The last tick at which it came, and how many records have lacked it since.
    last: Option<Tick>,
    lacking: u64,
    /// How many of those look like the ones that had it, when the last of them came, and whether they are too many.
    lacking_alike: u64,
    last_lacked: Tick,
    is_absent: bool,
    /// When they became too many, if it was a usual field.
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

/// How many of some records have a field.
#[derive(Clone, Copy)]
struct Count {
    bit: u128,
    companions: u128,
    with: u64,
}

impl History {
    /// Of the records `without` it, so many are `alike`: not of another kind of log.
    fn push(&mut self, tick: Tick, with: u64, without: u64, alike: u64) {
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
            self.lacking_alike = self.lacking_alike.saturating_add(alike);
            if alike > 0 {
                self.last_lacked = tick;
            }
            self.is_absent |= self.is_too_long_without(self.lacking_alike, tick);
            if self.is_absent && self.is_relied_on() {
                self.gone_since.get_or_insert(tick);
            }
        }
    }

    fn is_too_long_without(&self, records: u64, tick: Tick) -> bool {
        let enough = if self.hardly_ever_lacked() { ABSENT_RECORDS_IF_NEVER_BEFORE } else { ABSENT_RECORDS };
        records >= enough && self.last.is_none_or(|last| tick.since(last) >= ABSENT_TICKS)
    }

    fn is_usual(&self) -> bool {
        let is_steady = self.ticks >= USUAL_TICKS || self.without == 0;
        self.with >= USUAL_RECORDS && self.with > self.without && is_steady
    }

    fn is_relied_on(&self) -> bool {
        self.is_usual() && self.absences != Absences::ComesAndGoes
    }

    fn hardly_ever_lacked(&self) -> bool {
        self.without <= self.with / 100
    }

    /// The tick from which the site no longer says that it has the field for `rule`, if there is one.
    ///
    /// One site that has it keeps the rule from being blind. A quiet one takes long to be sure that it has gone, and if its
    /// old records spoke for it meanwhile, a page would resolve as the busy sites' windows empty. A keyed rule's table
    /// speaks for its own window, and must not deny a key merely because the field comes and goes.
    fn vouches_until(&self, rule: &Rule) -> Option<Tick> {
        let is_lapsing = self.lacking_alike > 0 && self.is_relied_on() && self.hardly_ever_lacked();
        let ticks = match rule.is_keyed() {
            true => is_lapsing.then_some(ABSENT_TICKS)?,
            false if is_lapsing || self.is_absent => ABSENT_TICKS.min(rule.span_ticks()),
            false => rule.span_ticks(),
        };
        Some(self.last.map_or(Tick(0), |last| last + ticks))
    }
}

/// How many records have a field that is not among `companions`. They are of another kind of log, and say only that the
/// first kind has paused. `counts` has the commonest field first, which stands for all that come with it.
fn of_other_kinds(counts: &[Count], companions: u128) -> u64 {
    let (mut counted, mut records) = (companions, 0u64);
    for count in counts {
        if counted & count.bit == 0 && count.with > 0 {
            (counted, records) = (counted | count.companions, records.saturating_add(count.with));
        }
    }
    records
}

/// Of the names that are in so many records each, how many are in at least `records`.
fn kept(counts: impl Iterator<Item = u64>, records: u64) -> Kept {
    let (there, all) =
        counts.fold((0, 0), |(there, all), count| (there + u64::from(count >= records), all + 1));
    match there {
        _ if there == all => Kept::All,
        _ if 2 * there >= all => Kept::Half,
        _ => Kept::Few,
    }
}

/// As [`BTreeMap::entry`], but copies the name only once.
fn entry<'a, T: Default>(map: &'a mut BTreeMap<String, T>, name: &str) -> &'a mut T {
    if !map.contains_key(name) {
        map.insert(name.into(), T::default());
    }
    map.get_mut(name).expect("it has just been put in")
}

/// Stands for a field in a set. Two fields seldom share one.
fn bit(field: &str) -> u128 {
    1 << (xxh3_64(field.as_bytes()) % 128)
}

impl Presence {
    /// Takes in some records of `tick`.
    pub fn push(&mut self, tick: Tick, rules: &RuleSet, pane: &Pane) {
        let (records, no_names) = (pane.offered.accepted, BTreeMap::new());
        if records == 0 {
            return;
        }
        let fields = || rules.fields().iter().map(|field| &field.name).zip(pane.with_field.iter().copied());
        let new_names = &self.seen.push(tick, records, pane.names().counts());
        let names = pane.names().counts().unwrap_or(&no_names);
        let now = self.counts(fields());
        let earlier = self.counts(fields().map(|(name, _)| (name, self.history_of(name).with)));
        let usual: Vec<_> = fields().filter(|(name, _)| self.history_of(name).is_usual()).collect();
        for (name, with) in fields() {
            let mut history = self.history_of(name);
            // Two fields that together outnumber the records were both in some of them.
            let together = now.iter().filter(|other| with + other.with > records);
            let companions = together.fold(0, |all, other| all | other.bit);
            if with > 0 && history.last.is_none() {
                // Only now can it be told which of the records before it were of its kind.
                let alike = history.lacking.saturating_sub(of_other_kinds(&earlier, companions));
                history.is_absent |= history.is_too_long_without(alike, tick);
            }
            let alike = records.saturating_sub(of_other_kinds(&now, history.companions));
            let is_relied_on = history.is_relied_on();
            let is_constant = is_relied_on && history.hardly_ever_lacked();
            let arrival = Arrival { tick, records, with, alike, names, new_names, is_relied_on, is_constant };
            let successors = entry(&mut self.successors, name);
            successors.push(&arrival, |records| {
                let declared = usual.iter().filter(|(other, _)| *other != name).map(|(_, with)| *with);
                let older = self.seen.usual().filter(|it| !new_names.contains(it));
                kept(declared.chain(older.map(|it| names.get(&it).copied().unwrap_or_default())), records)
            });
            history.push(tick, with, records.saturating_sub(with), alike);
            history.companions |= companions;
            *entry(&mut self.histories, name) = history;
        }
    }

    /// Sorts fields, each with how many records have it, for [`of_other_kinds`].
    fn counts<'a>(&self, fields: impl Iterator<Item = (&'a String, u64)>) -> Vec<Count> {
        let count = |(name, with): (&String, u64)| Count {
            bit: bit(name),
            companions: self.history_of(name).companions,
            with,
        };
        let mut counts: Vec<Count> = fields.map(count).collect();
        counts.sort_by_key(|count| Reverse(count.with));
        counts
    }

    fn history_of(&self, field: &str) -> History {
        self.histories.get(field).copied().unwrap_or_default()
    }

    /// Whether a window can have had it at `tick`.
    pub fn fits(&self, tick: Tick) -> bool {
        self.successors.values().all(|it| it.last_tick() <= tick)
            && self.histories.values().all(|history| {
                history.last.max(history.gone_since).max(Some(history.last_lacked)) <= Some(tick)
            })
    }

    /// Forgets the fields that `rules` do not declare.
    pub fn keep_fields_of(&mut self, rules: &RuleSet) {
        let is_declared = |name: &String| rules.fields().iter().any(|field| field.name == *name);
        if !self.histories.keys().all(is_declared) {
            self.seen.begin_again();
        }
        self.histories.retain(|name, _| is_declared(name));
        self.successors.retain(|name, _| is_declared(name));
    }

    /// If a field has gone, the last tick at which records came that should have had it.
    pub fn missed_through(&self, field: &str) -> Option<Tick> {
        let history = self.history_of(field);
        let takeover = self.successors.get(field).and_then(Successors::takeover);
        history.gone_since.map(|_| history.last_lacked).max(takeover.map(|it| it.last))
    }

    /// How many fields have gone. One that a name has replaced may count twice.
    pub fn gone_fields(&self) -> usize {
        let gone = self.histories.values().filter(|history| history.gone_since.is_some());
        gone.count() + self.successors.values().filter_map(Successors::takeover).count()
    }

    /// Whether a field would pass for a usual one, were it not known to come and go.
    pub fn has_a_burst(&self) -> bool {
        self.histories
            .values()
            .any(|history| history.absences == Absences::ComesAndGoes && history.is_usual())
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
        // A window that holds no record at all is just empty, whatever the last ones lacked.
        let missed = histories.clone().filter(|history| tick < history.last_lacked + rule.span_ticks());
        let successors =
            rule.fields.iter().filter_map(|&field| self.successors.get(&rules.fields()[field].name));
        let mut takeovers =
            successors.filter_map(Successors::takeover).filter(|it| tick < it.last + rule.span_ticks());
        let gone_since = missed.filter_map(|history| history.gone_since);
        let gone_since = gone_since.chain(takeovers.clone().map(|it| it.since)).min();
        let lapsed =
            histories.filter_map(|history| history.vouches_until(rule)).min().filter(|it| *it <= tick);
        let since = [of_table.map(|it| it.since), gone_since, lapsed].into_iter().flatten().min()?;
        let keyless_since = gone_since.or(of_table.and_then(|it| it.keyless_since));
        Some(NoKeys { since, keyless_since, is_renamed: takeovers.any(|it| it.is_rename) })
    }
}

//! The windows of distinct rules. docs/internals/distinct.md explains them.
//!
//! Such a rule has panes or a table like any other, which give it its records, keys and batches. Its second sum is a
//! placeholder there. Here it has a set of hashes for each key, whose count takes that sum's place as a tick is sealed.

mod room;
mod saved;
mod set;
mod sets;
mod waiting;

use std::sync::{Arc, Mutex};

use safezone_protocol::{Caveat, Gap, GroupSums, PagedIntegers, SealedTick, Sets, Tick};
use safezone_rules::distinct::{Bound, COUNT_SUM, Sightings};
use safezone_rules::{Rule, RuleSet};

use self::room::Room;
pub use self::saved::SavedDistinct;
use self::sets::KeySets;

use super::keyed::budget;
use super::lookback::round_up;
use super::{Lookback, Reserves, Stamp, UnseenGaps};
use crate::lock;

/// A sealed tick can be read for this long, which covers a round that is late and the ticks that a wait may hang on…
const KEPT_TICKS: u64 = 100;

/// …or for so many leases, if the rule is judged only at heartbeats.
const KEPT_LEASES: u64 = 9;

/// The sets of a rule set's distinct rules, in order.
#[derive(Clone, Debug, Default)]
pub(super) struct Distinct(Vec<Entry>);

#[derive(Clone, Debug)]
struct Entry {
    /// The rule's index in its set.
    index: usize,
    /// Rules with the same one have the same sets.
    sums_fingerprint: u64,
    lookback: Lookback,
    room: Room,
    kept_ticks: u64,
    sets: Shared,
    /// The tick that the sets began with, until the older part has come from the log.
    fill_until: Option<Tick>,
    /// What the log could not say of that part.
    gaps: UnseenGaps,
    /// The last table of a keyed rule that was sealed, and the count in each of its slots.
    sealed: (GroupSums, PagedIntegers),
}

/// Sealed ticks read the sets through this. A clone has sets of its own.
#[derive(Debug, Default)]
struct Shared(Arc<Handle>);

#[derive(Debug, Default)]
struct Handle(Mutex<KeySets>);

impl Shared {
    fn new(sets: KeySets) -> Self {
        Self(Arc::new(Handle(sets.into())))
    }

    fn lock(&self) -> impl std::ops::DerefMut<Target = KeySets> {
        lock(&self.0.0)
    }
}

impl Clone for Shared {
    fn clone(&self) -> Self {
        Self::new(self.lock().clone())
    }
}

impl Sets for Handle {
    fn has(&self, tick: Tick) -> bool {
        lock(&self.0).has(tick)
    }

    fn read(&self, tick: Tick, key: &[u8], bound: Bound, hashes: &mut Vec<u64>) {
        hashes.extend(lock(&self.0).hashes(tick, key, bound));
    }
}

impl Distinct {
    /// The sets of a site that has never held a batch.
    pub fn new(rules: &RuleSet) -> Self {
        let distinct =
            Vec::from_iter(rules.rules().iter().enumerate().filter(|(_, rule)| rule.is_distinct()));
        let entry = |&(index, rule): &(usize, &Rule)| Entry {
            index,
            sums_fingerprint: rule.sums_fingerprint,
            lookback: rule.windows[COUNT_SUM],
            room: Room {
                // One set is bounded by itself.
                bytes: if rule.is_keyed() { budget::max_bytes() / 2 / distinct.len() } else { usize::MAX },
                key_bytes: rule.key_limits.max_key_bytes,
            },
            kept_ticks: match rule.for_ms >= rules.lease_ms() {
                true => KEPT_TICKS.max(KEPT_LEASES * rules.lease_ms() / safezone_protocol::TICK_MS),
                false => KEPT_TICKS,
            },
            sets: Shared::default(),
            fill_until: None,
            gaps: UnseenGaps::default(),
            sealed: Default::default(),
        };
        Self(distinct.iter().map(entry).collect())
    }

    /// Adds some batches, for the rules by whose indexes `count_for` is true. There are sightings for each rule, or none at all.
    pub fn push(&mut self, stamp: Stamp, sightings: &[Sightings], count_for: impl Fn(usize) -> bool) {
        for (entry, sightings) in self.0.iter().zip(sightings) {
            let until = entry.expiry(stamp.dated);
            if until > stamp.tick && count_for(entry.index) {
                entry.sets.lock().add(sightings, (stamp.tick, until), entry.room);
            }
        }
    }

    /// Tells the sets which keys the leader has named.
    pub fn reserve(&mut self, rules: &RuleSet, reserves: &Reserves) {
        for entry in &self.0 {
            let rule = &rules.rules()[entry.index];
            let named = reserves.0.get(&(rule.name.clone(), rule.is_incoming)).cloned();
            entry.sets.lock().name(named.unwrap_or_default(), rule.watches_only_listed());
        }
    }

    /// Gives a tick its distinct counts, and the sets behind them.
    pub fn seal(&mut self, sealed: &mut SealedTick, reserves: &Reserves) {
        self.reserve(&sealed.rules, reserves);
        for entry in &mut self.0 {
            let (rule, tick) = (&sealed.rules.rules()[entry.index], sealed.tick);
            if !rule.is_keyed() {
                let mut sets = entry.sets.lock();
                sets.seal(tick, entry.kept_ticks, |_, _| {});
                sealed.sums[rule.range.start + COUNT_SUM] = sets.count_of(&[]).into();
            } else if let Some((_, table)) = sealed.groups.iter_mut().find(|(rule, _)| *rule == entry.index) {
                entry.sets.lock().admit_named(tick, entry.room);
                *table = entry.count_groups(table, tick).into();
            } else {
                continue;
            }
            sealed.sets.push((entry.index, entry.sets.0.clone()));
        }
    }

    /// What the sets of a rule do not cover at `tick`.
    pub fn gaps(&self, index: usize, tick: Tick) -> impl Iterator<Item = Gap> {
        self.0.iter().filter(move |entry| entry.index == index).flat_map(move |entry| {
            let more = [
                (Caveat::Filling, entry.is_waiting(tick)),
                (Caveat::TooManyGroups, tick < entry.sets.lock().whole_from),
            ];
            let more =
                more.into_iter().filter(|(_, holds)| *holds).map(move |(cause, _)| Gap::up_to(cause, tick));
            entry.gaps.clone().into_gaps().chain(more)
        })
    }

    /// The sets for `rules`, which replace `old_rules` with the tick `from`. Those that no old rule has wait for a fill.
    pub fn hand_over(self, old_rules: &RuleSet, rules: &RuleSet, from: Tick) -> Self {
        let (mut next, mut taken) = (Self::new(rules), vec![false; self.0.len()]);
        for entry in &mut next.0 {
            let rule = &rules.rules()[entry.index];
            let able = self
                .0
                .iter()
                .zip(&mut taken)
                .filter(|(old, _)| has_sets_of(rule, &old_rules.rules()[old.index]));
            let Some((old, is_taken)) = able.min_by_key(|(old, is_taken)| (old.is_waiting(from), **is_taken))
            else {
                entry.fill_until = Some(from);
                continue;
            };
            // A fill reaches up to the newest rules.
            entry.fill_until = old.is_waiting(from).then_some(from);
            entry.sets =
                if std::mem::replace(is_taken, true) { old.sets.clone() } else { Shared(old.sets.0.clone()) };
            entry.gaps = old.gaps.clone();
        }
        next
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|entry| entry.sets.lock().bytes()).sum()
    }

    /// Does for a fill what would hold up the first tick that has its sets.
    pub fn tidy(&mut self, now: Tick) {
        self.0.iter().for_each(|entry| entry.sets.lock().tidy(now));
    }

    /// Puts the sets of a fill, which ends before `until`, in front of those that wait for them.
    pub fn take_older(
        &mut self,
        mut older: Self,
        until: Tick,
        gaps: impl Fn(usize) -> UnseenGaps,
        now: Tick,
    ) {
        for entry in self.0.iter_mut().filter(|entry| entry.fill_until == Some(until)) {
            let is_its_own = |it: &Entry| {
                (it.sums_fingerprint, it.room.key_bytes) == (entry.sums_fingerprint, entry.room.key_bytes)
            };
            let Some(place) = older.0.iter().position(is_its_own) else { continue };
            let sets = older.0.remove(place).sets;
            sets.lock().append(&entry.sets.lock(), now);
            (entry.sets, entry.gaps, entry.fill_until) = (sets, gaps(entry.index), None);
            entry.sealed = Default::default();
        }
    }
}

/// Whether an `old` rule has kept just the sets that a rule would have.
fn has_sets_of(rule: &Rule, old: &Rule) -> bool {
    rule.windows == old.windows
        && rule.key_limits.max_key_bytes <= old.key_limits.max_key_bytes
        && rule.derive_from(old).is_some_and(|sums| sums.changes_nothing())
        && rule.translate_keys_of(old).is_some_and(|keys| !keys.can_merge() && !keys.can_split())
}

impl Entry {
    /// The first tick whose window holds no record that is dated `tick`.
    fn expiry(&self, tick: Tick) -> Tick {
        round_up(tick, self.lookback.step_ticks) + self.lookback.ticks
    }

    fn is_waiting(&self, tick: Tick) -> bool {
        self.fill_until.is_some_and(|until| tick < self.expiry(until - 1))
    }

    /// A table with the counts at its tick, and without the keys that may lack a record.
    fn count_groups(&mut self, table: &GroupSums, tick: Tick) -> GroupSums {
        let (mut sets, (last, counts)) = (self.sets.lock(), &mut self.sealed);
        sets.seal(tick, self.kept_ticks, |key, count| {
            table.find(key).into_iter().for_each(|slot| counts.set(slot, count))
        });
        for slot in table.new_since(last) {
            counts.set(slot, table.key(slot).map_or(0, |key| sets.count_of(key.as_bytes())));
        }
        counts.truncate(table.slots());
        last.clone_from(table);
        let table = table.clone().with_column(COUNT_SUM, counts.clone());
        if sets.whole_from <= tick {
            return table;
        }
        let lacking = table.iter().filter(|(_, key, _)| sets.may_lack(key.as_bytes(), tick));
        let lacking = Vec::from_iter(lacking.map(|(slot, ..)| slot));
        table.without(&lacking)
    }
}

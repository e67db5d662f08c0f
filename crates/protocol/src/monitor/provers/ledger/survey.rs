//! Going through the keys that are across or have an alert, to list them for the kernel and to find what they lack.

use std::ops::Bound::{Excluded, Unbounded};

use fixedbitset::FixedBitSet;
use itertools::Itertools;
use smallvec::SmallVec;

use super::LedgerProver;
use super::findings::Listed;
use super::proof::{KeyTally, Proof};
use super::steps::Obstacles;
use crate::message::ledger::{Bucket, KeyId};
use crate::monitor::statuses::{Keys, Slot};

/// To survey a key is so many times less work than for the kernel to judge it.
const SURVEYED_SLICES: usize = 2;

/// With more keys across than this, or than a slice has, a survey passes over those that have not changed.
pub(super) const STORM_KEYS: usize = 500;

/// It passes over so many in the time that one takes to add up.
const PASSED_FOR_A_TALLY: usize = 8;

/// What a round has of the rule's sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Attendance {
    #[default]
    Whole,
    /// No site is missing, but it lacks some records.
    Flawed,
    /// Some sites are missing.
    Partial,
    /// Some are, and it lacks one that is present too. So it can decide nothing.
    Void,
}

impl Attendance {
    fn lacks_sites(self) -> bool {
        matches!(self, Self::Partial | Self::Void)
    }
}

/// How far the keys have been gone through. It holds only while nothing else changes.
#[derive(Clone, Debug, Default)]
pub(super) struct Survey {
    /// The last bucket that it has had.
    pub last: Option<Bucket>,
    pub attendance: Attendance,
    pub listed: Listed,
    pub lacks: Obstacles,
    /// Under a long `for`, the keys with an alert that it has looked at and found across.
    pub across: FixedBitSet,
}

/// The keys of one bucket that have an alert.
type Alerts = SmallVec<[(KeyId, Slot); 1]>;

/// What one job has found.
#[derive(Default)]
struct Found {
    listed: Listed,
    lacks: Obstacles,
    /// See [`LedgerProver::known_across`].
    known_across: Vec<Slot>,
    /// See [`Survey::across`].
    across: Vec<Slot>,
}

impl LedgerProver {
    /// Goes through a slice of the keys. True if that was the last.
    pub(super) fn go_on_with(&mut self, survey: &mut Survey, keys: &Keys) -> bool {
        // Fewer keys are cheap to judge at every round, which keeps their sums fresh.
        let is_storm =
            survey.attendance != Attendance::Flawed && self.notable.len() > self.slice.min(STORM_KEYS);
        let (due, is_last) = self.next_slice(survey, is_storm, keys);
        let jobs = self.crew.workers.map_keys(due, |some| {
            let mut found = Found::default();
            for (bucket, alerts) in self.book.fetching(some.into_iter(), |(bucket, _)| *bucket) {
                self.look_at(bucket, alerts, (survey.attendance, is_storm), keys, &mut found);
            }
            found
        });
        for Found { listed, lacks, known_across, across } in jobs {
            survey.across.extend(across);
            survey.listed.exact.extend(listed.exact);
            survey.listed.firing.extend(listed.firing);
            survey.lacks.open.extend(lacks.open);
            survey.lacks.names.extend(lacks.names);
            survey.lacks.stale.extend(lacks.stale);
            self.known_across.extend(known_across);
        }
        is_last
    }

    /// The next buckets to look at, and whether they are the last. In a storm it passes over the keys that have not changed.
    fn next_slice(&self, survey: &mut Survey, is_storm: bool, keys: &Keys) -> (Vec<(Bucket, Alerts)>, bool) {
        let notable = self.notable.range((survey.last.map_or(Unbounded, Excluded), Unbounded));
        let named = self.named.after(survey.last.map(|bucket| *self.hashing.ids(bucket).end()));
        let named = named.map(|(id, slot)| (self.hashing.bucket(id), Some((id, slot))));
        let mut all = notable.map(|bucket| (*bucket, None)).merge_by(named, |a, b| a.0 <= b.0).peekable();
        let steady = if is_storm { keys.steady(survey.attendance.lacks_sites()) } else { FixedBitSet::new() };
        let (mut due, mut work) = (Vec::new(), 0);
        while let Some(&(bucket, first)) = all.peek() {
            if work / PASSED_FOR_A_TALLY >= self.slice.saturating_mul(SURVEYED_SLICES) {
                return (due, false);
            }
            let own = all.peeking_take_while(|(other, _)| *other == bucket).filter_map(|(_, key)| key);
            let alerts = Alerts::from_iter(own.filter(|(_, slot)| keys.has_alert(*slot)));
            survey.last = Some(bucket);
            if let [(_, slot)] = alerts[..]
                && (steady.contains(slot) && self.known_across.contains(slot))
            {
                survey.listed.still_across.grow_and_insert(slot);
                work += 1;
            } else {
                let is_notable = first.is_none();
                due.extend((is_notable || !alerts.is_empty()).then_some((bucket, alerts)));
                work += PASSED_FOR_A_TALLY;
            }
        }
        (due, true)
    }

    fn look_at(
        &self,
        bucket: Bucket,
        mut alerts: Alerts,
        (attendance, is_storm): (Attendance, bool),
        keys: &Keys,
        Found { listed, lacks, known_across, across }: &mut Found,
    ) {
        // Within a slow round, the cut for a fresh value takes no message of its own.
        let restates = self.cadence.is_slow && !self.is_revising();
        // Floors only keep a finding as it is, whole or partial.
        let stays_firing = |slot| {
            attendance != Attendance::Flawed
                && keys.is_whole(slot) != attendance.lacks_sites()
                && keys.may_fire_on_floors(slot)
                && !(restates && keys.is_to_be_restated(slot))
        };
        let tally = self.tally(bucket);
        let proof = self.proof_of(bucket, &tally);
        let is_across =
            |key: &KeyTally| proof == Proof::Firing(key.id) || (proof == Proof::Exact && self.is_across(key));
        if let ([key], true) = (&tally.keys[..], is_storm)
            && alerts.iter().all(|(id, _)| *id == key.id)
            && attendance != Attendance::Void
            && let Some(slot) = alerts.first().map(|(_, slot)| *slot).or_else(|| self.named.slot(key.id))
            && is_across(key)
        {
            known_across.push(slot);
        }
        let is_proved =
            |id| self.cadence.is_slow && tally.keys.iter().any(|key| key.id == id && is_across(key));
        across.extend(alerts.iter().filter(|(id, _)| is_proved(*id)).map(|(_, slot)| *slot));
        match proof {
            Proof::Exact => {
                for key in tally.keys.iter().filter(|key| key.has_rows) {
                    let alert = alerts.iter().position(|(id, _)| *id == key.id).map(|at| alerts.remove(at).1);
                    if alert.is_none() && !self.is_notable(key) {
                        continue;
                    }
                    match alert.or_else(|| self.named.slot(key.id)) {
                        // A void cut would take the place of its last, and it would then need a query.
                        Some(slot)
                            if attendance == Attendance::Void
                                && stays_firing(slot)
                                && self.is_across(key) =>
                        {
                            listed.firing.push(slot);
                        }
                        Some(slot) => listed.exact.push((slot, Some(key.sums.to_vec()))),
                        None => lacks.names.push(key.id),
                    }
                }
                listed.exact.extend(alerts.into_iter().map(|(_, slot)| (slot, None)));
            }
            Proof::Firing(firing)
                if matches!(alerts[..], [(id, slot)] if id == firing && stays_firing(slot))
                    && !self.deserted.contains(&bucket) =>
            {
                listed.firing.push(alerts[0].1);
                let is_stale = !self.cadence.is_slow && keys.is_to_be_restated(alerts[0].1);
                lacks.stale.extend(is_stale.then_some(bucket));
            }
            Proof::Open => {}
            Proof::Calm | Proof::Firing(_) => lacks.open.push(bucket),
        }
    }
}

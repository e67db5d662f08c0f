//! What the store holds of one alert.

use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use crate::{BlindSpot, Incident, Phase, SiteId, Tick};

/// What a new leader must know about an alert to carry on where the last one stopped. A calm alert has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertState {
    /// Its live incident.
    pub incident: Option<Incident>,
    /// Why nobody knows whether it fires. That lasts until it fires, or has been back for `keep_firing_for`.
    pub unknown: Option<BlindSpot>,
    /// The wait of `for`.
    pub opening: Option<Wait>,
    /// How far the value over the data at hand has recovered.
    pub seen: Recovery,
    /// The same for the value with what the absent sites last said.
    pub presumed: Recovery,
    /// The absent sites that have kept its incident from recovering with the data at hand, in order.
    pub holders: Vec<SiteId>,
    /// Whether a held incident's finding is across, as after a cut of every site while a new incident is pending.
    #[serde(default)]
    pub is_across_again: bool,
    /// The sites that did most to take the value across, and those that fail now. It is empty if they are not known.
    pub movers: Vec<Blame>,
    /// The rule's two [`Rule::wait_fingerprints`], side by side.
    pub fingerprint: u64,
    /// The tick of the cut at which its incident or its finding last changed, or of a later one between two rounds.
    /// No older cut may be judged, under any rules or leader. A calm key has one only until the next round of all keys.
    pub changed: Tick,
    /// For how many ticks its waits could go without a finding when they last had one. An edit may have shortened the lease since.
    pub gap: u64,
    /// Whether its waits have also gone on through its monitor's tick in [`crate::Lineage::waits_through`]. So a wait
    /// is stored as it starts, and not at every round.
    #[serde(default)]
    pub keeps_up: bool,
    /// Whether its page has parted from its status.
    #[serde(default)]
    pub page: Page,
    /// Before this tick, a held incident that crosses again is the same one.
    #[serde(default)]
    pub relapses_until: Tick,
    /// Unless that incident was its holders' alone. Then only a value that hovers at the limit is no new failure.
    #[serde(default)]
    pub is_theirs: bool,
}

/// How a page stands to its alert's status. Input that no status counts may neither open nor end one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Page {
    /// It opens as the alert fires, and ends as that recovers.
    #[default]
    Follows,
    /// The alert fires only for lack of such input.
    Withheld {
        /// The incident that it would have had.
        incident: Incident,
        /// Since when it has been across with the absent sites too.
        free_since: Option<Tick>,
    },
    /// The alert has recovered only without a site that is away on maintenance, so its incident is still live.
    Kept {
        /// Since when nothing has held that incident.
        free_since: Option<Tick>,
    },
    /// The alert is pending, and has been so for a time only for lack of such a site.
    Pending {
        /// Since when it has been across with that site too.
        free_since: Option<Tick>,
    },
}

/// A run of judged ticks at which a value was on the other side of the limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The first of them.
    pub since: Tick,
    /// The last of them.
    pub seen: Tick,
}

/// How far a value has got with `keep_firing_for`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recovery {
    /// It is not back past `recover_at`, or the alert is calm.
    #[default]
    NotBegun,
    /// It is back, and has not been for long enough.
    Waiting(Wait),
    /// It has been back for long enough.
    Done,
}

/// One site's part of a value's move toward its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blame {
    /// The site.
    pub site: SiteId,
    /// Its part, out of [`Self::WHOLE`].
    pub part: u32,
}

impl Blame {
    /// The parts of all sites add up to this, with those that are too small to be named.
    pub const WHOLE: u32 = 10_000;

    /// So many sites are named for one move.
    pub(crate) const NAMED: usize = 10;
}

impl Recovery {
    /// Its wait, if one is running.
    pub fn wait(self) -> Option<Wait> {
        if let Self::Waiting(wait) = self { Some(wait) } else { None }
    }
}

impl AlertState {
    /// That of a key whose alert was ended at `tick`, since no monitor has it any more. It is kept for a lease.
    pub(crate) fn ended_at(tick: Tick) -> Self {
        Self { changed: tick, ..Self::default() }
    }

    /// Whether it only says when a key's alert was ended, since no monitor had it any more.
    pub fn has_ended(&self) -> bool {
        self.changed > Tick(0) && *self == Self::ended_at(self.changed)
    }

    /// What is left of it under a rule that may have been edited since. An incident goes on, and a wait survives only if
    /// it is still a wait for the same thing.
    #[must_use]
    pub fn under(&self, rule: &Rule) -> Self {
        let is_same = |nth: usize, stored: u64| {
            let known = [rule.wait_fingerprints, rule.former_wait_fingerprints];
            let others = rule.retyped_wait_fingerprints.iter().chain(&rule.format_2_wait_fingerprints);
            known.iter().chain(others).any(|both| u64::from(both[nth]) == stored)
                // The oldest stores have the fingerprint of the whole rule.
                || self.fingerprint == rule.fingerprint
        };
        let [to_fire, to_recover] = rule.wait_fingerprints.map(u64::from);
        let mut state = Self { fingerprint: to_fire << 32 | to_recover, ..self.clone() };
        state.opening.take_if(|_| !is_same(0, self.fingerprint >> 32));
        if !is_same(1, self.fingerprint & 0xffff_ffff) {
            (state.seen, state.presumed) = Default::default();
        }
        state
    }

    /// Its waits have gone on through this tick, if it keeps up.
    pub fn catch_up(&mut self, through: Tick) {
        let recoveries = [&mut self.seen, &mut self.presumed]
            .map(|it| if let Recovery::Waiting(wait) = it { Some(wait) } else { None });
        for wait in recoveries.into_iter().flatten().chain(&mut self.opening).filter(|_| self.keeps_up) {
            wait.seen = wait.seen.max(through);
        }
    }

    /// The last tick that kept all of its waits going, if it has any.
    pub(crate) fn waits_through(&self) -> Option<Tick> {
        [self.opening, self.seen.wait(), self.presumed.wait()].into_iter().flatten().map(|it| it.seen).min()
    }

    /// Ends the waits of `keep_firing_for` that pass a test.
    pub(crate) fn end_recoveries_if(&mut self, test: impl Fn(Wait) -> bool) {
        for recovery in [&mut self.seen, &mut self.presumed] {
            if recovery.wait().is_some_and(&test) {
                *recovery = Recovery::NotBegun;
            }
        }
    }

    /// The same for all of its waits.
    pub(crate) fn end_waits_if(&mut self, test: impl Fn(Wait) -> bool) {
        self.opening.take_if(|wait| test(*wait));
        self.end_recoveries_if(test);
    }

    /// The sites that its incident waits for. One that is going on has yet to wait for any.
    pub fn waiting_for(&self) -> &[SiteId] {
        if self.incident.is_some_and(|it| it.phase == Phase::Open) { &[] } else { &self.holders }
    }

    /// Since when the value has been across the limit, if the alert is waiting out its `for`.
    pub fn pending_since(&self) -> Option<Tick> {
        self.opening.map(|wait| wait.since)
    }

    /// Since when both values have been back, if the alert is waiting out its `keep_firing_for`.
    pub fn recovering_since(&self) -> Option<Tick> {
        let both = [self.seen, self.presumed];
        let since = both.iter().filter_map(|recovery| Some(recovery.wait()?.since)).max();
        since.filter(|_| !both.contains(&Recovery::NotBegun))
    }

    /// Whether it may have fired or recovered in a time of which the store says nothing.
    pub fn is_unknown(&self) -> bool {
        self.unknown == Some(BlindSpot::UnknownPast)
    }
}

//! What the store holds of one alert.

use std::mem::take;

use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use crate::{BlindSpot, Incident, Phase, SiteId, Tick};

/// What a new leader must know about an alert to carry on where the last one stopped. A calm alert has the default.
///
/// Its first five fields are the [`Track`] of its page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertState {
    /// Its live incident, which is its open page.
    pub incident: Option<Incident>,
    /// See [`Track::opening`].
    pub opening: Option<Wait>,
    /// See [`Track::seen`].
    pub seen: Recovery,
    /// See [`Track::ending`].
    pub ending: Recovery,
    /// See [`Track::verdicts`].
    pub verdicts: Verdicts,
    /// The track of its status, if that differs. A status allows neither for sites on maintenance nor for holes.
    pub status: Option<Box<Track>>,
    /// Why nobody knows whether it fires. That lasts until it fires, or has been back for `keep_firing_for`.
    pub unknown: Option<BlindSpot>,
    /// The rule's two [`Rule::wait_fingerprints`], side by side.
    pub fingerprint: u64,
    /// The tick of the cut at which its incident or its finding last changed, or of a later one between two rounds.
    /// No older cut may be judged, under any rules or leader. A calm key has one only until the next round of all keys.
    pub changed: Tick,
    /// For how many ticks its waits could go without a finding when they last had one. An edit may have shortened the lease since.
    pub gap: u64,
    /// Whether its waits have also gone on through its monitor's tick in [`crate::Lineage::waits_through`]. So a wait
    /// is stored as it starts, and not at every round.
    pub keeps_up: bool,
}

/// How far an alert has got under the rules for pages. It has one track for its page, and one for its status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Track {
    /// The spell in which it fires. Only that of the page's track is ever published.
    pub incident: Option<Incident>,
    /// The wait of `for`.
    pub opening: Option<Wait>,
    /// How far the value over the records at hand has got with `keep_firing_for`.
    pub seen: Recovery,
    /// The same for the time in which nothing at all has kept the incident open.
    pub ending: Recovery,
    /// What unseen sites have to do with it.
    pub verdicts: Verdicts,
}

/// What has been decided about an alert's unseen sites. It outlasts takeovers and edits, where their sums may not.
/// The lists are in the order of the sites.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// The sites that explain its crossing, each with the tick at which it left.
    pub explainers: Vec<(SiteId, Tick)>,
    /// Since when the records at hand have been across with no incident going on.
    pub unconfirmed_since: Option<Tick>,
    /// The sites that took the failure with them, and have not been seen since.
    pub takers: Vec<SiteId>,
    /// How many others did so, and have been.
    pub takers_seen: u32,
    /// The sites that its incident has waited for since the records at hand came back.
    pub awaited: Vec<SiteId>,
    /// Since when those have been back.
    pub back_since: Option<Tick>,
    /// If its incident has replaced others, the tick at which the first of them opened.
    pub first_opened: Option<Tick>,
    /// Whether an earlier release has stored it, which did not say which sites explain a crossing.
    pub lack_explainers: bool,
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

impl Recovery {
    /// Its wait, if one is running.
    pub fn wait(self) -> Option<Wait> {
        if let Self::Waiting(wait) = self { Some(wait) } else { None }
    }
}

impl Track {
    /// Its waits of `for` and of `keep_firing_for`.
    pub(crate) fn waits(&self) -> [Option<Wait>; 3] {
        [self.opening, self.seen.wait(), self.ending.wait()]
    }

    /// Ends the waits of `keep_firing_for` that pass a test.
    pub(crate) fn end_recoveries_if(&mut self, test: impl Fn(Wait) -> bool) {
        for recovery in [&mut self.seen, &mut self.ending] {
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

    /// The phase of its incident, if it has one.
    pub(crate) fn phase(&self) -> Option<Phase> {
        self.incident.map(|incident| incident.phase)
    }
}

impl AlertState {
    /// Takes out the tracks of its page and of its status.
    pub(crate) fn take_tracks(&mut self) -> [Track; 2] {
        let page = Track {
            incident: self.incident.take(),
            opening: self.opening.take(),
            seen: take(&mut self.seen),
            ending: take(&mut self.ending),
            verdicts: take(&mut self.verdicts),
        };
        let status = self.status.take().map_or_else(|| page.clone(), |status| *status);
        [page, status]
    }

    /// The same state with these tracks of its page and of its status.
    #[must_use]
    pub fn with_tracks(self, [page, status]: [Track; 2]) -> Self {
        let status = (status != page).then(|| Box::new(status));
        let Track { incident, opening, seen, ending, verdicts } = page;
        Self { incident, opening, seen, ending, verdicts, status, ..self }
    }

    fn change_tracks(&mut self, change: impl Fn(&mut Track)) {
        let mut tracks = self.take_tracks();
        tracks.iter_mut().for_each(change);
        *self = take(self).with_tracks(tracks);
    }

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
        let [opens_alike, ends_alike] =
            [is_same(0, self.fingerprint >> 32), is_same(1, self.fingerprint & 0xffff_ffff)];
        state.change_tracks(|track| {
            if !opens_alike {
                (track.opening, track.verdicts.unconfirmed_since) = Default::default();
            }
            if !ends_alike {
                (track.seen, track.ending) = Default::default();
            }
        });
        state
    }

    /// Its waits have gone on through this tick, if it keeps up.
    pub fn catch_up(&mut self, through: Tick) {
        if self.keeps_up {
            self.change_tracks(|track| {
                let recoveries = [&mut track.seen, &mut track.ending]
                    .map(|it| if let Recovery::Waiting(wait) = it { Some(wait) } else { None });
                for wait in recoveries.into_iter().flatten().chain(&mut track.opening) {
                    wait.seen = wait.seen.max(through);
                }
            });
        }
    }

    /// The last tick that kept all of its waits going, if it has any.
    pub(crate) fn waits_through(&self) -> Option<Tick> {
        let of_status = self.status.iter().flat_map(|status| status.waits());
        let all = [self.opening, self.seen.wait(), self.ending.wait()].into_iter().chain(of_status);
        all.flatten().map(|it| it.seen).min()
    }

    /// The sites that its incident is held for. One that is going on has yet to wait for any.
    pub fn waiting_for(&self) -> &[SiteId] {
        if self.incident.is_some_and(|it| it.phase == Phase::Held) { &self.verdicts.awaited } else { &[] }
    }

    /// Since when the value has been across the limit, if its status is waiting out its `for`.
    pub fn pending_since(&self) -> Option<Tick> {
        self.status.as_ref().map_or(self.opening, |status| status.opening).map(|wait| wait.since)
    }

    /// Since when both values have been back, if its status is waiting out its `keep_firing_for`.
    pub fn recovering_since(&self) -> Option<Tick> {
        let both = self.status.as_ref().map_or([self.seen, self.ending], |it| [it.seen, it.ending]);
        let since = both.iter().filter_map(|recovery| Some(recovery.wait()?.since)).max();
        since.filter(|_| !both.contains(&Recovery::NotBegun))
    }

    /// Whether it has a page, or fires or is across without one, or may have fired unrecorded.
    pub fn may_be_failing(&self) -> bool {
        self.incident.or(self.status.as_ref().and_then(|status| status.incident)).is_some()
            || self.verdicts.unconfirmed_since.is_some()
            || self.is_unknown()
    }

    /// Whether it may have fired or recovered in a time of which the store says nothing.
    pub fn is_unknown(&self) -> bool {
        self.unknown == Some(BlindSpot::UnknownPast)
    }
}

//! One alert: from findings at ticks to a status, with `for`, `keep_firing_for` and `recover_at` applied.
//!
//! An alert starts or stops firing only on a cut. A proof can only keep a wait going.

use safezone_rules::Rule;

use crate::store::{AlertState, Track, Wait};
use crate::timing::PROMISE_MS;
use crate::{Decision, Reason, SiteId, Status, TICK_MS, Tick};

/// On which side of its limit an alert's value was at one tick.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    pub tick: Tick,
    /// Whether it was beyond the limit in force, which [`Alert::is_firing`] selects. An undefined value is not.
    pub across: bool,
    /// Whether that covers all of the alert's sites, with nothing in doubt.
    pub whole: bool,
    /// Whether it is from a cut, and not from a proof.
    pub is_cut: bool,
}

/// A rule's waits, in ticks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Waits {
    fire: u64,
    recover: u64,
    /// A wait starts again if the alert has not been judged for this long.
    gap: u64,
}

impl Waits {
    pub fn of(rule: &Rule, lease_ms: u64) -> Self {
        // A new leader makes up for the judged ticks that a slow rule has missed. Any other rule's wait has to outlast
        // a failover, however short the lease is.
        let gap_ms = if rule.for_ms >= lease_ms { lease_ms } else { lease_ms.max(PROMISE_MS) };
        Self {
            fire: rule.for_ms.div_ceil(TICK_MS),
            recover: rule.keep_firing_for_ms.div_ceil(TICK_MS),
            gap: gap_ms / TICK_MS,
        }
    }

    /// The first tick at which a cut can end the track's wait.
    fn end(self, track: Track) -> Option<Tick> {
        Some(track.wait?.since + if track.firing { self.recover } else { self.fire })
    }

    /// Starts a track's wait, or keeps it going.
    fn extend(self, track: &mut Track, tick: Tick) {
        let unbroken = track.wait.filter(|wait| tick.since(wait.seen) < self.gap);
        let (since, seen) = unbroken.map_or((tick, tick), |wait| (wait.since.min(tick), wait.seen.max(tick)));
        track.wait = Some(Wait { since, seen });
    }

    fn advance(self, track: &mut Track, seen: Observation) {
        if seen.across == track.firing {
            track.wait = None;
            return;
        }
        self.extend(track, seen.tick);
        if seen.is_cut && self.end(*track).is_some_and(|end| seen.tick >= end) {
            *track = Track { firing: seen.across, wait: None };
        }
    }
}

/// A status, less the details that may move without a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gist {
    Safe,
    Firing,
    /// With whether the partial finding is across, if there is one.
    Uncertain(Cause, Option<bool>),
}

/// The kind of a [`Reason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    Sites,
    Duplicate,
    Incomplete,
    Undefined,
}

impl Cause {
    pub fn of(reason: &Reason) -> Self {
        match reason {
            Reason::DuplicateSite(_) => Self::Duplicate,
            Reason::Incomplete(..) => Self::Incomplete,
            Reason::Undefined(_) => Self::Undefined,
            _ => Self::Sites,
        }
    }
}

/// One rule, or one group of a rule.
#[derive(Clone, Debug)]
pub(crate) struct Alert {
    waits: Waits,
    state: AlertState,
    /// The state that the store holds, or is about to.
    saved: Option<AlertState>,
    /// Whether the next partial finding is over the same sites as the last finding.
    same_sites: bool,
    /// The last status that this leader published.
    shown: Option<Gist>,
}

impl Alert {
    /// An alert of `rule` that goes on from the state that the store holds for it.
    pub fn new(rule: &Rule, lease_ms: u64, saved: Option<AlertState>) -> Self {
        let fresh = AlertState { fingerprint: rule.fingerprint, ..AlertState::default() };
        let state = saved.filter(|state| state.fingerprint == rule.fingerprint).unwrap_or(fresh);
        Self { waits: Waits::of(rule, lease_ms), state, saved, same_sites: false, shown: None }
    }

    /// Goes on from the same alert as it was before a change of rules or fleet. Only the lease can differ.
    pub fn succeed(&mut self, old: Self) {
        *self = Self { waits: self.waits, ..old };
    }

    /// The alert over all of its sites, or else its partial finding.
    pub fn track(&self, whole: bool) -> Track {
        if whole { self.state.whole } else { self.state.partial }
    }

    /// Whether it fires, and so whether the limit in force is `recover_at`.
    pub fn is_firing(&self, whole: bool) -> bool {
        self.track(whole).firing
    }

    /// The first tick at which a cut could start or stop its firing, if it is waiting for that.
    pub fn wait_ends(&self, whole: bool) -> Option<Tick> {
        self.waits.end(self.track(whole))
    }

    /// The last status that this leader published.
    pub fn shown(&self) -> Option<Gist> {
        self.shown
    }

    /// A site has gone missing or returned, so a change in the next partial finding need not be the value's doing.
    pub fn sites_changed(&mut self) {
        self.same_sites = false;
    }

    /// Takes in a finding. A cut may come after the proof of a later tick.
    pub fn observe(&mut self, seen: Observation) {
        let AlertState { whole, partial, .. } = &mut self.state;
        let same_sites = std::mem::replace(&mut self.same_sites, true);
        if seen.whole {
            self.waits.advance(whole, seen);
            *partial = *whole;
            return;
        }
        // A partial finding never fires or resolves the alert itself, but a wait goes on through it. Otherwise a
        // fleet in which some site is always away would never finish one. Only the sites at hand turning back ends it.
        let was_across = partial.firing != partial.wait.is_some();
        self.waits.advance(partial, seen);
        if seen.across == whole.firing && seen.across != was_across && same_sites {
            whole.wait = None;
        } else if whole.wait.is_some() || (seen.across && !whole.firing) {
            self.waits.extend(whole, seen.tick);
        }
    }

    /// Keeps the waits that are under way going through a tick that gave no finding. It starts none.
    pub fn carry_waits(&mut self, tick: Tick) {
        for wait in [&mut self.state.whole.wait, &mut self.state.partial.wait].into_iter().flatten() {
            if tick.since(wait.seen) < self.waits.gap {
                wait.seen = wait.seen.max(tick);
            }
        }
    }

    /// The state to store, if that has changed. The inner `None` removes it: a calm alert keeps nothing.
    pub fn take_state(&mut self) -> Option<Option<AlertState>> {
        let calm = self.state.whole == Track::default() && self.state.partial == Track::default();
        let state = (!calm).then_some(self.state);
        (std::mem::replace(&mut self.saved, state) != state).then_some(state)
    }

    /// The status to publish, if it differs from the last one.
    ///
    /// `doubt` is why the status is uncertain, with the sites that are missing. `evidence` gives the latest cut's
    /// value and inputs, and is called only if there is a change. Only an uncertain status may lack it.
    pub fn publish(
        &mut self,
        doubt: Option<(&Reason, &[SiteId])>,
        evidence: Option<impl FnOnce() -> Decision>,
    ) -> Option<Status> {
        let across = self.is_firing(doubt.is_none());
        let gist = match doubt {
            Some((reason, _)) => Gist::Uncertain(Cause::of(reason), evidence.is_some().then_some(across)),
            None if across => Gist::Firing,
            None => Gist::Safe,
        };
        if self.shown.replace(gist) == Some(gist) {
            return None;
        }
        let decision = evidence.map(|evidence| Decision { across, ..evidence() });
        Some(match (doubt, decision) {
            (Some((reason, missing)), partial) => {
                Status::Uncertain { reason: reason.clone(), missing: missing.to_vec(), partial }
            }
            (None, Some(decision)) if across => Status::Firing(decision),
            (None, Some(decision)) => Status::Safe(decision),
            (None, None) => unreachable!("SAFE and FIRING are entered only on a cut"),
        })
    }
}

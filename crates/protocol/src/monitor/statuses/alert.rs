//! One alert: the two runs of [the rules for pages](crate::monitor::pages), how long its waits last, and what is stored of it.
//!
//! Its status goes by the one run, over the input that counts. Its page goes by the other, which also allows for sites on
//! maintenance and for holes, opens only while the status fires, and ends only if the status could. A status depends on
//! the page's run only in that it need not wait out `for` again on the first whole cut, if the page has stayed open.

use std::mem::take;

use safezone_rules::Rule;

use crate::monitor::pages::{self, Evidence, Found, Grade, Level, Sides, Waits};
use crate::store::{AlertState, Recovery, Track, Wait};
use crate::timing::PROMISE_MS;
use crate::{BlindSpot, Incident, Phase, SiteId, TICK_MS, Tick};

/// One finding about an alert.
#[derive(Clone, Copy)]
pub(in crate::monitor) struct Observation<'a> {
    pub tick: Tick,
    pub for_status: Found<'a>,
    /// `None` if a page allows for nothing more.
    pub for_page: Option<Found<'a>>,
    pub grade: Grade,
    pub is_whole: bool,
    /// False if the alert had other sites at that tick, or some of their sums are lacking.
    pub may_start_wait: bool,
    /// Why the value may have been across for all of `for` before that tick, with nobody to see it.
    pub unjudged: Option<BlindSpot>,
    /// Whether the store lacks an edit, or an edit has lost the records that opened its page, so that the page does not end.
    pub keeps_page: bool,
    /// Whether a crossing may depend on an edit that the store lacks, or on a past from before the sites had any input, so that none opens.
    pub is_barred: bool,
}

/// Where an alert's values lay in its two runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::monitor) struct BothSides {
    pub status: Sides,
    pub page: Sides,
}

impl BothSides {
    /// Those of a value that lacks nothing.
    pub fn exact(seen: Level) -> Self {
        Self { status: Sides::exact(Some(seen)), page: Sides::exact(Some(seen)) }
    }
}

/// One rule, or one group of a rule.
#[derive(Clone, Debug)]
pub(in crate::monitor) struct Alert {
    waits: Waits,
    /// A wait ends if no finding has kept it going for this many ticks.
    longest_gap: u64,
    /// From one judged tick to the next.
    interval: u64,
    /// Whether the incidents that it opens are [shadows](Incident::is_shadow).
    is_shadow: bool,
    /// Whether its rule is [on trial](Rule::is_on_trial), and the incoming version is not across for it. It then gets no page.
    pub is_on_trial: bool,
    status: Track,
    page: Track,
    /// Whether a partial finding has ended the status's spell, and its page is still open. Clients may never have been
    /// told, so the next whole cut goes on with the spell unless that is back. It is not stored.
    has_lapsed: bool,
    /// See [`AlertState`] for these four.
    unknown: Option<BlindSpot>,
    fingerprint: u64,
    changed: Tick,
    gap: u64,
    /// The state that the store holds, or is about to.
    saved: Option<AlertState>,
    /// No wait ends for lack of findings before this tick.
    kept_until: Tick,
    /// Until it has been judged at this tick or a later one. See [`Self::doubt_waits`].
    doubted: (DoubtedWaits, Tick),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum DoubtedWaits {
    #[default]
    None,
    Recoveries,
    All,
}

/// The transitions.
impl Alert {
    /// Takes in a finding.
    pub fn observe(&mut self, found: Observation<'_>) -> BothSides {
        let found = Observation { is_barred: found.is_barred || self.is_on_trial, ..found };
        let (before, last_seen) = (self.outline(), self.waits_seen().max());
        let (gap, kept_until) = (self.longest_gap.max(self.gap), self.kept_until);
        self.change_tracks(|it| it.end_waits_if(|wait| found.tick >= kept_until.max(wait.seen + gap)));
        let unjudged = found.unjudged.or(self.end_doubted_waits(found));
        let is_whole_cut = found.is_whole && found.grade == Grade::Cut;
        if self.has_lapsed && is_whole_cut {
            let (incident, [seen, ending]) = (self.page.incident, [Recovery::Done; 2]);
            self.status = Track { incident, seen, ending, ..Track::default() };
        }
        let had_spell = self.status.incident.is_some() || self.has_lapsed;
        let was_waiting = self.status.opening.is_some();
        let earlier = self.tracks().map(|track| track.incident.map(|it| it.started_at_unix_ms));
        let sides = self.run_both(found);
        self.has_lapsed =
            had_spell && !is_whole_cut && self.status.incident.is_none() && self.page.incident.is_some();
        for (track, earlier) in [&mut self.status, &mut self.page].into_iter().zip(earlier) {
            let opened = track.incident.iter_mut().filter(|it| earlier != Some(it.started_at_unix_ms));
            opened.for_each(|it| it.is_shadow = self.is_shadow);
        }
        let names_a_cut = found.grade == Grade::Cut || matches!(found.for_status, Found::AsBefore(_));
        if !self.is_shadow && names_a_cut && sides.page.seen > Some(Level::Back) && !found.is_barred {
            self.leave_shadow();
        }
        if !was_waiting && sides.status.is_across() && self.waits.fire > 0 {
            unjudged.into_iter().for_each(|why| self.doubt_calm(why));
        }
        // A status that has not recovered is FIRING on a whole cut, so its next partial finding must not need `for` again.
        if found.is_whole && self.status.phase() == Some(Phase::Held) {
            let Track { incident, opening, verdicts, .. } = &mut self.status;
            (*incident, *opening) = (incident.map(|it| it.in_phase(Phase::Open)), None);
            (verdicts.awaited, verdicts.unconfirmed_since) = Default::default();
        }
        if self.status.incident.is_some() || self.status.ending == Recovery::Done {
            self.end_doubt();
        }
        self.gap = match self.waits_seen().max() {
            None => 0,
            newest if newest > last_seen => self.longest_gap,
            Some(_) => gap,
        };
        if self.is_at_rest() {
            self.changed = Tick(0);
        } else if self.outline() != before {
            self.changed = found.tick;
        }
        sides
    }

    fn run_both(&mut self, found: Observation<'_>) -> BothSides {
        let Observation { tick, grade, is_whole, may_start_wait, .. } = found;
        let is_alike = found.for_page.is_none() && !found.keeps_page && self.status == self.page;
        let (is_unknown, may_open, may_end) = (self.unknown.is_some(), true, true);
        let evidence = Evidence {
            tick,
            found: found.for_status,
            grade,
            is_whole,
            may_start_wait,
            is_unknown,
            may_open,
            may_end,
            is_for_page: false,
        };
        let (status, page);
        (self.status, status) = pages::next(take(&mut self.status), self.waits, evidence);
        let has_resumed = self.page.phase() == Some(Phase::Held) && self.status.phase() == Some(Phase::Open);
        if is_alike && !found.is_barred && !has_resumed {
            self.page.clone_from(&self.status);
            return BothSides { status, page: status };
        }
        let evidence = Evidence {
            found: found.for_page.unwrap_or(found.for_status),
            may_open: self.is_firing(is_whole) && !found.is_barred,
            may_end: status.ends && !found.keeps_page,
            is_for_page: true,
            ..evidence
        };
        (self.page, page) = pages::next(take(&mut self.page), self.waits, evidence);
        BothSides { status, page }
    }

    /// An incident that opened under a shadow rule gets its page. Like any page, that takes a cut on which it is failing by
    /// the rule in force.
    fn leave_shadow(&mut self) {
        self.change_tracks(|track| {
            let going_on = track.incident.iter_mut().filter(|it| it.is_shadow && it.phase == Phase::Open);
            going_on.for_each(|it| (it.is_shadow, it.awaits_storm) = (false, true));
        });
    }

    fn change_tracks(&mut self, change: impl FnMut(&mut Track)) {
        [&mut self.status, &mut self.page].into_iter().for_each(change);
    }

    /// It has no site any more.
    pub fn end(&mut self) {
        (self.status, self.page, self.unknown, self.changed, self.gap, self.has_lapsed) = Default::default();
    }

    /// Clients are being told a finding that is `across`, or is not.
    pub fn note_finding(&mut self, across: bool) {
        // It fires again on a whole cut, so the next partial finding must wait as long to recover.
        if across && self.status.seen == Recovery::Done {
            let was_alike = self.status == self.page;
            self.status.seen = self.status.ending;
            if was_alike {
                self.page.seen = self.status.seen;
            }
        }
    }

    /// If it does not fire, it may have done so unrecorded.
    pub fn doubt_calm(&mut self, why: BlindSpot) {
        if self.status.incident.is_none() {
            self.unknown.get_or_insert(why);
        }
    }

    fn end_doubt(&mut self) {
        self.unknown = None;
        self.change_tracks(|track| {
            if track.incident.is_none() {
                (track.seen, track.ending) = Default::default();
            }
        });
    }

    /// An operator has given up the past, so an alert that is unknown starts as a calm one.
    pub fn start_afresh(&mut self) {
        if self.is_unknown() {
            self.end_doubt();
        }
    }

    /// The store may have gone backward, and forgotten the finding that ended a wait. So a wait goes on only if its next
    /// finding leaves out no judged tick. A slow rule's `for` is looked at once in a lease, which every wait must have anyway.
    pub fn doubt_waits(&mut self, is_slow: bool) {
        self.doubted.0 = if is_slow { DoubtedWaits::Recoveries } else { DoubtedWaits::All };
    }

    /// Judging goes on after a pause, once this tick has `ended`. A wait outlasts a failover, which is within the timing model.
    /// After any longer pause it counts only if the sites still have all the ticks that it has missed. A cut from before the
    /// pause, which is judged again as a site leaves, says nothing of those.
    pub fn resume_at(&mut self, ended: Tick, is_slow: bool) {
        if self.waits_seen().any(|seen| ended > seen + self.interval + PROMISE_MS / TICK_MS) {
            self.doubt_waits(is_slow);
            self.doubted.1 = ended - self.interval;
        }
    }

    /// Ends those waits. A `for` that is ended may have run its course in the ticks that were left out.
    fn end_doubted_waits(&mut self, found: Observation<'_>) -> Option<BlindSpot> {
        let is_settled = found.grade != Grade::Void && found.tick >= self.doubted.1;
        let (doubted, _) = if is_settled { take(&mut self.doubted) } else { self.doubted };
        let (interval, was_waiting) = (self.interval, self.status.opening.is_some());
        let is_stale = |wait: Wait| found.tick > wait.seen + interval;
        self.change_tracks(|track| {
            track.end_recoveries_if(|wait| doubted != DoubtedWaits::None && is_stale(wait));
            track.opening.take_if(|wait| doubted == DoubtedWaits::All && is_stale(*wait));
        });
        (was_waiting && self.status.opening.is_none()).then_some(BlindSpot::UnknownPast)
    }

    /// A wait from well after the last tick that has `ended` went by a wrong clock, and would not be over until then.
    pub fn end_future_waits(&mut self, ended: Tick) {
        self.change_tracks(|track| track.end_waits_if(|wait| wait.since > ended + PROMISE_MS / TICK_MS));
    }

    /// Nothing has changed up to this tick, so no wait ends there for lack of findings.
    pub fn keep_waits_through(&mut self, tick: Tick) {
        self.kept_until = self.kept_until.max(tick + 1);
    }
}

/// How it stands.
impl Alert {
    fn tracks(&self) -> [&Track; 2] {
        [&self.status, &self.page]
    }

    /// The incident that has its page.
    pub fn page(&self) -> Option<Incident> {
        self.page.incident
    }

    /// The sites that this is held for.
    pub fn awaited(&self) -> &[SiteId] {
        if self.page.phase() == Some(Phase::Held) { &self.page.verdicts.awaited } else { &[] }
    }

    /// Why nobody knows whether it fires.
    pub fn unknown(&self) -> Option<BlindSpot> {
        self.unknown
    }

    /// See [`AlertState::is_unknown`].
    pub fn is_unknown(&self) -> bool {
        self.unknown == Some(BlindSpot::UnknownPast)
    }

    /// See [`AlertState::pending_since`].
    pub fn pending_since(&self) -> Option<Tick> {
        self.status.opening.map(|wait| wait.since)
    }

    /// Whether its status or its page has an incident.
    pub fn has_incident(&self) -> bool {
        self.tracks().iter().any(|track| track.incident.is_some())
    }

    /// Whether it fires with its page open, and has not begun to recover.
    pub fn is_steady(&self) -> bool {
        let is_steady = |it: &&Track| (it.seen, it.ending, it.verdicts.back_since) == Default::default();
        self.is_open() && self.tracks().iter().all(is_steady)
    }

    /// Whether its incident is going on, and has its page.
    pub fn is_open(&self) -> bool {
        self.tracks().iter().all(|track| track.phase() == Some(Phase::Open))
    }

    /// Whether its page is open just while its status has an incident. Otherwise it needs a cut at every judged tick.
    pub fn page_follows(&self) -> bool {
        self.status.incident.is_some() == self.page.incident.is_some()
    }

    /// Whether its status or its page waits for sites that cannot be seen.
    pub fn waits_for_sites(&self) -> bool {
        let waits = |it: &&Track| it.phase() == Some(Phase::Held) || !it.verdicts.awaited.is_empty();
        !self.page_follows() || self.tracks().iter().any(waits)
    }

    /// Whether some sites explain its crossing.
    pub fn has_explainers(&self) -> bool {
        self.tracks().iter().any(|track| !track.verdicts.explainers.is_empty())
    }

    /// Whether its seen value is across, and it has no open page.
    pub fn is_unpaged(&self) -> bool {
        self.page.verdicts.unconfirmed_since.is_some()
    }

    /// Whether unseen sites had kept its crossing from paging for a lease by this tick.
    pub fn is_unconfirmed_at(&self, tick: Tick) -> bool {
        self.page.is_unconfirmed_at(tick, self.waits)
    }

    /// All that its statuses depend on.
    fn outline(&self) -> ([Option<Incident>; 2], bool) {
        (self.tracks().map(|track| track.incident), self.status.seen == Recovery::Done)
    }

    /// Whether its status has an incident or may have one, so that the limit in force is `recover_at`.
    pub fn must_recover(&self) -> bool {
        self.status.incident.is_some() || self.unknown.is_some()
    }

    fn is_at_rest(&self) -> bool {
        self.unknown.is_none() && self.tracks().iter().all(|track| **track == Track::default())
    }

    /// Whether there is nothing to know about it.
    pub fn is_calm(&self) -> bool {
        self.changed == Tick(0) && self.is_at_rest()
    }

    /// Whether its finding is across. A whole one is until its incident is over, and a partial one follows the data at hand.
    pub fn is_firing(&self, is_whole: bool) -> bool {
        match self.status.phase() {
            Some(Phase::Open) => is_whole || self.status.seen != Recovery::Done,
            Some(_) => is_whole,
            None => false,
        }
    }

    /// Whether the data at hand have not recovered, and yet it neither fires on them nor waits to. No partial finding is true then.
    pub fn is_undecided(&self, sides: Sides) -> bool {
        let is_beyond = match self.status.phase() {
            Some(Phase::Open) => false,
            Some(_) => sides.seen > Some(Level::Back),
            None => sides.is_explained(),
        };
        is_beyond && self.status.opening.is_none()
    }

    /// Whether a proof that the seen value has kept its side will do, so many ticks after the cut that found these sides.
    /// A proof says nothing of the filled value, and may yet be undone by a report that was lost, so it starts no wait.
    pub fn can_go_by_proof(&self, both: BothSides, age: u64, may_start_wait: bool) -> bool {
        let will_do = |(track, sides): (&Track, Sides)| match sides.seen {
            Some(Level::Back) if self.must_recover() => {
                let starts =
                    track.seen == Recovery::NotBegun || (sides.ends && track.ending == Recovery::NotBegun);
                // One that sites keep open is cut at every judged tick until it is held, and then once in a lease.
                let is_due = match track.phase() {
                    Some(Phase::Open) if track.seen == Recovery::Done => true,
                    _ => age + self.interval > self.longest_gap,
                };
                track.opening.is_none() && (sides.ends || !is_due) && !(starts && may_start_wait)
            }
            Some(_) if self.must_recover() => track.phase() == Some(Phase::Open),
            Some(Level::Across) => sides.opens == Some(true) && (track.opening.is_some() || !may_start_wait),
            _ => track.opening.is_none(),
        };
        self.page_follows() && self.tracks().into_iter().zip([both.status, both.page]).all(will_do)
    }

    /// Whether its next change takes a wait, so that it matters on which side it was at earlier ticks.
    pub fn must_wait(&self) -> bool {
        (self.waits.fire > 0 && !self.is_open())
            || (self.waits.recover > 0 && (self.must_recover() || self.page.incident.is_some()))
    }

    /// The ticks from which on a cut could end each of its waits.
    pub fn wait_ends(&self) -> impl Iterator<Item = Tick> + use<> {
        let Waits { fire, recover, .. } = self.waits;
        let with_lengths = self.tracks().map(|track| track.waits().into_iter().zip([fire, recover, recover]));
        with_lengths.into_iter().flatten().filter_map(|(wait, length)| Some(wait?.since + length))
    }

    /// The last tick that kept each of its waits going.
    pub fn waits_seen(&self) -> impl Iterator<Item = Tick> + use<> {
        self.tracks().map(Track::waits).into_iter().flatten().flatten().map(|wait| wait.seen)
    }

    /// The oldest tick that it can still be judged at: the first that its waits may have missed, but none from before
    /// it last changed.
    pub fn goes_on_from(&self) -> Tick {
        self.waits_seen().min().unwrap_or_default().max(self.changed)
    }
}

/// To and from the store.
impl Alert {
    /// An alert of `rule` that goes on from the state that the store holds for it, which may be from before an edit.
    pub fn new(rule: &Rule, lease_ms: u64, interval: u64, saved: Option<AlertState>) -> Self {
        // A new leader makes up for the judged ticks that a slow rule has missed. Any other rule's wait has to outlast
        // a failover, however short the lease is.
        let gap_ms = if rule.for_ms >= lease_ms { lease_ms } else { lease_ms.max(PROMISE_MS) };
        let waits = Waits {
            fire: rule.for_ms.div_ceil(TICK_MS),
            recover: rule.keep_firing_for_ms.div_ceil(TICK_MS),
            lease: lease_ms / TICK_MS,
        };
        let mut state = saved.clone().unwrap_or_default().under(rule);
        let ([page, status], AlertState { unknown, fingerprint, changed, gap, .. }) =
            (state.take_tracks(), state);
        let (longest_gap, (kept_until, doubted)) = (gap_ms / TICK_MS, Default::default());
        Self {
            waits,
            longest_gap,
            interval,
            is_shadow: rule.is_shadow,
            is_on_trial: rule.is_on_trial,
            status,
            page,
            has_lapsed: false,
            unknown,
            fingerprint,
            changed,
            gap,
            saved,
            kept_until,
            doubted,
        }
    }

    fn state(&self) -> AlertState {
        let Self { unknown, fingerprint, changed, gap, .. } = *self;
        AlertState { unknown, fingerprint, changed, gap, ..AlertState::default() }
            .with_tracks([self.page.clone(), self.status.clone()])
    }

    /// Its key has been given the limit of `rule`.
    pub fn follow_limit(&mut self, rule: &Rule) {
        let mut state = self.state().under(rule);
        [self.page, self.status] = state.take_tracks();
        (self.fingerprint, self.kept_until) = (state.fingerprint, Tick(0));
    }

    /// True if it has an incident and no wait, and so has no use for ticks before this one. The store is told so, or a new
    /// leader would date a recovery back by a later limit.
    pub fn end_nothing_before(&mut self, tick: Tick) -> bool {
        let is_steady = self.has_incident() && self.waits_seen().next().is_none();
        if is_steady {
            self.changed = self.changed.max(tick);
        }
        is_steady
    }

    /// Takes over what is not stored from the same alert before an edit.
    pub fn succeed(&mut self, old: &Self) {
        (self.doubted, self.has_lapsed) = (old.doubted, old.has_lapsed);
    }

    /// Whether its rule has been edited since the store took its state, so that its waits are for other things.
    pub fn has_new_limits(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.fingerprint != self.fingerprint)
    }

    /// The tick through which its stored waits may be said to have gone on, if they keep up.
    pub fn kept_up_through(&self) -> Option<Tick> {
        self.saved.as_ref().filter(|saved| saved.keeps_up)?.waits_through()
    }

    pub fn is_saved(&self) -> bool {
        self.saved.is_some()
    }

    /// The state to store, if that has changed. The inner `None` removes it: a calm alert keeps nothing, unless it `is_kept`,
    /// or must say that no cut from before `cut_at` may be judged. Only a wait has a use for those.
    ///
    /// Waits that have gone on through `kept_up_at` or later are no news.
    pub fn take_state(
        &mut self,
        is_kept: bool,
        cut_at: Option<Tick>,
        kept_up_at: Option<Tick>,
    ) -> Option<Option<AlertState>> {
        let through = self.waits_seen().min().filter(|tick| kept_up_at.is_some_and(|it| *tick >= it));
        self.saved.iter_mut().zip(through).for_each(|(saved, tick)| saved.catch_up(tick));
        let needs_no_past = |tick: &Tick| self.waits_seen().all(|seen| seen >= *tick && self.must_recover());
        let is_calm = self.is_calm();
        if let Some(tick) = cut_at.filter(|tick| !is_calm && needs_no_past(tick)) {
            self.changed = tick;
        }
        let changed = cut_at.filter(|_| is_calm).unwrap_or(self.changed);
        let state = (is_kept || !is_calm || cut_at.is_some()).then(|| AlertState {
            changed,
            keeps_up: through.is_some(),
            ..self.state()
        });
        (self.saved != state).then(|| self.saved.clone_from(&state))?;
        Some(state)
    }
}

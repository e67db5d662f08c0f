//! An edit's way from the operator to the store, and from there to the monitors.

use std::sync::Arc;

use safezone_rules::RuleSet;

use super::Leader;
use super::reconcile::{After, Before, MonitorSetting, reconcile};
use super::rules::Monitored;
use crate::message::renumbering::Renumbering;
use crate::store::{EditCheck, Fleet, OpenIncidents, Refusal, Rules};
use crate::timing::{CUT_DEADLINE_MS, MAX_ROUND_TRIP_MS, PATIENCE_MS, Schedule};
use crate::{Now, TICK_MS, Tick};

/// An edit that would replace a monitor which has only just started waits this long for its first statuses. Otherwise a
/// script that edits a rule without a pause would keep that rule from being judged.
const START_MS: u64 = CUT_DEADLINE_MS + PATIENCE_MS;

/// A beat has been judged by this long after its end.
const JUDGED_MS: u64 = MAX_ROUND_TRIP_MS;

/// The edits that have been asked for and have yet to be sent to the store.
#[derive(Clone, Debug, Default)]
pub(super) struct Edits {
    rules: Option<Rules>,
    /// When those may be sent, on the steady clock.
    rules_due_ms: u64,
    fleet: Option<Arc<Fleet>>,
    /// What the operator has said of the last of those, and why that was refused, if it was.
    incidents: OpenIncidents,
    refusal: Option<Refusal>,
    /// Whether the edit that is being stored would have been refused had some incident been open.
    forbids_incidents: bool,
    /// The last version of the rules that was given out.
    version: u64,
    /// When the last fleet was sent to the store, and when the next may be, on the steady clock.
    fleet_sent_ms: u64,
    fleet_due_ms: u64,
    /// The time in the name of the last session.
    session_ms: u64,
    /// Since when large rounds have been put off for an edit, and until when none are for the next, on the steady clock.
    near_since_ms: Option<u64>,
    rounds_until_ms: u64,
}

impl Edits {
    pub fn after(version: u64) -> Self {
        Self { version, ..Self::default() }
    }

    /// See [`Changes::is_edit_near`](crate::monitor::Changes::is_edit_near).
    pub fn is_near(&self) -> bool {
        self.near_since_ms.is_some()
    }

    /// Nothing is judged while a fleet is being stored, so the next one leaves at least as long for that.
    fn note_fleet_stored(&mut self, now: Now) {
        self.fleet_due_ms = now.steady_ms + (now.steady_ms - self.fleet_sent_ms).min(PATIENCE_MS) + 1;
    }
}

impl Leader {
    pub fn apply_rules(&mut self, now: Now, set: Arc<RuleSet>, incidents: OpenIncidents) -> u64 {
        (self.edits.incidents, self.edits.refusal) = (incidents, None);
        self.edits.version += 1;
        self.edits.rules_due_ms = now.steady_ms + self.wait_for_beat_ms(now, &set);
        self.edits.rules = Some(Rules { version: self.edits.version, set });
        self.edits.version
    }

    pub fn apply_fleet(&mut self, fleet: Arc<Fleet>, incidents: OpenIncidents) {
        (self.edits.incidents, self.edits.refusal) = (incidents, None);
        self.edits.fleet = Some(fleet);
    }

    pub fn do_sites_run(&self, version: u64) -> bool {
        self.rules.version >= version
            && (self.sites.is_store_behind() || self.sites.do_all_run(self.rules.set.digest()))
    }

    pub fn refusal(&self) -> Option<&Refusal> {
        self.edits.refusal.as_ref()
    }

    /// Nothing is decided for a fleet that the store may have replaced, and every rule is cut anew once that is known. Nor may an
    /// incident open between an edit's check and its commit.
    pub(super) fn may_judge(&self) -> bool {
        !self.publisher.is_changing_fleet() && !self.edits.forbids_incidents
    }

    /// Whether these may go into the next commit. A store that has lost edits is put back in parts, which need not suit each other.
    fn passes_check(&mut self, rules: &Arc<RuleSet>, fleet: &Fleet) -> bool {
        if self.publisher.lineage().lost.is_some() {
            return true;
        }
        let check = EditCheck::new((&self.rules.set, &self.fleet), (rules, fleet), self.edits.incidents);
        let outcome = check.allows(&self.saved);
        self.edits.forbids_incidents |= outcome.is_ok() && check.depends_on_incidents();
        outcome.map_err(|refusal| self.edits.refusal = Some(refusal)).is_ok()
    }

    /// Sends the store the edits that are due, one commit of them at a time.
    pub(super) fn release_edits(&mut self, now: Now) {
        if self.sites.lost_edition().is_some() && !self.sites.has_lost_a_configuration() {
            self.overlaps.put_nothing_off();
        }
        if self.publisher.has_edit() || !self.make_way_for_edit(now) {
            return;
        }
        let mut next_fleet = self.fleet.clone();
        if let Some(fleet) = self.edits.fleet.take_if(|_| now.steady_ms >= self.edits.fleet_due_ms)
            && self.passes_check(&self.rules.set.clone(), &fleet)
        {
            (self.edits.fleet_sent_ms, next_fleet) = (now.steady_ms, fleet.clone());
            self.carry_sets_over(&fleet);
            self.publisher.set_fleet(fleet);
        }
        if let Some(set) = self.due_switch(now) {
            self.edits.version += 1;
            return self.store_rules(now, Rules { version: self.edits.version, set });
        }
        let are_due = self.are_rules_due(now);
        if let Some(Rules { version, set }) = self.edits.rules.take_if(|_| are_due) {
            // Sites do not run the rules of a store that has lost edits, so those cannot go on deciding.
            let running = if self.sites.is_store_behind() { set.file() } else { &self.rules.set };
            let set = set.replacing(running, now.tick().0);
            if self.passes_check(&set, &next_fleet) {
                self.store_rules(now, Rules { version, set });
            }
        }
    }

    /// A switch cannot be taken back if the time proves wrong.
    fn due_switch(&self, now: Now) -> Option<Arc<RuleSet>> {
        (self.edits.rules.is_none() && !self.sites.has_lost_a_configuration() && !self.is_time_presumed)
            .then_some(())?;
        if self.sites.have_run_the_incoming_rules() {
            return Some(self.rules.set.after_switches(|_| true));
        }
        self.overlaps.switch(now, &self.rules.set, &self.running, &self.scopes)
    }

    fn are_rules_due(&self, now: Now) -> bool {
        self.edits.rules.as_ref().is_some_and(|next| {
            now.steady_ms >= self.edits.rules_due_ms && !self.would_cut_a_start_short(now, &next.set)
        })
    }

    /// True if an edit is due, and no round is half judged. An edit cannot be followed in the middle of a round, and to finish
    /// a storm's at once would stop every other rule. So it waits for the end of those, and no other large one begins.
    fn make_way_for_edit(&mut self, now: Now) -> bool {
        let is_fleet_due = self.edits.fleet.is_some() && now.steady_ms >= self.edits.fleet_due_ms;
        let is_rounds_turn = now.steady_ms < self.edits.rounds_until_ms
            && self.monitored().any(|it| it.monitor().prover().may_exceed_slice());
        let is_due =
            !is_rounds_turn && (is_fleet_due || self.are_rules_due(now) || self.due_switch(now).is_some());
        self.edits.near_since_ms = self.edits.near_since_ms.or(Some(now.steady_ms)).filter(|_| is_due);
        is_due && !self.running.iter().any(|it| it.is_interrupted())
    }

    /// Waits that are handed over go into the same commit, so that the next leader would have them.
    fn store_rules(&mut self, now: Now, rules: Rules) {
        self.queue(now, self.overlaps.hand_over(&self.running, &rules.set, &self.saved));
        self.lengthened = self.lengthened_by(&rules.set);
        self.publisher.set_rules(rules);
    }

    /// Another beat starts every stream again. Just after an old beat has been judged, the statuses can wait longest for that.
    fn wait_for_beat_ms(&self, now: Now, next: &RuleSet) -> u64 {
        let beat = self.schedule.beat_at(now.tick() - 1 - JUDGED_MS / TICK_MS) + self.schedule.beat_ticks;
        let has_same_beat = Schedule::set_by(next).beat_ticks == self.schedule.beat_ticks;
        if has_same_beat { 0 } else { (beat.end_ms() + JUDGED_MS).saturating_sub(now.unix_ms) }
    }

    fn would_cut_a_start_short(&self, now: Now, next: &RuleSet) -> bool {
        let places = Renumbering::between(self.rules.set.with_incoming(), next);
        let has_same_beat = self.has_beat_of(next);
        let is_replaced = |it: &&Monitored| !has_same_beat || places.of(it.monitor().index()).is_none();
        let mut started_ms =
            self.monitored().filter(is_replaced).filter_map(|it| it.monitor().starting_since_ms());
        started_ms.any(|ms| now.steady_ms < ms + START_MS)
    }

    fn has_beat_of(&self, next: &RuleSet) -> bool {
        (self.schedule, self.rules.set.lease_ms()) == (Schedule::set_by(next), next.lease_ms())
    }

    /// The store holds new rules or a new fleet. Unless monitors `may_go_on`, even those that it leaves alone begin again.
    pub(super) fn follow_edit(
        &mut self,
        now: Now,
        rules: Option<Rules>,
        fleet: Option<Arc<Fleet>>,
        may_go_on: bool,
    ) {
        self.finish_steps(now);
        self.lending.forget_sections();
        self.edits.forbids_incidents = false;
        // Edits in a row leave large rounds as much time as they take from them.
        let near_ms = self.edits.near_since_ms.take().map_or(0, |since_ms| now.steady_ms - since_ms);
        self.edits.rounds_until_ms = now.steady_ms + near_ms.min(PATIENCE_MS) + 1;
        if let Some(fleet) = fleet {
            self.edits.note_fleet_stored(now);
            self.sites.set_fleet(now, &fleet);
            self.fleet = fleet;
        }
        let rules = rules.unwrap_or_else(|| self.rules.clone());
        let may_go_on = may_go_on && self.has_beat_of(&rules.set);
        let places = Renumbering::between(self.rules.set.with_incoming(), rules.set.with_incoming());
        self.queue(now, self.overlaps.hand_over(&self.running, &rules.set, &self.saved));
        self.overlaps.follow_edit(&rules.set);
        self.sites.set_rules(now, rules.set.with_incoming());
        (self.schedule, self.rules, self.lengthened) = (Schedule::set_by(&rules.set), rules, 0);

        let (regions, last_sums) =
            (self.keyless_alerts(), super::past::last_sums(now, &self.running, &self.scopes));
        let waits_through = self.waits_through(|_| false);
        let (running, scopes) = (std::mem::take(&mut self.running), std::mem::take(&mut self.scopes));
        let before = Before { running, scopes, places: places.clone(), may_go_on, last_sums, waits_through };
        let mut after = self.reconcile(now, before, now.tick() - 1);
        let changes = after.introduce(now, &self.sites);
        (self.running, self.scopes) = (after.running, after.scopes);
        if !may_go_on {
            after.moved.extend(self.sites.members());
        }
        self.orders.follow_edit(after.moved);
        self.queue(now, changes);
        self.end_lost_alerts(now, after.ended, &regions - &self.keyless_alerts());
    }

    /// The monitors for its rules and its fleet. None that is new starts a wait before `watched_since`.
    pub(super) fn reconcile(&mut self, now: Now, before: Before, watched_since: Tick) -> After {
        self.edits.session_ms = now.unix_ms.max(self.edits.session_ms + 1);
        self.policy.set_sites(self.fleet.members().count());
        let session = self.edits.session_ms << u8::BITS | u64::from(self.me.0);
        let Self { rules, fleet, bounds, sites, saved, .. } = &*self;
        reconcile(
            before,
            MonitorSetting {
                now,
                rules: rules.set.with_incoming(),
                fleet,
                tables: &self.tables.running,
                session,
                bounds: *bounds,
                sites,
                saved,
                unseen: self.overlaps.states(),
                watched_since,
            },
        )
    }
}

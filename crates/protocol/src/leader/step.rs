//! The part of a step that concerns statuses: the sites, the kernel's judgement, and the policy's advice.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Leader;
use super::grouped::Summary;
use super::orders::Orders;
use super::rules::Monitored;
use crate::advice::{Advice, Situation};
use crate::message::Reference;
use crate::monitor::{Method, Proof, Scope};
use crate::outbox::Outbox;
use crate::policy::Subject;
use crate::store::AlertState;
use crate::timing::CUT_DEADLINE_MS;
use crate::{AlertId, Caveat, Cut, Decision, Event, Now, Reason, SiteId, Status};

impl Leader {
    /// A site is missing once its lease has ended, or it has owed its sums until the deadline.
    pub(super) fn check_sites(&mut self, now: Now, liveness_check: bool) {
        if liveness_check {
            self.sites.expire_leases(now);
            self.late_sites(now, CUT_DEADLINE_MS).into_iter().for_each(|site| self.sites.lose(now, site));
        }
        if !self.sites.take_changed() && !liveness_check {
            return;
        }
        let changed: Vec<bool> =
            self.scopes.iter_mut().map(|scope| scope.refresh(now, &self.sites)).collect();
        for monitored in self.running.iter_mut().flat_map(|running| &mut running.monitored) {
            if changed[monitored.scope] {
                monitored.monitor.sites_changed(&self.scopes[monitored.scope]);
                monitored.tuner.note_sites_changed();
            }
        }
    }

    /// Steps every monitor, and queues what has changed for the store.
    pub(super) fn judge(&mut self, now: Now, outbox: &mut Outbox) {
        let (mut changes, mut states) = (Vec::new(), Vec::new());
        for running in &mut self.running {
            let mut news = Vec::new();
            for (place, monitored) in running.monitored.iter_mut().enumerate() {
                let status = monitored.monitor.step(now, &self.scopes[monitored.scope]);
                let decision = status.as_ref().and_then(Status::decision);
                if let Some(times) =
                    decision.and_then(|decision| monitored.stopwatch.stop(now, decision.cut.tick))
                {
                    outbox.event(Event::Decided(monitored.id.clone(), times));
                }
                news.extend(status.is_some().then_some(place));
                // A grouped rule that has no sites has no group to speak of.
                if running.own.is_none() || !monitored.id.group.is_empty() {
                    changes.extend(status.map(|status| (monitored.id.clone(), status)));
                    states.extend(monitored.monitor.take_state().map(|state| (monitored.id.clone(), state)));
                }
            }
            for keys in &mut running.keyed {
                keys.judge(now, &self.scopes[keys.scope], &mut changes, &mut states);
            }
            let is_ready = running.monitored.iter().all(|monitored| monitored.monitor.shown().is_some())
                && running.keyed.iter().all(|keys| keys.monitor.summary().is_some());
            if let Some(own) = running.own.as_mut().filter(|_| is_ready) {
                let summary = |(place, monitored)| summary(monitored, &self.scopes, news.contains(&place));
                let keyed = running.keyed.iter().filter_map(|keys| keys.summary(&self.scopes[keys.scope]));
                let summaries: Vec<Summary<'_>> =
                    running.monitored.iter().enumerate().map(summary).chain(keyed).collect();
                changes.extend(
                    own.publish(&summaries).map(|status| (AlertId::of_rule(&running.rule.name), status)),
                );
            }
        }
        changes.into_iter().for_each(|(id, status)| self.publisher.push(now, id, self.rules.version, status));
        states.into_iter().for_each(|(id, state)| self.save(id, state));
    }

    pub(super) fn take_advice(&mut self, now: Now, outbox: &mut Outbox) {
        for keys in self.running.iter_mut().flat_map(|running| &mut running.keyed) {
            let scope = &self.scopes[keys.scope];
            let advice = keys.take_advice(now, scope, self.adviser.as_ref());
            advice.sites.into_iter().for_each(|site| self.orders.draft_keyed(site, None));
            if let Some(tick) = advice.everyone {
                scope.present.iter().for_each(|site| self.orders.draft_keyed(*site, Some(tick)));
            }
        }
        let advice = if let Some(adviser) = &self.adviser {
            let advise = |monitored: &Monitored| {
                let (rule, sites) = (monitored.monitor.rule(), &self.scopes[monitored.scope].present);
                adviser.advise(Situation { now, rule, sites, sums: &monitored.monitor.cut()?.total })
            };
            self.monitored().map(advise).collect()
        } else {
            let monitored = self.running.iter_mut().flat_map(|running| &mut running.monitored);
            let mut subjects: Vec<Subject<'_>> = monitored
                .map(|it| Subject {
                    monitor: &it.monitor,
                    scope: &self.scopes[it.scope],
                    tuner: &mut it.tuner,
                })
                .collect();
            self.policy.advise(now, self.schedule, &mut subjects)
        };
        for (monitored, advice) in
            self.running.iter_mut().flat_map(|running| &mut running.monitored).zip(advice)
        {
            if let Some(advice) = advice {
                follow(now, advice, monitored, &self.scopes[monitored.scope], &mut self.orders, outbox);
            }
        }
    }

    /// Gives a rule that has just been applied its first status.
    pub(super) fn introduce(&mut self, now: Now, index: usize) {
        let running = &mut self.running[index];
        let reason = Reason::Incomplete(self.sites.members().next().unwrap_or_default(), Caveat::Filling);
        running.keyed.iter_mut().for_each(|keys| keys.monitor.introduce(now, reason.clone()));
        for monitored in &mut running.monitored {
            let status = monitored.monitor.introduce(now, reason.clone());
            if let Some(status) = status.filter(|_| running.own.is_none()) {
                self.publisher.push(now, monitored.id.clone(), self.rules.version, status);
            }
        }
    }

    /// Removes the stored states of alerts that are no more. A group that fired and has lost its sites is resolved.
    pub(super) fn drop_unclaimed_states(&mut self, now: Now) {
        let claimed: BTreeSet<&AlertId> = self.monitored().map(|monitored| &monitored.id).collect();
        let unclaimed = self
            .saved
            .iter()
            .filter(|(id, _)| !claimed.contains(id) && !self.monitored_keys().any(|keys| keys.claims(id)));
        for (id, state) in unclaimed.map(|(id, state)| (id.clone(), *state)).collect::<Vec<_>>() {
            let is_running = self.running.iter().any(|running| running.rule.fingerprint == state.fingerprint);
            if is_running && (state.whole.firing || state.partial.firing) {
                self.end_group(now, id.clone());
            }
            self.save(id, None);
        }
    }

    /// A group has no sites any more. It has no records, so it is not across.
    pub(super) fn end_group(&mut self, now: Now, id: AlertId) {
        let cut = Arc::new(Cut { tick: now.tick() - 1, fleet_version: self.fleet.version, ..Cut::default() });
        self.publisher.push(
            now,
            id.clone(),
            self.rules.version,
            Status::Safe(Decision { cut, ..Decision::default() }),
        );
        self.save(id, None);
    }

    fn save(&mut self, id: AlertId, state: Option<AlertState>) {
        let before = match state {
            Some(state) => self.saved.insert(id.clone(), state),
            None => self.saved.remove(&id),
        };
        if before != state {
            self.publisher.set_alert(id, state);
        }
    }
}

/// Hands one piece of advice to the kernel.
fn follow(
    now: Now,
    advice: Advice,
    monitored: &mut Monitored,
    scope: &Scope,
    orders: &mut Orders,
    outbox: &mut Outbox,
) {
    let tick = advice.tick();
    if !monitored.monitor.cadence().can_ask_for(now, tick) {
        return;
    }
    let method = match advice {
        Advice::Poll { mut sites, aim, .. } => {
            sites.retain(|site: &SiteId| scope.present.binary_search(site).is_ok());
            monitored.aim = aim;
            return monitored.monitor.ask(now, tick, &sites);
        }
        Advice::Resync { sums, aims, shares, why, .. } => {
            outbox.event(Event::Resync(monitored.id.clone(), why));
            Method::Floors(Proof::new(Reference::new(orders.next_version(), tick, sums, aims), shares))
        }
        Advice::Push { why, .. } => {
            outbox.event(Event::Pushing(monitored.id.clone(), why));
            Method::Push
        }
    };
    monitored.monitor.set_method(now, tick, method, scope);
    monitored.version = orders.next_version();
    // Sites that are away must confirm this version too, before they count again.
    scope.members.iter().for_each(|site| _ = orders.draft(*site));
}

fn summary<'a>(monitored: &'a Monitored, scopes: &'a [Scope], is_news: bool) -> Summary<'a> {
    let (monitor, scope) = (&monitored.monitor, &scopes[monitored.scope]);
    let cut = monitor.cut().filter(|cut| !cut.void);
    Summary {
        reason: monitor.reason(),
        missing: &scope.missing,
        firing: monitor.is_firing() && !monitored.id.group.is_empty(),
        is_news,
        cut: cut.map(|cut| Box::new(|| cut.inputs(scope)) as Box<dyn Fn() -> Arc<Cut>>),
    }
}

//! What the leader leaves with a few sites, in case the store is put back to before an incident while no coordinator runs.
//!
//! Whether a rule with `for`, `keep_firing_for` or `recover_at` fires cannot be told from its value. So the first sites of
//! each such rule are told which of its alerts fire, once that is stored. They tell the next leader, which goes by
//! that only if its store lacks the epoch. It is then just a later backup than the store's. A fleet in which nothing fires sends none.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use safezone_rules::Rule;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Leader;
use super::rules::Monitored;
use crate::message::{Reminder, Report, ToSite};
use crate::monitor::Changes;
use crate::outbox::Outbox;
use crate::store::{AlertState, Commit, HighWaterMark, Stored, Track};
use crate::timing::MARKS_MS;
use crate::{AlertId, Epoch, Now, SiteId, Tick, Unjudged};

/// So many of an alert's sites must remember it, unless it has only one. One alone may be lying.
const WITNESSES: usize = 2;

/// So many are told, since one may be on maintenance or lose its disk.
const KEEPERS: usize = WITNESSES + 1;

/// The least time between two reminders to one site, unless the first was lost.
const GAP_MS: u64 = 1_000;

/// The most of what sites have handed over that the store keeps for the next leader.
const MAX_STORED_BYTES: usize = 16 * Reminder::MAX_BYTES;

/// The most judged regions that it keeps.
const MAX_STORED_REGIONS: usize = 2_048;

#[derive(Clone, Debug)]
pub(super) struct Reminders {
    /// The alerts that fire according to the store, and its last epoch.
    firing: BTreeSet<AlertId>,
    epoch: Epoch,
    /// What sites are to keep. None until it has been worked out in this term.
    given: Option<BTreeMap<SiteId, Reminder>>,
    is_outdated: bool,
    due_ms: u64,
    /// What sites have handed over from epochs that the store has lost, less the alerts that have been acted on.
    recalled: BTreeMap<SiteId, BTreeSet<AlertId>>,
    /// Those epochs, until every rule has been judged.
    skipped_epochs: Vec<Range<Epoch>>,
    /// See [`Unjudged::judged`].
    judged: BTreeMap<u64, Epoch>,
    /// The last epoch before any that the store may have lost.
    intact_through: Epoch,
}

impl Reminders {
    pub fn new(stored: &Stored) -> Self {
        let firing = stored.alerts.iter().filter(|(_, state)| state.whole.firing).map(|(id, _)| id.clone());
        let (firing, epoch) = (firing.collect(), stored.epoch);
        // An earlier release that has made an edit since has judged those alerts, and left the lineage as it was.
        let recalled = Some(&stored.lineage.unjudged.recalled).filter(|_| stored.lists_its_edition());
        let (recalled, skipped_epochs) = (recalled.cloned().unwrap_or_default(), Vec::new());
        let intact_through = last_before(&stored.lineage.unjudged.epochs, epoch);
        let (given, is_outdated) = (None, true);
        let judged = stored.lineage.unjudged.judged.clone();
        Self {
            firing,
            epoch,
            given,
            is_outdated,
            due_ms: 0,
            recalled,
            skipped_epochs,
            judged,
            intact_through,
        }
    }

    pub fn intact_through(&self) -> Epoch {
        self.intact_through
    }

    pub fn note_stored(&mut self, commit: &Commit) {
        self.epoch = commit.changes.last().map_or(self.epoch, |change| change.epoch);
        self.is_outdated |= commit.rules.is_some() || commit.fleet.is_some();
        for (id, state) in &commit.alerts {
            self.is_outdated |= if state.as_ref().is_some_and(|state| state.whole.firing) {
                !self.firing.contains(id) && self.firing.insert(id.clone())
            } else {
                self.firing.remove(id)
            };
        }
    }
}

/// The last epoch, up to `latest`, that is before all of these gaps.
fn last_before(gaps: &[Range<Epoch>], latest: Epoch) -> Epoch {
    gaps.iter().map(|gap| Epoch(gap.start.0.saturating_sub(1))).fold(latest, Epoch::min)
}

/// A long `for` needs none. A backup from before its wait began is so old that the store shows the gap, and a later one
/// has the wait. See `a_long_wait_goes_on_from_a_backup_of_seconds_ago`.
fn needs_reminders(rule: &Rule, lease_ms: u64) -> bool {
    (1..MARKS_MS + 2 * lease_ms).contains(&rule.for_ms)
        || rule.keep_firing_for_ms > 0
        || rule.recover_at.is_some()
}

fn is_judged(monitored: &Monitored) -> bool {
    monitored.monitor().summary().is_some_and(|summary| summary.is_whole)
}

/// A digest of a monitor's rule name and region.
fn region_of(monitored: &Monitored) -> u64 {
    let names = monitored.monitor().names();
    let texts = names.labels().0.iter().flat_map(|(name, value)| [name, value]).chain([&names.rule().name]);
    texts.fold(0, |digest, text| xxh3_64_with_seed(text.as_bytes(), digest))
}

impl Leader {
    /// Tells the sites whose reminders have changed.
    pub(super) fn send_reminders(&mut self, now: Now, outbox: &mut Outbox) {
        let Reminders { epoch, is_outdated, due_ms, .. } = self.reminders;
        if !is_outdated || now.steady_ms < due_ms || epoch < Epoch::start_of(self.term) {
            return;
        }
        let (mut old, mut given) = (self.reminders.given.take().unwrap_or_default(), BTreeMap::new());
        let mut news = Vec::new();
        for (site, (firing, is_whole)) in self.firing_by_keeper() {
            // A list that is cut short must still show by its epoch that more has happened.
            let same = old.remove(&site).filter(|old| is_whole && old.firing == firing);
            let reminder = same.unwrap_or_else(|| {
                news.push(site);
                Reminder { epoch, firing }
            });
            given.insert(site, reminder);
        }
        news.extend(old.into_keys());
        (self.reminders.given, self.reminders.is_outdated) = (Some(given), false);
        self.reminders.due_ms = now.steady_ms + if news.is_empty() { 0 } else { GAP_MS };
        // The others may have yet to hand over an older one, and are told once they have.
        // See `a_site_keeps_its_reminder_until_the_new_leader_has_heard_from_it`.
        news.into_iter()
            .filter(|site| self.sites.follows_term(*site))
            .for_each(|site| self.remind(site, outbox));
    }

    /// For each site, the alerts that it is to keep, and whether all of them fit. The rules take turns.
    fn firing_by_keeper(&self) -> BTreeMap<SiteId, (Vec<AlertId>, bool)> {
        let mut ranked = BTreeMap::<SiteId, Vec<(usize, &AlertId)>>::new();
        let lease_ms = self.rules.set.lease_ms();
        for running in self.running.iter().filter(|running| needs_reminders(&running.rule, lease_ms)) {
            let rule = &running.rule;
            let mut regions: BTreeMap<_, _> =
                running.monitored.iter().map(|it| (it.monitor().names().labels(), (it.scope, 0))).collect();
            let firing = self.reminders.firing.range(AlertId::of_rule(&rule.name)..);
            for id in firing.take_while(|id| id.rule == rule.name) {
                let Some((scope, rank)) = regions.get_mut(&id.group.split(rule).1) else { continue };
                for site in self.scopes[*scope].members.iter().take(KEEPERS) {
                    ranked.entry(*site).or_default().push((*rank, id));
                }
                *rank += 1;
            }
        }
        let fit = |(site, mut ids): (SiteId, Vec<(usize, &AlertId)>)| {
            ids.sort_by_key(|(rank, _)| *rank);
            let mut room = Reminder::MAX_BYTES;
            let fits =
                |id: &&AlertId| room.checked_sub(Reminder::bytes_of(id)).map(|left| room = left).is_some();
            let firing = Vec::from_iter(ids.iter().map(|(_, id)| *id).filter(fits).cloned());
            let is_whole = firing.len() == ids.len();
            (!firing.is_empty()).then_some((site, (firing, is_whole)))
        };
        ranked.into_iter().filter_map(fit).collect()
    }

    /// Tells a site again if its report shows another reminder than it should have. One that follows this term has handed over its last.
    pub(super) fn check_reminder(&self, site: SiteId, report: &Report, outbox: &mut Outbox) {
        let epoch = |reminder: Option<&Reminder>| reminder.map(|it| it.epoch);
        let is_wrong = |given: &BTreeMap<_, _>| epoch(given.get(&site)) != epoch(report.reminder.as_ref());
        // A site that has no edition may run a release that knows no reminders.
        if report.term == self.term
            && report.edition.is_some()
            && self.reminders.given.as_ref().is_some_and(is_wrong)
        {
            self.remind(site, outbox);
        }
    }

    fn remind(&self, site: SiteId, outbox: &mut Outbox) {
        let given = self.reminders.given.as_ref().and_then(|given| given.get(&site)).cloned();
        let reminder = given.unwrap_or(Reminder { epoch: self.reminders.epoch, firing: Vec::new() });
        outbox.send(site, self.sites.addressee(site).via, ToSite::Remind(reminder));
    }

    /// A site has a reminder from an epoch that the store has lost. Only its first in a term counts.
    pub(crate) fn recall(&mut self, now: Now, site: SiteId, reminder: &Reminder) {
        let Entry::Vacant(entry) = self.reminders.recalled.entry(site) else { return };
        let ids = entry.insert(reminder.firing.iter().cloned().collect());
        let lease_ms = self.rules.set.lease_ms();
        let running = self.running.iter_mut().filter(|running| needs_reminders(&running.rule, lease_ms));
        for monitored in running.filter_map(|running| running.monitored_at(site, &self.scopes)) {
            if self.reminders.judged.get(&region_of(monitored)).is_some_and(|epoch| reminder.epoch < *epoch) {
                // See `two_reminders_do_not_bring_back_an_alert_that_has_been_judged_since`.
                ids.retain(|id| !monitored.monitor().names().include(id));
            } else if !is_judged(monitored) {
                // The list may have been cut short.
                monitored.monitor_mut().doubt_past(Tick(0)..now.tick());
            }
        }
        self.resume_recalled(now);
    }

    /// The claim is durable, and these are the epochs that the store may have lost.
    pub(crate) fn set_skipped_epochs(&mut self, now: Now, epochs: &[Range<Epoch>]) {
        self.reminders.skipped_epochs = epochs.to_vec();
        self.reminders.intact_through = last_before(epochs, self.reminders.intact_through);
        if !epochs.is_empty() {
            let monitored = self.running.iter_mut().flat_map(|running| &mut running.monitored);
            monitored.for_each(|monitored| monitored.monitor_mut().doubt_waits());
        }
        self.resume_recalled(now);
    }

    /// Goes on doubting the past of the rules that the last leader had yet to judge.
    pub(super) fn keep_unknown_past(&mut self, now: Now, stored: &Stored) {
        let is_doubted = |rule: &Rule| stored.lineage.unjudged.rules & HighWaterMark::bit_of(rule) != 0;
        let running = self.running.iter_mut().filter(|running| is_doubted(&running.rule));
        for monitored in running.flat_map(|running| &mut running.monitored) {
            monitored.monitor_mut().doubt_past(Tick(0)..now.tick());
        }
    }

    /// Stores what the next leader could not find out by itself. See `a_forgotten_alert_is_not_safe_under_the_second_leader_either`.
    pub(super) fn store_unjudged(&mut self) {
        let is_behind = self.sites.is_store_behind();
        if is_behind {
            // Those judgements may have been under other rules, or over other sites, than the reminders are about.
            self.reminders.judged.clear();
        } else if !self.reminders.skipped_epochs.is_empty() {
            let lease_ms = self.rules.set.lease_ms();
            let running = self.running.iter().filter(|running| needs_reminders(&running.rule, lease_ms));
            let judged = running.flat_map(|running| &running.monitored).filter(|it| is_judged(it));
            self.reminders.judged.extend(judged.map(|it| (region_of(it), Epoch::start_of(self.term))));
        }
        let is_done = |it: &Monitored| is_judged(it) || self.scopes[it.scope].members.is_empty();
        if !is_behind && self.monitored().all(is_done) && self.monitored().any(is_judged) {
            self.reminders.skipped_epochs.clear();
        }
        // A second witness that comes late knows less than that judgement.
        // See `a_reminder_does_not_bring_back_an_alert_that_has_been_judged_since`.
        for (site, ids) in self.reminders.recalled.iter_mut().filter(|_| !is_behind) {
            ids.retain(|id| {
                let running = self.running.iter().find(|running| running.rule.name == id.rule);
                let monitored = running.and_then(|it| it.monitored.get(it.place_of(*site, &self.scopes)?));
                !monitored.is_some_and(|it| is_judged(it) && it.monitor().names().include(id))
            });
        }
        // While the store is behind, the lineage casts that doubt on every rule.
        let monitors = self.monitored().map(Monitored::monitor).filter(|_| !is_behind);
        let doubted = monitors.filter(|it| it.has_unknown_past() && it.rule().for_ms > 0);
        let rules = doubted.fold(0, |bits, it| bits | HighWaterMark::bit_of(it.rule()));
        let (epochs, mut room) = (self.reminders.skipped_epochs.clone(), MAX_STORED_BYTES);
        let fit = |(site, ids): (&SiteId, &BTreeSet<AlertId>)| {
            let fits =
                |id: &&AlertId| room.checked_sub(Reminder::bytes_of(id)).map(|left| room = left).is_some();
            (*site, ids.iter().filter(fits).cloned().collect())
        };
        let recalled = self.reminders.recalled.iter().filter(|_| !epochs.is_empty()).map(fit).collect();
        let judged =
            self.reminders.judged.iter().take(if epochs.is_empty() { 0 } else { MAX_STORED_REGIONS });
        let judged = judged.map(|(region, epoch)| (*region, *epoch)).collect();
        self.publisher.set_unjudged(Unjudged { rules, epochs, recalled, judged });
    }

    /// The alerts that enough sites remember go on firing, unless they have been judged since. One whose rule or region the
    /// store has lost waits for the edit that brings that back. See `a_forgotten_alert_that_is_short_of_recover_at_is_not_safe`.
    pub(super) fn resume_recalled(&mut self, now: Now) {
        let (mut states, firing) = (Vec::new(), Track { firing: true, wait: None });
        let (lease_ms, recalled) = (self.rules.set.lease_ms(), &mut self.reminders.recalled);
        let running = self.running.iter().filter(|running| needs_reminders(&running.rule, lease_ms));
        for monitored in running.flat_map(|running| &running.monitored) {
            let members = &self.scopes[monitored.scope].members;
            let (monitor, is_judged) = (monitored.monitor(), is_judged(monitored));
            let mut witnesses = BTreeMap::<&AlertId, usize>::new();
            for id in members.iter().filter_map(|site| recalled.get(site)).flatten() {
                if monitor.names().include(id) {
                    *witnesses.entry(id).or_default() += 1;
                }
            }
            witnesses.retain(|_, count| *count >= WITNESSES.min(members.len()));
            for id in Vec::from_iter(witnesses.into_keys().cloned()) {
                recalled.values_mut().for_each(|ids| _ = ids.remove(&id));
                let saved = self.saved.get(&id).cloned().unwrap_or_default();
                let state = AlertState {
                    whole: firing,
                    partial: firing,
                    changed: saved.changed,
                    ..AlertState::default()
                };
                let is_forgotten = !is_judged && !saved.whole.firing;
                states.extend(is_forgotten.then(|| (id, Some(state.under(monitor.rule())))));
            }
        }
        if !states.is_empty() {
            self.queue(now, Changes { statuses: Vec::new(), states });
            self.follow_edit(now, None, None, false);
        }
    }
}

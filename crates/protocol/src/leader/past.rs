//! Tells the monitors how far their alerts were judged before this term, and the store how far they are now.

use std::collections::BTreeMap;

use super::Leader;
use super::overlaps::deciding;
use super::rules::{Monitored, RunningRule};
use crate::monitor::{LastSums, Monitor, Prover, Scope, may_fire_on_silence};
use crate::store::Stored;
use crate::timing::READ_LEASE_MS;
use crate::{Now, TICK_MS, Tick, View};

impl Leader {
    /// The store's watermarks are written with its marks, and so are seconds old. The last leader's view says that it went on judging.
    pub(super) fn recall_watermarks(&mut self, now: Now, stored: &Stored, last_view: Option<&View>) {
        let written = stored.marks.values().map(|mark| mark.tick).max();
        // If the store lacked an edit, its rules have been judged only since that was made again.
        let restored = stored.generation().start().max(stored.lineage.current().unwrap_or_default().since);
        let rows_since = stored.lineage.rows_since();
        for (monitor, scope) in self.monitors_mut() {
            let without = stored.lineage.judged_without.get(&monitor.names().digest());
            without.into_iter().for_each(|sites| monitor.go_on_without(sites));
            let known = stored.lineage.watermarks.get(&monitor.names().digest()).copied();
            // The last leader may have judged those ticks by other limits.
            if let Some(tick) = known.filter(|_| monitor.rule().has_own_limits()) {
                monitor.start_no_wait_before(tick.max(rows_since - 1).min(now.tick() - 1));
            }
            if known.is_none() && !stored.generation().has_judged(monitor.names().digest()) {
                monitor.lose_past(restored.min(now.tick()), scope);
            } else if let Some(tick) = known.or(written) {
                let cadence = monitor.cadence();
                let was_current = Some(tick + cadence.deadline_ms / TICK_MS + cadence.interval) >= written;
                let is_judged = |it: &crate::RuleView| it.name == monitor.rule().name && !it.is_inherited();
                let serves = |view: &&View| was_current && view.rules.iter().any(is_judged);
                let served = last_view
                    .filter(serves)
                    .map(|view| Tick::at(view.until_unix_ms.saturating_sub(READ_LEASE_MS)));
                monitor.go_on_from(served.unwrap_or(tick).max(tick).min(now.tick()));
            }
        }
    }

    /// The store may have lost the ends of the waits that it holds.
    pub(crate) fn doubt_waits(&mut self) {
        self.monitors_mut().for_each(|(monitor, _)| monitor.doubt_waits());
    }

    /// See [`crate::Lineage::waits_through`]. A rule that `has_unstored_states` keeps the ticks that it has in the store.
    pub(super) fn waits_through(&self, has_unstored_states: impl Fn(&str) -> bool) -> BTreeMap<u64, Tick> {
        let of_monitor = |it: &Monitored| {
            let (tick, digest) = (it.monitor().waits_through(), it.monitor().names().digest());
            let stored = self.publisher.lineage().waits_through.get(&digest).copied();
            let must_wait = stored != tick && has_unstored_states(&it.monitor().rule().name);
            Some((digest, if must_wait { stored } else { tick }?))
        };
        self.monitored().filter_map(of_monitor).collect()
    }

    pub(super) fn store_waits_through(&mut self) {
        let ticks = self.waits_through(|rule| self.publisher.has_unsent_states(rule));
        if ticks != self.publisher.lineage().waits_through {
            self.publisher.edit_lineage(|lineage| lineage.waits_through = ticks);
        }
    }

    /// See [`crate::Lineage::judged_without`].
    pub(super) fn store_judged_without(&mut self) {
        let stored = &self.publisher.lineage().judged_without;
        let of_monitor = |it: &Monitored| {
            let (monitor, digest) = (it.monitor(), it.monitor().names().digest());
            let (old, new) =
                (stored.get(&digest), Some(monitor.judged_without()).filter(|it| !it.sites.is_empty()));
            let must_wait = old != new && self.publisher.has_unsent_states(&monitor.rule().name);
            Some((digest, if must_wait { old } else { new }?.clone()))
        };
        let monitored = deciding(&self.running).iter().flat_map(|it| &it.monitored);
        let all = BTreeMap::from_iter(monitored.filter_map(of_monitor));
        if all != *stored {
            self.publisher.edit_lineage(|lineage| lineage.judged_without = all);
        }
    }

    pub(super) fn monitors_mut(&mut self) -> impl Iterator<Item = (&mut Monitor<dyn Prover>, &Scope)> {
        let monitored = self.running.iter_mut().flat_map(|running| &mut running.monitored);
        monitored.map(|it| (&self.scopes[it.scope], it)).map(|(scope, it)| (it.monitor_mut(), scope))
    }
}

/// What the monitors know of the sites' sums, for those that may follow them.
pub(super) fn last_sums(now: Now, running: &[RunningRule], scopes: &[Scope]) -> LastSums {
    let mut all = LastSums::default();
    // The room goes first to the rules that cannot page without last sums, and then to those that need the least of it.
    let mut rules = Vec::from_iter(running);
    rules.sort_by_cached_key(|it| (!may_fire_on_silence(&it.rule), it.rule.is_keyed()));
    for monitored in rules.into_iter().flat_map(|it| &it.monitored) {
        monitored.keyed().into_iter().for_each(|it| it.monitor.note_local_keys(&mut all));
        monitored.monitor().note_last_sums(now, &scopes[monitored.scope], &mut all);
        monitored.keyed().into_iter().for_each(|it| it.monitor.note_small_sites(now, &mut all));
        monitored.keyed().into_iter().for_each(|it| it.monitor.note_roster(&mut all));
    }
    all
}

/// See [`crate::Lineage::watermarks`]. The past does not matter to a rule that goes by its latest value alone.
pub(super) fn watermarks(running: &[RunningRule]) -> BTreeMap<u64, Tick> {
    let has_memory = |it: &&RunningRule| {
        it.rule.for_ms > 0 || it.rule.keep_firing_for_ms > 0 || it.rule.may_recover_elsewhere()
    };
    let monitors = running.iter().filter(has_memory).flat_map(|it| &it.monitored).map(Monitored::monitor);
    monitors.filter_map(|monitor| Some((monitor.names().digest(), monitor.watermark()?))).collect()
}

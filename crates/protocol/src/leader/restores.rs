//! Finding out that the store was restored, and how far the alerts have been judged since.

use std::collections::BTreeSet;

use super::Leader;
use super::overlaps::deciding;
use super::rules::Monitored;
use crate::monitor::Scope;
use crate::timing::PROMISE_MS;
use crate::{Epoch, Gaps, Now, Recollection, Review, TICK_MS, Tick};

impl Leader {
    /// What the sites remember, if it shows that the store was restored. This term then decides nothing more, and the claim of
    /// the next begins a generation.
    pub(crate) fn restore(&self) -> Option<Recollection> {
        let (epoch, edition) = (self.witnesses.lost_epoch(&self.sites), self.sites.lost_edition());
        let shown = Recollection { epoch: epoch.unwrap_or_default(), edition, ..Recollection::default() };
        let is_proof = self.publisher.lineage().was_restored(Epoch(u64::MAX), shown);
        is_proof.then(|| Recollection { fleet: self.witnesses.fleet(), ..shown })
    }

    /// One site of several may be lying. But a rule that has no other site rests on its word anyway.
    pub(super) fn heed_lone_witness(&mut self, now: Now) {
        if let [site] = Vec::from_iter(self.witnesses.all().iter().copied().take(2))[..] {
            self.lose_past(now, |scope| scope.members == [site]);
        }
    }

    /// Any alert over such sites may have been firing until now.
    pub(super) fn lose_past(&mut self, now: Now, is_lost: impl Fn(&Scope) -> bool) {
        self.finish_steps(now);
        let monitors = self.monitors_mut().filter(|(_, scope)| is_lost(scope));
        monitors.for_each(|(monitor, scope)| monitor.lose_past(now.tick(), scope));
        self.orders.announce();
    }

    /// An operator gives up what the store has lost before this tick.
    pub fn confirm_store(&mut self, tick: Tick) {
        self.confirmed_at = Some(tick);
        // No page could open while the store lacked an edit. The old ones end only once those that are owed have had their time.
        self.review_ends_at = self.sites.is_store_behind().then(|| tick + PROMISE_MS / TICK_MS);
        self.publisher.edit_lineage(|lineage| {
            lineage.confirm(tick, self.sites.claimed_editions());
            lineage.skipped = Vec::new();
            if self.review_ends_at.is_none() {
                lineage.generation.review = Review::Done;
            }
        });
    }

    /// That is stored.
    pub(super) fn start_afresh(&mut self, now: Now) {
        self.finish_steps(now);
        self.monitors_mut().for_each(|(monitor, scope)| monitor.start_afresh(scope));
    }

    /// An empty store may begin with the configuration that the sites run. Every edition before theirs has then been replaced, and
    /// a site that returns with one is behind.
    pub(super) fn store_known_editions(&mut self) {
        if let Some(tick) = self.sites.began_as_of().filter(|tick| !self.sites.knows_editions_before(*tick)) {
            self.publisher.edit_lineage(|lineage| lineage.known_before = lineage.known_before.max(tick));
        }
    }

    /// Tells the store which rules and regions have been judged afresh. Old pages end by this, so it follows their alerts' states.
    pub(super) fn store_review(&mut self, now: Now) {
        if self.review_ends_at.take_if(|tick| *tick <= now.tick()).is_some() && !self.sites.is_store_behind()
        {
            self.publisher.edit_lineage(|lineage| lineage.generation.review = Review::Done);
        }
        let Review::Pending(known) = &self.publisher.lineage().generation.review else { return };
        if self.sites.is_store_behind() {
            return;
        }
        for it in deciding(&self.running).iter().flat_map(|running| &running.monitored) {
            let monitor = it.monitor();
            let gaps = self.scopes[it.scope].gaps(monitor.index(), monitor.rule(), now.tick());
            if gaps.values().any(Gaps::is_growing) {
                self.unseen_until.insert(monitor.names().digest(), now.tick());
            }
        }
        let is_stored = |it: &Monitored| {
            !it.monitor().is_interrupted() && !self.publisher.has_unsent_states(&it.monitor().rule().name)
        };
        let is_judged = |it: &&Monitored| {
            let (monitor, scope) = (it.monitor(), &self.scopes[it.scope]);
            // A site that is away on maintenance holds up no status, but it may be the one that fails.
            let has_seen_all = || {
                !monitor.has_lost_its_past()
                    && monitor.summary().is_some()
                    && monitor.blind_spot(scope).is_none()
                    && monitor.watermark().as_ref() > self.unseen_until.get(&monitor.names().digest())
                    && scope.excluded.iter().all(|site| self.sites.follows_term(*site))
            };
            known.contains(&monitor.names().digest())
                || ((scope.members.is_empty() || has_seen_all()) && is_stored(it))
        };
        // Receivers close every old page once the review is done, so each crossing must have its new one by then.
        let is_known = |it: &Monitored| {
            let has_paged_all = !it.monitor().has_unpaged_crossing();
            it.monitor().summary().is_some_and(|it| !it.has_unknown_alerts) && has_paged_all && is_stored(it)
        };
        let all = || deciding(&self.running).iter().flat_map(|running| &running.monitored);
        let judged = BTreeSet::from_iter(all().filter(is_judged).map(|it| it.monitor().names().digest()));
        let is_done = judged.len() == all().count() && all().all(is_known) && self.sites.is_store_witnessed();
        if is_done || judged != *known {
            let review = if is_done { Review::Done } else { Review::Pending(judged) };
            self.publisher.edit_lineage(|lineage| lineage.generation.review = review);
        }
    }
}

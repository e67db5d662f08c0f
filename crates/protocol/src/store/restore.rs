//! How a claim begins a generation, and what a store then says of the pages of earlier ones.

use std::sync::Arc;

use super::generation::scope_digest;
use super::{Alerts, OfGroup, Stored};
use crate::{AlertId, Epoch, FleetId, Generation, Origin, Recall, Recollection, Review, SiteId, Term};

impl Stored {
    /// The generation that it is in.
    pub fn generation(&self) -> &Generation {
        &self.lineage.generation
    }

    /// False while it lacks an edit that a site or a coordinator knows of.
    pub fn is_confirmed(&self) -> bool {
        self.lineage.lost.is_none()
    }

    /// Whether a page of an earlier generation may end although it has no successor. That takes an operator's confirmation, or an
    /// alert that has been back for its `keep_firing_for` with each of its sites seen. The store need not have its rule.
    pub fn may_end_older_page(&self, alert: &AlertId) -> bool {
        let is_calm = self.alerts.get(alert).is_none_or(|it| !it.may_be_failing());
        let is_judged = || {
            let rule = self.rules.set.rules().iter().find(|rule| rule.name == alert.rule)?;
            let of_sites = rule.by.iter().zip(&*alert.group.0).filter(|(entry, _)| entry.field().is_none());
            let has_its_groups = alert.group.0.iter().map(|(name, _)| name).eq(&rule.by_names);
            let digest = scope_digest(&rule.name, of_sites.map(|(_, label)| label));
            Some(has_its_groups && self.generation().has_judged(digest))
        };
        is_calm && (self.may_end_all_older_pages() || (self.is_confirmed() && is_judged() == Some(true)))
    }

    /// Whether every page of an earlier generation has a successor, or may end.
    pub fn may_end_all_older_pages(&self) -> bool {
        self.is_confirmed() && self.generation().review == Review::Done
    }
}

impl Stored {
    /// What a coordinator should remember of it, in a file of its own.
    pub fn recollection(&self) -> Recollection {
        let Generation { fleet, began, .. } = *self.generation();
        let edition = self.lineage.lost.map(|(_, lost)| lost).or(self.lineage.current());
        Recollection {
            fleet,
            epoch: self.epoch.max(began),
            edition: edition.map(|it| (SiteId::OUTSIDER, it)),
        }
    }

    /// Whether a claim would learn anything from what a coordinator remembers. That counts only if it is of this fleet, and the
    /// store has not gone on since: a coordinator may bring along its file from any other time or place.
    pub fn is_behind(&self, remembered: Recollection) -> bool {
        let teaches = || {
            let lineage = self.whole_lineage();
            lineage.was_restored(self.epoch, remembered)
                || (lineage.lost.is_none() && remembered.edition.is_some_and(|(_, it)| lineage.lacks(it)))
        };
        [FleetId(0), remembered.fleet].contains(&self.generation().fleet)
            && remembered.epoch >= self.epoch
            && teaches()
    }

    /// Whether it is unconfirmed, or will be once a coordinator that remembers this has claimed it.
    pub fn lacks_an_edit(&self, remembered: Recollection) -> bool {
        let lacks_that = || remembered.edition.is_some_and(|(_, it)| self.whole_lineage().lacks(it));
        !self.is_confirmed() || (self.is_behind(remembered) && lacks_that())
    }

    /// Makes it what a claim of `term` is to store. True if that begins a generation.
    pub fn prepare_claim(&mut self, term: Term, recall: &Recall) -> bool {
        let mut lineage = Arc::unwrap_or_clone(self.whole_lineage());
        let proofs =
            Vec::from_iter(recall.recollections.iter().filter(|it| lineage.was_restored(self.epoch, **it)));
        // A store that began empty has made its id up. A fork was given one, and its sites may be copies of the original's.
        let is_of_a_fork = lineage.generation.is_of_a_fork();
        let remembered_ids = proofs.iter().map(|it| it.fleet).filter(|_| !is_of_a_fork);
        let known_ids = remembered_ids.chain([lineage.generation.fleet]);
        let known_id = known_ids.into_iter().find(|id| *id != FleetId(0) && !recall.is_fork);
        let fleet = known_id.unwrap_or(recall.unused_id);
        let (began, begins) = (Epoch::start_of(term), recall.is_fork || !proofs.is_empty());
        lineage.generation.fleet = fleet;
        if recall.is_fork {
            lineage.begin(Generation { fleet, began, origin: Origin::Fork, review: Review::Done });
            lineage.confirm(lineage.generation.start(), []);
            (self.marks, lineage.pairs) = Default::default();
        } else if begins {
            let origin = if is_of_a_fork { Origin::RestoredFork } else { Origin::Restore };
            lineage.begin(Generation { fleet, began, origin, review: Review::Pending([].into()) });
        }
        for (site, edition) in recall.recollections.iter().filter_map(|it| it.edition) {
            lineage.note_lost(site, edition);
        }
        self.lineage = Arc::new(lineage);
        if begins {
            self.forget_alerts(began);
        }
        begins
    }

    fn forget_alerts(&mut self, began: Epoch) {
        // No change will end these groups' statuses. So the history gets a gap, and a client that resumes across it starts again.
        if self.alerts.rows().any(|row| row.labels().next().is_some()) {
            self.epoch = began;
        }
        (self.alerts, self.last_sums, self.inherited) = (Alerts::default(), Arc::default(), None);
        // A site that was away at the backup, or short of room, may have been well until now.
        for mark in Arc::make_mut(&mut self.marks).values_mut() {
            (mark.is_silent, mark.away_since, mark.crowded_rules) = (false, None, 0);
        }
    }
}

//! What a store says of its generation, and of the pages of earlier ones.

use super::Stored;
use crate::generation::scope_digest;
use crate::{AlertId, Generation, Review};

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
        let is_calm = self.alerts.get(alert).is_none_or(|it| it.incident.is_none() && !it.is_unknown());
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

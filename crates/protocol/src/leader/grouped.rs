//! The status of a grouped rule itself, which follows from those of its groups.

use crate::monitor::{Scope, Summary};
use crate::status::Gist;
use crate::{Decision, Reason, SiteId, Status, Unseen};

/// It is UNCERTAIN while any of its groups is, and otherwise FIRING while any is.
#[derive(Clone, Debug, Default)]
pub(super) struct GroupedRule {
    shown: Option<Gist>,
    /// Whether that said nothing of the rule's side, since some keys were not watched.
    has_no_side: bool,
}

impl GroupedRule {
    pub fn has_status(&self) -> bool {
        self.shown.is_some()
    }

    /// The rule's status, if it has changed, given what the groups over each set of its sites come to. It names the
    /// latest cut that agrees with it, which is that of the groups that changed it, and has no value.
    pub fn publish<'a>(
        &mut self,
        parts: impl Iterator<Item = (&'a Summary, &'a Scope)> + Clone,
    ) -> Option<Status> {
        let fires = parts.clone().any(|(summary, _)| summary.firing && summary.reason.is_none());
        // Sites that are all away for maintenance keep it from being SAFE, and not from firing.
        // See `a_rule_fires_while_another_of_its_regions_is_away_for_maintenance`.
        let counts = |summary: &&Summary| !(fires && summary.reason == Some(Reason::Maintenance));
        let summaries = || parts.clone().map(|(summary, _)| summary).filter(counts);
        let across = summaries().any(|summary| summary.firing);
        // What a rule cannot see keeps it from being SAFE, and not from firing.
        let mut doubted = summaries().filter(|summary| !(fires && summary.is_whole));
        let lacks_a_value = !fires && summaries().any(|summary| summary.lacks_a_value);
        let reason = (doubted.find_map(|summary| summary.reason.as_ref()))
            .or(lacks_a_value.then_some(&Reason::OUT_OF_DOMAIN));
        let decisive = summaries().filter(|summary| summary.firing == across);
        let cut = decisive.filter_map(|summary| summary.cut.as_ref()).max_by_key(|cut| cut.tick);
        // After a change of rules or fleet, the partial finding stands until the cut that is on its way has come.
        if cut.is_none() && self.shown.is_some_and(Gist::is_uncertain) {
            return None;
        }
        let gist = Gist::of(reason, cut.map(|cut| (across, &**cut)))?.over_any_sites();
        // A key that is not watched may be across. See `a_grouped_rule_is_across_on_each_cut_on_which_a_key_that_was_given_up_is`.
        let has_no_side = reason.is_some() && !across && summaries().any(|summary| summary.lacks_keys);
        if self.shown.replace(gist) == Some(gist) && (has_no_side == self.has_no_side || cut.is_none()) {
            return None;
        }
        self.has_no_side = has_no_side;
        let unseen = has_no_side.then_some(Unseen::UnwatchedKeys);
        let mut missing: Vec<SiteId> = parts.clone().flat_map(|(_, scope)| &scope.missing).copied().collect();
        missing.sort_unstable();
        Status::of(
            reason.cloned(),
            &missing,
            cut.map(|cut| Decision { across, cut: cut.clone(), unseen, ..Decision::default() }),
        )
    }
}

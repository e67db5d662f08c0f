//! The one check of an edit of the rules or the fleet against the incidents that are open.
//!
//! An edit never resolves a page by accident. Two kinds could: one that leaves a rule with no site, which looks just like a
//! mistyped label, and one that spells a rule's keys otherwise.

use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};

use super::{Alerts, Fleet};

/// What an operator has said of the incidents of a rule that an edit leaves with no site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OpenIncidents {
    /// Nothing, so such an edit is refused.
    #[default]
    Keep,
    /// That they are to end.
    End,
}

/// Why an edit was not made. It displays as what to tell the operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each displays as its own description")]
pub enum Refusal {
    #[error(
        "this would leave the rule {rule} with no site while it has an open incident, so nothing was changed. Check the spelling \
         of the labels and of the rule's `sites`. If they are right, repeat this with --end-incidents (end_incidents in the API), \
         which resolves its pages"
    )]
    LeavesNoSite { rule: String },
    #[error(
        "other `decimals` for {field} would page the open incidents of {rule} again, under new keys, so nothing was changed; \
         wait until none is open, or rename the rule to accept that"
    )]
    RespellsKeys { rule: String, field: String },
}

/// The refusals that an edit gets if their rules have open incidents.
#[derive(Debug)]
pub struct EditCheck(Vec<Refusal>);

impl EditCheck {
    /// For an edit that replaces the first rules and fleet with the second.
    pub fn new(
        (old_rules, old_fleet): (&Arc<RuleSet>, &Fleet),
        (rules, fleet): (&Arc<RuleSet>, &Fleet),
        incidents: OpenIncidents,
    ) -> Self {
        let has_a_site =
            |rule: &Rule, fleet: &Fleet| fleet.sites.iter().any(|site| site.group_in(rule).is_some());
        // To retire a site says what is meant.
        let has_retired_all = |rule: &Rule| {
            let mut sites = old_fleet.sites.iter().zip(&fleet.sites);
            has_a_site(rule, old_fleet) && sites.all(|(old, new)| new.retired || old.group_in(rule).is_none())
        };
        let refusal = |new: &Rule| {
            let old = old_rules.rules().iter().find(|old| old.name == new.name)?;
            if let Some(field) = new.key_with_other_decimals_than(old) {
                return Some(Refusal::RespellsKeys { rule: new.name.clone(), field: field.into() });
            }
            let is_deserted = !has_a_site(new, fleet) && has_a_site(old, old_fleet) && !has_retired_all(new);
            (is_deserted && incidents == OpenIncidents::Keep)
                .then(|| Refusal::LeavesNoSite { rule: new.name.clone() })
        };
        // A version that has yet to take over will do so with no further check.
        Self(rules.with_incoming().rules().iter().filter_map(refusal).collect())
    }

    /// Whether an incident that opened now could have it refused.
    pub(crate) fn depends_on_incidents(&self) -> bool {
        !self.0.is_empty()
    }

    /// Whether the edit may be made while the alerts have these states.
    pub fn allows(&self, alerts: &Alerts) -> Result<(), Refusal> {
        let applies = |(Refusal::LeavesNoSite { rule } | Refusal::RespellsKeys { rule, .. }): &&Refusal| {
            alerts.of_rule(rule).any(|row| row.incident().is_some())
        };
        self.0.iter().find(applies).cloned().map_or(Ok(()), Err)
    }
}

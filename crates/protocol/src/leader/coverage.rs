//! Which sites each rule has at hand. The simulator tells its checker, which judges pages by what a leader could know.

use std::collections::BTreeMap;

use super::Leader;
use super::overlaps::deciding;
use crate::{Gaps, Now, SiteId, Term};

/// What a leader has of the sites of one rule, or of one of its regions. The lists are sorted.
#[derive(Clone, Debug)]
pub struct Coverage<'a> {
    /// The leader's term, which it may have yet to claim.
    pub term: Term,
    /// The rule's name.
    pub rule: &'a str,
    /// The sites at hand.
    pub present: &'a [SiteId],
    /// Those that are away.
    pub missing: &'a [SiteId],
    /// Those that are away on maintenance.
    pub excluded: &'a [SiteId],
    /// What the sums at hand do not cover.
    pub gaps: BTreeMap<SiteId, Gaps>,
}

impl Leader {
    pub(crate) fn coverage(&self, now: Now) -> impl Iterator<Item = Coverage<'_>> {
        deciding(&self.running).iter().flat_map(|running| &running.monitored).map(move |monitored| {
            let (scope, monitor) = (&self.scopes[monitored.scope], monitored.monitor());
            Coverage {
                term: self.term(),
                rule: &monitor.rule().name,
                present: &scope.present,
                missing: &scope.missing,
                excluded: &scope.excluded,
                gaps: scope.gaps(monitor.index(), monitor.rule(), now.tick() - 1),
            }
        })
    }
}

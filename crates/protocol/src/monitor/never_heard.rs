//! The members that no leader is known to have heard. One may never have run, or the store may have lost what was heard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Scope;
use crate::timing::ABSENCE_TICKS;
use crate::{Cut, SiteId, Tick};

/// Until when each may only be restarting. That is settled once, so no takeover or edit makes it longer or shorter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct NeverHeard(BTreeMap<SiteId, Tick>);

impl NeverHeard {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// These have only just been added to the fleet, so no total has had a part from them.
    pub fn note_newcomers(&mut self, sites: &[SiteId], tick: Tick) {
        self.0.extend(sites.iter().map(|site| (*site, tick)));
    }

    /// Any other gets the time of a restart. A site counts as present before it has answered, so only a `cut` shows it heard.
    pub fn follow(&mut self, scope: &Scope, cut: Option<&Cut>) {
        let since = |site| scope.missing_since(site).filter(|_| scope.departure(site).is_none());
        self.0.retain(|site, _| {
            scope.members.binary_search(site).is_ok() && !cut.is_some_and(|it| it.covers(*site))
        });
        for (site, since) in scope.missing.iter().filter_map(|site| Some((*site, since(*site)?))) {
            self.0.entry(site).or_insert(since + ABSENCE_TICKS);
        }
    }

    /// Those whose time is up at `tick`, in order.
    pub fn given_up_at(&self, tick: Tick) -> impl Iterator<Item = SiteId> {
        self.0.iter().filter(move |(_, until)| **until <= tick).map(|(site, _)| *site)
    }
}

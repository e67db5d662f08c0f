//! What sites that have been turned away show of edits that the store has lost.
//!
//! If sites were replaced after a backup, the store's members have not heard of that, and the sites that have are no members.

use std::collections::BTreeMap;

use crate::{Edition, Lineage, SiteId};

#[derive(Clone, Debug, Default)]
pub(super) struct Outsiders {
    /// The latest edition that the store lacks, and that a site which is no member has named.
    of_strangers: Option<Edition>,
    /// The editions of the members that a coordinator has turned away.
    of_members: BTreeMap<SiteId, Edition>,
}

impl Outsiders {
    /// True if this is news.
    pub fn note(&mut self, member: Option<SiteId>, edition: Edition, lineage: &Lineage) -> bool {
        if let Some(site) = member {
            return self.of_members.insert(site, edition) != Some(edition);
        }
        let latest = self.unknown_edition(lineage).max(Some(edition).filter(|it| lineage.lacks(*it)));
        std::mem::replace(&mut self.of_strangers, latest) != latest
    }

    /// What the strangers follow. They may all be of another fleet, so together they are only one witness.
    pub fn unknown_edition(&self, lineage: &Lineage) -> Option<Edition> {
        self.of_strangers.filter(|edition| lineage.lacks(*edition))
    }

    /// The members that were turned away and still follow the edition in force. Retiring them made another, which the store lacks.
    pub fn retired(&self, lineage: &Lineage) -> impl Iterator<Item = SiteId> {
        self.of_members.keys().copied().filter(|site| self.is_retired(*site, lineage))
    }

    pub fn is_retired(&self, site: SiteId, lineage: &Lineage) -> bool {
        self.of_members.get(&site).is_some_and(|edition| Some(*edition) == lineage.current())
    }
}

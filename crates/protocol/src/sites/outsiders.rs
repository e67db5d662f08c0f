//! What sites that cannot link show of edits that the store has lost.
//!
//! If sites were replaced after a backup, the store's members have not heard of that, and the sites that have are no members.

use std::collections::BTreeMap;

use crate::{Edition, Lineage};

/// Two are proof. More are kept so that the latest edition is likely to be among them.
const OUTSIDERS_MAX: usize = 64;

/// The editions of sites that coordinators have turned away, by their names.
#[derive(Clone, Debug, Default)]
pub(super) struct Outsiders(BTreeMap<String, Edition>);

impl Outsiders {
    /// True if this is news that tells against the store.
    pub fn note(&mut self, name: String, edition: Edition, lineage: &Lineage) -> bool {
        self.0.retain(|_, edition| tells_against(lineage, *edition));
        tells_against(lineage, edition)
            && self.0.len() < OUTSIDERS_MAX
            && self.0.insert(name, edition) != Some(edition)
    }

    /// One edition for each site that tells against the store.
    pub fn against<'a>(&'a self, lineage: &'a Lineage) -> impl Iterator<Item = Edition> + Clone + 'a {
        self.0.values().copied().filter(|edition| tells_against(lineage, *edition))
    }
}

/// Retiring a site makes a new edition. So if it still follows the one in force, the store has lost that edit.
fn tells_against(lineage: &Lineage, edition: Edition) -> bool {
    lineage.lacks(edition) || lineage.current() == Some(edition)
}

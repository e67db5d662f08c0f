//! The keys of a rule that fires on silence which only a few sites know.
//!
//! If those sites die, no other speaks of such a key, or can give its name. So the leader asks for the name ahead.

use std::collections::BTreeMap;

use super::LedgerProver;
use super::findings::has_records;
use crate::SiteId;
use crate::message::ledger::{KeyId, Statement};
use crate::monitor::prover::Slot;
use crate::monitor::{Keys, Scope};

/// A key is local if no more sites than this have it.
const SITES_MAX: usize = 4;

/// A monitor keeps the names of no more local keys than this.
const KEYS_MAX: usize = 10_000;

/// A round looks for them in about so many statements. The sites take turns.
const SEARCHED: usize = 10_000;

const FIRST_ROUNDS: u64 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct LocalKeys {
    /// Each with a site that has had records of it.
    sites: BTreeMap<KeyId, SiteId>,
    /// Whose turn it is.
    next: SiteId,
}

impl LocalKeys {
    pub fn has(&self, id: KeyId) -> bool {
        self.sites.contains_key(&id)
    }
}

impl LedgerProver {
    /// Looks for more of them at the sites that push all their keys, and asks for the names that it lacks.
    pub(super) fn name_local_keys(&mut self) {
        // The first rounds need the line for the statuses.
        if self.rule.key_limits.forget_after_ticks == 0 || self.rounds <= FIRST_ROUNDS {
            return;
        }
        let (first, mut searched, dims) = (std::mem::take(&mut self.local.next), 0, self.dims());
        for &site in self.panel.sites().iter().filter(|it| **it >= first && !self.panel.is_selective(**it)) {
            if searched >= SEARCHED {
                self.local.next = site;
                break;
            }
            searched += self.book.held_by(site);
            for (bucket, statement) in self.book.cells_of(site) {
                let Statement::Pushes(rows) = statement else { continue };
                // With none of its sites at hand, an alert has no value.
                if self.book.holder_count(bucket) > SITES_MAX.min(self.feeds.len() - 1) {
                    continue;
                }
                for (id, _) in rows.iter(dims).filter(|(_, sums)| has_records(sums)) {
                    if self.local.sites.len() < KEYS_MAX || self.local.has(id) {
                        self.local.sites.insert(id, site);
                        if self.named.slot(id).is_none() {
                            self.unsent.directions.entry(site).or_default().names.push(bucket);
                        }
                    }
                }
            }
        }
    }

    /// The local keys that a missing site has taken along, and that have no alert yet. The kernel must cut those.
    pub(super) fn take_deserted_keys(&mut self, scope: &Scope, keys: &Keys) -> Vec<Slot> {
        let mut sites = std::mem::take(&mut self.local.sites);
        let is_unknown = |id: &KeyId, _: &mut SiteId| {
            let mut holders = self.book.holders(self.hashing.bucket(*id));
            !holders.any(|site| self.panel.has(site) && self.row_at(site, *id).is_some())
        };
        let is_settled = |site: &SiteId| self.panel.has(*site) || scope.present.binary_search(site).is_err();
        let lost = sites.extract_if(.., |id, site| is_settled(site) && is_unknown(id, site));
        let deserted = lost.filter(|(_, site)| scope.missing_since(*site).is_some());
        let slots =
            deserted.filter_map(|(id, _)| self.named.slot(id)).filter(|it| !keys.has_alert(*it)).collect();
        self.local.sites = sites;
        slots
    }
}

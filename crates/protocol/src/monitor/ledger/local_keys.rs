//! The keys of a rule that fires on silence which only a few sites know.
//!
//! If those sites die, no other speaks of such a key, or can give its name. So the leader asks for the name ahead.

use std::collections::BTreeMap;

use safezone_rules::GroupKey;

use super::findings::has_records;
use super::{LedgerMonitor, LedgerProver};
use crate::message::ledger::{KeyId, Statement};
use crate::monitor::pages::memory_ticks;
use crate::monitor::prover::Slot;
use crate::monitor::{Keys, LastSums, Scope};
use crate::{Now, SiteId};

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

    /// The local keys that a missing site may have taken along, and that have no alert yet. The kernel must cut those.
    /// They are given at each round, since a cut that has no site at hand leaves them calm.
    pub(super) fn take_deserted_keys(&mut self, scope: &Scope, keys: &Keys) -> Vec<Slot> {
        let (mut sites, mut slots) = (std::mem::take(&mut self.local.sites), Vec::new());
        sites.retain(|&id, site| {
            let mut holders = self.book.holders(self.hashing.bucket(id));
            if holders.any(|site| self.panel.has(site) && self.row_at(site, id).is_some()) {
                return true;
            }
            // Only its site can say that a key is gone, until that would have forgotten it.
            if self.panel.has(*site) {
                let stated = self.feeds.get(site).and_then(|feed| feed.stated_at(self.tick));
                return stated.is_none_or(|it| it.window.is_blank() || !it.terms.pushes_all);
            }
            // A site that is missing may have shared the key with one that is away on maintenance.
            let away = scope
                .gone_since(*site, self.tick - self.rule.unseen_for_ticks())
                .filter(|_| !scope.missing.is_empty());
            let Some(since) = away else {
                return scope.members.binary_search(site).is_ok();
            };
            if !self.panel.sites().is_empty() && self.zones_of(id).is_none_or(|it| it.needs_witness()) {
                slots.extend(self.named.slot(id).filter(|it| !keys.has_alert(*it)));
            }
            self.tick < since + memory_ticks(&self.rule)
        });
        self.local.sites = sites;
        slots
    }
}

impl LedgerMonitor {
    /// Nothing else would name a calm key to the next monitor, and its site may be lost together with this one.
    pub fn note_local_keys(&self, all: &mut LastSums) {
        let (prover, mut by_site) = (&self.prover, BTreeMap::<_, Vec<_>>::new());
        for (id, site) in &prover.local.sites {
            if let Some(slot) = prover.named.slot(*id).filter(|slot| !self.keys.has_alert(*slot)) {
                by_site.entry(*site).or_default().push(prover.named.key(slot).as_bytes().to_vec());
            }
        }
        for (site, names) in by_site {
            all.note_names(self.digest_of_sums(), site, prover.panel.has(site), names);
        }
    }

    pub fn recall_local_keys(&mut self, now: Now, all: &LastSums) {
        for (site, names) in self
            .names_in(all)
            .filter(|_| self.prover.rule.key_limits.forget_after_ticks > 0)
            .collect::<Vec<_>>()
        {
            for key in names.iter().filter_map(|name| GroupKey::from_bytes(name)) {
                let slot = self.prover.named.insert(&key, now.tick());
                self.prover.local.sites.insert(self.prover.named.id(slot), site);
            }
        }
    }
}

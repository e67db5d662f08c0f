//! The keys of a rule that fires on silence which some sites may not know.
//!
//! If those sites die, no other speaks of such a key, or can give its name. So the leader asks for the name ahead.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::GroupKey;

use super::findings::has_records;
use super::{LedgerMonitor, LedgerProver};
use crate::message::ledger::{KeyId, Statement};
use crate::monitor::parts::memory_ticks;
use crate::monitor::scope::Scope;
use crate::monitor::statuses::prover::Slot;
use crate::monitor::statuses::{Keys, LastSums};
use crate::{Now, SiteId};

/// A key comes before the others if no more sites than this are known to have it.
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
    /// Those that many sites may have. They give way to the rest.
    spare: BTreeSet<KeyId>,
    /// Whose turn it is.
    next: SiteId,
}

impl LocalKeys {
    pub fn has(&self, id: KeyId) -> bool {
        self.sites.contains_key(&id)
    }

    fn is_full(&self) -> bool {
        self.sites.len() >= KEYS_MAX
    }

    /// False if there is no room for it.
    fn add(&mut self, id: KeyId, site: SiteId, is_spare: bool) -> bool {
        if self.is_full() && !self.has(id) {
            let Some(other) = self.spare.first().copied().filter(|_| !is_spare) else { return false };
            self.spare.remove(&other);
            self.sites.remove(&other);
        }
        self.sites.insert(id, site);
        _ = if is_spare { self.spare.insert(id) } else { self.spare.remove(&id) };
        true
    }
}

impl LedgerProver {
    /// Looks for more of them among the keys that sites push or vouch for, and asks for the names that it lacks.
    pub(super) fn name_local_keys(&mut self) {
        // The first rounds need the line for the statuses.
        if self.rule.key_limits.forget_after_ticks == 0 || self.rounds <= FIRST_ROUNDS {
            return;
        }
        let (first, mut searched, dims) = (std::mem::take(&mut self.local.next), 0, self.dims());
        for &site in self.panel.sites().iter().filter(|it| **it >= first) {
            if searched >= SEARCHED {
                self.local.next = site;
                break;
            }
            // A large site states only the keys that it is asked for, so any number of sites may have those.
            let is_large = self.panel.is_selective(site);
            for (bucket, statement) in self.book.cells_of(site) {
                if is_large && self.local.is_full() {
                    break;
                }
                searched += 1;
                let holders = self.book.holder_count(bucket);
                let ids = match statement {
                    // With none of its sites at hand, an alert has no value.
                    _ if holders >= self.feeds.len() => continue,
                    Statement::Pushes(rows) => {
                        rows.iter(dims).filter(|(_, sums)| has_records(sums)).map(|(id, _)| id).collect()
                    }
                    Statement::Lends { key, floor } if floor > 0 => vec![key],
                    _ => continue,
                };
                for id in ids {
                    if self.local.add(id, site, is_large || holders > SITES_MAX)
                        && self.named.slot(id).is_none()
                    {
                        self.unsent.directions.entry(site).or_default().names.push(bucket);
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
            let bucket = self.hashing.bucket(id);
            let has_it = |site: &SiteId| {
                let lends = || matches!(self.book.cell(bucket, *site), Some(Statement::Lends { key, .. }) if key == id);
                self.panel.has(*site) && (self.row_at(*site, id).is_some() || lends())
            };
            if let Some(holder) = self.book.holders(bucket).find(has_it) {
                *site = holder;
                return true;
            }
            // Only its site can say that a key is gone, until that would have forgotten it.
            if self.panel.has(*site) {
                let stated = self.feeds.get(site).and_then(|feed| feed.stated_at(self.tick));
                return stated.is_none_or(|it| it.window.is_blank());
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
        self.local.spare.retain(|id| sites.contains_key(id));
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
                self.prover.local.add(self.prover.named.id(slot), site, true);
            }
        }
    }
}

//! The keys of one rule that have limits of their own, by their ids. The leader and each site keep the same.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;
use safezone_rules::table::OwnLimit;
use safezone_zones::{Condition, KeyZones};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::message::ledger::KeyId;

#[derive(Clone, Debug)]
pub(crate) struct OwnLimits {
    condition: Condition,
    /// Nothing that is sent depends on its order.
    by_id: hashbrown::HashMap<KeyId, Arc<Tier>, FixedState>,
    tiers: BTreeMap<(u64, Option<u64>), Arc<Tier>>,
    digest: u64,
}

/// What the keys with one limit share. Its zones are made once one of them has records.
#[derive(Debug)]
struct Tier {
    own: OwnLimit,
    zones: OnceLock<Option<Box<KeyZones>>>,
}

impl OwnLimits {
    /// For a rule with this condition, none of whose keys has a limit of its own.
    pub fn new(condition: &Condition) -> Self {
        Self {
            condition: condition.clone(),
            by_id: hashbrown::HashMap::default(),
            tiers: BTreeMap::new(),
            digest: 0,
        }
    }

    /// The same numbers for another condition.
    pub fn under(self: &Arc<Self>, condition: &Condition) -> Arc<Self> {
        if self.condition == *condition {
            return self.clone();
        }
        let mut other = Self::new(condition);
        self.by_id.iter().for_each(|(id, tier)| other.set_number(*id, Some(tier.own.limit.threshold())));
        Arc::new(other)
    }

    /// Equal for two that have the same keys and limits. It leaves out `recover_at`, which no floor is under.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// In no useful order.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = KeyId> {
        self.by_id.keys().copied()
    }

    pub fn set_number(&mut self, id: KeyId, number: Option<f64>) {
        self.set(
            id,
            number.map(|number| OwnLimit { limit: self.condition.limit.at(number), recover_at: None }),
        );
    }

    pub fn set(&mut self, id: KeyId, own: Option<OwnLimit>) {
        let part = |own: OwnLimit| xxh3_64_with_seed(&own.limit.threshold().to_le_bytes(), id);
        self.digest ^= self.by_id.remove(&id).map_or(0, |old| part(old.own)) ^ own.map_or(0, part);
        if let Some(own) = own {
            let tier = self
                .tiers
                .entry(own.bits())
                .or_insert_with(|| Arc::new(Tier { own, zones: OnceLock::new() }));
            self.by_id.insert(id, tier.clone());
        }
        // Keys keep the tiers that they have.
        if self.tiers.len() > 2 * self.by_id.len() + 100 {
            self.tiers.clear();
        }
    }

    #[inline]
    pub fn get(&self, id: KeyId) -> Option<OwnLimit> {
        self.by_id.get(&id).map(|tier| tier.own)
    }

    /// The zones that a key's floors are in, given the rule's. With none it must be pushed.
    ///
    /// A site's silence means one thing for all keys of a rule, so a key cannot differ from it in needing a witness.
    #[inline]
    pub fn zones_of<'a>(&'a self, id: KeyId, usual: &'a KeyZones) -> Option<&'a KeyZones> {
        let Some(tier) = self.by_id.get(&id) else { return Some(usual) };
        let make = || Condition { limit: tier.own.limit, ..self.condition.clone() }.key_zones().map(Box::new);
        tier.zones.get_or_init(make).as_deref().filter(|zones| zones.needs_witness() == usual.needs_witness())
    }
}

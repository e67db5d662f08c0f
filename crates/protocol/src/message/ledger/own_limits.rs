//! The keys of one rule that have limits of their own, by their ids. The leader and each site keep the same.

use std::hash::BuildHasher;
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
    by_id: Tiers,
    /// By a hash of their limits.
    tiers: Tiers,
    digest: u64,
}

/// Tiers by a hash. A copy shares the parts that neither changes, so the edit of one row does not copy a large table.
#[derive(Clone, Debug, Default)]
struct Tiers {
    /// One for each value of a hash's last byte, or none at all.
    parts: Vec<Arc<hashbrown::HashMap<u64, Arc<Tier>, FixedState>>>,
    len: usize,
}

impl Tiers {
    #[inline]
    fn get(&self, hash: u64) -> Option<&Arc<Tier>> {
        self.parts.get(usize::from(hash.to_le_bytes()[0]))?.get(&hash)
    }

    fn replace(&mut self, hash: u64, tier: Option<Arc<Tier>>) -> Option<Arc<Tier>> {
        if self.parts.is_empty() {
            self.parts = std::iter::repeat_n(Arc::default(), 1 << u8::BITS).collect();
        }
        let part = Arc::make_mut(&mut self.parts[usize::from(hash.to_le_bytes()[0])]);
        let old = part.remove(&hash);
        self.len = self.len + usize::from(tier.is_some()) - usize::from(old.is_some());
        part.extend(tier.map(|tier| (hash, tier)));
        old
    }

    fn iter(&self) -> impl Iterator<Item = (&u64, &Arc<Tier>)> {
        self.parts.iter().flat_map(|part| part.iter())
    }
}

/// What the keys with one limit share. Its zones are made once one of them has records.
#[derive(Debug)]
struct Tier {
    own: OwnLimit,
    zones: OnceLock<Option<Box<KeyZones>>>,
}

/// The zones of a condition with another number for its limit.
pub(crate) fn zones_at(condition: &Condition, number: f64) -> Option<KeyZones> {
    Condition { limit: condition.limit.at(number), ..condition.clone() }.key_zones()
}

impl OwnLimits {
    /// For a rule with this condition, none of whose keys has a limit of its own.
    pub fn new(condition: &Condition) -> Self {
        Self { condition: condition.clone(), by_id: Tiers::default(), tiers: Tiers::default(), digest: 0 }
    }

    /// The same numbers for another condition.
    pub fn under(self: &Arc<Self>, condition: &Condition) -> Arc<Self> {
        if self.condition == *condition {
            return self.clone();
        }
        let mut limits = Self::new(condition);
        self.by_id.iter().for_each(|(id, tier)| limits.set_number(*id, Some(tier.own.limit.threshold())));
        Arc::new(limits)
    }

    /// Equal for two that have the same keys and limits. It leaves out `recover_at`, which no floor is under.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// In no useful order.
    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        self.by_id.iter().map(|(id, _)| *id)
    }

    /// Of the keys' `recover_at` and this `usual` one, that which is furthest on the calm side.
    pub fn strictest_recover_at(&self, usual: Option<f64>) -> Option<f64> {
        let all = self.by_id.iter().filter_map(|(_, tier)| tier.own.recover_at).chain(usual);
        all.reduce(|one, other| if self.condition.limit.at(one).is_across(other) { one } else { other })
    }

    pub fn set_number(&mut self, id: KeyId, number: Option<f64>) {
        self.set(
            id,
            number.map(|number| OwnLimit { limit: self.condition.limit.at(number), recover_at: None }),
        );
    }

    pub fn set(&mut self, id: KeyId, own: Option<OwnLimit>) {
        let part = |own: OwnLimit| xxh3_64_with_seed(&own.limit.threshold().to_le_bytes(), id);
        let tier = own.map(|own| self.tier_of(own));
        self.digest ^= self.by_id.replace(id, tier).map_or(0, |old| part(old.own)) ^ own.map_or(0, part);
        // Keys keep the tiers that they have.
        if self.tiers.len > 2 * self.by_id.len + 100 {
            self.tiers = Tiers::default();
        }
    }

    fn tier_of(&mut self, own: OwnLimit) -> Arc<Tier> {
        let hash = FixedState::default().hash_one(own.bits());
        self.tiers.get(hash).filter(|tier| tier.own.bits() == own.bits()).cloned().unwrap_or_else(|| {
            let tier = Arc::new(Tier { own, zones: OnceLock::new() });
            self.tiers.replace(hash, Some(tier.clone()));
            tier
        })
    }

    #[inline]
    pub fn get(&self, id: KeyId) -> Option<OwnLimit> {
        self.by_id.get(id).map(|tier| tier.own)
    }

    /// The zones that a key's floors are in, given the rule's. With none it must be pushed.
    ///
    /// A site's silence means one thing for all keys of a rule, so a key cannot differ from it in needing a witness.
    #[inline]
    pub fn zones_of<'a>(&'a self, id: KeyId, usual: &'a KeyZones) -> Option<&'a KeyZones> {
        let Some(tier) = self.by_id.get(id) else { return Some(usual) };
        let make = || Condition { limit: tier.own.limit, ..self.condition.clone() }.key_zones().map(Box::new);
        tier.zones.get_or_init(make).as_deref().filter(|zones| zones.needs_witness() == usual.needs_witness())
    }
}

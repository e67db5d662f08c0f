//! The keys that some site has mentioned, and for each the total of what sites have stated.

use safezone_rules::{GroupKey, Rule};
use safezone_zones::DefaultZone;

use super::quota::Quota;
use crate::message::keyed::KeyFloor;
use crate::{GroupSlots, SiteId};

pub(super) use crate::monitor::Slot;

/// The shares that add up to a whole limit.
pub(super) const WHOLE_SHARE: u64 = 1 << 32;

/// This part of the table's size is held in reserve, for sites that have used up their quota and name only a few keys.
const RESERVE_PART: usize = 4;

/// However small the table is, the reserve has room for this many keys.
const MIN_RESERVE: usize = 64;

/// The statements about one key, added up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Totals {
    /// The streams that have a number for it.
    pub names: u32,
    /// The floors, in [`KeyFloor::units`].
    pub(super) floors: i128,
    /// The negative ones among them.
    pub(super) debts: i128,
    /// The sites that state its sums though they do not push every key, and their shares.
    pub pushers: usize,
    pub pushers_share: u64,
    /// How many times a site's sums have moved. It wraps.
    pub moves: u32,
    /// The site that named it first, against whose quota it counts. A key that came with an alert has none.
    pub(super) owner: Option<SiteId>,
    /// The first site that said anything of its records. Keys take turns in queries by this, and unlike the owner it
    /// tells an old customer's alert from a flood's after a takeover.
    pub(super) origin: Option<SiteId>,
    is_from_reserve: bool,
    /// Whether it has been judged since it was admitted, and whether its owner has had the room back.
    is_judged: bool,
    is_released: bool,
    is_changed: bool,
}

impl Totals {
    /// The positive floors, added up.
    pub fn credit(&self) -> f64 {
        KeyFloor::total(self.floors - self.debts)
    }

    /// The size of the negative floors, added up.
    pub fn debts(&self) -> f64 {
        KeyFloor::total(-self.debts)
    }
}

/// Why a key gets no slot.
#[derive(Clone, Copy, Debug)]
pub(super) enum Refusal {
    NoRoom,
    /// No correct site has records under it: it is too long, or has other fields than the rule's.
    Impossible,
}

#[derive(Clone, Debug)]
pub(crate) struct Table {
    keys: GroupSlots,
    totals: Vec<Totals>,
    /// A row of `dims` for each slot: the total of the sums that are stated.
    sums: Vec<i128>,
    dims: usize,
    max_key_bytes: usize,
    /// How many values a key has.
    fields: usize,
    quota: Quota,
    reserve: Quota,
    changed: Vec<Slot>,
}

impl Table {
    /// A table to which one site can bring this many keys, and all together twice as many.
    pub(super) fn new(rule: &Rule, keys: usize) -> Self {
        Self {
            keys: GroupSlots::default(),
            totals: Vec::new(),
            sums: Vec::new(),
            dims: rule.condition.dims(),
            max_key_bytes: rule.key_limits.max_key_bytes,
            fields: rule.by.iter().filter(|entry| entry.field().is_some()).count(),
            quota: Quota::new(2 * keys),
            reserve: Quota::new(MIN_RESERVE.max(keys / RESERVE_PART)),
            changed: Vec::new(),
        }
    }

    /// The slot of a key that a site has named.
    ///
    /// Once a flood has filled a site's table, it brings no more keys. A key that the site then names `among_few` is
    /// most likely an old customer that has begun to fail, so the reserve is open to it.
    pub(super) fn admit(&mut self, key: &GroupKey, site: SiteId, among_few: bool) -> Result<Slot, Refusal> {
        if let Some(slot) = self.keys.find(key.as_bytes()) {
            if std::mem::take(&mut self.totals[slot].is_released) {
                self.quota_of(slot).into_iter().for_each(|(quota, owner)| quota.charge(owner, 1));
            }
            return Ok(slot);
        }
        if key.as_bytes().len() > self.max_key_bytes || key.values().count() != self.fields {
            return Err(Refusal::Impossible);
        }
        let is_from_reserve = !self.quota.take(site, 1);
        if is_from_reserve && !(among_few && self.reserve.take(site, 1)) {
            return Err(Refusal::NoRoom);
        }
        let slot = self.insert(key);
        (self.totals[slot].owner, self.totals[slot].is_from_reserve) = (Some(site), is_from_reserve);
        Ok(slot)
    }

    /// A stream no longer has a number for a key. If none has, its room goes back to its owner at once, though a directive
    /// may hold its slot for long. That waits until it has been judged, so a site cannot fill the table between two rounds.
    pub(super) fn unname(&mut self, slot: Slot) {
        let (totals, _) = self.change(slot);
        totals.names -= 1;
        if totals.names == 0 && totals.is_judged {
            self.release(slot);
        }
    }

    fn release(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.totals[slot].is_released, true) {
            self.quota_of(slot).into_iter().for_each(|(quota, owner)| quota.give_back(owner, 1));
        }
    }

    fn quota_of(&mut self, slot: Slot) -> Option<(&mut Quota, SiteId)> {
        let Totals { owner, is_from_reserve, .. } = self.totals[slot];
        Some((if is_from_reserve { &mut self.reserve } else { &mut self.quota }, owner?))
    }

    /// How many more keys a site may bring in.
    pub(super) fn room_for(&self, site: SiteId) -> usize {
        self.quota.left_for(site)
    }

    /// A key's slot, even if the table is full.
    pub(super) fn insert(&mut self, key: &GroupKey) -> Slot {
        let slot = self.keys.find(key.as_bytes()).unwrap_or_else(|| self.keys.insert(key.clone()));
        self.totals.resize(self.keys.end(), Totals::default());
        self.sums.resize(self.keys.end() * self.dims, 0);
        slot
    }

    /// Whether a slot has a key.
    pub fn has(&self, slot: Slot) -> bool {
        self.keys.key(slot).is_some()
    }

    /// The slots that have a key, in order.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        (0..self.keys.end()).filter(|slot| self.has(*slot))
    }

    pub fn len(&self) -> usize {
        self.keys.occupied()
    }

    pub fn dims(&self) -> usize {
        self.dims
    }

    pub fn key(&self, slot: Slot) -> &GroupKey {
        self.keys.key(slot).expect("a slot is freed only when nothing refers to it")
    }

    pub fn totals(&self, slot: Slot) -> &Totals {
        &self.totals[slot]
    }

    pub fn sums(&self, slot: Slot) -> &[i128] {
        &self.sums[slot * self.dims..][..self.dims]
    }

    /// The only way to change a key's totals. The key is then judged again.
    pub(super) fn change(&mut self, slot: Slot) -> (&mut Totals, &mut [i128]) {
        let totals = &mut self.totals[slot];
        if !std::mem::replace(&mut totals.is_changed, true) {
            self.changed.push(slot);
        }
        (totals, &mut self.sums[slot * self.dims..][..self.dims])
    }

    pub(super) fn take_changed(&mut self) -> Vec<Slot> {
        for &slot in &self.changed {
            (self.totals[slot].is_changed, self.totals[slot].is_judged) = (false, true);
        }
        std::mem::take(&mut self.changed)
    }

    /// Frees slots that no stream names, and that have not changed since they were last judged.
    pub(super) fn free(&mut self, slots: &[Slot]) {
        assert!(slots.iter().all(|&slot| self.totals[slot].names == 0 && !self.totals[slot].is_changed));
        for &slot in slots {
            self.release(slot);
            self.totals[slot] = Totals::default();
        }
        self.keys.remove(slots);
    }

    /// A lower bound on the margin of a key's sums over all sites, whose shares add up to `shared`.
    ///
    /// The margin is concave and homogeneous, so it is at least the total of its parts' margins. One part is each
    /// site that states a floor, the default of 0 included. The other is all the sums that are stated, with every
    /// share that the first kind does not have.
    pub(super) fn bound(&self, slot: Slot, zone: &DefaultZone, shared: u64) -> f64 {
        let totals = &self.totals[slot];
        let Some(rest) = WHOLE_SHARE.checked_sub(shared - totals.pushers_share) else {
            return f64::NEG_INFINITY;
        };
        KeyFloor::total(totals.floors) + zone.margin(rest as f64 / WHOLE_SHARE as f64, self.sums(slot))
    }
}

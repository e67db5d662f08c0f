//! What a site states about one bucket.
//!
//! A floor may be anywhere under its margin. Near it, it breaks often; far from it, the leader cannot prove the key. So a
//! statement stays until it breaks or has become loose.

use safezone_rules::Rule;
use safezone_zones::{Condition, KeyZones, LANES, Lanes};

use super::ids::BucketMember;
use super::limits::KnownLimits;
use crate::Row;
use crate::message::ledger::own_limits::zones_at;
use crate::message::ledger::{KeyId, Mode, Rows, Statement, Terms};

/// A floor is raised once it could rise by more than its gap. It gets a unit more if it has a gap, and its margin is this far from 0.
const STEADY_UNITS: f64 = 1.4;

/// Under a limit on a total, the leader's share covers small debts whichever keys they are of. So a debt needs no id unless
/// it is over this part of the limit, or over so many units. A key that nears the limit has such debts, and so is known.
const PETTY_PART: f64 = 0.02;
const PETTY_UNITS: f64 = 5.0;

/// All that a statement depends on, besides its bucket.
#[derive(Clone, Debug)]
pub(super) struct Chooser {
    condition: Condition,
    /// With `None`, every key is pushed.
    zones: Option<KeyZones>,
    /// See [`Terms::recover_at`]. With no zones there, every key is pushed.
    recovery: Option<(f64, Option<KeyZones>)>,
    pub limits: KnownLimits,
    share: f64,
    /// A debt of no more than this has no id.
    petty_debt: f64,
    /// Whether a key with no records is across the limit until it is forgotten.
    pub remembers: bool,
    zeros: Row,
}

impl Chooser {
    pub fn new(rule: &Rule, terms: &Terms) -> Self {
        let zones = rule.condition.key_zones().filter(|_| !terms.pushes_all);
        let reads_share =
            !rule.condition.statistic.is_per_record() && zones.as_ref().is_some_and(|it| !it.needs_witness());
        let zeros = Row::from_elem(0, rule.condition.dims());
        let whole = zones
            .as_ref()
            .filter(|_| reads_share && !rule.has_own_limits())
            .map_or(0.0, |zones| zones.calm(1.0, &zeros));
        Self {
            condition: rule.condition.clone(),
            zones,
            recovery: terms.recover_at.map(|number| (number, zones_at(&rule.condition, number))),
            limits: KnownLimits::new(rule),
            share: if reads_share { terms.share.fraction() } else { 0.0 },
            remembers: rule.key_limits.forget_after_ticks > 0,
            petty_debt: (PETTY_PART * whole).floor().min(PETTY_UNITS),
            zeros,
        }
    }

    /// Takes over the limits that an earlier one knew, and says whether a statement that is true for one is true for the other.
    pub fn succeed(&mut self, other: &Self) -> bool {
        let has_same_limits = self.limits.inherit(&other.limits, &self.condition);
        let meaning =
            |it: &Self| (it.zones.is_some(), it.share, it.remembers, it.recovery.as_ref().map(|it| it.0));
        has_same_limits && self.condition == other.condition && meaning(self) == meaning(other)
    }

    pub fn dims(&self) -> usize {
        self.zeros.len()
    }

    pub fn records(&self, sums: &[i128]) -> u64 {
        u64::try_from(self.condition.count(sums).max(0)).unwrap_or(u64::MAX)
    }

    /// What a site states without a word.
    pub fn default(&self) -> Statement {
        if self.zones.is_some() { Statement::NO_DEBT } else { Statement::Pushes(Rows::default()) }
    }

    /// Whether a key was healthy by this site's own records, and is now failing by them.
    #[inline]
    pub fn has_fallen(&self, id: KeyId, sums: &[i128], before: impl FnOnce() -> Option<Row>) -> bool {
        self.zones_of(id).is_some_and(|zones| {
            !zones.needs_witness()
                && zones.calm(self.share, sums) < 0.0
                && before().is_some_and(|before| zones.calm(self.share, &before) >= 0.0)
        })
    }

    /// Whether the default is true of a key.
    #[inline]
    pub fn needs_no_word(&self, id: KeyId, sums: &[i128]) -> bool {
        self.zones_of(id).is_some_and(|zones| self.has_no_debt(zones, sums)) && self.is_back(sums)
    }

    #[inline]
    fn has_no_debt(&self, zones: &KeyZones, sums: &[i128]) -> bool {
        match zones.needs_witness() {
            true => zones.calm(1.0, sums) >= 0.0 && zones.calm(0.0, sums) >= 0.0,
            false => zones.tilted(self.share, sums) >= 0.0,
        }
    }

    /// False if [`Terms::recover_at`] has a key pushed.
    #[inline]
    fn is_back(&self, sums: &[i128]) -> bool {
        self.recovery.as_ref().is_none_or(|(_, it)| it.as_ref().is_some_and(|it| self.has_no_debt(it, sums)))
    }

    /// Of which of many keys that is clearly so, if they have the rule's limit. See [`KeyZones::clearly_calm`].
    pub fn clearly_need_no_word(&self, slots: &mut Vec<Lanes>) -> [bool; LANES] {
        let zones = self.zones.as_ref().filter(|_| self.recovery.is_none());
        zones.map_or([false; LANES], |zones| zones.clearly_calm(self.share, slots))
    }

    /// How many of the first sums add up to the records.
    pub fn counted_dims(&self) -> usize {
        self.condition.statistic.counted_dims()
    }

    #[inline]
    fn zones_of(&self, id: KeyId) -> Option<&KeyZones> {
        self.limits.own.zones_of(id, self.zones.as_ref()?)
    }

    /// A statement that is true of a bucket's keys. It is the one that was `said` if that still serves.
    pub fn choose(&self, mode: Mode, said: &Statement, keys: &[BucketMember]) -> Statement {
        let floors = match mode {
            _ if self.zones.is_none() || !keys.iter().all(|key| self.is_back(&key.sums)) => None,
            Mode::Owe => self.owe(said, keys),
            Mode::Lend | Mode::LendClosely => self.lend(mode, said, keys),
            Mode::Fire | Mode::FireClosely => self.fire(mode, said, keys),
            Mode::Push => None,
        };
        floors.unwrap_or_else(|| Statement::Pushes(self.push(said, keys)))
    }

    fn debtors<'a>(&self, keys: &'a [BucketMember]) -> impl Iterator<Item = &'a BucketMember> {
        keys.iter().filter(|key| !self.needs_no_word(key.id, &key.sums))
    }

    fn owe(&self, said: &Statement, keys: &[BucketMember]) -> Option<Statement> {
        let mut debtors = self.debtors(keys);
        let Some(first) = debtors.next() else { return Some(Statement::NO_DEBT) };
        if self.zones_of(first.id)?.needs_witness() {
            return self.lend(Mode::Lend, said, keys);
        }
        let tilted = |key: &BucketMember| Some(self.zones_of(key.id)?.tilted(self.share, &key.sums));
        let (mut margin, mut only) = (tilted(first)?, Some(first.id));
        for other in debtors {
            (margin, only) = (margin.min(tilted(other)?), None);
        }
        let has_own_limit = keys
            .iter()
            .any(|key| self.limits.own.get(key.id).is_some() && !self.needs_no_word(key.id, &key.sums));
        let was_named = matches!(said, Statement::Owes { key: Some(_), .. });
        let only = only.filter(|_| was_named || margin < -self.petty_debt);
        let stated = match *said {
            Statement::Owes { key, floor } if floor < 0 && key == only => Some(floor),
            _ => None,
        };
        // A debt with no id is read by the rule's limit.
        if only.is_none() && has_own_limit {
            return None;
        }
        Some(Statement::Owes { key: only, floor: next_floor(Mode::Owe, stated, margin)? })
    }

    fn lend(&self, mode: Mode, said: &Statement, keys: &[BucketMember]) -> Option<Statement> {
        let mut debtors = self.debtors(keys);
        let (debtor, None) = (debtors.next(), debtors.next()) else { return None };
        let largest = keys.iter().max_by_key(|key| self.records(&key.sums));
        let named = self.named(said, keys);
        let Some(key) = debtor.map(|key| key.id).or(named).or(largest.map(|key| key.id)) else {
            return Some(Statement::NO_DEBT);
        };
        let zones = self.zones_of(key)?;
        let mut margin = zones.calm(self.share, self.sums_of(key, keys));
        if zones.needs_witness() {
            // One site's floor is enough, so a higher one would only break more often.
            margin = margin.min(2.0 * (-zones.calm(1.0, &self.zeros)).ceil());
        }
        let stated = match *said {
            Statement::Lends { key: lent, floor } if lent == key => Some(floor),
            _ => None,
        };
        Some(Statement::Lends { key, floor: next_floor(mode, stated, margin)? })
    }

    fn fire(&self, mode: Mode, said: &Statement, keys: &[BucketMember]) -> Option<Statement> {
        let key = match keys {
            [] => self.named(said, keys)?,
            [only] => only.id,
            _ => return None,
        };
        let sums = self.sums_of(key, keys);
        let (margin, count) = (self.zones_of(key)?.firing(0.0, sums), self.records(sums));
        let (stated, least) = match *said {
            Statement::Fires { key: fired, floor, records } if fired == key => (Some(floor), Some(records)),
            _ => (None, None),
        };
        let fresh = count - count.div_ceil(3);
        let records =
            least.filter(|&least| least <= count && fresh <= least.saturating_mul(2).saturating_add(4));
        Some(Statement::Fires {
            key,
            floor: next_floor(mode, stated, margin)?,
            records: records.unwrap_or(fresh),
        })
    }

    /// A key that has left keeps a row of zeros while it is alone in its bucket, since it is likely to come back.
    fn push(&self, said: &Statement, keys: &[BucketMember]) -> Rows {
        match said {
            Statement::Pushes(_) if keys.is_empty() => {
                self.named(said, keys).map(|key| (key, &self.zeros)).into_iter().collect()
            }
            _ => keys.iter().map(|key| (key.id, key.sums.as_slice())).collect(),
        }
    }

    /// The one key that a statement names, unless the bucket has only others, or silent keys matter and it is forgotten.
    fn named(&self, said: &Statement, keys: &[BucketMember]) -> Option<KeyId> {
        let key = match said {
            Statement::Owes { key, .. } => (*key)?,
            Statement::Lends { key, .. } | Statement::Fires { key, .. } => *key,
            Statement::Pushes(rows) => {
                let mut ids = rows.ids(self.dims());
                ids.next().filter(|_| ids.len() == 0)?
            }
        };
        (keys.iter().any(|it| it.id == key) || (keys.is_empty() && !self.remembers)).then_some(key)
    }

    fn sums_of<'a>(&'a self, id: KeyId, keys: &'a [BucketMember]) -> &'a [i128] {
        keys.iter().find(|key| key.id == id).map_or(&self.zeros, |key| &key.sums)
    }
}

/// The floor that was stated, unless it is broken or loose.
#[expect(clippy::cast_possible_truncation, reason = "it is whole, and saturates")]
fn next_floor(mode: Mode, stated: Option<i64>, margin: f64) -> Option<i64> {
    let fresh = mode.floor_under(margin)?;
    let gap = mode.gap_under(margin);
    let serves = |&floor: &i64| {
        floor <= margin.floor() as i64
            && (fresh as f64 - floor as f64)
                <= gap + if mode == mode.widened() && margin.abs() > STEADY_UNITS { 1.0 } else { 0.0 }
    };
    Some(stated.filter(serves).unwrap_or(fresh))
}

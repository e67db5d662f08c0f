//! What a site has stated of each bucket.
//!
//! After [`SiteBook::check`], every statement is true of the table, apart from the keys that are [left out](Book::left_out).
//! A check costs by the keys whose sums have changed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::choice::Chooser;
use super::credit::{self, Rank};
use super::ids::{Indexed, KeyIds};
use super::screen::{Screened, screen};
use super::spared::Spared;
use crate::message::ledger::{Bucket, Hashing, KeyId, MOST_INHERITED, Mode, Statement};
use crate::{GroupSums, KeySet, Tick};

/// It is a storm if at least this many healthy keys go across at one check, and at least one in this many of all keys.
const STORM_KEYS: usize = 200;
const STORM_ONE_IN: usize = 16;

/// A bucket with no key keeps its mode for once or twice this long. The leader must ask again if it still needs it.
const DIRECTED_TICKS: u64 = 36_000;

/// The same for a row of zeros that nobody has asked for.
const UNASKED_TICKS: u64 = 1_200;

/// Floors have no gap for once or twice this long. By then, most keys that were near their limit no longer are.
const CLOSE_TICKS: u64 = 9_000;

/// Nothing that is sent depends on its order.
type ByBucket<T> = hashbrown::HashMap<Bucket, T, FixedState>;

#[derive(Clone, Debug)]
pub(super) struct SiteBook {
    pub chooser: Chooser,
    /// How many statements it may make unasked.
    pub credit: usize,
    hashing: Hashing,
    /// The table that was last checked.
    table: Arc<GroupSums>,
    records: u128,
    spared: Spared,
    /// The buckets that have a mode or a statement other than the default.
    held: ByBucket<Held>,
    /// How many of those have no mode, and how many push records.
    unasked: usize,
    pushing: usize,
    /// The buckets that have the default for want of credit, with the hashes of the keys that it is not true of.
    left_out: ByBucket<(Rank, SmallVec<[u32; 2]>)>,
    /// The same hashes, or `None` if they may have changed.
    unwatched: Option<KeySet>,
    /// Buckets to check whether or not their sums have changed.
    doubtful: Vec<Bucket>,
    /// When to see whether a bucket is to be retired.
    reviews: BinaryHeap<Reverse<(Tick, Bucket)>>,
    /// The buckets whose statements have not been sent.
    changed: Vec<Bucket>,
}

#[derive(Clone, Debug)]
struct Held {
    mode: Mode,
    /// When its floors get the usual gap.
    widens: Tick,
    said: Statement,
    rank: Rank,
    pushes_records: bool,
    /// If it has no key, when it returns to the default.
    retires: Option<Tick>,
    has_review: bool,
}

impl Held {
    fn mode_at(&self, tick: Tick) -> Mode {
        if tick < self.widens { self.mode } else { self.mode.widened() }
    }
}

impl SiteBook {
    pub fn new(chooser: Chooser, hashing: Hashing) -> Self {
        Self {
            chooser,
            credit: 0,
            hashing,
            table: Arc::default(),
            records: 0,
            spared: Spared::default(),
            held: ByBucket::default(),
            unasked: 0,
            pushing: 0,
            left_out: ByBucket::default(),
            unwatched: None,
            doubtful: Vec::new(),
            reviews: BinaryHeap::new(),
            changed: Vec::new(),
        }
    }

    /// The book for a new stream. It keeps the modes, so that its first update proves about as much as the last did.
    /// With it comes whether it also has just the statements that the last stream has carried.
    pub fn reopen(mut self, mut chooser: Chooser, hashing: Hashing) -> (Self, bool) {
        if hashing != self.hashing || self.held.len() - self.unasked > MOST_INHERITED {
            return (Self::new(chooser, hashing), false);
        }
        let are_true = chooser.succeed(&self.chooser);
        if !are_true {
            (self.table, self.records) = (Arc::default(), 0);
            self.held.values_mut().for_each(|held| held.said = chooser.default());
            self.doubtful.extend(self.held.keys().chain(self.left_out.keys()));
        }
        let are_sent = self.changed.is_empty();
        (Self { chooser, ..self }, are_true && are_sent)
    }

    /// The stream's reader holds no statement.
    pub fn restate_all(&mut self) {
        let default = self.chooser.default();
        self.changed =
            self.held.iter().filter(|(_, it)| it.said != default).map(|(bucket, _)| *bucket).collect();
    }

    /// About how many statements it has yet to send.
    pub fn unsent(&self) -> usize {
        self.changed.len()
    }

    /// About how many statements it has made.
    pub fn statements(&self) -> usize {
        self.held.len()
    }

    /// That of all its statements.
    pub fn digest(&self, pushes_all: bool) -> u64 {
        self.held
            .iter()
            .map(|(bucket, held)| held.said.digest(*bucket, pushes_all))
            .fold(0, u64::wrapping_add)
    }

    /// Takes on the keys that the next table to be checked has spared.
    pub fn spare(&mut self, spared: Spared) {
        if spared.is_crowded && !self.spared.is_crowded {
            let keyless = self.held.iter().filter(|(_, held)| held.retires.is_some());
            self.doubtful.extend(keyless.map(|(bucket, _)| *bucket));
        }
        if spared.ids != self.spared.ids {
            self.doubtful
                .extend(self.spared.ids.iter().chain(&spared.ids).map(|id| self.hashing.bucket(*id)));
        }
        self.spared = spared;
    }

    /// Makes every statement true of a table.
    ///
    /// With `is_urgent` it pushes the keys of a storm unasked, and says whether there was one. If the storm is at every
    /// site, the leader then has a cut of them at once. Among many sites each round trip would wait for a lost packet.
    pub fn check(&mut self, table: &Arc<GroupSums>, ids: &mut KeyIds, tick: Tick, is_urgent: bool) -> bool {
        let earlier = std::mem::replace(&mut self.table, Arc::clone(table));
        let indexed = ids.index(table);
        let mut suspects = std::mem::take(&mut self.doubtful);
        let is_special = |slot| indexed.id_at(slot).is_none_or(|id| self.is_special(id, table, slot));
        let Screened { kept, notable, more_records } = screen(&self.chooser, table, &earlier, is_special);
        self.records = self.records.wrapping_add_signed(more_records);
        let mut fallen = Vec::new();
        for slot in notable {
            if let Some(sums) = earlier.row(slot) {
                self.records -= u128::from(self.chooser.records(&sums));
                if !kept.contains(slot)
                    && let Some(key) = earlier.key(slot)
                {
                    let bucket = self.hashing.bucket(self.hashing.id(key.as_bytes()));
                    suspects.extend(self.knows(bucket).then_some(bucket));
                }
            }
            if let Some((sums, id)) = table.row(slot).zip(indexed.id_at(slot)) {
                self.records += u128::from(self.chooser.records(&sums));
                let bucket = self.hashing.bucket(id);
                if !self.chooser.needs_no_word(id, &sums) || self.knows(bucket) {
                    suspects.push(bucket);
                    let before = || earlier.row(slot).filter(|_| is_urgent && kept.contains(slot));
                    fallen.extend(self.chooser.has_fallen(id, &sums, before).then_some(bucket));
                }
            }
        }
        let is_storm = fallen.len() >= STORM_KEYS.max(table.len() / STORM_ONE_IN)
            && self.held.len() + fallen.len() <= self.credit;
        for bucket in fallen.into_iter().filter(|_| is_storm) {
            self.set_mode(bucket, Mode::Push, tick);
        }
        suspects.into_iter().for_each(|bucket| self.restate(bucket, indexed, tick, false));
        self.retire(tick);
        if !self.left_out.is_empty() || self.unasked > self.credit {
            self.share_credit(indexed, tick);
        }
        is_storm
    }

    /// These keys have other limits now.
    pub fn doubt(&mut self, keys: Vec<KeyId>) {
        self.doubtful.extend(keys.into_iter().map(|id| self.hashing.bucket(id)));
    }

    /// Follows directives, as of the last check. Each bucket is then among the [changes](Self::take_changes).
    pub fn direct(&mut self, directives: &[(Bucket, Mode)], ids: &mut KeyIds, tick: Tick) {
        let table = Arc::clone(&self.table);
        if !self.doubtful.is_empty() {
            self.check(&table, ids, tick, false);
        }
        let indexed = ids.index(&table);
        for &(bucket, mode) in directives {
            self.set_mode(bucket, mode, tick);
            self.restate(bucket, indexed, tick, true);
            self.changed.push(bucket);
        }
    }

    /// The statements that have not been sent, in order.
    pub fn take_changes(&mut self) -> Vec<(Bucket, Statement)> {
        let mut changed = std::mem::take(&mut self.changed);
        changed.sort_unstable();
        changed.dedup();
        let said =
            |bucket| self.held.get(&bucket).map_or_else(|| self.chooser.default(), |it| it.said.clone());
        changed.into_iter().map(|bucket| (bucket, said(bucket))).collect()
    }

    /// The keys that its statements are not true of, if there are any.
    pub fn left_out(&mut self) -> Option<&KeySet> {
        let all = &self.left_out;
        let hashes = || match all.len() > KeySet::MAX_KEYS {
            true => KeySet::ALL,
            false => KeySet::of(all.values().flat_map(|(_, hashes)| hashes).copied()),
        };
        (!all.is_empty()).then(|| &*self.unwatched.get_or_insert_with(hashes))
    }

    /// How many keys the table has.
    pub fn keys(&self) -> usize {
        self.table.len()
    }

    /// How many records the table has.
    pub fn records(&self) -> u128 {
        self.records
    }

    /// Whether it pushes a key that has records, and so is likely to have news at the next tick.
    pub fn pushes_records(&self) -> bool {
        self.pushing > 0
    }

    /// Whether a key must be looked at although its sums are clearly calm by the rule's limit.
    #[inline]
    fn is_special(&self, id: KeyId, table: &GroupSums, slot: usize) -> bool {
        let is_special = self.knows(self.hashing.bucket(id)) || self.chooser.limits.own.get(id).is_some();
        debug_assert!(
            is_special || table.row(slot).is_some_and(|sums| self.chooser.needs_no_word(id, &sums))
        );
        is_special
    }

    #[inline]
    fn knows(&self, bucket: Bucket) -> bool {
        self.held.contains_key(&bucket) || self.left_out.contains_key(&bucket)
    }

    fn set_mode(&mut self, bucket: Bucket, mode: Mode, tick: Tick) {
        let held = self.hold(bucket);
        let earlier = std::mem::replace(&mut held.mode, mode);
        (held.retires, held.widens) = (None, spread_after(bucket, tick, CLOSE_TICKS));
        self.unasked = self.unasked + usize::from(mode == Mode::Owe) - usize::from(earlier == Mode::Owe);
    }

    fn hold(&mut self, bucket: Bucket) -> &mut Held {
        self.held.entry(bucket).or_insert_with(|| {
            self.unasked += 1;
            let (mode, said, rank) = (Mode::Owe, self.chooser.default(), Rank::default());
            Held {
                mode,
                widens: Tick(0),
                said,
                rank,
                pushes_records: false,
                retires: None,
                has_review: false,
            }
        })
    }

    /// Returns a bucket to the default.
    fn release(&mut self, bucket: Bucket) {
        if let Some(held) = self.held.remove(&bucket) {
            self.unasked -= usize::from(held.mode == Mode::Owe);
            self.pushing -= usize::from(held.pushes_records);
            self.changed.extend((held.said != self.chooser.default()).then_some(bucket));
        }
    }

    /// Makes one bucket's statement true. One that is not held is left out, unless there is credit or it `has_credit`.
    fn restate(&mut self, bucket: Bucket, indexed: Indexed, tick: Tick, has_credit: bool) {
        let (slots, default) = (indexed.slots(bucket), self.chooser.default());
        let keys = self.spared.join(indexed.members(&slots), bucket, self.hashing);
        let (mode, said) =
            self.held.get(&bucket).map_or((Mode::Owe, &default), |it| (it.mode_at(tick), &it.said));
        // Nobody has asked for the row of zeros that a key leaves behind, so there must be credit to spare for it.
        let keeps_zeros = !self.spared.is_crowded && self.held.len() <= self.credit;
        let said = if !keeps_zeros && said.mode() == Mode::Push && keys.is_empty() { &default } else { said };
        let statement = self.chooser.choose(mode, said, &keys);
        let is_short = !self.left_out.is_empty() || self.unasked >= self.credit;
        let was_left_out = is_short.then(|| self.left_out.remove(&bucket)).flatten();
        if was_left_out.is_some() {
            self.unwatched = None;
        }
        if mode == Mode::Owe && statement == default {
            return self.release(bucket);
        }
        let records = keys.iter().map(|key| self.chooser.records(&key.sums));
        let mut rank =
            Rank::of(records.zip(slots.iter().map(|(_, slot)| indexed.table.seniority(Some(*slot)))));
        if self.chooser.remembers {
            rank = rank.after(self.held.get(&bucket).map(|it| it.rank).or(was_left_out.map(|it| it.0)));
        }
        if is_short && !has_credit && !self.held.contains_key(&bucket) {
            let keys = slots.iter().filter_map(|&(id, slot)| Some((id, indexed.table.at(slot)?)));
            let wronged = keys.filter(|(id, (_, sums))| !self.chooser.needs_no_word(*id, sums));
            let hashes = wronged.map(|(_, (key, _))| KeySet::hash(key.as_bytes())).collect();
            self.left_out.insert(bucket, (rank, hashes));
            self.unwatched = None;
            return;
        }
        let pushes_records =
            statement.mode() == Mode::Push && keys.iter().any(|key| key.sums.iter().any(|sum| *sum != 0));
        let held = self.hold(bucket);
        let (was_pushing, is_news) = (held.pushes_records, held.said != statement);
        (held.said, held.rank, held.pushes_records) = (statement, rank, pushes_records);
        held.retires =
            keys.is_empty().then(|| held.retires.unwrap_or_else(|| retirement(bucket, mode, tick)));
        if let Some(retires) = held.retires.filter(|_| !held.has_review) {
            held.has_review = true;
            self.reviews.push(Reverse((retires, bucket)));
        }
        self.pushing = self.pushing + usize::from(pushes_records) - usize::from(was_pushing);
        self.changed.extend(is_news.then_some(bucket));
    }

    fn retire(&mut self, now: Tick) {
        while let Some(&Reverse((_, bucket))) = self.reviews.peek().filter(|Reverse((due, _))| *due <= now) {
            self.reviews.pop();
            let Some(held) = self.held.get_mut(&bucket) else { continue };
            match held.retires {
                None => held.has_review = false,
                Some(later) if later > now => self.reviews.push(Reverse((later, bucket))),
                Some(_) => self.release(bucket),
            }
        }
    }

    /// Gives the credit to the best claims, whether or not they have had it.
    fn share_credit(&mut self, indexed: Indexed, tick: Tick) {
        let unasked = self.held.iter().filter(|(_, held)| held.mode == Mode::Owe);
        let mut claims = Vec::from_iter(unasked.map(|(bucket, held)| (*bucket, held.rank)));
        claims.extend(self.left_out.iter().map(|(bucket, (rank, _))| (*bucket, *rank)));
        let granted = credit::share_out(&mut claims, self.credit);
        for &(bucket, _) in &claims[..granted] {
            if self.left_out.contains_key(&bucket) {
                self.restate(bucket, indexed, tick, true);
            }
        }
        for &(bucket, _) in &claims[granted..] {
            if self.held.contains_key(&bucket) {
                self.release(bucket);
                self.restate(bucket, indexed, tick, false);
            }
        }
    }
}

/// When a bucket that has no key from `now` on returns to the default.
fn retirement(bucket: Bucket, mode: Mode, now: Tick) -> Tick {
    spread_after(bucket, now, if mode == Mode::Owe { UNASKED_TICKS } else { DIRECTED_TICKS })
}

/// Once or twice so many ticks from now. Buckets are spread out in time, and all sites pick the same ticks for one, so
/// that the leader asks them again together.
fn spread_after(bucket: Bucket, now: Tick, ticks: u64) -> Tick {
    now + ticks + (u64::from(bucket) % ticks + ticks - now.0 % ticks) % ticks
}

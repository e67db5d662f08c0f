//! One key's hashes, and when each is in the window.
//!
//! A set answers for past ticks too, so a hash that has left stays for a while. Only its smallest hashes can matter, so a
//! flood takes room by the logarithm of its size.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use safezone_protocol::Tick;
use safezone_rules::distinct::{self, Bound, KEPT};

const TICK_BITS: u32 = 40;

/// No tick in an entry is later.
const NEVER: u64 = (1 << TICK_BITS) - 1;

/// With no more entries than this, those that are not in order wait for the next count.
const FEW: usize = 32;

/// A hash, the first tick whose window lacks it, and the first sealed tick at which it was among the smallest. They sort
/// in that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry(u128);

#[expect(clippy::cast_possible_truncation, reason = "each part fits")]
impl Entry {
    fn new(hash: u64, until: u64, shown: u64) -> Self {
        let [hash, until, shown] = [hash, until.min(NEVER), shown.min(NEVER)].map(u128::from);
        Self(hash << (2 * TICK_BITS) | until << TICK_BITS | shown)
    }

    fn hash(self) -> u64 {
        (self.0 >> (2 * TICK_BITS)) as u64
    }

    fn until(self) -> u64 {
        (self.0 >> TICK_BITS) as u64 & NEVER
    }

    fn shown(self) -> u64 {
        self.0 as u64 & NEVER
    }
}

/// The sealed ticks that may still be read.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Readable {
    pub first: Tick,
    pub last: Tick,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Set {
    /// A hash that has left and come back has two.
    entries: Vec<Entry>,
    /// So many of the first are in order.
    sorted: usize,
    /// How many were in the window when it was last thinned out.
    thinned: usize,
    /// The first tick whose window holds none of the records that it had no room for.
    pub whole_from: Tick,
}

impl Set {
    /// Adds a hash that is in the window from `now` until a later tick.
    #[inline]
    pub fn add(&mut self, hash: u64, until: Tick, now: Tick, readable: Readable) {
        if self.entries.len() == self.entries.capacity() {
            if self.entries.len() > FEW.max(2 * self.sorted) {
                self.tidy(now, readable);
            }
            self.entries.reserve_exact(self.entries.len() / 2 + 1);
        }
        self.entries.push(Entry::new(hash, until.0, NEVER));
    }

    /// What it counts as at a tick that is being sealed, and the first tick at which that or its memory can change by itself.
    /// There is none if nothing is left to read.
    pub fn count(&mut self, tick: Tick, readable: Readable, kept_ticks: u64) -> (u64, Option<Tick>) {
        self.tidy(tick, readable);
        let (mut count, mut last, mut changes) = (0, 0, NEVER);
        for entry in self.entries.iter_mut().filter(|entry| entry.until() > tick.0).take(KEPT) {
            *entry = Entry::new(entry.hash(), entry.until(), entry.shown().min(tick.0));
            (count, last, changes) = (count + 1, entry.hash(), changes.min(entry.until()));
        }
        let ends = || self.entries.iter().map(|entry| entry.until() + kept_ticks).max();
        let due = if count > 0 { Some(changes) } else { ends() };
        let due = due.map(Tick).or(Some(self.whole_from).filter(|from| *from > tick));
        (if count < KEPT { count as u64 } else { distinct::estimate(last) }, due)
    }

    /// Its smallest hashes below a bound at a tick that was sealed, in order.
    pub fn at(&self, tick: Tick, bound: Bound) -> impl Iterator<Item = u64> {
        let below = self.entries[..self.sorted].iter().take_while(move |entry| entry.hash() < bound.0);
        below
            .filter(move |entry| (entry.shown()..entry.until()).contains(&tick.0))
            .take(KEPT)
            .map(|it| it.hash())
    }

    /// Each hash that can matter from `tick` on, and the first tick whose window lacks it. One may come twice.
    pub fn remaining(&self, tick: Tick) -> impl Iterator<Item = (u64, Tick)> {
        self.entries
            .iter()
            .filter(move |entry| entry.until() > tick.0)
            .map(|it| (it.hash(), Tick(it.until())))
    }

    pub fn bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>()
    }

    /// Puts the entries in order, joins those of one stay, and drops those that no tick from `now` on needs, nor a readable one.
    pub fn tidy(&mut self, now: Tick, readable: Readable) {
        if self.sorted < self.entries.len() {
            // This merges with the part that is in order.
            self.entries.sort();
            self.entries.dedup_by(|later, first| {
                let goes_on = later.hash() == first.hash() && first.until() > readable.last.0;
                if goes_on {
                    *first = Entry::new(first.hash(), later.until(), first.shown().min(later.shown()));
                }
                goes_on
            });
        }
        let mut present = 0;
        self.entries.retain(|entry| {
            present += usize::from(entry.until() > now.0);
            entry.until() > now.0 || (entry.shown() <= readable.last.0 && entry.until() > readable.first.0)
        });
        self.thinned = self.thinned.min(present);
        if present > 2 * self.thinned.max(KEPT) {
            self.thin_out(now, readable.last);
        }
        self.sorted = self.entries.len();
        if self.entries.capacity() > 2 * self.sorted + FEW {
            self.entries.shrink_to(self.sorted + self.sorted / 2);
        }
    }

    /// A hash can never again be among the smallest if enough smaller ones stay at least as long. It leaves at once.
    fn thin_out(&mut self, now: Tick, last_read: Tick) {
        let mut longest = BinaryHeap::with_capacity(KEPT);
        self.thinned = 0;
        self.entries.retain_mut(|entry| {
            let until = entry.until();
            if until <= now.0 {
                return true;
            }
            if longest.len() == KEPT && longest.peek().is_some_and(|Reverse(least)| *least >= until) {
                *entry = Entry::new(entry.hash(), last_read.0 + 1, entry.shown());
                return entry.shown() <= last_read.0;
            }
            if longest.len() == KEPT {
                longest.pop();
            }
            longest.push(Reverse(until));
            self.thinned += 1;
            true
        });
    }
}

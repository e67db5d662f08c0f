//! A site's half: it has its rows, and remembers which of them it has spoken of.

use fixedbitset::FixedBitSet;
use safezone_rules::{GroupKey, distinct};
use safezone_zones::Condition;

use crate::message::{Pick, Rest, Search, size_of};
use crate::score::{Best, Promise, Scorer, in_turn};
use crate::{HashReply, HashRequest, MAX_MESSAGE_BYTES, Reply, Request, Summary};

/// Room for the rest of a message.
const ENVELOPE_BYTES: usize = 512;

/// No row takes less.
const LEAST_ROW_BYTES: usize = 4;

/// One site's sums for each key. A row is known by its slot.
pub trait Rows {
    /// Every slot is below this.
    fn slots(&self) -> usize;

    /// Visits each row, in the order of the slots.
    fn each(&self, visit: &mut dyn FnMut(usize, &[i128]));

    /// The key and the sums of a row.
    fn entry(&self, slot: usize) -> (GroupKey, Vec<i128>);

    /// The slot of a key's row, if it has one.
    fn slot_of(&self, key: &GroupKey) -> Option<usize>;

    /// The smallest hashes behind a row's distinct count that are below a bound, in order. `None` if it has them no longer.
    fn hashes(&self, _slot: usize, _bound: distinct::Bound) -> Option<Vec<u64>> {
        None
    }
}

/// Answers the requests of one inquiry.
pub struct Witness {
    rows: Box<dyn Rows>,
    condition: Condition,
    total: Vec<i128>,
    /// The rows that it has yet to speak of.
    left: FixedBitSet,
}

impl Witness {
    /// The summary says nothing yet of where the rows are from.
    pub fn new(rows: Box<dyn Rows>, condition: Condition, keeps_empty_rows: bool) -> (Self, Summary) {
        let (mut total, mut left) = (vec![0i128; condition.dims()], FixedBitSet::with_capacity(rows.slots()));
        rows.each(&mut |slot, sums| {
            total.iter_mut().zip(sums).for_each(|(sum, more)| *sum = sum.wrapping_add(*more));
            left.set(slot, keeps_empty_rows || sums.iter().any(|sum| *sum != 0));
        });
        let summary =
            Summary { total: total.clone(), rows: left.count_ones(..) as u64, ..Summary::default() };
        (Self { rows, condition, total, left }, summary)
    }

    /// `None` if the request is not one for this statistic.
    pub fn answer(&mut self, request: &Request) -> Option<Reply> {
        let most = MAX_MESSAGE_BYTES.saturating_sub(ENVELOPE_BYTES + size_of(&self.total));
        let (mut used, mut reply) = (0, Reply::default());
        let mut fits = |bytes: usize| {
            let room = if used == 0 { most } else { request.max_bytes.min(most) };
            used += bytes;
            used <= room
        };
        for key in &request.keys {
            let slot = self.rows.slot_of(key).filter(|slot| self.left[*slot]);
            let sums = slot.map(|slot| self.rows.entry(slot).1).unwrap_or_default();
            if !fits(size_of(&sums)) {
                break;
            }
            slot.into_iter().for_each(|slot| self.left.remove(slot));
            reply.asked.push(sums);
        }
        if let Some(search) = &request.search {
            self.search(search, &mut reply, fits)?;
        }
        Some(Reply { left: self.left.count_ones(..) as u64, ..reply })
    }

    /// `None` if it has no hashes for its rows.
    pub fn hashes(&self, request: &HashRequest) -> Option<HashReply> {
        request.answer(&*self.rows)
    }

    fn search(
        &mut self,
        search: &Search,
        reply: &mut Reply,
        mut fits: impl FnMut(usize) -> bool,
    ) -> Option<()> {
        let (pick, count) = if self.takes_at_most(search.whole_bytes) {
            (Pick::Any, usize::MAX)
        } else {
            (search.pick, search.count)
        };
        let count = count.min(MAX_MESSAGE_BYTES / LEAST_ROW_BYTES);
        let bound = |(score, floor): &(crate::score::Score, f64)| {
            Some(Bound {
                scorer: score.scorer(&self.condition)?,
                floor: *floor,
                best: Best::new(count + 1),
                above: 0,
            })
        };
        let mut bounds: Vec<_> = search.bounds.iter().map(bound).collect::<Option<_>>()?;
        let promise = Promise::new(&self.condition, &self.total);
        let mut promising = [Best::new(count), Best::new(count)];
        self.rows.each(&mut |slot, sums| {
            if self.left[slot] {
                bounds.iter_mut().for_each(|bound| bound.take(slot, sums));
                if let Pick::Promising(least_records) = pick {
                    promising[0].offer((promise.pull(sums), 0.0), slot);
                    promise
                        .own(sums, least_records)
                        .into_iter()
                        .for_each(|own| promising[1].offer(own, slot));
                }
            }
        });
        let ranked = Vec::from_iter(
            bounds.iter_mut().map(|it| std::mem::replace(&mut it.best, Best::new(0)).into_sorted()),
        );
        let picks = match pick {
            Pick::Above(nth) => ranked
                .get(nth)?
                .iter()
                .take_while(|(score, _)| *score > bounds[nth].floor)
                .map(|it| it.1)
                .collect(),
            Pick::Promising(_) => in_turn(promising),
            Pick::Any => Vec::from_iter(self.left.ones().take(count)),
        };
        for slot in picks.into_iter().take(count) {
            let entry = self.rows.entry(slot);
            if !fits(size_of(&entry)) {
                break;
            }
            bounds.iter_mut().for_each(|it| it.above -= u64::from(it.scorer.of(&entry.1) > it.floor));
            self.left.remove(slot);
            reply.picked.push(entry);
        }
        // Each ranking has one row more than can be picked, so it has the best of those that are left.
        let rest = |(ranked, bound): (&Vec<(f64, usize)>, &Bound)| {
            Some(Rest { highest: ranked.iter().find(|(_, slot)| self.left[*slot])?.0, above: bound.above })
        };
        reply.rests = ranked.iter().zip(&bounds).filter_map(rest).collect();
        Some(())
    }

    /// Whether the rows that are left do.
    fn takes_at_most(&self, bytes: usize) -> bool {
        self.left.count_ones(..) <= bytes / LEAST_ROW_BYTES
            && self.left.ones().map(|slot| size_of(&self.rows.entry(slot))).sum::<usize>() <= bytes
    }
}

/// The rows by one score.
struct Bound {
    scorer: Scorer,
    floor: f64,
    best: Best,
    above: u64,
}

impl Bound {
    #[inline]
    fn take(&mut self, slot: usize, sums: &[i128]) {
        let score = self.scorer.of(sums);
        self.above += u64::from(score > self.floor);
        self.best.offer((score, 0.0), slot);
    }
}

//! When each slot's group is in a table.

use fixedbitset::{Block as Bits, FixedBitSet};
use safezone_protocol::{PagedIntegers, Tick};
use serde::Deserialize;

const BLOCK_SLOTS: usize = Bits::BITS as usize;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(in crate::window::keyed) struct Stay {
    /// Before this, the window may hold records of the group that were dropped for want of a slot.
    pub from: Tick,
    /// By this tick the group's last record has left the window, and is no longer remembered.
    pub until: Tick,
}

/// A [`Stay`] for each slot.
#[derive(Clone, Debug, Default)]
pub(super) struct Stays {
    from: PagedIntegers,
    /// No stay begins later.
    latest_from: Tick,
    until: Vec<Tick>,
    /// For each slot, the tick of the record that began its stay.
    arrivals: PagedIntegers,
    blocks: Vec<Block>,
}

/// What some consecutive slots were like when they were last looked at.
#[derive(Clone, Copy, Debug, Default)]
struct Block {
    /// No stay among them begins or ends before this tick, so until then the rest holds.
    holds_until: Tick,
    /// Those whose stay has not ended.
    remembered: Bits,
    /// Those whose stay has also begun.
    present: Bits,
}

impl Stays {
    /// Every slot is below this.
    pub fn end(&self) -> usize {
        self.until.len()
    }

    pub fn get(&self, slot: usize) -> Stay {
        Stay { from: self.from.tick(slot), until: self.until[slot] }
    }

    pub fn until(&self, slot: usize) -> Tick {
        self.until[slot]
    }

    /// The same for every slot.
    pub fn untils(&self) -> &[Tick] {
        &self.until
    }

    pub fn is_like(&self, other: &Self) -> bool {
        (&self.until, &self.from, &self.arrivals) == (&other.until, &other.from, &other.arrivals)
    }

    pub fn arrival(&self, slot: usize) -> Tick {
        self.arrivals.tick(slot)
    }

    pub fn arrivals(&self) -> PagedIntegers {
        self.arrivals.clone()
    }

    /// Begins the stay of a slot's new group.
    pub fn begin(&mut self, slot: usize, stay: Stay, arrival: Tick) {
        if slot >= self.end() {
            self.until.resize(slot + 1, Tick(0));
            self.blocks.resize(slot / BLOCK_SLOTS + 1, Block::default());
        }
        self.from.set(slot, stay.from.0);
        self.latest_from = self.latest_from.max(stay.from);
        self.arrivals.set(slot, arrival.0);
        self.set_until(slot, stay.until);
    }

    pub fn set_until(&mut self, slot: usize, until: Tick) {
        self.until[slot] = until;
        self.blocks[slot / BLOCK_SLOTS].holds_until = Tick(0);
    }

    /// Keeps a group out of sight at least until this tick.
    pub fn hide_until(&mut self, slot: usize, from: Tick) {
        if from > self.from.tick(slot) {
            self.from.set(slot, from.0);
            self.latest_from = self.latest_from.max(from);
            self.blocks[slot / BLOCK_SLOTS].holds_until = Tick(0);
        }
    }

    /// Notes that a group came no later than this.
    pub fn backdate(&mut self, slot: usize, arrival: Tick) {
        self.arrivals.set(slot, arrival.min(self.arrival(slot)).0);
    }

    /// A record that came at `tick` keeps a group in the table at least until then. One that had left is new again.
    #[inline]
    pub fn note_record(&mut self, slot: usize, tick: Tick, until: Tick) {
        let before = self.until[slot];
        self.until[slot] = before.max(until);
        if before <= tick {
            self.set_until(slot, until);
            if before < tick {
                self.arrivals.set(slot, tick.0);
            }
        }
    }

    /// Gives back the memory of the slots from this one on, whose stays have ended.
    pub fn truncate(&mut self, end: usize) {
        self.until.truncate(end);
        self.until.shrink_to(2 * end);
        self.blocks.truncate(end / BLOCK_SLOTS);
        self.blocks.resize(end.div_ceil(BLOCK_SLOTS), Block::default());
        [&mut self.from, &mut self.arrivals].into_iter().for_each(|ticks| ticks.truncate(end));
    }

    /// How many stays have not ended at `tick`.
    pub fn remembered_at(&mut self, tick: Tick) -> usize {
        self.blocks_at(tick).map(|block| block.remembered.count_ones() as usize).sum()
    }

    /// The slots whose stays hold `tick`.
    pub fn present_at(&mut self, tick: Tick) -> FixedBitSet {
        FixedBitSet::with_capacity_and_blocks(self.end(), self.blocks_at(tick).map(|block| block.present))
    }

    /// Ticks must not go back from one call to the next.
    fn blocks_at(&mut self, tick: Tick) -> impl Iterator<Item = &Block> {
        let blocks = self.blocks.iter_mut().zip(self.until.chunks(BLOCK_SLOTS)).enumerate();
        for (number, (block, untils)) in blocks.filter(|(_, (block, _))| block.holds_until <= tick) {
            *block = Block { holds_until: Tick(u64::MAX), ..Block::default() };
            // Which stays have ended cannot be predicted, so they are found without a branch.
            for (place, &until) in untils.iter().enumerate() {
                block.remembered |= Bits::from(tick < until) << place;
                block.holds_until = block.holds_until.min(if tick < until { until } else { Tick(u64::MAX) });
            }
            block.present = block.remembered;
            for place in 0..if tick < self.latest_from { untils.len() } else { 0 } {
                let from = self.from.tick(number * BLOCK_SLOTS + place);
                if tick < from {
                    block.present &= !(1 << place);
                    block.holds_until = block.holds_until.min(from);
                }
            }
        }
        self.blocks.iter()
    }
}

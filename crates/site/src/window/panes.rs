//! A queue of panes, packed: a sum over one tick is mostly one or two bytes, not sixteen.

use std::collections::VecDeque;

use safezone_protocol::Tick;

use crate::varint;

/// Panes are held in chunks so that memory is returned as they leave, and never doubles to grow.
const MIN_CHUNK_BYTES: usize = 4096;
const MIN_PANES_PER_CHUNK: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Panes {
    chunks: VecDeque<Chunk>,
    /// How many chunks have left the front of the queue.
    released: u64,
    scratch: Vec<u8>,
    /// The tick of the newest pane that it has ever had.
    newest: Option<Tick>,
}

/// Whole panes, in the order of their ticks. Each is its tick and position, less the chunk's, and then its sums as a string of bytes.
#[derive(Clone, Debug)]
struct Chunk {
    base: Head,
    bytes: Vec<u8>,
}

/// The tick that a pane ends with, and the position of the first batch that is in it or in any later pane.
#[derive(Clone, Copy, Debug)]
pub(super) struct Head {
    pub tick: Tick,
    pub position: u64,
}

/// The place of a pane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cursor {
    chunk: u64,
    offset: usize,
}

impl Panes {
    /// Whether a pane of this tick would come after all that it has had.
    pub fn ends_before(&self, tick: Tick) -> bool {
        self.newest < Some(tick)
    }

    /// Appends a pane, and says where it lies.
    pub fn push(&mut self, head: Head, sums: &[i128]) -> Cursor {
        const MAX_HEAD_BYTES: usize = 24;
        self.pack(sums);
        let needed = self.scratch.len() + MAX_HEAD_BYTES;
        if self.chunks.back().is_none_or(|chunk| chunk.bytes.capacity() - chunk.bytes.len() < needed) {
            let bytes = Vec::with_capacity(MIN_CHUNK_BYTES.max(needed * MIN_PANES_PER_CHUNK));
            self.chunks.push_back(Chunk { base: head, bytes });
        }
        let last = self.chunks.len() - 1;
        let chunk = &mut self.chunks[last];
        let cursor = Cursor { chunk: self.released + last as u64, offset: chunk.bytes.len() };
        put(&mut chunk.bytes, chunk.base, head, &self.scratch);
        self.newest = self.newest.max(Some(head.tick));
        cursor
    }

    /// Adds the sums of new batches to the pane of `head.tick`, which is begun if there is none. `head.position` counts only
    /// if no later pane is here. Every cursor must be [found](Self::find) again afterwards.
    pub fn insert(&mut self, head: Head, sums: &[i128]) {
        let Some((at, next)) = self.find(head.tick) else {
            self.push(head, sums);
            return;
        };
        let (head, mut sums) = (Head { position: next.position, ..head }, sums.to_vec());
        let (mut index, mut replaced) = (self.index(at), at.offset..at.offset);
        if next.tick == head.tick {
            self.apply(at, &mut sums, i128::wrapping_add);
            replaced.end = self.chunks[index].read(at.offset).map_or(at.offset, |(.., end)| end);
        } else if at.offset == 0 && index > 0 {
            // Nothing in a chunk is older than its base.
            index -= 1;
            replaced = self.chunks[index].bytes.len()..self.chunks[index].bytes.len();
        } else if at.offset == 0 {
            self.chunks.push_front(Chunk { base: head, bytes: Vec::new() });
        }
        self.pack(&sums);
        let (chunk, mut pane) = (&mut self.chunks[index], Vec::new());
        put(&mut pane, chunk.base, head, &self.scratch);
        chunk.bytes.reserve_exact(pane.len().saturating_sub(replaced.len()));
        chunk.bytes.splice(replaced, pane);
    }

    /// The first pane that ends with this tick or a later one.
    pub fn find(&self, tick: Tick) -> Option<(Cursor, Head)> {
        let first = self.chunks.partition_point(|chunk| chunk.base.tick < tick).saturating_sub(1);
        for (chunk, number) in self.chunks.range(first..).zip(self.released + first as u64..) {
            let mut offset = 0;
            while let Some((head, _, end)) = chunk.read(offset) {
                if head.tick >= tick {
                    return Some((Cursor { chunk: number, offset }, head));
                }
                offset = end;
            }
        }
        None
    }

    /// Combines each of `totals` with its sum in the pane at `at`, and gives the pane after it, if there is one.
    #[inline]
    pub fn apply(
        &self,
        at: Cursor,
        totals: &mut [i128],
        combine: impl Fn(i128, i128) -> i128,
    ) -> Option<(Cursor, Head)> {
        let index = self.index(at);
        let (_, mut bytes, end) = self.chunks.get(index)?.read(at.offset)?;
        for total in totals {
            *total = combine(*total, varint::take_signed(&mut bytes).expect("a pane holds every sum"));
        }
        match self.chunks[index].read(end) {
            Some((head, ..)) => Some((Cursor { offset: end, ..at }, head)),
            None => Some((Cursor { chunk: at.chunk + 1, offset: 0 }, self.chunks.get(index + 1)?.base)),
        }
    }

    /// Frees the chunks before `oldest`, or all of them if no pane is needed.
    pub fn release_before(&mut self, oldest: Option<Cursor>) {
        while oldest.is_none_or(|oldest| self.released < oldest.chunk) && self.chunks.pop_front().is_some() {
            self.released += 1;
        }
    }

    fn index(&self, at: Cursor) -> usize {
        usize::try_from(at.chunk - self.released).expect("a cursor is of a chunk that is held")
    }

    fn pack(&mut self, sums: &[i128]) {
        self.scratch.clear();
        sums.iter().for_each(|&sum| varint::put_signed(&mut self.scratch, sum));
    }
}

impl Chunk {
    /// The pane at this offset: its head, its sums, and where it ends.
    #[inline]
    fn read(&self, offset: usize) -> Option<(Head, &[u8], usize)> {
        let mut bytes = &self.bytes[offset..];
        let tick = self.base.tick + varint::take(&mut bytes)?;
        let position = self.base.position + varint::take(&mut bytes)?;
        let sums = varint::take_bytes(&mut bytes)?;
        Some((Head { tick, position }, sums, self.bytes.len() - bytes.len()))
    }
}

fn put(out: &mut Vec<u8>, base: Head, head: Head, sums: &[u8]) {
    varint::put(out, head.tick.0 - base.tick.0);
    varint::put(out, head.position - base.position);
    varint::put_bytes(out, sums);
}

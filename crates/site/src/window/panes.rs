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
}

/// Whole panes. Each is its tick and first position, less the chunk's, and then its sums.
#[derive(Clone, Debug)]
struct Chunk {
    base: Head,
    bytes: Vec<u8>,
}

/// The tick that a pane ends with, and the position of its first batch.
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
    /// Appends a pane, and says where it lies.
    pub fn push(&mut self, head: Head, sums: &[i128]) -> Cursor {
        const MAX_HEAD_BYTES: usize = 20;
        self.scratch.clear();
        for &sum in sums {
            varint::put_signed(&mut self.scratch, sum);
        }
        let needed = self.scratch.len() + MAX_HEAD_BYTES;
        if self.chunks.back().is_none_or(|chunk| chunk.bytes.capacity() - chunk.bytes.len() < needed) {
            let bytes = Vec::with_capacity(MIN_CHUNK_BYTES.max(needed * MIN_PANES_PER_CHUNK));
            self.chunks.push_back(Chunk { base: head, bytes });
        }
        let last = self.chunks.len() - 1;
        let chunk = &mut self.chunks[last];
        let cursor = Cursor { chunk: self.released + last as u64, offset: chunk.bytes.len() };
        varint::put(&mut chunk.bytes, head.tick.0 - chunk.base.tick.0);
        varint::put(&mut chunk.bytes, head.position - chunk.base.position);
        chunk.bytes.extend_from_slice(&self.scratch);
        cursor
    }

    /// Combines each of `totals` with its sum in the pane at `at`, and gives the pane after it, if there is one.
    #[inline]
    pub fn apply(
        &self,
        at: Cursor,
        totals: &mut [i128],
        combine: impl Fn(i128, i128) -> i128,
    ) -> Option<(Cursor, Head)> {
        let (_, mut bytes) = self.read(at)?;
        for total in totals {
            *total = combine(*total, varint::take_signed(&mut bytes).expect("a pane holds every sum"));
        }
        let next = match bytes.len() {
            0 => Cursor { chunk: at.chunk + 1, offset: 0 },
            left => Cursor { offset: self.chunk(at)?.bytes.len() - left, ..at },
        };
        self.read(next).map(|(head, _)| (next, head))
    }

    /// Frees the chunks before `oldest`, or all of them if no pane is needed.
    pub fn release_before(&mut self, oldest: Option<Cursor>) {
        while oldest.is_none_or(|oldest| self.released < oldest.chunk) && self.chunks.pop_front().is_some() {
            self.released += 1;
        }
    }

    fn chunk(&self, at: Cursor) -> Option<&Chunk> {
        self.chunks.get(usize::try_from(at.chunk - self.released).ok()?)
    }

    fn read(&self, at: Cursor) -> Option<(Head, &[u8])> {
        let chunk = self.chunk(at)?;
        let mut bytes = &chunk.bytes[at.offset..];
        let tick = chunk.base.tick + varint::take(&mut bytes)?;
        let position = chunk.base.position + varint::take(&mut bytes)?;
        Some((Head { tick, position }, bytes))
    }
}

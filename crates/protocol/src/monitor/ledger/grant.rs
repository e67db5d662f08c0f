//! How many bytes one site may send on one stream.

use std::ops::Range;

use crate::Now;
use crate::stream::Stream;

/// A site may always send this many bytes unasked…
const LEAST_STANDING_BYTES: u64 = 4_096;

/// …or as many as this many of its usual rounds take, so that few orders are sent only to acknowledge them.
const STANDING_ROUNDS: u64 = 16;

/// It is acknowledged once it has room for fewer rounds than this.
const SPARE_ROUNDS: u64 = 3;

/// A site's window. Most of what it sends fits a standing one, and the leader's line has the rest sent in turn.
#[derive(Clone, Debug, Default)]
pub(super) struct Grant {
    /// The offset up to which the site has been told that it may send, or is about to be.
    limit: u64,
    /// The bytes that the line last made room for, and when on the steady clock.
    bulk: Range<u64>,
    bulk_ms: u64,
    /// Those of them that have come and have yet to be counted.
    delivered: u64,
    /// When bytes last came, on the steady clock.
    came_ms: u64,
    /// The bytes of the last two rounds, and of this one so far.
    rounds: [u64; 3],
}

impl Grant {
    pub fn note_received(&mut self, now: Now, offsets: Range<u64>) {
        self.rounds[2] += offsets.end - offsets.start;
        self.delivered += offsets.end.min(self.bulk.end).saturating_sub(offsets.start.max(self.bulk.start));
        self.came_ms = if offsets.is_empty() { self.came_ms } else { now.steady_ms };
    }

    pub fn note_round(&mut self) {
        self.rounds = [self.rounds[1], self.rounds[2], 0];
    }

    /// A first update or a storm is no sign of what comes next.
    fn usual_round(&self) -> u64 {
        self.rounds[0].min(self.rounds[1])
    }

    /// The window for an order that is about to be sent.
    pub fn window(&mut self, stream: &Stream) -> u64 {
        let standing = (STANDING_ROUNDS * self.usual_round()).max(LEAST_STANDING_BYTES).next_power_of_two();
        self.limit = self.limit.max(stream.received() + standing);
        self.limit - stream.received()
    }

    /// Whether the site is about to run out of room, although it has nothing waiting.
    pub fn is_running_out(&self, stream: &Stream) -> bool {
        let spare = (SPARE_ROUNDS * self.usual_round()).max(LEAST_STANDING_BYTES / 4);
        self.limit > 0 && !stream.lacks_bytes() && self.limit.saturating_sub(stream.received()) < spare
    }

    /// The bytes that the site has no room for.
    pub fn waiting(&self, stream: &Stream) -> u64 {
        stream.announced().saturating_sub(self.limit)
    }

    /// The bytes that the line has made room for, and that have not come.
    pub fn on_its_way(&self, stream: &Stream) -> u64 {
        self.bulk.end.saturating_sub(stream.received().max(self.bulk.start))
    }

    /// How many bytes the line last made room for, and when.
    pub fn last_bulk(&self) -> (u64, u64) {
        (self.bulk.end - self.bulk.start, self.bulk_ms)
    }

    /// When the site last made progress, or was given room to, on the steady clock.
    pub fn moved_ms(&self) -> u64 {
        self.came_ms.max(self.bulk_ms)
    }

    pub fn take_delivered(&mut self) -> u64 {
        std::mem::take(&mut self.delivered)
    }

    /// The line has room for this many more.
    pub fn widen(&mut self, now: Now, bytes: u64) {
        (self.bulk, self.bulk_ms) = (self.limit..self.limit + bytes, now.steady_ms);
        self.limit += bytes;
    }
}

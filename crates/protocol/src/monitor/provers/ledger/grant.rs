//! How many bytes one site may send on one stream.

use std::ops::Range;

use super::Backlog;
use crate::message::ledger::PACKET_BYTES;
use crate::message::stream::{Chunk, Malformed, Stream};
use crate::timing::PATIENCE_MS;
use crate::{Now, SiteId};

/// A site may always send this many bytes unasked…
const LEAST_STANDING_BYTES: u64 = PACKET_BYTES as u64;

/// …or as many as this many of its usual rounds take, so that few orders are sent only to acknowledge them.
const STANDING_ROUNDS: u64 = 16;

/// It is acknowledged once it has room for fewer rounds than this.
const SPARE_ROUNDS: u64 = 3;

/// About the bytes of a key's id and sums, and of its name.
const KEY_BYTES: usize = 16;
const NAME_BYTES: usize = 64;

/// Only one site is asked for a name, so up to this many bytes of them need not fit its part of the line.
const MOST_NAME_BYTES: usize = 48 << 10;

/// A larger frame of an earlier leader's stream was a storm, and no usual round.
const MOST_RESUMED_FRAME_BYTES: usize = 4 << 10;

/// Bytes that have not moved for this long are lost, and not slow.
const STUCK_MS: u64 = 2 * crate::timing::CUT_DEADLINE_MS;

/// One site's equal part of the line.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    /// What it may send unasked.
    pub standing: u64,
    /// A rule with the 3 s deadline has no time to make room for a reply, so up to this much of one comes on top.
    pub urgent: u64,
}

/// A site's window. Most of what it sends fits a standing one, and the leader's line has the rest sent in turn.
#[derive(Clone, Debug, Default)]
pub(crate) struct Grant {
    /// The offset up to which the site has been told that it may send, or is about to be.
    limit: u64,
    /// The bytes that the line last made room for, and when on the steady clock.
    bulk: Range<u64>,
    bulk_ms: u64,
    /// The same, or the room that many names were last given. Those bytes show what the line can carry.
    timed: Range<u64>,
    timed_ms: u64,
    /// Those of them that have come and have yet to be counted.
    delivered: u64,
    /// When bytes last came, on the steady clock.
    came_ms: u64,
    /// What the next order makes room for, on top of the standing window: sums, and names.
    expected: (u64, u64),
    expected_ms: u64,
    /// Since when bytes have been seen to be missing, or since they were last asked for again.
    gap_ms: Option<u64>,
    /// When many bytes were last seen to be under way, in either direction.
    pub busy_ms: u64,
    /// When some of the site's bytes, however few, were last seen to be missing.
    pub lacking_ms: u64,
    /// The bytes of the last two rounds, and of this one so far.
    rounds: [u64; 3],
}

impl Grant {
    /// For a stream that goes on from a copy, whose frames have had up to so many bytes. The last leader's line carried
    /// those, so the site has about the window that it had. That holds the few frames which the copy may lack.
    pub fn resuming(frame_bytes: usize) -> Self {
        Self { rounds: [frame_bytes.min(MOST_RESUMED_FRAME_BYTES) as u64; 3], ..Self::default() }
    }

    /// Has the stream take in a chunk. `affords` says whether the line can carry so many bytes a second time.
    pub fn take(
        &mut self,
        now: Now,
        stream: &mut Stream,
        chunk: &Chunk,
        affords: impl FnOnce(u64) -> bool,
    ) -> Result<(), Malformed> {
        let before = stream.received();
        let lost = chunk.offset.saturating_sub(before);
        let is_overdue = lost > 0 && self.is_overdue(now);
        // On a slow line a chunk is more often overtaken than lost, and a copy would slow it further.
        if lost > 0 && !is_overdue && (self.has_begun(stream) || !affords(lost)) {
            stream.take_patiently(chunk)?;
        } else {
            stream.take(chunk)?;
        }
        // The last request for them may have been lost too, while the site was cut off.
        if is_overdue && now.steady_ms >= self.moved_ms() + STUCK_MS {
            stream.ask_again();
        }
        self.note_received(now, before..stream.received());
        if stream.lacks_bytes() {
            self.lacking_ms = now.steady_ms;
        }
        Ok(())
    }

    fn note_received(&mut self, now: Now, offsets: Range<u64>) {
        // A storm comes with no window.
        self.limit = self.limit.max(offsets.end);
        self.rounds[2] += offsets.end - offsets.start;
        self.delivered += offsets.end.min(self.timed.end).saturating_sub(offsets.start.max(self.timed.start));
        if !offsets.is_empty() {
            (self.came_ms, self.gap_ms) = (now.steady_ms, None);
        }
    }

    /// Bytes are missing. True if they have been for so long that they are to be asked for again, whatever that costs.
    fn is_overdue(&mut self, now: Now) -> bool {
        let is_overdue = now.steady_ms >= *self.gap_ms.get_or_insert(now.steady_ms) + 2 * PATIENCE_MS;
        self.gap_ms = self.gap_ms.filter(|_| !is_overdue);
        is_overdue
    }

    /// Whether the short start of a long chunk has come, so that the rest is only slow.
    fn has_begun(&self, stream: &Stream) -> bool {
        self.on_its_way(stream) > 0 && self.came_ms > self.bulk_ms
    }

    pub fn note_round(&mut self) {
        self.rounds = [self.rounds[1], self.rounds[2], 0];
    }

    /// A first update or a storm is no sign of what comes next.
    fn usual_round(&self) -> u64 {
        self.rounds[0].min(self.rounds[1])
    }

    /// The site is about to be asked for the sums of so many keys.
    pub fn expect(&mut self, keys: usize) {
        self.expected.0 = (keys * KEY_BYTES) as u64;
    }

    /// The same for names, at a time on the steady clock.
    pub fn expect_names(&mut self, now_ms: u64, names: usize) {
        (self.expected.1, self.expected_ms) = ((names * NAME_BYTES).min(MOST_NAME_BYTES) as u64, now_ms);
    }

    /// The window for an order that is about to be sent.
    pub fn window(&mut self, stream: &Stream, allowance: Allowance) -> u64 {
        // A power of two seldom changes, and then takes no bytes in an order.
        let standing = 1 << (STANDING_ROUNDS * self.usual_round()).max(allowance.standing).max(1).ilog2();
        let (sums, names) = std::mem::take(&mut self.expected);
        let room = LEAST_STANDING_BYTES.max(standing) + sums.min(allowance.urgent) + names;
        // A site that has more to send waits for its turn on the line, however many orders it gets.
        if self.limit == 0 || self.waiting(stream) == 0 {
            self.limit = self.limit.max(stream.received() + room);
            if names > LEAST_STANDING_BYTES && !stream.lacks_bytes() && self.delivered == 0 {
                (self.timed, self.timed_ms) = (stream.received()..self.limit, self.expected_ms);
            }
        }
        self.limit.saturating_sub(stream.received())
    }

    /// Whether the site is about to run out of room, although it has nothing waiting.
    pub fn is_running_out(&self, stream: &Stream) -> bool {
        let spare = (SPARE_ROUNDS * self.usual_round()).max(LEAST_STANDING_BYTES / 3);
        self.limit > 0 && !stream.lacks_bytes() && self.limit.saturating_sub(stream.received()) < spare
    }

    /// The bytes that the site has no room for.
    pub fn waiting(&self, stream: &Stream) -> u64 {
        stream.announced().saturating_sub(self.limit)
    }

    /// The bytes that it has room for, and that have not come.
    pub fn on_its_way(&self, stream: &Stream) -> u64 {
        let is_withheld = self.limit <= LEAST_STANDING_BYTES && self.waiting(stream) > 0;
        if is_withheld { 0 } else { stream.announced().min(self.limit).saturating_sub(stream.received()) }
    }

    /// What the line must know of it.
    pub fn backlog(&self, site: SiteId, stream: &Stream) -> Backlog {
        let (waiting, on_its_way) = (self.waiting(stream), self.on_its_way(stream));
        let last = (self.bulk.end - self.bulk.start, self.bulk_ms);
        Backlog { site, waiting, on_its_way, last, moved_ms: self.moved_ms() }
    }

    /// When the site last made progress, or was given room to, on the steady clock.
    pub fn moved_ms(&self) -> u64 {
        self.came_ms.max(self.bulk_ms)
    }

    /// When room was made for the timed bytes that have come since the last call, and how many those are.
    pub fn take_delivered(&mut self) -> Option<(u64, u64)> {
        (self.delivered > 0).then(|| (self.timed_ms, std::mem::take(&mut self.delivered)))
    }

    /// The line has room for this many more.
    pub fn widen(&mut self, now: Now, bytes: u64) {
        (self.bulk, self.bulk_ms) = (self.limit..self.limit + bytes, now.steady_ms);
        (self.timed, self.timed_ms) = (self.bulk.clone(), self.bulk_ms);
        self.limit += bytes;
    }
}

//! A line of limited speed, with the queue in front of it.

use std::ops::Range;

/// The queue into a coordinator holds this much of its line's time: the usual rule is one typical round trip.
const BUFFER_MS: u64 = 100;
/// Spells of a full queue that are closer than this count as one, since senders are only waiting to try again.
const LULL_MS: u64 = 1000;
const NS_PER_MS: u128 = 1_000_000;

#[derive(Default)]
pub(crate) struct Line {
    /// When the last packet in the queue will be through.
    free_ns: u128,
    /// When the queue was over half of [`BUFFER_MS`] long.
    full: Vec<Range<u64>>,
}

impl Line {
    /// Queues a packet however long the wait. Gives the time at which it is through.
    pub fn carry(&mut self, now_ms: u64, bytes: usize, kbit_s: u32) -> u64 {
        let wait_ms = self.wait_ms(now_ms);
        if wait_ms > BUFFER_MS / 2 {
            match self.full.last_mut().filter(|spell| now_ms < spell.end + LULL_MS) {
                Some(spell) => spell.end = now_ms + wait_ms,
                None => self.full.push(now_ms..now_ms + wait_ms),
            }
        }
        let takes_ns = 8 * bytes as u128 * NS_PER_MS / u128::from(kbit_s.max(1));
        self.free_ns = self.free_ns.max(u128::from(now_ms) * NS_PER_MS) + takes_ns;
        self.free_ms()
    }

    /// The same, but drops the packet if the queue is full, as a router does.
    pub fn carry_or_drop(&mut self, now_ms: u64, bytes: usize, kbit_s: u32) -> Option<u64> {
        (self.wait_ms(now_ms) < BUFFER_MS).then(|| self.carry(now_ms, bytes, kbit_s))
    }

    /// Nothing that comes from now on waits for what came before.
    pub fn clear(&mut self) {
        self.free_ns = 0;
    }

    pub fn full_spells(&self) -> &[Range<u64>] {
        &self.full
    }

    fn wait_ms(&self, now_ms: u64) -> u64 {
        self.free_ms().saturating_sub(now_ms)
    }

    fn free_ms(&self) -> u64 {
        u64::try_from(self.free_ns / NS_PER_MS).unwrap_or(u64::MAX)
    }
}

//! How many bytes may be on their way to one standby.
//!
//! Heartbeats have a connection of their own, but share the line. So the window follows the delay, as LEDBAT's does,
//! and shrinks as soon as a queue forms. Time is counted in the leader's steps, so that its own work is not taken for one.

use crate::message::ledger::PACKET_BYTES;

const LEAST_WINDOW: usize = PACKET_BYTES;
const MOST_WINDOW: usize = 4 << 20;

/// The window grows while most messages take no more than this many steps longer than the fastest has, and shrinks once
/// they take twice as many.
const QUEUE_STEPS: u64 = 2;

#[derive(Clone, Debug)]
pub(super) struct Pace {
    window: usize,
    fastest: u64,
    /// When the window was last judged, and how long each message has taken that was sent since.
    judged_at: u64,
    delays: Vec<u64>,
    /// When the first of those was answered. Those sent until then make up one window.
    round_end: Option<u64>,
    /// Whether bytes have had to wait for the window since then.
    was_full: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            window: LEAST_WINDOW,
            fastest: u64::MAX,
            delays: Vec::new(),
            judged_at: 0,
            round_end: None,
            was_full: false,
        }
    }
}

impl Pace {
    pub fn window(&self) -> usize {
        self.window
    }

    /// A window has several messages, so that the delay of the middle one shows a queue and not a lost packet.
    pub fn message_bytes(&self) -> usize {
        (self.window / 32).max(PACKET_BYTES)
    }

    pub fn note_full(&mut self) {
        self.was_full = true;
    }

    /// A message of one step has been answered by another.
    pub fn note_answer(&mut self, sent: u64, now: u64) {
        self.fastest = self.fastest.min(now - sent);
        if sent < self.judged_at {
            return;
        }
        self.delays.push(now - sent);
        if sent < *self.round_end.get_or_insert(now) {
            return;
        }
        let middle = self.delays.len() / 2;
        let queue = *self.delays.select_nth_unstable(middle).1 - self.fastest;
        if self.was_full && queue <= QUEUE_STEPS {
            self.window = MOST_WINDOW.min(2 * self.window);
        } else if queue > 2 * QUEUE_STEPS {
            self.window = LEAST_WINDOW.max(self.window / 4 * 3);
        }
        self.delays.clear();
        (self.judged_at, self.round_end, self.was_full) = (now + 1, None, false);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// What a line that is 7 steps long carries in 1,000, and its longest queue.
    fn carry(bytes_per_step: u64) -> (u64, u64) {
        let (mut pace, mut flying) = (Pace::default(), VecDeque::<(u64, u64, usize)>::new());
        let (mut queued_until, mut carried, mut longest) = (0, 0, 0);
        for step in 1..=1_000 {
            while let Some((_, sent, bytes)) = flying.pop_front_if(|(due, ..)| *due <= step) {
                pace.note_answer(sent, step);
                carried += bytes as u64;
            }
            while flying.iter().map(|(.., bytes)| bytes).sum::<usize>() < pace.window() {
                queued_until = queued_until.max(step * bytes_per_step) + pace.message_bytes() as u64;
                longest = longest.max(queued_until / bytes_per_step - step);
                flying.push_back((queued_until / bytes_per_step + 7, step, pace.message_bytes()));
            }
            pace.note_full();
        }
        (carried, longest)
    }

    #[test]
    fn any_line_is_kept_busy_and_its_queue_stays_under_two_heartbeats() {
        for bytes_per_step in [1_500, 15_000, 150_000] {
            let (carried, queue) = carry(bytes_per_step);
            assert!(carried > 800 * bytes_per_step && queue < 20, "{carried} bytes, and a queue of {queue}");
        }
    }
}

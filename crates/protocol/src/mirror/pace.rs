//! How many bytes may be on their way to one standby.
//!
//! Heartbeats have a connection of their own, but share the line. So the window follows the delay, as LEDBAT's does,
//! and shrinks as soon as a queue forms. A delay counts for no more than the leader's steps in it, so that its own work is not taken for one.

use crate::message::ledger::PACKET_BYTES;
use crate::timing::STEP_MS;

const LEAST_WINDOW: usize = PACKET_BYTES;
const MOST_WINDOW: usize = 4 << 20;

/// The window grows while most messages take no more than this much longer than the fastest has, and shrinks once
/// it is twice as much.
const QUEUE_MS: u64 = 2 * STEP_MS;

/// An instant, by the count of the leader's steps and by its steady clock.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Moment {
    pub step: u64,
    pub ms: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Pace {
    window: usize,
    /// By the clock alone: within one long step, any round trip would seem to take no time.
    fastest_ms: u64,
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
            fastest_ms: u64::MAX,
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

    /// A message has been answered.
    pub fn note_answer(&mut self, sent: Moment, now: Moment) {
        self.fastest_ms = self.fastest_ms.min(now.ms - sent.ms);
        if sent.step < self.judged_at {
            return;
        }
        self.delays.push((now.ms - sent.ms).min((now.step - sent.step + 1) * STEP_MS));
        if sent.step < *self.round_end.get_or_insert(now.step) {
            return;
        }
        let middle = self.delays.len() / 2;
        let queue_ms = self.delays.select_nth_unstable(middle).1.saturating_sub(self.fastest_ms);
        if self.was_full && queue_ms <= QUEUE_MS {
            self.window = MOST_WINDOW.min(2 * self.window);
        } else if queue_ms > 2 * QUEUE_MS {
            self.window = LEAST_WINDOW.max(self.window / 4 * 3);
        }
        self.delays.clear();
        (self.judged_at, self.round_end, self.was_full) = (now.step + 1, None, false);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// What a line that is 7 steps long carries in 1,000, and its longest queue.
    fn carry(mut pace: Pace, bytes_per_step: u64) -> (u64, u64) {
        let mut flying = VecDeque::<(u64, u64, usize)>::new();
        let at = |step| Moment { step, ms: 200 + step * STEP_MS };
        let (mut queued_until, mut carried, mut longest) = (0, 0, 0);
        for step in 1..=1_000 {
            while let Some((_, sent, bytes)) = flying.pop_front_if(|(due, ..)| *due <= step) {
                pace.note_answer(at(sent), at(step));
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
    fn an_answer_within_one_long_step_does_not_make_every_later_one_seem_queued() {
        let mut pace = Pace::default();
        pace.note_answer(Moment::default(), Moment { step: 0, ms: 200 });
        let (carried, _) = carry(pace, 150_000);
        assert!(carried > 800 * 150_000, "{carried} bytes");
    }

    #[test]
    fn any_line_is_kept_busy_and_its_queue_stays_under_two_heartbeats() {
        for bytes_per_step in [1_500, 15_000, 150_000] {
            let (carried, queue) = carry(Pace::default(), bytes_per_step);
            assert!(carried > 800 * bytes_per_step && queue < 20, "{carried} bytes, and a queue of {queue}");
        }
    }
}

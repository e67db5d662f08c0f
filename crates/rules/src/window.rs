//! The ticks that a sum covers.

use std::fmt;
use std::ops::Range;

use crate::duration::{TICK_MS, in_words};

/// A window that reaches back no further than this slides tick by tick: 10 minutes.
const MAX_FINE_TICKS: u64 = 6000;
/// The steps that longer windows slide in, from a tick to 10 minutes. Each divides the next, so that windows
/// with different steps can share their stored sums.
const STEPS: [u64; 5] = [1, 10, 100, 600, 6000];
/// A long window gets the longest step that divides its reach into at least this many parts.
const MIN_STEPS_IN_REACH: u64 = 300;
/// It is itself at least this many steps long, so that one with a long offset does not move in large jumps.
const MIN_STEPS_IN_WINDOW: u64 = 10;

/// Which ticks one of a rule's sums adds up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Window {
    /// Its length.
    pub ticks: u64,
    /// How long ago it ends. With 0 it ends at the present tick.
    pub offset_ticks: u64,
    /// It moves this many ticks at a time, and a step ends with a tick that is a multiple of this. It is 1 for
    /// a window that reaches back 10 minutes or less.
    pub step_ticks: u64,
}

impl Window {
    /// The window of this length and offset, with the step that follows from them.
    pub fn new(ticks: u64, offset_ticks: u64) -> Self {
        let reach = ticks + offset_ticks;
        let suits = |step: &u64| {
            reach > MAX_FINE_TICKS
                && reach >= step * MIN_STEPS_IN_REACH
                && ticks >= step * MIN_STEPS_IN_WINDOW
                && (offset_ticks == 0 || ticks.is_multiple_of(*step))
        };
        let step_ticks = STEPS.into_iter().rfind(suits).unwrap_or(1);
        Self { ticks, offset_ticks, step_ticks }
    }

    /// For each finer step that a shorter window may have, one that reaches as far back as any such window does.
    pub fn finer(self) -> impl Iterator<Item = Self> {
        let steps = STEPS[1..].windows(2).filter(move |pair| pair[0] < self.step_ticks);
        steps.map(move |pair| Self {
            ticks: (self.ticks + self.offset_ticks).min(pair[1] * MIN_STEPS_IN_REACH),
            offset_ticks: 0,
            step_ticks: pair[0],
        })
    }

    /// The ticks that it covers once `tick` has ended. Neither end ever moves back.
    ///
    /// Without an offset, a record enters at once, and leaves up to a step late. With one, both ends move
    /// together, so that the length is always exact.
    pub fn ticks_at(self, tick: u64) -> Range<u64> {
        let after_step = |ago: u64| tick.checked_sub(ago).map_or(0, |then| then - then % self.step_ticks + 1);
        let end = if self.offset_ticks == 0 { tick + 1 } else { after_step(self.offset_ticks) };
        after_step(self.offset_ticks + self.ticks)..end
    }

    /// How many ticks, up to and including the present one, it can reach back over.
    pub fn span_ticks(self) -> u64 {
        self.ticks + self.offset_ticks + self.step_ticks - 1
    }
}

/// As a rule would write it: `[5m] offset 1h`.
impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let written = |ticks: u64| in_words(ticks * TICK_MS).replace(' ', "");
        write!(f, "[{}]", written(self.ticks))?;
        if self.offset_ticks > 0 {
            write!(f, " offset {}", written(self.offset_ticks))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: u64 = 600;

    #[test]
    fn ten_minutes_slide_tick_by_tick() {
        assert_eq!(Window::new(10 * MINUTE, 0).ticks_at(10_003), 4004..10_004);
        assert_eq!(Window::new(MINUTE, 9 * MINUTE).ticks_at(10_003), 4004..4604);
    }

    #[test]
    fn a_record_enters_a_long_window_at_once_and_leaves_with_its_step() {
        let hour = Window::new(60 * MINUTE, 0);
        assert_eq!(hour.ticks_at(100_099), 64_001..100_100);
        assert_eq!(hour.ticks_at(100_100), 64_101..100_101);
        assert_eq!(hour.span_ticks(), 100_100 - 64_001);
    }

    #[test]
    fn a_window_with_a_long_offset_keeps_its_exact_length() {
        assert_eq!(Window::new(5 * MINUTE, 60 * MINUTE).ticks_at(100_048), 61_001..64_001);
        assert_eq!(Window::new(5 * MINUTE, 24 * 60 * MINUTE).step_ticks, 100);
    }
}

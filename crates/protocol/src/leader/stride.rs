//! Fitting the slices of keyed rules' work to the machine, by how long the last steps have taken.
//!
//! A round takes a dozen steps or more, and a plain rule waits for each. So long steps cost the 3 s deadline. But a part of
//! each is on one thread, so short ones get less done.

use crate::Now;

/// With the messages that are handled before the next.
const STEP_MS: u64 = 35;

/// A whole slice has so many parts. With fewer than the least, steps would spend most of their time on one thread.
const PARTS: u64 = 64;
const LEAST_PARTS: u64 = 24;

#[derive(Clone, Copy, Debug)]
pub(super) struct Stride {
    parts: u64,
    /// When the last step began, on the steady clock.
    stepped_ms: u64,
}

impl Stride {
    pub fn new(now: Now) -> Self {
        Self { parts: PARTS, stepped_ms: now.steady_ms }
    }

    /// A leader that `is_behind` takes whole slices. On a slow machine it would otherwise never catch up.
    pub fn note_step(&mut self, now: Now, is_behind: bool) {
        let least = if is_behind { PARTS } else { LEAST_PARTS };
        let took_ms = now.steady_ms.saturating_sub(std::mem::replace(&mut self.stepped_ms, now.steady_ms));
        let fitting = self.parts * STEP_MS / took_ms.max(1);
        self.parts = fitting.clamp(self.parts / 2, self.parts + self.parts / 4).clamp(least, PARTS);
    }

    /// How many of a whole slice's statements this step has.
    pub fn part_of(self, whole: usize) -> usize {
        usize::try_from((whole as u64).saturating_mul(self.parts).div_ceil(PARTS)).unwrap_or(whole).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the twentieth step takes, if each takes 10 ms and so many more for a whole slice.
    fn settled_ms(stride: &mut Stride, slice_ms: usize, is_behind: bool) -> u64 {
        (0..20).fold(0, |_, _| {
            let took_ms = 10 + stride.part_of(slice_ms) as u64;
            stride.note_step(Now { steady_ms: stride.stepped_ms + took_ms, unix_ms: 0 }, is_behind);
            took_ms
        })
    }

    #[test]
    fn slices_shrink_on_a_slow_machine_but_never_to_nothing_and_grow_back() {
        let mut stride = Stride::new(Now { steady_ms: 0, unix_ms: 0 });
        assert_eq!([50, 640, 20].map(|ms| settled_ms(&mut stride, ms, false)), [35, 250, 30]);
    }

    #[test]
    fn a_leader_that_is_behind_takes_whole_slices_however_long_its_steps_take() {
        let mut stride = Stride::new(Now { steady_ms: 0, unix_ms: 0 });
        assert_eq!([50, 640].map(|ms| settled_ms(&mut stride, ms, true)), [60, 650]);
    }
}

//! A connector's own time, in milliseconds. It never steps, and goes on across restarts.

use std::time::Duration;

use safezone_net::{boot_id, machine_now};
use serde::{Deserialize, Serialize};

/// The longest time that one batch of a recent backlog stands for.
pub const BATCH_MS: u64 = 2_000;

/// The longest time that one batch of this age stands for. A batch leaves a window all at once, so that is a 50th of the
/// shortest window that can still hold it, from half a second to [`BATCH_MS`]. Only a window of up to ten minutes slides
/// tick by tick, so beyond that it is a 300th. It is never under the [`Pace::least_batch_ms`].
pub fn longest_batch_ms(age_ms: u64, least_batch_ms: u64) -> u64 {
    (age_ms / 50).clamp(500, BATCH_MS).max(age_ms / 300).max(least_batch_ms)
}

/// How long the last few batches took. Only one is under way at a time, so each must stand for more than that.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    took_ms: [u64; 3],
    last_bytes: u64,
}

impl Pace {
    /// How long a batch that is larger for the sake of a slow site may take. On a narrow line, size does not help.
    const LONGEST_MS: u64 = 3_000;

    pub fn note(&mut self, took: Duration, bytes: usize) {
        let [_, earlier, last] = self.took_ms;
        (self.took_ms, self.last_bytes) =
            ([earlier, last, took.as_millis().try_into().unwrap_or(u64::MAX)], bytes as u64);
    }

    /// The least of them, since one that waited out an outage says nothing of the next.
    fn usual_ms(&self) -> u64 {
        self.took_ms.into_iter().fold(BATCH_MS, u64::min)
    }

    /// A backlog drains if each batch stands for this long, even if its lines' times are whole seconds.
    pub fn least_batch_ms(&self) -> u64 {
        3 * self.usual_ms()
    }

    /// How many times its usual size a batch may have: one for each tenth of a second that it takes anyway.
    pub fn room(&self, usual_bytes: u64) -> u64 {
        let carried = self.last_bytes.saturating_mul(Self::LONGEST_MS) / self.took_ms[2].max(1) / usual_bytes;
        (self.usual_ms() / 100).min(carried).clamp(1, 16)
    }
}

/// One moment by its own time and by the machine's two clocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clock {
    own_ms: u64,
    steady_ms: u64,
    wall_ms: u64,
    boot: Option<String>,
}

impl Default for Clock {
    fn default() -> Self {
        let now = machine_now();
        Self { own_ms: now.wall_ms, steady_ms: now.steady_ms, wall_ms: now.wall_ms, boot: boot_id() }
    }
}

impl Clock {
    pub fn now_ms(&self) -> u64 {
        self.own_ms + machine_now().steady_ms.saturating_sub(self.steady_ms)
    }

    /// The own time of a time that the wall clock gave, such as a line's or a file's.
    pub fn of_unix_ms(&self, unix_ms: u64) -> u64 {
        self.now_ms().saturating_add(unix_ms).saturating_sub(machine_now().wall_ms)
    }

    /// Whether the machine has not booted since this was saved.
    pub fn is_of_this_boot(&self) -> bool {
        self.boot.is_some() && self.boot == boot_id()
    }

    /// The same clock as of now, to be saved or gone on with. Only the wall clock can tell how long a reboot took.
    pub fn renewed(&self) -> Self {
        let now = Self::default();
        let passed_ms = match self.boot == now.boot {
            true => now.steady_ms.saturating_sub(self.steady_ms),
            false => now.wall_ms.saturating_sub(self.wall_ms),
        };
        Self { own_ms: self.own_ms + passed_ms, ..now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_for_a_slow_site_and_not_for_an_outage_or_a_narrow_line() {
        let after = |batches: [(u64, usize); 3]| {
            let mut pace = Pace::default();
            batches.into_iter().for_each(|(ms, bytes)| pace.note(Duration::from_millis(ms), bytes));
            (longest_batch_ms(10_000, pace.least_batch_ms()), pace.room(1 << 20))
        };
        assert_eq!(after([(5, 1 << 20); 3]), (500, 1));
        assert_eq!(after([(5, 1 << 20), (60_000, 1 << 20), (30_000, 1 << 20)]), (500, 1));
        assert_eq!(after([(1_000, 1 << 20); 3]), (3_000, 3));
        assert_eq!(after([(1_000, 9 << 20); 3]), (3_000, 10));
        assert_eq!(after([(8_000, 1 << 20); 3]).1, 1);
    }

    #[test]
    fn it_goes_on_by_the_steady_clock_and_only_after_a_reboot_by_the_wall_clock() {
        let now = Clock::default();
        let saved = Clock { own_ms: 0, wall_ms: now.wall_ms - 3_600_000, ..now };
        assert_eq!(saved.renewed().now_ms() / 60_000, 0);
        assert_eq!(Clock { boot: Some("earlier".into()), ..saved }.renewed().now_ms() / 60_000, 60);
    }
}

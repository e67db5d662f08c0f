//! A connector's own time, in milliseconds. It never steps, and goes on across restarts.

use safezone_net::{boot_id, machine_now};
use serde::{Deserialize, Serialize};

/// The longest time that one batch of a recent backlog stands for.
pub const BATCH_MS: u64 = 2_000;

/// The longest time that one batch of this age stands for. A batch leaves a window all at once, so that is a 50th of the
/// shortest window that can still hold it, from half a second to [`BATCH_MS`]. Only a window of up to ten minutes slides
/// tick by tick, so beyond that it is a 300th.
pub fn longest_batch_ms(age_ms: u64) -> u64 {
    (age_ms / 50).clamp(500, BATCH_MS).max(age_ms / 300)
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
    fn it_goes_on_by_the_steady_clock_and_only_after_a_reboot_by_the_wall_clock() {
        let now = Clock::default();
        let saved = Clock { own_ms: 0, wall_ms: now.wall_ms - 3_600_000, ..now };
        assert_eq!(saved.renewed().now_ms() / 60_000, 0);
        assert_eq!(Clock { boot: Some("earlier".into()), ..saved }.renewed().now_ms() / 60_000, 60);
    }
}

//! A bound on the ticks that have been sealed, which outlives a crash without an fsync for every tick.

use safezone_protocol::{Now, TICK_MS, Tick};
use serde::{Deserialize, Serialize};

/// How far ahead a horizon is put. A site that reboots faster than this waits for the rest of it.
pub(crate) const AHEAD_TICKS: u64 = 100;
/// How far the fleet's time may gain on the steady clock before the horizon is renewed. Seals wait that long.
const GAIN_MS: i64 = 3;

/// A site's durable promise that it will seal no tick beyond these two bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// No later tick is sealed. This is all that is known after a reboot.
    pub through: Tick,
    /// No tick is sealed before the steady clock, plus this, says that it is over. While the machine stays
    /// up, that tells a new process exactly how far the old one can have come, whatever the wall clock says.
    pub offset_ms: i64,
}

impl Horizon {
    /// No bound at all, for a caller that keeps the last sealed tick in some other way.
    pub const NONE: Self = Self { through: Tick(u64::MAX), offset_ms: i64::MAX };

    /// The horizon to save next, if this one is about to hold up a seal.
    pub fn renewal(self, now: Now) -> Option<Self> {
        let offset_ms = now.offset_ms();
        let due =
            now.tick() + AHEAD_TICKS / 2 > self.through || offset_ms > self.offset_ms.saturating_add(GAIN_MS);
        due.then(|| Self { through: now.tick() + AHEAD_TICKS, offset_ms })
    }

    /// How long it is until the next tick may be sealed, unless a renewal comes first.
    pub fn next_seal_in_ms(self, now: Now) -> u64 {
        let behind_ms = now.offset_ms().saturating_sub(self.offset_ms).clamp(0, GAIN_MS);
        TICK_MS - now.unix_ms.saturating_sub(behind_ms.unsigned_abs()) % TICK_MS
    }

    /// The last tick that may be sealed at a reading of the steady clock.
    pub fn sealable(self, steady_ms: u64) -> Tick {
        let running = steady_ms.saturating_add_signed(self.offset_ms) / TICK_MS;
        self.through.min(Tick(running) - 1)
    }
}

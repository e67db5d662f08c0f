//! Time, and the names of things.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// The length of a tick.
pub const TICK_MS: u64 = 100;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

number!(
    /// `floor(unix ms / 100)`.
    Tick(u64), "{}"
);
number!(
    /// One spell of leadership. Never less than the Unix second in which it began.
    Term(u64), "{}"
);
number!(
    /// Orders all changes of status: the term, then six digits that count changes within it.
    Epoch(u64), "{}"
);
number!(
    /// A member of the fleet. A retired site's id is not used again.
    SiteId(u32), "{}"
);
number!(
    /// A coordinator's place in the list of coordinators, which every node is given in the same order.
    CoordinatorId(u8), "{}"
);
number!(
    /// Identifies a site's log. New after a wipe or a detected rollback.
    LogId(u64), "{:x}"
);

impl Tick {
    /// The tick that contains an instant.
    pub fn at(unix_ms: u64) -> Self {
        Self(unix_ms / TICK_MS)
    }

    /// How many ticks this is after `earlier`; 0 if it is not.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// The instant at which this tick is over.
    pub fn end_ms(self) -> u64 {
        self.0.saturating_add(1).saturating_mul(TICK_MS)
    }
}

impl Add<u64> for Tick {
    type Output = Self;

    fn add(self, ticks: u64) -> Self {
        Self(self.0.saturating_add(ticks))
    }
}

impl Sub<u64> for Tick {
    type Output = Self;

    fn sub(self, ticks: u64) -> Self {
        Self(self.0.saturating_sub(ticks))
    }
}

impl SiteId {
    /// Stands for a site that the store does not have as a member.
    pub const OUTSIDER: Self = Self(u32::MAX);

    /// Its place in a list that has an entry for every site.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }

    /// Pairs each entry of such a list with its site.
    pub(crate) fn number<T>(list: &[T]) -> impl Iterator<Item = (Self, &T)> {
        (0..).map(Self).zip(list)
    }
}

impl Epoch {
    /// How far apart the first epochs of two terms in a row are. A term that needs more runs on into those of the terms
    /// that the fleet's time has passed by, and the next term begins above them.
    pub const PER_TERM: u64 = 1_000_000;

    /// The epoch just before the first change of a term.
    pub fn start_of(term: Term) -> Self {
        Self(term.0 * Self::PER_TERM)
    }

    /// At least the term that gave it out, and less than any later one.
    pub fn term(self) -> Term {
        Term(self.0 / Self::PER_TERM)
    }
}

/// A reading of one machine's own clocks. It has no tick, since its wall clock may be wrong: only a
/// [`Clock`](crate::clock::Clock) turns it into the fleet's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MachineTime {
    /// The wall clock, which may step either way.
    pub wall_ms: u64,
    /// The same as [`Now::steady_ms`].
    pub steady_ms: u64,
}

impl MachineTime {
    /// What they read so much earlier.
    #[must_use]
    pub(crate) fn earlier(self, by_ms: u64) -> Self {
        Self { wall_ms: self.wall_ms.saturating_sub(by_ms), steady_ms: self.steady_ms.saturating_sub(by_ms) }
    }

    /// How far the wall clock is ahead of the steady one.
    pub fn wall_offset_ms(self) -> i64 {
        self.wall_ms.cast_signed() - self.steady_ms.cast_signed()
    }
}

/// A reading of the fleet's time and of the steady clock. Ticks follow the first; leases and timeouts follow the steady one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// The fleet's time, which does not go back.
    pub unix_ms: u64,
    /// A clock that never steps, and runs on while the process is paused.
    pub steady_ms: u64,
}

impl Now {
    /// The tick that is running.
    pub fn tick(self) -> Tick {
        Tick::at(self.unix_ms)
    }

    /// What they read so much earlier.
    #[must_use]
    pub(crate) fn earlier(self, by_ms: u64) -> Self {
        Self { unix_ms: self.unix_ms.saturating_sub(by_ms), steady_ms: self.steady_ms.saturating_sub(by_ms) }
    }

    /// What a machine reads now if its wall clock is right. For a driver in which all clocks are one.
    pub fn on_a_right_clock(self) -> MachineTime {
        MachineTime { wall_ms: self.unix_ms, steady_ms: self.steady_ms }
    }

    /// How far the first clock is ahead of the steady one.
    pub fn offset_ms(self) -> i64 {
        self.unix_ms.cast_signed() - self.steady_ms.cast_signed()
    }
}

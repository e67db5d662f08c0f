//! For how long a site has had a key. A leader that is short of room goes by it to tell old customers from a flood.

/// A number of ticks, rounded down to five binary digits. Keys that came at about the same time then share one, which
/// takes a bit on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age(pub(super) u16);

/// The ages in each doubling.
const STEPS: u16 = 16;

impl Age {
    /// That of a key which the start of a stream names with no age, about 25 s. Starts are the largest updates, and a
    /// failover waits for them.
    pub const PRESUMED: Self = Self(5 * STEPS);

    /// The greatest age that is not over this many ticks.
    #[expect(clippy::cast_possible_truncation, reason = "it keeps five digits, and shifts by less than 64")]
    pub fn of(ticks: u64) -> Self {
        let shift = (ticks / u64::from(STEPS)).checked_ilog2().unwrap_or(0);
        Self(shift as u16 * STEPS + (ticks >> shift) as u16)
    }

    /// Its place among all ages, which grows by as much with each doubling.
    pub(crate) fn rank(self) -> usize {
        self.0.into()
    }

    /// The ticks that it stands for.
    pub fn ticks(self) -> u64 {
        let shift = (self.0 / STEPS).saturating_sub(1);
        u64::from(self.0 - shift * STEPS).saturating_mul(2_u64.saturating_pow(shift.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_is_rounded_down_by_less_than_a_sixteenth() {
        for ticks in (0..5_000).chain([18_000_000_000, u64::MAX]) {
            assert!((ticks - ticks / 16..=ticks).contains(&Age::of(ticks).ticks()), "{ticks}");
        }
        assert_eq!(Age(u16::MAX).ticks(), u64::MAX);
    }
}

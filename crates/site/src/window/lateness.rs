//! Whether a site is turning most of its records away as late.

use std::collections::VecDeque;

use safezone_protocol::{TICK_MS, Tick};
use serde::{Deserialize, Serialize};

/// Records are counted over the last 10 s.
const SPAN_TICKS: u64 = 10_000 / TICK_MS;

/// Once most records have been late, it takes a share of at most this to end that at once. A share that hovers about
/// one half would otherwise change every rule's status at every beat.
const RECOVERED_PERCENT: u64 = 40;

/// How many records some batches held.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Offered {
    pub accepted: u64,
    pub late: u64,
}

impl std::ops::AddAssign for Offered {
    fn add_assign(&mut self, more: Self) {
        self.accepted += more.accepted;
        self.late += more.late;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Lateness {
    /// The last 10 s, oldest first.
    recent: VecDeque<(Tick, Offered)>,
    /// The last tick at which most were late, unless the site has recovered since.
    mostly_late_at: Option<Tick>,
}

impl Lateness {
    pub fn push(&mut self, tick: Tick, offered: Offered) {
        self.slide_to(tick);
        self.recent.push_back((tick, offered));
    }

    /// Whether most are late at `tick`, or were within `hold_ticks` and nearly as many still are.
    pub fn seal(&mut self, tick: Tick, hold_ticks: u64) -> bool {
        self.slide_to(tick);
        let sum =
            |of: fn(&Offered) -> u64| self.recent.iter().map(|(_, it)| u128::from(of(it))).sum::<u128>();
        let (accepted, late) = (sum(|it| it.accepted), sum(|it| it.late));
        if late > accepted {
            self.mostly_late_at = Some(tick);
        }
        let has_recovered = 100 * late <= u128::from(RECOVERED_PERCENT) * (accepted + late);
        self.mostly_late_at.take_if(|last| has_recovered || tick.since(*last) >= hold_ticks);
        self.mostly_late_at.is_some()
    }

    fn slide_to(&mut self, tick: Tick) {
        while self.recent.pop_front_if(|(old, _)| tick.since(*old) >= SPAN_TICKS).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which the answer changes, if so many of each tick's 100 records are late.
    fn changes(late_at: impl Fn(u64) -> Option<u64>) -> Vec<u64> {
        let (mut lateness, mut was_late) = (Lateness::default(), false);
        let has_changed = |&tick: &u64| {
            if let Some(late) = late_at(tick) {
                lateness.push(Tick(tick), Offered { accepted: 100 - late, late });
            }
            let is_late = lateness.seal(Tick(tick), 100);
            std::mem::replace(&mut was_late, is_late) != is_late
        };
        (0..2000).filter(has_changed).collect()
    }

    #[test]
    fn a_site_is_late_once_most_of_ten_seconds_are_and_until_two_in_five_are() {
        assert_eq!(changes(|tick| Some(if (200..500).contains(&tick) { 100 } else { 0 })), [250, 559]);
        assert_eq!(changes(|_| Some(50)), [0; 0]);
    }

    #[test]
    fn late_records_are_forgotten_after_ten_seconds_of_silence() {
        assert_eq!(changes(|tick| (tick == 200).then_some(100)), [200, 300]);
    }

    #[test]
    fn a_share_that_hovers_about_one_half_does_not_flap() {
        assert_eq!(changes(|tick| Some(if tick / 30 % 2 == 0 { 60 } else { 40 })), [0]);
    }

    #[test]
    fn a_share_that_stays_just_under_one_half_ends_it_after_the_hold() {
        assert_eq!(changes(|tick| Some(if tick < 200 { 55 } else { 45 })), [0, 348]);
    }
}

//! The 3 s of the first promise, and the timings that follow from them. docs/reference/edge-cases.md has the table.

pub(crate) mod cadence;

use safezone_rules::{MAX_COORDINATORS_APART_MS, RuleSet};
use serde::{Deserialize, Serialize};

use crate::{TICK_MS, Tick};

/// From the end of the first crossed tick until a client holds the event.
pub const PROMISE_MS: u64 = 3_000;

/// The slowest round trip between a site and a coordinator that the budget allows.
pub const MAX_ROUND_TRIP_MS: u64 = 200;

/// The largest difference between two clocks that the budget allows.
pub const MAX_SKEW_MS: u64 = 100;

/// A report renews no lease if its tick ends further ahead than this as it arrives.
pub(crate) const MAX_LEAD_MS: i64 = 300;

/// A site whose clock is further ahead of the leader's than this is missing.
pub const MAX_PRESENT_LEAD_MS: u64 = MAX_LEAD_MS.unsigned_abs() + MAX_ROUND_TRIP_MS / 2;

/// The longest election timeout that etcd may have. An election takes up to twice that, and a retry.
pub const MAX_ELECTION_TIMEOUT_MS: u64 = 300;

/// How often a coordinator takes a step.
pub const STEP_MS: u64 = 10;

/// How long an answer may take before the question is put again on every route.
pub const PATIENCE_MS: u64 = MAX_ROUND_TRIP_MS + MAX_SKEW_MS + 50;

/// The same for sums that a site pushes. By then TCP has sent a lost packet again, which costs no message.
pub const PUSH_PATIENCE_MS: u64 = PATIENCE_MS + 200;

/// How long a cut waits for a site.
pub const CUT_DEADLINE_MS: u64 = 1_400;

/// How often the leader tells the standbys that it is alive.
pub const LEADER_HEARTBEAT_MS: u64 = 100;

/// How long the first standby waits for that heartbeat. Each further one waits one heartbeat and the time of a claim longer.
pub const TAKEOVER_MS: u64 = 400;

/// The longest that one read lease holds: several of the leader's heartbeats, and less than a failover.
pub const READ_LEASE_MS: u64 = 600;

/// How often the sites' high-water marks are stored. Input that a site took within this time of a failover can be
/// lost unnoticed.
pub const MARKS_MS: u64 = 10_000;

/// A site is mostly late if it has turned away most records of this span, 10 s.
pub const LATE_SPAN_TICKS: u64 = 10_000 / TICK_MS;

/// A site that has been missing for less than this, two minutes, may only be restarting, so its last sums count in full.
pub const ABSENCE_TICKS: u64 = 120_000 / TICK_MS;

/// The ticks from one beat to the next, unless the lease is shorter or the coordinators are far apart.
pub const BEAT_TICKS: u64 = 15;

/// Beats shorten by this much at a time. Sites keep keyed sums in panes of this length.
pub const BEAT_STEP_TICKS: u64 = 5;

/// How far apart the coordinators are: a class of the setting `coordinators_apart`.
///
/// Each runs beside a member of etcd, so this also stands for the store's round trips.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Distance {
    /// Up to 10 ms: one building, or the zones of one cloud region.
    #[default]
    Local,
    /// Up to 25 ms.
    Nearby,
    /// Up to 50 ms.
    Regional,
    /// Up to 80 ms.
    Continental,
    /// Up to 120 ms.
    Overseas,
    /// More than that. Timeouts allow for 200 ms, and no beat keeps the 3 s.
    Global,
}

impl Distance {
    /// The class of a round trip.
    pub fn of(round_trip_ms: u64) -> Self {
        let classes = [Self::Local, Self::Nearby, Self::Regional, Self::Continental, Self::Overseas];
        classes.into_iter().find(|class| round_trip_ms <= class.round_trip_ms()).unwrap_or(Self::Global)
    }

    /// The class that a rule file sets.
    pub fn set_by(rules: &RuleSet) -> Self {
        Self::of(rules.coordinators_apart_ms())
    }

    /// The longest round trip of the class.
    pub const fn round_trip_ms(self) -> u64 {
        match self {
            Self::Local => 10,
            Self::Nearby => 25,
            Self::Regional => 50,
            Self::Continental => 80,
            Self::Overseas => 120,
            Self::Global => MAX_COORDINATORS_APART_MS,
        }
    }

    /// What a round trip takes beyond the local one that the fixed timings allow for.
    pub const fn extra_ms(self) -> u64 {
        self.round_trip_ms() - Self::Local.round_trip_ms()
    }

    /// The longest beat that keeps the 3 s, or else the shortest that is worth its traffic.
    pub const fn beat_ticks(self) -> u64 {
        let mut beat_ticks = BEAT_TICKS;
        while beat_ticks > BEAT_STEP_TICKS && self.worst_case_ms(beat_ticks) > PROMISE_MS {
            beat_ticks -= BEAT_STEP_TICKS;
        }
        beat_ticks
    }

    /// The delay of an alert if the leader and etcd's leader die just as the leader is about to commit it, and no packet is lost.
    pub const fn worst_case_ms(self, beat_ticks: u64) -> u64 {
        let to_the_beat = (beat_ticks - 1) * TICK_MS + MAX_SKEW_MS;
        let report_and_cut = MAX_ROUND_TRIP_MS / 2 + MAX_ROUND_TRIP_MS;
        // A pre-vote, a vote, and the first entry of etcd's new leader take a round trip each.
        let election = 2 * MAX_ELECTION_TIMEOUT_MS + 100 + 3 * self.extra_ms();
        let takeover_and_cut = TAKEOVER_MS + 2 * self.extra_ms() + MAX_SKEW_MS + MAX_ROUND_TRIP_MS;
        let failover = if election > takeover_and_cut { election } else { takeover_and_cut };
        // A write takes one round trip to etcd's leader, and one from there to a majority.
        let claim_commit_and_deliver = 300 + 4 * self.extra_ms() + self.extra_ms() / 2;
        to_the_beat + report_and_cut + failover + claim_commit_and_deliver
    }
}

const _: () = assert!(Distance::Nearby.worst_case_ms(BEAT_TICKS) <= PROMISE_MS);
const _: () = assert!(Distance::Overseas.worst_case_ms(Distance::Overseas.beat_ticks()) <= PROMISE_MS);

/// The ticks at which sites may speak. Sites and the leader derive the same one from the lease and the distance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// Every tick that is a multiple of this is a beat.
    pub beat_ticks: u64,
    /// A site's longest silence: a whole number of beats.
    pub heartbeat_ticks: u64,
    /// How far apart the coordinators are.
    pub distance: Distance,
}

impl Schedule {
    /// The rarest heartbeats that leave a second of the lease in which to probe a late one.
    pub fn new(lease_ms: u64, distance: Distance) -> Self {
        let lease_ticks = lease_ms / TICK_MS;
        let silence_ticks = (lease_ticks - (lease_ticks / 2).min(10)).max(1);
        let beat_ticks = silence_ticks.min(distance.beat_ticks());
        Self { beat_ticks, heartbeat_ticks: silence_ticks - silence_ticks % beat_ticks, distance }
    }

    /// The schedule that a rule file sets.
    pub fn set_by(rules: &RuleSet) -> Self {
        Self::new(rules.lease_ms(), Distance::set_by(rules))
    }

    /// The schedule under coordinators that are close to each other.
    pub fn for_lease(lease_ms: u64) -> Self {
        Self::new(lease_ms, Distance::Local)
    }

    /// What the worst case leaves of the 3 s.
    pub fn spare_ms(self) -> u64 {
        PROMISE_MS.saturating_sub(self.distance.worst_case_ms(self.beat_ticks))
    }

    /// The latest beat that is not after `tick`.
    pub fn beat_at(self, tick: Tick) -> Tick {
        tick - tick.0 % self.beat_ticks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeats_fall_on_beats_and_inside_the_lease() {
        for lease_ms in (1_000..60_000).step_by(100) {
            for round_trip_ms in [0, 30, 70] {
                let schedule = Schedule::new(lease_ms, Distance::of(round_trip_ms));
                assert_eq!(schedule.heartbeat_ticks % schedule.beat_ticks, 0);
                assert!(schedule.heartbeat_ticks * TICK_MS + 500 <= lease_ms);
            }
        }
    }

    /// See journal/bugs/large-fleets-are-late-under-loss.md.
    #[test]
    #[should_panic(expected = "no time for a lost packet")]
    fn the_worst_case_leaves_the_time_for_tcp_to_send_one_packet_again() {
        for apart_ms in [1, 25, 50, 80, 120] {
            let spare_ms = Schedule::new(10_000, Distance::of(apart_ms)).spare_ms();
            assert!(spare_ms >= 200, "no time for a lost packet at {apart_ms} ms");
        }
    }

    #[test]
    fn the_beat_shortens_with_distance_and_the_heartbeat_does_not() {
        let schedules = [1, 25, 30, 70, 120, 150].map(|ms| Schedule::new(10_000, Distance::of(ms)));
        assert_eq!(schedules.map(|schedule| schedule.beat_ticks), [15, 15, 10, 10, 5, 5]);
        assert_eq!(schedules.map(|schedule| schedule.heartbeat_ticks), [90; 6]);
        assert_eq!(schedules.map(Schedule::spare_ms), [200, 88, 400, 175, 375, 0]);
    }
}

//! The 3 s of the first promise, and the timings that follow from them. docs/guarantees.md has the table.

use crate::{TICK_MS, Tick};

/// From the end of the first crossed tick until a client holds the event.
pub const PROMISE_MS: u64 = 3_000;

/// The slowest round trip between a site and a coordinator that the budget allows.
pub const MAX_ROUND_TRIP_MS: u64 = 200;

/// The largest difference between two clocks that the budget allows.
pub const MAX_SKEW_MS: u64 = 100;

/// The longest election timeout that etcd may have. An election takes up to twice that, and a retry.
pub const MAX_ELECTION_TIMEOUT_MS: u64 = 300;

/// How long an answer may take before the question is put again on every route.
pub const PATIENCE_MS: u64 = MAX_ROUND_TRIP_MS + MAX_SKEW_MS + 50;

/// How long a cut waits for a site.
pub const CUT_DEADLINE_MS: u64 = 1_400;

/// How often the leader tells the standbys that it is alive.
pub const LEADER_HEARTBEAT_MS: u64 = 100;

/// How long the first standby waits for a pulse. Each further one waits a pulse longer.
pub const TAKEOVER_MS: u64 = 400;

/// How often a leader writes to the store while some standby does not hear its pulse.
pub const SIGN_MS: u64 = 2 * LEADER_HEARTBEAT_MS;

/// How long such a standby waits for a write, as the leader must first notice.
pub const IDLE_MS: u64 = TAKEOVER_MS + LEADER_HEARTBEAT_MS;

/// The longest that one read lease holds: several of the leader's heartbeats, and less than a failover.
pub const READ_LEASE_MS: u64 = 600;

/// The ticks from one beat to the next, unless the lease is shorter.
pub const BEAT_TICKS: u64 = 15;

/// The worst case: the leader and etcd's leader die just as the leader is about to commit an alert.
pub const WORST_CASE_MS: u64 = {
    let to_the_beat = (BEAT_TICKS - 1) * TICK_MS + MAX_SKEW_MS;
    let report_and_cut = MAX_ROUND_TRIP_MS / 2 + MAX_ROUND_TRIP_MS;
    let election = 2 * MAX_ELECTION_TIMEOUT_MS + 100;
    let takeover_and_cut = TAKEOVER_MS + MAX_SKEW_MS + MAX_ROUND_TRIP_MS;
    let failover = if election > takeover_and_cut { election } else { takeover_and_cut };
    let claim_commit_and_deliver = 300;
    to_the_beat + report_and_cut + failover + claim_commit_and_deliver
};
const _: () = assert!(WORST_CASE_MS <= PROMISE_MS);

/// The ticks at which sites may speak. Sites and the leader derive the same one from the lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// Every tick that is a multiple of this is a beat.
    pub beat_ticks: u64,
    /// A site's longest silence: a whole number of beats.
    pub heartbeat_ticks: u64,
}

impl Schedule {
    /// The rarest heartbeats that leave a second of the lease in which to probe a late one.
    pub fn for_lease(lease_ms: u64) -> Self {
        let lease_ticks = lease_ms / TICK_MS;
        let silence_ticks = (lease_ticks - (lease_ticks / 2).min(10)).max(1);
        let beat_ticks = silence_ticks.min(BEAT_TICKS);
        Self { beat_ticks, heartbeat_ticks: silence_ticks - silence_ticks % beat_ticks }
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
            let schedule = Schedule::for_lease(lease_ms);
            assert_eq!(schedule.heartbeat_ticks % schedule.beat_ticks, 0);
            assert!(schedule.heartbeat_ticks * TICK_MS + 500 <= lease_ms);
        }
        assert_eq!(Schedule::for_lease(10_000), Schedule { beat_ticks: 15, heartbeat_ticks: 90 });
    }
}

//! For how long a replica that has no read lease keeps its event streams open.

/// A failover within its budget ends no stream.
const WITHOUT_LEADER_MS: u64 = 2_000;

/// A replica that hears the leader, and whose copy of the store does not catch up, is the only one that is behind.
/// Its clients must go to another replica while there is still time to get an alert there.
const BEHIND_LEADER_MS: u64 = 1_000;

/// The claim of a term is one small record, which reaches every copy about as soon as the news of it does. A replica that
/// lacks it has lost the store, and may be the last leader. The failover has then used up most of the 3 s.
/// See `a_stream_leaves_a_leader_that_has_lost_the_store_in_time_for_the_alert`.
const BEHIND_TERM_MS: u64 = 300;

/// A replica that has lost both its lease and the majority is cut off, and the others are electing without it.
const WITHOUT_MAJORITY_MS: u64 = 300;

/// Whether a replica's event streams go on. Times are on the steady clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamGrace {
    leased_ms: Option<u64>,
    behind_since_ms: Option<u64>,
    in_majority_ms: Option<u64>,
    lacks_term_since_ms: Option<u64>,
}

impl StreamGrace {
    /// Notes whether the replica holds the leader's view, and whether its copy of the store is new enough for that.
    pub fn note(&mut self, now_ms: u64, has_view: bool, is_leased: bool) {
        self.leased_ms = is_leased.then_some(now_ms).or(self.leased_ms);
        self.behind_since_ms = (has_view && !is_leased).then(|| self.behind_since_ms.unwrap_or(now_ms));
    }

    /// Notes whether the replica is in touch with a majority of the coordinators.
    pub fn note_majority(&mut self, now_ms: u64, is_in_majority: bool) {
        self.in_majority_ms = is_in_majority.then_some(now_ms).or(self.in_majority_ms);
    }

    /// Notes whether the replica has heard of a term that its copy of the store lacks.
    pub fn note_term(&mut self, now_ms: u64, lacks_term: bool) {
        self.lacks_term_since_ms = lacks_term.then(|| self.lacks_term_since_ms.unwrap_or(now_ms));
    }

    /// Whether the streams stay open.
    pub fn is_running(&self, now_ms: u64) -> bool {
        self.leased_ms.is_some_and(|ms| now_ms < ms + WITHOUT_LEADER_MS)
            && self.behind_since_ms.is_none_or(|ms| now_ms < ms + BEHIND_LEADER_MS)
            && self.lacks_term_since_ms.is_none_or(|ms| now_ms < ms + BEHIND_TERM_MS)
            && self.in_majority_ms.max(self.leased_ms).is_some_and(|ms| now_ms < ms + WITHOUT_MAJORITY_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_outlive_a_failover_but_not_a_copy_that_stays_behind_the_leader_or_a_replica_that_is_cut_off() {
        for (has_view, is_in_majority, last_ms) in
            [(false, true, 1_900), (true, true, 1_000), (false, false, 200)]
        {
            let mut grace = StreamGrace::default();
            grace.note(0, true, true);
            let running = (100..3_000).step_by(100).filter(|ms| {
                grace.note(*ms, has_view, false);
                grace.note_majority(*ms, is_in_majority);
                grace.is_running(*ms)
            });
            assert_eq!(running.max(), Some(last_ms));
        }
    }
}

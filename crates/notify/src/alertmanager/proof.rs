//! Up to when a replica has delivered all that it was shown.
//!
//! Alertmanager gives up a notification after 10 s and begins another, from the alerts as they are then. So an incident that
//! resolves while the service behind it fails is never notified of. Its counts name no alert. So while anything fails,
//! a page is in doubt unless its arrival was followed by a delivery, and by no notification that stayed undelivered.

use std::collections::VecDeque;
use std::ops::Range;

use itertools::Itertools;

use super::status::Notifications;
use crate::paging::Doubt;

/// A notification that is stuck has shown a failed request within this long.
const FAILURE_SHOWS_MS: u64 = 11_000;

/// The failures may be those of another receiver, and never end. So no page is in doubt for longer.
const DOUBT_MAX_MS: u64 = 300_000;

#[derive(Default)]
pub(super) struct Proof {
    /// Its latest counts, each with when it showed them. Only the first is older than [`FAILURE_SHOWS_MS`].
    counts: VecDeque<(u64, Notifications)>,
    through_ms: u64,
    /// The latest times at which the pages that arrived were delivered, whatever else has failed.
    cleared: Vec<Range<u64>>,
}

impl Proof {
    /// Takes in the counts, if it has shown them, and gives what is in doubt. None if it has not shown them lately.
    pub fn note(&mut self, now_ms: u64, counts: Option<Notifications>) -> Option<Doubt> {
        let is_old = |(at_ms, _): &(u64, _)| now_ms >= at_ms + FAILURE_SHOWS_MS;
        self.counts.extend(counts.map(|it| (now_ms, it)));
        while self.counts.get(1).is_some_and(is_old) {
            self.counts.pop_front();
        }
        let (first, &(last_ms, last)) =
            self.counts.front().zip(self.counts.back().filter(|it| !is_old(it)))?;
        if self.counts.len() > 1 && last.failed_requests == first.1.failed_requests {
            // A notification that was given up, or had nothing to say, counts as undelivered for good. Only time tells it from one that hangs.
            let is_long = last_ms >= first.0 + FAILURE_SHOWS_MS;
            let is_least = self.counts.iter().all(|(_, it)| last.undelivered <= it.undelivered);
            if is_least && (is_long || last.undelivered == 0.0) {
                self.through_ms = last_ms;
            } else if is_long {
                self.through_ms = self.through_ms.max(first.0);
            }
        }
        // A page's notification begins within a second of its arrival, and has one more to be delivered.
        let earlier = self.counts.iter().rev().skip(1).take(3);
        for ((until_ms, _), (from_ms, then)) in earlier.tuple_windows() {
            let is_delivered = last.delivered > then.delivered && last.undelivered <= then.undelivered;
            self.cleared.extend(is_delivered.then_some(*from_ms..*until_ms));
        }
        self.cleared.retain(|it| now_ms < it.end + FAILURE_SHOWS_MS);
        let after_ms = self.through_ms.max(now_ms.saturating_sub(DOUBT_MAX_MS));
        Some(Doubt { after_ms, cleared: self.cleared.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second that is proved at the last of so many, with these counts of undelivered notifications and failed requests.
    fn proved_s(seconds: u32, counts: impl Fn(u32) -> Option<[u32; 2]>) -> Option<u64> {
        let mut proof = Proof::default();
        let shown = |[undelivered, failed_requests]: [f64; 2]| Notifications {
            delivered: 0.0,
            undelivered,
            failed_requests,
            loaded_at: None,
        };
        let note = |at_s| proof.note(1000 * u64::from(at_s), counts(at_s).map(|it| shown(it.map(f64::from))));
        Some(Vec::from_iter((0..=seconds).map(note)).pop()??.after_ms / 1000)
    }

    #[test]
    fn nothing_is_proved_while_a_request_hangs_or_requests_fail_and_all_is_once_they_have_stopped() {
        let hangs = |at_s: u32| Some([u32::from(at_s > 20) + u32::from(at_s > 30), u32::from(at_s > 30)]);
        assert_eq!([20, 30, 41, 42].map(|end| proved_s(end, hangs)), [20, 20, 20, 42].map(Some));
        let fails = |at_s: u32| Some([1, at_s.clamp(20, 80)]);
        assert_eq!([80, 91].map(|end| proved_s(end, fails)), [20, 91].map(Some));
    }

    #[test]
    fn a_new_leader_waits_to_see_whether_a_notification_from_before_hangs() {
        assert_eq!([10, 11].map(|end| proved_s(end, |_| Some([1, 0]))), [0, 11].map(Some));
        assert_eq!(proved_s(1, |_| Some([0, 0])), Some(1));
    }

    #[test]
    fn beside_a_receiver_that_always_fails_only_a_page_that_a_delivery_follows_is_cleared() {
        let mut proof = Proof::default();
        // A page at 10.5 s is delivered, and one at 15.5 s is not. Another receiver gets something at 19.5 s.
        let doubts = (0..=21_u32).map(|at_s| {
            let since = |s: u32| f64::from(u8::from(at_s >= s));
            let (delivered, undelivered) = (since(11) + since(20), 1.0 + since(16));
            let counts =
                Notifications { delivered, undelivered, failed_requests: at_s.into(), loaded_at: None };
            proof.note(1000 * u64::from(at_s), Some(counts))
        });
        let Doubt { after_ms, cleared } = Vec::from_iter(doubts).pop().flatten().unwrap();
        let is_cleared = |ms| cleared.iter().any(|it| it.contains(&ms));
        assert_eq!((after_ms, [10_500, 15_500].map(is_cleared)), (0, [true, false]));
    }

    #[test]
    fn a_replica_that_is_always_busy_always_fails_or_shows_nothing_holds_no_page_open_for_good() {
        assert_eq!(proved_s(100, |at_s| Some([at_s, 0])), Some(89));
        assert_eq!(proved_s(1000, |at_s| Some([1, at_s])), Some(700));
        assert_eq!(proved_s(100, |at_s| (at_s < 50).then_some([0, 0])), None);
    }
}

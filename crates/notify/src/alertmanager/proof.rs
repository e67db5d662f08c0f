//! Up to when a replica has delivered all that it was shown.
//!
//! Alertmanager gives up a notification after 10 s and begins another, from the alerts as they are then. So an incident that
//! resolves while the service behind it fails is never notified of. Its counts name no alert, so any failure holds back the
//! resolution of every page that is not known to be heard.

use std::collections::VecDeque;

use super::status::Notifications;

/// A notification that is stuck has shown a failed request within this long.
const FAILURE_SHOWS_MS: u64 = 11_000;

/// The failures may be those of another receiver, and never end. So no page is in doubt for longer.
const DOUBT_MAX_MS: u64 = 300_000;

#[derive(Default)]
pub(super) struct Proof {
    /// Its latest counts, each with when it showed them. Only the first is older than [`FAILURE_SHOWS_MS`].
    counts: VecDeque<(u64, Notifications)>,
    through_ms: u64,
}

impl Proof {
    /// Takes in the counts, if it has shown them, and gives that time. None if it has not shown them lately.
    pub fn note(&mut self, now_ms: u64, counts: Option<Notifications>) -> Option<u64> {
        let is_old = |(at_ms, _): &(u64, _)| now_ms >= at_ms + FAILURE_SHOWS_MS;
        self.counts.extend(counts.map(|it| (now_ms, it)));
        while self.counts.get(1).is_some_and(is_old) {
            self.counts.pop_front();
        }
        let (first, &(last_ms, last)) =
            self.counts.front().zip(self.counts.back().filter(|it| !is_old(it)))?;
        if self.counts.len() > 1 && last.failed_requests == first.1.failed_requests {
            // A notification that was given up, or had nothing to say, counts as undelivered for good.
            if self.counts.iter().all(|(_, it)| last.undelivered <= it.undelivered) {
                self.through_ms = last_ms;
            } else if last_ms >= first.0 + FAILURE_SHOWS_MS {
                self.through_ms = self.through_ms.max(first.0);
            }
        }
        Some(self.through_ms.max(now_ms.saturating_sub(DOUBT_MAX_MS)))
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
        Some(Vec::from_iter((0..=seconds).map(note)).pop()?? / 1000)
    }

    #[test]
    fn nothing_is_proved_while_a_request_hangs_or_requests_fail_and_all_is_once_they_have_stopped() {
        let hangs = |at_s: u32| Some([u32::from(at_s > 20) + u32::from(at_s > 30), u32::from(at_s > 30)]);
        assert_eq!([20, 30, 41, 42].map(|end| proved_s(end, hangs)), [20, 20, 20, 42].map(Some));
        let fails = |at_s: u32| Some([1, at_s.clamp(20, 80)]);
        assert_eq!([80, 91].map(|end| proved_s(end, fails)), [20, 91].map(Some));
    }

    #[test]
    fn a_replica_that_is_always_busy_always_fails_or_shows_nothing_holds_no_page_open_for_good() {
        assert_eq!(proved_s(100, |at_s| Some([at_s, 0])), Some(89));
        assert_eq!(proved_s(1000, |at_s| Some([1, at_s])), Some(700));
        assert_eq!(proved_s(100, |at_s| (at_s < 50).then_some([0, 0])), None);
    }
}

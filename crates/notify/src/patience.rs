//! How long a webhook may take over a page, and when another may leave beside it.
//!
//! Pages leave one at a time for as long as the receiver answers within a second. It has five for each, though, and another
//! rule's page cannot wait so long. That one then leaves too, and the first request stays open.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::paging::Outcome;

/// How long a receiver has to answer.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

/// What the 3 s leave of a page's time, when it is decided at the end of a beat.
const ALONE: Duration = Duration::from_secs(1);

/// Requests that hang never reach this, as each is given up in its time. A queue at a slow receiver can.
const OPEN_MAX: usize = 8;

/// The requests that are open, in the order in which they were made.
#[derive(Default)]
pub(crate) struct Patience {
    /// None while one waits for the store's leave to go.
    open: BTreeMap<u64, Option<Times>>,
    made: u64,
}

#[derive(Clone, Copy)]
struct Times {
    left: Instant,
    given_up: Instant,
}

impl Patience {
    pub fn has_room(&self, now: Instant) -> bool {
        let is_slow = |times: &Option<Times>| times.is_some_and(|it| now >= it.left + ALONE);
        self.open.len() < OPEN_MAX && self.open.values().all(is_slow)
    }

    /// Gives the number of a new request.
    pub fn open(&mut self) -> u64 {
        self.made += 1;
        self.open.insert(self.made, None);
        self.made
    }

    /// When to give up a request that has left by `now`. It can become later.
    pub fn deadline(&mut self, request: u64, now: Instant) -> Instant {
        self.open
            .entry(request)
            .or_default()
            .get_or_insert(Times { left: now, given_up: now + TIMEOUT })
            .given_up
    }

    /// A receiver that works on one request at a time only now begins on the next, so the later ones' time starts afresh.
    pub fn close(&mut self, request: u64, outcome: Outcome, now: Instant) {
        self.open.remove(&request);
        if outcome != Outcome::TimedOut {
            self.open.range_mut(request..).flat_map(|(_, it)| it).for_each(|it| it.given_up = now + TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn a_receiver_that_works_on_one_page_at_a_time_has_its_five_seconds_for_each() {
        let (start, mut patience, mut queue) = (Instant::now(), Patience::default(), VecDeque::new());
        for tenth in 0..1000 {
            let now = start + Duration::from_millis(100 * tenth);
            if let Some(request) = queue.pop_front_if(|_| tenth % 49 == 0) {
                patience.close(request, Outcome::Taken, now);
            }
            if patience.has_room(now) {
                queue.push_back(patience.open());
            }
            assert!(queue.iter().all(|request| now < patience.deadline(*request, now)), "it is given up");
        }
        assert_eq!(queue.len(), OPEN_MAX);
    }

    #[test]
    fn a_request_that_hangs_adds_nothing_to_the_time_of_the_next() {
        let (start, mut patience) = (Instant::now(), Patience::default());
        let first = patience.open();
        assert!(!patience.has_room(start + ALONE), "the first has not left yet");
        patience.deadline(first, start);
        assert!(!patience.has_room(start + ALONE / 2) && patience.has_room(start + ALONE));
        let second = patience.open();
        patience.deadline(second, start + ALONE);
        patience.close(first, Outcome::TimedOut, start + TIMEOUT);
        assert_eq!(patience.deadline(second, start + TIMEOUT), start + ALONE + TIMEOUT);
    }
}

//! How long a webhook may take over a page, and when another may leave beside it.
//!
//! Pages leave one at a time for as long as the receiver keeps up. It has five seconds for each, though, and another page
//! cannot wait so long. That one then leaves too, and the first request stays open. A backlog leaves side by side, but
//! never so fast that a receiver which works on one request at a time has a second's work queued before another rule's page.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use crate::paging::{Outcome, Room, SLOW_MS};

/// How long a receiver has to answer.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

const ALONE: Duration = Duration::from_millis(SLOW_MS);

/// Once pages have waited for this long, as many may be open as the receiver has taken in this time.
const LATELY: Duration = Duration::from_millis(SLOW_MS / 2);

/// A receiver that fails one of several requests, or is no faster for having several, may work on only one at a time. It gets
/// them so for this long.
const SINGLY_FOR: Duration = Duration::from_secs(60);

/// Requests that hang never reach this, as each is given up in its time. A queue at a slow receiver can.
const OPEN_MAX: usize = 8;

/// The last places are kept for rules that have no request open.
const SIDE_BY_SIDE_MAX: usize = OPEN_MAX - 2;

/// The requests that are open, in the order in which they were made.
#[derive(Default)]
pub(crate) struct Patience {
    /// None while one waits for the store's leave to go.
    open: BTreeMap<u64, Option<Times>>,
    made: u64,
    /// How long the last answer took.
    last_took: Option<Duration>,
    /// When the last few pages were taken.
    taken: VecDeque<Instant>,
    /// About how long a page takes that leaves beside no other, and how many have been taken since the last of those.
    alone_takes: Option<Duration>,
    overlapped: usize,
    behind_since: Option<Instant>,
    singly_until: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Times {
    left: Instant,
    given_up: Instant,
    is_alone: bool,
}

impl Patience {
    /// Says whether pages wait that could leave side by side.
    pub fn note_backlog(&mut self, has_backlog: bool, now: Instant) {
        self.behind_since = has_backlog.then(|| self.behind_since.unwrap_or(now));
    }

    /// Which page may leave now, if any.
    pub fn room(&self, now: Instant) -> Option<Room> {
        let hangs_after = ALONE.max(2 * self.last_took.unwrap_or(ALONE));
        let (at_work, width) = (self.younger_than(hangs_after, now), self.width(now));
        if self.open.len() >= SIDE_BY_SIDE_MAX || at_work >= width {
            self.has_room(now).then_some(Room::OtherRule)
        } else if width > 1 && (self.open.is_empty() || !self.has_room(now)) {
            Some(Room::SideBySide)
        } else {
            Some(Room::OtherGroup)
        }
    }

    /// Whether no open request is worth waiting for, and one more may be made.
    fn has_room(&self, now: Instant) -> bool {
        self.open.len() < OPEN_MAX && self.younger_than(ALONE, now) == 0
    }

    fn younger_than(&self, age: Duration, now: Instant) -> usize {
        self.open.values().filter(|times| times.is_none_or(|it| now < it.left + age)).count()
    }

    /// How many requests the receiver may have to work on.
    fn width(&self, now: Instant) -> usize {
        let is_behind = self.behind_since.is_some_and(|since| now >= since + LATELY);
        let may_widen = is_behind && self.singly_until.is_none_or(|until| now >= until);
        self.taken.iter().filter(|at| may_widen && now < **at + LATELY).count().max(1)
    }

    /// Gives the number of a new request.
    pub fn open(&mut self) -> u64 {
        self.made += 1;
        self.open.insert(self.made, None);
        self.made
    }

    /// When to give up a request that has left by `now`. It can become later.
    pub fn deadline(&mut self, request: u64, now: Instant) -> Instant {
        let is_alone = self.open.values().flatten().all(|it| now >= it.left + ALONE);
        let times = Times { left: now, given_up: now + TIMEOUT, is_alone };
        self.open.entry(request).or_default().get_or_insert(times).given_up
    }

    /// A receiver that works on one request at a time only now begins on the next, so the later ones' time starts afresh.
    pub fn close(&mut self, request: u64, outcome: Outcome, now: Instant) {
        let times = self.open.remove(&request).flatten();
        if outcome == Outcome::Taken {
            self.note_taken(times, now);
        }
        let may_be_overloaded = matches!(outcome, Outcome::Unavailable | Outcome::Refused(500..));
        if (may_be_overloaded || self.only_queues()) && self.width(now) > 1 && !self.open.is_empty() {
            self.singly_until = Some(now + SINGLY_FOR);
        }
        if outcome != Outcome::TimedOut {
            self.last_took = times.map(|it| now - it.left).or(self.last_took);
            self.open.range_mut(request..).flat_map(|(_, it)| it).for_each(|it| it.given_up = now + TIMEOUT);
        }
    }

    fn note_taken(&mut self, times: Option<Times>, now: Instant) {
        self.taken.push_front(now);
        self.taken.truncate(SIDE_BY_SIDE_MAX);
        self.overlapped += 1;
        if let Some(took) = times.filter(|it| it.is_alone).map(|it| now - it.left) {
            (self.alone_takes, self.overlapped) = (Some((self.alone_takes.unwrap_or(took) + took) / 2), 0);
        }
    }

    /// Whether the last answers have come about as far apart as single ones do, although several requests are open. The longest
    /// interval is left out, since any receiver can stall once.
    fn only_queues(&self) -> bool {
        let intervals = || self.taken.iter().zip(self.taken.iter().skip(1)).map(|(at, before)| *at - *before);
        let usual = (intervals().sum::<Duration>() - intervals().max().unwrap_or_default())
            .div_f32((SIDE_BY_SIDE_MAX - 2) as f32);
        self.overlapped >= SIDE_BY_SIDE_MAX
            && self.open.len() > 1
            && self.alone_takes.is_some_and(|alone| usual >= alone * 3 / 4)
    }
}

#[cfg(test)]
mod tests {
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

    /// One rule's backlog goes for 10 s to a receiver that takes `each_ms` over a page, and has so many `workers`.
    /// Gives how many it takes, and the most that are open.
    fn work_off(each_ms: u64, workers: usize) -> (usize, usize) {
        work_off_after(0, each_ms, workers)
    }

    /// The same, but open requests count only after so long.
    fn work_off_after(after_ms: u64, each_ms: u64, workers: usize) -> (usize, usize) {
        let (start, mut patience) = (Instant::now(), Patience::default());
        let (mut queue, mut taken, mut most) = (VecDeque::new(), 0, 0);
        for now in (0..10_000).map(|ms| start + Duration::from_millis(ms)) {
            while let Some((request, _)) = queue.pop_front_if(|(_, left_ms)| *left_ms == 0) {
                patience.close(request, Outcome::Taken, now);
                taken += 1;
            }
            patience.note_backlog(true, now);
            while patience.room(now).is_some_and(|room| room != Room::OtherRule) {
                let request = patience.open();
                patience.deadline(request, now);
                queue.push_back((request, each_ms));
            }
            if now >= start + Duration::from_millis(after_ms) {
                most = most.max(queue.len());
            }
            queue.iter_mut().take(workers).for_each(|(_, left_ms)| *left_ms -= 1);
        }
        (taken, most)
    }

    #[test]
    fn a_backlog_leaves_side_by_side_and_keeps_places_for_other_rules() {
        let (taken, most) = work_off(200, usize::MAX);
        assert!(taken > 250 && most == SIDE_BY_SIDE_MAX, "{taken} were taken, up to {most} at a time");
    }

    /// See journal/bugs/incident-that-opens-with-a-storm-waits-in-it.md.
    #[test]
    #[should_panic(expected = "pages still wait after 10 s")]
    fn a_thousand_pages_of_a_fifth_of_a_second_are_taken_in_time() {
        assert!(work_off(200, usize::MAX).0 >= 1000, "pages still wait after 10 s");
    }

    #[test]
    fn a_backlog_queues_under_a_seconds_work_at_a_receiver_with_one_worker() {
        for each_ms in [10, 100, 200, 450, 900, 1900] {
            let (_, most) = work_off(each_ms, 1);
            assert!(most == 1 || most as u64 * each_ms < SLOW_MS, "{most} pages of {each_ms} ms");
        }
    }

    /// What is queued there would hold up another rule's page if the receiver slowed down.
    #[test]
    fn only_a_receiver_that_is_faster_for_several_requests_goes_on_getting_them() {
        for each_ms in [5, 30, 100] {
            assert_eq!(work_off_after(2000, each_ms, 1).1, 1, "with pages of {each_ms} ms");
            for workers in [2, 4, usize::MAX] {
                let most = work_off_after(2000, each_ms, workers).1;
                assert_eq!(most, SIDE_BY_SIDE_MAX, "with pages of {each_ms} ms and {workers} workers");
            }
        }
    }

    /// See journal/bugs/storm-queues-before-another-rules-page.md.
    #[test]
    #[should_panic(expected = "pages are queued there")]
    fn a_receiver_with_one_worker_never_has_a_second_page_of_a_storm_queued() {
        assert_eq!(work_off(30, 1).1, 1, "pages are queued there");
    }

    /// How many requests may be open once one of two has ended so.
    fn width_after(outcome: Outcome) -> usize {
        let (start, mut patience) = (Instant::now(), Patience::default());
        let now = start + LATELY;
        patience.note_backlog(true, start);
        let requests = [(); 4].map(|()| patience.open());
        requests[..2].iter().for_each(|it| patience.close(*it, Outcome::Taken, now));
        assert_eq!(patience.width(now), 2);
        patience.close(requests[3], outcome, now);
        patience.width(now)
    }

    #[test]
    fn a_receiver_that_turns_away_a_second_request_gets_one_at_a_time() {
        assert_eq!(width_after(Outcome::Unavailable), 1);
    }

    #[test]
    fn a_receiver_that_refuses_one_page_goes_on_getting_the_others_side_by_side() {
        assert_eq!([400, 403, 404].map(|status| width_after(Outcome::Refused(status))), [2; 3]);
    }

    /// See journal/bugs/storm-queues-before-another-rules-page.md.
    #[test]
    #[should_panic(expected = "it goes on getting several")]
    fn a_receiver_that_turns_away_a_second_request_with_409_gets_one_at_a_time() {
        assert_eq!(width_after(Outcome::Refused(409)), 1, "it goes on getting several");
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

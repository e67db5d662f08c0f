//! The time that a coordinator's work takes. It is charged by the amount of work, so that a run can be replayed.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use safezone_protocol::Work;
use safezone_protocol::store::Request;
use safezone_simnet::Segment;
use serde::{Deserialize, Serialize};

/// To take in a site's message and answer it, unless a plan says otherwise. That is the most that all of a leader's threads
/// together have been seen to take. Its busiest takes about a quarter of it: see journal/overload.md.
pub(super) const MESSAGE_US: u64 = 120;
/// To decode and apply a byte of it. This one is assumed, at about a microsecond for a key's statement.
const BYTE_NS: u64 = 100;
/// To encode and apply a change, or an alert's state. The store takes 2.5 s for 100,000 of each.
const ENTRY_NS: u64 = 12_500;

/// To enter a statement in the book, to judge and publish a key, and to go through a row of a table. The first two are about
/// what a step's [bounds](safezone_protocol::Bounds) were set by. The last is assumed.
const STATEMENT_NS: u64 = 2_000;
const LOOK_NS: u64 = 1_000;
const ROW_NS: u64 = 1_000;

/// How many times its true cost each piece of work takes. A small fleet stands for one that is so many times larger.
/// At 0 work takes no time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkScale(pub u64);

impl WorkScale {
    /// With dice of its own.
    pub(super) fn draw(seed: u64) -> Self {
        Self(
            *[1, 1, 1, 4, 16].choose(&mut SmallRng::seed_from_u64(seed ^ 0xc057)).expect("there is a choice"),
        )
    }

    /// How long a step takes that raises a leader's work from one count to the other. Its `workers` share the statements, and
    /// a busy leader has been seen to keep half of them at work: see journal/leaders-cores.md.
    pub(super) fn step_ms(self, before: Work, after: Work, workers: usize) -> u64 {
        let more = |count: fn(Work) -> usize| count(after).saturating_sub(count(before)) as u64;
        let ns = STATEMENT_NS * more(|it| it.statements) / (workers as u64 / 2).max(1)
            + LOOK_NS * more(|it| it.looks)
            + ROW_NS * more(|it| it.rows);
        self.0 * ns / 1_000_000
    }

    /// How long a request takes before it reaches the store.
    pub(super) fn request_ms(self, request: &Request) -> u64 {
        let Request::Commit(commit) = request else { return 0 };
        self.0 * ENTRY_NS * (commit.changes.len() + commit.alerts.len()) as u64 / 1_000_000
    }
}

/// See [`Plan::errand_ms`](super::Plan::errand_ms). It has dice of its own.
pub(super) fn draw_errand_ms(seed: u64) -> u64 {
    *[0, 30, 300].choose(&mut SmallRng::seed_from_u64(seed ^ 0xe22a)).expect("there is a choice")
}

/// A coordinator takes in its sites' messages one after another.
#[derive(Default)]
pub struct Intake {
    busy_until_ns: u64,
    /// When each of those that wait came, and when it is done.
    waiting_ms: VecDeque<(u64, u64)>,
}

impl Intake {
    /// Queues what has come from a site, and says how long it is until the work on it is done. `None` if work is free.
    pub fn wait_ms(
        &mut self,
        now_ms: u64,
        segment: &Segment,
        message_us: u64,
        scale: WorkScale,
    ) -> Option<u64> {
        let cost_ns = if let Segment::Data(bytes) = segment {
            1_000 * message_us + BYTE_NS * bytes.len() as u64
        } else {
            0
        };
        self.busy_until_ns = self.busy_until_ns.max(now_ms * 1_000_000) + scale.0 * cost_ns;
        let done_ms = self.busy_until_ns / 1_000_000;
        self.waiting_ms.push_back((now_ms, done_ms));
        (scale.0 > 0).then_some(done_ms - now_ms)
    }

    /// A step keeps it from taking in anything more for so long.
    pub(super) fn hold_up(&mut self, now_ms: u64, step_ms: u64) {
        self.busy_until_ns = self.busy_until_ns.max(now_ms * 1_000_000) + step_ms * 1_000_000;
    }

    /// How long the oldest has waited.
    pub fn delay_ms(&mut self, now_ms: u64) -> u64 {
        while self.waiting_ms.pop_front_if(|(_, done_ms)| *done_ms < now_ms).is_some() {}
        self.waiting_ms.front().map_or(0, |(came_ms, _)| now_ms - came_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_charged_for_the_work_that_it_adds_and_holds_up_the_sites_messages() {
        let (before, after) =
            (Work { statements: 500, looks: 0, rows: 9 }, Work { statements: 5_500, looks: 3_000, rows: 0 });
        assert_eq!([0, 1, 16].map(|scale| WorkScale(scale).step_ms(before, after, 1)), [0, 13, 208]);
        assert_eq!([2, 8].map(|workers| WorkScale(16).step_ms(before, after, workers)), [208, 88]);
        let mut intake = Intake::default();
        intake.hold_up(1_000, 208);
        assert_eq!(intake.wait_ms(1_008, &Segment::Hello, MESSAGE_US, WorkScale(16)), Some(200));
    }
}

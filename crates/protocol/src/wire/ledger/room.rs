//! How much memory a site's frames may take once they are decoded. A few bits can stand for many statements, so their
//! length alone is no bound.

use std::collections::VecDeque;

use crate::message::ledger::{Frame, MOST_INHERITED, Reply, Request};

/// Any frame may take this much, and all frames of one report this much. It holds their lists of unwatched keys.
const LEAST_FOR_FRAME: usize = 8 << 20;
const LEAST_FOR_REPORT: usize = 32 << 20;

/// A reply may repeat such a list for each of its earlier ticks.
const EARLIER_WINDOWS: usize = Reply::MAX_EARLIER * size_of::<u32>() * crate::KeySet::MAX_KEYS;

/// The longest name, twice.
const NAME_MEMORY: usize = 2 << 10;

/// One report may change every statement this many times, as that of a site which has been cut off does.
const ROUNDS_IN_REPORT: usize = 16;

/// Buckets are hashes, so it takes over four bits to name a new one.
const NEW_BUCKETS_PER_BYTE: usize = 2;

/// What a request may take that a site says it has had from an earlier leader.
pub fn for_request(bytes: usize) -> usize {
    LEAST_FOR_FRAME + 64 * bytes
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Room {
    /// What a statement with a row takes, with some to spare.
    statement: usize,
    /// What the answer to each request may take, the oldest first.
    owed: VecDeque<usize>,
    /// How many new statements a frame may make unasked.
    credit: usize,
    has_had_update: bool,
    left_for_report: usize,
}

impl Room {
    pub fn new(dims: usize) -> Self {
        let statement = size_of::<i128>() * (16 + 2 * dims);
        let (owed, has_had_update) = Default::default();
        Self { statement, owed, credit: usize::MAX, has_had_update, left_for_report: usize::MAX }
    }

    pub fn expect_answer_to(&mut self, request: &Request) {
        self.owed.extend(match request {
            Request::Direct(it) => Some(
                EARLIER_WINDOWS
                    + it.directives.len() * (1 + Reply::MAX_EARLIER) * self.statement
                    + it.names.len() * NAME_MEMORY,
            ),
            Request::Query { buckets, .. } => Some(buckets.len() * self.statement),
            Request::Reserve(_) | Request::Limits | Request::Spell(_) | Request::Hold(_) => None,
        });
    }

    pub fn forget_requests(&mut self) {
        self.owed.clear();
    }

    /// A report has come from a site with this much credit, whose stream holds so many statements.
    pub fn begin_report(&mut self, credit: usize, held: usize) {
        self.credit = credit.saturating_add(if self.has_had_update { 0 } else { MOST_INHERITED });
        let statements = self.credit.saturating_add(ROUNDS_IN_REPORT * held);
        let asked_for: usize = self.owed.iter().sum();
        self.left_for_report =
            statements.saturating_mul(self.statement).saturating_add(LEAST_FOR_REPORT + asked_for);
    }

    /// What the next frame may take, if it has so many bytes.
    pub fn for_frame(&self, bytes: usize, held: usize) -> usize {
        let statements = held + self.credit.min(NEW_BUCKETS_PER_BYTE * bytes);
        let asked_for = self.owed.front().copied().unwrap_or(0);
        self.left_for_report.min(LEAST_FOR_FRAME + statements * self.statement + asked_for)
    }

    pub fn note_frame(&mut self, frame: &Frame, memory: usize) {
        self.left_for_report -= memory;
        self.has_had_update |= matches!(frame, Frame::Update(_) | Frame::Reply(_)) && !frame.is_part();
        if matches!(frame, Frame::Reply(_) | Frame::Answer(_)) {
            self.owed.pop_front();
        }
    }
}

//! One rule's requests that have not ended. No two have a page of the same group or ticket.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use super::Page;
use super::retry::Attempt;
use crate::Labels;

/// No page waits longer than this for another group's request. It is what the 3 s leave of a page's time, when it is
/// decided at the end of a beat.
pub(crate) const SLOW_MS: u64 = 1000;

/// Which page may leave beside the requests that are open at a receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Room {
    /// All of those are slow, as the receiver may be with every page. More of their rules' would only queue there.
    OtherRule,
    /// All of them hang, or there is none.
    OtherGroup,
    /// The receiver is working off a backlog, several pages at a time.
    SideBySide,
}

#[derive(Clone, Debug)]
struct Request {
    numbers: RangeInclusive<u64>,
    attempt: Attempt,
    left_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Requests {
    open: Vec<Request>,
    subjects: HashSet<Labels>,
}

impl Requests {
    pub fn begin(&mut self, now_ms: u64, pages: &[Page], attempt: Attempt) {
        let numbers = pages[0].number..=pages[pages.len() - 1].number;
        self.open.push(Request { numbers, attempt, left_ms: now_ms });
        self.subjects.extend(pages.iter().map(|page| page.alert.subject().clone()));
    }

    pub fn end(&mut self, pages: &[Page]) -> Attempt {
        pages.iter().for_each(|page| _ = self.subjects.remove(page.alert.subject()));
        let nth = self.open.iter().position(|it| *it.numbers.start() == pages[0].number);
        nth.map(|nth| self.open.remove(nth).attempt).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether this page, or another of its group or ticket, is in one. That one may have been given up as outdated, and
    /// could still undo the next.
    pub fn hold(&self, page: &Page) -> bool {
        self.subjects.contains(page.alert.subject())
    }

    pub fn are_all_slow(&self, now_ms: u64) -> bool {
        self.open.iter().all(|it| now_ms >= it.left_ms + SLOW_MS)
    }

    pub fn has_retry(&self) -> bool {
        self.open.iter().any(|it| it.attempt.is_again)
    }

    /// The numbers of the pages that are being tried for the first time.
    pub fn first_tries(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.open.iter().filter(|it| !it.attempt.is_again).map(|it| it.numbers.clone())
    }
}

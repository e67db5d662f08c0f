//! Pages of one kind that go past their rule's backlog.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Origin, Page};

/// So many pages at the front of a line may be tried. Those of a storm get no place behind them, and wait in the backlog.
const FRONT: usize = 200;

/// Those outside a storm come first, and then the newest. The pages of one moment are numbered worst first.
type Rank = (bool, Reverse<u64>, u64);

fn rank(Page { alert, origin, number, .. }: &Page) -> Rank {
    (*origin == Origin::Storm, Reverse(alert.ends_at_unix_ms.unwrap_or(alert.starts_at_unix_ms)), *number)
}

/// Each page with when it may be tried.
#[derive(Clone, Debug, Default)]
pub(super) struct Line(BTreeMap<Rank, u64>);

impl Line {
    /// How many are at its front.
    pub fn len(&self) -> usize {
        self.0.len().min(FRONT)
    }

    /// Adds a page, whatever the length.
    pub fn insert(&mut self, page: &Page) {
        self.0.entry(rank(page)).or_default();
    }

    /// Adds a page, and drops the last if that has no place.
    pub fn offer(&mut self, page: &Page) {
        self.insert(page);
        if self.0.len() > FRONT && self.0.last_key_value().is_some_and(|((is_of_storm, ..), _)| *is_of_storm)
        {
            self.0.pop_last();
        }
    }

    pub fn contains(&self, page: &Page) -> bool {
        self.0.contains_key(&rank(page))
    }

    pub fn remove(&mut self, page: &Page) {
        self.0.remove(&rank(page));
    }

    pub fn retain(&mut self, keeps: impl Fn(u64) -> bool) {
        self.0.retain(|(.., number), _| keeps(*number));
    }

    /// The numbers of the pages that may be tried by this time, in order.
    pub fn due(&self, now_ms: u64) -> impl Iterator<Item = u64> {
        self.0
            .iter()
            .take(FRONT)
            .filter(move |(_, due_ms)| now_ms >= **due_ms)
            .map(|((.., number), _)| *number)
    }

    pub fn put_off(&mut self, until_ms: u64, which: impl Fn(u64) -> bool) {
        self.0
            .iter_mut()
            .take(FRONT)
            .filter(|((.., number), _)| which(*number))
            .for_each(|(_, it)| *it = until_ms);
    }
}

//! Which pages may leave before the next note of progress is stored.
//!
//! A receiver remembers only its last [`REMEMBERED`] ids, and a new leader cannot know what the last one delivered after its
//! last note. So each note names the pages that may leave next, and no others do. A new leader **doubts** those, and names
//! only so many more that each repeat still finds its id remembered. That holds in any order, and through any number of
//! takeovers. It ends for a page once its request has failed, and for those stuck behind it once the window is full.
//! Otherwise pages that are never taken would stop all others.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// How many ids a receiver is told to remember.
pub(super) const REMEMBERED: usize = 1000;

/// A backlog fills only this much of a window. The rest is for the pages that go past it after a takeover.
const BACKLOG_MAX: usize = REMEMBERED / 2;

/// So many of each rule's next pages may use that rest.
const FRONT: usize = 32;

/// No window names more pages than this, unless nearly as many are doubted. A new leader then always has room for other
/// rules' pages, whatever a storm has taken.
const USUAL_MAX: usize = REMEMBERED - FRONT;

/// How a page is to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::paging) enum Way {
    InOrder,
    Past,
}

/// The numbers of the pages that may leave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Window {
    named: BTreeSet<u64>,
    /// Those of them that may go past others.
    passing: BTreeSet<u64>,
    /// Numbers that were yet to be given, so that an ordinary page waits for no note.
    fresh: Range<u64>,
    /// How many pages had been delivered since the first of these may have been.
    pub spent: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self { fresh: 1..1 + USUAL_MAX as u64, ..Self::of([]) }
    }
}

impl Window {
    pub fn of(numbers: impl IntoIterator<Item = u64>) -> Self {
        Self { named: numbers.into_iter().collect(), passing: BTreeSet::new(), fresh: 0..0, spent: 0 }
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.named.iter().copied().chain(self.fresh.clone())
    }

    pub fn lets(&self, number: u64, way: Way) -> bool {
        match way {
            Way::InOrder => self.fresh.contains(&number) || self.named.contains(&number),
            Way::Past => self.passing.contains(&number),
        }
    }

    pub fn fresh(&self) -> Range<u64> {
        self.fresh.clone()
    }

    /// The window to follow this one. It keeps the `doubted` pages, then takes those that come `first`, and then the rules
    /// take turns to add their `upcoming` ones.
    pub fn next(
        &self,
        doubted: impl Iterator<Item = u64>,
        spent: u64,
        first: impl Iterator<Item = u64>,
        mut upcoming: Vec<impl Iterator<Item = (u64, Way)>>,
        last_number: u64,
    ) -> Self {
        let mut next = Self { spent, ..Self::of(doubted) };
        next.passing = &next.named & &self.passing;
        // Only pages that wait may take the last places, and only half of them, since the next leader needs some too.
        let kept_free = usize::try_from(next.room(REMEMBERED) / 2).expect("it is less than a window");
        let most = USUAL_MAX.max(REMEMBERED - kept_free);
        first.for_each(|number| _ = next.add(number, Way::InOrder, most));
        for turn in 0..REMEMBERED {
            let size = if turn < FRONT { most } else { BACKLOG_MAX };
            upcoming
                .retain_mut(|pages| pages.next().is_some_and(|(number, way)| next.add(number, way, size)));
        }
        let (start, room) = (last_number + 1, next.room(USUAL_MAX));
        let left_over = self.fresh.end.saturating_sub(start).min(room);
        next.fresh = start..start + room.saturating_sub(next.named.len() as u64 + spent).max(left_over);
        if next.fresh.is_empty() {
            (start..).take(FRONT).for_each(|number| _ = next.add(number, Way::Past, USUAL_MAX));
        }
        next
    }

    /// Whether the `next` window is worth a note of its own.
    pub fn is_outgrown_by(&self, next: &Self) -> bool {
        let given = ..next.fresh.start;
        let adds = |numbers: &BTreeSet<u64>, way| numbers.range(given).any(|it| !self.lets(*it, way));
        let is_used_up = !self.fresh.is_empty() && given.end > self.fresh.start.midpoint(self.fresh.end);
        let makes_room = next.room(REMEMBERED) > 2 * self.room(REMEMBERED);
        is_used_up || makes_room || adds(&next.named, Way::InOrder) || adds(&next.passing, Way::Past)
    }

    pub fn is_full(&self) -> bool {
        self.room(USUAL_MAX) == 0
    }

    fn room(&self, size: usize) -> u64 {
        (size.saturating_sub(self.named.len()) as u64).saturating_sub(self.spent)
    }

    /// False if it has reached this `size`.
    fn add(&mut self, number: u64, way: Way, size: usize) -> bool {
        let has_room = self.room(size) > 0;
        self.named.extend(has_room.then_some(number));
        self.passing.extend((has_room && way == Way::Past).then_some(number));
        has_room
    }
}

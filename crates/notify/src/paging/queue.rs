//! In which order one rule's pages leave for one address.
//!
//! It is made from the cells as it is needed, a slice at a time: the pages that rank before any storm, and then the newest.
//! So it is never saved, and a new leader's first page waits for no backlog.

use std::collections::BTreeSet;

use super::page::{Class, Id, Ids, Page, Rank, Subject};
use super::shelf::{Event, FEW, Shelf};

/// So many openings, and as many ends, join at one time.
const SLICE: usize = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    rank: Rank,
    pub id: Id,
    pub is_end: bool,
    pub subject: Subject,
}

impl Entry {
    pub fn of(page: &Page, Event { id, is_end }: Event) -> Self {
        let rank = page.end.as_ref().filter(|_| is_end).map_or(page.rank, |end| end.rank);
        Self { rank, id, is_end, subject: page.subject }
    }

    /// The same, ranked behind all that a queue has.
    pub fn last_of(self, queue: &Queue) -> Self {
        let last = queue.entries.last().filter(|last| last.rank.class == Class::Unanswered);
        let moment_ms = last.map_or(u64::MAX, |last| last.rank.moment_ms.0 - 1);
        Self { rank: Rank::new(Class::Unanswered, moment_ms, 0), ..self }
    }

    /// When it opened or ended.
    pub fn moment_ms(self) -> u64 {
        self.rank.moment_ms.0
    }

    pub fn event(self) -> Event {
        Event { id: self.id, is_end: self.is_end }
    }
}

/// An entry may be out of date by the time that it comes up.
#[derive(Clone, Debug, Default)]
pub(super) struct Queue {
    entries: BTreeSet<Entry>,
    /// The openings and the ends that have been given an entry.
    known: [Ids; 2],
}

impl Queue {
    /// Gives entries to some more of the `owed` openings and ends, unless they are `held` back. False if others have yet to get one.
    pub fn refresh(
        &mut self,
        shelf: &Shelf,
        owed: [Ids; 2],
        mut is_held: impl FnMut(&Page, Entry) -> bool,
    ) -> bool {
        if self.entries.len() as u64 > 2 * (owed[0].len() + owed[1].len()) + SLICE as u64 {
            *self = Self::default();
        }
        let mut is_whole = true;
        for ((known, owed), is_end) in self.known.iter_mut().zip(owed).zip([false, true]) {
            *known &= &owed;
            let new = owed - &*known;
            is_whole &= new.len() <= SLICE as u64;
            let foremost = &new & &shelf.foremost[usize::from(is_end)];
            let ids = foremost.iter().rev().chain(new.iter().rev().filter(|id| !foremost.contains(*id)));
            for (id, page) in ids.take(SLICE).filter_map(|id| Some((id, shelf.get(id)?))) {
                known.insert(id);
                let entry = Entry::of(page, Event { id, is_end });
                self.entries.extend((!is_held(page, entry)).then_some(entry));
            }
        }
        is_whole
    }

    /// The next to leave. While few wait and `are_stuck` is false, that is the oldest. Otherwise the newest go first.
    pub fn first(&self, are_stuck: bool) -> Option<Entry> {
        if are_stuck {
            return self.entries.iter().take(FEW).min_by_key(|it| it.rank.moment_ms).copied();
        }
        if self.entries.len() > FEW {
            return self.entries.first().copied();
        }
        self.entries.iter().min_by_key(|it| (it.rank.moment_ms.0, it.is_end, it.rank.weight, it.id)).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, entry: Entry) {
        self.entries.insert(entry);
    }

    pub fn remove(&mut self, entry: &Entry) {
        self.entries.remove(entry);
    }

    /// Has an event get another entry at the next refresh, if it is still owed.
    pub fn put_back(&mut self, Event { id, is_end }: Event) {
        self.known[usize::from(is_end)].remove(id);
    }
}

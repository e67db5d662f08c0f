//! The time of which a new leader's store says nothing, though alerts may have fired in it.
//!
//! A coordinator that keeps running restores what the store forgets. One that has just started cannot, and a store that was
//! restored from a backup looks just like one that nobody has written to since.

use std::ops::Range;

use crate::store::Stored;
use crate::timing::MARKS_MS;
use crate::{Term, Tick};

/// What one coordinator knows of the time before it started.
#[derive(Clone, Debug, Default)]
pub(crate) struct UnknownPast {
    /// Whether it has held a read lease. The leader that gave it has dealt with that time.
    has_served: bool,
    /// The latest term that a site has followed, until its first claim.
    followed: Term,
    /// The terms between the store's last and its own first, if it had not served by then. None of them should exist.
    skipped: Option<Range<Term>>,
    has_lost_terms: bool,
}

impl UnknownPast {
    pub fn note_served(&mut self) {
        self.has_served = true;
    }

    pub fn note_claim(&mut self, expected: Term, term: Term) {
        if self.skipped.is_none() && !self.has_served {
            self.skipped = Some(Term(expected.0 + 1)..term);
            self.note_followed(self.followed);
        }
    }

    /// A site follows this term. True if that is the first sign that the store has forgotten one.
    pub fn note_followed(&mut self, term: Term) -> bool {
        self.followed = self.followed.max(term);
        let is_news = !self.has_lost_terms && self.skipped.as_ref().is_some_and(|it| it.contains(&term));
        self.has_lost_terms |= is_news;
        is_news
    }

    /// The ticks that a store which has just been claimed says nothing of.
    pub fn ticks(&self, stored: &Stored, started_unix_ms: u64) -> Option<Range<Tick>> {
        let all = self.has_lost_terms.then(|| Tick(0)..Tick::at(started_unix_ms));
        all.or_else(|| Self::before_start(stored, started_unix_ms)).filter(|_| !self.has_served)
    }

    /// The ticks from the store's last word of any site until this process started, unless a leader that ran until then
    /// could have left that gap: it stores the marks only now and then, and hears from a calm site once in a lease.
    fn before_start(stored: &Stored, started_unix_ms: u64) -> Option<Range<Tick>> {
        let last = stored.marks.values().map(|mark| mark.tick).max()?;
        let usual_ms = MARKS_MS + stored.rules.set.lease_ms();
        (last.end_ms() + usual_ms < started_unix_ms).then(|| last..Tick::at(started_unix_ms))
    }
}

//! A takeover in two parts, so that no other rule's page waits for a flood to be loaded.
//!
//! The rules that have the most alerts, pages or changes are **crowded**. A new leader takes over the others first, from
//! the head of the checkpoint, and pages for them. Meanwhile it takes over the crowded rules in just the same way on another
//! thread, and then joins the two. Until then it saves no checkpoint, and its other notes say of those rules what they did.
//! It only adds their **newcomers**: new incidents of groups of which neither the notes nor the changes since have anything else.

use std::collections::BTreeSet;

use safezone_protocol::{Reason, SiteId};

use super::saved::{Saved, largest};
use super::sieve::Sieve;
use super::{Bounds, Notes, PagingState, Takeover};
use crate::News;

/// The numbers that the other rules may use meanwhile, so that no two pages share one.
const NUMBERS_OF_OTHERS: u64 = 1 << 28;

/// What it takes to take over the crowded rules.
pub(crate) struct Crowded {
    rules: BTreeSet<String>,
    notes: Notes,
    takeover: Takeover,
    bounds: Bounds,
    news: News,
}

impl Crowded {
    /// Whether only the head of the checkpoint has been read.
    pub fn needs_checkpoint(&self) -> bool {
        self.notes.checkpoint.is_head()
    }

    /// None if that head was not of this `checkpoint`, which is then damaged or has been replaced by a late write.
    pub fn take_over(
        self,
        checkpoint: Option<Saved>,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> Option<PagingState> {
        let Self { rules, mut notes, takeover, bounds, news } = self;
        if notes.checkpoint.is_head() {
            notes.checkpoint = checkpoint.filter(|whole| whole.is_whole_of(&notes.checkpoint))?;
        }
        Some(PagingState::take_over(
            notes,
            &takeover,
            bounds,
            &news,
            NUMBERS_OF_OTHERS,
            |rule| rules.contains(rule),
            explain,
        ))
    }
}

impl PagingState {
    /// Carries on from the notes, and from the `news` since their checkpoint, for all rules but any that are crowded.
    pub(crate) fn take_over_uncrowded(
        notes: Notes,
        takeover: Takeover,
        bounds: Bounds,
        mut news: News,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> (Self, Option<Crowded>) {
        let mut rules = largest(news.changes.iter().map(|change| (change.rule.as_str(), 1)), bounds.slice);
        rules.extend(notes.checkpoint.left_out().cloned());
        if rules.is_empty() {
            return (Self::take_over(notes, &takeover, bounds, &news, 0, |_| true, explain), None);
        }
        let mut paging = Self::take_over(
            notes.clone(),
            &takeover,
            bounds,
            &news,
            0,
            |rule| !rules.contains(rule),
            &explain,
        );
        let Self { book, incidents, .. } = &mut paging;
        incidents.intake.pause(&rules, book.epoch);
        let trusts_notes = book.log.has_checkpoint() && !book.adoptions.are_possible();
        if let Some(saved) = notes.checkpoint.groups().filter(|_| trusts_notes) {
            incidents.intake.admit_newcomers([saved, Sieve::of(notes.recent.alerts())], &mut news, &bounds);
        }
        book.log.go_without(&rules, &notes.recent);
        let recent = notes.recent.pages().filter(|page| rules.contains(page.alert.rule()));
        let recent = BTreeSet::from_iter(recent.map(|page| page.number));
        let may_be_theirs = |number: &u64| *number <= notes.checkpoint.last_page() || recent.contains(number);
        for (receiver, outbox) in &mut book.outboxes {
            let progress = notes.receivers.get(receiver);
            outbox.go_without(&rules, progress.filter(|it| it.lineage == book.log.lineage), may_be_theirs);
            // The last leader may have delivered any of their pages without recording it.
            outbox.raise_to(book.epoch);
        }
        incidents.catch_up(book, takeover.now_ms, &news, bounds.slice, |rule| !rules.contains(rule), explain);
        (paging, Some(Crowded { rules, notes, takeover, bounds, news }))
    }

    /// Takes in the state of the crowded rules.
    pub(crate) fn join(&mut self, crowded: Self) {
        self.book.absorb(crowded.book);
        self.incidents.absorb(crowded.incidents);
    }
}

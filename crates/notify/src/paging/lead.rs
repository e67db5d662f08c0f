//! What only the leader has: the order in which pages leave, and the notes that it is saving.

use std::sync::Arc;

use reqwest::Url;
use safezone_protocol::{Epoch, Now, Term};
use safezone_rules::RuleSet;

use super::book::{ALERTMANAGER, Book};
use super::feed::{Feed, Item};
use super::outbox::{Capacity, Outbox, Outcome};
use super::saved::{Cells, Notes, UNSAVED, Writing};
use super::tickets::Tickets;
use super::{Page, PagingState, summaries, takeover};
use crate::Alert;
use crate::addresses::Address;

/// How often it looks whether a summary is called for, or has done its work.
const TEND_EVERY_MS: u64 = 100;

/// What a new leader knows of how its term began.
#[derive(Clone, Debug, Default)]
pub(crate) struct Takeover {
    pub term: Term,
    /// The first term that this process has led or followed. It would have noticed a later one's notes going backward.
    pub first_term: Term,
    pub now_ms: u64,
    pub webhooks: Vec<(Url, Capacity)>,
    pub alertmanagers: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Lead {
    term: Term,
    pub first_term: Term,
    pub took_over_ms: u64,
    tended_ms: u64,
    /// Both are in the order of the flags.
    addresses: Vec<Address>,
    outboxes: Vec<Outbox>,
    pub feed: Feed,
    /// How many notes have been made, the last writing among them, the stored cells, and any that are on their way to the store.
    notes: u64,
    writing: Arc<Writing>,
    stored: Option<Arc<Cells>>,
    unsaved: Option<Arc<Cells>>,
}

impl Lead {
    pub fn tend(&mut self, book: &mut Book, now_ms: u64) {
        if now_ms.abs_diff(self.tended_ms) >= TEND_EVERY_MS {
            self.tended_ms = now_ms;
            summaries::tend(book, now_ms, self.feed.has_all_resolutions());
            self.addresses.iter().for_each(|it| summaries::settle_generation(book, now_ms, &it.receiver));
        }
    }

    /// The notes of the state as it is, and whether their writing is new.
    fn make_notes(&mut self, book: &mut Book, tickets: &Tickets) -> (Notes, bool) {
        self.notes += 1;
        let version = (self.term, self.notes);
        let written: u64 = book.shelves.values().map(|shelf| shelf.written.len()).sum();
        let has_writing =
            std::mem::take(&mut book.has_new_writing) || 2 * written < self.writing.pages.len() as u64;
        if has_writing {
            self.writing = Arc::new(Writing { version, ..Writing::of(book, tickets.waits()) });
        }
        let (writing, addresses) = (self.writing.version, self.addresses.clone());
        let mut cells = Cells { version, writing, addresses, ..Cells::of(book) };
        self.outboxes.iter_mut().for_each(|outbox| outbox.reserve(book, &mut cells));
        book.has_new_cells = false;
        (Notes { cells: cells.into(), writing: self.writing.clone() }, has_writing)
    }
}

impl PagingState {
    /// Begins to lead, from the newest notes. It must have taken in every change of earlier terms.
    /// `rules_of` gives an earlier version of the rules.
    pub(crate) fn take_over(&mut self, takeover: Takeover, rules_of: impl Fn(u64) -> Option<RuleSet>) {
        let Takeover { term, first_term, now_ms, webhooks, alertmanagers } = takeover;
        let (book, notes) = (&mut self.book, self.notes.clone().unwrap_or_default());
        let Notes { cells, writing } = &notes;
        self.notes.iter().for_each(|it| it.cells.undo_edits(book, &rules_of));
        let lost = notes.fill(book, now_ms);
        self.intake.check_all(book, cells.through.max(Epoch::start_of(term)));
        self.tickets = Tickets::inherit(writing.waits.clone());
        let is_new_generation = cells.generation != book.generation();
        if is_new_generation {
            takeover::begin_generation(book, cells);
        }
        for (rule, receiver, ids) in lost {
            summaries::count_missed(book, now_ms, &rule, &receiver, &ids);
        }
        let addresses =
            Address::all(&Vec::from_iter(webhooks.iter().map(|(url, _)| url.clone())), &cells.addresses);
        // With another query it may be another receiver, which has heard of nothing.
        let moved = addresses.iter().filter(|it| it.has_changed(&cells.addresses));
        let moved = Vec::from_iter(moved.map(|it| it.receiver.clone()));
        let mut named = Vec::from_iter(addresses.iter().map(|it| it.receiver.clone()));
        named.extend((alertmanagers > 0).then(|| ALERTMANAGER.to_owned()));
        takeover::set_receivers(book, now_ms, &named, &moved);
        let was_away = |name| cells.receivers.get(name).is_some_and(|it| it.absent_since_ms.is_some());
        for Address { receiver, .. } in
            addresses.iter().filter(|it| is_new_generation || was_away(&it.receiver))
        {
            summaries::announce_generation(book, now_ms, receiver);
        }
        // Notes that the store has never had are saved whole: this replica's own, or those made from an earlier release's.
        book.has_new_writing |= writing.version != cells.writing;
        let outbox = |(address, (_, capacity)): (&Address, &(_, Capacity))| {
            Outbox::new(address.receiver.clone(), *capacity, book.epoch)
        };
        self.lead = Some(Lead {
            term,
            first_term,
            took_over_ms: now_ms,
            tended_ms: 0,
            outboxes: addresses.iter().zip(&webhooks).map(outbox).collect(),
            addresses,
            feed: Feed::new(book, alertmanagers, now_ms, cells.version.0 < first_term),
            notes: cells.version.1,
            writing: writing.clone(),
            stored: None,
            unsaved: None,
        });
    }

    /// Stops leading. What it has not saved is still true, unless a later leader says otherwise.
    pub(crate) fn step_down(&mut self) {
        let Some(mut lead) = self.lead.take() else { return };
        let (mut notes, _) = lead.make_notes(&mut self.book, &self.tickets);
        Arc::make_mut(&mut notes.writing).version = UNSAVED;
        self.notes = Some(notes);
    }

    /// None if nothing is to be saved, and otherwise whether a page waits for that.
    pub(crate) fn needs_notes(&self) -> Option<bool> {
        let lead = self.lead.as_ref()?;
        let is_urgent = lead.stored.is_none() || lead.outboxes.iter().any(|it| it.needs_note);
        (is_urgent || self.book.has_new_cells || self.book.has_new_writing).then_some(is_urgent)
    }

    /// The next notes to save, and whether their writing is new.
    pub(crate) fn next_notes(&mut self) -> Option<(Notes, bool)> {
        let lead = self.lead.as_mut()?;
        let (notes, has_writing) = lead.make_notes(&mut self.book, &self.tickets);
        lead.unsaved = Some(notes.cells.clone());
        Some((notes, has_writing))
    }

    /// The store has those notes.
    pub(crate) fn note_saved(&mut self) {
        let Some(lead) = &mut self.lead else { return };
        let Some(cells) = lead.unsaved.take() else { return };
        for (rule, shelf) in &mut self.book.shelves {
            let listed = cells.rules.get(rule).map(|it| &it.open | &it.ended);
            shelf.lapse(&(shelf.settled() - listed.unwrap_or_default()));
        }
        lead.outboxes.iter_mut().for_each(|outbox| outbox.note_saved(&self.book, cells.version.1));
        lead.stored = Some(cells);
    }

    fn lead(&mut self) -> (&mut Lead, &mut Book) {
        (self.lead.as_mut().expect("only a leader has loops that send"), &mut self.book)
    }

    /// How many pages wait for the `nth` webhook, and how many of those it has failed to take.
    pub(crate) fn backlog(&self, nth: usize) -> (u64, u64) {
        self.lead.as_ref().map(|lead| lead.outboxes[nth].backlog(&self.book)).unwrap_or_default()
    }

    /// The number and the pages of a request to make of it now. They are all of one rule.
    pub(crate) fn next_pages(&mut self, nth: usize, now: Now) -> Option<(u64, Vec<Page>)> {
        let (lead, book) = self.lead();
        let notes = Vec::from_iter([lead.stored.as_deref()?].into_iter().chain(lead.unsaved.as_deref()));
        lead.outboxes[nth].next(book, now, &notes)
    }

    /// Takes in what became of that request.
    pub(crate) fn settle(&mut self, nth: usize, steady_ms: u64, request: u64, outcome: Outcome) {
        let (lead, book) = self.lead();
        lead.outboxes[nth].settle(book, steady_ms, request, outcome, lead.notes + 1);
    }

    /// What Alertmanager is to be sent.
    pub(crate) fn feed(&mut self) -> &mut Feed {
        &mut self.lead().0.feed
    }

    /// The next request to a replica of Alertmanager, if one is due.
    pub(crate) fn next_alerts(&mut self, nth: usize, now_ms: u64) -> Option<Vec<(Item, Arc<Alert>)>> {
        let (lead, book) = self.lead();
        lead.feed.note_shown(book, nth, now_ms);
        let items = lead.feed.next(book, nth, now_ms, lead.stored.as_deref())?;
        let alert = |item: Item| book.alert(&item.0, item.1).map(|alert| (item, Arc::new(alert)));
        Some(items.into_iter().filter_map(alert).collect())
    }

    /// The replica has taken the first of these, and refused the second.
    pub(crate) fn note_answer(&mut self, nth: usize, now_ms: u64, items: [&[Item]; 2], was_quick: bool) {
        let (lead, book) = self.lead();
        lead.feed.replica(nth).note_answer(now_ms, items[0], items[1], was_quick);
        lead.feed.note_taken(book, nth, now_ms, items[0]);
    }

    pub(crate) fn note_failure(&mut self, nth: usize, items: &[Item], has_timed_out: bool) {
        let (lead, book) = self.lead();
        lead.feed.replica(nth).note_failure(book, items, has_timed_out);
    }

    /// Has it sent again the resolutions of the incidents that ended by a Unix time. True if there are any.
    pub(crate) fn repeat_resolutions(&mut self, nth: usize, through_unix_ms: u64) -> bool {
        let (lead, book) = self.lead();
        lead.feed.replica(nth).repeat_resolutions(book, through_unix_ms)
    }
}

//! Which of one rule's alerts a webhook is told of next.
//!
//! One alert's pages leave in order and one at a time. Each waits until the store has the answer to the last, so that a new
//! leader's repeat never undoes a later page. An alert whose page fails is set aside, and the others go on.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::Outcome;
use crate::paging::page::{Ids, Subject};
use crate::paging::queue::{Entry, Queue};
use crate::paging::shelf::{Account, Event, FEW, Shelf};

/// A page that fails is tried after this pause so many times, and then ever less often, up to the longest pause.
const FIRST_PAUSE_MS: u64 = 50;
const QUICK_TRIES: u32 = 12;
const LONGEST_PAUSE_MS: u64 = 1000;

/// A page on which the receiver hangs holds up its rule for a second or two at each try. If others are taken meanwhile, it
/// gets pauses in this range.
const HANGING_PAUSES_MS: [u64; 2] = [10_000, 60_000];

/// The pause after a new page that was refused. That page is known not to have arrived, so trying many costs nothing later.
const REFUSED_PAUSE_MS: u64 = 5;

#[derive(Clone, Copy, Debug, Default)]
struct Failure {
    tries: u32,
    pause_ms: u64,
    /// How many pages the receiver had taken when this one first failed, and when it last did.
    first_deliveries: u64,
    deliveries: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Lane {
    queue: Queue,
    /// The version of the shelf whose every page has an entry.
    version: Option<u64>,
    /// The alerts that are in a request, are `failed` or are `unrecorded`.
    busy: HashSet<Subject>,
    failed: HashMap<Subject, Failure>,
    /// Those that are not being tried just now, by their tries and then by when they are due.
    retries: BTreeSet<(u32, u64, Subject)>,
    /// The alerts whose last page was taken, each with the number of the first note that says so.
    unrecorded: Vec<(u64, Subject)>,
    /// How many new pages have failed in a row.
    streak: u32,
    fresh_due_ms: u64,
    retry_due_ms: u64,
    /// Retries and new pages take turns.
    has_retried: bool,
}

impl Lane {
    pub fn failed(&self) -> usize {
        self.failed.len()
    }

    pub fn is_idle(&self) -> bool {
        self.busy.is_empty()
    }

    pub fn refresh(&mut self, shelf: &Shelf, account: &Account) {
        if self.version != Some(shelf.version) {
            let owed = [account.unheard.clone(), &account.unsettled & &shelf.ended];
            self.version = self.queue.refresh(shelf, owed, |_, _| false).then_some(shelf.version);
        }
    }

    /// Takes at `most` so many events, each of another alert, and each one that `may_leave`.
    pub fn next(
        &mut self,
        now_ms: u64,
        most: usize,
        (shelf, account): (&Shelf, &Account),
        mut may_leave: impl FnMut(Subject, Event) -> bool,
    ) -> Vec<(Subject, Event)> {
        let has_fresh = now_ms >= self.fresh_due_ms && self.queue.len() > 0;
        let is_retrys_turn =
            !(std::mem::take(&mut self.has_retried) && has_fresh) && now_ms >= self.retry_due_ms;
        while let Some(retry) =
            self.retries.iter().find(|it| it.1 <= now_ms).copied().filter(|_| is_retrys_turn)
        {
            let (subject, event) = (retry.2, shelf.next_event(account, retry.2));
            if event.is_some_and(|event| !may_leave(subject, event)) {
                break;
            }
            self.retries.remove(&retry);
            if let Some(event) = event {
                self.has_retried = true;
                return vec![(subject, event)];
            }
            self.failed.remove(&subject);
            self.busy.remove(&subject);
        }
        // While the receiver fails, no more batches are broken up.
        let (most, mut events) = (if self.streak > 0 { 1 } else { most }, Vec::new());
        while let Some(entry @ Entry { subject, .. }) =
            self.queue.first().filter(|_| has_fresh && events.len() < most)
        {
            if let Some(event) = shelf.next_event(account, subject).filter(|_| !self.busy.contains(&subject))
            {
                if !may_leave(subject, event) {
                    break;
                }
                self.busy.insert(subject);
                events.push((subject, event));
            }
            self.queue.remove(&entry);
        }
        events
    }

    pub fn note_taken(&mut self, subject: Subject, note: u64) {
        self.failed.remove(&subject);
        self.unrecorded.push((note, subject));
        (self.streak, self.fresh_due_ms) = (0, 0);
    }

    /// The receiver takes pages again, after so many `deliveries`. Those that have failed only since may have failed for no fault of their own.
    pub fn note_return(&mut self, deliveries: u64) {
        let is_due = |it: &(_, _, Subject)| self.failed[&it.2].first_deliveries == deliveries;
        let due = Vec::from_iter(self.retries.extract_if(.., is_due));
        if !due.is_empty() {
            (self.fresh_due_ms, self.retry_due_ms) = (0, 0);
        }
        self.retries.extend(due.into_iter().map(|(tries, _, subject)| (tries, 0, subject)));
    }

    /// Whether its pages wait for no storm.
    pub fn is_short(&self) -> bool {
        self.queue.len() <= FEW
    }

    /// The request with these alerts has failed. The receiver has taken so many `deliveries` in all.
    pub fn note_failure(&mut self, now_ms: u64, subjects: &[Subject], outcome: Outcome, deliveries: u64) {
        if self.failed.contains_key(&subjects[0]) {
            self.retry_due_ms = now_ms + FIRST_PAUSE_MS;
        } else {
            let doubled = (FIRST_PAUSE_MS << self.streak.min(8)).min(LONGEST_PAUSE_MS);
            self.fresh_due_ms =
                now_ms + if matches!(outcome, Outcome::Refused(_)) { REFUSED_PAUSE_MS } else { doubled };
            self.streak += 1;
        }
        for &subject in subjects {
            let first = Failure { first_deliveries: deliveries, deliveries, ..Failure::default() };
            let failure = self.failed.entry(subject).or_insert(first);
            let [least, most] = match outcome {
                Outcome::TimedOut if deliveries > failure.deliveries => HANGING_PAUSES_MS,
                _ if failure.tries < QUICK_TRIES => [FIRST_PAUSE_MS; 2],
                _ => [FIRST_PAUSE_MS, LONGEST_PAUSE_MS],
            };
            (failure.tries, failure.deliveries) = (failure.tries.saturating_add(1), deliveries);
            failure.pause_ms = (2 * failure.pause_ms).clamp(least, most);
            self.retries.insert((failure.tries, now_ms + failure.pause_ms, subject));
        }
    }

    /// The pages that are likely to leave after the next note: so many from the queue, and as many retries.
    pub fn upcoming(&self, shelf: &Shelf, account: &Account, most: usize) -> Ids {
        let subjects = self
            .queue
            .iter()
            .map(|it| it.subject)
            .take(most)
            .chain(self.retries.iter().map(|it| it.2).take(most));
        let subjects = subjects.chain(self.unrecorded.iter().map(|it| it.1));
        subjects.filter_map(|subject| shelf.of(subject).find(|id| account.unheard.contains(*id))).collect()
    }

    /// The store has the note with this number. An alert that has more to tell goes on in the place of its latest news.
    pub fn note_saved(&mut self, note: u64, cell: Option<(&Shelf, &Account)>) {
        for (_, subject) in self.unrecorded.extract_if(.., |(first, _)| *first <= note) {
            self.busy.remove(&subject);
            let Some((shelf, account)) = cell else { continue };
            let Some(next) = shelf.next_event(account, subject) else { continue };
            let latest = shelf.of(subject).next_back().filter(|id| account.unheard.contains(*id));
            let events = latest.map(|id| Event { id, is_end: false }).into_iter().chain([next]);
            events
                .filter_map(|it| Some(Entry::of(shelf.get(it.id)?, it)))
                .min()
                .into_iter()
                .for_each(|it| self.queue.insert(it));
        }
    }
}

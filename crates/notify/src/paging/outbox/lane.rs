//! Which of one rule's alerts a webhook is told of next.
//!
//! One alert's pages leave in order and one at a time. Each waits until the store has the answer to the last, so that a new
//! leader's repeat never undoes a later page. An alert whose page fails is set aside, and the others go on.
//! Pages that open together often fail together, so after a failure the newest page is tried first.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{Outcome, Pick};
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

/// So many new pages in a row may fail otherwise before that is taken for an outage. Each of them may have arrived, so no
/// summary can stand for it.
const QUICK_STREAK: u32 = 1000;

#[derive(Clone, Copy, Debug, Default)]
struct Failure {
    tries: u32,
    pause_ms: u64,
    /// How many pages the receiver had taken when this one first failed, and when it last did.
    first_deliveries: u64,
    deliveries: u64,
    /// The page, if the receiver has never said more than that it is unavailable.
    unavailable: Option<Event>,
}

/// What a lane may send at its turn.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    /// The pages in a request.
    pub most: usize,
    pub may_retry: bool,
    /// Whether one of its requests has long been unanswered.
    pub is_hanging: bool,
    /// Whether no other request can leave after this one. That place is kept for a page that is newer than all that were tried.
    pub is_last: bool,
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
    /// The alerts whose failure has been put down to an outage once. Their next failure is their own.
    requeued: HashSet<Subject>,
    /// The alerts whose last page was taken, each with the number of the first note that says so.
    unrecorded: Vec<(u64, Subject)>,
    /// How many new pages have failed in a row.
    streak: u32,
    /// When the newest page that has left opened or ended.
    newest_ms: u64,
    fresh_due_ms: u64,
    retry_due_ms: u64,
    /// Its retries and new pages take turns, when both may leave.
    has_retried: bool,
}

impl Lane {
    pub fn failed(&self) -> usize {
        self.failed.len()
    }

    pub fn has_failed(&self, subject: Subject) -> bool {
        self.failed.contains_key(&subject)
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

    fn has_fresh(&self, now_ms: u64) -> bool {
        now_ms >= self.fresh_due_ms && self.queue.len() > 0
    }

    /// Whether it has pages that have not been tried, and that go before any retry. The rest of a storm would hold
    /// retries up for too long.
    pub fn has_untried(&self, now_ms: u64) -> bool {
        let has_news = || self.queue.first(false).is_some_and(|it| it.moment_ms() > self.newest_ms);
        self.has_fresh(now_ms) && (self.is_short() || has_news())
    }

    /// Takes at `most` so many events, each of another alert, and each one that `may_leave`.
    pub fn next(
        &mut self,
        now_ms: u64,
        Turn { most, may_retry, is_hanging, is_last }: Turn,
        (shelf, account): (&Shelf, &Account),
        mut may_leave: impl FnMut(Event) -> bool,
    ) -> Vec<(Subject, Event)> {
        let has_fresh = self.has_fresh(now_ms);
        let gives_way = std::mem::take(&mut self.has_retried) && has_fresh;
        let is_retrys_turn = may_retry && !is_last && !gives_way && now_ms >= self.retry_due_ms;
        while let Some(retry) =
            self.retries.iter().find(|it| it.1 <= now_ms).copied().filter(|_| is_retrys_turn)
        {
            let (subject, event) = (retry.2, shelf.next_event(account, retry.2));
            if event.is_some_and(|event| !may_leave(event)) {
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
        let mut moment_ms = None;
        while let Some(entry @ Entry { subject, .. }) =
            self.queue.first(is_hanging || self.streak > 0).filter(|_| has_fresh && events.len() < most)
        {
            if let Some(event) = shelf.next_event(account, subject).filter(|_| !self.busy.contains(&subject))
            {
                // A new page must not share the fate of the older ones that may hang.
                let is_apart = is_hanging && *moment_ms.get_or_insert(entry.moment_ms()) != entry.moment_ms();
                let is_old =
                    is_last && is_hanging && events.is_empty() && entry.moment_ms() <= self.newest_ms;
                if is_apart || is_old || !may_leave(event) {
                    break;
                }
                self.newest_ms = self.newest_ms.max(entry.moment_ms());
                self.busy.insert(subject);
                events.push((subject, event));
            }
            self.queue.remove(&entry);
        }
        events
    }

    pub fn note_taken(&mut self, subject: Subject, note: u64) {
        self.failed.remove(&subject);
        self.requeued.remove(&subject);
        self.unrecorded.push((note, subject));
        (self.streak, self.fresh_due_ms) = (0, 0);
    }

    /// The receiver takes pages again, after so many `deliveries`. Those that have failed only since may have failed for no fault of their own.
    /// So they are due at once, and those that met an outage get back their places in the queue.
    pub fn note_return(&mut self, deliveries: u64) {
        let is_due = |it: &(_, _, Subject)| self.failed[&it.2].first_deliveries == deliveries;
        let due = Vec::from_iter(self.retries.extract_if(.., is_due));
        if !due.is_empty() {
            (self.fresh_due_ms, self.retry_due_ms) = (0, 0);
        }
        for (tries, _, subject) in due {
            if let Some(event) = self.failed[&subject].unavailable.filter(|_| self.requeued.insert(subject)) {
                self.failed.remove(&subject);
                self.busy.remove(&subject);
                self.queue.put_back(event);
                (self.version, self.streak) = (None, 0);
            } else {
                self.retries.insert((tries, 0, subject));
            }
        }
    }

    /// Whether its pages wait for no storm.
    pub fn is_short(&self) -> bool {
        self.queue.len() <= FEW
    }

    /// The request with these alerts has failed. The receiver has taken so many `deliveries` in all.
    pub fn note_failure(&mut self, now_ms: u64, picks: &[Pick], outcome: Outcome, deliveries: u64) {
        if self.failed.contains_key(&picks[0].0) {
            self.retry_due_ms = now_ms + FIRST_PAUSE_MS;
        } else {
            self.fresh_due_ms = now_ms
                + match outcome {
                    Outcome::Refused(_) => REFUSED_PAUSE_MS,
                    _ if self.streak >= QUICK_STREAK => LONGEST_PAUSE_MS,
                    _ => 0,
                };
            self.streak += 1;
        }
        for &(subject, event) in picks {
            let first = Failure {
                first_deliveries: deliveries,
                deliveries,
                unavailable: Some(event),
                ..Failure::default()
            };
            let failure = self.failed.entry(subject).or_insert(first);
            failure.unavailable = failure.unavailable.filter(|_| outcome == Outcome::Unavailable);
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

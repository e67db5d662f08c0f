//! What the leader sends one webhook next.
//!
//! Each rule has a [`Lane`], and the lanes take turns. So one rule's flood, or a page that the receiver refuses, holds up
//! no other rule's page. None of this is saved: a new leader finds what is owed in the cells.

mod lane;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use safezone_protocol::timing::PROMISE_MS;
use safezone_protocol::{Epoch, Now};

use self::lane::{Lane, Turn};
use super::book::Book;
use super::page::{FIRST_TICKET, Subject};
use super::saved::Cells;
use super::shelf::{Event, Shelf};
use super::{Page, summaries};
use crate::storm::GROUPS_MIN;

/// How long a receiver has to answer.
pub(crate) const TIMEOUT_MS: u64 = 5000;

/// No page waits longer than this for another rule's request. It is what the 3 s leave of a page's time, when it is
/// decided at the end of a beat.
const SLOW_MS: u64 = 1000;

/// So many requests may be open beyond the declared concurrency, because they are slow.
const SLOW_MAX: usize = 7;

/// The pause after a request that did not get through. Each rule's tries have their own, but there may be a thousand rules.
const UNAVAILABLE_PAUSE_MS: u64 = 20;

/// A storm is taken to need as long for each page as the quickest of the last answers. They are at least so many, and took
/// so long together, so that neither a stall nor a leader's first connection makes a summary.
const ANSWERS_KEPT: usize = 4;
const ANSWERS_KEPT_MS: u64 = 100;

/// For each rule, a note lets so many requests' worth of waiting pages leave, up to the most.
const RESERVED_REQUESTS: usize = 500;
const RESERVED_MAX: usize = 5000;

/// What became of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Taken,
    /// The receiver answered with this error status, which may be for what the request held.
    Refused(u16),
    /// The receiver could not be reached, or said that it takes nothing just now.
    Unavailable,
    TimedOut,
}

/// What a webhook's flags say that it can take.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Capacity {
    /// The pages in a request, and the requests at one time.
    pub batch: usize,
    pub concurrency: usize,
}

/// An event that is to leave, with its alert.
type Pick = (Subject, Event);

#[derive(Clone, Debug)]
struct Request {
    rule: String,
    /// Each with whether an earlier request may have delivered it.
    events: Vec<(Subject, Event, bool)>,
    left_ms: u64,
    epoch: Epoch,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Outbox {
    receiver: String,
    capacity: Capacity,
    lanes: BTreeMap<String, Lane>,
    /// The rule whose page was tried last.
    turn: String,
    /// By their numbers. They share an epoch, since the receiver may take them in any order, and drops a page with a lower
    /// one than it has seen. So one that a later epoch has overtaken is made again, whatever its answer.
    open: BTreeMap<u64, Request>,
    requests: u64,
    /// The receiver may have seen this epoch, so no page may leave with a lower one.
    epoch: Epoch,
    /// Whether a page with a later epoch waits for the open requests to end. No more join them, unless they are slow.
    is_draining: bool,
    /// The pages that were given up with that epoch. They may still arrive, and only a later epoch shows that they are older
    /// than their alerts' next pages.
    given_up: HashMap<Subject, Event>,
    /// Since when retries have given way to pages that had not been tried. Once those are late anyway, the two take turns.
    put_off_since_ms: Option<u64>,
    is_failing: bool,
    due_ms: u64,
    deliveries: u64,
    /// How long the last few answers took, newest first.
    took_ms: VecDeque<u64>,
    /// Whether a page waits for the next note.
    pub needs_note: bool,
}

impl Outbox {
    /// An earlier leader may have sent any `epoch` up to this one.
    pub fn new(receiver: String, capacity: Capacity, epoch: Epoch) -> Self {
        Self { receiver, capacity, epoch, ..Self::default() }
    }

    /// How many pages wait, and how many alerts' have failed.
    pub fn backlog(&self, book: &Book) -> (u64, u64) {
        let waiting = book.shelves.values().map(|shelf| shelf.owed(&self.receiver));
        (waiting.sum(), self.lanes.values().map(|lane| lane.failed() as u64).sum())
    }

    /// How many of the open requests are not slow yet.
    fn at_work(&self, now_ms: u64) -> usize {
        self.open.values().filter(|it| now_ms < it.left_ms + SLOW_MS).count()
    }

    /// The number and the pages of a request to make now. `notes` are the stored cells, and any that are on their way.
    pub fn next(&mut self, book: &mut Book, now: Now, notes: &[&Cells]) -> Option<(u64, Vec<Page>)> {
        let (concurrency, now_ms) = (self.capacity.concurrency, now.steady_ms);
        let at_work = self.at_work(now_ms);
        let is_full = at_work >= concurrency || self.open.len() >= concurrency + SLOW_MAX;
        self.is_draining &= at_work > 0;
        if is_full || self.is_draining || now_ms < self.due_ms {
            return None;
        }
        let rules = [(Excluded(self.turn.as_str()), Unbounded), (Unbounded, Included(self.turn.as_str()))];
        let rules = rules.into_iter().flat_map(|rules| book.shelves.range::<str, _>(rules));
        // An open summary may have done its work.
        let is_owed =
            |shelf: &Shelf| shelf.owed(&self.receiver) > 0 || shelf.open.max() >= Some(FIRST_TICKET);
        let rules = rules.filter(|(_, shelf)| shelf.accounts.contains_key(&self.receiver) && is_owed(shelf));
        let rules = Vec::from_iter(rules.map(|(rule, _)| rule.clone()));
        let has_both = self.has_retries_and_untried(book, now_ms, &rules);
        self.put_off_since_ms = has_both.then(|| self.put_off_since_ms.unwrap_or(now_ms));
        if self.puts_off_retries(now_ms) {
            let untried = self.next_of(book, now, notes, &rules, false);
            if untried.is_some() || self.is_draining {
                return untried;
            }
        }
        self.next_of(book, now, notes, &rules, true)
    }

    fn puts_off_retries(&self, now_ms: u64) -> bool {
        self.put_off_since_ms.is_some_and(|since_ms| now_ms < since_ms + PROMISE_MS)
    }

    fn has_retries_and_untried(&mut self, book: &Book, now_ms: u64, rules: &[String]) -> bool {
        self.lanes.values().any(|lane| lane.failed() > 0)
            && rules.iter().any(|rule| {
                let (shelf, lane) = (&book.shelves[rule], self.lanes.entry(rule.clone()).or_default());
                lane.refresh(shelf, &shelf.accounts[&self.receiver]);
                lane.has_untried(now_ms)
            })
    }

    /// The same, from the first of these rules that has a page to send.
    fn next_of(
        &mut self,
        book: &mut Book,
        now: Now,
        notes: &[&Cells],
        rules: &[String],
        may_retry: bool,
    ) -> Option<(u64, Vec<Page>)> {
        let (Capacity { batch, concurrency }, now_ms) = (self.capacity, now.steady_ms);
        let (at_work, is_last) = (self.at_work(now_ms), self.open.len() + 1 == concurrency + SLOW_MAX);
        let is_put_off = self.puts_off_retries(now_ms);
        for rule in rules {
            self.note_storm(book, now.unix_ms, rule);
            // A receiver may be slow with every page. More of one rule's would then only queue there.
            let hangs_ms = SLOW_MS.max(2 * self.took_ms.front().unwrap_or(&SLOW_MS));
            let own = || self.open.values().filter(|it| it.rule == *rule);
            let hanging = own().filter(|it| now_ms >= it.left_ms + hangs_ms).count();
            if own().count() - hanging >= concurrency {
                continue;
            }
            let (shelf, lane) = (&book.shelves[rule], self.lanes.entry(rule.clone()).or_default());
            let account = &shelf.accounts[&self.receiver];
            lane.refresh(shelf, account);
            let may_retry = may_retry && !(is_put_off && lane.has_untried(now_ms));
            let may_leave = |event: Event| {
                let is_saved = notes.iter().all(|note| note.lets_leave(book, rule, &self.receiver, event));
                self.needs_note |= !is_saved;
                self.is_draining |= is_saved && at_work > 0 && shelf.order(event).0 > self.epoch;
                is_saved && !self.is_draining
            };
            let events = lane.next(
                now_ms,
                Turn { most: batch, may_retry, is_hanging: hanging > 0, is_last },
                (shelf, account),
                may_leave,
            );
            if let Some((subject, _)) = events.first() {
                self.put_off_since_ms.take_if(|_| lane.has_failed(*subject));
                return Some(self.begin(book, now_ms, rule.clone(), &events));
            }
        }
        None
    }

    fn note_storm(&self, book: &mut Book, unix_ms: u64, rule: &str) {
        let shelf = &book.shelves[rule];
        let waiting = (shelf.open_incidents(0) & &shelf.accounts[&self.receiver].unheard).len();
        let Capacity { batch, concurrency } = self.capacity;
        let has_answers = self.took_ms.iter().sum::<u64>() >= ANSWERS_KEPT_MS;
        let each_ms = self.took_ms.iter().min().filter(|_| has_answers).unwrap_or(&1);
        let needed_ms = waiting * each_ms / concurrency as u64;
        let are_late = batch == 1 && waiting >= GROUPS_MIN as u64 && needed_ms > PROMISE_MS;
        summaries::note_storm(book, unix_ms, rule, &self.receiver, waiting, are_late);
    }

    fn begin(&mut self, book: &mut Book, now_ms: u64, rule: String, events: &[Pick]) -> (u64, Vec<Page>) {
        let may_be_undone = |(of, event): &Pick| self.given_up.get(of).is_some_and(|it| it != event);
        if self.open.is_empty() || events.iter().any(may_be_undone) {
            let own = events.iter().map(|(_, event)| book.shelves[&rule].order(*event).0).max();
            // Requests that leave side by side take an epoch that does for all that wait.
            let epoch = own.filter(|_| self.capacity.concurrency == 1).unwrap_or(book.epoch);
            if epoch > self.epoch {
                self.epoch = epoch;
                self.given_up.clear();
            }
        }
        let page = |(_, it): &Pick| Some(Page::of(*it, self.epoch, Arc::new(book.alert(&rule, *it)?)));
        let pages = events.iter().filter_map(page).collect();
        let tried = &mut book.account(&rule, &self.receiver).tried;
        let events = events.iter().map(|&(of, it)| (of, it, it.is_end || !tried.insert(it.id))).collect();
        self.turn.clone_from(&rule);
        self.requests += 1;
        self.open.insert(self.requests, Request { rule, events, left_ms: now_ms, epoch: self.epoch });
        (self.requests, pages)
    }

    /// Takes in what became of a request. The next note to be made has the number `note`.
    pub fn settle(&mut self, book: &mut Book, now_ms: u64, request: u64, outcome: Outcome, note: u64) {
        let Some(Request { rule, events, left_ms, epoch }) = self.open.remove(&request) else { return };
        let outcome =
            if outcome == Outcome::Taken && epoch < self.epoch { Outcome::Unavailable } else { outcome };
        let picks = Vec::from_iter(events.iter().map(|(subject, event, _)| (*subject, *event)));
        if std::mem::replace(&mut self.is_failing, outcome != Outcome::Taken) && outcome == Outcome::Taken {
            self.lanes.values_mut().for_each(|lane| lane.note_return(self.deliveries));
        }
        let (lane, account) =
            (self.lanes.entry(rule.clone()).or_default(), book.account(&rule, &self.receiver));
        if outcome == Outcome::TimedOut {
            self.given_up.extend(picks.iter().copied().filter(|_| epoch == self.epoch));
        } else {
            self.took_ms.push_front((now_ms - left_ms).max(1));
            while self.took_ms.len() > ANSWERS_KEPT
                && self.took_ms.iter().rev().skip(1).sum::<u64>() >= ANSWERS_KEPT_MS
            {
                self.took_ms.pop_back();
            }
        }
        if outcome == Outcome::Taken {
            for &(subject, event, _) in &events {
                account.acknowledge(event);
                lane.note_taken(subject, note);
                self.deliveries += 1;
            }
            self.due_ms = 0;
            // An incident that is already over has its resolution waiting for the note.
            self.needs_note |=
                lane.is_short() && book.shelves[&rule].ended.contains(events[0].1.id) && !events[0].1.is_end;
            return;
        }
        for (_, event, was_tried) in &events {
            (matches!(outcome, Outcome::Refused(_)) && !was_tried).then(|| account.tried.remove(event.id));
        }
        lane.note_failure(now_ms, &picks, outcome, self.deliveries);
        if outcome == Outcome::Unavailable {
            self.due_ms = now_ms + UNAVAILABLE_PAUSE_MS;
        }
    }

    /// Has a note expect tries of the pages that are next in line, so that they need not wait for another.
    pub fn reserve(&mut self, book: &Book, cells: &mut Cells) {
        let most = (RESERVED_REQUESTS * self.capacity.batch * self.capacity.concurrency).min(RESERVED_MAX);
        self.needs_note = false;
        for (rule, saved) in &mut cells.rules {
            if let Some(account) = saved.accounts.get_mut(&self.receiver).filter(|it| !it.unheard.is_empty())
            {
                let (shelf, lane) = (&book.shelves[rule], self.lanes.entry(rule.clone()).or_default());
                lane.refresh(shelf, account);
                account.tried |= lane.upcoming(shelf, account, most);
            }
        }
    }

    pub fn note_saved(&mut self, book: &Book, note: u64) {
        self.lanes.retain(|rule, lane| {
            let cell =
                book.shelves.get(rule).and_then(|shelf| Some((shelf, shelf.accounts.get(&self.receiver)?)));
            lane.note_saved(note, cell);
            !lane.is_idle() || cell.is_some_and(|(_, account)| !account.unsettled.is_empty())
        });
    }
}

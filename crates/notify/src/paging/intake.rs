//! Makes one page of each stored incident, at every replica.
//!
//! Whether an incident begins, goes on or ends is decided before its change is stored. So replicas that read the same
//! changes have the same pages, and a new leader needs only to learn which of them each receiver has acknowledged.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use safezone_protocol::store::OfGroup;
use safezone_protocol::{AlertId, Epoch, Incident, Storm};
use safezone_rules::Rule;
use safezone_store::record::Stamp;
use safezone_store::{Published, render};

use super::book::Book;
use super::page::{Basis, Class, End, FIRST_TICKET, Finding, Id, Ids, Page, Rank, Text, Why};
use crate::labels::Style;
use crate::{Counts, News};

/// How often it looks whether the pages of earlier generations may end. That can come about with no change.
const OLDER_PAGES_MS: u64 = 1000;

#[derive(Clone, Debug, Default)]
pub(super) struct Intake {
    /// The last change that has been read, and those that have yet to be taken in.
    pub read: Epoch,
    backlog: VecDeque<Published>,
    bases: Vec<Weak<Basis>>,
    /// By rule, its last own change that had a cut.
    pub judged: HashMap<String, Epoch>,
    /// By rule, the open pages that are to be compared with the store, since an edit or a takeover can end an incident with no change.
    unchecked: BTreeMap<String, Range<Id>>,
    /// The stored states may lag behind the changes after this one.
    checked_through: Epoch,
    older_pages_due_ms: u64,
}

impl Intake {
    pub fn is_behind(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn has_work(&self) -> bool {
        self.is_behind() || !self.unchecked.is_empty()
    }

    /// The records that the pages are made from.
    pub fn records(&mut self) -> Vec<Stamp> {
        self.bases.retain(|basis| basis.strong_count() > 0);
        let waiting = self.backlog.iter().map(Published::stamp);
        let mut stamps =
            Vec::from_iter(self.bases.iter().filter_map(|it| Some(it.upgrade()?.stamp)).chain(waiting));
        stamps.dedup();
        stamps
    }

    pub fn read(&mut self, book: &mut Book, News { stored, changes, has_gap }: News) {
        let has_new_rules = !Arc::ptr_eq(&book.stored.rules.set, &stored.rules.set);
        let is_edited = has_new_rules || book.stored.fleet.version != stored.fleet.version;
        if is_edited || has_gap || book.stored.term != stored.term {
            self.check_all(book, self.read.max(Epoch::start_of(stored.term)));
        }
        if has_new_rules {
            for rule in stored.rules.set.rules() {
                if book.rule(&rule.name).is_some_and(|old| old.annotations != rule.annotations)
                    && let Some(shelf) = book.shelves.get_mut(&rule.name)
                {
                    shelf.reworded |= &shelf.open;
                }
            }
            book.indexes = stored.rules.set.rules().iter().map(|rule| rule.name.clone()).zip(0..).collect();
            self.judged.retain(|name, _| book.indexes.contains_key(name));
        }
        book.stored = stored;
        let read = self.read;
        self.backlog.extend(changes.into_iter().filter(|change| change.epoch() > read));
        self.read = self.backlog.back().map_or(read, Published::epoch);
    }

    /// Has every open page compared with the store, unless it has changed since `epoch`.
    pub fn check_all(&mut self, book: &Book, epoch: Epoch) {
        self.checked_through = self.checked_through.max(epoch);
        self.unchecked.extend(book.shelves.keys().map(|rule| (rule.clone(), 0..FIRST_TICKET)));
    }

    /// Takes in at most a `slice` of the changes, or else checks as many pages.
    pub fn work(&mut self, book: &mut Book, now_ms: u64, slice: usize) {
        let changes = Vec::from_iter(self.backlog.drain(..slice.min(self.backlog.len())));
        let receivers = book.present();
        for run in changes.chunk_by(are_of_one_run) {
            self.take_run(book, run, &receivers);
        }
        if self.is_behind() {
            return;
        }
        book.epoch = book.epoch.max(Epoch::start_of(book.stored.term));
        if now_ms.abs_diff(self.older_pages_due_ms) >= OLDER_PAGES_MS {
            self.older_pages_due_ms = now_ms;
            let began = book.generation().0;
            for (rule, _) in book.shelves.iter().filter(|(_, it)| it.open.min().is_some_and(|id| id < began))
            {
                self.unchecked.entry(rule.clone()).or_insert(0..began);
            }
        }
        let share = (slice / self.unchecked.len().max(1)).max(1);
        self.unchecked.retain(|rule, ids| check(book, now_ms, rule, ids, share, self.checked_through));
    }

    fn take_run(&mut self, book: &mut Book, run: &[Published], receivers: &[String]) {
        let (first, name) = (run[0].like(), run[0].rule());
        let last = run[run.len() - 1].epoch();
        book.epoch = book.epoch.max(last);
        if first.group.is_empty() && first.status.decision().is_some() {
            self.judged.insert(name.to_owned(), last);
        }
        if !book.shelves.contains_key(name) && run.iter().all(|it| it.incident().is_none()) {
            return;
        }
        let names = || first.group.labels().map(|(name, _)| name);
        let nth = book.indexes.get(name).copied();
        let nth = nth.filter(|nth| names().eq(&book.stored.rules.set.rules()[*nth].by_names));
        let mut style =
            nth.map_or_else(|| Style::plain(names()), |nth| Style::of(&book.stored.rules.set.rules()[nth]));
        style.fleet.clone_from(&book.fleet);
        style.storm = storm_of(&run[0]).map(|storm| render::storm(storm, &book.stored.fleet));
        style.generation = Some(book.generation()).filter(|began| last >= *began).unwrap_or_default();
        let (rules, tables) = (book.stored.rules.set.clone(), book.stored.tables.clone());
        let basis = Arc::new(Basis { stamp: run[0].stamp(), rules, nth, tables, style: style.into() });
        self.bases.push(Arc::downgrade(&basis));
        let mut opened = Ids::new();
        for change in run {
            opened.extend(take(book, name, &Finding { change: change.clone(), basis: basis.clone() }));
        }
        // No change ends the page that a rule had before it was grouped, and its state goes only after the edit.
        if nth.is_none()
            && first.group.is_empty()
            && book.shelf(name).open_of(run[0].digest()).next().is_some()
        {
            self.unchecked.insert(name.to_owned(), 0..FIRST_TICKET);
        }
        if opened.is_empty() {
            return;
        }
        book.has_new_cells = true;
        receivers.iter().for_each(|receiver| book.account(name, receiver).owe(&opened));
        if nth.is_none() || run[0].epoch() <= self.checked_through {
            self.unchecked.insert(name.to_owned(), 0..FIRST_TICKET);
        }
    }
}

fn storm_of(change: &Published) -> Option<Storm> {
    change.incident()?.storm
}

fn are_of_one_run(one: &Published, next: &Published) -> bool {
    let names = |it| Published::like(it).group.labels().map(|(name, _)| name);
    std::ptr::eq(one.like(), next.like())
        || ((one.stamp(), one.rule(), storm_of(one)) == (next.stamp(), next.rule(), storm_of(next))
            && names(one).eq(names(next)))
}

/// Takes in one change. Gives the id of any page that it opens.
fn take(book: &mut Book, rule: &str, finding: &Finding) -> Option<Id> {
    let (change, began) = (&finding.change, book.generation());
    let (epoch, incident, found) = (change.epoch(), change.incident(), change.like().status.decision());
    let live = incident.filter(|it| it.is_live());
    let mut goes_on = false;
    for id in Vec::from_iter(book.shelf(rule).open_of(change.digest())) {
        let shelf = book.shelf(rule);
        let Some(page) = shelf.get_mut(id) else { continue };
        let is_its = |it: Incident| it.id.0 == id || (page.has_no_incident() && it.id != epoch);
        if live.is_some_and(is_its) {
            if found.is_some_and(|it| it.across) {
                (page.found, page.later) = (Some(finding.clone()), None);
            } else {
                page.later = Some(Box::new(finding.clone()));
            }
            shelf.reworded.insert(id);
            goes_on = true;
        } else if live.is_some() {
            book.end(
                rule,
                id,
                End { epoch, rank: Rank::new(Class::Ebb, change.like().at_unix_ms, 0), why: Why::Replaced },
            );
        // A change of a later generation knows nothing of this page's incident.
        } else if (incident.is_some() || found.is_some()) && (id >= began.0 || epoch < began) {
            let (at_ms, weight) = (change.like().at_unix_ms, weigh(book, finding, |counts| counts.records).0);
            let class = if book.shelf(rule).worst[1].admits(at_ms, weight) { Class::Few } else { Class::Ebb };
            book.end(
                rule,
                id,
                End { epoch, rank: Rank::new(class, at_ms, weight), why: Why::Found(finding.clone()) },
            );
        }
    }
    let Incident { id, started_at_unix_ms, .. } = live.filter(|it| !goes_on && !it.is_shadow)?;
    let ((weight, row), style) = (weigh(book, finding, Counts::damage), &finding.basis.style);
    let shelf = book.shelf(rule);
    let class = if shelf.worst[0].admits(started_at_unix_ms, weight) { Class::Few } else { Class::Storm };
    let page = Page {
        subject: change.digest(),
        since: epoch,
        rules_version: change.like().rules_version,
        rank: Rank::new(class, started_at_unix_ms, weight),
        text: Text::Styled(style.with_row(row)),
        found: Some(finding.clone()),
        later: None,
        end: None,
    };
    shelf.add(id.0, page);
    Some(id.0)
}

/// What a storm's pages are ranked by, and the group's row. The keys of a table are real, and others may be made up, so those come first.
fn weigh(book: &Book, finding: &Finding, size: impl Fn(&Counts) -> u64) -> (u64, BTreeMap<String, String>) {
    const LISTED: u64 = 1 << 63;
    let Some(rule) = finding.basis.rule() else { return Default::default() };
    let row = book.stored.tables.cells_for(rule, finding.change.labels().map(|(_, value)| value));
    let size = Counts::of_sums(rule, &finding.change.sums()).map_or(0, |counts| size(&counts));
    (size.min(LISTED - 1) + if row.is_empty() { 0 } else { LISTED }, row)
}

/// Ends those of a rule's next open pages that the store shows to be over. False once none of these `ids` is left.
fn check(book: &mut Book, now_ms: u64, name: &str, ids: &mut Range<Id>, most: usize, through: Epoch) -> bool {
    let Some(shelf) = book.shelves.get(name) else { return false };
    let open = shelf.open_incidents(ids.start);
    let next = Vec::from_iter(
        open.iter().take_while(|id| ids.contains(id)).take(most).filter_map(|id| Some((id, shelf.get(id)?))),
    );
    let subjects = Vec::from_iter(next.iter().map(|(_, page)| page.subject));
    let (rule, began) = (book.rule(name), book.generation());
    let mut over = Vec::new();
    for (&(id, page), row) in next.iter().zip(book.stored.alerts.rows_of(name, &subjects)) {
        let incident = row.and_then(|row| row.incident());
        let alert = || AlertId { rule: name.to_owned(), group: page.group() };
        let is_grouped_so = |rule: &Rule| page.group().labels().map(|(name, _)| name).eq(&rule.by_names);
        // The store had this page's rule, so an edit has taken that away, unless a later one was lost and may be put back.
        let is_edited_away = !rule.is_some_and(is_grouped_so) && book.stored.is_confirmed();
        let words = if id < began.0 && !is_edited_away {
            let words = || format!("The store was restored, and {} does not fire", alert());
            book.stored.may_end_older_page(&alert()).then(words)
        } else if rule.is_none() {
            Some(format!("{name} was removed"))
        } else if id >= began.0 && incident.is_some_and(|it| it.id.0 == id || page.has_no_incident()) {
            None
        } else if !rule.is_some_and(is_grouped_so) {
            Some(format!("{name} is now grouped by something else"))
        } else {
            let last = page.last_finding().map_or(page.since, |it| it.change.epoch());
            (last <= through).then(|| format!("The incident of {} is over", alert()))
        };
        over.extend(words.map(|words| (id, words)));
    }
    let has_more = next.len() == most;
    ids.start = next.last().map_or(ids.end, |(id, _)| id + 1);
    over.into_iter().for_each(|(id, words)| book.end_in_words(name, id, now_ms, words));
    has_more
}

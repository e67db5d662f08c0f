//! The pages that stand for many. Each is made for one receiver, since it says what that one cannot be told in time.

use safezone_protocol::{AlertId, Epoch, Group};

use super::book::{ALERTMANAGER, Book};
use super::page::{FIRST_TICKET, Id, Ids, Subject, subject_of};
use super::shelf::Shelf;
use crate::text::{PART_BYTES, clipped};
use crate::{Alert, Evidence, Kind, labels};

/// A rule's finished incidents that wait for a receiver may keep so many bytes of changes in the store, or be so many in any case.
const WAITING_MIN: usize = 2500;
const WAITING_BYTES: usize = 64 << 20;

/// How long Alertmanager's resolutions are remembered, in case it restarts before it has notified.
const REMEMBERED_MS: u64 = 15 * 60 * 1000;

/// So many pages are given up at one time.
const SLICE: usize = 50_000;

const NAMED_MAX: usize = 5;

fn subject(kind: Kind, receiver: &str) -> Subject {
    subject_of(&(kind.alertname(), receiver))
}

fn open_one(book: &Book, rule: &str, kind: Kind, receiver: &str) -> Option<Id> {
    book.shelves.get(rule)?.open_of(subject(kind, receiver)).next()
}

/// It has its rule's labels, so that it is routed as the pages that it stands for.
fn open(book: &mut Book, now_ms: u64, rule: &str, kind: Kind, receiver: &str, words: String) -> Id {
    let labels = match book.rule(rule) {
        Some(rule) => labels::of_rule(kind, rule, &Group::default(), &Default::default()),
        None => labels::of_kind(kind).with("rule", Some(rule).filter(|it| !it.is_empty())),
    };
    book.write(Alert::in_words(kind, labels, now_ms, words), subject(kind, receiver), &[receiver.to_owned()])
}

/// How many of these pages a rule is to give up now, if it may keep so many `times` its usual number.
fn excess(book: &Book, shelf: &Shelf, ids: &Ids, times: u64) -> usize {
    let bytes = ids.min().and_then(|id| Some(shelf.get(id)?.found.as_ref()?.change.bytes())).unwrap_or(0);
    let room = (WAITING_BYTES / (2 * bytes + 1)).max(WAITING_MIN).min(book.waiting_max);
    usize::try_from(ids.len().saturating_sub(times * room as u64)).unwrap_or(SLICE).min(SLICE)
}

/// Keeps every account within its bounds, and ends the summaries that have done their work.
pub(super) fn tend(book: &mut Book, now_ms: u64, has_alertmanager_all: bool) {
    for rule in Vec::from_iter(book.shelves.keys().cloned()) {
        for receiver in book.present() {
            fold(book, now_ms, &rule, &receiver);
        }
        let shelf = &book.shelves[&rule];
        let Some(remembered) = shelf.accounts.get(ALERTMANAGER).map(|it| &it.remembered) else { continue };
        let ended_ms = |id| Some(shelf.get(id)?.end.as_ref()?.at_ms());
        let is_old = |id: &Id| ended_ms(*id).is_none_or(|ms| now_ms >= ms + REMEMBERED_MS);
        let excess = excess(book, shelf, remembered, 2);
        // Each look goes by a few of the oldest, since one incident can outlast many later ones.
        let old = remembered.iter().take(1000).filter(|id| has_alertmanager_all && is_old(id));
        let lapsed = Ids::from_iter(remembered.iter().take(excess).chain(old));
        if !lapsed.is_empty() {
            book.account(&rule, ALERTMANAGER).forget(&lapsed);
        }
    }
}

/// Beyond the bound, a summary stands for the oldest incidents that are over and were never sent.
fn fold(book: &mut Book, now_ms: u64, rule: &str, receiver: &str) {
    let shelf = &book.shelves[rule];
    let Some(account) = shelf.accounts.get(receiver) else { return };
    let finished = &account.unheard & &shelf.ended;
    let missed = Ids::from_iter((&finished - &account.tried).iter().take(excess(book, shelf, &finished, 1)));
    let summary = open_one(book, rule, Kind::Missed, receiver).filter(|id| !account.unheard.contains(*id));
    if !missed.is_empty() {
        count_missed(book, now_ms, rule, receiver, &missed);
        book.account(rule, receiver).forget(&missed);
    } else if let Some(id) = summary.filter(|_| finished.is_empty()) {
        book.end_in_words(rule, id, now_ms, String::new());
    }
}

/// Adds these pages to the receiver's summary of those that it will never be sent as firing.
pub(super) fn count_missed(book: &mut Book, now_ms: u64, rule: &str, receiver: &str, ids: &Ids) {
    let Some((first, last)) = ids.min().zip(ids.max()) else { return };
    let name = |id| {
        let page = book.shelves.get(rule)?.get(id)?;
        let ticket = page.as_written().filter(|_| id >= FIRST_TICKET).map(|it| it.evidence.summary.clone());
        let incident = || AlertId { rule: rule.into(), group: page.group() }.to_string();
        Some(clipped(ticket.unwrap_or_else(incident), PART_BYTES / 2))
    };
    let names = Vec::from_iter(ids.iter().take(NAMED_MAX).filter_map(name));
    let id = open_one(book, rule, Kind::Missed, receiver).unwrap_or_else(|| {
        tracing::warn!(rule, "a receiver is far behind, so one summary stands for incidents that are over");
        open(book, now_ms, rule, Kind::Missed, receiver, String::new())
    });
    book.rewrite(rule, id, |alert| {
        let incident = |id: Id| (id < FIRST_TICKET).then_some(Epoch(id));
        let covers = alert.covers.get_or_insert_default();
        covers.count += ids.len();
        covers.first_incident = covers.first_incident.into_iter().chain(incident(first)).min();
        covers.last_incident = covers.last_incident.max(incident(last));
        let what = if rule.is_empty() { "tickets".into() } else { format!("incidents of {rule}") };
        let among = if names.is_empty() { "" } else { ". Among them were " };
        let (count, names) = (covers.count, names.join(", "));
        let words =
            format!("{count} {what} were over before this receiver had taken their pages{among}{names}");
        alert.evidence.summary = Evidence::in_words(words).summary;
    });
}

/// Opens a rule's summary at a webhook if its `waiting` pages will be late, and ends that once none waits.
pub(super) fn note_storm(
    book: &mut Book,
    now_ms: u64,
    rule: &str,
    receiver: &str,
    waiting: u64,
    are_late: bool,
) {
    match open_one(book, rule, Kind::Storm, receiver) {
        None if are_late => {
            let words = format!(
                "{waiting} groups of {rule} fire, which is more than this receiver can take in 3 s. Their own pages follow, worst first"
            );
            open(book, now_ms, rule, Kind::Storm, receiver, words);
        }
        Some(id) if waiting == 0 => {
            let words = format!("Each group of {rule} that still fires has now had a page of its own");
            book.end_in_words(rule, id, now_ms, words);
        }
        _ => {}
    }
}

/// Tells a webhook that the store was restored, if it was.
pub(super) fn announce_generation(book: &mut Book, now_ms: u64, receiver: &str) {
    let words = format!(
        "The store was restored, and generation {} has begun. Whatever still fires is paged again. When this resolves, close every page of an earlier generation",
        book.generation()
    );
    match open_one(book, "", Kind::Generation, receiver) {
        Some(id) => book.rewrite("", id, |alert| alert.evidence.summary = words),
        None if book.stored.generation().is_restore() => {
            _ = open(book, now_ms, "", Kind::Generation, receiver, words)
        }
        None => {}
    }
}

/// Resolves that notice once the webhook has had the page of everything that fires.
pub(super) fn settle_generation(book: &mut Book, now_ms: u64, receiver: &str) {
    let Some(id) = open_one(book, "", Kind::Generation, receiver) else { return };
    let lacks_a_page =
        |shelf: &Shelf| shelf.accounts.get(receiver).is_some_and(|it| !it.unheard.is_disjoint(&shelf.open));
    if book.stored.may_end_all_older_pages() && !book.shelves.values().any(lacks_a_page) {
        let words = format!("Every page of a generation before {} is over", book.generation());
        book.end_in_words("", id, now_ms, words);
    }
}

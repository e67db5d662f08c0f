//! What a new leader does about the cells that it finds: its flags may name other receivers, and the store may have been restored.

use super::book::{ALERTMANAGER, Book, Receiver};
use super::page::{FIRST_TICKET, Ids};
use super::saved::Cells;

/// A receiver that has not come back by then is gone for good.
const ABSENT_MAX_MS: u64 = 7 * 24 * 60 * 60 * 1000;

/// Makes these the receivers that pages are kept for. One that is new, is back or has `moved` is first told what fires now.
pub(super) fn set_receivers(book: &mut Book, now_ms: u64, named: &[String], moved: &[String]) {
    let present = book.present();
    for receiver in present.iter().filter(|it| !named.contains(it)) {
        book.receivers.insert(receiver.clone(), Receiver { absent_since_ms: Some(now_ms) });
        let mut dropped = 0;
        for account in book.shelves.values_mut().filter_map(|shelf| shelf.accounts.get_mut(receiver)) {
            dropped += account.unheard.len();
            account.forget(&(&account.unheard - &account.tried));
            (account.unheard, account.tried, account.remembered) = Default::default();
        }
        if dropped > 0 {
            tracing::warn!(
                pages = dropped,
                "pages were dropped that waited for a receiver which no flag names now"
            );
        }
    }
    book.receivers.retain(|name, it| {
        named.contains(name) || it.absent_since_ms.is_some_and(|ms| now_ms < ms + ABSENT_MAX_MS)
    });
    let began = book.generation().0;
    for shelf in book.shelves.values_mut() {
        shelf.accounts.retain(|receiver, _| book.receivers.contains_key(receiver));
    }
    let tickets = Ids::from_iter(book.open_tickets().filter(|(_, it)| it.kind.is_ticket()).map(|(id, _)| id));
    for receiver in named.iter().filter(|it| !present.contains(it) || moved.contains(it)) {
        book.receivers.insert(receiver.clone(), Receiver::default());
        for shelf in book.shelves.values_mut() {
            let firing = shelf.open_incidents(began) | (&tickets & &shelf.open);
            let account = shelf.accounts.entry(receiver.clone()).or_default();
            account.tried |= &firing & account.heard();
            account.owe(&firing);
        }
    }
    book.has_new_cells = true;
}

/// Takes in that the `cells` which the book was filled from are of an earlier generation, or of another fleet.
pub(super) fn begin_generation(book: &mut Book, cells: &Cells) {
    let generation = book.stored.generation().clone();
    // A store that was lost had an id of its own for a moment, and the notes of 0.2.0 have none.
    let may_be_ours = !generation.is_of_a_fork() && (generation.is_restore() || cells.fleet_id == 0);
    let is_fork = cells.fleet_id != generation.fleet.0 && !may_be_ours;
    for shelf in book.shelves.values_mut() {
        let mut older = &shelf.open | &shelf.ended;
        older.remove_range(generation.began.0..FIRST_TICKET);
        if is_fork {
            // They are the other fleet's to resolve.
            shelf.lapse(&older);
            continue;
        }
        older.remove_range(FIRST_TICKET..);
        // A backup cannot say what was delivered after it was made. So its waiting pages are sent, and may be repeats.
        for account in shelf.accounts.values_mut() {
            account.tried |= &account.unheard & &older;
        }
    }
    // A receiver may have had a ticket's resolution since the backup, so each is news again.
    let open = Vec::from_iter(book.open_tickets().map(|(id, it)| (id, it.rule().to_owned())));
    for (id, rule) in open {
        book.rewrite(&rule, id, |alert| alert.generation = generation.began);
        for (receiver, account) in &mut book.shelf(&rule).accounts {
            if account.unsettled.contains(id) && account.unheard.insert(id) && receiver != ALERTMANAGER {
                account.tried.insert(id);
            }
        }
    }
}

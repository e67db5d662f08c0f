//! What the leader saves, and how the other replicas follow it.
//!
//! The store's changes already have the pages of incidents. So the **cells** note has only sets of their ids: which are still
//! needed, and which each receiver has acknowledged. The **writing** note has the few pages that no change has. It is saved
//! first, and seldom.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::{Epoch, Group, Term};
use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};

use super::book::{ALERTMANAGER, Book, Receiver};
use super::page::{Class, End, FIRST_TICKET, Id, Ids, Page, Rank, Subject, Text, Why};
use super::shelf::{Account, Event, Shelf};
use super::tickets::SavedWait;
use crate::addresses::Address;
use crate::labels::{self, Style};
use crate::{Alert, Evidence};

/// A page whose id is within so many epochs after a note may leave without waiting for the next, if the store has its labels.
const UNSAVED_EPOCHS: u64 = 5000;

/// The term of the leader that made a note, and how many it had made.
pub(crate) type Version = (Term, u64);

/// That of a writing which the store does not have.
pub(super) const UNSAVED: Version = (Term(0), u64::MAX);

/// A field that a later release adds is skipped, and one that is absent is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Cells {
    pub version: Version,
    /// That of the writing which goes with it.
    pub writing: Version,
    pub(super) fleet_id: u64,
    pub(super) generation: Epoch,
    /// It has every page that is needed of the changes up to this one.
    pub(super) through: Epoch,
    pub(super) tickets: u64,
    pub(super) receivers: BTreeMap<String, Receiver>,
    pub addresses: Vec<Address>,
    pub(super) rules: BTreeMap<String, SavedShelf>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct SavedShelf {
    #[serde(with = "ids_as_text")]
    pub open: Ids,
    #[serde(with = "ids_as_text")]
    pub ended: Ids,
    pub styles: Vec<SavedStyle>,
    pub accounts: BTreeMap<String, Account>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedStyle(Arc<Style>, #[serde(with = "ids_as_text")] Ids);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Writing {
    pub version: Version,
    pub(super) pages: Vec<WrittenPage>,
    pub(super) waits: Vec<SavedWait>,
    /// By rule.
    pub(super) explanations: BTreeMap<String, BTreeMap<Id, String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct WrittenPage {
    pub id: Id,
    pub subject: Subject,
    pub group: Group,
    pub alert: Arc<Alert>,
    /// When it ended, and why.
    pub end: Option<(u64, Arc<Evidence>)>,
}

/// Both notes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Notes {
    pub cells: Arc<Cells>,
    pub writing: Arc<Writing>,
}

impl Cells {
    pub(super) fn of(book: &Book) -> Self {
        let shelf = |(rule, shelf): (&String, &Shelf)| {
            let ended = &shelf.ended - shelf.settled();
            let kept = &shelf.open | &ended;
            let styles = shelf.styles.iter().map(|(style, ids)| SavedStyle(style.clone(), ids & &kept));
            let styles = styles.filter(|it| !it.1.is_empty()).collect();
            let saved =
                SavedShelf { open: shelf.open.clone(), ended, styles, accounts: shelf.accounts.clone() };
            (!kept.is_empty()).then(|| (rule.clone(), saved))
        };
        Self {
            fleet_id: book.stored.generation().fleet.0,
            generation: book.generation(),
            through: book.epoch,
            tickets: book.tickets,
            receivers: book.receivers.clone(),
            rules: book.shelves.iter().filter_map(shelf).collect(),
            ..Self::default()
        }
    }

    pub(super) fn account(&self, rule: &str, receiver: &str) -> Option<&Account> {
        self.rules.get(rule)?.accounts.get(receiver)
    }

    /// Whether an event may leave for a webhook, since a leader that takes over from this note allows for that.
    pub(super) fn lets_leave(
        &self,
        book: &Book,
        rule: &str,
        receiver: &str,
        Event { id, is_end }: Event,
    ) -> bool {
        if is_end {
            // It would otherwise take a ticket for open, and not open it again.
            return id < FIRST_TICKET || self.rules.get(rule).is_some_and(|it| it.ended.contains(id));
        }
        let has_labels = || book.shelves[rule].get(id).is_some_and(|it| it.has_stored_labels(&book.stored));
        (self.unsaved().contains(&id) && has_labels())
            || self.account(rule, receiver).is_some_and(|it| it.tried.contains(id))
    }

    fn unsaved(&self) -> std::ops::RangeInclusive<Id> {
        self.through.0 + 1..=self.through.0 + UNSAVED_EPOCHS
    }

    /// Has a book that has read as far let go of the pages that nobody needs, and give the others the labels that they were sent with.
    pub(super) fn trim(&self, book: &mut Book) {
        let none = SavedShelf::default();
        for (rule, shelf) in &mut book.shelves {
            let saved = self.rules.get(rule).unwrap_or(&none);
            let mut unlisted = (&shelf.open | &shelf.ended) - &saved.open - &saved.ended;
            unlisted.remove_range(self.through.0 + 1..FIRST_TICKET);
            // A store that has lost records can restate an incident that this note has never heard of.
            let restated = (&unlisted & &shelf.open).into_iter().filter(|id| *id < FIRST_TICKET);
            unlisted -= Ids::from_iter(
                restated.filter(|id| shelf.get(*id).is_some_and(|it| it.since > self.through)),
            );
            shelf.lapse(&unlisted);
            for SavedStyle(style, ids) in &saved.styles {
                for id in shelf.styles.get(style).map_or_else(|| ids.clone(), |same| ids - same) {
                    shelf.restyle(id, style.clone());
                }
            }
        }
    }

    /// Gives the pages that may have left ahead of this note the labels of the rules under which they opened.
    pub(super) fn undo_edits(&self, book: &mut Book, rules_of: impl Fn(u64) -> Option<RuleSet>) {
        let (mut versions, stored) = (BTreeMap::new(), &book.stored);
        for (name, shelf) in &mut book.shelves {
            for id in (&shelf.open | &shelf.ended).into_iter().skip_while(|id| *id <= self.through.0) {
                if let Some(page @ &Page { rules_version, text: Text::Styled(ref style), .. }) = shelf.get(id)
                    && rules_version != stored.rules.version
                    && let Some(rules) =
                        versions.entry(rules_version).or_insert_with(|| rules_of(rules_version))
                    && let Some(rule) = rules.rules().iter().find(|it| it.name == *name)
                {
                    shelf.restyle(
                        id,
                        style.under(rule).with_row(labels::row_of(&stored.tables, rule, &page.group())),
                    );
                }
            }
        }
    }
}

impl Writing {
    pub(super) fn of(book: &Book, waits: Vec<SavedWait>) -> Self {
        let pages = book.shelves.values().flat_map(|shelf| {
            shelf.written.iter().filter_map(|id| {
                let page = shelf.get(id)?;
                let end = page.end.as_ref().map(|end| (end.at_ms(), end.evidence(&book.stored).into()));
                Some(WrittenPage {
                    id,
                    subject: page.subject,
                    group: page.group(),
                    alert: page.as_written()?.clone(),
                    end,
                })
            })
        });
        let explained = book.shelves.iter().filter(|(_, shelf)| !shelf.explanations.is_empty());
        let explanations = explained.map(|(rule, it)| (rule.clone(), it.explanations.clone())).collect();
        Self { explanations, ..Self::new(pages.collect(), waits) }
    }

    pub(super) fn new(pages: Vec<WrittenPage>, waits: Vec<SavedWait>) -> Self {
        Self { version: UNSAVED, pages, waits, explanations: BTreeMap::new() }
    }
}

impl Notes {
    /// Gives a book that has read as far these notes' cells. Gives, by rule and receiver, the finished incidents that were
    /// never heard of and whose changes the store has lost.
    pub(super) fn fill(&self, book: &mut Book, now_ms: u64) -> Vec<(String, String, Ids)> {
        let Self { cells, writing } = self;
        cells.trim(book);
        (book.receivers, book.tickets) = (cells.receivers.clone(), cells.tickets);
        for written in &writing.pages {
            let saved = cells.rules.get(written.alert.rule());
            if saved.is_some_and(|it| it.open.contains(written.id) || it.ended.contains(written.id)) {
                written.put_on(book.shelf(written.alert.rule()));
            }
        }
        cells.rules.keys().for_each(|rule| _ = book.shelf(rule));
        let (none, present, mut lost) = (SavedShelf::default(), book.present(), Vec::new());
        for (rule, shelf) in &mut book.shelves {
            let saved = cells.rules.get(rule).unwrap_or(&none);
            let end = End::in_words(Epoch(0), Class::Storm, now_ms, String::new());
            (&saved.ended & &shelf.open).iter().for_each(|id| shelf.end(id, end.clone()));
            let all = &shelf.open | &shelf.ended;
            shelf.explanations = writing.explanations.get(rule).cloned().unwrap_or_default();
            shelf.explanations.retain(|id, _| all.contains(*id));
            shelf.accounts.clone_from(&saved.accounts);
            for (receiver, account) in &mut shelf.accounts {
                let mut missed = (&account.unheard & &saved.ended) - &all;
                missed.remove_range(FIRST_TICKET..);
                lost.push((rule.clone(), receiver.clone(), missed));
                account.sets().into_iter().for_each(|set| *set &= &all);
            }
            let fresh = all - &saved.open - &saved.ended;
            let mut tried = fresh.clone();
            tried.remove_range(cells.unsaved().end() + 1..);
            for receiver in &present {
                let account = shelf.accounts.entry(receiver.clone()).or_default();
                account.owe(&fresh);
                if receiver != ALERTMANAGER {
                    account.tried |= &tried;
                }
            }
        }
        lost
    }
}

impl WrittenPage {
    /// What the changes have added since it was written stays.
    fn put_on(&self, shelf: &mut Shelf) {
        let mut page = Page::written(self.alert.clone(), self.group.clone(), self.subject);
        page.end = self.end.as_ref().map(|(at_ms, evidence)| {
            let (rank, why) = (Rank::new(page.rank.class, *at_ms, 0), Why::Told(evidence.clone()));
            Box::new(End { epoch: evidence.epoch, rank, why })
        });
        if self.id < FIRST_TICKET {
            page.since = page.since.min(Epoch(self.id));
            if let Some(known) = shelf.get(self.id).cloned() {
                page = Page { found: known.found, later: known.later, end: page.end.or(known.end), ..page };
            }
        }
        shelf.add(self.id, page);
    }
}

/// A set of ids is saved in the portable format of Roaring bitmaps, as base64.
pub(super) mod ids_as_text {
    use base64::Engine;
    use base64::prelude::BASE64_STANDARD;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Ids;

    pub fn serialize<S: Serializer>(ids: &Ids, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut ids, mut bytes) = (ids.clone(), Vec::new());
        ids.optimize();
        ids.serialize_into(&mut bytes).expect("memory takes any bytes");
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Ids, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        Ids::deserialize_from(&bytes[..]).map_err(D::Error::custom)
    }
}

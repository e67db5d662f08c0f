//! What has changed since the last checkpoint, and when the next one is due.
//!
//! A **checkpoint** is the whole paging state. While that is small, one is saved at each change. In a storm it takes
//! megabytes and seconds, so it is saved seldom, and the changes since are saved beside it as the [`Recent`] note.
//! A rule with too many changes is left in that note as it last was. Its pages then wait for the next checkpoint, and no
//! other rule's do. Nor do its new incidents that are no part of a storm, whose pages the note has **early**.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use safezone_protocol::{Epoch, Term};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::blanks::Blanks;
use super::outbox::Way;
use super::{Bounds, Page};
use crate::troubles::Cause;
use crate::{Alert, Labels};

/// For each alert and page in a checkpoint, how long the next one waits: while pages are waiting for it, while the recent
/// note is large, and at most. That keeps what is written in a second from growing with the storm.
const URGENT_REST_US: u64 = 100;
const BUSY_REST_US: u64 = 2000;
const IDLE_REST_US: u64 = 10_000;

/// Each entry pays for writing so many alerts and pages. Pages do not wait out the rest before a checkpoint that is paid for.
/// That lets a storm be saved each time that it has doubled, and once more at its end.
const CREDIT_PER_ENTRY: usize = 10;

/// The most pages that the recent note has early.
const EARLY_MAX: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Entry {
    Page(Page),
    /// An alert has changed, and that made no page.
    Alert(Arc<Alert>),
    /// Only older notes have this.
    #[serde(skip_serializing)]
    Partial(IgnoredAny),
}

impl Entry {
    fn page(&self) -> Option<&Page> {
        if let Self::Page(page) = self { Some(page) } else { None }
    }

    fn alert(&self) -> Option<&Alert> {
        match self {
            Self::Page(Page { alert, .. }) | Self::Alert(alert) => Some(alert),
            Self::Partial(_) => None,
        }
    }
}

/// Oldest first, each with its number. Pages are numbered in the same sequence.
type Entries = Vec<(u64, Entry)>;

/// The changes after a checkpoint, as they are stored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Recent {
    pub(super) lineage: u64,
    /// The term of the leader that wrote it. Each writes this note or a checkpoint as it takes over.
    pub(super) term: Term,
    /// The last number in the checkpoint that it follows. It also follows any later one.
    pub(super) after: u64,
    /// The last number of all when it was made.
    pub(super) last_page: u64,
    /// Each rule's entries, and the last change of status that they take in.
    pub(super) rules: BTreeMap<String, (Epoch, Entries)>,
    /// Urgent pages, and the earlier ones of their groups, that `rules` may lack.
    pub(super) early: Vec<Page>,
    pub(super) waits: Vec<SavedWait>,
    pub(super) doubted_before: Epoch,
    pub(super) blanks: Blanks,
}

impl Recent {
    pub(super) fn alerts(&self) -> impl Iterator<Item = &Alert> {
        let entries = self.rules.values().flat_map(|(_, entries)| entries);
        entries.filter_map(|(_, entry)| entry.alert()).chain(self.early.iter().map(|page| &*page.alert))
    }

    pub(super) fn pages(&self) -> impl Iterator<Item = &Page> {
        let entries = self.rules.values().flat_map(|(_, entries)| entries);
        entries.filter_map(|(_, entry)| entry.page()).chain(&self.early)
    }

    /// Differs between two notes if the later has anything to add.
    pub fn outline(&self) -> (Vec<u64>, Vec<u64>) {
        let last_numbers = self.rules.values().filter_map(|(_, entries)| Some(entries.last()?.0));
        let numbers = last_numbers.chain(self.early.iter().map(|page| page.number));
        (numbers.collect(), self.waits.iter().map(|wait| wait.1).collect())
    }
}

/// What is known of a checkpoint that is in the store.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Checkpoint {
    pub(super) last_page: u64,
    pub epoch: Epoch,
    /// Its alerts and pages.
    pub(super) size: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Log {
    /// Notes that share this number their pages alike. A leader that cannot build on the stored ones chooses a new one.
    pub lineage: u64,
    /// The stored checkpoint, if it is of this lineage.
    checkpoint: Option<Checkpoint>,
    rules: BTreeMap<String, Entries>,
    /// By rule, the numbers of the pages among those for each group or ticket.
    subjects: BTreeMap<String, HashMap<Labels, Vec<u64>>>,
    /// What the entries before that checkpoint have paid for, beyond what has been written.
    credit: usize,
    /// The pages for [`Recent::early`], should a storm keep their entries out of the note.
    early: Vec<Page>,
    /// The rules whose pages wait for a checkpoint that reaches this number, and the groups that have lost some.
    held: BTreeMap<String, (u64, HashSet<Labels>)>,
    /// The stored recent note.
    recent: Recent,
    /// What that note had of the [crowded](super::crowded) rules, while they are being taken over.
    of_crowded: Option<BTreeMap<String, (Epoch, Entries)>>,
    /// Those rules. The pages of their newcomers stay early until the next checkpoint.
    crowded: BTreeSet<String>,
}

impl Log {
    /// The log of a leader that builds on these notes.
    pub fn following(lineage: u64, checkpoint: Checkpoint, recent: Recent) -> Self {
        let rules = recent.rules.iter().map(|(rule, (_, entries))| (rule.clone(), entries.clone())).collect();
        let mut log = Self { lineage, rules, early: recent.early.clone(), recent, ..Self::default() };
        for (rule, entries) in &log.rules {
            let subjects = log.subjects.entry(rule.clone()).or_default();
            for page in entries.iter().filter_map(|(_, entry)| entry.page()) {
                subjects.entry(page.alert.subject().clone()).or_default().push(page.number);
            }
        }
        log.checkpointed(checkpoint);
        log
    }

    /// The log of a leader that must save a checkpoint before any page leaves.
    pub fn starting(lineage: u64) -> Self {
        Self { lineage, ..Self::default() }
    }

    /// Until it has [absorbed](Self::absorb) their log, each recent note has of these rules what the `stored` one does.
    pub fn go_without(&mut self, rules: &BTreeSet<String>, stored: &Recent) {
        let parts =
            stored.rules.iter().filter(|(rule, _)| stored.lineage == self.lineage && rules.contains(*rule));
        let early = stored
            .early
            .iter()
            .filter(|it| stored.lineage == self.lineage && rules.contains(it.alert.rule()));
        self.early.extend(early.cloned());
        self.crowded.clone_from(rules);
        self.of_crowded = Some(parts.map(|(rule, part)| (rule.clone(), part.clone())).collect());
    }

    pub fn absorb(&mut self, other: Self) {
        (self.of_crowded, self.crowded) = Default::default();
        self.rules.extend(other.rules);
        self.subjects.extend(other.subjects);
        self.held.extend(other.held);
        self.recent.rules.extend(other.recent.rules);
        self.recent.early.extend(other.recent.early);
        if let (Some(own), Some(other)) = (&mut self.checkpoint, other.checkpoint) {
            own.size += other.size;
        }
    }

    pub fn push(&mut self, number: u64, entry: Entry, bounds: &Bounds) {
        if let Entry::Page(page) = &entry
            && self.crowded.contains(page.alert.rule())
        {
            return self.early.push(page.clone());
        }
        let Some(alert) = entry.alert() else { return };
        let entries = self.rules.entry(alert.rule().to_owned()).or_default();
        if entries.len() == bounds.recent {
            // Incidents that open faster than they can be saved are a storm themselves, and leave the room to later ones.
            let is_unsaved =
                |page: &Page| page.alert.rule() == alert.rule() && has_number(entries, page.number);
            if self.early.iter().filter(|page| is_unsaved(page)).count() > bounds.few {
                self.early.retain(|page| !is_unsaved(page));
            }
        }
        if let Entry::Page(page) = &entry {
            let subjects = self.subjects.entry(alert.rule().to_owned()).or_default();
            let earlier = subjects.entry(alert.subject().clone()).or_default();
            if page.is_urgent() && self.early.len() + earlier.len() < EARLY_MAX {
                let lacking =
                    earlier.iter().filter(|number| self.early.iter().all(|it| it.number != **number));
                let lacking = Vec::from_iter(lacking.filter_map(|number| find(entries, *number)?.page()));
                self.early.extend(lacking.into_iter().chain([page]).cloned());
            }
            earlier.push(number);
        }
        entries.push((number, entry));
    }

    /// Some of a rule's pages have been given up. Until a checkpoint says so, a new leader would send them, and they
    /// would undo any later ones that had left. True unless the rule was held already.
    pub fn hold(&mut self, rule: &str, number: u64, groups: Vec<Labels>) -> bool {
        let (until, all_groups) = self.held.entry(rule.to_owned()).or_default();
        all_groups.extend(groups);
        std::mem::replace(until, number) == 0
    }

    /// Whether the stored checkpoint is of this lineage.
    pub fn has_checkpoint(&self) -> bool {
        self.checkpoint.is_some()
    }

    /// Whether a page is in the store, and nothing that the store still has of the pages given up keeps it from leaving this `way`.
    pub fn has_saved(&self, page: &Page, way: Way) -> bool {
        let rule = page.alert.rule();
        let recent = self.recent.rules.get(rule).and_then(|(_, entries)| entries.last());
        let through =
            recent.map_or(0, |(number, _)| *number).max(self.checkpoint.map_or(0, |it| it.last_page));
        let is_saved = page.number <= through
            || self.recent.early.iter().any(|it| (it.number, it.alert.rule()) == (page.number, rule));
        let is_exempt = |(_, groups): &(u64, HashSet<Labels>)| {
            way == Way::Past && page.is_urgent() && !groups.contains(page.alert.subject())
        };
        is_saved && self.held.get(rule).is_none_or(is_exempt)
    }

    /// Whether each change should be saved in a checkpoint, and none in the recent note.
    fn is_small(&self, bounds: &Bounds) -> bool {
        self.checkpoint.is_none_or(|it| self.of_crowded.is_none() && it.size + self.len() <= bounds.small)
    }

    fn len(&self) -> usize {
        self.rules.values().map(Vec::len).sum()
    }

    /// How long after the last checkpoint the next is due, if anything has changed. One that `may_wait` does so until it has grown by half.
    pub fn rest_ms(&self, bounds: &Bounds, may_wait: bool) -> u64 {
        let size = self.checkpoint.map_or(0, |it| it.size);
        let rest_us = if self.is_small(bounds) {
            0
        } else if !self.held.is_empty() || self.rules.values().any(|entries| entries.len() > bounds.recent) {
            let is_paid = self.credit + CREDIT_PER_ENTRY * self.len() >= size;
            if is_paid && (!may_wait || 2 * self.len() >= size) { 0 } else { URGENT_REST_US }
        } else if self.len() > bounds.small {
            BUSY_REST_US
        } else {
            IDLE_REST_US
        };
        size as u64 * rest_us / 1000
    }

    /// The recent note, unless a checkpoint is about to do its work. `epoch` gives the last change that a rule takes in.
    pub fn recent(&self, epoch: impl Fn(&str) -> Epoch, bounds: &Bounds) -> Option<Recent> {
        let checkpoint = self.checkpoint.filter(|_| !self.is_small(bounds))?;
        let part = |(rule, entries): (&String, &Entries)| {
            let part = if entries.len() <= bounds.recent {
                (epoch(rule), entries.clone())
            } else {
                self.recent.rules.get(rule).filter(|(epoch, _)| *epoch >= checkpoint.epoch)?.clone()
            };
            Some((rule.clone(), part))
        };
        let rules: BTreeMap<_, _> =
            self.rules.iter().filter_map(part).chain(self.of_crowded.clone().into_iter().flatten()).collect();
        Some(Recent {
            lineage: self.lineage,
            after: checkpoint.last_page,
            early: self.early.iter().filter(|page| !has_page(&rules, page)).cloned().collect(),
            rules,
            ..Recent::default()
        })
    }

    pub fn checkpointed(&mut self, checkpoint: Checkpoint) {
        self.checkpoint = Some(checkpoint);
        let before = self.len();
        self.early.retain(|page| page.number > checkpoint.last_page);
        self.held.retain(|_, (number, _)| *number > checkpoint.last_page);
        self.rules.retain(|_, entries| {
            entries.retain(|(number, _)| *number > checkpoint.last_page);
            !entries.is_empty()
        });
        self.subjects.retain(|_, subjects| {
            subjects.retain(|_, numbers| {
                numbers.retain(|number| *number > checkpoint.last_page);
                !numbers.is_empty()
            });
            !subjects.is_empty()
        });
        let credit = self.credit + CREDIT_PER_ENTRY * (before - self.len());
        self.credit = credit.saturating_sub(checkpoint.size).min(CREDIT_PER_ENTRY * checkpoint.size);
    }

    pub fn recent_saved(&mut self, recent: Recent) {
        self.early.retain(|page| !has_page(&recent.rules, page));
        self.recent = recent;
    }
}

fn has_page(rules: &BTreeMap<String, (Epoch, Entries)>, page: &Page) -> bool {
    rules.get(page.alert.rule()).is_some_and(|(_, entries)| has_number(entries, page.number))
}

fn has_number(entries: &Entries, number: u64) -> bool {
    find(entries, number).is_some()
}

fn find(entries: &Entries, number: u64) -> Option<&Entry> {
    Some(&entries[entries.binary_search_by_key(&number, |(own, _)| *own).ok()?].1)
}

/// A ticket's labels, since when it has been called for, and by which cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedWait(pub Labels, pub u64, #[serde(default)] pub Cause);

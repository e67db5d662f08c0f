//! How one leader hands the paging state to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_protocol::{Epoch, Reason, SiteId, Term};
use serde::{Deserialize, Serialize};

use super::absent::Absent;
use super::adoption::Adoptions;
use super::blanks::Blanks;
use super::book::Book;
use super::feed::{Feed, Heard};
use super::log::SavedWait;
use super::log::{Checkpoint, Entry, Log, Recent};
use super::outbox::{Outbox, Progress, SavedOutbox};
use super::sieve::Sieve;
use super::tickets::Tickets;
use super::{Bounds, PagingState};
use crate::addresses::Address;
use crate::{Alert, News};

/// A resolved alert is saved for this long once Alertmanager has it, unless it is one of its rule's last few.
/// A new leader finds older ones by asking Alertmanager what it holds.
const SAVE_RESOLVED_MS: u64 = 60_000;

/// A checkpoint as it is stored. A field that a later release adds is skipped, and one that is absent is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Saved {
    /// The same without the [crowded](super::crowded) rules, if there are any. It comes first, so that it can be read alone.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    head: Option<Box<Saved>>,
    /// Those rules, if this is the head.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    left_out: BTreeSet<String>,
    /// The groups of the whole, if this is the head. Older heads lack them.
    #[serde(skip_serializing_if = "Option::is_none")]
    groups: Option<Sieve>,
    /// It is 0 if a release that has no other notes wrote this.
    lineage: u64,
    /// The term of the leader that wrote it.
    term: Term,
    epoch: Epoch,
    /// The rules whose alerts take in later changes than that, and the last of those. There are some only in a flood.
    ahead: BTreeMap<String, Epoch>,
    /// The history lost some changes after this one before they were read.
    gap_after: Epoch,
    alerts: Vec<Arc<Alert>>,
    /// The finished incidents that Alertmanager is still to be shown as firing, each as it fired and as it resolved.
    unshown: Vec<[Arc<Alert>; 2]>,
    /// The last number that a page or an entry of the log was given.
    last_page: u64,
    outboxes: BTreeMap<String, SavedOutbox>,
    #[serde(skip_serializing_if = "Absent::is_empty")]
    absent: Absent,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    addresses: Vec<Address>,
    waits: Vec<SavedWait>,
    doubted_before: Epoch,
    blanks: Blanks,
}

impl Saved {
    /// The head of the note that begins with these bytes, or else all of it. None if they have neither.
    pub fn from_start(bytes: &[u8]) -> Option<Self> {
        let first = bytes.strip_prefix(br#"{"head":"#).unwrap_or(bytes);
        serde_json::Deserializer::from_slice(first).into_iter().next()?.ok()
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(super) fn last_page(&self) -> u64 {
        self.last_page
    }

    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// Whether it is of the oldest form, beside which a receiver's progress is only the number of its last page.
    pub fn has_no_lineage(&self) -> bool {
        self.lineage == 0 && !self.outboxes.is_empty()
    }

    /// Takes that page out of the receiver's outbox, with those before it.
    pub fn drop_delivered(&mut self, receiver: &str, number: u64) {
        let Some(SavedOutbox { pages, .. }) = self.outboxes.get_mut(receiver) else { return };
        let delivered = pages.iter().position(|page| page.number == number).map_or(0, |nth| nth + 1);
        let seen = pages.drain(..delivered).map(|page| page.epoch).max().unwrap_or_default();
        pages.iter_mut().for_each(|page| page.epoch = page.epoch.max(seen));
    }

    fn written_in(&self) -> Term {
        self.term.max(self.epoch.term())
    }

    pub(super) fn is_head(&self) -> bool {
        !self.left_out.is_empty()
    }

    pub(super) fn left_out(&self) -> impl Iterator<Item = &String> {
        self.left_out.iter()
    }

    /// The groups of which the whole checkpoint has an open alert or a page, if they are known.
    pub(super) fn groups(&self) -> Option<Sieve> {
        let pages = self.outboxes.values().flat_map(|outbox| &outbox.pages).map(|page| &page.alert);
        let alerts = self.alerts.iter().filter(|alert| alert.is_firing()).chain(pages);
        if self.is_head() { self.groups.clone() } else { Some(Sieve::of(alerts.map(Arc::as_ref))) }
    }

    pub(super) fn is_whole_of(&self, head: &Self) -> bool {
        let name = |it: &Self| (it.lineage, it.term, it.epoch, it.last_page);
        name(self) == name(head) && self.ahead == head.ahead
    }

    fn of(&self, rules: impl Fn(&str) -> bool) -> Self {
        let outbox = |(receiver, SavedOutbox { pages, .. }): (&String, &SavedOutbox)| {
            let pages = pages.iter().filter(|page| rules(page.alert.rule())).cloned().collect();
            (receiver.clone(), SavedOutbox::new(pages))
        };
        Self {
            head: None,
            left_out: BTreeSet::new(),
            groups: None,
            ahead: self.ahead.clone(),
            alerts: self.alerts.iter().filter(|alert| rules(alert.rule())).cloned().collect(),
            outboxes: self.outboxes.iter().map(outbox).collect(),
            addresses: self.addresses.clone(),
            absent: self.absent.of(&rules),
            waits: self.waits.clone(),
            blanks: self.blanks.clone(),
            unshown: self.unshown.iter().filter(|[alert, _]| rules(alert.rule())).cloned().collect(),
            ..*self
        }
    }

    fn migrated(mut self) -> Self {
        let pages = self.outboxes.values_mut().flat_map(|outbox| &mut outbox.pages);
        for alert in self.alerts.iter_mut().chain(pages.map(|page| &mut page.alert)) {
            alert.migrate();
        }
        self
    }

    fn outline(&self) -> Checkpoint {
        let pages: usize = self.outboxes.values().map(|outbox| outbox.pages.len()).sum();
        Checkpoint { last_page: self.last_page, epoch: self.epoch, size: self.alerts.len() + pages }
    }
}

/// A checkpoint that has yet to be arranged for the store. That reads every alert, so it is left to another thread.
pub(crate) struct Snapshot {
    saved: Saved,
    crowded: BTreeSet<String>,
}

impl Snapshot {
    pub fn outline(&self) -> Checkpoint {
        self.saved.outline()
    }

    pub fn arrange(self) -> Saved {
        let Self { mut saved, crowded } = self;
        if crowded.is_empty() {
            return saved;
        }
        let head = Saved { groups: saved.groups(), ..saved.of(|rule| !crowded.contains(rule)) };
        if saved.outboxes.values().any(|outbox| !outbox.pages.is_empty()) {
            let places = saved.alerts.iter().map(Arc::as_ptr).zip(0..).collect();
            saved.outboxes.values_mut().for_each(|outbox| outbox.abridge(&places));
        }
        Saved { head: Some(Box::new(Saved { left_out: crowded, ..head })), ..saved }
    }
}

/// All that a new leader finds in the store.
#[derive(Clone, Debug, Default)]
pub(crate) struct Notes {
    pub checkpoint: Saved,
    pub recent: Recent,
    /// None if no leader has paged an Alertmanager from this store, or none that stored incidents.
    pub heard: Option<Heard>,
    /// For each of this leader's receivers, its progress.
    pub receivers: BTreeMap<String, Progress>,
    /// Those receivers' addresses, in the order of the flags.
    pub addresses: Vec<Address>,
    /// The last term whose leader had no receiver at all.
    pub unpaged_term: Term,
}

/// What a new leader knows of how its term began.
#[derive(Clone, Debug, Default)]
pub(crate) struct Takeover {
    pub term: Term,
    /// The first term that this process has led or followed. It would have noticed a later one's notes going backward.
    pub first_term: Term,
    pub now_ms: u64,
    /// The last term at whose claim the store was found to have gone backward.
    pub mended_in: Term,
    /// A lineage that no leader has used.
    pub lineage: u64,
    /// The fleet's name, and how many replicas of Alertmanager it pages.
    pub fleet: Option<String>,
    pub alertmanagers: usize,
}

impl PagingState {
    /// Carries on from the notes, and from the `news` since their checkpoint, for these `rules`. It leaves `skipped` numbers unused.
    pub(super) fn take_over(
        notes: Notes,
        takeover: &Takeover,
        bounds: Bounds,
        news: &News,
        skipped: u64,
        rules: impl Fn(&str) -> bool,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> Self {
        let Notes { checkpoint, mut recent, heard, receivers, addresses, unpaged_term } = notes;
        // A write that was given up may land late and put an earlier note back. The other notes are then ahead of it.
        let (lineage, mut last_page) = (checkpoint.lineage, checkpoint.last_page);
        let written_in = checkpoint.written_in();
        let (mut is_old, mut is_cold) = (written_in < takeover.mended_in, written_in < takeover.first_term);
        if recent.lineage == lineage {
            // A large checkpoint outlasts many terms, and whoever has built on it vouches for it.
            is_cold &= recent.term < takeover.first_term;
            is_old |= recent.after > last_page;
            last_page = last_page.max(recent.last_page);
        }
        is_old |= receivers.values().any(|it| it.lineage == lineage && it.last_page() > last_page);
        let changed = Vec::from_iter(addresses.iter().filter(|it| it.has_changed(&checkpoint.addresses)));
        // If paging has been off since the notes were written, every receiver is new.
        let was_off = unpaged_term > written_in;
        let has_same_receivers =
            checkpoint.outboxes.keys().eq(receivers.keys()) && changed.is_empty() && !was_off;
        recent.rules.retain(|rule, _| rules(rule));
        recent.early.retain(|page| rules(page.alert.rule()));
        let is_hearing_unknown = heard.is_none() || is_old || was_off;
        let feed = Feed::new(takeover.alertmanagers, heard.unwrap_or_default(), takeover.now_ms);
        let book = Book { bounds, feed, fleet: takeover.fleet.clone(), ..Book::default() };
        let mut paging = Self::restore(book, checkpoint, recent, &receivers, &rules);
        paging.book.last_page += skipped;
        paging.book.dismiss_receivers(takeover.now_ms, |name| receivers.contains_key(name) && !was_off);
        paging.book.feed.note_inherited(is_old || is_cold);
        if is_old || !has_same_receivers || paging.book.log.lineage == 0 {
            paging.book.log = Log::starting(takeover.lineage);
        }
        let start = Epoch::start_of(takeover.term);
        // Mending a restore can take several terms.
        if is_old || is_cold || news.stored.generation().review != safezone_protocol::Review::Done {
            paging.book.adoptions = Adoptions::after_a_loss_before(start);
        }
        if is_old || is_cold {
            paging.doubt_before(start);
            let read =
                news.changes.iter().map(|it| it.epoch).filter(|it| (paging.book.epoch..start).contains(it));
            paging.blanks.add_between(paging.book.epoch, read.chain([start]));
        }
        // The history that is replayed on an old note has incidents that were paged long ago. Only the last page of each
        // alert is still true, and the receiver may hold any of them open.
        paging.book.is_replaying = is_old;
        paging.incidents.catch_up(&mut paging.book, takeover.now_ms, news, usize::MAX, rules, explain);
        paging.book.is_replaying = false;
        if is_hearing_unknown {
            // A finished incident is then far likelier to have been paged than not.
            paging.book.feed.skip_finished();
        }
        for outbox in paging.book.outboxes.values_mut().filter(|_| is_old) {
            outbox.keep_last_pages();
            outbox.raise_to(paging.book.epoch);
        }
        // With another query it may be another receiver, which has heard of nothing.
        changed.into_iter().for_each(|address| paging.book.repeat_firing(&address.receiver));
        paging.set_receivers(receivers.keys().map(String::as_str));
        receivers.keys().for_each(|receiver| paging.book.welcome_back(receiver, takeover.now_ms));
        (paging.term, paging.addresses) = (takeover.term, addresses);
        paging
    }

    /// Fills an empty `book` from the notes.
    pub(super) fn restore(
        book: Book,
        mut saved: Saved,
        mut recent: Recent,
        receivers: &BTreeMap<String, Progress>,
        rules: impl Fn(&str) -> bool,
    ) -> Self {
        saved.outboxes.values_mut().for_each(|outbox| outbox.spell_out(&saved.alerts));
        let saved = saved.of(&rules).migrated();
        let (outline, &Saved { lineage, epoch, last_page, .. }) = (saved.outline(), &saved);
        if lineage == 0 || recent.lineage != lineage {
            recent = Recent::default();
        }
        let blanks = if recent.term > saved.term { recent.blanks.clone() } else { saved.blanks };
        let mut paging = Self { book: Book { epoch, last_page, ..book }, blanks, ..Self::default() };
        let Self { book, incidents, tickets, .. } = &mut paging;
        book.absent = saved.absent;
        book.load(saved.alerts, saved.unshown);
        incidents.taken_through = saved.ahead.into_iter().filter(|(rule, _)| rules(rule)).collect();
        incidents.gap_after = saved.gap_after;
        incidents.doubted_before = saved.doubted_before.max(recent.doubted_before);
        *tickets =
            Tickets::inherit(if recent.last_page > last_page { recent.waits.clone() } else { saved.waits });
        for (receiver, SavedOutbox { pages, .. }) in saved.outboxes {
            let outbox = book.outboxes.entry(receiver).or_default();
            pages.into_iter().for_each(|page| _ = outbox.push(page, None));
        }
        let mut entries = Vec::from_iter(recent.early.iter().map(|it| (it.number, Entry::Page(it.clone()))));
        for (rule, (epoch, of_rule)) in &recent.rules {
            let through = incidents.taken_through.entry(rule.clone()).or_default();
            *through = (*through).max(*epoch);
            let is_early =
                |number: u64| recent.early.iter().any(|it| (it.number, it.alert.rule()) == (number, rule));
            entries.extend(of_rule.iter().filter(|(number, _)| !is_early(*number)).cloned());
        }
        entries.sort_by_key(|(number, _)| *number);
        for (_, entry) in entries.iter().filter(|(number, _)| *number > last_page) {
            match entry {
                Entry::Page(page) => book.file(page),
                Entry::Alert(alert) => _ = book.record(alert),
                Entry::Partial(_) => {}
            }
        }
        book.last_page = book.last_page.max(recent.last_page);
        for (receiver, progress) in receivers {
            // The saved pages can be older than the saved deliveries, and a new page must not pass for delivered.
            book.last_page = book.last_page.max(progress.last_page());
            if let Some(outbox) = book.outboxes.get_mut(receiver) {
                outbox.resume(progress, lineage);
            }
        }
        book.log = Log::following(lineage, outline, recent);
        paging
    }

    /// A checkpoint, by the leader of `term`.
    pub(crate) fn save(&self, now_ms: u64, term: Term) -> Snapshot {
        let told_ms = self.book.resolutions_told_ms(now_ms);
        let resolved =
            self.book.resolved.latest(told_ms.saturating_sub(SAVE_RESOLVED_MS), self.book.bounds.few);
        let outbox =
            |(receiver, outbox): (&String, &Outbox)| (receiver.clone(), SavedOutbox::new(outbox.pages()));
        let behind = self.incidents.intake.rules().map(|rule| self.taken_through(rule));
        let epoch = behind.min().unwrap_or(self.book.epoch);
        let rules = self.incidents.rules().iter();
        let through = rules.map(|rule| (rule.name.clone(), self.taken_through(&rule.name)));
        let saved = Saved {
            head: None,
            left_out: BTreeSet::new(),
            groups: None,
            lineage: self.book.log.lineage,
            term,
            epoch,
            ahead: through.filter(|(_, through)| *through > epoch).collect(),
            blanks: self.blanks.clone(),
            gap_after: self.incidents.gap_after,
            unshown: self.book.feed.unshown(),
            alerts: self.book.alerts.all().chain(resolved).cloned().collect(),
            last_page: self.book.last_page,
            outboxes: self.book.outboxes.iter().map(outbox).collect(),
            absent: self.book.absent.of(|_| true),
            addresses: self.addresses.clone(),
            waits: self.tickets.waits(),
            doubted_before: self.incidents.doubted_before,
        };
        let sizes = self
            .book
            .alerts
            .counts()
            .chain(self.book.resolved.counts())
            .chain(self.book.absent.sizes())
            .chain(self.book.outboxes.values().flat_map(Outbox::sizes));
        Snapshot { saved, crowded: largest(sizes, self.book.bounds.slice) }
    }

    /// How long after the last checkpoint the next is due, if anything has changed.
    pub(crate) fn checkpoint_rest_ms(&self) -> u64 {
        // A storm is saved at once at its end, for the sake of the pages that wait for that. Alertmanager's do not.
        let may_wait =
            self.is_behind() || self.incidents.storm_seen_ms.is_some() || self.book.outboxes.is_empty();
        self.book.log.rest_ms(&self.book.bounds, may_wait)
    }

    pub(crate) fn checkpoint_saved(&mut self, checkpoint: Checkpoint) {
        self.book.log.checkpointed(checkpoint);
    }

    /// The changes since the last checkpoint, unless the next is about to save them.
    pub(crate) fn recent(&self) -> Option<Recent> {
        let recent = self.book.log.recent(|rule| self.taken_through(rule), &self.book.bounds)?;
        let (last_page, doubted_before) = (self.book.last_page, self.incidents.doubted_before);
        let (term, blanks) = (self.term, self.blanks.clone());
        Some(Recent { term, last_page, waits: self.tickets.waits(), doubted_before, blanks, ..recent })
    }

    pub(crate) fn recent_saved(&mut self, recent: Recent) {
        self.book.log.recent_saved(recent);
    }
}

/// The rules to leave out, largest first, so that the sizes of the rest add up to at most `room`.
pub(super) fn largest<'a>(sizes: impl Iterator<Item = (&'a str, usize)>, room: usize) -> BTreeSet<String> {
    let mut by_rule = BTreeMap::<_, usize>::new();
    sizes.for_each(|(rule, size)| *by_rule.entry(rule).or_default() += size);
    let (mut by_size, mut total) = (Vec::from_iter(by_rule), 0);
    by_size.sort_by_key(|(_, size)| *size);
    let fits = |(_, size): &(&str, usize)| {
        total += size;
        total <= room
    };
    by_size.into_iter().skip_while(fits).map(|(rule, _)| rule.to_owned()).collect()
}

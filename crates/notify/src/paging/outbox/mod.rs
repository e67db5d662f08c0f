//! The pages that wait for one receiver.
//!
//! Each rule has a [`Lane`] with bounds of its own, and the lanes take turns. So one rule's flood, or a page that the
//! receiver refuses, holds up no other rule's page.

mod lane;
mod line;
mod requests;
mod retry;
mod saved;
mod window;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;

use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};

use self::lane::{Lane, LaneProgress};
pub(crate) use self::requests::{Room, SLOW_MS};
pub(super) use self::saved::SavedOutbox;
pub(super) use self::window::Way;
use self::window::{REMEMBERED, Window};
use super::Bounds;
use crate::{Alert, Labels};

/// Requests that leave side by side take an epoch that does for so many of each rule's next pages.
const PAGES_PER_EPOCH: usize = 64;

/// The news that an alert has fired or resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// Rises with each page.
    pub number: u64,
    /// The last change of any rule when this page was made, overtaken, or taken over by a new leader. Its evidence may
    /// be older.
    pub epoch: Epoch,
    /// The alert.
    pub alert: Arc<Alert>,
    /// Whether the receiver is sure not to hold this alert open, once it has the pages before this one.
    #[serde(default)]
    pub(super) was_closed: bool,
    #[serde(default)]
    pub(super) origin: Origin,
}

impl Page {
    /// Whether it goes past a storm of its own rule.
    pub(super) fn is_urgent(&self) -> bool {
        self.origin == Origin::Few && self.alert.is_firing() && self.alert.paged_anew_at.is_none()
    }
}

/// How many of a rule's groups changed in the same way at the same moment, and were at least half as large.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Origin {
    #[default]
    Few,
    Storm,
}

impl Origin {
    pub fn among(changes: usize, bounds: &Bounds) -> Self {
        if changes > bounds.few { Self::Storm } else { Self::Few }
    }
}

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

/// How far a receiver has got. It is small, and is saved apart from the pages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// That of the paging state whose pages it numbers.
    pub lineage: u64,
    epoch: Epoch,
    rules: BTreeMap<String, LaneProgress>,
    /// Older notes have none.
    window: Option<Window>,
    /// The outbox's count of deliveries.
    #[serde(skip)]
    pub deliveries: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Outbox {
    /// By rule. The alerts about sites count as one rule with no name.
    lanes: BTreeMap<String, Lane>,
    /// The rule whose page was tried last.
    turn: String,
    /// Whether that was its second try in a row, and whether it gets a second now.
    has_kept_turn: bool,
    keeps_turn: bool,
    /// The receiver may have seen this epoch, so no page may leave with a lower one.
    epoch: Epoch,
    /// How many pages are in open requests, and their epoch. They share one, since the receiver may take them in any order.
    open: usize,
    open_epoch: Epoch,
    /// The pages whose requests were given up with that epoch, and whether one has been taken since. The request may still
    /// arrive, and only a later epoch shows that it is older than its alert's next page. So the open ones must end first.
    given_up: BTreeSet<u64>,
    needs_later_epoch: bool,
    /// Whether a page with a later epoch waits for the open requests to end. No more join them, unless they are slow.
    has_later_page: bool,
    /// Counted from when the first page that this leader doubted may have left.
    deliveries: u64,
    /// The stored window, and the one that is on its way to the store. A page must be in both to leave.
    window: Window,
    next_window: Option<Window>,
    /// The numbers in it that may be doubted pages of the crowded rules, while they are being taken over.
    unloaded: Vec<u64>,
    /// By rule, the last of the deliveries, which a new leader would repeat, each with its count.
    unrecorded: HashMap<String, HashMap<Labels, u64>>,
    /// The stored progress of the [crowded](super::crowded) rules, while they are being taken over.
    of_crowded: BTreeMap<String, LaneProgress>,
}

impl Outbox {
    pub fn pages(&self) -> Vec<Page> {
        let raised = |page: &Page| Page { epoch: page.epoch.max(self.epoch), ..page.clone() };
        let mut pages: Vec<_> = self.lanes.values().flat_map(Lane::pages).map(raised).collect();
        pages.sort_by_key(|page| page.number);
        pages
    }

    pub fn sizes(&self) -> impl Iterator<Item = (&str, usize)> {
        self.lanes.iter().map(|(rule, lane)| (rule.as_str(), lane.len()))
    }

    /// Until it has [absorbed](Self::absorb) their lanes, its progress has of these rules what the `stored` one does.
    pub fn go_without(
        &mut self,
        rules: &BTreeSet<String>,
        stored: Option<&Progress>,
        may_be_theirs: impl Fn(&u64) -> bool,
    ) {
        self.lanes.extend(rules.iter().map(|rule| (rule.clone(), Lane::loading())));
        self.unloaded = self.window.numbers().filter(may_be_theirs).collect();
        let lanes = stored.into_iter().flat_map(|it| &it.rules).filter(|(rule, _)| rules.contains(*rule));
        self.of_crowded = lanes.map(|(rule, lane)| (rule.clone(), lane.clone())).collect();
    }

    pub fn absorb(&mut self, mut other: Self) {
        (self.of_crowded, self.unloaded) = Default::default();
        self.raise_to(other.epoch);
        for (rule, lane) in self.lanes.iter_mut().filter(|(_, lane)| lane.is_loading()) {
            lane.absorb(other.lanes.remove(rule).unwrap_or_default());
        }
    }

    /// How many pages wait, and how many of those have been set aside.
    pub fn counts(&self) -> (usize, usize) {
        self.lanes.values().fold((0, 0), |(all, aside), lane| (all + lane.len(), aside + lane.failed()))
    }

    /// Adds a page. If its rule is then over its `bounds`, gives the groups whose pages were given up.
    pub fn push(&mut self, page: Page, bounds: Option<&Bounds>) -> Vec<Labels> {
        let lane = self.lanes.entry(page.alert.rule().to_owned()).or_default();
        lane.push(page);
        bounds.map_or_else(Vec::new, |bounds| lane.keep_within(bounds))
    }

    pub fn raise_to(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    /// The pages to try now, which are in the store and at `most` so many.
    pub fn next(
        &mut self,
        now_ms: u64,
        most: usize,
        room: Room,
        is_saved: impl Fn(&Page, Way) -> bool,
    ) -> Option<Vec<Page>> {
        let places =
            REMEMBERED.saturating_sub(self.unrecorded.values().map(HashMap::len).sum::<usize>() + self.open);
        let joins_others = room == Room::SideBySide && self.open > 0;
        if places == 0 || self.needs_later_epoch || (joins_others && self.has_later_page) {
            return None;
        }
        if room == Room::SideBySide && !joins_others {
            let fronts = self.lanes.values().flat_map(|lane| lane.front().take(PAGES_PER_EPOCH));
            let latest = fronts.filter(|page| is_saved(page, Way::InOrder)).map(|page| page.epoch).max();
            self.raise_to(latest.unwrap_or_default());
        }
        let (turn, unrecorded) = (self.turn.as_str(), &self.unrecorded);
        // A page waits until its alert's last one is recorded, so that a repeat never undoes a later page.
        let is_ready = |page: &Page, way| {
            is_saved(page, way)
                && !unrecorded.get(page.alert.rule()).is_some_and(|it| it.contains_key(page.alert.subject()))
        };
        let lets = |number, way| self.next_window.iter().chain([&self.window]).all(|it| it.lets(number, way));
        let (most, deliveries) = (most.min(places.div_ceil(2)), self.deliveries);
        // A rule keeps its turn before any backlog while the note that lets its page leave is being stored.
        let awaits_note = |next: &Window| {
            let mut heads =
                self.lanes.values().filter(|it| !it.has_backlog()).filter_map(|it| it.in_order().next());
            heads.any(|it| {
                !lets(it.number, Way::InOrder)
                    && next.lets(it.number, Way::InOrder)
                    && is_ready(it, Way::InOrder)
            })
        };
        let holds_backlogs = self.next_window.as_ref().is_some_and(awaits_note);
        let (epoch, has_later_page) = (self.epoch, Cell::from_mut(&mut self.has_later_page));
        has_later_page.set(false);
        let may_leave = |page: &Page, way| {
            let (is_ready, is_later) = (is_ready(page, way), joins_others && page.epoch > epoch);
            has_later_page.update(|has| has || (is_ready && is_later));
            is_ready && !is_later
        };
        let mut pick = |(_, lane): (&String, &mut Lane)| {
            (!holds_backlogs || !lane.has_backlog())
                .then(|| lane.next(now_ms, most, room, deliveries, may_leave, lets))?
        };
        let kept = std::mem::take(&mut self.keeps_turn).then_some((Included(turn), Included(turn)));
        let (pages, is_kept) = kept
            .map(|rules| (rules, true))
            .into_iter()
            .chain(after(turn).map(|rules| (rules, false)))
            .find_map(|(rules, is_kept)| {
                Some((self.lanes.range_mut::<str, _>(rules).find_map(&mut pick)?, is_kept))
            })?;
        self.has_kept_turn = is_kept;
        pages[0].alert.rule().clone_into(&mut self.turn);
        pages.iter().for_each(|page| self.raise_to(page.epoch));
        if self.open == 0 {
            self.open_epoch = self.epoch;
        }
        self.open += pages.len();
        Some(pages.into_iter().map(|page| Page { epoch: self.open_epoch, ..page }).collect())
    }

    /// Takes in what became of the pages that [`Self::next`] gave.
    pub fn settle(&mut self, now_ms: u64, pages: &[Page], outcome: Outcome) {
        let (page, mut numbers) = (&pages[0], pages.iter().map(|page| page.number));
        self.open = self.open.saturating_sub(pages.len());
        self.given_up.extend(numbers.clone().filter(|_| outcome == Outcome::TimedOut));
        self.needs_later_epoch |= outcome == Outcome::Taken && numbers.any(|it| self.given_up.contains(&it));
        if self.open == 0 {
            (self.given_up, self.needs_later_epoch) = Default::default();
        }
        for Page { alert, .. } in pages.iter().filter(|_| outcome == Outcome::Taken) {
            self.deliveries += 1;
            self.unrecorded
                .entry(alert.rule().to_owned())
                .or_default()
                .insert(alert.subject().clone(), self.deliveries);
        }
        if outcome == Outcome::Taken && self.lanes.get(page.alert.rule()).is_some_and(Lane::awaits_receiver) {
            self.lanes.values_mut().for_each(|lane| lane.end_pause(now_ms));
        }
        if let Some(lane) = self.lanes.get_mut(page.alert.rule()) {
            lane.settle(now_ms, pages, outcome, self.deliveries);
            // The sooner a later page follows, the less likely it is that the receiver comes back in between.
            page.alert.rule().clone_into(&mut self.turn);
            self.keeps_turn =
                lane.has_oldest_just_failed() && !self.has_kept_turn && outcome != Outcome::TimedOut;
        }
    }

    pub fn remove(&mut self, number: u64) {
        self.lanes.values_mut().for_each(|lane| lane.remove(number));
    }

    /// Chooses the window for the next note, once the last is stored. False if no note is called for.
    pub fn plan(&mut self, last_number: u64) -> bool {
        if self.window.is_full() {
            self.lanes.values_mut().for_each(Lane::give_up_stuck_doubts);
        }
        let doubted =
            self.lanes.values().flat_map(Lane::doubted).chain(self.unloaded.iter().map(|it| (*it, 0)));
        let spent = doubted.clone().map(|(_, since)| self.deliveries - since).max().unwrap_or(0);
        let lanes = after(&self.turn).into_iter().flat_map(|rules| self.lanes.range::<str, _>(rules));
        let lanes = Vec::from_iter(lanes.map(|(_, lane)| lane).filter(|lane| lane.len() > 0));
        let heads = lanes.iter().filter_map(|lane| Some(lane.in_order().next()?.number));
        // A storm of up to a whole window must not come to wait for this note.
        let first = heads.chain(lanes.iter().flat_map(|lane| lane.numbers_in(self.window.fresh())));
        let upcoming = lanes.iter().map(|lane| lane.upcoming()).collect();
        let next = self.window.next(doubted.map(|(number, _)| number), spent, first, upcoming, last_number);
        let is_due = !self.unrecorded.is_empty() || self.window.is_outgrown_by(&next);
        self.next_window = is_due.then_some(next);
        is_due
    }

    pub fn progress(&self, lineage: u64) -> Progress {
        let rules = self.lanes.iter().map(|(rule, lane)| {
            let stored = self.of_crowded.get(rule);
            (rule.clone(), stored.map_or_else(|| lane.progress(), |stored| lane.progress_after(stored)))
        });
        Progress {
            lineage,
            epoch: self.epoch,
            rules: rules.collect(),
            window: Some(self.next_window.as_ref().unwrap_or(&self.window).clone()),
            deliveries: self.deliveries,
        }
    }

    /// The store has the progress as of so many `deliveries`, with its window.
    pub fn recorded(&mut self, deliveries: u64) {
        if let Some(window) = self.next_window.take() {
            self.window = window;
        }
        self.unrecorded.retain(|_, of_rule| {
            of_rule.retain(|_, count| *count > deliveries);
            !of_rule.is_empty()
        });
    }

    /// Carries on from an earlier leader's progress. That one may also have delivered pages without recording them.
    /// Pages keep their numbers in a new `lineage`, so the window holds there too.
    pub fn resume(&mut self, stored: &Progress, lineage: u64) {
        let progress = Some(stored).filter(|it| it.lineage == lineage);
        let saved = self.lanes.values().flat_map(Lane::pages).map(|page| page.epoch).max();
        self.raise_to(progress.map(|it| it.epoch).max(saved).unwrap_or_default());
        for (rule, lane) in &mut self.lanes {
            lane.resume(progress.and_then(|it| it.rules.get(rule)));
        }
        if let Some(window) = stored.window.clone().or_else(|| progress.map(|_| self.first_in_turns())) {
            (self.deliveries, self.window) = (window.spent, window);
        }
        self.lanes.values_mut().for_each(|lane| lane.doubt(&self.window));
    }

    /// What a leader may have sent whose notes have no window.
    fn first_in_turns(&self) -> Window {
        let firsts = self.lanes.values().flat_map(|lane| lane.pages().take(REMEMBERED).enumerate());
        let firsts = BTreeSet::from_iter(firsts.map(|(turn, page)| (turn, page.number)));
        Window::of(firsts.into_iter().take(REMEMBERED).map(|(_, number)| number))
    }

    /// Keeps only each alert's last page, for a receiver that may have had any of them.
    pub fn keep_last_pages(&mut self) {
        self.lanes.values_mut().for_each(Lane::keep_last_pages);
    }
}

/// All rules, from the one after this.
fn after(rule: &str) -> [(Bound<&str>, Bound<&str>); 2] {
    [(Excluded(rule), Unbounded), (Unbounded, Included(rule))]
}

impl Progress {
    /// The highest number of a page that has been tried.
    pub fn last_page(&self) -> u64 {
        self.rules.values().map(LaneProgress::last_page).max().unwrap_or(0)
    }
}

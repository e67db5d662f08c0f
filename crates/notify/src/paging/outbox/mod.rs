//! The pages that wait for one receiver.
//!
//! Each rule has a [`Lane`] with bounds of its own, and the lanes take turns. So one rule's flood, or a page that the
//! receiver refuses, holds up no other rule's page.

mod lane;
mod retry;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use safezone_protocol::message::Bookmark;
use safezone_protocol::{Epoch, Term};
use serde::{Deserialize, Serialize};

use self::lane::{Lane, LaneProgress};
use super::Bounds;
use crate::Alert;

/// The most pages that may have been delivered and not yet recorded. A storm of this many never waits for the store.
const UNRECORDED_MAX: usize = 1000;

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
    /// Whether it waits for its alert to be judged, because it may be from a backup.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_withheld: bool,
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

/// An outbox as it is stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedOutbox {
    pub pages: Vec<Page>,
}

/// How far a receiver has got. It is small, and is saved apart from the pages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// That of the paging state whose pages it numbers.
    pub lineage: u64,
    epoch: Epoch,
    rules: BTreeMap<String, LaneProgress>,
    /// In which term, and when, it had got no further than this.
    #[serde(default)]
    term: Term,
    #[serde(default)]
    pub at_unix_ms: u64,
    /// How many pages this leader had delivered.
    #[serde(skip)]
    pub deliveries: u64,
    /// The last page delivered, unless an earlier one still waits. Earlier releases can read only this.
    #[serde(skip)]
    pub through: Option<u64>,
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
    /// How many requests are open, and their epoch. They share one, since the receiver may take them in any order.
    open: usize,
    open_epoch: Epoch,
    /// The pages whose requests were given up with that epoch, and whether one has been taken since. The request may still
    /// arrive, and only a later epoch shows that it is older than its alert's next page. So the open ones must end first.
    given_up: BTreeSet<u64>,
    needs_later_epoch: bool,
    deliveries: u64,
    last_delivered: u64,
    /// The last of the deliveries, which a new leader would repeat.
    unrecorded: VecDeque<Arc<Alert>>,
    /// That of the progress which this leader found.
    stored_bookmark: Bookmark,
    /// Whether its own has that too, until a checkpoint says which pages were withheld after a cold start. Were it renewed,
    /// the next leader would take a backup for the latest store. See `a_backup_is_doubted_by_a_second_leader_too`.
    pub keeps_stored_bookmark: bool,
    /// Whether the sites have a bookmark of this leader's, and it has recorded no resolution since.
    has_left_bookmark: bool,
    /// The stored progress of the [crowded](super::crowded) rules, while they are being taken over.
    of_crowded: Option<BTreeMap<String, LaneProgress>>,
}

impl Outbox {
    pub fn pages(&self) -> Vec<Page> {
        let raised = |page: &Page| Page { epoch: page.epoch.max(self.epoch), ..page.clone() };
        let mut pages: Vec<_> = self.lanes.values().flat_map(Lane::undelivered).map(raised).collect();
        pages.sort_by_key(|page| page.number);
        pages
    }

    pub fn sizes(&self) -> impl Iterator<Item = (&str, usize)> {
        self.lanes.iter().map(|(rule, lane)| (rule.as_str(), lane.len() + lane.withheld().count()))
    }

    /// Until it has [absorbed](Self::absorb) their lanes, its progress has of these rules what the `stored` one does.
    pub fn go_without(&mut self, rules: &BTreeSet<String>, stored: Option<&Progress>) {
        let lanes = stored.into_iter().flat_map(|it| &it.rules).filter(|(rule, _)| rules.contains(*rule));
        self.of_crowded = Some(lanes.map(|(rule, lane)| (rule.clone(), lane.clone())).collect());
    }

    pub fn absorb(&mut self, other: Self) {
        self.of_crowded = None;
        self.raise_to(other.epoch);
        self.lanes.extend(other.lanes);
    }

    /// See [`Lane::withhold`].
    pub fn withhold(&mut self, is_first: impl Fn(&Page) -> bool, follows: impl Fn(&Page) -> bool) {
        self.lanes.values_mut().for_each(|lane| lane.withhold(&is_first, &follows));
    }

    /// See [`Lane::release`]. Gives the rules that had any pages to let go of.
    pub fn release(
        &mut self,
        is_judged: impl Fn(&Alert) -> bool,
        fires: impl Fn(&Alert) -> bool,
    ) -> Vec<String> {
        let release =
            |(rule, lane): (&String, &mut Lane)| lane.release(&is_judged, &fires).then(|| rule.clone());
        self.lanes.iter_mut().filter_map(release).collect()
    }

    /// How many pages wait, and how many of those have been set aside.
    pub fn counts(&self) -> (usize, usize) {
        self.lanes.values().fold((0, 0), |(all, aside), lane| (all + lane.len(), aside + lane.failed()))
    }

    /// Adds a page. True if its rule was then over its `bounds`, and some of its pages were given up.
    pub fn push(&mut self, page: Page, bounds: Option<&Bounds>) -> bool {
        let lane = self.lanes.entry(page.alert.rule().to_owned()).or_default();
        lane.push(page);
        bounds.is_some_and(|bounds| lane.keep_within(bounds))
    }

    pub fn raise_to(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    /// The page to try now. `saved_through` gives the number up to which a rule's pages are in the store.
    pub fn next(&mut self, now_ms: u64, saved_through: impl Fn(&str) -> u64) -> Option<Page> {
        if self.unrecorded.len() + self.open >= UNRECORDED_MAX || self.needs_later_epoch {
            return None;
        }
        let (turn, unrecorded) = (self.turn.as_str(), &self.unrecorded);
        let mut pick = |(rule, lane): (&String, &mut Lane)| {
            // A page waits until its alert's last one is recorded, so that a repeat never undoes a later page.
            lane.next(now_ms, |page| {
                page.number <= saved_through(rule)
                    && unrecorded.iter().all(|it| it.labels != page.alert.labels)
            })
        };
        let kept = std::mem::take(&mut self.keeps_turn).then_some((Included(turn), Included(turn)));
        let (page, is_kept) = kept
            .map(|rules| (rules, true))
            .into_iter()
            .chain([(Excluded(turn), Unbounded), (Unbounded, Included(turn))].map(|rules| (rules, false)))
            .find_map(|(rules, is_kept)| {
                Some((self.lanes.range_mut::<str, _>(rules).find_map(&mut pick)?, is_kept))
            })?;
        self.has_kept_turn = is_kept;
        page.alert.rule().clone_into(&mut self.turn);
        self.raise_to(page.epoch);
        if self.open == 0 {
            self.open_epoch = self.epoch;
        }
        self.open += 1;
        Some(Page { epoch: self.open_epoch, ..page })
    }

    /// Takes in what became of a page that [`Self::next`] gave.
    pub fn settle(&mut self, now_ms: u64, page: &Page, outcome: Outcome) {
        self.open = self.open.saturating_sub(1);
        self.given_up.extend((outcome == Outcome::TimedOut).then_some(page.number));
        self.needs_later_epoch |= outcome == Outcome::Taken && self.given_up.contains(&page.number);
        if self.open == 0 {
            (self.given_up, self.needs_later_epoch) = Default::default();
        }
        if outcome == Outcome::Taken {
            (self.deliveries, self.last_delivered) =
                (self.deliveries + 1, self.last_delivered.max(page.number));
            self.unrecorded.push_back(page.alert.clone());
        }
        if let Some(lane) = self.lanes.get_mut(page.alert.rule()) {
            lane.settle(now_ms, page, outcome, self.deliveries);
            // The sooner a later page follows, the less likely it is that the receiver comes back in between.
            page.alert.rule().clone_into(&mut self.turn);
            self.keeps_turn =
                lane.has_oldest_just_failed() && !self.has_kept_turn && outcome != Outcome::TimedOut;
        }
    }

    pub fn remove(&mut self, number: u64) {
        self.lanes.values_mut().for_each(|lane| lane.remove(number));
    }

    pub fn progress(&self, lineage: u64, bookmark: Bookmark) -> Progress {
        let Bookmark { term, at_unix_ms } =
            if self.keeps_stored_bookmark { self.stored_bookmark } else { bookmark };
        let mut firsts = self.lanes.values().flat_map(|lane| lane.pages().take(1).chain(lane.withheld()));
        let rules = self.lanes.iter().map(|(rule, lane)| (rule.clone(), lane.progress()));
        Progress {
            lineage,
            term,
            at_unix_ms,
            epoch: self.epoch,
            rules: rules.chain(self.of_crowded.clone().into_iter().flatten()).collect(),
            deliveries: self.deliveries,
            through: Some(self.last_delivered).filter(|last| {
                *last > 0 && self.of_crowded.is_none() && firsts.all(|page| page.number > *last)
            }),
        }
    }

    /// The store has this leader's first `deliveries`, with this bookmark. True if the sites should be given it.
    pub fn recorded(&mut self, deliveries: u64, bookmark: Bookmark) -> bool {
        let later = usize::try_from(self.deliveries - deliveries).unwrap_or(usize::MAX);
        let mut recorded = self.unrecorded.drain(..self.unrecorded.len().saturating_sub(later));
        self.has_left_bookmark &= recorded.all(|alert| alert.is_firing());
        bookmark != self.stored_bookmark && !std::mem::replace(&mut self.has_left_bookmark, true)
    }

    /// Carries on from an earlier leader's progress. That one may also have delivered pages without recording them.
    pub fn resume(&mut self, progress: &Progress) {
        self.stored_bookmark = progress.bookmark();
        let saved = self.lanes.values().flat_map(Lane::pages).map(|page| page.epoch).max();
        self.raise_to(progress.epoch.max(saved.unwrap_or_default()));
        for (rule, lane) in &mut self.lanes {
            lane.resume(progress.rules.get(rule), UNRECORDED_MAX);
        }
    }

    /// Keeps only each alert's last page, for a receiver that may have had any of them.
    pub fn keep_last_pages(&mut self) {
        self.lanes.values_mut().for_each(Lane::keep_last_pages);
    }
}

impl Progress {
    pub fn bookmark(&self) -> Bookmark {
        Bookmark { term: self.term, at_unix_ms: self.at_unix_ms }
    }

    /// Whether the page has been delivered or given up.
    pub fn has_passed(&self, page: &Page) -> bool {
        self.rules.get(page.alert.rule()).is_some_and(|lane| lane.has_passed(page))
    }

    /// The highest number of a page that has been tried.
    pub fn last_page(&self) -> u64 {
        self.rules.values().map(|lane| lane.passed).max().unwrap_or(0)
    }
}

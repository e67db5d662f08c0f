//! The pages that wait for one receiver.
//!
//! Rules take turns, so that one rule's flood holds up no other's page. The turns are settled as pages come in, and no
//! page goes ahead of the first. So there is one order, which is saved, and one page's number says how far a receiver is.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::Alert;

/// An outbox that grows beyond this gives up the pages that later ones outdate. It is enough for 10,000 groups to
/// fire and resolve twice over before the receiver has taken any.
pub(super) const PAGES_MAX: usize = 50_000;

/// The most pages that may have been delivered and not yet recorded. A storm of this many never waits for the store.
pub(crate) const UNRECORDED_MAX: usize = 1000;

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
    /// Each rule has at most one page in a turn.
    #[serde(default)]
    pub(super) turn: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Outbox {
    pages: VecDeque<Page>,
    /// The turn of each rule's last page. The alerts about sites count as one rule with no name.
    #[serde(default)]
    last_turns: BTreeMap<String, u64>,
    /// Its length after it last gave pages up. Waiting for twice as many keeps the cost of that in proportion.
    #[serde(skip)]
    shed_to: usize,
}

impl Outbox {
    pub fn pages(&self) -> &VecDeque<Page> {
        &self.pages
    }

    pub fn push(&mut self, page: Page) {
        if self.pages.is_empty() {
            self.last_turns.clear();
        }
        let last_turn = self.last_turns.entry(page.alert.rule().to_owned()).or_default();
        let turn = 1 + self.pages.front().map_or(0, |first| first.turn).max(*last_turn);
        *last_turn = turn;
        self.pages.insert(self.pages.partition_point(|it| it.turn <= turn), Page { turn, ..page });
        if self.pages.len() > PAGES_MAX.max(2 * self.shed_to) {
            self.shed();
        }
    }

    pub fn raise_to(&mut self, epoch: Epoch) {
        self.pages.iter_mut().for_each(|page| page.epoch = page.epoch.max(epoch));
    }

    /// Gives the pages that may be repeats the highest epoch among them. No two of those are of the same alert.
    pub fn expect_repeats(&mut self) {
        let mut alerts = HashSet::new();
        let repeats =
            self.pages.iter().take(UNRECORDED_MAX).take_while(|page| alerts.insert(&page.alert.labels));
        if let Some(epoch) = repeats.map(|page| page.epoch).max() {
            self.raise_to(epoch);
        }
    }

    /// The receiver has taken every page up to the one with this number. If that is gone, so are those before it.
    pub fn remove_through(&mut self, number: u64) {
        let count = self.pages.iter().position(|page| page.number == number).map_or(0, |place| place + 1);
        let highest = self.pages.drain(..count).map(|page| page.epoch).max();
        // A page that has been overtaken must not take the epoch back.
        if let Some((next, highest)) = self.pages.front_mut().zip(highest) {
            next.epoch = next.epoch.max(highest);
        }
    }

    /// Keeps the last page of each alert, so that the receiver still ends up right. Keys can come and go without end,
    /// so resolutions are bounded too. A page for an alert that still fires is never given up.
    fn shed(&mut self) {
        let (mut later, mut resolutions) = (HashSet::new(), 0);
        let mut kept = VecDeque::new();
        for page in self.pages.iter().rev().filter(|page| later.insert(&page.alert.labels)) {
            resolutions += usize::from(!page.alert.is_firing());
            if page.alert.is_firing() || resolutions <= PAGES_MAX / 2 {
                kept.push_front(page.clone());
            }
        }
        if let Some((first, old_first)) = kept.front_mut().zip(self.pages.front()) {
            first.epoch = first.epoch.max(old_first.epoch);
        }
        let pages = self.pages.len() - kept.len();
        if pages > 0 {
            tracing::warn!(pages, "a webhook is far behind, so pages that are out of date were dropped");
        }
        (self.shed_to, self.pages) = (kept.len(), kept);
    }
}

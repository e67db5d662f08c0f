//! The pages that wait for one receiver.

use std::collections::{HashSet, VecDeque};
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
    /// The last change of any rule when this page was made, or taken over by a new leader. Its evidence may be older.
    pub epoch: Epoch,
    /// The alert.
    pub alert: Arc<Alert>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Outbox {
    pages: VecDeque<Page>,
    /// Its length after it last gave pages up. Waiting for twice as many keeps the cost of that in proportion.
    #[serde(skip)]
    shed_to: usize,
}

impl Outbox {
    pub fn pages(&self) -> &VecDeque<Page> {
        &self.pages
    }

    pub fn push(&mut self, page: Page) {
        self.pages.push_back(page);
        if self.pages.len() > PAGES_MAX.max(2 * self.shed_to) {
            self.shed();
        }
    }

    pub fn raise_to(&mut self, epoch: Epoch) {
        self.pages.iter_mut().for_each(|page| page.epoch = page.epoch.max(epoch));
    }

    /// Gives the pages that may be repeats the epoch of the last of them. No two of those are of the same alert.
    pub fn expect_repeats(&mut self) {
        let mut alerts = HashSet::new();
        let repeats =
            self.pages.iter().take(UNRECORDED_MAX).take_while(|page| alerts.insert(&page.alert.labels));
        if let Some(epoch) = repeats.last().map(|page| page.epoch) {
            self.raise_to(epoch);
        }
    }

    /// The receiver has taken every page up to this number.
    pub fn remove_through(&mut self, number: u64) {
        while self.pages.pop_front_if(|page| page.number <= number).is_some() {}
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
        let pages = self.pages.len() - kept.len();
        if pages > 0 {
            tracing::warn!(pages, "a webhook is far behind, so pages that are out of date were dropped");
        }
        (self.shed_to, self.pages) = (kept.len(), kept);
    }
}

//! The pages that wait for one receiver.

use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::Alert;

/// The ledger is stored as one value, which must stay well under etcd's limit of 1.5 MiB.
pub(super) const MAX_PAGES: usize = 256;

/// The news that an alert has fired or resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// The last change of any rule when this page was made, or taken over by a new leader. Its evidence may be older.
    pub epoch: Epoch,
    /// The alert.
    pub alert: Alert,
}

impl Page {
    pub(super) fn new(epoch: Epoch, alert: &Alert) -> Self {
        Self { epoch, alert: alert.clone() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Outbox(Vec<Page>);

impl Outbox {
    pub fn pages(&self) -> &[Page] {
        &self.0
    }

    /// When full, it gives up the oldest page that a later one outdates, so the receiver still ends up right.
    pub fn push(&mut self, page: Page) {
        self.0.push(page);
        if self.0.len() > MAX_PAGES {
            let outdated = |index: &usize| {
                self.0[index + 1..].iter().any(|later| later.alert.labels == self.0[*index].alert.labels)
            };
            let index = (0..MAX_PAGES).find(outdated).unwrap_or(0);
            self.0.remove(index);
        }
    }

    pub fn raise_to(&mut self, epoch: Epoch) {
        self.0.iter_mut().for_each(|page| page.epoch = page.epoch.max(epoch));
    }

    pub fn remove(&mut self, page: &Page) {
        self.0.retain(|waiting| waiting != page);
    }
}

impl FromIterator<Page> for Outbox {
    fn from_iter<I: IntoIterator<Item = Page>>(pages: I) -> Self {
        Self(pages.into_iter().take(MAX_PAGES).collect())
    }
}

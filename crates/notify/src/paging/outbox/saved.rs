//! An outbox as it is stored.

use std::collections::HashMap;
use std::sync::Arc;

use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::{Origin, Page};
use crate::Alert;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::paging) struct SavedOutbox {
    pub pages: Vec<Page>,
    /// Further pages, whose alerts the checkpoint has anyway.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    brief: Vec<BriefPage>,
}

/// The fields of a [`Page`], with its alert's place among those of the checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct BriefPage(u64, Epoch, usize, bool, Origin);

impl SavedOutbox {
    pub fn new(pages: Vec<Page>) -> Self {
        Self { pages, brief: Vec::new() }
    }

    /// Makes brief the pages whose alerts have one of these `places`.
    pub fn abridge(&mut self, places: &HashMap<*const Alert, usize>) {
        self.pages.retain(|page| {
            let place = places.get(&Arc::as_ptr(&page.alert));
            self.brief.extend(
                place.map(|&place| BriefPage(page.number, page.epoch, place, page.was_closed, page.origin)),
            );
            place.is_none()
        });
    }

    /// Undoes that, given the checkpoint's `alerts`.
    pub fn spell_out(&mut self, alerts: &[Arc<Alert>]) {
        self.pages.extend(self.brief.drain(..).filter_map(
            |BriefPage(number, epoch, place, was_closed, origin)| {
                Some(Page { number, epoch, alert: alerts.get(place)?.clone(), was_closed, origin })
            },
        ));
        self.pages.sort_by_key(|page| page.number);
    }
}

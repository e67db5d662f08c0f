//! One term of paging: the state that the destinations' loops share, and the loop that looks for troubles.
//!
//! They share one task, and a page needs about ten turns of it to leave. So work that grows with a flood is done a slice
//! at a time, or on another thread.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use safezone_net::now;
use safezone_protocol::{Epoch, Term};
use safezone_store::render;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::destination::Destination;
use crate::fence::Fence;
use crate::links::Links;
use crate::storm::{self, Storm, StormCache, Storms};
use crate::troubles::{self, Inspector};
use crate::{Alert, NotifyArgs, PagingState, Source};

/// How often it looks for troubles.
const INSPECT_EVERY: Duration = Duration::from_millis(500);

/// What the loops of one term share.
pub(crate) struct Session<'a, S> {
    pub source: &'a Arc<S>,
    pub term: Term,
    pub fence: Fence,
    pub args: &'a NotifyArgs,
    /// The fleet's name in Alertmanager.
    pub fleet: String,
    pub paging: &'a watch::Sender<PagingState>,
    pub storms: Arc<StormCache>,
}

impl<S: Source> Session<'_, S> {
    pub fn links(&self) -> Links {
        self.args.links(self.source.urls())
    }

    /// Changes the paging state in a way that is no news to its readers.
    pub fn quietly<T: Default>(&self, change: impl FnOnce(&mut PagingState) -> T) -> T {
        let mut outcome = T::default();
        self.paging.send_if_modified(|paging| {
            outcome = change(paging);
            false
        });
        outcome
    }

    /// The storms that these alerts are part of.
    pub fn storms_of<'a>(&self, alerts: impl Iterator<Item = &'a Arc<Alert>>) -> Storms {
        let rules = BTreeSet::from_iter(alerts.filter(|it| storm::is_in_one(it)).map(|it| it.rule()));
        rules.into_iter().filter_map(|rule| Some((rule.to_owned(), self.storm_of(rule)?))).collect()
    }

    fn storm_of(&self, rule: &str) -> Option<Storm> {
        let source = self.source.clone();
        self.storms.of(&self.paging.borrow(), rule, move |rule, group| source.latest_counts(rule, group))
    }

    pub async fn keep_inspecting(&self, mut inspector: Inspector, destinations: &[&Destination]) {
        loop {
            if let Some(health) = self.source.health() {
                let (now_ms, stored) = (now().unix_ms, self.source.news(Epoch(u64::MAX)).stored);
                let explain = |reason: &_, missing: &_| render::explain(reason, missing, &stored.fleet);
                let mut troubles = inspector.inspect(now_ms, &stored, &health, explain);
                for failing in destinations.iter().filter(|it| it.has_failed_pages()) {
                    troubles.add(troubles::of_destination(now_ms, &failing.name));
                }
                self.paging.send_modify(|paging| paging.see_troubles(now_ms, troubles));
            }
            sleep(INSPECT_EVERY).await;
        }
    }
}

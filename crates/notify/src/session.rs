//! One term of paging: the state that the destinations' loops share, and the loops that keep it fresh and saved.
//!
//! They share one task, and a page needs about ten turns of it to leave. So work that grows with a flood is done a slice
//! at a time, or on another thread.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use safezone_net::now;
use safezone_protocol::{Epoch, Term};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::destination::Destination;
use crate::fence::Fence;
use crate::links::Links;
use crate::notes::{load_checkpoint, off_the_runtime};
use crate::paging::Crowded;
use crate::storm::{Storm, StormCache, Storms};
use crate::troubles::{self, Inspector};
use crate::{Alert, NotifyArgs, PagingState, STEP, Source};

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
    pub paging: watch::Sender<PagingState>,
    pub storms: Arc<StormCache>,
    /// Changes whenever a note has been saved, after which more pages may leave.
    pub saves: watch::Sender<()>,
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
        let rules = BTreeSet::from_iter(alerts.filter(|it| !it.group.is_empty()).map(|it| it.rule()));
        rules.into_iter().filter_map(|rule| Some((rule.to_owned(), self.storm_of(rule)?))).collect()
    }

    fn storm_of(&self, rule: &str) -> Option<Storm> {
        let source = self.source.clone();
        self.storms.of(&self.paging.borrow(), rule, move |rule, group| source.latest_counts(rule, group))
    }

    fn step(&self, paging: &mut PagingState) -> bool {
        let news = self.source.news(paging.epoch());
        paging.step(now().unix_ms, &news, |reason, missing| self.source.explain(reason, missing))
    }

    /// Takes over the crowded rules. False if the checkpoint is not the one whose head was read.
    pub async fn join(&self, crowded: Crowded) -> bool {
        let source = self.source.clone();
        let checkpoint =
            if crowded.needs_checkpoint() { Some(load_checkpoint(&*source).await) } else { None };
        let take_over =
            move || crowded.take_over(checkpoint, |reason, missing| source.explain(reason, missing));
        let Some(crowded) = off_the_runtime(take_over).await else { return false };
        self.paging.send_modify(|paging| {
            paging.join(crowded);
            self.step(paging);
        });
        true
    }

    pub async fn keep_following(&self) {
        loop {
            let is_behind = self.paging.borrow().is_behind();
            if is_behind {
                tokio::task::yield_now().await;
            } else {
                sleep(STEP).await;
            }
            self.paging.send_if_modified(|paging| self.step(paging));
        }
    }

    pub async fn keep_inspecting(&self, mut inspector: Inspector, destinations: &[&Destination]) {
        loop {
            if let Some(health) = self.source.health() {
                let (now_ms, stored) = (now().unix_ms, self.source.news(Epoch(u64::MAX)).stored);
                let explain = |reason: &_, missing: &_| self.source.explain(reason, missing);
                let mut troubles = inspector.inspect(now_ms, &stored, &health, explain);
                for failing in destinations.iter().filter(|it| it.has_failed_pages()) {
                    troubles.add(troubles::of_destination(now_ms, &failing.name));
                }
                // Catching up first gives these pages an epoch of this term.
                self.paging
                    .send_if_modified(|paging| self.step(paging) | paging.see_troubles(now_ms, troubles));
            }
            sleep(INSPECT_EVERY).await;
        }
    }
}

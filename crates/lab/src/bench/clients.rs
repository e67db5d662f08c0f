//! The clients whose sightings are judged. They use the public API and nothing else.
//!
//! Each coordinator has a stream that keeps coming back to it. One more stream, and a poller, move from
//! replica to replica all the time, which is where an epoch would be seen to go back.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use safezone_coordinator::json::{Cut, RuleStatus};
use safezone_net::Client;
use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::background::Background;
use crate::promises::{Channel, Sighting};
use crate::scenario::Traffic;
use crate::{clock, lock};

const POLL_PAUSE: Duration = Duration::from_millis(50);
const EACH_POLL_PAUSE: Duration = Duration::from_millis(500);
const POLL_PATIENCE: Duration = Duration::from_secs(1);
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
const ROAMING_STAY: Duration = Duration::from_secs(2);
/// A stream from a machine that was lost never ends by itself.
const LOYAL_STAY: Duration = Duration::from_secs(30);
/// How long a coordinator may take to open a stream.
const OPENING_MS: u64 = 500;
const CUT_PATIENCE: Duration = Duration::from_secs(2);
const CUT_ATTEMPTS: usize = 100;

/// Something that a client got back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Seen {
    /// A status.
    Status(Sighting),
    /// The cut behind one.
    Cut(Cut),
}

impl Seen {
    /// The statuses in order of time, and the cuts.
    pub fn separate(all: Vec<Self>) -> (Vec<Sighting>, Vec<Cut>) {
        let (mut sightings, mut cuts) = (Vec::new(), Vec::new());
        for seen in all {
            match seen {
                Self::Status(sighting) => sightings.push(sighting),
                Self::Cut(cut) => cuts.push(cut),
            }
        }
        sightings.sort_by_key(|sighting| sighting.at_ms);
        (sightings, cuts)
    }
}

/// Watches a set of coordinators.
pub struct Clients {
    coordinators: Vec<Client>,
    rules: Vec<String>,
    has_groups: bool,
    /// Clients are numbered from here, so that those of several hosts stay apart.
    first_id: usize,
    record: Box<dyn Fn(Seen) + Send + Sync>,
    epochs_seen: Mutex<HashSet<u64>>,
    fetches: TaskTracker,
    /// Cuts are fetched on a thread and connections of their own, so that no sighting is timed behind a storm of those.
    fetchers: (Background, Vec<Client>),
}

impl Clients {
    /// Clients that hand all that they see to `record`.
    pub fn new(
        connect: impl Fn() -> anyhow::Result<Vec<Client>>,
        rules: &RuleSet,
        first_id: usize,
        record: impl Fn(Seen) + Send + Sync + 'static,
    ) -> anyhow::Result<Arc<Self>> {
        let (coordinators, fetchers) = (connect()?, (Background::new("cuts", 1)?, connect()?));
        let (epochs_seen, fetches) = Default::default();
        let has_groups = rules.rules().iter().any(|rule| rule.is_grouped());
        let rules = rules.rules().iter().map(|rule| rule.name.clone()).collect();
        Ok(Arc::new(Self {
            coordinators,
            rules,
            has_groups,
            first_id,
            record: Box::new(record),
            epochs_seen,
            fetches,
            fetchers,
        }))
    }

    /// Watches until `stop`, then finishes fetching cuts.
    pub async fn run(self: Arc<Self>, stop: CancellationToken) {
        let all = &self.coordinators;
        let loyal =
            (self.first_id + 2..).zip(all.chunks(1)).map(|(id, own)| self.stream(id, own, LOYAL_STAY));
        let watch = futures::future::join3(
            self.poll(self.first_id, &self.rules, all, POLL_PAUSE),
            self.stream(self.first_id + 1, all, ROAMING_STAY),
            futures::future::join_all(loyal),
        );
        stop.run_until_cancelled(watch).await;
        self.fetches.close();
        self.fetches.wait().await;
    }

    /// Also polls each rule at each replica until `stop`, so that a gap between two answers is no gap between two questions.
    pub async fn poll_each(self: Arc<Self>, stop: CancellationToken) {
        let (all, this) = (&self.coordinators, &self);
        let polls = (self.first_id + 2 + all.len()..).zip(all.chunks(1)).flat_map(|(id, own)| {
            this.rules.chunks(1).map(move |rule| this.poll(id, rule, own, EACH_POLL_PAUSE))
        });
        stop.run_until_cancelled(futures::future::join_all(polls)).await;
    }

    async fn poll(
        self: &Arc<Self>,
        client: usize,
        rules: &[String],
        coordinators: &[Client],
        pause: Duration,
    ) {
        for rule in rules.iter().cycle() {
            for coordinator in coordinators {
                let (path, asked_ms) = (format!("/v1/rules/{rule}"), clock::unix_ms());
                if let Ok(Ok(status)) = timeout(POLL_PATIENCE, coordinator.get_json(&path)).await {
                    self.sight(client, Channel::Poll { asked_ms }, status);
                }
                sleep(pause).await;
            }
        }
    }

    async fn stream(self: &Arc<Self>, client: usize, coordinators: &[Client], stay: Duration) {
        let mut last_epoch = None;
        for coordinator in coordinators.iter().cycle() {
            if timeout(stay, self.listen(client, coordinator, &mut last_epoch)).await.is_ok() {
                sleep(REDIAL_PAUSE).await;
            }
        }
    }

    /// Reads one connection's events, until it fails or ends.
    async fn listen(
        self: &Arc<Self>,
        client: usize,
        coordinator: &Client,
        last_epoch: &mut Option<u64>,
    ) -> Option<()> {
        let mut request = coordinator.get("/v1/events");
        if let Some(epoch) = *last_epoch {
            request = request.header("Last-Event-ID", epoch);
        }
        // A fresh stream opens with the last change of each rule and of each group that fires. Those need not be
        // consecutive, and if a group has changed since them, the first change that is new does not follow directly.
        let mut opening =
            if last_epoch.is_some() { 0 } else { self.rules.len() + usize::from(self.has_groups) };
        let asked_ms = clock::unix_ms();
        let mut response = coordinator.send(request).await.ok()?;
        let mut unread = Vec::new();
        loop {
            unread.extend(response.chunk().await.ok()??);
            while let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
                let line: Vec<u8> = unread.drain(..=end).collect();
                let Some(data) = line.strip_prefix(b"data:") else { continue };
                let status: RuleStatus = serde_json::from_slice(data).ok()?;
                *last_epoch = Some(status.epoch);
                let is_old_group =
                    !status.group.is_empty() && status.changed_at_unix_ms < asked_ms + OPENING_MS;
                self.sight(client, Channel::Stream { resumed: opening == 0 }, status);
                opening = opening.saturating_sub(usize::from(!is_old_group));
            }
        }
    }

    fn sight(self: &Arc<Self>, client: usize, channel: Channel, status: RuleStatus) {
        let at_ms = clock::unix_ms();
        // No ledger has such a key, so only each of its changes is kept, to judge its rule's own status by.
        if Traffic::is_bystander(&status.group) {
            if lock(&self.epochs_seen).insert(status.epoch) {
                (self.record)(Seen::Status(Sighting { client, channel, at_ms, status }));
            }
            return;
        }
        if status.cut_tick.is_some() && lock(&self.epochs_seen).insert(status.epoch) {
            self.fetches.spawn_on(Arc::clone(self).fetch_cut(status.epoch), self.fetchers.0.handle());
        }
        (self.record)(Seen::Status(Sighting { client, channel, at_ms, status }));
    }

    /// A cut that never comes is for the checker to complain of.
    async fn fetch_cut(self: Arc<Self>, epoch: u64) {
        let path = format!("/v1/cuts/{epoch}");
        for coordinator in self.fetchers.1.iter().cycle().take(CUT_ATTEMPTS) {
            if let Ok(Ok(cut)) = timeout(CUT_PATIENCE, coordinator.get_json(&path)).await {
                return (self.record)(Seen::Cut(cut));
            }
            sleep(POLL_PAUSE).await;
        }
    }
}

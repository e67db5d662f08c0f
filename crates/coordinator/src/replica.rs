//! What this coordinator can tell clients, and when it may.
//!
//! A stored status is only the last thing that was decided. Serving it takes two more things: an unexpired read
//! lease, in which the leader says that it is still right, and proof that no other replica has served a later one.

use std::sync::Arc;
use std::time::Duration;

use safezone_net::http::ApiError;
use safezone_net::now;
use safezone_protocol::{AlertId, CoordinatorId, KeyLease};
use safezone_rules::Rule;
use safezone_store::json::RuleStatus;
use safezone_store::{Leased, StreamGrace};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::distance::Apart;
use crate::driver::Handle;
use crate::group_values::GroupValues;
use crate::links::{Linked, Peer};
use crate::outages::Outages;
use crate::query::Queries;
use crate::refused_sites::RefusedSites;
use crate::site_views::SiteViews;
use crate::source_lists::SourceLists;
use crate::store::Store;

/// How long a request waits for a read lease, before it gets a 503.
const PATIENCE: Duration = Duration::from_millis(250);

/// While a storm is being stored, it waits this long for the end. No other replica could answer sooner.
const STORM_PATIENCE: Duration = Duration::from_millis(750);

/// It waits this many round trips longer where coordinators are far apart. A linearizable read takes two, it may
/// queue behind another, the copy may then have to catch up, and a lost packet is sent again.
const PATIENCE_ROUND_TRIPS: u64 = 8;

/// While the store is slow, it also waits for this many of its answers: a read may queue behind another.
const PATIENCE_DELAYS: u64 = 2;

/// How often a replica reads the store for the sake of `/readyz`, and for how long one read counts.
const READ_STORE_EVERY: Duration = Duration::from_millis(500);
const STORE_READ_COUNTS: Duration = Duration::from_secs(2);

/// A request asks the driver again after this long if its key is not settled.
const ASK_KEY_EVERY: Duration = Duration::from_millis(100);

const CHECK_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Replica {
    pub id: CoordinatorId,
    /// All coordinators, by id.
    pub peers: Arc<[Peer]>,
    pub linked: Linked,
    pub store: Store,
    pub driver: Handle,
    pub refused_sites: RefusedSites,
    pub site_views: SiteViews,
    pub source_lists: SourceLists,
    pub group_values: GroupValues,
    pub queries: Arc<Queries>,
    pub outages: Outages,
    /// Whether this replica's event streams go on: see [`StreamGrace`].
    pub in_touch: watch::Sender<bool>,
    /// When it last read the store of its own accord.
    store_read: watch::Sender<Option<Instant>>,
}

impl Replica {
    pub fn new(
        id: CoordinatorId,
        peers: Vec<Peer>,
        store: Store,
        driver: Handle,
        site_views: SiteViews,
    ) -> Self {
        Self {
            id,
            peers: peers.into(),
            linked: Linked::default(),
            store,
            driver,
            refused_sites: RefusedSites::default(),
            site_views,
            source_lists: SourceLists::default(),
            group_values: GroupValues::default(),
            queries: Arc::default(),
            outages: Outages::default(),
            in_touch: watch::Sender::new(false),
            store_read: watch::Sender::new(None),
        }
    }

    pub fn me(&self) -> &Peer {
        &self.peers[usize::from(self.id.0)]
    }

    pub fn others(&self) -> impl Iterator<Item = (CoordinatorId, &Peer)> {
        (0..=u8::MAX).map(CoordinatorId).zip(&*self.peers).filter(|(id, _)| *id != self.id)
    }

    pub fn leader(&self) -> Option<CoordinatorId> {
        self.driver.last_step.borrow().leader
    }

    pub fn name_of(&self, id: CoordinatorId) -> String {
        self.peers.get(usize::from(id.0)).map_or_else(|| format!("#{id}"), |peer| peer.name.clone())
    }

    /// Reads what the read lease covers at this instant. Another replica may know of later changes.
    pub fn read_local<T>(&self, read: impl FnOnce(&Leased) -> T) -> Option<T> {
        let view = self.driver.last_step.borrow().view.clone()?;
        let (copy, unix_ms) = (self.store.copy(), now().unix_ms);
        Leased::new(&*view.at(unix_ms)?, &copy, unix_ms).map(|leased| read(&leased))
    }

    /// Reads what is no older than anything that any replica served before this call. Waits briefly for that,
    /// and for `read` to find what it wants.
    pub async fn read_linearizable<T>(&self, read: impl Fn(&Leased) -> Option<T>) -> Result<T, ApiError> {
        let (began, mut deadline) = (Instant::now(), Instant::now() + self.patience());
        let stable_since_ms = self.confirm_stable().await?;
        let stable_since_unix_ms = stable_since_ms.map(|ms| ms.saturating_add_signed(now().offset_ms()));
        // A store that has just elected may have lost a change that another replica has served.
        let is_recent =
            |leased: &Leased| stable_since_unix_ms.is_none_or(|ms| leased.view.was_granted_after(ms));
        let (mut last_step, mut copy) = (self.driver.last_step.clone(), self.store.watch_copy());
        loop {
            let why_not = match self.read_local(|leased| is_recent(leased).then(|| read(leased))).flatten() {
                Some(Some(answer)) => return Ok(answer),
                Some(None) => "the leader has no status for this rule yet; ask again",
                None => self.why_no_lease(),
            };
            if self.read_local(|leased| leased.is_storing_groups()) == Some(true) {
                deadline = deadline.max(began + STORM_PATIENCE);
            }
            let news = async {
                tokio::select! {
                    Ok(()) = last_step.changed() => {}
                    _ = copy.changed() => {}
                }
            };
            if timeout_at(deadline, news).await.is_err() || Instant::now() >= deadline {
                return Err(ApiError::unavailable(why_not));
            }
        }
    }

    /// Waits until this replica cannot serve a rule.
    pub async fn until_unserved(&self, rule: &Rule) {
        let mut last_step = self.driver.last_step.clone();
        let is_served = || self.read_local(|leased| leased.view.rules.iter().any(|it| it.name == rule.name));
        while is_served() == Some(true) && last_step.changed().await.is_ok() {}
    }

    /// One key's status, if this coordinator leads and the key is settled, even while its rule has no status. Like
    /// [`Self::read_linearizable`] it waits briefly for that.
    pub async fn read_key(&self, id: &AlertId) -> Option<RuleStatus> {
        let stable_since_ms = self.confirm_stable().await.ok()?;
        let stable_since_unix_ms = stable_since_ms.map(|ms| ms.saturating_add_signed(now().offset_ms()));
        let is_recent =
            |lease: &KeyLease| stable_since_unix_ms.is_none_or(|ms| lease.view.was_granted_after(ms));
        let (deadline, mut copy) = (Instant::now() + self.patience(), self.store.watch_copy());
        while Instant::now() < deadline {
            if let Some(lease) = self.driver.lease_key(id.clone()).await.filter(is_recent) {
                // The lease names the commit that is on its way.
                while self.store.copy().stored.epoch < lease.view.epoch {
                    timeout_at(deadline, copy.changed()).await.ok()?.ok()?;
                }
                let status = Leased::key(&lease, &self.store.copy(), &id.group, now().unix_ms);
                if status.is_some() {
                    return status;
                }
            }
            tokio::time::sleep(ASK_KEY_EVERY).await;
        }
        None
    }

    pub(crate) fn has_lost_every_rule(&self) -> bool {
        let stored = self.store.stored();
        stored.lineage.lost.is_some() && stored.rules.set.rules().is_empty()
    }

    fn why_no_lease(&self) -> &'static str {
        if self.has_lost_every_rule() {
            "the store has lost edits, and has no rules; run `safezone store restore` with the last saved folder against a coordinator's own URL, or `safezone store confirm`"
        } else if self.peers.len() > 1 {
            "this replica has no read lease from a leader, which needs a majority of the coordinators; ask again, or ask another"
        } else {
            "this coordinator has no read lease yet; if its store is empty or its clock is wrong, it must first hear a site; ask again"
        }
    }

    /// Waits briefly until the copy holds everything that was committed before this call.
    pub async fn confirm(&self) -> Result<(), ApiError> {
        self.confirm_stable().await.map(drop)
    }

    async fn confirm_stable(&self) -> Result<Option<u64>, ApiError> {
        let confirmed = tokio::time::timeout(self.patience(), self.store.confirm()).await;
        confirmed.map_err(|_| {
            let passing = || "this replica cannot read the store; ask again, or ask another".into();
            ApiError::unavailable(self.store.fault().unwrap_or_else(passing))
        })
    }

    fn patience(&self) -> Duration {
        PATIENCE
            + Duration::from_millis(
                PATIENCE_ROUND_TRIPS * self.apart().extra_ms() + PATIENCE_DELAYS * self.store.delay_ms(),
            )
    }

    /// How far apart the coordinators are said to be, and are.
    pub fn apart(&self) -> Apart {
        let set_ms = self.store.copy().stored.rules.set.coordinators_apart_ms();
        Apart { set_ms, measured_ms: self.driver.last_step.borrow().round_trip_ms }
    }

    /// Logs when the coordinators turn out to be too far apart, and when they no longer are. Runs for ever.
    pub async fn watch_distance(self) {
        let mut has_warned = false;
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let warning = self.apart().warning();
            match (std::mem::replace(&mut has_warned, warning.is_some()), warning) {
                (false, Some(warning)) => tracing::warn!("{warning}"),
                (true, None) => tracing::info!("the coordinators are no longer too far apart for the beat"),
                _ => {}
            }
        }
    }

    /// Why it cannot serve statuses, if it cannot. While all is calm, a read lease outlasts the loss of the store.
    pub fn check_ready(&self) -> Result<(), &'static str> {
        if self.store_read.borrow().is_none_or(|at| at.elapsed() > STORE_READ_COUNTS) {
            return Err("this replica cannot read the store");
        }
        self.read_local(|_| ()).ok_or("no read lease from a leader")
    }

    /// Keeps [`Self::check_ready`] right. Runs for ever.
    pub async fn keep_reading_store(self) {
        loop {
            self.store.confirm().await;
            self.store_read.send_replace(Some(Instant::now()));
            tokio::time::sleep(READ_STORE_EVERY).await;
        }
    }

    /// Keeps `in_touch` right.
    pub async fn keep_in_touch(self) {
        let mut grace = StreamGrace::default();
        let mut checks = tokio::time::interval(CHECK_EVERY);
        checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            checks.tick().await;
            let now_ms = now().steady_ms;
            let has_view = self.driver.last_step.borrow().view.is_some();
            grace.note(now_ms, has_view, self.read_local(|_| ()).is_some());
            grace.note_majority(now_ms, self.driver.last_step.borrow().is_in_majority);
            let term = self.driver.last_step.borrow().term;
            grace.note_term(now_ms, self.store.copy().stored.term < term);
            let in_touch = grace.is_running(now_ms);
            self.in_touch.send_if_modified(|was| std::mem::replace(was, in_touch) != in_touch);
        }
    }
}

#[cfg(test)]
mod tests {
    use safezone_protocol::store::{Rules, Stored};
    use safezone_rules::RuleSet;

    use super::*;
    use crate::store::Etcd;
    use safezone_store::Retention;

    #[tokio::test(start_paused = true)]
    async fn a_replica_waits_for_a_store_that_is_slow_time_after_time() {
        let set = Arc::new(RuleSet::parse("rule = [{ name = 'r', value = 'count()', above = 1 }]").unwrap());
        let store = Store::etcd(
            Etcd::after_slow_answers(Duration::from_millis(500)).await,
            Stored::new(Rules { version: 1, set }, Arc::default()),
            Retention { changes: 1, bytes: 1, is_paged: false },
        );
        let (driver, sites) = (crate::driver::channel().0, SiteViews::new(Duration::MAX));
        let (replica, began) =
            (Replica::new(CoordinatorId(0), Vec::new(), store, driver, sites), Instant::now());
        assert!(replica.confirm().await.is_err());
        assert!(began.elapsed() > Duration::from_secs(1));
    }
}

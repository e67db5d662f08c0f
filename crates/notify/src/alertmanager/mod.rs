//! Alertmanager's v2 API. It knows no epochs and the last request wins, so what it believes must be corrected.
//!
//! Each replica has three loops. One sends what the feed has for it, one compares what it lists
//! with what should fire, and one watches for its restarts and its place in its cluster.

mod body;
mod cluster;
mod listing;
mod proof;
mod restarts;
mod status;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::future::join_all;
use itertools::{Either, Itertools};
use reqwest::Url;
use reqwest::header::HeaderMap;
use safezone_net::now;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

pub(crate) use self::body::body;
use self::cluster::Roster;
pub(crate) use self::listing::Held;
use self::listing::watchdog_labels;
use crate::destination::Destination;
use crate::notes::off_the_runtime;
use crate::paging::{Item, Listing, Outcome, REPEAT_MS, Replica};
use crate::session::Session;
use crate::storm::Storms;
use crate::{Alert, PagingState, Source};

const RETRY: Duration = Duration::from_millis(250);

/// How often it looks whether something that was held back is due.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// How often it asks what fires, and whether Alertmanager has restarted.
const ASK_EVERY: Duration = Duration::from_millis(REPEAT_MS);

/// How many alerts of a listing are compared at one turn of the task that sends pages.
const COMPARED_AT_ONCE: usize = 2000;

const TIMEOUT: Duration = Duration::from_secs(2);

const LISTING_TIMEOUT: Duration = Duration::from_secs(10);

/// A long list is costly for Alertmanager, so it rests for this many times as long as the last one took.
const LISTING_REST: u32 = 10;

/// About four times what it takes Alertmanager to list one alert. A listing that takes longer has waited out a stall,
/// which earns no rest: requests may have been lost or taken out of order in it, and only the next listing shows that.
const LISTING_ONE_MAX: Duration = Duration::from_micros(200);

/// Where the Alertmanager at `base` takes alerts and lists them.
pub(crate) fn alerts_url(base: &Url) -> Url {
    let mut url = base.clone();
    url.set_path(&format!("{}/api/v2/alerts", base.path().trim_end_matches('/')));
    url
}

/// Keeps the picture of each replica fresh. It returns only if there is none.
pub(crate) async fn keep_informed(replicas: &[Destination], session: &Session<'_, impl Source>) {
    let (began, roster) = (Instant::now(), &Roster::default());
    let mut loops = Vec::new();
    for (nth, to) in replicas.iter().enumerate() {
        loops.push(async move {
            let informer = Informer { nth, to, session, began, roster, lacks_inhibition: Once::new() };
            let (sender, listings) = mpsc::channel(1);
            tokio::join!(
                informer.keep_sending(listings),
                informer.keep_listing(sender),
                informer.keep_watching_for_restarts()
            );
        });
    }
    join_all(loops).await;
}

/// What a listing showed: the strays that are to be resolved, and how many open pages the replica has dropped.
type Listed = (Vec<Held>, u64);

struct Informer<'a, S> {
    nth: usize,
    to: &'a Destination,
    session: &'a Session<'a, S>,
    began: Instant,
    roster: &'a Roster,
    /// Logs that its configuration does not let it stand by.
    lacks_inhibition: Once,
}

impl<S: Source> Informer<'_, S> {
    fn now_ms(&self) -> u64 {
        u64::try_from(self.began.elapsed().as_millis()).unwrap_or(u64::MAX)
    }

    fn with_replica<T: Default>(&self, work: impl FnOnce(&mut Replica) -> T) -> T {
        self.session.quietly(|paging| work(paging.feed().replica(self.nth)))
    }

    async fn post(&self, body: Vec<u8>) -> Outcome {
        self.to
            .post(body, HeaderMap::new(), TIMEOUT, &self.session.fence, async { sleep(TIMEOUT).await })
            .await
    }

    /// Sends one request at a time.
    async fn keep_sending(&self, mut listings: mpsc::Receiver<Listed>) {
        let (session, mut paging) = (self.session, self.session.paging.subscribe());
        let ((mut strays, mut dropped), mut storm_sizes) = (Listed::default(), HashMap::new());
        loop {
            paging.mark_unchanged();
            if let Ok(listed) = listings.try_recv() {
                (strays, dropped) = listed;
            }
            let next = session.quietly(|paging| paging.next_alerts(self.nth, self.now_ms()));
            if next.is_none() && strays.is_empty() {
                let _ = tokio::time::timeout(LOOK_EVERY, paging.changed()).await;
                continue;
            }
            let (items, alerts): (Vec<_>, Vec<_>) = next.unwrap_or_default().into_iter().unzip();
            let room = self.with_replica(|replica| replica.room());
            let (over, began) = (strays.split_off(strays.len().saturating_sub(room)), Instant::now());
            let storms = session.storms_of(alerts.iter());
            self.reword_storms(&alerts, &storms, &mut storm_sizes);
            match self.send(&alerts, &over, &storms).await {
                Ok(refusals) => {
                    let (refused, taken): (Vec<Item>, Vec<Item>) =
                        items.into_iter().enumerate().partition_map(|(nth, item)| {
                            if refusals.contains(&nth) { Either::Left(item) } else { Either::Right(item) }
                        });
                    let was_quick = began.elapsed() < TIMEOUT / 2;
                    session.quietly(|paging| {
                        paging.note_answer(self.nth, self.now_ms(), [&taken, &refused], was_quick)
                    });
                    self.to.set_backlog((0, dropped.max(self.with_replica(|replica| replica.refused()))));
                }
                Err(outcome) => {
                    session.quietly(|paging| {
                        paging.note_failure(self.nth, &items, outcome == Outcome::TimedOut)
                    });
                    self.to.set_backlog((0, alerts.len() as u64));
                    sleep(RETRY).await;
                }
            }
        }
    }

    /// A storm's counts change all the time, and can wait for the next repeat. Its size cannot.
    fn reword_storms(&self, alerts: &[Arc<Alert>], storms: &Storms, sizes: &mut HashMap<String, u64>) {
        for rule in alerts.iter().filter(|alert| !alert.group.is_empty()).map(|alert| alert.rule()).dedup() {
            let size = storms.get(rule).map_or(0, |storm| storm.size);
            let reword = |paging: &mut PagingState| {
                let firsts =
                    storms.get(rule).map_or_else(|| paging.open_ids(rule), |storm| storm.firsts.clone());
                paging.feed().reword(self.nth, rule, &firsts)
            };
            if sizes.get(rule).copied().unwrap_or(0) != size && self.session.quietly(reword) {
                sizes.insert(rule.to_owned(), size);
            }
        }
    }

    async fn keep_listing(&self, listings: mpsc::Sender<Listed>) {
        let (mut listed, mut dropped) = (0, [0; 2]);
        while let Ok(slot) = listings.reserve().await {
            let (asked, listing) = (Instant::now(), self.session.paging.borrow().begin_listing(self.nth));
            if let Some(answer) = self.to.get(LISTING_TIMEOUT).await {
                let held: Vec<Held> =
                    off_the_runtime(move || serde_json::from_slice(&answer).unwrap_or_default()).await;
                listed = held.len() as u64;
                let (strays, unlisted) = self.compare(listing, held).await;
                // One listing can also lack alerts because Alertmanager has just restarted.
                let was_dropping = !dropped.contains(&0);
                dropped = [dropped[1], unlisted];
                if !dropped.contains(&0) && !was_dropping {
                    tracing::warn!(
                        destination = self.to.name,
                        alerts = dropped[1],
                        "Alertmanager takes alerts and does not keep them; raise its --alerts.per-alertname-limit"
                    );
                }
                slot.send((strays, dropped[0].min(dropped[1])));
            }
            // A flood's list may be too long ever to arrive, so the leader's own alerts count too.
            let alerts =
                u32::try_from(listed.max(self.session.paging.borrow().alert_count())).unwrap_or(u32::MAX);
            sleep(ASK_EVERY.max(asked.elapsed().min(LISTING_ONE_MAX * alerts) * LISTING_REST)).await;
        }
    }

    async fn compare(&self, mut listing: Listing, held: Vec<Held>) -> Listed {
        let (session, watchdog) = (self.session, watchdog_labels(&self.session.fleet));
        // Without the watchdog, it cannot show which alerts Alertmanager has dropped.
        let has_watchdog = held.iter().any(|it| it.labels == watchdog);
        let (mut held, mut strays) = (held.into_iter(), Vec::new());
        while held.len() > 0 {
            let (some, now_ms) = (held.by_ref().take(COMPARED_AT_ONCE), now().unix_ms);
            session
                .quietly(|paging| strays.extend(some.filter(|it| paging.is_stray(&mut listing, it, now_ms))));
            tokio::task::yield_now().await;
        }
        (strays, if has_watchdog { session.paging.borrow().unlisted(&listing) } else { 0 })
    }

    /// Sends alerts, and gives the places of those in requests that were refused.
    /// It fails if Alertmanager takes nothing just now.
    ///
    /// A request that is refused for one alert in it must not be sent for ever, or it would hold up all the rest. So it is
    /// split until each part is of one rule. Alertmanager then keeps those of a part's alerts that are valid, but a proxy in
    /// front of it does not, so such a part is split further as long as that takes few requests.
    async fn send(
        &self,
        alerts: &[Arc<Alert>],
        forgotten: &[Held],
        storms: &Storms,
    ) -> Result<HashSet<usize>, Outcome> {
        const TOO_LARGE: u16 = 413;
        /// Enough to single out two alerts in a full request.
        const SPLITS_MAX: usize = 20;
        let post = |alerts: &[Arc<Alert>], forgotten: &[Held]| {
            self.post(body(
                alerts,
                forgotten,
                storms,
                &self.session.links(),
                &self.session.fleet,
                now().unix_ms,
            ))
        };
        match post(alerts, forgotten).await {
            Outcome::Taken => return Ok(HashSet::new()),
            Outcome::Refused(400..500) if post(&[], &[]).await == Outcome::Taken => {}
            outcome => return Err(outcome),
        }
        let by_rule = Vec::from_iter((0..alerts.len()).sorted_by_key(|nth| alerts[*nth].rule()));
        let (mut parts, mut refused, mut splits) = (vec![&by_rule[..]], HashSet::new(), 0);
        while let Some(part) = parts.pop() {
            let is_mixed = !part.iter().map(|nth| alerts[*nth].rule()).all_equal();
            match post(&Vec::from_iter(part.iter().map(|nth| alerts[*nth].clone())), &[]).await {
                Outcome::Taken => {}
                Outcome::Refused(status)
                    if part.len() > 1 && (is_mixed || status == TOO_LARGE || splits < SPLITS_MAX) =>
                {
                    splits += usize::from(!is_mixed);
                    let (first, second) = part.split_at(part.len() / 2);
                    parts.extend([second, first]);
                }
                Outcome::Refused(_) => refused.extend(part),
                outcome @ (Outcome::Unavailable | Outcome::TimedOut) => return Err(outcome),
            }
        }
        Ok(refused)
    }
}

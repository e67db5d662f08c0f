//! Alertmanager's v2 API. It knows no epochs and the last request wins, so what it believes must be corrected.
//!
//! Each replica has three loops. One sends what the [feed](crate::paging::Feed) has for it, one compares what it lists
//! with what should fire, and one watches for its restarts and its place in its cluster.

mod body;
mod cluster;
mod listing;
mod restarts;
mod status;

use std::collections::HashMap;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::future::join_all;
use reqwest::Url;
use reqwest::header::HeaderMap;
use safezone_net::now;
use safezone_protocol::Epoch;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};

pub(crate) use self::body::body;
use self::cluster::Roster;
pub(crate) use self::listing::{Comparison, Held};
use crate::destination::Destination;
use crate::notes::off_the_runtime;
use crate::paging::{Outcome, REPEAT_MS, Replica};
use crate::session::Session;
use crate::storm::Storms;
use crate::{Alert, Source};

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

/// Alerts count as failed for this long after they were refused, since in a storm their next turn is slow to come.
const REFUSAL_LASTS: Duration = Duration::from_secs(60);

/// After a cold start, the sites have this long to show that the store is a backup, before its open pages are sent.
const BACKUP_SHOWS_WITHIN: Duration = Duration::from_secs(5);

/// After a cold start, the first request waits this long for the listing, which has the ids that pages may adopt.
const FIRST_LISTING_WAIT: Duration = Duration::from_secs(1);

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
            let (listing_ended, lacks_inhibition) = (Notify::new(), Once::new());
            let informer = Informer { nth, to, session, began, listing_ended, roster, lacks_inhibition };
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

/// What a listing showed: the alerts that the paging state lacks and that must be sent, and how many of its own were dropped.
type Listed = (Vec<Held>, usize);

struct Informer<'a, S> {
    nth: usize,
    to: &'a Destination,
    session: &'a Session<'a, S>,
    began: Instant,
    /// Told whenever a listing has been compared, or has failed.
    listing_ended: Notify,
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

    /// Sends one request at a time.
    async fn keep_sending(&self, mut listings: mpsc::Receiver<Listed>) {
        let (session, mut paging) = (self.session, self.session.paging.subscribe());
        let ((mut forgotten, mut dropped), mut last_refusal) = (Listed::default(), None::<(Instant, usize)>);
        let mut storm_sizes = HashMap::new();
        let may_adopt = paging.borrow().may_adopt();
        if may_adopt {
            let _ = tokio::time::timeout(FIRST_LISTING_WAIT, self.listing_ended.notified()).await;
        }
        loop {
            paging.mark_unchanged();
            if let Ok(listed) = listings.try_recv() {
                (forgotten, dropped) = listed;
            }
            let is_behind = || session.source.news(Epoch(u64::MAX)).stored.lineage.lost.is_some();
            if self.began.elapsed() >= BACKUP_SHOWS_WITHIN && !is_behind() {
                self.with_replica(Replica::trust_notes);
            }
            let alerts = self.next_request();
            if alerts.is_none() && forgotten.is_empty() {
                let _ = tokio::time::timeout(LOOK_EVERY, paging.changed()).await;
                continue;
            }
            let (alerts, room) = (alerts.unwrap_or_default(), self.with_replica(|replica| replica.room()));
            let (over, began) = (forgotten.split_off(forgotten.len().saturating_sub(room)), Instant::now());
            let storms = session.storms_of(alerts.iter());
            self.reword_storms(&alerts, &storms, &mut storm_sizes);
            match send(self.to, session, &alerts, &over, &storms).await {
                Ok([taken, refused]) => {
                    let was_quick = began.elapsed() < TIMEOUT / 2;
                    session.quietly(|paging| {
                        paging.feed().note_answer(self.nth, self.now_ms(), &taken, was_quick);
                        paging.feed().note_refused(self.nth, self.now_ms(), &refused);
                    });
                    let refused = refused.len();
                    last_refusal = (refused > 0).then(|| (Instant::now(), refused)).or(last_refusal);
                    last_refusal.take_if(|(at, _)| at.elapsed() > REFUSAL_LASTS);
                    self.to.set_backlog((0, dropped.max(last_refusal.map_or(0, |(_, refused)| refused))));
                }
                Err(outcome) => {
                    if outcome == Outcome::TimedOut {
                        self.with_replica(|replica| replica.note_timeout(self.now_ms(), &alerts));
                    }
                    self.with_replica(Replica::note_failure);
                    self.to.set_backlog((0, alerts.len()));
                    sleep(RETRY).await;
                }
            }
        }
    }

    fn next_request(&self) -> Option<Vec<Arc<Alert>>> {
        let (request, has_news) = self.session.quietly(|paging| paging.next_request(self.nth, self.now_ms()));
        self.session.paging.send_if_modified(|_| has_news);
        request
    }

    /// A storm's counts change all the time, and can wait for the next repeat. Its size cannot.
    fn reword_storms(&self, alerts: &[Arc<Alert>], storms: &Storms, sizes: &mut HashMap<String, usize>) {
        for rule in alerts.iter().filter(|alert| !alert.group.is_empty()).map(|alert| alert.rule()) {
            let size = storms.get(rule).map_or(0, |storm| storm.size);
            if sizes.get(rule).copied().unwrap_or(0) != size
                && self.session.quietly(|paging| paging.reword_storm(self.nth, rule))
            {
                sizes.insert(rule.to_owned(), size);
            }
        }
    }

    async fn keep_listing(&self, listings: mpsc::Sender<Listed>) {
        let (mut comparison, mut listed, mut dropped) = (Comparison::default(), 0, [0; 2]);
        while let Ok(slot) = listings.reserve().await {
            let (asked, asked_ms, asked_unix_ms) = (Instant::now(), self.now_ms(), now().unix_ms);
            if let Some(answer) = self.to.get(LISTING_TIMEOUT).await {
                let held: Vec<Held> =
                    off_the_runtime(move || serde_json::from_slice(&answer).unwrap_or_default()).await;
                listed = held.len();
                comparison = self.compare(comparison.next(self.nth, asked_ms), held, asked_unix_ms).await;
                // One listing can also lack alerts because Alertmanager has just restarted.
                let was_dropping = !dropped.contains(&0);
                dropped = [dropped[1], self.session.quietly(|paging| comparison.dropped(paging))];
                if !dropped.contains(&0) && !was_dropping {
                    tracing::warn!(
                        destination = self.to.name,
                        alerts = dropped[1],
                        "Alertmanager takes alerts and does not keep them; raise its --alerts.per-alertname-limit"
                    );
                }
                slot.send((std::mem::take(&mut comparison.forgotten), dropped[0].min(dropped[1])));
            }
            self.listing_ended.notify_one();
            // A flood's list may be too long ever to arrive, so the leader's own alerts count too.
            let alerts =
                u32::try_from(listed.max(self.session.paging.borrow().alert_count())).unwrap_or(u32::MAX);
            sleep(ASK_EVERY.max(asked.elapsed().min(LISTING_ONE_MAX * alerts) * LISTING_REST)).await;
        }
    }

    async fn compare(&self, mut comparison: Comparison, held: Vec<Held>, asked_unix_ms: u64) -> Comparison {
        let (session, mut held) = (self.session, held.into_iter());
        while held.len() > 0 {
            let stored = session.source.news(Epoch(u64::MAX)).stored;
            let some = held.by_ref().take(COMPARED_AT_ONCE);
            session.quietly(|paging| {
                some.for_each(|it| comparison.add(it, paging, &stored, &session.fleet, asked_unix_ms))
            });
            tokio::task::yield_now().await;
        }
        // Webhooks may have been given those alerts' resolutions.
        session.paging.send_if_modified(|_| !comparison.forgotten.is_empty());
        comparison
    }
}

/// Sends alerts, and gives those in requests that were taken, and those in ones that were refused.
/// It fails if Alertmanager takes nothing just now.
///
/// A request that is refused for one alert in it must not be sent for ever, or it would hold up all the rest. So it is
/// split until each part is of one rule. Alertmanager then keeps those of a part's alerts that are valid, but a proxy in
/// front of it does not, so such a part is split further as long as that takes few requests.
async fn send(
    to: &Destination,
    session: &Session<'_, impl Source>,
    alerts: &[Arc<Alert>],
    forgotten: &[Held],
    storms: &Storms,
) -> Result<[Vec<Arc<Alert>>; 2], Outcome> {
    const TOO_LARGE: u16 = 413;
    /// Enough to single out two alerts in a full request.
    const SPLITS_MAX: usize = 20;
    let post = |alerts: &[Arc<Alert>], forgotten: &[Held]| {
        let body = body(alerts, forgotten, storms, &session.links(), &session.fleet, now().unix_ms);
        to.post(body, HeaderMap::new(), TIMEOUT, &session.fence, async { sleep(TIMEOUT).await })
    };
    match post(alerts, forgotten).await {
        Outcome::Taken => return Ok([alerts.to_vec(), Vec::new()]),
        Outcome::Refused(400..500) if post(&[], &[]).await == Outcome::Taken => {}
        outcome => return Err(outcome),
    }
    let mut by_rule = alerts.to_vec();
    by_rule.sort_by(|one, other| one.rule().cmp(other.rule()));
    let (mut parts, mut taken, mut refused, mut splits) = (vec![&by_rule[..]], Vec::new(), Vec::new(), 0);
    while let Some(part) = parts.pop() {
        let is_mixed = part.first().map(|it| it.rule()) != part.last().map(|it| it.rule());
        match post(part, &[]).await {
            Outcome::Taken => taken.extend_from_slice(part),
            Outcome::Refused(status)
                if part.len() > 1 && (is_mixed || status == TOO_LARGE || splits < SPLITS_MAX) =>
            {
                splits += usize::from(!is_mixed);
                let (first, second) = part.split_at(part.len() / 2);
                parts.extend([second, first]);
            }
            Outcome::Refused(_) => refused.extend_from_slice(part),
            outcome @ (Outcome::Unavailable | Outcome::TimedOut) => return Err(outcome),
        }
    }
    Ok([taken, refused])
}

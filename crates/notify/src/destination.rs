//! One address that is posted to, and how that is going.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderMap};
use reqwest::{StatusCode, Url};
use safezone_net::now;

use crate::fence::Fence;
use crate::paging::Outcome;

/// A receiver that keeps failing is logged this often.
const COMPLAIN_EVERY_MS: u64 = 60_000;

/// A request that begins within this long of a slow answer is expected to be slow too. Any later one is not, or an old
/// spell of slowness would delay a takeover.
const SLOWNESS_LASTS_MS: u64 = 1500;

/// A receiver that has failed every request for this long may be failing only this coordinator's.
const SUSPECT_OWN_POSTS_MS: u64 = 20_000;

/// A probe of Alertmanager is too large for one packet, as alerts are: a path can lose only the large ones.
const PROBE_BYTES: usize = 4096;

type Labels = [(&'static str, String); 1];

/// The metrics of all destinations.
#[derive(Default)]
pub(crate) struct Metrics {
    requests: Family<Labels, Counter>,
    failures: Family<Labels, Counter>,
    undelivered: Family<Labels, Gauge>,
    failed: Family<Labels, Gauge>,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let registry = registry.sub_registry_with_prefix("safezone_notify");
        registry.register("requests", "Requests to Alertmanagers and webhooks", metrics.requests.clone());
        registry.register("failures", "Those of the requests that failed", metrics.failures.clone());
        registry.register("undelivered_pages", "Pages that wait for a webhook", metrics.undelivered.clone());
        let help = "Pages that a receiver has failed to take, and that are still being tried";
        registry.register("failed_pages", help, metrics.failed.clone());
        metrics
    }
}

/// One destination's part of a gauge. Those at the same host and port share it.
#[derive(Clone)]
struct Share(Gauge, Arc<AtomicI64>);

impl Share {
    fn set(&self, count: u64) {
        let count = i64::try_from(count).unwrap_or(i64::MAX);
        self.0.inc_by(count - self.1.swap(count, Relaxed));
    }
}

#[derive(Clone)]
pub(crate) struct Destination {
    /// For logs and metrics. The rest of a URL may be a secret.
    pub name: String,
    url: Url,
    http: reqwest::Client,
    /// On the steady clock, or 0 for never: when a failure was last logged, and since when no request has got through.
    complained_ms: Arc<AtomicU64>,
    unanswered_since_ms: Arc<AtomicU64>,
    /// When it last answered, and about how long the slowest of its recent answers took.
    answered_ms: Arc<AtomicU64>,
    slowest_ms: Arc<AtomicU64>,
    /// Whether this coordinator's own pages have failed in a way that another's may not.
    are_posts_suspect: Arc<AtomicBool>,
    requests: Counter,
    failures: Counter,
    undelivered: Share,
    failed: Share,
}

impl Destination {
    pub fn new(role: &str, url: Url, http: &reqwest::Client, metrics: &Metrics) -> Self {
        let name = format!("{role} {}", url.origin().ascii_serialization());
        let labels = [("destination", name.clone())];
        let share =
            |gauges: &Family<Labels, Gauge>| Share(gauges.get_or_create(&labels).clone(), Arc::default());
        Self {
            name,
            url,
            http: http.clone(),
            complained_ms: Arc::default(),
            unanswered_since_ms: Arc::default(),
            answered_ms: Arc::default(),
            slowest_ms: Arc::default(),
            are_posts_suspect: Arc::default(),
            requests: metrics.requests.get_or_create(&labels).clone(),
            failures: metrics.failures.get_or_create(&labels).clone(),
            undelivered: share(&metrics.undelivered),
            failed: share(&metrics.failed),
        }
    }

    /// Says how many pages wait for it, and how many it has failed to take.
    pub fn set_backlog(&self, (undelivered, failed): (u64, u64)) {
        self.undelivered.set(undelivered);
        self.failed.set(failed);
    }

    pub fn has_failed_pages(&self) -> bool {
        self.failed.1.load(Relaxed) > 0
    }

    /// This coordinator no longer sends to it.
    pub fn rest(&self) {
        self.set_backlog((0, 0));
        self.unanswered_since_ms.store(0, Relaxed);
    }

    /// For how long requests have been sent to it with none getting through, beyond what its slowness explains.
    pub fn unanswered_ms(&self) -> u64 {
        match self.unanswered_since_ms.load(Relaxed) {
            0 => 0,
            since_ms => now().steady_ms.saturating_sub(since_ms + 2 * self.slowest_ms.load(Relaxed)),
        }
    }

    /// How far a webhook lets a request get that asks for nothing. Most answer that with an error.
    ///
    /// A webhook can be posted nothing but pages, so only leading shows whether a coordinator's `POST` gets as far.
    pub async fn probe_webhook(&self, timeout: Duration) -> Access {
        let response = self.http.head(self.url.clone()).timeout(timeout).send().await;
        let best = if self.are_posts_suspect.load(Relaxed) { Access::Denied } else { Access::Open };
        response.map_or(Access::None, |response| Access::of(outcome_of(response.status())).min(best))
    }

    /// How far an Alertmanager lets a request get that has no alert.
    pub async fn probe_alertmanager(&self, timeout: Duration) -> Access {
        let request =
            self.http.post(self.url.clone()).timeout(timeout).header(CONTENT_TYPE, "application/json");
        let response = request.body(format!("[{:PROBE_BYTES$}]", "")).send().await;
        response.map_or(Access::None, |response| Access::of_post(outcome_of(response.status())))
    }

    /// What became of this coordinator's pages is too old to go by.
    pub fn forget_posts(&self) {
        self.are_posts_suspect.store(false, Relaxed);
    }

    /// What it answers to a GET, if that succeeds.
    pub async fn get(&self, timeout: Duration) -> Option<Vec<u8>> {
        self.get_url(self.url.clone(), timeout).await
    }

    /// The same, for a `path` that is relative to its own.
    pub async fn get_beside(&self, path: &str, timeout: Duration) -> Option<Vec<u8>> {
        let mut url = self.url.clone();
        url.set_path(self.url.join(path).ok()?.path());
        self.get_url(url, timeout).await
    }

    async fn get_url(&self, url: Url, timeout: Duration) -> Option<Vec<u8>> {
        let response = self.http.get(url).timeout(timeout).send().await.ok()?;
        Some(response.error_for_status().ok()?.bytes().await.ok()?.into())
    }

    /// Posts JSON once. It waits for the store for up to `timeout`, and for an answer until `patience` ends, which is first
    /// polled as the request leaves.
    pub async fn post(
        &self,
        json: Vec<u8>,
        headers: HeaderMap,
        timeout: Duration,
        fence: &Fence,
        patience: impl Future<Output = ()>,
    ) -> Outcome {
        let request = self.http.post(self.url.clone()).headers(headers);
        let request = request.header(CONTENT_TYPE, "application/json").header(CONTENT_LENGTH, json.len());
        self.requests.inc();
        // A wait for the store must not pass for a receiver that does not answer.
        let _ = tokio::time::timeout(timeout, fence.wait()).await;
        let now_ms = now().steady_ms.max(1);
        if now_ms > self.answered_ms.load(Relaxed) + SLOWNESS_LASTS_MS {
            self.slowest_ms.store(0, Relaxed);
        }
        let _ = self.unanswered_since_ms.compare_exchange(0, now_ms, Relaxed, Relaxed);
        let response = tokio::select! {
            biased;
            response = request.body(fence.guard(json)).send() => Some(response),
            () = patience => None,
        };
        let (outcome, answer) = match response {
            None => (Outcome::TimedOut, "it did not answer in time".into()),
            Some(Ok(response)) => (outcome_of(response.status()), response.status().to_string()),
            Some(Err(error)) => (
                if error.is_timeout() { Outcome::TimedOut } else { Outcome::Unavailable },
                format!("{:#}", anyhow::Error::from(error.without_url())),
            ),
        };
        if Access::of_post(outcome) == Access::Open {
            self.forget_posts();
            self.unanswered_since_ms.store(0, Relaxed);
            let took_ms = now().steady_ms.saturating_sub(now_ms);
            self.answered_ms.store(now_ms + took_ms, Relaxed);
            self.slowest_ms.store(took_ms.max(self.slowest_ms.load(Relaxed) * 3 / 4), Relaxed);
        } else if matches!(outcome, Outcome::Refused(401 | 407))
            || self.unanswered_ms() >= SUSPECT_OWN_POSTS_MS
        {
            self.are_posts_suspect.store(true, Relaxed);
        }
        let complained_ms = self.complained_ms.load(Relaxed);
        if outcome != Outcome::Taken {
            self.failures.inc();
            if complained_ms == 0 || now_ms >= complained_ms + COMPLAIN_EVERY_MS {
                self.complained_ms.store(now_ms, Relaxed);
                tracing::warn!(destination = self.name, error = answer, "cannot page; will keep trying");
            }
        } else if complained_ms != 0 && !self.has_failed_pages() {
            self.complained_ms.store(0, Relaxed);
            tracing::info!(destination = self.name, "can page again");
        }
        outcome
    }
}

/// How far a coordinator's requests get toward a receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    None,
    /// It may lack a password, or a place on a list of addresses, that other coordinators have.
    Denied,
    Open,
}

impl Access {
    /// A server's error is a usual answer to `HEAD`, but not to what the receiver is there for.
    fn of_post(outcome: Outcome) -> Self {
        if matches!(outcome, Outcome::Refused(500..)) { Self::Denied } else { Self::of(outcome) }
    }

    fn of(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Unavailable | Outcome::TimedOut => Self::None,
            Outcome::Refused(401 | 403 | 407) => Self::Denied,
            Outcome::Taken | Outcome::Refused(_) => Self::Open,
        }
    }
}

fn outcome_of(status: StatusCode) -> Outcome {
    match status.as_u16() {
        200..300 => Outcome::Taken,
        408 | 429 | 502..=504 => Outcome::Unavailable,
        other => Outcome::Refused(other),
    }
}

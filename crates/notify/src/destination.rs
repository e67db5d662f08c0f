//! One address that is posted to, and how that is going.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use reqwest::Url;
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderMap};

use crate::fence::Fence;

type Labels = [(&'static str, String); 1];

/// The metrics of all destinations.
#[derive(Default)]
pub(crate) struct Metrics {
    requests: Family<Labels, Counter>,
    failures: Family<Labels, Counter>,
    undelivered: Family<Labels, Gauge>,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let registry = registry.sub_registry_with_prefix("safezone_notify");
        registry.register("requests", "Requests to Alertmanagers and webhooks", metrics.requests.clone());
        registry.register("failures", "Those of the requests that failed", metrics.failures.clone());
        registry.register("undelivered_pages", "Pages that wait for a webhook", metrics.undelivered.clone());
        metrics
    }
}

pub(crate) struct Destination {
    /// For logs and metrics. The rest of a URL may be a secret.
    name: String,
    url: Url,
    http: reqwest::Client,
    failing: AtomicBool,
    requests: Counter,
    failures: Counter,
    pub undelivered: Gauge,
}

impl Destination {
    pub fn new(role: &str, url: Url, http: &reqwest::Client, metrics: &Metrics) -> Self {
        let name = format!("{role} {}", url.origin().ascii_serialization());
        let labels = [("destination", name.clone())];
        Self {
            name,
            url,
            http: http.clone(),
            failing: AtomicBool::new(false),
            requests: metrics.requests.get_or_create(&labels).clone(),
            failures: metrics.failures.get_or_create(&labels).clone(),
            undelivered: metrics.undelivered.get_or_create(&labels).clone(),
        }
    }

    /// What it answers to a GET, if that succeeds.
    pub async fn get(&self, timeout: Duration) -> Option<Vec<u8>> {
        let response = self.http.get(self.url.clone()).timeout(timeout).send().await.ok()?;
        Some(response.error_for_status().ok()?.bytes().await.ok()?.into())
    }

    /// Posts JSON once. True if it was taken.
    pub async fn post(&self, json: Vec<u8>, headers: HeaderMap, timeout: Duration, fence: &Fence) -> bool {
        let request = self.http.post(self.url.clone()).timeout(timeout).headers(headers);
        let request = request.header(CONTENT_TYPE, "application/json").header(CONTENT_LENGTH, json.len());
        self.requests.inc();
        let error = match request.body(fence.guard(json)).send().await {
            Ok(response) if response.status().is_success() => None,
            Ok(response) => Some(response.status().to_string()),
            Err(error) => Some(format!("{:#}", anyhow::Error::from(error.without_url()))),
        };
        self.failures.inc_by(error.is_some().into());
        match (self.failing.swap(error.is_some(), Ordering::Relaxed), &error) {
            (false, Some(error)) => {
                tracing::warn!(destination = self.name, error, "cannot page; will keep trying")
            }
            (true, None) => tracing::info!(destination = self.name, "can page again"),
            _ => {}
        }
        error.is_none()
    }
}

//! Alertmanager's v2 API. It knows no epochs and the last request wins, so it is sent every alert again and again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use reqwest::header::HeaderMap;
use safezone_net::now;
use safezone_protocol::Epoch;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};

use crate::destination::Destination;
use crate::evidence::short;
use crate::notifier::Session;
use crate::paging::ALERT_LIFETIME_MS;
use crate::{Alert, CategoryShare, OwnValue, PagingState, Source};

/// Up to one request's worth of alerts, what a stale leader said or a restart made Alertmanager forget is wrong for
/// no longer than this. More alerts than that take turns.
const RESEND: Duration = Duration::from_secs(1);

const ALERTS_PER_REQUEST: usize = 500;

const RETRY: Duration = Duration::from_millis(250);

const TIMEOUT: Duration = Duration::from_secs(2);

/// Far shorter than an alert's lifetime, so that on-call hears of our death before it can look like a recovery.
const WATCHDOG_LIFETIME_MS: u64 = 30_000;

/// An alert that Alertmanager held when this leader began.
#[derive(Deserialize)]
struct Held {
    labels: BTreeMap<String, String>,
    #[serde(rename = "startsAt")]
    starts_at: String,
}

/// Keeps one Alertmanager's picture fresh. It never returns.
pub(crate) async fn keep_informed(to: &Destination, session: &Session<'_, impl Source>) {
    tokio::join!(resolve_forgotten(to, session), keep_sending(to, session));
}

/// A store that came back old or empty has forgotten alerts, which would go on firing until they lapse.
async fn resolve_forgotten(to: &Destination, session: &Session<'_, impl Source>) {
    let mut held: Vec<Held> = loop {
        match to.get(TIMEOUT).await {
            Some(answer) => break serde_json::from_slice(&answer).unwrap_or_default(),
            None => sleep(RESEND).await,
        }
    };
    held.retain(|alert| alert.labels.contains_key("rule") || alert.labels.contains_key("site"));
    while !held.is_empty() {
        let stored = session.source.news(Epoch(u64::MAX)).stored;
        held.retain(|held| !session.paging.borrow().knows(&held.labels));
        let is_over = |held: &mut Held| session.paging.borrow().is_at_rest(&held.labels, &stored);
        let over: Vec<_> = held.extract_if(.., is_over).take(ALERTS_PER_REQUEST).collect();
        let ends_at = timestamp(now().unix_ms);
        let resolved =
            |held: &Held| json!({"labels": held.labels, "startsAt": held.starts_at, "endsAt": ends_at});
        if !over.is_empty() && !post(to, over.iter().map(resolved).collect(), session).await {
            held.extend(over);
        }
        sleep(RESEND).await;
    }
}

async fn keep_sending(to: &Destination, session: &Session<'_, impl Source>) {
    let (mut paging, mut sent) = (session.paging.subscribe(), Sent::default());
    loop {
        let (alerts, has_more_news) = sent.most_urgent(&paging.borrow_and_update());
        let mut resend = Instant::now() + RESEND;
        if post(to, body(now().unix_ms, &alerts, session.url), session).await {
            sent.note(alerts);
            if has_more_news {
                continue;
            }
        } else {
            resend = Instant::now() + RETRY;
        }
        let _ = timeout_at(resend, paging.changed()).await;
    }
}

async fn post(to: &Destination, body: Value, session: &Session<'_, impl Source>) -> bool {
    to.post(body.to_string().into_bytes(), HeaderMap::new(), TIMEOUT, &session.fence).await
}

/// When one Alertmanager was last sent each alert. An alert that changes is a new `Arc`, so they go by address,
/// and holding the `Arc` keeps its address from being reused.
#[derive(Default)]
struct Sent(HashMap<usize, (Instant, Arc<Alert>)>);

impl Sent {
    /// What to send next: the news, latest first, and then whatever has gone longest without being repeated.
    /// It also says whether there is more news than that.
    fn most_urgent(&mut self, paging: &PagingState) -> (Vec<Arc<Alert>>, bool) {
        let mut known = std::mem::take(&mut self.0);
        let mut queue = Vec::new();
        for alert in paging.alerts() {
            let entry = known.remove_entry(&Arc::as_ptr(alert).addr());
            queue.push((entry.as_ref().map(|(_, (at, _))| *at), alert));
            self.0.extend(entry);
        }
        queue.sort_by_key(|(sent_at, alert)| (*sent_at, Reverse(alert.turned_at_ms())));
        let has_more_news = queue.get(ALERTS_PER_REQUEST).is_some_and(|(sent_at, _)| sent_at.is_none());
        (queue.into_iter().take(ALERTS_PER_REQUEST).map(|(_, alert)| alert.clone()).collect(), has_more_news)
    }

    fn note(&mut self, alerts: Vec<Arc<Alert>>) {
        let now = Instant::now();
        self.0.extend(alerts.into_iter().map(|alert| (Arc::as_ptr(&alert).addr(), (now, alert))));
    }
}

fn body(now_ms: u64, alerts: &[Arc<Alert>], url: &str) -> Value {
    let watchdog = json!({
        "labels": {"alertname": "SafezoneWatchdog"},
        "annotations": {"summary": "This fires for as long as safezone can page. Be paged when it stops."},
        "startsAt": timestamp(now_ms),
        "endsAt": timestamp(now_ms + WATCHDOG_LIFETIME_MS),
        "generatorURL": url,
    });
    let alerts = alerts.iter().map(|alert| {
        json!({
            "labels": alert.labels,
            "annotations": annotations(alert, url),
            "startsAt": timestamp(alert.starts_at_unix_ms),
            "endsAt": timestamp(alert.ends_at_unix_ms.unwrap_or(now_ms + ALERT_LIFETIME_MS)),
            "generatorURL": alert.page_url(url),
        })
    });
    alerts.chain([watchdog]).collect()
}

/// Labels are identity, so all that changes while an alert fires goes here. A rule may word its own summary.
fn annotations(alert: &Alert, url: &str) -> BTreeMap<String, String> {
    let evidence = &alert.evidence;
    let facts = [
        ("epoch", Some(evidence.epoch.to_string())),
        ("status", evidence.status.clone()),
        ("value", evidence.value.map(|value| value.to_string())),
        ("where", evidence.filter.clone()),
        ("dashboard", Some(alert.page_url(url))),
        ("cut", evidence.cut_url(url)),
        ("cut_tick", evidence.cut_tick.map(|tick| tick.to_string())),
        ("movers", list(&evidence.movers, String::clone)),
        ("sites", list(&evidence.sites, own_value)),
        ("regions", list(&evidence.regions, own_value)),
        ("categories", list(&evidence.categories, share)),
        ("missing_sites", list(&evidence.missing_sites, String::clone)),
        ("excluded_sites", list(&evidence.excluded_sites, String::clone)),
    ];
    let mut annotations = BTreeMap::from([("summary".to_owned(), evidence.summary.clone())]);
    annotations.extend(alert.annotations.clone());
    annotations.extend(facts.into_iter().filter_map(|(name, fact)| Some((name.to_owned(), fact?))));
    annotations
}

fn list<T>(items: &[T], show: impl Fn(&T) -> String) -> Option<String> {
    (!items.is_empty()).then(|| items.iter().map(show).collect::<Vec<_>>().join(", "))
}

fn own_value(OwnValue { name, value }: &OwnValue) -> String {
    value.map_or_else(|| name.clone(), |value| format!("{name} = {}", short(value)))
}

fn share(CategoryShare { name, share, earlier_share }: &CategoryShare) -> String {
    let earlier = earlier_share.map_or(String::new(), |earlier| format!(" (was {:.1}%)", 100.0 * earlier));
    format!("{name} {:.1}%{earlier}", 100.0 * share)
}

fn timestamp(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

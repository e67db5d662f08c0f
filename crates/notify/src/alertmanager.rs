//! Alertmanager's v2 API. It knows no epochs and the last word wins, so it is sent the whole state, again and again.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use reqwest::header::HeaderMap;
use safezone_net::now;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::destination::Destination;
use crate::fence::Fence;
use crate::ledger::ALERT_LIFETIME_MS;
use crate::{Alert, Ledger};

/// A stale leader's word, or a restarted Alertmanager's ignorance, lasts no longer than this.
const RESEND: Duration = Duration::from_secs(1);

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
pub(crate) async fn keep_informed(
    to: &Destination,
    ledger: watch::Receiver<Ledger>,
    url: &str,
    fence: &Fence,
) {
    tokio::join!(resolve_forgotten(to, ledger.clone(), fence), keep_sending(to, ledger, url, fence));
}

/// A store that came back old or empty has forgotten alerts, which would go on firing until they lapse.
async fn resolve_forgotten(to: &Destination, ledger: watch::Receiver<Ledger>, fence: &Fence) {
    let mut held: Vec<Held> = loop {
        match to.get(TIMEOUT).await {
            Some(answer) => break serde_json::from_slice(&answer).unwrap_or_default(),
            None => tokio::time::sleep(RESEND).await,
        }
    };
    held.retain(|alert| alert.labels.contains_key("rule"));
    while !held.is_empty() {
        held.retain(|held| ledger.borrow().alerts().iter().all(|known| known.labels != held.labels));
        let (over, open): (Vec<_>, _) =
            held.into_iter().partition(|held| ledger.borrow().is_at_rest(&held.labels));
        held = open;
        let ends_at = timestamp(now().unix_ms);
        let resolved =
            |held: &Held| json!({"labels": held.labels, "startsAt": held.starts_at, "endsAt": ends_at});
        let body = Value::from_iter(over.iter().map(resolved)).to_string().into_bytes();
        if !over.is_empty() && !to.post(body, HeaderMap::new(), TIMEOUT, fence).await {
            held.extend(over);
        }
        tokio::time::sleep(RESEND).await;
    }
}

async fn keep_sending(to: &Destination, mut ledger: watch::Receiver<Ledger>, url: &str, fence: &Fence) {
    loop {
        let body = body(now().unix_ms, ledger.borrow_and_update().alerts(), url);
        let resend = tokio::time::sleep(RESEND);
        to.post(body.to_string().into_bytes(), HeaderMap::new(), TIMEOUT, fence).await;
        tokio::select! {
            () = resend => {}
            Ok(()) = ledger.changed() => {}
        }
    }
}

fn body(now_ms: u64, alerts: &[Alert], url: &str) -> Value {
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
            "generatorURL": url,
        })
    });
    alerts.chain([watchdog]).collect()
}

/// Labels are identity, so all that changes while an alert fires goes here. A rule may word its own summary.
fn annotations(alert: &Alert, url: &str) -> BTreeMap<String, String> {
    let evidence = &alert.evidence;
    let list = |sites: &[String]| (!sites.is_empty()).then(|| sites.join(", "));
    let facts = [
        ("epoch", Some(evidence.epoch.to_string())),
        ("status", Some(evidence.status.clone())),
        ("value", evidence.value.map(|value| value.to_string())),
        ("cut", evidence.cut_url(url)),
        ("cut_tick", evidence.cut_tick.map(|tick| tick.to_string())),
        ("movers", list(&evidence.movers)),
        ("missing_sites", list(&evidence.missing_sites)),
    ];
    let mut annotations = BTreeMap::from([("summary".to_owned(), evidence.summary.clone())]);
    annotations.extend(alert.annotations.clone());
    annotations.extend(facts.into_iter().filter_map(|(name, fact)| Some((name.to_owned(), fact?))));
    annotations
}

fn timestamp(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

//! Alertmanager's v2 API. It knows no epochs and the last request wins, so what it believes must be corrected.
//!
//! An alert that fires is sent again and again, which notifies nobody. One that has resolved would notify again, so it is
//! sent once, and after that only if Alertmanager lists it as firing.

mod pace;
mod sent;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use reqwest::Url;
use reqwest::header::HeaderMap;
use safezone_net::now;
use safezone_protocol::Epoch;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use self::sent::Sent;
use crate::destination::Destination;
use crate::evidence::short;
use crate::links::Links;
use crate::paging::ALERT_LIFETIME_MS;
use crate::session::Session;
use crate::storm::Storms;
use crate::{Alert, CategoryShare, OwnValue, Source};

/// Up to one request's worth of alerts, what a stale leader said or a restart made Alertmanager forget is wrong for
/// no longer than this. More alerts than that take turns.
const RESEND: Duration = Duration::from_secs(1);

const ALERTS_PER_REQUEST: usize = 500;

const RETRY: Duration = Duration::from_millis(250);

const TIMEOUT: Duration = Duration::from_secs(2);

const LISTING_TIMEOUT: Duration = Duration::from_secs(10);

/// A long list is costly for Alertmanager, so it rests for this many times as long as the last one took.
const LISTING_REST: u32 = 10;

/// Far shorter than an alert's lifetime, so that on-call hears of our death before it can look like a recovery.
const WATCHDOG_LIFETIME_MS: u64 = 30_000;

/// An alert that Alertmanager lists as firing.
#[derive(Deserialize)]
struct Held {
    labels: BTreeMap<String, String>,
    #[serde(rename = "startsAt")]
    starts_at: String,
}

/// All of those, and when they were asked for.
type Listing = (Instant, Vec<Held>);

/// Where the Alertmanager at `base` takes alerts and lists them.
pub(crate) fn alerts_url(base: &Url) -> Url {
    let mut url = base.clone();
    url.set_path(&format!("{}/api/v2/alerts", base.path().trim_end_matches('/')));
    url
}

/// Keeps one Alertmanager's picture fresh. It never returns.
pub(crate) async fn keep_informed(to: &Destination, session: &Session<'_, impl Source>) {
    let (sender, listings) = mpsc::channel(1);
    tokio::join!(keep_listing(to, sender), keep_sending(to, session, listings));
}

async fn keep_listing(to: &Destination, listings: mpsc::Sender<Listing>) {
    while let Ok(slot) = listings.reserve().await {
        let asked = Instant::now();
        if let Some(answer) = to.get(LISTING_TIMEOUT).await {
            slot.send((asked, serde_json::from_slice(&answer).unwrap_or_default()));
        }
        sleep(RESEND.max(asked.elapsed() * LISTING_REST)).await;
    }
}

async fn keep_sending(
    to: &Destination,
    session: &Session<'_, impl Source>,
    mut listings: mpsc::Receiver<Listing>,
) {
    let (mut paging, mut sent, mut forgotten) = (session.paging.subscribe(), Sent::default(), Vec::new());
    sent.note(Instant::now(), session.resolved_earlier.clone(), &Storms::default());
    let (mut storms, mut resend, mut is_in_backlog) = (Storms::default(), Instant::now(), false);
    loop {
        // Ranking reads every alert. Doing that for each request of a flood would be quadratic, and would keep
        // this task from every other rule's pages.
        let is_ranked = is_in_backlog && Instant::now() < resend && !paging.has_changed().unwrap_or(true);
        let (alerts, has_more_news) = if is_ranked {
            sent.next_most_urgent()
        } else {
            let paging = paging.borrow_and_update();
            storms = paging.storms(|rule, group| session.source.latest_counts(rule, group));
            let request = sent.most_urgent(Instant::now(), paging.alerts(), &storms);
            resend = Instant::now() + RESEND;
            resend = sent.next_release().map_or(resend, |release| release.min(resend));
            request
        };
        is_in_backlog = false;
        let body = body(&alerts, &std::mem::take(&mut forgotten), &storms, &session.links());
        if to.post(body.to_string().into_bytes(), HeaderMap::new(), TIMEOUT, &session.fence).await {
            sent.note(Instant::now(), alerts, &storms);
            if has_more_news {
                is_in_backlog = true;
                continue;
            }
        } else {
            resend = Instant::now() + RETRY;
        }
        loop {
            let (asked, held) = tokio::select! {
                _ = timeout_at(resend, paging.changed()) => break,
                Some(listing) = listings.recv() => listing,
            };
            let (stored, paging) = (session.source.news(Epoch(u64::MAX)).stored, paging.borrow());
            let mut is_wrong = false;
            for held in held {
                match paging.alert(&held.labels) {
                    Some(alert) => is_wrong |= !alert.is_firing() && sent.take_back(alert, asked),
                    // A store that came back old has forgotten it, and it would go on firing until it lapsed.
                    None if paging.is_at_rest(&held.labels, &stored) => forgotten.push(held),
                    None => {}
                }
            }
            forgotten.truncate(ALERTS_PER_REQUEST);
            if is_wrong || !forgotten.is_empty() {
                break;
            }
        }
    }
}

fn body(alerts: &[Arc<Alert>], forgotten: &[Held], storms: &Storms, links: &Links) -> Value {
    let now_ms = now().unix_ms;
    let watchdog = json!({
        "labels": {"alertname": "SafezoneWatchdog"},
        "annotations": {"summary": "This fires for as long as safezone can page. Be paged when it stops."},
        "startsAt": timestamp(now_ms),
        "endsAt": timestamp(now_ms + WATCHDOG_LIFETIME_MS),
        "generatorURL": links.home(),
    });
    let alerts = alerts.iter().map(|alert| {
        json!({
            "labels": alert.labels,
            "annotations": annotations(alert, storms, links),
            "startsAt": timestamp(alert.starts_at_unix_ms),
            "endsAt": timestamp(alert.ends_at_unix_ms.unwrap_or(now_ms + ALERT_LIFETIME_MS)),
            "generatorURL": links.dashboard(alert),
        })
    });
    let resolved =
        |held: &Held| json!({"labels": held.labels, "startsAt": held.starts_at, "endsAt": timestamp(now_ms)});
    alerts.chain(forgotten.iter().map(resolved)).chain([watchdog]).collect()
}

/// Labels are identity, so all that changes while an alert fires goes here. A rule may word its own summary.
fn annotations(alert: &Alert, storms: &Storms, links: &Links) -> BTreeMap<String, String> {
    let evidence = &alert.evidence;
    let counts = evidence.counts.as_ref();
    let facts = [
        // Alertmanager keeps a resolved alert until it next notifies, by when the rest of its storm may be over too.
        ("storm", storms.of(alert).filter(|_| alert.is_firing()).map(|storm| storm.to_string())),
        ("waiting", evidence.waiting.clone()),
        ("epoch", Some(evidence.epoch.to_string())),
        ("status", evidence.status.clone()),
        ("value", evidence.value.map(|value| value.to_string())),
        ("records", counts.map(|counts| counts.records.to_string())),
        ("failures", counts.and_then(|counts| counts.failures).map(|failures| failures.to_string())),
        ("where", evidence.filter.clone()),
        ("dashboard", Some(links.dashboard(alert))),
        ("mirrors", Some(links.mirrors(alert).join(" ")).filter(|mirrors| !mirrors.is_empty())),
        ("silence", links.silence(alert)),
        ("cut", links.cut(alert)),
        ("cut_tick", evidence.cut_tick.map(|tick| tick.to_string())),
        ("blame", evidence.blame.clone()),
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

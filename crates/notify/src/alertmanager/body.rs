//! The body of a request to Alertmanager.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};

use super::listing::{Held, OWN_ID, watchdog_labels};
use crate::evidence::short;
use crate::labels::{FLEET, INCIDENT, Labels};
use crate::links::Links;
use crate::paging::ALERT_LIFETIME_MS;
use crate::storm::{self, Storms};
use crate::{Alert, CategoryShare, OwnValue};

/// Far shorter than an alert's lifetime, so that on-call hears of our death before it can look like a recovery.
const WATCHDOG_LIFETIME_MS: u64 = 30_000;

/// An alert's labels in Alertmanager.
fn labels_of(alert: &Alert) -> Labels {
    let mut labels = alert.labels.clone();
    labels.extend(alert.fleet.clone().map(|fleet| (FLEET.to_owned(), fleet)));
    labels.extend(alert.former_incident.map(|id| (INCIDENT.to_owned(), id.to_string())));
    labels
}

pub(crate) fn body(
    alerts: &[Arc<Alert>],
    forgotten: &[Held],
    storms: &Storms,
    links: &Links,
    fleet: &str,
    now_ms: u64,
) -> Value {
    let watchdog = json!({
        "labels": watchdog_labels(fleet),
        "annotations": {"summary": "This fires for as long as safezone can page. Be paged when it stops."},
        "startsAt": timestamp(now_ms),
        "endsAt": timestamp(now_ms + WATCHDOG_LIFETIME_MS),
        "generatorURL": links.home(),
    });
    let alerts = alerts.iter().map(|alert| {
        json!({
            "labels": labels_of(alert),
            "annotations": annotations(alert, storms, links),
            "startsAt": timestamp(alert.starts_at_unix_ms),
            "endsAt": timestamp(alert.ends_at_unix_ms.unwrap_or(now_ms + ALERT_LIFETIME_MS)),
            "generatorURL": links.dashboard(alert),
        })
    });
    let restated = |held: &Held| {
        json!({
            "labels": held.labels,
            "annotations": held.annotations,
            "startsAt": held.starts_at,
            "endsAt": timestamp(held.end_ms(now_ms)),
            "generatorURL": held.generator_url,
        })
    };
    alerts.chain(forgotten.iter().map(restated)).chain([watchdog]).collect()
}

/// Labels are identity, so all that changes while an alert fires goes here. A rule's own annotations take the place of ours.
fn annotations(alert: &Alert, storms: &Storms, links: &Links) -> BTreeMap<String, String> {
    let evidence = &alert.evidence;
    let counts = evidence.counts.as_ref();
    let facts = [
        // Alertmanager keeps a resolved alert until it next notifies, by when the rest of its storm may be over too.
        ("storm", storm::words_for(alert, storms).filter(|_| alert.is_firing()).cloned()),
        ("explanation", alert.explanation.clone()),
        ("waiting", evidence.waiting.clone()),
        ("incomplete", evidence.incomplete.clone()),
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
    annotations.extend(facts.into_iter().filter_map(|(name, fact)| Some((name.to_owned(), fact?))));
    annotations.extend(alert.annotations.clone());
    annotations
        .extend(alert.former_incident.and(alert.incident_id()).map(|id| (OWN_ID.into(), id.to_string())));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Evidence, Kind};

    fn links() -> Links {
        Links { coordinators: vec!["http://c1".into()], alertmanager: None }
    }

    #[test]
    fn a_rules_own_annotation_is_not_replaced_by_a_fact_of_the_same_name() {
        let alert = Alert {
            annotations: [("dashboard".into(), "http://grafana".into())].into(),
            ..Alert::new(Kind::Crossing, Labels::new(), 0, Evidence::default())
        };
        assert_eq!(annotations(&alert, &Storms::default(), &links())["dashboard"], "http://grafana");
    }

    #[test]
    fn a_forgotten_alert_has_ended_by_a_clock_that_is_behind_but_not_before_it_began() {
        for (start_ms, end_ms) in [(1_000, 59_000), (59_900, 59_900)] {
            let held =
                serde_json::from_value(json!({"labels": {}, "startsAt": timestamp(start_ms)})).unwrap();
            let body = body(&[], &[held], &Storms::default(), &links(), "ours", 60_000);
            assert_eq!(body[0]["endsAt"], timestamp(end_ms));
        }
    }
}

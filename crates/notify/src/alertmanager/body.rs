//! The body of a request to Alertmanager.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Serialize, Serializer};

use super::listing::{Held, STANDBY, watchdog_labels};
use crate::evidence::short;
use crate::labels::{FLEET, FLEET_ID, GENERATION, KEY};
use crate::links::Links;
use crate::storm::{self, Storms};
use crate::{Alert, CategoryShare, Labels, OwnValue};

/// How long Alertmanager is told to believe in a firing alert. It calls one that lapses resolved, so this outlasts any
/// outage of the coordinators.
const ALERT_LIFETIME_MS: u64 = 30 * 24 * 60 * 60 * 1000;

/// The watchdog alone lapses when the coordinators are gone, which is how on-call hears of that.
const WATCHDOG_LIFETIME_MS: u64 = 30_000;

/// Names and texts, of which a later one takes the place of an earlier with the same name.
type Texts<'a> = BTreeMap<&'a str, Cow<'a, str>>;

/// One alert of a request.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Posted<'a> {
    annotations: Texts<'a>,
    ends_at: String,
    #[serde(rename = "generatorURL")]
    generator_url: String,
    labels: Labels,
    starts_at: String,
}

fn texts(labels: &Labels) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
    labels.iter().map(|(name, text)| (name, text.into()))
}

/// The JSON of a request.
pub(crate) fn body(
    alerts: &[Arc<Alert>],
    forgotten: &[Held],
    storms: &Storms,
    links: &Links,
    fleet: &str,
    now_ms: u64,
) -> Vec<u8> {
    let (labels, summary) =
        (watchdog_labels(fleet), "This fires for as long as safezone can page. Be paged when it stops.");
    let watchdog = Posted {
        labels,
        annotations: [("summary", summary.into())].into(),
        starts_at: timestamp(now_ms),
        ends_at: timestamp(now_ms + WATCHDOG_LIFETIME_MS),
        generator_url: links.home().into(),
    };
    let alerts = alerts.iter().map(|alert| {
        let (dashboard, mirrors) = links.dashboards(alert);
        Posted {
            labels: alert.labels_in_alertmanager(),
            annotations: annotations(alert, storms, links, (dashboard.clone(), mirrors)),
            // It may have been dated by a clock that was ahead. Alertmanager would hold it open until that time.
            starts_at: timestamp(alert.starts_at_unix_ms.min(now_ms)),
            ends_at: timestamp(alert.ends_at_unix_ms.map_or(now_ms + ALERT_LIFETIME_MS, |ms| ms.min(now_ms))),
            generator_url: dashboard,
        }
    });
    let restated = forgotten.iter().map(|held| Posted {
        labels: held.labels.clone(),
        annotations: texts(&held.annotations).collect(),
        // A clock that was ahead may have given it a later start.
        starts_at: if held.started_ms() > now_ms { timestamp(now_ms) } else { held.starts_at.clone() },
        ends_at: timestamp(held.end_ms(now_ms)),
        generator_url: held.generator_url.clone(),
    });
    let mut json = serde_json::Serializer::new(Vec::new());
    json.collect_seq(alerts.chain(restated).chain([watchdog])).expect("an alert is plain data");
    json.into_inner()
}

/// The JSON of a request that tells a replica whether it [stands by](super::cluster).
pub(super) fn standby_body(stands_by: bool, links: &Links, fleet: &str, now_ms: u64) -> Vec<u8> {
    // It is in the past by any clock, so an end at this time takes effect at once.
    const START_MS: u64 = 1000;
    let summary =
        "Another replica of Alertmanager notifies for this fleet, and this one takes over if that fails.";
    let alert = Posted {
        labels: Labels::from_iter([("alertname", STANDBY), (FLEET, fleet)]),
        annotations: [("summary", summary.into())].into(),
        starts_at: timestamp(START_MS),
        ends_at: timestamp(if stands_by { now_ms + ALERT_LIFETIME_MS } else { START_MS }),
        generator_url: links.home().into(),
    };
    serde_json::to_vec(&[alert]).expect("an alert is plain data")
}

/// Labels are identity, so all that changes while an alert fires goes here. A rule's own annotations take the place of ours.
fn annotations<'a>(
    alert: &'a Alert,
    storms: &'a Storms,
    links: &Links,
    (dashboard, mirrors): (String, Vec<String>),
) -> Texts<'a> {
    let evidence = &alert.evidence;
    let counts = evidence.counts.as_ref();
    let words = [
        ("summary", Some(&evidence.summary)),
        // Alertmanager keeps a resolved alert until it next notifies, by when the rest of its storm may be over too.
        ("storm", storm::words_for(alert, storms).filter(|_| alert.is_firing())),
        ("explanation", alert.explanation.as_ref()),
        ("waiting", evidence.waiting.as_ref()),
        ("incomplete", evidence.incomplete.as_ref()),
        ("status", evidence.status.as_ref()),
        ("where", evidence.filter.as_ref()),
        (FLEET_ID, alert.fleet_id.as_ref()),
        (KEY, alert.key.as_ref()),
        ("blame", evidence.blame.as_ref()),
    ];
    let facts = [
        ("group", list(&Vec::from_iter(alert.group.iter()), |(name, value)| format!("{name} {value:?}"))),
        ("epoch", Some(evidence.epoch.to_string())),
        (GENERATION, Some(alert.generation.to_string())),
        ("incidents", alert.covers.map(|it| it.count.to_string())),
        ("current_incident", alert.former_incident.and(alert.incident_id()).map(|id| id.to_string())),
        ("value", evidence.value.map(|value| value.to_string())),
        ("records", counts.map(|counts| counts.records.to_string())),
        ("failures", counts.and_then(|counts| counts.failures).map(|failures| failures.to_string())),
        ("dashboard", Some(dashboard)),
        ("mirrors", Some(mirrors.join(" ")).filter(|mirrors| !mirrors.is_empty())),
        ("silence", links.silence(alert)),
        ("cut", links.cut(alert)),
        ("cut_tick", evidence.cut_tick.map(|tick| tick.to_string())),
        ("movers", list(&evidence.movers, String::clone)),
        ("sites", list(&evidence.sites, own_value)),
        ("regions", list(&evidence.regions, own_value)),
        ("categories", list(&evidence.categories, share)),
        ("missing_sites", list(&evidence.missing_sites, String::clone)),
        ("excluded_sites", list(&evidence.excluded_sites, String::clone)),
    ];
    let words = words.into_iter().filter_map(|(name, text)| Some((name, text?.into())));
    let facts = facts.into_iter().filter_map(|(name, text)| Some((name, text?.into())));
    words.chain(facts).chain(texts(&alert.annotations)).collect()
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
            ..Alert::new(Kind::Crossing, Labels::default(), 0, Evidence::default())
        };
        assert_eq!(
            annotations(&alert, &Storms::default(), &links(), links().dashboards(&alert))["dashboard"],
            "http://grafana"
        );
    }

    #[test]
    fn a_forgotten_alert_has_ended_by_a_clock_that_is_behind_but_not_before_it_began() {
        for (start_ms, end_ms) in [(1_000, 59_000), (59_900, 59_900)] {
            let held =
                serde_json::from_value(serde_json::json!({"labels": {}, "startsAt": timestamp(start_ms)}))
                    .unwrap();
            let body = body(&[], &[held], &Storms::default(), &links(), "ours", 60_000);
            let body: serde_json::Value = serde_json::from_slice(&body).unwrap();
            assert_eq!(body[0]["endsAt"], timestamp(end_ms));
        }
    }
}

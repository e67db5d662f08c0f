//! What one Alertmanager has been sent, and so what to send it next.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::ALERTS_PER_REQUEST;
use crate::Alert;
use crate::labels::UPDATES;
use crate::storm::{Storms, UPDATE_MS};

#[derive(Default)]
pub(super) struct Sent {
    /// An alert that changes is a new `Arc`, so they go by address.
    alerts: HashMap<usize, LastSent>,
    /// When each rule last had a paced resolution sent.
    paced: HashMap<String, Instant>,
    /// Whether the last request had no room for some news, which may then follow it at once.
    has_news_left: bool,
}

struct LastSent {
    at: Instant,
    storm: Option<Arc<str>>,
    /// Keeps the address from being reused.
    _alert: Arc<Alert>,
}

impl Sent {
    /// What to send next: the news; then the alerts whose storm has changed; and then whatever has gone longest without
    /// being repeated. In the news the rules take turns, each with its worst first. It also says whether more is out of
    /// date than fits.
    pub fn most_urgent<'a>(
        &mut self,
        now: Instant,
        alerts: impl Iterator<Item = &'a Arc<Alert>>,
        storms: &Storms,
    ) -> (Vec<Arc<Alert>>, bool) {
        self.paced.retain(|_, at| now < *at + Duration::from_millis(UPDATE_MS));
        let mut known = std::mem::take(&mut self.alerts);
        let mut queue = Vec::new();
        for alert in alerts {
            let entry = known.remove_entry(&Arc::as_ptr(alert).addr());
            let last = entry.as_ref().map(|(_, last)| (last.storm.as_ref() == storms.of(alert), last.at));
            let must_wait = || is_paced(alert, storms) && self.paced.contains_key(alert.rule());
            queue.extend((alert.is_firing() || (last.is_none() && !must_wait())).then_some((last, 0, alert)));
            self.alerts.extend(entry);
        }
        queue.sort_by_key(|(last, _, alert)| (*last, Reverse((alert.is_firing(), alert.damage()))));
        let mut turns = HashMap::new();
        for (_, turn, alert) in queue.iter_mut().take_while(|(last, ..)| last.is_none()) {
            *turn = *turns.entry(alert.rule()).and_modify(|turn| *turn += 1).or_insert(0_usize);
        }
        queue.sort_by_key(|(last, turn, _)| (*last, *turn));
        self.has_news_left = queue.get(ALERTS_PER_REQUEST).is_some_and(|(last, ..)| last.is_none());
        let has_more =
            queue.get(ALERTS_PER_REQUEST).is_some_and(|(last, ..)| !matches!(last, Some((true, _))));
        (queue.into_iter().take(ALERTS_PER_REQUEST).map(|(.., alert)| alert.clone()).collect(), has_more)
    }

    /// Alertmanager has taken these.
    pub fn note(&mut self, at: Instant, alerts: Vec<Arc<Alert>>, storms: &Storms) {
        for alert in alerts {
            if is_paced(&alert, storms) && !self.has_news_left {
                self.paced.insert(alert.rule().to_owned(), at);
            }
            let storm = storms.of(&alert).cloned();
            self.alerts.insert(Arc::as_ptr(&alert).addr(), LastSent { at, storm, _alert: alert });
        }
    }

    /// Makes an alert news again, unless it was sent after the listing that disagrees was `asked` for. True if it did.
    pub fn take_back(&mut self, alert: &Arc<Alert>, asked: Instant) -> bool {
        let address = Arc::as_ptr(alert).addr();
        self.alerts.get(&address).is_some_and(|last| last.at <= asked)
            && self.alerts.remove(&address).is_some()
    }
}

/// Whether this is a resolution of the kind that is sent only once a minute.
///
/// The groups that began a storm are on the prompt route, and an alert cannot change its route. If they recovered one
/// after another, each would notify.
fn is_paced(alert: &Alert, storms: &Storms) -> bool {
    !alert.is_firing() && !alert.labels.contains_key(UPDATES) && storms.of(alert).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Evidence, Kind};

    fn firing(rule: &str, key: usize) -> Arc<Alert> {
        let labels = [("rule".into(), rule.into()), ("key".into(), key.to_string())].into();
        let group = [("key".into(), key.to_string())].into();
        Arc::new(Alert { group, ..Alert::new(Kind::Crossing, labels, 0, Evidence::default()) })
    }

    #[test]
    fn a_flood_of_one_rule_leaves_room_for_another_in_the_first_request() {
        let alerts: Vec<_> =
            (0..2000).map(|key| firing("flooded", key)).chain([firing("other", 0)]).collect();
        let (request, _) = Sent::default().most_urgent(Instant::now(), alerts.iter(), &Storms::default());
        assert!(request.iter().any(|alert| alert.rule() == "other"));
    }

    #[test]
    fn the_groups_that_began_a_storm_resolve_once_a_minute_until_it_is_over() {
        let (mut alerts, mut sent) = (Vec::from_iter((0..600).map(|key| firing("r", key))), Sent::default());
        let start = Instant::now();
        let mut resolve = |at_s, keys: &[usize]| {
            keys.iter().for_each(|&key| alerts[key] = Arc::new(alerts[key].resolved(0, Evidence::default())));
            let (now, storms) = (start + Duration::from_secs(at_s), Storms::among(alerts.iter()));
            let (request, _) = sent.most_urgent(now, alerts.iter(), &storms);
            sent.note(now, request.clone(), &storms);
            request.iter().filter(|alert| !alert.is_firing()).count()
        };
        // The alerts that still fire do not fit into one request.
        (0..2).for_each(|_| _ = resolve(0, &[]));
        let counts =
            [resolve(0, &[0]), resolve(1, &[1]), resolve(59, &[2]), resolve(60, &[]), resolve(61, &[3, 4])];
        assert_eq!(counts, [1, 0, 0, 2, 0]);
        assert_eq!(resolve(62, &Vec::from_iter(5..596)) + resolve(62, &[]), 593, "four groups are no storm");
    }
}

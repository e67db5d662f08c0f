//! Alertmanager's v2 API. It knows no epochs and the last request wins, so what it believes must be corrected.
//!
//! An alert that fires is sent again and again, which notifies nobody. One that has resolved would notify again, so it is
//! sent once, and after that only if Alertmanager lists it as firing or has restarted.

mod pace;
mod restarts;
mod sent;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use reqwest::Url;
use reqwest::header::HeaderMap;
use safezone_net::now;
use safezone_protocol::Epoch;
use safezone_protocol::store::Stored;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::restarts::{Hold, Repeated, Restart, Restarts};
pub(crate) use self::sent::Sent;
use crate::destination::Destination;
use crate::evidence::short;
use crate::labels::{FLEET, Labels};
use crate::links::Links;
use crate::paging::{ALERT_LIFETIME_MS, Outcome};
use crate::saving::{off_the_runtime, read};
use crate::session::Session;
use crate::storm::Storms;
use crate::{Alert, CategoryShare, OwnValue, PagingState, Source};

/// Up to one request's worth of alerts, what a stale leader said or a restart made Alertmanager forget is wrong for
/// no longer than this. More alerts than that take turns.
const RESEND: Duration = Duration::from_secs(1);

const ALERTS_PER_REQUEST: usize = 500;

const RETRY: Duration = Duration::from_millis(250);

/// How often it looks for the other rules' news while the crowded rules' alerts are being ranked.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// How many alerts of a listing are compared at one turn of the task that sends pages.
const COMPARED_AT_ONCE: usize = 2000;

const TIMEOUT: Duration = Duration::from_secs(2);

const LISTING_TIMEOUT: Duration = Duration::from_secs(10);

/// A long list is costly for Alertmanager, so it rests for this many times as long as the last one took.
const LISTING_REST: u32 = 10;

/// About four times what it takes Alertmanager to list one alert. A listing that takes longer has waited out a stall,
/// which earns no rest: requests may have been lost or taken out of order in it, and only the next listing shows that.
const LISTING_ONE_MAX: Duration = Duration::from_micros(200);

/// How far Alertmanager's clock may be behind ours, for an alert that the store has forgotten to resolve there.
const CLOCK_BEHIND_MS: u64 = 1000;

const WATCHDOG: &str = "SafezoneWatchdog";

/// Far shorter than an alert's lifetime, so that on-call hears of our death before it can look like a recovery.
const WATCHDOG_LIFETIME_MS: u64 = 30_000;

/// Alerts count as failed for this long after they were refused, since in a storm their next turn is slow to come.
const REFUSAL_LASTS: Duration = Duration::from_secs(60);

/// An alert that Alertmanager lists as firing.
#[derive(Deserialize)]
pub(crate) struct Held {
    labels: BTreeMap<String, String>,
    #[serde(rename = "startsAt")]
    starts_at: String,
    #[serde(default, rename = "endsAt")]
    ends_at: String,
    #[serde(default)]
    annotations: BTreeMap<String, String>,
    #[serde(default, rename = "generatorURL")]
    generator_url: String,
    /// Whether to tell Alertmanager that it still fires, and not that it is over.
    #[serde(skip)]
    goes_on: bool,
}

impl Held {
    /// Whether an alert that the paging state lacks must be repeated, or it would lapse during its incident.
    fn must_go_on(&self, paging: &PagingState, stored: &Stored, links: &Links, now_ms: u64) -> bool {
        let is_linked = links.is_ours(&self.generator_url);
        // Nothing is known until the store has the fleet's rules again.
        if stored.lineage.lost.is_some() {
            return is_linked;
        }
        // One that was repeated lately may be another fleet's, or may have resolved since it was listed.
        let soon = UNIX_EPOCH + Duration::from_millis(now_ms + ALERT_LIFETIME_MS / 2);
        humantime::parse_rfc3339(&self.ends_at).is_ok_and(|end| end < soon)
            && paging.may_go_on(&self.labels, is_linked, stored)
    }

    /// The end that it is sent with. Alertmanager ignores an earlier end that its own clock has yet to reach, and refuses
    /// one from before the start.
    fn end_ms(&self, now_ms: u64) -> u64 {
        if self.goes_on {
            return now_ms + ALERT_LIFETIME_MS;
        }
        let start = humantime::parse_rfc3339(&self.starts_at).unwrap_or(UNIX_EPOCH);
        let start_ns = start.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        now_ms
            .saturating_sub(CLOCK_BEHIND_MS)
            .max(u64::try_from(start_ns.div_ceil(1_000_000)).unwrap_or(now_ms))
    }

    /// Its labels as the paging state would have them.
    fn known_as(&self) -> Labels {
        let mut labels = self.labels.clone();
        labels.retain(|name, _| name != FLEET || self.labels.contains_key("rule"));
        labels
    }

    /// The paging state's alert for it. A store that came back old may have only an earlier incident with these labels,
    /// whose end says nothing of this one.
    pub fn alert_in<'a>(&self, paging: &'a PagingState) -> Option<&'a Arc<Alert>> {
        let start = humantime::parse_rfc3339(&self.starts_at).unwrap_or(UNIX_EPOCH);
        paging.alert(&self.known_as()).filter(|alert| {
            labels_of(alert) == self.labels
                && alert.ends_at_unix_ms.is_none_or(|ms| start <= UNIX_EPOCH + Duration::from_millis(ms))
        })
    }

    /// How it differs from what the leader knows.
    pub fn compare(
        self,
        paging: &PagingState,
        stored: &Stored,
        links: &Links,
        fleet: &str,
        now_ms: u64,
    ) -> Option<Mismatch> {
        let labels = self.known_as();
        let is_ours = labels.contains_key("rule") || self.labels.get(FLEET).is_some_and(|it| it == fleet);
        match self.alert_in(paging) {
            Some(alert) => (!alert.is_firing()).then(|| Mismatch::Resolved(alert.clone())),
            // A store that came back old has forgotten it, and it would go on firing until it lapsed.
            None if is_ours && paging.is_at_rest(&labels, stored) => Some(Mismatch::Forgotten(self)),
            None if self.must_go_on(paging, stored, links, now_ms) => {
                Some(Mismatch::Forgotten(Self { goes_on: true, ..self }))
            }
            None => None,
        }
    }
}

/// An alert that Alertmanager lists as firing, and that does not fire in the paging state.
pub(crate) enum Mismatch {
    Resolved(Arc<Alert>),
    Forgotten(Held),
}

/// All that it lists, when they were asked for, and a restart that may have lost resolutions.
type Listing = (Instant, Vec<Held>, Option<Restart>);

/// Where the Alertmanager at `base` takes alerts and lists them.
pub(crate) fn alerts_url(base: &Url) -> Url {
    let mut url = base.clone();
    url.set_path(&format!("{}/api/v2/alerts", base.path().trim_end_matches('/')));
    url
}

/// Keeps one Alertmanager's picture fresh. It never returns.
pub(crate) async fn keep_informed(to: &Destination, session: &Session<'_, impl Source>) {
    let (sender, listings) = mpsc::channel(1);
    let began = Instant::now();
    let mut informer = Informer { to, session, began, parts: 0, last_refusal: None, uncrowded_due: began };
    let mut sent = Sent::default();
    informer.note_resolved_earlier(&mut sent);
    let (repeated, mut unsaved) = watch::channel(None);
    let keep_saving = async {
        while unsaved.changed().await.is_ok() {
            let note = *unsaved.borrow_and_update();
            session.save(&Repeated::note_name(to), note).await;
        }
    };
    tokio::join!(
        keep_listing(to, session, sender),
        informer.keep_sending(sent, listings, repeated),
        keep_saving
    );
}

async fn keep_listing(to: &Destination, session: &Session<'_, impl Source>, listings: mpsc::Sender<Listing>) {
    let (mut listed, mut restarts) = (0, Restarts::default());
    while let Ok(slot) = listings.reserve().await {
        let asked = Instant::now();
        if let Some(answer) = to.get(LISTING_TIMEOUT).await {
            let held: Vec<Held> =
                off_the_runtime(move || serde_json::from_slice(&answer).unwrap_or_default()).await;
            listed = held.len();
            let mut restart = restarts.notice(to, &held, &session.fleet).await;
            if restart.is_some_and(|it| it.lost_before == it.started) {
                // See `a_new_leader_does_not_repeat_the_resolutions_that_the_last_has_repeated`.
                let name = Repeated::note_name(to);
                let note = timeout(RETRY, read::<Option<Repeated>>(&**session.source, &name)).await;
                let trusted_from = session.paging.borrow().trusted_from();
                restart.take_if(|it| {
                    note.is_ok_and(|note| note.is_some_and(|note| note.covers(*it, trusted_from)))
                });
            }
            slot.send((asked, held, restart));
        }
        // A flood's list may be too long ever to arrive, so the leader's own alerts count too.
        let alerts = u32::try_from(listed.max(session.paging.borrow().alert_count())).unwrap_or(u32::MAX);
        sleep(RESEND.max(asked.elapsed().min(LISTING_ONE_MAX * alerts) * LISTING_REST)).await;
    }
}

/// Sends to one Alertmanager, one request at a time.
struct Informer<'a, S> {
    to: &'a Destination,
    session: &'a Session<'a, S>,
    began: Instant,
    /// How many of the parts of [`PagingState::resolved_earlier`] it has taken in.
    parts: usize,
    last_refusal: Option<(Instant, usize)>,
    /// While some rules are crowded, when the others' alerts are next sent although none has changed.
    uncrowded_due: Instant,
}

impl<S: Source> Informer<'_, S> {
    async fn keep_sending(
        mut self,
        mut sent: Sent,
        mut listings: mpsc::Receiver<Listing>,
        repeated: watch::Sender<Option<Repeated>>,
    ) {
        let session = self.session;
        let (mut paging, mut forgotten) = (session.paging.subscribe(), Vec::<Held>::new());
        let (mut storms, mut resend, mut is_in_backlog) = (Storms::default(), Instant::now(), false);
        let (mut hold, mut repeating) = (Hold::default(), None);
        loop {
            // Ranking reads every alert. Doing that for each request of a flood would be quadratic.
            let is_ranked = is_in_backlog && Instant::now() < resend && !paging.has_changed().unwrap_or(true);
            let (alerts, has_more_news) = if is_ranked {
                sent.next_most_urgent()
            } else {
                let request;
                (request, sent, storms) = self.rank(&mut paging, sent).await;
                resend = Instant::now() + RESEND;
                resend = sent.next_release().map_or(resend, |release| release.min(resend));
                request
            };
            is_in_backlog = false;
            let mut over = forgotten.split_off(forgotten.len().saturating_sub(sent.room()));
            over.retain(|held| held.alert_in(&paging.borrow()).is_none());
            if !self.tell(&mut sent, alerts, &over, &storms).await {
                resend = Instant::now() + RETRY;
                hold.note_failure();
            } else if has_more_news || !forgotten.is_empty() {
                is_in_backlog = true;
                continue;
            } else {
                hold.note_all_sent();
                if let Some(note) = repeating.take_if(|_| sent.has_repeated_all()) {
                    repeated.send_replace(Some(note));
                }
            }
            loop {
                let (asked, held, restart) = tokio::select! {
                    _ = timeout_at(resend, paging.changed()) => break,
                    Some(listing) = listings.recv() => listing,
                };
                self.note_resolved_earlier(&mut sent);
                let trusted_from = paging.borrow().trusted_from();
                let mut is_wrong =
                    hold.step(restart).is_some_and(|(Restart { started, lost_before }, are_due)| {
                        let are_any_lost = sent.take_back_before(lost_before, &held, trusted_from, are_due);
                        repeating = (are_due && are_any_lost).then_some(Repeated { started, trusted_from });
                        are_any_lost
                    });
                let mut held = held.into_iter();
                forgotten.clear();
                while held.len() > 0 {
                    self.note_resolved_earlier(&mut sent);
                    let (stored, links) = (session.source.news(Epoch(u64::MAX)).stored, session.links());
                    for held in held.by_ref().take(COMPARED_AT_ONCE) {
                        match held.compare(&paging.borrow(), &stored, &links, &session.fleet, now().unix_ms) {
                            Some(Mismatch::Resolved(alert)) => is_wrong |= sent.take_back(&alert, asked),
                            Some(Mismatch::Forgotten(held)) => forgotten.push(held),
                            None => {}
                        }
                    }
                    tokio::task::yield_now().await;
                }
                if is_wrong || !forgotten.is_empty() {
                    break;
                }
            }
        }
    }

    /// The last leader may have failed to send these. They count as sent before the first listing, so that it can
    /// correct that.
    fn note_resolved_earlier(&mut self, sent: &mut Sent) {
        for part in &self.session.paging.borrow().resolved_earlier()[self.parts..] {
            sent.note(self.began, part.clone(), &Storms::default());
            self.parts += 1;
        }
    }

    /// Finds what to send next. A flood takes long to rank, so the other rules' alerts are sent by themselves meanwhile.
    /// See `another_rules_alert_reaches_alertmanager_while_a_flood_is_being_ranked`.
    async fn rank(
        &mut self,
        paging: &mut watch::Receiver<PagingState>,
        mut sent: Sent,
    ) -> ((Vec<Arc<Alert>>, bool), Sent, Storms) {
        self.note_resolved_earlier(&mut sent);
        let crowded = paging.borrow().crowded_rules();
        let uncrowded = (!crowded.is_empty()).then(|| {
            sent.split_off(&paging.borrow().snapshot(|rule| !crowded.contains(rule)).alerts, &crowded)
        });
        let rank = move |alerts: &[Arc<Alert>], storms| {
            (sent.most_urgent(Instant::now(), alerts.iter(), &storms), sent, storms)
        };
        let ranking = self.session.study(paging, &|rule| crowded.is_empty() || crowded.contains(rule), rank);
        let Some(mut uncrowded) = uncrowded else { return ranking.await };
        let mut ranking = std::pin::pin!(ranking);
        loop {
            let has_more_news = self.tell_of_uncrowded(&mut uncrowded, &crowded).await;
            if let Ok((request, mut sent, storms)) = timeout(LOOK_EVERY, &mut ranking).await {
                sent.absorb(uncrowded);
                if has_more_news {
                    paging.mark_changed();
                }
                return (request, sent, storms);
            }
        }
    }

    /// Sends one request of the alerts of the rules that are not `crowded`, if any is due. True if another is.
    async fn tell_of_uncrowded(&mut self, sent: &mut Sent, crowded: &BTreeSet<String>) -> bool {
        let session = self.session;
        let snapshot = {
            let paging = session.paging.borrow();
            // Another flood has come, or has been taken over. The next ranking sets it apart.
            if !paging.crowded_rules().is_subset(crowded) || paging.resolved_earlier().len() > self.parts {
                return false;
            }
            paging.snapshot(|rule| !crowded.contains(rule))
        };
        let is_due = Instant::now() >= self.uncrowded_due;
        if !is_due && !snapshot.alerts.iter().any(|alert| sent.is_news(alert)) {
            return false;
        }
        let storms = snapshot.storms(|rule, group| session.source.latest_counts(rule, group));
        let (alerts, has_more_news) = sent.most_urgent(Instant::now(), snapshot.alerts.iter(), &storms);
        if !alerts.iter().any(|alert| is_due || sent.is_news(alert)) {
            return false;
        }
        self.uncrowded_due = Instant::now() + RESEND;
        self.tell(sent, alerts, &[], &storms).await && has_more_news
    }

    /// False if Alertmanager takes nothing just now.
    async fn tell(
        &mut self,
        sent: &mut Sent,
        alerts: Vec<Arc<Alert>>,
        over: &[Held],
        storms: &Storms,
    ) -> bool {
        let began = Instant::now();
        let refused = match send(self.to, self.session, &alerts, over, storms).await {
            Ok(refused) => refused,
            Err(outcome) => {
                if outcome == Outcome::TimedOut {
                    sent.note_timeout(Instant::now(), &alerts);
                } else {
                    sent.note_outage();
                }
                self.to.set_backlog((0, alerts.len()));
                return false;
            }
        };
        sent.note_answer(began.elapsed());
        self.last_refusal = (refused > 0).then(|| (Instant::now(), refused)).or(self.last_refusal);
        self.last_refusal.take_if(|(at, _)| at.elapsed() > REFUSAL_LASTS);
        self.to.set_backlog((0, self.last_refusal.map_or(0, |(_, refused)| refused)));
        sent.note(Instant::now(), alerts, storms);
        true
    }
}

/// Sends alerts, and gives how many were in requests that were refused. It fails if Alertmanager takes nothing just now.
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
) -> Result<usize, Outcome> {
    const TOO_LARGE: u16 = 413;
    /// Enough to single out two alerts in a full request.
    const SPLITS_MAX: usize = 20;
    let post = |alerts: &[Arc<Alert>], forgotten: &[Held]| {
        let body = body(alerts, forgotten, storms, &session.links(), &session.fleet, now().unix_ms);
        to.post(body.to_string().into_bytes(), HeaderMap::new(), TIMEOUT, &session.fence, async {
            sleep(TIMEOUT).await
        })
    };
    match post(alerts, forgotten).await {
        Outcome::Taken => return Ok(0),
        Outcome::Refused(400..500) if post(&[], &[]).await == Outcome::Taken => {}
        outcome => return Err(outcome),
    }
    let mut by_rule = alerts.to_vec();
    by_rule.sort_by(|one, other| one.rule().cmp(other.rule()));
    let (mut parts, mut refused, mut splits) = (vec![&by_rule[..]], 0, 0);
    while let Some(part) = parts.pop() {
        let is_mixed = part.first().map(|it| it.rule()) != part.last().map(|it| it.rule());
        match post(part, &[]).await {
            Outcome::Taken => {}
            Outcome::Refused(status)
                if part.len() > 1 && (is_mixed || status == TOO_LARGE || splits < SPLITS_MAX) =>
            {
                splits += usize::from(!is_mixed);
                let (first, second) = part.split_at(part.len() / 2);
                parts.extend([second, first]);
            }
            Outcome::Refused(_) => refused += part.len(),
            outcome @ (Outcome::Unavailable | Outcome::TimedOut) => return Err(outcome),
        }
    }
    Ok(refused)
}

/// An alert's labels in Alertmanager.
fn labels_of(alert: &Alert) -> Labels {
    let mut labels = alert.labels.clone();
    labels.extend(alert.fleet.clone().map(|fleet| (FLEET.to_owned(), fleet)));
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
        "labels": {"alertname": WATCHDOG, FLEET: fleet},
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
    annotations.extend(facts.into_iter().filter_map(|(name, fact)| Some((name.to_owned(), fact?))));
    annotations.extend(alert.annotations.clone());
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

//! Notifiers that share a pretend store, and page real HTTP receivers.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use prometheus_client::registry::Registry;
use reqwest::Url;
use safezone_notify::{Counts, Health, News, Notifier, NotifyArgs, Source};
use safezone_protocol::store::{AlertState, Rules, Stored};
use safezone_protocol::{AlertId, Change, Cut, Decision, Epoch, Group, Incident, Phase, Status, Term, Tick};
use safezone_rules::{Rule, RuleSet};
use safezone_store::Published;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;

const CONFIG: &str = "fields = { ms = { type = 'number' }, key = { type = 'string' } }
rule = [
    { name = 'slow', value = 'mean(ms)', above = 5 },
    { name = 'keyed', value = 'mean(ms)', above = 5, by = ['key'] },
]";

/// Shorter than any request's timeout, so that waiting behind a hung receiver fails a test.
const PATIENCE: Duration = Duration::from_millis(1900);

#[derive(Default)]
struct Store {
    /// With 0, its changes are of a term before any coordinator's first.
    epochs_after: u64,
    term: AtomicU64,
    down: AtomicBool,
    /// How long it takes to read the history from its start.
    replay_ms: AtomicU64,
    /// How often it has been asked for a group's counts.
    lookups: AtomicU64,
    /// How long each read of its head takes.
    delay_ms: AtomicU64,
    has_no_lease: AtomicBool,
    /// Whether there is a new term, of which the leader learns only by its next read.
    has_unseen_term: AtomicBool,
    /// How often a leader has taken over.
    loads: AtomicU64,
    /// Whether it keeps a leader waiting that asks for a group's counts.
    holds_lookups: AtomicBool,
    /// The leader has given way.
    gave_way: tokio::sync::Notify,
    /// The standbys that have, by the terms that they were started with.
    stood_back: Mutex<HashSet<u64>>,
    changes: Mutex<Vec<Published>>,
    stored: Mutex<Option<Stored>>,
    saved: Mutex<HashMap<String, Vec<u8>>>,
}

impl Store {
    /// Commits the next change. Odd epochs are FIRING, and even ones SAFE.
    fn flip(&self) {
        let across = self.changes.lock().unwrap().len().is_multiple_of(2);
        self.commit("slow", None, across);
    }

    fn commit(&self, rule: &str, key: Option<u32>, across: bool) {
        let mut changes = self.changes.lock().unwrap();
        let cut = Arc::new(Cut { tick: Tick(7), fleet_version: 1, ..Cut::default() });
        let decision = Decision { value: Some(9.0), across, cut, ..Decision::default() };
        let status = if across { Status::Firing(decision) } else { Status::Safe(decision) };
        let (epoch, at_unix_ms) =
            (Epoch(self.epochs_after + changes.len() as u64 + 1), safezone_net::now().unix_ms);
        let group = Group(key.map(|key| ("key".into(), key.to_string())).into_iter().collect());
        let (id, mut stored) =
            (AlertId { rule: rule.into(), group: group.clone() }, self.stored.lock().unwrap());
        let stored = stored.get_or_insert_with(empty);
        let live = stored.alerts.get(&id).and_then(|state| state.incident);
        let new = Incident { id: epoch, started_at_unix_ms: at_unix_ms, ..Incident::opening_at(Tick(0)) };
        let incident = if across { live.or(Some(new)) } else { live.map(|it| it.in_phase(Phase::Ended)) };
        stored.update_alerts([(id, across.then(|| AlertState { incident, ..AlertState::default() }))]);
        let (rule, holders) = (rule.into(), Vec::new());
        changes.push(Published::from(Change {
            epoch,
            rule,
            group,
            rules_version: 1,
            at_unix_ms,
            status,
            incident,
            holders,
            scopes: Vec::new(),
        }));
    }

    /// Starts a new leader. The old one runs on.
    fn elect(self: &Arc<Self>, args: &NotifyArgs) {
        self.start(Term(self.term.fetch_add(1, SeqCst) + 1), args);
    }

    /// The same, and waits until it has saved the cells.
    async fn elect_and_wait(self: &Arc<Self>, args: &NotifyArgs) {
        let cells = || self.saved.lock().unwrap().get("cells").cloned();
        let before = cells();
        self.elect(args);
        while cells() == before {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Starts a coordinator, which leads while `term` is the stored one.
    fn start(self: &Arc<Self>, term: Term, args: &NotifyArgs) {
        let leader = Leader { store: self.clone(), term };
        let notifier = Notifier::new(args, &mut Registry::default()).unwrap();
        tokio::spawn(notifier.run(Arc::new(leader)));
    }
}

fn empty() -> Stored {
    Stored::new(Rules { version: 1, set: Arc::new(RuleSet::parse(CONFIG).unwrap()) }, Arc::default())
}

struct Leader {
    store: Arc<Store>,
    term: Term,
}

impl Source for Leader {
    fn leading(&self) -> Option<Term> {
        self.in_office().filter(|_| !self.store.has_no_lease.load(SeqCst))
    }

    fn in_office(&self) -> Option<Term> {
        (self.store.term.load(SeqCst) == self.term.0).then_some(self.term)
    }

    fn following(&self) -> Option<Term> {
        Some(Term(self.store.term.load(SeqCst))).filter(|term| *term != self.term)
    }

    async fn give_way(&self) {
        match self.in_office() {
            Some(_) => self.store.gave_way.notify_one(),
            None => _ = self.store.stood_back.lock().unwrap().insert(self.term.0),
        }
    }

    fn fleet(&self) -> String {
        format!("{:p}", self.store)
    }

    async fn confirm(&self) {
        self.store.term.fetch_add(self.store.has_unseen_term.swap(false, SeqCst).into(), SeqCst);
        if self.store_delay_ms() > 0 {
            tokio::time::sleep(Duration::from_millis(self.store_delay_ms())).await;
        }
    }

    fn store_delay_ms(&self) -> u64 {
        self.store.delay_ms.load(SeqCst)
    }

    fn extra_round_trip_ms(&self) -> u64 {
        0
    }

    fn news(&self, after: Epoch) -> News {
        if after == Epoch(0) {
            std::thread::sleep(Duration::from_millis(self.store.replay_ms.load(SeqCst)));
        }
        let all = self.store.changes.lock().unwrap();
        let changes = all[all.partition_point(|change| change.epoch() <= after)..].to_vec();
        let stored = self.store.stored.lock().unwrap().get_or_insert_with(empty).clone();
        News { stored, changes, has_gap: false }
    }

    fn health(&self) -> Option<Health> {
        None
    }

    fn latest_counts(&self, _: &Rule, _: &Group) -> Option<(Tick, Counts)> {
        self.store.lookups.fetch_add(1, SeqCst);
        while self.store.holds_lookups.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(10));
        }
        None
    }

    fn urls(&self) -> Vec<String> {
        vec![format!("http://leader-{}", self.term), "http://standby".into()]
    }

    async fn load(&self, name: &str) -> Option<Vec<u8>> {
        self.store.loads.fetch_add(u64::from(name == "pages"), SeqCst);
        self.store.saved.lock().unwrap().get(name).cloned()
    }

    async fn save(&self, term: Term, name: &str, bytes: Vec<u8>) -> bool {
        let may_save = self.store.term.load(SeqCst) == term.0 && !self.store.down.load(SeqCst);
        if may_save {
            self.store.saved.lock().unwrap().insert(name.into(), bytes);
        }
        may_save
    }
}

/// Reports every request, and fails them while `broken`.
struct Receiver {
    url: Url,
    broken: Arc<AtomicBool>,
    bodies: mpsc::UnboundedReceiver<Value>,
}

impl Receiver {
    async fn start() -> Self {
        Self::also_serving(MethodRouter::new()).await
    }

    async fn also_serving(others: MethodRouter) -> Self {
        let (listener, url) = listen().await;
        let (broken, (sender, bodies)) = (Arc::new(AtomicBool::new(false)), mpsc::unbounded_channel());
        let is_broken = broken.clone();
        let methods = others.post(async move |Json(body): Json<Value>| {
            let status = if is_broken.load(SeqCst) { StatusCode::BAD_GATEWAY } else { StatusCode::OK };
            let _ = sender.send(body);
            status
        });
        tokio::spawn(axum::serve(listener, Router::new().fallback_service(methods)).into_future());
        Self { url, broken, bodies }
    }

    async fn next(&mut self) -> Value {
        timeout(PATIENCE, self.bodies.recv()).await.expect("a request comes").unwrap()
    }
}

async fn listen() -> (TcpListener, Url) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    (listener, url)
}

#[tokio::test]
async fn a_hung_receiver_holds_up_no_other() {
    let (store, (_hung, hung_url)) = (Arc::new(Store::default()), listen().await);
    let (mut webhook, mut alertmanager) = (Receiver::start().await, Receiver::start().await);
    store.flip();
    store.elect(&NotifyArgs {
        alertmanager: vec![hung_url.clone(), alertmanager.url.clone()],
        webhook: vec![hung_url, webhook.url.clone()],
        ..NotifyArgs::default()
    });
    assert_eq!(alertmanager.next().await[0]["annotations"]["cut"], "http://leader-1/v1/cuts/1");
    assert_eq!(webhook.next().await["state"], "firing");
    store.flip();
    assert_eq!(webhook.next().await["state"], "resolved");
}

#[tokio::test]
async fn a_leader_that_takes_seconds_to_catch_up_still_pages() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    store.flip();
    store.replay_ms.store(2_100, SeqCst);
    store.elect(&NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() });
    let page = timeout(Duration::from_millis(2_100) + PATIENCE, webhook.bodies.recv()).await;
    assert_eq!(page.expect("a request comes").unwrap()["state"], "firing");
}

#[tokio::test]
async fn a_new_leader_delivers_in_order_what_the_old_one_could_not() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    let args = NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() };
    webhook.broken.store(true, SeqCst);
    store.flip();
    store.elect(&args);
    let refused = webhook.next().await;
    (0..3).for_each(|_| store.flip());

    store.elect(&args);
    webhook.broken.store(false, SeqCst);

    let mut pages = vec![webhook.next().await];
    while pages.len() < 4 {
        pages.push(webhook.next().await);
        pages.dedup_by_key(|page| page["id"].clone());
    }
    assert_eq!(pages[0]["id"], refused["id"]);
    assert_eq!(Vec::from_iter(pages.iter().map(|page| &page["alert"]["evidence"]["epoch"])), [1, 2, 3, 4]);
    assert!(pages.is_sorted_by_key(|page| page["epoch"].as_u64()));
}

#[tokio::test]
async fn a_webhook_keeps_the_pages_that_wait_for_it_when_its_password_or_token_is_corrected() {
    for (old, new) in [("u:old@HOST/", "u:new@HOST/"), ("HOST/?token=old", "HOST/?token=new")] {
        let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
        let host = webhook.url.authority().to_owned();
        let args = |url: &str| NotifyArgs {
            webhook: vec![format!("http://{}", url.replace("HOST", &host)).parse().unwrap()],
            ..NotifyArgs::default()
        };
        store.commit("slow", None, true);
        store.commit("keyed", Some(0), true);
        store.elect(&args(old));
        // The resolution leaves only once the delivery of its alert's first page is in the store.
        webhook.next().await;
        webhook.next().await;
        webhook.broken.store(true, SeqCst);
        store.commit("slow", None, false);
        webhook.next().await;
        // The second leader goes on from the outbox that the first has inherited.
        for _ in 0..2 {
            store.elect(&args(new));
            let leader = format!("http://leader-{}/", store.term.load(SeqCst));
            let mut pages = Vec::new();
            let lacks = |pages: &[Value], rule: &str, state: &str| {
                !pages.iter().any(|page| page["alert"]["labels"]["rule"] == rule && page["state"] == state)
            };
            while lacks(&pages, "slow", "resolved") || lacks(&pages, "keyed", "firing") {
                assert!(pages.len() < 20, "a page was dropped");
                let page = timeout(10 * PATIENCE, webhook.bodies.recv()).await.unwrap();
                pages.extend(page.filter(|page| page["url"].as_str().unwrap().starts_with(&leader)));
            }
            assert!(lacks(&pages, "slow", "firing"), "a page that was delivered came again");
        }
    }
}

#[tokio::test]
async fn only_the_last_page_can_come_twice() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    let args = NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() };
    store.flip();
    store.elect(&args);
    let first = webhook.next().await;
    store.down.store(true, SeqCst);
    store.flip();
    assert!(
        timeout(Duration::from_millis(200), webhook.bodies.recv()).await.is_err(),
        "an unsaved page left"
    );

    store.elect(&args);
    store.down.store(false, SeqCst);

    assert_eq!(webhook.next().await["id"], first["id"]);
    assert_eq!(webhook.next().await["epoch"], 2);
}

/// Whether each of the next requests to Alertmanager says that the alert has resolved.
async fn resolutions(alertmanager: &mut Receiver, requests: usize) -> Vec<bool> {
    let (mut told, mut watchdog_ends) = (Vec::new(), Vec::new());
    while told.len() < requests {
        let request = alertmanager.next().await;
        let watchdog = request.as_array().unwrap().last().unwrap();
        assert_eq!(watchdog["labels"]["alertname"], "SafezoneWatchdog");
        watchdog_ends.push(watchdog["endsAt"].as_str().unwrap().to_owned());
        told.push(request[0]["annotations"]["status"] == "SAFE");
    }
    assert!(watchdog_ends.first() < watchdog_ends.last(), "the watchdog is not renewed");
    told
}

#[tokio::test]
async fn a_resolved_alert_is_sent_once_by_any_leader_and_again_only_if_alertmanager_has_it_firing() {
    let held = Arc::new(Mutex::new(json!([])));
    let listed = held.clone();
    let mut alertmanager =
        Receiver::also_serving(get(async move || Json(listed.lock().unwrap().clone()))).await;
    let (store, args) = (Arc::new(Store::default()), named_at(&alertmanager.url));
    store.elect_and_wait(&args).await;
    (0..2).for_each(|_| store.flip());
    assert_eq!(resolutions(&mut alertmanager, 7).await.iter().filter(|is_so| **is_so).count(), 1);
    store.elect(&args);
    assert_eq!(resolutions(&mut alertmanager, 2).await, [false, false]);

    *held.lock().unwrap() = json!([{"labels": first_incident(), "startsAt": "2020-01-01T00:00:00Z"}]);
    assert!(resolutions(&mut alertmanager, 3).await.contains(&true));
}

#[tokio::test]
async fn a_storm_runs_ahead_of_the_store_but_no_repeat_undoes_a_later_page_or_takes_the_epoch_back() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    let args = NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() };
    let mut until_it_waits = async |expected: usize| {
        let mut pages = Vec::new();
        while pages.len() < expected {
            pages.push(webhook.next().await);
        }
        while let Ok(page) = timeout(Duration::from_millis(500), webhook.bodies.recv()).await {
            pages.extend(page);
        }
        pages
    };
    let ids = |pages: &[Value]| HashSet::<_>::from_iter(pages.iter().map(|page| page["id"].clone()));
    store.elect_and_wait(&args).await;
    store.down.store(true, SeqCst);
    store.commit("keyed", Some(0), true);
    let mut first = until_it_waits(1).await;
    store.commit("keyed", Some(1), true);
    store.commit("keyed", Some(0), false);
    first.extend(until_it_waits(1).await);
    assert_eq!(first.len(), 2, "a resolution left before its alert's first page was recorded");
    store.down.store(false, SeqCst);
    assert_eq!(until_it_waits(1).await[0]["state"], "resolved");

    store.down.store(true, SeqCst);
    (2..92).for_each(|key| store.commit("keyed", Some(key), true));
    let second = until_it_waits(90).await;
    store.elect(&args);
    store.down.store(false, SeqCst);
    let third = until_it_waits(90).await;
    assert_eq!([second.len(), ids(&second).len(), third.len()], [90; 3]);
    assert_eq!(ids(&second), ids(&third), "a page whose delivery was not recorded did not come again");
    assert!([first, second, third].concat().is_sorted_by_key(|page| page["epoch"].as_u64()));
}

#[tokio::test]
async fn a_forgotten_alert_is_resolved_though_alertmanager_first_fails_to_list_it() {
    let labels = first_incident();
    let (held, asked) =
        (json!([{"labels": labels, "startsAt": "2020-01-01T00:00:00Z"}]), Arc::new(AtomicBool::new(false)));
    let list =
        async move || if asked.swap(true, SeqCst) { Ok(Json(held)) } else { Err(StatusCode::BAD_GATEWAY) };
    let mut alertmanager = Receiver::also_serving(get(list)).await;

    // The store has lost the change that fired, and holds only the recovery.
    let store = Arc::new(Store::default());
    (0..2).for_each(|_| store.flip());
    store.changes.lock().unwrap().remove(0);
    store.elect(&named_at(&alertmanager.url));

    for _ in 0..6 {
        let told = alertmanager.next().await;
        if told[0]["labels"] == labels {
            return assert_eq!(told[0]["startsAt"], "2020-01-01T00:00:00Z");
        }
    }
    panic!("the alert still fires");
}

#[tokio::test]
async fn a_flood_of_one_rule_holds_up_no_other_and_a_new_leader_loses_none_of_the_pages_that_were_overtaken()
{
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    let args = NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() };
    (0..600).for_each(|key| store.commit("keyed", Some(key), true));
    store.commit("slow", None, true);
    store.elect(&args);
    let mut pages = Vec::new();
    while pages.len() < 10 {
        pages.push(webhook.next().await);
    }
    assert!(pages[..3].iter().any(|page| page["alert"]["labels"]["rule"] == "slow"));

    store.elect(&args);
    let mut ids: HashSet<_> = pages.iter().map(|page| page["id"].clone()).collect();
    while ids.len() < 601 {
        pages.push(webhook.next().await);
        ids.extend(
            pages.last().filter(|page| page["alert"]["kind"] == "crossing").map(|page| page["id"].clone()),
        );
    }
    assert!(pages.is_sorted_by_key(|page| page["epoch"].as_u64()));
}

#[tokio::test]
async fn a_flood_is_not_ranked_anew_for_each_request_and_another_rules_alert_still_overtakes_it() {
    const KEYS: u32 = 10_000;
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    (0..KEYS).for_each(|key| store.commit("keyed", Some(key), true));
    let (shared, (sender, mut requests)) = (store.clone(), mpsc::unbounded_channel());
    let is_first = Arc::new(AtomicBool::new(true));
    // A plain rule fires during the flood's first request, which is answered once the leader has taken that in.
    let take = async move |Json(alerts): Json<Vec<Value>>| {
        // A probe, or the watchdog alone.
        if alerts.len() <= 1 {
            return;
        }
        if is_first.swap(false, SeqCst) {
            shared.commit("slow", None, true);
            let has_it = |saved: &Vec<u8>| String::from_utf8_lossy(saved).contains(r#""slow":"#);
            while !shared.saved.lock().unwrap().values().any(has_it) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        let _ = sender.send(alerts);
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    let began = Instant::now();
    store.elect(&NotifyArgs { alertmanager: vec![url], ..NotifyArgs::default() });

    let (mut keys, mut has_plain) = (HashSet::new(), Vec::new());
    while keys.len() < KEYS as usize {
        let alerts = timeout(10 * PATIENCE, requests.recv()).await.expect("a request comes").unwrap();
        keys.extend(alerts.iter().filter_map(|alert| Some(alert["labels"]["key"].as_str()?.to_owned())));
        has_plain.push(alerts.iter().any(|alert| alert["labels"]["rule"] == "slow"));
    }
    assert!(has_plain[..2].contains(&true), "it waited behind the flood: {has_plain:?}");
    // Once at first, once for the change, once after the last request, and otherwise at most once a second.
    let rankings = store.lookups.load(SeqCst) / u64::from(KEYS);
    assert!(rankings <= 3 + began.elapsed().as_secs(), "{rankings} rankings in {:?}", began.elapsed());
}

fn first_incident() -> Value {
    json!({"alertname": "slow", "rule": "slow", "incident": "1", "safezone_fleet": "ours"})
}

fn named_at(url: &Url) -> NotifyArgs {
    NotifyArgs { fleet_name: Some("ours".into()), ..paging_at(url) }
}

fn paging_at(url: &Url) -> NotifyArgs {
    NotifyArgs { alertmanager: vec![url.clone()], ..NotifyArgs::default() }
}

#[tokio::test]
async fn a_leader_that_cannot_reach_its_receiver_gives_way_only_to_a_standby_that_can() {
    let (store, (_hung, hung_url)) = (Arc::new(Store::default()), listen().await);
    store.elect(&paging_at(&hung_url));
    store.start(Term(0), &paging_at(&hung_url));
    let has_answered = || store.saved.lock().unwrap().contains_key("reach/answer/0");
    while !has_answered() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(timeout(PATIENCE, store.gave_way.notified()).await.is_err(), "the receiver is simply down");

    store.start(Term(0), &paging_at(&Receiver::start().await.url));
    timeout(10 * PATIENCE, store.gave_way.notified()).await.expect("it gives way");
}

#[tokio::test]
async fn a_standby_that_cannot_reach_the_receiver_stands_back_only_for_one_that_can() {
    let (store, (_hung, hung_url)) = (Arc::new(Store::default()), listen().await);
    store.elect(&paging_at(&hung_url));
    store.start(Term(7), &paging_at(&hung_url));
    let has_answered = || store.saved.lock().unwrap().contains_key("reach/answer/0");
    while !has_answered() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::sleep(PATIENCE).await;
    assert!(store.stood_back.lock().unwrap().is_empty(), "the receiver is simply down");

    store.start(Term(8), &paging_at(&Receiver::start().await.url));
    let stands_back = async {
        while store.stood_back.lock().unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(30 * PATIENCE, stands_back).await.expect("it stands back");
    assert_eq!(*store.stood_back.lock().unwrap(), HashSet::from([7]));
}

#[tokio::test]
async fn an_alert_that_alertmanager_refuses_holds_up_no_other() {
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    let (sender, mut requests) = mpsc::unbounded_channel();
    let take = async move |Json(alerts): Json<Vec<Value>>| {
        if alerts.iter().any(|alert| alert["labels"]["rule"] == "keyed") {
            return StatusCode::BAD_REQUEST;
        }
        let _ = sender.send(alerts);
        StatusCode::OK
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    store.commit("keyed", Some(0), true);
    store.commit("slow", None, true);
    store.elect(&paging_at(&url));
    let paged = async { while requests.recv().await.unwrap()[0]["labels"]["rule"] != "slow" {} };
    timeout(10 * PATIENCE, paged).await.expect("the other rule is paged");
}

/// A proxy refuses the page, as long as that fires, for a minute.
#[tokio::test]
async fn an_incident_whose_page_was_refused_until_its_end_still_fires_at_alertmanager() {
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    let ((sender, mut taken), refusals) = (mpsc::unbounded_channel(), Arc::new(AtomicU64::new(0)));
    let (began, counted) = (Instant::now(), refusals.clone());
    let take = async move |Json(alerts): Json<Vec<Value>>| {
        let Some(page) = alerts.iter().find(|it| it["labels"]["rule"] == "slow") else {
            return StatusCode::OK;
        };
        let outlasts_the_watchdog = page["endsAt"].as_str() > alerts[alerts.len() - 1]["endsAt"].as_str();
        if outlasts_the_watchdog && began.elapsed() < Duration::from_secs(60) {
            counted.fetch_add(1, SeqCst);
            return StatusCode::FORBIDDEN;
        }
        let _ = sender.send(outlasts_the_watchdog);
        StatusCode::OK
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    store.flip();
    store.elect(&paging_at(&url));
    while refusals.load(SeqCst) == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    store.flip();
    let fires = timeout(Duration::from_secs(90), taken.recv()).await.expect("it is sent again").unwrap();
    assert!(fires, "only its resolution gets through");
}

#[tokio::test]
async fn fleets_that_share_an_alertmanager_have_watchdogs_of_their_own() {
    let mut alertmanager = Receiver::start().await;
    let stores = [(); 2].map(|()| Arc::new(Store::default()));
    stores.iter().for_each(|store| store.elect(&paging_at(&alertmanager.url)));
    let mut watchdogs = HashSet::new();
    for _ in 0..4 {
        watchdogs.insert(alertmanager.next().await[0]["labels"].clone());
    }
    assert_eq!(watchdogs.len(), 2);
}

#[tokio::test]
async fn an_alert_that_a_proxy_refuses_holds_up_no_other_of_its_rule() {
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    let (sender, mut keys) = mpsc::unbounded_channel();
    let take = async move |Json(alerts): Json<Vec<Value>>| {
        if alerts.iter().any(|alert| alert["labels"]["key"] == "3") {
            return StatusCode::FORBIDDEN;
        }
        alerts
            .iter()
            .filter_map(|it| it["labels"]["key"].as_str())
            .for_each(|it| _ = sender.send(it.to_owned()));
        StatusCode::OK
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    (0..10).for_each(|key| store.commit("keyed", Some(key), true));
    store.elect(&paging_at(&url));
    let mut paged = HashSet::new();
    while paged.len() < 9 {
        paged.insert(timeout(10 * PATIENCE, keys.recv()).await.expect("the other keys are paged").unwrap());
    }
    assert!(!paged.contains("3"));
}

#[tokio::test]
async fn a_page_on_which_the_receiver_hangs_holds_up_no_other() {
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    let (sender, mut arrivals) = mpsc::unbounded_channel();
    let take = async move |Json(page): Json<Value>| {
        let _ = sender.send(());
        if page["alert"]["labels"]["rule"] == "keyed" {
            std::future::pending::<()>().await;
        }
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    // The 5 s for which a request may hang begin after this, so a slow machine cannot make the test pass.
    let began = std::time::Instant::now();
    store.commit("keyed", Some(0), true);
    store.elect(&NotifyArgs { webhook: vec![url], ..NotifyArgs::default() });
    arrivals.recv().await;
    store.commit("slow", None, true);
    arrivals.recv().await;
    assert!(began.elapsed() < Duration::from_secs(4), "another rule's page is late");
}

#[tokio::test]
async fn a_leader_that_its_receiver_denies_gives_way_to_a_standby_that_it_admits() {
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    tokio::spawn(axum::serve(listener, Router::new().fallback(async || StatusCode::FORBIDDEN)).into_future());
    store.elect(&paging_at(&url));
    store.start(Term(0), &paging_at(&Receiver::start().await.url));
    timeout(10 * PATIENCE, store.gave_way.notified()).await.expect("it gives way");
}

#[tokio::test]
async fn a_receiver_that_is_always_slow_is_not_taken_for_out_of_reach() {
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    let (sender, mut pages) = mpsc::unbounded_channel();
    let take = async move || {
        let _ = sender.send(());
        tokio::time::sleep(Duration::from_millis(1500)).await;
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    (0..3).for_each(|key| store.commit("keyed", Some(key), true));
    store.elect(&NotifyArgs { webhook: vec![url], ..NotifyArgs::default() });
    // Until the first answer, the leader cannot know how slow it is.
    pages.recv().await;
    pages.recv().await;
    let question = || store.saved.lock().unwrap().get("reach/question").cloned();
    let asked = question();
    pages.recv().await;
    assert_eq!(question(), asked);
}

#[tokio::test]
async fn a_recovery_that_the_last_leader_could_not_send_is_sent_although_alertmanager_stops_listing() {
    let held = json!([{"labels": first_incident(), "startsAt": "2020-01-01T00:00:00Z"}]);
    let asked = Arc::new(AtomicBool::new(false));
    let list_once =
        async move || if asked.swap(true, SeqCst) { Err(StatusCode::BAD_GATEWAY) } else { Ok(Json(held)) };
    let mut alertmanager = Receiver::also_serving(get(list_once)).await;
    let (store, (_hung, hung_url)) = (Arc::new(Store::default()), listen().await);
    store.elect_and_wait(&named_at(&hung_url)).await;
    (0..2).for_each(|_| store.flip());
    store.elect(&named_at(&alertmanager.url));
    for _ in 0..6 {
        if alertmanager.next().await[0]["annotations"]["status"] == "SAFE" {
            return;
        }
    }
    panic!("the recovery is not sent");
}

#[tokio::test]
async fn pages_leave_while_every_read_of_the_store_is_slow() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    store.delay_ms.store(600, SeqCst);
    store.flip();
    store.elect(&NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() });
    timeout(5 * PATIENCE, webhook.bodies.recv()).await.expect("the page leaves");
}

/// A way to a receiver that answers `HEAD` as usual, and every `POST` with this status.
async fn failing_posts(status: StatusCode) -> Url {
    let (listener, url) = listen().await;
    tokio::spawn(
        axum::serve(listener, Router::new().fallback_service(post(async move || status))).into_future(),
    );
    url
}

#[tokio::test]
async fn a_leader_whose_posts_alone_fail_at_alertmanager_gives_way() {
    for status in [StatusCode::FORBIDDEN, StatusCode::INTERNAL_SERVER_ERROR, StatusCode::BAD_GATEWAY] {
        let store = Arc::new(Store::default());
        store.elect(&paging_at(&failing_posts(status).await));
        store.start(Term(0), &paging_at(&Receiver::start().await.url));
        timeout(5 * PATIENCE, store.gave_way.notified()).await.expect("it gives way");
    }
}

#[tokio::test]
async fn a_leader_whose_signature_a_webhook_refuses_gives_way_to_each_standby_once() {
    let store = Arc::new(Store::default());
    let args =
        NotifyArgs { webhook: vec![failing_posts(StatusCode::UNAUTHORIZED).await], ..NotifyArgs::default() };
    store.flip();
    store.elect(&args);
    store.start(Term(2), &args);
    timeout(5 * PATIENCE, store.gave_way.notified()).await.expect("it gives way");
    store.term.store(2, SeqCst);
    assert!(timeout(PATIENCE, store.gave_way.notified()).await.is_err(), "the leaders take turns");
}

/// For a while that looks just like a webhook which fails every coordinator, and which must cost no failover.
#[tokio::test]
async fn a_leader_whose_posts_alone_fail_at_a_webhook_gives_way_after_20_s() {
    let (store, paging_at) =
        (Arc::new(Store::default()), |url| NotifyArgs { webhook: vec![url], ..NotifyArgs::default() });
    let began = Instant::now();
    store.flip();
    store.elect(&paging_at(failing_posts(StatusCode::BAD_GATEWAY).await));
    store.start(Term(0), &paging_at(Receiver::start().await.url));
    timeout(Duration::from_secs(40), store.gave_way.notified()).await.expect("it gives way");
    assert!(began.elapsed() >= Duration::from_secs(20));
}

/// See journal/bugs/leader-whose-posts-fail-is-replaced-late.md.
#[tokio::test]
#[should_panic(expected = "it still leads when its page is due")]
async fn a_leader_whose_posts_alone_fail_at_a_webhook_gives_way_in_time() {
    let (store, paging_at) =
        (Arc::new(Store::default()), |url| NotifyArgs { webhook: vec![url], ..NotifyArgs::default() });
    store.flip();
    store.elect(&paging_at(failing_posts(StatusCode::BAD_GATEWAY).await));
    store.start(Term(0), &paging_at(Receiver::start().await.url));
    let gave_way = timeout(Duration::from_secs(3), store.gave_way.notified()).await;
    gave_way.expect("it still leads when its page is due");
}

#[tokio::test]
async fn pages_go_on_while_a_flood_keeps_the_read_lease_lapsed() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    store.flip();
    store.elect(&NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() });
    webhook.next().await;
    store.has_no_lease.store(true, SeqCst);
    tokio::time::sleep(Duration::from_millis(2_200)).await;
    store.flip();
    assert_eq!(webhook.next().await["state"], "resolved");
    assert_eq!(store.loads.load(SeqCst), 1);
}

#[tokio::test]
async fn a_leader_whose_own_reads_are_slow_sends_nothing_after_a_pause_in_which_it_was_replaced() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    store.delay_ms.store(700, SeqCst);
    store.flip();
    store.elect(&NotifyArgs { webhook: vec![webhook.url.clone()], ..NotifyArgs::default() });
    timeout(5 * PATIENCE, webhook.bodies.recv()).await.expect("the page leaves");

    std::thread::sleep(Duration::from_millis(500));
    store.has_no_lease.store(true, SeqCst);
    store.has_unseen_term.store(true, SeqCst);
    store.flip();
    assert!(timeout(Duration::from_millis(500), webhook.bodies.recv()).await.is_err(), "a stale page left");
}

const FLOOD: u32 = 2500;

impl Receiver {
    /// Reads pages, or requests to Alertmanager, until so many alerts of a rule have come.
    async fn hear_of(&mut self, rule: &str, count: u32) {
        let mut heard = HashSet::new();
        let hearing = async {
            while heard.len() < count as usize {
                let body = self.bodies.recv().await.unwrap();
                let alerts = body.as_array().map_or(std::slice::from_ref(&body["alert"]), Vec::as_slice);
                let labels = alerts.iter().map(|alert| alert["labels"].clone());
                heard.extend(labels.filter(|labels| labels["rule"] == rule));
            }
        };
        assert!(timeout(15 * PATIENCE, hearing).await.is_ok(), "{rule} is held up");
    }
}

#[tokio::test]
async fn another_rules_alert_reaches_alertmanager_while_a_flood_is_being_ranked() {
    struct Held(Arc<Store>);
    impl Drop for Held {
        fn drop(&mut self) {
            self.0.holds_lookups.store(false, SeqCst);
        }
    }
    let (store, mut alertmanager) = (Arc::new(Store::default()), Receiver::start().await);
    let held = Held(store.clone());
    store.holds_lookups.store(true, SeqCst);
    (0..FLOOD).for_each(|key| store.commit("keyed", Some(key), true));
    store.elect(&paging_at(&alertmanager.url));
    while store.lookups.load(SeqCst) == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    store.commit("slow", None, true);
    alertmanager.hear_of("slow", 1).await;
    drop(held);
    alertmanager.hear_of("keyed", FLOOD).await;
}

#[tokio::test]
async fn a_page_that_takes_seconds_comes_once_and_another_rules_goes_past_it_with_the_same_epoch() {
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    let ((sender, mut arrivals), answer) = (mpsc::unbounded_channel(), Arc::new(tokio::sync::Notify::new()));
    let may_answer = answer.clone();
    let take = async move |Json(page): Json<Value>| {
        let _ = sender.send((page["alert"]["labels"]["key"].clone(), page["epoch"].clone()));
        if page["alert"]["labels"]["key"] == "0" {
            may_answer.notified().await;
        }
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    store.commit("keyed", Some(0), true);
    store.elect(&NotifyArgs { webhook: vec![url], ..NotifyArgs::default() });
    assert_eq!(arrivals.recv().await.unwrap(), (json!("0"), json!(1)));
    store.commit("keyed", Some(1), true);
    store.commit("slow", None, true);
    let beside = arrivals.recv().await.unwrap();
    answer.notify_one();
    assert_eq!(arrivals.recv().await.unwrap().0, "1", "the slow page came twice");
    assert_eq!(beside, (Value::Null, json!(1)));
}

/// The stall may have let a repeat overtake a resolution, and only a listing shows that.
#[tokio::test]
async fn alertmanager_is_soon_asked_again_what_fires_after_it_has_stalled() {
    const STALL: Duration = Duration::from_secs(3);
    for status in [StatusCode::OK, StatusCode::GATEWAY_TIMEOUT] {
        let (sender, mut listings) = mpsc::unbounded_channel();
        let list = async move |uri: axum::http::Uri| {
            if uri.path() == "/api/v2/alerts" {
                let _ = sender.send(());
                tokio::time::sleep(STALL).await;
            }
            (status, Json(json!([])))
        };
        let alertmanager = Receiver::also_serving(get(list)).await;
        Arc::new(Store::default()).elect(&paging_at(&alertmanager.url));
        listings.recv().await;
        timeout(5 * STALL, listings.recv()).await.expect("it is asked again");
    }
}

const LONG_AGO: &str = "2020-01-01T00:00:00.000Z";

/// The Alertmanager has run all along and lacks the alert, just as it would lack a backup's finished incident.
/// See journal/bugs/restore-pages-alertmanager-for-old-incident.md.
#[tokio::test]
async fn an_open_alert_that_alertmanager_never_got_is_sent_after_a_cold_start_with_no_finding() {
    let answer = async |uri: axum::http::Uri| match uri.path() {
        "/api/v2/status" => Json(json!({"uptime": LONG_AGO})),
        _ => Json(json!([])),
    };
    let mut alertmanager = Receiver::also_serving(get(answer)).await;
    let (store, (_hung, hung_url)) = (Arc::new(Store::default()), listen().await);
    store.flip();
    store.elect_and_wait(&paging_at(&hung_url)).await;
    store.elect(&paging_at(&alertmanager.url));
    assert!(is_soon_told_that_it_fires(&mut alertmanager).await, "the open alert is not sent");
}

async fn is_soon_told_that_it_fires(alertmanager: &mut Receiver) -> bool {
    for _ in 0..5 {
        if let [alert, watchdog] = &alertmanager.next().await.as_array().unwrap()[..] {
            return alert["endsAt"].as_str() > watchdog["endsAt"].as_str();
        }
    }
    false
}

/// Waits until each of 600 groups has been in a request that `arrives`. Only those that it `answers` get an answer. Both go by
/// the number of alerts.
async fn every_group_reaches_alertmanager(arrives: fn(usize) -> bool, answers: fn(usize) -> bool) {
    const KEYS: u32 = 600;
    let (store, (listener, url)) = (Arc::new(Store::default()), listen().await);
    (0..KEYS).for_each(|key| store.commit("keyed", Some(key), true));
    let (sender, mut requests) = mpsc::unbounded_channel();
    let take = async move |Json(alerts): Json<Vec<Value>>| {
        let count = alerts.len();
        if count > 1 {
            let _ = sender.send(if arrives(count) { alerts } else { Vec::new() });
        }
        if !answers(count) {
            std::future::pending::<()>().await;
        }
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    store.elect(&paging_at(&url));
    let mut keys = HashSet::new();
    for _ in 0..15 {
        let alerts = timeout(10 * PATIENCE, requests.recv()).await.expect("a request comes").unwrap();
        keys.extend(alerts.iter().filter_map(|alert| Some(alert["labels"]["key"].as_str()?.to_owned())));
        if keys.len() == KEYS as usize {
            return;
        }
    }
    panic!("only {} groups have arrived", keys.len());
}

#[tokio::test]
async fn every_group_reaches_an_alertmanager_that_never_answers_in_time() {
    every_group_reaches_alertmanager(|_| true, |_| false).await;
}

#[tokio::test]
async fn every_group_reaches_alertmanager_over_a_line_that_is_too_narrow_for_a_full_request() {
    every_group_reaches_alertmanager(|count| count < 300, |count| count < 300).await;
}

/// One of two replicas in a cluster. `undelivered` gives what its `/metrics` show, which take `delay`.
async fn clustered(
    name: &'static str,
    delay: Duration,
    undelivered: impl Fn() -> Option<u32> + Clone + Send + Sync + 'static,
) -> Receiver {
    let cluster = json!({"name": name, "status": "ready", "peers": [{"name": "a"}, {"name": "b"}]});
    let status = json!({"uptime": LONG_AGO, "cluster": cluster, "config": {"original": "SafezoneStandby"}});
    let answer = async move |uri: axum::http::Uri| match uri.path() {
        "/api/v2/status" => Ok(status.to_string()),
        "/metrics" => {
            let begun = undelivered().ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
            tokio::time::sleep(delay).await;
            Ok(format!(
                "alertmanager_notifications_total {begun}\nalertmanager_notification_requests_total 0\n\
                 alertmanager_notification_requests_failed_total 0\n"
            ))
        }
        _ => Ok::<_, StatusCode>("[]".into()),
    };
    Receiver::also_serving(get(answer)).await
}

/// The first replica never notifies of a short incident, and shows this in its `/metrics` from a moment after it began.
async fn the_second_replica_gets_a_short_incident(undelivered: Option<u32>, delay_of_second: Duration) {
    let (store, began) = (Arc::new(Store::default()), Arc::new(std::sync::OnceLock::<Instant>::new()));
    let since = began.clone();
    let is_troubled = move || since.get().is_some_and(|it| it.elapsed() > Duration::from_millis(1500));
    let first =
        clustered("a", Duration::ZERO, move || if is_troubled() { undelivered } else { Some(0) }).await;
    let mut second = clustered("b", delay_of_second, || Some(0)).await;
    store.elect(&NotifyArgs { alertmanager: vec![first.url, second.url.clone()], ..NotifyArgs::default() });
    let mut until_it_is_told = async |name: &str, fires: bool| loop {
        let alerts = second.bodies.recv().await.unwrap();
        let said = |name: &str| {
            let alert = alerts.as_array().unwrap().iter().find(|it| it["labels"]["alertname"] == name)?;
            let end = humantime::parse_rfc3339(alert["endsAt"].as_str().unwrap()).unwrap();
            Some(end > std::time::SystemTime::now() + Duration::from_secs(1))
        };
        assert_ne!(said("slow"), Some(false), "the incident has resolved before anybody could be notified");
        if said(name) == Some(fires) {
            break;
        }
    };
    let story = async {
        until_it_is_told("SafezoneStandby", true).await;
        began.set(Instant::now()).unwrap();
        (0..2).for_each(|_| store.flip());
        until_it_is_told("SafezoneStandby", false).await;
        for _ in 0..3 {
            until_it_is_told("slow", true).await;
        }
    };
    timeout(Duration::from_secs(60), story).await.expect("the second replica takes over");
}

#[tokio::test]
async fn a_replica_that_is_slow_to_take_over_vouches_for_no_page_that_it_was_silent_on() {
    the_second_replica_gets_a_short_incident(Some(1), Duration::from_millis(400)).await;
}

#[tokio::test]
async fn a_replica_that_stops_showing_its_metrics_vouches_for_no_page_until_a_peer_has_taken_over() {
    the_second_replica_gets_a_short_incident(None, Duration::ZERO).await;
}

#[tokio::test]
async fn a_short_incident_goes_on_firing_at_a_lone_alertmanager_until_its_notifications_stop_failing() {
    let (failures, is_failing) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(true)));
    let (count, goes_on) = (failures.clone(), is_failing.clone());
    let answer = async move |uri: axum::http::Uri| match uri.path() {
        "/api/v2/status" => json!({"uptime": LONG_AGO, "cluster": {"status": "disabled"}}).to_string(),
        "/metrics" => format!(
            "alertmanager_notifications_total 1\nalertmanager_notification_requests_total {0}\n\
             alertmanager_notification_requests_failed_total {0}\n",
            count.fetch_add(goes_on.load(SeqCst).into(), SeqCst)
        ),
        _ => "[]".into(),
    };
    let (store, mut alertmanager) = (Arc::new(Store::default()), Receiver::also_serving(get(answer)).await);
    store.elect_and_wait(&paging_at(&alertmanager.url)).await;
    (0..2).for_each(|_| store.flip());
    let mut resolves = async || {
        let alerts = alertmanager.bodies.recv().await.unwrap();
        let [alert, .., watchdog] = &alerts.as_array().unwrap()[..] else { return false };
        alert["labels"]["alertname"] == "slow" && alert["endsAt"].as_str() < watchdog["endsAt"].as_str()
    };
    let story = async {
        while failures.load(SeqCst) < 8 {
            assert!(!resolves().await, "the incident has resolved before anybody could be notified");
        }
        is_failing.store(false, SeqCst);
        while !resolves().await {}
    };
    timeout(Duration::from_secs(60), story).await.expect("it resolves in the end");
}

/// Key 0 has resolved in this `term`, and key 1 fires. Gives the requests with key 0 after Alertmanager has restarted.
/// None may come in the first seconds, while Alertmanager may lack what fires in other rules and fleets.
async fn resent_after_a_restart_of_alertmanager(term: Term) -> Vec<String> {
    let store = Arc::new(Store { epochs_after: Epoch::start_of(term).0, ..Store::default() });
    let started = Arc::new(Mutex::new(LONG_AGO));
    let since = started.clone();
    let answer = async move |uri: axum::http::Uri| {
        let since = *since.lock().unwrap();
        let labels = json!({"alertname": "SafezoneWatchdog", "safezone_fleet": "ours"});
        match uri.path() {
            "/api/v2/status" => Json(json!({"uptime": since})),
            _ => Json(json!([{"labels": labels, "startsAt": since}])),
        }
    };
    let mut alertmanager = Receiver::also_serving(get(answer)).await;
    store.elect_and_wait(&named_at(&alertmanager.url)).await;
    [(0, true), (1, true), (0, false)].into_iter().for_each(|(key, is)| store.commit("keyed", Some(key), is));
    let mut keys_in_next_requests = async |requests: usize, hold: Duration| {
        let (mut keys, began) = (Vec::new(), std::time::Instant::now());
        for _ in 0..requests {
            let alerts = alertmanager.next().await;
            let alerts = alerts.as_array().unwrap().iter();
            let told =
                alerts.filter(|it| it["labels"]["key"] == "1" || it["annotations"]["status"] == "SAFE");
            let sent = String::from_iter(told.filter_map(|alert| alert["labels"]["key"].as_str()));
            assert!(!sent.contains('0') || began.elapsed() >= hold, "its group may be notified as resolved");
            keys.push(sent);
        }
        keys.retain(|keys| keys.contains('0'));
        keys
    };
    assert_eq!(keys_in_next_requests(8, Duration::ZERO).await.len(), 1);
    *started.lock().unwrap() = "2100-01-01T00:00:00.000Z";
    keys_in_next_requests(10, Duration::from_secs(2)).await
}

/// It may have stopped before it notified anyone.
#[tokio::test]
async fn recent_resolutions_are_sent_once_more_after_alertmanager_has_restarted_and_behind_what_fires() {
    assert_eq!(resent_after_a_restart_of_alertmanager(Term(1)).await, ["10"]);
}

/// Key 0 has resolved, another sender's alert fires in the same group, and Alertmanager has just restarted.
async fn restart_beside_another_sender() -> (Arc<Store>, Receiver) {
    let store = Arc::new(Store { epochs_after: Epoch::start_of(Term(1)).0, ..Store::default() });
    let (started, has_other) = (Arc::new(Mutex::new(LONG_AGO)), Arc::new(AtomicBool::new(true)));
    let (since, lists_other) = (started.clone(), has_other.clone());
    let answer = async move |uri: axum::http::Uri| {
        let since = *since.lock().unwrap();
        let watchdog = json!({"alertname": "SafezoneWatchdog", "safezone_fleet": "ours"});
        let other = json!({"alertname": "keyed", "rule": "keyed", "key": "9", "fleet": "theirs"});
        let listed = [watchdog].into_iter().chain(lists_other.load(SeqCst).then_some(other));
        match uri.path() {
            "/api/v2/status" => Json(json!({"uptime": since})),
            _ => Json(listed.map(|labels| json!({"labels": labels, "startsAt": since})).collect()),
        }
    };
    let mut alertmanager = Receiver::also_serving(get(answer)).await;
    store.elect_and_wait(&named_at(&alertmanager.url)).await;
    [true, false].into_iter().for_each(|is_firing| store.commit("keyed", Some(0), is_firing));
    assert_eq!(words_of_key_0(&mut alertmanager, 6).await.last(), Some(&false));
    *started.lock().unwrap() = "2100-01-01T00:00:00.000Z";
    has_other.store(false, SeqCst);
    (store, alertmanager)
}

/// For each of the next `requests` that has key 0, whether it fires. There is about one request a second.
async fn words_of_key_0(alertmanager: &mut Receiver, requests: usize) -> Vec<bool> {
    let mut words = Vec::new();
    for _ in 0..requests {
        let alerts = alertmanager.next().await;
        let alerts = alerts.as_array().unwrap();
        let watchdog = alerts.last().unwrap();
        let of_key = alerts.iter().filter(|alert| alert["labels"]["key"] == "0");
        words.extend(of_key.map(|alert| alert["endsAt"].as_str() > watchdog["endsAt"].as_str()));
    }
    words
}

#[tokio::test]
async fn a_second_incident_follows_a_repeated_resolution_although_another_sender_never_returns() {
    let (store, mut alertmanager) = restart_beside_another_sender().await;
    let mut words = words_of_key_0(&mut alertmanager, 10).await;
    store.commit("keyed", Some(0), true);
    words.extend(words_of_key_0(&mut alertmanager, 3).await);
    words.dedup();
    assert_eq!(words, [false, true], "the second incident pages nobody");
}

/// It may be a backup's, but it names its incident, and so closes no later one.
#[tokio::test]
async fn a_resolution_from_before_a_cold_start_is_sent_again_too_after_alertmanager_has_restarted() {
    assert_eq!(resent_after_a_restart_of_alertmanager(Term(0)).await, ["10"]);
}

/// Alertmanager has started since key 0 resolved, and the leader is replaced so many `requests` later. Gives what each
/// leader says of key 0, whose second incident begins under the second leader.
async fn words_around_a_takeover_after_a_restart(requests: usize) -> [Vec<bool>; 2] {
    let store = Arc::new(Store { epochs_after: Epoch::start_of(Term(1)).0, ..Store::default() });
    let answer = async |uri: axum::http::Uri| match uri.path() {
        "/api/v2/status" => Json(json!({"uptime": "2100-01-01T00:00:00.000Z"})),
        _ => Json(json!([])),
    };
    let mut alertmanager = Receiver::also_serving(get(answer)).await;
    let args = paging_at(&alertmanager.url);
    store.elect_and_wait(&args).await;
    [true, false].into_iter().for_each(|is_firing| store.commit("keyed", Some(0), is_firing));
    store.start(Term(2), &args);
    while words_of_key_0(&mut alertmanager, 1).await != [false] {}
    let first = words_of_key_0(&mut alertmanager, requests).await;
    store.term.store(2, SeqCst);
    let mut second = words_of_key_0(&mut alertmanager, 10).await;
    store.commit("keyed", Some(0), true);
    second.extend(words_of_key_0(&mut alertmanager, 3).await);
    second.dedup();
    [first, second]
}

#[tokio::test]
async fn an_incident_that_ends_before_a_new_leader_pages_still_fires_at_alertmanager() {
    let store = Arc::new(Store { epochs_after: Epoch::start_of(Term(1)).0, ..Store::default() });
    let mut alertmanager = Receiver::start().await;
    let args = paging_at(&alertmanager.url);
    store.elect_and_wait(&args).await;
    store.start(Term(2), &args);
    alertmanager.next().await;
    // Neither leader runs until this task next waits.
    [true, false].into_iter().for_each(|is_firing| store.commit("keyed", Some(0), is_firing));
    store.term.store(2, SeqCst);
    let mut words = words_of_key_0(&mut alertmanager, 6).await;
    words.dedup();
    assert_eq!(words, [true, false]);
}

#[tokio::test]
async fn a_new_leader_does_not_repeat_the_resolutions_that_the_last_has_repeated() {
    assert_eq!(words_around_a_takeover_after_a_restart(12).await, [[false], [true]]);
}

#[tokio::test]
async fn a_new_leader_repeats_the_resolutions_that_the_last_had_no_time_to() {
    assert_eq!(words_around_a_takeover_after_a_restart(0).await, [vec![], vec![false, true]]);
}

#[tokio::test]
async fn a_webhook_that_takes_batches_gets_a_storm_in_a_few_requests() {
    let (store, mut webhook) = (Arc::new(Store::default()), Receiver::start().await);
    (0..1200).for_each(|key| store.commit("keyed", Some(key), true));
    store.elect(&NotifyArgs { batch_webhook: vec![webhook.url.clone()], ..NotifyArgs::default() });
    let (mut ids, mut requests) = (HashSet::new(), 0);
    while ids.len() < 1200 {
        let batch = timeout(10 * PATIENCE, webhook.bodies.recv()).await.unwrap().unwrap();
        ids.extend(batch["pages"].as_array().unwrap().iter().map(|page| page["id"].clone()));
        requests += 1;
    }
    assert!(requests < 20, "{requests} requests");
}

#[tokio::test]
async fn alerts_that_alertmanager_drops_beyond_its_limit_for_a_name_count_as_failed() {
    let (store, (listener, url), mut registry) =
        (Arc::new(Store::default()), listen().await, Registry::default());
    let kept = Arc::new(Mutex::new(Vec::<Value>::new()));
    let listed = kept.clone();
    let take = async move |Json(mut alerts): Json<Vec<Value>>| {
        alerts.retain(|alert| alert["labels"]["key"].as_str().is_none_or(|key| key.len() == 1));
        *kept.lock().unwrap() = alerts;
    };
    let methods = post(take).get(async move || Json(listed.lock().unwrap().clone()));
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(methods)).into_future());
    (0..25).for_each(|key| store.commit("keyed", Some(key), true));
    let notifier = Notifier::new(&paging_at(&url), &mut registry).unwrap();
    tokio::spawn(notifier.run(Arc::new(Leader { store, term: Term(0) })));
    let counted = async {
        let mut text = String::new();
        while !text.lines().any(|it| it.starts_with("safezone_notify_failed_pages") && it.ends_with(" 15")) {
            tokio::time::sleep(Duration::from_millis(50)).await;
            prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        }
    };
    timeout(10 * PATIENCE, counted).await.expect("the dropped alerts are counted");
}

#[tokio::test]
async fn a_webhook_that_one_leader_lacked_gets_the_end_of_its_open_page_and_no_incident_from_meanwhile() {
    for is_paging_off in [false, true] {
        let store = Arc::new(Store { epochs_after: Epoch::start_of(Term(1)).0, ..Store::default() });
        let (mut webhook, mut other) = (Receiver::start().await, Receiver::start().await);
        let only = |url: &Url| NotifyArgs { webhook: vec![url.clone()], ..NotifyArgs::default() };
        store.commit("slow", None, true);
        store.elect(&only(&webhook.url));
        webhook.hear_of("slow", 1).await;

        store.elect_and_wait(&if is_paging_off { NotifyArgs::default() } else { only(&other.url) }).await;
        store.commit("slow", None, false);
        [(0, true), (0, false), (1, true)]
            .into_iter()
            .for_each(|(key, is)| store.commit("keyed", Some(key), is));
        if !is_paging_off {
            other.hear_of("keyed", 1).await;
        }

        store.elect(&only(&webhook.url));
        let mut heard = Vec::new();
        while heard.len() < 2 {
            let page = timeout(10 * PATIENCE, webhook.bodies.recv()).await.expect("a page comes").unwrap();
            heard.push(format!("{} {}", page["state"], page["alert"]["labels"]["key"]));
        }
        heard.sort();
        assert_eq!(heard, [r#""firing" "1""#, r#""resolved" null"#]);
        assert!(timeout(Duration::from_millis(200), webhook.bodies.recv()).await.is_err());
    }
}

#[tokio::test]
async fn a_webhook_gets_as_many_groups_at_once_as_it_declares_with_one_epoch() {
    let store = Arc::new(Store { epochs_after: Epoch::start_of(Term(1)).0, ..Store::default() });
    let (listener, url) = listen().await;
    let ((sender, mut arrivals), open) = (mpsc::unbounded_channel(), Arc::new(Mutex::new(Vec::new())));
    let take = async move |Json(page): Json<Value>| {
        open.lock().unwrap().push(page["epoch"].clone());
        let _ = sender.send((page["id"].clone(), open.lock().unwrap().clone()));
        tokio::time::sleep(Duration::from_millis(30)).await;
        open.lock().unwrap().pop();
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback_service(post(take))).into_future());
    (0..150).for_each(|key| store.commit("keyed", Some(key), true));
    store.elect(&NotifyArgs { webhook: vec![url], webhook_concurrency: 6, ..NotifyArgs::default() });
    let (mut ids, mut most) = (HashSet::new(), 0);
    while ids.len() < 300 {
        let (id, epochs) = timeout(10 * PATIENCE, arrivals.recv()).await.expect("a page comes").unwrap();
        assert!(ids.insert(id), "a page came twice");
        assert!(epochs.iter().all(|it| *it == epochs[0]), "open requests have the epochs {epochs:?}");
        most = most.max(epochs.len());
        if ids.len() == 1 {
            (0..150).for_each(|key| store.commit("keyed", Some(key), false));
        }
    }
    assert!((3..=6).contains(&most), "{most} were open at once");
}

//! How long a storm takes to reach each kind of receiver, and how long a new incident of the same rule takes meanwhile.
//!
//!     cargo bench -p safezone-notify --bench storm -- 100000 [alertmanager|batches|webhook] [URL] [--takeovers]
//!
//! The store is in memory and commits 50,000 changes a second. The receivers only count, and answer at once.
//! There is a leader and a standby. With `--takeovers` they change places every 3 s, just before a new incident.
//! With the URL of a real Alertmanager, they pass each request on to that first. The most memory is that of all runs so far.

#![allow(clippy::unwrap_used, reason = "a benchmark makes its own data")]

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderMap, Method, Uri};
use reqwest::Url;
use safezone_notify::{Health, News, Notifier, NotifyArgs, Source};
use safezone_protocol::store::{AlertState, Rules, Stored};
use safezone_protocol::{Change, Decision, Epoch, Group, Incident, Status, Term, Tick};
use safezone_rules::RuleSet;
use safezone_store::Published;

const CONFIG: &str = "fields = { status.type = 'number', key.type = 'string' }
rule = [{ name = 'errors', value = 'mean(status >= 500)', above = 0.05, by = ['key'] }]";

const COMMIT_EVERY: Duration = Duration::from_millis(100);
const CHANGES_PER_COMMIT: usize = 5000;
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

struct Store {
    term: AtomicU64,
    stored: Mutex<Stored>,
    changes: Mutex<Vec<Published>>,
    notes: Mutex<HashMap<String, Vec<u8>>>,
    saved_bytes: AtomicUsize,
}

/// It leads the odd terms, or the even ones.
struct Coordinator(Arc<Store>, u64);

impl Store {
    fn open_incidents(&self, keys: impl Iterator<Item = usize>, at_unix_ms: u64) {
        let mut changes = self.changes.lock().unwrap();
        let found = Decision { value: Some(0.5), across: true, sums: vec![100, 50], ..Decision::default() };
        let mut stored = self.stored.lock().unwrap();
        stored.term = Term(self.term.load(Relaxed));
        for key in keys {
            let epoch = Epoch(stored.epoch.max(Epoch::start_of(stored.term)).0 + 1);
            let change = Change {
                epoch,
                rule: "errors".into(),
                group: Group([("key".into(), key.to_string())].into()),
                rules_version: 1,
                at_unix_ms,
                status: Status::Firing(found.clone()),
                incident: Some(Incident { id: epoch, ..Incident::opening_at(Tick::at(at_unix_ms)) }),
                holders: Vec::new(),
                scopes: Vec::new(),
            };
            stored
                .alerts
                .set(change.alert(), Some(AlertState { incident: change.incident, ..AlertState::default() }));
            stored.epoch = epoch;
            changes.push(change.into());
        }
    }
}

impl Source for Coordinator {
    fn leading(&self) -> Option<Term> {
        Some(Term(self.0.term.load(Relaxed))).filter(|term| term.0 % 2 == self.1)
    }

    fn following(&self) -> Option<Term> {
        Some(Term(self.0.term.load(Relaxed))).filter(|term| term.0 % 2 != self.1)
    }

    async fn give_way(&self) {}

    fn fleet(&self) -> String {
        String::new()
    }

    async fn confirm(&self) {}

    fn extra_round_trip_ms(&self) -> u64 {
        0
    }

    fn news(&self, after: Epoch) -> News {
        let all = self.0.changes.lock().unwrap();
        let changes = all[all.partition_point(|change| change.epoch() <= after)..].to_vec();
        News { stored: self.0.stored.lock().unwrap().clone(), changes, has_gap: false }
    }

    fn health(&self) -> Option<Health> {
        None
    }

    fn urls(&self) -> Vec<String> {
        Vec::from_iter((0..3).map(|nth| format!("http://coordinator-{nth}")))
    }

    async fn load(&self, name: &str) -> Option<Vec<u8>> {
        self.0.notes.lock().unwrap().get(name).cloned()
    }

    async fn save(&self, term: Term, name: &str, note: Vec<u8>) -> bool {
        self.0.saved_bytes.fetch_add(note.len(), Relaxed);
        let leads = self.leading() == Some(term);
        self.0.notes.lock().unwrap().extend(leads.then(|| (name.to_owned(), note)));
        leads
    }
}

/// The keys that a receiver has heard of, and when it first heard of each.
type Arrivals = Arc<Mutex<(HashSet<usize>, Vec<(usize, Instant)>)>>;

async fn receiver() -> (Url, Arrivals) {
    let (listener, arrivals) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), Arrivals::default());
    let (url, shared) = (format!("http://{}", listener.local_addr().unwrap()), arrivals.clone());
    let (real, http) = (std::env::args().find_map(|word| Url::parse(&word).ok()), reqwest::Client::new());
    let take = async move |method: Method, uri: Uri, headers: HeaderMap, body: String| {
        let mut answer = Bytes::new();
        if let Some(real) = real {
            let request =
                http.request(method, real.join(uri.path()).unwrap()).headers(headers).body(body.clone());
            answer = request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
        }
        let keys = body.split(r#""key":""#).filter_map(|rest| rest.split_once('"')?.0.parse().ok());
        let (heard, times) = &mut *shared.lock().unwrap();
        times.extend(keys.filter(|key| heard.insert(*key)).map(|key| (key, Instant::now())));
        answer
    };
    let router = axum::Router::new().fallback(take).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, router).into_future());
    (url.parse().unwrap(), arrivals)
}

async fn measure(name: &str, keys: usize, args: impl FnOnce(Vec<Url>) -> NotifyArgs) {
    if std::env::args().any(|word| word != name && word.chars().all(char::is_alphabetic)) {
        return;
    }
    let rules = Rules { version: 1, set: Arc::new(RuleSet::parse(CONFIG).unwrap()) };
    let (stored, (changes, notes, saved_bytes)) =
        (Stored::new(rules, Arc::default()).into(), Default::default());
    let store = Arc::new(Store { term: 1.into(), stored, changes, notes, saved_bytes });
    let (url, arrivals) = receiver().await;
    let (args, mut paging) = (args(vec![url]), tokio::task::JoinSet::new());
    for parity in [0, 1] {
        let notifier = Notifier::new(&args, &mut Default::default()).unwrap();
        paging.spawn(notifier.run(Arc::new(Coordinator(store.clone(), parity))));
    }
    let has_takeovers = std::env::args().any(|word| word == "--takeovers");
    tokio::time::sleep(Duration::from_secs(1)).await;

    let (began, began_ms, mut later) = (Instant::now(), safezone_net::now().unix_ms, Vec::new());
    let (cpu_before, _) = usage();
    let (mut storm, mut pace) = (0..keys, tokio::time::interval(COMMIT_EVERY));
    let heard = || arrivals.lock().unwrap().0.len();
    for nth in (1..).take_while(|_| began.elapsed() < GIVE_UP_AFTER) {
        pace.tick().await;
        store.term.fetch_add((has_takeovers && nth % 30 == 0).into(), Relaxed);
        store.open_incidents(storm.by_ref().take(CHANGES_PER_COMMIT), began_ms);
        if heard() == keys + later.len() {
            break;
        } else if nth % 5 == 0 && heard() < keys {
            store.open_incidents([keys + later.len()].into_iter(), safezone_net::now().unix_ms);
            later.push(Instant::now());
        }
    }
    paging.shutdown().await;
    let (_, times) = &*arrivals.lock().unwrap();
    let (of_storm, of_later): (Vec<(_, _)>, Vec<_>) = times.iter().partition(|(key, _)| *key < keys);
    let last = of_storm.last().map(|(_, at)| *at - began).unwrap_or_default();
    let worst = of_later.iter().map(|(key, at)| *at - later[key - keys]).max().unwrap_or_default();
    let counts = [of_storm.len(), of_later.len(), later.len()];
    println!(
        "{name}: {} of {keys} in {last:.2?}; {} of {} later incidents, within {worst:.2?}",
        counts[0], counts[1], counts[2]
    );
    let ((cpu, most_mib), saved_mib) = (usage(), store.saved_bytes.load(Relaxed) >> 20);
    println!(
        "    {:.2?} of processor time, at most {most_mib} MiB, {saved_mib} MiB of notes",
        cpu - cpu_before
    );
}

/// This process's processor time, and the most memory that it has had, in MiB.
fn usage() -> (Duration, u64) {
    let read = |name: &str| std::fs::read_to_string(format!("/proc/self/{name}")).unwrap();
    let ticks: u64 = read("stat").split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap()).sum();
    let kib: u64 =
        read("status").split_whitespace().skip_while(|it| *it != "VmHWM:").nth(1).unwrap().parse().unwrap();
    (Duration::from_millis(10 * ticks), kib >> 10)
}

#[tokio::main]
async fn main() {
    let keys = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(100_000);
    measure("alertmanager", keys, |alertmanager| NotifyArgs { alertmanager, ..Default::default() }).await;
    measure("batches", keys, |batch_webhook| NotifyArgs { batch_webhook, ..Default::default() }).await;
    measure("webhook", keys, |webhook| NotifyArgs { webhook, ..Default::default() }).await;
}

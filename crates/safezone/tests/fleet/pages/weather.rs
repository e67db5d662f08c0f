//! Whatever befalls the coordinators and the receivers, a real pair of Alertmanagers and a webhook end up right.
//!
//! `SEEDS=A..B` runs other seeds, `STEPS` makes each longer, and `STORM` says how many keys a storm has.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::process::Child;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::http::{Method, StatusCode, Uri};
use axum::response::IntoResponse;
use axum::{Json, Router};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::replicas::form_cluster;
use super::rig::Rig;
use crate::harness::{BINARY, on_etcd};
use crate::lost_store::run;
use crate::restores::{follow_the_runbook, restore_etcd};

const PATIENCE: Duration = Duration::from_secs(90);

fn rules(team: usize) -> String {
    format!(
        "window = '1h'\nfields = {{ x.type = 'number', customer.type = 'string' }}\n\
         rule = [{{ name = 'high', value = 'sum(x)', by = ['customer'], above = 0, labels = {{ team = 't{team}' }} }}]"
    )
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// How a receiver answers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Mood {
    #[default]
    Well,
    Down,
    /// It refuses whatever has the customer `c0`.
    Picky,
}

/// A receiver's mood, and the pages that it has taken.
type Door = Arc<Mutex<(Mood, Vec<Value>)>>;

impl Mood {
    fn refusal(self, body: &str) -> Option<StatusCode> {
        match self {
            Self::Down => Some(StatusCode::SERVICE_UNAVAILABLE),
            Self::Picky if body.contains(r#""customer":"c0""#) => Some(StatusCode::FORBIDDEN),
            Self::Well | Self::Picky => None,
        }
    }
}

async fn serve(router: Router) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, router.layer(DefaultBodyLimit::disable())).into_future());
    Ok(url)
}

async fn webhook(door: Door) -> Result<String> {
    let take = async move |Json(page): Json<Value>| {
        let (mood, pages) = &mut *door.lock().unwrap();
        mood.refusal(&page.to_string()).unwrap_or_else(|| {
            pages.push(page);
            StatusCode::OK
        })
    };
    serve(Router::new().fallback(take)).await
}

/// A proxy in front of a replica of Alertmanager. It notes each turn of an incident that the replica takes.
async fn proxy(replica: String, door: Door) -> Result<String> {
    let (http, last) = (reqwest::Client::new(), Arc::new(Mutex::new(HashMap::new())));
    let pass_on = async move |method: Method, uri: Uri, body: Bytes| {
        if let Some(status) = door.lock().unwrap().0.refusal(str::from_utf8(&body).unwrap()) {
            return status.into_response();
        }
        let request =
            http.request(method, format!("{replica}{uri}")).header("content-type", "application/json");
        let Ok(answer) = request.body(body.clone()).send().await else {
            return StatusCode::BAD_GATEWAY.into_response();
        };
        let alerts: Vec<Value> = serde_json::from_slice(&body).unwrap_or_default();
        for alert in
            alerts.iter().filter(|it| answer.status().is_success() && it["labels"]["incident"].is_string())
        {
            let end = humantime::parse_rfc3339(alert["endsAt"].as_str().unwrap()).unwrap();
            let fires = end > SystemTime::now() + Duration::from_secs(60);
            if last.lock().unwrap().insert(alert["labels"].to_string(), fires) != Some(fires) {
                door.lock().unwrap().1.push(json!({"labels": alert["labels"], "fires": fires}));
            }
        }
        (answer.status(), answer.bytes().await.unwrap_or_default()).into_response()
    };
    serve(Router::new().fallback(pass_on)).await
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Turn,
    Storm,
    WebhookMood,
    AlertmanagerMood,
    AlertmanagerRestart,
    Takeover,
    RestartAll,
    Backup,
    Restore,
    EditLabels,
}

struct Weather {
    rig: Rig,
    alertmanagers: Vec<Child>,
    webhook: Door,
    proxies: [Door; 2],
    dice: StdRng,
    /// Each customer that fails, and its incident.
    open: BTreeMap<String, u64>,
    /// Every incident there has been, and those that a restore may have taken from a receiver that had yet to hear of them.
    incidents: BTreeSet<u64>,
    lost: BTreeSet<u64>,
    backed_up: BTreeSet<u64>,
    edits: usize,
}

fn incident(labels: &Value) -> Option<u64> {
    labels["incident"].as_str()?.parse().ok()
}

impl Weather {
    async fn start(seed: u64) -> Result<Self> {
        let mut rig = Rig::lay_out(Cluster::lay_out(on_etcd(Spec::new(BINARY, rules(0), 2)))?, 2).await?;
        let (door, proxies): (Door, [Door; 2]) = Default::default();
        let mut flags = vec![("--webhook", webhook(door.clone()).await?)];
        for (address, door) in rig.addresses.iter().zip(&proxies) {
            flags.push(("--alertmanager", proxy(format!("http://{address}"), door.clone()).await?));
        }
        for node in rig.cluster.nodes(Role::Coordinator) {
            flags.iter().for_each(|(name, url)| rig.cluster[node].entry.flag(name, url));
        }
        rig.cluster.launch().await?;
        let alertmanagers = form_cluster(&rig).await?;
        let (dice, (open, incidents, lost, backed_up)) = (StdRng::seed_from_u64(seed), Default::default());
        Ok(Self {
            rig,
            alertmanagers,
            webhook: door,
            proxies,
            dice,
            open,
            incidents,
            lost,
            backed_up,
            edits: 0,
        })
    }

    async fn open_incidents(&self) -> Option<BTreeMap<String, u64>> {
        let (url, mut open, mut cursor) =
            (self.rig.cluster.url(Node::Coordinator(0)), BTreeMap::new(), String::new());
        loop {
            let ask =
                self.rig.cluster.http().get(format!("{}/v1/incidents?state=open&limit=1000{cursor}", url));
            let list: Value = ask.send().await.ok()?.json().await.ok()?;
            for it in list["incidents"].as_array()? {
                open.insert(it["group"]["customer"].as_str()?.to_owned(), it["id"].as_u64()?);
            }
            match &list["next"] {
                Value::Null => return Some(open),
                next => cursor = format!("&cursor={}", next.to_string().trim_matches('"')),
            }
        }
    }

    /// Waits until exactly these customers have an open incident, none of which is `stale`. One that goes on must keep its id.
    async fn until_open(&mut self, customers: BTreeSet<String>, stale: &BTreeSet<u64>) -> Result<()> {
        let is_so =
            |open: &BTreeMap<_, _>| open.keys().eq(&customers) && !open.values().any(|id| stale.contains(id));
        let open = wait_until("the incidents are stored", PATIENCE, async || {
            self.open_incidents().await.filter(is_so)
        })
        .await?;
        let is_repeated = |(customer, id): (_, &u64)| {
            self.open.get(customer).is_some_and(|old| old != id && !stale.contains(old))
        };
        ensure!(!open.iter().any(is_repeated), "an incident has a new id, and there was no restore");
        self.incidents.extend(open.values());
        self.open = open;
        Ok(())
    }

    /// These customers fail, or recover if they were failing.
    async fn turn(&mut self, customers: BTreeSet<String>) -> Result<()> {
        let record =
            |it: &String| json!({"customer": it, "x": if self.open.contains_key(it) { -1 } else { 1 }});
        let (cluster, records) = (&self.rig.cluster, Vec::from_iter(customers.iter().map(record)));
        let post = cluster
            .http()
            .post(format!("{}/v1/records", cluster.url(Node::Site(self.dice.random_range(0..2)))));
        post.json(&records).send().await?.error_for_status()?;
        self.until_open(&customers ^ &self.open.keys().cloned().collect(), &BTreeSet::new()).await
    }

    async fn take(&mut self, step: Step) -> Result<()> {
        let (cluster, mut stale) = (&mut self.rig.cluster, BTreeSet::new());
        let mood = *[Mood::Well, Mood::Down, Mood::Picky].choose(&mut self.dice).unwrap();
        match step {
            Step::Turn => {
                let customers =
                    BTreeSet::from([0, self.dice.random_range(0..5)].map(|nth| format!("c{nth}")));
                return self.turn(customers).await;
            }
            Step::Storm => {
                return self
                    .turn((0..setting("STORM", 300)).map(|nth| format!("storm-{nth}")).collect())
                    .await;
            }
            Step::WebhookMood => self.webhook.lock().unwrap().0 = mood,
            Step::AlertmanagerMood => self.proxies.iter().for_each(|door| door.lock().unwrap().0 = mood),
            Step::AlertmanagerRestart => {
                let nth = self.dice.random_range(0..2);
                self.alertmanagers[nth].kill()?;
                self.alertmanagers[nth].wait()?;
                self.alertmanagers[nth] = self.rig.start_alertmanager(nth)?;
            }
            Step::Takeover => cluster.restart(Node::Coordinator(cluster.leader().await?)).await?,
            Step::RestartAll => {
                let nodes = cluster.nodes(Role::Coordinator);
                nodes.iter().for_each(|node| cluster[*node].kill());
                nodes.iter().try_for_each(|node| cluster.spawn(*node))?;
            }
            Step::Backup => {
                follow_the_runbook(cluster, "snapshot save", "");
                self.backed_up.clone_from(&self.incidents);
            }
            Step::Restore => {
                std::fs::remove_dir_all(cluster.dir().join("saved")).ok();
                follow_the_runbook(cluster, "safezone store save", "");
                // The sites and the coordinators tell a backup by what it lacks.
                cluster.restart(Node::Coordinator(cluster.leader().await?)).await?;
                self.until_open(self.open.keys().cloned().collect(), &stale).await?;
                tokio::time::sleep(Duration::from_secs(2)).await;
                restore_etcd(&mut self.rig.cluster);
                self.lost.extend(&self.incidents - &self.backed_up);
                stale.clone_from(&self.incidents);
                self.until_open(self.open.keys().cloned().collect(), &stale).await?;
                follow_the_runbook(&self.rig.cluster, "safezone store restore", "");
                stale.clear();
            }
            Step::EditLabels => {
                self.edits += 1;
                let file = cluster.dir().join("edited.toml");
                std::fs::write(&file, rules(self.edits))?;
                run(cluster, &["rules", "apply", file.to_str().unwrap()]);
            }
        }
        self.until_open(self.open.keys().cloned().collect(), &stale).await
    }

    /// What the webhook holds open, if it closes the pages of earlier generations when it is told to.
    fn open_at_the_webhook(&self) -> Vec<Option<u64>> {
        let mut open = HashMap::new();
        for page in &self.webhook.lock().unwrap().1 {
            let (alert, fires) = (&page["alert"], page["state"] == "firing");
            open.insert(alert["labels"].clone(), alert["generation"].as_u64().filter(|_| fires));
            if alert["kind"] == "generation" && !fires {
                open.retain(|_, generation| *generation >= alert["generation"].as_u64());
            }
        }
        sorted(
            open.iter()
                .filter(|(labels, it)| it.is_some() && labels["rule"] == "high")
                .map(|(labels, _)| incident(labels)),
        )
    }

    async fn open_at_alertmanager(&self, nth: usize) -> Option<Vec<Option<u64>>> {
        let alerts = self.rig.ask(nth, "alerts?filter=rule=high").await?;
        Some(sorted(alerts.as_array()?.iter().map(|it| incident(&it["labels"]))))
    }

    /// Each alert that on-call has been notified of.
    fn notified(&self) -> Vec<Value> {
        let received = self.rig.received.lock().unwrap();
        let notifications = received.iter().filter(|(path, _)| path == "/on-call");
        notifications.flat_map(|(_, it)| it["alerts"].as_array().unwrap().clone()).collect()
    }

    /// How many incidents a receiver has not heard of, alone or in one of the summaries with these counts.
    fn unheard(
        &self,
        fired: impl Iterator<Item = u64>,
        summaries: impl Iterator<Item = (Value, u64)>,
    ) -> usize {
        let missed = (&self.incidents - &self.lost).difference(&fired.collect()).count();
        missed.saturating_sub(HashMap::<_, _>::from_iter(summaries).values().sum::<u64>().try_into().unwrap())
    }

    async fn until_right(&self) -> Result<()> {
        let open = sorted(self.open.values().copied().map(Some));
        let is_right = async || (self.open_at_the_webhook() == open).then_some(());
        wait_until("the webhook holds what is open", PATIENCE, is_right)
            .await
            .with_context(|| format!("it holds {:?}", self.open_at_the_webhook()))?;
        for nth in 0..2 {
            let is_right = async || self.open_at_alertmanager(nth).await.filter(|it| *it == open);
            wait_until(&format!("Alertmanager {nth} holds what is open"), PATIENCE, is_right).await?;
        }
        let has_heard = async || {
            let (alerts, pages) = (self.notified(), self.webhook.lock().unwrap().1.clone());
            let count = |it: &Value| {
                Some((it["startsAt"].clone(), it["annotations"]["incidents"].as_str()?.parse().ok()?))
            };
            let fired =
                alerts.iter().filter(|it| it["status"] == "firing").filter_map(|it| incident(&it["labels"]));
            let by_on_call = self.unheard(fired, alerts.iter().filter_map(count));
            let count = |it: &Value| {
                Some((it["alert"]["starts_at_unix_ms"].clone(), it["alert"]["covers"]["count"].as_u64()?))
            };
            let fired = pages
                .iter()
                .filter(|it| it["state"] == "firing")
                .filter_map(|it| incident(&it["alert"]["labels"]));
            (by_on_call + self.unheard(fired, pages.iter().filter_map(count)) == 0).then_some(())
        };
        wait_until("every incident has been heard of", PATIENCE, has_heard).await
    }

    /// Each incident has had one set of labels, has fired under one id, and never after its end. No epoch has fallen.
    fn assert_no_repeats(&self) {
        let pages = self.webhook.lock().unwrap().1.clone();
        assert!(pages.is_sorted_by_key(|page| page["epoch"].as_u64()), "an epoch fell");
        let turn = |page: &Value| json!({"labels": page["alert"]["labels"], "fires": page["state"] == "firing", "id": page["id"]});
        let proxied = self.proxies.iter().map(|door| door.lock().unwrap().1.clone());
        for turns in proxied.chain([pages.iter().map(turn).collect()]) {
            let mut last = HashMap::<_, &Value>::new();
            for (id, turn) in turns.iter().filter_map(|it| Some((incident(&it["labels"])?, it))) {
                assert!(self.incidents.contains(&id), "there was no such incident: {turn}");
                let Some(last) = last.insert(id, turn) else { continue };
                assert!(
                    last["labels"] == turn["labels"] && (turn["fires"] == false || last == turn),
                    "{turn} came after {last}"
                );
            }
        }
    }
}

fn sorted(ids: impl Iterator<Item = Option<u64>>) -> Vec<Option<u64>> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids
}

async fn weather(seed: u64) -> Result<()> {
    use Step::*;
    let mut weather = Weather::start(seed).await?;
    let all = [
        Turn,
        Turn,
        Turn,
        Turn,
        Storm,
        Storm,
        WebhookMood,
        AlertmanagerMood,
        AlertmanagerRestart,
        Takeover,
        RestartAll,
        Backup,
        Restore,
        EditLabels,
    ];
    let mut steps = Vec::from_iter(all.into_iter().cycle().take(setting("STEPS", all.len())));
    steps.shuffle(&mut weather.dice);
    for step in [Backup, Turn].into_iter().chain(steps) {
        println!("seed {seed}: {step:?}");
        weather.take(step).await?;
    }
    weather.proxies.iter().chain([&weather.webhook]).for_each(|door| door.lock().unwrap().0 = Mood::Well);
    weather.until_right().await?;
    weather.assert_no_repeats();
    println!("seed {seed}: {} incidents", weather.incidents.len());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whatever_befalls_them_both_receivers_end_up_holding_what_is_open_and_have_heard_of_each_incident_once()
-> Result<()> {
    let seeds = std::env::var("SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").context("SEEDS is A..B")?;
    for seed in first.parse()?..end.parse()? {
        weather(seed).await.with_context(|| format!("with the seed {seed}"))?;
    }
    Ok(())
}

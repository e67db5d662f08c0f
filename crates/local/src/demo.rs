//! A minute in the life of a small fleet: a crossing, a recovery and a lost site, on real processes.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use console::{StyledObject, style};
use rand::Rng;
use safezone_coordinator::client::{Client, Event, Events};
use safezone_coordinator::json::{RuleStatus, State};
use safezone_net::ClientArgs;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::cluster::{Cluster, Node, Role, Spec, launch};

const CONFIG: &str = include_str!("../../../examples/kestrel.toml");
const RULE: &str = "origin-concentration";
const SITES: usize = 16;
const LOST_SITE: usize = 5;
const ORIGINS: u32 = 30;
const BATCH_RECORDS: usize = 100;
const BATCH_PERIOD: Duration = Duration::from_millis(100);
const CALM: Duration = Duration::from_secs(20);
/// Longer than any scene.
const PATIENCE: Duration = Duration::from_secs(60);
/// Every site sends its sums every 1.5 s: the slowest pace that can keep the same 3 s.
const PUSH_MESSAGES_PER_SITE_S: f64 = 1.0 / 1.5;
const PUSH_COLUMNS: f64 = 30.0;
const MOST_COLUMNS: usize = 40;

/// Plays the demo, and tells its story on standard output.
pub async fn run(binary: &Path) -> anyhow::Result<()> {
    println!("Starting {SITES} sites and a coordinator, each a process of its own.");
    let config = CONFIG.replace("window = \"10m\"", "window = \"5s\"");
    let mut cluster = Cluster::start(Spec::new(binary, config, SITES)).await?;
    let url = cluster.url(Node::Coordinator(0)).to_owned();
    println!("The dashboard is at {}\n", style(format!("{url}/")).bold());

    let (top_share, shares) = watch::channel(0.2);
    let feeds =
        cluster.urls(Role::Site).into_iter().map(|url| feed(cluster.http().clone(), url, shares.clone()));
    let feeds = futures::future::join_all(feeds);
    let client = Client::new(&ClientArgs::plain(url))?;
    let mut narrator = Narrator { start: Instant::now(), events: client.events(None), told: HashMap::new() };
    tokio::select! {
        result = play(&mut cluster, &mut narrator, &top_share) => result,
        _ = feeds => Ok(()),
    }
}

async fn play(
    cluster: &mut Cluster,
    narrator: &mut Narrator<'_>,
    top_share: &watch::Sender<f64>,
) -> anyhow::Result<()> {
    narrator.say("Requests flow in. Each site checks its own safe zone, and keeps quiet.");
    narrator.follow(State::Safe).await?;
    tokio::time::sleep(CALM / 2).await;
    let before = messages(cluster).await?;
    tokio::time::sleep(CALM).await;
    let calm_messages = messages(cluster).await? - before;

    narrator.say("Traffic collapses onto one origin.");
    top_share.send(0.97)?;
    narrator.follow(State::Firing).await?;
    narrator.say("Traffic spreads out again.");
    top_share.send(0.2)?;
    narrator.follow(State::Safe).await?;

    narrator.say(&format!(
        "{} is killed. Its silence can no longer prove anything.",
        launch::site_name(LOST_SITE)
    ));
    cluster[Node::Site(LOST_SITE)].kill();
    narrator.follow(State::Uncertain).await?;
    narrator.say("It is started again, and recovers its window from its log.");
    cluster.restart(Node::Site(LOST_SITE)).await?;
    narrator.follow(State::Safe).await?;
    compare(calm_messages);
    Ok(())
}

/// Sends one site its requests. The first origin gets about `top_share` of them.
async fn feed(http: reqwest::Client, url: String, top_share: watch::Receiver<f64>) -> Infallible {
    let mut period = tokio::time::interval(BATCH_PERIOD);
    loop {
        period.tick().await;
        let share = *top_share.borrow();
        let body: String = (0..BATCH_RECORDS).map(|_| record(share)).collect();
        let request = http.post(format!("{url}/v1/records")).header("content-type", "application/x-ndjson");
        // The site that is killed refuses its requests, which is part of the story.
        let _ = request.body(body).send().await;
    }
}

fn record(top_share: f64) -> String {
    let mut rng = rand::rng();
    let origin = if rng.random_bool(top_share) { 0 } else { rng.random_range(1..ORIGINS) };
    let (latency_ms, size_kib) = (rng.random_range(5..200), rng.random_range(1..900));
    format!("{{\"origin\":\"origin-{origin}\",\"latency_ms\":{latency_ms},\"size_kib\":{size_kib}}}\n")
}

/// The messages so far between the coordinator and all sites, both ways.
async fn messages(cluster: &Cluster) -> anyhow::Result<f64> {
    let url = format!("{}/metrics", cluster.url(Node::Coordinator(0)));
    let metrics = cluster.http().get(url).send().await?.text().await?;
    let series = metrics.lines().filter(|line| line.starts_with("safezone_link_messages_total"));
    Ok(series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
}

struct Narrator<'a> {
    start: Instant,
    events: Events<'a>,
    /// Each rule's last status.
    told: HashMap<String, State>,
}

impl Narrator<'_> {
    fn say(&self, words: &str) {
        println!("{:>5.1} s  {words}", self.start.elapsed().as_secs_f64());
    }

    /// Tells of each change of status, until [`RULE`] has the `wanted` one.
    async fn follow(&mut self, wanted: State) -> anyhow::Result<()> {
        let follow = async {
            while self.told.get(RULE) != Some(&wanted) {
                if let Event::Change(change) = self.events.next().await? {
                    self.tell(&change);
                }
            }
            Ok(())
        };
        timeout(PATIENCE, follow).await.with_context(|| format!("{RULE} never became {wanted}"))?
    }

    fn tell(&mut self, seen: &RuleStatus) {
        let last = self.told.insert(seen.rule.clone(), seen.status);
        let detail = match seen.value {
            Some(value) => format!("{value:.4}"),
            None if seen.missing_sites.is_empty() => return,
            None => format!("{} is missing", seen.missing_sites.join(", ")),
        };
        if last != Some(seen.status) {
            self.say(&format!("  {:<9} {:<22} {detail}", coloured(seen.status), seen.rule));
        }
    }
}

fn coloured(state: State) -> StyledObject<&'static str> {
    match state {
        State::Safe => style("SAFE").green(),
        State::Firing => style("FIRING").red().bold(),
        State::Uncertain => style("UNCERTAIN").yellow(),
    }
}

fn compare(calm_messages: f64) {
    let site_seconds = SITES as f64 * CALM.as_secs_f64();
    let push = PUSH_MESSAGES_PER_SITE_S * site_seconds;
    println!("\nMessages while it was calm ({} s, heartbeats included)", CALM.as_secs());
    for (way, messages) in [
        ("shipping every record", BATCH_RECORDS as f64 / BATCH_PERIOD.as_secs_f64() * site_seconds),
        ("pushing sums every 1.5 s", push),
        ("safezone", calm_messages),
    ] {
        let columns = (PUSH_COLUMNS * messages / push).round() as usize;
        let bar = "█".repeat(columns.min(MOST_COLUMNS)) + if columns > MOST_COLUMNS { "…" } else { "" };
        println!("  {way:<25} {messages:>8.0}  {bar}");
    }
}

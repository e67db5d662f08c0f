//! A real Prometheus and a fleet read the same steady exporters, one of them cached, through drawn faults. `SEED` draws others.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use axum::http::{HeaderMap, StatusCode};
use rand::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use safezone_lab::clock::unix_ms;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::{BINARY, safezone};

const PATIENCE: Duration = Duration::from_secs(90);
const WINDOW: Duration = Duration::from_secs(20);
const OUTAGE: Duration = Duration::from_secs(12);
/// Each exporter's job, and how often it renews its page.
const EXPORTERS: [(&str, u64); 2] = [("live", 1), ("cached", 3_000)];
/// Each exporter has 100 requests a second, of which a tenth fail. So the first alert always holds, and no other ever does.
const ALERTS: [(&str, &str); 4] = [
    (
        "Errors",
        "sum by (job) (rate(seconds_count{code='500'}[20s])) / sum by (job) (rate(seconds_count[20s])) > 0.05",
    ),
    ("Surge", "sum by (job) (rate(accepted_total[20s])) > 135"),
    ("Fall", "sum by (job) (rate(accepted_total[20s])) < 50"),
    ("Drops", "abs(sum by (job) (rate(accepted_total[20s])) - sum by (job) (rate(handled_total[20s]))) > 0"),
];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Outage,
    OutageAndReset,
    Reset,
    FallingBucket,
    ScraperIsKilled,
    ScraperIsPausedInAReading,
}

#[derive(Default)]
struct Exporter {
    period_ms: u64,
    began_ms: u64,
    is_down: bool,
    has_fallen_bucket: bool,
    /// This process is stopped as it next asks for the page.
    to_pause: Option<Pid>,
}

impl Exporter {
    fn page(&mut self, headers: &HeaderMap) -> Result<String, StatusCode> {
        let is_prometheus =
            headers.get("user-agent").is_some_and(|it| it.as_bytes().starts_with(b"Prometheus"));
        if let Some(scraper) = self.to_pause.take_if(|_| !is_prometheus) {
            kill_process(scraper, Signal::STOP).unwrap();
        }
        let at_ms = (unix_ms() / self.period_ms * self.period_ms).max(self.began_ms);
        let (all, stamp) =
            ((at_ms - self.began_ms) / 10, format!(" {at_ms}").repeat(usize::from(self.period_ms > 1)));
        let mut page = format!("accepted_total {all}{stamp}\nhandled_total {all}{stamp}\n");
        for (code, count) in [(200, all - all / 10), (500, all / 10)] {
            let fast = if self.has_fallen_bucket && code == 200 { count / 4 } else { count / 2 };
            page += &format!(
                "seconds_bucket{{code=\"{code}\",le=\"1\"}} {fast}{stamp}\n\
                 seconds_bucket{{code=\"{code}\",le=\"+Inf\"}} {count}{stamp}\n\
                 seconds_count{{code=\"{code}\"}} {count}{stamp}\n"
            );
        }
        if self.is_down { Err(StatusCode::SERVICE_UNAVAILABLE) } else { Ok(page) }
    }
}

struct Target {
    site: usize,
    address: String,
    exporter: Arc<Mutex<Exporter>>,
}

impl Target {
    async fn start(site: usize) -> Result<Self> {
        let exporter = Exporter {
            period_ms: EXPORTERS[site].1,
            began_ms: unix_ms() - 10_000_000,
            ..Exporter::default()
        };
        let (exporter, listener) =
            (Arc::new(Mutex::new(exporter)), tokio::net::TcpListener::bind("127.0.0.1:0").await?);
        let (address, served) = (listener.local_addr()?.to_string(), Arc::clone(&exporter));
        let page = async move |headers: HeaderMap| served.lock().unwrap().page(&headers);
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(page)).into_future());
        Ok(Self { site, address, exporter })
    }

    fn scrape(&self, cluster: &Cluster) -> Result<Child> {
        let (job, mut command) = (EXPORTERS[self.site].0, Command::new(BINARY));
        command.args([
            "scrape",
            &format!("http://{}/metrics", self.address),
            "--label",
            &format!("job={job}"),
        ]);
        command
            .args(["accepted_total", "handled_total", "seconds"].into_iter().flat_map(|it| ["--metric", it]));
        command.args(["--state", &format!("{job}.state"), "--url", cluster.url(Node::Site(self.site))]);
        cluster.group().spawn(command.current_dir(cluster.dir()).stderr(Stdio::null()))
    }

    fn change(&self, change: impl FnOnce(&mut Exporter)) {
        change(&mut self.exporter.lock().unwrap());
    }

    /// Has each fault once, and then waits until the last has left the window.
    async fn suffer(&self, cluster: &Cluster, mut scraper: Child, mut rng: StdRng) -> Result<()> {
        use Fault::*;
        let mut faults =
            [Outage, OutageAndReset, Reset, FallingBucket, ScraperIsKilled, ScraperIsPausedInAReading];
        faults.shuffle(&mut rng);
        for fault in faults {
            println!("{} at {}: {fault:?}", EXPORTERS[self.site].0, unix_ms());
            match fault {
                Outage | OutageAndReset => {
                    self.change(|it| it.is_down = true);
                    sleep(OUTAGE).await;
                    self.change(|it| {
                        it.is_down = false;
                        it.began_ms = if matches!(fault, Outage) { it.began_ms } else { unix_ms() };
                    });
                }
                Reset => self.change(|it| it.began_ms = unix_ms()),
                FallingBucket => {
                    self.change(|it| it.has_fallen_bucket = true);
                    sleep(OUTAGE / 3).await;
                    self.change(|it| it.has_fallen_bucket = false);
                }
                ScraperIsKilled => {
                    scraper.kill()?;
                    scraper.wait()?;
                    sleep(OUTAGE).await;
                    scraper = self.scrape(cluster)?;
                }
                ScraperIsPausedInAReading => {
                    self.change(|it| it.to_pause = Some(Pid::from_child(&scraper)));
                    let is_paused = async || self.exporter.lock().unwrap().to_pause.is_none().then_some(());
                    wait_until("it asks for the page", PATIENCE, is_paused).await?;
                    sleep(Duration::from_secs(9)).await;
                    kill_process(Pid::from_child(&scraper), Signal::CONT)?;
                }
            }
            sleep(Duration::from_millis(rng.random_range(8_000..12_000))).await;
        }
        sleep(WINDOW).await;
        Ok(())
    }
}

/// Gives its URL. It reads `alerts.yml`.
fn start_prometheus(cluster: &mut Cluster, targets: &[Target]) -> Result<String> {
    let job = |it: &Target| json!({"job_name": EXPORTERS[it.site].0, "static_configs": [{"targets": [it.address]}]});
    let config = json!({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": Vec::from_iter(targets.iter().map(job)),
    });
    crate::scrape::start_prometheus(cluster, &config.to_string())
}

fn alert(name: &Value, labels: &Value) -> Option<String> {
    Some(format!("{} {}", name.as_str()?, labels["job"].as_str()?))
}

async fn incidents(cluster: &Cluster, query: &str) -> Option<Vec<String>> {
    let listed = cluster.get(Node::Coordinator(0), &format!("/v1/incidents{query}")).await?;
    listed["incidents"].as_array()?.iter().map(|it| alert(&it["rule"], &it["group"])).collect()
}

/// Waits until just the alert that holds fires in both, and the fleet is sure of the others.
async fn until_they_agree(cluster: &Cluster, prometheus: &str) -> Result<()> {
    let expected = BTreeSet::from(EXPORTERS.map(|(job, _)| format!("Errors {job}")));
    let agree = async || {
        let answer = cluster.http().get(format!("{prometheus}/api/v1/alerts")).send().await.ok()?;
        let alerts = answer.json::<Value>().await.ok()?;
        let theirs = alerts["data"]["alerts"]
            .as_array()?
            .iter()
            .map(|it| alert(&it["labels"]["alertname"], &it["labels"]));
        let (theirs, ours) =
            (theirs.collect::<Option<BTreeSet<_>>>()?, incidents(cluster, "?state=open").await?);
        for (name, _) in &ALERTS[1..] {
            (cluster.get(Node::Coordinator(0), &format!("/v1/rules/{name}")).await?["status"] == "SAFE")
                .then_some(())?;
        }
        (theirs == expected && BTreeSet::from_iter(ours) == expected).then_some(())
    };
    wait_until("just the errors fire in both", PATIENCE, agree).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn through_gaps_resets_pauses_and_cached_pages_no_page_opens_or_ends_against_prometheus() -> Result<()>
{
    let seed = std::env::var("SEED").map_or(Ok(1), |it| it.parse::<u64>())?;
    let rules = ALERTS.map(|(name, expr)| json!({"alert": name, "expr": expr}));
    let (alerts, file) =
        (json!({"groups": [{"name": "g", "rules": rules}]}), tempfile::NamedTempFile::new()?);
    fs::write(&file, alerts.to_string())?;
    let config = safezone(&["rules", "import", "prometheus", file.path().to_str().unwrap()]);
    let mut cluster = Cluster::start(Spec::new(BINARY, config, EXPORTERS.len())).await?;
    fs::copy(&file, cluster.dir().join("alerts.yml"))?;
    let targets = [Target::start(0).await?, Target::start(1).await?];
    let prometheus = start_prometheus(&mut cluster, &targets)?;
    let (live, cached, began) = (targets[0].scrape(&cluster)?, targets[1].scrape(&cluster)?, Instant::now());
    until_they_agree(&cluster, &prometheus).await?;
    sleep(WINDOW.saturating_sub(began.elapsed())).await;
    until_they_agree(&cluster, &prometheus).await?;

    let all = async || incidents(&cluster, "").await;
    let before = wait_until("the incidents are listed", PATIENCE, all).await?;
    let rng = |nth: u64| StdRng::seed_from_u64(2 * seed + nth);
    tokio::try_join!(targets[0].suffer(&cluster, live, rng(0)), targets[1].suffer(&cluster, cached, rng(1)))?;
    until_they_agree(&cluster, &prometheus).await?;
    // A page that had ended would have been opened again, as another incident.
    let after = wait_until("the incidents are listed", PATIENCE, all).await?;
    ensure!(after.len() == before.len(), "the incidents were {before:?}, and are {after:?}");
    Ok(())
}

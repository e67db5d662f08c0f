//! A dozen real `tail`s and `scrape`s at each site, which are stopped, killed, paused and restarted, as their sites are.
//!
//! `SEED` chooses the faults, and `FAULTS` says how many follow each other.

use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::Value;
use tokio::time::sleep;

use crate::harness::BINARY;
use crate::pages::chain::PATIENCE;
use crate::shown::until;

const SITES: usize = 2;
const SERVERS: usize = 12;
const WINDOW: Duration = Duration::from_secs(12);
const STEP: Duration = Duration::from_millis(100);
/// Each server's good and failed requests in a step. The fleet has 2,400 a second.
const STEADY: [u64; 2] = [9, 1];

/// The limits leave room for the fifth of a site that may lag, and for the second or two that every source is behind.
/// Each rule reads a field that is not required, so that it counts the scraped servers beside those with a log.
const CONFIG: &str = r#"
window = "12s"
lease = "3s"
fields = { status = { type = "number", required = false }, customer.type = "string" }
rule = [
    { name = "all", value = "count()[1h]", where = "status > 0", above = 1e15 },
    { name = "open", value = "rate()", where = "status > 0", above = 1300 },
    { name = "surge", value = "rate()", where = "status > 0", above = 2900 },
    { name = "fall", value = "rate()", where = "status > 0", below = 1400 },
    { name = "failure", value = "mean(status >= 500)", above = 0.15 },
    { name = "above-the-past", value = "count()[6s] - 2 * count()[6s] offset 6s", where = "status > 0", above = 0 },
    { name = "below-the-past", value = "2 * count()[6s] - count()[6s] offset 6s", where = "status > 0", below = 0 },
    { name = "customer-fall", value = "rate()", where = "status > 0", by = ["customer"], below = 1400 },
]
"#;

/// What every server is asked for, and has answered so far.
#[derive(Default)]
struct Traffic {
    each_step: [u64; 2],
    served: [u64; 2],
}

struct Shipper {
    arguments: Vec<String>,
    process: Child,
}

struct Fleet {
    cluster: Cluster,
    traffic: Arc<Mutex<Traffic>>,
    /// By site.
    shippers: Vec<Vec<Shipper>>,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Stop,
    Kill,
    Pause,
}

impl Fault {
    fn signal(self) -> Signal {
        match self {
            Self::Stop => Signal::TERM,
            Self::Kill => Signal::KILL,
            Self::Pause => Signal::STOP,
        }
    }
}

/// Appends each step's lines to every log, until the fleet is dropped.
fn keep_serving(traffic: &Arc<Mutex<Traffic>>, logs: Vec<PathBuf>) {
    let (traffic, began) = (Arc::downgrade(traffic), Instant::now());
    let mut logs = Vec::from_iter(
        logs.iter().map(|it| std::fs::File::options().create(true).append(true).open(it).unwrap()),
    );
    std::thread::spawn(move || {
        for step in 1.. {
            std::thread::sleep((began + step * STEP).saturating_duration_since(Instant::now()));
            let Some(traffic) = traffic.upgrade() else { return };
            let Traffic { each_step, served } = &mut *traffic.lock().unwrap();
            let line = |status| {
                format!("{{\"time\": {}, \"status\": {status}, \"customer\": \"acme\"}}\n", clock::unix_ms())
            };
            let lines = line(200).repeat(each_step[0].try_into().unwrap())
                + &line(500).repeat(each_step[1].try_into().unwrap());
            logs.iter_mut().for_each(|log| log.write_all(lines.as_bytes()).unwrap());
            *served = [served[0] + each_step[0], served[1] + each_step[1]];
        }
    });
}

async fn exporter(traffic: &Arc<Mutex<Traffic>>) -> Result<String> {
    let (traffic, listener) = (Arc::downgrade(traffic), tokio::net::TcpListener::bind("127.0.0.1:0").await?);
    let url = format!("http://{}/", listener.local_addr()?);
    let page = async move || {
        let [good, failed] = traffic.upgrade().map_or([0; 2], |it| it.lock().unwrap().served);
        let series =
            |status, count| format!("requests_total{{status=\"{status}\",customer=\"acme\"}} {count}\n");
        series(200, good) + &series(500, failed)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(page)).into_future());
    Ok(url)
}

fn spawn(cluster: &Cluster, arguments: &[String]) -> Result<Child> {
    let log = std::fs::File::options().create(true).append(true).open(cluster.dir().join("shippers.log"))?;
    cluster.group().spawn(Command::new(BINARY).args(arguments).stdout(Stdio::null()).stderr(log))
}

impl Fleet {
    /// Returns once its windows are full of steady traffic.
    async fn start() -> Result<Self> {
        let (cluster, traffic) = (Cluster::start(Spec::new(BINARY, CONFIG, SITES)).await?, Arc::default());
        let path = |site, server, ending| cluster.dir().join(format!("server-{site}-{server}.{ending}"));
        let logs = (0..SITES).flat_map(|site| (0..SERVERS / 2).map(move |server| (site, server)));
        keep_serving(&traffic, logs.map(|(site, server)| path(site, server, "log")).collect());
        let (page, mut shippers) = (exporter(&traffic).await?, Vec::new());
        for site in 0..SITES {
            let start = |server| {
                let [log, state] = ["log", "state"].map(|it| path(site, server, it).display().to_string());
                let own = if server < SERVERS / 2 {
                    vec!["tail", &log]
                } else {
                    vec!["scrape", &page, "--metric", "requests_total"]
                };
                let (name, url) = (format!("server-{server}"), cluster.url(Node::Site(site)));
                let common = ["--state", &state, "--name", &name, "--url", url];
                let arguments = Vec::from_iter(own.into_iter().chain(common).map(String::from));
                anyhow::Ok(Shipper { process: spawn(&cluster, &arguments)?, arguments })
            };
            shippers.push((0..SERVERS).map(start).collect::<Result<_>>()?);
        }
        let fleet = Self { cluster, traffic, shippers };
        fleet.until_caught_up().await?;
        fleet.serve(STEADY);
        sleep(WINDOW).await;
        let is_calm = async || fleet.incidents("open").await.filter(|open| *open == ["open"]);
        wait_until("only the rule that is to fire has a page", PATIENCE, is_calm).await?;
        Ok(fleet)
    }

    fn serve(&self, each_step: [u64; 2]) {
        self.traffic.lock().unwrap().each_step = each_step;
    }

    async fn until_caught_up(&self) -> Result<()> {
        for site in (0..SITES).map(Node::Site) {
            let are_up = async || {
                let listed = self.cluster.get(site, "/v1/sources").await?;
                let states = listed.as_object()?.values();
                (states.len() == SERVERS && states.into_iter().all(|it| it == "up")).then_some(())
            };
            wait_until("every source is up", PATIENCE, are_up).await?;
        }
        Ok(())
    }

    /// The rules of the incidents in this state, in the order of their names.
    async fn incidents(&self, state: &str) -> Option<Vec<String>> {
        let listed = self.cluster.get(Node::Coordinator(0), &format!("/v1/incidents?state={state}")).await?;
        let mut rules = Vec::from_iter(
            listed["incidents"].as_array()?.iter().filter_map(|it| Some(it["rule"].as_str()?.to_owned())),
        );
        rules.sort();
        Some(rules)
    }

    async fn all_incidents(&self) -> Result<[Vec<String>; 2]> {
        let both = async || Some([self.incidents("open").await?, self.incidents("ended").await?]);
        wait_until("the incidents are listed", PATIENCE, both).await
    }

    fn hit(&mut self, site: usize, server: usize, fault: Fault) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.shippers[site][server].process), fault.signal())?)
    }

    fn mend(&mut self, site: usize, server: usize, fault: Fault) -> Result<()> {
        let Shipper { arguments, process } = &mut self.shippers[site][server];
        if let Fault::Pause = fault {
            return Ok(kill_process(Pid::from_child(process), Signal::CONT)?);
        }
        process.wait()?;
        *process = spawn(&self.cluster, arguments)?;
        Ok(())
    }

    /// Some of a site's shippers have faults for up to most of a window, and in every other round the site has one too.
    async fn suffer(&mut self, rng: &mut StdRng, hits_site: bool) -> Result<()> {
        let draw = |rng: &mut StdRng| [Fault::Stop, Fault::Kill, Fault::Pause][rng.random_range(0..3)];
        let (site, length) = (rng.random_range(0..SITES), WINDOW.mul_f64(rng.random_range(0.2..0.8)));
        let share = rng.random_range(0.1..=1.0);
        let faults = Vec::from_iter(
            (0..SERVERS)
                .filter_map(|server| if rng.random_bool(share) { Some((server, draw(rng))) } else { None }),
        );
        let of_site = hits_site.then(|| draw(rng));
        println!("site-{site} for {length:?}: {of_site:?}, and its shippers {faults:?}");
        faults.iter().try_for_each(|(server, fault)| self.hit(site, *server, *fault))?;
        let node = Node::Site(site);
        match of_site {
            Some(Fault::Stop) => self.cluster[node].terminate(),
            Some(Fault::Kill) => self.cluster[node].kill(),
            Some(Fault::Pause) => self.cluster[node].pause(),
            None => {}
        }
        sleep(length).await;
        match of_site {
            Some(Fault::Pause) => self.cluster[node].resume(),
            Some(_) => self.cluster.restart(node).await?,
            None => {}
        }
        faults.iter().try_for_each(|(server, fault)| self.mend(site, *server, *fault))?;
        self.until_caught_up().await
    }

    /// A rule's count at a site.
    async fn count(&self, site: usize, rule: &str) -> Option<u64> {
        let url = format!("{}/v1/sums", self.cluster.url(Node::Site(site)));
        let sums = self.cluster.http().get(url).send().await.ok()?.text().await.ok()?;
        let line = sums.lines().find(|line| line.contains(&format!("rule=\"{rule}\"")))?;
        line.rsplit(' ').next()?.parse().ok()
    }
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_steady_traffic_no_fault_of_a_shipper_or_a_site_opens_or_ends_a_page_or_changes_a_sum()
-> Result<()> {
    let (mut fleet, mut rng) = (Fleet::start().await?, StdRng::seed_from_u64(setting("SEED", 1)));
    let before = fleet.all_incidents().await?;
    for round in 0..setting("FAULTS", 3) {
        fleet.suffer(&mut rng, round % 2 == 0).await?;
        // Each source is up to a second behind, and a batch of its backlog leaves up to 2 s late.
        let expected = SERVERS as u64 * (STEADY[0] + STEADY[1]) * 10 * WINDOW.as_secs();
        for site in 0..SITES {
            let is_steady =
                async || fleet.count(site, "open").await.filter(|it| it.abs_diff(expected) <= expected / 6);
            wait_until("the window has neither a surge nor a dip", WINDOW / 3, is_steady).await?;
        }
        assert_eq!(fleet.all_incidents().await?, before, "after round {round}");
    }
    // A backlog that is dated wrongly pages as it leaves the window.
    sleep(WINDOW).await;
    assert_eq!(fleet.all_incidents().await?, before);

    fleet.serve([0; 2]);
    for site in 0..SITES {
        let served = || SERVERS as u64 * fleet.traffic.lock().unwrap().served.iter().sum::<u64>();
        let is_exact = async || fleet.count(site, "all").await.filter(|it| *it == served());
        let is_exact = wait_until("every request has counted once", WINDOW, is_exact).await;
        ensure!(is_exact.is_ok(), "site-{site} counts {:?} of {}", fleet.count(site, "all").await, served());
    }
    Ok(())
}

/// Every shipper is away while the traffic is so, and then sends its backlog.
async fn pages_for(each_step: [u64; 2], rule: &str) -> Result<()> {
    let mut fleet = Fleet::start().await?;
    let count = |all: [Vec<String>; 2]| all.concat().iter().filter(|it| *it == rule).count();
    let before = count(fleet.all_incidents().await?);
    let faults = [Fault::Stop, Fault::Kill, Fault::Pause].into_iter().cycle();
    let all = Vec::from_iter(
        (0..SITES).flat_map(|site| (0..SERVERS).map(move |server| (site, server))).zip(faults),
    );
    all.iter().try_for_each(|((site, server), fault)| fleet.hit(*site, *server, *fault))?;
    fleet.serve(each_step);
    sleep(WINDOW * 2 / 3).await;
    fleet.serve(STEADY);
    all.iter().try_for_each(|((site, server), fault)| fleet.mend(*site, *server, *fault))?;
    let has_paged = async || (count(fleet.all_incidents().await.ok()?) > before).then_some(());
    wait_until(&format!("{rule} has paged"), WINDOW, has_paged).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_true_surge_inside_a_backlog_pages() -> Result<()> {
    pages_for([18, 2], "surge").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_true_fall_inside_a_backlog_pages() -> Result<()> {
    pages_for([0, 0], "fall").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_true_failure_inside_a_backlog_pages() -> Result<()> {
    pages_for([5, 5], "failure").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shipper_with_no_name_that_backs_off_for_45_s_after_its_sites_restart_pages_no_low_total()
-> Result<()> {
    let config = "window = '4s'\nlease = '2s'\nrule = [{ name = 'r', value = 'rate()', below = 50 }]";
    let mut cluster = Cluster::start(Spec::new(BINARY, config, 1)).await?;
    // It goes on while the incidents are asked for, or a slow answer would let the total truly fall.
    let ship = async |cluster: &Cluster, length: Duration| {
        let (mut steps, url) = (tokio::time::interval(STEP), cluster.url(Node::Site(0)));
        let post = || cluster.http().post(format!("{url}/v1/records")).body("{}\n".repeat(10)).send();
        let keep_shipping = async {
            loop {
                steps.tick().await;
                post().await?.error_for_status()?;
            }
        };
        let count_incidents = async {
            sleep(length).await;
            until(cluster, "/v1/incidents?state=open", "/total", 0).await?;
            anyhow::Ok(until(cluster, "/v1/incidents", "/next", Value::Null).await?["total"].clone())
        };
        tokio::select! { failed = keep_shipping => failed, total = count_incidents => total }
    };
    let before = ship(&cluster, Duration::from_secs(6)).await?;
    cluster.restart(Node::Site(0)).await?;
    sleep(Duration::from_secs(45)).await;
    until(&cluster, "/v1/rules/r", "/status", "FIRING").await?;
    assert_eq!(ship(&cluster, Duration::from_secs(5)).await?, before);
    Ok(())
}

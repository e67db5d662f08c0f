//! nginx → `safezone tail` → a site → three coordinators → Alertmanager → a receiver, on deploy/'s own files.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use axum::extract::DefaultBodyLimit;
use axum::http::Uri;
use axum::{Json, Router};
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::Value;
use tokio::net::TcpListener;

use crate::harness::{BINARY, RULE};

pub const PATIENCE: Duration = Duration::from_secs(30);

/// Each request's path and body.
pub type Received = Arc<Mutex<Vec<(String, Value)>>>;

pub struct Chain {
    pub cluster: Cluster,
    /// Alertmanager's list of alerts.
    pub alerts_url: String,
    received: Received,
    collapsed: Arc<AtomicBool>,
}

impl Chain {
    /// Starts it all, with `damping` in place of the example rule's.
    pub async fn start(damping: &str) -> Result<Self> {
        let config = include_str!("../../../../../deploy/safezone.toml").replace("\"10m\"", "\"3s\"");
        let config = config.replace("keep_firing_for = \"5m\"", damping);
        let round_trips = vec![Duration::ZERO];
        let mut cluster =
            Cluster::lay_out(Spec { coordinators: 3, round_trips, ..Spec::new(BINARY, config, 1) })?;
        let (receiver, received) = start_receiver().await?;
        let alertmanager = start_alertmanager(&mut cluster, &receiver)?;
        for node in (0..3).map(Node::Coordinator) {
            cluster[node].entry.flag("--alertmanager", &alertmanager);
            cluster[node].entry.flag("--webhook", format!("{receiver}/webhook"));
        }
        cluster.launch().await?;
        let nginx = start_nginx(&mut cluster)?;
        let mut tail = Command::new(BINARY);
        tail.args(["tail", "safezone.log", "--state", "tail.json", "--url", cluster.url(Node::Site(0))]);
        spawn(&cluster, "tail", &mut tail)?;
        let collapsed = Arc::<AtomicBool>::default();
        tokio::spawn(browse(cluster.http().clone(), nginx, collapsed.clone()));
        Ok(Self { cluster, alerts_url: format!("{alertmanager}/api/v2/alerts"), received, collapsed })
    }

    /// Sends all traffic to one origin, or spreads it.
    pub fn collapse(&self, collapsed: bool) {
        self.collapsed.store(collapsed, Ordering::Relaxed);
    }

    /// Does the same, and waits until a coordinator says so.
    pub async fn turn(&self, firing: bool, witness: Node) -> Result<()> {
        self.collapse(firing);
        let expected = if firing { "FIRING" } else { "SAFE" };
        wait_until(&format!("the status is {expected}"), PATIENCE, async || {
            (self.cluster.get(witness, &format!("/v1/rules/{RULE}")).await?["status"] == expected)
                .then_some(())
        })
        .await
    }

    /// The alert of this name, if Alertmanager has it firing.
    pub async fn alert(&self, alertname: &str) -> Result<Option<Value>> {
        let alerts: Vec<Value> = self.cluster.http().get(&self.alerts_url).send().await?.json().await?;
        Ok(alerts.into_iter().find(|alert| alert["labels"]["alertname"] == alertname))
    }

    /// The bodies that the receiver has had at a path.
    pub fn received(&self, path: &str) -> Vec<Value> {
        let received = self.received.lock().unwrap();
        received.iter().filter(|(at, _)| at == path).map(|(_, body)| body.clone()).collect()
    }
}

pub async fn start_receiver() -> Result<(String, Received)> {
    start_receiver_that(|_| {}).await
}

/// The same, but it `reacts` to all that it has had before it answers each request.
pub async fn start_receiver_that(
    reacts: impl Fn(&[(String, Value)]) + Clone + Send + Sync + 'static,
) -> Result<(String, Received)> {
    let (listener, received) = (TcpListener::bind("127.0.0.1:0").await?, Received::default());
    let (url, log) = (format!("http://{}", listener.local_addr()?), received.clone());
    let take = async move |uri: Uri, Json(body): Json<Value>| {
        let mut log = log.lock().unwrap();
        log.push((uri.path().into(), body));
        reacts(&log);
    };
    tokio::spawn(
        axum::serve(listener, Router::new().fallback(take).layer(DefaultBodyLimit::disable())).into_future(),
    );
    Ok((url, received))
}

pub fn start_alertmanager(cluster: &mut Cluster, receiver: &str) -> Result<String> {
    let config = include_str!("../../../../../deploy/alertmanager/alertmanager.yml");
    fs::write(cluster.dir().join("alertmanager.yml"), config.replace("http://pager.example.com", receiver))?;
    let address = cluster.free_address()?;
    let mut alertmanager = Command::new("prometheus-alertmanager");
    alertmanager.args([
        "--config.file=alertmanager.yml",
        "--storage.path=alerts",
        "--cluster.listen-address=",
    ]);
    spawn(cluster, "alertmanager", alertmanager.arg(format!("--web.listen-address={address}")))?;
    Ok(format!("http://{address}"))
}

fn start_nginx(cluster: &mut Cluster) -> Result<SocketAddr> {
    let logging = include_str!("../../../../../deploy/nginx/safezone.conf").replace("/var/log/nginx/", "");
    let scratch =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path {kind};"));
    let address = cluster.free_address()?;
    let http = format!("{}\n{logging}\nserver {{ listen {address}; return 200 hello; }}", scratch.concat());
    let config = format!("daemon off; master_process off; pid nginx.pid; events {{}} http {{ {http} }}");
    fs::write(cluster.dir().join("nginx.conf"), config)?;
    spawn(
        cluster,
        "nginx",
        Command::new("nginx").args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(cluster.dir()),
    )?;
    Ok(address)
}

pub fn spawn(cluster: &Cluster, name: &str, command: &mut Command) -> Result<()> {
    let log = File::create(cluster.dir().join(format!("{name}.log")))?;
    cluster.group().spawn(command.current_dir(cluster.dir()).stdout(log.try_clone()?).stderr(log)).map(drop)
}

async fn browse(http: reqwest::Client, nginx: SocketAddr, collapsed: Arc<AtomicBool>) {
    let mut pace = tokio::time::interval(Duration::from_millis(10));
    for origin in ["east", "west", "images"].into_iter().cycle() {
        let origin = if collapsed.load(Ordering::Relaxed) { "east" } else { origin };
        let _ =
            http.get(format!("http://{nginx}")).header("Host", format!("{origin}.example.com")).send().await;
        pace.tick().await;
    }
}

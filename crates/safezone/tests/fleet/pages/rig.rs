//! A fleet of one site, and Alertmanagers on the example routes that a test starts and stops.

use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::chain::{PATIENCE, Received, start_receiver};
use super::long_stop::{CONFIG, add};
use crate::harness::BINARY;

pub struct Rig {
    pub cluster: Cluster,
    pub addresses: Vec<SocketAddr>,
    /// Where the replicas talk to each other.
    gossip: Vec<SocketAddr>,
    pub received: Received,
}

/// Passes connections on to an address, and drops them while the line `is_cut`.
async fn line_to(address: SocketAddr, is_cut: watch::Receiver<bool>) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let entrance = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut is_cut = is_cut.clone();
            let pass_on = async move {
                tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(address).await?).await
            };
            tokio::spawn(async move {
                tokio::select! { biased; Ok(_) = is_cut.wait_for(|it| *it) => {}, _ = pass_on => {} }
            });
        }
    });
    Ok(entrance)
}

impl Rig {
    /// A fleet with so many replicas of Alertmanager, which are not running yet.
    pub async fn start(replicas: usize) -> Result<Self> {
        Self::start_with_line(replicas, None).await
    }

    /// The same, where a test can cut the leader off from the first replica.
    pub async fn start_with_line(replicas: usize, mut is_cut: Option<watch::Receiver<bool>>) -> Result<Self> {
        let mut rig = Self::lay_out(Cluster::lay_out(Spec::new(BINARY, CONFIG, 1))?, replicas).await?;
        for mut address in rig.addresses.clone() {
            if let Some(is_cut) = is_cut.take() {
                address = line_to(address, is_cut).await?;
            }
            rig.cluster[Node::Coordinator(0)].entry.flag("--alertmanager", format!("http://{address}"));
        }
        rig.cluster.launch().await?;
        Ok(rig)
    }

    /// Addresses and routes for so many replicas, of which the cluster has yet to be told.
    pub async fn lay_out(mut cluster: Cluster, replicas: usize) -> Result<Self> {
        let mut addresses = || (0..replicas).map(|_| cluster.free_address()).collect::<Result<Vec<_>>>();
        let (addresses, gossip, (receiver, received)) = (addresses()?, addresses()?, start_receiver().await?);
        let rig = Self { cluster, addresses, gossip, received };
        (0..replicas).try_for_each(|nth| rig.route(nth, &receiver))?;
        Ok(rig)
    }

    /// Has a replica notify this `receiver` from its next start.
    fn route(&self, nth: usize, receiver: &str) -> Result<()> {
        let routes = include_str!("../../../../../deploy/alertmanager/alertmanager.yml");
        let file = self.cluster.dir().join(format!("alertmanager-{nth}.yml"));
        Ok(std::fs::write(file, routes.replace("http://pager.example.com", receiver))?)
    }

    /// Several form a cluster, with Alertmanager's default timings.
    pub fn start_alertmanager(&self, nth: usize) -> Result<Child> {
        let mut command = Command::new("prometheus-alertmanager");
        command
            .arg(format!("--config.file=alertmanager-{nth}.yml"))
            .arg(format!("--storage.path=alerts-{nth}"));
        command.arg(format!("--web.listen-address={}", self.addresses[nth]));
        if self.gossip.len() == 1 {
            command.arg("--cluster.listen-address=");
        } else {
            let own = self.gossip[nth];
            command.args(["listen", "advertise"].map(|what| format!("--cluster.{what}-address={own}")));
            command
                .args(self.gossip.iter().filter(|it| **it != own).map(|it| format!("--cluster.peer={it}")));
        }
        self.cluster.group().spawn(command.current_dir(self.cluster.dir()).stderr(Stdio::null()))
    }

    /// What a replica's API gives at a path.
    pub async fn ask(&self, nth: usize, path: &str) -> Option<Value> {
        let url = format!("http://{}/api/v2/{path}", self.addresses[nth]);
        self.cluster.http().get(url).send().await.ok()?.json().await.ok()
    }

    pub async fn turn(&self, x: i32, status: &str) -> Result<()> {
        add(&self.cluster, x).await?;
        let has_it = async || {
            (self.cluster.get(Node::Coordinator(0), "/v1/rules/high").await?["status"] == status)
                .then_some(())
        };
        wait_until(status, PATIENCE, has_it).await
    }

    /// Waits for so many notifications of on-call, and gives their statuses.
    pub async fn told(&self, count: usize) -> Result<Vec<Value>> {
        // A later replica may wait twice for its peer before it notifies.
        let patience = if self.gossip.len() == 1 { PATIENCE } else { 3 * PATIENCE };
        wait_until("on-call is told", patience, async || {
            let received = self.received.lock().unwrap();
            let told = received
                .iter()
                .filter(|(path, _)| path == "/on-call")
                .map(|(_, body)| body["status"].clone());
            Some(Vec::from_iter(told)).filter(|told| told.len() >= count)
        })
        .await
    }
}

//! A secured fleet of three coordinators and three sites, each of which has a shipper and can be made a pair.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use safezone_net::{Client, ClientArgs};
use serde_json::Value;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::record;
use crate::harness::{BINARY, any_coordinator, on_etcd};
use crate::pages::chain::{Received, start_receiver};
use crate::security::Secured;

pub const SITES: usize = 3;
pub const PATIENCE: Duration = Duration::from_secs(90);

/// How a site's shipper is set up.
#[derive(Clone)]
pub struct Shipper {
    /// One for each member.
    clients: [ClientArgs; 2],
    pub source: String,
}

pub struct Fleet {
    pub secured: Secured,
    pub shippers: Vec<watch::Sender<Shipper>>,
    /// For each site and member, the file that makes it one, and what that is to hold.
    pub pair_files: Vec<[(PathBuf, String); 2]>,
    /// How often the store has been restored from a snapshot.
    pub restores: usize,
    received: Received,
    _tasks: JoinSet<()>,
}

pub fn members(site: usize) -> [Node; 2] {
    [Node::Site(site), Node::Partner(site)]
}

/// Moves a member's flags off its command line, where only its credentials follow them.
fn use_pair_file(cluster: &mut Cluster, member: Node) -> (PathBuf, String) {
    let entry = &mut cluster[member].entry;
    let [first, end] =
        ["--member", "--credentials"].map(|flag| entry.argv.iter().position(|it| it == flag).unwrap());
    let (file, flags) =
        (entry.data.with_extension("flags"), Vec::from_iter(entry.argv.drain(first..end)).join(" "));
    entry.flag("--pair-file", file.display());
    (file, flags)
}

impl Shipper {
    /// Gives the records to either member, and says that there are no others.
    async fn send(&self, key: Option<&str>, records: &str) -> Option<()> {
        for client in self.clients.iter().filter_map(|it| it.client().ok()) {
            let query = format!("?source={}&every_ms=1000", self.source);
            let post = client.post(&format!("/v1/records{query}")).body(records.to_owned());
            let post = key.into_iter().fold(post, |post, key| post.header("idempotency-key", key));
            let is_taken = async |request: reqwest::RequestBuilder| {
                client.send(request.timeout(Duration::from_secs(2))).await.is_ok()
            };
            if is_taken(post).await && is_taken(client.put(&format!("/v1/sources{query}"))).await {
                return Some(());
            }
        }
        None
    }
}

impl Fleet {
    /// The last site is a pair from the start.
    pub async fn start(config: &str) -> Result<Self> {
        let (receiver, received) = start_receiver().await?;
        let spec = on_etcd(Spec { pairs: true, ..Spec::new(BINARY, config, SITES) });
        let mut secured = tokio::task::block_in_place(|| Secured::lay_out_as(spec, &[]))?;
        for node in secured.cluster.nodes(Role::Coordinator) {
            secured.cluster[node].entry.flag("--webhook", &receiver);
        }
        let (mut shippers, mut pair_files, mut tasks) = (Vec::new(), Vec::new(), JoinSet::new());
        for site in 0..SITES {
            pair_files.push(members(site).map(|member| use_pair_file(&mut secured.cluster, member)));
            let token = format!("nodes/site-{site}/ingest.token");
            let clients = members(site).map(|member| secured.client(secured.cluster.url(member), &token));
            let (shipper, settings) = watch::channel(Shipper { clients, source: "web-0".into() });
            shippers.push(shipper);
            tasks.spawn(async move {
                loop {
                    let shipper = settings.borrow().clone();
                    shipper.send(None, &record("steady", [0, 0], "steady")).await;
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            });
        }
        let mut fleet = Self { secured, shippers, pair_files, restores: 0, received, _tasks: tasks };
        fleet.pair_files[SITES - 1].iter().try_for_each(|(file, flags)| fs::write(file, flags))?;
        for role in [Role::Etcd, Role::Site, Role::Coordinator] {
            for node in fleet.cluster().nodes(role).into_iter().filter(|it| !matches!(it, Node::Partner(_))) {
                fleet.cluster().spawn(node)?;
            }
        }
        fleet.cluster().spawn(Node::Partner(SITES - 1))?;
        fleet.until_whole().await.map(|()| fleet)
    }

    pub fn cluster(&mut self) -> &mut Cluster {
        &mut self.secured.cluster
    }

    pub fn name(&self, site: usize) -> String {
        self.secured.cluster[Node::Site(site)].entry.name.clone()
    }

    pub fn running(&self, site: usize) -> Vec<Node> {
        members(site).into_iter().filter(|node| self.secured.cluster[*node].is_running()).collect()
    }

    /// Gives a site's members and its shipper the credentials of a new name.
    pub fn set_name(&mut self, site: usize, name: &str) {
        let (old, dir) = (self.name(site), self.secured.pki.join("nodes").join(name));
        for member in members(site) {
            let entry = &mut self.cluster()[member].entry;
            for argument in &mut entry.argv {
                if *argument == old {
                    *argument = name.into();
                } else if argument.ends_with(&format!("/nodes/{old}")) {
                    *argument = dir.display().to_string();
                }
            }
            entry.name = name.into();
        }
        let use_token = |client: &mut ClientArgs| client.token_file = Some(dir.join("ingest.token"));
        self.shippers[site].send_modify(|shipper| shipper.clients.iter_mut().for_each(use_token));
    }

    pub async fn send(&self, site: usize, key: &str, records: &str) -> Result<()> {
        let shipper = self.shippers[site].borrow().clone();
        wait_until("the records are taken", PATIENCE, async || shipper.send(Some(key), records).await).await
    }

    /// Runs a command as the admin until it succeeds, and gives what it printed.
    pub async fn command(&self, arguments: &[&str]) -> Result<String> {
        let Secured { cluster, pki } = &self.secured;
        let said = std::sync::Mutex::new(String::new());
        let run = async || {
            let mut command = Command::new(BINARY);
            command.args(arguments).current_dir(cluster.dir()).env("SAFEZONE_URL", any_coordinator(cluster));
            command
                .env("SAFEZONE_CA", pki.join("ca.pem"))
                .env("SAFEZONE_TOKEN_FILE", pki.join("admin.token"));
            let output = tokio::task::spawn_blocking(move || command.output()).await.ok()?.ok()?;
            *said.lock().unwrap() = String::from_utf8_lossy(&output.stderr).into();
            output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into())
        };
        wait_until(&format!("{arguments:?} succeeds"), PATIENCE, run)
            .await
            .with_context(|| said.lock().unwrap().clone())
    }

    pub async fn apply_rules(&self, config: &str) -> Result<()> {
        fs::write(self.secured.cluster.dir().join("edit.toml"), config)?;
        self.command(&["rules", "apply", "edit.toml"]).await.map(drop)
    }

    pub async fn apply_table(&self, rows: &str) -> Result<()> {
        fs::write(self.secured.cluster.dir().join("t.csv"), rows)?;
        self.command(&["tables", "apply", "t", "t.csv"]).await.map(drop)
    }

    fn reader(&self, node: Node) -> Result<Client> {
        self.secured.client(self.secured.cluster.url(node), "read.token").client()
    }

    pub async fn until(&self, path: &str, is_wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        let client = self.reader(Node::Coordinator(0))?;
        match wait_until(path, PATIENCE, async || client.get_json(path).await.ok().filter(&is_wanted)).await {
            Err(error) => Err(error.context(format!(
                "it is {:?}",
                client.get_json::<Value>(path).await.map(|it| it.to_string())
            ))),
            found => found,
        }
    }

    /// Waits until every node that runs is ready, and every site is present with just those members.
    pub async fn until_whole(&self) -> Result<()> {
        for node in (0..SITES)
            .flat_map(|site| self.running(site))
            .chain(self.secured.cluster.nodes(Role::Coordinator))
        {
            let client = self.reader(node)?;
            wait_until(&format!("{node:?} is ready"), PATIENCE, async || {
                client.send(client.get("/readyz")).await.ok()
            })
            .await?;
        }
        for site in 0..SITES {
            let is_whole = |it: &Value| {
                let in_sync =
                    it["members"].as_array().map(|all| all.iter().filter(|it| it["in_sync"] == true).count());
                it["present"] == true
                    && it["silent_ms"].is_u64()
                    && in_sync.unwrap_or(1) == self.running(site).len()
            };
            self.until(&format!("/v1/sites/{}", self.name(site)), is_whole).await?;
        }
        Ok(())
    }

    /// All that the webhook has been sent.
    pub fn received(&self) -> Vec<Value> {
        self.received.lock().unwrap().iter().map(|(_, body)| body.clone()).collect()
    }

    /// What the pages said, and the coordinators last.
    pub fn last_words(&self) -> String {
        let page = |it: &Value| format!("{} {}\n", it["state"], it["alert"]["evidence"]["summary"]);
        let cluster = &self.secured.cluster;
        let logs = cluster.nodes(Role::Coordinator).into_iter().map(|node| cluster[node].log_tail());
        self.received().iter().map(page).chain(logs).collect()
    }
}

//! A fleet of real processes on this machine, and the means to inject faults into it.
//!
//! ```no_run
//! # async fn example(config: &str) -> anyhow::Result<()> {
//! use safezone_local::cluster::{Cluster, Node, Spec};
//!
//! let mut cluster = Cluster::start(Spec::new("target/release/safezone", config, 4)).await?;
//! cluster[Node::Site(2)].kill();
//! cluster.restart(Node::Site(2)).await?;
//! # Ok(()) }
//! ```

pub mod launch;
mod layout;
mod network;
mod ports;
mod process;
mod ready;
mod spec;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use self::launch::Launcher;
use self::layout::Layout;
pub use self::network::{Network, Party};
pub use self::ports::Ports;
pub use self::process::{Entry, Group, Process, Role};
pub use self::ready::{http_client, wait_until};
pub use self::spec::Spec;

const MANIFEST: &str = "cluster.json";
const STOP_PATIENCE: Duration = Duration::from_secs(3);

/// One process of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Node {
    /// `etcd-N`.
    Etcd(usize),
    /// `coordinator-N`.
    Coordinator(usize),
    /// The member `b` of `site-N`, if that is a pair.
    Partner(usize),
    /// `site-N`.
    Site(usize),
}

/// The contents of `cluster.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// Every node.
    pub processes: Vec<Entry>,
}

/// Running nodes, indexed by [`Node`]. Dropping it kills them.
pub struct Cluster {
    // Fields drop in order: the processes must be gone before their ports and directory are.
    processes: BTreeMap<Node, Process>,
    group: Group,
    layout: Layout,
    spec: Spec,
    http: reqwest::Client,
    _claim: File,
    _scratch: Option<TempDir>,
}

impl Cluster {
    /// Starts every node, and waits until the cluster is [ready](Self::ready).
    pub async fn start(spec: Spec) -> anyhow::Result<Self> {
        let mut cluster = Self::lay_out(spec)?;
        cluster.launch().await?;
        Ok(cluster)
    }

    /// Chooses addresses and command lines, which may be changed before [`Self::launch`].
    pub fn lay_out(spec: Spec) -> anyhow::Result<Self> {
        // With one secret in the file that all nodes start on, no site has to begin a distinct count twice.
        let rules = safezone_rules::RuleSet::parse(&spec.config)?
            .with_secret(safezone_rules::distinct::Secret(rand::random()));
        let (dir, scratch) = directory(spec.dir.as_deref())?;
        let claim = File::open(&dir)?;
        ensure!(claim.try_lock().is_ok(), "another cluster is running in {}", dir.display());
        let _ = fs::remove_file(dir.join(MANIFEST));
        let config = dir.join("safezone.toml");
        let apart_ms = spec.coordinator_round_trip.as_millis().try_into()?;
        fs::write(&config, safezone_rules::with_coordinators_apart(rules.source(), apart_ms))
            .with_context(|| format!("cannot write {}", config.display()))?;
        let launcher = Launcher { binary: std::path::absolute(&spec.binary)?, config, dir };
        let mut cluster = Self {
            processes: BTreeMap::new(),
            group: Group::new()?,
            layout: Layout::new(launcher, &spec)?,
            spec,
            http: http_client()?,
            _claim: claim,
            _scratch: scratch,
        };
        cluster.lay_out_nodes()?;
        Ok(cluster)
    }

    fn lay_out_nodes(&mut self) -> anyhow::Result<()> {
        let (etcd, members): (Vec<_>, Vec<_>) = self.layout.etcd()?.into_iter().unzip();
        for (index, entry) in members.into_iter().enumerate() {
            self.insert(Node::Etcd(index), entry);
        }
        for (index, mut entry) in self.layout.coordinators(self.spec.sites, &etcd)?.into_iter().enumerate() {
            entry.argv.extend_from_slice(&self.spec.coordinator_flags);
            self.insert(Node::Coordinator(index), entry);
        }
        (0..self.spec.sites).try_for_each(|index| match self.spec.pairs {
            true => self.add_pair(index),
            false => self.add_site(&launch::site_name(index)).map(drop),
        })
    }

    fn add_pair(&mut self, index: usize) -> anyhow::Result<()> {
        let round_trip = self.spec.round_trips.get(self.spec.region_of(index)).copied().unwrap_or_default();
        for (node, mut entry) in self.layout.pair(index, round_trip)? {
            entry.argv.extend_from_slice(&self.spec.site_flags);
            self.insert(node, entry);
        }
        Ok(())
    }

    fn insert(&mut self, node: Node, entry: Entry) {
        let log = entry.data.with_extension("log");
        self.processes.insert(node, Process::new(entry, log));
    }

    /// Lays out one more site, with a disk of its own even if its name is taken. [`Self::restart`] starts it.
    pub fn add_site(&mut self, name: &str) -> anyhow::Result<Node> {
        let index = self.processes.range(Node::Site(0)..).count();
        let mut entry = self.layout.site(self.spec.region_of(index), &launch::site_name(index))?;
        for argument in entry.argv.iter_mut().filter(|argument| **argument == entry.name) {
            *argument = name.into();
        }
        entry.name = name.into();
        entry.argv.extend_from_slice(&self.spec.site_flags);
        self.insert(Node::Site(index), entry);
        Ok(Node::Site(index))
    }

    /// Starts every node, and waits until the cluster is [ready](Self::ready).
    pub async fn launch(&mut self) -> anyhow::Result<()> {
        // Coordinators come last, so that they find the whole fleet and do not begin by missing it.
        for role in [Role::Etcd, Role::Site, Role::Coordinator] {
            let nodes = self.nodes(role);
            nodes.iter().try_for_each(|&node| self.spawn(node))?;
            for node in nodes {
                self.answering(node).await?;
            }
        }
        self.ready().await?;
        for index in (0..self.spec.sites).filter(|_| self.spec.pairs) {
            self.in_sync(index).await?;
        }
        Ok(())
    }

    /// Kills the node if it runs, and starts it with the same addresses and data.
    pub fn spawn(&mut self, node: Node) -> anyhow::Result<()> {
        self.processes.get_mut(&node).with_context(|| format!("there is no {node:?}"))?.start(&self.group)
    }

    /// The same as [`Self::spawn`], and waits until the node answers.
    pub async fn restart(&mut self, node: Node) -> anyhow::Result<()> {
        self.spawn(node)?;
        self.answering(node).await
    }

    /// Kills the node and empties its disk.
    pub fn wipe(&mut self, node: Node) -> anyhow::Result<()> {
        self[node].kill();
        let data = &self[node].entry.data;
        fs::remove_dir_all(data).with_context(|| format!("cannot remove {}", data.display()))
    }

    /// Asks every node to stop, and kills those that take too long.
    pub async fn stop(mut self) {
        let _ = fs::remove_file(self.dir().join(MANIFEST));
        self.processes.values().for_each(Process::terminate);
        let _ = wait_until("the nodes stop", STOP_PATIENCE, async || {
            self.reap();
            self.processes.values().all(|process| !process.is_running()).then_some(())
        })
        .await;
    }

    /// The nodes that have ended by themselves, or by another's hand, since the last call.
    pub fn reap(&mut self) -> Vec<(Node, std::process::ExitStatus)> {
        self.processes.iter_mut().filter_map(|(&node, process)| Some((node, process.reap()?))).collect()
    }

    /// Writes `cluster.json`, all at once, and gives its path.
    pub fn write_manifest(&self) -> anyhow::Result<PathBuf> {
        let mut nodes = Vec::from_iter(self.processes.keys().copied());
        nodes.sort_by_key(
            |node| if let Node::Partner(index) = *node { (Node::Site(index), 1) } else { (*node, 0) },
        );
        let processes = nodes.into_iter().map(|node| self[node].entry.clone()).collect();
        let (path, partial) = (self.dir().join(MANIFEST), self.dir().join(".cluster.json"));
        fs::write(&partial, serde_json::to_vec_pretty(&Manifest { processes })?)
            .and_then(|()| fs::rename(&partial, &path))
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    /// The nodes with a role, in order.
    pub fn nodes(&self, role: Role) -> Vec<Node> {
        self.processes
            .iter()
            .filter(|(_, process)| process.entry.role == role)
            .map(|(&node, _)| node)
            .collect()
    }

    /// Where a node serves HTTP, without a final slash.
    pub fn url(&self, node: Node) -> &str {
        &self[node].entry.url
    }

    /// The URLs of the nodes with a role, in order.
    pub fn urls(&self, role: Role) -> Vec<String> {
        self.nodes(role).into_iter().map(|node| self.url(node).into()).collect()
    }

    /// The sites of a region.
    pub fn sites_in(&self, region: usize) -> impl Iterator<Item = usize> {
        (0..self.nodes(Role::Site).len()).filter(move |&site| self.spec.region_of(site) == region)
    }

    /// The process that was last started for each node.
    pub fn pids(&self) -> Vec<(Node, u32)> {
        self.processes.iter().map(|(&node, process)| (node, process.entry.pid)).collect()
    }

    /// Where each coordinator takes links.
    pub fn links(&self) -> &[SocketAddr] {
        &self.layout.links
    }

    /// The ports that sites dial: the coordinators' own, or those of their wires.
    pub fn dialled_ports(&self) -> Vec<u16> {
        self.layout.dialled.iter().flatten().map(SocketAddr::port).collect()
    }

    /// The directory with the nodes' data and logs.
    pub fn dir(&self) -> &Path {
        &self.layout.launcher.dir
    }

    /// A client for the nodes' HTTP.
    pub fn http(&self) -> &reqwest::Client {
        &self.http
    }

    /// Starts other programs so that they cannot be left behind.
    pub fn group(&self) -> &Group {
        &self.group
    }

    /// An address for such a program.
    pub fn free_address(&mut self) -> anyhow::Result<SocketAddr> {
        self.layout.free_address()
    }

    /// The wires between the nodes.
    ///
    /// # Panics
    /// If the cluster was started without `round_trips`.
    pub fn network(&self) -> &Network {
        self.layout.network.as_ref().expect("only a cluster with round trips has wires")
    }
}

impl Index<Node> for Cluster {
    type Output = Process;

    fn index(&self, node: Node) -> &Process {
        &self.processes[&node]
    }
}

impl IndexMut<Node> for Cluster {
    fn index_mut(&mut self, node: Node) -> &mut Process {
        self.processes.get_mut(&node).expect("the node belongs to this cluster")
    }
}

impl Drop for Cluster {
    /// A failed test shows what the coordinators and the first sites last said.
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (_, process) in self.processes.range(Node::Coordinator(0)..Node::Site(2)) {
                eprintln!("--- {}\n{}", process.entry.name, process.log_tail());
            }
        }
    }
}

fn directory(wanted: Option<&Path>) -> anyhow::Result<(PathBuf, Option<TempDir>)> {
    let Some(dir) = wanted else {
        let scratch = TempDir::with_prefix("safezone-").context("cannot make a temporary directory")?;
        return Ok((scratch.path().into(), Some(scratch)));
    };
    fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    Ok((std::path::absolute(dir)?, None))
}

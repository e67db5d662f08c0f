//! One pair under steady input, and an exact count of what it has acknowledged.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use reqwest::StatusCode;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use safezone_site::Answer;
use safezone_site::audit::{Question, Testimony};
use serde_json::Value;
use tokio::task::JoinSet;

use crate::harness::BINARY;

pub const PATIENCE: Duration = Duration::from_secs(30);
pub const COORDINATOR: Node = Node::Coordinator(0);
pub const MEMBERS: [Node; 2] = [Node::Site(0), Node::Partner(0)];

/// Each record's `x` is its batch's number, so a batch that is lost or counted twice shows in the sum.
pub const CONFIG: &str = "[fields]\nx = { type = 'number' }\nbad = { type = 'number', default = 0 }\n\
    [[rule]]\nname = 'total'\nvalue = 'mean(x)'\nabove = 1e15\n\
    [[rule]]\nname = 'bad'\nvalue = 'sum(bad)'\nabove = 0.5\n";

const SHIPPERS: u64 = 4;
pub const RECORDS: u64 = 50;

pub struct Rig {
    pub cluster: Cluster,
    /// Each acknowledged batch's number and answer.
    acks: Arc<Mutex<Vec<(u64, Answer)>>>,
    shippers: JoinSet<()>,
    stop: Arc<AtomicBool>,
    /// The last change before the shippers began.
    pub epoch: u64,
}

/// One pair and one coordinator, with wires that can be cut.
pub fn spec() -> Spec {
    Spec { pairs: true, round_trips: vec![Duration::from_millis(2)], ..Spec::new(BINARY, CONFIG, 1) }
}

impl Rig {
    pub async fn start(spec: Spec) -> Self {
        Self::on(Cluster::start(spec).await.unwrap()).await
    }

    /// Starts shippers that send each batch to one member after the other until it is acknowledged.
    pub async fn on(cluster: Cluster) -> Self {
        let (acks, stop, shippers) = Default::default();
        let mut rig = Self { cluster, acks, shippers, stop, epoch: 0 };
        for shipper in 0..SHIPPERS {
            let (http, urls) =
                (rig.cluster.http().clone(), MEMBERS.map(|node| rig.cluster.url(node).to_owned()));
            let (acks, stop) = (rig.acks.clone(), rig.stop.clone());
            rig.shippers.spawn(async move {
                let mut urls = urls.iter().cycle().skip(usize::from(shipper % 2 == 1)).peekable();
                for number in (0..).map(|nth| nth * SHIPPERS + shipper).take_while(|_| !stop.load(Relaxed)) {
                    let body = format!("{{\"x\": {number}}}\n").repeat(usize::try_from(RECORDS).unwrap());
                    let answer = loop {
                        let request = http.post(format!("{}/v1/records", urls.peek().unwrap()));
                        let request =
                            request.header("idempotency-key", number).timeout(Duration::from_secs(1));
                        let answer = async {
                            request.body(body.clone()).send().await?.error_for_status()?.json().await
                        };
                        let answer = answer.await;
                        tokio::time::sleep(Duration::from_millis(10)).await;
                        match answer {
                            Ok(answer) => break answer,
                            Err(_) => urls.next(),
                        };
                    };
                    acks.lock().unwrap().push((number, answer));
                    // Both members are sent to, also once one has failed.
                    urls.next_if(|_| (number / SHIPPERS).is_multiple_of(20));
                }
            });
        }
        for rule in ["total", "bad"] {
            rig.epoch = rig.epoch.max(rig.status(rule, "SAFE").await["epoch"].as_u64().unwrap());
        }
        rig
    }

    /// Waits until some more batches have been acknowledged.
    pub async fn flows(&self) {
        let count = || self.acks.lock().unwrap().len() as u64;
        let enough = count() + 3 * SHIPPERS;
        wait_until("input flows", PATIENCE, async || (count() >= enough).then_some(())).await.unwrap();
    }

    /// Waits until both are in sync and input flows, and gives the active member and the standby.
    pub async fn whole(&self) -> [Node; 2] {
        self.cluster.in_sync(0).await.unwrap();
        self.flows().await;
        // Input may have flowed only because a standby whose disk stalled was dropped.
        self.cluster.in_sync(0).await.unwrap()
    }

    /// Waits until this member is alone in the set, and input flows.
    pub async fn down_to(&self, node: Node) {
        let is_alone = |site: &Value| {
            MEMBERS.iter().zip(0..).all(|(member, nth)| site["members"][nth]["in_sync"] == (*member == node))
        };
        self.until(&format!("{node:?} is alone"), "/v1/sites/site-0", is_alone).await;
        self.flows().await;
    }

    pub async fn status(&self, rule: &str, status: &str) -> Value {
        self.until(&format!("{rule} is {status}"), &format!("/v1/rules/{rule}"), |it| it["status"] == status)
            .await
    }

    pub async fn until(&self, what: &str, path: &str, is_it: impl Fn(&Value) -> bool) -> Value {
        let probe = async || {
            let leader = Node::Coordinator(self.cluster.leader().await.ok()?);
            self.cluster.get(leader, path).await.filter(&is_it)
        };
        wait_until(what, PATIENCE, probe).await.unwrap()
    }

    /// Fails if any status has been UNCERTAIN since the shippers began.
    pub async fn assert_never_uncertain(&self) {
        for rule in ["total", "bad"] {
            let history =
                self.until("it has a history", &format!("/v1/rules/{rule}/history"), |_| true).await;
            let changes = history.as_array().unwrap();
            let is_doubt =
                |it: &&Value| it["epoch"].as_u64().unwrap() > self.epoch && it["status"] == "UNCERTAIN";
            assert_eq!(changes.iter().find(is_doubt), None);
        }
    }

    /// Stops the shippers, and gives each acknowledged batch's number and answer.
    pub async fn finish(&mut self) -> Vec<(u64, Answer)> {
        self.stop.store(true, Relaxed);
        tokio::time::timeout(PATIENCE, std::mem::take(&mut self.shippers).join_all()).await.unwrap();
        self.acks.lock().unwrap().clone()
    }

    /// Stops the shippers, and checks that each of these members' own logs has exactly what was acknowledged.
    pub async fn assert_counted_once_at(&mut self, members: &[Node]) {
        let acks = self.finish().await;
        let places = BTreeSet::from_iter(acks.iter().map(|(_, answer)| answer.position));
        let logs = BTreeSet::from_iter(acks.iter().map(|(_, answer)| &answer.log));
        assert_eq!((places.len(), logs.len()), (acks.len(), 1), "each batch has its own place in one log");
        let total: u64 = acks.iter().map(|(number, _)| number).sum();
        let expected = [RECORDS * acks.len() as u64, RECORDS * total].map(|sum| sum.to_string());
        for member in members {
            let testimony = self.testimony(*member, acks.iter().map(|(_, it)| it.tick).max().unwrap()).await;
            assert_eq!((&testimony.sums[..], testimony.caveat), (&expected[..], None), "at {member:?}");
        }
    }

    async fn testimony(&self, member: Node, tick: u64) -> Testimony {
        let config = std::fs::read_to_string(self.cluster.dir().join("safezone.toml")).unwrap();
        let question = Question { config, rule: "total".into(), key: Vec::new(), tick };
        let ask = async || {
            let request = self.cluster.http().post(format!("{}/v1/audit", self.cluster.url(member)));
            request.json(&question).send().await.ok()?.error_for_status().ok()?.json().await.ok()
        };
        wait_until("that tick is sealed", PATIENCE, ask).await.unwrap()
    }

    /// Pauses a node if it runs, and waits until each of its threads has stopped.
    async fn freeze(&self, node: Node) {
        self.cluster[node].pause();
        let threads = format!("/proc/{}/task", self.cluster[node].entry.pid);
        let runs = |thread: DirEntry| {
            fs::read_to_string(thread.path().join("stat")).is_ok_and(|it| !it.contains(") T "))
        };
        let is_frozen =
            async || (!fs::read_dir(&threads).into_iter().flatten().flatten().any(runs)).then_some(());
        wait_until("it has stopped", PATIENCE, is_frozen).await.unwrap();
    }

    /// Kills both members while they are in sync, before either can go on alone. Gives the active one and the standby.
    pub async fn kill_both(&mut self) -> [Node; 2] {
        let members = self.whole().await;
        self.kill_coordinators();
        members.into_iter().for_each(|member| self.cluster[member].kill());
        self.cluster.restart(COORDINATOR).await.unwrap();
        members
    }

    /// Waits until a member is not ready, and refuses records with these words.
    pub async fn refuses(&self, member: Node, words: &str) {
        let (http, url) = (self.cluster.http(), self.cluster.url(member));
        let ask = async || {
            // A member that is ready might log the batch, and then withhold its answer.
            (!http.get(format!("{url}/readyz")).send().await.ok()?.status().is_success()).then_some(())?;
            let response = http.post(format!("{url}/v1/records")).body("{}").send().await.ok()?;
            assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
            response.text().await.ok()?.find(words)
        };
        wait_until(&format!("it refuses records with {words:?}"), PATIENCE, ask).await.unwrap();
    }

    /// Copies a node's data directory, as a backup would.
    pub async fn back_up(&self, node: Node) -> std::path::PathBuf {
        let (data, copy) =
            (&self.cluster[node].entry.data, self.cluster[node].entry.data.with_extension("backup"));
        self.freeze(node).await;
        assert!(std::process::Command::new("cp").arg("-a").args([data, &copy]).status().unwrap().success());
        self.cluster[node].resume();
        copy
    }

    /// Kills a node, and puts a backup in the place of its data directory.
    pub fn put_back(&mut self, node: Node, backup: &std::path::Path) {
        self.cluster.wipe(node).unwrap();
        fs::rename(backup, &self.cluster[node].entry.data).unwrap();
    }

    /// The same, but the state's file stays the very one that it was. So it passes for the node's own disk, as a snapshot does.
    pub fn roll_back(&mut self, node: Node, backup: &std::path::Path) {
        self.cluster[node].kill();
        let state = self.cluster[node].entry.data.join("state");
        fs::write(&state, fs::read(backup.join("state")).unwrap()).unwrap();
        fs::rename(state, backup.join("state")).unwrap();
        self.put_back(node, backup);
    }

    pub fn kill_coordinators(&mut self) {
        self.cluster.nodes(Role::Coordinator).into_iter().for_each(|node| self.cluster[node].kill());
    }
}

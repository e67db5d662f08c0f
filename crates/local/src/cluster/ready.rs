//! Asking a cluster how it is, and waiting until it is well.

use std::time::Duration;

use anyhow::{Context, bail};
use safezone_coordinator::json::Rules;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::{Cluster, Node, Role, launch};

const POLL: Duration = Duration::from_millis(20);
/// A paused node takes the question and never answers.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
const START_PATIENCE: Duration = Duration::from_secs(90);

/// A client that goes straight to its node, whatever proxy the environment names.
pub fn http_client() -> anyhow::Result<reqwest::Client> {
    reqwest::Client::builder().no_proxy().build().context("cannot make an HTTP client")
}

/// Asks again and again until `probe` gives something. `what` completes "waited until …".
pub async fn wait_until<T>(
    what: &str,
    patience: Duration,
    mut probe: impl AsyncFnMut() -> Option<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + patience;
    loop {
        if let Some(found) = probe().await {
            return Ok(found);
        }
        if Instant::now() >= deadline {
            bail!("gave up after {patience:?} of waiting until {what}");
        }
        sleep(POLL).await;
    }
}

impl Cluster {
    /// The JSON at a node's `path`, if it answers with success.
    pub async fn get(&self, node: Node, path: &str) -> Option<Value> {
        self.ask(node, path).await?.json().await.ok()
    }

    async fn ask(&self, node: Node, path: &str) -> Option<reqwest::Response> {
        let request = self.http.get(format!("{}{path}", self.url(node))).timeout(ANSWER_PATIENCE);
        request.send().await.ok()?.error_for_status().ok()
    }

    /// Waits until a node answers, and fails at once if it ends.
    pub async fn answering(&mut self, node: Node) -> anyhow::Result<()> {
        let path = match node {
            Node::Etcd(_) => "/health",
            Node::Coordinator(_) | Node::Partner(_) | Node::Site(_) => "/healthz",
        };
        let what = format!("{} answers; see {}", self[node].entry.name, self[node].log.display());
        wait_until(&what, START_PATIENCE, async || match self.still_runs(node) {
            Ok(()) => self.ask(node, path).await.map(|_| Ok(())),
            ended => Some(ended),
        })
        .await?
    }

    /// Waits until every running coordinator serves every rule's status with no site missing.
    pub async fn ready(&mut self) -> anyhow::Result<()> {
        for node in self
            .nodes(Role::Coordinator)
            .into_iter()
            .filter(|&node| self[node].is_running())
            .collect::<Vec<_>>()
        {
            let what =
                format!("{} has a status with every site; see {}", self.url(node), self[node].log.display());
            wait_until(&what, START_PATIENCE, async || match self.still_runs(node) {
                Ok(()) => self.is_whole(node).await?.then_some(Ok(())),
                ended => Some(ended),
            })
            .await??;
        }
        Ok(())
    }

    /// Waits until both members of a pair are in sync and know it, and gives the active one and the standby.
    pub async fn in_sync(&self, site: usize) -> anyhow::Result<[Node; 2]> {
        let (name, members) = (launch::site_name(site), [Node::Site(site), Node::Partner(site)]);
        let what = format!("both members of {name} are in sync; see {}", self[members[0]].log.display());
        wait_until(&what, START_PATIENCE, async || {
            let leader = Node::Coordinator(self.leader().await.ok()?);
            for node in members {
                self.ask(node, "/readyz").await?;
            }
            // Before they are ready, it may describe a set that is about to be replaced. After, one that they have yet to hear.
            let described = self.get(leader, &format!("/v1/sites/{name}")).await?;
            (0..2).all(|nth| described["members"][nth]["in_sync"] == true).then_some(())?;
            for node in members {
                self.ask(node, "/readyz").await?;
            }
            Some(if described["members"][0]["active"] == true { members } else { [members[1], members[0]] })
        })
        .await
    }

    async fn is_whole(&self, coordinator: Node) -> Option<bool> {
        let Rules { rules, .. } = self.ask(coordinator, "/v1/rules").await?.json().await.ok()?;
        Some(
            rules
                .iter()
                .all(|rule| rule.current.as_ref().is_some_and(|status| status.missing_sites.is_empty())),
        )
    }

    /// Fails if a node has ended that was not killed through this cluster.
    pub fn all_still_run(&mut self) -> anyhow::Result<()> {
        self.pids().into_iter().try_for_each(|(node, _)| self.still_runs(node))
    }

    fn still_runs(&mut self, node: Node) -> anyhow::Result<()> {
        match self[node].reap() {
            Some(status) => {
                bail!("{} ended with {status}:\n{}", self[node].entry.name, self[node].log_tail())
            }
            None => Ok(()),
        }
    }

    /// Waits for a coordinator that calls itself the leader, and gives its index.
    pub async fn leader(&self) -> anyhow::Result<usize> {
        wait_until("a coordinator leads", START_PATIENCE, async || {
            for node in self.nodes(Role::Coordinator) {
                let answer = self.get(node, "/v1/leader").await.unwrap_or_default();
                if answer["name"] == self[node].entry.name.as_str() {
                    return launch::index_of(&self[node].entry.name);
                }
            }
            None
        })
        .await
    }

    /// Waits for a member of etcd that calls itself the leader, and gives its index.
    pub async fn etcd_leader(&self) -> anyhow::Result<usize> {
        wait_until("a member of etcd leads", START_PATIENCE, async || {
            for node in self.nodes(Role::Etcd) {
                let Some(answer) = self.ask(node, "/metrics").await else { continue };
                if answer.text().await.is_ok_and(|text| text.contains("\netcd_server_is_leader 1")) {
                    return launch::index_of(&self[node].entry.name);
                }
            }
            None
        })
        .await
    }
}

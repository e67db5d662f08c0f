//! The faults that a run can inflict, and what the checker is told of each.
//!
//! One is in force at a time. Delay and partitions come from a proxy inside the benchmark, so they need no root. A
//! connection through it opens without a round trip.

use std::time::Duration;

use super::Trial;
use crate::clock;
use crate::cluster::{Node, Party, wait_until};
use crate::promises::FaultKind;

const STOP_PATIENCE: Duration = Duration::from_secs(30);

/// A way to take a process away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// `kill -9`.
    Kill,
    /// `kill -STOP`.
    Pause,
    /// `kill -TERM`, which asks it to stop cleanly.
    Stop,
}

/// One fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A site is taken away.
    Site(Signal, usize),
    /// Several are, at once.
    Sites {
        /// How.
        signal: Signal,
        /// The first of them.
        first: usize,
        /// The one after the last.
        end: usize,
    },
    /// The leading coordinator is killed, and a site is paused with it.
    LeaderAndSite(usize),
    /// The leading coordinator is taken away.
    Leader(Signal),
    /// The leading coordinator is, together with etcd's leader.
    BothLeaders(Signal),
    /// The leader can reach nothing.
    LeaderIsolated,
    /// The leader can reach its peers and etcd, but no site.
    LeaderCutFromSites,
    /// A region's sites can reach no coordinator.
    RegionCutOff(usize),
}

/// A fault that has been injected and not yet healed.
#[must_use = "a run ends healthy: pass it to `heal`"]
pub struct ActiveFault {
    fault: Fault,
    from_ms: u64,
    /// When the last of them was gone.
    gone_ms: u64,
    /// The nodes that it hit.
    pub nodes: Vec<Node>,
}

impl Fault {
    fn signal(self, node: Node) -> Option<Signal> {
        match self {
            Self::Site(signal, _) | Self::Leader(signal) | Self::BothLeaders(signal) => Some(signal),
            Self::Sites { signal, .. } => Some(signal),
            Self::LeaderAndSite(site) if node == Node::Site(site) => Some(Signal::Pause),
            Self::LeaderAndSite(_) => Some(Signal::Kill),
            Self::LeaderIsolated | Self::LeaderCutFromSites | Self::RegionCutOff(_) => None,
        }
    }
}

impl Trial {
    /// Injects the fault now.
    pub async fn inject(&mut self, fault: Fault) -> anyhow::Result<ActiveFault> {
        let cluster = &mut self.cluster;
        let nodes = match fault {
            Fault::Site(_, site) => vec![Node::Site(site)],
            Fault::Sites { first, end, .. } => (first..end).map(Node::Site).collect(),
            Fault::LeaderAndSite(site) => vec![Node::Site(site), Node::Coordinator(cluster.leader().await?)],
            Fault::RegionCutOff(region) => cluster.sites_in(region).map(Node::Site).collect(),
            Fault::BothLeaders(_) => {
                let (leader, etcd) = tokio::try_join!(cluster.leader(), cluster.etcd_leader())?;
                vec![Node::Coordinator(leader), Node::Etcd(etcd)]
            }
            _ => vec![Node::Coordinator(cluster.leader().await?)],
        };
        let from_ms = clock::unix_ms();
        for &node in &nodes {
            match (fault, node) {
                (Fault::RegionCutOff(region), _) => cluster.network().isolate(Party::Region(region)),
                (Fault::LeaderIsolated, Node::Coordinator(leader)) => {
                    cluster.network().isolate(Party::Coordinator(leader))
                }
                (Fault::LeaderCutFromSites, Node::Coordinator(leader)) => {
                    cluster.network().cut_from_sites(leader)
                }
                _ if fault.signal(node) == Some(Signal::Kill) => cluster[node].kill(),
                _ if fault.signal(node) == Some(Signal::Stop) => cluster[node].terminate(),
                _ => cluster[node].pause(),
            }
        }
        let mut gone_ms = from_ms;
        for &node in nodes.iter().filter(|node| fault.signal(**node) == Some(Signal::Stop)) {
            wait_until("a site stops", STOP_PATIENCE, async || cluster[node].reap()).await?;
            gone_ms = clock::unix_ms();
        }
        Ok(ActiveFault { fault, from_ms, gone_ms, nodes })
    }

    /// Undoes the fault, and tells the checker how long it lasted.
    pub async fn heal(&mut self, active: ActiveFault) -> anyhow::Result<()> {
        let ActiveFault { fault, from_ms, gone_ms, nodes } = active;
        let mended_ms = clock::unix_ms();
        for &node in &nodes {
            match fault.signal(node) {
                Some(Signal::Kill | Signal::Stop) => self.cluster.spawn(node)?,
                Some(Signal::Pause) => self.cluster[node].resume(),
                None => self.cluster.network().heal(),
            }
        }
        for &node in nodes.iter().filter(|node| fault.signal(**node).is_some_and(|it| it != Signal::Pause)) {
            self.await_answer(node).await?;
        }
        let serving_ms = clock::unix_ms();
        for node in nodes {
            match node {
                Node::Site(site) => {
                    self.note_fault(FaultKind::Unreachable(site), gone_ms..mended_ms);
                    // While it stops or starts, it may or may not be reachable.
                    if from_ms < gone_ms {
                        self.note_fault(FaultKind::Impaired(site), from_ms..gone_ms);
                    }
                    self.note_fault(FaultKind::Impaired(site), mended_ms..serving_ms);
                }
                Node::Coordinator(index) => {
                    self.note_fault(FaultKind::CoordinatorLost(index), from_ms..serving_ms)
                }
                Node::Etcd(_) | Node::Partner(_) => {}
            }
        }
        self.injected.push((from_ms, fault));
        Ok(())
    }
}

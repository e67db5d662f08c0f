//! The faults that a run can inflict, and what the checker is told of each.
//!
//! One is in force at a time. Delay and partitions come from a proxy inside the benchmark, so they need no root. A
//! connection through it opens without a round trip.

use super::Trial;
use crate::clock;
use crate::cluster::{Node, Party};
use crate::promises::FaultKind;

/// A way to take a process away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// `kill -9`.
    Kill,
    /// `kill -STOP`.
    Pause,
}

/// One fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A site is taken away.
    Site(Signal, usize),
    /// The leading coordinator is.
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
    /// The nodes that it hit.
    pub nodes: Vec<Node>,
}

impl Fault {
    fn signal(self) -> Option<Signal> {
        match self {
            Self::Site(signal, _) | Self::Leader(signal) | Self::BothLeaders(signal) => Some(signal),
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
                _ if fault.signal() == Some(Signal::Kill) => cluster[node].kill(),
                _ => cluster[node].pause(),
            }
        }
        Ok(ActiveFault { fault, from_ms, nodes })
    }

    /// Undoes the fault, and tells the checker how long it lasted.
    pub async fn heal(&mut self, ActiveFault { fault, from_ms, nodes }: ActiveFault) -> anyhow::Result<()> {
        let mended_ms = clock::unix_ms();
        for &node in &nodes {
            match fault.signal() {
                Some(Signal::Kill) => self.restart(node).await?,
                Some(Signal::Pause) => self.cluster[node].resume(),
                None => self.cluster.network().heal(),
            }
        }
        let serving_ms = clock::unix_ms();
        for node in nodes {
            match node {
                Node::Site(site) => {
                    self.note_fault(FaultKind::Unreachable(site), from_ms..mended_ms);
                    // While it starts, it may or may not be reachable.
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

//! The faults that a run can inflict, and what the checker is told of each.

use super::Trial;
use crate::clock;
use crate::cluster::{Node, Party};
use crate::promises::FaultKind;

/// A way to take a process away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blow {
    /// `kill -9`.
    Kill,
    /// `kill -STOP`.
    Pause,
}

/// One fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A site is taken away.
    Site(Blow, usize),
    /// The leading coordinator is.
    Leader(Blow),
    /// The leading coordinator is, together with etcd's leader.
    BothLeaders(Blow),
    /// The leader can reach nothing.
    LeaderIsolated,
    /// The leader can reach its peers and etcd, but no site.
    LeaderCutFromSites,
    /// A region's sites can reach no coordinator.
    RegionCutOff(usize),
}

/// A harm that has been done and not yet mended.
#[must_use = "a run ends healthy: pass it to `mend`"]
pub struct Wound {
    harm: Harm,
    from_ms: u64,
    /// The nodes that it hit.
    pub nodes: Vec<Node>,
}

impl Harm {
    fn blow(self) -> Option<Blow> {
        match self {
            Self::Site(blow, _) | Self::Leader(blow) | Self::BothLeaders(blow) => Some(blow),
            Self::LeaderIsolated | Self::LeaderCutFromSites | Self::RegionCutOff(_) => None,
        }
    }
}

impl Trial {
    /// Does the harm now.
    pub async fn hurt(&mut self, harm: Harm) -> anyhow::Result<Wound> {
        let cluster = &mut self.cluster;
        let nodes = match harm {
            Harm::Site(_, site) => vec![Node::Site(site)],
            Harm::RegionCutOff(region) => cluster.sites_in(region).map(Node::Site).collect(),
            Harm::BothLeaders(_) => {
                let (leader, etcd) = tokio::try_join!(cluster.leader(), cluster.etcd_leader())?;
                vec![Node::Coordinator(leader), Node::Etcd(etcd)]
            }
            _ => vec![Node::Coordinator(cluster.leader().await?)],
        };
        let from_ms = clock::unix_ms();
        for &node in &nodes {
            match (harm, node) {
                (Harm::RegionCutOff(region), _) => cluster.network().isolate(Party::Region(region)),
                (Harm::LeaderIsolated, Node::Coordinator(leader)) => {
                    cluster.network().isolate(Party::Coordinator(leader))
                }
                (Harm::LeaderCutFromSites, Node::Coordinator(leader)) => {
                    cluster.network().cut_from_sites(leader)
                }
                _ if harm.blow() == Some(Blow::Kill) => cluster[node].kill(),
                _ => cluster[node].pause(),
            }
        }
        Ok(Wound { harm, from_ms, nodes })
    }

    /// Undoes the harm, and tells the checker how long it lasted.
    pub async fn mend(&mut self, Wound { harm, from_ms, nodes }: Wound) -> anyhow::Result<()> {
        let mended_ms = clock::unix_ms();
        for &node in &nodes {
            match harm.blow() {
                Some(Blow::Kill) => self.restart(node).await?,
                Some(Blow::Pause) => self.cluster[node].resume(),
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
                Node::Etcd(_) => {}
            }
        }
        self.harms.push((from_ms, harm));
        Ok(())
    }
}

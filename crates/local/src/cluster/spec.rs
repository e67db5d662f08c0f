//! What cluster to start.

use std::path::PathBuf;
use std::time::Duration;

/// A cluster on this machine. Begin with [`Spec::new`] and set the fields that differ.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The `safezone` program.
    pub binary: PathBuf,
    /// The text of the configuration.
    pub config: String,
    /// Where data and logs go. With none, a temporary directory that goes with the cluster.
    pub dir: Option<PathBuf>,
    /// How many sites there are.
    pub sites: usize,
    /// Whether each is a pair. [`Node::Site`](super::Node::Site) is then its member `a`, and `Node::Partner` its `b`.
    pub pairs: bool,
    /// How many coordinators there are. More than one come with three members of etcd.
    pub coordinators: usize,
    /// Each region's round trip to the coordinators. With any, connections pass
    /// through a [`Network`](super::Network) that can be partitioned.
    pub round_trips: Vec<Duration>,
    /// The round trip between any two coordinators, each with its member of etcd. It needs `round_trips`.
    /// It also sets `coordinators_apart`, unless `config` does.
    pub coordinator_round_trip: Duration,
    /// Each site's region, where that is not `site % round_trips.len()`.
    pub regions: Vec<usize>,
    /// More arguments for every site.
    pub site_flags: Vec<String>,
    /// More arguments for every coordinator.
    pub coordinator_flags: Vec<String>,
}

impl Spec {
    /// One coordinator and its sites, directly connected, in a temporary directory.
    pub fn new(binary: impl Into<PathBuf>, config: impl Into<String>, sites: usize) -> Self {
        Self {
            binary: binary.into(),
            config: config.into(),
            dir: None,
            sites,
            pairs: false,
            coordinators: 1,
            round_trips: Vec::new(),
            coordinator_round_trip: Duration::ZERO,
            regions: Vec::new(),
            site_flags: Vec::new(),
            coordinator_flags: Vec::new(),
        }
    }

    /// The region that a site is in.
    pub fn region_of(&self, site: usize) -> usize {
        self.regions.get(site).copied().unwrap_or(site % self.round_trips.len().max(1))
    }
}

//! What a replay runs, and on what network.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safezone_rules::table::Tables;
use safezone_simnet::{Links, Loss, Paths};

use super::Protocol;

/// How to replay.
#[derive(Clone, Debug)]
pub struct Options {
    /// Each of these gets the same panes and the same round trips.
    pub protocols: Vec<Protocol>,
    /// How far the sites are from the coordinators.
    pub round_trips: RoundTrips,
    /// Seeds the round trips, and the choice of the packets that are lost.
    pub seed: u64,
    /// How many coordinators the product runs. A rival always has one.
    pub coordinators: u8,
    /// The round trip between any two of them. At 0 they are side by side.
    pub coordinators_apart_ms: u64,
    /// The loss between them, and between the members of the store beside them.
    pub peer_loss: Loss,
    /// The loss on the sites' paths, the speed of lines, and TCP's settings.
    pub links: Links,
    /// When the product loses its leader, in order. One must be over before the next.
    pub failovers: Vec<Failover>,
    /// The tables that the rules read. Replays of one trace in several ways all go by those of the first.
    pub tables: Tables,
    /// How many threads to use. The result does not depend on it.
    pub threads: usize,
    /// Whether to say on standard error, at each tick, what each keyed rule's round waits for.
    pub traces_rounds: bool,
    /// The leader's work takes this many times the processor time that it takes here. Unless that is 0, runs differ.
    pub work_factor: u32,
    /// How many cores share that work. At least 1.
    pub leader_cores: u32,
    /// Where to write a [tape](crate::tape) of the product's coordinator.
    pub tape: Option<PathBuf>,
}

impl Default for Options {
    /// The protocol that ships, with one coordinator, on a network that loses nothing.
    fn default() -> Self {
        Self {
            protocols: vec![Protocol::default()],
            round_trips: RoundTrips::Between(20..=200),
            seed: 1,
            coordinators: 1,
            coordinators_apart_ms: 0,
            peer_loss: Loss::NONE,
            links: Links::default(),
            failovers: Vec::new(),
            tables: Tables::default(),
            threads: 2,
            traces_rounds: false,
            work_factor: 0,
            leader_cores: 1,
            tape: None,
        }
    }
}

impl Options {
    /// The same with this loss on every path.
    #[must_use]
    pub fn losing(self, loss: Loss) -> Self {
        Self { peer_loss: loss, links: Links { site_loss: loss, ..self.links }, ..self }
    }

    pub(super) fn paths(&self) -> Paths {
        // A lone coordinator keeps its store in a file.
        let (peer_round_trip_ms, peer_loss) = if self.coordinators > 1 {
            (self.coordinators_apart_ms, self.peer_loss)
        } else {
            (0, Loss::NONE)
        };
        // No site dials here, since each keeps the round trip that it was given.
        Paths {
            site_round_trip_ms: 0..=0,
            peer_round_trip_ms,
            peer_loss,
            links: self.links,
            has_jitter: false,
        }
    }

    pub(super) fn round_trips_ms(&self, sites: usize) -> Vec<u64> {
        let mut rng = StdRng::seed_from_u64(self.seed);
        let round_trip_ms = |site| match &self.round_trips {
            RoundTrips::Between(range) => rng.random_range(range.clone()),
            RoundTrips::Regions(regions) => regions[site % regions.len()],
        };
        (0..sites).map(round_trip_ms).collect()
    }
}

/// The sites' round trips to the coordinators, in milliseconds.
#[derive(Clone, Debug)]
pub enum RoundTrips {
    /// Each site's is drawn from this range, once.
    Between(RangeInclusive<u64>),
    /// The sites are dealt out in turn to regions that are this far away.
    Regions(Vec<u64>),
}

/// A loss of the leader.
#[derive(Clone, Debug)]
pub struct Failover {
    /// When, from the start of the trace.
    pub at_ms: u64,
    /// How.
    pub stop: Stop,
    /// When it runs again.
    pub until_ms: u64,
    /// If the store's leader goes with it: how long the store waits before it holds an election.
    pub store_timeout_ms: Option<u64>,
}

/// How a process is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It ends, which closes its connections.
    Kill,
    /// It is frozen, and later finds all that was sent to it meanwhile.
    Pause,
}

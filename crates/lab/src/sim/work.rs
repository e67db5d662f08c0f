//! The time that a coordinator's work takes. It is charged by the amount of work, so that a run can be replayed.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use safezone_protocol::store::Request;
use safezone_simnet::Segment;
use serde::{Deserialize, Serialize};

/// To take in a site's message and answer it. A cut of 10,000 sites takes a leader up to 1.2 s of processor time.
const MESSAGE_NS: u64 = 120_000;
/// To decode and apply a byte of it. This one is assumed, at about a microsecond for a key's statement.
const BYTE_NS: u64 = 100;
/// To encode and apply a change, or an alert's state. The store takes 2.5 s for 100,000 of each.
const ENTRY_NS: u64 = 12_500;

/// How many times its true cost each piece of work takes. A small fleet stands for one that is so many times larger.
/// At 0 work takes no time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkScale(pub u64);

impl WorkScale {
    /// With dice of its own.
    pub(super) fn draw(seed: u64) -> Self {
        Self(
            *[1, 1, 1, 4, 16].choose(&mut SmallRng::seed_from_u64(seed ^ 0xc057)).expect("there is a choice"),
        )
    }

    /// How long a request takes before it reaches the store.
    pub(super) fn request_ms(self, request: &Request) -> u64 {
        let Request::Commit(commit) = request else { return 0 };
        self.0 * ENTRY_NS * (commit.changes.len() + commit.alerts.len()) as u64 / 1_000_000
    }
}

/// A coordinator takes in its sites' messages one after another.
#[derive(Default)]
pub struct Intake {
    busy_until_ns: u64,
}

impl Intake {
    /// Queues what has come from a site, and says how long it is until the work on it is done. `None` if work is free.
    pub fn wait_ms(&mut self, now_ms: u64, segment: &Segment, scale: WorkScale) -> Option<u64> {
        let cost_ns =
            if let Segment::Data(bytes) = segment { MESSAGE_NS + BYTE_NS * bytes.len() as u64 } else { 0 };
        self.busy_until_ns = self.busy_until_ns.max(now_ms * 1_000_000) + scale.0 * cost_ns;
        (scale.0 > 0).then(|| self.busy_until_ns / 1_000_000 - now_ms)
    }
}

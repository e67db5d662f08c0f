//! Batches that a shipper holds back, and later sends with their own time.

use std::collections::BTreeMap;

use safezone_protocol::Tick;
use safezone_rules::Batch;
use serde::{Deserialize, Serialize};

/// A shipper that has fallen behind sends so many batches in a tick.
const CATCH_UP_BATCHES: usize = 20;

/// Which of a site's batches are held back, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holdup {
    /// So many in a hundred. The others are those of other shippers.
    pub percent: u64,
    /// Each comes this much later. Without that, all wait for the episode's end.
    pub trail_ms: Option<u64>,
}

impl Holdup {
    /// By when the last batch has been sent, if the site is up from the end of an episode of this length.
    pub fn lingers_ms(self, for_ms: u64) -> u64 {
        self.trail_ms.unwrap_or(0) + for_ms / CATCH_UP_BATCHES as u64
    }
}

/// Which of a site's shippers a tick's batch is of. Multiplying by 61 spreads each few of them evenly over a hundred ticks.
pub fn place_in_a_hundred(tick: Tick) -> u64 {
    tick.0 * 61 % 100
}

/// What one site's shippers hold.
#[derive(Default)]
pub struct Backlog {
    /// The latest holdup, and when it ends.
    holdup: Option<(Holdup, u64)>,
    /// By when each is due, and when it was written. A named source holds an interval even if that has no records.
    held: BTreeMap<(u64, u64), Option<Batch>>,
}

impl Backlog {
    pub fn begin(&mut self, holdup: Holdup, until_ms: u64) {
        self.holdup = Some((holdup, until_ms));
    }

    /// Gives a new batch back, unless it is held. One that is held waits for a site that is down.
    pub fn pass(&mut self, now_ms: u64, batch: Option<Batch>) -> Option<Option<Batch>> {
        let holds = |(it, until_ms): &(Holdup, u64)| {
            now_ms < *until_ms && place_in_a_hundred(Tick::at(now_ms)) < it.percent
        };
        let Some((holdup, until_ms)) = self.holdup.filter(holds) else { return Some(batch) };
        self.held.insert((holdup.trail_ms.map_or(until_ms, |ms| now_ms + ms), now_ms), batch);
        None
    }

    /// The batches to send in this tick, each with its age in milliseconds.
    pub fn take_due(&mut self, now_ms: u64) -> Vec<(Option<Batch>, u64)> {
        let due = self.held.extract_if(..=(now_ms, now_ms), |_, _| true).take(CATCH_UP_BATCHES);
        due.map(|((_, written_ms), batch)| (batch, now_ms - written_ms)).collect()
    }
}

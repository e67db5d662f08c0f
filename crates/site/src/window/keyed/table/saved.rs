//! A table as a checkpoint holds it.

use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::GroupKey;
use serde::{Deserialize, Serialize};

use super::{Dropped, Stay, Table};
use crate::window::keyed::queue::{Queue, SavedQueue};
use crate::window::keyed::turned_away::TurnedAway;

/// The totals are left out, and added up again from the panes.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window::keyed) struct SavedTable {
    pub slots: Vec<Option<(GroupKey, Stay)>>,
    pub arrivals: Vec<Tick>,
    pub queues: Vec<SavedQueue>,
    pub dropped: Dropped,
    pub turned_away: TurnedAway,
}

impl Table {
    pub fn save(&self) -> SavedTable {
        let slot = |(slot, &stay)| Some((self.slots.key(slot)?.clone(), stay));
        SavedTable {
            slots: self.stays.iter().enumerate().map(slot).collect(),
            arrivals: self.arrivals.to_vec(),
            queues: self.queues.iter().map(Queue::save).collect(),
            dropped: self.dropped,
            turned_away: self.turned_away.clone(),
        }
    }

    /// Fills an empty table. `None` if what was saved at `tick` does not fit it.
    pub fn restore(&mut self, saved: SavedTable, tick: Tick) -> Option<()> {
        let slots = saved.slots.into_iter().map(Option::unzip);
        let (keys, stays) = slots.map(|(key, stay)| (key, stay.unwrap_or_default())).unzip();
        (self.stays, self.dropped) = (stays, saved.dropped);
        self.turned_away.merge(&saved.turned_away);
        self.set_keys(keys);
        (saved.queues.len() == self.queues.len() && saved.arrivals.len() == self.stays.len()).then_some(())?;
        self.arrivals = Arc::new(saved.arrivals);
        let mut queues = self.queues.iter_mut().zip(saved.queues);
        queues.try_for_each(|(queue, saved)| queue.restore(saved, tick, |slot| self.stays[slot].until))
    }

    /// The length of each queue's panes.
    pub fn steps(&self) -> impl Iterator<Item = u64> {
        self.queues.iter().map(Queue::step_ticks)
    }
}

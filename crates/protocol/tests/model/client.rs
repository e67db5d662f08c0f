//! A client that asks every replica at every step, and holds the answers against the truth.

use safezone_protocol::timing::PROMISE_MS;
use safezone_protocol::{Change, Epoch, Status, Tick};

use crate::world::LEASE_MS;

#[derive(Clone, Debug, Default)]
pub struct Client {
    /// The first tick at which the value is across. It stays so.
    pub crossing: Tick,
    /// When the site that sees the crossing could last be heard by some coordinator, and last could not.
    site_up_ms: u64,
    site_down_ms: u64,
    epoch: Epoch,
    pub saw_wrong_status: bool,
    pub saw_epoch_fall: bool,
}

impl Client {
    pub fn note_site(&mut self, now_ms: u64, can_be_heard: bool) {
        *(if can_be_heard { &mut self.site_up_ms } else { &mut self.site_down_ms }) = now_ms;
    }

    /// A coordinator has read a report that the site sent at `sent_ms`. A lease runs from a site's last message, even
    /// one that waited for a coordinator that was paused.
    pub fn note_report(&mut self, sent_ms: u64) {
        self.site_up_ms = self.site_up_ms.max(sent_ms);
    }

    pub fn note_answer(&mut self, now_ms: u64, change: &Change) {
        self.saw_epoch_fall |= change.epoch < self.epoch;
        self.epoch = self.epoch.max(change.epoch);
        // A site that cannot be heard may hide a crossing, but only until its lease ends.
        let is_overdue = now_ms > self.crossing.end_ms().max(self.site_down_ms) + PROMISE_MS;
        let is_past_lease = now_ms > self.site_up_ms + LEASE_MS;
        self.saw_wrong_status |= match &change.status {
            Status::Safe(decision) => decision.cut.tick >= self.crossing || is_overdue || is_past_lease,
            Status::Firing(decision) => decision.cut.tick < self.crossing || is_past_lease,
            Status::Uncertain { .. } => false,
        };
    }
}

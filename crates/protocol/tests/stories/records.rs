//! The store that ships, with one copy for all the coordinators of a stage.

use std::sync::Arc;

use safezone_protocol::store::{Reply, Request, Stored};
use safezone_protocol::{CoordinatorId, View};
use safezone_store::{LocalCopy, MemoryLog, Retention, Writer};

pub struct Records {
    log: MemoryLog,
    /// It keeps no history, so no answer can depend on one.
    pub copy: LocalCopy,
    writers: Vec<Writer>,
}

impl Records {
    /// A store that begins with this content.
    pub fn new(seed: Stored, coordinators: u8) -> Self {
        let writers = (0..coordinators).map(|id| Writer::new(CoordinatorId(id), u64::from(id) + 1)).collect();
        Self { log: MemoryLog::default(), copy: LocalCopy::new(seed, Retention::NONE), writers }
    }

    pub fn note_lease(&mut self, id: u8, lease: Arc<View>) {
        self.writers[usize::from(id)].continuity.lease = Some(lease);
    }

    pub fn note_election(&mut self, unix_ms: u64) {
        self.writers.iter_mut().for_each(|writer| writer.continuity.stable_since_unix_ms = unix_ms);
    }

    pub fn carry_out(&mut self, id: u8, request: Request) -> Option<Reply> {
        self.log.carry_out(&mut self.writers[usize::from(id)], &mut self.copy, request.into())
    }
}

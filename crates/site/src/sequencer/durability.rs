//! From a stamp to an acknowledgement. The only way from one to the other leads through an fsync.

use safezone_protocol::{LogId, Span, Tick};

/// A group of batches that has its place in the log, and is not yet durable.
#[derive(Debug)]
#[must_use = "its tick cannot be sealed until the sequencer hears what became of it"]
pub struct Unsynced {
    pub(super) tick: Tick,
    pub(super) span: Span,
}

/// The proof that a group is durable.
#[derive(Debug)]
pub struct Synced(pub(super) Unsynced);

/// What the clients of a group may be told. Only a [`Sequencer`](super::Sequencer) makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Ack {
    /// The log that holds the batches.
    pub log: LogId,
    /// Their stamp.
    pub tick: Tick,
    /// Their positions.
    pub span: Span,
}

impl Unsynced {
    /// The stamp.
    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// The positions.
    pub fn span(&self) -> Span {
        self.span
    }

    /// Runs the write and fsync of this group, once. A failure uses the group up: after a failed fsync the
    /// kernel may have dropped the pages, and a second try would succeed without having written them.
    pub fn sync<E>(self, write_and_fsync: impl FnOnce(&Self) -> Result<(), E>) -> Result<Synced, E> {
        write_and_fsync(&self).map(|()| Synced(self))
    }
}

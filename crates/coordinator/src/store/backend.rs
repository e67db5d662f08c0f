//! The little that the store asks of a database.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use std::time::Duration;

use async_trait::async_trait;
use safezone_protocol::Term;
use safezone_store::record::{Packed, Stamp};

/// The database will never take this write, as it is too large or the database is full. The reason has been logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rejected;

/// The last record, by a linearizable read.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub stamp: Stamp,
    /// On the steady clock, since when the database has had no election or restart, in which it may lose records.
    /// None if it has only one reader.
    pub stable_since_ms: Option<u64>,
}

/// A durable log of records, with a **head** that names the last one. It feeds the copy by itself.
///
/// Each method tries until it has an answer, or until its future is dropped. So each must be
/// harmless when repeated, and when it takes effect long after it was given up.
#[async_trait]
pub trait Backend: Send + Sync {
    /// The size of the largest record that it takes.
    fn record_bytes_max(&self) -> usize {
        usize::MAX
    }

    /// How long its answers have lately been taking, if it is slow.
    fn delay(&self) -> Duration {
        Duration::ZERO
    }

    /// The head, at some instant during the call.
    async fn head(&self) -> Head;

    /// Appends a record if the head is still `expected`. Gives the head afterward, which is `stamp` if this
    /// call or an earlier try succeeded.
    async fn append(&self, expected: Stamp, stamp: Stamp, record: Packed) -> Result<Stamp, Rejected>;

    /// [`Head::stable_since_ms`] as of the answer to the last append.
    fn stable_at_append_since_ms(&self) -> Option<u64> {
        None
    }

    /// The records that it holds after `stamp`, in order.
    async fn records_after(&self, stamp: Stamp) -> Vec<Packed>;

    /// The records that it holds.
    async fn stamps(&self) -> Vec<Stamp>;

    /// Deletes records, and frees the space of everything deleted or replaced so far.
    async fn remove(&self, stamps: &[Stamp]);

    /// Why it gives no answer, if that takes an operator to mend.
    fn fault(&self) -> Option<String> {
        None
    }

    /// Waits until it has [rejected](Rejected) a request since the last such call, as it does when it is full.
    async fn rejection(&self) {
        std::future::pending().await
    }

    /// The URL of each server that has shown a certificate, and the Unix second at which that ends.
    fn certificate_ends(&self) -> Vec<(String, i64)> {
        Vec::new()
    }

    /// A named value that is kept beside the log.
    async fn note(&self, name: &str) -> Option<Vec<u8>>;

    /// Replaces such a value, if the head is of the turn's term, and no write of a later turn has replaced it.
    async fn set_note(&self, turn: Turn, name: &str, note: Vec<u8>) -> bool;
}

/// The place of a note's write among all others. One that was given up may still be on its way, and must not undo a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    pub term: Term,
    pub number: u64,
}

impl Turn {
    /// The numbers begin at the time, since a copy of a store may be taken up by another process in the same term.
    pub fn next(term: Term) -> Self {
        static NEXT: LazyLock<AtomicU64> =
            LazyLock::new(|| AtomicU64::new(safezone_net::now().unix_ms * 1_000));
        Self { term, number: NEXT.fetch_add(1, Ordering::Relaxed) }
    }
}

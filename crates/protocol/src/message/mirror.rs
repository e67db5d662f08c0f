//! What a leader and a standby say about the standby's mirror of the ledgers. docs/internals/mirror.md explains it.

use serde::{Deserialize, Serialize};

use super::Lane;
use super::ledger::{Hashing, StreamMark};
use crate::SiteId;

/// Names one keyed rule over one set of sites. It is the same in every term.
pub type LedgerId = u64;

/// What a standby must know to begin a copy of a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    pub(crate) id: LedgerId,
    pub(crate) hashing: Hashing,
    pub(crate) dims: usize,
    /// The [`Share`](super::Share) that a new leader would give each site.
    pub(crate) share: u32,
}

/// A message about the streams of one lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirroring {
    /// The lane.
    pub lane: Lane,
    /// The leader's term, and how many lanes it had opened before.
    pub session: (u64, u64),
    /// What is said.
    pub word: Word,
}

/// The first two are the leader's, and the others the standby's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// Begins a session. The standby is to keep only these ledgers.
    Open(Vec<Heading>),
    /// The next of the session's bytes, and how many came before them. There may be none.
    Bytes(u64, Vec<u8>),
    /// How far its copy of each stream has come.
    Holds(Vec<(LedgerId, SiteId, StreamMark)>),
    /// It has had this many bytes, and has room for more.
    Took(u64),
    /// It has missed some, or could not use them.
    Lost,
}

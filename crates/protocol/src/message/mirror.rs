//! What a leader and a standby say about the standby's mirror of the ledgers. docs/internals/mirror.md explains it.

use serde::{Deserialize, Serialize};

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

/// One of the connections from a coordinator to another. All but the mirror's messages take [`Lane::MAIN`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub u8);

impl Lane {
    /// It carries the heartbeats.
    pub const MAIN: Self = Self(0);

    /// The mirror has up to this many others. One TCP connection carries only 250 kB/s over 70 ms with 1% loss.
    const FOR_MIRROR: usize = 16;

    /// A small fleet needs only one.
    const SITES_IN_A_ROW: usize = 25;

    /// All but the main one.
    pub fn for_mirror() -> impl Iterator<Item = Self> {
        (1..).map(Self).take(Self::FOR_MIRROR)
    }

    /// The one on which a site's streams are mirrored.
    pub(crate) fn of(site: SiteId) -> Self {
        Self(1 + u8::try_from(site.index() / Self::SITES_IN_A_ROW % Self::FOR_MIRROR).expect("they are few"))
    }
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

//! What the members say to each other. Fields and variants are only ever appended.

use bytes::Bytes;
use safezone_protocol::pair::Beat;
use safezone_protocol::{LogId, Tick};
use serde::{Deserialize, Serialize};

use super::mending::Hole;
use crate::http::body::Unread;
use crate::log::Place;
use crate::state::State;

/// A connection that begins with a beat is the pair's link. Any other carries one request at a time.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Beat(Beat),
    /// The segments that a follower has as it begins.
    Holdings(Vec<Held>),
    /// The next is sent once this has its receipt.
    Round(Round),
    Receipt(Receipt),
    Request(Request),
    Answer(Answer),
    /// The sender's copy of this log lacks these batches.
    Hole(LogId, Hole),
    Patch(Option<Patch>),
    /// The sender has this log, and lacks a sound copy of this file. Under another id, the partner's may be of other batches.
    Lack(LogId, String),
    /// The next bytes of that file. An empty piece ends it, and there is none at all if the partner has no sound copy either.
    Piece(Bytes),
    /// Batches that the active member is to [count again](super::strays::count_again).
    Strays(Bytes),
    Counted,
    /// A request whose body the standby could not read, for the active member to count and refuse.
    Unread(Request, Unread),
    /// The sender has handed in every batch of the [loss](crate::state::Awaited) through this tick.
    MadeGood(Tick),
}

/// Some frames of a segment, each with its offset, and the last batch in them. Its header comes too, if that is intact.
#[derive(Debug, Serialize, Deserialize)]
pub struct Patch {
    pub first: Place,
    pub last: u64,
    pub frames: Vec<(u64, Bytes)>,
}

/// A copy of a segment. One is a prefix of another if they have the same name and head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub first: Place,
    pub bytes: u64,
    pub head: Vec<u8>,
}

/// Changes to the follower's directory, to be made in this order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Round {
    /// Segments, and the lengths to cut them down to.
    pub cuts: Vec<(Place, u64)>,
    /// Segments, the lengths that they have, and the bytes that follow.
    pub appends: Vec<(Place, u64, Bytes)>,
    /// With this the follower's log is complete, as of some instant at the active member.
    pub end: Option<End>,
    /// These are carried out in the background.
    pub files: Vec<FileStep>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct End {
    /// The last batch.
    pub position: u64,
    /// [`News`] in JSON, unless the state is as before. Segments that it has removed are removed.
    pub state: Option<Bytes>,
    /// The fleet's time. The receipt promises that the follower will stamp no batch with its tick or an earlier one.
    pub unix_ms: u64,
    /// The last sealed tick.
    pub sealed: Tick,
}

/// The state, and any rules that have changed. A takeover reads records by those at once, so they cannot wait for their file.
#[derive(Serialize)]
pub struct News {
    #[serde(flatten)]
    pub state: State,
    pub rules_source: Option<String>,
}

impl News {
    /// The state is read by itself, since a flattened one could not have every kind of number.
    pub fn parse(json: &[u8]) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Rest {
            rules_source: Option<String>,
        }
        let Rest { rules_source } = serde_json::from_slice(json)?;
        Ok(Self { state: serde_json::from_slice(json)?, rules_source })
    }
}

/// A step toward a copy of a file beside the log.
#[derive(Debug, Serialize, Deserialize)]
pub enum FileStep {
    /// The next bytes of whichever file is being sent.
    Write(Bytes),
    /// Those bytes replace the file of this name.
    Finish(String),
    /// An earlier release sends this for a file that it lacks. The follower keeps its own.
    Remove(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// How many [`FileStep`]s are done in all.
    pub file_steps: u64,
    /// The follower has cut away batches up to this tick which had been acknowledged.
    pub lost_through: Option<Tick>,
}

/// An HTTP request that came to the standby.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub method: String,
    pub uri: String,
    pub headers: Vec<(String, Bytes)>,
    pub body: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Given {
        status: u16,
        headers: Vec<(String, Bytes)>,
        body: Bytes,
    },
    /// It has had no effect.
    NotTaken,
    /// It may have had one.
    InDoubt,
}

//! A part of a keyed rule's report that is too large to send unasked.
//!
//! When a term begins, every site starts its streams at once, and together they can fill the line into the leader for
//! seconds. Leases and other rules' answers would wait behind them. So a site only announces a large part, and the
//! leader fetches it piece by piece, as fast as its line allows.

use serde::{Deserialize, Serialize};

use super::KeyedReport;
use crate::message::RuleIndex;
use crate::wire::{Codec, Version};

/// This many bytes of a rule take about one packet. A site may always send them unasked.
pub(crate) const PACKET_BYTES: usize = 1_400;

/// Names a part of a stream. An answer sorts first, since the leader's rounds wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// The answer to the query with this id.
    Answer(u64),
    /// The update with this number.
    Update(u64),
}

/// Some of the bytes of a part. With none, it announces the part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The part.
    pub part: Part,
    /// The part's length, or 0 if the site no longer has it.
    pub length: usize,
    /// Where these bytes begin in it.
    pub offset: usize,
    /// The bytes.
    pub bytes: Vec<u8>,
}

/// Asks a site for some of the bytes of a part that it has announced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    /// The session of the stream.
    pub session: u64,
    /// Its rule.
    pub rule: RuleIndex,
    /// The part.
    pub part: Part,
    /// The first byte that is wanted.
    pub start: usize,
    /// The first byte after those.
    pub end: usize,
}

/// The bytes of a part are those of a section that holds nothing else, in the version that brought in pieces.
impl KeyedReport {
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        Codec::new(Version::V5).encode(self, &mut bytes);
        bytes
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Codec::new(Version::V5).decode(bytes).ok()
    }
}

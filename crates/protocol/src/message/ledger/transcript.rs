//! The last that a stream has carried, from which a copy of it that is a little behind can catch up.
//! docs/internals/mirror.md explains its use.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Bucket, Hashing, Statement, Terms};
use crate::message::stream::Malformed;

/// A transcript keeps at least this many entries, which are those of a few rounds…
const LEAST_ENTRIES: usize = 16;

/// …and up to this many, while they take no more than these bytes.
const MOST_ENTRIES: usize = 64;
const MOST_BYTES: usize = 16 << 10;

/// All that it takes to read a stream from its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub hashing: Hashing,
    pub dims: usize,
    /// See [`Terms::pushes_all`].
    pub pushes_all: bool,
}

impl Layout {
    pub fn of(Terms { hashing, pushes_all, .. }: Terms, dims: usize) -> Self {
        Self { hashing, dims, pushes_all }
    }
}

impl Statement {
    /// What it adds to the digest of all of a site's statements. One that goes without saying adds nothing.
    #[inline]
    pub(crate) fn digest(&self, bucket: Bucket, pushes_all: bool) -> u64 {
        match self {
            Self::Owes { floor: 0.., .. } => 0,
            Self::Pushes(rows) if pushes_all && rows.is_empty() => 0,
            _ => foldhash::quality::FixedState::default().hash_one((bucket, self)),
        }
    }
}

/// A hash of all that each direction of a stream has carried. Codecs with the same mark are in the same state.
/// The default is that before any stream has started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamMark {
    #[serde(with = "postcard::fixint::le")]
    requests: u64,
    #[serde(with = "postcard::fixint::le")]
    frames: u64,
}

/// Something that changes a stream's codecs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// The stream begins, with new codecs and no statement.
    Start(Layout),
    /// Another leader has taken it over. No earlier request will be answered.
    Takeover,
    Request(Arc<[u8]>),
    /// A request from a leader that did not yet know the state of the site's codec, so a new codec has encoded it.
    EarlyRequest(Arc<[u8]>),
    /// With the spelling of the ids that it withholds, if it does.
    Frame(Arc<[u8]>, Option<Arc<[u8]>>),
}

impl Entry {
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Request(bytes) | Self::EarlyRequest(bytes) | Self::Frame(bytes, _) => bytes,
            Self::Start(_) | Self::Takeover => &[],
        }
    }

    /// How many bytes it holds.
    pub fn size(&self) -> usize {
        self.bytes().len() + if let Self::Frame(_, Some(spelling)) = self { spelling.len() } else { 0 }
    }

    fn mark_after(&self, StreamMark { requests, frames }: StreamMark) -> StreamMark {
        let hash = |before: u64, kind: u64| xxh3_64_with_seed(self.bytes(), before.wrapping_add(kind));
        match self {
            Self::Start(layout) => {
                let hash = xxh3_64_with_seed(&postcard::to_allocvec(layout).expect("a Vec takes it"), 0);
                StreamMark { requests: hash, frames: hash }
            }
            Self::Takeover => StreamMark { requests: hash(requests, frames), frames: hash(frames, requests) },
            Self::Request(_) => StreamMark { requests: hash(requests, 1), frames },
            Self::EarlyRequest(_) => StreamMark { requests: hash(requests, 2), frames },
            Self::Frame(..) => StreamMark { requests, frames: hash(frames, 3) },
        }
    }
}

/// How a site goes on from the mark that a new leader has named.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Resumption {
    /// What its stream has carried since.
    pub entries: Vec<Entry>,
    /// That of the statements which the leader then has, if its copy is right.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

impl Resumption {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("a Vec takes any entries")
    }

    /// A site that declines sends no bytes.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>, Malformed> {
        if bytes.is_empty() {
            return Ok(None);
        }
        match postcard::take_from_bytes(bytes) {
            Ok((..=MOST_ENTRIES, _)) => postcard::from_bytes(bytes).map(Some).map_err(|_| Malformed),
            _ => Err(Malformed),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Transcript {
    /// The mark before the first entry, and that after the last.
    first: StreamMark,
    last: StreamMark,
    /// Each with the mark after it.
    entries: VecDeque<(Entry, StreamMark)>,
    bytes: usize,
}

impl Transcript {
    /// One that has nothing from before this mark.
    pub fn at(first: StreamMark) -> Self {
        Self { first, last: first, ..Self::default() }
    }

    /// That of a new stream.
    pub fn starting(layout: Layout) -> Self {
        let mut transcript = Self::default();
        transcript.push(Entry::Start(layout));
        transcript
    }

    pub fn mark(&self) -> StreamMark {
        self.last
    }

    pub fn push(&mut self, entry: Entry) {
        self.append(entry);
        self.trim();
    }

    /// It keeps all that it has until it is trimmed.
    pub fn append(&mut self, entry: Entry) {
        self.last = entry.mark_after(self.last);
        self.bytes += entry.size();
        self.entries.push_back((entry, self.last));
    }

    pub fn trim(&mut self) {
        while self.entries.len() > if self.bytes > MOST_BYTES { LEAST_ENTRIES } else { MOST_ENTRIES } {
            let (entry, mark) = self.entries.pop_front().expect("it has several");
            (self.bytes, self.first) = (self.bytes - entry.size(), mark);
        }
    }

    /// What a copy at this mark lacks, if all of that is here. It may have had the two directions in another order.
    pub fn since(&self, mark: StreamMark) -> Option<Vec<Entry>> {
        let marks = || [self.first].into_iter().chain(self.entries.iter().map(|(_, after)| *after));
        let requests = marks().position(|it| it.requests == mark.requests)?;
        let frames = marks().position(|it| it.frames == mark.frames)?;
        let lacking = |(at, (entry, _)): (usize, &(Entry, _))| {
            (at >= if matches!(entry, Entry::Frame(..)) { frames } else { requests }).then(|| entry.clone())
        };
        Some(self.entries.iter().enumerate().filter_map(lacking).collect())
    }

    /// The bytes of a large frame. The largest is passed over, since a first update is no sign of what comes next.
    pub fn large_frame(&self) -> usize {
        let frames = self.entries.iter().filter(|(entry, _)| matches!(entry, Entry::Frame(..)));
        let mut lengths = Vec::from_iter(frames.map(|(entry, _)| entry.size()));
        lengths.sort_unstable();
        lengths.iter().rev().nth(1).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(entries: &[Entry]) -> Transcript {
        let mut transcript = Transcript::default();
        entries.iter().for_each(|entry| transcript.push(entry.clone()));
        transcript
    }

    fn request(byte: u8) -> Entry {
        Entry::Request([byte].into())
    }

    fn frame(byte: u8) -> Entry {
        Entry::Frame([byte].into(), None)
    }

    #[test]
    fn a_copy_that_had_the_directions_in_another_order_catches_up_to_the_same_mark() {
        let site = with(&[frame(1), frame(2), request(1), frame(3), request(2), Entry::Takeover]);
        let had = [request(1), frame(1)];
        let lacking = site.since(with(&had).mark()).unwrap();
        assert_eq!(lacking, [frame(2), frame(3), request(2), Entry::Takeover]);
        assert_eq!(with(&[&had[..], &lacking].concat()).mark(), site.mark());
    }

    #[test]
    fn a_burst_is_kept_whole_until_it_has_been_passed_on() {
        let mut leader = with(&[frame(0)]);
        let standby = leader.mark();
        (1..200).for_each(|nth| leader.append(frame(nth)));
        assert_eq!(leader.since(standby).map(|it| it.len()), Some(199));
        leader.trim();
        assert_eq!(leader.since(standby), None);
    }

    #[test]
    fn a_copy_that_is_ahead_or_far_behind_or_of_another_stream_cannot_catch_up() {
        let frames = Vec::from_iter((0..100).map(frame));
        let site = with(&frames[..99]);
        let finds = |entries: &[Entry]| site.since(with(entries).mark()).is_some();
        assert_eq!(
            [&frames[..90], &frames[..], &frames[..9], &frames[1..90]].map(finds),
            [true, false, false, false]
        );
    }
}

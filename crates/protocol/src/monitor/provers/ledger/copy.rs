//! A ledger as a standby has it: the book, and the leader's end of each stream. It judges nothing.

use std::collections::BTreeMap;
use std::vec::IntoIter;

use serde::{Deserialize, Serialize};

use super::book::Book;
use super::panel::SiteRole;
use crate::message::Share;
use crate::message::ledger::{
    Bucket, Entry, Frame, Layout, Reply, Request, Statement, StreamMark, Transcript,
};
use crate::message::mirror::Heading;
use crate::message::stream::Malformed;
use crate::wire::ledger::{Abridged, LeaderCodec};
use crate::{SiteId, Workers};

/// A frame with more statements is not mirrored. A standby would decode it in one go, and miss its pings.
pub(super) const MOST_MIRRORED: usize = 1 << 17;

/// The same for a snapshot, which takes no decoding.
pub(super) const MOST_IN_SNAPSHOT: usize = 4 * MOST_MIRRORED;

/// Brings a copy of one stream up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    /// What it has carried since a mark.
    Entries(StreamMark, Vec<Entry>),
    /// A snapshot with its statements spelt out, as a standby takes it in, and as the last release sends it.
    Unabridged(Layout, StreamMark, Box<LeaderCodec>, Vec<(Bucket, Statement)>),
    /// All that it has come to.
    Snapshot(Layout, StreamMark, Abridged),
}

impl Piece {
    fn unabridged(self) -> Self {
        let Self::Snapshot(layout, mark, abridged) = self else { return self };
        let (codec, statements) = abridged.restore();
        Self::Unabridged(layout, mark, codec, statements)
    }
}

/// The leader's end of one site's stream. Its statements are in a book.
#[derive(Clone, Debug)]
pub(super) struct StreamCopy {
    pub layout: Layout,
    /// It is large, and each step goes through all of a rule's streams.
    pub codec: Box<LeaderCodec>,
    pub transcript: Transcript,
}

impl StreamCopy {
    pub fn new(layout: Layout) -> Self {
        Self { layout, codec: Box::new(new_codec(layout)), transcript: Transcript::starting(layout) }
    }

    /// `bare` are the buckets that are pushed with no rows.
    pub fn snapshot(&self, bare: Vec<Bucket>) -> Piece {
        Piece::Snapshot(self.layout, self.transcript.mark(), Abridged::new(self.codec.clone(), bare))
    }

    /// Reads what another end of the stream has, and adds to `changes` what it states. Gives the number of buckets that it
    /// speaks of.
    pub fn follow(
        &mut self,
        entry: Entry,
        changes: &mut Vec<(Bucket, Statement)>,
    ) -> Result<usize, Malformed> {
        let (mut request, mut size) = (None, 0);
        match &entry {
            Entry::Start(_) => return Err(Malformed),
            Entry::Takeover => self.codec.forget_requests(),
            Entry::Request(bytes) => request = Some(self.codec.overhear(bytes).map_err(|_| Malformed)?),
            Entry::EarlyRequest(bytes) => {
                let early = new_codec(self.layout).overhear(bytes).map_err(|_| Malformed)?;
                self.codec.expect_answer_to(request.insert(early));
            }
            Entry::Frame(bytes, spelling) => {
                match self.decode(bytes, spelling.as_deref()).inspect(|it| size = it.size())? {
                    Frame::Update(update) | Frame::Reply(Reply { update, .. }) => {
                        let is_floor =
                            |(_, statement): &(_, Statement)| !matches!(statement, Statement::Pushes(_));
                        if self.layout.pushes_all && update.changes.iter().any(is_floor) {
                            return Err(Malformed);
                        }
                        changes.extend(update.changes);
                    }
                    Frame::Answer(_) | Frame::Limits(_) => {}
                }
            }
        }
        self.transcript.push(entry);
        Ok(match request {
            Some(Request::Direct(direction)) => direction.directives.len(),
            Some(Request::Query { buckets, .. }) => buckets.len(),
            _ => size,
        })
    }

    /// The same for several, until they have spoken of `most` buckets. Gives the rest.
    fn follow_some(
        &mut self,
        mut entries: IntoIter<Entry>,
        mut most: usize,
        changes: &mut Vec<(Bucket, Statement)>,
    ) -> Result<Option<Piece>, Malformed> {
        // The leader has held the site to its credit.
        self.codec.begin_report(usize::MAX);
        while most > 0
            && let Some(entry) = entries.next()
        {
            most = most.saturating_sub(self.follow(entry, changes)?);
        }
        Ok((entries.len() > 0).then(|| Piece::Entries(self.transcript.mark(), entries.collect())))
    }

    fn decode(&mut self, bytes: &[u8], spelling: Option<&[u8]>) -> Result<Frame, Malformed> {
        let frame = [bytes].into_iter().chain(spelling).try_fold(None, |_, bytes| self.codec.decode(bytes));
        frame.ok().flatten().ok_or(Malformed)
    }
}

pub(super) fn new_codec(layout: Layout) -> LeaderCodec {
    LeaderCodec::new(layout.hashing, layout.dims)
}

/// The book has statements only of the sites that have a stream.
#[derive(Clone, Debug)]
pub(crate) struct LedgerCopy {
    /// That which a new leader would give each site.
    pub share: Share,
    pub(super) book: Book,
    pub(super) streams: BTreeMap<SiteId, StreamCopy>,
}

impl LedgerCopy {
    pub fn new(heading: &Heading) -> Self {
        let book = Book::new(heading.hashing, heading.dims);
        Self { share: Share(heading.share), book, streams: BTreeMap::new() }
    }

    pub fn marks(&self) -> impl Iterator<Item = (SiteId, StreamMark)> {
        self.streams.iter().map(|(site, stream)| (*site, stream.transcript.mark()))
    }

    pub fn statements(&self) -> usize {
        self.book.held()
    }

    /// Takes in a piece of each of some sites' streams, each until it has had `most` statements. Gives the rest of those
    /// that have one, and the errors. After an error it has nothing of that site.
    pub fn take(
        &mut self,
        pieces: BTreeMap<SiteId, Vec<u8>>,
        most: usize,
        workers: Workers,
    ) -> Vec<(SiteId, Result<Piece, Malformed>)> {
        self.book.workers = workers;
        let workers = workers.for_statements(pieces.values().map(Vec::len).sum());
        let pieces = workers.map(pieces.into_iter().collect(), |(site, bytes)| {
            (site, postcard::from_bytes(&bytes).map(Piece::unabridged))
        });
        let (mut opened, mut left) = (BTreeMap::new(), Vec::new());
        for (site, piece) in pieces {
            match piece.map_err(|_| Malformed).and_then(|piece| self.open(site, piece)) {
                Ok(entries) => _ = opened.insert(site, entries),
                Err(error) => left.push((site, Err(error))),
            }
        }
        let jobs =
            self.streams.iter_mut().filter_map(|(site, stream)| Some((*site, stream, opened.remove(site)?)));
        let read = workers.map(jobs.collect(), |(site, stream, entries)| {
            let mut changes = Vec::new();
            let rest = stream.follow_some(entries, most, &mut changes);
            (site, stream.layout.pushes_all, changes, rest)
        });
        self.book.state_all(&Vec::from_iter(read.iter().map(|(site, all, it, _)| (*site, *all, &it[..]))));
        left.extend(read.into_iter().filter_map(|(site, .., rest)| Some((site, rest.transpose()?))));
        let failed = Vec::from_iter(left.iter().filter(|(_, rest)| rest.is_err()).map(|(site, _)| *site));
        failed.iter().for_each(|site| _ = self.streams.remove(site));
        self.book.strike(&failed);
        left
    }

    /// Forgets the buckets that nobody speaks of any more, among so many that have changed.
    pub fn tidy(&mut self, most: usize) {
        self.book.tidy(most);
    }

    /// The site's statements go into the totals as they come, so that a new leader only has to take out the missing.
    fn begin(&mut self, site: SiteId, stream: StreamCopy) {
        self.book.strike(&[site]);
        self.book.count(site, Some(SiteRole { share: self.share, pushes_all: stream.layout.pushes_all }));
        self.streams.insert(site, stream);
    }

    /// Gives the entries that the site's stream is to follow.
    fn open(&mut self, site: SiteId, piece: Piece) -> Result<IntoIter<Entry>, Malformed> {
        let (mark, mut entries) = match piece {
            Piece::Entries(mark, entries) => (mark, entries.into_iter()),
            Piece::Snapshot(..) => return self.open(site, piece.unabridged()),
            Piece::Unabridged(layout, mark, codec, statements) => {
                let stream = StreamCopy { layout, codec, transcript: Transcript::at(mark) };
                self.begin(site, stream);
                self.book.state(site, layout.pushes_all, &statements);
                return Ok(IntoIter::default());
            }
        };
        if mark == StreamMark::default() {
            let Some(Entry::Start(layout)) = entries.next() else { return Err(Malformed) };
            self.begin(site, StreamCopy::new(layout));
        } else if self.streams.get(&site).is_none_or(|stream| stream.transcript.mark() != mark) {
            return Err(Malformed);
        }
        Ok(entries)
    }
}

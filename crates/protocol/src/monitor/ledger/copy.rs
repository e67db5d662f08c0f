//! A ledger as a standby has it: the book, and the leader's end of each stream. It judges nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::book::Book;
use super::panel::Role;
use crate::SiteId;
use crate::message::Share;
use crate::message::ledger::{
    Bucket, Entry, Frame, Layout, Reply, Request, Statement, StreamMark, Transcript,
};
use crate::message::mirror::Heading;
use crate::stream::Malformed;
use crate::wire::ledger::LeaderCodec;

/// A frame or a snapshot with more statements is not mirrored. A standby would read it in one go, and miss its pings.
pub(super) const MOST_MIRRORED: usize = 1 << 17;

/// Brings a copy of one stream up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    /// What it has carried since a mark.
    Entries(StreamMark, Vec<Entry>),
    Snapshot(Box<Snapshot>),
}

/// All that a stream has come to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    layout: Layout,
    mark: StreamMark,
    codec: LeaderCodec,
    statements: Vec<(Bucket, Statement)>,
}

/// The leader's end of one site's stream. Its statements are in a book.
#[derive(Clone, Debug)]
pub(super) struct StreamCopy {
    pub layout: Layout,
    pub codec: LeaderCodec,
    pub transcript: Transcript,
}

impl StreamCopy {
    pub fn new(layout: Layout) -> Self {
        Self { layout, codec: new_codec(layout), transcript: Transcript::starting(layout) }
    }

    pub fn snapshot(&self, statements: Vec<(Bucket, Statement)>) -> Piece {
        let (layout, mark, codec) = (self.layout, self.transcript.mark(), self.codec.clone());
        Piece::Snapshot(Box::new(Snapshot { layout, mark, codec, statements }))
    }

    /// Reads what another end of the stream has. Gives the number of buckets that it speaks of.
    pub fn follow(&mut self, entry: Entry, site: SiteId, book: &mut Book) -> Result<usize, Malformed> {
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
                        book.state(site, self.layout.pushes_all, &update.changes);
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
        self.streams.keys().map(|site| self.book.held_by(*site)).sum()
    }

    /// Takes in a piece until the `work`, in statements, is used up, and gives the rest. After an error it has nothing
    /// of that site.
    pub fn take(&mut self, site: SiteId, piece: Piece, work: &mut usize) -> Result<Option<Piece>, Malformed> {
        let outcome = self.apply(site, piece, work);
        if outcome.is_err() {
            self.streams.remove(&site);
            self.book.strike(&[site]);
        }
        outcome
    }

    /// Forgets the buckets that nobody speaks of any more, among so many that have changed.
    pub fn tidy(&mut self, most: usize) {
        self.book.tidy(most);
    }

    /// The site's statements go into the totals as they come, so that a new leader only has to take out the missing.
    fn begin(&mut self, site: SiteId, stream: StreamCopy) {
        self.book.strike(&[site]);
        self.book.count(site, Some(Role { share: self.share, pushes_all: stream.layout.pushes_all }));
        self.streams.insert(site, stream);
    }

    fn apply(&mut self, site: SiteId, piece: Piece, work: &mut usize) -> Result<Option<Piece>, Malformed> {
        let (mark, mut entries) = match piece {
            Piece::Entries(mark, entries) => (mark, entries.into_iter()),
            Piece::Snapshot(snapshot) => {
                let Snapshot { layout, mark, codec, statements } = *snapshot;
                let stream = StreamCopy { layout, codec, transcript: Transcript::at(mark) };
                self.begin(site, stream);
                self.book.state(site, layout.pushes_all, &statements);
                *work = work.saturating_sub(statements.len());
                return Ok(None);
            }
        };
        if mark == StreamMark::default() {
            let Some(Entry::Start(layout)) = entries.next() else { return Err(Malformed) };
            self.begin(site, StreamCopy::new(layout));
        } else if self.streams.get(&site).is_some_and(|stream| stream.transcript.mark() != mark) {
            return Err(Malformed);
        }
        let stream = self.streams.get_mut(&site).ok_or(Malformed)?;
        // The leader has held the site to its credit.
        stream.codec.begin_report(usize::MAX);
        while *work > 0
            && let Some(entry) = entries.next()
        {
            *work = work.saturating_sub(stream.follow(entry, site, &mut self.book)?);
        }
        Ok((entries.len() > 0).then(|| Piece::Entries(stream.transcript.mark(), entries.collect())))
    }
}

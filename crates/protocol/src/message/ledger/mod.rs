//! What the leader and a site say about a keyed rule. docs/internals/ledger.md explains it.
//!
//! They share one [`Stream`](super::stream::Stream). The leader writes [`Request`]s to it, and the site [`Frame`]s.
//! Orders and reports only carry its bytes.
//!
//! Keys that share a bucket are still told apart, at the cost of more bytes. Where two of them have debts, a site
//! states the larger with no id, and that counts against every key of the bucket. The hash is keyed by the name of the
//! fleet's first site. That need be no secret, since a client that could forge a collision could as well send the other
//! key.

mod limits;
pub(crate) mod own_limits;
mod packed;
mod rows;
pub(crate) mod sheet;
mod statement;
mod table;
mod transcript;
mod window;

use safezone_rules::GroupKey;

pub(crate) use self::limits::{LimitsChange, LimitsWriter};
pub use self::packed::Packed;
pub use self::rows::{KeyId, Rows, Sums};
pub use self::statement::{Bucket, Hashing, Mode, Statement};
pub(crate) use self::table::{Places, Table};
pub use self::transcript::StreamMark;
pub(crate) use self::transcript::{Entry, Layout, Resumption, Transcript};
pub use self::window::Window;
use super::Share;
pub use super::stream::Chunk;
use crate::Tick;

/// A site remembers the last so many keys that it was asked to [keep room for](Request::Reserve).
pub(crate) const MAX_RESERVED: usize = 1 << 17;

/// This many bytes take about one packet. A site may always send them unasked. Of a longer first update it sends nothing
/// until it has a wider window, since all sites start together and a part is of no use.
pub(crate) const PACKET_BYTES: usize = 1_400;

/// However little a step of the leader may do, a direction or a part of an update may have this many buckets.
pub(crate) const LEAST_PIECE: usize = 256;

/// A site keeps at most this many modes from one stream to the next. Its first update has them on top of its credit.
pub(crate) const MOST_INHERITED: usize = 1 << 20;

/// Names a stream. Of two that one leader has begun with a site for a rule, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    /// Names the leader's monitor.
    pub session: u64,
    /// How many streams that monitor has given up with this site.
    pub attempt: u64,
}

/// The part of an order that is about one keyed rule. An order that has none for a rule ends the site's stream.
#[derive(Clone, Debug, PartialEq)]
pub struct LedgerOrder {
    /// A site that has another stream starts this one.
    pub stream: StreamId,
    /// They are the same in every order of a stream.
    pub terms: Terms,
    /// How far the leader's copy of an earlier leader's stream has come, until the site has said whether it goes on from there.
    pub mirrored: Option<StreamMark>,
    /// Whether to send an update at every judged tick, even with no news.
    pub every_round: bool,
    /// Whether the leader takes [an update in parts](Update::into_parts), and [packed names](Reply::names). It says so until
    /// it has heard from the stream.
    pub takes_parts: bool,
    /// A site that has this many statements with a debt or a key makes no more unasked. It lists those keys as unwatched.
    pub credit: u64,
    /// The site may send this many bytes beyond those that `chunk` acknowledges.
    pub window: u64,
    /// Requests.
    pub chunk: Chunk,
}

/// What a stream's statements mean.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Terms {
    /// How keys get their ids and buckets.
    pub hashing: Hashing,
    /// The site's share of a limit on a count or a sum.
    pub share: Share,
    /// The site checks its statements at the multiples of this many ticks.
    pub interval: u64,
    /// The tick of the first update. A site that is several judged ticks past it starts at its latest.
    pub from: Tick,
    /// Whether the site pushes every key, whatever the directives say. What it states without a word is then `Pushes` with
    /// no rows. It is set for a rule with no zones, and in a storm.
    pub pushes_all: bool,
    /// The site also pushes each key that would have a debt if this number were the limit. After a restore, that shows the keys
    /// which only `recover_at` would keep firing.
    pub recover_at: Option<f64>,
}

/// The part of a report that is about one keyed rule. Every report that is `complete` has it, even with no bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct LedgerReport {
    /// The stream.
    pub stream: StreamId,
    /// How many streams this process had started before it, so that one which starts over is not taken to go on.
    pub start: u64,
    /// Whether its terms had a [`Terms::recover_at`] when they reached the site. An earlier release drops that.
    pub has_recover_at: bool,
    /// Frames.
    pub chunk: Chunk,
}

impl LedgerReport {
    /// The first byte of a chunk that is long and no routine, to be sent just ahead of it. It tells the leader that the
    /// link works, and that the rest is only slow.
    pub(crate) fn herald(&self) -> Option<Self> {
        let Chunk { offset, ref bytes, backlog, .. } = self.chunk;
        let is_routine = offset > 0 && backlog == 0 && bytes.len() <= 8 * PACKET_BYTES;
        (bytes.len() > PACKET_BYTES && !is_routine).then(|| {
            let backlog = backlog + bytes.len() as u64 - 1;
            Self {
                chunk: Chunk { bytes: bytes[..1].to_vec(), backlog, resend: false, ..self.chunk },
                ..*self
            }
        })
    }
}

/// From the leader. A site deals with requests in order, each as soon as it has sealed its tick.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Answered by [`Frame::Reply`].
    Direct(Direction),
    /// Answered by [`Frame::Answer`], even before the first update. It changes no statement.
    Query {
        /// It need not be a judged tick, and may be yet to come.
        tick: Tick,
        /// In order.
        buckets: Vec<Bucket>,
    },
    /// A full site is to keep room for these keys too. It is not answered.
    Reserve(Vec<GroupKey>),
    /// What follows it in the stream has bytes of its own, and waits for no other request. That is a change of the keys' own
    /// limits or, under a rule that has no table, a request for a sheet.
    Limits,
    /// Answered at once, by ids. The frames that the site has written meanwhile wait for those.
    Spell(Spelling),
    /// Until the next of these, the site keeps its table of this judged tick, and speaks of no later one unasked once its
    /// last update vouches for none. It is not answered.
    Hold(Option<Tick>),
}

/// Some of the ids that one frame has withheld.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spelling {
    /// The hash of all of them.
    pub hash: u64,
    /// How many they are.
    pub ids: u64,
    /// Those that are wanted, in order.
    pub places: Vec<u32>,
}

/// Changes what a site states. With no directives it only has the site speak of a tick.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Direction {
    /// The judged tick of the leader's round. It is not before [`Terms::from`].
    pub tick: Tick,
    /// In order, and each bucket once.
    pub directives: Vec<(Bucket, Mode)>,
    /// The buckets whose keys' names are wanted, in order.
    pub names: Vec<Bucket>,
    /// Whether the reply is worth no report of its own, and goes with the next.
    pub may_wait: bool,
}

/// From a site.
#[derive(Clone, Debug, PartialEq)]
pub enum Frame {
    /// Of a later tick than any update before it. The first of a stream states all that is not the default.
    Update(Update),
    /// To a [`Direction`].
    Reply(Reply),
    /// To a [`Request::Query`].
    Answer(Answer),
    /// Its statements are under this edition of the limits from its next update on. With none, it asks for all of them.
    Limits(Option<u64>),
}

impl Frame {
    /// See [`Update::is_part`].
    pub(crate) fn is_part(&self) -> bool {
        matches!(self, Self::Update(update) if update.is_part())
    }

    /// How many statements, rows and names it has.
    pub(crate) fn size(&self) -> usize {
        match self {
            Self::Update(update) => update.changes.len(),
            Self::Reply(Reply { update, earlier, names }) => {
                update.changes.len() + earlier.iter().map(|it| it.rows.len()).sum::<usize>() + names.len()
            }
            Self::Answer(answer) => answer.rows.len(),
            Self::Limits(_) => 0,
        }
    }
}

/// With these changes, all of a site's statements hold at a judged tick.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Update {
    /// The tick.
    pub tick: Tick,
    /// What the sums are made of. A window that is not like the last one is news.
    pub window: Window,
    /// With this, the statements hold at no later tick until another update says so. Without, they hold until one does.
    pub again: bool,
    /// Four times the binary logarithm of the records in the window, or 0 with none. The largest sites are asked first.
    pub size: u8,
    /// The same for one more than the keys in its table.
    pub keys: u8,
    /// In order. Each replaces the site's statement about its bucket.
    pub changes: Vec<(Bucket, Statement)>,
}

impl Update {
    /// Stands for the keys of a part. No table has so many.
    pub(crate) const PART: u8 = u8::MAX;

    /// The same in several frames of at most so many changes, since the leader and each standby decode a frame in one go.
    /// All but the last are [parts](Self::is_part).
    pub(crate) fn into_parts(mut self, most: usize) -> impl Iterator<Item = Self> {
        let count = self.changes.len().div_ceil(most).max(1);
        let (each, mut changes) =
            (self.changes.len().div_ceil(count), std::mem::take(&mut self.changes).into_iter());
        (1..=count).map(move |nth| Self {
            keys: if nth < count { Self::PART } else { self.keys },
            changes: changes.by_ref().take(each).collect(),
            ..self.clone()
        })
    }

    /// Whether it only has the first changes of the next update, and says nothing by itself.
    pub(crate) fn is_part(&self) -> bool {
        self.keys == Self::PART
    }
}

/// A site has followed a [`Direction`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reply {
    /// Of the last judged tick that the site has checked. It lists every bucket that had a directive, changed or not.
    pub update: Update,
    /// Those buckets' sums at each judged tick from the direction's until just before the update's, the oldest first.
    /// Nearly always there is none. Of more than [`Reply::MAX_EARLIER`], the oldest are left out.
    pub earlier: Vec<Answer>,
    /// The keys that the site had at the direction's tick, in the buckets whose names were wanted. Many take far less time
    /// to write and to read if they are in order, since they are then packed.
    pub names: Vec<GroupKey>,
}

impl Reply {
    /// Sites keep their tables for no more judged ticks than this.
    pub const MAX_EARLIER: usize = 10;
}

/// The sums of some buckets at one tick.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    /// The tick.
    pub tick: Tick,
    /// It has [`Caveat::Filling`](crate::Caveat::Filling) if the site has no table for that tick.
    pub window: Window,
    /// For each bucket that was asked for, in the same order.
    pub rows: Vec<Rows>,
}

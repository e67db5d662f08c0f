//! What the leader and a site say about one keyed rule. docs/groups.md explains the method.
//!
//! A site holds one **statement** about every key. By default it is that the key's margin is at least 0, which
//! takes no words. The site sends a **stream** of numbered updates with the statements that differ from that.

mod age;
mod floor;
mod packed;
mod piece;
mod update;

use std::sync::Arc;

use safezone_rules::{GroupKey, KeyLimits};
use serde::{Deserialize, Serialize};

pub use self::age::Age;
pub use self::floor::KeyFloor;
pub(crate) use self::packed::PACKED_BYTES;
pub(crate) use self::piece::PACKET_BYTES;
pub use self::piece::{Fetch, Part, Piece};
use crate::{Gaps, KeySet, Span, Tick};

/// A site's number for a key in its stream. It is free again once the key has been dropped.
pub type KeyNumber = u32;

/// The leader's number for a key in its directives. No two keys of one session have the same.
pub type Serial = u32;

/// The part of an order that is about one keyed rule. An order that has none for a rule ends the site's stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyedOrder {
    /// Names the leader's monitor of this rule. A later monitor of the same term has a higher one.
    pub session: u64,
    /// The site's share of a limit on a count or a sum, in units of 2^-32.
    pub share: u32,
    /// The most keys whose sums the site may state.
    pub room: u32,
    /// The site checks its statements at the multiples of this many ticks.
    pub interval: u64,
    /// Whether to send an update at each of those ticks, because a heartbeat goes then anyway.
    pub every_round: bool,
    /// What to state of keys that have no directive. `None` leaves that as it is.
    pub stance: Option<Stance>,
    /// The number of the last update that the leader holds; 0 if it needs a new stream.
    pub have: u64,
    /// Whether the leader knows that it lacks updates. A probe has them sent again in any case.
    pub resend: bool,
    /// The tick at which a new stream is to start.
    pub from: Tick,
    /// The directives that the site is not known to have.
    pub directives: Arc<Directives>,
    /// The sums that a cut is waiting for.
    pub query: Option<Arc<Query>>,
    /// How many bytes the site may send unasked. It only announces a larger [`Part`]. An older link leaves this out, and
    /// the site then sends everything.
    #[serde(skip)]
    pub allowance: Option<usize>,
    /// How the leader stands for room. A link before version 6 leaves this out, and the site then gives no ages.
    #[serde(skip)]
    pub space: Option<Space>,
}

/// Whether the leader has room for all the keys that sites name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    /// It has yet to hear the sites, which go by what the last leader said.
    Unknown,
    /// It has room to ask for all of them at once. A stream that starts need give only the ages under [`Age::PRESUMED`].
    Ample,
    /// It has room to hold them, and no more.
    Tight,
    /// It has refused some. Sites are to drop the keys that have left them, and to name a lent key again when it needs more.
    Short,
}

impl KeyedOrder {
    /// In place of the last update that the leader has: it has dropped the stream, and the same start would not help.
    pub const WANTS_NEW_STREAM: u64 = u64::MAX;

    /// Whether it takes more than about a packet.
    pub(crate) fn is_large(&self) -> bool {
        self.least_bytes() > PACKET_BYTES
    }

    /// About how many bytes it takes. Of very many names, only the first are counted.
    pub(crate) fn least_bytes(&self) -> usize {
        let keys = self.directives.serials.len() + self.query.as_ref().map_or(0, |query| query.serials.len());
        let names = self.directives.names.iter().take(PACKET_BYTES).map(|name| name.as_bytes().len());
        2 * keys + names.sum::<usize>()
    }
}

/// What a site states of the keys that have no directive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stance {
    /// A floor for each key whose margin is negative.
    #[default]
    Exceptions,
    /// Positive floors too, which cover the exceptions of other sites.
    Lend,
    /// The sums of every key. A key that it has not named has no records.
    Push,
}

/// What has changed in the leader's directives between two versions. They are the same for all sites.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directives {
    /// The version that these are the changes from. With 0, they replace all that the site holds.
    pub since: u64,
    /// The version that they lead to.
    pub version: u64,
    /// The keys.
    #[serde(with = "packed::ascending")]
    pub serials: Vec<Serial>,
    /// What to state of each.
    pub modes: Vec<Mode>,
    /// The names of the last of those keys, which are new since `since`.
    #[serde(with = "packed::names")]
    pub names: Vec<GroupKey>,
}

/// What a site is to state of one key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    /// Its sums.
    Push,
    /// A floor that lies under the margin by about the first amount, plus the second for each record.
    Floor(KeyFloor, KeyFloor),
    /// Whatever it states of keys that have no directive.
    Default,
}

impl Mode {
    /// For how many ticks the leader remembers such a directive. Sites remember it for twice as long.
    pub const fn lifetime(self) -> u64 {
        match self {
            Self::Push => u64::MAX,
            Self::Floor(..) => 36_000,
            Self::Default => 600,
        }
    }
}

/// Asks every site for the sums of some keys at a tick, and at judged ticks before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// Counts the queries of a session.
    pub id: u64,
    /// The last tick that is asked for.
    pub tick: Tick,
    /// How many ticks after that the answer is due, so that it can travel with a heartbeat.
    pub delay: u64,
    /// The keys.
    #[serde(with = "packed::ascending")]
    pub serials: Vec<Serial>,
    /// For each key, how many ticks are asked for.
    pub depths: Vec<u8>,
}

impl Query {
    /// The most ticks that are asked for any key. The last tick is asked for even with no keys, for its inputs.
    pub fn depth(&self) -> usize {
        self.depths.iter().copied().max().unwrap_or(1).max(1).into()
    }
}

/// The part of a report that is about one keyed rule.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct KeyedReport {
    /// The session that it belongs to.
    pub session: u64,
    /// Updates, in order. Some may have been sent before.
    pub updates: Vec<Arc<Update>>,
    /// The answer to a query.
    pub answer: Option<Arc<Answer>>,
    /// The parts that are too large to send unasked, or the pieces of one that has been asked for.
    #[serde(skip)]
    pub pieces: Vec<Piece>,
}

impl KeyedReport {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        self.updates.is_empty() && self.answer.is_none() && self.pieces.is_empty()
    }

    /// Every window that it describes.
    pub fn windows(&self) -> impl Iterator<Item = &Window> {
        let updates = self.updates.iter().map(|update| &update.window);
        updates.chain(self.answer.iter().flat_map(|answer| &answer.windows))
    }
}

/// How a site's statements have changed as of one tick. The lists take effect in the order of these fields.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Update {
    /// One more than that of the update before it.
    pub number: u64,
    /// The first update of a stream has the share that its floors are for. It replaces all earlier statements.
    pub start: Option<u32>,
    /// The ticks since the update before it. In the first of a stream, it is the tick itself.
    pub ticks: u64,
    /// The window. Its span is the difference from the last one that this stream has stated.
    pub window: Window,
    /// Whether the window's unwatched keys are only those that have come or gone since the update before it.
    pub amends_unwatched: bool,
    /// Whether the site will send an update at the next judged tick whatever happens, so that the leader waits for it.
    pub again: bool,
    /// The version of the directives that the site holds.
    pub version: u64,
    /// What the site states by default.
    pub stance: Stance,
    /// Four times the binary logarithm of the records in its window. The largest sites are asked to lend.
    pub size: u8,
    /// Keys that are back at the default, and whose numbers are free.
    pub dropped: Vec<KeyNumber>,
    /// Numbers for keys that are new to the stream…
    pub named: Vec<KeyNumber>,
    /// …and those keys.
    pub names: Vec<GroupKey>,
    /// Numbers for new keys that the leader has named in a directive…
    pub listed: Vec<KeyNumber>,
    /// …and their serials, each as the difference from the one before.
    pub serials: Vec<i128>,
    /// Keys whose statement is now a floor…
    pub floored: Vec<KeyNumber>,
    /// …and those floors.
    pub floors: Vec<KeyFloor>,
    /// Keys whose statement is now their sums, which start from zero.
    pub pushed: Vec<KeyNumber>,
    /// The keys whose sums have moved, by rank among all those whose sums are stated…
    pub moved: Vec<u32>,
    /// …and how far each of their sums has.
    pub differences: Vec<i128>,
    /// Keys of which the stream says more than a lent floor for the first time…
    pub aged: Vec<KeyNumber>,
    /// …and for how long the site has had each. They are given only if the order has a [`KeyedOrder::space`].
    pub ages: Vec<Age>,
}

impl Update {
    /// Roughly how many records the site's window has.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is from 1 to 2^64")]
    pub(crate) fn records(&self) -> u64 {
        if self.size == 0 { 0 } else { libm::exp2(f64::from(self.size) / 4.0) as u64 }
    }

    /// Whether it changes any statement.
    pub fn has_news(&self) -> bool {
        self.start.is_some() || !(self.floored.is_empty() && self.pushed.is_empty() && self.moved.is_empty())
    }
}

/// What a site's sums at one tick are made of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// The batches.
    pub span: Option<Span>,
    /// The ticks that the sums of no key cover. A site that is still filling has no sums, and states zeros.
    pub gaps: Gaps,
    /// Whether it leaves some keys unwatched. If it gives the sums of one of those as zeros, they are unknown.
    pub crowded: bool,
    /// If it is crowded, those keys, apart from any that are too long. An older link leaves this out, which makes it all keys.
    #[serde(skip)]
    pub unwatched: KeySet,
}

impl Window {
    /// Whether the site has no sums for the tick, so that it says nothing of any key.
    pub(crate) fn is_blank(&self) -> bool {
        self.gaps.has(&crate::Caveat::Filling)
    }

    /// Whether it may lack records of a key, although it has no gap.
    pub(crate) fn may_lack(&self, key: &GroupKey, limits: KeyLimits) -> bool {
        self.crowded
            && (key.as_bytes().len() > limits.max_key_bytes || self.unwatched.contains(key.as_bytes()))
    }

    /// Whether it differs from another in no more than how far both have slid.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        self.gaps.is_like(&other.gaps) && (self.crowded, &self.unwatched) == (other.crowded, &other.unwatched)
    }

    /// Adds to the keys that it leaves unwatched.
    pub(crate) fn leave_unwatched(&mut self, keys: &KeySet) {
        let was_crowded = std::mem::replace(&mut self.crowded, true);
        self.unwatched = if was_crowded { KeySet::union([&self.unwatched, keys]) } else { keys.clone() };
    }
}

/// A site's answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Answer {
    /// The query's id.
    pub id: u64,
    /// The window at each tick that was asked for, the latest first.
    pub windows: Vec<Window>,
    /// For each key, its sums at the latest tick, and then how each earlier tick's differ from the one after it.
    #[serde(serialize_with = "packed::serialize_signed")]
    pub sums: Vec<i128>,
}

impl Answer {
    /// What it counts for against [`Bounds::report_bytes`](crate::Bounds::report_bytes).
    pub(crate) fn bytes(&self) -> usize {
        bytes_of(self, &self.windows, size_of_val(&self.sums[..]))
    }

    /// Reads its sums, and takes their memory from `allowance`.
    pub(crate) fn unpack(id: u64, windows: Vec<Window>, sums: &[u8], allowance: &mut usize) -> Option<Self> {
        Some(Self { id, windows, sums: packed::Reader::new(sums, allowance).signed()? })
    }
}

/// The bytes of a part of a report, with these windows in it. A part that takes much `memory` once it is decoded counts
/// for more, so that a report of the default size stays within [`PACKED_BYTES`].
fn bytes_of(part: &impl Serialize, windows: &[Window], memory: usize) -> usize {
    /// Allows for the section that holds it, and for numbers that are filled in later.
    const FRAMING: usize = 64;
    const MEMORY_PER_BYTE: usize = 8;
    let packed = postcard::to_extend(part, Vec::new()).expect("a Vec takes any part").len();
    let unwatched: usize = windows.iter().filter(|it| it.crowded).map(|it| it.unwatched.bytes()).sum();
    FRAMING + unwatched + packed.max(memory / MEMORY_PER_BYTE)
}

//! What the leader asks a site, and what it answers. The links carry these as bytes, and no status rests on them.

use std::time::Duration;

use safezone_rules::distinct::Secret;
use safezone_rules::{GroupKey, Pins, Query};
use safezone_zones::Limit;
use serde::{Deserialize, Serialize};

use crate::score::Score;
use crate::{HashReply, HashRequest};

/// No message is longer, so that a report never waits long behind one.
pub const MAX_MESSAGE_BYTES: usize = 32 << 10;

/// Stands before each question. A site that knows another format answers [`UNREADABLE`]. Release 0.2.0 takes 0 and 1 for its own.
const FORMAT: u8 = 3;

/// The refusal of a site that runs another release. Every release has these words.
pub const UNREADABLE: &str = "it cannot read the question";

/// A question. It may be repeated under the same id, and then gets the same answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// From which tick on the site can read its log.
    Reach,
    /// Has it make its rows, and give some.
    Begin(Box<Scope>, Request),
    /// More of the rows that the question with this id had it make.
    More(u64, Request),
    /// The hashes behind some of those rows, if they are of a distinct count.
    Hashes(u64, HashRequest),
}

/// Which rows are meant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    /// What is added up.
    pub query: Query,
    /// Only the records with these values count. They are of fields in the query's `by`.
    pub pins: Pins,
    /// The fields that have a row for each combination of their values.
    pub split: Vec<String>,
    /// Its side says which rows come first.
    pub limit: Limit,
    /// The first tick that counts, even if the window reaches further back.
    pub since: u64,
    /// The last tick of the window.
    pub tick: u64,
    /// The `sums_fingerprint` of a running rule that has the sums.
    pub running: Option<u64>,
    /// Whether there are rows with no records, as a rule has groups: the silent keys that it remembers, or its one window.
    pub keeps_empty_rows: bool,
}

/// Which rows are wanted. A site speaks of each row only once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The rows with these keys.
    pub(crate) keys: Vec<GroupKey>,
    /// Others, for the site to choose.
    pub(crate) search: Option<Search>,
    /// The answer takes no more than this, unless its first row does.
    pub(crate) max_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Search {
    /// Each is a score, and a floor for it. The answer has a [`Rest`] for each.
    pub bounds: Vec<(Score, f64)>,
    pub pick: Pick,
    /// How many rows to pick.
    pub count: usize,
    /// If all rows that are left take no more than this, they are all sent, which saves every further round.
    pub whole_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Pick {
    /// The best by the bound with this index, as long as they are above its floor.
    Above(usize),
    /// Those that look best by the site's own records. A row with fewer of them than this is judged only by its weight.
    Promising(u64),
    Any,
}

/// A site's answer. The first two are the same in every release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// It is still making its rows.
    Working,
    /// Why it cannot answer.
    Refused(String),
    /// For [`Question::Reach`].
    Reach(u64),
    /// The running rule's sums will not do, and it was not asked in the lane that may read the log.
    NeedsLog,
    /// For [`Question::Begin`].
    Begun(Summary, Reply),
    /// For [`Question::More`].
    More(Reply),
    /// For [`Question::Hashes`].
    Hashes(HashReply),
}

/// All of one site's rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Their sums together.
    pub total: Vec<i128>,
    /// How many they are.
    pub rows: u64,
    /// Whether they were read from the log.
    pub is_from_log: bool,
    /// The first tick that the site has ever had records for, or 0 if it has removed some.
    pub first_tick: u64,
    /// What they lack.
    pub flaw: Option<String>,
    /// For how long it read its log.
    pub work: Duration,
}

/// What a [`Request`] asked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// The sums for each of the request's keys, as far as they fit. They are empty where the site has no such row.
    pub(crate) asked: Vec<Vec<i128>>,
    pub(crate) picked: Vec<(GroupKey, Vec<i128>)>,
    /// How many rows it has yet to speak of.
    pub(crate) left: u64,
    pub(crate) rests: Vec<Rest>,
}

/// The rows that a site has yet to speak of, by one score.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rest {
    /// None of them has a higher one.
    pub highest: f64,
    /// How many are above the floor.
    pub above: u64,
}

impl Scope {
    /// How much of a question it takes.
    pub fn bytes(&self) -> usize {
        size_of(self)
    }
}

impl Question {
    /// Its bytes, for the process with this incarnation.
    ///
    /// No other process answers. One that the leader does not believe may have an empty disk, or another machine's.
    pub fn encode(&self, incarnation: u64) -> Vec<u8> {
        let bytes = match self {
            Self::Begin(scope, _) if scope.query.secret != Secret::default() => {
                postcard::to_stdvec(&(FORMAT, incarnation, self, scope.query.secret))
            }
            _ => postcard::to_stdvec(&(FORMAT, incarnation, self)),
        };
        bytes.expect("a vector takes any message")
    }

    /// The incarnation and the question that have these bytes, if any have.
    pub fn decode(bytes: &[u8]) -> Option<(u64, Self)> {
        let bytes = bytes.strip_prefix(&[FORMAT]).filter(|_| bytes.len() <= MAX_MESSAGE_BYTES)?;
        let ((incarnation, mut question), rest) = postcard::take_from_bytes(bytes).ok()?;
        if let Self::Begin(scope, _) = &mut question {
            scope.query.secret = postcard::from_bytes(rest).unwrap_or_default();
        }
        Some((incarnation, question))
    }
}

impl Answer {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any message")
    }

    /// The answer that has these bytes, if any has.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(Some(bytes).filter(|_| bytes.len() <= MAX_MESSAGE_BYTES)?).ok()
    }
}

/// How many bytes a part of a message takes.
pub(crate) fn size_of(part: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(part, postcard::ser_flavors::Size::default())
        .expect("any size can be counted")
}

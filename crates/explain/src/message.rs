//! What the leader asks a site, and what it answers. The links carry these as bytes, and no status rests on them.

use safezone_rules::GroupKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Weights;

/// No message is longer, so that a report never waits long behind one.
pub const MAX_MESSAGE_BYTES: usize = 32 << 10;

/// A question. It says all that the site needs, so it may be repeated, also to a site that has restarted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// From which tick on the site can read its log.
    Reach,
    /// Some rows of a table.
    Rows(Scope, Request),
}

/// Which table is meant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The rule's fingerprint.
    pub rule: u64,
    /// The group's key, unless all keys count.
    pub key: Option<GroupKey>,
    /// The names of the fields to split by.
    pub by: Vec<String>,
    /// The first tick that counts, even if the window reaches further back.
    pub since: u64,
    /// The last tick of the window.
    pub tick: u64,
}

/// Which of a table's rows are wanted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// What ranks the rows. Without them the site ranks by what its own records suggest.
    pub weights: Option<Weights>,
    /// The rows with these keys…
    pub keys: Vec<GroupKey>,
    /// …and the best rows after this many…
    pub skip: usize,
    /// …up to this many, or all that are left if they are few…
    pub limit: usize,
    /// …as long as their scores are above this…
    pub floor: f64,
    /// …and the answer takes no more than this.
    pub max_bytes: usize,
}

/// A site's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// It is still reading its log.
    Working,
    /// Why it cannot answer.
    Refused(String),
    /// For [`Question::Reach`].
    Reach(u64),
    /// For [`Question::Rows`], with what the log lacks in that window, if anything.
    Rows(Rows, Option<String>),
}

/// What a [`Request`] asked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    /// The sums of the whole table.
    pub total: Vec<i128>,
    /// The sums for each of the request's keys, as far as they fit. They are `None` where the table has no such row.
    pub asked: Vec<Option<Vec<i128>>>,
    /// The next best rows, in order.
    pub best: Vec<(GroupKey, Vec<i128>)>,
    /// The score of the best row after those, if there is one.
    pub rest: Option<f64>,
}

/// A message's bytes.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a vector takes any message")
}

/// The message that has these bytes, if any has.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok().filter(|_| bytes.len() <= MAX_MESSAGE_BYTES)
}

/// How many bytes a part of a message takes.
pub(crate) fn size_of(part: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(part, postcard::ser_flavors::Size::default())
        .expect("any size can be counted")
}

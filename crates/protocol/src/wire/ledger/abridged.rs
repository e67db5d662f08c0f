//! A stream's codec and its statements, as a standby is sent them. Each statement is there once, and sorted lists are gaps.

use serde::{Deserialize, Serialize};

use super::LeaderCodec;
use crate::message::ledger::{Bucket, Rows, Statement};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Abridged {
    codec: Box<LeaderCodec>,
    /// The buckets that are pushed with no rows, which the codec does not hold.
    bare: Vec<Bucket>,
}

impl Abridged {
    pub fn new(mut codec: Box<LeaderCodec>, mut bare: Vec<Bucket>) -> Self {
        codec.end.frames.held.abridge();
        bare.sort_unstable();
        let directed = &mut codec.end.requests.directed;
        *directed = gaps(directed.iter()).into();
        Self { codec, bare: gaps(bare) }
    }

    /// The codec as it was, and every statement that has a floor or a row, or is bare.
    pub fn restore(self) -> (Box<LeaderCodec>, Vec<(Bucket, Statement)>) {
        let Self { mut codec, bare } = self;
        let directed = &mut codec.end.requests.directed;
        *directed = Vec::from_iter(after_gaps(directed.iter())).into();
        let held = &mut codec.end.frames.held;
        held.restore();
        let bare = after_gaps(bare).map(|bucket| (bucket, Statement::Pushes(Rows::NONE)));
        let mut statements = Vec::from_iter(held.statements().chain(bare));
        statements.sort_unstable_by_key(|(bucket, _)| *bucket);
        (codec, statements)
    }
}

fn gaps(sorted: impl IntoIterator<Item = Bucket>) -> Vec<Bucket> {
    sorted
        .into_iter()
        .scan(0, |last, it: Bucket| Some(it.wrapping_sub(std::mem::replace(last, it))))
        .collect()
}

fn after_gaps(gaps: impl IntoIterator<Item = Bucket>) -> impl Iterator<Item = Bucket> {
    gaps.into_iter().scan(0, |last: &mut Bucket, gap| {
        *last = last.wrapping_add(gap);
        Some(*last)
    })
}

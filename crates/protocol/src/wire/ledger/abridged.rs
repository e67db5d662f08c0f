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
        for sorted in [&mut codec.end.requests.directed, &mut bare] {
            sorted.iter_mut().fold(0, |last, bucket| std::mem::replace(bucket, bucket.wrapping_sub(last)));
        }
        Self { codec, bare }
    }

    /// The codec as it was, and every statement that has a floor or a row, or is bare.
    pub fn restore(self) -> (Box<LeaderCodec>, Vec<(Bucket, Statement)>) {
        let Self { mut codec, mut bare } = self;
        for gaps in [&mut codec.end.requests.directed, &mut bare] {
            gaps.iter_mut().fold(0, |last: Bucket, gap| {
                *gap = last.wrapping_add(*gap);
                *gap
            });
        }
        let held = &mut codec.end.frames.held;
        held.restore();
        let bare = bare.into_iter().map(|bucket| (bucket, Statement::Pushes(Rows::NONE)));
        let mut statements = Vec::from_iter(held.statements().chain(bare));
        statements.sort_unstable_by_key(|(bucket, _)| *bucket);
        (codec, statements)
    }
}

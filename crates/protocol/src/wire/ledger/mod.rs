//! The bytes of a ledger's [`Request`]s and [`Frame`]s. docs/internals/ledger.md says what each part costs.
//!
//! Each end of a stream has a codec, which learns from all that the stream has carried. So every frame must be decoded
//! once and in order, and a new stream needs new codecs. After an error the stream is of no more use.

mod arithmetic;
mod coder;
mod frames;
mod held;
mod requests;
mod statement;
#[cfg(test)]
mod tests;
mod window;

use self::coder::{Chances, Coder};
use self::frames::Frames;
use self::requests::Requests;
use super::WireError;
use crate::message::ledger::{Direction, Frame, Hashing, Request, Update};

/// What a stream's buckets and rows are like.
#[derive(Clone, Copy, Debug)]
struct Shape {
    hashing: Hashing,
    dims: usize,
}

impl Shape {
    /// How many buckets there are.
    fn buckets(self) -> u64 {
        1 << (u64::BITS - self.hashing.rest_bits())
    }
}

/// What both ends of a stream remember.
#[derive(Clone, Debug)]
struct End {
    requests: Requests,
    request_chances: Chances,
    frames: Frames,
    frame_chances: Chances,
}

impl End {
    fn new(hashing: Hashing, dims: usize) -> Self {
        let shape = Shape { hashing, dims };
        Self {
            requests: Requests::new(shape),
            request_chances: Chances::default(),
            frames: Frames::new(shape),
            frame_chances: Chances::default(),
        }
    }
}

/// The leader's end of a stream.
#[derive(Clone, Debug)]
pub struct LeaderCodec(End);

impl LeaderCodec {
    /// For a new stream about a rule with `dims` sums.
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        Self(End::new(hashing, dims))
    }

    /// The bytes of the next request. One that breaks its type's rules gets bytes that the site refuses.
    pub fn encode(&mut self, request: &Request) -> Vec<u8> {
        let End { requests, request_chances, frames, .. } = &mut self.0;
        frames.expect_answer_to(request);
        Coder::write(request_chances, request, |coder| requests.code(coder, request))
    }

    /// The next frame. Its lists are in order, its ids in their buckets, and it answers the oldest request of its kind.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Frame, WireError> {
        let End { frames, frame_chances, .. } = &mut self.0;
        Coder::read(frame_chances, bytes, |coder| frames.code(coder, &Frame::Update(Update::default())))
    }
}

/// A site's end of a stream.
#[derive(Clone, Debug)]
pub struct SiteCodec(End);

impl SiteCodec {
    /// For a new stream about a rule with `dims` sums.
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        Self(End::new(hashing, dims))
    }

    /// The next request. Its lists are in order.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Request, WireError> {
        let End { requests, request_chances, frames, .. } = &mut self.0;
        let blank = Request::Direct(Direction::default());
        let request = Coder::read(request_chances, bytes, |coder| requests.code(coder, &blank))?;
        frames.expect_answer_to(&request);
        Ok(request)
    }

    /// The bytes of the next frame. One that breaks its type's rules gets bytes that the leader refuses.
    pub fn encode(&mut self, frame: &Frame) -> Vec<u8> {
        let End { frames, frame_chances, .. } = &mut self.0;
        Coder::write(frame_chances, frame, |coder| frames.code(coder, frame))
    }
}

//! The bytes of a ledger's [`Request`]s and [`Frame`]s. docs/internals/ledger.md says what each part costs.
//!
//! Each end of a stream has a codec, which learns from all that the stream has carried. So every frame must be decoded
//! once and in order, and a new stream needs new codecs. After an error the stream is of no more use.

mod arithmetic;
mod coder;
mod frames;
mod held;
mod requests;
mod room;
mod statement;
#[cfg(test)]
mod tests;
mod window;

use self::coder::{Chances, Coder};
use self::frames::Frames;
use self::requests::Requests;
use self::room::Room;
use super::WireError;
use crate::message::ledger::{Direction, Frame, Hashing, Request, Update};

/// What a stream's buckets and rows are like.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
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
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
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

    fn read_request(&mut self, bytes: &[u8], memory: usize) -> Result<Request, WireError> {
        let Self { requests, request_chances, .. } = self;
        let blank = Request::Direct(Direction::default());
        Ok(Coder::read(request_chances, bytes, |coder| coder.within(memory, |it| requests.code(it, &blank)))?
            .0)
    }
}

/// The leader's end of a stream.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct LeaderCodec(End, Room);

impl LeaderCodec {
    /// For a new stream about a rule with `dims` sums.
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        Self(End::new(hashing, dims), Room::new(dims))
    }

    /// The bytes of the next request. One that breaks its type's rules gets bytes that the site refuses.
    pub fn encode(&mut self, request: &Request) -> Vec<u8> {
        self.expect_answer_to(request);
        let End { requests, request_chances, .. } = &mut self.0;
        Coder::write(request_chances, request, |coder| requests.code(coder, request))
    }

    /// Reads the next request that a copy of this codec has encoded, and is then in the same state as that.
    pub fn overhear(&mut self, bytes: &[u8]) -> Result<Request, WireError> {
        self.0
            .read_request(bytes, room::for_request(bytes.len()))
            .inspect(|request| self.expect_answer_to(request))
    }

    /// The site will answer this request next. Call it for one that another codec has encoded.
    pub fn expect_answer_to(&mut self, request: &Request) {
        self.0.frames.expect_answer_to(request);
        self.1.expect_answer_to(request);
    }

    /// The site will answer none of the requests so far.
    pub fn forget_requests(&mut self) {
        self.0.frames.forget_requests();
        self.1.forget_requests();
    }

    /// The next frames have come in one report, from a site with this much credit. They share the memory which that allows.
    pub fn begin_report(&mut self, credit: usize) {
        self.1.begin_report(credit, self.0.frames.held());
    }

    /// The next frame. Its lists are in order, its ids in their buckets, and it answers the oldest request of its kind.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Frame, WireError> {
        let End { frames, frame_chances, .. } = &mut self.0;
        let (memory, blank) =
            (self.1.for_frame(bytes.len(), frames.held()), Frame::Update(Update::default()));
        let (frame, taken) =
            Coder::read(frame_chances, bytes, |coder| coder.within(memory, |it| frames.code(it, &blank)))?;
        self.1.note_frame(&frame, taken);
        Ok(frame)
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
        self.0.read_request(bytes, usize::MAX).inspect(|request| self.expect_answer_to(request))
    }

    /// As [`LeaderCodec::expect_answer_to`].
    pub fn expect_answer_to(&mut self, request: &Request) {
        self.0.frames.expect_answer_to(request);
    }

    /// As [`LeaderCodec::forget_requests`].
    pub fn forget_requests(&mut self) {
        self.0.frames.forget_requests();
    }

    /// The bytes of the next frame. One that breaks its type's rules gets bytes that the leader refuses.
    pub fn encode(&mut self, frame: &Frame) -> Vec<u8> {
        let End { frames, frame_chances, .. } = &mut self.0;
        Coder::write(frame_chances, frame, |coder| frames.code(coder, frame))
    }
}

//! The bytes of a ledger's [`Request`]s and [`Frame`]s. docs/internals/ledger.md has the outline.
//!
//! Each end of a stream has a codec, which learns from all that the stream has carried. So every frame must be decoded
//! once and in order, and a new stream needs new codecs. After an error the stream is of no more use.
//!
//! A reply names no bucket, and follows the order of its request. A bucket that the stream has lately spoken of is
//! named by its place among those, and any other takes about 20 bits.

mod abridged;
mod arithmetic;
mod bucket_list;
mod chances;
mod coder;
mod frames;
mod held;
mod names;
mod parity;
mod requests;
mod room;
mod seal;
mod statement;
#[cfg(test)]
mod tests;
mod window;
mod withheld;

pub(crate) use self::abridged::Abridged;
use self::chances::Chances;
use self::coder::Coder;
use self::frames::Frames;
use self::requests::Requests;
use self::room::Room;
pub use self::seal::is_spelling;
use self::withheld::{Guesser, Withholder};
use super::WireError;
use crate::message::ledger::{Bucket, Direction, Frame, Hashing, KeyId, Request, Spelling, Update};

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
        Ok(Coder::read(request_chances, bytes, |coder| {
            coder.within(memory, |it| requests.code(it, &blank, requests.needs))
        })?
        .0)
    }
}

/// The leader's end of a stream.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct LeaderCodec {
    end: End,
    room: Room,
    guesser: Guesser,
}

impl LeaderCodec {
    /// For a new stream about a rule with `dims` sums.
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        Self { end: End::new(hashing, dims), room: Room::new(dims), guesser: Guesser::new(hashing) }
    }

    /// The bytes of the next request. One that breaks its type's rules gets bytes that the site refuses.
    pub fn encode(&mut self, request: &Request) -> Vec<u8> {
        self.expect_answer_to(request);
        let End { requests, request_chances, .. } = &mut self.end;
        Coder::write(request_chances, request, |coder| requests.code(coder, request, self.guesser.needs))
    }

    /// Reads the next request that a copy of this codec has encoded, and is then in the same state as that.
    pub fn overhear(&mut self, bytes: &[u8]) -> Result<Request, WireError> {
        self.end
            .read_request(bytes, room::for_request(bytes.len()))
            .inspect(|request| self.expect_answer_to(request))
    }

    /// The site will answer this request next. Call it for one that another codec has encoded.
    pub fn expect_answer_to(&mut self, request: &Request) {
        self.end.frames.expect_answer_to(request);
        self.room.expect_answer_to(request);
    }

    /// The tick that the site last spoke of, or 0 if it has yet to state its keys, and the gaps in those sums.
    pub fn last_heard(&self) -> (crate::Tick, crate::Gaps) {
        self.end.frames.last()
    }

    /// The site will answer none of the requests so far.
    pub fn forget_requests(&mut self) {
        self.end.frames.forget_requests();
        self.room.forget_requests();
    }

    /// The next frames have come in one report, from a site with this much credit. They share the memory which that allows.
    pub fn begin_report(&mut self, credit: usize) {
        self.room.begin_report(credit, self.end.frames.held());
    }

    /// The next frame. Its lists are in order, its ids in their buckets, and it answers the oldest request of its kind.
    ///
    /// It is `None` for a frame that has withheld ids, which [`Self::fill`] then gives. Until it has, only
    /// [spellings](is_spelling) may be decoded.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Option<Frame>, WireError> {
        if is_spelling(bytes) {
            self.guesser.take_spelling(bytes);
            return self.fill(|_| None);
        }
        if self.lacks_ids() {
            return Err(WireError("the frame before it still lacks ids"));
        }
        let End { frames, frame_chances, .. } = &mut self.end;
        frames.held.prefetch_for(bytes.len());
        let blank = Frame::Update(Update::default());
        let memory = self.room.for_frame(bytes.len(), frames.held());
        let read =
            |coder: &mut Coder<'_, _>| coder.within(memory, |it| frames.with_ids(it, &blank, |_| None));
        let ((frame, ids), taken) = Coder::read(frame_chances, bytes, read)?;
        self.room.note_frame(&frame, taken);
        Ok(self.guesser.begin(frame, ids).map(|(frame, ids)| frames.fill(frame, ids)))
    }

    /// The frame that [lacks ids](Self::lacks_ids), if they follow from a guess for each bucket.
    pub fn fill(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) -> Result<Option<Frame>, WireError> {
        Ok(self.guesser.solve(guess)?.map(|(frame, ids)| self.end.frames.fill(frame, ids)))
    }

    /// How many statements it holds.
    pub(crate) fn held(&self) -> usize {
        self.end.frames.held()
    }

    /// Whether a frame waits for the ids that it has withheld.
    pub fn lacks_ids(&self) -> bool {
        self.guesser.riddle().is_some()
    }

    /// The request for what that frame lacks, unless one is under way.
    pub fn ask_for_ids(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) -> Option<Request> {
        self.guesser.ask(guess).map(Request::Spell)
    }

    /// How many ids the site has yet to spell, if it has been asked for any.
    pub fn asked_ids(&self) -> Option<usize> {
        self.guesser.riddle()?.asked()
    }

    /// Call it after each frame. Later requests tell the site how many checks such guesses need.
    pub fn rate_guesses(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) {
        self.guesser.rate(guess);
    }

    /// The spelling from which a copy of this codec gets the last frame with no guess, if that withheld ids.
    /// Call it before [`Self::rate_guesses`].
    pub fn last_spelling(&self) -> Option<Vec<u8>> {
        self.guesser.last_spelling()
    }
}

/// A site's end of a stream.
#[derive(Clone, Debug)]
pub struct SiteCodec {
    end: End,
    withholder: Withholder,
}

impl SiteCodec {
    /// For a new stream about a rule with `dims` sums.
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        Self { end: End::new(hashing, dims), withholder: Withholder::new(hashing) }
    }

    /// The same, but it leaves out the ids that the leader is likely to have. For a rule that `is_urgent`, it takes more care
    /// to spare a round trip.
    pub fn withholding(mut self, is_urgent: bool) -> Self {
        self.withholder.begin(is_urgent);
        self
    }

    /// As [`LeaderCodec::last_spelling`].
    pub fn last_spelling(&self) -> Option<Vec<u8>> {
        self.withholder.last_spelling()
    }

    /// The bytes that answer [`Request::Spell`].
    pub fn spell(&self, wanted: &Spelling) -> Result<Vec<u8>, WireError> {
        self.withholder.spell(wanted)
    }

    /// The next request. Its lists are in order.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Request, WireError> {
        self.end.read_request(bytes, usize::MAX).inspect(|request| self.expect_answer_to(request))
    }

    /// As [`LeaderCodec::expect_answer_to`].
    pub fn expect_answer_to(&mut self, request: &Request) {
        self.end.frames.expect_answer_to(request);
    }

    /// As [`LeaderCodec::forget_requests`].
    pub fn forget_requests(&mut self) {
        self.end.frames.forget_requests();
    }

    /// The bytes of the next frame. One that breaks its type's rules gets bytes that the leader refuses.
    pub fn encode(&mut self, frame: &Frame) -> Vec<u8> {
        let End { frames, frame_chances, requests, .. } = &mut self.end;
        let seal = |ids: &[KeyId]| self.withholder.seal(frame, ids, requests.needs);
        Coder::write(frame_chances, frame, |coder| Ok(frames.with_ids(coder, frame, seal)?.0))
    }
}

//! The frames that have come from a site and have yet to be read. One that lacks ids holds up those behind it.

use std::collections::VecDeque;

use super::recorder::Recorder;
use crate::message::ledger::{Bucket, Frame, KeyId};
use crate::message::stream::Malformed;
use crate::wire::ledger::is_spelling;
use crate::{LogId, Now, Tick};

/// No correct site sends frames that take more memory than this before it spells the ids of an earlier one.
const MOST_MEMORY: usize = 64 << 20;

/// What the latest report said of a frame's site, once that frame was complete.
#[derive(Clone, Copy, Debug)]
pub(super) struct FrameOrigin {
    pub through: Tick,
    pub log: LogId,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Unread {
    frames: VecDeque<(Vec<u8>, FrameOrigin)>,
    /// The one before them if it lacks ids, with since when on the steady clock, and its bytes.
    lacking: Option<(FrameOrigin, (u64, usize))>,
    latest: Option<FrameOrigin>,
}

impl Unread {
    /// A report that was overtaken can complete the frames of later ones.
    pub fn latest_with(&mut self, origin: FrameOrigin) -> FrameOrigin {
        *self.latest.insert(self.latest.filter(|it| it.through > origin.through).unwrap_or(origin))
    }

    pub fn push(&mut self, bytes: Vec<u8>, origin: FrameOrigin) {
        self.frames.push_back((bytes, origin));
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.lacking.is_none()
    }

    /// The place of the first that need not wait for ids.
    pub fn next_place(&self) -> Option<usize> {
        self.frames.iter().position(|(bytes, _)| self.lacking.is_none() || is_spelling(bytes))
    }

    /// The bytes of the frame that [`Self::next`] will give, if it has come.
    pub fn next_bytes(&self) -> Option<usize> {
        self.lacking.map(|(_, (_, bytes))| bytes).or(self.frames.front().map(|(bytes, _)| bytes.len()))
    }

    pub fn lacks_ids_since(&self) -> Option<(u64, usize)> {
        self.lacking.map(|(_, since)| since)
    }

    /// The next frame that has all its ids. Spellings overtake the frames that wait.
    pub fn next(
        &mut self,
        now: Now,
        recorder: &mut Recorder,
        guess: &impl Fn(Bucket) -> Option<KeyId>,
    ) -> Result<Option<(Frame, FrameOrigin)>, Malformed> {
        let mut frame = None;
        while frame.is_none() {
            let (next, Self { frames, lacking, .. }) = (self.next_place(), &mut *self);
            let Some((bytes, origin)) = next.and_then(|at| frames.remove(at)) else {
                frame = recorder.fill(guess)?;
                break;
            };
            *lacking = lacking.or((!is_spelling(&bytes)).then_some((origin, (now.steady_ms, bytes.len()))));
            frame = recorder.decode(&bytes)?;
        }
        let Some(frame) = frame else {
            let memory: usize = self.frames.iter().map(|it| size_of_val(it) + it.0.len()).sum();
            return if memory > MOST_MEMORY { Err(Malformed) } else { Ok(None) };
        };
        recorder.rate_guesses(guess);
        Ok(self.lacking.take().map(|(origin, _)| (frame, origin)))
    }
}

//! What each end of a stream keeps about the ids that frames withhold behind a [`Seal`].

use std::collections::VecDeque;

use super::parity::NUMBER_BITS;
use super::seal::{Need, Riddle, Seal, spelling, whole_spelling};
use crate::message::ledger::{Bucket, Frame, Hashing, KeyId, Spelling};
use crate::wire::WireError;

/// A site can spell the ids of its last so many frames that withheld any, but no more ids than this before the last few.
const KEPT_FRAMES: usize = 128;
const KEPT_IDS: usize = 1 << 16;
const LEAST_KEPT_FRAMES: usize = 16;

/// So many ids would take a first update more round trips than asking for them does.
const MANY_IDS: usize = 1_000;

/// Guesses are rated by no more of a frame's ids than this.
const RATED_IDS: usize = 256;

/// The ids at the end of a frame. With a seal, each only shows its bucket.
pub type Deferred = (Vec<KeyId>, Option<Seal>);

/// The leader knows more of the keys that it has asked for than of others, so there is a [`Need`] for each.
fn kind_of(frame: &Frame) -> usize {
    usize::from(!matches!(frame, Frame::Update(_)))
}

/// A site's end.
#[derive(Clone, Debug)]
pub struct Withholder {
    hashing: Hashing,
    /// Whether the rule is urgent. With `None` it withholds nothing.
    urgency: Option<bool>,
    /// How many new ids its last two updates had, once there has been one.
    updates: Option<[usize; 2]>,
    /// The ids that it has lately withheld, by their hashes. The oldest come first.
    kept: VecDeque<(u64, Vec<KeyId>)>,
    /// Whether the last of those are of the last frame.
    has_sealed: bool,
}

impl Withholder {
    pub fn new(hashing: Hashing) -> Self {
        Self { hashing, urgency: None, updates: None, kept: VecDeque::new(), has_sealed: false }
    }

    pub fn begin(&mut self, is_urgent: bool) {
        self.urgency = (self.hashing.rest_bits() <= NUMBER_BITS).then_some(is_urgent);
    }

    /// What to send in place of a frame's new ids, if anything.
    pub fn seal(&mut self, frame: &Frame, ids: &[KeyId], needs: [Need; 2]) -> Option<Seal> {
        self.has_sealed = false;
        // Each part that lacked ids would hold up the next for a round trip.
        let is_urgent = self.urgency.filter(|_| !frame.is_part())?;
        if let Frame::Update(_) = frame {
            let [older, old] = self.updates.unwrap_or_default();
            let is_first = self.updates.replace([old, ids.len()]).is_none();
            // The keys of a first update or a storm may all be new to the leader.
            if (is_urgent && ids.len() > 3 * older.min(old)) || (is_first && ids.len() < MANY_IDS) {
                return None;
            }
        }
        let seal = Seal::of(self.hashing, ids, needs[kind_of(frame)], is_urgent)?;
        self.kept.push_back((seal.hash, ids.to_vec()));
        let mut all: usize = self.kept.iter().map(|(_, ids)| ids.len()).sum();
        while self.kept.len() > if all > KEPT_IDS { LEAST_KEPT_FRAMES } else { KEPT_FRAMES } {
            all -= self.kept.pop_front().map_or(0, |(_, ids)| ids.len());
        }
        self.has_sealed = true;
        Some(seal)
    }

    pub fn last_spelling(&self) -> Option<Vec<u8>> {
        self.kept.back().filter(|_| self.has_sealed).map(|(hash, ids)| spelling(*hash, ids.iter().copied()))
    }

    pub fn spell(&self, wanted: &Spelling) -> Result<Vec<u8>, WireError> {
        let found = self.kept.iter().rfind(|(hash, _)| *hash == wanted.hash);
        let (hash, ids) = found.ok_or(WireError("those ids are no longer kept"))?;
        Ok(spelling(*hash, wanted.places.iter().filter_map(|place| ids.get(*place as usize).copied())))
    }
}

/// The leader's end.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Guesser {
    hashing: Hashing,
    pub needs: [Need; 2],
    /// A codec is not copied while it has one.
    #[serde(skip)]
    waiting: Option<Box<(Frame, Riddle)>>,
    /// The last frame that had all its ids, until the guesses have been rated by it.
    #[serde(skip)]
    last: Option<Solved>,
    has_had_update: bool,
}

#[derive(Clone, Debug)]
struct Solved {
    kind: usize,
    ids: Vec<KeyId>,
    was_sealed: bool,
}

impl Guesser {
    pub fn new(hashing: Hashing) -> Self {
        Self { hashing, needs: [Need::USUAL; 2], waiting: None, last: None, has_had_update: false }
    }

    /// Gives a frame back with its ids, or keeps it until it has them.
    pub fn begin(&mut self, frame: Frame, (ids, seal): Deferred) -> Option<(Frame, Vec<KeyId>)> {
        let Some(seal) = seal else { return Some(self.finish(frame, ids, false)) };
        self.waiting = Some(Box::new((frame, Riddle::new(self.hashing, seal, &ids))));
        None
    }

    pub fn solve(
        &mut self,
        guess: impl Fn(Bucket) -> Option<KeyId>,
    ) -> Result<Option<(Frame, Vec<KeyId>)>, WireError> {
        let Some(ids) = self.riddle().map_or(Ok(None), |riddle| riddle.solve(guess))? else {
            return Ok(None);
        };
        Ok(self.waiting.take().map(|waiting| self.finish(waiting.0, ids, true)))
    }

    fn finish(&mut self, frame: Frame, ids: Vec<KeyId>, was_sealed: bool) -> (Frame, Vec<KeyId>) {
        let solved = || Solved { kind: kind_of(&frame), ids: ids.clone(), was_sealed };
        self.last = (was_sealed || !frame.is_part()).then(solved);
        (frame, ids)
    }

    pub fn riddle(&self) -> Option<&Riddle> {
        self.waiting.as_deref().map(|(_, riddle)| riddle)
    }

    pub fn ask(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) -> Option<Spelling> {
        let (_, riddle) = self.waiting.as_deref_mut()?;
        riddle.asked().is_none().then(|| riddle.ask(guess))
    }

    pub fn take_spelling(&mut self, bytes: &[u8]) {
        self.waiting.iter_mut().for_each(|waiting| waiting.1.take(bytes));
    }

    pub fn last_spelling(&self) -> Option<Vec<u8>> {
        self.last.as_ref().filter(|it| it.was_sealed).map(|it| whole_spelling(self.hashing, &it.ids))
    }

    /// The first update is no sign of what comes next.
    pub fn rate(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) {
        let Some(Solved { kind, ids, .. }) = self.last.take() else { return };
        let has_begun = self.has_had_update || kind == 0;
        if std::mem::replace(&mut self.has_had_update, has_begun) {
            let some = ids.iter().step_by(ids.len().div_ceil(RATED_IDS).max(1));
            let checks =
                |id: &KeyId| guess(self.hashing.bucket(*id)).map_or(1, |it| 2 * usize::from(it != *id));
            self.needs[kind].note(some.clone().map(checks).sum(), some.len());
        }
    }
}

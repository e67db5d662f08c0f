//! The ids that a frame leaves out, since the leader nearly always has them from another site.
//!
//! In their place go a few [checks](super::parity) and a 64-bit hash. The leader guesses each id from its bucket, mends the
//! guesses with the checks, and takes the list only if it has that hash. Otherwise it asks the site to spell ids out.

use serde::{Deserialize, Serialize};

use super::arithmetic::Way;
use super::chances::Topic;
use super::coder::{Coder, OUT_OF_RANGE};
use super::parity::{self, CHECK_BITS, NUMBER_BITS};
use crate::message::ledger::{Bucket, Hashing, KeyId, Spelling};
use crate::wire::WireError;

/// So many ids share their checks, at most. Mending takes longer for each id the more there are.
const BLOCK: usize = 256;

const HASH_BITS: u32 = u64::BITS;

/// The bytes of a spelling begin with this, and those of a frame never do.
const SPELLING_MARK: u8 = 0;
const SPELT_BYTES: usize = NUMBER_BITS.div_ceil(8) as usize;

/// How many checks the leader has lately needed for every 1,024 ids.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Need(pub u64);

impl Need {
    pub const USUAL: Self = Self(40);
    const WHOLE: u64 = 1_024;

    /// What it has been so far weighs as much as this many ids.
    const WEIGHT: u64 = 200;

    pub fn note(&mut self, needed: usize, ids: usize) {
        let (all, weight) = (self.0 * Self::WEIGHT + needed as u64 * Self::WHOLE, Self::WEIGHT + ids as u64);
        self.0 = (all + weight / 2) / weight;
    }

    /// The checks for each block of so many ids, unless they would save too little. Too few cost two messages, and a round
    /// trip that all sites' keys wait for.
    fn checks(self, ids: usize, is_urgent: bool) -> Option<usize> {
        let block = block_of(ids) as u64;
        let expected = self.0.min(Self::WHOLE) * block;
        let spread = (expected * Self::WHOLE).isqrt();
        let spare = if is_urgent { 5 * spread + 2 * Self::WHOLE } else { 4 * spread + Self::WHOLE };
        let checks = (expected + spare).div_ceil(Self::WHOLE);
        usize::try_from(checks).ok().filter(|_| 3 * (checks + 2) < 2 * block)
    }
}

fn block_of(ids: usize) -> usize {
    ids.div_ceil(ids.div_ceil(BLOCK).max(1)).max(1)
}

fn rest(id: KeyId) -> u64 {
    id & ((1 << NUMBER_BITS) - 1)
}

fn hash(hashing: Hashing, ids: &[KeyId]) -> u64 {
    hashing.id(&Vec::from_iter(ids.iter().flat_map(|id| id.to_le_bytes())))
}

/// What stands for a frame's new ids.
#[derive(Clone, Debug, Default)]
pub struct Seal {
    /// How many of the checks each block has.
    each: usize,
    checks: Vec<u64>,
    pub hash: u64,
}

impl Seal {
    pub fn of(hashing: Hashing, ids: &[KeyId], need: Need, is_urgent: bool) -> Option<Self> {
        let each = need.checks(ids.len(), is_urgent)?;
        let checks = |block: &[KeyId]| parity::checks(block.iter().copied().map(rest), each);
        Some(Self {
            each,
            checks: ids.chunks(block_of(ids.len())).flat_map(checks).collect(),
            hash: hash(hashing, ids),
        })
    }

    #[expect(clippy::cast_possible_truncation, reason = "neither has over 64 bits")]
    pub fn code(&self, coder: &mut Coder<'_, impl Way>, ids: usize) -> Result<Self, WireError> {
        let each = coder.count(Topic::Key.given([3]), self.each)?;
        if !(1..=block_of(ids)).contains(&each) {
            return Err(OUT_OF_RANGE);
        }
        let check = |at| {
            coder.spend(size_of::<u64>())?;
            Ok(coder.bits(CHECK_BITS, self.checks.get(at).map_or(0, |check: &u64| (*check).into())) as u64)
        };
        let checks = (0..each * ids.div_ceil(block_of(ids))).map(check).collect::<Result<_, _>>()?;
        Ok(Self { each, checks, hash: coder.bits(HASH_BITS, self.hash.into()) as u64 })
    }
}

/// The ids of one frame, which the leader has yet to work out.
#[derive(Clone, Debug)]
pub struct Riddle {
    hashing: Hashing,
    seal: Seal,
    /// Each id's bucket, and the id itself once the site has spelt it.
    ids: Vec<(Bucket, Option<KeyId>)>,
    /// The places that the site has been asked for, until it has answered.
    asked: Option<Vec<u32>>,
    has_answer: bool,
}

impl Riddle {
    pub fn new(hashing: Hashing, seal: Seal, blanks: &[KeyId]) -> Self {
        let ids = blanks.iter().map(|blank| (hashing.bucket(*blank), None)).collect();
        Self { hashing, seal, ids, asked: None, has_answer: false }
    }

    /// The ids, if the guesses are good enough. It is an error if the site has spelt all, and they lack their hash.
    pub fn solve(&self, guess: impl Fn(Bucket) -> Option<KeyId>) -> Result<Option<Vec<KeyId>>, WireError> {
        let mut ids = Vec::with_capacity(self.ids.len());
        for (block, checks) in
            self.ids.chunks(block_of(self.ids.len())).zip(self.seal.checks.chunks(self.seal.each))
        {
            let guesses =
                Vec::from_iter(block.iter().map(|(bucket, id)| id.or_else(|| guess(*bucket)).map(rest)));
            let Some(rests) = parity::mend(&guesses, checks) else { break };
            ids.extend(block.iter().zip(rests).map(|((bucket, _), rest)| self.id(*bucket, rest)));
        }
        if ids.len() == self.ids.len() && hash(self.hashing, &ids) == self.seal.hash {
            Ok(Some(ids))
        } else if self.ids.iter().all(|(_, id)| id.is_some()) {
            Err(WireError("a frame's ids do not have their hash"))
        } else {
            Ok(None)
        }
    }

    fn id(&self, bucket: Bucket, rest: u64) -> KeyId {
        let ids = self.hashing.ids(bucket);
        ids.start() | (rest & (ids.end() - ids.start()))
    }

    /// How many ids the site has been asked for, if it has yet to answer.
    pub fn asked(&self) -> Option<usize> {
        self.asked.as_ref().map(Vec::len)
    }

    /// Asks for the ids that there is no guess for. If that has not been enough, it asks for all.
    pub fn ask(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) -> Spelling {
        let unknown = (0..).zip(&self.ids).filter(|(_, (bucket, _))| guess(*bucket).is_none());
        let mut places = Vec::from_iter(unknown.map(|(place, _)| place));
        if self.has_answer || places.is_empty() {
            places = (0..).take(self.ids.len()).collect();
        }
        self.asked = Some(places.clone());
        Spelling { hash: self.seal.hash, ids: self.ids.len() as u64, places }
    }

    /// Takes the bytes of a spelling, unless it answers an earlier question.
    pub fn take(&mut self, bytes: &[u8]) {
        let Some(spelt) = bytes.get(1..).and_then(|it| it.strip_prefix(&self.seal.hash.to_le_bytes())) else {
            return;
        };
        let (spelt, _) = spelt.as_chunks::<SPELT_BYTES>();
        let all = (spelt.len() == self.ids.len()).then(|| (0..).take(spelt.len()).collect());
        let Some(places) = all.or_else(|| self.asked.take_if(|places| places.len() == spelt.len())) else {
            return;
        };
        for (place, bytes) in places.into_iter().zip(spelt) {
            let rest = bytes.iter().rev().fold(0, |rest, byte| rest << 8 | u64::from(*byte));
            self.ids[place as usize].1 = Some(self.id(self.ids[place as usize].0, rest));
        }
        self.has_answer = true;
    }
}

/// The bytes that give some of the ids with this hash.
pub fn spelling(hash: u64, ids: impl Iterator<Item = KeyId>) -> Vec<u8> {
    let rests = ids.flat_map(|id| rest(id).to_le_bytes().into_iter().take(SPELT_BYTES));
    [SPELLING_MARK].into_iter().chain(hash.to_le_bytes()).chain(rests).collect()
}

/// The bytes that give all the ids of a frame.
pub fn whole_spelling(hashing: Hashing, ids: &[KeyId]) -> Vec<u8> {
    spelling(hash(hashing, ids), ids.iter().copied())
}

/// Whether these bytes answer [`Request::Spell`](crate::message::ledger::Request::Spell), and are no frame.
pub fn is_spelling(bytes: &[u8]) -> bool {
    bytes.first() == Some(&SPELLING_MARK)
}

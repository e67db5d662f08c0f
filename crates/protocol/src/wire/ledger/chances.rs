//! What one direction of a stream has shown of how its decisions fall.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::arithmetic::{Arithmetic, EVEN, Way};
use crate::message::ledger::{Places, prefetch_all, room_for};

/// A chance follows about this many of the latest decisions.
const HORIZON: u8 = 200;

/// A half, two thirds and so on of 2^32, rounded up. To multiply by one is as exact for a chance as to divide, and faster.
static PARTS: [u64; 256] = {
    let (mut parts, mut nth) = ([0; 256], 0);
    while nth < parts.len() {
        parts[nth] = ((nth as u64 + 1) << 32).div_ceil(nth as u64 + 2);
        nth += 1;
    }
    parts
};

/// How many chances a number has, or a symbol.
pub const FOR_NUMBER: usize = 16;

/// One with a sign has two for that, and then those of a number for each sign.
pub const FOR_SIGN: usize = 2;
pub const FOR_SIGNED: usize = FOR_SIGN + 2 * FOR_NUMBER;

/// What a value is. Each has chances of its own for each of the circumstances that are given with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Kind,
    Tick,
    Flag,
    Size,
    Span,
    Count,
    Mode,
    Statement,
    Key,
    Floor,
    Records,
    Sum,
    Change,
    Text,
    Edition,
}

/// A topic, and the circumstances in which it comes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Context(u32);

impl Topic {
    /// Each circumstance is told apart up to 255.
    #[inline(always)]
    pub fn given<const N: usize>(self, circumstances: [u32; N]) -> Context {
        const { assert!(N <= 3) };
        let packed = circumstances.into_iter().fold(0, |packed, it| packed << 8 | it.min(255));
        Context((self as u32) << 26 | packed)
    }
}

impl Context {
    /// Another context, for a flag that goes with the same value.
    pub fn aside(self) -> Self {
        self.part(3)
    }

    /// There are four. In a snapshot, 1 and 2 are the numbers below zero and above it.
    fn part(self, part: u32) -> Self {
        Self(self.0 & !(3 << 24) | part << 24)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(C, packed)]
pub struct Chance {
    of_yes: u16,
    seen: u8,
}

impl Chance {
    const UNKNOWN: Self = Self { of_yes: EVEN, seen: 0 };

    /// For a decision that the caller branches on. Each branch then has only its own half of the work.
    #[inline(always)]
    pub fn decide(&mut self, arithmetic: &mut Arithmetic<impl Way>, yes: bool) -> bool {
        match arithmetic.split(self.of_yes, yes) {
            (middle, true) => self.take(arithmetic, middle, true),
            (middle, false) => self.take(arithmetic, middle, false),
        }
    }

    /// For one that it only computes with, and that no processor could foresee.
    #[inline(always)]
    pub fn toss(&mut self, arithmetic: &mut Arithmetic<impl Way>, yes: bool) -> bool {
        let (middle, yes) = arithmetic.split(self.of_yes, yes);
        self.take(arithmetic, middle, yes)
    }

    #[inline(always)]
    #[expect(clippy::cast_possible_truncation, reason = "it is a part of a chance")]
    fn take(&mut self, arithmetic: &mut Arithmetic<impl Way>, middle: u64, yes: bool) -> bool {
        let Self { of_yes, seen } = *self;
        arithmetic.take(middle, yes);
        // The chance of the other outcome loses one part in two more than it has seen, rounded up.
        let flip = u16::from(yes).wrapping_neg();
        let other = ((u64::from(of_yes ^ flip) * PARTS[usize::from(seen)]) >> 32) as u16;
        *self = Self { of_yes: other ^ flip, seen: seen + u8::from(seen < HORIZON) };
        yes
    }
}

/// The chances of one context lie in a run. Its start is above these bits, which hold its length.
const LEN_BITS: u32 = 6;

#[inline(always)]
fn places(run: u32) -> Range<usize> {
    let start = (run >> LEN_BITS) as usize;
    start..start + run as usize % (1 << LEN_BITS)
}

/// A context takes memory only once it has come up, and only for the chances that its kind of value has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Snapshot", into = "Snapshot")]
pub struct Chances {
    runs: Places,
    all: Vec<Chance>,
}

impl Chances {
    /// Those of a stream have left the cache by its next frame. To fetch them all takes less time than to miss a few.
    pub fn prefetch(&self) {
        self.runs.prefetch_all();
        prefetch_all(&self.all);
    }

    #[inline(always)]
    pub fn of<const N: usize>(&mut self, context: Context) -> &mut [Chance; N] {
        let run = self.at_least(context, N);
        self.all[run.start..].first_chunk_mut().expect("a run lies among the chances")
    }

    #[inline(always)]
    fn at_least(&mut self, context: Context, len: usize) -> Range<usize> {
        match self.runs.get(context.0).map(places) {
            Some(run) if run.end - run.start >= len => run,
            shorter => self.lengthen(context, shorter.unwrap_or_default(), len),
        }
    }

    /// Copies a context's chances to the end, and adds unknown ones until they are so many.
    #[cold]
    #[inline(never)]
    fn lengthen(&mut self, context: Context, shorter: Range<usize>, len: usize) -> Range<usize> {
        let start = self.all.len();
        self.all.reserve_exact(room_for::<Chance>(start + len) - start);
        self.all.extend_from_within(shorter);
        self.all.resize(start + len, Chance::UNKNOWN);
        let run = u32::try_from(start << LEN_BITS | len).expect("no message has so many chances");
        self.runs.insert(context.0, run);
        places(run)
    }
}

/// Chances as a standby is sent them.
#[derive(Serialize, Deserialize)]
struct Snapshot(Vec<(Context, [Chance; FOR_NUMBER])>);

impl From<Chances> for Snapshot {
    fn from(Chances { runs, all }: Chances) -> Self {
        let mut parts = Vec::new();
        for (context, run) in runs.iter() {
            let (context, run) = (Context(context), &all[places(run)]);
            let (own, signs) = run.split_at(if run.len() == FOR_SIGNED { FOR_SIGN } else { run.len() });
            let signs = (1..).map(|part| context.part(part)).zip(signs.chunks(FOR_NUMBER));
            for (context, some) in [(context, own)].into_iter().chain(signs) {
                let padded = std::array::from_fn(|at| some.get(at).copied().unwrap_or(Chance::UNKNOWN));
                parts.extend(some.iter().any(|it| it.seen > 0).then_some((context, padded)));
            }
        }
        Self(parts)
    }
}

impl From<Snapshot> for Chances {
    fn from(Snapshot(mut parts): Snapshot) -> Self {
        let sign_of = |context: Context| [1, 2].into_iter().position(|part| context == context.part(part));
        // The longest runs come first, so none has to be moved.
        parts.sort_by_key(|(context, _)| sign_of(*context).is_none());
        let mut chances = Self::default();
        for (context, some) in parts {
            let (context, from, len) = match sign_of(context) {
                Some(sign) => (context.part(0), FOR_SIGN + sign * FOR_NUMBER, FOR_SIGNED),
                None => (context, 0, 0),
            };
            let seen = &some[..some.iter().rposition(|it| it.seen > 0).map_or(0, |last| last + 1)];
            let run = chances.at_least(context, len.max(seen.len()));
            chances.all[run][from..][..seen.len()].copy_from_slice(seen);
        }
        chances
    }
}

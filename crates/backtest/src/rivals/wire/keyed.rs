//! Predicts how a keyed rule's table changes from one message to the next, so that only the errors are sent.
//!
//! A sum changes by what enters its window, less what leaves. What enters is about the sum's usual share of a window.
//! What leaves is what entered a window ago, which both ends can estimate from the changes that they saw then.
//! Keys whose sums are about as large share their odds, so those are learnt within a few messages.

use safezone_protocol::Integers;

use super::entered::Entered;
use super::numbers::{Coder, Series, half_octaves, roughly, whole};
use crate::rivals::tables::Changes;

const SERIES_MEMORY: u16 = 256;

/// The keys on one link, in all its tables.
#[derive(Debug)]
pub(super) struct Spelling {
    counts: Series,
    dropped: Series,
    added: Series,
    /// For the first byte that differs from the key before, and for the others.
    bytes: [Series; 2],
}

impl Spelling {
    pub fn new() -> Self {
        let series = || Series::new(SERIES_MEMORY);
        Self { counts: series(), dropped: series(), added: series(), bytes: [series(), series()] }
    }

    /// Carries each key as a change to the end of the one before, which is short if they are in order.
    pub fn code(&mut self, coder: &mut impl Coder, keys: &mut Vec<Vec<u8>>) {
        keys.resize(self.counts.length(coder, keys.len()), Vec::new());
        let mut before: &[u8] = &[];
        for key in keys {
            let shared = key.iter().zip(before).take_while(|(byte, other)| byte == other).count();
            let added = self.added.length(coder, key.len() - shared);
            let shared = before.len() - self.dropped.length(coder, before.len() - shared);
            key.resize(shared + added, 0);
            key[..shared].copy_from_slice(&before[..shared]);
            for (at, byte) in key.iter_mut().enumerate().skip(shared) {
                let above = i128::from(*before.get(at).or(before.last()).unwrap_or(&0));
                let step = self.bytes[usize::from(at > shared)].code(coder, i128::from(*byte) - above);
                *byte = (above + step).to_le_bytes()[0];
            }
            before = key;
        }
    }
}

/// One of a rule's sums, for every key on a link.
#[derive(Debug)]
pub(super) struct Column {
    keys: usize,
    sums: Integers,
    entered: Entered,
    /// For the table that a link begins with.
    first: Series,
    /// For each size of sum, and each [`Leaving`].
    errors: Vec<[Series; Leaving::KINDS]>,
}

/// What is known of the records that leave a sum. A sum that is about to lose its only record is unlike one that is not.
#[derive(Clone, Copy)]
enum Leaving {
    Unknown,
    Nothing,
    PerhapsOne,
    ProbablyOne,
    More,
}

impl Leaving {
    const KINDS: usize = Self::More as usize + 1;

    fn of(amount: Option<f32>) -> Self {
        match amount {
            None => Self::Unknown,
            Some(..=0.0) => Self::Nothing,
            Some(..0.5) => Self::PerhapsOne,
            Some(..1.0) => Self::ProbablyOne,
            Some(_) => Self::More,
        }
    }
}

impl Column {
    /// For a sum that is pushed this many times in its window.
    pub fn new(pushes: f32) -> Self {
        let (sums, first) = (Integers::default(), Series::new(SERIES_MEMORY));
        Self { keys: 0, sums, entered: Entered::new(pushes), first, errors: Vec::new() }
    }

    /// Carries the changes of a table that has `new_keys` more than last time. A reader overwrites them.
    pub fn code(&mut self, coder: &mut impl Coder, new_keys: usize, changes: &mut Changes) {
        let is_first = self.keys == 0;
        self.keys += new_keys;
        let (past, mut entering) = (self.entered.a_window_ago(), Vec::with_capacity(self.keys));
        let mut given = std::mem::take(changes).into_iter().peekable();
        for (number, key) in (0..).zip(0..self.keys) {
            let mut change = given.next_if(|(next, _)| *next == number).map_or(0, |(_, change)| change);
            if is_first {
                change = self.first.digits(coder, change);
            } else {
                let sum = self.sums.get(key);
                let size = roughly(sum);
                let (usual, leaving) = (past.usual(size), past.leaving(key, size));
                let predicted = leaving.map_or(0, |leaving| whole(usual) - whole(leaving));
                let size = usize::from(half_octaves(size));
                if size >= self.errors.len() {
                    self.errors.resize(size + 1, std::array::from_fn(|_| Series::new(SERIES_MEMORY)));
                }
                let errors = &mut self.errors[size][Leaving::of(leaving) as usize];
                change = predicted + errors.code(coder, change - predicted);
                let amount = roughly(change) + leaving.unwrap_or(usual);
                entering.push(past.estimate(usual, amount, roughly(sum + change)));
            }
            if change != 0 {
                self.sums.add(key, change);
                changes.push((number, change));
            }
        }
        if !is_first {
            self.entered.push(&entering);
        }
    }
}

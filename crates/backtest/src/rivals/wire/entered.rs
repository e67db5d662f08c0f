//! About how much entered each key's sum between two pushes, remembered until it leaves the window again.
//!
//! Nothing is sent for this. Both ends of a link work it out from the changes, and it serves only to predict them.

use std::collections::VecDeque;

/// A window with more pushes than this is not remembered, since each push takes about a byte for every key with records.
const MAX_PUSHES: usize = 400;
/// Stands for an amount that does not fit a byte.
const UNKNOWN: u8 = u8::MAX;

#[derive(Debug)]
pub(super) struct Entered {
    /// How many pushes there are in a window. It need not be whole.
    pushes: f32,
    seen: f32,
    /// For each push that reaches into the window, oldest first, an amount for each key.
    amounts: VecDeque<Sparse>,
}

/// Amounts of which most are 0. A byte has a count of zeros to skip in its upper bits. Its lowest two are the amount after
/// those, where 0 stands for none and 3 for the next byte.
#[derive(Debug)]
struct Sparse {
    len: usize,
    bytes: Box<[u8]>,
}

impl Sparse {
    const MOST_ZEROS: u8 = 63;

    fn of(amounts: &[u8]) -> Self {
        let (mut bytes, mut zeros) = (Vec::new(), 0);
        for &amount in amounts {
            zeros += u8::from(amount == 0);
            if amount > 0 || zeros == Self::MOST_ZEROS {
                bytes.push(std::mem::take(&mut zeros) << 2 | amount.min(3));
                bytes.extend((amount >= 3).then_some(amount));
            }
        }
        Self { len: amounts.len(), bytes: bytes.into() }
    }

    fn amounts(&self) -> Vec<u8> {
        let (mut amounts, mut bytes, mut at) = (vec![0; self.len], self.bytes.iter().copied(), 0);
        while let Some(byte) = bytes.next() {
            at += usize::from(byte >> 2);
            if byte & 3 > 0 {
                amounts[at] = if byte & 3 == 3 { bytes.next().unwrap_or(UNKNOWN) } else { byte & 3 };
                at += 1;
            }
        }
        amounts
    }
}

/// What is known of the records that are leaving now.
pub(super) struct Past {
    /// They entered at these two pushes. Both are empty until a window has gone by.
    older: Vec<u8>,
    newer: Vec<u8>,
    older_part: f32,
    /// The part of a window that lies between two pushes.
    share: f32,
    /// How much of a surprising change is put down to what entered, and not to what left.
    trust: f32,
}

impl Entered {
    pub fn new(pushes: f32) -> Self {
        Self { pushes: pushes.max(1.0), seen: 0.0, amounts: VecDeque::new() }
    }

    pub fn a_window_ago(&self) -> Past {
        let (is_full, older_part) = (self.amounts.len() as f32 >= self.pushes, self.pushes.fract());
        let at = |index| self.amounts.get(index).filter(|_| is_full).map_or_else(Vec::new, Sparse::amounts);
        // In the first window what left is as uncertain as what entered. It is better known with each further one.
        let windows = (self.seen / self.pushes).floor();
        let (older, newer) = (at(0), at(usize::from(older_part > 0.0)));
        Past { older, newer, older_part, share: 1.0 / self.pushes, trust: (windows + 1.0) / (windows + 2.0) }
    }

    /// Takes every key's [`Past::estimate`] for one more push.
    pub fn push(&mut self, amounts: &[u8]) {
        self.seen += 1.0;
        if self.amounts.len() as f32 >= self.pushes {
            self.amounts.pop_front();
        }
        if self.pushes <= MAX_PUSHES as f32 {
            self.amounts.push_back(Sparse::of(amounts));
        }
    }
}

impl Past {
    /// What usually enters a sum between two pushes.
    #[inline]
    pub fn usual(&self, sum: f32) -> f32 {
        sum * self.share
    }

    /// About how much is leaving a key's sum, if that is known.
    #[inline]
    pub fn leaving(&self, key: usize, sum: f32) -> Option<f32> {
        let (older, newer) = (*self.older.get(key)?, *self.newer.get(key)?);
        let amount = f32::from(newer) + self.older_part * (f32::from(older) - f32::from(newer));
        (older.max(newer) != UNKNOWN && sum >= 0.0).then(|| amount.min(sum))
    }

    /// What to remember, given the amount that seems to have entered and the new sum. Where records are rare, a sum
    /// that rises has surely gained one.
    #[inline]
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "the cast stops at 0 and at UNKNOWN"
    )]
    pub fn estimate(&self, usual: f32, amount: f32, sum: f32) -> u8 {
        let trust = if usual < 1.0 { 1.0 } else { self.trust };
        ((usual + trust * (amount - usual)).min(sum) + 0.5) as u8
    }
}

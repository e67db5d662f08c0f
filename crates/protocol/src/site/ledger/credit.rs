//! Which statements a site makes unasked when it has more than the leader has room for.
//!
//! Half of the credit goes to the heaviest keys, and the rest to the oldest. A flood's keys are new, and nearly all are
//! light, so it hides neither a real key nor a heavy one. Under a low total, a key that has lost nearly all its records counts
//! as the heaviest, since that is the one to page for.

use std::cmp::Reverse;

use crate::message::ledger::Bucket;
use crate::sums::group_sums::Seniority;

/// Neither chance nor a made-up key's few records make such a fall.
const FALL_HALVINGS: u32 = 4;

/// A bucket's claim to credit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Rank {
    /// Only the doublings of its records count, so that keys of about the same weight do not take turns.
    weight: Reverse<u32>,
    /// The most that it has weighed.
    peak: u32,
    seniority: Seniority,
}

impl Rank {
    /// That of the keys with these records and seniorities. With no key it is the last.
    pub fn of(keys: impl Iterator<Item = (u64, Seniority)>) -> Self {
        let none = Self { weight: Reverse(0), peak: 0, seniority: (crate::Tick(u64::MAX), 0) };
        keys.fold(none, |best, (records, seniority)| Self {
            weight: best.weight.min(Reverse(u64::BITS - records.leading_zeros())),
            seniority: best.seniority.min(seniority),
            ..best
        })
    }

    /// The same under a low total, after an `earlier` claim.
    pub fn after(self, earlier: Option<Self>) -> Self {
        let peak = earlier.map_or(0, |it| it.peak).max(self.weight.0);
        let weight = if peak >= self.weight.0 + FALL_HALVINGS { Reverse(u32::MAX) } else { self.weight };
        Self { weight, peak, ..self }
    }
}

/// Orders the claims so that those which get credit come first, and says how many they are.
pub(super) fn share_out(claims: &mut [(Bucket, Rank)], credit: usize) -> usize {
    if claims.len() > credit {
        let heavy = credit.div_ceil(2);
        claims.select_nth_unstable_by_key(heavy, |(bucket, rank)| (rank.weight, rank.seniority, *bucket));
        claims[heavy..]
            .select_nth_unstable_by_key(credit - heavy, |(bucket, rank)| (rank.seniority, *bucket));
    }
    claims.len().min(credit)
}

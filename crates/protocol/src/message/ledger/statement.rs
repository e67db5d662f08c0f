//! What a site promises about the keys of one bucket.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::rows::{KeyId, Rows};

/// The first bits of an id. Keys that share a bucket cost more bytes, and are still told apart.
pub type Bucket = u32;

/// How keys get their ids and buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hashing {
    /// Whoever does not know it cannot make up a key with the id of another.
    pub secret: u64,
    /// How many bits a bucket has, from 1 to 32.
    pub bits: u8,
}

impl Hashing {
    /// The id of the key with these bytes.
    pub fn id(self, key: &[u8]) -> KeyId {
        SipHasher13::new_with_keys(self.secret, !self.secret).hash(key)
    }

    /// How many bits of an id its bucket leaves out.
    pub fn rest_bits(self) -> u32 {
        KeyId::BITS - u32::from(self.bits).clamp(1, Bucket::BITS)
    }

    /// The bucket that an id is in.
    #[expect(clippy::cast_possible_truncation, reason = "at most 32 bits are left")]
    pub fn bucket(self, id: KeyId) -> Bucket {
        (id >> self.rest_bits()) as Bucket
    }

    /// The ids in a bucket.
    pub fn ids(self, bucket: Bucket) -> RangeInclusive<KeyId> {
        let first = KeyId::from(bucket) << self.rest_bits();
        first..=first | ((1 << self.rest_bits()) - 1)
    }
}

/// The kind of statement that the leader would like. A site must follow `Push`, and may push in place of any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mode {
    /// [`Statement::Owes`].
    #[default]
    Owe,
    /// [`Statement::Lends`].
    Lend,
    /// [`Statement::Fires`].
    Fire,
    /// The same as `Lend`, with no gap.
    LendClosely,
    /// The same as `Fire`, with no gap.
    FireClosely,
    /// [`Statement::Pushes`].
    Push,
}

impl Mode {
    /// Every one, in order.
    pub const ALL: [Self; 6] =
        [Self::Owe, Self::Lend, Self::Fire, Self::LendClosely, Self::FireClosely, Self::Push];

    /// The mode that asks for the same kind of statement, with the usual gap.
    #[must_use]
    pub fn widened(self) -> Self {
        match self {
            Self::LendClosely => Self::Lend,
            Self::FireClosely => Self::Fire,
            other => other,
        }
    }

    /// How far under a margin a new floor is put, before it is rounded.
    pub fn gap_under(self, margin: f64) -> f64 {
        if self == self.widened() { (margin.abs() / 4.0).floor() } else { 0.0 }
    }

    /// The floor that a site states for a margin: whole units, with four significant bits. `None` if the margin is too low
    /// to have one, and the site must push.
    #[expect(clippy::cast_possible_truncation, reason = "it is whole, and within 2^62 of zero")]
    pub fn floor_under(self, margin: f64) -> Option<i64> {
        const LARGEST: f64 = (1u64 << 61) as f64;
        (margin >= -LARGEST).then(|| {
            let margin = margin.min(LARGEST);
            let units = (margin - self.gap_under(margin)).floor() as i64;
            let spare = (i64::BITS - units.unsigned_abs().leading_zeros()).saturating_sub(4);
            units >> spare << spare
        })
    }
}

/// A promise about every key of a bucket, known or not. It means the same whatever the leader has asked for.
///
/// Floors are under the margins of [`safezone_zones::KeyZones`], in its units.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Statement {
    /// A floor under the tilted margin.
    Owes {
        /// The key that it is for. Any other then has a floor of 0. With none, it is for each key, as when two have debts
        /// or the debt is small.
        key: Option<KeyId>,
        /// It is not above 0.
        floor: i64,
    },
    /// A floor under one key's calm margin. Any other key has a floor of 0 under its tilted margin.
    Lends {
        /// The key. It need not have records.
        key: KeyId,
        /// It may have either sign.
        floor: i64,
    },
    /// Floors that show one key to go on firing. No other key has records.
    Fires {
        /// The key. It need not have records.
        key: KeyId,
        /// Under its firing margin with a share of 0.
        floor: i64,
        /// Under its count of records.
        records: u64,
    },
    /// The sums of every key that has records. If the rule remembers silent keys, these are exactly the keys that the
    /// site remembers. Otherwise a row of zeros may stay, which saves sending its id again. Every row is exact,
    /// even of a key that the window says is unwatched.
    Pushes(Rows),
}

impl Statement {
    /// What a site states without a word, unless it [pushes every key](super::Terms::pushes_all).
    pub const NO_DEBT: Self = Self::Owes { key: None, floor: 0 };

    /// Its kind.
    pub fn mode(&self) -> Mode {
        match self {
            Self::Owes { .. } => Mode::Owe,
            Self::Lends { .. } => Mode::Lend,
            Self::Fires { .. } => Mode::Fire,
            Self::Pushes(_) => Mode::Push,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_floor_is_never_above_its_margin(margin in prop_oneof![any::<f64>(), -100.0..100.0]) {
            for mode in Mode::ALL { prop_assert!(mode.floor_under(margin).is_none_or(|floor| floor as f64 <= margin)); }
        }

        #[test]
        fn an_id_is_among_those_of_its_bucket(id: u64, bits: u8) {
            let hashing = Hashing { secret: 0, bits };
            prop_assert!(hashing.ids(hashing.bucket(id)).contains(&id));
        }
    }
}

//! A Bloom filter of groups, by which a new leader can tell that a checkpoint has nothing of one before it has loaded that.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Alert, Labels};

/// With a byte for each group, one other in forty passes for one of them.
const BITS_SET: u64 = 5;

/// The head of a checkpoint must be quick to read.
const BYTES_MAX: usize = 1 << 19;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(super) struct Sieve(Vec<u8>);

impl Sieve {
    pub fn of<'a>(alerts: impl Iterator<Item = &'a Alert>) -> Self {
        let hashes = Vec::from_iter(alerts.map(|alert| hash(alert.rule(), &alert.group)));
        let mut bytes = vec![0; hashes.len().clamp(64, BYTES_MAX)];
        for hash in hashes {
            places(hash, bytes.len()).for_each(|(nth, bit)| bytes[nth] |= bit);
        }
        Self(bytes)
    }

    pub fn may_have(&self, rule: &str, group: &Labels) -> bool {
        self.0.is_empty() || places(hash(rule, group), self.0.len()).all(|(nth, bit)| self.0[nth] & bit != 0)
    }
}

fn hash(rule: &str, group: &Labels) -> u64 {
    let texts = group.iter().map(|(_, value)| value).chain([rule]);
    texts.fold(0, |seed, text| xxh3_64_with_seed(text.as_bytes(), seed))
}

fn places(hash: u64, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..BITS_SET).map(move |seed| {
        let bit = xxh3_64_with_seed(&hash.to_le_bytes(), seed);
        (usize::try_from(bit / 8 % bytes as u64).expect("it is below a length"), 1 << (bit % 8))
    })
}

impl From<Sieve> for String {
    fn from(sieve: Sieve) -> Self {
        BASE64_STANDARD.encode(sieve.0)
    }
}

impl TryFrom<String> for Sieve {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64_STANDARD.decode(text).map(Self)
    }
}

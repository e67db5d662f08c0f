//! A question that someone at the dashboard has for the sites, and their answers. No status rests on either.

use safezone_rules::GroupKey;

use crate::Tick;

/// How many hashes stand for a site's keys. Up to this many keys are counted exactly, and more to within about 6%.
pub const SAMPLED_KEYS: usize = 256;

/// A question. A site answers it at once, on the link that brought it, and remembers nothing of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    /// The answer has the same.
    pub id: u64,
    /// What is asked.
    pub question: Question,
}

/// What a [`Lookup`] asks. Rules go by their fingerprints.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Question {
    /// One group's sums at some ticks. Only a leader of release 0.2.0 asks this, and a standby still relays it.
    Sums {
        /// Its rule.
        rule: u64,
        /// Its key, if the rule is keyed.
        key: Option<GroupKey>,
        /// The ticks.
        ticks: Vec<Tick>,
    },
    /// Which keys each of these rules has.
    Keys(Vec<u64>),
    /// A question of `safezone-query`, which the daemon answers in its own time.
    Explain(Opaque),
}

/// A site's answer to a [`Lookup`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// The lookup's id.
    pub id: u64,
    /// What the site has.
    pub answer: Answer,
}

/// One entry for each tick or rule of a [`Question`]. It is `None` where the site has nothing at hand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// For [`Question::Sums`].
    Sums(Vec<Option<SiteSums>>),
    /// For [`Question::Keys`].
    Keys(Vec<Option<KeySample>>),
    /// For [`Question::Explain`]. It is empty from a site that has no log to answer from.
    Explain(Opaque),
}

/// Bytes that only the daemons read, and not on the threads that carry reports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Opaque(pub Vec<u8>);

/// One group's sums at one site and one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SiteSums {
    /// The sums, unless the site does not know the key.
    pub sums: Option<Vec<i128>>,
    /// Whether they cover all of the group's records that the site has acknowledged.
    pub is_whole: bool,
}

/// One rule's keys at one site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySample {
    /// How many there are.
    pub count: u64,
    /// The lowest [`SAMPLED_KEYS`] of their hashes, in order. They tell how far different sites' keys overlap.
    pub hashes: Vec<u64>,
}

impl KeySample {
    /// The bits in a hash. With a million keys, one sampled hash in a million stands for two of them.
    pub(crate) const HASH_BITS: u32 = 40;

    pub(crate) fn of<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let hash = |key| xxhash_rust::xxh3::xxh3_64(key) >> (u64::BITS - Self::HASH_BITS);
        let mut hashes: Vec<u64> = keys.map(hash).collect();
        let count = hashes.len() as u64;
        if hashes.len() > SAMPLED_KEYS {
            hashes.select_nth_unstable(SAMPLED_KEYS);
            hashes.truncate(SAMPLED_KEYS);
        }
        hashes.sort_unstable();
        Self { count, hashes }
    }
}

//! A Bloom filter of keys, for a flood that is too large to list.

use std::sync::Arc;

/// A key sets one bit in each word of one block, so it costs one cache miss.
const BLOCK_WORDS: usize = 8;
/// With 24 bits for each key, a full filter seems to hold about one in 5,000 of the keys that were never put in.
const WORDS: usize = KeyFilter::CAPACITY * 24 / 32;

/// A set that never seems to lack a key that was put in. A clone costs nothing until either changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyFilter(Arc<Vec<u32>>);

/// Where any filter keeps a key. It is the same in every process and release.
#[derive(Clone, Copy, Debug)]
pub struct KeyBits {
    first_word: usize,
    masks: [u32; BLOCK_WORDS],
}

impl KeyBits {
    /// Those of the key with these bytes.
    #[expect(clippy::cast_possible_truncation, reason = "each part of the hash is used by itself")]
    pub fn of(key: &[u8]) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_128(key);
        let first_word = (hash >> 96) as usize % (WORDS / BLOCK_WORDS) * BLOCK_WORDS;
        Self { first_word, masks: std::array::from_fn(|word| 1 << ((hash as u64 >> (5 * word)) & 31)) }
    }
}

impl Default for KeyFilter {
    fn default() -> Self {
        Self(Arc::new(vec![0; WORDS]))
    }
}

impl KeyFilter {
    /// How many keys it is made for. It takes more, and grows less sharp.
    pub const CAPACITY: usize = 1 << 20;

    /// The filter that has these [words](Self::words), if there are the right number.
    pub fn from_words(words: Vec<u32>) -> Option<Self> {
        (words.len() == WORDS).then(|| Self(Arc::new(words)))
    }

    /// All that it holds.
    pub fn words(&self) -> &[u32] {
        &self.0
    }

    /// Whether a key may be in it.
    pub fn contains(&self, key: KeyBits) -> bool {
        self.0[key.first_word..].iter().zip(key.masks).fold(0, |lacking, (word, mask)| lacking | mask & !word)
            == 0
    }

    /// Puts a key in, and says whether it seemed to be new.
    pub fn insert(&mut self, key: KeyBits) -> bool {
        let is_new = !self.contains(key);
        if is_new {
            let words = &mut Arc::make_mut(&mut self.0)[key.first_word..];
            words.iter_mut().zip(key.masks).for_each(|(word, mask)| *word |= mask);
        }
        is_new
    }

    /// Takes in the keys of another.
    pub fn merge(&mut self, other: &Self) {
        Arc::make_mut(&mut self.0).iter_mut().zip(other.words()).for_each(|(word, more)| *word |= more);
    }
}

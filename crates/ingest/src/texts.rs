//! What is remembered of the texts in one body: the distinct values of each string field, and the last time.

use std::cell::RefCell;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use safezone_rules::{Batch, Dictionary};

use crate::time::{LastSecond, Time};
use crate::{Charge, DecodeError, Decoder};

/// A table grows to these sizes in one step each: that of a small batch, and that of a usual one.
const FEW_TEXTS: usize = 28;
const MANY_TEXTS: usize = 1500;
/// What a text takes beside its bytes: its end in the dictionary, and its entry in the table.
const ENTRY_BYTES: usize = 32;

/// The dictionaries that a body's columns hold indexes of, one for each slot, and what the body is charged.
pub(crate) struct Dictionaries {
    texts: Vec<Texts>,
    pub charge: Charge,
}

/// One field's dictionary. The rows of an OTLP request's resources, scopes and records all share it.
#[derive(Default)]
pub(crate) struct Texts(RefCell<Known>);

#[derive(Default)]
struct Known {
    dictionary: Dictionary,
    /// Each with its text's hash, so that the table grows without reading the texts.
    indexes: HashTable<(u64, i64)>,
    hasher: RandomState,
    /// How much more text may be looked at, or `None` once there was too much. Arrow can repeat one long text a
    /// million times in a few bytes.
    bytes_left: Option<usize>,
    /// The memory of the texts that have come since the last charge.
    uncharged_bytes: usize,
    last_second: LastSecond,
}

impl Dictionaries {
    pub fn new(decoder: &Decoder, charge: Charge) -> Self {
        let bytes_left = Some(max_bytes(decoder));
        let texts = |_| Texts(RefCell::new(Known { bytes_left, ..Known::default() }));
        Self { texts: decoder.slots.iter().map(texts).collect(), charge }
    }

    pub fn of(&self, slot: usize) -> &Texts {
        &self.texts[slot]
    }

    /// Charges for so many more cells, and for the texts so far.
    pub fn charge_cells(&self, cells: usize) -> Result<(), DecodeError> {
        let texts = self.texts.iter().map(|texts| std::mem::take(&mut texts.0.borrow_mut().uncharged_bytes));
        self.charge.add(cells.saturating_mul(size_of::<i64>()).saturating_add(texts.sum()))
    }

    /// The dictionaries up to the last that has a text.
    pub fn finish(self, decoder: &Decoder) -> Result<(Vec<Dictionary>, Charge), DecodeError> {
        let known = self.texts.into_iter().map(|texts| texts.0.into_inner());
        let dictionaries =
            known.map(|known| known.bytes_left.map(|_| known.dictionary)).collect::<Option<Vec<_>>>();
        let too_large =
            DecodeError::TooLarge { limit: max_bytes(decoder), unit: "bytes of text in one field" };
        let mut dictionaries = dictionaries.ok_or(too_large)?;
        while dictionaries.pop_if(|dictionary| dictionary.is_empty()).is_some() {}
        Ok((dictionaries, self.charge))
    }
}

/// A line of JSON may be read twice: by the short cut, and then by the general reader.
fn max_bytes(decoder: &Decoder) -> usize {
    decoder.limits.max_bytes.saturating_mul(2)
}

impl Texts {
    #[inline]
    pub fn time_of(&self, text: &[u8]) -> Option<Time> {
        self.0.borrow_mut().last_second.parse(text)
    }

    /// What a column holds for a text. Bytes that are not UTF-8 become U+FFFD.
    #[inline]
    pub fn index_of(&self, text: &[u8]) -> i64 {
        let known = &mut *self.0.borrow_mut();
        known.bytes_left = known.bytes_left.and_then(|left| left.checked_sub(text.len()));
        if known.bytes_left.is_none() {
            return Batch::ABSENT;
        }
        known.index_of(text)
    }
}

impl Known {
    #[inline]
    fn index_of(&mut self, text: &[u8]) -> i64 {
        let hash = self.hasher.hash_one(text);
        let is_text =
            |&(known, index): &(u64, i64)| known == hash && self.dictionary.bytes(index) == Some(text);
        if let Some(&(_, index)) = self.indexes.find(hash, is_text) {
            return index;
        }
        let Ok(text) = str::from_utf8(text) else { return self.index_of_mended(text) };
        if self.indexes.len() == self.indexes.capacity() {
            self.indexes
                .reserve(if self.indexes.is_empty() { FEW_TEXTS } else { MANY_TEXTS }, |(hash, _)| *hash);
        }
        self.uncharged_bytes += text.len() + ENTRY_BYTES;
        let index = self.dictionary.push(text);
        self.indexes.insert_unique(hash, (hash, index), |(hash, _)| *hash);
        index
    }

    #[cold]
    fn index_of_mended(&mut self, text: &[u8]) -> i64 {
        self.index_of(String::from_utf8_lossy(text).as_bytes())
    }
}

//! The names that records have and that the rule file does not declare. A renamed field turns up among them.

use std::collections::BTreeMap;

/// A digest of an undeclared name. A site's log holds these, so how they are made must never change.
pub type Name = u32;

/// How many of some records have a value under each undeclared name.
///
/// The default says that this is not known, as it is not for an older release's log, or if the names are too many.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Names(Option<BTreeMap<Name, u64>>);

impl Names {
    /// Whoever makes up more names than these has records with no usual shape.
    const MAX: usize = 512;

    /// Each name with its number of records, if they are known.
    pub fn counts(&self) -> Option<&BTreeMap<Name, u64>> {
        self.0.as_ref()
    }

    /// Takes in those of more records.
    pub fn add(&mut self, other: &Self) {
        match &other.0 {
            Some(counts) => counts.iter().for_each(|(&name, &records)| self.count(name, records)),
            None => self.0 = None,
        }
    }

    pub(crate) fn count(&mut self, name: Name, records: u64) {
        if let Some(counts) = self.0.as_mut().filter(|_| records > 0) {
            let count = counts.entry(name).or_default();
            *count = count.saturating_add(records);
        }
        self.0.take_if(|counts| counts.len() > Self::MAX);
    }

    /// Takes it that the records that are `kept` were like `all`.
    pub(crate) fn scale(&mut self, kept: usize, all: usize) {
        for count in self.0.iter_mut().flat_map(BTreeMap::values_mut) {
            *count = count.saturating_mul(kept as u64).div_ceil(all as u64);
        }
    }
}

impl FromIterator<(Name, u64)> for Names {
    fn from_iter<I: IntoIterator<Item = (Name, u64)>>(counts: I) -> Self {
        let mut names = Self(Some(BTreeMap::new()));
        counts.into_iter().for_each(|(name, records)| names.count(name, records));
        names
    }
}

/// Counts names record by record. Most records have those of the one before, which costs only a comparison.
pub(crate) struct Tally {
    names: Names,
    last: Vec<Name>,
    repeats: u64,
}

impl Tally {
    pub fn new() -> Self {
        Self { names: Names::from_iter([]), last: Vec::new(), repeats: 0 }
    }

    #[inline]
    pub fn push(&mut self, of_record: &[Name]) {
        if self.last != of_record {
            self.flush();
            self.last.extend_from_slice(of_record);
        }
        self.repeats += 1;
    }

    pub fn finish(mut self) -> Names {
        self.flush();
        self.names
    }

    fn flush(&mut self) {
        let records = std::mem::take(&mut self.repeats);
        self.last.drain(..).for_each(|name| self.names.count(name, records));
    }
}

/// Adds a name to those of one record, up to one more than [`Names`] would keep.
#[inline]
pub(crate) fn note(of_record: &mut Vec<Name>, name: Name) {
    if of_record.len() <= Names::MAX {
        of_record.push(name);
    }
}

/// The digest of a key, by FNV-1a.
pub(crate) fn digest(key: &[u8]) -> Name {
    key.iter().fold(0x811c_9dc5, |hash, &byte| (hash ^ Name::from(byte)).wrapping_mul(0x0100_0193))
}

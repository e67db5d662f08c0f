//! The sums of some keys, and scaling them.

use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

/// Names a key for as long as its rule's sums stay the same, under any prover.
pub(crate) type KeyId = u64;

/// One row of numbers for each of some keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rows<Number = i128> {
    /// In order.
    keys: Vec<KeyId>,
    numbers: Vec<Number>,
}

impl<Number> Default for Rows<Number> {
    fn default() -> Self {
        Self { keys: Vec::new(), numbers: Vec::new() }
    }
}

impl<Number> Rows<Number> {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn get(&self, key: KeyId) -> Option<&[Number]> {
        let nth = self.keys.binary_search(&key).ok()?;
        self.numbers.chunks_exact(self.numbers.len() / self.keys.len()).nth(nth)
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyId, &[Number])> {
        let dims = self.numbers.len().checked_div(self.keys.len()).unwrap_or(1);
        self.keys.iter().copied().zip(self.numbers.chunks_exact(dims))
    }

    /// In order.
    pub fn keys(&self) -> &[KeyId] {
        &self.keys
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }
}

impl<Number: Copy> Rows<Number> {
    pub fn map<Row: AsRef<[Number]>>(&self, change: impl Fn(&[Number]) -> Row) -> Self {
        self.iter().map(|(key, row)| (key, change(row))).collect()
    }
}

/// Rows of one length, in any order.
pub(in crate::monitor) struct Unsorted<Number = i128> {
    /// Each with the place of its row.
    keys: Vec<(KeyId, usize)>,
    numbers: Vec<Number>,
}

impl<Number> Default for Unsorted<Number> {
    fn default() -> Self {
        Self { keys: Vec::new(), numbers: Vec::new() }
    }
}

impl<Number: Copy> Unsorted<Number> {
    #[inline]
    pub fn push(&mut self, key: KeyId, row: &[Number]) {
        self.keys.push((key, self.numbers.len()));
        row.iter().for_each(|number| self.numbers.push(*number));
    }

    pub fn sorted(mut self) -> Rows<Number> {
        // It merges runs that are in order already.
        self.keys.sort_by_key(|(key, _)| *key);
        let (dims, mut numbers) =
            (self.numbers.len() / self.keys.len().max(1), Vec::with_capacity(self.numbers.len()));
        self.keys
            .iter()
            .flat_map(|(_, place)| &self.numbers[*place..][..dims])
            .for_each(|it| numbers.push(*it));
        Rows { keys: self.keys.iter().map(|(key, _)| *key).collect(), numbers }
    }
}

/// The rows must have one length.
impl<Number: Copy, Row: AsRef<[Number]>> FromIterator<(KeyId, Row)> for Rows<Number> {
    fn from_iter<All: IntoIterator<Item = (KeyId, Row)>>(all: All) -> Self {
        let mut rows = Unsorted::default();
        all.into_iter().for_each(|(key, row)| rows.push(key, row.as_ref()));
        rows.sorted()
    }
}

/// Whether some sums have a value under zero.
pub(in crate::monitor) fn is_negative(rule: &Rule, sums: &[i128]) -> bool {
    rule.condition.estimate(sums).is_some_and(|it| it < 0.0)
}

/// How many times the covered part of a window goes into the `uncovered` part. With nothing covered there is no telling.
pub(in crate::monitor) fn stretch(uncovered: f64) -> f64 {
    if uncovered < 1.0 { uncovered / (1.0 - uncovered) } else { 0.0 }
}

/// Adds to each of the `sums` so many times the same sum of `more`.
#[expect(clippy::cast_possible_truncation, reason = "a guess is rounded to whole units, and saturates")]
pub(in crate::monitor) fn add_scaled(
    rule: &Rule,
    sums: &mut [i128],
    more: &[i128],
    times: impl Iterator<Item = f64>,
) {
    // A variance is a small difference of large sums, so those must be of a whole number of records.
    let count = rule.condition.count(more) as f64;
    let is_per_record = rule.condition.statistic.is_per_record() && count > 0.0;
    for ((sum, more), times) in sums.iter_mut().zip(more).zip(times) {
        let times = if is_per_record { (count * times).round() / count } else { times };
        *sum = sum.saturating_add((*more as f64 * times).round() as i128);
    }
}

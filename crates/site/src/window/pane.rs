//! What some records add to every rule's sums.

use std::sync::Arc;

use safezone_rules::sums::Grouping;
use safezone_rules::{Batch, GroupKey, Lacking, Rule, RuleSet};

use super::lateness::Offered;
use super::{add, cells};
use crate::varint;

/// The sums of one or more batches, for one rule set.
#[derive(Clone, Debug, Default)]
pub struct Pane {
    /// One for each of [`RuleSet::pane_keys`].
    pub(super) sums: Vec<i128>,
    /// One for each of [`RuleSet::groupings`]; or none at all.
    pub(super) keyed: Vec<Rows>,
    pub(super) offered: Offered,
    /// One for each required field; or none at all, if only the sums are known.
    pub(super) lacking: Vec<Lacking>,
}

/// One grouping's sums by key. They are packed, so that a flood of keys takes about the room that it came in.
#[derive(Clone, Debug)]
pub(super) struct Rows {
    pub grouping: Arc<Grouping>,
    /// Each row is a key and its [`cells`], both with their lengths first. A key may have several rows.
    bytes: Vec<u8>,
    /// One for each member of the grouping.
    pub left_out: Vec<LeftOut>,
}

/// Why records that would count for a rule have no row.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LeftOut {
    /// Some have a key that is longer than the rule allows.
    pub has_long_key: bool,
    /// Some have no key.
    pub has_keyless: bool,
}

impl Pane {
    /// Sums a batch.
    pub fn of(rules: &RuleSet, batch: &Batch) -> Self {
        Self::sum(rules, batch, usize::MAX)
    }

    /// Sums a batch, unless the sums by key would take more than this much memory.
    pub fn within(rules: &RuleSet, batch: &Batch, max_bytes: usize) -> Option<Self> {
        Some(Self::sum(rules, batch, max_bytes)).filter(|pane| pane.keyed_bytes() <= max_bytes)
    }

    /// For a pane of one record, all that [`Absences`](super::Absences) reads of so many copies of it.
    #[must_use]
    pub fn fields_of_copies(mut self, copies: u32) -> Self {
        for Lacking { required, lacking, leading, trailing, .. } in &mut self.lacking {
            [required, lacking, leading, trailing].into_iter().for_each(|count| *count *= u64::from(copies));
        }
        self
    }

    /// Notes that so many more records came with the batch, and were turned away as late.
    #[must_use]
    pub fn with_late(mut self, records: u32) -> Self {
        self.offered.late += u64::from(records);
        self
    }

    /// Adds the pane of later records, which was made for the same rules.
    pub fn add(&mut self, other: &Self) {
        add(&mut self.sums, &other.sums);
        self.offered += other.offered;
        self.lacking.iter_mut().zip(&other.lacking).for_each(|(known, later)| append(known, later));
        self.lacking.extend(other.lacking.iter().skip(self.lacking.len()));
        for (rows, more) in self.keyed.iter_mut().zip(&other.keyed) {
            rows.bytes.extend_from_slice(&more.bytes);
            for (left_out, more) in rows.left_out.iter_mut().zip(&more.left_out) {
                left_out.has_long_key |= more.has_long_key;
                left_out.has_keyless |= more.has_keyless;
            }
        }
        self.keyed.extend(other.keyed.iter().skip(self.keyed.len()).cloned());
    }

    /// The sums of the only rule of the set that it was made for: those of one group, if the rule is keyed.
    pub(crate) fn sums_of(&self, rule: &Rule, group: Option<&GroupKey>) -> Vec<i128> {
        let Some(group) = group else {
            return rule.pane_indexes.iter().map(|&index| self.sums[index]).collect();
        };
        let Some(rows) = self.keyed.first() else { return vec![0; rule.windows.len()] };
        let mut total = vec![0i128; rows.grouping.width()];
        for (_, row) in rows.iter().filter(|(key, _)| *key == group.as_bytes()) {
            cells::iter(row).for_each(|(place, value)| total[place] = total[place].wrapping_add(value));
        }
        rows.grouping.members()[0].sums.iter().map(|&place| total[place]).collect()
    }

    /// The memory that its sums by key take.
    pub fn keyed_bytes(&self) -> usize {
        self.keyed.iter().map(|rows| rows.bytes.len()).sum()
    }

    /// Stops keeping rows once they are beyond `max_bytes`.
    fn sum(rules: &RuleSet, batch: &Batch, max_bytes: usize) -> Self {
        let mut pane = Self::from(vec![0; rules.pane_keys().len()]);
        pane.offered.accepted = batch.records as u64;
        pane.lacking = rules.lacking(batch);
        rules.accumulate(batch, &mut pane.sums);
        for grouping in rules.groupings() {
            let rows = Rows::of(grouping, batch, max_bytes.saturating_sub(pane.keyed_bytes()));
            pane.keyed.push(rows);
        }
        pane
    }
}

fn append(known: &mut Lacking, later: &Lacking) {
    known.leading += if known.lacking == known.required { later.leading } else { 0 };
    known.trailing = later.trailing + if later.lacking == later.required { known.trailing } else { 0 };
    known.required += later.required;
    known.lacking += later.lacking;
}

/// A pane that adds nothing to any keyed rule.
impl From<Vec<i128>> for Pane {
    fn from(sums: Vec<i128>) -> Self {
        Self { sums, ..Self::default() }
    }
}

impl Rows {
    fn of(grouping: &Arc<Grouping>, batch: &Batch, max_bytes: usize) -> Self {
        let (mut bytes, mut packed) = (Vec::new(), Vec::new());
        let mut left_out = vec![LeftOut::default(); grouping.members().len()];
        let keyless = grouping.accumulate(batch, |key, sums| {
            if key.as_bytes().len() > grouping.max_key_bytes() {
                for (left_out, member) in left_out.iter_mut().zip(grouping.members()) {
                    left_out.has_long_key |= sums[member.records] > 0;
                }
            } else if bytes.len() <= max_bytes {
                packed.clear();
                cells::pack(sums.iter().copied().enumerate(), &mut packed);
                varint::put_bytes(&mut bytes, key.as_bytes());
                varint::put_bytes(&mut bytes, &packed);
            }
        });
        left_out.iter_mut().zip(keyless).for_each(|(left_out, is_so)| left_out.has_keyless = is_so);
        Self { grouping: Arc::clone(grouping), bytes, left_out }
    }

    /// Each row's key and cells.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut bytes = self.bytes.as_slice();
        std::iter::from_fn(move || varint::take_bytes(&mut bytes).zip(varint::take_bytes(&mut bytes)))
    }
}

//! What some records add to every rule's sums.
//!
//! A record is **stale** if it is too old for some rules, and counts for the others. Its **class** is the greatest
//! [`Rule::max_age_ticks`] that it is too old for. So a rule leaves out the classes from its own age up.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::{Batch, GroupKey, Lacking, Rule, RuleSet};

use super::lateness::Offered;
use super::rows::Rows;
use super::{add, cells};

/// The sums of one or more batches, for one rule set.
#[derive(Clone, Debug, Default)]
pub struct Pane {
    /// One for each of [`RuleSet::pane_keys`]. They include the stale records.
    pub(super) sums: Vec<i128>,
    /// One for each of [`RuleSet::groupings`]; or none at all. They lack the stale records.
    pub(super) keyed: Vec<Rows>,
    /// The stale records, by class.
    pub(super) stale: BTreeMap<u64, Self>,
    pub(super) offered: Offered,
    /// One for each required field; or none at all, if only the sums are known.
    pub(super) lacking: Vec<Lacking>,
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
        self.keyed.iter_mut().zip(&other.keyed).for_each(|(rows, more)| rows.append(more));
        self.keyed.extend(other.keyed.iter().skip(self.keyed.len()).cloned());
        for (&class, more) in &other.stale {
            self.stale.entry(class).and_modify(|known| known.add(more)).or_insert_with(|| more.clone());
        }
    }

    /// How many of its records are too old for a rule with this greatest age.
    pub fn records_older_than(&self, max_age_ticks: u64) -> u64 {
        self.stale.range(max_age_ticks..).map(|(_, stale)| stale.offered.accepted).sum()
    }

    /// The sums of the only rule of the set that it was made for: those of one group, if the rule is keyed.
    pub(crate) fn sums_of(&self, rule: &Rule, group: Option<&GroupKey>) -> Vec<i128> {
        let Some(group) = group else {
            let stale =
                |index: usize| self.stale.range(rule.max_age_ticks()..).map(move |(_, it)| it.sums[index]);
            let sum = |&index: &usize| stale(index).fold(self.sums[index], i128::wrapping_sub);
            return rule.pane_indexes.iter().map(sum).collect();
        };
        let Some(rows) = self.keyed.first() else { return vec![0; rule.windows.len()] };
        let mut total = vec![0i128; rows.grouping.width()];
        for block in rows.blocks() {
            let is_ours = Vec::from_iter(block.keys().map(|key| key == group.as_bytes()));
            for (place, packed) in block.columns() {
                let ours = cells::iter(packed).filter(|(row, _)| is_ours[*row]);
                total[place] = ours.fold(total[place], |total, (_, value)| total.wrapping_add(value));
            }
        }
        rows.grouping.members()[0].sums.iter().map(|&place| total[place]).collect()
    }

    /// The memory that its sums by key take.
    pub fn keyed_bytes(&self) -> usize {
        self.keyed.iter().map(Rows::bytes).chain(self.stale.values().map(Self::keyed_bytes)).sum()
    }

    /// Stops keeping rows once they are beyond `max_bytes`.
    fn sum(rules: &RuleSet, batch: &Batch, max_bytes: usize) -> Self {
        let mut pane = Self { lacking: rules.lacking(batch), ..Self::without_rows(rules, batch) };
        let max_ages = if batch.ages.is_empty() { BTreeSet::new() } else { rules.max_ages_ticks() };
        let class_of = |age: u64| max_ages.range(..age).next_back().copied();
        pane.add_rows(rules, &batch.with_ages(|age| class_of(age).is_none()), max_bytes);
        for class in BTreeSet::from_iter(batch.ages.iter().filter_map(|&age| class_of(age.into()))) {
            let records = batch.with_ages(|age| class_of(age) == Some(class));
            let mut stale = Self::without_rows(rules, &records);
            stale.add_rows(rules, &records, max_bytes.saturating_sub(pane.keyed_bytes()));
            pane.stale.insert(class, stale);
        }
        pane
    }

    fn without_rows(rules: &RuleSet, batch: &Batch) -> Self {
        let mut pane = Self::from(vec![0; rules.pane_keys().len()]);
        pane.offered.accepted = batch.input() as u64;
        rules.accumulate(batch, &mut pane.sums);
        pane
    }

    fn add_rows(&mut self, rules: &RuleSet, batch: &Batch, max_bytes: usize) {
        for grouping in rules.groupings() {
            self.keyed.push(Rows::of(grouping, batch, max_bytes.saturating_sub(self.keyed_bytes())));
        }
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

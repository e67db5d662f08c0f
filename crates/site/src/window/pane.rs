//! What some records add to every rule's sums.

use safezone_protocol::{Span, Tick};
use safezone_rules::distinct::Sightings;
use safezone_rules::{Batch, GroupKey, Lacking, Rule, RuleSet};

use super::rows::Rows;
use super::{Stamp, add, cells};

/// The sums of one or more batches that have the same date, for one rule set.
#[derive(Clone, Debug, Default)]
pub struct Pane {
    /// One for each of [`RuleSet::pane_keys`].
    pub(super) sums: Vec<i128>,
    /// One for each of [`RuleSet::groupings`]; or none at all.
    pub(super) keyed: Vec<Rows>,
    /// One for each distinct rule; or none at all.
    pub(crate) sightings: Vec<Sightings>,
    /// Their date, unless that is their arrival.
    pub(super) dated: Option<Tick>,
    /// One for each required field; or none at all, if only the sums are known.
    pub(super) lacking: Vec<Lacking>,
    /// The names of the fields that were read from other paths than the fleet's.
    pub(super) misread: Vec<String>,
}

/// The batches that came in one tick, added up by date. Each pane has its first and last batch, and they are in the order
/// of the first.
#[derive(Debug, Default)]
pub struct PanesByDate(Vec<(Span, Pane)>);

impl PanesByDate {
    /// Adds the batch at this position, which is later than the others.
    pub fn add(&mut self, position: u64, pane: Pane) {
        match self.0.iter_mut().rfind(|(_, known)| known.dated == pane.dated) {
            Some((span, known)) => {
                span.last = position;
                known.add(&pane);
            }
            None => self.0.push((Span { first: position, last: position }, pane)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Span, &Pane)> {
        self.0.iter().map(|(span, pane)| (*span, pane))
    }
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

    /// Dates it before its arrival.
    #[must_use]
    pub fn dated(self, dated: Option<Tick>) -> Self {
        Self { dated, ..self }
    }

    /// Keeps it from the rules that read one of these fields. All the panes of a tick have the same ones.
    #[must_use]
    pub fn with_misread(mut self, rules: &RuleSet, fields: &[String]) -> Self {
        let misread = self.lacking.iter_mut().filter(|it| fields.contains(&rules.fields()[it.field].name));
        for Lacking { required, lacking, leading, trailing, .. } in misread {
            (*required, *lacking, *leading, *trailing) = (0, 0, 0, 0);
        }
        Self { misread: fields.into(), ..self }
    }

    /// Its ticks, if it came at this one.
    pub fn stamp(&self, tick: Tick) -> Stamp {
        Stamp::new(tick, self.dated)
    }

    /// Adds the pane of later records, which was made for the same rules.
    pub fn add(&mut self, other: &Self) {
        add(&mut self.sums, &other.sums);
        self.lacking.iter_mut().zip(&other.lacking).for_each(|(known, later)| append(known, later));
        self.lacking.extend(other.lacking.iter().skip(self.lacking.len()));
        self.keyed.iter_mut().zip(&other.keyed).for_each(|(rows, more)| rows.append(more));
        self.keyed.extend(other.keyed.iter().skip(self.keyed.len()).cloned());
        self.sightings.iter_mut().zip(&other.sightings).for_each(|(known, later)| known.append(later));
        self.sightings.extend(other.sightings.iter().skip(self.sightings.len()).cloned());
    }

    /// The sums of the only rule of the set that it was made for: those of one group, if the rule is keyed.
    pub(crate) fn sums_of(&self, rule: &Rule, group: Option<&GroupKey>) -> Vec<i128> {
        let Some(group) = group else {
            return rule.pane_indexes.iter().map(|&index| self.sums[index]).collect();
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

    /// For each distinct rule in order, the values that its records have.
    pub fn sightings(&self) -> &[Sightings] {
        &self.sightings
    }

    /// The memory that its sums by key take.
    pub fn keyed_bytes(&self) -> usize {
        self.keyed.iter().map(Rows::bytes).chain(self.sightings.iter().map(Sightings::bytes)).sum()
    }

    /// Stops keeping rows once they are beyond `max_bytes`.
    fn sum(rules: &RuleSet, batch: &Batch, max_bytes: usize) -> Self {
        let mut pane = Self { lacking: rules.lacking(batch), ..Self::from(vec![0; rules.pane_keys().len()]) };
        rules.accumulate(batch, &mut pane.sums);
        pane.sightings = rules.sightings(batch);
        for grouping in rules.groupings() {
            pane.keyed.push(Rows::of(grouping, batch, max_bytes.saturating_sub(pane.keyed_bytes())));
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

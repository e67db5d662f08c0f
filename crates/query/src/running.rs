//! Rows that are made of the sums of a running rule, so that no log is read.

use std::sync::Arc;

use safezone_protocol::{Caveat, Gap, GapKind, GroupSums, SealedTick, Sets, Tick};
use safezone_rules::distinct::Bound;
use safezone_rules::sums::SplitRows;
use safezone_rules::{GroupKey, KeyRef};

use crate::{Plan, RowList, Rows, Table};

impl Plan {
    /// The rows at a sealed tick, and what they lack. `None` if its sums will not do. The `seed` is that of any [`Table`].
    pub fn running_rows(&self, sealed: &SealedTick, seed: u64) -> Option<(Box<dyn Rows>, Option<String>)> {
        let rules = sealed.rules.rules();
        let index = rules.iter().position(|rule| Some(rule.sums_fingerprint) == self.scope.running)?;
        let (rule, places) = (&rules[index], rules[index].places_of(self.rule())?);
        let gaps = sealed.gaps.iter().filter(|(of, _)| *of == index).flat_map(|(_, gaps)| gaps.iter());
        let has = |cause: Caveat| gaps.clone().any(|gap| gap.cause == cause);
        (sealed.tick.0 == self.scope.tick && !has(Caveat::Filling)).then_some(())?;
        let flaw =
            flaw_in_words(self, gaps.clone().filter(|gap| gap.cause != Caveat::TooManyGroups).cloned());
        if !rule.is_keyed() {
            let sums = Vec::from_iter(places.iter().map(|place| sealed.sums[rule.range.start + place]));
            let rows = self.regroup([(KeyRef::new(&[]), sums)].into_iter(), seed);
            return Some((self.with_sets(rows, (sealed, index), Some(GroupKey::new([""])))?, flaw));
        }
        let table = sealed.groups.iter().find(|(of, _)| *of == index)?.1.project(&places);
        let pinned: Option<Vec<_>> =
            self.scope.query.by.iter().map(|name| self.scope.pins.get(name)).collect();
        let pinned = pinned.map(GroupKey::new);
        let rows = match &pinned {
            Some(key) => {
                let (key, sums) = (key.as_bytes(), table.get(key));
                let may_lack = key.len() > rule.key_limits.max_key_bytes || table.may_lack(key);
                (sums.is_some() || !(may_lack && has(Caveat::TooManyGroups))).then_some(())?;
                self.regroup(sums.map(|sums| (KeyRef::new(key), sums)).into_iter(), seed)
            }
            None if has(Caveat::TooManyGroups) => return None,
            None if self.scope.pins.is_empty() && self.scope.split == self.scope.query.by => Box::new(table),
            // The counts of several groups do not add up to that of a row.
            None if self.rule().is_distinct() => return None,
            None => self.regroup(table.iter().map(|(_, key, sums)| (key, sums)), seed),
        };
        Some((self.with_sets(rows, (sealed, index), pinned)?, flaw))
    }

    /// Gives the rows of a distinct count the hashes of the running rule with this index. Each is one of its groups.
    fn with_sets(
        &self,
        rows: Box<dyn Rows>,
        (sealed, index): (&SealedTick, usize),
        only_key: Option<GroupKey>,
    ) -> Option<Box<dyn Rows>> {
        if !self.rule().is_distinct() {
            return Some(rows);
        }
        let sets = sealed.sets.iter().find(|(of, _)| *of == index)?.1.clone();
        Some(Box::new(WithSets { rows, sets, tick: sealed.tick, only_key }))
    }

    /// Of groups that go by the query's `by`, takes those that the pins allow, and adds them up by the scope's split.
    fn regroup<'a>(
        &self,
        groups: impl Iterator<Item = (KeyRef<'a>, impl AsRef<[i128]>)>,
        seed: u64,
    ) -> Box<dyn Rows> {
        let (by, dims) = (&self.scope.query.by, self.condition.dims());
        let mut rows = RowList::new(dims);
        for (key, sums) in groups {
            let value_of =
                |name: &String| by.iter().zip(key.values()).find(|it| it.0 == name).map_or("", |it| it.1);
            if self.scope.pins.iter().all(|(name, value)| value_of(name) == value) {
                let row =
                    rows.row(KeyRef::new(GroupKey::new(self.scope.split.iter().map(value_of)).as_bytes()));
                rows.sums()[row * dims..].copy_from_slice(sums.as_ref());
            }
        }
        let mut table = Table::new(dims, seed);
        table.add(&rows);
        Box::new(table)
    }
}

/// What some gaps leave out of a plan's window.
pub fn flaw_in_words(plan: &Plan, mut gaps: impl Iterator<Item = Gap>) -> Option<String> {
    let gap = gaps.find(|gap| gap.cause.kind() == GapKind::Unseen && gap.through >= plan.ticks().start)?;
    Some(match gap.cause {
        Caveat::LacksField(field) => format!("the older part of its log lacks the field {field}"),
        Caveat::ShortLog => "its log does not reach back to the start of the window".into(),
        _ => "its log is damaged".into(),
    })
}

impl Rows for GroupSums {
    fn slots(&self) -> usize {
        self.slots()
    }

    fn each(&self, visit: &mut dyn FnMut(usize, &[i128])) {
        self.rows().for_each(|(slot, sums)| visit(slot, &sums));
    }

    fn entry(&self, slot: usize) -> (GroupKey, Vec<i128>) {
        let (key, sums) = self.at(slot).expect("the slot is that of a row");
        (key.to_key(), sums.to_vec())
    }

    fn slot_of(&self, key: &GroupKey) -> Option<usize> {
        self.slot_of(key)
    }
}

struct WithSets {
    rows: Box<dyn Rows>,
    sets: Arc<dyn Sets>,
    tick: Tick,
    /// The group of the one row. Without it, each row has the key of its group.
    only_key: Option<GroupKey>,
}

impl Rows for WithSets {
    fn slots(&self) -> usize {
        self.rows.slots()
    }

    fn each(&self, visit: &mut dyn FnMut(usize, &[i128])) {
        self.rows.each(visit);
    }

    fn entry(&self, slot: usize) -> (GroupKey, Vec<i128>) {
        self.rows.entry(slot)
    }

    fn slot_of(&self, key: &GroupKey) -> Option<usize> {
        self.rows.slot_of(key)
    }

    fn hashes(&self, slot: usize, bound: Bound) -> Option<Vec<u64>> {
        let (key, mut hashes) = (self.only_key.clone().unwrap_or_else(|| self.entry(slot).0), Vec::new());
        self.sets.read(self.tick, key.as_bytes(), bound, &mut hashes);
        self.sets.has(self.tick).then_some(hashes)
    }
}

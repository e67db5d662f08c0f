//! The panes of a stretch of ticks under one rule set, with their running totals.

use std::collections::BTreeSet;
use std::sync::Arc;

use safezone_protocol::{Span, Tick};
use safezone_rules::{Rule, RuleSet};

use super::panes::{Cursor, Head, Panes};

#[derive(Clone, Debug)]
pub(super) struct Era {
    pub rules: Arc<RuleSet>,
    /// The first tick that it speaks for.
    pub from: Tick,
    panes: Panes,
    /// One for each distinct window length. Rules share them.
    totals: Vec<Total>,
    last_position: u64,
}

/// Every sum of a pane, over one window length.
#[derive(Clone, Debug)]
struct Total {
    window_ticks: u64,
    sums: Vec<i128>,
    /// The next pane to leave.
    oldest: Option<(Cursor, Head)>,
}

/// Where one rule's sums lie in an era.
#[derive(Clone, Debug)]
pub(super) struct Lookup {
    total: usize,
    indexes: Vec<usize>,
}

impl Era {
    pub fn new(rules: Arc<RuleSet>, from: Tick) -> Self {
        let lengths: BTreeSet<u64> = rules.rules().iter().map(|rule| rule.window_ticks).collect();
        let total =
            |window_ticks| Total { window_ticks, sums: vec![0; rules.pane_keys().len()], oldest: None };
        let totals = lengths.into_iter().map(total).collect();
        Self { rules, from, panes: Panes::default(), totals, last_position: 0 }
    }

    pub fn push(&mut self, tick: Tick, span: Span, pane: &[i128]) {
        assert_eq!(pane.len(), self.rules.pane_keys().len(), "the pane was made for other rules");
        assert!(span.first > self.last_position, "batches come in the order of the log");
        self.last_position = span.last;
        let head = Head { tick, position: span.first };
        let cursor = self.panes.push(head, pane);
        for total in &mut self.totals {
            add(&mut total.sums, pane);
            total.oldest.get_or_insert((cursor, head));
        }
    }

    /// Slides every window so that it ends at `tick`.
    pub fn slide_to(&mut self, tick: Tick) {
        for total in &mut self.totals {
            while let Some((cursor, _)) =
                total.oldest.filter(|(_, old)| old.tick + total.window_ticks <= tick)
            {
                total.oldest = self.panes.subtract(cursor, &mut total.sums);
            }
        }
        let needed = self.totals.iter().filter_map(|total| total.oldest).map(|(cursor, _)| cursor);
        self.panes.release_before(needed.min());
    }

    /// Finds the sums of a rule of `set`, if this era keeps them all over that rule's window.
    pub fn lookup(&self, set: &Arc<RuleSet>, rule: &Rule) -> Option<Lookup> {
        let total = self.totals.iter().position(|total| total.window_ticks == rule.window_ticks)?;
        if Arc::ptr_eq(set, &self.rules) {
            return Some(Lookup { total, indexes: rule.pane_indexes.clone() });
        }
        let find =
            |&index: &usize| self.rules.pane_keys().iter().position(|&key| key == set.pane_keys()[index]);
        Some(Lookup { total, indexes: rule.pane_indexes.iter().map(find).collect::<Option<_>>()? })
    }

    /// Adds this era's part of a rule's window to `sums`, and gives the batches in that part.
    pub fn add_to(&self, lookup: &Lookup, sums: &mut [i128]) -> Option<Span> {
        let total = &self.totals[lookup.total];
        let (_, oldest) = total.oldest?;
        for (sum, &index) in sums.iter_mut().zip(&lookup.indexes) {
            *sum = sum.wrapping_add(total.sums[index]);
        }
        Some(Span { first: oldest.position, last: self.last_position })
    }
}

/// Adds one pane to another.
pub fn add(sums: &mut [i128], pane: &[i128]) {
    for (sum, more) in sums.iter_mut().zip(pane) {
        *sum = sum.wrapping_add(*more);
    }
}

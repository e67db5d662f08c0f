//! A rule's true value over its window, for the whole fleet or with some input left out.

use std::ops::RangeInclusive;

use safezone_protocol::Tick;
use safezone_rules::Rule;

use super::ledger::Row;
use super::{Ledger, Truth};

/// Input to leave out: one site's batches of some ticks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The site.
    pub site: usize,
    /// The ticks.
    pub ticks: RangeInclusive<Tick>,
}

impl Gap {
    /// All of a site's input.
    pub fn whole(site: usize) -> Self {
        Self { site, ticks: Tick(0)..=Tick(u64::MAX) }
    }

    fn covers(&self, site: usize, row: &Row) -> bool {
        self.site == site && self.ticks.contains(&row.tick)
    }
}

/// The truth about one rule of one configuration.
pub struct Oracle<'a> {
    /// The rule.
    pub rule: &'a Rule,
    /// The lease of its configuration.
    pub lease_ms: u64,
    ledger: &'a Ledger,
    /// Where the rule's sums lie among the ledger's.
    indexes: Vec<usize>,
}

impl<'a> Oracle<'a> {
    /// One for each rule of a configuration.
    pub fn of_config(ledger: &'a Ledger, config: usize) -> impl Iterator<Item = Self> {
        let (rules, start) = (&ledger.summarizer().configs[config], ledger.summarizer().start_of(config));
        rules.rules().iter().map(move |rule| {
            let indexes = rule.pane_indexes.iter().map(|index| start + index).collect();
            Self { rule, lease_ms: rules.lease_ms(), ledger, indexes }
        })
    }

    /// The ticks of the window that ends with `tick`.
    pub fn window(&self, tick: Tick) -> RangeInclusive<Tick> {
        tick - (self.rule.window_ticks - 1)..=tick
    }

    /// A site's batches of some ticks.
    pub(crate) fn rows(&self, site: usize, ticks: &RangeInclusive<Tick>) -> &'a [Row] {
        let rows = self.ledger.rows(site);
        let rows = &rows[rows.partition_point(|row| row.tick < *ticks.start())..];
        &rows[..rows.partition_point(|row| row.tick <= *ticks.end())]
    }

    /// The truth at each of some ticks. `None` if the ledger has not kept the sums that are to be left out.
    pub fn truths(&self, ticks: RangeInclusive<Tick>, gaps: &[Gap]) -> Option<Vec<Truth>> {
        let reach = *self.window(*ticks.start()).start()..=*ticks.end();
        let panes = self.panes(&reach, gaps)?;
        let (dims, window_ticks) = (self.indexes.len(), self.rule.window_ticks as usize);
        let (mut sums, mut truths) = (vec![0; dims], Vec::new());
        for (nth, pane) in panes.chunks(dims).enumerate() {
            sums.iter_mut().zip(pane).for_each(|(sum, entering)| *sum += entering);
            if let Some(old) = nth.checked_sub(window_ticks) {
                sums.iter_mut().zip(&panes[old * dims..]).for_each(|(sum, leaving)| *sum -= leaving);
            }
            if ticks.contains(&(*reach.start() + nth as u64)) {
                truths.push(Truth::at(&self.rule.condition, &sums));
            }
        }
        Some(truths)
    }

    /// The rule's sums over each tick, end to end.
    fn panes(&self, ticks: &RangeInclusive<Tick>, gaps: &[Gap]) -> Option<Vec<i128>> {
        let (first, last, dims) = (ticks.start().0, ticks.end().0, self.indexes.len());
        let mut panes = vec![0; (last + 1 - first) as usize * dims];
        let mut add = |tick: u64, sums: &[i128], sign: i128| {
            let pane = &mut panes[(tick - first) as usize * dims..];
            pane.iter_mut().zip(&self.indexes).for_each(|(sum, index)| *sum += sign * sums[*index]);
        };
        self.ledger.entries.totals.range(first..=last).for_each(|(tick, sums)| add(*tick, sums, 1));
        for (nth, gap) in gaps.iter().enumerate() {
            let is_first_to_cover =
                |row: &&Row| gaps.iter().position(|g| g.covers(gap.site, row)) == Some(nth);
            for row in self.rows(gap.site, ticks).iter().filter(is_first_to_cover) {
                add(row.tick.0, &self.ledger.sums(gap.site, row)?, -1);
            }
        }
        Some(panes)
    }
}

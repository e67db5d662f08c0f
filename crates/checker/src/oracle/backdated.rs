//! Batches that are dated before their arrival. Each counts from its arrival on, while its date is in the window.
//!
//! They are few, so each is kept whole, apart from the sums by tick.

use std::ops::{Range, RangeInclusive};

use safezone_rules::Window;
use serde::{Deserialize, Serialize};

use super::Rows;
use super::window::covered;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Backdated {
    pub site: usize,
    pub dates: Dates,
    pub panes: Vec<i128>,
    /// For each keyed rule.
    pub groups: Vec<Rows>,
}

/// When a batch came, and its date.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Dates {
    pub tick: u64,
    pub dated: u64,
}

impl Dates {
    /// Whether the batch counts in a window once `tick` has ended.
    pub fn counts(self, window: &Window, tick: u64) -> bool {
        self.tick <= tick && covered(window, tick).contains(&self.dated)
    }

    /// Those of some ticks at which it does.
    pub fn spell(self, window: &Window, ticks: RangeInclusive<u64>) -> Range<u64> {
        let ticks = self.tick.max(*ticks.start())..ticks.end() + 1;
        let from = first_with(ticks.clone(), |tick| covered(window, tick).end > self.dated);
        from..first_with(from..ticks.end, |tick| covered(window, tick).start > self.dated)
    }
}

/// The first of some ticks from which on something is so, or else their end.
fn first_with(Range { mut start, mut end }: Range<u64>, is_so: impl Fn(u64) -> bool) -> u64 {
    while start < end {
        let middle = start + (end - start) / 2;
        (start, end) = if is_so(middle) { (start, middle) } else { (middle + 1, end) };
    }
    start
}

#[cfg(test)]
mod tests {
    use safezone_protocol::{LogId, Tick};
    use safezone_rules::Batch;

    use crate::oracle::{Ack, Gap, Ledger, Oracle};

    #[test]
    fn a_batch_counts_from_its_arrival_until_its_date_leaves_each_window() {
        let rule = |name, by| {
            format!(
                "{{ name = '{name}', value = 'count()[1s] - count()[1s] offset 1s', above = 9, by = {by} }}"
            )
        };
        let config =
            format!("fields.k.type = 'string'\nrule = [{}, {}]", rule("plain", "[]"), rule("keyed", "['k']"));
        let mut ledger = Ledger::new(&[&config]).unwrap();
        let dictionaries = vec![["a"].into_iter().collect()];
        let batch = Batch { records: 1, columns: vec![vec![0]], dictionaries, ..Batch::default() };
        ledger
            .add(Ack { site: 3, log: LogId(1), position: 1, tick: Tick(100), dated: Some(Tick(93)) }, &batch);
        for oracle in Oracle::of_config(&ledger, 0) {
            let spell = |offset_ticks| if offset_ticks == 0 { 100..=102 } else { 103..=112 };
            let expected = |tick| {
                Vec::from_iter(
                    oracle.rule.windows.iter().map(|it| i128::from(spell(it.offset_ticks).contains(&tick))),
                )
            };
            for first in [90, 101, 105] {
                let check = |Tick(tick), table: &crate::oracle::Table| {
                    assert_eq!(table.sums(0), expected(tick), "at {tick}")
                };
                oracle.sweep(Tick(first)..=Tick(120), &[], check).unwrap();
            }
            for history in [None, Some(3)].map(|site| oracle.history(site, 0).unwrap()) {
                (90..120).for_each(|tick| assert_eq!(history.at(tick), expected(tick), "at {tick}"));
            }
            let lost = [Gap { site: 3, ticks: Tick(100)..=Tick(100) }];
            oracle.sweep(Tick(90)..=Tick(120), &lost, |_, table| assert_eq!(table.sums(0), [0, 0])).unwrap();
        }
    }
}

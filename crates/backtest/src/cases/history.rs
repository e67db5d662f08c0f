//! One alert's inputs over time, and the state that they put it in.
//!
//! The alert is judged at every tick, so this is the earliest that a running fleet could reach each state.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::TICK_MS;
use safezone_rules::distinct::COUNT_SUM;
use safezone_rules::{Rule, Window};
use safezone_zones::{Finding, Undefined};

/// The records of a rule, or of one of its groups.
#[derive(Default)]
pub(super) struct Inputs {
    /// What those of each tick add to its sums.
    pub sums: BTreeMap<u64, Vec<i128>>,
    /// What each input adds to its distinct count.
    pub values: Vec<Values>,
}

/// The first so many values of a series, which come at each of some ticks.
pub(super) struct Values {
    /// That of the record's own value, which names the series.
    pub hash: u64,
    pub count: u32,
    pub ticks: Vec<u64>,
}

/// An alert at one tick.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct State {
    pub firing: bool,
    /// Since when the value has been on the side that would start or stop its firing.
    waiting_since: Option<u64>,
    /// `None` for a key that is not known, or no longer remembered.
    pub finding: Option<Finding>,
    /// Whether it has no value, in a way that keeps even a group from being SAFE.
    pub is_out_of_domain: bool,
}

impl State {
    /// Whether it is across its limit, and waiting for `for` to pass.
    pub fn is_pending(&self) -> bool {
        !self.firing && self.waiting_since.is_some()
    }
}

pub(super) struct History<'a> {
    /// With its key's own limit.
    rule: Cow<'a, Rule>,
    /// For each tick with input, the sums of all inputs up to and including it.
    totals: BTreeMap<u64, Vec<i128>>,
    values: Vec<Values>,
}

impl<'a> History<'a> {
    pub fn new(rule: Cow<'a, Rule>, Inputs { sums: mut inputs, values }: Inputs) -> Self {
        let mut total = vec![0; rule.condition.dims()];
        for sums in inputs.values_mut() {
            total.iter_mut().zip(&*sums).for_each(|(total, sum)| *total += sum);
            sums.clone_from(&total);
        }
        Self { rule, totals: inputs, values }
    }

    /// As in a fleet, a status goes by the records that count. Only a page waits for those that a rule cannot see.
    pub fn state_at(&self, now: u64) -> State {
        let (rule, recovery) = (&self.rule, self.rule.recovery());
        let changes: Vec<u64> = self.changes().into_iter().take_while(|tick| *tick <= now).collect();
        let mut state = State::default();
        for (index, &first) in changes.iter().enumerate() {
            // The sums stay the same from `first` to `last`.
            let last = changes.get(index + 1).map_or(now, |next| next - 1);
            let (condition, wait_ms) = if state.firing {
                (&recovery, rule.keep_firing_for_ms)
            } else {
                (&rule.condition, rule.for_ms)
            };
            state.finding = self.is_known(first).then(|| condition.judge(&self.sums_at(first)));
            let across = matches!(state.finding, Some(Finding::Across(_)));
            // A value that is not known is not back: an alert that fires goes on, and its wait to recover starts again.
            let is_unknown = match state.finding {
                Some(Finding::Undefined(Undefined::TooFewRecords)) => !rule.is_grouped(),
                finding => matches!(finding, Some(Finding::Undefined(_))),
            };
            state.waiting_since =
                (across != state.firing && !is_unknown).then(|| state.waiting_since.unwrap_or(first));
            if state.waiting_since.is_some_and(|since| since + wait_ms.div_ceil(TICK_MS) <= last) {
                (state.firing, state.waiting_since) = (across, None);
            }
        }
        state.is_out_of_domain =
            state.finding.is_some() && rule.condition.may_hide_a_crossing(&self.sums_at(now));
        state
    }

    /// Every tick at which the finding may change: an input enters or leaves a window, or its key is forgotten.
    fn changes(&self) -> BTreeSet<u64> {
        let windows: BTreeSet<Window> = self.rule.windows.iter().copied().collect();
        let mut changes = BTreeSet::from([0]);
        for &input in self.totals.keys() {
            for window in &windows {
                let step_end = input.next_multiple_of(window.step_ticks) + window.offset_ticks;
                let leaves = step_end + window.ticks;
                changes.extend([input, step_end, leaves, leaves + self.rule.key_limits.forget_after_ticks]);
            }
        }
        changes
    }

    fn is_known(&self, tick: u64) -> bool {
        let remembered_from =
            self.rule.span_at(tick.saturating_sub(self.rule.key_limits.forget_after_ticks)).start;
        !self.rule.is_keyed() || self.totals.range(remembered_from..tick + 1).next().is_some()
    }

    fn sums_at(&self, tick: u64) -> Vec<i128> {
        let sum = |(index, window): (usize, &Window)| {
            let before = |end: u64| self.totals.range(..end).next_back().map_or(0, |(_, sums)| sums[index]);
            let ticks = window.ticks_at(tick);
            before(ticks.end) - before(ticks.start)
        };
        let mut sums = Vec::from_iter(self.rule.windows.iter().enumerate().map(sum));
        if self.rule.is_distinct() {
            sums[COUNT_SUM] = self.count_at(tick);
        }
        sums
    }

    fn count_at(&self, tick: u64) -> i128 {
        let (window, mut longest) = (self.rule.span_at(tick), BTreeMap::<u64, u32>::new());
        for Values { hash, count, ticks } in &self.values {
            if ticks.get(ticks.partition_point(|it| *it < window.start)).is_some_and(|it| *it < window.end) {
                longest.entry(*hash).and_modify(|most| *most = *count.max(most)).or_insert(*count);
            }
        }
        longest.into_values().map(i128::from).sum()
    }
}

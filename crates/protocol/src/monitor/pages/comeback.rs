//! Rule 1: when a site with holes speaks for itself again.

use safezone_rules::{Rule, Window};

use crate::monitor::parts::evidence::{compares_windows, excess_under, may_fire_on_silence};
use crate::{Gap, GapKind, Gaps, Tick};

/// Holes are long if they take up more than this part of a window.
pub(super) const LONG: f64 = 0.1;

/// With fewer records than this, a site that is still failing may look well by chance.
const FEW_RECORDS: f64 = 10.0;

/// How far a site has come back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Comeback {
    /// It is unseen, has lost input, or has had less than a lease of records since its holes.
    #[default]
    NotYet,
    /// It explains nothing, but keeps its last word. Traffic comes back slowly, so its first records say too little of a low
    /// total. And a surge that was stretched over a long hole would be its own baseline.
    Recent,
    /// What it has of each window is stretched over its holes.
    Complete,
}

impl Comeback {
    /// That of a site at hand which has these gaps.
    pub(in crate::monitor) fn of(rule: &Rule, gaps: &Gaps, tick: Tick, lease: u64) -> Self {
        let holes = gaps.holes();
        let is_lost =
            |it: &Gap| it.cause.kind() == GapKind::Unseen && it.through.0 >= rule.span_at(tick.0).start;
        let ended = holes.iter().map(|it| it.through).max().unwrap_or_default();
        let is_long = |window: &Window| holes.uncovered(*window, tick).refused > LONG;
        let is_early = || tick < ended + rule.unseen_for_ticks() && rule.windows.iter().any(is_long);
        if holes.iter().any(|it| it.is_growing || is_lost(it)) || tick < ended + lease {
            Self::NotYet
        } else if (may_fire_on_silence(rule) || compares_windows(rule))
            && (is_early() || lacks_a_window(rule, &holes, tick, lease))
        {
            Self::Recent
        } else {
            Self::Complete
        }
    }
}

/// Whether holes have left too little of some window to be stretched. After a lease, that can only be one with an offset.
pub(super) fn lacks_a_window(rule: &Rule, holes: &Gaps, tick: Tick, lease: u64) -> bool {
    let covered = |it: &Window| (1.0 - holes.uncovered(*it, tick).refused) * it.ticks as f64;
    rule.windows
        .iter()
        .any(|it| it.offset_ticks > 0 && covered(it) < (lease as f64).min(LONG * it.ticks as f64))
}

/// Whether holes are long, or may be so as they reach a later window. A last word is dropped if they are not.
pub(super) fn are_long(rule: &Rule, holes: &Gaps, tick: Tick) -> bool {
    let span = Window::new(rule.span_ticks(), 0);
    holes.uncovered(span, tick).refused * span.ticks as f64 > LONG * rule.shortest_window_ticks() as f64
}

/// Whether a site's `own` sums of a key cannot show that it is well. By its last word it would have had `expected` records.
/// No errors say much where a hundred were due, and nothing where one was. No records say nothing of a mean.
pub(super) fn say_too_little(rule: &Rule, own: &[i128], expected: f64) -> bool {
    let records = rule.condition.count(own);
    records < i128::from(rule.condition.min_records.max(1))
        && (expected.max(records as f64) < FEW_RECORDS
            || excess_under(&rule.condition)(own).is_none_or(|excess| excess > 0.0))
}

//! For how long a page may part from its alert's status: only while input that no status counts calls for that, and then for
//! the alert's wait and its deadline.

use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::guesses::{Lean, Recall};
use super::timeline::Timeline;
use super::{Alert, Case, DEADLINE_MS, FaultKind, ranges};

/// How a page differs from its status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parted {
    /// The alert fires, and nobody has been paged.
    Withheld,
    /// It is SAFE, and its page is open.
    Kept,
}

/// The causes that one alert's page had to part.
pub struct Causes<'a> {
    pub case: &'a Case<'a>,
    pub timeline: &'a Timeline<'a>,
    pub alert: &'a Alert<'a>,
}

impl Causes<'_> {
    /// Whether a page may part at a tick.
    pub fn may_begin(&self, parted: Parted, tick: u64) -> bool {
        let guesses = &self.timeline.guesses;
        match parted {
            Parted::Withheld => guesses.allow_uncounted(self.alert, tick, Lean::NotAcross),
            Parted::Kept => guesses.excused(tick).next().is_some(),
        }
    }

    /// The first of some ticks at which a page that parted as they began had to follow again.
    pub fn lapse(&self, parted: Parted, ticks: Range<u64>) -> Option<u64> {
        let (rule, grace_ticks) = (self.case.oracle.rule, self.case.grace_ticks());
        let wait_ms = match parted {
            Parted::Withheld => rule.for_ms,
            Parted::Kept => rule.keep_firing_for_ms + self.case.oracle.lease_ms,
        };
        let mut last = ticks.start;
        loop {
            let due =
                Some(last + wait_ms.div_ceil(TICK_MS) + grace_ticks + 1).filter(|it| *it < ticks.end)?;
            match (last + 1..=due).rfind(|tick| self.may_go_on(parted, *tick)) {
                Some(tick) => last = tick,
                None => return Some(due),
            }
        }
    }

    /// Whether the wait of a page that has parted may start again at a tick.
    fn may_go_on(&self, parted: Parted, tick: u64) -> bool {
        let (case, guesses, at_ms) = (self.case, &self.timeline.guesses, Tick(tick).end_ms());
        let lean = if parted == Parted::Withheld { Lean::NotAcross } else { Lean::NotBack };
        // A failover may take all of a short lease.
        let stops_findings = |kind: &FaultKind| {
            kind.is_outside_model()
                || matches!(kind, FaultKind::CoordinatorLost(_)) && case.oracle.lease_ms <= DEADLINE_MS
        };
        let is_due = || self.timeline.stretches.iter().any(|(it, _)| it.is_due_at(case, tick));
        let lacks_input = || match parted {
            Parted::Withheld => guesses.allow(self.alert, tick, Recall::LOOSE, lean),
            // Whether such a site is at fault is for [`super::incidents`] to say.
            Parted::Kept => {
                let outsiders = guesses.outsiders(tick);
                guesses.absences().sites(tick..tick + 1).any(|site| !outsiders.contains(&site))
            }
        };
        lean.fits(self.timeline.whole.at(self.alert.key, tick))
            || !case.judged_ticks().contains(&tick)
            || ranges::holds(&self.alert.unwatched, tick)
            || case.has_fault(at_ms.saturating_sub(DEADLINE_MS), at_ms, stops_findings)
            || !is_due()
            || self.may_begin(parted, tick)
            || lacks_input()
    }
}

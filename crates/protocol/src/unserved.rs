//! The time in which there were leaders, and none of them judged a rule.
//!
//! Waits lapse in such a time, and sites keep only the last of its ticks. So a value that is across afterward may have been
//! so for all of `for`. A time with no leader, as in an outage of the store, does not count: the guarantees let waits
//! start again after that. See `a_key_is_not_safe_after_a_run_of_leaders_that_judged_nothing`.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_rules::{Rule, RuleSet};

use crate::timing::{CUT_DEADLINE_MS, LEADER_HEARTBEAT_MS, PROMISE_MS};
use crate::{Now, TICK_MS, Term, Tick, View};

/// What one coordinator has seen of the rules that have a `for` and no status.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unserved {
    /// By the rule's name.
    gaps: BTreeMap<String, Gap>,
    term: Term,
    /// On the steady clock: until when there counts as being a leader, and the last step that was counted.
    led_until_ms: u64,
    counted_ms: u64,
}

#[derive(Clone, Copy, Debug)]
struct Gap {
    /// When it began, on the steady clock.
    since_ms: u64,
    /// For how much of it there was a leader.
    led_ms: u64,
}

impl Unserved {
    /// The leader has sent a heartbeat, with its read lease if it has one.
    pub fn note_heartbeat(&mut self, now: Now, view: Option<&View>) {
        self.led_until_ms = self.led_until_ms.max(now.steady_ms + 2 * LEADER_HEARTBEAT_MS);
        view.into_iter().flat_map(|view| &view.rules).for_each(|rule| _ = self.gaps.remove(&rule.name));
    }

    /// `term` is the latest that is known to have been claimed. A leader whose line is full sends no heartbeat, so a claim
    /// counts for as long as a first cut may take.
    pub fn step(&mut self, now: Now, term: Term, rules: &RuleSet) {
        if std::mem::replace(&mut self.term, term) != term {
            self.led_until_ms = now.steady_ms + CUT_DEADLINE_MS;
        }
        if now.steady_ms < self.counted_ms + TICK_MS {
            return;
        }
        self.counted_ms = now.steady_ms;
        let led_ms = if now.steady_ms < self.led_until_ms { TICK_MS } else { 0 };
        let mut old = std::mem::take(&mut self.gaps);
        for rule in rules.rules().iter().filter(|rule| rule.for_ms > 0) {
            let gap = old.remove(&rule.name).unwrap_or(Gap { since_ms: now.steady_ms, led_ms: 0 });
            self.gaps.insert(rule.name.clone(), Gap { led_ms: gap.led_ms + led_ms, ..gap });
        }
    }

    /// The ticks since a rule last had a status, if leaders have left it without one for longer than a failover takes,
    /// and for longer than its `for` or a lease.
    pub fn ticks(&self, now: Now, rule: &Rule, lease_ms: u64) -> Option<Range<Tick>> {
        let gap = self.gaps.get(&rule.name)?;
        let since = Tick::at(now.unix_ms.saturating_sub(now.steady_ms - gap.since_ms));
        (gap.led_ms > rule.for_ms.min(lease_ms).max(PROMISE_MS)).then(|| since..now.tick())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a rule is doubted after a minute with no status, in which a term is claimed at each of these seconds.
    fn is_doubted_after(claims: &[u64]) -> bool {
        let rules =
            RuleSet::parse("rule = [{ name = 'all', value = 'count()', above = 1, for = '4s' }]").unwrap();
        let (mut unserved, at) = (Unserved::default(), |ms| Now { unix_ms: ms, steady_ms: ms });
        for ms in (0..60_000).step_by(10) {
            let term = claims.iter().filter(|second| **second * 1_000 <= ms).max();
            unserved.step(at(ms), Term(term.copied().unwrap_or(0)), &rules);
        }
        unserved.ticks(at(60_000), &rules.rules()[0], rules.lease_ms()).is_some()
    }

    #[test]
    fn an_outage_with_a_takeover_at_each_end_is_no_run_of_leaders() {
        assert!(!is_doubted_after(&[1, 58]));
        assert!(is_doubted_after(&[50, 52, 54, 58]));
    }
}

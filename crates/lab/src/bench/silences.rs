//! For how long no replica answered for each rule.
//!
//! The checker asks only about the changes that fall due. A rule that gets 503s while none does would pass it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::timeline::Spell;
use crate::promises::{Broken, Channel, DEADLINE_MS, FaultKind, Promise, Record, Severity};

/// Polls that are all answered may still be this far apart: a pause, a round trip, and a packet that is sent again.
const POLLS_APART_MS: u64 = 1500;

/// The spans from one answer about a rule to the next, if they are longer than polling explains.
pub struct Silences(BTreeMap<String, Vec<Range<u64>>>);

impl Silences {
    /// Those of a record in which [each rule was polled at each replica](super::clients::Clients::poll_each).
    pub fn of(record: &Record) -> Self {
        let of_rule = |name: &String| {
            let answers = (record.sightings.iter())
                .filter(|seen| matches!(seen.channel, Channel::Poll { .. }) && seen.status.rule == *name)
                .map(|seen| seen.at_ms.clamp(record.from_ms, record.until_ms.max(record.from_ms)));
            let edges_ms: BTreeSet<u64> = answers.chain([record.from_ms, record.until_ms]).collect();
            let gaps = edges_ms.iter().zip(edges_ms.iter().skip(1)).map(|(from, until)| *from..*until);
            gaps.filter(|ms| ms.start >= record.from_ms && ms.end - ms.start > POLLS_APART_MS).collect()
        };
        let rules = record.ledger.configs()[0].rules().iter();
        Self(rules.map(|rule| (rule.name.clone(), of_rule(&rule.name))).collect())
    }

    /// All of them.
    pub fn spells(&self) -> Vec<Spell> {
        let all = self.0.iter().flat_map(|(rule, spans)| spans.iter().map(move |ms| (rule.clone(), ms)));
        all.map(|(rule, ms)| Spell { rule, from_unix_ms: ms.start, lasted_ms: ms.end - ms.start }).collect()
    }

    /// By rule, the longest part of one that lies within a span.
    pub fn longest_ms(&self, within: &Range<u64>) -> BTreeMap<String, u64> {
        let part = |ms: &Range<u64>| ms.end.min(within.end).saturating_sub(ms.start.max(within.start));
        self.0.iter().map(|(rule, spans)| (rule.clone(), spans.iter().map(part).max().unwrap_or(0))).collect()
    }

    /// Those that outlasted their rule's deadline, and that no loss of coordinators excuses.
    pub fn broken(&self, record: &Record) -> Vec<Broken> {
        let (rules, mut broken) = (&record.ledger.configs()[0], Vec::new());
        for rule in rules.rules() {
            let deadline_ms =
                if rule.for_ms >= rules.lease_ms() { 2 * rules.lease_ms() } else { DEADLINE_MS };
            for ms in &self.0[&rule.name] {
                let due_ms = excused_until(record, ms).saturating_add(deadline_ms + POLLS_APART_MS);
                broken.extend((due_ms < ms.end).then(|| Broken {
                    promise: Promise::UncertainOnlyWithCause,
                    severity: if ms.end - due_ms < rules.lease_ms() {
                        Severity::Late
                    } else {
                        Severity::Wrong
                    },
                    at_ms: due_ms,
                    lasted_ms: ms.end - due_ms,
                    evidence: format!("no replica answered for {} for {} ms", rule.name, ms.end - ms.start),
                }));
            }
        }
        broken
    }
}

/// The last instant of a span at which a second coordinator had just been lost, or no majority was left. Otherwise its start.
fn excused_until(record: &Record, ms: &Range<u64>) -> u64 {
    let losses = Vec::from_iter(record.faults.iter().filter_map(|it| match it.kind {
        FaultKind::CoordinatorLost(index) => Some((index, it.from_ms, it.until_ms)),
        _ => None,
    }));
    let count = |test: &dyn Fn(u64, u64) -> bool| {
        BTreeSet::from_iter(losses.iter().filter(|(_, from, until)| test(*from, *until)).map(|it| it.0)).len()
    };
    let lacked_majority =
        |at: &u64| 2 * count(&|from, until| from < *at && *at <= until) >= record.coordinators;
    let is_second = |at: &u64| count(&|from, _| (from..from + DEADLINE_MS).contains(at)) > 1;
    let returns = losses.iter().map(|(.., until)| ms.end.min(*until)).filter(lacked_majority);
    let seconds = losses.iter().map(|(_, from, _)| *from).filter(is_second);
    returns.chain(seconds).filter(|at| *at <= ms.end).fold(ms.start, u64::max)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::oracle::Ledger;
    use crate::promises::FaultSpan;

    /// The severity of a silence that begins at 10 s, under a rule with this `for`, while coordinators are lost.
    fn judged(wait: &str, seconds: u64, lost: &[(usize, u64, u64)]) -> Option<Severity> {
        let rules =
            format!("rule = [{{ name = 'r', value = 'count()', above = 1, window = '1m', for = '{wait}' }}]");
        let mut record = Record::new(1, 3, Ledger::new(&[&rules]).unwrap());
        for &(index, from, until) in lost {
            let kind = FaultKind::CoordinatorLost(index);
            record.faults.push(FaultSpan { from_ms: 1000 * from, until_ms: 1000 * until, kind });
        }
        let silence = 10_000..10_000 + 1000 * seconds;
        Silences([("r".into(), vec![silence])].into()).broken(&record).first().map(|it| it.severity)
    }

    #[test]
    fn a_silence_is_late_after_the_rules_deadline_and_wrong_a_lease_later() {
        let expected = [None, Some(Severity::Late), Some(Severity::Wrong)];
        assert_eq!([4, 5, 15].map(|seconds| judged("0s", seconds, &[])), expected);
        assert_eq!([21, 22, 32].map(|seconds| judged("1m", seconds, &[])), expected);
    }

    #[test]
    fn only_the_loss_of_a_majority_excuses_a_long_silence() {
        assert_eq!(judged("0s", 30, &[(0, 10, 38)]), Some(Severity::Wrong));
        assert_eq!(judged("0s", 30, &[(0, 0, 99), (0, 10, 38)]), Some(Severity::Wrong));
        assert_eq!(judged("0s", 30, &[(0, 0, 99), (1, 10, 38)]), None);
        assert_eq!(judged("0s", 30, &[(0, 0, 99), (1, 10, 99)]), None);
        assert_eq!(judged("0s", 30, &[(0, 0, 99), (1, 10, 30)]), Some(Severity::Late));
    }
}

//! A grouped rule's own status: FIRING while any group is, and UNCERTAIN while any of its sites is missing.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_coordinator::json::RuleStatus;
use safezone_rules::Rule;

use super::timeline::Stretch;
use super::timing::{Due, Held};
use super::{Alert, Case, DEADLINE_MS, Evidence, Promise, Sighting, Verdict, fires};
use crate::oracle::Key;

/// A group as the values of its site labels and of its record fields. `None` if it has other names than `by`.
pub fn split(rule: &Rule, status: &RuleStatus) -> Option<(Vec<String>, Key)> {
    let (mut labels, mut key) = (Vec::new(), Key::new());
    for (entry, name) in rule.by.iter().zip(&rule.by_names) {
        if entry.field().is_some() { &mut key } else { &mut labels }.push(status.group.get(name)?.clone());
    }
    (status.group.len() == rule.by.len()).then_some((labels, key))
}

/// What all the groups of a rule owed, and what they were seen to do.
#[derive(Default)]
pub struct Groups {
    count: i64,
    /// At each tick, the change in how many groups had to fire, and in how many had not to.
    steps: BTreeMap<u64, [i64; 2]>,
    /// The spans of time in which some group was held to fire.
    firing_ms: Vec<Range<u64>>,
}

impl Groups {
    /// Notes one more group.
    pub fn add(&mut self, alert: &Alert) {
        self.count += 1;
        let mut changes: Vec<&Sighting> = alert.sightings.clone();
        changes.sort_by_key(|seen| seen.status.epoch);
        changes.dedup_by_key(|seen| seen.status.epoch);
        let ends_ms = changes.iter().skip(1).map(|seen| seen.at_ms).chain([u64::MAX]);
        let spells = changes.iter().zip(ends_ms).filter(|(seen, _)| fires(&seen.status));
        self.firing_ms.extend(spells.map(|(seen, until_ms)| seen.at_ms..until_ms));
    }

    /// Notes the ticks at which one group had to fire, and had not to.
    pub fn add_owed(&mut self, owed: [Vec<Range<u64>>; 2]) {
        for (which, runs) in owed.into_iter().enumerate() {
            for run in runs.into_iter().filter(|run| !run.is_empty()) {
                self.steps.entry(run.start).or_default()[which] += 1;
                self.steps.entry(run.end).or_default()[which] -= 1;
            }
        }
    }

    /// Checks the rule's own status.
    pub fn check(&self, case: &Case, own: &Alert, evidence: &Evidence, verdict: &mut Verdict) {
        let (mut owing, mut dues) = ([0, 0], Vec::new());
        for ((&start, step), &end) in self.steps.iter().zip(self.steps.keys().skip(1)) {
            owing = [owing[0] + step[0], owing[1] + step[1]];
            let due =
                if owing[0] > 0 { Some(Due::Firing) } else { (owing[1] == self.count).then_some(Due::Safe) };
            match dues.last_mut() {
                Some((Range { end: last_end, .. }, last)) if *last == due => *last_end = end,
                _ => dues.push((start..end, due)),
            }
        }
        let judged = case.judged_ticks();
        for stretch in Stretch::outlines(case, judged.start + super::DEADLINE_TICKS..judged.end) {
            let held = Held::new(case, own, &stretch);
            held.expect_either(verdict);
            for (ticks, due) in dues.iter().filter_map(|(ticks, due)| Some((ticks, (*due)?))) {
                let start = ticks.start.max(stretch.ticks.start + case.grace_ticks());
                held.expect(due, start..ticks.end.min(stretch.ticks.end), verdict);
            }
        }
        let mut changes: Vec<&Sighting> = case.own_sightings().collect();
        changes.sort_by_key(|seen| seen.status.epoch);
        changes.dedup_by_key(|seen| seen.status.epoch);
        for seen in changes {
            if let Err((promise, why)) = self.check_change(case, seen, evidence) {
                verdict.report(promise, seen.at_ms, own.describe(seen, &why));
            }
        }
    }

    fn check_change(
        &self,
        case: &Case,
        seen: &Sighting,
        evidence: &Evidence,
    ) -> Result<(), (Promise, String)> {
        // Each set of site labels has cuts of its own, and its groups' changes name those.
        if case.oracle.rule.by.iter().all(|entry| entry.field().is_some()) {
            evidence.cut_behind(case, seen)?;
        }
        let is_near = |spell: &Range<u64>| {
            spell.start <= seen.at_ms + DEADLINE_MS && seen.at_ms.saturating_sub(DEADLINE_MS) <= spell.end
        };
        let is_on_record = (case.record.from_ms..case.record.until_ms - DEADLINE_MS).contains(&seen.at_ms);
        if fires(&seen.status) && is_on_record && !self.firing_ms.iter().any(is_near) {
            return Err((Promise::TrueAtCut, "none of its groups fires".into()));
        }
        Ok(())
    }
}

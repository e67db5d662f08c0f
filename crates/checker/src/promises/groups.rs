//! A grouped rule's own status: FIRING while any group is, and UNCERTAIN while any of its sites is missing.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_coordinator::json::{RuleStatus, State};
use safezone_protocol::Tick;

use super::blind::Blindness;
use super::ranges::{self, Ranges};
use super::served::Ban;
use super::timeline::Stretch;
use super::timing::{self, Due, Held};
use super::{Alert, Case, DEADLINE_MS, DEADLINE_TICKS, Evidence, Promise, Sighting, Verdict, fires};

/// The spans of time in which some key outside the ledger's sample had a status that passes a test.
fn other_keys_ms(case: &Case, test: impl Fn(&RuleStatus) -> bool) -> Ranges {
    let mut by_group = BTreeMap::<_, Alert>::new();
    for seen in case.record.other_keys.iter().filter(|seen| seen.status.rule == case.oracle.rule.name) {
        by_group.entry(&seen.status.group).or_default().sightings.push(seen);
    }
    ranges::merged(by_group.values().flat_map(|alert| spells_ms(alert, &test)))
}

/// The spans of time in which an alert had a status that passes a test.
fn spells_ms(alert: &Alert, test: impl Fn(&RuleStatus) -> bool) -> Ranges {
    let changes = alert.changes();
    let ends_ms = changes.iter().skip(1).map(|seen| seen.at_ms).chain([u64::MAX]);
    let spells = changes.iter().zip(ends_ms).filter(|(seen, _)| test(&seen.status));
    spells.map(|(seen, until_ms)| seen.at_ms..until_ms).collect()
}

/// The ticks at which each of some groups had to fire, and had not to.
#[derive(Default)]
pub struct Tally([Ranges; 2]);

impl Tally {
    pub fn add(&mut self, ticks: [Ranges; 2]) {
        self.0.iter_mut().zip(ticks).for_each(|(all, ticks)| all.extend(ranges::merged(ticks)));
    }

    /// What that asks of a rule with so many groups, if some `others` that it has are not at rest at these ticks.
    fn dues(&self, groups: usize, others: &[Range<u64>]) -> impl Iterator<Item = (Due, Range<u64>)> {
        let [firing, resting] = self.0.clone();
        let firing = ranges::merged(firing).into_iter().map(|ticks| (Due::Firing, ticks));
        let resting = ranges::without(ranges::shared_by(groups.max(1), resting), others);
        firing.chain(resting.into_iter().map(|ticks| (Due::Safe, ticks)))
    }
}

/// What all the groups of a rule owed, and what they were seen to do.
#[derive(Default)]
pub struct Groups {
    count: usize,
    /// What clients had to hold, and what a replica could no longer contradict.
    pub owed: Tally,
    pub overdue: Tally,
    /// The ticks at which some group may have been UNCERTAIN though all sites were there.
    pub blind: Ranges,
    /// The same for a group whose sites may all have been away for maintenance. Its rule must still fire if another group does.
    pub away: Ranges,
    /// The spans of time in which some group was held to fire.
    firing_ms: Ranges,
}

impl Groups {
    /// Notes one more group.
    pub fn add(&mut self, alert: &Alert) {
        self.count += 1;
        self.firing_ms.extend(spells_ms(alert, fires));
    }

    /// Checks the rule's own status. `answers` are those of its polls.
    pub fn check(
        &self,
        case: &Case,
        own: &Alert,
        answers: &[&Sighting],
        evidence: &Evidence,
        verdict: &mut Verdict,
    ) {
        let Blindness { certain, possible, .. } = Blindness::of(case);
        let may_not_fire = ranges::merged(self.blind.iter().cloned().chain(possible));
        // The keys outside a sample are taken at their word, which may come sooner or later than their rule's.
        let others = other_keys_ms(case, |status| status.status != State::Safe).into_iter();
        let others = ranges::merged(
            others.map(|ms| Tick::at(ms.start - DEADLINE_MS).0..Tick::at(ms.end).0 + DEADLINE_TICKS),
        );
        let blind = ranges::merged(may_not_fire.iter().chain(&self.away).cloned());
        let (news, dues) = (timing::news(own), self.owed.dues(self.count, &others).collect::<Vec<_>>());
        // Each group's own lateness under loss has been counted.
        let mut of_groups = Verdict::default();
        for stretch in Stretch::all(case) {
            let mut held = Held::new(case, own, &news, &stretch);
            held.expect_either(&blind, verdict);
            for (due, ticks) in &dues {
                let excused = if matches!(due, Due::Firing) { &may_not_fire } else { &blind };
                for run in ranges::without(vec![stretch.ticks.clone()], excused) {
                    let start = ticks.start.max(run.start + stretch.deadline_ticks(case, 0));
                    held.expect(*due, start..ticks.end.min(run.end), None, &mut of_groups);
                }
            }
        }
        verdict.broken.extend(of_groups.broken);
        let overdue = self.overdue.dues(self.count, &others).map(|(due, ticks)| Ban::overdue(due, ticks));
        for ban in overdue.chain(certain.into_iter().map(|(ticks, why)| Ban::blind(case, ticks, why))) {
            ban.check(case, &own.name, answers, verdict);
        }
        let firing_ms = [&self.firing_ms[..], &other_keys_ms(case, fires)].concat();
        for seen in own.changes().into_iter().filter(|seen| case.definition.made(&seen.status)) {
            if let Err((promise, why)) = Self::check_change(case, seen, &firing_ms, evidence) {
                verdict.wrong(promise, own.held_ms(seen, case.record), own.describe(seen, &why));
            }
        }
    }

    fn check_change(
        case: &Case,
        seen: &Sighting,
        firing_ms: &[Range<u64>],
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
        if fires(&seen.status) && is_on_record && !firing_ms.iter().any(is_near) {
            return Err((Promise::TrueAtCut, "none of its groups fires".into()));
        }
        Ok(())
    }
}

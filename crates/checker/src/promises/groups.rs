//! A grouped rule's own status: FIRING while any group is, and UNCERTAIN while any of its sites is missing.

use std::ops::Range;

use super::blind::Blindness;
use super::ranges::{self, Ranges};
use super::served::Ban;
use super::timeline::Stretch;
use super::timing::{self, Due, Held};
use super::{Alert, Case, DEADLINE_MS, Evidence, Promise, Sighting, Verdict, fires};

fn has_other_keys(case: &Case) -> bool {
    case.record.samples_keys && case.oracle.rule.is_keyed()
}

/// The ticks at which each of some groups had to fire, and had not to.
#[derive(Default)]
pub struct Tally([Ranges; 2]);

impl Tally {
    pub fn add(&mut self, ticks: [Ranges; 2]) {
        self.0.iter_mut().zip(ticks).for_each(|(all, ticks)| all.extend(ranges::merged(ticks)));
    }

    /// What that asks of a rule with so many groups.
    fn dues(&self, groups: usize) -> impl Iterator<Item = (Due, Range<u64>)> {
        let [firing, resting] = self.0.clone();
        let firing = ranges::merged(firing).into_iter().map(|ticks| (Due::Firing, ticks));
        firing.chain(ranges::shared_by(groups.max(1), resting).into_iter().map(|ticks| (Due::Safe, ticks)))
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
        let changes = alert.changes();
        let ends_ms = changes.iter().skip(1).map(|seen| seen.at_ms).chain([u64::MAX]);
        let spells = changes.iter().zip(ends_ms).filter(|(seen, _)| fires(&seen.status));
        self.firing_ms.extend(spells.map(|(seen, until_ms)| seen.at_ms..until_ms));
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
        let blind = ranges::merged(may_not_fire.iter().chain(&self.away).cloned());
        // Nothing says when the keys outside a sample are at rest.
        let count = self.count + usize::from(has_other_keys(case));
        let (news, dues) = (timing::news(own), self.owed.dues(count).collect::<Vec<_>>());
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
        let overdue = self.overdue.dues(count).map(|(due, ticks)| Ban::overdue(due, ticks));
        for ban in overdue.chain(certain.into_iter().map(|(ticks, why)| Ban::blind(case, ticks, why))) {
            ban.check(case, &own.name, answers, verdict);
        }
        for seen in own.changes().into_iter().filter(|seen| case.definition.made(&seen.status)) {
            if let Err((promise, why)) = self.check_change(case, seen, evidence) {
                verdict.wrong(promise, own.held_ms(seen, case.record), own.describe(seen, &why));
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
        if fires(&seen.status) && is_on_record && !has_other_keys(case) && !self.firing_ms.iter().any(is_near)
        {
            return Err((Promise::TrueAtCut, "none of its groups fires".into()));
        }
        Ok(())
    }
}

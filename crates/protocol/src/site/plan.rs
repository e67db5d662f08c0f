//! The leader's plan as one site holds it, and what it obliges the site to say.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::RuleSet;

use super::constraint::Constraint;
use super::context::{Local, RuleContext};
use super::history::History;
use crate::message::renumbering::Renumbering;
use crate::message::{Ask, Directive, Order, RuleIndex, Sample};
use crate::timing::cadence::Cadence;
use crate::timing::{Distance, Schedule};
use crate::{SealedTick, Tick};

#[derive(Clone, Debug)]
pub(super) struct SitePlan {
    pub rules: Arc<RuleSet>,
    pub schedule: Schedule,
    /// The version of the plan; 0 for none.
    pub version: u64,
    /// Whether any report has been sent under this leader and these rules.
    pub reported: bool,
    /// The rules whose sums are sent at every judged tick, and the last tick that they were sent for.
    pushed: BTreeMap<RuleIndex, Tick>,
    constraints: BTreeMap<RuleIndex, Constraint>,
    /// References whose anchors are yet to be sealed. Until then the site goes on as it was.
    coming: BTreeMap<RuleIndex, Local>,
}

impl SitePlan {
    pub fn none(rules: Arc<RuleSet>, distance: Distance) -> Self {
        let schedule = Schedule::new(rules.lease_ms(), distance);
        let (pushed, constraints, coming) = Default::default();
        Self { rules, schedule, version: 0, reported: false, pushed, constraints, coming }
    }

    /// Goes on under edited rules, with the floors of those that are unchanged. Another beat ends them all.
    pub fn follow_edit(&mut self, rules: Arc<RuleSet>, distance: Distance) -> Renumbering {
        let schedule = Schedule::new(rules.lease_ms(), distance);
        let has_same_beat = (schedule, rules.lease_ms()) == (self.schedule, self.rules.lease_ms());
        let places =
            if has_same_beat { Renumbering::between(&self.rules, &rules) } else { Renumbering::default() };
        places.apply(&mut self.pushed);
        places.apply(&mut self.constraints);
        places.apply(&mut self.coming);
        (self.rules, self.schedule) = (rules, schedule);
        places
    }

    /// Takes on an order's directives, unless they are old or build on ones that never came.
    pub fn adopt(&mut self, order: &Order, through: Tick) {
        if order.version <= self.version || order.since > self.version {
            return;
        }
        if order.since == 0 {
            let is_directed =
                |index: &RuleIndex| order.directives.iter().any(|(directed, _)| directed == index);
            self.pushed.retain(|index, _| is_directed(index));
            self.constraints.retain(|index, _| is_directed(index));
            self.coming.retain(|index, _| is_directed(index));
        }
        for (index, directive) in
            order.directives.iter().filter(|(index, _)| *index < self.rules.rules().len())
        {
            let kept = self.constraints.get(index).map(Constraint::reference_version);
            match directive {
                Directive::Push => {
                    self.constraints.remove(index);
                    self.coming.remove(index);
                    self.pushed.entry(*index).or_insert(through);
                }
                Directive::Floors(reference, _) if kept == Some(reference.version) => {}
                Directive::Floors(reference, share) => {
                    self.coming.insert(*index, Local { reference: reference.clone(), share: *share });
                }
            }
        }
        self.version = order.version;
    }

    /// States the first floors under each reference whose anchor is sealed. True if there was any.
    pub fn anchor(&mut self, history: &History) -> bool {
        let Some(latest) = history.latest() else { return false };
        let waiting = self.coming.len();
        for (index, local) in self.coming.extract_if(.., |_, local| local.reference.anchor <= latest.tick) {
            let context = context(&self.rules, self.schedule, history, index);
            // A site that was down at that tick starts from where it is.
            let start = history.at(local.reference.anchor.max(context.cadence.judged_at(latest.tick)));
            self.pushed.remove(&index);
            self.constraints.insert(index, Constraint::new(local, context, start.unwrap_or(latest)));
        }
        self.coming.len() < waiting
    }

    /// Checks every floor at its rule's latest judged tick. True if any broke.
    pub fn check(&mut self, history: &History) -> bool {
        self.for_each(history, |constraint, context, judged| constraint.check(context, judged))
    }

    /// Checks the latest tick for a margin that has fallen far through its floor. True if there is one.
    pub fn check_for_alarm(&mut self, history: &History) -> bool {
        let Some(latest) = history.latest() else { return false };
        self.for_each(history, |constraint, context, _| constraint.check_for_alarm(context, latest))
    }

    /// Replaces the floors that are unlikely to last until the next report.
    fn renew(&mut self, history: &History, next_heartbeat: Tick) {
        let Some(latest) = history.latest() else { return };
        let next_beat = self.schedule.beat_at(latest.tick) + self.schedule.beat_ticks;
        let next_report = if self.speaks_at_every_beat(history) { next_beat } else { next_heartbeat };
        self.for_each(history, |constraint, context, judged| {
            constraint.renew(context, judged, next_report);
            false
        });
    }

    pub fn speaks_at_every_beat(&self, history: &History) -> bool {
        self.pushed.keys().any(|index| !context(&self.rules, self.schedule, history, *index).cadence.is_slow)
    }

    /// The sums that have become due by pushing.
    pub fn take_pushes(&mut self, history: &History) -> Vec<Ask> {
        let Some(latest) = history.latest() else { return Vec::new() };
        let due = self.pushed.iter_mut().filter_map(|(index, last)| {
            let tick = context(&self.rules, self.schedule, history, *index).cadence.judged_at(latest.tick);
            (std::mem::replace(last, tick.max(*last)) < tick).then_some(Ask { tick, rule: *index, aim: None })
        });
        due.filter(|ask| history.at(ask.tick).is_some()).collect()
    }

    /// The samples for a report to the leader: the answers to `asks`, and the floors that are new, or all of them.
    ///
    /// Worn floors are renewed only if `next_heartbeat` is given.
    pub fn take_samples(
        &mut self,
        history: &History,
        asks: &[Ask],
        next_heartbeat: Option<Tick>,
        complete: bool,
    ) -> Vec<Sample> {
        for ask in asks {
            if let Some((constraint, sealed)) = self.constraints.get_mut(&ask.rule).zip(history.at(ask.tick))
            {
                constraint.answer(context(&self.rules, self.schedule, history, ask.rule), sealed, ask.aim);
            }
        }
        if let Some(next_heartbeat) = next_heartbeat {
            self.renew(history, next_heartbeat);
        }
        let bases = (self.constraints.iter_mut())
            .filter_map(|(rule, constraint)| Some(Sample { rule: *rule, ..constraint.take_base(complete)? }));
        let mut samples: BTreeMap<_, _> = bases.map(|base| ((base.tick, base.rule), base)).collect();
        for ask in asks {
            samples.entry((ask.tick, ask.rule)).or_insert_with(|| history.answer(*ask, &self.rules));
        }
        samples.into_values().collect()
    }

    fn for_each(
        &mut self,
        history: &History,
        mut visit: impl FnMut(&mut Constraint, RuleContext<'_>, &SealedTick) -> bool,
    ) -> bool {
        let Some(latest) = history.latest() else { return false };
        let mut any = false;
        for (index, constraint) in &mut self.constraints {
            let context = context(&self.rules, self.schedule, history, *index);
            // If the judged tick was skipped in a pause, the first tick after it stands in.
            let judged = history.first_from(context.cadence.judged_at(latest.tick)).unwrap_or(latest);
            any |= visit(constraint, context, judged);
        }
        any
    }
}

fn context<'a>(
    rules: &'a RuleSet,
    schedule: Schedule,
    history: &'a History,
    index: RuleIndex,
) -> RuleContext<'a> {
    let rule = &rules.rules()[index];
    RuleContext { index, rule, cadence: Cadence::of(rule, rules.lease_ms(), schedule), schedule, history }
}

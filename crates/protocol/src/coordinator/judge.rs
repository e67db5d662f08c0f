//! From a cut to a rule's status.

use std::sync::Arc;

use safezone_rules::Rule;
use safezone_zones::Finding;

use super::round::Round;
use crate::{Cut, Decision, Inputs, Mover, Reason, SiteId, Status};

const MOVERS: usize = 5;

/// What tells one status from another. A change is published only when this differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Kind {
    pub certain: bool,
    pub across: Option<bool>,
}

/// What a cut says of one rule.
#[derive(Debug)]
pub(super) struct Verdict<'a> {
    pub reason: Option<Reason>,
    pub value: Option<f64>,
    across: bool,
    index: usize,
    rule: &'a Rule,
    cut: &'a Round,
    sums: &'a [i128],
}

impl<'a> Verdict<'a> {
    pub fn new(index: usize, rule: &'a Rule, cut: &'a Round, total: &'a [i128], whole: bool) -> Self {
        let sums = &total[rule.range.clone()];
        let finding = rule.condition.judge(sums);
        let incomplete = cut.answers.iter().find_map(|(&site, answer)| {
            let (_, caveat) = answer.caveats.iter().find(|(rule, _)| *rule == index)?;
            Some(Reason::Incomplete(site, caveat.clone()))
        });
        let undefined =
            if let Finding::Undefined(why) = finding { Some(Reason::Undefined(why)) } else { None };
        let reason = (!whole).then_some(Reason::MissingSites).or(incomplete).or(undefined);
        let across = matches!(finding, Finding::Across(_));
        Self { reason, value: value_of(finding), across, index, rule, cut, sums }
    }

    pub fn kind(&self) -> Kind {
        Kind { certain: self.reason.is_none(), across: self.value.map(|_| self.across) }
    }

    /// The status with all its evidence, which is worth building only for a change.
    pub fn status(&self, fleet_version: u64, missing: &[SiteId]) -> Status {
        let decision = self.value.map(|value| self.decision(value, fleet_version));
        match (self.reason.clone(), decision) {
            (Some(reason), partial) => Status::Uncertain { reason, missing: missing.to_vec(), partial },
            (None, Some(decision)) if decision.across => Status::Firing(decision),
            (None, decision) => Status::Safe(decision.expect("a value is undefined only for a reason")),
        }
    }

    fn decision(&self, value: f64, fleet_version: u64) -> Decision {
        let answers = self.cut.answers.iter();
        let inputs =
            answers.map(|(&site, answer)| Inputs { site, log: answer.log, span: answer.spans[self.index] });
        let cut = Arc::new(Cut { tick: self.cut.tick, fleet_version, inputs: inputs.collect() });
        Decision { value, across: self.across, cut, movers: self.movers(value), moved_since: None }
    }

    /// The sites whose absence would move the value most.
    fn movers(&self, value: f64) -> Vec<Mover> {
        let movers = self.cut.answers.iter().filter_map(|(&site, answer)| {
            let own = &answer.sums[self.rule.range.clone()];
            let without: Vec<_> = self.sums.iter().zip(own).map(|(all, own)| all - own).collect();
            Some(Mover { site, moved_by: value - value_of(self.rule.condition.judge(&without))? })
        });
        let mut movers: Vec<_> = movers.collect();
        movers.sort_by(|a, b| b.moved_by.abs().total_cmp(&a.moved_by.abs()));
        movers.truncate(MOVERS);
        movers
    }
}

fn value_of(finding: Finding) -> Option<f64> {
    match finding {
        Finding::Safe(value) | Finding::Across(value) => Some(value),
        Finding::Undefined(_) => None,
    }
}

//! Collecting sums at one tick: from everyone for a cut, or from a few for a rebalance.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::RuleSet;

use crate::message::Answer;
use crate::{Caveat, Now, SiteId, Tick};

const CUT_DEADLINE_MS: u64 = 1_400;
/// Two round trips. A helper that is slower than this is left to the cut that follows.
const REBALANCE_DEADLINE_MS: u64 = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Cut,
    Rebalance,
}

#[derive(Debug)]
pub(super) struct Round {
    pub purpose: Purpose,
    pub tick: Tick,
    pub awaited: BTreeSet<SiteId>,
    pub answers: BTreeMap<SiteId, Answer>,
    deadline_ms: u64,
}

impl Round {
    pub fn new(now: Now, purpose: Purpose, tick: Tick, awaited: BTreeSet<SiteId>) -> Self {
        let wait_ms = if purpose == Purpose::Cut { CUT_DEADLINE_MS } else { REBALANCE_DEADLINE_MS };
        Self { purpose, tick, awaited, answers: BTreeMap::new(), deadline_ms: now.steady_ms + wait_ms }
    }

    /// Takes an answer. One made under other rules counts as a window that is still filling.
    pub fn take(&mut self, rules: &RuleSet, site: SiteId, mut answer: Answer) {
        if answer.tick != self.tick || !(self.awaited.remove(&site) || self.purpose == Purpose::Cut) {
            return;
        }
        let count = rules.rules().len();
        if answer.rules != rules.digest() || answer.sums.len() != dims(rules) || answer.spans.len() != count {
            answer.sums = vec![0; dims(rules)];
            answer.spans = vec![None; count];
            answer.caveats = (0..count).map(|rule| (rule, Caveat::Filling)).collect();
        }
        self.answers.insert(site, answer);
    }

    pub fn is_over(&self, now: Now) -> bool {
        self.awaited.is_empty() || now.steady_ms >= self.deadline_ms
    }

    /// Whether every answer covers all of its site's input.
    pub fn is_sound(&self) -> bool {
        self.answers.values().all(|answer| answer.caveats.is_empty())
    }

    /// The answers' sums, added up.
    pub fn total(&self, rules: &RuleSet) -> Vec<i128> {
        let mut total = vec![0_i128; dims(rules)];
        for answer in self.answers.values() {
            total.iter_mut().zip(&answer.sums).for_each(|(total, sum)| *total = total.saturating_add(*sum));
        }
        total
    }
}

fn dims(rules: &RuleSet) -> usize {
    rules.rules().last().map_or(0, |rule| rule.range.end)
}

//! Makes every seed tell the intended story, by working out the fleet's expected sums beforehand.
//!
//! With those, a limit can be placed where the value will go, or the traffic steered to where a limit is.

use std::ops::Range;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use safezone_rules::{Rule, RuleSet};
use safezone_zones::{Finding, Limit};

use super::STEP_TICKS;
use super::demand::{Demand, Stage};
use super::file::{PushKind, Steer};
use super::noise::{Wander, rng_for};
use crate::oracle::Truth;

/// Values do not depend on the rate, so the survey takes one at which rounding does not matter.
const RECORDS_PER_STEP: f64 = 1e7;
/// A fixed size keeps the order of additions, and so the result, the same on any number of cores.
const SITES_PER_TASK: usize = 20;
/// A crossing's limit lies this far along the way from the first value to the worst.
const CROSSING_AT: f64 = 0.7;
/// A steered rule's limit is the value with this part of the traffic bad, which leaves room both ways.
const STEERED_BADNESS: f64 = 0.15;
/// The part of its cycle that a steered value may need to get from the limit to its full depth.
const RISE: f64 = 0.06;

/// The fleet's expected pane in each step.
pub struct Survey<'a> {
    rules: &'a RuleSet,
    panes: Vec<Vec<f64>>,
    /// The same, if all traffic were bad.
    bad_panes: Vec<Vec<f64>>,
    /// Each rule's limit, once it is settled.
    limits: Vec<Option<f64>>,
}

impl<'a> Survey<'a> {
    pub fn take(stage: &Stage, rules: &'a RuleSet, keep_limits: bool) -> Self {
        let mut sites: Vec<Demand> = (0..stage.sites.len()).map(|site| Demand::new(stage, site)).collect();
        let survey_step = |_| {
            let tasks = sites.par_chunks_mut(SITES_PER_TASK).map(|sites| expected_kinds(stage, sites));
            let (counts, bad_counts): (Vec<_>, Vec<_>) = tasks.unzip();
            (pane_of(stage, rules, &counts), pane_of(stage, rules, &bad_counts))
        };
        let (panes, bad_panes) = (0..stage.timeline.ticks().div_ceil(STEP_TICKS)).map(survey_step).unzip();
        let limits = rules
            .rules()
            .iter()
            .map(|rule| (keep_limits || rule.is_keyed()).then(|| written_limit(rule)))
            .collect();
        Self { rules, panes, bad_panes, limits }
    }

    /// For each steered facet, how much traffic to turn bad in each step.
    pub fn steer(&mut self, stage: &Stage) -> anyhow::Result<Vec<(usize, Vec<f64>)>> {
        let steer = |steer: &Steer| {
            let (rule, facet) = stage.target(self.rules, steer.rule.as_deref())?;
            let goals = self.goals(stage, steer, rule);
            Ok((facet, self.follow(stage, rule, facet, &goals)))
        };
        stage.script.steer.iter().map(steer).collect()
    }

    /// Writes each rule's limit into the configuration.
    pub fn place_limits(&self, stage: &Stage, config: &mut toml::Table) -> anyhow::Result<()> {
        let tables =
            config.get_mut("rule").and_then(toml::Value::as_array_mut).context("there is no rule")?;
        for (index, (rule, table)) in self.rules.rules().iter().zip(tables).enumerate() {
            let limit = self.limits[index].map_or_else(|| self.place_limit(stage, index), Ok)?;
            table[if toward_limit(rule) > 0.0 { "above" } else { "below" }] = limit.into();
            if let (Some(gap), Some(table)) = (stage.script.recovery_gap, table.as_table_mut()) {
                table.insert("recover_at".into(), (limit - toward_limit(rule) * gap * limit.abs()).into());
            }
        }
        Ok(())
    }

    fn place_limit(&self, stage: &Stage, index: usize) -> anyhow::Result<f64> {
        let rule = &self.rules.rules()[index];
        let mut window = vec![0.0; rule.pane_indexes.len()];
        let values = (0..self.panes.len()).map(|step| {
            self.slide(rule, step, &mut window);
            toward_limit(rule) * value(rule, &window)
        });
        let story = values.skip((stage.timeline.fill_ticks / STEP_TICKS).saturating_sub(1) as usize);
        let mut story: Vec<f64> = story.filter(|value| value.is_finite()).collect();
        let first = *story.first().with_context(|| format!("`{}` never has a value", rule.name))?;
        let worst = story.iter().copied().fold(first, f64::max);

        let mut pushes = stage.script.push.iter().zip(&stage.pushes);
        if pushes.any(|(push, aim)| aim.rule == index && push.kind != PushKind::Swing) {
            ensure!(worst > first, "bad traffic does not move `{}` toward its limit", rule.name);
            return Ok(toward_limit(rule) * (first + CROSSING_AT * (worst - first)));
        }
        if stage.script.limit_at_median {
            story.sort_by(f64::total_cmp);
            return Ok(toward_limit(rule) * story[story.len() / 2]);
        }
        Ok(toward_limit(rule) * (worst + stage.script.gap * worst.abs().max(0.1)))
    }

    /// The value that a steered rule should have after each step.
    fn goals(&mut self, stage: &Stage, steer: &Steer, index: usize) -> Vec<f64> {
        let rule = &self.rules.rules()[index];
        let total = |panes: &[Vec<f64>]| -> Vec<f64> {
            rule.pane_indexes.iter().map(|index| panes.iter().map(|pane| pane[*index]).sum()).collect()
        };
        let (good, bad) = (total(&self.panes), total(&self.bad_panes));
        let value_at = |badness: f64| {
            let sums = good.iter().zip(&bad).map(|(good, bad)| good + badness * (bad - good));
            value(rule, &sums.collect::<Vec<_>>())
        };
        let limit = *self.limits[index].get_or_insert_with(|| value_at(STEERED_BADNESS));
        let at_limit = solve(0.0..1.0, |badness| toward_limit(rule) * (value_at(badness) - limit) > 0.0);

        // A short story can move a long window only a little, so it must start close to the limit.
        let cycle_ticks = steer.period.map_or(stage.timeline.story_ticks, |period| period.0);
        let held_ticks = rule.window_ticks.min(stage.timeline.ticks());
        let room = at_limit.min(1.0 - at_limit);
        let depth = steer.depth.min(room * RISE * cycle_ticks as f64 / held_ticks as f64);
        let mut wobble = Wander::new(rng_for(stage.seed, "wobble", index), 1, steer.wobble, 5.0);
        let goal = |step: u64| {
            wobble.step();
            let level = steer.curve.at(stage.timeline.phase(step * STEP_TICKS, steer.period));
            value_at(at_limit + depth * (level + wobble.levels[0]))
        };
        (0..self.panes.len() as u64).map(goal).collect()
    }

    /// Turns as much of each step bad as brings the rule nearest to its goal.
    fn follow(&mut self, stage: &Stage, rule: usize, facet: usize, goals: &[f64]) -> Vec<f64> {
        let rule = &self.rules.rules()[rule];
        let kinds = &stage.kinds[stage.facets[facet].kinds()];
        let mut indexes: Vec<usize> = kinds.iter().flat_map(|kind| &kind.sums).map(|sum| sum.0).collect();
        indexes.sort_unstable();
        indexes.dedup();

        let mut window = vec![0.0; rule.pane_indexes.len()];
        let turn = |(step, goal): (usize, &f64)| {
            self.slide(rule, step, &mut window);
            let (pane, bad_pane) = (&mut self.panes[step], &self.bad_panes[step]);
            let turned_by = |badness: f64| -> Vec<f64> {
                let sums = window.iter().zip(&rule.pane_indexes);
                sums.map(|(sum, index)| sum + badness * (bad_pane[*index] - pane[*index])).collect()
            };
            let overshoots = |badness| is_past(rule, &turned_by(badness), *goal);
            let badness = solve(0.0..1.0, overshoots);
            window = turned_by(badness);
            indexes.iter().for_each(|index| pane[*index] += badness * (bad_pane[*index] - pane[*index]));
            badness
        };
        goals.iter().enumerate().map(turn).collect()
    }

    /// Moves a rule's window on to end with a step.
    fn slide(&self, rule: &Rule, step: usize, window: &mut [f64]) {
        let leaving = step.checked_sub(rule.window_ticks.div_ceil(STEP_TICKS) as usize);
        for (sum, index) in window.iter_mut().zip(&rule.pane_indexes) {
            *sum += self.panes[step][*index] - leaving.map_or(0.0, |step| self.panes[step][*index]);
        }
    }
}

/// How many records of each kind some sites expect in their next step, and how many if all were bad.
fn expected_kinds(stage: &Stage, sites: &mut [Demand]) -> (Vec<f64>, Vec<f64>) {
    let (mut counts, mut bad_counts) = (vec![0.0; stage.kinds.len()], vec![0.0; stage.kinds.len()]);
    for site in sites {
        site.step(stage);
        let records = site.size * RECORDS_PER_STEP;
        site.parts(stage).enumerate().for_each(|(kind, part)| counts[kind] += records * part);
        for kind in stage.facets.iter().flat_map(|facet| facet.bad.clone()) {
            bad_counts[kind] += records * site.mix[kind];
        }
    }
    (counts, bad_counts)
}

fn pane_of(stage: &Stage, rules: &RuleSet, counts_by_task: &[Vec<f64>]) -> Vec<f64> {
    let mut pane = vec![0.0; rules.pane_keys().len()];
    for (index, kind) in stage.kinds.iter().enumerate() {
        let count: f64 = counts_by_task.iter().map(|counts| counts[index]).sum();
        kind.sums.iter().for_each(|(index, amount)| pane[*index] += count * *amount as f64);
    }
    pane
}

/// NaN where the value is undefined.
fn value(rule: &Rule, sums: &[f64]) -> f64 {
    match rule.condition.judge(&whole(sums)) {
        Finding::Safe(value) | Finding::Across(value) => value,
        Finding::Undefined(_) => f64::NAN,
    }
}

/// Whether the value is beyond a goal. Plain floating point settles it many times sooner, unless the two are close.
fn is_past(rule: &Rule, sums: &[f64], goal: f64) -> bool {
    let rough = Truth::at(&rule.condition, &whole(sums))
        .value
        .filter(|rough| (rough - goal).abs() > 1e-12 * goal.abs().max(1.0));
    toward_limit(rule) * (rough.unwrap_or_else(|| value(rule, sums)) - goal) > 0.0
}

fn whole(sums: &[f64]) -> Vec<i128> {
    sums.iter().map(|sum| *sum as i128).collect()
}

fn written_limit(rule: &Rule) -> f64 {
    let (Limit::Above(limit) | Limit::Below(limit)) = rule.condition.limit;
    limit
}

/// 1 if the rule fires on high values, and -1 if on low ones.
fn toward_limit(rule: &Rule) -> f64 {
    if matches!(rule.condition.limit, Limit::Above(_)) { 1.0 } else { -1.0 }
}

/// Where in a range `is_past` turns true, by bisection; an end of it, if nowhere.
pub fn solve(mut range: Range<f64>, is_past: impl Fn(f64) -> bool) -> f64 {
    for _ in 0..40 {
        let middle = f64::midpoint(range.start, range.end);
        range = if is_past(middle) { range.start..middle } else { middle..range.end };
    }
    range.start
}

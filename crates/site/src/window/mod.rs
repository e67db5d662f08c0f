//! The exact sliding windows of one site: panes in, [`SealedTick`]s out. No I/O and no clock.
//!
//! A **pane** is every distinct sum over one tick. An **era** is the panes taken under one rule set. Sums
//! add, so a change of rules copies nothing: it begins a new era, and a rule's window is the total of the
//! eras that keep its sums. Where the older eras do not, a [`Fill`] from the log stands in for them.

mod era;
mod fill;
mod gaps;
mod panes;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use safezone_protocol::{Caveat, LogId, SealedTick, Span, Tick};
use safezone_rules::{Rule, RuleSet};

pub(crate) use era::add;
use era::{Era, Lookup};
pub use fill::Fill;
pub use gaps::Gaps;

/// Every rule's window at one site.
#[derive(Clone, Debug)]
pub struct Window {
    log: LogId,
    /// Oldest first, each ending where the next begins. The last is the running one.
    eras: Vec<Era>,
    /// Oldest first. Each ends where an era begins.
    fills: Vec<Fill>,
    /// One for each running rule.
    plans: Vec<Plan>,
    /// The latest tick that has been pushed or sealed.
    tick: Tick,
    position: u64,
    /// What no rule can know.
    gaps: Gaps,
}

/// How one rule's window is put together.
#[derive(Clone, Debug)]
struct Plan {
    /// Its sums in each of the newest eras, newest first.
    eras: Vec<Lookup>,
    /// The fill that comes before those eras, by index.
    fill: Option<(usize, Lookup)>,
    gaps: Gaps,
}

impl Window {
    /// The window of a log that has never held a batch.
    pub fn new(rules: Arc<RuleSet>, log: LogId) -> Self {
        let eras = vec![Era::new(rules, Tick(0))];
        let (fills, plans) = (Vec::new(), Vec::new());
        let mut window = Self { log, eras, fills, plans, tick: Tick(0), position: 0, gaps: Gaps::default() };
        window.replan();
        window
    }

    /// The running rules.
    pub fn rules(&self) -> &Arc<RuleSet> {
        &self.running().rules
    }

    /// The log that holds the batches.
    pub fn log(&self) -> LogId {
        self.log
    }

    /// Gives the log a new id.
    pub fn renew_log(&mut self, log: LogId) {
        self.log = log;
    }

    /// Adds the sums of the batches `span`, all stamped `tick`. A tick may come in several parts, or in
    /// none if it is empty, but never after a later tick or its own seal. Positions start at 1.
    pub fn push(&mut self, tick: Tick, span: Span, pane: &[i128]) {
        self.slide_to(tick);
        self.position = span.last;
        self.eras.last_mut().expect("there is always a running era").push(tick, span, pane);
    }

    /// Every rule's sums over the window that ends at `tick`. Ticks may be skipped.
    pub fn seal(&mut self, tick: Tick) -> SealedTick {
        self.slide_to(tick);
        let rules = Arc::clone(self.rules());
        let mut sums = vec![0; rules.rules().last().map_or(0, |rule| rule.range.end)];
        let mut spans = Vec::with_capacity(self.plans.len());
        let mut caveats = Vec::new();
        for (index, (rule, plan)) in rules.rules().iter().zip(&self.plans).enumerate() {
            spans.push(self.add_up(plan, &mut sums[rule.range.clone()]));
            // Sums that are still filling are no use even for a partial finding, so nothing may hide that.
            let own = plan.gaps.within(rule, tick);
            let caveat = own.filter(|own| **own == Caveat::Filling).or(self.gaps.within(rule, tick)).or(own);
            caveats.extend(caveat.map(|caveat| (index, caveat.clone())));
        }
        SealedTick {
            tick,
            rules,
            sums,
            spans,
            caveats,
            log: self.log,
            position: self.position,
            input: Default::default(),
        }
    }

    /// Changes the rules. Panes of `from` and later ticks are made for the new ones, and none has been pushed.
    pub fn install(&mut self, rules: Arc<RuleSet>, from: Tick) {
        assert!(from >= self.tick, "rules cannot change in the past");
        if self.position == 0 {
            self.eras = vec![Era::new(rules, Tick(0))];
        } else {
            self.eras.push(Era::new(rules, from));
        }
        self.replan();
    }

    /// Records that acknowledged input of this tick, or of earlier ones, is gone.
    pub fn note_loss(&mut self, through: Tick) {
        self.gaps.note(Caveat::LostInput, through);
    }

    /// Records, before the first push, that the log's batches up to this one were removed for their age.
    pub fn note_removed(&mut self, through: Tick, position: u64) {
        self.gaps.note(Caveat::ShortLog, through);
        self.position = position;
    }

    /// What must be read from the log, if any rule is [`Caveat::Filling`].
    pub fn wanted_fill(&self) -> Option<Fill> {
        let rules = self.rules().rules();
        let is_filling =
            |&i: &usize| self.plans[i].gaps.within(&rules[i], self.tick) == Some(&Caveat::Filling);
        let waiting: Vec<usize> = (0..rules.len()).filter(is_filling).collect();
        let ticks = waiting.iter().map(|&index| rules[index].window_ticks).max()?;
        let until = self.running().from;
        Some(Fill::new(Arc::clone(self.rules()), waiting, until - ticks..until))
    }

    /// Takes a finished fill. One that a later change of rules has made useless is dropped.
    pub fn handle_filled(&mut self, mut fill: Fill) {
        fill.era.slide_to(self.tick);
        self.fills.push(fill);
        self.replan();
    }

    fn running(&self) -> &Era {
        self.eras.last().expect("there is always a running era")
    }

    fn slide_to(&mut self, tick: Tick) {
        assert!(tick >= self.tick, "tick {tick} comes after {}", self.tick);
        self.tick = tick;
        let fills = self.fills.iter_mut().map(|fill| &mut fill.era);
        self.eras.iter_mut().chain(fills).for_each(|era| era.slide_to(tick));

        let mut ends =
            self.eras[1..].iter().map(|era| era.from).chain(self.fills.iter().map(|f| f.ticks().end));
        if ends.any(|end| end + self.rules().longest_window_ticks() <= tick) {
            self.replan();
        }
    }

    fn add_up(&self, plan: &Plan, sums: &mut [i128]) -> Option<Span> {
        let fill = plan.fill.iter().map(|(index, lookup)| (&self.fills[*index].era, lookup));
        let newest_first = self.eras.iter().rev().zip(&plan.eras).chain(fill);
        let spans = newest_first.filter_map(|(era, lookup)| era.add_to(lookup, sums));
        spans.reduce(|newer, older| Span { first: older.first, last: newer.last })
    }

    /// Plans every rule afresh, and frees the eras and fills that none of them needs.
    fn replan(&mut self) {
        let rules = Arc::clone(self.rules());
        let mut plans: Vec<Plan> = rules.rules().iter().map(|rule| self.plan(rule)).collect();

        let eras_needed = plans.iter().map(|plan| plan.eras.len()).max().unwrap_or(1);
        self.eras.drain(..self.eras.len() - eras_needed);
        for index in (0..self.fills.len()).rev() {
            if !plans.iter().any(|plan| plan.fill.as_ref().is_some_and(|(used, _)| *used == index)) {
                self.fills.remove(index);
                let later = plans.iter_mut().filter_map(|plan| plan.fill.as_mut());
                later.filter(|(used, _)| *used > index).for_each(|(used, _)| *used -= 1);
            }
        }
        self.plans = plans;
    }

    /// Prefers eras to fills and old fills to new, so that an unchanged rule stays as it was.
    fn plan(&self, rule: &Rule) -> Plan {
        let rules = self.rules();
        let mut eras = Vec::new();
        let mut starts = Vec::new();
        for era in self.eras.iter().rev() {
            let Some(lookup) = era.lookup(rules, rule) else { break };
            eras.push(lookup);
            starts.push(era.from);
            if era.from == Tick(0) || era.from + rule.window_ticks <= self.tick + 1 {
                return Plan { eras, fill: None, gaps: Gaps::default() };
            }
        }
        for (index, fill) in self.fills.iter().enumerate() {
            let joint = starts.iter().position(|&start| start == fill.ticks().end);
            if let Some((joint, lookup)) = joint.zip(fill.era.lookup(rules, rule)) {
                // Several eras may begin at one tick. All but the newest of them are empty.
                eras.truncate(joint + 1);
                return Plan { eras, fill: Some((index, lookup)), gaps: fill.gaps.of(rules, rule) };
            }
        }
        let known_from = *starts.last().expect("the running era keeps every running rule's sums");
        let mut gaps = Gaps::default();
        gaps.note(Caveat::Filling, known_from - 1);
        Plan { eras, fill: None, gaps }
    }
}

//! The older part of a new rule's window, worked out again from the log.

use std::ops::Range;
use std::sync::Arc;

use safezone_protocol::{Span, Tick};
use safezone_rules::{Field, Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::generation::{Generation, SavedGeneration, SavedReach};
use super::keyed::Tables;
use super::saved_parts::{MAX_COUNT, RuleSets};
use super::{Distinct, Pane, Reserves, UnseenGaps};

/// Asked for by [`Window::wanted_fill`](super::Window::wanted_fill), built at leisure on any thread, and
/// handed back to [`Window::handle_filled`](super::Window::handle_filled).
#[derive(Clone, Debug)]
pub struct Fill {
    pub(super) generation: Generation,
    pub(super) tables: Tables,
    pub(super) distinct: Distinct,
    reserves: Reserves,
    ticks: Range<Tick>,
    /// The rules that are waiting for it, by index.
    waiting: Vec<usize>,
    /// What the log could not say.
    pub gaps: UnseenGaps,
    /// The tick of the last loss that the window knew of when it asked, or 0.
    pub last_loss: Tick,
}

/// A finished fill as a checkpoint holds it. Its tables have joined the window's by then.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedFill {
    pub generation: SavedGeneration,
    ticks: Range<Tick>,
    gaps: UnseenGaps,
}

fn fields_of<'a>(set: &'a RuleSet, rule: &'a Rule) -> impl Iterator<Item = &'a Field> + Clone {
    rule.fields.iter().map(|&field| &set.fields()[field])
}

fn is_other_form(one: &Field, other: &Field) -> bool {
    one.name == other.name && one.kind != other.kind
}

impl Fill {
    pub(super) fn new(
        rules: Arc<RuleSet>,
        waiting: Vec<usize>,
        ticks: Range<Tick>,
        reserves: Reserves,
    ) -> Self {
        let mut distinct = Distinct::new(&rules);
        distinct.reserve(&rules, &reserves);
        Self {
            tables: Tables::apart(&rules),
            distinct,
            reserves,
            generation: Generation::new(rules, Tick(0)),
            ticks,
            waiting,
            gaps: UnseenGaps::default(),
            last_loss: Tick(0),
        }
    }

    /// Leaves out the rules that are not waiting for it, and converts the old tables of the others. Both take a while, so
    /// they are for the builder to do, before the first push.
    ///
    /// A gap names its field, and the log may have one form of a field and lack another. So a fill is for one form of each,
    /// and a version of a rule that reads another goes on waiting, for a fill of its own.
    pub fn narrow(&mut self) {
        let (rules, mut taken) = (Arc::clone(self.rules()), Vec::<&Field>::new());
        self.waiting.retain(|&index| {
            let own = fields_of(&rules, &rules.rules()[index]);
            let fits = !own.clone().any(|own| taken.iter().any(|other| is_other_form(own, other)));
            taken.extend(Vec::from_iter(own.filter(|own| fits && !taken.contains(own))));
            fits
        });
        self.tables.convert_pasts();
        self.generation = Generation::new(Arc::new(self.generation.rules.only(&self.waiting)), Tick(0));
        self.tables = std::mem::take(&mut self.tables).only(&self.generation.rules);
        self.distinct = Distinct::new(&self.generation.rules);
        self.distinct.reserve(&self.generation.rules, &self.reserves);
    }

    /// The fill to build in place of this empty one, if its gaps say that the log lacks the exact value of a field.
    ///
    /// It begins after the last tick of which that is so, and is only for the rules that have the same such tick. The
    /// others go on waiting, for fills of their own.
    pub fn exact_part(&self) -> Option<Self> {
        let rules = self.rules();
        let inexact = |rule| self.gaps.of(rules, rule).last_of_a_field().map(|(_, through)| *through);
        let through = rules.rules().iter().find_map(inexact)?;
        let alike = (0..rules.rules().len()).filter(|&index| inexact(&rules.rules()[index]) == Some(through));
        let ticks = (through + 1).max(self.ticks.start)..self.ticks.end;
        let mut exact = Self { waiting: alike.collect(), ticks, ..self.clone() };
        exact.narrow();
        Some(exact)
    }

    /// What the log could not say for a rule of `set`. That it lacks a field says nothing of another form of that.
    pub(super) fn gaps_of(&self, set: &RuleSet, rule: &Rule) -> UnseenGaps {
        let filled = || self.rules().rules().iter().flat_map(|rule| fields_of(self.rules(), rule));
        let alike = || fields_of(set, rule).filter(|own| !filled().any(|other| is_other_form(own, other)));
        self.gaps.of_fields(|name| alike().any(|field| field.name == name))
    }

    /// The rules that its panes must be made for.
    pub fn rules(&self) -> &Arc<RuleSet> {
        &self.generation.rules
    }

    /// The ticks at which the batches that it needs have come. All of them are sealed.
    pub fn ticks(&self) -> Range<Tick> {
        self.ticks.clone()
    }

    /// As [`Window::push_pane`](super::Window::push_pane).
    pub fn push(&mut self, tick: Tick, span: Span, pane: &Pane) {
        assert!(self.ticks.contains(&tick), "tick {tick} was not asked for");
        let stamp = pane.stamp(tick);
        self.generation.push(stamp.dated, span, &pane.sums);
        self.tables.push(stamp, span.first, &pane.keyed, Default::default(), &|_| true);
        self.distinct.push(stamp, &pane.sightings, |_| true);
    }

    /// Does, after the last push, what the window would otherwise have to.
    pub fn finish(&mut self) {
        self.distinct.tidy(self.ticks.end - 1);
    }

    pub(super) fn save(&self) -> (SavedFill, SavedReach) {
        let (generation, reach) = self.generation.save();
        (SavedFill { generation, ticks: self.ticks(), gaps: self.gaps.clone() }, reach)
    }

    pub(super) fn restore(
        (saved, reach): (SavedFill, SavedReach),
        sets: &mut RuleSets,
        tick: Tick,
        position: u64,
    ) -> Option<Self> {
        let SavedFill { generation, ticks, gaps } = saved;
        let generation = Generation::restore((generation, reach), sets, tick, position)
            .filter(|_| ticks.end.0 < MAX_COUNT)?;
        Some(Self {
            generation,
            tables: Tables::default(),
            distinct: Distinct::default(),
            reserves: Reserves::default(),
            ticks,
            waiting: Vec::new(),
            gaps,
            last_loss: Tick(0),
        })
    }
}

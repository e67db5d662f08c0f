//! The exact sliding windows of one site: panes in, [`SealedTick`]s out. No I/O and no clock.
//!
//! A **pane** is every distinct sum over one tick. A **generation** is the panes taken under one rule set. Sums
//! add, so a change of rules copies nothing: it begins a new generation, and a rule's window is the total of the
//! generations that keep its sums. Where the older generations do not, a [`Fill`] from the log stands in for them.
//!
//! A rule that is grouped by record fields has its sums in a table of its own: see `keyed`.

mod cells;
mod fill;
mod gaps;
mod generation;
mod keyed;
mod lateness;
mod lookback;
mod pane;
mod panes;
mod saved;
mod saved_parts;
#[cfg(test)]
mod tests;
mod track;

use std::sync::Arc;

use safezone_protocol::{Caveat, LogId, SealedTick, Span, TICK_MS, Tick, Uncounted};
use safezone_rules::{GroupKey, Rule, RuleSet};

pub use fill::Fill;
pub use gaps::Gaps;
pub(crate) use generation::add;
use generation::{Generation, Lookup};
use keyed::Tables;
use lateness::Lateness;
use lookback::Lookback;
pub use pane::Pane;
pub use saved::SavedWindow;

/// Every rule's window at one site.
#[derive(Clone, Debug)]
pub struct Window {
    log: LogId,
    /// Oldest first, each ending where the next begins. The last is the running one.
    generations: Vec<Generation>,
    /// Oldest first. Each ends where a generation begins.
    fills: Vec<Fill>,
    /// One for each running rule.
    sources: Vec<Sources>,
    /// When a generation or a fill may next have left every window.
    sources_expire: Tick,
    tables: Tables,
    lateness: Lateness,
    /// The latest tick that has been pushed or sealed.
    tick: Tick,
    position: u64,
    /// What no rule can know.
    gaps: Gaps,
}

/// How one rule's window is put together.
#[derive(Clone, Debug)]
struct Sources {
    /// Its sums in each of the newest generations, newest first.
    generations: Vec<Lookup>,
    /// The fill that comes before those generations, by index.
    fill: Option<(usize, Lookup)>,
    gaps: Gaps,
}

impl Window {
    /// The window of a log that has never held a batch.
    pub fn new(rules: Arc<RuleSet>, log: LogId) -> Self {
        let mut window = Self {
            log,
            tables: Tables::new(&rules),
            generations: vec![Generation::new(rules, Tick(0))],
            lateness: Lateness::default(),
            fills: Vec::new(),
            sources: Vec::new(),
            sources_expire: Tick(0),
            tick: Tick(0),
            position: 0,
            gaps: Gaps::default(),
        };
        window.find_sources();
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

    /// The latest tick that has been pushed or sealed.
    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// The position of the last batch that has been pushed.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Adds the sums of the batches `span`, all stamped `tick`. A tick may come in several parts, or in
    /// none if it is empty, but never after a later tick or its own seal. Positions start at 1.
    pub fn push_pane(&mut self, tick: Tick, span: Span, pane: &Pane) {
        self.push(tick, span, &pane.sums);
        self.tables.push(tick, pane);
        self.lateness.push(tick, pane.offered);
    }

    /// As [`Self::push_pane`], but with only the sums of the rules that are not keyed.
    pub fn push(&mut self, tick: Tick, span: Span, pane: &[i128]) {
        self.slide_to(tick);
        self.position = span.last;
        self.generations.last_mut().expect("there is always a running generation").push(tick, span, pane);
    }

    /// Adds to the batches of the last [`Self::push`] a row of a keyed rule's sums for each of `keys`. A row of zeros
    /// stands for no record. It is fastest if every call has the same `keys`.
    pub fn push_groups<Sum: Copy + Into<i128>>(&mut self, rule: usize, keys: &[GroupKey], rows: &[Sum]) {
        self.tables.push_dense(self.tick, rule, keys, rows);
    }

    /// Every rule's sums over the window that ends at `tick`. Ticks may be skipped.
    ///
    /// It holds the groups of the keyed rules for which `wants_groups`. Those are at hand at every beat, and at every
    /// multiple of 5 ticks.
    pub fn seal(&mut self, tick: Tick, wants_groups: impl Fn(&Rule, Tick) -> bool) -> SealedTick {
        self.slide_to(tick);
        let rules = Arc::clone(self.rules());
        let mut sums = vec![0; rules.rules().last().map_or(0, |rule| rule.range.end)];
        let mut spans = Vec::with_capacity(self.sources.len());
        let mut caveats = Vec::new();
        for (index, (rule, sources)) in rules.rules().iter().zip(&self.sources).enumerate() {
            spans.push(self.add_up(sources, &mut sums[rule.range.clone()]));
            // This one says which groups the table lacks, which matters beside any other. It comes last, as the mildest.
            let crowded = self.tables.is_overflowing(index, tick).then_some(Caveat::TooManyGroups);
            caveats.extend(self.caveat(index).into_iter().chain(crowded).map(|caveat| (index, caveat)));
        }
        let groups = self.tables.seal(tick, |rule| wants_groups(&rules.rules()[rule], tick));
        // A window that is still filling may have keys in its older part.
        let no_keys = self
            .tables
            .no_keys(tick)
            .filter(|(rule, _)| self.caveat(*rule) != Some(Caveat::Filling))
            .collect();
        let is_mostly_late = self.lateness.seal(tick, rules.lease_ms() / TICK_MS);
        SealedTick {
            groups,
            tick,
            rules,
            sums,
            spans,
            caveats,
            uncounted: Uncounted { is_mostly_late, no_keys },
            log: self.log,
            position: self.position,
            input: Default::default(),
        }
    }

    /// Changes the rules. Panes of `from` and later ticks are made for the new ones, and none has been pushed.
    pub fn install(&mut self, rules: Arc<RuleSet>, from: Tick) {
        assert!(from >= self.tick, "rules cannot change in the past");
        let mut tables = self.tables.carry_over(&rules, (self.position > 0).then_some(from));
        tables.inherit_keys(&rules, (&self.tables, self.rules()), from);
        self.tables = tables;
        if self.position == 0 {
            self.generations = vec![Generation::new(rules, Tick(0))];
        } else {
            self.generations.push(Generation::new(rules, from));
        }
        self.find_sources();
    }

    /// Records that acknowledged input of this tick, or of earlier ones, is gone.
    pub fn note_loss(&mut self, through: Tick) {
        self.gaps.note(Caveat::LostInput, through);
    }

    /// Records, before the first push, that the log's batches up to this one were removed for their age.
    pub fn note_removed(&mut self, through: Tick, position: u64) {
        self.gaps.note(Caveat::ShortLog, through);
        self.tables.note_removed(through);
        self.position = position;
    }

    /// What must be read from the log, if any rule is [`Caveat::Filling`].
    pub fn wanted_fill(&self) -> Option<Fill> {
        let rules = self.rules().rules();
        let waiting: Vec<usize> =
            (0..rules.len()).filter(|&index| self.caveat(index) == Some(Caveat::Filling)).collect();
        let reach = |&index: &usize| match self.tables.lacks_silent_keys(index, self.tick) {
            true => rules[index].reach_ticks(),
            false => rules[index].span_ticks(),
        };
        let ticks = waiting.iter().map(reach).max()?;
        let until = self.running().from;
        let mut fill = Fill::new(Arc::clone(self.rules()), waiting, until - ticks..until);
        fill.tables.reserve_keys_of(&self.tables, self.tick);
        Some(fill)
    }

    /// Takes a finished fill. One that a later change of rules has made useless is dropped.
    pub fn handle_filled(&mut self, mut fill: Fill) {
        let rules = Arc::clone(self.rules());
        let (older, until) = (std::mem::take(&mut fill.tables), fill.ticks().end);
        self.tables.take_older(older, until, |rule| fill.gaps.of(&rules, &rules.rules()[rule]), self.tick);
        fill.generation.slide_to(self.tick);
        self.fills.push(fill);
        self.find_sources();
    }

    /// Why the sums of the running rule at this index are incomplete, if they are for another reason than a full table.
    fn caveat(&self, index: usize) -> Option<Caveat> {
        let (rule, tick) = (&self.rules().rules()[index], self.tick);
        let own = self.sources[index].gaps.within(rule, tick);
        let of_table = self.tables.gaps(index).and_then(|gaps| gaps.within(rule, tick));
        // Sums that are still filling are no use even for a partial finding, so nothing may hide that.
        let filling = own.into_iter().chain(of_table).find(|caveat| **caveat == Caveat::Filling);
        let gap = filling.or(self.gaps.within(rule, tick)).or(own).or(of_table).cloned();
        gap.or_else(|| self.gaps.has_lost_keys(rule, tick).then_some(Caveat::LostInput))
            .or_else(|| self.tables.lacks_silent_keys(index, tick).then_some(Caveat::ShortLog))
    }

    fn running(&self) -> &Generation {
        self.generations.last().expect("there is always a running generation")
    }

    fn slide_to(&mut self, tick: Tick) {
        assert!(tick >= self.tick, "tick {tick} comes after {}", self.tick);
        self.tick = tick;
        let fills = self.fills.iter_mut().map(|fill| &mut fill.generation);
        self.generations.iter_mut().chain(fills).for_each(|generation| generation.slide_to(tick));
        if self.sources_expire <= tick {
            self.find_sources();
        }
    }

    fn add_up(&self, sources: &Sources, sums: &mut [i128]) -> Option<Span> {
        let fill = sources.fill.iter().map(|(index, lookup)| (&self.fills[*index].generation, lookup));
        let newest_first = self.generations.iter().rev().zip(&sources.generations).chain(fill);
        let spans = newest_first.filter_map(|(generation, lookup)| generation.add_to(lookup, sums));
        spans.reduce(|newer, older| Span { first: older.first, last: newer.last })
    }

    /// Plans every rule afresh, and frees the generations and fills that none of them needs.
    fn find_sources(&mut self) {
        let rules = Arc::clone(self.rules());
        let mut sources: Vec<Sources> = rules.rules().iter().map(|rule| self.sources_of(rule)).collect();

        let generations_needed = sources.iter().map(|sources| sources.generations.len()).max().unwrap_or(1);
        self.generations.drain(..self.generations.len() - generations_needed);
        for index in (0..self.fills.len()).rev() {
            if !sources.iter().any(|sources| sources.fill.as_ref().is_some_and(|(used, _)| *used == index)) {
                self.fills.remove(index);
                let later = sources.iter_mut().filter_map(|sources| sources.fill.as_mut());
                later.filter(|(used, _)| *used > index).for_each(|(used, _)| *used -= 1);
            }
        }
        self.sources = sources;
        let ends = self.generations[1..]
            .iter()
            .map(|generation| generation.from)
            .chain(self.fills.iter().map(|fill| fill.ticks().end));
        self.sources_expire = ends.min().map_or(Tick(u64::MAX), |end| end + rules.longest_window_ticks());
    }

    /// Prefers generations to fills and old fills to new, so that an unchanged rule stays as it was.
    fn sources_of(&self, rule: &Rule) -> Sources {
        let rules = self.rules();
        let mut generations = Vec::new();
        let mut starts = Vec::new();
        for generation in self.generations.iter().rev() {
            let Some(lookup) = generation.lookup(rules, rule) else { break };
            generations.push(lookup);
            starts.push(generation.from);
            if generation.from == Tick(0) || generation.from.0 <= rule.span_at(self.tick.0).start {
                return Sources { generations, fill: None, gaps: Gaps::default() };
            }
        }
        // A fill for a short window may also keep the sums over another rule's longer one, but lacks their older part.
        let reaches = |(_, fill): &(usize, &Fill)| fill.ticks().start <= fill.ticks().end - rule.span_ticks();
        for (index, fill) in self.fills.iter().enumerate().filter(reaches) {
            let joint = starts.iter().position(|&start| start == fill.ticks().end);
            if let Some((joint, lookup)) = joint.zip(fill.generation.lookup(rules, rule)) {
                // Several generations may begin at one tick. All but the newest of them are empty.
                generations.truncate(joint + 1);
                return Sources { generations, fill: Some((index, lookup)), gaps: fill.gaps.of(rules, rule) };
            }
        }
        let known_from = *starts.last().expect("the running generation keeps every running rule's sums");
        let mut gaps = Gaps::default();
        gaps.note(Caveat::Filling, known_from - 1);
        Sources { generations, fill: None, gaps }
    }
}

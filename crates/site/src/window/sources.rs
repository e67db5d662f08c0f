//! Which generations, and which fill, make up the window of each rule that is not keyed.
//!
//! The sums from before an edit may be in the older generations, in a fill from the log, or in both with a part missing
//! from each. A rule takes whichever reaches back further, and waits for a fill only if that could do better.

use std::sync::Arc;

use safezone_protocol::{Caveat, Tick};
use safezone_rules::Rule;

use super::generation::{Generation, Lookup};
use super::track::Shortfall;
use super::{Extent, UnseenGaps, Window};

/// How one rule's window is put together.
#[derive(Clone, Debug, Default)]
pub(super) struct Sources {
    /// Its sums in each of the newest generations, newest first.
    generations: Vec<Lookup>,
    /// The fill that comes before those generations, by index.
    fill: Option<(usize, Lookup)>,
    /// A fill that has all that the log can say. It is kept even if it is not used, so that no other is asked for.
    tried_fill: Option<usize>,
    gaps: UnseenGaps,
}

/// Every place that has a rule's sums.
struct Found {
    /// Newest first, with none left out between them.
    generations: Vec<Lookup>,
    /// The fills by index, each with how many of those generations come after it.
    fills: Vec<(usize, Lookup, usize)>,
}

impl Window {
    /// Adds up a rule's sums, and says where in the log its windows lie.
    pub(super) fn add_up(&self, sources: &Sources, sums: &mut [i128]) -> Extent {
        let extents = self.parts(sources).map(|(generation, lookup)| generation.add_to(lookup, sums));
        extents.fold(Extent::default(), Extent::and)
    }

    /// What a rule's sources cannot say at the present tick.
    pub(super) fn gaps_of(&self, sources: &Sources) -> UnseenGaps {
        let mut gaps = sources.gaps.clone();
        if !gaps.is_filling() {
            let parts = self.parts(sources);
            parts.for_each(|(generation, lookup)| generation.note_gaps(lookup, self.tick, &mut gaps));
        }
        gaps
    }

    /// Newest first.
    fn parts<'a>(&'a self, sources: &'a Sources) -> impl Iterator<Item = (&'a Generation, &'a Lookup)> {
        let fill = sources.fill.iter().map(|(index, lookup)| (&self.fills[*index].generation, lookup));
        self.generations.iter().rev().zip(&sources.generations).chain(fill)
    }

    /// Plans every rule afresh, and frees the generations and fills that none of them needs.
    pub(super) fn find_sources(&mut self) {
        let rules = Arc::clone(self.rules());
        // Sliding releases the panes that no total holds, so every rule begins its totals first.
        let found =
            Vec::from_iter(rules.rules().iter().map(|rule| (!rule.is_keyed()).then(|| self.find(rule))));
        self.slide_generations();
        let choose =
            |(rule, found): (_, Option<_>)| found.map(|it| self.choose(rule, it)).unwrap_or_default();
        let mut sources: Vec<Sources> = rules.rules().iter().zip(found).map(choose).collect();

        let joints = sources.iter().filter_map(|it| self.generations_after(it.tried_fill?));
        let needed = sources.iter().map(|it| it.generations.len()).chain(joints).fold(1, usize::max);
        self.generations.drain(..self.generations.len() - needed);
        for index in (0..self.fills.len()).rev() {
            if !sources.iter_mut().flat_map(Sources::fill_indexes).any(|used| *used == index) {
                self.fills.remove(index);
                let all = sources.iter_mut().flat_map(Sources::fill_indexes);
                all.filter(|used| **used > index).for_each(|used| *used -= 1);
            }
        }
        self.sources = sources;
        let ends = self.generations[1..]
            .iter()
            .map(|generation| generation.from)
            .chain(self.fills.iter().map(|fill| fill.ticks().end));
        self.sources_expire = ends.min().map_or(Tick(u64::MAX), |end| end + rules.longest_window_ticks());
    }

    /// Several generations may begin where a fill ends. All but the newest of them are empty.
    fn generations_after(&self, fill: usize) -> Option<usize> {
        let mut newest_first = self.generations.iter().rev();
        newest_first.position(|generation| generation.from == self.fills[fill].ticks().end).map(|it| it + 1)
    }

    fn find(&mut self, rule: &Rule) -> Found {
        let (rules, tick) = (Arc::clone(self.rules()), self.tick);
        let mut found = Found { generations: Vec::new(), fills: Vec::new() };
        let mut end = Tick(u64::MAX);
        for generation in self.generations.iter_mut().rev() {
            let ticks = generation.from..std::mem::replace(&mut end, generation.from);
            let left_out = self.misread.leave_out(&rules, rule, &ticks).then(Lookup::default);
            let Some(lookup) = left_out.or_else(|| generation.lookup(&rules, rule, tick)) else { break };
            let has_hole = generation.shortfall(rule, &lookup, tick).lacks_through >= Some(generation.from);
            found.generations.push(lookup);
            if has_hole || generation.from.0 <= rule.span_at(tick.0).start {
                break;
            }
        }
        for index in 0..self.fills.len() {
            let is_in_window = self.fills[index].ticks().end.0 > rule.span_at(tick.0).start;
            if let Some(after) = self.generations_after(index)
                && after <= found.generations.len()
                && is_in_window
                && let Some(lookup) = self.fills[index].generation.lookup(&rules, rule, tick)
            {
                found.fills.push((index, lookup, after));
            }
        }
        found
    }

    /// Among equals it prefers old fills to new, so that an unchanged rule stays as it was.
    fn choose(&self, rule: &Rule, Found { generations, fills }: Found) -> Sources {
        let lacking_before = |first: Tick| {
            let mut gaps = UnseenGaps::default();
            if first.0 > rule.span_at(self.tick.0).start {
                gaps.note(Caveat::ShortLog, first - 1);
            }
            gaps
        };
        let (mut choices, mut tried_fill) = (Vec::new(), None);
        for (index, lookup, after) in fills {
            let (fill, generations) = (&self.fills[index], generations[..after].to_vec());
            // A fill for a short window may also keep the sums over another rule's longer one, but lacks their older part.
            // That calls for another fill, unless the log has nothing older for the rule either.
            let (first, of_log) = (fill.ticks().start, fill.gaps_of(self.rules(), rule));
            let gaps = if of_log.last_tick() < Some(first - 1) {
                lacking_before(first)
            } else {
                UnseenGaps::default()
            };
            let mut sources = Sources { generations, fill: Some((index, lookup)), tried_fill: None, gaps };
            if self.shortfall(rule, &sources) == Shortfall::default() {
                tried_fill.get_or_insert(index);
            }
            sources.gaps.merge(of_log);
            choices.push(sources);
        }
        // The running generation keeps every running rule's sums, so there is at least that one.
        let gaps = lacking_before(self.generations[self.generations.len() - generations.len()].from);
        let unfilled = Sources { generations, fill: None, tried_fill: None, gaps };
        if self.shortfall(rule, &unfilled) == Shortfall::default() {
            return unfilled;
        }
        let ranked = choices.into_iter().chain([unfilled]).map(|it| (self.shortfall(rule, &it), it));
        let (shortfall, mut best) = ranked.min_by_key(|(rank, _)| *rank).expect("there is a choice");
        if shortfall != Shortfall::default() {
            best.tried_fill = tried_fill;
            if tried_fill.is_none() {
                let inexact_through = shortfall.is_inexact.then(|| self.running().from - 1);
                best.gaps = UnseenGaps::default();
                best.gaps
                    .note(Caveat::Filling, inexact_through.max(shortfall.lacks_through).unwrap_or_default());
            }
        }
        best
    }

    fn shortfall(&self, rule: &Rule, sources: &Sources) -> Shortfall {
        let lacks_through = sources.gaps.last_tick().filter(|it| it.0 >= rule.span_at(self.tick.0).start);
        let parts =
            self.parts(sources).map(|(generation, lookup)| generation.shortfall(rule, lookup, self.tick));
        parts.fold(Shortfall { lacks_through, is_inexact: false }, Shortfall::and)
    }
}

impl Sources {
    fn fill_indexes(&mut self) -> impl Iterator<Item = &mut usize> {
        self.fill.iter_mut().map(|(index, _)| index).chain(&mut self.tried_fill)
    }
}

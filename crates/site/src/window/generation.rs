//! The panes of the batches that came under one rule set, with their running totals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_protocol::{Caveat, Span, Tick};
use safezone_rules::sums::Derivation;
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::lookback::in_longest_of;
use super::saved_parts::{MAX_COUNT, RuleSets, SavedRules};
use super::track::{SavedPane, SavedSpare, Shortfall, Track};
use super::{Extent, Lookback, UnseenGaps};

#[derive(Clone, Debug)]
pub(super) struct Generation {
    pub rules: Arc<RuleSet>,
    /// It has the batches that came from this tick on. They may be dated earlier.
    pub from: Tick,
    /// One for each distinct step, which rules share. Then come the spare ones, which no rule reads yet: they keep the
    /// newer part of long windows in finer steps.
    tracks: Vec<Track>,
    first_spare: usize,
    /// The first batch of the last push.
    last_first: u64,
    last_position: u64,
}

/// Where one rule's sums lie in a generation. By default it takes none from there.
#[derive(Clone, Debug, Default)]
pub(super) struct Lookup {
    parts: Vec<Part>,
}

/// The sums of a rule that have the same lookback.
#[derive(Clone, Debug)]
struct Part {
    lookback: Lookback,
    track: usize,
    total: usize,
    /// Each pair is one of the rule's sums, and the index in a pane of one that adds to it.
    indexes: Vec<(usize, usize)>,
}

/// A generation as a checkpoint holds it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedGeneration {
    pub rules: SavedRules,
    from: Tick,
    tracks: Vec<Vec<SavedPane>>,
    last_position: u64,
}

/// What a generation can give to other lookbacks than its own. Without it, that is nothing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct SavedReach {
    /// How far each track's panes are gone.
    pub released: Vec<Option<Tick>>,
    pub spares: Vec<SavedSpare>,
}

impl SavedGeneration {
    /// The first tick and the first batch of each of its panes.
    pub fn pane_starts(&self, sets: &mut RuleSets) -> Option<Vec<(Tick, u64)>> {
        let empty = Generation::new(sets.compile(&self.rules)?.0, self.from);
        let tracks = empty.tracks.iter().zip(&self.tracks);
        Some(tracks.flat_map(|(track, panes)| panes.iter().map(|pane| track.start_of(pane))).collect())
    }
}

impl Generation {
    pub fn new(rules: Arc<RuleSet>, from: Tick) -> Self {
        let mut by_step: BTreeMap<u64, BTreeSet<Lookback>> = BTreeMap::new();
        for &lookback in rules.rules().iter().flat_map(|rule| &rule.windows) {
            by_step.entry(lookback.step_ticks).or_default().insert(lookback);
        }
        let sums = rules.pane_keys().len();
        let mut spare: BTreeMap<u64, BTreeSet<Lookback>> = BTreeMap::new();
        let plain = rules.rules().iter().filter(|rule| !rule.is_keyed());
        for finer in plain.flat_map(|rule| &rule.windows).flat_map(|lookback| lookback.finer()) {
            let longest = spare.entry(finer.step_ticks).or_default();
            *longest = longest.pop_last().max(Some(finer)).into_iter().collect();
        }
        let first_spare = by_step.len();
        let tracks = by_step
            .into_iter()
            .chain(spare)
            .map(|(step, lookbacks)| Track::new(step, lookbacks.into_iter(), sums));
        Self { tracks: tracks.collect(), first_spare, rules, from, last_first: 0, last_position: 0 }
    }

    /// Adds the sums of some batches that are dated `tick`.
    pub fn push(&mut self, tick: Tick, span: Span, pane: &[i128]) {
        assert_eq!(pane.len(), self.rules.pane_keys().len(), "the pane was made for other rules");
        assert!(span.first > self.last_first, "batches come in the order of the log");
        (self.last_first, self.last_position) = (span.first, self.last_position.max(span.last));
        self.tracks.iter_mut().for_each(|track| track.push(tick, span.first, pane));
    }

    /// Slides every window so that it ends at `tick`.
    pub fn slide_to(&mut self, tick: Tick) {
        self.tracks.iter_mut().for_each(|track| track.slide_to(tick));
    }

    /// Finds the sums of a rule of `set`, if this generation has them all exactly, and begins the totals that the rule's lookbacks
    /// need. Only an ended generation can lack one. They count from the next slide on.
    pub fn lookup(&mut self, set: &Arc<RuleSet>, rule: &Rule, tick: Tick) -> Option<Lookup> {
        let Derivation { parts: indexes, unsure } = self.derive(set, rule)?;
        let lookbacks: BTreeSet<Lookback> = rule.windows.iter().copied().collect();
        let best_track = |&lookback: &Lookback| {
            let tracks = self.tracks.iter().enumerate();
            let able = tracks.filter_map(|(index, track)| {
                Some((track.shortfall(lookback, tick)?, track.find(lookback).is_none(), index))
            });
            able.min().map(|(.., track)| (lookback, track))
        };
        let tracks: Vec<_> = lookbacks.iter().map(best_track).collect::<Option<_>>()?;
        if let Some((other, _)) = unsure {
            tracks
                .iter()
                .all(|&(lookback, track)| self.tracks[track].is_zero(other, lookback, tick))
                .then_some(())?;
        }
        let part = |(lookback, track): (Lookback, usize)| Part {
            lookback,
            track,
            total: self.tracks[track].keep(lookback),
            indexes: indexes.iter().copied().filter(|(sum, _)| rule.windows[*sum] == lookback).collect(),
        };
        Some(Lookup { parts: tracks.into_iter().map(part).collect() })
    }

    fn derive(&self, set: &Arc<RuleSet>, rule: &Rule) -> Option<Derivation> {
        let find = |(sum, &index): (usize, &usize)| match Arc::ptr_eq(set, &self.rules) {
            true => Some((sum, index)),
            false => {
                Some((sum, self.rules.pane_keys().iter().position(|&key| key == set.pane_keys()[index])?))
            }
        };
        let same = rule.pane_indexes.iter().enumerate().map(find).collect::<Option<_>>();
        same.map(|parts| Derivation { parts, unsure: None }).or_else(|| rule.derive_from_pane(&self.rules))
    }

    /// What its panes lack for a rule at `tick`.
    pub fn shortfall(&self, rule: &Rule, lookup: &Lookup, tick: Tick) -> Shortfall {
        let parts = lookup.parts.iter().filter_map(|&Part { lookback, track, .. }| {
            let shortfall = self.tracks[track].shortfall(lookback, tick)?;
            let lacks_through = shortfall.lacks_through.map(|it| in_longest_of(&rule.windows, lookback, it));
            Some(Shortfall { lacks_through, ..shortfall })
        });
        parts.fold(Shortfall::default(), Shortfall::and)
    }

    /// Notes what its part of a rule's sums lacks at `tick`.
    pub fn note_gaps(&self, lookup: &Lookup, tick: Tick, gaps: &mut UnseenGaps) {
        let lacking =
            lookup.parts.iter().filter_map(|it| self.tracks[it.track].lacks_through(it.total, tick));
        lacking.for_each(|through| gaps.note(Caveat::ShortLog, through));
    }

    /// Adds its part of a rule's sums to `sums`, and says where among its batches the rule's windows lie.
    pub fn add_to(&self, Lookup { parts }: &Lookup, sums: &mut [i128]) -> Extent {
        for Part { track, total, indexes, .. } in parts {
            for &(sum, index) in indexes {
                sums[sum] = sums[sum].wrapping_add(self.tracks[*track].sum(*total, index));
            }
        }
        parts
            .iter()
            .map(|part| self.tracks[part.track].extent(part.total))
            .reduce(Extent::or)
            .unwrap_or_default()
    }

    pub fn save(&self) -> (SavedGeneration, SavedReach) {
        let (tracks, spares) = self.tracks.split_at(self.first_spare);
        let saved = SavedGeneration {
            rules: SavedRules::of(&self.rules),
            from: self.from,
            tracks: tracks.iter().map(Track::save).collect(),
            last_position: self.last_position,
        };
        let released = tracks.iter().map(Track::save_released).collect();
        (saved, SavedReach { released, spares: spares.iter().map(Track::save_spare).collect() })
    }

    /// `None` unless it fits a window that had come to this tick and position.
    pub fn restore(
        (saved, reach): (SavedGeneration, SavedReach),
        sets: &mut RuleSets,
        tick: Tick,
        position: u64,
    ) -> Option<Self> {
        let SavedGeneration { rules, from, tracks: panes, last_position } = saved;
        let (rules, layout) = sets.compile(&rules)?;
        let mut generation = Self { last_first: last_position, last_position, ..Self::new(rules, from) };
        (panes.len() == generation.first_spare && last_position <= position && from.0 < MAX_COUNT)
            .then_some(())?;
        let (tracks, spares) = generation.tracks.split_at_mut(generation.first_spare);
        let (mut released, mut saved_spares) = (reach.released.into_iter(), reach.spares.into_iter());
        for (track, panes) in tracks.iter_mut().zip(panes) {
            track.restore(&panes, &layout, tick, last_position)?;
            track.restore_released(released.next(), tick);
        }
        for track in spares {
            track.restore_spare(saved_spares.next(), &layout, tick, last_position)?;
        }
        Some(generation)
    }
}

/// Adds one pane to another.
pub fn add(sums: &mut [i128], pane: &[i128]) {
    for (sum, more) in sums.iter_mut().zip(pane) {
        *sum = sum.wrapping_add(*more);
    }
}

//! The panes of a stretch of ticks under one rule set, with their running totals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_protocol::{Caveat, Span, Tick};
use safezone_rules::sums::Derivation;
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::lookback::in_longest_of;
use super::saved_parts::{MAX_COUNT, RuleSets, SavedRules};
use super::track::{SavedPane, SavedSpare, Shortfall, Track};
use super::{Gaps, Lookback};

#[derive(Clone, Debug)]
pub(super) struct Generation {
    pub rules: Arc<RuleSet>,
    /// The first tick that it speaks for.
    pub from: Tick,
    /// One for each distinct step, which rules share. Then come the spare ones, which no rule reads yet: they keep the
    /// newer part of long windows in finer steps. See `a_window_that_is_shortened_to_finer_steps_is_never_in_doubt`.
    tracks: Vec<Track>,
    first_spare: usize,
    last_position: u64,
}

/// Where one rule's sums lie in a generation. A keyed rule has none, but finds its batches here.
#[derive(Clone, Debug)]
pub(super) struct Lookup {
    parts: Vec<Part>,
    /// See [`Derivation::unsure`]. Such a rule has one part.
    unsure: Option<(usize, String)>,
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
    rules: SavedRules,
    from: Tick,
    tracks: Vec<Vec<SavedPane>>,
    last_position: u64,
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
        Self { tracks: tracks.collect(), first_spare, rules, from, last_position: 0 }
    }

    pub fn push(&mut self, tick: Tick, span: Span, pane: &[i128]) {
        assert_eq!(pane.len(), self.rules.pane_keys().len(), "the pane was made for other rules");
        assert!(span.first > self.last_position, "batches come in the order of the log");
        self.last_position = span.last;
        self.tracks.iter_mut().for_each(|track| track.push(tick, span.first, pane));
    }

    /// Slides every window so that it ends at `tick`.
    pub fn slide_to(&mut self, tick: Tick) {
        self.tracks.iter_mut().for_each(|track| track.slide_to(tick));
    }

    /// Finds the sums of a rule of `set`, if this generation has them all, and begins the totals that the rule's lookbacks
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
        let part = |(lookback, track): (Lookback, usize)| Part {
            lookback,
            track,
            total: self.tracks[track].keep(lookback),
            indexes: indexes.iter().copied().filter(|(sum, _)| rule.windows[*sum] == lookback).collect(),
        };
        Some(Lookup { parts: tracks.into_iter().map(part).collect(), unsure })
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
        let is_inexact = self.unsure_field(lookup).is_some();
        parts.fold(Shortfall { lacks_through: None, is_inexact }, Shortfall::and)
    }

    /// Whether records have left its part of a rule's sums that may still be in the window at `tick`.
    pub fn lacks_records(&self, lookup: &Lookup, tick: Tick) -> bool {
        lookup.parts.iter().any(|it| self.tracks[it.track].lacks_through(it.total, tick).is_some())
    }

    /// Notes what its part of a rule's sums lacks at `tick`.
    pub fn note_gaps(&self, lookup: &Lookup, tick: Tick, gaps: &mut Gaps) {
        let lacking =
            lookup.parts.iter().filter_map(|it| self.tracks[it.track].lacks_through(it.total, tick));
        lacking.for_each(|through| gaps.note(Caveat::ShortLog, through));
        if let Some(field) = self.unsure_field(lookup) {
            gaps.note(Caveat::LacksField(field.into()), tick);
        }
    }

    /// The field that was "other" in records of the window that may have a newly listed value.
    fn unsure_field<'a>(&self, lookup: &'a Lookup) -> Option<&'a str> {
        let ((index, field), part) = lookup.unsure.as_ref().zip(lookup.parts.first())?;
        (self.tracks[part.track].sum(part.total, *index) != 0).then_some(field)
    }

    /// Adds its part of a rule's sums to `sums`, and gives its batches from the oldest that the rule reads.
    pub fn add_to(&self, Lookup { parts, .. }: &Lookup, sums: &mut [i128]) -> Option<Span> {
        for Part { track, total, indexes, .. } in parts {
            for &(sum, index) in indexes {
                sums[sum] = sums[sum].wrapping_add(self.tracks[*track].sum(*total, index));
            }
        }
        let first =
            parts.iter().filter_map(|part| self.tracks[part.track].first_position(part.total)).min()?;
        Some(Span { first, last: self.last_position })
    }

    /// For a checkpoint: how far each track's panes are gone.
    pub fn save_released(&self) -> Vec<Option<Tick>> {
        self.tracks[..self.first_spare].iter().map(Track::save_released).collect()
    }

    /// Takes back what [`Self::save_released`] gave at `tick`, which an older checkpoint lacks.
    pub fn restore_released(&mut self, saved: &[Option<Tick>], tick: Tick) {
        for (index, track) in self.tracks[..self.first_spare].iter_mut().enumerate() {
            track.restore_released(saved.get(index).copied(), tick);
        }
    }

    pub fn save_spares(&self) -> Vec<SavedSpare> {
        self.tracks[self.first_spare..].iter().map(Track::save_spare).collect()
    }

    /// Takes back what [`Self::save_spares`] gave at `tick`, which an older checkpoint lacks.
    pub fn restore_spares(&mut self, saved: Vec<SavedSpare>, tick: Tick) -> Option<()> {
        let mut saved = saved.into_iter();
        let mut spares = self.tracks[self.first_spare..].iter_mut();
        spares.try_for_each(|track| track.restore_spare(saved.next(), tick, self.last_position))
    }

    pub fn save(&self) -> SavedGeneration {
        let tracks = self.tracks[..self.first_spare].iter().map(Track::save).collect();
        SavedGeneration {
            rules: SavedRules::of(&self.rules),
            from: self.from,
            tracks,
            last_position: self.last_position,
        }
    }

    /// `None` unless it fits a window that had come to this tick and position.
    pub fn restore(saved: SavedGeneration, sets: &mut RuleSets, tick: Tick, position: u64) -> Option<Self> {
        let SavedGeneration { rules, from, tracks, last_position } = saved;
        let mut generation = Self { last_position, ..Self::new(sets.compile(&rules)?, from) };
        (tracks.len() == generation.first_spare && last_position <= position && from.0 < MAX_COUNT)
            .then_some(())?;
        for (track, panes) in generation.tracks.iter_mut().zip(tracks) {
            track.restore(&panes, tick, last_position)?;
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

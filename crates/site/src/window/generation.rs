//! The panes of a stretch of ticks under one rule set, with their running totals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_protocol::{Span, Tick};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::Lookback;
use super::saved_parts::{MAX_COUNT, RuleSets, SavedRules};
use super::track::{SavedPane, Track};

#[derive(Clone, Debug)]
pub(super) struct Generation {
    pub rules: Arc<RuleSet>,
    /// The first tick that it speaks for.
    pub from: Tick,
    /// One for each distinct step. Rules share them.
    tracks: Vec<Track>,
    last_position: u64,
}

/// Where one rule's sums lie in a generation. A keyed rule has none, but finds its batches here.
#[derive(Clone, Debug)]
pub(super) struct Lookup(Vec<Part>);

/// Consecutive sums of a rule that have the same lookback.
#[derive(Clone, Debug)]
struct Part {
    track: usize,
    total: usize,
    indexes: Vec<usize>,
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
        let tracks =
            by_step.into_iter().map(|(step, lookbacks)| Track::new(step, lookbacks.into_iter(), sums));
        Self { tracks: tracks.collect(), rules, from, last_position: 0 }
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

    /// Finds the sums of a rule of `set`, if this generation keeps them all over that rule's lookbacks.
    pub fn lookup(&self, set: &Arc<RuleSet>, rule: &Rule) -> Option<Lookup> {
        let find = |&index: &usize| match Arc::ptr_eq(set, &self.rules) {
            true => Some(index),
            false => self.rules.pane_keys().iter().position(|&key| key == set.pane_keys()[index]),
        };
        let mut indexes = rule.pane_indexes.iter();
        let part = |same: &[Lookback]| {
            let mut tracks = self.tracks.iter().enumerate();
            let (track, total) = tracks.find_map(|(index, track)| Some((index, track.find(same[0])?)))?;
            Some(Part {
                track,
                total,
                indexes: indexes.by_ref().take(same.len()).map(find).collect::<Option<_>>()?,
            })
        };
        rule.windows.chunk_by(|a, b| a == b).map(part).collect::<Option<_>>().map(Lookup)
    }

    /// Adds its part of a rule's sums to `sums`, and gives its batches from the oldest that the rule reads.
    pub fn add_to(&self, Lookup(parts): &Lookup, sums: &mut [i128]) -> Option<Span> {
        let mut sums = sums.iter_mut();
        for Part { track, total, indexes } in parts {
            for (&index, sum) in indexes.iter().zip(&mut sums) {
                *sum = sum.wrapping_add(self.tracks[*track].sum(*total, index));
            }
        }
        let first =
            parts.iter().filter_map(|part| self.tracks[part.track].first_position(part.total)).min()?;
        Some(Span { first, last: self.last_position })
    }

    pub fn save(&self) -> SavedGeneration {
        let tracks = self.tracks.iter().map(Track::save).collect();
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
        (tracks.len() == generation.tracks.len() && last_position <= position && from.0 < MAX_COUNT)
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

//! The part of a generation's sums that is of [stale records](super::pane).
//!
//! Rules share their sums whatever their windows are, so each takes out what is too old for it.

use std::collections::BTreeMap;

use safezone_protocol::Tick;

use super::saved_parts::PaneLayout;
use super::track::{SavedSpare, Track};
use super::{Lookback, Pane};

/// For each class that has had a record, a track for each of the generation's, with the same totals.
#[derive(Clone, Debug, Default)]
pub(super) struct Stale(BTreeMap<u64, Vec<Track>>);

pub(super) type SavedStale = BTreeMap<u64, Vec<SavedSpare>>;

impl Stale {
    /// Takes the stale part of a pane that has been pushed to the tracks `whole`.
    pub fn push(&mut self, whole: &[Track], tick: Tick, position: u64, pane: &Pane) {
        for (&class, stale) in &pane.stale {
            self.of_class(whole, class).iter_mut().for_each(|track| track.push(tick, position, &stale.sums));
        }
    }

    fn of_class(&mut self, whole: &[Track], class: u64) -> &mut [Track] {
        self.0.entry(class).or_insert_with(|| whole.iter().map(Track::emptied).collect())
    }

    pub fn slide_to(&mut self, tick: Tick) {
        self.0.values_mut().flatten().for_each(|track| track.slide_to(tick));
    }

    /// Follows a call of [`Track::keep`].
    pub fn keep(&mut self, track: usize, lookback: Lookback) {
        self.0.values_mut().for_each(|tracks| _ = tracks[track].keep(lookback));
    }

    /// The parts of a track that are too old for a rule with this greatest age.
    pub fn older_than(&self, max_age_ticks: u64, track: usize) -> impl Iterator<Item = &Track> {
        self.0.range(max_age_ticks..).map(move |(_, tracks)| &tracks[track])
    }

    pub fn save(&self) -> SavedStale {
        self.0
            .iter()
            .map(|(&class, tracks)| (class, tracks.iter().map(Track::save_spare).collect()))
            .collect()
    }

    /// As [`Track::restore`].
    pub fn restore(
        saved: SavedStale,
        whole: &[Track],
        layout: &PaneLayout,
        tick: Tick,
        position: u64,
    ) -> Option<Self> {
        let mut stale = Self::default();
        for (class, saved) in saved {
            (saved.len() == whole.len()).then_some(())?;
            for (track, saved) in stale.of_class(whole, class).iter_mut().zip(saved) {
                track.restore_spare(Some(saved), layout, tick, position)?;
            }
        }
        Some(stale)
    }
}

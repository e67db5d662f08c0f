//! A set of epochs. Those of a storm follow one another, so it is held as ranges.

use std::ops::RangeInclusive;

use safezone_protocol::Epoch;

/// Ranges that are apart, in order.
#[derive(Clone, Debug, Default)]
pub struct Epochs(Vec<RangeInclusive<u64>>);

impl Epochs {
    /// Whether it has this one.
    pub fn contains(&self, epoch: Epoch) -> bool {
        let place = self.0.partition_point(|range| *range.end() < epoch.0);
        self.0.get(place).is_some_and(|range| range.contains(&epoch.0))
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = Epoch> {
        self.0.iter().cloned().flatten().map(Epoch)
    }
}

impl FromIterator<Epoch> for Epochs {
    fn from_iter<I: IntoIterator<Item = Epoch>>(epochs: I) -> Self {
        let mut epochs = Vec::from_iter(epochs);
        epochs.sort_unstable();
        Self(epochs.chunk_by(|a, b| b.0 - a.0 <= 1).map(|run| run[0].0..=run[run.len() - 1].0).collect())
    }
}

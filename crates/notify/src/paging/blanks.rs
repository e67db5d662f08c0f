//! The epochs of which the store knows nothing.

use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};

/// The spans of epochs in which a store that is now lost may have opened incidents.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Blanks(Vec<(Epoch, Epoch)>);

impl Blanks {
    /// Beyond so many, the oldest are joined into one.
    const MAX: usize = 32;

    /// Adds the spans from one term to the next, among the epochs that the store has.
    pub fn add_between(&mut self, mut last: Epoch, later: impl Iterator<Item = Epoch>) {
        let pairs = later.map(|next| (std::mem::replace(&mut last, next), next));
        self.0.extend(pairs.filter(|(after, before)| after.term() != before.term()));
        if let Some(&(first, _)) = self.0.first() {
            self.0.drain(..self.0.len().saturating_sub(Self::MAX));
            self.0[0].0 = first;
        }
    }

    pub fn contain(&self, epoch: Epoch) -> bool {
        self.0.iter().any(|(after, before)| *after < epoch && epoch < *before)
    }
}

//! The starts of a site that followed the first one which no leader has acknowledged.

use serde::{Deserialize, Serialize};

use super::Start;

/// Oldest first. A copy of a disk may hold a start that a leader has heard of since, so the first does not always show
/// where the log was put back.
///
/// Two starts may be joined into one, with the later tick and the earlier position. That can show a loss where there was
/// none, but hides none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterStarts([Option<Start>; 3]);

impl LaterStarts {
    /// Adds the newest start.
    pub fn push(&mut self, start: Start) {
        let mut starts = Vec::from_iter(self.iter().chain([start]));
        // Joining two with the same position loses nothing.
        let alike = starts.windows(2).position(|pair| pair[0].position == pair[1].position);
        if let Some(at) = alike.or((starts.len() > self.0.len()).then_some(0)) {
            let (earlier, later) = (starts.remove(at), starts[at]);
            starts[at] =
                Start { tick: earlier.tick.max(later.tick), position: earlier.position.min(later.position) };
        }
        self.0 = std::array::from_fn(|nth| starts.get(nth).copied());
    }

    /// Each start.
    pub fn iter(self) -> impl Iterator<Item = Start> {
        self.0.into_iter().flatten()
    }

    /// The same, to put their ticks right.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Start> {
        self.0.iter_mut().flatten()
    }
}

//! One table for rules that count the same records, and a table for each of them again.
//!
//! Tables of the same records have the same keys, stays and panes, and differ only in their sums. Each sum has cells of its
//! own, so neither step reads any.

use std::sync::Arc;

use super::{Queue, Shape, Table};

impl Table {
    /// Whether another table of the same records differs from it in nothing but its sums.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.shape.can_join(&other.shape)
            && (self.dropped, &self.turned_away) == (other.dropped, &other.turned_away)
            && self.queues.iter().zip(&other.queues).all(|(ours, theirs)| ours.is_in_step_with(theirs))
            && self.stays.is_like(&other.stays)
            && self.keys.is_like(&other.keys)
    }

    /// A table of this shape, each of whose sums is in one of these [twins](Self::is_twin_of).
    pub fn assemble(shape: Shape, twins: &[&Self]) -> Self {
        let (first, Self { shape, places, queues, .. }) = (twins[0], Self::new(shape));
        let found = Vec::from_iter(twins.iter().map(|twin| twin.shape.places_of(&shape)));
        let mut sums = vec![Vec::new(); queues.len()];
        for (sum, &(queue, _)) in places.iter().enumerate() {
            let source =
                twins.iter().zip(&found).find_map(|(twin, found)| Some((twin, twin.places[found[sum]?])));
            let (twin, (theirs, place)) = source.expect("some twin has each sum");
            sums[queue].push((&twin.queues[theirs], place));
        }
        // Only a waiting room that all of them came with has the sums of all.
        let is_shared = twins.iter().all(|twin| Arc::ptr_eq(&twin.waiting, &first.waiting));
        let mut reserve = Arc::clone(&first.reserve);
        for twin in twins
            .iter()
            .filter(|twin| !twin.reserve.is_empty() && !Arc::ptr_eq(&twin.reserve, &first.reserve))
        {
            Arc::make_mut(&mut reserve).extend(twin.reserve.iter().map(|(key, from)| (key.clone(), *from)));
        }
        Self {
            shape,
            keys: first.keys.clone(),
            stays: first.stays.clone(),
            free: first.free.clone(),
            queues: sums.iter().map(|sums| Queue::assemble(sums)).collect(),
            places,
            dropped: first.dropped,
            turned_away: first.turned_away.clone(),
            waiting: if is_shared { Arc::clone(&first.waiting) } else { Arc::default() },
            busy: first.busy,
            full_at: first.full_at,
            reserve,
            swept: first.swept,
        }
    }
}

//! The changes that have left the history before the pager has saved them.
//!
//! Pages are made from changes, and an incident that is over leaves no state. So every replica keeps these until the
//! leader's saved paging state takes them in. Any of them may be the next to page.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use safezone_protocol::Epoch;

use crate::published::Published;

/// The most changes, and their size. It is enough for every key of the largest storm to fire and resolve twice over, while no page at all can be saved.
pub const UNPAGED_MAX: (usize, usize) = (500_000, 256 << 20);

/// Those changes, within bounds.
#[derive(Clone, Debug, Default)]
pub struct Unpaged {
    /// No change up to this one is wanted.
    through: Epoch,
    /// By rule: the size of its changes, and those in order.
    rules: BTreeMap<String, (usize, VecDeque<Arc<Published>>)>,
    changes: usize,
    bytes: usize,
}

impl Unpaged {
    /// The last epoch that the pager is known to have saved.
    pub fn through(&self) -> Epoch {
        self.through
    }

    /// The changes, rule by rule.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Published>> {
        self.rules.values().flat_map(|(_, changes)| changes)
    }

    /// Keeps the next change if it is wanted. Beyond these bounds, the rule that takes up the most loses its oldest.
    pub fn push(&mut self, published: Arc<Published>, (changes_max, bytes_max): (usize, usize)) {
        if published.change.epoch <= self.through {
            return;
        }
        (self.changes, self.bytes) = (self.changes + 1, self.bytes + published.bytes);
        let (bytes, changes) = self.rules.entry(published.change.rule.clone()).or_default();
        *bytes += published.bytes;
        changes.push_back(published);
        while self.changes > changes_max || self.bytes > bytes_max {
            let is_too_many = self.changes > changes_max;
            let rules = self.rules.values_mut();
            let largest =
                rules.max_by_key(|(bytes, changes)| if is_too_many { changes.len() } else { *bytes });
            let Some((bytes, changes)) = largest else { return };
            let Some(oldest) = changes.pop_front() else { return };
            *bytes -= oldest.bytes;
            (self.changes, self.bytes) = (self.changes - 1, self.bytes - oldest.bytes);
        }
    }

    /// Lets go of the changes up to `epoch`.
    pub fn release(&mut self, epoch: Epoch) {
        self.through = self.through.max(epoch);
        self.rules.retain(|_, (bytes, changes)| {
            while let Some(oldest) = changes.pop_front_if(|oldest| oldest.change.epoch <= epoch) {
                *bytes -= oldest.bytes;
                (self.changes, self.bytes) = (self.changes - 1, self.bytes - oldest.bytes);
            }
            !changes.is_empty()
        });
    }
}

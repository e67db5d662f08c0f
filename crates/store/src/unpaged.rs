//! The changes that have left the history before the pager has saved them.
//!
//! Pages are made from changes, and an incident that is over leaves no state. So every replica keeps these until the
//! leader's saved paging state takes them in. Any of them may be the next to page.

use std::collections::{BTreeMap, VecDeque};

use safezone_protocol::Epoch;

use crate::Published;

/// The most changes, and their size. It is enough for a million keys to fire and resolve, while no page at all can be saved.
pub const UNPAGED_MAX: (usize, usize) = (2_000_000, 256 << 20);

/// Those changes, within bounds.
#[derive(Clone, Debug, Default)]
pub struct Unpaged {
    /// No change up to this one is wanted.
    through: Epoch,
    /// By rule: the size of its changes, and those in order.
    rules: BTreeMap<String, (usize, VecDeque<Published>)>,
    changes: usize,
    bytes: usize,
}

impl Unpaged {
    /// The last epoch that the pager is known to have saved.
    pub fn through(&self) -> Epoch {
        self.through
    }

    /// The changes, rule by rule.
    pub fn all(&self) -> impl Iterator<Item = &Published> {
        self.rules.values().flat_map(|(_, changes)| changes)
    }

    /// Keeps the next change if it is wanted. Beyond these bounds, the rule that takes up the most loses its oldest.
    pub fn push(&mut self, published: Published, (changes_max, bytes_max): (usize, usize)) {
        if published.epoch() <= self.through {
            return;
        }
        (self.changes, self.bytes) = (self.changes + 1, self.bytes + published.bytes());
        let (bytes, changes) = match self.rules.get_mut(published.rule()) {
            Some(of_rule) => of_rule,
            None => self.rules.entry(published.rule().to_owned()).or_default(),
        };
        *bytes += published.bytes();
        changes.push_back(published);
        while self.changes > changes_max || self.bytes > bytes_max {
            let is_too_many = self.changes > changes_max;
            let rules = self.rules.values_mut();
            let largest =
                rules.max_by_key(|(bytes, changes)| if is_too_many { changes.len() } else { *bytes });
            let Some((bytes, changes)) = largest else { return };
            let Some(oldest) = changes.pop_front() else { return };
            *bytes -= oldest.bytes();
            (self.changes, self.bytes) = (self.changes - 1, self.bytes - oldest.bytes());
        }
    }

    /// Lets go of the changes up to `epoch`.
    pub fn release(&mut self, epoch: Epoch) {
        self.through = self.through.max(epoch);
        self.rules.retain(|_, (bytes, changes)| {
            while let Some(oldest) = changes.pop_front_if(|oldest| oldest.epoch() <= epoch) {
                *bytes -= oldest.bytes();
                (self.changes, self.bytes) = (self.changes - 1, self.bytes - oldest.bytes());
            }
            !changes.is_empty()
        });
    }
}

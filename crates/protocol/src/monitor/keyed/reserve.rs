//! Names to full sites the keys that they must have room for.
//!
//! A site keeps a reserve for every key that has a directive. Without one, a key whose traffic moved to a full site would
//! seem to have recovered, or to have fallen silent.

use std::collections::BTreeMap;

use super::{KeyedProver, Keys, Slot};
use crate::message::keyed::Mode;

impl KeyedProver {
    /// Gives a directive to each key that has an alert, or that silence would fire, and that some full site lacks.
    /// The oldest come first, up to `max_groups`.
    pub(super) fn name_keys_to_full_sites(&mut self, keys: &Keys) {
        let full = Vec::from_iter(self.streams.statements().filter(|(_, it)| it.window.crowded));
        let room = self.rule.key_limits.max_groups.saturating_sub(self.directory.len());
        if full.is_empty() || room == 0 {
            return;
        }
        let mut holders = BTreeMap::<Slot, usize>::new();
        for (slot, _) in full.iter().flat_map(|(_, it)| it.rows(self.table.dims())) {
            *holders.entry(slot).or_default() += 1;
        }
        let needs_room = |slot: &Slot| {
            (self.rule.key_limits.forget_after_ticks > 0 && self.table.totals(*slot).names > 0
                || keys.has_alert(*slot))
                && self.directory.mode(*slot).is_none()
                && holders.get(slot) != Some(&full.len())
        };
        let mut slots = Vec::from_iter(self.table.slots().filter(needs_room));
        slots.sort_by_key(|slot| std::cmp::Reverse(self.table.totals(*slot).age_at(self.tick)));
        let (sites, named) = (Vec::from_iter(full.iter().map(|(site, _)| *site)), self.directory.len());
        slots.into_iter().take(room).for_each(|slot| self.direct(slot, Mode::Default));
        if self.directory.len() > named {
            self.streams.to_order.extend(sites);
        }
    }
}

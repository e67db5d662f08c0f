//! How much work one site's updates may cause, in all keyed rules together.
//!
//! An update of a few bytes can have the leader go through all that it holds of that stream. A link cannot charge for
//! that, and a site that sent hundreds of them stopped each leader in turn. An honest site sends one or two for each judged
//! tick. See `small_updates_to_a_large_stream_are_taken_no_faster_than_the_leader_can_afford`.

use std::collections::BTreeMap;

use crate::{Now, SiteId};

/// So many key numbers, hashes or sums take about an eighth of a millisecond to go through.
const ITEMS_PER_MS: u64 = 12_000;

/// How far a site may be ahead of that pace.
const BURST_MS: u64 = 2_000;

/// When each site will have paid for its updates, on a clock that counts items.
#[derive(Clone, Debug, Default)]
pub(super) struct Effort(BTreeMap<SiteId, u64>);

impl Effort {
    /// Charges a site for an update that may touch so many items. False if it is too far ahead, and must send that again.
    pub fn afford(&mut self, now: Now, site: SiteId, items: usize) -> bool {
        let (paid, earned) = (self.0.entry(site).or_default(), now.steady_ms.saturating_mul(ITEMS_PER_MS));
        let is_affordable = paid.saturating_sub(earned) <= BURST_MS * ITEMS_PER_MS;
        if is_affordable {
            *paid = earned.max(*paid).saturating_add(items as u64);
        }
        is_affordable
    }
}

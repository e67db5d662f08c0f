//! How much work one site's updates may cause, in all keyed rules together.
//!
//! An update of a few bytes can have the leader go through all that it holds of that stream. A link cannot charge for
//! that, and a site that sent hundreds of them stopped each leader in turn. An honest site sends one or two for each judged
//! tick. See `small_updates_to_a_large_stream_are_taken_no_faster_than_the_leader_can_afford`.

use std::collections::BTreeMap;

use crate::message::RuleIndex;
use crate::monitor::keyed::Items;
use crate::{Now, SiteId};

/// So many key numbers, hashes or sums take about an eighth of a millisecond to go through.
const ITEMS_PER_MS: u64 = 12_000;

/// How far a site may be ahead of that pace.
const BURST_MS: u64 = 2_000;

/// A rule's judged ticks are at least this far apart, less some jitter.
const ROUND_MS: u64 = 400;

#[derive(Clone, Debug, Default)]
pub(super) struct Effort {
    /// When each site will have paid for its updates, on a clock that counts items.
    paid: BTreeMap<SiteId, u64>,
    /// When each stream is next due an update that pays only for what it adds.
    due_ms: BTreeMap<(SiteId, RuleIndex), u64>,
}

impl Effort {
    /// Charges a site for an update. False if it is too far ahead, and must send that again.
    ///
    /// One update in a round pays only for what it adds, or a site that is flooded under many rules could never keep up.
    /// See `a_site_that_is_flooded_under_many_rules_is_not_missing`.
    pub fn afford(&mut self, now: Now, (site, rule): (SiteId, RuleIndex), items: Items) -> bool {
        let (paid, earned) = (self.paid.entry(site).or_default(), now.steady_ms.saturating_mul(ITEMS_PER_MS));
        if paid.saturating_sub(earned) > BURST_MS * ITEMS_PER_MS {
            return false;
        }
        let (due_ms, mut cost) = (self.due_ms.entry((site, rule)).or_default(), items.touched);
        if now.steady_ms >= *due_ms {
            (*due_ms, cost) = (now.steady_ms + ROUND_MS, items.added);
        }
        *paid = earned.max(*paid).saturating_add(cost as u64);
        true
    }
}

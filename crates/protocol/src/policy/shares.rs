//! Sharing out a reference among the sites.

use std::collections::BTreeMap;

use crate::SiteId;
use crate::message::Share;
use crate::tuning::{EQUAL_PART, SITES_PART};

/// Each site's share, given its count of records.
#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "a share is meant to round down, so that the shares add up to no more than the whole"
)]
pub(super) fn share_out(records: &[(SiteId, f64)]) -> BTreeMap<SiteId, Share> {
    let equal = 1.0 / records.len() as f64;
    let total: f64 = records.iter().map(|(_, own)| own).sum();
    let share = |&(site, own): &(SiteId, f64)| {
        let by_records = if total > 0.0 { own / total } else { equal };
        let mixed = EQUAL_PART * equal + (1.0 - EQUAL_PART) * by_records;
        (site, Share((SITES_PART * mixed * Share::WHOLE) as u32))
    };
    records.iter().map(share).collect()
}

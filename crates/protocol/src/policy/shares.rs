//! Sharing out a reference among the sites.

use std::collections::BTreeMap;

use crate::SiteId;
use crate::message::Share;
use crate::tuning::{EQUAL_PART, MOTION_PART, SITES_PART};

/// What a site's share goes by.
pub(super) struct Weight {
    pub site: SiteId,
    pub records: f64,
    /// How fast its margin moves. A zone bends, which costs a site about `drift² / share`, so a site that surges
    /// needs a share far beyond its count of records.
    pub motion: f64,
}

/// Each site's share.
#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "a share is meant to round down, so that the shares add up to no more than the whole"
)]
pub(super) fn share_out(weights: &[Weight]) -> BTreeMap<SiteId, Share> {
    let equal = 1.0 / weights.len() as f64;
    let records: f64 = weights.iter().map(|weight| weight.records).sum();
    let motion: f64 = weights.iter().map(|weight| weight.motion).sum();
    let part = |own: f64, total: f64| (total > 0.0 && total.is_finite()).then(|| own / total);
    let share = |weight: &Weight| {
        let by_records = part(weight.records, records).unwrap_or(equal);
        let by_motion = part(weight.motion, motion).unwrap_or(by_records);
        let mixed =
            EQUAL_PART * equal + MOTION_PART * by_motion + (1.0 - EQUAL_PART - MOTION_PART) * by_records;
        (weight.site, Share((SITES_PART * mixed * Share::WHOLE) as u32))
    };
    weights.iter().map(share).collect()
}

//! Sharing out a reference among the sites.

use std::collections::BTreeMap;

use super::tune;
use crate::SiteId;
use crate::message::Share;

/// The part of a reference that is shared out among the sites. The leader needs the rest to hold their bases.
pub(super) fn sites_part() -> f64 {
    tune!(SITES_PART, 0.5)
}

/// What a site's share goes by.
pub(super) struct Weight {
    pub site: SiteId,
    pub records: f64,
    /// How fast its margin moves. A zone bends, which costs a site about `drift² / share`, so a site that surges
    /// needs a share far beyond its count of records.
    pub motion: f64,
}

/// A part is shared equally, so that an empty site has room too.
pub(super) fn share_out(weights: &[Weight]) -> BTreeMap<SiteId, Share> {
    let (equal_part, motion_part) = (tune!(EQUAL, 0.1), tune!(MOTION, 0.4));
    let equal = 1.0 / weights.len() as f64;
    let records: f64 = weights.iter().map(|weight| weight.records).sum();
    let motion: f64 = weights.iter().map(|weight| weight.motion).sum();
    let part = |own: f64, total: f64| (total > 0.0 && total.is_finite()).then(|| own / total);
    let share = |weight: &Weight| {
        let by_records = part(weight.records, records).unwrap_or(equal);
        let by_motion = part(weight.motion, motion).unwrap_or(by_records);
        let mixed =
            equal_part * equal + motion_part * by_motion + (1.0 - equal_part - motion_part) * by_records;
        (weight.site, Share((sites_part() * mixed * Share::WHOLE) as u32))
    };
    weights.iter().map(share).collect()
}

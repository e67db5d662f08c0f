//! Tells the pages of a storm from lone ones as they open, so that Alertmanager can send a storm as one notification.
//!
//! It goes only by the rule's open pages and their stored changes, so every replica gives a page the same label.

use std::cell::LazyCell;
use std::time::{Duration, UNIX_EPOCH};

use itertools::Itertools;
use safezone_protocol::store::Stored;
use serde::{Deserialize, Serialize};

use super::page::{Finding, Id, Text};
use super::shelf::Shelf;
use crate::storm::GROUPS_MIN;

/// A page is part of no storm whose last page opened longer ago.
const WITHIN_MS: u64 = 60_000;

/// So many of the latest pages are looked at.
const LOOKED_AT: usize = 1000;

/// Pages of one rule that opened in quick succession.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Burst {
    /// The label that they share: `at oslo since 2027-01-10T03:12:45Z`.
    pub name: String,
    /// The site that the first of them blame.
    site: Option<String>,
    /// The first page that has it.
    first: Id,
}

impl Burst {
    /// The one that a page joins or begins, if it opens at `at_ms` on this finding.
    pub(super) fn of(finding: &Finding, at_ms: u64, shelf: &Shelf, stored: &Stored) -> Option<Self> {
        let recent = || {
            let pages = shelf.open.iter().rev().filter_map(|id| Some((id, shelf.get(id)?)));
            let pages = pages.filter_map(|(id, page)| match &page.text {
                Text::Styled(style) => Some((id, page, style.burst.as_ref())),
                Text::Written(..) => None,
            });
            pages.take(LOOKED_AT).take_while(|(_, page, _)| at_ms <= page.rank.moment_ms.0 + WITHIN_MS)
        };
        let change = LazyCell::new(|| finding.change.change());
        let may_come_from = |site: &String| {
            let is_it = |nth: usize| stored.fleet.sites.get(nth).is_some_and(|it| it.name == *site);
            let compared = change.status.decision().filter(|it| it.compares_sites);
            compared.is_none_or(|it| it.movers.iter().any(|mover| is_it(mover.site.index())))
        };
        let bursts = || recent().filter_map(|(.., burst)| burst);
        if let Some(joined) = bursts().find(|it| it.site.iter().all(may_come_from)) {
            return Some(joined.clone());
        }
        // The lone pages before a storm are its beginning, and begin no other.
        let spent = bursts().map(|it| it.first).max();
        let lone = recent().filter(|(id, _, burst)| burst.is_none() && Some(*id) > spent);
        let lone: [_; GROUPS_MIN - 1] = lone.map(|(_, page, _)| page).next_array()?;
        let blamed = lone.iter().flat_map(|it| &it.found).flat_map(|it| it.evidence(stored).movers).sorted();
        let blamed = blamed.dedup_with_count().filter(|(pages, site)| *pages > 1 && may_come_from(site));
        let site = blamed.exactly_one().ok().map(|(_, site)| site);
        let since = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(at_ms));
        let place = site.as_ref().map(|site| format!("at {site} ")).unwrap_or_default();
        Some(Self { name: format!("{place}since {since}"), site, first: finding.change.epoch().0 })
    }
}

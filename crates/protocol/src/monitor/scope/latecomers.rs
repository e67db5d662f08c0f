//! Sites that return while a cut is under way.
//!
//! The sites of a cut or a round are fixed as its tick ends, and one that returns later joins the next. Otherwise sites that
//! keep coming and going would keep every cut from ending.

use std::borrow::Cow;

use super::Scope;
use crate::sites::{Departure, SiteTracker};
use crate::timing::ABSENCE_TICKS;
use crate::{Now, SiteId, Tick};

/// The absence that a site has come back from.
#[derive(Clone, Copy, Debug)]
pub(super) struct PastAbsence {
    /// Since when it was missing, and how it left. `None` if it was excluded.
    missing: Option<(Tick, Option<Departure>)>,
    returned: Tick,
}

impl Scope {
    /// Takes note of the sites that are about to be present again.
    pub(super) fn note_latecomers(&mut self, now: Now, sites: &SiteTracker) {
        for &site in self.missing.iter().chain(&self.excluded).filter(|site| sites.is_present(**site)) {
            let missing = self.missing_since(site).map(|since| (since, self.departure(site)));
            self.came_back.insert(site, PastAbsence { missing, returned: now.tick() });
        }
    }

    /// Lets those in at once that no cut may go without. While the fleet heals, findings are put off for their sake.
    pub(super) fn admit_latecomers(&mut self, now: Now) {
        let is_healing = self.is_healing(now);
        self.came_back.retain(|site, absence| {
            let is_recent = (absence.returned..absence.returned + ABSENCE_TICKS).contains(&now.tick());
            is_recent && !is_healing && self.present.binary_search(site).is_ok()
        });
    }

    /// The present sites that a cut at `tick` goes without, unless it `has` them already. They never outnumber the rest.
    pub fn latecomers(&self, tick: Tick, has: impl Fn(SiteId) -> bool) -> Vec<SiteId> {
        let late = self.came_back.iter().filter(|(site, absence)| absence.returned > tick && !has(**site));
        let late = Vec::from_iter(late.map(|(site, _)| *site));
        if 2 * late.len() <= self.present.len() { late } else { Vec::new() }
    }

    /// Whether a cut with these would be whole and one without would not, or else no site at all is away any more.
    pub fn is_mended_by(&self, latecomers: &[SiteId]) -> bool {
        let was_missing = |site| self.came_back.get(site).is_some_and(|absence| absence.missing.is_some());
        self.missing.is_empty() && (self.excluded.is_empty() || latecomers.iter().any(was_missing))
    }

    /// The sites that have returned in this tick.
    pub fn returned_at(&self, tick: Tick) -> Vec<SiteId> {
        self.came_back.iter().filter(|(_, it)| it.returned == tick).map(|(site, _)| *site).collect()
    }

    /// The scope as it would be if these had yet to return.
    pub fn without(&self, latecomers: &[SiteId]) -> Cow<'_, Self> {
        let mut scope = Cow::Borrowed(self);
        for (site, absence) in latecomers.iter().filter_map(|site| self.came_back.get_key_value(site)) {
            let scope = scope.to_mut();
            if let Ok(place) = scope.present.binary_search(site) {
                scope.present.remove(place);
            }
            let Some((since, departure)) = absence.missing else {
                scope.excluded.insert(scope.excluded.partition_point(|other| other < site), *site);
                continue;
            };
            let place = scope.missing.partition_point(|other| other < site);
            scope.missing.insert(place, *site);
            scope.doubts.missing.push(*site);
            scope.missing_since.insert(place, since);
            scope.departures.insert(place, departure);
            scope.away_since = scope.away_since.max(since);
        }
        scope
    }
}

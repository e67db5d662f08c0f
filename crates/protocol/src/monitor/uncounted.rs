//! Input that no status counts, and that a page must allow for: see [`super::alert::Uncounted`].

use super::alert::{Level, Uncounted};
use super::presumed::{Absences, Lack};
use super::reading::Reading;
use super::stand_ins::{StandIn, add_scaled};
use crate::store::AlertState;
use crate::timing::ABSENCE_TICKS;
use crate::{GapKind, Gaps, SiteId};

impl Reading<'_> {
    /// `with_excused` also has the sites that have only just left on maintenance, if there are any. `paged` is the state of
    /// the incident that has a page.
    pub fn uncounted(&self, with_excused: Option<&Absences<'_>>, paged: Option<&AlertState>) -> Uncounted {
        if self.rule().is_incoming {
            return Uncounted::default();
        }
        let all = Reading { absences: with_excused.unwrap_or(self.absences), ..*self };
        let is_kept = self.state.incident.is_none();
        let may_page = self.seen() == Some(Level::Across) && (paged.is_none() || is_kept);
        let holders =
            paged.filter(|_| is_kept || (with_excused.is_some() && self.seen() == Some(Level::Back)));
        Uncounted {
            explains: may_page && all.is_explained(with_excused.is_some()),
            holders: holders.and_then(|state| Reading { state, ..all }.uncounted_holders()),
        }
    }

    fn is_explained(&self, has_excused: bool) -> bool {
        let filled = self.with_records_not_taken();
        if filled.is_none() && !has_excused {
            return false;
        }
        let (absences, sums) = (self.absences, filled.as_deref().unwrap_or(self.sums));
        let sums =
            absences.before_restarts(self.key, self.sums).filter(|_| has_excused).unwrap_or(sums.into());
        let sums = absences.presume(self.key, &sums, self.as_if_calm());
        // In a rolling maintenance some site's share is always unknown.
        let may_lack_a_share = absences.fires_on_silence
            && absences.tick < self.start() + ABSENCE_TICKS
            && absences.unknown_shares(self.key).any(|site| self.excused.contains(&site));
        may_lack_a_share
            || self.level(&sums) != Some(Level::Across)
            || absences.do_floors_cover(self.key, &sums, &[])
    }

    fn uncounted_holders(&self) -> Option<Vec<SiteId>> {
        let before = self.absences.before_restarts(self.key, self.sums).filter(|_| !self.is_forgotten());
        let is_over =
            self.is_over(GapKind::Unseen) && before.is_none_or(|sums| self.level(&sums) == Some(Level::Back));
        (!is_over)
            .then(|| self.absences.sites.iter().filter(|it| it.is_missing()).map(|it| it.site).collect())
    }

    /// The sums of a total with the records that sites at hand have refused, or could not be sent, if there are any. Fewer
    /// records lower a total, whereas they leave a mean as it is.
    fn with_records_not_taken(&self) -> Option<Vec<i128>> {
        (!self.rule().condition.statistic.is_per_record()).then_some(())?;
        let refusing = self.absences.sites.iter().filter_map(|it| match &it.lack {
            Lack::Gaps(gaps) => self.not_taken(it.site, gaps, it.stand_in?).map(|sums| (it.site, sums)),
            Lack::Missing(_) => None,
        });
        let restarted = self.absences.downtimes.iter().filter_map(|(site, gaps, stand_in)| {
            self.not_taken(*site, gaps, stand_in).map(|sums| (*site, sums))
        });
        let by_site = std::collections::BTreeMap::from_iter(restarted.chain(refusing));
        let all = by_site.values().map(Vec::as_slice).chain([self.sums]);
        (!by_site.is_empty()).then(|| super::add_up(self.sums.len(), all))
    }

    /// What one site lacks for its refused gaps. That never gives it more than it had before them.
    fn not_taken(&self, site: SiteId, gaps: &Gaps, stand_in: &StandIn) -> Option<Vec<i128>> {
        let (rule, tick) = (self.rule(), self.absences.tick);
        (stand_in.is_fresh_at(tick) || !gaps.is_growing()).then_some(())?;
        let (had, has) = (stand_in.word.sums.get(self.key)?, self.absences.part(site, self.key)?);
        // A site learns of a gap only after it has begun, so the guess errs high.
        let refused =
            |window| if gaps.is_growing() { 1.0 } else { 2.0 * gaps.uncovered(window, tick).refused };
        let parts = rule.windows.iter().zip(stand_in.weights_at(rule, tick));
        let mut sums = vec![0; had.len()];
        add_scaled(rule, &mut sums, had, parts.map(|(window, most)| most.min(refused(*window))));
        for (sum, fall) in sums.iter_mut().zip(super::difference(had, has)) {
            *sum = (*sum).clamp(fall.min(0), fall.max(0));
        }
        sums.iter().any(|sum| *sum != 0).then_some(sums)
    }
}

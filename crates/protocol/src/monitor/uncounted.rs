//! Input that no status counts, and that a page must allow for: see [`super::alert::Uncounted`].

use super::alert::{Level, Sides, Uncounted};
use super::presumed::{Absences, Lack, parts_kept};
use super::reading::Reading;
use super::stand_ins::{StandIn, add_scaled, has_a_past, part_before};
use crate::store::AlertState;
use crate::timing::ABSENCE_TICKS;
use crate::{Caveat, Gap, GapKind, Gaps, SiteId};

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
        let filled = may_page.then(|| all.with_records_not_taken()).flatten();
        let explains = may_page && all.is_explained(filled.as_deref(), with_excused.is_some());
        let is_back_and_failing =
            |site: &SiteId| self.absences.is_at_hand(*site) && self.is_seen_failing(*site);
        Uncounted {
            explains: explains || (may_page && self.awaits_shippers()),
            stops_wait: explains && (filled.is_none() || all.is_explained(None, with_excused.is_some())),
            may_fail_elsewhere: !self.absences.fires_on_silence,
            resumes: may_page && paged.is_some_and(|kept| kept.holders.iter().any(is_back_and_failing)),
            holders: holders.and_then(|state| Reading { state, ..all }.uncounted_holders()),
        }
    }

    /// Its sides, but a wait of `for` goes on while only an excused site's absence has brought the value back.
    pub fn sides_beside(&self, with_excused: Option<&Absences<'_>>) -> Sides {
        let sides = self.sides();
        let may_go_on = self.state.opening.is_some() && sides.seen != Some(Level::Across);
        let sums = with_excused.filter(|_| may_go_on).and_then(|all| self.with_records_left_behind(all));
        let goes_on = sums.is_some_and(|sums| self.level(&sums) == Some(Level::Across));
        Sides { opens: if goes_on { Some(true) } else { sides.opens }, ..sides }
    }

    /// The presumed sums with what the excused sites still have in the window, if that is anything. A status may come of
    /// these, so they get no record that they have not taken.
    fn with_records_left_behind(&self, all: &Absences<'_>) -> Option<Vec<i128>> {
        let (rule, holders) = (self.rule(), &self.state.holders);
        let rest = self.elsewhere(holders)?;
        let mut sums = rest.clone();
        let excused = all.sites.iter().filter(|it| self.absences.get(it.site).is_none());
        for absent in excused.filter(|it| !holders.contains(&it.site)) {
            let had = absent.stand_in.and_then(|it| it.word.sums.get(self.key));
            let Some((had, departure)) = had.zip(absent.departure) else { continue };
            let left = rule.windows.iter().map(|window| part_before(*window, all.tick, departure.heard));
            add_scaled(rule, &mut sums, had, left);
        }
        (sums != rest).then_some(sums)
    }

    fn is_explained(&self, filled: Option<&[i128]>, has_excused: bool) -> bool {
        // A site for which a page was withheld may be missing by now.
        if filled.is_none() && !has_excused && self.state.incident.is_none() {
            return false;
        }
        let (absences, sums) = (self.absences, filled.unwrap_or(self.sums));
        let sums = absences.before_restarts(self.key, sums).filter(|_| has_excused).unwrap_or(sums.into());
        let sums = absences.presume(self.key, &sums, self.as_if_calm());
        // In a rolling maintenance some site's share is always unknown.
        let may_lack_a_share = absences.fires_on_silence
            && absences.tick < self.start() + ABSENCE_TICKS
            && absences
                .unknown_shares(self.key)
                .any(|site| self.state.incident.is_some() || self.excused.contains(&site));
        may_lack_a_share
            || self.level(&sums) != Some(Level::Across)
            || absences.do_floors_cover(self.key, &sums, &[])
    }

    /// Whether an alert that fires with no page would not be across with the sites that have just returned as they were before.
    /// Those get the same second as they do before a calm alert fires.
    fn awaits_shippers(&self) -> bool {
        let before = self.state.incident.and_then(|_| self.absences.before_restarts(self.key, self.sums));
        before.is_some_and(|sums| self.level(&sums) != Some(Level::Across))
    }

    fn uncounted_holders(&self) -> Option<Vec<SiteId>> {
        let before = self.absences.before_restarts(self.key, self.sums).filter(|_| !self.is_forgotten());
        let is_over = self.is_over(GapKind::Unseen)
            && before.is_none_or(|sums| self.level(&sums) == Some(Level::Back))
            && !self.is_hidden_by_a_refusal();
        let missing = self.absences.sites.iter().filter(|it| it.is_missing());
        let may_hold = missing.filter(|it| self.excused.contains(&it.site) || !self.had_left(it));
        (!is_over).then(|| may_hold.map(|it| it.site).collect())
    }

    /// The sums of a total with the records that sites at hand have refused, or could not be sent, if there are any. Fewer
    /// records can take a low total across, or a comparison with the past. They leave a share as it is.
    fn with_records_not_taken(&self) -> Option<Vec<i128>> {
        let (rule, is_low) = (self.rule(), self.absences.fires_on_silence);
        (!rule.condition.statistic.is_per_record() && (is_low || has_a_past(rule))).then_some(())?;
        let refusing = self.absences.sites.iter().filter_map(|it| match &it.lack {
            Lack::Gaps(gaps) => {
                // A comparison is across for only an offset, so a guess for a dead source would outlast a true fall.
                let gaps = gaps.iter().filter(|gap| is_low || !is_of_a_dead_source(gap));
                let downtime = self.absences.downtimes.iter().filter(|(site, ..)| *site == it.site);
                let gaps =
                    Gaps::from_iter(gaps.chain(downtime.flat_map(|(_, gaps, _)| gaps.iter())).cloned());
                self.not_taken(it.site, &gaps, it.stand_in?).map(|sums| (it.site, sums))
            }
            Lack::Missing(_) => {
                let word = &it.stand_in.filter(|it| it.is_fresh_at(self.absences.tick))?.word;
                Some((
                    it.site,
                    super::difference(word.with_refused.as_ref()?.get(self.key)?, word.sums.get(self.key)?),
                ))
            }
        });
        let restarted = self.absences.downtimes.iter().filter_map(|(site, gaps, stand_in)| {
            self.not_taken(*site, gaps, stand_in).map(|sums| (*site, sums))
        });
        let by_site = std::collections::BTreeMap::from_iter(restarted.chain(refusing));
        let mut filled = (!by_site.is_empty()).then(|| self.sums.to_vec())?;
        let all = super::add_up(filled.len(), by_site.values().map(Vec::as_slice));
        let kept = self.kept_elsewhere(by_site.keys().copied()).unwrap_or_default();
        add_scaled(rule, &mut filled, &all, kept.into_iter().chain(std::iter::repeat(1.0)));
        // A source that is down may have died with its service. Most of a total is not made up on the word of such sources.
        let is_down = |site: &SiteId| {
            let Some(Lack::Gaps(gaps)) = self.absences.get(*site).map(|it| &it.lack) else { return false };
            gaps.iter().any(is_of_a_dead_source)
        };
        let had = by_site
            .keys()
            .filter(|it| is_down(it))
            .filter_map(|it| self.absences.get(*it)?.stand_in?.word.sums.get(self.key));
        let lost = super::add_up(filled.len(), had);
        lost.iter()
            .zip(&filled)
            .all(|(lost, all)| lost.unsigned_abs() <= all.unsigned_abs() / 2)
            .then_some(filled)
    }

    /// For each sum, the part of it that the other sites have kept since these last took all their records. What these have
    /// not taken has fallen as much, or else one full disk would hide an outage everywhere.
    fn kept_elsewhere(&self, sites: impl Iterator<Item = SiteId>) -> Option<Vec<f64>> {
        let (absences, key) = (self.absences, self.key);
        let sites = Vec::from_iter(sites.filter(|site| absences.is_at_hand(*site)));
        let word = |site: &SiteId| {
            let restarted = absences.downtimes.iter().find(|it| it.0 == *site).map(|it| it.2);
            Some(&absences.get(*site).and_then(|it| it.stand_in).or(restarted)?.word)
        };
        let words: Vec<_> = sites.iter().map(word).collect::<Option<_>>()?;
        let total = words.iter().map(|it| it.totals.get(key)).min()??;
        let theirs = super::add_up(total.len(), words.iter().filter_map(|it| it.sums.get(key)));
        let now = absences.without(key, &self.elsewhere(&[])?, &sites)?;
        Some(parts_kept(&now, &super::difference(total, &theirs), total))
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

fn is_of_a_dead_source(gap: &Gap) -> bool {
    gap.is_growing && gap.cause == Caveat::SourceDown
}

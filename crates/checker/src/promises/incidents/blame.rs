//! Which sites are so far from being at fault for an incident that its page may not wait for them.
//!
//! A site's part of a failure is how far the value goes back if that site alone has its sums of before. "Before" is no
//! single tick, so a site is clear only if it is so by each of several. A leader may have no sums of before,
//! and a failure may move, so to be clear a site must also have done little to keep the value across.

use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::Tick;
use safezone_protocol::timing::BEAT_STEP_TICKS;

use super::super::guesses::added;
use super::{Incidents, Paged};
use crate::oracle::Truth;

/// Each site's part of one failure.
pub struct Blame {
    /// For each tick that may count as before it. Empty if there is no telling.
    parts: Vec<BTreeMap<usize, f64>>,
}

impl Blame {
    /// Sites with less than this together are not at fault, if the value is back with their last sums.
    pub const MINOR: f64 = 0.3;
    /// With less than this they are not, even if their last sums are lost.
    pub const SLIGHT: f64 = 0.02;

    /// Only a site that the opening cut may have covered can have a part.
    pub fn of(incidents: &Incidents, paged: &Paged) -> Self {
        let Incidents { case, timeline, alert, .. } = incidents;
        let (guesses, span_ticks) = (incidents.guesses(), case.oracle.rule.span_ticks());
        let across = timeline.whole.runs(alert.key, |side| side.across != Some(false));
        let run = across.iter().rfind(|run| run.start < paged.opening.end && paged.opening.start < run.end);
        let onset = run.map_or(paged.opening.start, |run| run.start);
        let parts = |now: u64, before: u64| {
            let outsiders = guesses.outsiders(now);
            let is_gone = |site: &usize| guesses.absences().is_gone(*site, &paged.opening);
            let away: BTreeSet<usize> = (0..case.record.sites).filter(is_gone).chain(outsiders).collect();
            let sums = guesses.sums_without(&away, alert, now)?;
            let mut parts = BTreeMap::new();
            for site in (0..case.record.sites).filter(|site| !away.contains(site)) {
                let own = guesses.history(Some(site), alert)?;
                let undone = added(&added(&sums, &own.at(now), -1.0), &own.at(before), 1.0);
                parts.insert(
                    site,
                    (guesses.excess(alert, now, &sums)? - guesses.excess(alert, now, &undone)?).max(0.0),
                );
            }
            let whole: f64 = parts.values().sum();
            parts.values_mut().for_each(|part| *part /= whole);
            (whole > 0.0).then_some(parts)
        };
        let nows = [paged.opening.start.max(onset), paged.opening.end - 1];
        let befores =
            [span_ticks / 2, span_ticks, span_ticks + case.news_ticks()].map(|ago| onset.saturating_sub(ago));
        let all = nows.into_iter().flat_map(|now| befores.map(|before| parts(now, before)));
        Self { parts: all.collect::<Option<_>>().unwrap_or_default() }
    }

    /// Each site's part of how far the value is across without it: at the opening, and at every beat after that for the sites
    /// that were then across by themselves, or had most of it. One that has most of the failing records has that part, although a
    /// smaller site that is worse would leave the value further across.
    pub fn while_open(incidents: &Incidents, paged: &Paged) -> Self {
        let (Incidents { case, alert, .. }, guesses) = (incidents, incidents.guesses());
        let condition = &case.oracle.rule.condition;
        let parts = |now: u64| {
            let is_gone = |site: &usize| guesses.absences().is_gone(*site, &(now..now + 1));
            let away =
                BTreeSet::from_iter((0..case.record.sites).filter(is_gone).chain(guesses.outsiders(now)));
            let sums = guesses.sums_without(&away, alert, now)?;
            let excess = guesses.excess(alert, now, &sums).filter(|it| *it > 0.0)?;
            let (mut parts, mut failing, mut whole) = (BTreeMap::new(), BTreeSet::new(), 0.0);
            let mut weights = BTreeMap::new();
            for site in (0..case.record.sites).filter(|site| !away.contains(site)) {
                let own = guesses.history(Some(site), alert)?.at(now);
                let part =
                    (excess - guesses.excess(alert, now, &added(&sums, &own, -1.0)).unwrap_or(0.0)).max(0.0);
                whole += part;
                parts.insert(site, part);
                let own_excess = guesses.excess(alert, now, &own).filter(|it| *it > 0.0);
                if now == paged.cut || own_excess.is_some() {
                    failing.insert(site);
                }
                let weight = own_excess.map(|it| (site, it * Truth::size(condition, &own) as f64));
                weights.extend(weight.filter(|_| condition.statistic.is_per_record()));
            }
            let weight: f64 = weights.values().sum();
            for (site, part) in &mut parts {
                *part = (*part / whole).max(weights.get(site).map_or(0.0, |own| own / weight));
            }
            parts.retain(|site, part| failing.contains(site) || *part >= 0.5);
            Some(parts)
        };
        let end = Tick::at(paged.open_ms.end.min(case.record.until_ms)).0;
        let beats =
            (paged.cut..end).filter(|tick| *tick == paged.cut || tick.is_multiple_of(BEAT_STEP_TICKS));
        Self { parts: beats.filter_map(parts).chain([BTreeMap::new()]).collect() }
    }

    /// Whether some sites together have less than a part, beyond doubt.
    pub fn is_under(&self, part: f64, sites: &[usize]) -> bool {
        let theirs =
            |parts: &BTreeMap<usize, f64>| sites.iter().filter_map(|site| parts.get(site)).sum::<f64>();
        !self.parts.is_empty() && self.parts.iter().all(|parts| theirs(parts) < part)
    }
}

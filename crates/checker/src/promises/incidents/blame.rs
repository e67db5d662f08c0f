//! Which sites are at fault for an incident.
//!
//! A site's part of a failure is how far the value goes back if that site alone has its sums of before. "Before" is no
//! single tick, so a site is at fault, or clear, only if it is so by each of several.

use std::collections::{BTreeMap, BTreeSet};

use super::super::guesses::added;
use super::{Incidents, Paged};

/// Each site's part of one failure.
pub struct Blame {
    /// For each tick that may count as before it. Empty if there is no telling.
    parts: Vec<BTreeMap<usize, f64>>,
    /// The sites that the opening cut may have lacked.
    absent: Vec<usize>,
}

impl Blame {
    /// A site with this part is at fault.
    const CHIEF: f64 = 0.6;
    /// Sites with less than this together are not, if the value is back with their last sums.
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
                parts.insert(site, (guesses.excess(&sums)? - guesses.excess(&undone)?).max(0.0));
            }
            let whole: f64 = parts.values().sum();
            parts.values_mut().for_each(|part| *part /= whole);
            (whole > 0.0).then_some(parts)
        };
        let nows = [paged.opening.start.max(onset), paged.opening.end - 1];
        let befores =
            [span_ticks / 2, span_ticks, span_ticks + case.news_ticks()].map(|ago| onset.saturating_sub(ago));
        let all = nows.into_iter().flat_map(|now| befores.map(|before| parts(now, before)));
        let absent = guesses.absences().sites(paged.opening.clone()).collect();
        Self { parts: all.collect::<Option<_>>().unwrap_or_default(), absent }
    }

    /// The sites that are at fault beyond doubt.
    pub fn at_fault(&self) -> Vec<usize> {
        let sites = self
            .parts
            .first()
            .into_iter()
            .flat_map(BTreeMap::keys)
            .filter(|site| !self.absent.contains(site));
        sites
            .filter(|site| self.parts.iter().all(|parts| parts.get(site) >= Some(&Self::CHIEF)))
            .copied()
            .collect()
    }

    /// Whether some sites together have less than a part, beyond doubt.
    pub fn is_under(&self, part: f64, sites: &[usize]) -> bool {
        let theirs =
            |parts: &BTreeMap<usize, f64>| sites.iter().filter_map(|site| parts.get(site)).sum::<f64>();
        !self.parts.is_empty() && self.parts.iter().all(|parts| theirs(parts) < part)
    }
}

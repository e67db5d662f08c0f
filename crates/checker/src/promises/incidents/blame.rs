//! Which sites are at fault for an incident.
//!
//! A site's part of a failure is how far the value goes back if that site alone has its sums of before. "Before" is no
//! single tick, so a site is at fault, or clear, only if it is so by each of several.

use std::collections::{BTreeMap, BTreeSet};

use super::super::guesses::added;
use super::{Incidents, Paged};

/// A site with this part of a failure is at fault.
const AT_FAULT: f64 = 0.6;
/// Sites that have less than this part together are not.
const CLEAR: f64 = 0.02;

/// For each tick that may count as before the failure, each site's part of it. Empty if there is no telling.
pub struct Blame(Vec<BTreeMap<usize, f64>>);

impl Blame {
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
            // A site that was absent at the time is never at fault, since the cut may have lacked it.
            for site in guesses.absences().sites(paged.opening.clone()) {
                parts.entry(site).and_modify(|part| *part = part.min(CLEAR));
            }
            (whole > 0.0).then_some(parts)
        };
        let nows = [paged.opening.start.max(onset), paged.opening.end - 1];
        let befores =
            [span_ticks / 2, span_ticks, span_ticks + case.news_ticks()].map(|ago| onset.saturating_sub(ago));
        let all = nows.into_iter().flat_map(|now| befores.map(|before| parts(now, before)));
        Self(all.collect::<Option<_>>().unwrap_or_default())
    }

    /// The sites that are at fault beyond doubt.
    pub fn at_fault(&self) -> Vec<usize> {
        let sites = self.0.first().into_iter().flat_map(BTreeMap::keys).copied();
        sites.filter(|site| self.0.iter().all(|parts| parts.get(site) >= Some(&AT_FAULT))).collect()
    }

    /// Whether some sites are beyond doubt not at fault.
    pub fn clears(&self, sites: &[usize]) -> bool {
        let part =
            |parts: &BTreeMap<usize, f64>| sites.iter().filter_map(|site| parts.get(site)).sum::<f64>();
        !self.0.is_empty() && self.0.iter().all(|parts| part(parts) < CLEAR)
    }
}

//! What a leader may have had of each site, in a run that does not say: one of real processes, or a replay.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::super::leases::{missing_sites, site_numbers};
use super::super::{Case, DEADLINE_MS, FaultKind, Hole, Sight, Spell, ranges};

/// Each site may have been at hand throughout, and may have been whatever a fault could make it or clients were told.
pub fn sights(case: &Case) -> BTreeMap<usize, Vec<Spell>> {
    let (record, mut sights) = (case.record, BTreeMap::<usize, Vec<Spell>>::new());
    let mut add = |site, when_ms: Range<u64>, sight| {
        let always = Spell { when_ms: 0..u64::MAX, sight: Sight::AtHand(Vec::new()) };
        sights.entry(site).or_insert_with(|| vec![always]).push(Spell { when_ms, sight });
    };
    let lasting = |when_ms: Range<u64>| when_ms.start..when_ms.end.saturating_add(DEADLINE_MS);
    for fault in case.faults.iter().filter(|it| it.kind.interrupts()) {
        let (Some(site), when_ms) = (fault.kind.site(), lasting(fault.from_ms..fault.until_ms)) else {
            continue;
        };
        if matches!(
            fault.kind,
            FaultKind::InputLost { .. } | FaultKind::NewLog(_) | FaultKind::Duplicate { .. }
        ) {
            let lost =
                Hole { ticks: 0..Tick::at(when_ms.end).0, part: 1.0, is_lost: true, is_refused: false };
            add(site, when_ms.clone(), Sight::AtHand(vec![lost]));
        }
        if fault.kind.is_silence()
            || matches!(fault.kind, FaultKind::Duplicate { .. } | FaultKind::Suspected(_))
        {
            for leave in record.maintenance.iter().filter(|leave| leave.site == site) {
                let both_ms = leave.asked_ms.max(when_ms.start)..leave.until_ms.min(when_ms.end);
                if !both_ms.is_empty() {
                    add(site, both_ms, Sight::Excused);
                }
            }
            add(site, when_ms, Sight::Missing);
        }
    }
    let restarts = record.restarts.iter().map(|it| (it.site, &it.when_ms, false));
    for (site, when_ms, is_refused) in
        record.refusals.iter().map(|it| (it.site, &it.when_ms, true)).chain(restarts)
    {
        let last_ms = when_ms.end.min(record.until_ms) + case.news_ticks() * TICK_MS;
        let hole = |end| {
            Sight::AtHand(vec![Hole {
                ticks: Tick::at(when_ms.start).0..end,
                part: 1.0,
                is_lost: false,
                is_refused,
            }])
        };
        add(site, when_ms.start..last_ms, hole(u64::MAX));
        add(
            site,
            when_ms.start..last_ms + case.oracle.rule.span_ticks() * TICK_MS,
            hole(Tick::at(last_ms).0),
        );
    }
    for spell in case.sightings.chunk_by(|a, b| a.status.excluded_sites == b.status.excluded_sites) {
        let when_ms = spell[0].at_ms..spell[spell.len() - 1].at_ms + 1;
        site_numbers(&spell[0].status.excluded_sites)
            .for_each(|site| add(site, when_ms.clone(), Sight::Excused));
    }
    reported_ms(case).into_iter().for_each(|(site, when_ms)| add(site, when_ms, Sight::Missing));
    sights.values_mut().for_each(|spells| spells.sort_by_key(|spell| spell.when_ms.start));
    sights
}

/// The sites that clients were told were missing, and when they may have been. One that is missing without cause makes a
/// status late, but its partial findings count like any others.
pub fn reported_ms(case: &Case) -> Vec<(usize, Range<u64>)> {
    let mut absences = BTreeMap::<usize, Vec<Range<u64>>>::new();
    for spell in case.sightings.chunk_by(|a, b| a.status.missing_sites == b.status.missing_sites) {
        let (from_ms, until_ms) = (spell[0].at_ms, spell[spell.len() - 1].at_ms);
        for site in missing_sites(spell[0]).filter(|site| !case.scope.others.contains(site)) {
            let is_cause = |kind: &FaultKind| kind.interrupts() && kind.site() == Some(site);
            let is_explained = case.has_fault(from_ms - DEADLINE_MS, from_ms, is_cause);
            let since_ms = if is_explained { from_ms } else { from_ms - case.definition.longest_lease_ms() };
            absences.entry(site).or_default().push(since_ms..until_ms + 1);
        }
    }
    let merged = absences.into_iter().map(|(site, spans_ms)| (site, ranges::merged(spans_ms)));
    merged.flat_map(|(site, spans_ms)| spans_ms.into_iter().map(move |span_ms| (site, span_ms))).collect()
}

//! Pages follow incidents: on-call is told what the clients are. [`super::incidents`] judges the incidents themselves.

use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::TICK_MS;

use super::incidents::live;
use super::{Alert, Case, DEADLINE_MS, FaultKind, Page, Promise, Record, Sighting, Verdict};

/// Checks the pages of one alert, which are in order. `polled_ms` is when a replica last answered for its rule.
pub fn check(case: &Case, alert: &Alert, pages: &[&Page], polled_ms: u64, verdict: &mut Verdict) {
    let (changes, period_ms) = (alert.changes(), case.definition.period_ms());
    let period_ms = period_ms.start.max(case.record.from_ms)..period_ms.end;
    let id_of = |seen: &Sighting| live(seen).map(|it| it.id.to_string());
    let paged = Page::incidents(pages);
    for (index, (page, open_ms)) in paged.iter().enumerate() {
        let (id, until_ms) = (page.incident(), open_ms.end.min(case.record.until_ms));
        let mut wrong = |promise, when_ms, why: &str| {
            verdict.wrong(promise, when_ms, format!("{}, incident {id}: {why}", alert.name));
        };
        let own = Vec::from_iter(changes.iter().filter(|seen| id_of(seen).as_deref() == Some(id)));
        // A store that goes backward takes changes with it, and may bring back an incident whose end it has forgotten.
        let is_judged = |ms: u64| {
            let since_ms = own.first().map_or(ms, |seen| seen.status.changed_at_unix_ms.min(ms));
            period_ms.contains(&ms) && !case.has_restore(since_ms, ms + DEADLINE_MS)
        };
        if !is_judged(open_ms.start) {
        } else if own.first().is_none_or(|seen| {
            seen.status.epoch > page.epoch
                || seen.at_ms.min(seen.status.changed_at_unix_ms) > page.at_ms + DEADLINE_MS
        }) {
            wrong(Promise::OnePage, open_ms.start..until_ms, "it paged, and no change had opened it");
        } else if paged[..index].iter().any(|(other, _)| other.incident() == id) {
            wrong(Promise::OnePage, open_ms.start..until_ms, "it paged again after it had resolved");
        }
        let end = pages.iter().find(|it| it.at_ms == open_ms.end && it.incident() == id && !it.is_firing);
        let last = end.and_then(|end| changes.iter().rfind(|seen| seen.status.epoch <= end.epoch));
        // A removed rule resolves, and so does an alert that a new `by` cannot have. With no coordinator to page, that may wait
        // until the edit has been undone.
        let goes_on = |seen: &&&Sighting| {
            id_of(seen).as_deref() == Some(id) && !case.definition.lost_its_alerts_since(&seen.status)
        };
        if is_judged(open_ms.end) && last.filter(goes_on).is_some() {
            wrong(Promise::IncidentLasts, until_ms..until_ms, "it was resolved, and no change had ended it");
        }
        verdict.counts.pages_checked +=
            [open_ms.start, open_ms.end].map(|ms| u64::from(is_judged(ms))).iter().sum::<u64>();
    }

    for (last, seen) in [None].into_iter().chain(changes.iter().map(Some)).zip(&changes) {
        // The page of an earlier generation ends by other rules.
        let before = last
            .filter(|it| !case.has_restore(it.status.changed_at_unix_ms.min(it.at_ms), seen.at_ms))
            .and_then(|it| id_of(it));
        let (now, until_ms) = (id_of(seen), seen.at_ms + DEADLINE_MS);
        // While the store is down no poll is answered, and a rollback can take a change back before anyone has paged it.
        let later = &case.sightings[case.sightings.partition_point(|it| it.at_ms <= seen.at_ms)..];
        let read_ms = later.iter().find(|it| it.is_current()).map_or(until_ms, |it| it.at_ms.max(until_ms));
        // Nobody could page until an edit had been asked for that left the rule without this alert.
        let is_gone = || {
            let mut outages = case.faults.iter().filter(|it| it.kind == FaultKind::TooFewCoordinators);
            case.definition.loses_its_alerts() && outages.any(|it| it.covers(seen.at_ms, period_ms.end))
        };
        if now == before
            || !case.definition.made(&seen.status)
            || until_ms > polled_ms.min(period_ms.end)
            || case.has_restore(seen.status.changed_at_unix_ms.min(seen.at_ms), read_ms)
            || is_gone()
        {
            continue;
        }
        // A restore may bring an id back.
        let open_ms = |id: &String| {
            let mut own = paged.iter().filter(|(page, _)| page.incident() == id).map(|(_, ms)| ms);
            own.clone().find(|ms| seen.at_ms <= ms.end.saturating_add(DEADLINE_MS)).or(own.next_back())
        };
        let until = |ms: Option<u64>| seen.at_ms..ms.unwrap_or(u64::MAX).min(case.record.until_ms);
        let paged_ms = now.as_ref().map(|id| open_ms(id).map(|ms| ms.start));
        if let Some(ms) = paged_ms.filter(|ms| ms.is_none_or(|ms| ms > read_ms + TICK_MS)) {
            let (when_ms, evidence) = (until(ms), alert.describe(seen, "nobody was paged"));
            if when_ms.end >= read_ms + case.oracle.lease_ms {
                verdict.wrong(Promise::OnePage, when_ms, evidence);
            } else {
                verdict.late(Promise::OnePage, when_ms, evidence);
            }
        }
        if let Some(ms) = before.as_ref().and_then(open_ms).filter(|ms| ms.end > read_ms + TICK_MS) {
            verdict.wrong(
                Promise::OnePage,
                until(Some(ms.end)),
                alert.describe(seen, "its page stayed open"),
            );
        }
    }
}

/// Checks that no page is left open for a rule that has been removed, or for a group that its rule no longer has.
pub fn check_orphans(record: &Record, verdict: &mut Verdict) {
    let (applied, rules) =
        (record.configs[record.configs.len() - 1], &record.ledger.configs()[record.configs.len() - 1]);
    let is_served = |seen: &Sighting| seen.is_current() && seen.at_ms > applied.settled_ms + DEADLINE_MS;
    if !record.sightings.iter().rev().any(is_served) {
        return;
    }
    let last: BTreeMap<_, &Page> = record.pages.iter().flatten().map(|page| (&page.labels, page)).collect();
    for page in last.into_values().filter(|page| page.is_firing) {
        let mut running = rules.rules().iter().filter(|rule| rule.name == page.rule);
        if !running
            .any(|rule| rule.by_names.iter().collect::<BTreeSet<_>>().into_iter().eq(page.group.keys()))
        {
            let evidence = format!(
                "the page of {} {:?} stayed open, though no rule has that alert",
                page.rule, page.group
            );
            verdict.wrong(Promise::OnePage, applied.settled_ms.max(page.at_ms)..record.until_ms, evidence);
        }
    }
}

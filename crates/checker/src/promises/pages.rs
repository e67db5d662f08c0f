//! Pages follow statuses: on-call is told what the clients are. [`super::incidents`] judges pages by the truth itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use safezone_coordinator::json::{IncidentState, Phase, ReasonCode, State};
use safezone_protocol::{TICK_MS, Tick};

use super::parted::{Causes, Parted};
use super::timeline::Timeline;
use super::waits::Past;
use super::{Alert, Case, DEADLINE_MS, FaultKind, Page, Promise, Record, SLACK_MS, Sighting, Verdict, fires};

/// The alerts that a receiver holds open for one rule or group. An edit of a rule's `labels` swaps one for another.
#[derive(Default)]
struct Open<'a>(BTreeSet<&'a BTreeMap<String, String>>);

impl<'a> Open<'a> {
    fn take(&mut self, page: &'a Page) {
        _ = if page.is_firing { self.0.insert(&page.labels) } else { self.0.remove(&page.labels) };
    }
}

/// Checks the pages of one alert, which are in order. `polled_ms` is when a replica last answered for its rule.
pub fn check(
    case: &Case,
    timeline: &Timeline,
    alert: &Alert,
    pages: &[&Page],
    polled_ms: u64,
    verdict: &mut Verdict,
) {
    let (changes, period_ms) = (alert.changes(), case.definition.period_ms());
    let period_ms = period_ms.start.max(case.record.from_ms)..period_ms.end;
    let mut open = Open::default();
    let batches: Vec<&[&Page]> = pages.chunk_by(|a, b| (a.at_ms, a.epoch) == (b.at_ms, b.epoch)).collect();
    for (index, batch) in batches.iter().enumerate() {
        let (page, was_open) = (batch[0], !open.0.is_empty());
        batch.iter().for_each(|page| open.take(page));
        let known = &changes[..changes.partition_point(|seen| seen.status.epoch <= page.epoch)];
        if !period_ms.contains(&page.at_ms)
            || case.has_rollback(known.last().map_or(page.at_ms, |seen| seen.at_ms), page.at_ms + DEADLINE_MS)
        {
            continue;
        }
        verdict.counts.pages_checked += batch.len() as u64;
        let when_ms = page.at_ms..batches.get(index + 1).map_or(case.record.until_ms, |next| next[0].at_ms);
        let last = known.last().map(|seen| &seen.status);
        let (name, is_open) = (&alert.name, !open.0.is_empty());
        let status =
            last.map_or("no status".into(), |last| format!("{} of epoch {}", last.status, last.epoch));
        if !was_open && is_open && !has_fired(case, known, page) && !is_revived(case, alert, pages, page) {
            verdict.wrong(Promise::OnePage, when_ms, format!("{name} paged at {status}"));
        } else if was_open && !is_open && !may_resolve(case, timeline, alert, known) {
            verdict.wrong(Promise::IncidentLasts, when_ms, format!("{name} was resolved at {status}"));
        }
    }

    let (mut open, mut pages) = (Open::default(), pages.iter().peekable());
    let causes = Causes { case, timeline, alert };
    // A page's wait runs from when the value is across both with and without a site on maintenance.
    let wait_ticks = case.oracle.rule.for_ms.div_ceil(TICK_MS);
    let wait_ticks = if wait_ticks > 0 { wait_ticks + case.longest_look_ticks() } else { 0 };
    // The ticks at which its page may have parted from its status, if it has not followed since.
    let (mut withheld_at, mut kept_at, mut last_cut) = (None, None, None);
    for seen in changes {
        let (until_ms, status, mut was_paged) = (seen.at_ms + DEADLINE_MS, &seen.status, false);
        // An edit that removes the rule resolves its page without a new epoch.
        while let Some(page) = pages.next_if(|page| page.epoch <= status.epoch) {
            was_paged |= page.epoch == status.epoch && (page.is_firing || !open.0.is_empty());
            open.take(page);
        }
        // Changes that are stored together are paged together, under the epoch of the last.
        was_paged |= pages.peek().is_some_and(|page| page.is_firing && page.at_ms <= seen.at_ms + TICK_MS);
        let cut = status.cut_tick.unwrap_or(Tick::at(status.changed_at_unix_ms).0);
        withheld_at = match open.0.is_empty() && status.status != State::Safe {
            true if fires(status) => {
                let counts = |tick: &u64| *tick == cut || timeline.guesses.excused(*tick).next().is_some();
                let mut ticks = (cut.saturating_sub(wait_ticks)..=cut).filter(counts);
                ticks.rfind(|it| causes.may_begin(Parted::Withheld, *it)).max(withheld_at)
            }
            true => withheld_at,
            false => None,
        };
        // An alert that is UNCERTAIN may recover, and have its page kept, with no new epoch.
        let since = last_cut.take().unwrap_or(cut).min(cut);
        let is_held = status.incident.as_ref().is_some_and(|it| it.phase == Phase::Held);
        kept_at = is_held
            .then(|| (since..=cut).rfind(|it| causes.may_begin(Parted::Kept, *it)).or(kept_at))
            .flatten();
        last_cut = (is_held && status.status == State::Uncertain).then_some(cut);
        // While the store is down no poll is answered, and a rollback can take a change back before anyone has paged it.
        let later = &case.sightings[case.sightings.partition_point(|it| it.at_ms <= seen.at_ms)..];
        let read_ms = later.iter().find(|it| it.is_current()).map_or(until_ms, |it| it.at_ms.max(until_ms));
        if !case.definition.made(status)
            || until_ms > polled_ms.min(period_ms.end)
            || case.has_rollback(
                if seen.reached_a_client() { seen.at_ms } else { status.changed_at_unix_ms },
                read_ms,
            )
        {
            continue;
        }
        // With no coordinator to page, a recovery may be followed by the next incident, or by an edit, before anyone has read it.
        let fired_again =
            |it: &&Sighting| it.status.epoch > status.epoch && it.at_ms <= read_ms && fires(&it.status);
        let is_resolved_then = pages.peek().is_some_and(|page| !page.is_firing && page.at_ms <= read_ms);
        let is_overtaken = !seen.is_current()
            && read_ms > until_ms
            && (is_resolved_then || alert.sightings.iter().any(fired_again));
        let when_ms = || alert.held_ms(seen, case.record);
        // Nobody could page until an edit had been asked for that left the rule without this alert.
        let is_gone = || {
            let mut outages = case.faults.iter().filter(|it| it.kind == FaultKind::TooFewCoordinators);
            case.definition.loses_its_alerts() && outages.any(|it| it.covers(seen.at_ms, period_ms.end))
        };
        // A page that follows does so under a new epoch, so one that had parted was late if this change stood for too long.
        let overdue_ms = |parted, began| {
            let until_ms = when_ms().end.min(polled_ms).min(period_ms.end);
            let until_ms = pages.clone().next().map_or(until_ms, |page| page.at_ms.min(until_ms));
            let due = causes.lapse(parted, began..Tick::at(until_ms.saturating_sub(SLACK_MS)).0)?;
            Some(Tick(due).end_ms().max(seen.at_ms)..until_ms).filter(|it| !it.is_empty())
        };
        if fires(status) && open.0.is_empty() && !was_paged && !is_gone() {
            let evidence = || alert.describe(seen, "nobody was paged");
            match withheld_at.map(|began| overdue_ms(Parted::Withheld, began)) {
                None => verdict.late(Promise::OnePage, when_ms(), evidence()),
                Some(Some(when_ms)) => report_overdue(case, when_ms, evidence(), verdict),
                Some(None) => {}
            }
        } else if status.status == State::Safe && !open.0.is_empty() && !is_overtaken {
            let evidence = || alert.describe(seen, "its page stayed open");
            match kept_at.map(|began| overdue_ms(Parted::Kept, began)) {
                None => verdict.wrong(Promise::OnePage, when_ms(), evidence()),
                Some(Some(when_ms)) => report_overdue(case, when_ms, evidence(), verdict),
                Some(None) => {}
            }
        }
    }
}

/// A page that comes or resolves a lease late is wrong.
fn report_overdue(case: &Case, when_ms: Range<u64>, evidence: String, verdict: &mut Verdict) {
    if when_ms.end - when_ms.start >= case.oracle.lease_ms && !case.record.has_bad_advice {
        verdict.wrong(Promise::OnePage, when_ms, evidence);
    } else if case.has_fault(when_ms.start, when_ms.end, |kind| *kind == FaultKind::Lossy) {
        verdict.late_in_loss(Promise::OnePage, when_ms, evidence);
    } else {
        verdict.late(Promise::OnePage, when_ms, evidence);
    }
}

/// Whether the last of some changes fires, or its incident is still held and fired so lately that this page is in time for that.
fn has_fired(case: &Case, changes: &[&Sighting], page: &Page) -> bool {
    let since_ms = page.at_ms - DEADLINE_MS;
    let is_recent = |seen: &Sighting| {
        since_ms <= seen.at_ms || case.has_fault(since_ms, page.at_ms, FaultKind::is_outside_model)
    };
    let live = |seen: &Sighting| {
        seen.status.incident.as_ref().filter(|it| it.state == IncidentState::Open).map(|it| it.id)
    };
    changes.last().is_some_and(|last| {
        fires(&last.status)
            || live(last).is_some()
                && changes
                    .iter()
                    .any(|seen| fires(&seen.status) && live(seen) == live(last) && is_recent(seen))
    })
}

/// Whether a page may be that of an incident whose end only a missing site can remember: the store has gone backward, and
/// every coordinator has been lost. That looks just like a long stop.
pub fn is_revived(case: &Case, alert: &Alert, pages: &[&Page], page: &Page) -> bool {
    let mut ends =
        pages.iter().filter(|it| !it.is_firing && it.labels == page.labels && it.at_ms < page.at_ms);
    ends.any(|end| {
        case.has_rollback(end.at_ms, page.at_ms) && case.loses_every_coordinator(end.at_ms, page.at_ms)
    }) && alert
        .sightings
        .iter()
        .any(|seen| seen.at_ms.abs_diff(page.at_ms) < DEADLINE_MS && !seen.status.missing_sites.is_empty())
}

fn may_resolve(case: &Case, timeline: &Timeline, alert: &Alert, changes: &[&Sighting]) -> bool {
    let Some(Sighting { status: last, .. }) = changes.last() else { return false };
    // A blind rule's recovery is UNCERTAIN, and names no cut.
    let is_blind_recovery = matches!(last.reason_code, Some(ReasonCode::LateRecords | ReasonCode::NoKeys))
        && !fires(last)
        && Past::new(case, timeline).may_have_recovered(alert, Tick::at(last.changed_at_unix_ms).0);
    // A removed rule resolves, and so does an alert that a new `by` cannot have. With no coordinator to page, that may wait
    // until the edit has been undone. See the plan `checker-new-by-resolves-after-it-is-undone`.
    let of_incident = changes.iter().map(|seen| &seen.status).rfind(|status| status.incident.is_some());
    last.status == State::Safe
        || case.definition.lost_its_alerts_since(of_incident.unwrap_or(last))
        || last.partial.is_some_and(|partial| !partial.across)
        || is_blind_recovery
        || case.has_retired_its_sites(last)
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

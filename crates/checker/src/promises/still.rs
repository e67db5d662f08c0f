//! While a rule's data stand still, no page of it opens or ends, whichever sites are absent and whoever leads.
//!
//! That follows from the rules, and is judged without them: whenever a site was last heard, it had the sums that it has now.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::definition::Definition;
use super::scope::Scope;
use super::sides::Side;
use super::unseen::{STORED_TICKS, added};
use super::{DEADLINE_MS, FaultKind, Page, Promise, Record, Verdict, group_names, ranges};

type Group = BTreeMap<String, String>;

/// Checks the pages of each rule whose data come to stand still, and whose alerts no edit takes to another side.
pub fn check(record: &Record, definitions: &[Definition], verdict: &mut Verdict) {
    let Some(pages) = record.pages.as_ref().filter(|_| keeps_its_input(record)) else { return };
    let mut by_name = BTreeMap::<&str, Vec<&Definition>>::new();
    definitions.iter().for_each(|it| by_name.entry(&it.oracle.rule.name).or_default().push(it));
    for (name, definitions) in by_name {
        let Some((when_ms, sides)) = still_spell(record, &definitions) else { continue };
        verdict.counts.still_alerts += sides.len() as u64;
        for (group, side) in sides {
            let own = Vec::from_iter(pages.iter().filter(|page| page.rule == name && page.group == group));
            check_alert(&own, side, &when_ms, verdict);
        }
    }
}

/// Whether the fleet kept its sites and its time, they kept all that was sent to them, and the store kept its incidents.
fn keeps_its_input(record: &Record) -> bool {
    let loses = |kind: &FaultKind| {
        kind.changes_input()
            || matches!(kind, FaultKind::NewLog(_) | FaultKind::NotInFleet(_) | FaultKind::StoreRolledBack)
    };
    record.refusals.is_empty()
        && record.wrong_time.is_none()
        && !record.faults.iter().any(|fault| loses(&fault.kind))
}

/// When a rule's pages must stay as they are, and the side of each of its alerts.
fn still_spell(record: &Record, definitions: &[&Definition]) -> Option<(Range<u64>, BTreeMap<Group, Side>)> {
    let name = &definitions[0].oracle.rule.name;
    let has_it = |config: usize| record.ledger.configs()[config].rules().iter().any(|it| it.name == *name);
    let mut last = Tick::at(record.from_ms).0;
    for Definition { oracle, .. } in definitions {
        match oracle.rule.is_keyed() {
            true => oracle.arrivals(None, |tick, _| last = last.max(tick)),
            false => last = last.max(oracle.history(None, 0)?.last_tick().unwrap_or(0)),
        }
    }
    let lease_ms = definitions.last()?.longest_lease_ms();
    let wait_ms = definitions.iter().map(|it| it.wait_ms()).max()?;
    // By then the last record's page is due, and the store has the sums that it went into.
    let settled_ms = Tick(last + STORED_TICKS).end_ms() + wait_ms + 2 * lease_ms + DEADLINE_MS;
    let disturbs = |fault: &super::FaultSpan| fault.kind.interrupts() && fault.from_ms < settled_ms;
    if record.until_ms <= settled_ms
        || !(0..record.configs.len()).all(has_it)
        || record.faults.iter().any(disturbs)
    {
        return None;
    }
    let mut all = definitions.iter().map(|it| sides(it, last..Tick::at(record.until_ms).0));
    let first = all.next()??;
    let when_ms =
        settled_ms..first_death_ms(record, lease_ms, *definitions.last()?.unseen_for_ticks_since(0).start());
    all.all(|other| other.as_ref() == Some(&first)).then_some((when_ms, first))
}

/// From when some site may count as dead. One that is back for less than a lease may not have been heard.
fn first_death_ms(record: &Record, lease_ms: u64, unseen_for_ticks: u64) -> u64 {
    let absences_ms = (0..record.sites).flat_map(|site| {
        let silences = record.faults.iter().filter(|it| it.kind.is_silence() && it.kind.site() == Some(site));
        ranges::merged(silences.map(|it| it.from_ms..it.until_ms.saturating_add(lease_ms)))
    });
    let deaths_ms =
        absences_ms.filter_map(|ms| Some(ms.start + unseen_for_ticks * TICK_MS).filter(|it| *it < ms.end));
    deaths_ms.fold(record.until_ms, u64::min)
}

/// The side of each alert under one definition. `None` if a site's sums, a limit or a site's groups change in these ticks,
/// or if some key may not be watched, or may be forgotten.
fn sides(definition: &Definition, ticks: Range<u64>) -> Option<BTreeMap<Group, Side>> {
    let (record, oracle, mut sides) = (definition.record, &definition.oracle, BTreeMap::new());
    let room = oracle.rule.key_limits.max_groups.min(record.room.unwrap_or(usize::MAX));
    let has_new_row = oracle.row_turns().iter().any(|(tick, _)| ticks.contains(tick));
    if has_new_row || oracle.rule.is_keyed() && oracle.own_keys().count() > room {
        return None;
    }
    for scope in Scope::of_groups(record, oracle.rule) {
        for key in oracle.own_keys() {
            let of_site = |site| {
                let own = oracle.history(Some(site), key)?;
                (scope.is_fixed() && own.stands_still(&ticks)).then(|| own.at(ticks.start))
            };
            let mut all = (0..record.sites).filter(|site| !scope.others.contains(site)).map(of_site);
            let first = all.next()??;
            let sums = all.try_fold(first, |sums, own| Some(added(&sums, &own?, 1.0)))?;
            if !Side::rests_on_memory(oracle.rule, &sums) {
                let group = group_names::join(oracle.rule, &scope.labels, &oracle.keys()[key]);
                sides.insert(Group::from_iter(group), Side::of_key(oracle, key, ticks.start, &sums));
            }
        }
    }
    Some(sides)
}

/// Checks one alert's pages, which are in order. One that only catches up with the truth is late, which others judge.
fn check_alert(pages: &[&Page], side: Side, when_ms: &Range<u64>, verdict: &mut Verdict) {
    let mut open = BTreeMap::new();
    for batch in pages.chunk_by(|a, b| (a.at_ms, a.epoch) == (b.at_ms, b.epoch)) {
        let before = BTreeSet::from_iter(open.values().copied());
        for page in batch {
            let id = page.labels.get("incident").map_or("", String::as_str);
            _ = if page.is_firing { open.insert(&page.labels, id) } else { open.remove(&page.labels) };
        }
        let (after, Page { at_ms, rule, group, .. }) =
            (BTreeSet::from_iter(open.values().copied()), batch[0]);
        let is_owed = before.is_empty() && side.across != Some(false);
        let opened = after.difference(&before).filter(|_| !is_owed);
        let ended = before.difference(&after).filter(|_| side.keeps_firing == Some(true));
        let changes = (opened.map(|id| (Promise::NoneOpensWhileStill, id, "opened")))
            .chain(ended.map(|id| (Promise::NoneEndsWhileStill, id, "ended")));
        for (promise, id, what) in changes.filter(|_| when_ms.contains(at_ms)) {
            let evidence = format!("{rule} {group:?}, incident {id}: it {what} while the data stood still");
            verdict.wrong(promise, *at_ms..*at_ms, evidence);
        }
    }
}

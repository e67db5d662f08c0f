//! The checker holds an alert to its wait and to the order of its cuts through faults and edits. Each test falsifies a sound record.

use safezone_coordinator::json::{Cut, Partial, ReasonCode, RuleStatus, State};

use super::wrong_or_late::{add_fault, delay_alert_of, find, flood, seen_ms, sound};
use super::*;
use crate::promises::Severity::Wrong;
use crate::promises::{FaultKind, Oversized, Promise};

fn serves_safe_too_long(record: &Record) -> bool {
    promises::check(record).broken.iter().any(|it| (it.promise, it.severity) == (Promise::AlertInTime, Wrong))
}

#[test]
fn a_silent_site_does_not_restart_the_deadline_of_a_wait() {
    let (record, fired_ms) = delay_alert_of(&flood("for = '5s'"), true);
    let sites_that_excuse = |silent_ms: u64| {
        let excuses = |site: &usize| {
            let mut record = record.clone();
            add_fault(
                &mut record,
                fired_ms - 1000..fired_ms - 1000 + silent_ms,
                FaultKind::Unreachable(*site),
            );
            !serves_safe_too_long(&record)
        };
        (0..3).filter(excuses).count()
    };
    assert_eq!(sites_that_excuse(300), 0);
    // Without the one site that was flooded, a partial finding is not across.
    assert_eq!(sites_that_excuse(1500), 1);
}

#[test]
fn an_edit_does_not_restart_the_deadline_of_a_wait() {
    let mut plan = flood("for = '5s'");
    plan.next_configs = vec![plan.rules.source().replace("for = '5s'", "for = '5500ms'")];
    plan.episodes.push(episode(58_000, 0, Fault::ApplyRules(0)));
    assert!(serves_safe_too_long(&delay_alert_of(&plan, true).0));
}

#[test]
fn a_recovery_on_a_cut_from_before_the_alert_is_wrong_though_it_is_true_there() {
    let mut record = sound(&flood(""));
    let (old, epoch) = (record.cuts[0].clone(), record.cuts[2].epoch);
    for seen in record.sightings.iter_mut().filter(|seen| seen.status.epoch == epoch) {
        (seen.status.cut_tick, seen.status.value) = (Some(old.tick), old.value);
    }
    record.cuts[2] = Cut { epoch, ..old };
    find(&promises::check(&record), Promise::CutsInOrder, Wrong);
}

/// Whether cuts are out of order if the alert's recovery is said to have been partial, and a whole finding follows it.
fn undone_after_a_partial_finding(options: &str, status: State, ticks_after_the_alert: i64) -> bool {
    let mut record = sound(&flood(options));
    let [fired, back] = [1, 2].map(|nth| record.cuts[nth].clone());
    for seen in record.sightings.iter_mut().filter(|seen| seen.status.epoch == back.epoch) {
        let partial = Partial { across: false, value: back.value, pending_since_tick: None };
        (seen.status.status, seen.status.partial) = (State::Uncertain, Some(partial));
    }
    let mut last = record.sightings[record.sightings.len() - 1].clone();
    let cut_tick = fired.tick.checked_add_signed(ticks_after_the_alert);
    last.status = RuleStatus { epoch: back.epoch + 1, status, partial: None, cut_tick, ..last.status };
    record.sightings.push(last);
    promises::check(&record).broken.iter().any(|broken| broken.promise == Promise::CutsInOrder)
}

#[test]
fn a_partial_finding_that_is_back_hides_no_cut_that_is_out_of_order() {
    assert!(undone_after_a_partial_finding("resolve_on_partial = false", State::Safe, -1));
    assert!(undone_after_a_partial_finding("resolve_on_partial = true", State::Firing, 1));
    assert!(!undone_after_a_partial_finding("resolve_on_partial = false", State::Firing, 1));
}

#[test]
fn only_a_recent_loss_of_every_coordinator_excuses_an_unknown_past() {
    let mut record = sound(&flood("for = '8s'"));
    let pending = record.sightings.iter().find(|seen| seen.status.pending_since_tick.is_some()).unwrap();
    let (from_ms, fired_ms) = (pending.at_ms - 500, seen_ms(&record, record.cuts.len() - 2));
    // The wait is said to have been a change to UNCERTAIN.
    let safe_epoch = pending.status.epoch;
    record.pages = None;
    record.cuts.iter_mut().filter(|cut| cut.epoch > safe_epoch).for_each(|cut| cut.epoch += 1);
    for seen in record.sightings.iter_mut().filter(|seen| seen.at_ms >= from_ms) {
        let status = &mut seen.status;
        if status.epoch == safe_epoch && seen.at_ms <= fired_ms {
            (status.status, status.reason_code) = (State::Uncertain, Some(ReasonCode::UnknownPast));
            (status.cut_tick, status.changed_at_unix_ms) = (None, from_ms);
        }
        status.epoch += 1;
    }
    let is_excused = |ago_ms: u64| {
        let mut record = record.clone();
        for coordinator in 0..record.coordinators {
            add_fault(
                &mut record,
                from_ms - ago_ms - 1000..from_ms - ago_ms,
                FaultKind::CoordinatorLost(coordinator),
            );
        }
        promises::check(&record).broken.iter().all(|broken| broken.promise != Promise::UncertainOnlyWithCause)
    };
    assert_eq!([500, 15_000].map(is_excused), [true, false]);
}

#[test]
fn an_honest_report_that_is_too_large_for_its_link_is_wrong() {
    let mut record = sound(&flood(""));
    record.oversized.push(Oversized { site: 1, at_ms: record.from_ms, bytes: 1 << 30 });
    find(&promises::check(&record), Promise::ReportsFit, Wrong);
}

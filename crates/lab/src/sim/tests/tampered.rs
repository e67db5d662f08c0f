//! The checker, on a sound record that has been falsified in one way at a time.

use safezone_coordinator::json::State;

use super::*;
use crate::promises::{Channel, Fault, FaultKind, Promise, Sighting};

fn assert_breaks(promise: Promise, falsify: impl FnOnce(&mut Record)) {
    let Outcome { mut record, verdict, .. } = run(&plan(1, 3, FLOOD).0);
    assert_eq!(verdict.broken, []);
    falsify(&mut record);
    let broken = promises::check(&record).broken;
    assert!(broken.iter().any(|broken| broken.promise == promise), "{broken:?}");
}

/// The sightings of the first SAFE, of FIRING or of the recovery: changes 0, 1 and 2.
fn of_change(record: &mut Record, nth: usize) -> impl Iterator<Item = &mut Sighting> {
    let epoch = record.cuts[nth].epoch;
    record.sightings.iter_mut().filter(move |seen| seen.status.epoch == epoch)
}

#[test]
fn a_late_alert_is_caught() {
    assert_breaks(Promise::AlertInTime, |record| of_change(record, 1).for_each(|seen| seen.at_ms += 3000));
}

#[test]
fn a_late_recovery_is_caught() {
    assert_breaks(Promise::RecoveryInTime, |record| of_change(record, 2).for_each(|seen| seen.at_ms += 3000));
}

#[test]
fn a_cut_that_lacks_an_acknowledged_batch_is_caught() {
    assert_breaks(Promise::InputKept, |record| *record.cuts[1].sites[0].last.as_mut().unwrap() -= 1);
}

#[test]
fn a_cut_that_lacks_a_site_is_caught() {
    assert_breaks(Promise::ConsistentCut, |record| drop(record.cuts[1].sites.pop()));
}

#[test]
fn a_value_that_is_off_in_the_eighth_digit_is_caught() {
    assert_breaks(Promise::ConsistentCut, |record| *record.cuts[1].value.as_mut().unwrap() *= 1.0 + 1e-8);
}

#[test]
fn an_alert_that_is_false_at_its_cut_is_caught() {
    assert_breaks(Promise::TrueAtCut, |record| {
        of_change(record, 0).for_each(|seen| seen.status.status = State::Firing)
    });
}

#[test]
fn uncertainty_without_a_cause_is_caught() {
    let doubt = |seen: &mut Sighting| seen.status.status = State::Uncertain;
    assert_breaks(Promise::UncertainOnlyWithCause, |record| of_change(record, 0).for_each(doubt));
}

#[test]
fn an_epoch_that_goes_backward_is_caught() {
    assert_breaks(Promise::EpochsRise, |record| {
        let first = record.sightings[0].clone();
        record.sightings.push(Sighting { at_ms: record.until_ms, ..first });
    });
}

#[test]
fn a_stream_that_skips_a_change_is_caught() {
    assert_breaks(Promise::EpochsRise, |record| {
        let firing = record.cuts[1].epoch;
        record
            .sightings
            .retain(|seen| seen.status.epoch != firing || matches!(seen.channel, Channel::Poll { .. }));
    });
}

#[test]
fn safe_with_a_site_gone_for_a_lease_is_caught() {
    assert_breaks(Promise::UncertainPastLease, |record| {
        let (from_ms, until_ms) = (record.from_ms, record.from_ms + 10_500);
        record.faults.push(Fault { from_ms, until_ms, kind: FaultKind::Unreachable(0) });
    });
}

//! The checker, on a sound record that has been falsified in one way at a time.

use safezone_coordinator::json::State;
use safezone_rules::RuleSet;

use super::*;
use crate::promises::{Channel, FaultKind, FaultSpan, Promise, Sighting};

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
fn a_wait_that_claims_to_have_begun_before_the_crossing_is_caught() {
    let (mut plan, _) = plan(1, 3, FLOOD);
    plan.rules = RuleSet::parse(&format!("{}\nfor = '6s'", plan.rules.source())).unwrap().into();
    let Outcome { mut record, verdict, .. } = run(&plan);
    assert_eq!(verdict.broken, []);
    let pending = record.sightings.iter_mut().filter_map(|seen| seen.status.pending_since_tick.as_mut());
    pending.for_each(|since| *since -= 30);
    let broken = promises::check(&record).broken;
    assert!(broken.iter().any(|broken| broken.evidence.contains("pending since")), "{broken:?}");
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
        record.faults.push(FaultSpan { from_ms, until_ms, kind: FaultKind::Unreachable(0) });
    });
}

/// The flood, with sites 0 and 1 in one region and site 2 in another. Site 2 is cut off from 35 s to 65 s.
fn assert_breaks_with_regions(
    options: &str,
    leave: bool,
    promise: Promise,
    falsify: impl FnOnce(&mut Record),
) {
    let mut plan = plan(1, 3, FLOOD).0;
    plan.labels = ["eu", "eu", "us"].map(|region| [("region".into(), region.into())].into()).into();
    plan.rules = RuleSet::parse(&format!("{}\n{options}", plan.rules.source())).unwrap().into();
    plan.episodes.push(episode(35_000, 30_000, Fault::Isolate(Target::Site(2), Way::Both)));
    plan.episodes.extend(leave.then(|| episode(33_000, 40_000, Fault::Maintenance(2))));
    let Outcome { mut record, verdict, .. } = run(&plan);
    assert_eq!(verdict.broken, []);
    falsify(&mut record);
    let broken = promises::check(&record).broken;
    assert!(broken.iter().any(|broken| broken.promise == promise), "{broken:?}");
}

fn make_uncertain(record: &mut Record, is_wanted: impl Fn(&Sighting) -> bool) {
    for seen in record.sightings.iter_mut().filter(|seen| is_wanted(seen)) {
        (seen.status.status, seen.status.missing_sites) = (State::Uncertain, vec!["site-2".into()]);
    }
}

#[test]
fn a_region_that_waits_for_a_site_of_another_is_caught() {
    let is_eu = |seen: &Sighting| seen.status.group.values().any(|region| region == "eu");
    let promise = Promise::UncertainOnlyWithCause;
    assert_breaks_with_regions("by = ['site.region']", false, promise, |record| {
        make_uncertain(record, is_eu)
    });
    assert_breaks_with_regions("sites = \"region == 'eu'\"", false, promise, |record| {
        make_uncertain(record, |_| true)
    });
}

#[test]
fn a_region_that_stays_safe_without_its_site_is_caught() {
    assert_breaks_with_regions("by = ['site.region']", false, Promise::UncertainPastLease, |record| {
        record
            .sightings
            .retain(|seen| seen.status.group.is_empty() || seen.status.status != State::Uncertain);
    });
}

#[test]
fn a_cut_over_other_sites_than_the_rule_selects_is_caught() {
    for (site, region) in [(1, "us"), (2, "eu")] {
        assert_breaks_with_regions("sites = \"region == 'eu'\"", false, Promise::ConsistentCut, |record| {
            record.labels[site].insert("region".into(), region.into());
        });
    }
}

#[test]
fn leaving_out_a_site_that_has_no_leave_or_whose_leave_has_expired_is_caught() {
    assert_breaks_with_regions("", true, Promise::ConsistentCut, |record| record.maintenance.clear());
    assert_breaks_with_regions("", true, Promise::UncertainPastLease, |record| {
        record.maintenance[0].until_ms -= 15_000
    });
}

#[test]
fn waiting_for_a_site_that_has_leave_is_caught() {
    assert_breaks_with_regions("", false, Promise::UncertainOnlyWithCause, |record| {
        let (asked_ms, stored_ms, until_ms) = (record.from_ms, record.from_ms, record.until_ms);
        record.maintenance.push(promises::Maintenance { site: 2, asked_ms, stored_ms, until_ms });
    });
}

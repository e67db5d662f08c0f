//! The checker holds an alert to its wait and to the order of its cuts through faults and edits. Each test falsifies a sound record.

use safezone_coordinator::json::Cut;

use super::wrong_or_late::{add_fault, delay_alert_of, find, flood, sound};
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

#[test]
fn an_honest_report_that_is_too_large_for_its_link_is_wrong() {
    let mut record = sound(&flood(""));
    record.oversized.push(Oversized { site: 1, at_ms: record.from_ms, bytes: 1 << 30 });
    find(&promises::check(&record), Promise::ReportsFit, Wrong);
}

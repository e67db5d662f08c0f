//! No excuse reaches further than the guarantees say. Each test falsifies a sound record beside a fault that comes close.

use safezone_coordinator::json::State;

use super::wrong_or_late::{add_fault, delay_alert_of, find, flood, keyed, sound};
use super::*;
use crate::promises::Severity::{Late, Wrong};
use crate::promises::{FaultKind, Promise, Sighting};

#[test]
fn an_alert_is_owed_however_many_bystanders_are_in_doubt() {
    let plan = plan(1, 8, FLOOD).0;
    let ((mut record, from_ms), culprit) = (delay_alert_of(&plan, false), draw::scout(&plan.traffic).1);
    for site in (0..8).filter(|site| *site != culprit).take(5) {
        add_fault(
            &mut record,
            from_ms - 9000..from_ms + 9000,
            FaultKind::Delayed { site: Some(site), by_ms: 100 },
        );
    }
    find(&promises::check(&record), Promise::PartialInTime, Late);
}

#[test]
fn two_losses_within_3_s_are_an_excuse_only_if_one_is_a_leaders() {
    let (record, from_ms) = delay_alert_of(&flood(""), false);
    let (leader, late_ms) = (record.leaders.last().unwrap().1, |it: &Record| {
        find(&promises::check(it), Promise::AlertInTime, Late).lasted_ms
    });
    let is_excused = |lost: usize| {
        let mut faulty = record.clone();
        for at_ms in [from_ms, from_ms + 1000] {
            add_fault(&mut faulty, at_ms..at_ms + 100, FaultKind::CoordinatorLost(lost));
        }
        late_ms(&faulty) < late_ms(&record)
    };
    assert_eq!([leader, (leader + 1) % 3].map(is_excused), [true, false]);
}

#[test]
fn a_false_page_is_wrong_although_the_whole_fleet_is_an_hour_ahead() {
    let nodes = (0..3).flat_map(|nth| [Target::Site(nth), Target::Standby(nth)]);
    let episodes =
        nodes.map(|node| episode(0, Episode::FOR_GOOD_MS, Fault::ClockStep(node, 3_600_000))).collect();
    let plan = Plan { episodes, boot_ms: 0, ..flood("") };
    assert!(sound(&plan).wrong_time.is_some());
    let page_sooner = |record: &mut Record| {
        let last = record.sightings.iter().filter_map(|seen| Some(seen.status.incident.as_ref()?.id)).max();
        let incidents = record.sightings.iter_mut().filter_map(|seen| seen.status.incident.as_mut());
        incidents.filter(|it| Some(it.id) == last).for_each(|it| it.started_at_unix_ms -= 15_000);
    };
    find(&judge(World::new(&plan, None), page_sooner).verdict, Promise::NoFalsePage, Wrong);
}

#[test]
fn a_rule_whose_keys_are_sampled_fires_only_while_one_of_the_others_does() {
    let mut record = sound(&keyed("1e9", ""));
    let is_own = |seen: &&mut Sighting| seen.status.rule == "keyed";
    record.sightings.iter_mut().filter(is_own).for_each(|seen| seen.status.status = State::Firing);
    find(&promises::check(&record), Promise::RecoveryInTime, Wrong);
    let mut other = record.sightings.iter_mut().find(is_own).unwrap().clone();
    other.status.group.insert("origin".into(), "unsampled".into());
    record.other_keys.push(other);
    assert_eq!(promises::check(&record).broken, []);
}

#[test]
fn a_needless_doubt_under_loss_counts_among_the_changes_that_fell_due() {
    let mut record = sound(&keyed("1e9", ""));
    add_fault(&mut record, 0..u64::MAX, FaultKind::Lossy);
    let in_time = promises::check(&record).counts.owed_under_loss;
    let mut doubt = record.sightings.iter().rfind(|seen| seen.status.rule == "keyed").unwrap().clone();
    (doubt.at_ms, doubt.status.epoch) = (doubt.at_ms - 2000, doubt.status.epoch + 100);
    (doubt.status.status, doubt.status.cut_tick) = (State::Uncertain, None);
    record.sightings.retain(|seen| seen.at_ms < doubt.at_ms);
    record.sightings.push(doubt);
    let verdict = promises::check(&record);
    assert_eq!((verdict.late_under_loss.len(), verdict.counts.owed_under_loss), (1, in_time + 1));
}

//! A storm has more keys than the leader judges in one step. Here that is two of them.

use safezone_protocol::{Bounds, Status};

use crate::floods::ERRORS;
use crate::mass_changes::{OTHER, config_with, served_through, set_errors};
use crate::stage::{SKEWED, Stage};

const CUSTOMERS: usize = 2_000;

/// Until the first key has fired. The others then take some 5 s.
fn in_a_storm() -> Stage {
    let mut stage = Stage::with_config(1, &config_with(&format!("{ERRORS}{OTHER}")));
    stage.set_bounds(Bounds { slice: 2, ..Bounds::default() });
    set_errors(&mut stage, CUSTOMERS, 0);
    stage.run(5_000);
    set_errors(&mut stage, CUSTOMERS, 100);
    assert!((0..5_000).any(|_| stage.run(10).contains("} FIRING")));
    stage
}

fn keys_fired(stage: &Stage) -> usize {
    stage.changes.iter().filter(|it| !it.group.is_empty() && matches!(it.status, Status::Firing(_))).count()
}

fn own_status(stage: &Stage) -> &Status {
    &stage.changes.iter().rfind(|it| it.rule == "by-customer" && it.group.is_empty()).unwrap().status
}

#[test]
fn another_rule_fires_while_a_storm_is_being_judged_whose_own_rule_fires_last() {
    let mut stage = in_a_storm();
    stage.second_windows[0] = SKEWED;
    stage.run(2_000);
    assert!(stage.changes.iter().any(|it| it.rule == "other" && matches!(it.status, Status::Firing(_))));
    assert!(keys_fired(&stage) < CUSTOMERS && matches!(own_status(&stage), Status::Safe(_)));
    assert!(served_through(&mut stage, "other").is_some());
    assert_eq!(served_through(&mut stage, "by-customer"), None, "SAFE is served after its deadline");
    stage.run(10_000);
    assert!(keys_fired(&stage) == CUSTOMERS && matches!(own_status(&stage), Status::Firing(_)));
}

#[test]
fn a_rule_is_not_served_as_certain_once_a_site_goes_missing_in_its_storm() {
    let mut stage = in_a_storm();
    stage.stop(2);
    // The other rule's cut finds that out.
    stage.second_windows[0] = SKEWED;
    let mut was_missing_in_storm = false;
    for _ in 0..4_000 {
        stage.run(10);
        let (leader, now) = stage.first();
        let is_missing = leader.view(now).is_some_and(|view| !view.missing.is_empty());
        let is_certain = !matches!(own_status(&stage), Status::Uncertain { .. });
        was_missing_in_storm |= is_missing && keys_fired(&stage) < CUSTOMERS;
        assert!(!(is_missing && is_certain && served_through(&mut stage, "by-customer").is_some()));
    }
    assert!(was_missing_in_storm && matches!(own_status(&stage), Status::Uncertain { .. }));
    assert_eq!(stage.stored_alerts(), CUSTOMERS + 1);
}

#[test]
fn a_rule_is_not_served_as_firing_past_a_lease_while_its_many_keys_turn_uncertain() {
    let mut stage = Stage::with_config(1, &config_with(&format!("{ERRORS}\nfor = '10s'")));
    stage.set_bounds(Bounds { slice: 20, ..Bounds::default() });
    set_errors(&mut stage, CUSTOMERS, 100);
    stage.run(40_000);
    assert!(served_through(&mut stage, "by-customer").is_some());
    stage.stop(2);
    for _ in 0..2_000 {
        stage.run(10);
        let (leader, now) = stage.first();
        let is_missing = leader.view(now).is_some_and(|view| !view.missing.is_empty());
        let is_certain = !matches!(own_status(&stage), Status::Uncertain { .. });
        assert!(!(is_missing && is_certain && served_through(&mut stage, "by-customer").is_some()));
    }
    assert!(matches!(own_status(&stage), Status::Uncertain { .. }));
}

#[test]
fn an_edit_in_a_storm_loses_no_change_and_repeats_none() {
    let mut stage = in_a_storm();
    stage.apply_rules(&config_with(ERRORS));
    stage.run(10_000);
    assert_eq!((keys_fired(&stage), stage.stored_alerts()), (CUSTOMERS, CUSTOMERS));
}

#[test]
fn a_new_leader_serves_another_rule_while_it_takes_over_a_storm_of_which_it_restates_no_key() {
    let mut stage = Stage::with_config(3, &config_with(&format!("{ERRORS}{OTHER}")));
    stage.set_bounds(Bounds { slice: 8, ..Bounds::default() });
    set_errors(&mut stage, CUSTOMERS, 100);
    stage.run(20_000);
    stage.copy_store();
    (stage.dead, stage.changes) = (Some(0), Vec::new());
    stage.run(1_500);
    assert_eq!(Vec::from_iter(stage.changes.iter().map(|it| it.rule.as_str())), ["other"]);
    stage.run(20_000);
    assert!(matches!(own_status(&stage), Status::Firing(_)));
    assert_eq!((keys_fired(&stage), stage.stored_alerts()), (0, CUSTOMERS));
}

#[test]
fn a_storms_round_that_lacks_most_sites_is_not_judged_to_its_end_once_they_are_back() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(Bounds { slice: 2, ..Bounds::default() });
    stage.run(5_000);
    stage.cut_off.extend([(1, 0), (2, 0)]);
    set_errors(&mut stage, CUSTOMERS, 100);
    assert!((0..3_000).any(|_| (stage.run(10), stage.first().0.work().looks > 0).1));
    stage.cut_off.clear();
    (1..3).for_each(|site| stage.redial(site));
    stage.run(60_000);
    let of_keys = stage.changes.iter().filter(|it| !it.group.is_empty());
    let partial = of_keys.filter(|it| matches!(it.status, Status::Uncertain { .. })).count();
    assert!(partial < CUSTOMERS / 2, "{partial} keys were judged without the sites that were back");
    assert!(keys_fired(&stage) == CUSTOMERS && matches!(own_status(&stage), Status::Firing(_)));
}

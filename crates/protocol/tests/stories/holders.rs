//! Which sites an incident is held for, and when a crossing is a new one.

use safezone_protocol::{Caveat, Phase, SiteId};

use crate::absences::{set_totals, staged, totals};
use crate::groups::{FAILING, HEALTHY};
use crate::incidents::{
    assert_held_by, bring_back, last_of_incident, lose_with_the_leader, refusal, set_failing, told,
};
use crate::pages::configs;
use crate::stage::Stage;

fn calm(config: &str) -> Stage {
    let mut stage = Stage::with_config(1, config);
    stage.keeps_marks = true;
    stage.run_to(10.0);
    stage
}

#[test]
fn a_holder_that_returns_well_just_as_another_site_fails_swallows_no_page() {
    for config in ["", "for = '2s'", "for = '12s'"].into_iter().flat_map(configs) {
        for (returning, delay_ms) in [1, 2].into_iter().flat_map(|it| [0, 700, 4_000].map(|ms| (it, ms))) {
            let mut stage = calm(&config);
            set_failing(&mut stage, 1, true);
            stage.run_to(45.0);
            stage.cut_off.insert((2, 0));
            lose_with_the_leader(&mut stage, 1);
            set_failing(&mut stage, 0, true);
            set_failing(&mut stage, 1, false);
            stage.run(delay_ms);
            bring_back(&mut stage, returning);
            stage.run(32_000);
            assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{returning} {delay_ms} {config}");
        }
    }
}

#[test]
fn a_crossing_that_needs_the_records_of_an_awaited_site_is_the_same_incident() {
    let rule = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 100";
    let mut stage = Stage::with_config(1, rule);
    stage.keeps_marks = true;
    for (seconds, failures) in [(10.0, 20), (30.0, 500)] {
        stage.changes.clear();
        stage.windows = [[1_000, 20], [1_000, failures], [1_000, 20]];
        stage.run_to(seconds);
    }
    stage.cut_off.insert((2, 0));
    lose_with_the_leader(&mut stage, 1);
    stage.windows[..2].copy_from_slice(&[[1_000, 70], [1_000, 40]]);
    bring_back(&mut stage, 1);
    stage.run(5_000);
    let last = last_of_incident(&stage);
    assert_eq!((last.incident.unwrap().phase, last.status.decision().unwrap().across), (Phase::Open, true));
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_site_with_most_of_the_failures_holds_an_incident_although_a_small_one_is_worse() {
    let [.., config] = configs("");
    let mut stage = calm(&config);
    for (site, sums) in [[100, 100], [100_000, 20_000], [0, 0]].into_iter().enumerate() {
        stage.set(site, "acme", sums);
    }
    stage.run_to(30.0);
    lose_with_the_leader(&mut stage, 1);
    stage.set(0, "acme", HEALTHY);
    stage.run(15_000);
    assert_held_by(&stage, 1, &config);
}

#[test]
fn a_failure_that_moves_while_floors_prove_its_key_is_held_by_its_new_site() {
    // A cut that restates the key may come at any time, and would show the move.
    for (takes_over, first_beats) in [(false, 36), (true, 36), (false, 60), (true, 60)] {
        let [.., config] = configs("");
        let mut stage = calm(&config);
        // Keys fire on floors only while many do.
        (0..300).for_each(|key| stage.set(2, &format!("other-{key}"), FAILING));
        for (site, sums, beats) in [(1, FAILING, first_beats), (0, FAILING, 2), (1, HEALTHY, 6)] {
            stage.set(site, "acme", sums);
            // Sums that keep changing are cheaper to state by floors.
            for _ in 0..beats {
                stage.customers.iter_mut().for_each(|it| it.get_mut("acme").unwrap()[0] += 1);
                stage.run(1_500);
            }
        }
        stage.cut_off.insert((0, 0));
        if takes_over {
            stage.restore(stage.back_up());
        }
        stage.run(30_000);
        stage.changes.retain(|change| change.group.0.iter().any(|(_, value)| value == "acme"));
        assert_held_by(&stage, 0, &config);
    }
}

#[test]
fn a_failure_elsewhere_pages_while_only_a_dark_sites_last_sums_wait_out_keep_firing_for() {
    let rule = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 100\nkeep_firing_for = '30s'";
    let mut stage = Stage::with_config(1, rule);
    for (seconds, failures) in [(60.0, 0), (70.0, 500)] {
        stage.changes.clear();
        stage.windows = [[1_000, 0], [1_000, failures], [1_000, 40]];
        stage.run_to(seconds);
    }
    stage.cut_off.insert((2, 0));
    for (seconds, failures) in [(90.0, 500), (110.0, 80), (125.0, 0)] {
        stage.windows[1] = [1_000, failures];
        stage.run_to(seconds);
    }
    assert_held_by(&stage, 2, rule);
    stage.windows[0] = [1_000, 500];
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing", "firing", "resolved"]);
}

#[test]
fn a_holder_that_starts_as_the_leader_is_lost_ends_no_incident_with_its_empty_window() {
    for (config, seconds) in configs("").iter().flat_map(|it| [60.3, 60.7, 61.3].map(|seconds| (it, seconds)))
    {
        let mut stage = calm(config);
        set_failing(&mut stage, 1, true);
        stage.run_to(20.0);
        stage.cut_off.insert((1, 0));
        stage.windows[1] = [0, 0];
        stage.set(1, "acme", [0, 0]);
        stage.run_to(seconds);
        stage.cut_off.clear();
        stage.note_downtime(1, 40_000);
        stage.restart_with(1, true);
        stage.restore(stage.back_up());
        stage.run(700);
        stage.end_downtime(1);
        set_failing(&mut stage, 1, true);
        stage.run(10_000);
        assert_eq!(told(&stage), ["firing"], "{seconds} {config}");
    }
}

/// Site 1 fails throughout. A backup that has its incident is put back after `meanwhile`, and is confirmed.
fn assert_confirming_ends_nothing(options: &str, meanwhile: impl Fn(&mut Stage, &str)) {
    for config in configs(options) {
        let mut stage = calm(&config);
        set_failing(&mut stage, 1, true);
        stage.run_to(30.0);
        let backup = stage.back_up();
        meanwhile(&mut stage, &config);
        stage.run_to(33.0);
        stage.restore(stage.back_up());
        stage.run_to(38.0);
        stage.restore(backup);
        stage.run_to(46.0);
        assert_eq!(told(&stage), ["firing"], "before: {config}");
        let (leader, now) = stage.first();
        leader.confirm_store(now).unwrap();
        stage.run_to(50.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn confirming_a_store_resolves_no_page_of_a_rule_that_has_yet_to_be_judged() {
    assert_confirming_ends_nothing("for = '8s'", |stage, config| {
        stage.apply_rules(&format!("{config}\nwindow = '50s'"))
    });
}

#[test]
fn confirming_a_store_resolves_no_page_of_a_site_that_turns_its_records_away() {
    assert_confirming_ends_nothing("keep_firing_for = '2s'\nwindow = '10s'", |stage, _| {
        stage.gaps[1] = refusal(Caveat::LateRecords);
        stage.run(3_000);
        set_failing(stage, 1, false);
    });
}

#[test]
fn a_return_is_no_new_page_although_the_others_are_across_without_a_site_that_has_a_hole() {
    for config in totals("above = 10") {
        let mut stage = staged(&config, [0; 3]);
        set_totals(&mut stage, [900, 100, -500]);
        stage.run_to(35.0);
        stage.note_downtime(2, 100);
        stage.run_to(40.0);
        stage.cut_off.insert((0, 0));
        stage.run_to(70.0);
        bring_back(&mut stage, 0);
        stage.run_to(80.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_site_that_dies_as_the_failure_ends_elsewhere_holds_no_page_for_the_part_that_it_once_had() {
    for config in totals("above = 200") {
        let mut stage = staged(&config, [0; 3]);
        for totals in [[150, 63, 0], [400, 64, 0]] {
            set_totals(&mut stage, totals);
            stage.run(5_000);
        }
        stage.cut_off.insert((1, 0));
        stage.run(500);
        set_totals(&mut stage, [0, 64, 0]);
        stage.run(25_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

/// The dead bystander's last word keeps the second failure from paging at first.
#[test]
fn a_held_page_swallows_no_failure_that_grows_slowly_beside_a_dead_bystander() {
    let plain = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 0.1";
    for recovery in ["", "recover_at = 0.08"] {
        let config = format!("{plain}\n{recovery}");
        let mut stage = staged(&config, [0; 3]);
        stage.cut_off.insert((2, 0));
        stage.run(15_000);
        set_totals(&mut stage, [900, 0, 0]);
        stage.run(5_000);
        stage.cut_off.insert((0, 0));
        stage.run(25_000);
        assert_held_by(&stage, 0, &config);
        for errors in [90, 150, 400] {
            stage.windows[1] = [1_000, errors];
            stage.run(4_000);
            let partial = last_of_incident(&stage).status.decision().map(|it| it.across);
            assert!(errors < 100 || partial == Some(true), "{errors} {config}");
        }
        assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
    }
}

/// Site 2 has a few errors of its own. The leader or the rule may change while both are away.
#[test]
fn a_healthy_site_that_leaves_with_the_failing_one_is_not_waited_for() {
    let events: [fn(&mut Stage, &str); 3] = [
        |_, _| {},
        |stage, _| stage.restore(stage.back_up()),
        |stage, config| stage.apply_rules(&config.replace("200", "201")),
    ];
    for (config, event) in totals("above = 200").iter().flat_map(|it| events.map(|event| (it, event))) {
        let mut stage = staged(config, [0, 0, 5]);
        set_totals(&mut stage, [900, 0, 5]);
        stage.run_to(45.0);
        stage.cut_off.extend([(0, 0), (2, 0)]);
        stage.run_to(75.0);
        event(&mut stage, config);
        stage.run_to(90.0);
        assert_held_by(&stage, 0, config);
        set_totals(&mut stage, [0, 0, 5]);
        bring_back(&mut stage, 0);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_crossing_that_needs_only_the_records_of_a_healthy_site_that_left_with_the_failing_one_is_a_new_page() {
    for config in totals("above = 100") {
        let mut stage = staged(&config, [20; 3]);
        set_totals(&mut stage, [20, 500, 20]);
        stage.run_to(45.0);
        stage.cut_off.extend([(1, 0), (2, 0)]);
        stage.run_to(75.0);
        set_totals(&mut stage, [90, 500, 20]);
        bring_back(&mut stage, 2);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
    }
}

#[test]
fn a_failing_site_that_has_returned_well_holds_no_page_by_leaving_again() {
    for (config, takes_over) in totals("above = 200").iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = staged(config, [0; 3]);
        set_totals(&mut stage, [900, 0, 900]);
        stage.run_to(45.0);
        stage.cut_off.extend([(0, 0), (2, 0)]);
        stage.run_to(75.0);
        set_totals(&mut stage, [0; 3]);
        bring_back(&mut stage, 2);
        stage.run_to(100.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(130.0);
        if takes_over {
            stage.restore(stage.back_up());
        }
        stage.run_to(145.0);
        assert_held_by(&stage, 0, config);
        bring_back(&mut stage, 0);
        stage.run(15_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{takes_over} {config}");
    }
}

#[test]
fn sites_that_fail_only_together_are_all_waited_for() {
    for config in totals("above = 200") {
        let mut stage = staged(&config, [0; 3]);
        set_totals(&mut stage, [120, 0, 110]);
        stage.run_to(45.0);
        stage.cut_off.extend([(0, 0), (2, 0)]);
        stage.run_to(75.0);
        assert_eq!(last_of_incident(&stage).holders, [0, 2].map(SiteId), "{config}");
    }
}

#[test]
fn a_healthy_site_that_left_during_a_held_page_hides_a_second_failure_for_no_more_than_unseen_for() {
    let config =
        "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nwindow = '10s'\nabove = 0.1";
    let mut stage = staged(config, [0; 3]);
    set_totals(&mut stage, [900, 0, 0]);
    stage.run_to(45.0);
    stage.cut_off.extend([(0, 0), (2, 0)]);
    stage.run_to(75.0);
    stage.windows[1] = [1_000, 150];
    stage.run_to(160.0);
    assert_eq!((told(&stage), stage.is_unconfirmed()), (vec!["firing"], true));
    stage.run_to(185.0);
    assert_eq!(told(&stage), ["firing", "firing", "resolved"]);
}

#[test]
fn a_page_that_waits_out_keep_firing_for_is_not_held_for_a_site_that_has_been_retired() {
    for config in totals("above = 200\nkeep_firing_for = '40s'") {
        let mut stage = staged(&config, [0; 3]);
        set_totals(&mut stage, [0, 0, 900]);
        stage.run_to(45.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(100.0);
        assert_held_by(&stage, 2, &config);
        stage.edit_fleet(|fleet| fleet.sites[2].retired = true);
        stage.run_to(120.0);
        assert_eq!(
            (told(&stage), &last_of_incident(&stage).holders[..]),
            (vec!["firing"], &[][..]),
            "{config}"
        );
    }
}

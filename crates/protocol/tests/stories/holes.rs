//! Pages beside sites that are at hand, and lack some of their input.

use safezone_protocol::store::Maintenance;
use safezone_protocol::{Caveat, Gap, Gaps, Part};

use crate::absences::{set_totals, staged, totals};
use crate::incidents::{assert_held_by, bring_back, told};
use crate::stage::{KEYED_CONFIG, Stage};

/// A share of errors over a tenth, with and without keys.
fn shares() -> [String; 2] {
    let plain = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'";
    [plain.to_owned(), format!("{KEYED_CONFIG}value = 'mean(status >= 500)'")]
        .map(|it| format!("{it}\nwindow = '10s'\nabove = 0.1"))
}

/// A page opens for these errors. At 40 s a server with half of site 0's traffic, and all of its errors, goes dark.
fn with_a_dark_server(config: &str, errors: [i128; 3]) -> Stage {
    let mut stage = staged(config, [0; 3]);
    set_totals(&mut stage, errors);
    stage.run_to(40.0);
    let from = Stage::tick_ending(40.0);
    for age in 0..=100 {
        let (through, part) = (from + age, Part::of(0.5));
        stage.gaps[0] = Gaps::from_iter([Gap { from, through, is_growing: true, part, ..Gap::WHOLE }]);
        let left = 100 - i128::from(age);
        stage.windows[0] = [500 + 5 * left, errors[0] * left / 100];
        stage.set(0, "acme", stage.windows[0]);
        stage.run(100);
    }
    stage
}

#[test]
fn a_page_is_held_for_a_failing_server_that_goes_dark_with_half_of_its_sites_traffic() {
    for config in shares() {
        let mut stage = with_a_dark_server(&config, [400, 0, 0]);
        stage.run_to(70.0);
        stage.restore(stage.back_up());
        stage.run_to(200.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        assert_held_by(&stage, 0, &config);
        stage.gaps = Default::default();
        stage.run(15_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_healthy_server_that_goes_dark_holds_no_page() {
    for config in shares() {
        let mut stage = with_a_dark_server(&config, [0, 400, 0]);
        stage.windows[1] = [1_000, 0];
        stage.set(1, "acme", [1_000, 0]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

/// A firing rule is edited at 40 s, and the logs have nothing for it.
fn edited_beyond_its_logs(config: &str) -> Stage {
    let mut stage = staged(config, [1; 3]);
    set_totals(&mut stage, [100; 3]);
    stage.run_to(40.0);
    stage.apply_rules(
        &config.replace("'sum(x)'", "'sum(2 * x)'").replace("'sum(status)'", "'sum(2 * status)'"),
    );
    stage.gaps.fill(Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(40.0)));
    set_totals(&mut stage, [0; 3]);
    stage
}

#[test]
fn a_page_goes_on_while_the_window_of_its_edited_rule_fills() {
    for (config, each_second) in totals("above = 270").iter().flat_map(|it| [(it, 5), (it, 0)]) {
        let config = config.replace("'10s'", "'20s'");
        let mut stage = edited_beyond_its_logs(&config);
        for second in 1..=20 {
            stage.run(950);
            assert_eq!(told(&stage), ["firing"], "{second} {config}");
            stage.run(50);
            set_totals(&mut stage, [each_second * second; 3]);
        }
        stage.run(1_000);
        stage.gaps = Default::default();
        stage.run(12_000);
        let pages = if each_second > 0 { &["firing"][..] } else { &["firing", "resolved"] };
        assert_eq!(told(&stage), pages, "{config}");
    }
}

#[test]
fn a_hole_ends_no_page_that_a_missing_sites_last_word_keeps_open() {
    for config in totals("above = 100") {
        let mut stage = staged(&config.replace("'10s'", "'1m'"), [0; 3]);
        set_totals(&mut stage, [200, -300, 210]);
        stage.run_to(40.0);
        stage.note_downtime(1, 100);
        stage.run_to(45.0);
        stage.cut_off.extend([(0, 0), (1, 0)]);
        stage.run_to(65.0);
        bring_back(&mut stage, 1);
        stage.run_to(80.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// Site 0 lends a smaller floor before its hole than after it.
#[test]
fn a_calm_key_does_not_page_for_the_floor_that_a_site_had_lent_before_its_hole() {
    let mut stage = staged(&shares()[1].replace("'10s'", "'10m'"), [0, 140, 140]);
    for site in [1, 0] {
        stage.cut_off.insert((site, 0));
        stage.run(12_000);
        if site == 1 {
            stage.note_downtime(0, 100);
            stage.run(3_000);
        }
        bring_back(&mut stage, site);
        stage.run(20_000);
    }
    assert_eq!(told(&stage), [""; 0]);
}

/// The leader has site 0's sums of the key from its first absence, and only a floor at its second.
#[test]
fn a_calm_key_does_not_page_as_a_site_leaves_again_with_a_hole() {
    let mut stage = staged(&shares()[1].replace("'10s'", "'10m'"), [0; 3]);
    set_totals(&mut stage, [0, 400, 400]);
    stage.run(3_000);
    stage.cut_off.insert((0, 0));
    stage.run(15_000);
    set_totals(&mut stage, [0, 110, 110]);
    stage.note_downtime(0, 15_000);
    bring_back(&mut stage, 0);
    stage.run(60_000);
    stage.cut_off.insert((0, 0));
    stage.run(20_000);
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

#[test]
fn a_failing_site_that_refills_its_window_beside_a_missing_bystander_has_one_page() {
    for config in totals("above = 270") {
        let mut stage = staged(&config.replace("'10s'", "'1m'"), [1; 3]);
        set_totals(&mut stage, [900, 1, 1]);
        stage.run_to(40.0);
        stage.stop(0);
        stage.run_to(100.0);
        set_totals(&mut stage, [0, 1, 1]);
        let (from, through) = (Stage::tick_ending(40.0), Stage::tick_ending(100.0));
        stage.gaps[0] = Gaps::from_iter([Gap { from, through, is_nameless: true, ..Gap::WHOLE }]);
        stage.restart_with(0, true);
        stage.run_to(102.0);
        stage.stop(1);
        for second in 3..=25 {
            set_totals(&mut stage, [15 * second, 1, 1]);
            stage.run(1_000);
        }
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_site_that_is_missed_just_as_its_maintenance_begins_pages_no_low_total() {
    let [config, _] = totals("below = 270");
    let cut_off = || {
        let mut stage = staged(&config, [100; 3]);
        stage.cut_off.insert((0, 0));
        stage
    };
    let (mut stage, mut ms) = (cut_off(), 0);
    while !stage.was_uncertain_since(30.0) {
        stage.run(10);
        ms += 10;
    }
    let mut stage = cut_off();
    stage.run(ms - 20);
    let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
    stage.run(30_000);
    assert_eq!(told(&stage), [""; 0]);
}

/// Site 0 has these `errors`, and is down from 60 s until 400 s. It then has `each_second` records and errors, in a window of
/// five minutes. Nobody is told anything in its first 9 s.
fn back_after_minutes(config: &str, errors: i128, each_second: [i128; 2]) -> Stage {
    let mut stage = staged(&config.replace("'10s'", "'5m'"), [0; 3]);
    set_totals(&mut stage, [errors, 0, 0]);
    stage.run_to(60.0);
    stage.stop(0);
    stage.cut_off.insert((0, 0));
    stage.run_to(400.0);
    let before = told(&stage);
    let (from, through) = (Stage::tick_ending(60.0), Stage::tick_ending(400.0));
    stage.gaps[0] = Gaps::from_iter([Gap { from, through, is_nameless: true, ..Gap::WHOLE }]);
    stage.cut_off.clear();
    for second in 0..30 {
        stage.windows[0] = each_second.map(|sum| sum * second);
        stage.set(0, "acme", stage.windows[0]);
        match second {
            0 => stage.restart(0),
            9 => assert_eq!(told(&stage), before, "{config}"),
            _ => {}
        }
        stage.run(1_000);
    }
    stage
}

#[test]
fn a_page_ends_a_lease_after_its_site_has_returned_well_although_its_hole_is_most_of_the_window() {
    for config in shares() {
        assert_eq!(told(&back_after_minutes(&config, 900, [3, 0])), ["firing", "resolved"], "{config}");
    }
}

/// The few records that it has had do not yet take the seen value across.
#[test]
fn a_page_goes_on_if_its_site_returns_failing_or_with_no_records() {
    for (config, each_second) in shares().iter().flat_map(|it| [(it, [3, 2]), (it, [0, 0])]) {
        assert_eq!(
            told(&back_after_minutes(config, 900, each_second)),
            ["firing"],
            "{each_second:?} {config}"
        );
    }
}

/// Only site 0 has records, and its last word is of a thousand good requests.
#[test]
fn a_site_that_was_well_and_returns_failing_pages_after_a_lease() {
    for (errors, pages) in [(1, &["firing"][..]), (0, &[])] {
        let [plain, _] = shares();
        let mut stage = staged(&plain.replace("'10s'", "'5m'"), [0; 3]);
        stage.windows[1..].fill([0, 0]);
        stage.run_to(60.0);
        stage.stop(0);
        stage.run_to(400.0);
        let (from, through) = (Stage::tick_ending(60.0), Stage::tick_ending(400.0));
        stage.gaps[0] = Gaps::from_iter([Gap { from, through, is_nameless: true, ..Gap::WHOLE }]);
        stage.windows[0] = [3, errors];
        stage.restart(0);
        for second in 2..15 {
            stage.run(1_000);
            stage.windows[0] = [3 * second, errors * second];
            assert!(second > 9 || told(&stage).is_empty());
        }
        assert_eq!(told(&stage), pages);
    }
}

#[test]
fn maintenance_does_not_give_up_a_site_that_has_restarted_and_awaits_its_first_batch() {
    for (limit, pages) in [("below = 270", &[][..]), ("above = 270", &["firing"])] {
        for config in totals(limit) {
            let mut stage = staged(&config, [if pages.is_empty() { 100 } else { 0 }, 100, 100]);
            set_totals(&mut stage, [100; 3]);
            stage.run_to(45.0);
            stage.note_downtime(0, 100);
            stage.run_to(50.0);
            let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
            stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
            stage.run_to(55.0);
            stage.cut_off.insert((0, 0));
            stage.run_to(160.0);
            assert_eq!(told(&stage), pages, "{config}");
            stage.run_to(200.0);
            assert_eq!(told(&stage).len(), pages.len() + 1, "{config}");
        }
    }
}

/// Site 0's last word is of the failure, and fills next to nothing.
#[test]
fn a_site_that_restarted_during_a_page_and_has_recovered_is_not_among_those_that_it_is_held_for() {
    for config in totals("above = 270") {
        let mut stage = staged(&config.replace("'10s'", "'10m'"), [0; 3]);
        set_totals(&mut stage, [900, 0, 900]);
        stage.run_to(45.0);
        let (from, through) = (Stage::tick_ending(44.0), Stage::tick_ending(45.0));
        stage.gaps[0] = Gaps::from_iter([Gap { from, through, is_nameless: true, ..Gap::WHOLE }]);
        stage.restart_with(0, true);
        stage.run_to(60.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(75.0);
        set_totals(&mut stage, [0, 0, 900]);
        stage.run_to(100.0);
        assert_held_by(&stage, 2, &config);
        set_totals(&mut stage, [900, 0, 900]);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
    }
}

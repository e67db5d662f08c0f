//! A crossing that only unseen sites keep from paging has a ticket, and pages after `unseen_for`.

use crate::absences::{set_totals, staged, totals};
use crate::groups::ERRORS;
use crate::incidents::{bring_back, told};
use crate::stage::{KEYED_CONFIG, Stage};

/// Site 0 keeps the total under its limit, and is cut off at 30 s. It is missed by 40 s.
fn explained_by_an_absence(config: &str) -> Stage {
    let mut stage = staged(config, [-500, 100, 0]);
    stage.cut_off.insert((0, 0));
    stage.run_to(38.0);
    assert!(!stage.is_unconfirmed(), "{config}");
    stage.run_to(55.0);
    assert!(stage.is_unconfirmed(), "{config}");
    assert_eq!(told(&stage), [""; 0], "{config}");
    stage
}

#[test]
fn the_ticket_closes_with_no_page_when_the_site_returns_well() {
    for config in totals("above = 10") {
        let mut stage = explained_by_an_absence(&config);
        bring_back(&mut stage, 0);
        stage.run(5_000);
        assert!(!stage.is_unconfirmed(), "{config}");
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

#[test]
fn the_ticket_gives_way_to_a_page_after_unseen_for_although_the_leader_restarts() {
    for config in totals("above = 10\nunseen_for = '40s'") {
        let mut stage = explained_by_an_absence(&config);
        stage.restart_coordinator(0);
        stage.run_to(69.0);
        assert!(stage.is_unconfirmed(), "{config}");
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(84.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        assert!(!stage.is_unconfirmed(), "{config}");
    }
}

#[test]
fn the_ticket_gives_way_to_a_page_at_once_if_the_others_cross_with_the_last_word() {
    for config in totals("above = 10") {
        let mut stage = explained_by_an_absence(&config);
        set_totals(&mut stage, [-500, 900, 0]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
        assert!(!stage.is_unconfirmed(), "{config}");
    }
}

#[test]
fn a_site_that_was_never_heard_explains_a_high_sum_and_no_high_count() {
    for (value, pages) in [("sum(x)", 0), ("sum(x > 0)", 1)] {
        let config = format!("fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = '{value}'\nabove = 10");
        let mut stage = Stage::with_config(1, &config);
        stage.cut_off.insert((0, 0));
        stage.windows = [[1_000, 100]; 3];
        stage.run_to(30.0);
        assert_eq!((told(&stage).len(), stage.is_unconfirmed()), (pages, pages == 0), "{value}");
    }
}

/// By 45 s, site 0 has been lost along with the leader and its store, so that it has no last word, and explains a crossing.
fn explained_with_no_word(config: &str, totals: [i128; 3]) -> Stage {
    let mut stage = staged(config, totals);
    stage.cut_off.insert((0, 0));
    stage.restore(Stage::with_config(1, config).back_up());
    stage.run_to(45.0);
    assert_eq!(told(&stage), [""; 0], "{config}");
    stage
}

#[test]
fn an_explanation_ends_once_the_other_sites_value_has_doubled_or_halved() {
    let mean = format!("{KEYED_CONFIG}{ERRORS}");
    let ([high, keyed_high], [low, keyed_low]) = (totals("above = 100"), totals("below = 400"));
    for (config, own, [at_first, worse, far_worse]) in [
        (mean, 0, [120, 230, 890]),
        (high, -500, [60, 110, 130]),
        (keyed_high, -500, [60, 110, 130]),
        (low, 500, [150, 80, 70]),
        (keyed_low, 500, [150, 80, 70]),
    ] {
        let mut stage = explained_with_no_word(&config, [own, at_first, at_first]);
        set_totals(&mut stage, [own, worse, worse]);
        stage.run_to(60.0);
        assert_eq!((told(&stage).len(), stage.is_unconfirmed()), (0, true), "{config}");
        set_totals(&mut stage, [own, far_worse, far_worse]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn an_explanation_outlasts_a_value_that_doubles_only_because_another_site_leaves_or_returns() {
    for config in totals("above = 100") {
        for totals in [[-900, -300, 450], [-900, 300, 150]] {
            let mut stage = explained_with_no_word(&config, totals);
            stage.cut_off.insert((1, 0));
            stage.run_to(70.0);
            bring_back(&mut stage, 1);
            stage.run_to(95.0);
            assert_eq!((told(&stage).len(), stage.is_unconfirmed()), (0, true), "{totals:?} {config}");
        }
    }
}

#[test]
fn a_customer_that_begins_to_fail_everywhere_as_one_site_returns_and_another_is_lost_pages_in_time() {
    for after_ms in [0, 500, 1_500, 2_500] {
        let mut stage = staged(&format!("{KEYED_CONFIG}{ERRORS}"), [0; 3]);
        stage.stop(1);
        stage.run_to(45.0);
        stage.restart(1);
        set_totals(&mut stage, [150, 0, 0]);
        stage.run(2_000 + after_ms);
        stage.stop(2);
        set_totals(&mut stage, [890; 3]);
        stage.run(4_500);
        assert_eq!(told(&stage), ["firing"], "{after_ms}");
    }
}

#[test]
fn an_edit_of_unseen_for_alone_shortens_or_prolongs_an_explanation() {
    for (old, new, seconds) in [("2m", "40s", 70.0), ("40s", "2m", 150.0)] {
        for config in totals(&format!("above = 100\nunseen_for = '{old}'")) {
            let mut stage = explained_with_no_word(&config, [-500, 60, 60]);
            stage.apply_rules(&config.replace(old, new));
            stage.run_to(seconds - 1.0);
            assert_eq!(told(&stage), [""; 0], "{config}");
            stage.run_to(seconds + 13.0);
            assert_eq!(told(&stage), ["firing"], "{config}");
        }
    }
}

#[test]
fn the_ticket_names_the_unseen_sites_of_its_own_region_alone() {
    let [config, _] = totals("above = 10\nby = ['site.region']");
    let mut stage = staged(&config, [-500, 100, 0]);
    stage.edit_fleet(|fleet| {
        for (site, region) in fleet.sites.iter_mut().zip(["eu", "eu", "us"]) {
            site.labels.insert("region".into(), region.into());
        }
    });
    stage.run(15_000);
    stage.cut_off.extend([(0, 0), (2, 0)]);
    stage.run(25_000);
    let (coordinator, now) = stage.coordinator(0);
    assert_eq!(coordinator.view(now).unwrap().rules[0].unseen, [safezone_protocol::SiteId(0)]);
}

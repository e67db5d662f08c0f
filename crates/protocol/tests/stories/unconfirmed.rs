//! A crossing that only unseen sites keep from paging has a ticket, and pages after `unseen_for`.

use crate::absences::{set_totals, staged, totals};
use crate::incidents::{bring_back, told};
use crate::stage::Stage;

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

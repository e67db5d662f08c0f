//! One rule has more changes than a commit holds. Here that is about 70 of them, and the store takes 2 ms for each.

use safezone_protocol::{Bounds, Status};

use crate::floods::ERRORS;
use crate::stage::{CALM, KEYED_CONFIG, SKEWED, Stage};

pub const OTHER: &str = "[[rule]]\nname = 'other'\nvalue = 'entropy(origin)'\nbelow = 0.8\n";

/// These rules, with the fields of a keyed one and of the other.
pub fn config_with(rules: &str) -> String {
    let origin = "fields = { origin = { type = 'category', values = ['east', 'west'] },";
    KEYED_CONFIG.replace("fields = {", origin) + rules
}

fn settled(customers: usize) -> Stage {
    let mut stage = Stage::with_config(1, &config_with(&format!("{ERRORS}{OTHER}")));
    stage.set_bounds(Bounds { commit_bytes: 10_000, ..Bounds::default() });
    set_errors(&mut stage, customers, 0);
    stage.run(5_000);
    stage.change_ms = 2;
    stage
}

pub fn set_errors(stage: &mut Stage, customers: usize, errors: i128) {
    for (site, nth) in (0..3).flat_map(|site| (0..customers).map(move |nth| (site, nth))) {
        stage.set(site, &format!("c{nth}"), [200, errors]);
    }
}

/// The last epoch of the read lease, if that covers the rule.
pub fn served_through(stage: &mut Stage, rule: &str) -> Option<u64> {
    let (leader, now) = stage.first();
    leader.view(now).filter(|view| view.rules.iter().any(|it| it.name == rule)).map(|view| view.epoch.0)
}

#[test]
fn a_mass_change_of_one_rule_holds_up_neither_the_status_nor_the_alert_of_another() {
    const CUSTOMERS: usize = 2_500;
    let mut stage = settled(CUSTOMERS);
    for (errors, window, fires) in [(100, SKEWED, true), (0, CALM, false)] {
        let before = stage.changes.len();
        set_errors(&mut stage, CUSTOMERS, errors);
        let mut found_ms = 0;
        while stage.changes.len() == before {
            stage.run(10);
            found_ms += 10;
        }
        stage.second_windows[0] = window;
        let (mut other_ms, mut mass_ms) = (None, None);
        for ms in (10..8_000).step_by(10) {
            stage.run(10);
            let through = served_through(&mut stage, "other");
            let through = through.unwrap_or_else(|| panic!("the other rule has no status after {ms} ms"));
            let stored = || stage.changes[before..].iter().filter(|change| change.epoch.0 <= through);
            let is_due = |status: &Status| matches!(status, Status::Firing(_)) == fires;
            other_ms = other_ms.or(stored().any(|it| it.rule == "other" && is_due(&it.status)).then_some(ms));
            let is_whole =
                stored().filter(|it| !it.group.is_empty() && is_due(&it.status)).count() == CUSTOMERS;
            mass_ms = mass_ms.or(is_whole.then_some(ms));
            // The old statuses may be served until the new ones are due.
            let is_served = served_through(&mut stage, "by-customer").is_some();
            assert!(found_ms + ms < 3_000 || is_served == is_whole, "served: {is_served}, after {ms} ms");
        }
        assert!(other_ms.unwrap() < 3_000 && mass_ms.unwrap() > 4_000, "{other_ms:?}, {mass_ms:?}");
    }
    assert!(stage.changes.windows(2).all(|two| two[1].epoch.0 == two[0].epoch.0 + 1));
}

#[test]
fn a_rule_whose_changes_take_two_commits_has_a_status_throughout() {
    let mut stage = settled(100);
    set_errors(&mut stage, 100, 100);
    for _ in 0..300 {
        stage.run(10);
        assert!(served_through(&mut stage, "by-customer").is_some());
    }
    assert_eq!(stage.stored_alerts(), 100);
}

#[test]
fn a_rule_has_a_status_throughout_if_its_changes_outlast_a_read_lease_and_are_in_time() {
    let mut stage = settled(400);
    set_errors(&mut stage, 400, 100);
    for _ in 0..300 {
        stage.run(10);
        assert!(served_through(&mut stage, "by-customer").is_some());
    }
    assert_eq!(stage.stored_alerts(), 400);
}

#[test]
fn a_new_incident_does_not_wait_for_a_mass_change_of_its_own_rule() {
    let mut stage = settled(4_000);
    set_errors(&mut stage, 4_000, 100);
    stage.run(2_000);
    stage.set(0, "acme", [2_000, 1_000]);
    assert!(stage.run(3_000).contains("{customer=\"acme\"} FIRING"));
    assert!(stage.stored_alerts() < 3_000, "the storm was over already");
    stage.run(8_000);
    assert_eq!(stage.stored_alerts(), 4_001);
}

#[test]
fn a_takeover_restates_only_the_keys_that_have_changed() {
    let mut stage = Stage::keyed(3, ERRORS);
    set_errors(&mut stage, 100, 100);
    stage.run(8_000);
    stage.copy_store();
    stage.dead = Some(0);
    set_errors(&mut stage, 1, 0);
    assert_eq!(crate::tell::changes(&stage.run(5_000)), ["FIRING", "{customer=\"c0\"} SAFE"]);
}

/// See journal/bugs/mass-change-is-slow-to-store.md.
#[test]
#[should_panic(expected = "2500 keys are late")]
fn a_rule_whose_changes_take_many_commits_fires_in_time() {
    for customers in [100, 2_500] {
        let mut stage = settled(customers);
        set_errors(&mut stage, customers, 100);
        stage.run(3_000);
        let is_in_time =
            served_through(&mut stage, "by-customer").is_some() && stage.stored_alerts() == customers;
        stage.run(6_000);
        assert_eq!(stage.stored_alerts(), customers, "it is worse than late");
        assert!(is_in_time, "{customers} keys are late");
    }
}

#[test]
fn keys_that_open_together_all_fire_in_time_although_each_step_deals_with_one_site() {
    const CUSTOMERS: usize = 300;
    let mut stage = Stage::with_config(1, &format!("{KEYED_CONFIG}{ERRORS}"));
    stage.set_bounds(Bounds { changes_per_step: 1, ..Bounds::default() });
    for (errors, changes) in [(0, 1), (100, 1 + CUSTOMERS), (0, 1 + CUSTOMERS)] {
        let before = stage.changes.len();
        set_errors(&mut stage, CUSTOMERS, errors);
        stage.run(3_000);
        assert_eq!(stage.changes.len() - before, changes);
        // Keys that fire and keep changing get floors, which their recovery then breaks.
        for (site, nth) in (0..3).flat_map(|site| (0..CUSTOMERS).map(move |nth| (site, nth))) {
            stage.set(site, &format!("c{nth}"), [2_000, 10 * errors]);
        }
        assert!(errors == 0 || stage.run(6_000).contains("c0 → site-0  300 keys"));
        assert_eq!(stage.changes.len() - before, changes);
    }
}

#[test]
fn another_rule_has_a_status_although_two_commits_of_a_storm_outlast_a_read_lease() {
    let mut stage = settled(1_000);
    stage.change_ms = 5;
    set_errors(&mut stage, 1_000, 100);
    while stage.stored_alerts() < 300 {
        stage.run(10);
    }
    stage.run(2_000);
    while stage.stored_alerts() < 800 {
        stage.run(10);
        assert!(served_through(&mut stage, "other").is_some());
    }
}

#[test]
fn a_leader_that_is_busy_for_over_a_second_time_after_time_keeps_its_cuts_and_rounds() {
    let mut stage = settled(50);
    set_errors(&mut stage, 50, 100);
    let mut said = String::new();
    for _ in 0..6 {
        stage.are_busy = true;
        stage.run(1_500);
        stage.are_busy = false;
        let (leader, now) = stage.first();
        leader.handle_long_work(now);
        said += &stage.run(60);
    }
    assert_eq!(stage.stored_alerts(), 50);
    assert!(!said.contains("UNCERTAIN"), "{said}");
}

#[test]
fn a_key_of_a_lasting_storm_recovers_and_fires_again_in_time_although_the_others_are_passed_over() {
    let mut stage = settled(600);
    set_errors(&mut stage, 600, 100);
    stage.run(15_000);
    for (errors, status) in [(0, "SAFE"), (100, "FIRING"), (0, "SAFE")] {
        set_errors(&mut stage, 1, errors);
        assert_eq!(crate::tell::changes(&stage.run(3_000)), [format!("{{customer=\"c0\"}} {status}")]);
        stage.run(6_000);
        assert!(served_through(&mut stage, "by-customer").is_some());
    }
}

//! A site that stops cleanly says so, and no rule waits for it.

use safezone_protocol::Epoch;

use crate::groups::{ERRORS, FAILING, settled};
use crate::mass_changes::{OTHER, config_with};
use crate::stage::{SKEWED, Stage};

/// Beats end 0.1 s after the start, and every 1.5 s from then on.
const BEAT: f64 = 24.1;

/// A key fires, and its sums keep changing, so that every site owes them at every beat.
fn with_a_pushed_key(coordinators: u8) -> Stage {
    let mut stage = settled(coordinators, ERRORS);
    stage.set(0, "acme", [2_000, 401]);
    stage.run_to(BEAT - 0.5);
    assert!(stage.has_paged());
    stage
}

/// Has these sites say goodbye, and ends their processes once they no longer wait for an answer.
fn stop(stage: &mut Stage, sites: &[usize]) -> String {
    for site in sites {
        let (process, now) = stage.site(*site);
        process.handle_stop(now);
    }
    let mut said = String::new();
    while sites.iter().any(|site| stage.site(*site).0.is_saying_goodbye()) {
        said += &stage.run(10);
    }
    for site in sites {
        stage.cut_off.extend((0..3).map(|id| (*site, id)));
        stage.stop(*site);
    }
    said
}

fn present(stage: &mut Stage) -> Vec<bool> {
    let (leader, now) = stage.first();
    leader.sites(now).unwrap().iter().map(|site| site.present).collect()
}

#[test]
fn a_round_does_not_wait_for_a_site_that_has_said_goodbye() {
    let mut stage = with_a_pushed_key(1);
    stop(&mut stage, &[2]);
    stage.run_to(BEAT + 0.2);
    assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"));
}

#[test]
fn a_goodbye_by_way_of_a_standby_counts() {
    let mut stage = settled(3, ERRORS);
    stage.cut_off.insert((2, 0));
    stage.set(0, "acme", [2_000, 401]);
    stage.run_to(BEAT - 0.5);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    stop(&mut stage, &[2]);
    stage.run_to(BEAT + 0.2);
    assert_eq!(present(&mut stage), [true, true, false]);
}

#[test]
fn a_member_of_a_pair_says_no_goodbye_since_its_partner_may_go_on() {
    let mut stage = with_a_pushed_key(1);
    stage.site(2).0.set_tenure(Epoch(7));
    assert_eq!(stop(&mut stage, &[2]), "");
    stage.run_to(BEAT + 1.0);
    assert_eq!(present(&mut stage), [true; 3]);
}

#[test]
fn a_site_stops_in_time_although_nobody_answers_its_goodbye() {
    let mut stage = with_a_pushed_key(1);
    stage.cut_off.insert((2, 0));
    let (site, now) = stage.site(2);
    site.handle_stop(now);
    stage.run(350);
    assert!(!stage.site(2).0.is_saying_goodbye());
}

#[test]
fn a_calm_fleet_is_not_uncertain_for_a_quick_restart() {
    let mut stage = settled(1, ERRORS);
    stage.run_to(BEAT - 0.5);
    stop(&mut stage, &[2]);
    stage.run(2_000);
    stage.cut_off.clear();
    stage.restart_with(2, true);
    stage.run(15_000);
    assert!(!stage.was_uncertain_since(10.0));
}

#[test]
fn a_round_waits_for_the_next_process_of_a_site_once_that_has_linked() {
    let mut stage = with_a_pushed_key(1);
    stop(&mut stage, &[2]);
    stage.run_to(BEAT - 0.1);
    stage.cut_off.clear();
    stage.restart_with(2, true);
    stage.run(5_000);
    assert!(!stage.was_uncertain_since(10.0));
}

/// The keyed rule needs one more answer of the site, which never comes. The plain one has all that it needs of it.
#[test]
fn a_crossing_that_a_site_reports_just_before_its_goodbye_pages() {
    let mut stage = Stage::with_config(1, &config_with(&format!("{ERRORS}{OTHER}")));
    stage.run_to(BEAT - 0.1);
    stage.second_windows[2] = SKEWED;
    stage.set(2, "acme", FAILING);
    stage.run_to(BEAT);
    let (site, now) = stage.site(2);
    site.handle_stop(now);
    let mut said = stage.run(60);
    stage.cut_off.insert((2, 0));
    stage.stop(2);
    // The plain rule's cut waits for this site.
    stage.held_up = Some(0);
    said += &stage.run(500);
    stage.held_up = None;
    said += &stage.run(400);
    let across = |it: &&safezone_protocol::Change| it.status.decision().is_some_and(|it| it.across);
    assert!(stage.changes.iter().filter(across).any(|it| it.rule == "other"), "{said}");
    assert_eq!(present(&mut stage), [true, true, false]);
}

/// Only the first of them owes its sums, since the key is pushed for a rule over that site alone.
#[test]
fn sites_that_have_said_goodbye_are_missing_together() {
    let mut stage =
        Stage::with_config(1, &config_with(&format!("{ERRORS}sites = \"name == 'site-1'\"\n{OTHER}")));
    stage.run(15_000);
    stage.set(1, "acme", [2_000, 201]);
    stage.run_to(BEAT - 0.5);
    stop(&mut stage, &[1, 2]);
    stage.run_to(BEAT + 0.2);
    assert_eq!(present(&mut stage), [true, false, false]);
}

//! The waits of a keyed rule, which must neither lose a crossing nor end too soon.
//!
//! Beats end at 0.1 s and every 1.5 s after that. A rule with a long `for` is judged at 3.1 s and every 9 s after that.

use crate::floods::junk;
use crate::groups::{ERRORS, FAILING, HEALTHY, settled};
use crate::hand_overs::assert_fires_before_it_is_safe;
use crate::stage::{KEYED_CONFIG, Stage};
use crate::tell::assert_first;

const ACME_FIRES: &str = "acme\"} FIRING";

/// The cut between two beats that was to end acme's wait finds it back. At the next beat its sums are what they were
/// at the last, and they never change again.
#[test]
fn a_key_that_dips_just_as_its_wait_ends_fires_although_its_sums_are_the_same_at_every_beat() {
    for wait in [1.0, 2.0] {
        let mut stage = settled(1, &format!("{ERRORS}for = '{wait}s'"));
        let again = 16.8 + wait;
        for (seconds, sums) in [(16.3, FAILING), (again - 0.4, HEALTHY), (again, FAILING)] {
            assert!(!stage.run_to(seconds).contains("FIRING"));
            stage.set(1, "acme", sums);
        }
        assert_first(&stage.run_to(30.0), ACME_FIRES, again + wait..=again + wait + 3.0);
    }
}

#[test]
fn a_wait_is_stored_only_as_it_starts_and_still_outlasts_edits_and_takeovers() {
    for wait in [9.0, 120.0] {
        let rule = format!("{ERRORS}for = '{wait}s'\n");
        let mut stage = settled(3, &rule);
        stage.run_to(21.0);
        stage.set(1, "acme", FAILING);
        stage.run_to(22.0);
        let first = stage.back_up().alerts;
        stage.run_to(21.0 + wait * 0.6);
        assert!(stage.is_pending("acme") && stage.back_up().alerts == first);
        stage.apply_rules(&format!("{KEYED_CONFIG}{rule}keep_firing_for = '5s'"));
        stage.run_to(21.0 + wait * 0.9);
        stage.dead = Some(0);
        assert_first(&stage.run_to(45.0 + wait), ACME_FIRES, 21.0 + wait..=24.0 + wait * 1.1);
    }
}

#[test]
fn a_new_leader_does_not_date_a_wait_back_to_when_a_site_that_it_lacks_was_there() {
    let mut stage = settled(3, &format!("{ERRORS}for = '30s'"));
    // Only the good requests at site-2 keep acme under its limit.
    stage.set(2, "acme", [100_000, 0]);
    stage.set(1, "acme", FAILING);
    stage.run_to(68.6);
    stage.cut_off.extend([(2, 0), (2, 1), (2, 2)]);
    stage.dead = Some(0);
    stage.run_to(72.0);
    stage.set(0, "acme", [100_000, 100_000]);
    stage.run_to(75.4);
    stage.cut_off.clear();
    stage.run_to(102.0);
    assert!(!stage.has_paged(), "it has been across for only 30 s");
    assert_first(&stage.run_to(122.0), ACME_FIRES, 102.0..=122.0);
}

#[test]
fn a_new_leader_does_not_count_the_ticks_before_a_key_existed() {
    for death in [82.0, 83.5, 84.0, 84.2] {
        let mut stage = Stage::keyed(3, "value = 'sum(status)'\nbelow = 100\nfor = '1m'");
        stage.customers.iter_mut().for_each(|customers| customers.values_mut().for_each(|it| it[1] = 500));
        stage.run_to(death);
        stage.set(0, "new", [1, 1]);
        stage.dead = Some(0);
        assert_first(&stage.run_to(death + 80.0), "new\"} FIRING", death + 60.0..=death + 80.0);
    }
}

/// A rule with a long `for`, whose site 2 has been paused for over a lease, and the status that acme should have.
fn with_a_site_away(coordinators: u8, until: f64) -> [(Stage, &'static str); 2] {
    [(HEALTHY, "SAFE"), (FAILING, "FIRING")].map(|(sums, status)| {
        let mut stage = settled(coordinators, &format!("{ERRORS}for = '20s'"));
        stage.set(1, "acme", sums);
        stage.run_to(60.0);
        stage.cut_off.insert((2, 0));
        stage.stalled = Some(2);
        stage.run_to(until);
        assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"));
        stage.cut_off.clear();
        stage.stalled = None;
        (stage, status)
    })
}

#[test]
fn a_long_for_is_decided_within_3_s_of_a_sites_return() {
    for second in 76..85 {
        for (mut stage, status) in with_a_site_away(1, second.into()) {
            stage.redial(2);
            stage.run(3_000);
            assert_eq!(stage.answer_for("acme"), Some(status), "back at {second} s");
        }
    }
}

#[test]
fn a_long_for_is_decided_within_3_s_of_a_sites_restart() {
    for second in 76..85 {
        for (mut stage, status) in with_a_site_away(1, second.into()) {
            stage.restart(2);
            stage.run(3_000);
            assert_eq!(stage.answer_for("acme"), Some(status), "restarted at {second} s");
        }
    }
}

/// Both begin with the last judged tick, at 75.1 s, of which the site that was away has no sums.
#[test]
fn neither_an_edit_of_the_fleet_nor_a_takeover_is_uncertain_after_a_sites_return() {
    for is_takeover in [false, true] {
        for (mut stage, status) in with_a_site_away(3, 76.0) {
            stage.redial(2);
            stage.run_to(79.5);
            if is_takeover {
                stage.dead = Some(0);
            } else {
                stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("rack".into(), "7".into()));
            }
            let transcript = stage.run_to(82.5);
            assert!(!stage.was_uncertain_since(79.5), "{transcript}");
            let last = stage.last_change.unwrap();
            assert!(
                !is_takeover || last.epoch.term() > stage.changes[0].epoch.term(),
                "{status} is restated"
            );
        }
    }
}

/// The leader judges nothing for over a lease while it fetches a site's update, so acme's wait lapses.
#[test]
fn a_key_whose_wait_lapses_while_the_leader_is_fetching_is_not_safe() {
    let mut stage = Stage::with_config(1, &format!("lease = '5s'\n{KEYED_CONFIG}{ERRORS}for = '4900ms'"));
    stage.run_to(15.3);
    stage.set(1, "acme", FAILING);
    stage.run_to(17.0);
    assert!(stage.is_pending("acme"));
    stage.bulk_delay_ms = 700;
    (0..25_000).for_each(|key| stage.set(1, &junk(key, 2), [2, 1]));
    stage.run_to(21.5);
    assert_fires_before_it_is_safe(&mut stage, "acme");
}

/// Replaces so many leaders while each waits for a site's first report, in about 0.8 s each.
fn replace_leaders(stage: &mut Stage, count: usize) {
    let (changes, leader) = (stage.changes.len(), |stage: &Stage| stage.back_up().leader.map(|it| it.0));
    stage.held_up = Some(2);
    for _ in 0..count {
        stage.dead = leader(stage);
        while leader(stage) == stage.dead {
            stage.run(10);
        }
        stage.dead = None;
        stage.run(300);
    }
    assert_eq!(stage.changes.len(), changes, "some leader has judged the rule");
    stage.held_up = None;
}

#[test]
fn a_key_is_not_safe_after_a_run_of_leaders_that_judged_nothing() {
    for wait in ["6s", "12s"] {
        let mut stage = settled(3, &format!("{ERRORS}for = '{wait}'"));
        stage.set(1, "acme", FAILING);
        replace_leaders(&mut stage, 50);
        // No site has the ticks that would tell the last leader.
        (0..3).for_each(|site| stage.restart(site));
        assert_fires_before_it_is_safe(&mut stage, "acme");
    }
}

/// What acme is said to be after a run of leaders, if it crossed before the last few of them.
fn answer_after_a_run_of_leaders(few: usize) -> Option<&'static str> {
    let mut stage = settled(3, &format!("{ERRORS}for = '9900ms'"));
    replace_leaders(&mut stage, 30);
    stage.set(1, "acme", FAILING);
    replace_leaders(&mut stage, few);
    stage.run(2_000);
    stage.answer_for("acme")
}

#[test]
fn a_key_that_crossed_at_the_end_of_a_run_of_leaders_is_pending() {
    assert_eq!(answer_after_a_run_of_leaders(1), Some("SAFE"));
}

#[test]
fn a_key_that_crossed_before_the_last_ticks_that_sites_keep_is_uncertain_after_a_run_of_leaders() {
    assert_eq!(answer_after_a_run_of_leaders(8), Some("UNCERTAIN"));
}

/// acme's wait ends on a cut between two beats, which is of acme alone. bolt has crossed since the beat before.
#[test]
fn a_keyed_rule_is_not_safe_on_a_cut_between_beats_on_which_another_key_is_across() {
    let mut stage = settled(1, &format!("{ERRORS}keep_firing_for = '2s'"));
    let mut story = String::new();
    for (seconds, key, sums) in [(16.3, "acme", FAILING), (19.3, "acme", HEALTHY), (21.25, "bolt", FAILING)] {
        story += &stage.run_to(seconds);
        stage.set(1, key, sums);
    }
    story += &stage.run_to(25.0);
    assert_eq!([stage.answer_for("acme"), stage.answer_for("bolt")], [Some("SAFE"), Some("FIRING")]);
    let own = stage.changes.iter().filter(|it| it.group.0.is_empty()).filter_map(|it| it.status.decision());
    let last_safe = own.filter(|it| !it.across).map(|it| it.cut.tick).max();
    assert!(last_safe < Some(Stage::tick_ending(21.3)), "bolt is across on the rule's SAFE cut: {story}");
}

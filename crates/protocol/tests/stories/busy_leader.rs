//! A leader whose steps are long blames no site for that, and keeps its read lease.

use safezone_protocol::Bounds;

use crate::floods::{ERRORS, junk};
use crate::late_rounds::{crawl_until, progress};
use crate::mass_changes::{OTHER, config_with};
use crate::stage::{START_MS, Stage};

fn seconds(stage: &mut Stage) -> f64 {
    (stage.first().1.wall_ms - START_MS) as f64 / 1e3
}

fn is_all_present(stage: &mut Stage) -> bool {
    let (leader, now) = stage.first();
    leader.sites(now).unwrap().iter().all(|site| site.present)
}

#[test]
fn a_site_whose_update_was_slow_to_come_is_not_missing_while_that_waits_to_be_read() {
    let copies = String::from_iter(
        (0..6).map(|nth| format!("\n[[rule]]\nname = 'copy-{nth}'\nby = ['customer']\nfor = '1m'\n{ERRORS}")),
    );
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'{copies}"));
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    stage.run_to(10.0);
    (0..3_000).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [1, 1]));
    stage.bulk_delay_ms = 600;
    stage.run_to(12.0);
    for _ in 0..60 {
        let end = seconds(&mut stage) + 0.5;
        crawl_until(&mut stage, 500, end + 0.001);
        assert!(is_all_present(&mut stage), "a site is missing at {end} s");
    }
    assert!(progress(&mut stage).statements >= 3_000);
}

#[test]
fn a_site_that_is_in_time_for_a_prompt_leader_is_not_missing_under_long_steps() {
    let copies = String::from_iter(
        (0..2).map(|nth| format!("\n[[rule]]\nname = 'copy-{nth}'\nby = ['customer']\n{ERRORS}")),
    );
    for step_ms in [20, 500, 900] {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}{copies}"));
        stage.run_to(10.0);
        (0..3_000).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [1, 1]));
        stage.bulk_delay_ms = 1_000;
        crawl_until(&mut stage, step_ms, 25.0);
        assert!(!stage.was_uncertain_since(10.0), "a site is missing under steps of {step_ms} ms");
        assert!(progress(&mut stage).statements >= 3_000);
    }
}

/// A slow rule is judged at 21.1 s. A plain rule has had every site speak a little earlier, so their leases are long.
fn held_up_at_a_slow_tick(ms: u64) -> Stage {
    let mut stage = Stage::with_config(1, &config_with(&format!("{ERRORS}for = '1m'\n{OTHER}")));
    stage.run_to(20.0);
    let (leader, now) = stage.first();
    assert_eq!(leader.request_cut(now, "other"), Ok(true));
    stage.run_to(21.0);
    stage.held_up = Some(2);
    stage.run(100 + ms);
    stage.held_up = None;
    stage.run(1_000);
    stage
}

#[test]
fn a_slow_rule_waits_for_a_site_for_as_long_as_a_wait_can_still_be_shown_in_time() {
    assert!(!held_up_at_a_slow_tick(2_500).was_uncertain_since(10.0), "the rule had time to spare");
    assert!(held_up_at_a_slow_tick(3_200).was_uncertain_since(10.0), "the round waits too long");
}

/// The heartbeats are sent at 21.1 s, and the leases end a second later.
#[test]
fn a_lease_whose_renewal_is_in_the_leaders_queue_ends_the_status_and_makes_no_site_missing() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'"));
    stage.run_to(21.1);
    stage.held_up = Some(2);
    for waited_ms in (0..2_000).step_by(10) {
        stage.first().0.set_queue_delay(waited_ms);
        stage.run(10);
    }
    assert_eq!(stage.answer_for("acme"), None, "SAFE is served past a lease");
    stage.held_up = None;
    stage.run(10);
    stage.first().0.set_queue_delay(0);
    stage.run(500);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
    assert!(!stage.was_uncertain_since(10.0));
}

#[test]
fn a_site_is_not_probed_for_an_order_that_has_only_just_left() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.run_to(10.0);
    stage.set(0, "acme", [1_000, 900]);
    assert!((0..200).any(|_| stage.run(10).contains("push acme")));
    // The step that has written that order goes on, and the answers come only after the next.
    stage.held_up = Some(0);
    let end = seconds(&mut stage) + 0.601;
    let said = crawl_until(&mut stage, 600, end);
    assert!(!said.contains("probe"), "{said}");
    assert!(stage.run(350).contains("site-0  probe"));
}

#[test]
fn a_new_leaders_long_steps_do_not_use_up_a_sites_time_to_answer_and_a_dead_site_is_still_missed() {
    for is_dead in [false, true] {
        let mut stage = Stage::keyed(1, ERRORS);
        stage.run_to(10.0);
        stage.restart_coordinator(0);
        (0..3).for_each(|site| stage.redial(site));
        stage.held_up = Some(2);
        while stage.first().0.leader().is_none()
            || stage.coordinator(0).0.sites(stage.coordinator(0).1).is_err()
        {
            stage.run(10);
        }
        let end = seconds(&mut stage) + 1.801;
        let mut said = crawl_until(&mut stage, 900, end);
        stage.held_up = stage.held_up.filter(|_| is_dead);
        said += &stage.run(1_400);
        assert_eq!(stage.was_uncertain_since(10.0), is_dead, "{said}");
    }
}

#[test]
fn a_slow_commit_brings_a_read_lease_although_the_next_follows_at_once() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.run_to(5.0);
    stage.change_ms = 900;
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(7.0);
    stage.set(0, "bolt", [1_000, 900]);
    while stage.answer_for("acme") != Some("FIRING") {
        stage.run(10);
    }
    assert!(seconds(&mut stage) < 8.5, "no answer until {} s", seconds(&mut stage));
}

#[test]
fn a_dead_site_is_missing_within_its_lease_however_long_the_steps_are() {
    for step_ms in [200, 500, 900] {
        let mut stage = Stage::keyed(1, ERRORS);
        stage.run_to(10.0);
        stage.cut_off.insert((2, 0));
        stage.set(0, "acme", [1_000, 900]);
        crawl_until(&mut stage, step_ms, 20.0);
        assert!(!is_all_present(&mut stage) && stage.was_uncertain_since(10.0), "with steps of {step_ms} ms");
    }
}

#[test]
fn a_rule_that_lapses_takes_no_other_rules_read_lease_and_outlasts_its_own_nowhere() {
    let slow = format!("\n[[rule]]\nname = 'slow'\nby = ['customer']\nfor = '1m'\n{ERRORS}");
    let mut stage = Stage::keyed(2, &format!("{ERRORS}{slow}"));
    // The last round of the rule with the 3 s deadline is of the tick that ends at 13.6 s.
    stage.run_to(14.5);
    stage.set(2, "acme", [1_000, 900]);
    stage.forgery = Some(|report| {
        for (_, section) in report.ledgers.iter_mut().filter(|(rule, _)| *rule == 0) {
            section.chunk.drop_bytes();
            section.chunk.backlog += 1 << 20;
        }
    });
    stage.run_to(16.3);
    // No step renews the lease while that rule's time runs out.
    stage.are_busy = true;
    while seconds(&mut stage) < 16.75 {
        stage.run(10);
        let expected = if seconds(&mut stage) < 16.6 { &["by-customer", "slow"][..] } else { &["slow"] };
        for id in 0..2 {
            let (coordinator, now) = stage.coordinator(id);
            let view = coordinator.view(now).expect("every rule has lost the lease");
            assert_eq!(
                Vec::from_iter(view.rules.iter().map(|it| &it.name)),
                expected,
                "a rule outlasts its time"
            );
        }
    }
    stage.run(200);
    assert!((0..2).map(|id| stage.coordinator(id)).all(|(it, now)| it.view(now).is_none()));
}

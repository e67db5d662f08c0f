//! A leader whose steps are long blames no site for that, and keeps its read lease.

use safezone_protocol::Bounds;

use crate::floods::{ERRORS, junk};
use crate::late_rounds::{crawl_until, progress};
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

//! Incidents beside a missing site, after a restore, a takeover or an edit has lost what was known of it.

use safezone_protocol::{LogId, Phase};

use crate::groups::{FAILING, HEALTHY};
use crate::incidents::told;
use crate::pages::configs;
use crate::stage::{CALM, SKEWED, Stage};

fn set_failing(stage: &mut Stage, is_failing: bool) {
    stage.windows[1] = if is_failing { SKEWED } else { CALM };
    stage.set(1, "acme", if is_failing { FAILING } else { HEALTHY });
}

/// Site 1 fails from 20 s to 40 s, and site 2 is cut off at some time. A backup from 40 s is restored after the incident.
fn restored_after_an_incident(config: &str, site_leaves_s: u32) -> Stage {
    let mut stage = Stage::with_config(1, config);
    stage.keeps_marks = true;
    for second in 1..=40 {
        stage.run_to(second.into());
        stage.cut_off.extend((second == site_leaves_s).then_some((2, 0)));
        set_failing(&mut stage, (20..40).contains(&second));
    }
    let backup = stage.back_up();
    stage.run_to(60.0);
    assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    stage.changes.clear();
    stage.restore(backup);
    stage.run_to(80.0);
    assert!(phases(&stage).contains(&Phase::Unknown), "{config}");
    stage
}

fn phases(stage: &Stage) -> Vec<Phase> {
    stage.changes.iter().filter_map(|change| Some(change.incident?.phase)).collect()
}

#[test]
fn a_restored_incident_does_not_wait_for_a_site_that_had_left_before_it_opened() {
    for (config, leaves_s) in configs("keep_firing_for = '5s'").iter().flat_map(|it| [(it, 5), (it, 19)]) {
        let stage = restored_after_an_incident(config, leaves_s);
        assert_eq!(phases(&stage).last(), Some(&Phase::Ended), "{config}");
    }
}

#[test]
fn a_restored_incident_waits_for_a_site_that_it_may_have_spread_to() {
    for config in configs("keep_firing_for = '5s'") {
        let mut stage = restored_after_an_incident(&config, 40);
        assert_eq!(phases(&stage).last(), Some(&Phase::Unknown), "{config}");
        stage.cut_off.clear();
        stage.redial(2);
        stage.run(15_000);
        assert_eq!(phases(&stage).last(), Some(&Phase::Ended), "{config}");
    }
}

/// A total that needs all three sites. Site 0 is cut off at 20 s, and its sums are forgotten at 50 s in each way.
fn totals_that_have_lost_a_stand_in() -> impl Iterator<Item = Stage> {
    let cases = ["", "by = ['customer']"].into_iter().flat_map(|by| [(by, false), (by, true)]);
    cases.map(|(by, is_edited)| {
        let config = |window| {
            format!(
                "fields = {{ customer.type = 'string', x.type = 'number' }}\n[[rule]]\nname = 'r'\n\
                 value = 'sum(x)'\nbelow = 250\nwindow = '{window}'\n{by}"
            )
        };
        let mut stage = Stage::with_config(1, &config("30s"));
        (stage.keeps_marks, stage.windows) = (true, [[100, 100]; 3]);
        stage.customers.iter_mut().for_each(|customers| customers.clear());
        (0..3).for_each(|site| stage.set(site, "acme", [100, 100]));
        stage.second_windows = stage.windows;
        stage.run_to(20.0);
        stage.changes.clear();
        stage.cut_off.insert((0, 0));
        stage.run_to(50.0);
        if is_edited {
            stage.apply_rules(&config("40s"))
        } else {
            stage.restore(stage.back_up())
        }
        stage.run_to(135.0);
        assert_eq!(told(&stage), [""; 0], "{by} {is_edited}");
        stage
    })
}

#[test]
fn a_restart_across_a_takeover_or_a_new_window_pages_nobody_for_a_total_that_fires_below() {
    for loses_its_disk in [false, true] {
        for mut stage in totals_that_have_lost_a_stand_in() {
            let set = |stage: &mut Stage, sum| (stage.windows[0] = [sum; 2], stage.set(0, "acme", [sum; 2]));
            if loses_its_disk {
                stage.logs[0] = LogId(8);
                set(&mut stage, 0);
            }
            stage.cut_off.clear();
            stage.restart(0);
            stage.run(5_000);
            set(&mut stage, 100);
            stage.run(60_000);
            assert_eq!(told(&stage), [""; 0], "{loses_its_disk}");
        }
    }
}

#[test]
fn takeovers_do_not_prolong_the_two_minutes_for_which_a_dead_site_puts_off_a_totals_page() {
    for mut stage in totals_that_have_lost_a_stand_in() {
        stage.restore(stage.back_up());
        stage.run_to(153.0);
        assert_eq!(told(&stage), ["firing"]);
    }
}

#[test]
fn the_first_of_a_totals_culprits_holds_its_incident_if_it_is_lost_with_the_leader_and_a_steady_site_does_not()
 {
    for (usual, pages) in [(0, &["firing"][..]), (200, &["firing", "resolved"])] {
        let config =
            "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 500\nwindow = '6s'";
        let mut stage = Stage::with_config(1, config);
        (stage.keeps_marks, stage.windows) = (true, [[1_000, usual], [1_000, 0], [1_000, 0]]);
        stage.run(40_000);
        stage.changes.clear();
        for site in 0..3 {
            stage.windows[site][1] = 200;
            stage.run(30_000);
        }
        stage.cut_off.insert((0, 0));
        stage.restore(stage.back_up());
        // The steady site is a bystander only once the others have recovered.
        stage.windows[2][1] -= usual;
        stage.run(30_000);
        assert_eq!(told(&stage), pages, "{usual}");
    }
}

//! Incidents beside a missing site, after a takeover or an edit has lost what was known of it.

use safezone_protocol::LogId;

use crate::incidents::told;
use crate::stage::Stage;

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
fn a_site_that_is_lost_with_the_leader_holds_an_incident_only_if_the_others_were_back_without_it() {
    for (others, pages) in [(200, &["firing"][..]), (300, &["firing", "resolved"])] {
        let config =
            "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 500\nwindow = '6s'";
        let mut stage = Stage::with_config(1, config);
        (stage.keeps_marks, stage.windows) = (true, [[1_000, 200], [1_000, 0], [1_000, 0]]);
        stage.run(40_000);
        stage.changes.clear();
        stage.windows[1..].fill([1_000, others]);
        stage.run(30_000);
        stage.cut_off.insert((0, 0));
        stage.restore(stage.back_up());
        stage.windows[2][1] = 0;
        stage.windows[1][1] = 200;
        stage.run(30_000);
        assert_eq!(told(&stage), pages, "{others}");
    }
}

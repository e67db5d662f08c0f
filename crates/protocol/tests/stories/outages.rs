//! A total that fires `below` pages for an outage, and not for a restart, whatever leaders and edits come between.
//! Each story is told of a plain rule and of a keyed one.

use crate::absences::{set_totals, staged};
use crate::incidents::told;
use crate::stage::{KEYED_CONFIG, Stage};

const PLAIN: &str =
    "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nwindow = '10s'\nbelow = 250";

type Upheaval = fn(&mut Stage, &str);

const TAKEOVER: Upheaval = |stage, _| stage.restore(stage.back_up());
const EDIT: Upheaval = |stage, config| stage.apply_rules(&config.replace("250", "251"));
const BOTH: Upheaval = |stage, config| {
    TAKEOVER(stage, config);
    stage.run(2_000);
    EDIT(stage, config);
    stage.run(500);
    TAKEOVER(stage, config);
};

fn set_sales(stage: &mut Stage, sales: i128) {
    stage.windows = [[100, sales]; 3];
    (0..3).for_each(|site| stage.set(site, "acme", [100, sales]));
}

/// Site 2, which the total needs, is cut off at 30 s. It is missing by the time of the upheaval, or only silent.
fn beside_a_lost_site(story: impl Fn(&mut Stage, &dyn Fn(&mut Stage), &str)) {
    for config in
        [PLAIN.to_owned(), format!("{KEYED_CONFIG}value = 'sum(status < 500)'\nwindow = '10s'\nbelow = 250")]
    {
        for (nth, upheaval) in [TAKEOVER, EDIT, BOTH].into_iter().enumerate() {
            for silent_ms in [100, 15_000] {
                let mut stage = Stage::with_config(1, &config);
                stage.keeps_marks = true;
                stage.customers.iter_mut().for_each(|customers| customers.clear());
                set_sales(&mut stage, 100);
                stage.run_to(30.0);
                // The stage begins with a past in which nothing was sold.
                stage.changes.clear();
                stage.cut_off.insert((2, 0));
                stage.run(silent_ms);
                let name = format!("upheaval {nth} after {silent_ms} ms of {config}");
                story(&mut stage, &|stage| upheaval(stage, &config), &name);
            }
        }
    }
}

#[test]
fn an_outage_that_begins_at_a_takeover_or_an_edit_pages_although_a_site_is_lost() {
    beside_a_lost_site(|stage, upheaval, name| {
        set_sales(stage, 70);
        upheaval(stage);
        stage.run(3_000);
        assert_eq!(told(stage), ["firing"], "{name}");
    });
}

#[test]
fn a_lost_site_pages_after_two_minutes_however_many_takeovers_and_edits_those_have() {
    beside_a_lost_site(|stage, upheaval, name| {
        for seconds in [70.0, 100.0, 130.0, 149.0] {
            upheaval(stage);
            stage.run_to(seconds);
        }
        assert_eq!(told(stage), [""; 0], "{name}");
        stage.run_to(165.0);
        assert_eq!(told(stage), ["firing"], "{name}");
    });
}

#[test]
fn a_site_that_is_lost_again_just_after_its_window_has_filled_pages_nobody() {
    // The others make up for it at first, or the total dips.
    for others in [150, 100] {
        beside_a_lost_site(|stage, upheaval, name| {
            stage.run_to(50.0);
            set_sales(stage, others);
            stage.windows[2] = [0, 0];
            stage.set(2, "acme", [0, 0]);
            stage.run(3_000);
            stage.cut_off.clear();
            stage.note_downtime(2, 23_000);
            stage.redial(2);
            stage.run(2_000);
            stage.end_downtime(2);
            set_sales(stage, 100);
            stage.run(2_000);
            let before = told(stage);
            stage.cut_off.insert((2, 0));
            upheaval(stage);
            stage.run(30_000);
            assert_eq!(told(stage), before, "{others} and {name}");
        });
    }
}

#[test]
fn a_site_that_left_before_a_rule_was_applied_explains_its_crossing_only_if_that_is_there_at_the_first_cut() {
    for (at_first, pages) in [(200, &["firing"][..]), (120, &[])] {
        let mut stage = Stage::with_config(
            1,
            &PLAIN.replace("'r'", "'old'").replace("below = 250", "above = 1e9").replace("(x)", "(2 * x)"),
        );
        set_sales(&mut stage, at_first);
        stage.run_to(30.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(45.0);
        stage.apply_rules(PLAIN);
        stage.run_to(50.0);
        set_sales(&mut stage, 120);
        stage.run_to(53.0);
        assert_eq!(told(&stage), pages);
        stage.run_to(165.0);
        assert_eq!(told(&stage), ["firing"]);
    }
}

#[test]
fn a_small_sites_last_sums_outlast_a_takeover_however_many_keys_fire_elsewhere() {
    let mut stage = Stage::keyed(1, "value = 'sum(status < 500)'\nwindow = '10s'\nbelow = 250");
    stage.keeps_marks = true;
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    set_sales(&mut stage, 200);
    (0..11_000).for_each(|key| stage.set(0, &format!("idle-{key}"), [1, 1]));
    stage.run_to(30.0);
    stage.cut_off.insert((2, 0));
    stage.run_to(45.0);
    stage.restore(stage.back_up());
    stage.run_to(55.0);
    stage.changes.clear();
    set_sales(&mut stage, 1);
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"]);
}

/// Site 2's sums never change, so it last sent them while the others had none, or twice and a half as many.
#[test]
fn the_others_total_has_halved_if_it_is_half_of_what_it_was_as_a_site_left() {
    for (at_first, at_last, pages) in [(0, 0, &["firing"][..]), (250, 100, &[])] {
        let mut stage =
            Stage::with_config(1, &PLAIN.replace("250", if at_first == 0 { "50" } else { "250" }));
        stage.windows = [[100, at_first], [100, at_first], [100, 100]];
        stage.run_to(30.0);
        set_sales(&mut stage, 100);
        stage.run_to(90.0);
        stage.changes.clear();
        stage.cut_off.insert((2, 0));
        stage.run_to(110.0);
        set_sales(&mut stage, at_last);
        stage.run(5_000);
        assert_eq!(told(&stage), pages, "{at_first}");
    }
}

/// In the second case, only site 2's absence takes the total under the limit.
#[test]
fn a_new_rule_goes_by_the_last_word_that_a_dead_site_gave_another_rule_with_the_same_sums() {
    for (sales, pages) in [(60, &["firing"][..]), (100, &[])] {
        let mut stage =
            Stage::with_config(1, &PLAIN.replace("'r'", "'old'").replace("below = 250", "above = 1e9"));
        set_sales(&mut stage, 100);
        stage.run_to(30.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(45.0);
        set_sales(&mut stage, sales);
        stage.apply_rules(PLAIN);
        stage.run_to(50.0);
        assert_eq!(told(&stage), pages);
    }
}

/// The total is 50 over its limit. Site 0 has a large negative part, and returns after site 2 has left, with a hole or with none.
#[test]
fn a_negative_part_that_returns_is_no_fall_of_the_total_that_a_later_site_left() {
    for has_hole in [false, true] {
        let config = PLAIN.replace("'10s'", "'10m'");
        let mut stage = staged(&config, [-1_500, 1_500, 300]);
        stage.stop(0);
        stage.run_to(50.0);
        stage.apply_rules(&config.replace("250", "251"));
        stage.run_to(60.0);
        stage.stop(2);
        stage.run_to(75.0);
        has_hole.then(|| stage.note_downtime(0, 45_000));
        let own = if has_hole { -1_300 } else { -1_500 };
        set_totals(&mut stage, [own, 1_490, 300]);
        stage.restart(0);
        stage.run_to(95.0);
        assert_eq!(told(&stage), [""; 0], "{has_hole}");
        set_totals(&mut stage, [own, 1_200, 300]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{has_hole}");
    }
}

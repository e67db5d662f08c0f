//! A site that has been back for a lease, and has lost nothing, speaks for itself.

use std::collections::BTreeMap;

use safezone_protocol::{Caveat, Gap, Gaps, Review};

use crate::absences::staged;
use crate::floods::junk;
use crate::incidents::{assert_held_by, told};
use crate::stage::{KEYED_CONFIG, Stage};

/// A rule over five minutes with this value of `x`, with and without keys.
fn rules(value: &str, rest: &str) -> [String; 2] {
    let plain = format!("fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = '{value}'");
    [plain, format!("{KEYED_CONFIG}value = '{}'", value.replace('x', "status"))]
        .map(|it| format!("{it}\nwindow = '5m'\n{rest}"))
}

fn set(stage: &mut Stage, site: usize, sums: [i128; 2]) {
    stage.windows[site] = sums;
    stage.set(site, "acme", sums);
}

/// A site is down from now until it restarts with these sums, so many `seconds` into the story.
fn be_down(stage: &mut Stage, site: usize, seconds: [f64; 2], sums: [i128; 2]) {
    stage.run_to(seconds[0]);
    stage.stop(site);
    stage.cut_off.insert((site, 0));
    stage.run_to(seconds[1]);
    let [from, through] = seconds.map(Stage::tick_ending);
    stage.gaps[site] = Gaps::from_iter([Gap { from, through, is_nameless: true, ..Gap::WHOLE }]);
    stage.cut_off.clear();
    set(stage, site, sums);
    stage.restart(site);
}

/// Site 0 has had these sums, and the others each those. It is down for more than a window, and has just returned.
fn after_an_outage(config: &str, [own, others]: [[i128; 2]; 2]) -> Stage {
    let mut stage = staged(config, [0; 3]);
    [own, others, others].into_iter().enumerate().for_each(|(site, sums)| set(&mut stage, site, sums));
    be_down(&mut stage, 0, [60.0, 400.0], [0, 0]);
    stage
}

/// Site 0 gets so many more records and errors, once in so many seconds, until it has been back for `seconds`.
fn refill(stage: &mut Stage, (more, every): ([i128; 2], usize), seconds: usize) {
    for second in 1..=seconds {
        stage.run(1_000);
        if second % every == 0 {
            set(stage, 0, [0, 1].map(|nth| stage.windows[0][nth] + more[nth]));
        }
    }
}

#[test]
fn the_same_formula_pages_alike_for_a_site_that_returns_failing() {
    let values = ["mean(x)", "sum(x) / count()", "rate(x) / rate()"];
    for config in values.into_iter().flat_map(|value| rules(value, "above = 0.05")) {
        for (errors, pages) in [(7, &["firing"][..]), (4, &[])] {
            let mut stage = after_an_outage(&config, [[30_000, 0], [10, 0]]);
            refill(&mut stage, ([100, errors], 1), 9);
            // The leader has no last word of a calm key.
            assert!(config.contains("customer") || told(&stage).is_empty(), "{config}");
            refill(&mut stage, ([100, errors], 1), 4);
            assert_eq!(told(&stage), pages, "{config}");
        }
    }
}

/// The others are across by themselves until its window has refilled.
#[test]
fn a_site_that_returns_well_is_stretched_over_its_hole_and_pages_nobody() {
    for config in ["mean(x)", "sum(x) / count()"].into_iter().flat_map(|it| rules(it, "above = 0.05")) {
        let mut stage = staged(&config, [0; 3]);
        [[30_000, 0], [5_000, 600], [5_000, 600]]
            .into_iter()
            .zip(0..)
            .for_each(|(it, site)| set(&mut stage, site, it));
        be_down(&mut stage, 0, [60.0, 85.0], [27_500, 0]);
        stage.run(12_000);
        [1, 2].into_iter().for_each(|site| set(&mut stage, site, [5_000, 970]));
        stage.run(150_000);
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

#[test]
fn a_page_ends_a_lease_after_its_site_returns_well_whatever_min_records_says() {
    for config in rules("mean(x)", "above = 0.05\nmin_records = 1000") {
        let mut stage = after_an_outage(&config, [[1_200, 1_200], [1_200, 0]]);
        refill(&mut stage, ([4, 0], 1), 22);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_page_for_a_count_of_errors_ends_once_its_site_has_had_none_where_many_were_due() {
    for config in rules("sum(x)", "above = 100") {
        let mut stage = after_an_outage(&config, [[1_200, 1_200], [0, 0]]);
        stage.run(22_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

/// It has one record in 30 s, and the first few may be good ones.
#[test]
fn a_failing_customer_with_few_records_has_one_page_through_a_long_outage() {
    let means = ["mean(x)", "sum(x) / count()"].map(|value| rules(value, "above = 0.3\nmin_records = 5"));
    for config in means.into_iter().chain([rules("sum(x)", "above = 3")]).flatten() {
        let mut stage = after_an_outage(&config, [[10, 8], [0, 0]]);
        refill(&mut stage, ([1, i128::from(!config.contains("min_records"))], 30), 40);
        if config.contains("customer") {
            assert_held_by(&stage, 0, &config);
        }
        refill(&mut stage, ([1, 1], 30), 280);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// Site 2 has too many customers to speak of them all, and cove is none of them.
#[test]
fn a_restart_of_a_site_that_never_served_a_customer_does_not_withhold_its_page() {
    let mut stage = staged(&rules("sum(x)", "below = 1")[1], [5; 3]);
    (0..2_500).for_each(|nth| stage.set(2, &junk(nth, 0), [5, 5]));
    stage.run_to(45.0);
    stage.set(0, "cove", [5, 5]);
    be_down(&mut stage, 2, [60.0, 61.0], [1_000, 5]);
    stage.run_to(75.0);
    stage.set(0, "cove", [0, 0]);
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_past_restart_does_not_hold_back_the_page_of_a_new_rule() {
    for config in rules("mean(x)", "above = 0.2") {
        let mut stage = staged(&config.replace("mean(", "mean(0 * "), [0; 3]);
        be_down(&mut stage, 1, [40.0, 41.0], [1_000, 0]);
        stage.run_to(60.0);
        stage.apply_rules(&config);
        set(&mut stage, 0, [1_000, 1_000]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// Site 0 had most of the traffic, and gets little of it at first.
#[test]
fn under_a_low_total_a_long_hole_keeps_its_last_word_for_unseen_for_after_the_return() {
    for config in rules("sum(x)", "below = 2000") {
        let mut stage = staged(&config, [3_000, 500, 500]);
        be_down(&mut stage, 0, [60.0, 160.0], [100, 100]);
        stage.run_to(275.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(284.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// All three have restarted, so a count is stretched only where that could change its side.
#[test]
fn restarts_of_every_site_hold_back_only_a_crossing_that_their_holes_account_for() {
    let config = format!("{KEYED_CONFIG}value = 'mean(status >= 500)'\nwindow = '5m'\nabove = 0.1");
    for (errors, pages) in [(290, &[][..]), (320, &["firing"]), (900, &["firing"])] {
        let mut stage = staged(&config, [0; 3]);
        be_down(&mut stage, 0, [40.0, 65.0], [900, 0]);
        be_down(&mut stage, 1, [70.0, 95.0], [900, 0]);
        be_down(&mut stage, 2, [100.0, 100.5], [1_000, 0]);
        stage.run_to(120.0);
        set(&mut stage, 2, [1_000, errors]);
        stage.run(3_000);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
        assert_eq!(told(&stage), pages, "{errors}");
    }
}

/// Its log has only the last minute, and the checkpoint had the rest of the window.
#[test]
fn a_site_that_has_lost_its_checkpoint_is_not_back_and_its_page_goes_on() {
    for config in rules("sum(x)", "above = 100") {
        for (is_leader_lost_too, down_ms) in [(false, 0), (false, 12_000), (true, 0)] {
            let mut stage = staged(&config.replace("'5m'", "'1h'"), [0; 3]);
            set(&mut stage, 0, [200, 200]);
            stage.run_to(60.0);
            stage.stop(0);
            if is_leader_lost_too {
                stage.restore(stage.back_up());
            } else {
                stage.run(down_ms);
            }
            stage.gaps[0] = Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(0.0));
            set(&mut stage, 0, [6, 6]);
            stage.restart(0);
            stage.run(30_000);
            assert_eq!(told(&stage), ["firing"], "{is_leader_lost_too} {down_ms} {config}");
        }
    }
}

/// Site 1 restarts just before the restore, so for a lease it explains the crossing.
#[test]
fn the_review_after_a_restore_is_not_done_while_a_crossing_has_no_new_page() {
    let mut stage = staged(&rules("mean(x)", "above = 0.2")[1], [0; 3]);
    let backup = stage.back_up();
    set(&mut stage, 0, [1_000, 1_000]);
    stage.run_to(40.0);
    stage.restore(stage.back_up());
    be_down(&mut stage, 1, [50.0, 51.0], [1_000, 0]);
    stage.restore(backup);
    stage.changes.clear();
    let is_done = |stage: &Stage| stage.back_up().lineage.generation.review == Review::Done;
    stage.run(3_000);
    while told(&stage).is_empty() {
        assert!(!is_done(&stage));
        stage.run(100);
    }
    stage.run(3_000);
    assert!(is_done(&stage));
}

/// The key was calm as its only site left, so the leader has no older sums of it than those with the hole.
#[test]
fn a_takeover_just_after_a_return_pages_no_fall_against_the_past() {
    let config = format!("{KEYED_CONFIG}value = 'count() / count() offset 20s'\nwindow = '10s'\nbelow = 0.5");
    for delay_ms in [500, 2_000, 4_000] {
        let mut stage = Stage::with_config(1, &config);
        let windows = stage.rules().rules()[0].windows.clone();
        let sums = |now, past| [0, 1].map(|nth| if windows[nth].offset_ticks == 0 { now } else { past });
        stage.keeps_marks = true;
        stage.customers.iter_mut().for_each(BTreeMap::clear);
        stage.set(0, "acme", sums(1_000, 1_000));
        stage.run_to(50.0);
        stage.changes.clear();
        be_down(&mut stage, 0, [60.0, 72.0], sums(0, 1_000));
        stage.gaps[0] = stage.gaps[0].iter().map(|gap| Gap { is_growing: true, ..gap.clone() }).collect();
        stage.run(delay_ms);
        stage.restore(stage.back_up());
        stage.run(5_000);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
        assert_eq!(told(&stage), [""; 0], "{delay_ms}");
    }
}

/// Its client sends all that it has kept, with no dates. So it has a whole window's records within seconds.
#[test]
fn the_backlog_of_a_site_that_returns_well_hides_no_failure_elsewhere() {
    for config in ["mean(x)", "sum(x) / count()"].into_iter().flat_map(|it| rules(it, "above = 0.05")) {
        let mut stage = after_an_outage(&config, [[1_000, 0], [1_000, 0]]);
        set(&mut stage, 0, [1_000, 0]);
        stage.run(13_000);
        set(&mut stage, 1, [1_300, 300]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// Only site 0's good records keep the customer calm, and it has had none since its return.
#[test]
fn a_site_with_no_records_of_a_customer_yet_keeps_its_word_for_unseen_for() {
    for config in ["mean(x)", "sum(x) / count()"].into_iter().flat_map(|it| rules(it, "above = 0.05")) {
        let mut stage = staged(&config, [0; 3]);
        set(&mut stage, 0, [30_000, 0]);
        stage.run(12_000);
        set(&mut stage, 1, [1_000, 200]);
        be_down(&mut stage, 0, [60.0, 160.0], [0, 0]);
        stage.gaps[0] = Gaps::from_iter(
            stage.gaps[0].iter().map(|gap| Gap { from: Stage::tick_ending(0.0) - 3_000, ..gap.clone() }),
        );
        stage.run_to(190.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(284.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// Its traffic has grown since its last word, which looks just like a backlog. See journal/returned-sites.md.
#[test]
#[should_panic = "it has paged"]
fn a_site_that_returns_well_and_busier_after_a_long_hole_pages_nobody() {
    for config in ["mean(x)", "sum(x) / count()"].into_iter().flat_map(|it| rules(it, "above = 0.05")) {
        let mut stage = staged(&config, [0; 3]);
        [[30_000, 0], [5_000, 600], [5_000, 600]]
            .into_iter()
            .zip(0..)
            .for_each(|(it, site)| set(&mut stage, site, it));
        be_down(&mut stage, 0, [60.0, 160.0], [20_000, 0]);
        stage.run(12_000);
        [1, 2].into_iter().for_each(|site| set(&mut stage, site, [5_000, 950]));
        stage.run(150_000);
        assert_eq!(told(&stage), [""; 0], "it has paged: {config}");
    }
}

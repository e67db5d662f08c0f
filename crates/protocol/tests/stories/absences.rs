//! Input that cannot be seen neither opens nor ends a page.

use safezone_protocol::store::{Maintenance, Stored};
use safezone_protocol::{Caveat, Gaps};

use crate::groups::ERRORS;
use crate::incidents::{bring_back, last_of_incident, set_failing, told};
use crate::pages::configs;
use crate::stage::{KEYED_CONFIG, Stage};

/// A total with this limit, with and without keys.
pub fn totals(limit: &str) -> [String; 2] {
    let plain = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'";
    [plain.to_owned(), format!("{KEYED_CONFIG}value = 'sum(status)'")]
        .map(|it| format!("{it}\nwindow = '10s'\n{limit}"))
}

pub fn set_totals(stage: &mut Stage, totals: [i128; 3]) {
    for (site, total) in totals.into_iter().enumerate() {
        stage.windows[site] = [1_000, total];
        stage.set(site, "acme", [1_000, total]);
    }
}

/// At 30 s, with nothing told yet. The stage begins with a past in which every total was 0.
pub fn staged(config: &str, totals: [i128; 3]) -> Stage {
    let mut stage = Stage::with_config(1, config);
    stage.keeps_marks = true;
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    set_totals(&mut stage, totals);
    stage.run_to(30.0);
    stage.changes.clear();
    stage
}

#[test]
fn neither_an_absence_nor_a_takeover_during_it_pages() {
    let [plain, keyed] = totals("above = 10");
    let mean = format!("{KEYED_CONFIG}value = 'mean(status >= 500)'\nabove = 0.05");
    for (config, totals) in [(plain, [-500, 100, 0]), (keyed, [-500, 100, 0]), (mean, [0, 60, 60])] {
        let mut stage = staged(&config, totals);
        stage.cut_off.insert((0, 0));
        stage.run(15_000);
        stage.restore(stage.back_up());
        stage.run(15_000);
        bring_back(&mut stage, 0);
        stage.run(5_000);
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

#[test]
fn a_site_that_restarts_twice_between_two_heartbeats_pages_nobody() {
    for offset_ms in [0, 3_000, 6_000] {
        let config = format!("{KEYED_CONFIG}value = 'mean(status >= 500)'\nabove = 0.05\nfor = '10s'");
        let mut stage = staged(&config, [0, 60, 60]);
        stage.run(offset_ms);
        for down_ms in [9_000, 34_000] {
            stage.stop(0);
            stage.run(down_ms);
            stage.restart(0);
            stage.run(2_000);
        }
        assert_eq!(told(&stage), [""; 0], "{offset_ms}");
    }
}

#[test]
fn a_restarted_site_neither_pages_nor_resolves_before_its_shippers_have_found_it() {
    for (limit, pages) in [("below = 270", &[][..]), ("above = 270", &["firing"])] {
        for config in totals(limit) {
            let mut stage = staged(&config, [if pages.is_empty() { 100 } else { 0 }, 100, 100]);
            set_totals(&mut stage, [100; 3]);
            stage.run_to(45.0);
            stage.stop(0);
            set_totals(&mut stage, [50, 100, 100]);
            stage.run_to(60.0);
            stage.note_downtime(0, 15_000);
            stage.restart_with(0, true);
            stage.run(700);
            stage.end_downtime(0);
            set_totals(&mut stage, [100; 3]);
            stage.run(5_000);
            assert_eq!(told(&stage), pages, "{config}");
        }
    }
}

#[test]
fn a_page_stays_open_for_a_site_of_which_an_edit_has_left_no_sums() {
    for config in totals("above = 270") {
        let mut stage = staged(&config, [20, 0, 0]);
        set_totals(&mut stage, [20, 260, 0]);
        stage.run_to(40.0);
        stage.cut_off.insert((0, 0));
        stage.run_to(55.0);
        stage.apply_rules(&config.replace("window = '10s'", "window = '9s'"));
        stage.run_to(70.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_site_that_died_before_an_incident_does_not_hold_it_for_good() {
    let [config, _] = totals("above = 1500");
    let mut stage = staged(&config, [400; 3]);
    stage.stop(2);
    for (seconds, first) in [(45.0, 600), (55.0, 1_800), (180.0, 600)] {
        set_totals(&mut stage, [first, 600, 0]);
        stage.run_to(seconds);
    }
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

#[test]
fn a_wait_does_not_run_through_a_pause_of_the_leader() {
    for config in configs("for = '9s'") {
        let mut stage = Stage::with_config(1, &config);
        stage.run_to(10.0);
        for (is_failing, is_paused, ms) in
            [(true, false, 3_700), (false, true, 4_000), (true, true, 5_000), (true, false, 2_000)]
        {
            set_failing(&mut stage, 1, is_failing);
            stage.are_busy = is_paused;
            stage.run(ms);
        }
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run(10_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_wait_does_not_run_through_a_pause_after_which_a_site_is_missed() {
    for config in configs("for = '9s'") {
        let mut stage = Stage::with_config(1, &config);
        stage.run_to(10.0);
        for (is_failing, is_paused, ms) in
            [(true, false, 3_700), (false, true, 4_000), (true, true, 3_500), (true, false, 4_000)]
        {
            set_failing(&mut stage, 1, is_failing);
            stage.are_busy = is_paused;
            stage.cut_off.extend(is_paused.then_some((2, 0)));
            stage.run(ms);
        }
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run(10_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_wait_does_not_run_through_a_dip_beside_a_site_that_was_lost_with_the_leader() {
    for config in configs("for = '8s'") {
        let mut stage = Stage::with_config(3, &config);
        stage.keeps_marks = true;
        stage.run_to(15.0);
        set_failing(&mut stage, 1, true);
        stage.run(3_500);
        stage.cut_off.extend((0..3).map(|coordinator| (2, coordinator)));
        stage.dead = Some(0);
        for (is_failing, ms) in [(false, 5_000), (true, 3_000), (false, 6_000)] {
            set_failing(&mut stage, 1, is_failing);
            stage.run(ms);
        }
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

#[test]
fn hovering_beside_a_missing_culprit_pages_at_most_once_more() {
    for config in totals("above = 270") {
        let mut stage = staged(&config, [0, 260, 0]);
        set_totals(&mut stage, [1_000, 260, 0]);
        stage.run_to(40.0);
        stage.stop(0);
        for total in [260, 280].repeat(5) {
            set_totals(&mut stage, [1_000, total, 0]);
            stage.run(4_000);
        }
        let pages = told(&stage).into_iter().filter(|it| *it == "firing").count();
        assert!(pages <= 2, "one failure pages again and again: {config}");
    }
}

/// Site 0 has paged and has just died, and site 1 is just under the limit.
fn beside_a_missing_culprit(config: &str) -> Stage {
    let mut stage = staged(config, [0, 260, 0]);
    set_totals(&mut stage, [10_000, 260, 0]);
    stage.run_to(40.0);
    stage.stop(0);
    while last_of_incident(&stage).status.decision().is_none_or(|it| it.across) {
        stage.run(500);
    }
    stage
}

#[test]
fn a_value_that_hovers_beside_a_missing_culprit_pages_again_only_once_it_has_been_back_for_a_lease() {
    for config in totals("above = 270") {
        let mut stage = beside_a_missing_culprit(&config);
        for (total, ms) in [(280, 14_000), (260, 4_000)].repeat(5) {
            set_totals(&mut stage, [0, total, 0]);
            stage.run(ms);
        }
        assert_eq!(told(&stage), ["firing"], "{config}");
        stage.run(10_000);
        for total in [280, 260].repeat(5) {
            set_totals(&mut stage, [0, total, 0]);
            stage.run(4_000);
            assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
        }
    }
}

#[test]
fn a_takeover_does_not_forget_that_a_value_hovers_beside_a_missing_culprit() {
    for config in totals("above = 270") {
        let mut stage = beside_a_missing_culprit(&config);
        stage.cut_off.insert((0, 0));
        stage.restore(stage.back_up());
        for total in [260, 280].repeat(3) {
            set_totals(&mut stage, [0, total, 0]);
            stage.run(4_000);
        }
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_failure_beside_a_missing_culprit_joins_its_page_for_a_lease_and_then_has_its_own() {
    for (ms, pages) in [(6_000, &["firing"][..]), (12_000, &["firing", "firing", "resolved"])] {
        for config in totals("above = 270") {
            let mut stage = beside_a_missing_culprit(&config);
            stage.run(ms);
            set_totals(&mut stage, [0, 400, 0]);
            stage.run(3_000);
            assert_eq!(told(&stage), pages, "{config}");
        }
    }
}

#[test]
fn a_customer_that_fails_everywhere_does_not_page_again_for_a_dip_in_its_records() {
    let config = format!("{KEYED_CONFIG}value = 'mean(status >= 500)'\nabove = 0.3\nmin_records = 10");
    let mut stage = staged(&config, [0; 3]);
    [20, 0, 0].into_iter().enumerate().for_each(|(site, all)| stage.set(site, "acme", [all, all]));
    stage.run_to(40.0);
    stage.set(1, "acme", [12, 12]);
    stage.stop(0);
    for (all, ms) in [(12, 15_000), (9, 3_000), (12, 3_000)] {
        stage.set(1, "acme", [all, all]);
        stage.run(ms);
    }
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_new_window_pages_nobody_for_an_absence() {
    for config in totals("above = 10") {
        let mut stage = staged(&config, [-500, 100, 0]);
        stage.cut_off.insert((0, 0));
        stage.run(15_000);
        stage.apply_rules(&config.replace("window = '10s'", "window = '9s'"));
        stage.run(15_000);
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

#[test]
fn a_rule_for_a_change_either_way_does_not_page_for_a_window_that_the_log_lacks() {
    let rule = "[[rule]]\nname = 'r'\nvalue = 'abs(count()[10s] - count()[10s] offset 5m)'\nabove = 30";
    let mut stage = Stage::with_config(1, rule);
    stage.windows = [[100, 100]; 3];
    stage.run_to(5.0);
    stage.changes.clear();
    stage.gaps = [(); 3].map(|()| Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(1.0) - 1_200));
    stage.run_to(8.0);
    let windows = &stage.rules().rules()[0].windows;
    let is_latest = |nth: usize| windows[nth].ticks_at(10_000).end > windows[1 - nth].ticks_at(10_000).end;
    stage.windows = [[0, 1].map(|nth| if is_latest(nth) { 100 } else { 0 }); 3];
    stage.run_to(14.0);
    assert_eq!(told(&stage), [""; 0]);
    stage.gaps = Default::default();
    stage.run_to(25.0);
    assert_eq!(told(&stage), ["firing"]);
}

/// At 30 s, with a customer that only site 0 knows.
fn with_a_customer_of_one_site(options: &str) -> Stage {
    let [_, config] = totals(&format!("below = 5\n{options}"));
    let mut stage = staged(&config, [100; 3]);
    stage.customers[1..].iter_mut().for_each(|customers| customers.clear());
    stage
}

#[test]
fn a_silent_keys_wait_goes_on_while_its_only_site_is_away() {
    let mut stage = with_a_customer_of_one_site("for = '60s'");
    stage.set(0, "acme", [0, 0]);
    stage.run_to(60.0);
    stage.cut_off.insert((0, 0));
    stage.run_to(85.0);
    bring_back(&mut stage, 0);
    stage.run_to(110.0);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_silent_key_is_remembered_until_its_page_is_due() {
    let ticks =
        |options| with_a_customer_of_one_site(options).rules().rules()[0].key_limits.forget_after_ticks;
    assert_eq!(["for = '1h'", "for = '30m'"].map(ticks), [72_200, 36_000]);
}

#[test]
fn a_dead_site_that_never_had_a_silent_key_does_not_hold_its_page() {
    let [_, config] = totals("below = 5");
    let mut stage = staged(&config, [100; 3]);
    for (seconds, sums) in [(40.0, [1_000, 100]), (70.0, [0, 0])] {
        stage.set(0, "gone", sums);
        stage.run_to(seconds);
    }
    stage.stop(2);
    stage.run_to(75.0);
    assert_eq!(told(&stage), ["firing"]);
    stage.customers[0].remove("gone");
    stage.run_to(88.0);
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

/// Site 0 fails, a healthy site dies, the window is edited, and site 0 recovers.
fn assert_resolves_beside_a_dead_bystander(config: &str) {
    let mut stage = staged(config, [1; 3]);
    set_totals(&mut stage, [900, 1, 1]);
    stage.run_to(40.0);
    stage.stop(2);
    stage.run_to(55.0);
    stage.apply_rules(&config.replace("window = '10s'", "window = '9s'"));
    stage.run_to(60.0);
    assert_eq!(told(&stage), ["firing"], "{config}");
    set_totals(&mut stage, [1; 3]);
    stage.run_to(73.0);
    assert_eq!(told(&stage), ["firing", "resolved"], "the page is still open: {config}");
}

#[test]
fn a_dead_bystander_with_no_sums_does_not_hold_the_page_of_a_mean() {
    for config in totals("above = 0.1") {
        assert_resolves_beside_a_dead_bystander(&config.replace("sum(", "mean("));
    }
}

#[test]
fn a_dead_bystander_with_no_sums_does_not_hold_the_page_of_a_total() {
    totals("above = 270").iter().for_each(|config| assert_resolves_beside_a_dead_bystander(config));
}

#[test]
fn a_dead_bystander_does_not_hold_a_page_after_an_edit_of_the_value() {
    let [config, _] = totals("above = 270");
    let mut stage = staged(&config, [1; 3]);
    set_totals(&mut stage, [900, 1, 1]);
    stage.run_to(40.0);
    stage.stop(2);
    stage.run_to(55.0);
    stage.apply_rules(&config.replace("sum(x)", "sum(abs(x))"));
    stage.run_to(60.0);
    assert_eq!(told(&stage), ["firing"]);
    set_totals(&mut stage, [1; 3]);
    stage.run_to(80.0);
    assert_eq!(told(&stage), ["firing", "resolved"], "the page is still open");
}

#[test]
fn an_edit_of_the_value_pages_nobody_for_an_absence() {
    let [config, _] = totals("above = 10");
    let mut stage = staged(&config, [-500, 100, 0]);
    stage.cut_off.insert((0, 0));
    stage.run(15_000);
    assert_eq!(told(&stage), [""; 0]);
    stage.apply_rules(&config.replace("sum(x)", "sum(x * abs(x))"));
    stage.run(15_000);
    assert_eq!(told(&stage), [""; 0], "the absence has paged");
}

#[test]
fn a_takeover_that_loses_the_last_words_pages_nobody_for_an_absence() {
    let [config, _] = totals("above = 10");
    let mut stage = staged(&config, [-500, 100, 0]);
    stage.cut_off.insert((0, 0));
    stage.run(15_000);
    stage.restore(Stored { last_sums: Default::default(), ..stage.back_up() });
    stage.run(15_000);
    assert_eq!(told(&stage), [""; 0], "the takeover has paged");
    stage.run(120_000);
    assert_eq!(told(&stage), ["firing"]);
}

/// A leader of ff81bee6 stores neither last sums nor verdicts for such a rule. See journal/bugs/upgrade-beside-an-absent-site-pages.md.
#[test]
fn a_takeover_from_the_last_release_pages_nobody_for_an_absence() {
    let [config, _] = totals("above = 10");
    let mut stage = staged(&config, [-500, 100, 0]);
    stage.cut_off.insert((0, 0));
    stage.run(15_000);
    assert_eq!(told(&stage), [""; 0]);
    let mut stored = Stored { last_sums: Default::default(), alerts: Default::default(), ..stage.back_up() };
    std::sync::Arc::make_mut(&mut stored.lineage).judged_without.clear();
    stage.restore(stored);
    stage.run(15_000);
    assert_eq!(told(&stage), [""; 0], "the upgrade has paged");
    stage.run_to(160.0);
    assert_eq!(told(&stage), ["firing"], "the site has had its two minutes");
}

#[test]
fn keeping_a_silent_key_for_its_wait_leaves_the_fingerprint_alone() {
    let [_, config] = totals("below = 5\nfor = '1h'");
    let [short, long] = ["10s", "20s"].map(|lease| {
        let stage = Stage::with_config(1, &format!("lease = '{lease}'\n{config}"));
        let rule = &stage.rules().rules()[0];
        (rule.key_limits.forget_after_ticks, rule.fingerprint)
    });
    assert!(short.0 < long.0);
    assert_eq!(short.1, long.1);
}

/// The only site of a customer dies in some way at 70 s, and stays dead.
fn assert_pages_for_its_dead_site(wait: &str, die: impl Fn(&mut Stage)) {
    let mut stage = with_a_customer_of_one_site(wait);
    stage.run_to(70.0);
    die(&mut stage);
    stage.run_to(185.0);
    assert_eq!(told(&stage), [""; 0], "{wait}");
    stage.run_to(270.0);
    assert_eq!(told(&stage), ["firing"], "{wait}");
}

#[test]
fn a_customer_pages_whose_site_alone_does_not_return_from_an_outage_of_all() {
    let at_once = ["for = '5s'", "for = '12s'"].map(|wait| (wait, 0));
    for (wait, apart_ms) in (0..3_000).step_by(200).map(|ms| ("", ms)).chain(at_once) {
        assert_pages_for_its_dead_site(wait, |stage| {
            stage.stop(0);
            stage.run(apart_ms);
            (1..3).for_each(|site| stage.stop(site));
            stage.run(15_000);
            (1..3).for_each(|site| stage.restart(site));
        });
    }
}

#[test]
fn a_customer_pages_whose_only_site_is_lost_together_with_the_leader() {
    let mut stage = with_a_customer_of_one_site("");
    stage.run_to(70.0);
    stage.stop(0);
    stage.cut_off.insert((0, 0));
    stage.restart_coordinator(0);
    stage.run_to(270.0);
    assert!(stage.is_serving());
    assert_eq!(told(&stage), ["firing"], "the customer has not paged");
}

#[test]
fn a_customer_pages_whose_site_does_not_return_from_maintenance() {
    for (wait, leave_ms) in [("", 20_000), ("for = '12s'", 20_000), ("", 150_000)] {
        assert_pages_for_its_dead_site(wait, |stage| {
            let until_unix_ms = crate::stage::START_MS + 70_000 + leave_ms;
            let leave = Maintenance { until_unix_ms, reason: String::new() };
            stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
            stage.run(1_000);
            stage.stop(0);
        });
    }
}

#[test]
fn a_customer_pages_whose_site_does_not_return_from_a_maintenance_with_a_takeover_or_an_edit_in_it() {
    let events: [fn(&mut Stage); 2] =
        [|stage| stage.restore(stage.back_up()), |stage| stage.apply_rules(&totals("below = 6")[1])];
    for (event, at) in events.into_iter().flat_map(|it| [(it, 90.0), (it, 230.0)]) {
        let mut stage = with_a_customer_of_one_site("");
        stage.run_to(70.0);
        let leave = Maintenance { until_unix_ms: crate::stage::START_MS + 270_000, reason: String::new() };
        stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
        stage.run(1_000);
        stage.stop(0);
        // Otherwise the stage would link the dead site to the new leader.
        stage.cut_off.insert((0, 0));
        stage.run_to(at);
        event(&mut stage);
        stage.run_to(290.0);
        assert_eq!(told(&stage), ["firing"], "{at}");
    }
}

#[test]
fn a_customer_pages_nobody_while_its_only_site_is_away_on_maintenance() {
    let mut stage = with_a_customer_of_one_site("");
    stage.run_to(70.0);
    let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
    stage.run(1_000);
    stage.stop(0);
    stage.run_to(220.0);
    assert_eq!(told(&stage), [""; 0]);
}

#[test]
fn excusing_a_dead_site_ends_the_pages_of_its_silent_customers() {
    let mut stage = with_a_customer_of_one_site("");
    stage.run_to(70.0);
    (0..2).for_each(|site| stage.stop(site));
    stage.run_to(220.0);
    assert_eq!(told(&stage), ["firing"]);
    let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
    stage.run(20_000);
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

#[test]
fn a_customer_pages_whose_one_site_dies_while_its_other_is_on_maintenance() {
    let mut stage = with_a_customer_of_one_site("");
    stage.set(1, "acme", [1_000, 100]);
    stage.run_to(70.0);
    let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[1].maintenance = Some(leave));
    stage.run(1_000);
    (0..2).for_each(|site| stage.stop(site));
    stage.run_to(270.0);
    assert_eq!(told(&stage), ["firing"], "the customer has not paged");
}

#[test]
fn a_customer_pages_nobody_for_two_minutes_of_its_only_sites_maintenance() {
    for (excused_at, wait) in [(70.0, ""), (70.0, "for = '12s'"), (90.0, "")] {
        let mut stage = with_a_customer_of_one_site(wait);
        stage.run_to(70.0);
        stage.cut_off.insert((0, 0));
        stage.run_to(excused_at);
        let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
        stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
        stage.run_to(185.0);
        bring_back(&mut stage, 0);
        stage.run_to(230.0);
        assert_eq!((told(&stage), stage.stored_alerts()), (vec![], 0), "{excused_at} {wait}");
    }
}

#[test]
fn a_customer_whose_traffic_moves_during_its_sites_maintenance_pages_nobody() {
    let mut stage = with_a_customer_of_one_site("");
    stage.run_to(70.0);
    let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
    stage.run(1_000);
    stage.stop(0);
    stage.run_to(150.0);
    stage.set(1, "acme", [1_000, 100]);
    stage.run_to(270.0);
    assert_eq!(told(&stage), [""; 0]);
}

#[test]
fn a_customer_pages_whose_site_crashes_again_and_again_before_it_dies() {
    for offset_ms in (0..10_000).step_by(2_000) {
        assert_pages_for_its_dead_site("for = '12s'", |stage| {
            stage.run(offset_ms);
            for _ in 0..3 {
                stage.stop(0);
                stage.run(3_000);
                stage.restart(0);
                stage.run(1_500);
            }
            stage.stop(0);
        });
    }
}

#[test]
fn a_silent_customer_is_forgotten_beside_a_site_that_has_long_been_dead() {
    let mut stage = staged(&totals("below = 50\nforget_after = '20s'")[1], [100; 3]);
    stage.stop(0);
    stage.run_to(190.0);
    set_totals(&mut stage, [0; 3]);
    stage.run_to(220.0);
    assert_eq!(told(&stage), ["firing"]);
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.run_to(235.0);
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

#[test]
fn a_failing_customer_does_not_page_again_after_a_moment_with_no_records_at_hand() {
    let config = format!("{KEYED_CONFIG}value = 'mean(status >= 500)'\nabove = 0.3\nmin_records = 10");
    let mut stage = staged(&config, [0; 3]);
    for (site, records) in [20, 0, 0].into_iter().enumerate() {
        stage.set(site, "acme", [records; 2]);
    }
    stage.run_to(50.0);
    stage.stop(0);
    stage.run(5_000);
    assert!(!last_of_incident(&stage).status.decision().unwrap().across);
    stage.set(1, "acme", [20; 2]);
    stage.run(5_000);
    assert_eq!(told(&stage), ["firing"]);
}

/// A paged customer has just enough records, until site 0 stops with the newest at 50 s.
fn without_the_newest_record() -> Stage {
    let config = format!("{KEYED_CONFIG}value = 'mean(status >= 500)'\nabove = 0.3\nmin_records = 10");
    let mut stage = staged(&config, [0; 3]);
    for (site, records) in [0, 10, 0].into_iter().enumerate() {
        stage.set(site, "acme", [records; 2]);
    }
    stage.run_to(50.0);
    assert_eq!(told(&stage), ["firing"]);
    stage.set(0, "acme", [1; 2]);
    stage.stop(0);
    stage.set(1, "acme", [9; 2]);
    stage
}

#[test]
fn a_customer_with_just_enough_records_stays_paged_through_an_absence_of_over_a_lease() {
    let mut stage = without_the_newest_record();
    stage.run(25_000);
    assert_eq!(told(&stage), ["firing"], "the page has ended in its failure");
}

#[test]
fn a_customer_with_just_enough_records_stays_paged_when_a_site_leaves_with_its_newest() {
    let mut stage = without_the_newest_record();
    stage.run(8_000);
    assert_eq!(told(&stage), ["firing"], "the page has ended in its failure");
    stage.restart(0);
    stage.run(15_000);
    assert_eq!(told(&stage), ["firing"], "it has paged again");

    stage.stop(2);
    stage.set(1, "acme", [8; 2]);
    stage.run(115_000);
    assert_eq!(told(&stage), ["firing"], "the site may have its newest record");
    stage.run(18_000);
    assert_eq!(told(&stage), ["firing", "resolved"], "a dead bystander holds it");
}

#[test]
fn a_customer_whose_only_site_dies_pages() {
    for (wait, takes_over) in
        ["", "for = '5s'", "for = '10s'"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut stage = with_a_customer_of_one_site(wait);
        stage.run_to(70.0);
        stage.stop(0);
        stage.run_to(185.0);
        assert_eq!(told(&stage), [""; 0], "{takes_over} {wait}");
        if takes_over {
            // Otherwise the stage would link the dead site to the new leader.
            stage.cut_off.insert((0, 0));
            stage.restore(stage.back_up());
        }
        stage.run_to(if wait.is_empty() { 220.0 } else { 240.0 });
        assert_eq!(told(&stage), ["firing"], "the customer has not paged: {takes_over} {wait}");
        stage.cut_off.clear();
        stage.restart(0);
        stage.run(25_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{takes_over} {wait}");
    }
}

/// Such a site pushes no sums. It only vouches for the keys that it is asked about.
#[test]
fn a_customer_pages_whose_only_site_dies_with_over_a_thousand_keys() {
    for (takes_over, returns) in [(false, false), (true, false), (false, true)] {
        let [_, config] = totals("below = 5");
        let mut stage = Stage::with_config(1, &config);
        stage.keeps_marks = true;
        stage.customers.iter_mut().for_each(|customers| customers.clear());
        stage.set(0, "acme", [1_000, 100]);
        for (site, nth) in (0..3).flat_map(|site| (0..1_100).map(move |nth| (site, nth))) {
            stage.set(site, &format!("everywhere-{nth}"), [1_000, 100]);
        }
        stage.run_to(70.0);
        stage.changes.clear();
        stage.stop(0);
        stage.cut_off.insert((0, 0));
        stage.run_to(100.0);
        if takes_over {
            stage.restore(stage.back_up());
        }
        stage.run_to(185.0);
        assert_eq!(told(&stage), [""; 0], "{takes_over}");
        if returns {
            stage.cut_off.clear();
            stage.restart(0);
        }
        stage.run_to(220.0);
        assert_eq!(told(&stage).len(), usize::from(!returns), "{takes_over} {returns}");
    }
}

#[test]
fn a_customer_whose_only_site_restarts_pages_nobody() {
    let mut stage = with_a_customer_of_one_site("");
    stage.run_to(70.0);
    stage.stop(0);
    stage.run_to(150.0);
    stage.restart(0);
    stage.run_to(220.0);
    assert_eq!((told(&stage), stage.stored_alerts()), (vec![], 0));
}

#[test]
fn a_page_stays_open_while_its_site_restarts_on_maintenance() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.run(3_000);
    stage.edit_fleet(|fleet| {
        fleet.sites[1].maintenance = Some(Maintenance { until_unix_ms: u64::MAX, reason: String::new() })
    });
    set_failing(&mut stage, 1, true);
    stage.run(10_000);
    stage.stop(1);
    stage.run(5_000);
    assert_eq!(told(&stage), ["firing"], "the page has resolved");
}

#[test]
fn a_site_that_no_leader_has_heard_gets_its_two_minutes_under_a_low_total() {
    for config in totals("below = 270") {
        let mut stage = staged(&config, [600, 100, 100]);
        stage.cut_off.insert((0, 0));
        stage.restore(Stored { marks: Default::default(), last_sums: Default::default(), ..stage.back_up() });
        stage.run_to(140.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(160.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_holder_that_returns_well_swallows_no_failure_that_a_bystander_makes_uncertain() {
    for config in totals("above = 270") {
        let mut stage = staged(&config, [0, 0, -100]);
        set_totals(&mut stage, [10_000, 0, -100]);
        stage.run_to(40.0);
        stage.cut_off.extend([(0, 0), (2, 0)]);
        stage.run_to(70.0);
        set_totals(&mut stage, [0, 300, -100]);
        bring_back(&mut stage, 0);
        stage.run(5_000);
        set_totals(&mut stage, [0, 900, -100]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
    }
}

#[test]
fn a_low_total_pages_once_all_of_its_sites_are_dead_and_others_are_heard() {
    let mut stage = staged(&totals("below = 50\nsites = \"region == 'eu'\"")[0], [100; 3]);
    stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("region".into(), "eu".into()));
    stage.run_to(50.0);
    assert_eq!(told(&stage), [""; 0]);
    stage.stop(0);
    stage.run_to(220.0);
    assert_eq!(told(&stage), ["firing"], "the outage has not paged");
}

#[test]
fn an_outage_everywhere_pages_once_although_its_largest_site_leaves_before_the_others_cross() {
    let mut stage = staged(&totals("above = 270")[0], [0; 3]);
    set_totals(&mut stage, [900, 60, 60]);
    stage.run_to(40.0);
    assert_eq!(told(&stage), ["firing"]);
    stage.stop(0);
    stage.run(4_000);
    set_totals(&mut stage, [900, 200, 200]);
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"], "it has paged again");
}

#[test]
fn a_takeover_just_after_a_sites_restart_pages_no_low_total() {
    for (config, offset_ms) in
        totals("below = 270").iter().flat_map(|it| (0..1_500).step_by(300).map(move |ms| (it, ms)))
    {
        for lead_ms in [200, 400, 600] {
            let mut stage = staged(config, [100; 3]);
            stage.stop(0);
            set_totals(&mut stage, [30, 100, 100]);
            stage.run(10_000 + offset_ms);
            stage.note_downtime(0, 10_000 + offset_ms);
            stage.restart_with(0, true);
            stage.run(lead_ms);
            assert_eq!(told(&stage), [""; 0]);
            stage.restart_coordinator(0);
            stage.run(900 - lead_ms);
            stage.end_downtime(0);
            set_totals(&mut stage, [100; 3]);
            stage.run(5_000);
            assert_eq!(told(&stage), [""; 0], "the takeover has paged: {offset_ms} {lead_ms} {config}");
        }
    }
}

/// The sites' logs have ten minutes.
#[test]
fn an_edit_keeps_a_page_open_until_the_records_that_opened_it_and_that_the_logs_lack_have_left() {
    for value in ["mean(x)[15m]", "mean(x)[10m] offset 5m"] {
        for (sites_that_lack_them, is_kept) in [(3, true), (1, false)] {
            let config =
                format!("fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = '{value}'\nabove = 0.1");
            let mut stage = staged(&config, [1; 3]);
            set_totals(&mut stage, [500; 3]);
            let edit_s = if value.contains("offset") { 400.0 } else { 700.0 };
            stage.run_to(edit_s);
            stage.apply_rules(&format!("{config}\nwhere = 'x >= 0'"));
            let gaps = Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(edit_s) - 6_000);
            stage.gaps[..sites_that_lack_them].fill(gaps);
            set_totals(&mut stage, [1; 3]);
            stage.run_to(edit_s + 100.0);
            stage.restore(stage.back_up());
            stage.run_to(edit_s + 290.0);
            assert_eq!(told(&stage) == ["firing"], is_kept, "{value}");
            stage.gaps = Default::default();
            stage.run_to(edit_s + 305.0);
            assert_eq!(told(&stage), ["firing", "resolved"], "{value}");
        }
    }
}

/// The sites' logs have ten minutes.
#[test]
fn an_edit_keeps_a_page_open_whose_wait_began_in_a_part_that_the_logs_lack() {
    for (failing_from_s, is_kept) in [(30.0, true), (200.0, false)] {
        let config =
            "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)[15m]'\nabove = 0.1\nfor = '5m'";
        let mut stage = staged(config, [1; 3]);
        stage.run_to(failing_from_s);
        set_totals(&mut stage, [500; 3]);
        stage.run_to(700.0);
        stage.apply_rules(&format!("{config}\nwhere = 'x >= 0'"));
        stage.gaps.fill(Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(100.0)));
        set_totals(&mut stage, [1; 3]);
        stage.run_to(990.0);
        assert_eq!(told(&stage) == ["firing"], is_kept, "from {failing_from_s} s");
        stage.gaps = Default::default();
        stage.run_to(1_030.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "from {failing_from_s} s");
    }
}

/// See journal/bugs/edit-resolves-an-offset-rules-page.md.
#[test]
#[should_panic(expected = "the edit has resolved the page")]
fn an_edit_keeps_a_page_open_that_a_renamed_rule_opened_for_records_that_the_logs_lack() {
    let config = |name| {
        format!("fields.x.type = 'number'\n[[rule]]\nname = '{name}'\nvalue = 'mean(x)[15m]'\nabove = 0.1")
    };
    let mut stage = staged(&config("r"), [1; 3]);
    set_totals(&mut stage, [500; 3]);
    stage.run_to(650.0);
    stage.apply_rules(&config("renamed"));
    stage.run_to(700.0);
    let before = told(&stage);
    assert_eq!(before.last(), Some(&"firing"));
    stage.apply_rules(&format!("{}\nwhere = 'x >= 0'", config("renamed")));
    stage.gaps.fill(Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(100.0)));
    set_totals(&mut stage, [1; 3]);
    stage.run_to(800.0);
    assert_eq!(told(&stage), before, "the edit has resolved the page");
}

/// The logs have all but so many seconds of the window.
fn told_after_an_edit_with_logs_that_lack(seconds: u64) -> Vec<&'static str> {
    let config =
        "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)[10m] offset 5m'\nabove = 0.1";
    let mut stage = staged(config, [1; 3]);
    set_totals(&mut stage, [500; 3]);
    stage.run_to(40.0);
    assert_eq!(told(&stage), ["firing"]);
    stage.apply_rules(&format!("{config}\nwhere = 'x >= 0'"));
    stage.gaps.fill(Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(40.0) - 9_000 + 10 * seconds));
    set_totals(&mut stage, [1; 3]);
    stage.run_to(70.0);
    told(&stage)
}

#[test]
fn an_edit_resolves_no_page_whose_failure_is_in_a_past_that_the_log_lacks() {
    assert_eq!(told_after_an_edit_with_logs_that_lack(600), ["firing"], "the edit has resolved it");
}

/// A bias: the failure may also lie in the rest.
#[test]
fn a_page_ends_once_its_edited_rule_is_back_over_unseen_for_of_its_window() {
    assert_eq!(told_after_an_edit_with_logs_that_lack(300), ["firing", "resolved"]);
}

//! What is not known is not zero, and not back. It resolves no page, raises none, and counts toward no wait.

use safezone_protocol::{Caveat, KeySet, LogId, Status};

use crate::groups::{ERRORS, FAILING, settled};
use crate::stage::{CALM, SKEWED, Stage, config};
use crate::tell::{assert_first, changes};

#[test]
fn a_lull_does_not_count_toward_keep_firing_for() {
    let mut stage = Stage::with_config(1, &config("10s", "keep_firing_for = '10s'"));
    stage.windows[1] = SKEWED;
    stage.run_to(5.0);
    stage.windows = [[0; 2]; 3];
    assert_eq!(changes(&stage.run_to(20.0)), ["UNCERTAIN (Undefined(TooFewRecords))"]);
    stage.windows = [CALM; 3];
    assert_first(&stage.run_to(40.0), "SAFE", 30.0..=33.0);
}

/// A customer's sums are its requests and its successes.
#[test]
fn a_key_goes_on_firing_when_its_last_success_has_gone() {
    let mut stage = settled(1, "value = '1 / mean(status < 500)'\nabove = 2\nmin_records = 10\n");
    for (sums, status) in [([100, 10], "FIRING"), ([100, 0], "FIRING"), ([100, 90], "SAFE")] {
        stage.set(1, "cove", sums);
        stage.run(6_000);
        assert_eq!(stage.answer_for("cove"), Some(status), "with {sums:?}");
    }
}

/// The first value is then 0/0, and the second is infinite.
#[test]
fn a_key_whose_traffic_has_ended_does_not_go_on_firing() {
    for value in ["sum(status < 500) / sum(status < 500) ^ 2", "1 / sum(status < 500)"] {
        let mut stage = settled(1, &format!("value = '{value}'\nabove = 0.5\n"));
        stage.customers.iter_mut().for_each(|customers| customers.clear());
        for (sums, status) in [([100, 1], "FIRING"), ([100, 0], "FIRING"), ([0, 0], "SAFE")] {
            stage.set(1, "cove", sums);
            stage.run(6_000);
            assert_eq!(stage.answer_for("cove"), Some(status), "{value} with {sums:?}");
        }
        assert_eq!(stage.stored_alerts(), 0);
    }
}

#[test]
fn a_key_that_was_only_pending_leaves_no_state_behind() {
    let mut stage = settled(1, &format!("{ERRORS}for = '5s'"));
    stage.set(1, "cove", FAILING);
    stage.run(3_000);
    assert!(stage.is_pending("cove"));
    stage.set(1, "cove", [0, 0]);
    stage.run(6_000);
    assert_eq!(stage.stored_alerts(), 0);
}

#[test]
fn keys_that_come_and_go_while_a_site_is_missing_do_not_pile_up() {
    let mut stage = settled(1, &format!("{ERRORS}max_groups = 20"));
    stage.cut_off.insert((2, 0));
    stage.run(12_000);
    for wave in 0..10 {
        stage.customers[0].retain(|name, _| !name.starts_with("junk"));
        (0..10).for_each(|nth| stage.set(0, &format!("junk-{wave}-{nth}"), [1, 1]));
        stage.run(4_500);
    }
    assert!(stage.has_paged() && stage.stored_alerts() <= 30, "{} states", stage.stored_alerts());
    stage.customers[0].retain(|name, _| !name.starts_with("junk"));
    stage.cut_off.clear();
    stage.run(15_000);
    assert_eq!((stage.stored_alerts(), stage.answer_for("junk-0-0")), (0, Some("SAFE")));
}

/// Acme is across at site 0 alone, and bolt at sites 0 and 1 together. Neither is over the whole fleet.
fn with_every_link_cut() -> Stage {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set(0, "acme", [1_000, 150]);
    stage.set(1, "bolt", [1_000, 250]);
    stage.run(5_000);
    stage.cut_off.extend([(0, 0), (1, 0), (2, 0)]);
    stage.run(15_000);
    stage
}

#[test]
fn the_first_sites_to_return_do_not_page_by_themselves() {
    let mut stage = with_every_link_cut();
    for site in 0..3 {
        stage.cut_off.remove(&(site, 0));
        stage.redial(site);
        stage.run(500);
    }
    stage.run(3_000);
    assert_eq!((stage.answer_for("acme"), stage.has_paged()), (Some("SAFE"), false));
}

#[test]
fn a_site_that_returns_alone_and_failing_pages_within_3_s() {
    let mut stage = with_every_link_cut();
    stage.set(0, "acme", FAILING);
    stage.run(1_500);
    stage.cut_off.remove(&(0, 0));
    stage.redial(0);
    stage.run(2_000);
    assert!(stage.has_paged());
}

#[test]
fn the_floors_of_missing_sites_keep_a_key_from_paging_only_while_they_could_still_hold() {
    let mut stage = with_every_link_cut();
    stage.cut_off.remove(&(0, 0));
    stage.redial(0);
    stage.run(100_000);
    assert!(!stage.has_paged());
    stage.run(500_000);
    assert!(stage.has_paged());
}

#[test]
fn a_finding_that_was_put_off_does_not_wait_for_the_next_beat() {
    for phase in 0..15 {
        let mut stage = with_every_link_cut();
        stage.set(0, "acme", FAILING);
        stage.run(1_500 + phase * 100);
        stage.cut_off.remove(&(0, 0));
        stage.redial(0);
        let transcript = stage.run(2_200);
        assert!(stage.has_paged(), "{transcript}");
    }
}

#[test]
fn a_count_over_no_site_pages_nobody() {
    let rule = "fields.x.type = 'number'\n[[rule]]\nname = 'traffic'\nvalue = 'sum(x)'\nbelow = 100";
    let mut stage = Stage::with_config(1, rule);
    stage.run(5_000);
    stage.cut_off.extend([(0, 0), (1, 0), (2, 0)]);
    let lost = changes(&stage.run(15_000));
    assert!(lost.contains(&"UNCERTAIN (MissingSites)".into()) && !stage.has_paged(), "{lost:?}");
}

#[test]
fn a_keys_cut_leaves_out_a_site_that_had_no_room_for_it() {
    let mut stage = settled(1, ERRORS);
    stage.crowded = Some(2);
    stage.set(1, "cove", FAILING);
    stage.run(3_000);
    let change = stage.changes.iter().rfind(|it| !it.group.is_empty()).unwrap();
    let sites = change.status.decision().unwrap().cut.inputs.iter().map(|it| it.site.0);
    assert_eq!(Vec::from_iter(sites), [0, 1]);
}

#[test]
fn a_window_that_is_known_only_in_part_pages_nobody() {
    // A sum that is above its limit already would be so with the older records too.
    for (limit, sum, must_page) in [("below = 1000", 100, false), ("above = 200000", 100_000, true)] {
        let rule = format!("fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\n{limit}");
        let mut stage = Stage::with_config(1, &rule);
        stage.run(5_000);
        (stage.caveat, stage.windows) = (Some(Caveat::LacksField("x".into())), [[10, sum]; 3]);
        stage.run(10_000);
        assert_eq!((stage.was_uncertain_since(5.0), stage.has_paged()), (true, must_page), "{limit}");
    }
}

/// A line that drops packets heals as each site's TCP tries again, which takes longer than a new dial.
#[test]
fn sites_that_return_over_a_second_apart_do_not_page_by_themselves() {
    let mut stage = with_every_link_cut();
    for site in 0..3 {
        stage.cut_off.remove(&(site, 0));
        stage.redial(site);
        stage.run(1_100);
    }
    stage.run(3_000);
    assert_eq!((stage.answer_for("acme"), stage.has_paged()), (Some("SAFE"), false));
}

#[test]
fn a_total_that_falls_as_records_come_pages_nobody_over_part_of_its_window() {
    let rule = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = '1000 - sum(x)'\nabove = 0";
    let mut stage = Stage::with_config(1, rule);
    stage.run(5_000);
    (stage.caveat, stage.windows) = (Some(Caveat::LacksField("x".into())), [[10, 100]; 3]);
    stage.run(10_000);
    assert_eq!((stage.was_uncertain_since(5.0), stage.has_paged()), (true, false));
}

/// Whether a rule pages once every site has these sums, over the ticks of its window that it has `covered`.
fn pages_over_part_of_its_window(value: &str, limit: &str, sums: [i128; 2], covered: u64) -> bool {
    let rule = format!("fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = '{value}'\n{limit}");
    let mut stage = Stage::with_config(1, &rule);
    stage.run(5_000);
    assert!(!stage.has_paged(), "{value} is across from the start");
    stage.gaps.fill(safezone_protocol::Gaps::up_to(Caveat::ShortLog, Stage::tick_ending(5.0) - covered));
    stage.windows = [sums; 3];
    stage.run(10_000);
    stage.has_paged()
}

#[test]
fn a_share_that_is_written_with_totals_pages_once_it_has_covered_unseen_for() {
    for (sums, covered) in [[100, 10], [100, 0]].into_iter().flat_map(|it| [(it, 0), (it, 1_200)]) {
        assert_eq!(
            pages_over_part_of_its_window("sum(x) / count()", "below = 0.9", sums, covered),
            covered > 0
        );
    }
    assert!(!pages_over_part_of_its_window("count()[1m] / count()[10m]", "above = 1.5", [10, 100], 0));
}

#[test]
fn a_band_around_a_constant_pages_nobody_over_part_of_its_window() {
    let rule = "[[rule]]\nname = 'r'\nvalue = 'abs(count() - 3000)'\nabove = 500";
    for (count, must_page) in [(0, false), (10, false), (2_000, true)] {
        let mut stage = Stage::with_config(1, rule);
        stage.windows = [[1_000, 0]; 3];
        stage.run(10_000);
        stage.changes.clear();
        (stage.caveat, stage.windows) = (Some(Caveat::ShortLog), [[count, 0]; 3]);
        stage.run(10_000);
        assert_eq!(stage.has_paged(), must_page, "{count}");
    }
}

#[test]
fn a_total_that_is_0_over_the_part_of_its_window_that_is_known_pages_nobody() {
    for sums in [[0, 0], [10, 0]] {
        assert!(!pages_over_part_of_its_window("1000 - sum(x)", "above = 0", sums, 0), "{sums:?}");
        assert!(!pages_over_part_of_its_window("sum(x)", "below = 1", sums, 0), "{sums:?}");
    }
}

/// Restarts the site with most of a count's records, which takes 2 s, at 20 different moments. Traffic at another site dips meanwhile,
/// but the whole stays at twice its limit. Returns the changes of each restart that paged.
fn pages_across_a_restart(options: &str) -> Vec<Vec<String>> {
    let rule = format!("[[rule]]\nname = 'traffic'\nvalue = 'count()'\nbelow = 600\n{options}");
    let restart = |nth: u64| {
        let mut stage = Stage::with_config(1, &rule);
        stage.windows = [[1_000, 0], [200, 0], [200, 0]];
        stage.run(15_000 + nth * 500);
        assert!(!stage.has_paged(), "it is across from the start");
        stage.stop(0);
        stage.windows[1] = [0, 0];
        let mut story = stage.run(2_000);
        stage.restart_with(0, true);
        story += &stage.run(15_000);
        let last = &stage.last_change.as_ref().unwrap().status;
        assert!(matches!(last, Status::Safe(_)), "it is not SAFE in the end: {story}");
        stage.has_paged().then(|| changes(&story))
    };
    (0..20).filter_map(restart).collect()
}

#[test]
fn a_short_restart_of_a_site_pages_nobody_for_a_total_that_fires_below() {
    let pages = pages_across_a_restart("");
    assert!(pages.is_empty(), "{} restarts page: {pages:?}", pages.len());
}

/// A wait for the stopped site would hide this drop. See journal/bugs/restart-pages-a-total-that-fires-below.md.
#[test]
fn a_short_drop_beside_a_stopped_site_pages_for_a_total_that_fires_below() {
    for nth in 0..20 {
        let mut stage = Stage::with_config(1, "[[rule]]\nname = 'traffic'\nvalue = 'count()'\nbelow = 600");
        stage.windows = [[0, 0], [1_000, 0], [1_000, 0]];
        stage.run(15_000 + nth * 500);
        stage.stop(0);
        stage.windows = [[0, 0]; 3];
        let story = stage.run(5_000);
        assert!(stage.has_paged(), "{story}");
    }
}

#[test]
fn a_for_keeps_a_short_restart_from_paging_for_a_total_that_fires_below() {
    let pages = pages_across_a_restart("for = '5s'");
    assert!(pages.is_empty(), "{pages:?}");
}

#[test]
fn a_site_on_a_new_disk_pages_nobody_while_its_traffic_is_steady() {
    for is_new in [false, true] {
        let rule = "[[rule]]\nname = 'r'\nvalue = 'rate()'\nwindow = '10s'\nby = ['site.name']\nbelow = 50";
        let mut stage = Stage::with_config(1, rule);
        (stage.windows, stage.keeps_marks) = ([[1_000, 0]; 3], true);
        stage.run(15_000);
        if is_new {
            // It gets 10 records a tick, as it always has.
            (stage.logs[0], stage.windows[0], stage.growth[0]) = (LogId(8), [0, 0], [10, 0]);
        }
        stage.restart(0);
        let story = stage.run(10_000);
        assert_eq!(story.contains("LostInput"), is_new, "{story}");
        assert!(!stage.has_paged(), "it pages, and a new disk is {is_new}");
    }
}

#[test]
fn a_key_that_has_never_had_a_success_is_not_safe() {
    let no_value = "UNCERTAIN (Undefined(OutOfDomain))";
    let of_both = |status: &str| [format!("{{customer=\"cove\"}} {status}"), status.to_owned()];
    for wait in ["", "for = '5s'", "for = '10s'"] {
        let rule = format!("value = '1 / mean(status < 500)'\nabove = 2\nmin_records = 10\n{wait}\n");
        let mut stage = Stage::keyed(1, &rule);
        stage.customers.iter_mut().for_each(|customers| customers.clear());
        stage.run(25_000);
        for (sums, status) in
            [([100, 0], no_value), ([100, 90], "SAFE"), ([10, 0], no_value), ([9, 0], "SAFE")]
        {
            stage.set(1, "cove", sums);
            let mut told = changes(&stage.run(if wait.contains("10s") { 20_000 } else { 3_000 }));
            told.sort_by_key(|change| !change.contains("cove"));
            assert_eq!(told, of_both(status), "with {sums:?} and `{wait}`");
        }
        stage.run(20_000);
        assert_eq!((stage.stored_alerts(), stage.has_paged()), (0, false));
    }
}

/// No customer has an error, so the first value is the logarithm of 0 and the second is 0/0.
#[test]
fn a_healthy_key_is_safe_although_its_formula_has_no_value() {
    for rule in [
        "value = 'log(mean(status >= 500))'\nabove = -2",
        "value = 'sqrt(mean(status >= 500)) / mean(status >= 500)'\nabove = 2",
    ] {
        let mut stage = Stage::keyed(1, rule);
        assert_eq!(changes(&stage.run(15_000)), ["SAFE"], "with {rule}");
        assert_eq!((stage.answer_for("acme"), stage.stored_alerts()), (Some("SAFE"), 0));
    }
}

/// Acme is the only customer, and has five times the successes that it must have, all at site 0.
fn with_a_healthy_total() -> Stage {
    let mut stage = Stage::keyed(1, "value = 'sum(status < 500)'\nbelow = 1000\n");
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.set(0, "acme", [5_000, 5_000]);
    stage.run(15_000);
    // The stage begins with a past in which nobody had a success.
    stage.changes.retain(|change| matches!(change.status, Status::Safe(_)));
    assert_eq!((stage.answer_for("acme"), stage.has_paged()), (Some("SAFE"), false));
    stage
}

#[test]
fn a_rule_is_not_said_to_be_back_while_the_total_of_a_key_is_withheld() {
    let mut stage = with_a_healthy_total();
    let has_side = |stage: &Stage| {
        let own = stage.changes.iter().rfind(|it| it.group.is_empty()).unwrap();
        own.status.decision().is_some_and(|found| found.has_side())
    };
    stage.caveat = Some(Caveat::LacksField("status".into()));
    stage.run(15_000);
    assert!(stage.was_uncertain_since(15.0) && has_side(&stage), "nothing is withheld yet");
    stage.set(0, "acme", [10, 10]);
    stage.run(3_000);
    let told = stage.changes.len();
    stage.run(15_000);
    assert!(!has_side(&stage) && !stage.has_paged(), "it is said to be back");
    assert_eq!(stage.look_up(&["acme"]).unwrap().partial, None);
    assert_eq!(stage.changes.len(), told);
    stage.caveat = None;
    stage.run(3_000);
    assert!(has_side(&stage) && stage.answer_for("acme") == Some("FIRING"));
}

#[test]
fn a_group_whose_total_is_withheld_gives_the_reason_that_holds_now() {
    let rule = |limit| {
        format!(
            "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nby = ['site.name']\nbelow = {limit}"
        )
    };
    let mut stage = Stage::with_config(1, &rule(100));
    stage.windows = [[1_000, 1_000]; 3];
    stage.run(5_000);
    let of_site_1 = |story: String| {
        let own = |change: &String| Some(change.strip_prefix("{site.name=\"site-1\"} ")?.to_owned());
        Vec::from_iter(changes(&story).iter().filter_map(own))
    };
    let lacks_field = "UNCERTAIN (Incomplete(SiteId(1), LacksField(\"x\")))";
    stage.caveat = Some(Caveat::LacksField("x".into()));
    stage.run(3_000);
    stage.apply_rules(&rule(5_000));
    assert_eq!(of_site_1(stage.run(15_000))[1..], [lacks_field]);
    stage.cut_off.insert((1, 0));
    assert_eq!(of_site_1(stage.run(15_000)), ["UNCERTAIN (MissingSites)"]);
    stage.cut_off.clear();
    assert_eq!(of_site_1(stage.run(15_000)), [lacks_field]);
    assert!(!stage.has_paged());
    stage.caveat = None;
    assert_eq!(of_site_1(stage.run(3_000)), ["FIRING"]);
}

/// Whether acme pages once site 2 has no room for it, and its window at site 0 has run empty.
fn pages_for_silence_beside_a_full_site() -> bool {
    let mut stage = with_a_healthy_total();
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"acme")]));
    stage.run(3_000);
    stage.set(0, "acme", [0, 0]);
    stage.run(15_000);
    stage.has_paged()
}

/// The full site turned one of acme's records away, and then acme fell silent.
#[test]
fn a_key_that_a_full_site_once_turned_away_is_paged_for_silence() {
    assert!(pages_for_silence_beside_a_full_site());
}

/// The customer has always failed one request in 50. One of those is among the first six that have the field.
#[test]
fn a_new_rule_on_a_new_field_does_not_page_on_a_customers_first_records() {
    let config = format!("{}{}", crate::stage::KEYED_CONFIG, crate::groups::ERRORS);
    let mut stage = Stage::with_config(1, &config);
    stage.run_to(20.0);
    stage.apply_rules(&config.replace("by-customer", "new").replace("status", "code"));
    let lacking = safezone_protocol::Gaps::up_to(Caveat::LacksField("code".into()), Stage::tick_ending(20.0));
    stage.gaps.fill(lacking);
    stage.run_to(20.2);
    assert_eq!(stage.rules().rules()[0].name, "new");
    for requests in (2..=16).step_by(2) {
        (0..3).for_each(|site| stage.set(site, "acme", [requests, (site == 0).into()]));
        stage.run(1_000);
    }
    assert!(!stage.has_paged(), "a healthy customer has paged");
    (0..3).for_each(|site| stage.set(site, "acme", [100, 100]));
    stage.run_to(143.0);
    assert!(stage.has_paged(), "it does not page once it has covered two minutes");
}

/// A healthy site's shipper has reported a loss long ago. The customer fails 15% of all records, against a limit of 10%.
#[test]
fn a_shippers_gap_that_has_ended_hides_no_crossing() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}window = '10m'"));
    stage.run_to(400.0);
    stage.gaps[0] = safezone_protocol::Gaps::up_to(Caveat::SourceDown, Stage::tick_ending(400.0));
    stage.run_to(530.0);
    stage.set(1, "acme", [1_000, 450]);
    stage.run_to(545.0);
    let has_paged = stage.has_paged();
    stage.gaps = Default::default();
    stage.run_to(560.0);
    assert!(stage.has_paged());
    assert!(has_paged, "the crossing has not paged");
}

#[test]
fn a_new_rule_on_a_new_field_pages_for_a_steady_mean_once_it_has_covered_unseen_for() {
    let rule = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 85";
    let mut stage = Stage::with_config(1, rule);
    stage.run_to(20.0);
    stage.gaps.fill(safezone_protocol::Gaps::up_to(Caveat::LacksField("x".into()), Stage::tick_ending(20.0)));
    stage.run(3_000);
    stage.windows = [[100, 9_200]; 3];
    stage.run_to(139.0);
    assert!(!stage.has_paged());
    stage.run_to(143.0);
    assert!(stage.has_paged());
}

/// Records say 20, but for one in 500 that says 10,000. One of those is among the first 30 that have the field.
#[test]
fn a_new_rule_on_a_new_field_does_not_page_for_one_record_of_a_long_tail() {
    let rule = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 85";
    let mut stage = Stage::with_config(1, rule);
    stage.run_to(20.0);
    stage.gaps.fill(safezone_protocol::Gaps::up_to(Caveat::LacksField("x".into()), Stage::tick_ending(20.0)));
    stage.run(3_000);
    assert!(!stage.has_paged());
    stage.windows = [[10, 10_180], [10, 200], [10, 200]];
    stage.run(3_000);
    assert!(!stage.has_paged(), "a healthy mean has paged");
}

//! Sites' labels and maintenance. Where there are regions, sites 0 and 1 are in `eu` and site 2 is in `us`.

use safezone_protocol::store::{Fleet, Maintenance};
use safezone_protocol::{NoKeys, SiteId, Tick};

use crate::groups::{ERRORS, FAILING, settled};
use crate::stage::{KEYED_CONFIG, SKEWED, START_MS, Stage, config};
use crate::tell::{assert_first, changes};

const EU: &str = "{site.region=\"eu\"}";
const US: &str = "{site.region=\"us\"}";
const UNCERTAIN: &str = "UNCERTAIN (MissingSites)";

fn label(fleet: &mut Fleet, site: usize, region: &str) {
    fleet.sites[site].labels.insert("region".into(), region.into());
}

fn with_regions(options: &str) -> Stage {
    let mut stage = Stage::with_config(1, &config("10s", options));
    stage.run_to(2.0);
    stage.edit_fleet(|fleet| (0..3).for_each(|site| label(fleet, site, ["eu", "eu", "us"][site])));
    stage.run_to(5.0);
    stage
}

fn grant_maintenance(stage: &mut Stage, site: usize, until_s: u64) {
    let maintenance = Maintenance { until_unix_ms: START_MS + 1_000 * until_s, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[site].maintenance = Some(maintenance));
}

#[test]
fn a_region_fires_while_another_lacks_a_site() {
    let mut stage = with_regions("by = ['site.region']");
    stage.cut_off.insert((1, 0));
    assert_eq!(changes(&stage.run_to(17.0)), [&format!("{EU} {UNCERTAIN}"), UNCERTAIN]);
    stage.windows[2] = SKEWED;
    assert_eq!(changes(&stage.run_to(20.0)), [&format!("{US} FIRING"), UNCERTAIN]);
}

#[test]
fn a_rule_fires_while_another_of_its_regions_is_away_for_maintenance() {
    let mut stage = with_regions("by = ['site.region']");
    grant_maintenance(&mut stage, 2, 3_600);
    stage.cut_off.insert((2, 0));
    assert_eq!(changes(&stage.run_to(20.0)).last().unwrap(), "UNCERTAIN (Maintenance)");
    stage.windows[1] = SKEWED;
    assert_eq!(changes(&stage.run_to(25.0)), [&format!("{EU} FIRING"), "FIRING"]);
    stage.windows[1] = stage.windows[0];
    assert_eq!(changes(&stage.run_to(30.0)), [&format!("{EU} SAFE"), "UNCERTAIN (Maintenance)"]);
}

#[test]
fn a_rule_for_one_region_ignores_the_other() {
    let mut stage = with_regions("sites = \"region == 'eu'\"");
    stage.windows[2] = SKEWED;
    stage.run_to(8.0);
    stage.cut_off.insert((2, 0));
    assert_eq!(changes(&stage.run_to(25.0)), [""; 0]);
}

#[test]
fn an_alert_moves_with_the_site_that_causes_it() {
    let mut stage = with_regions("by = ['site.region']");
    stage.windows[1] = SKEWED;
    assert_eq!(changes(&stage.run_to(8.0)), [&format!("{EU} FIRING"), "FIRING"]);
    stage.edit_fleet(|fleet| label(fleet, 1, "us"));
    assert_eq!(changes(&stage.run_to(11.0)), [format!("{EU} SAFE"), format!("{US} FIRING")]);
}

#[test]
fn a_region_that_has_lost_its_sites_is_resolved_and_then_uncertain() {
    let mut stage = with_regions("by = ['site.region']");
    stage.windows[2] = SKEWED;
    stage.run_to(8.0);
    stage.edit_fleet(|fleet| fleet.sites[2].retired = true);
    let expected = [format!("{US} SAFE"), format!("{US} UNCERTAIN (NoSites)"), "SAFE".into()];
    assert_eq!(changes(&stage.run_to(11.0)), expected);
}

#[test]
fn a_calm_region_that_has_lost_its_sites_is_not_left_safe() {
    let mut stage = with_regions("by = ['site.region']");
    stage.edit_fleet(|fleet| fleet.sites[2].retired = true);
    assert_eq!(changes(&stage.run_to(8.0)), [format!("{US} UNCERTAIN (NoSites)")]);
}

#[test]
fn a_new_label_does_not_interrupt_a_grouped_rules_partial_finding() {
    let mut stage = with_regions("by = ['site.region']");
    stage.windows[0] = SKEWED;
    stage.cut_off.insert((1, 0));
    stage.run_to(17.0);
    stage.edit_fleet(|fleet| _ = fleet.sites[2].labels.insert("rack".into(), "7".into()));
    assert_eq!(changes(&stage.run_to(20.0)), [""; 0]);
}

#[test]
fn a_site_may_be_away_until_its_maintenance_ends() {
    let mut stage = Stage::settled(1);
    grant_maintenance(&mut stage, 2, 30);
    stage.run_to(6.0);
    stage.cut_off.insert((2, 0));
    assert_eq!(changes(&stage.run_to(20.0)), [""; 0]);

    stage.windows[1] = SKEWED;
    assert_eq!(changes(&stage.run_to(23.0)), ["FIRING"]);
    let cut = stage.last_change.as_ref().unwrap().status.decision().unwrap().cut.clone();
    assert_eq!((cut.inputs.len(), &cut.excluded[..]), (2, &[SiteId(2)][..]));
    assert_first(&stage.run_to(31.0), UNCERTAIN, 30.0..=30.1);
}

#[test]
fn a_site_in_maintenance_counts_whenever_it_can_be_reached() {
    let mut stage = Stage::settled(1);
    grant_maintenance(&mut stage, 1, 1_000);
    stage.windows[1] = SKEWED;
    assert_eq!(changes(&stage.run_to(8.0)), ["FIRING"]);
    stage.cut_off.insert((1, 0));
    assert_eq!(changes(&stage.run_to(20.0)), ["SAFE"]);
    stage.cut_off.clear();
    stage.redial(1);
    assert_eq!(changes(&stage.run_to(23.0)), ["FIRING"]);
}

#[test]
fn maintenance_for_a_site_that_is_already_missing_ends_the_uncertainty() {
    let mut stage = Stage::settled(1);
    stage.cut_off.insert((2, 0));
    assert_eq!(changes(&stage.run_to(15.0)), [UNCERTAIN]);
    grant_maintenance(&mut stage, 2, 1_000);
    assert_eq!(changes(&stage.run_to(16.0)), ["SAFE"]);
}

#[test]
fn a_region_whose_sites_are_all_away_for_maintenance_pages_nobody() {
    let mut stage = with_regions("by = ['site.region']");
    let rule = config("10s", "by = ['site.region']").replace("entropy(origin)", "count()");
    stage.apply_rules(&rule);
    grant_maintenance(&mut stage, 2, 1_000);
    stage.run_to(10.0);
    stage.cut_off.insert((2, 0));
    let away = changes(&stage.run_to(40.0));
    assert!(!stage.has_paged() && away.contains(&format!("{US} UNCERTAIN (Maintenance)")), "{away:?}");
    stage.cut_off.clear();
    stage.redial(2);
    assert_eq!(changes(&stage.run_to(43.0)), [&format!("{US} SAFE"), "SAFE"]);
}

/// The edit makes every region start a new round, and that of `eu` waits for site 1.
#[test]
fn a_change_of_the_fleet_does_not_make_the_evidence_of_a_silent_site_look_newer_or_older() {
    let config = format!("{KEYED_CONFIG}{ERRORS}").replace("\"customer\"]", "'customer', 'site.region']");
    let mut stage = Stage::with_config(1, &config);
    stage.run_to(2.0);
    stage.edit_fleet(|fleet| (0..3).for_each(|site| label(fleet, site, ["eu", "eu", "us"][site])));
    stage.run_to(16.3);
    stage.cut_off.insert((1, 0));
    grant_maintenance(&mut stage, 1, 1_000);
    for _ in 0..130 {
        stage.run(10);
        let (leader, now) = stage.first();
        let checked_through = leader.view(now).unwrap().rules[0].checked_through;
        assert!((Stage::tick_ending(6.0)..=Stage::tick_ending(16.3)).contains(&checked_through));
    }
}

/// The cut that ends acme's wait is asked for at about 21.5 s.
#[test]
fn a_site_that_returns_from_maintenance_during_a_query_is_asked_too() {
    for tenths in 0..15 {
        let mut stage = settled(1, &format!("{ERRORS}for = '2s'"));
        stage.cut_off.insert((2, 0));
        grant_maintenance(&mut stage, 2, 1_000);
        stage.run_to(19.0);
        stage.set(1, "acme", FAILING);
        stage.run_to(20.5 + f64::from(tenths) / 10.0);
        stage.cut_off.clear();
        stage.redial(2);
        stage.run_to(24.0);
        assert!(!stage.was_uncertain_since(15.0), "back after {tenths} tenths");
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    }
}

#[test]
fn a_site_that_restarts_within_its_maintenance_makes_no_key_uncertain() {
    for (wait, second) in ["0s", "20s"].into_iter().flat_map(|wait| (60..69).map(move |it| (wait, it))) {
        let mut stage = settled(1, &format!("{ERRORS}for = '{wait}'"));
        stage.set(1, "acme", FAILING);
        stage.cut_off.insert((2, 0));
        grant_maintenance(&mut stage, 2, 1_000);
        stage.run_to(second.into());
        stage.cut_off.clear();
        stage.restart(2);
        for _ in 0..500 {
            stage.run(10);
            assert_eq!(stage.answer_for("acme"), Some("FIRING"), "for = {wait}, back at {second} s");
        }
    }
}

/// Site 1 is idle, so `eu` by itself would be blind only after its next heartbeat.
#[test]
fn a_rule_stays_blind_while_its_records_without_a_field_move_between_regions() {
    let mut stage = with_regions("by = ['site.region']");
    for turn in 0..20 {
        let since = Stage::tick_ending(5.0 + 3.0 * f64::from(turn));
        for (site, uncounted) in (0..).zip(&mut stage.uncounted) {
            let keyless_since = (site == turn % 2 * 2).then_some(since);
            uncounted.no_keys = vec![(0, NoKeys { since: Tick(0), keyless_since })];
        }
        if turn == 10 {
            stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("rack".into(), "7".into()));
        }
        let changes = changes(&stage.run(3_000));
        assert!(turn < 5 || !changes.contains(&"SAFE".into()), "{changes:?} in turn {turn}");
    }
    stage.uncounted[1].no_keys.clear();
    stage.uncounted[2].no_keys.clear();
    assert_eq!(changes(&stage.run(13_000)).last().unwrap(), "SAFE");
}

fn sites_behind_the_rules_safe(stage: &Stage) -> Vec<String> {
    let own = stage.changes.iter().rfind(|it| it.group.is_empty()).unwrap();
    assert!(matches!(own.status, safezone_protocol::Status::Safe(_)));
    stage.sites_in_cut(own.epoch.0)
}

#[test]
fn the_safe_of_a_rule_with_regions_names_a_cut_of_all_its_sites() {
    assert_eq!(
        sites_behind_the_rules_safe(&with_regions("by = ['site.region']")),
        ["site-0", "site-1", "site-2"]
    );
}

#[test]
fn the_safe_of_a_rule_names_a_cut_of_all_its_sites_after_one_region_has_recovered() {
    let mut stage = with_regions("by = ['site.region']");
    let calm = std::mem::replace(&mut stage.windows[2], SKEWED);
    assert!(changes(&stage.run(5_000)).contains(&"FIRING".into()));
    stage.windows[2] = calm;
    stage.run(5_000);
    assert_eq!(sites_behind_the_rules_safe(&stage), ["site-0", "site-1", "site-2"]);
}

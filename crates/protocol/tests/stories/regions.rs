//! Sites' labels and maintenance. Where there are regions, sites 0 and 1 are in `eu` and site 2 is in `us`.

use safezone_protocol::SiteId;
use safezone_protocol::store::{Fleet, Maintenance};

use crate::stage::{SKEWED, START_MS, Stage, config};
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

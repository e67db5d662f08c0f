//! No edit resolves a page, or repeats one, unless it says so.

use safezone_protocol::coordinator::STEP_MS;
use safezone_protocol::store::{OpenIncidents, Refusal};

use crate::groups::{ERRORS, FAILING};
use crate::incidents::told;
use crate::stage::{KEYED_CONFIG, SKEWED, Stage, config};

const IN_EUROPE: &str = "sites = \"region == 'eu'\"";

/// A plain rule, one by region, a keyed one, and one by key and region. Each counts only the sites in Europe.
fn configs() -> [String; 4] {
    let keyed = format!("{KEYED_CONFIG}{ERRORS}{IN_EUROPE}");
    let by_both = keyed.replace("\"customer\"]", "'customer', 'site.region']");
    [config("10s", IN_EUROPE), config("10s", &format!("{IN_EUROPE}\nby = ['site.region']")), keyed, by_both]
}

fn label(stage: &mut Stage, site: usize, region: &str) {
    stage.edit_fleet(|fleet| _ = fleet.sites[site].labels.insert("region".into(), region.into()));
}

fn fail(stage: &mut Stage) {
    stage.windows[1] = SKEWED;
    stage.set(1, "acme", FAILING);
}

/// Site 1 is the only one left in Europe: the other was retired.
fn with_one_site(config: &str) -> Stage {
    let mut stage = Stage::with_config(1, config);
    for site in [0, 1] {
        stage.run(3_000);
        label(&mut stage, site, "eu");
    }
    stage.run(3_000);
    stage.edit_fleet(|fleet| fleet.sites[0].retired = true);
    stage.run(3_000);
    stage
}

fn paged(config: &str) -> Stage {
    let mut stage = with_one_site(config);
    fail(&mut stage);
    stage.run(10_000);
    assert_eq!(told(&stage), ["firing"], "{config}");
    stage
}

/// Each leaves the rule of that file with no site. The last selects only the site that was retired.
const DESERTIONS: [fn(&mut Stage, &str); 3] = [
    |stage, _| label(stage, 1, "ue"),
    |stage, config| stage.apply_rules(&config.replace("'eu'", "'ue'")),
    |stage, config| stage.apply_rules(&config.replace("region == 'eu'", "name == 'site-0'")),
];

fn versions(stage: &Stage) -> (u64, u64) {
    (stage.back_up().rules.version, stage.back_up().fleet.version)
}

fn refusal(stage: &mut Stage) -> Option<Refusal> {
    stage.first().0.refusal()
}

#[test]
fn an_edit_that_takes_the_last_site_of_an_incident_is_refused_unless_that_is_meant_and_then_ends_it() {
    for (config, desert) in configs().iter().flat_map(|it| DESERTIONS.map(|desert| (it, desert))) {
        let mut stage = paged(config);
        let before = versions(&stage);
        desert(&mut stage, config);
        stage.run(150_000);
        assert!(matches!(refusal(&mut stage), Some(Refusal::LeavesNoSite { .. })), "{config}");
        assert_eq!((versions(&stage), told(&stage)), (before, vec!["firing"]), "{config}");

        stage.open_incidents = OpenIncidents::End;
        desert(&mut stage, config);
        stage.run(3_000);
        assert_eq!((refusal(&mut stage), told(&stage)), (None, vec!["firing", "resolved"]), "{config}");
    }
}

#[test]
fn such_an_edit_needs_no_flag_while_no_incident_is_open() {
    for (config, desert) in configs().iter().flat_map(|it| DESERTIONS.map(|desert| (it, desert))) {
        let mut stage = with_one_site(config);
        desert(&mut stage, config);
        let transcript = stage.run(3_000);
        assert!(refusal(&mut stage).is_none() && transcript.contains("NoSites"), "{config}: {transcript}");
    }
}

#[test]
fn retiring_a_rules_last_site_needs_no_flag_and_ends_its_page() {
    for config in configs() {
        let mut stage = paged(&config);
        stage.edit_fleet(|fleet| fleet.sites[1].retired = true);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn the_next_leader_ends_the_page_if_the_last_has_stored_only_the_edit() {
    for config in configs() {
        let mut stage = paged(&config);
        let before = versions(&stage);
        stage.open_incidents = OpenIncidents::End;
        label(&mut stage, 1, "us");
        while versions(&stage) == before {
            stage.run(STEP_MS);
        }
        for (claim_ms, pages) in [(60_000, &["firing"][..]), (0, &["firing", "resolved"])] {
            stage.claim_ms = claim_ms;
            stage.restore(stage.back_up());
            stage.run(15_000);
            assert_eq!(told(&stage), pages, "{config}");
        }
    }
}

/// The failure begins at each instant around the edit, whose commit takes long.
#[test]
fn an_incident_that_opens_as_such_an_edit_is_made_either_stops_that_or_never_pages() {
    for (config, desert) in configs().iter().flat_map(|it| DESERTIONS.map(|desert| (it, desert))) {
        let mut outcomes = std::collections::BTreeSet::new();
        for lead_ms in (0..2_400).step_by(80) {
            let mut stage = with_one_site(config);
            stage.edit_ms = 300;
            fail(&mut stage);
            stage.run(lead_ms);
            desert(&mut stage, config);
            stage.run(6_000);
            outcomes.insert((refusal(&mut stage).is_some(), told(&stage)));
        }
        assert_eq!(outcomes, [(false, vec![]), (true, vec!["firing"])].into(), "{config}");
    }
}

#[test]
fn a_key_that_fails_around_an_edit_of_its_decimals_pages_once() {
    let rules = |decimals| {
        let fields =
            format!("status.type = 'number'\ncustomer = {{ type = 'number', decimals = {decimals} }}");
        format!("window = '20s'\n[fields]\n{fields}\n[[rule]]\nname = 'errors'\nby = ['customer']\n{ERRORS}")
    };
    let mut refused = std::collections::BTreeSet::new();
    for fails_at in (0..40).map(|nth| 12.0 + 0.1 * f64::from(nth)).chain([20.0]) {
        let mut stage = Stage::with_config(1, &rules(1));
        stage.edit_ms = 300;
        let mut events = [(fails_at, true), (15.0, false)];
        events.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (seconds, is_failure) in events {
            stage.run_to(seconds);
            if is_failure { stage.set(0, "1.5", FAILING) } else { stage.apply_rules(&rules(2)) }
        }
        stage.run_to(60.0);
        assert_eq!(told(&stage), ["firing"], "it fails at {fails_at} s");
        refused.insert(refusal(&mut stage).is_some());
    }
    assert_eq!(refused.len(), 2);
}

#[test]
fn a_site_at_fault_that_is_renamed_keeps_its_page() {
    for config in configs() {
        let mut stage = paged(&config);
        stage.stop(1);
        stage.run(15_000);
        stage.edit_fleet(|fleet| fleet.sites[1].name = "renamed".into());
        stage.run(3_000);
        stage.restart(1);
        let transcript = stage.run(15_000);
        assert!(transcript.contains("FIRING") && told(&stage) == ["firing"], "{config}: {transcript}");
    }
}

#[test]
fn grouping_a_rule_that_fires_by_a_label_that_no_site_has_is_refused() {
    let mut stage = paged(&config("10s", IN_EUROPE));
    stage.apply_rules(&config("10s", "by = ['site.regoin']"));
    stage.run(5_000);
    assert!(matches!(refusal(&mut stage), Some(Refusal::LeavesNoSite { .. })));
    assert_eq!(told(&stage), ["firing"]);
}

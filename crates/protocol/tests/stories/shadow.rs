//! An incident is a shadow until it has been found failing under a rule that may page.

use std::collections::{BTreeMap, BTreeSet};

use crate::floods::ERRORS;
use crate::incidents::{last_of_incident, set_failing};
use crate::mass_changes::set_errors;
use crate::pages::configs;
use crate::stage::{KEYED_CONFIG, Stage};

/// For each run of changes that are alike in this: the incident's number, whether it is live, and whether it is a shadow.
fn spells(stage: &Stage) -> Vec<(usize, bool, bool)> {
    let incidents = Vec::from_iter(stage.changes.iter().filter_map(|change| change.incident));
    let mut ids = Vec::from_iter(incidents.iter().map(|it| it.id));
    ids.dedup();
    let number = |id| ids.iter().position(|known| *known == id).unwrap();
    let mut spells = Vec::from_iter(incidents.iter().map(|it| (number(it.id), it.is_live(), it.is_shadow)));
    spells.dedup();
    spells
}

fn fail_from(stage: &mut Stage, seconds: f64, is_failing: bool) {
    stage.run_to(seconds);
    (0..3).for_each(|site| set_failing(stage, site, is_failing));
}

#[test]
fn an_open_shadow_is_stated_again_under_its_id_as_soon_as_its_rule_may_page() {
    for (shadow, paging) in configs("shadow = true").iter().zip(configs("")) {
        for has_takeover in [false, true] {
            let mut stage = Stage::with_config(1, shadow);
            fail_from(&mut stage, 5.0, true);
            stage.run_to(15.0);
            stage.restore(stage.back_up());
            stage.run_to(30.0);
            assert_eq!(spells(&stage), [(0, true, true)], "{shadow}");
            stage.apply_rules(&paging);
            if has_takeover {
                stage.run(50);
                stage.restore(stage.back_up());
            }
            stage.run_to(33.0);
            assert_eq!(spells(&stage), [(0, true, true), (0, true, false)], "{shadow}");
        }
    }
}

#[test]
fn an_incident_that_has_paged_stays_a_page_and_the_next_is_a_shadow() {
    for (shadow, paging) in configs("shadow = true").iter().zip(configs("")) {
        let mut stage = Stage::with_config(1, &paging);
        fail_from(&mut stage, 5.0, true);
        stage.run_to(15.0);
        stage.apply_rules(shadow);
        fail_from(&mut stage, 25.0, false);
        fail_from(&mut stage, 35.0, true);
        stage.run_to(45.0);
        assert!(last_of_incident(&stage).incident.unwrap().is_live());
        assert_eq!(spells(&stage), [(0, true, false), (0, false, false), (1, true, true)], "{shadow}");
    }
}

#[test]
fn a_shadow_that_only_the_old_limit_caught_never_pages_and_one_beyond_the_new_limit_does() {
    for options in ["", "keep_firing_for = '5s'", "for = '2s'"] {
        let rule = |more: &str| format!("value = 'mean(status >= 500)'\n{options}\n{more}");
        let mut stage = Stage::keyed(1, &rule("above = 0.1\nshadow = true"));
        stage.set(0, "acme", [1_000, 600]);
        stage.set(0, "bolt", [10_000, 9_000]);
        stage.run_to(15.0);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
        stage.apply_rules(&format!("{KEYED_CONFIG}{}", rule("above = 0.5")));
        stage.run_to(30.0);
        let paged = stage.changes.iter().filter(|it| it.incident.is_some_and(|it| !it.is_shadow));
        let paged =
            Vec::from_iter(paged.map(|it| (&*it.group.0[0].1, it.status.decision().map(|it| it.value))));
        assert_eq!(paged, [("bolt", Some(Some(0.75)))], "{options}");
    }
}

#[test]
fn incidents_that_leave_the_shadow_together_name_their_cuts_and_stay_in_one_storm() {
    for has_takeover in [false, true] {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}shadow = true"));
        set_errors(&mut stage, 30, 100);
        stage.run_to(100.0);
        if has_takeover {
            stage.restore(stage.back_up());
        }
        stage.run_to(110.0);
        for options in ["", "keep_firing_for = '5s'"] {
            stage.apply_rules(&format!("{KEYED_CONFIG}{ERRORS}{options}"));
            stage.run(3_000);
        }
        let mut pages = BTreeMap::new();
        for change in &stage.changes {
            let Some(incident) = change.incident.filter(|it| !it.is_shadow) else { continue };
            assert!(pages.contains_key(&incident.id) || change.status.decision().is_some_and(|it| it.across));
            assert_eq!(*pages.entry(incident.id).or_insert(incident.storm), incident.storm);
        }
        assert_eq!((pages.len(), pages.values().flatten().count()), (30, 26));
        let stored = stage
            .back_up()
            .alerts
            .iter()
            .filter_map(|(_, state)| state.incident)
            .map(|it| (it.id, it.storm))
            .collect();
        assert_eq!(pages, stored);
    }
}

#[test]
fn an_edit_that_reads_a_new_field_takes_a_rule_out_of_the_shadow_or_into_it_at_once() {
    let config = |fields: &str, options: &str| {
        format!("{KEYED_CONFIG}{ERRORS}{options}").replace("fields = {", &format!("fields = {{ {fields}"))
    };
    for (before, after) in [(true, false), (false, true)] {
        let mut stage = Stage::with_config(1, &config("", &format!("shadow = {before}")));
        stage.run_to(10.0);
        stage.apply_rules(&config(
            "kind.type = 'string',",
            &format!("shadow = {after}\nwhere = 'kind == \"a\"'"),
        ));
        fail_from(&mut stage, 15.0, true);
        stage.run_to(18.0);
        assert_eq!(stage.rules().switches().count(), 1);
        assert_eq!(spells(&stage), [(0, true, after)]);
    }
}

#[test]
fn a_shadow_that_reads_a_new_field_as_it_goes_live_pages_only_for_what_the_new_version_finds_too() {
    for has_takeover in [false, true] {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}shadow = true"));
        stage.set(0, "acme", [1_000, 1_000]);
        stage.run_to(10.0);
        stage.left_out = vec!["acme", "cove"];
        let fields = KEYED_CONFIG.replace("fields = {", "fields = { kind.type = 'string',");
        stage.apply_rules(&format!("{fields}{ERRORS}where = 'kind != \"bot\"'"));
        stage.set(0, "cove", [1_000, 1_000]);
        stage.run_to(15.0);
        if has_takeover {
            stage.restore(stage.back_up());
        }
        stage.run_to(25.0);
        assert_eq!(paged(&stage), [""; 0].into(), "the noisy version pages");

        stage.set(0, "bolt", [1_000, 1_000]);
        stage.left_out = vec!["cove"];
        stage.run_to(28.0);
        assert_eq!((paged(&stage), stage.rules().switches().count()), (["acme", "bolt"].into(), 1));
    }
}

#[test]
fn it_does_so_although_its_rule_is_nearly_always_lent_to_an_errand() {
    for start_ms in [0, 30, 60] {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '10s'\nshadow = true"));
        stage.lend_slow_rules();
        stage.set(0, "acme", [1_000, 1_000]);
        stage.run_to(30.0);
        stage.left_out = vec!["acme"];
        let fields = KEYED_CONFIG.replace("fields = {", "fields = { kind.type = 'string',");
        stage.apply_rules(&format!("{fields}{ERRORS}for = '10s'\nwhere = 'kind != \"bot\"'"));
        stage.run(10_000 + start_ms);
        assert_eq!(paged(&stage), [""; 0].into());
        (stage.errand_ms, stage.left_out) = (200, Vec::new());
        stage.run(23_000);
        assert_eq!((paged(&stage), stage.rules().switches().count()), (["acme"].into(), 1), "{start_ms}");
    }
}

fn paged(stage: &Stage) -> BTreeSet<&str> {
    let pages = stage.changes.iter().filter(|it| it.incident.is_some_and(|it| !it.is_shadow));
    pages.map(|it| &*it.group.0[0].1).collect()
}

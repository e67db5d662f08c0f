//! An incident is a shadow while its rule has been a shadow rule ever since it opened.

use crate::incidents::{last_of_incident, set_failing};
use crate::pages::configs;
use crate::stage::Stage;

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

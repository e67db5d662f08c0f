//! A site is lost together with the leader. That neither hides a failure elsewhere, nor pages for a calm value.

use crate::floods::{ERRORS, junk};
use crate::incidents::told;
use crate::stage::{KEYED_CONFIG, Stage};

const PLAIN: &str = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 0.1";

fn keyed() -> String {
    format!("{KEYED_CONFIG}value = 'mean(status >= 500)'\nabove = 0.1")
}

fn set(stage: &mut Stage, site: usize, sums: [i128; 2]) {
    stage.windows[site] = sums;
    stage.set(site, "acme", sums);
}

fn calm(config: &str) -> Stage {
    let mut stage = Stage::with_config(3, config);
    stage.keeps_marks = true;
    (0..3).for_each(|site| set(&mut stage, site, [10, 0]));
    stage.run_to(30.0);
    stage.changes.clear();
    stage
}

fn lose_site_2_and_the_leader(stage: &mut Stage) {
    stage.dead = stage.back_up().leader.map(|it| it.0);
    stage.cut_off.extend((0..3).map(|coordinator| (2, coordinator)));
}

/// With so many debts, the store has no room for site 2's last word.
#[test]
fn a_customer_that_fails_elsewhere_just_then_is_paged_whatever_the_store_has() {
    for (debts, offset_ms) in [0, 11_000].into_iter().flat_map(|it| [0, 500, 1_000].map(|ms| (it, ms))) {
        let mut stage = Stage::keyed(3, ERRORS);
        stage.keeps_marks = true;
        (0..debts).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
        stage.run(30_000 + offset_ms);
        lose_site_2_and_the_leader(&mut stage);
        stage.set(0, "acme", [2_000, 2_000]);
        stage.run(4_000);
        assert_eq!(told(&stage), ["firing"], "{debts} {offset_ms}");
    }
}

/// Site 2's good records have made up for site 0's errors for only 3 s, so the regular copy in the store may be from before.
#[test]
fn a_value_that_the_site_has_only_just_kept_calm_is_not_paged() {
    for (config, has_mirror) in [(keyed(), true), (keyed(), false), (PLAIN.into(), true)] {
        for offset_ms in [0, 3_000, 6_000] {
            let mut stage = calm(&config);
            stage.run(offset_ms);
            stage.loses_mirroring = !has_mirror;
            set(&mut stage, 2, [5_000, 0]);
            set(&mut stage, 0, [110, 100]);
            stage.run(3_000);
            lose_site_2_and_the_leader(&mut stage);
            if !has_mirror {
                (0..3).for_each(|id| stage.restart_coordinator(id));
            }
            stage.run(30_000);
            assert!(stage.is_unconfirmed(), "{offset_ms} {has_mirror} {config}");
            assert_eq!(told(&stage), [""; 0], "{offset_ms} {has_mirror} {config}");
        }
    }
}

/// A small site gives the sums of all its keys under such a rule, so even its stored word shows that it lacked this one.
#[test]
fn a_customer_that_falls_silent_elsewhere_is_paged_by_a_leader_with_no_mirror() {
    let mut stage = Stage::with_config(1, &format!("{KEYED_CONFIG}value = 'sum(status)'\nbelow = 1"));
    stage.keeps_marks = true;
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.set(0, "cove", [5, 5]);
    stage.set(2, "dune", [5, 5]);
    stage.run_to(30.0);
    stage.changes.clear();
    stage.cut_off.insert((2, 0));
    stage.set(0, "cove", [0, 0]);
    stage.restore(stage.back_up());
    stage.run(6_000);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_slight_failure_elsewhere_just_then_is_paged_with_or_without_stored_words() {
    for has_stored_words in [false, true] {
        let mut stage = Stage::with_config(3, &keyed());
        stage.keeps_marks = has_stored_words;
        stage.run_to(30.0);
        lose_site_2_and_the_leader(&mut stage);
        stage.set(0, "acme", [2_000, 1_000]);
        stage.run(4_000);
        assert_eq!(told(&stage), ["firing"], "{has_stored_words}");
    }
}

/// Under a long `for`, a site that restarts answers queries at once, and states its keys only at the next heartbeat.
#[test]
fn a_site_that_has_only_answered_queries_since_its_restart_keeps_its_last_word() {
    for offset_ms in [0, 3_000, 6_000] {
        let mut stage =
            Stage::with_config(3, &format!("{KEYED_CONFIG}value = 'sum(status)'\nbelow = 100\nfor = '10s'"));
        stage.keeps_marks = true;
        stage.customers.iter_mut().for_each(|customers| customers.clear());
        [(0, "acme", 50), (2, "acme", 500), (2, "bolt", 5)]
            .into_iter()
            .for_each(|(site, customer, sum)| stage.set(site, customer, [sum, sum]));
        stage.run(45_000);
        stage.link(2, false);
        stage.run(15_000 + offset_ms);
        stage.restart(2);
        stage.link(2, true);
        stage.run(2_000);
        lose_site_2_and_the_leader(&mut stage);
        stage.run(40_000);
        let incidents = stage.changes.iter().filter_map(|it| Some((&*it.group.0.first()?.1, it.incident?)));
        let mut incidents = Vec::from_iter(incidents.map(|(customer, it)| (customer, it.is_live())));
        incidents.dedup();
        assert_eq!(incidents, [("bolt", true)], "{offset_ms}");
    }
}

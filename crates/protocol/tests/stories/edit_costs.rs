//! An edit costs nothing for the rules and the sites that it leaves alone, however many keys fire.

use std::sync::Arc;

use safezone_protocol::store::{Fleet, Member, Stored};

use crate::floods::junk;
use crate::groups::{ERRORS, FAILING};
use crate::stage::{KEYED_CONFIG, Stage};

const KEYS: usize = 5_000;

/// A whole number of heartbeats.
const MEASURED_MS: u64 = 18_000;

/// Two of the stage's three sites are members, and every key fires. The file has 20 kB of comments.
fn firing(options: &str) -> Stage {
    let comments: String = (0..200).map(|nth| format!("# {}\n", junk(nth, 100))).collect();
    let mut stage = Stage::with_config(1, &format!("{comments}{KEYED_CONFIG}{ERRORS}{options}\n"));
    stage.stop(2);
    stage.restore(Stored {
        fleet: Arc::new(Fleet::of(["site-0", "site-1"].map(String::from))),
        ..stage.back_up()
    });
    for (site, key) in (0..3).flat_map(|site| (0..KEYS).map(move |key| (site, key))) {
        stage.set(site, &junk(key, 20), FAILING);
    }
    stage.run(40_400);
    assert_eq!(stage.stored_alerts(), KEYS);
    stage
}

/// Checks that an edit costs the first two sites under 2 kB each, restates no group, and leaves the rule working.
fn assert_cheap(edit: impl Fn(&mut Stage)) {
    for options in ["", "max_groups = 6000"] {
        let mut stage = firing(options);
        let mut bytes_after = |edit: &dyn Fn(&mut Stage)| {
            stage.site_bytes = [0; 3];
            stage.changes.retain(|change| change.group.is_empty());
            edit(&mut stage);
            stage.run(MEASURED_MS);
            stage.site_bytes[0].max(stage.site_bytes[1])
        };
        let (idle, edited) = (bytes_after(&|_| ()), bytes_after(&edit));
        println!("{edited} bytes, against {idle} with no edit");
        assert!(edited < idle + 2_000, "{edited} bytes, against {idle}");
        assert!(stage.changes.iter().all(|change| change.group.is_empty()), "a group is restated");
        stage.changes.retain(|change| change.rule != "traffic");
        assert!(!stage.was_uncertain_since(40.0));
        stage.set(0, "acme", [1_000, 900]);
        stage.run(30_000);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    }
}

#[test]
fn comments_cost_next_to_nothing() {
    assert_cheap(|stage| stage.apply_rules(&format!("# First\n{}# Last\n", stage.rules().source())));
}

#[test]
fn a_rule_that_is_put_ahead_of_another_costs_that_one_nothing() {
    let ahead = "[[rule]]\nname = 'traffic'\nvalue = 'count()'\nabove = 1e9\n[[rule]]";
    assert_cheap(|stage| stage.apply_rules(&stage.rules().source().replace("[[rule]]", ahead)));
}

#[test]
fn a_label_that_no_rule_reads_costs_next_to_nothing() {
    assert_cheap(|stage| {
        stage.edit_fleet(|fleet| _ = fleet.sites[1].labels.insert("rack".into(), "7".into()))
    });
}

#[test]
fn one_more_site_costs_the_others_next_to_nothing() {
    assert_cheap(|stage| {
        stage.edit_fleet(|fleet| fleet.sites.push(Member::new("site-2".into())));
        stage.run(400);
        stage.redial(2);
    });
}

#[test]
fn a_site_that_is_added_to_a_running_rule_counts_in_time() {
    let mut stage = firing("");
    stage.set(2, "acme", [1_000, 900]);
    stage.edit_fleet(|fleet| fleet.sites.push(Member::new("site-2".into())));
    stage.run(400);
    stage.redial(2);
    stage.run(2_600);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
}

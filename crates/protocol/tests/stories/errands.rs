//! Slow keyed rules are judged by errands, which may take long to come back.

use safezone_protocol::Status;

use crate::floods::{ERRORS, junk};
use crate::stage::{KEYED_CONFIG, Stage};

const NEVER: u64 = u64::MAX;

/// The first rule is slow, and `quick` is not.
fn rules() -> String {
    format!("{ERRORS}for = '10s'\n[[rule]]\nname = 'quick'\nby = ['customer']\n{ERRORS}")
}

fn settled(coordinators: u8, errand_ms: u64) -> Stage {
    let mut stage = Stage::keyed(coordinators, &rules());
    stage.lend_slow_rules();
    stage.errand_ms = errand_ms;
    stage.run_to(20.0);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
    stage
}

fn has_fired(stage: &Stage, rule: &str) -> bool {
    stage.changes.iter().any(|it| it.rule == rule && matches!(it.status, Status::Firing(_)))
}

fn served(stage: &mut Stage) -> Vec<String> {
    let (leader, now) = stage.first();
    leader.view(now).iter().flat_map(|view| &view.rules).map(|rule| rule.name.clone()).collect()
}

#[test]
fn a_quick_rule_fires_in_time_and_stays_served_while_an_errand_never_comes_back() {
    let mut stage = settled(1, 0);
    stage.errand_ms = NEVER;
    stage.set(0, "acme", [1_000, 900]);
    stage.run(3_000);
    assert!(has_fired(&stage, "quick") && stage.first().0.lent_rules().eq(["by-customer"]));
    for _ in 0..300 {
        stage.run(100);
        assert!(served(&mut stage).contains(&"quick".into()));
    }
    assert_eq!(stage.answer_for("acme"), None, "a rule that is not judged is served");
    stage.errand_ms = 0;
    stage.run(20_000);
    assert!(has_fired(&stage, "by-customer") && !stage.was_uncertain_since(5.0));
}

#[test]
fn a_slow_rule_fires_and_no_site_is_blamed_however_long_its_errands_take() {
    for errand_ms in [0, 100, 500, 1_500] {
        let mut stage = settled(1, errand_ms);
        stage.set(0, "acme", [1_000, 900]);
        stage.run(40_000);
        assert!(has_fired(&stage, "by-customer") && !stage.was_uncertain_since(0.0), "{errand_ms} ms");
    }
}

#[test]
fn orders_that_are_sent_during_an_errand_end_no_stream_of_its_rules() {
    let mut stage = settled(1, 700);
    (0..300).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [100, 100]));
    stage.run_to(60.0);
    stage.set(0, "acme", [1_000, 900]);
    let said = stage.run(20_000);
    assert!(said.contains("push acme") && !said.contains("start"), "{said}");
}

#[test]
fn a_rule_that_is_lent_is_not_safe_beyond_the_lease_of_a_site_that_is_lost_meanwhile() {
    let mut stage = settled(1, 0);
    stage.errand_ms = NEVER;
    stage.cut_off.insert((2, 0));
    stage.run(10_000);
    assert_eq!((stage.answer_for("acme"), served(&mut stage)), (None, vec!["quick".into()]));
    stage.errand_ms = 0;
    stage.run(3_000);
    assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"));
}

#[test]
fn a_leader_that_steps_down_during_an_errand_keeps_those_rules_as_its_mirror() {
    let kept = [0, NEVER].map(|errand_ms| {
        let mut stage = settled(3, 0);
        stage.set(0, "acme", [1_000, 900]);
        stage.run_to(50.0);
        stage.errand_ms = errand_ms;
        stage.run(100);
        stage.give_way(0);
        stage.coordinator(0).0.mirrored_statements()
    });
    assert!(kept[0] > 0 && kept[0] == kept[1], "{kept:?}");
}

#[test]
fn an_edit_that_is_stored_during_an_errand_keeps_the_rules_that_are_lent() {
    let mut stage = settled(1, 400);
    stage.edit_ms = 100;
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(30.0);
    let first = format!("[[rule]]\nname = 'first'\nby = ['customer']\nfor = '1m'\n{ERRORS}[[rule]]");
    stage.apply_rules(&format!("{KEYED_CONFIG}{}", rules()).replacen("[[rule]]", &first, 1));
    stage.run_to(50.0);
    assert!(has_fired(&stage, "by-customer") && served(&mut stage) == ["first", "by-customer", "quick"]);
    let is_doubted = |it: &&safezone_protocol::Change| matches!(it.status, Status::Uncertain { .. });
    assert!(stage.changes.iter().filter(is_doubted).all(|it| it.rule == "first"));
}

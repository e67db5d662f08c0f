//! An edit lists the value of a category in `by` that has been failing as "other".

use safezone_protocol::{Caveat, Reason, Status};

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::stage::Stage;

fn rules(values: &str) -> String {
    let fields = format!("status.type = 'number'\ncustomer = {{ type = 'category', values = [{values}] }}");
    format!("[fields]\n{fields}\n[[rule]]\nname = 'errors'\nby = ['customer']\n{ERRORS}for = '8s'")
}

/// "Other" fires. Two seconds after the edit, all failures in the window are cove's.
fn after_listing(values: &str) -> Stage {
    let mut stage = Stage::with_config(1, &rules("'acme', 'bolt'"));
    stage.set(0, "other", FAILING);
    stage.run(25_000);
    assert_eq!(stage.answer_for("other"), Some("FIRING"));
    stage.apply_rules(&rules(values));
    stage.caveat = Some(Caveat::LacksField("customer".into()));
    stage.set(0, "cove", FAILING);
    stage.run(2_000);
    stage.caveat = None;
    stage.set(0, "other", HEALTHY);
    stage.run(3_000);
    stage
}

#[test]
fn a_value_that_was_failing_as_other_is_not_safe_once_it_is_listed() {
    let mut stage = after_listing("'acme', 'bolt', 'cove'");
    assert_eq!(stage.answer_for("cove"), Some("UNCERTAIN"));
    stage.run(6_000);
    assert_eq!((stage.answer_for("cove"), stage.answer_for("bolt")), (Some("FIRING"), Some("SAFE")));
    // The next incident is pending, and then fires, like any other.
    stage.set(0, "acme", FAILING);
    stage.run(4_000);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
    stage.run(7_000);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
}

#[test]
fn a_value_that_was_pending_as_other_is_not_safe_once_it_is_listed() {
    let mut stage = Stage::with_config(1, &rules("'acme', 'bolt'"));
    stage.run(15_000);
    stage.set(0, "other", FAILING);
    stage.run(6_000);
    assert_eq!(stage.answer_for("other"), Some("SAFE"));
    stage.apply_rules(&rules("'acme', 'bolt', 'cove'"));
    stage.set(0, "cove", FAILING);
    stage.set(0, "other", HEALTHY);
    stage.run(5_000);
    assert_eq!(stage.answer_for("cove"), Some("UNCERTAIN"));
    stage.run(6_000);
    assert_eq!(stage.answer_for("cove"), Some("FIRING"));
}

/// A known issue: see journal/bug-edit-of-a-by-field-resolves-page.md.
#[test]
#[should_panic(expected = "no alert fires")]
fn a_page_stays_open_when_the_value_that_is_failing_as_other_is_listed() {
    let stage = after_listing("'acme', 'bolt', 'cove'");
    assert!(["other", "cove"].iter().any(|key| stage.answer_for(key) == Some("FIRING")), "no alert fires");
}

/// The same known issue.
#[test]
#[should_panic(expected = "a pending key is in doubt")]
fn listing_a_value_casts_no_doubt_if_only_a_listed_one_is_pending() {
    let rules = |values| rules(values).replace("8s", "40s");
    let mut stage = Stage::with_config(1, &rules("'acme', 'bolt'"));
    stage.run(15_000);
    stage.set(0, "acme", FAILING);
    stage.run(20_000);
    stage.apply_rules(&rules("'acme', 'bolt', 'cove'"));
    stage.run(4_000);
    let is_doubt = |status: &Status| matches!(status, Status::Uncertain { reason: Reason::UnknownPast, .. });
    assert!(!stage.changes.iter().any(|change| is_doubt(&change.status)), "a pending key is in doubt");
}

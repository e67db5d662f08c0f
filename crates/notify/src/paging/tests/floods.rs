//! Very many groups of one rule.

use super::*;

#[test]
fn two_changes_of_a_group_in_one_storm_are_taken_in_order() {
    let mut story = Story::new("by = ['key']");
    let across = |decision, records| {
        let partial = Some(Decision { sums: vec![records, 0, 0], ..decision });
        Status::Uncertain { reason: Reason::MissingSites, missing: vec![SiteId(0)], partial }
    };
    story.store_change(0, key("a"), across(at_other_sites(true), 10));
    story.store_change(0, key("b"), across(decision(true), 20));
    story.store_change(0, key("a"), across(decision(true), 30));
    story.expect(0, "", &["+SafezonePartialFinding a", "+SafezonePartialFinding b"]);
    story.store_change(1, key("a"), status("safe-at-fewer-sites"));
    story.expect(1, "", &[]);
}

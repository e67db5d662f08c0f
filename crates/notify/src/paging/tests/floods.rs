//! Very many groups of one rule.

use super::*;

/// Makes these groups fire at one second, and says of each page whether it takes the slower route.
fn fire(story: &mut Story, at_s: u64, keys: &str) -> Vec<bool> {
    keys.split(' ').for_each(|key| story.store_group(at_s, key, "firing"));
    story.catch_up(at_s);
    let pages = story.waiting(RECEIVER);
    story.at(at_s, None);
    let firing = pages.iter().filter(|page| page.alert.is_firing());
    firing.map(|page| page.alert.labels.get("updates").is_some_and(|it| it == "every-minute")).collect()
}

#[test]
fn only_the_groups_that_join_a_growing_storm_take_the_slower_route() {
    let mut story = Story::new("by = ['key']");
    assert_eq!(fire(&mut story, 0, "a b c d"), [false; 4]);
    assert_eq!(fire(&mut story, 5, "e f"), [false; 2], "four groups are no storm");
    assert_eq!(fire(&mut story, 6, "g h"), [true; 2]);
    let mut story = story.successor(7);
    assert_eq!(fire(&mut story, 20, "i"), [true]);
    assert_eq!(fire(&mut story, 35, "j"), [false], "the storm has stopped growing");
    "a b c d e f g h i".split(' ').for_each(|key| story.store_group(36, key, "safe"));
    assert_eq!(fire(&mut story, 37, "k"), [false], "the storm is over");
}

#[test]
fn groups_that_cross_together_and_those_of_a_rule_with_its_own_label_stay_on_the_prompt_route() {
    let mut story = Story::new("by = ['key']");
    assert_eq!([fire(&mut story, 0, "a b c d e"), fire(&mut story, 1, "f")].concat(), [false; 6]);
    let mut story = Story::new("by = ['key']\nlabels = { updates = 'at-once' }");
    assert_eq!([fire(&mut story, 0, "a b c d e"), fire(&mut story, 5, "f")].concat(), [false; 6]);
}

#[test]
fn a_group_that_fires_again_at_once_keeps_its_labels() {
    let mut story = Story::new("by = ['key']");
    fire(&mut story, 0, "a b c d e f");
    assert_eq!(fire(&mut story, 5, "g"), [true]);
    story.store_group(6, "a", "safe");
    assert_eq!(fire(&mut story, 7, "a"), [false]);
    story.store_group(100, "g", "safe");
    assert_eq!(fire(&mut story, 110, "g"), [true]);
    story.store_group(120, "g", "safe");
    assert_eq!(fire(&mut story, 180, "g"), [false]);
}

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

#[test]
fn a_silence_made_in_a_storm_also_covers_the_groups_next_incident() {
    let mut story = Story::new("by = ['key']");
    fire(&mut story, 0, "b c d e f");
    assert_eq!(fire(&mut story, 5, "a"), [true]);
    assert_eq!(crate::links::matchers(story.first_alert()), [r#"key="a""#, r#"rule="narrow""#]);
}

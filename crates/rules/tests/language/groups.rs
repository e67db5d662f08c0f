//! Strings, groups and the choice of sites.

use std::collections::BTreeMap;

use proptest::prelude::*;
use safezone_rules::{Batch, GroupKey, Rule, RuleSet};

use crate::ABSENT;

const FIELDS: &str = r#"[fields]
a_path = { type = "string" }
b_origin = { type = "category", values = ["east", "west"] }
c_time = { type = "number", decimals = 1 }
[[rule]]
name = "r"
"#;

fn rule(settings: &str) -> Rule {
    let rules = RuleSet::parse(&format!("{FIELDS}{settings}")).unwrap_or_else(|error| panic!("{error}"));
    rules.rules()[0].clone()
}

fn batch(paths: &[String], records: &[[i64; 3]]) -> Batch {
    let columns = (0..3).map(|field| records.iter().map(|record| record[field]).collect()).collect();
    Batch { records: records.len(), columns, dictionaries: vec![paths.iter().collect()], ..Batch::default() }
}

fn groups(rule: &Rule, batch: &Batch) -> BTreeMap<GroupKey, Vec<i128>> {
    let mut groups = BTreeMap::new();
    rule.accumulate_groups(batch, |key, sums| {
        let totals = groups.entry(key.to_key()).or_insert_with(|| vec![0; sums.len()]);
        totals.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
    });
    groups
}

#[test]
fn a_string_is_tested_by_equality_prefix_or_a_whole_regular_expression() {
    let paths = ["/api/a", "/api", "/v2/api/b", "/api/\n.png"].map(String::from);
    let batch = batch(&paths, &[0, 1, 2, 3, ABSENT].map(|path| [path, 0, 0]));
    for (test, expected) in [
        ("a_path == '/api'", vec![1]),
        ("a_path not in ['/api', '/api/a']", vec![3, 2]),
        ("starts_with(a_path, '/api/')", vec![3, 0]),
        ("a_path =~ '/api|.*[.]png'", vec![1, 3]),
        ("a_path !~ '/api.*'", vec![2]),
    ] {
        let rule = rule(&format!("value = 'count()'\nabove = 0\nby = ['a_path']\nwhere = \"{test}\""));
        let expected: Vec<_> =
            expected.into_iter().map(|path: usize| GroupKey::new([&paths[path]])).collect();
        assert_eq!(groups(&rule, &batch).into_keys().collect::<Vec<_>>(), expected, "{test}");
    }
}

#[test]
fn only_a_record_field_makes_a_rule_keyed() {
    let [by_label, by_both] = ["['site.region']", "['site.region', 'b_origin']"]
        .map(|by| rule(&format!("value = 'mean(c_time)'\nabove = 1\nby = {by}")));
    assert!(!by_label.is_keyed() && by_label.range == (0..2));
    assert!(by_both.is_keyed() && by_both.range.is_empty() && by_both.pane_indexes.is_empty());
}

#[test]
fn a_silent_key_is_remembered_only_if_silence_can_fire() {
    let remembered = |settings| rule(&format!("value = 'rate()'\nby = ['a_path']\n{settings}")).key_limits;
    assert_eq!(remembered("above = 5").forget_after_ticks, 0);
    assert_eq!(remembered("below = 5").forget_after_ticks, 36_000);
    assert_eq!(remembered("below = 5\nforget_after = '10s'").forget_after_ticks, 100);
    assert_eq!(remembered("below = 5\nforget_after = '0s'").forget_after_ticks, 1);
}

#[test]
fn a_site_that_lacks_a_label_has_it_empty() {
    let rule = rule("value = 'count()'\nabove = 0\nsites = \"region =~ 'eu.*' and not site.tier == 'test'\"");
    let counts = |labels: &[(&str, &str)]| {
        let labels = labels.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect();
        rule.sites.as_ref().unwrap().matches(&labels)
    };
    assert!(counts(&[("region", "eu-west")]));
    assert!(!counts(&[("region", "eu-west"), ("tier", "test")]) && !counts(&[]));
}

#[test]
fn values_that_hold_any_character_stay_apart_in_a_key() {
    let key = GroupKey::new(["a\0,ÿ", "", "b"]);
    assert_eq!(key.values().collect::<Vec<_>>(), ["a\0,ÿ", "", "b"]);
    assert_eq!(GroupKey::from_bytes(key.as_bytes()), Some(key));
    assert_eq!(GroupKey::from_bytes(&[0xC3]), None);
}

fn records() -> impl Strategy<Value = Vec<[i64; 3]>> {
    let or_absent = |values: std::ops::Range<i64>| prop_oneof![20 => values, 1 => Just(ABSENT)];
    prop::collection::vec([or_absent(0..300), or_absent(0..3), or_absent(-5..1200)], 0..600)
}

proptest! {
    /// With 1,001 buckets the table fills and is handed on several times within a batch.
    #[test]
    fn sums_by_key_equal_sums_by_record(records in records(), by in prop::sample::subsequence(vec![0, 1, 2], 1..=3)) {
        let paths: Vec<String> = (0..300).map(|path| format!("/{}", path % 290)).collect();
        let names: Vec<_> = by.iter().map(|&field: &usize| ["a_path", "b_origin", "c_time"][field]).collect();
        let bounds: Vec<i64> = (0..1000).collect();
        let [mean, quantile] = ["mean(c_time)".to_owned(), format!("quantile(c_time * 10, 0.5, {bounds:?})")]
            .map(|value| rule(&format!("value = '{value}'\nabove = 1\nwhere = 'c_time != 7'\nby = {names:?}")));

        let (mut totals, mut buckets) = (BTreeMap::new(), BTreeMap::new());
        for record @ &[path, origin, time] in &records {
            if [ABSENT, 70].contains(&time) || by.iter().any(|&field| record[field] == ABSENT) {
                continue;
            }
            let key = GroupKey::new(by.iter().map(|field| match field {
                0 => paths[path as usize].clone(),
                1 => ["east", "west", "other"][origin as usize].to_owned(),
                _ => format!("{:.1}", time as f64 / 10.0),
            }));
            let sums = totals.entry(key.clone()).or_insert(vec![0; 2]);
            (sums[0], sums[1]) = (sums[0] + 1, sums[1] + i128::from(time));
            buckets.entry(key).or_insert(vec![0; 1001])[time.clamp(0, 1000) as usize] += 1;
        }
        let batch = batch(&paths, &records);
        prop_assert_eq!(groups(&mean, &batch), totals);
        prop_assert_eq!(groups(&quantile, &batch), buckets);
    }
}

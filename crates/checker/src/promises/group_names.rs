//! From a group's names and values to its site labels and its key, and back.

use std::collections::BTreeMap;

use safezone_rules::Rule;

use crate::oracle::Key;

/// A group as the values of its site labels and of its record fields. `None` if it has other names than `by`.
pub fn split(rule: &Rule, group: &BTreeMap<String, String>) -> Option<(Vec<String>, Key)> {
    let (mut labels, mut key) = (Vec::new(), Key::new());
    for (entry, name) in rule.by.iter().zip(&rule.by_names) {
        if entry.field().is_some() { &mut key } else { &mut labels }.push(group.get(name)?.clone());
    }
    (group.len() == rule.by.len()).then_some((labels, key))
}

/// The group that has these values, in the order of `by`.
pub fn join(rule: &Rule, labels: &[String], key: &[String]) -> Vec<(String, String)> {
    let (mut labels, mut key) = (labels.iter(), key.iter());
    let values =
        rule.by.iter().filter_map(|entry| if entry.field().is_some() { key.next() } else { labels.next() });
    rule.by_names.iter().cloned().zip(values.cloned()).collect()
}

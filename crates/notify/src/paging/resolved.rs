//! Which of the alerts that have resolved are still remembered.
//!
//! Alertmanager must be told of each, and is told again if it lists one as firing. But keys can come and go without end,
//! so each rule has room only in proportion to the most alerts that it has had firing at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::REMEMBER_RESOLVED_MS;
use crate::Alert;

#[derive(Clone, Debug, Default)]
pub(super) struct Resolved(BTreeMap<String, OfRule>);

#[derive(Clone, Debug, Default)]
struct OfRule {
    /// Oldest first.
    resolved: VecDeque<Arc<Alert>>,
    firing: usize,
    most_firing: usize,
}

impl Resolved {
    /// Takes in an alert's new state. Gives the alert to forget, if its rule has more than its room, which is at least `room`.
    pub fn note(&mut self, alert: &Arc<Alert>, was_firing: bool, room: usize) -> Option<Arc<Alert>> {
        let rule = self.0.entry(alert.rule().to_owned()).or_default();
        rule.firing = rule.firing + usize::from(alert.is_firing()) - usize::from(was_firing);
        rule.most_firing = rule.most_firing.max(rule.firing);
        rule.resolved.extend((!alert.is_firing()).then(|| alert.clone()));
        let is_full = rule.resolved.len() > room.max(2 * rule.most_firing);
        rule.resolved.pop_front_if(|_| is_full)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Alert>> {
        self.0.values().flat_map(|rule| &rule.resolved)
    }

    /// Those that ended after a time, and in any case each rule's last `few`.
    pub fn latest(&self, after_ms: u64, few: usize) -> impl Iterator<Item = &Arc<Alert>> {
        self.0.values().flat_map(move |OfRule { resolved, .. }| {
            let old = resolved.iter().take_while(|it| it.ends_at_unix_ms < Some(after_ms)).count();
            resolved.range(old.min(resolved.len().saturating_sub(few))..)
        })
    }

    pub fn counts(&self) -> impl Iterator<Item = (&str, usize)> {
        self.0.iter().map(|(name, rule)| (name.as_str(), rule.resolved.len()))
    }

    /// Takes in those of rules of which none has resolved here.
    pub fn absorb(&mut self, other: Self) {
        for (rule, mut of_rule) in other.0 {
            of_rule.firing += self.0.get(&rule).map_or(0, |own| own.firing);
            self.0.insert(rule, of_rule);
        }
    }

    /// Takes out those that have been remembered for long enough.
    pub fn take_lapsed(&mut self, now_ms: u64) -> Vec<Arc<Alert>> {
        let has_lapsed = |alert: &mut Arc<Alert>| {
            alert.ends_at_unix_ms.is_some_and(|ms| now_ms >= ms + REMEMBER_RESOLVED_MS)
        };
        let mut lapsed = Vec::new();
        self.0.retain(|_, rule| {
            lapsed.extend(std::iter::from_fn(|| rule.resolved.pop_front_if(has_lapsed)));
            if rule.resolved.is_empty() {
                rule.most_firing = rule.firing;
            }
            rule.firing + rule.resolved.len() > 0
        });
        lapsed
    }
}

//! What a rule computes and costs, for an operator.

use std::fmt;

use serde::Serialize;

use crate::diff::limits_in_words;
use crate::duration::{TICK_MS, in_words};
use crate::{Decimal, FieldKind, Rule, RuleSet};

/// One rule in words. It displays as a paragraph.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    /// The rule's name.
    pub rule: String,
    /// When it fires.
    pub fires: String,
    /// When it recovers, unless that is as soon as the value is back.
    pub recovers: Option<String>,
    /// Which records count for it.
    pub counts: String,
    /// What it has one alert for each of, and what those cost, if it is grouped.
    pub groups: Option<String>,
    /// Each of its windows that slides in steps.
    pub steps: Vec<String>,
    /// What a site adds up for it.
    pub sums: Vec<String>,
    /// How many of those another rule needs too, so that they are computed once.
    pub shared_sums: usize,
    /// The kind of zone that lets the sites stay silent.
    pub zone: &'static str,
    /// How many passes over a batch's columns it would take alone. Each costs about a nanosecond a record.
    pub passes: usize,
    /// How many ticks of its sums a site keeps.
    pub window_ticks: u64,
    /// The largest size of each number that it reads. It takes a larger one as absent.
    pub accepts: Vec<String>,
}

impl RuleSet {
    /// Explains each rule.
    pub fn explain(&self) -> Vec<Explanation> {
        // For each sum of the pane, the first and the last rule that need it.
        let mut users = vec![None; self.pane_keys().len()];
        for (number, rule) in self.rules.iter().enumerate() {
            for &index in &rule.pane_indexes {
                users[index].get_or_insert((number, number)).1 = number;
            }
        }
        let is_shared = |index: &&usize| users[**index].is_some_and(|(first, last)| first != last);
        let explain = |rule: &Rule| Explanation {
            rule: rule.name.clone(),
            fires: fires(rule),
            recovers: recovers(rule),
            counts: self.counted_records(rule),
            groups: groups(rule),
            steps: steps(rule),
            sums: rule.sum_names.clone(),
            shared_sums: rule.pane_indexes.iter().filter(is_shared).count(),
            zone: rule.condition.zone_kind(),
            passes: rule.recipe.passes(),
            window_ticks: rule.span_ticks(),
            accepts: self.accepted_ranges(rule),
        };
        self.rules.iter().map(explain).collect()
    }

    fn counted_records(&self, rule: &Rule) -> String {
        let name = |&field: &usize| self.fields[field].name.as_str();
        let mut text = match Vec::from_iter(rule.needed_fields.iter().map(name)).join(", ") {
            names if names.is_empty() => "all records".into(),
            names => format!("records with {names}"),
        };
        let is_spared =
            |field: &&usize| !rule.needed_fields.contains(field) && self.fields[**field].default().is_none();
        let spared: Vec<&str> = rule.fields.iter().filter(is_spared).map(name).collect();
        if !spared.is_empty() {
            text += &format!(" (even if one of {} is absent)", spared.join(", "));
        }
        if let Some(filter) = &rule.filter {
            text += &format!(", where {filter}");
        }
        if let Some(sites) = &rule.sites {
            text += &format!(", at the sites where {}", sites.as_str());
        }
        if rule.condition.min_records > 1 {
            let outcome = if rule.is_grouped() { "a group does not fire" } else { "UNCERTAIN" };
            text += &format!("; {outcome} with fewer than {}", rule.condition.min_records);
        }
        text
    }

    /// Of the fields whose range the rule narrows.
    fn accepted_ranges(&self, rule: &Rule) -> Vec<String> {
        let range = |(&field, &units): (&usize, &i64)| match self.fields[field].kind {
            FieldKind::Number { decimals } if units < i64::MAX => {
                Some(format!("{} up to ±{}", self.fields[field].name, Decimal { units, decimals }))
            }
            _ => None,
        };
        rule.fields.iter().zip(&rule.max_magnitudes).filter_map(range).collect()
    }
}

fn fires(rule: &Rule) -> String {
    let (side, limit, _) = limits_in_words(rule);
    let mut text = format!("when {} is {side} {limit}", rule.value);
    if rule.windows.iter().all(|window| window.ticks == rule.window_ticks) {
        text += &format!(" over {}", in_words(rule.window_ticks * TICK_MS));
    }
    text + &wait(rule.for_ms) + if rule.is_shadow { "; as a shadow rule, it pages nobody" } else { "" }
}

fn recovers(rule: &Rule) -> Option<String> {
    let (side, limit, recover_at) = limits_in_words(rule);
    (recover_at.is_some() || rule.keep_firing_for_ms > 0).then(|| {
        format!("when it is not {side} {}{}", recover_at.unwrap_or(limit), wait(rule.keep_firing_for_ms))
    })
}

fn wait(ms: u64) -> String {
    if ms == 0 { String::new() } else { format!(", and has stayed so for {}", in_words(ms)) }
}

fn groups(rule: &Rule) -> Option<String> {
    let mut text = format!("one alert for each {}", rule.by_names.join(" and "));
    if rule.is_keyed() {
        let limits = rule.key_limits;
        text += &format!(", for up to {} keys of up to {} bytes", limits.max_groups, limits.max_key_bytes);
        if limits.forget_after_ticks > 0 {
            text += &format!("; a silent key is kept for {}", in_words(limits.forget_after_ticks * TICK_MS));
        }
        text.extend(rule.table.as_ref().map(|used| format!("; their rows are in the table {}", used.name)));
        text += match rule.condition.key_zones() {
            _ if rule.table.as_ref().is_some_and(|used| used.limit.name.is_some() && !used.lists_keys) => {
                "; a row stands for many keys, so every key costs traffic"
            }
            Some(zones) if zones.needs_witness() => {
                "; a key costs no traffic at a site that has enough of it, and over 1,000 keys"
            }
            Some(_) if rule.is_distinct() => {
                "; a key costs no traffic while each site is within its share of the limit"
            }
            Some(_) => "; a key that is safe at every site costs no traffic",
            None => "; there is no default zone, so every key costs traffic",
        };
    }
    rule.is_grouped().then_some(text)
}

fn steps(rule: &Rule) -> Vec<String> {
    let mut windows = rule.windows.clone();
    windows.sort();
    windows.dedup();
    let coarse = windows.into_iter().filter(|window| window.step_ticks > 1);
    coarse.map(|window| format!("{window} in steps of {}", in_words(window.step_ticks * TICK_MS))).collect()
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sums = match self.sums.as_slice() {
            [first, second, .., last] if self.sums.len() > 6 => format!("{first}, {second}, …, {last}"),
            sums => sums.join(", "),
        };
        let lines = [
            ("fires", self.fires.as_str()),
            ("recovers", self.recovers.as_deref().unwrap_or_default()),
            ("counts", &self.counts),
            ("groups", self.groups.as_deref().unwrap_or_default()),
            ("slides", &self.steps.join(", ")),
            ("accepts", &self.accepts.join(", ")),
            ("sums", &sums),
            ("zone", self.zone),
        ];
        f.write_str(&self.rule)?;
        let mut lines = lines.iter().filter(|(_, text)| !text.is_empty());
        lines.try_for_each(|(heading, text)| write!(f, "\n  {heading:<8} {text}"))
    }
}

//! What an operator changes during an incident: its rule, the lease, and sites' labels.

use safezone_rules::RuleSet;
use toml::{Table, Value};

use super::config::{Config, duration, set_band, set_wait};
use super::customers::RULE_PREFIX;
use super::{Dice, Plan, Troubles, options};
use crate::sim::Fault;
use crate::sim::flows::CUSTOMER;

/// What one edit may change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Any,
    /// Only the text of one rule's pages.
    Annotation,
    /// Only a label that no rule reads.
    OtherLabel,
}

/// Adds the edits' episodes, and gives the configurations that they apply.
pub fn add(dice: &mut Dice, plan: &Plan, troubles: &mut Troubles) -> Vec<String> {
    let moments: Vec<_> = (0..dice.pick(&[1, 1, 2, 4])).map(|_| troubles.during_incident()).collect();
    let mut moments: Vec<_> = moments.into_iter().map(|(at_ms, name)| (at_ms, name, Effect::Any)).collect();
    moments.extend(run_of_edits(dice, plan, troubles));
    moments.sort();
    let first = Config::of(&plan.rules);
    let (mut config, mut sources) = (first.clone(), Vec::new());
    let mut labels: Vec<_> = (0..plan.members).map(|site| plan.member(site).labels).collect();
    for (at_ms, name, effect) in moments {
        if effect == Effect::OtherLabel {
            let site = dice.within(0..plan.members);
            labels[site].insert("rack".into(), at_ms.to_string());
            troubles.add_edit(at_ms, Fault::Relabel(site, labels[site].clone()));
            continue;
        }
        if effect == Effect::Any && !plan.labels.is_empty() && dice.one_in(4) {
            let site = dice.within(0..plan.members);
            labels[site] = options::site_labels(dice);
            troubles.add_edit(at_ms, Fault::Relabel(site, labels[site].clone()));
            continue;
        }
        // Some edits change nothing, and the product refuses some, such as a rule with bounds on keys and no keys.
        let valid = (0..10).find_map(|_| {
            let next = match effect {
                Effect::Annotation => annotated(dice, &config),
                _ => edit(dice, &config, &first, &name, &plan.rules),
            };
            Some((next.parse().filter(|_| next != config)?, next))
        });
        if let Some((rules, next)) = valid {
            troubles.add_edit(at_ms, Fault::ApplyRules(sources.len()));
            sources.push(rules.source().into());
            config = next;
        }
    }
    sources
}

/// Perhaps a script's edits, which come faster than a leader can take a cut, for some seconds around a crossing.
fn run_of_edits(dice: &mut Dice, plan: &Plan, troubles: &mut Troubles) -> Vec<(u64, String, Effect)> {
    if !dice.one_in(4) {
        return Vec::new();
    }
    let (effect, count) = dice.pick(&[(Effect::OtherLabel, 30), (Effect::Annotation, 12), (Effect::Any, 4)]);
    let (from_ms, gap_ms) = (troubles.instant(), dice.span(100, plan.rules.lease_ms() / 4));
    let name = troubles.during_incident().1;
    (0..count).map(|nth| (from_ms + nth * gap_ms, name.clone(), effect)).collect()
}

fn annotated(dice: &mut Dice, config: &Config) -> Config {
    let mut next = config.clone();
    next.rules.last_mut().into_iter().for_each(|rule| annotate(dice, rule));
    next
}

pub fn annotate(dice: &mut Dice, rule: &mut Table) {
    let summary = Table::from_iter([("summary".into(), format!("Take {}", dice.within(0..100)).into())]);
    rule.insert("annotations".into(), summary.into());
}

/// Changes the file, or the rule of this name. If an earlier edit has removed that, the first file comes back.
fn edit(dice: &mut Dice, config: &Config, first: &Config, name: &str, rules: &RuleSet) -> Config {
    let mut next = config.clone();
    let Some(index) = next.rules.iter().position(|rule| rule["name"].as_str() == Some(name)) else {
        return first.clone();
    };
    match dice.within(0..12) {
        0 => drop(next.rules.remove(index)),
        1 => drop(next.settings.insert("lease".into(), duration(dice.pick(&[3000, 5000, 10_000])))),
        2 => next = first.clone(),
        3 | 4 => {
            // Its filter is new, so the sites must fill it from their logs.
            let filter = if name.starts_with(RULE_PREFIX) { "status >= 200" } else { "size_kib > 50" };
            let mut added = next.rules[index].clone();
            added.extend([("name".into(), "added".into()), ("where".into(), filter.into())]);
            next.rules.insert(dice.within(0..next.rules.len() + 1), added);
        }
        _ => edit_rule(dice, &mut next.rules[index], name, rules),
    }
    next
}

pub fn scale_limits(rule: &mut Table, factor: f64) {
    for limit in ["above", "below", "recover_at"] {
        if let Some(Value::Float(limit)) = rule.get_mut(limit) {
            *limit *= factor;
        }
    }
}

fn edit_rule(dice: &mut Dice, rule: &mut Table, name: &str, rules: &RuleSet) {
    match dice.within(0..9) {
        0 | 1 => scale_limits(rule, dice.pick(&[0.8, 0.99, 1.01, 1.25])),
        2 => set_wait(rule, "for", options::for_ms(dice, rules.lease_ms())),
        3 => set_wait(rule, "keep_firing_for", options::keep_firing_for_ms(dice)),
        4 => set_band(rule, options::band(dice)),
        5 => {
            let ticks =
                rules.rules().iter().find(|rule| rule.name == name).map_or(100, |rule| rule.window_ticks);
            rule.insert("window".into(), duration(ticks * dice.pick(&[50, 200])));
        }
        6 => {
            let field = if name.starts_with(RULE_PREFIX) { CUSTOMER } else { options::story_field(rule) };
            options::group(dice, rule, field);
        }
        7 if rule.contains_key("max_groups") => {
            drop(rule.insert("max_groups".into(), dice.within(1..100).into()))
        }
        7 if name.starts_with(RULE_PREFIX) => {
            let bounds =
                [("max_groups", dice.within(2000..200_000).into()), ("forget_after", duration(20_000))];
            let (name, value) = dice.pick(&bounds);
            rule.insert(name.into(), value);
        }
        _ => annotate(dice, rule),
    }
}

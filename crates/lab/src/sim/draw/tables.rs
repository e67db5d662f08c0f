//! A table that gives customers limits of their own, and edits of its rows.

use std::collections::BTreeSet;

use safezone_rules::{Rule, RuleSet};
use toml::{Table, Value};

use super::config::Config;
use super::customers::RULE_PREFIX;
use super::{Dice, Plan, Troubles};
use crate::sim::Fault;
use crate::sim::flows::{CUSTOMER, Flow};
use crate::sim::rows::{Cells, TABLE};

/// Has the rules about single customers take their limits from a table. It gives the plan with that table's first rows.
///
/// Each rule has a column of its own name. Its limit becomes the default, or now and then there is none.
pub fn add(dice: &mut Dice, plan: &Plan, next_configs: &mut [String], troubles: &mut Troubles) -> Plan {
    let rules = Vec::from_iter(
        plan.rules.rules().iter().filter(|rule| rule.by_names.iter().any(|it| it == CUSTOMER)),
    );
    let names = BTreeSet::from_iter(plan.flows.iter().flat_map(Flow::names).filter(|name| !name.is_empty()));
    let names = Vec::from_iter(names);
    if rules.is_empty() || names.is_empty() {
        return plan.clone();
    }
    // Only a few customers ever fail, and those have flows of their own.
    let few =
        Vec::from_iter(plan.flows.iter().filter(|flow| flow.customers.len() <= 3).flat_map(Flow::names));
    let few = Vec::from_iter(few.into_iter().filter(|name| !name.is_empty()));
    let (has_default, one_in) = (!dice.one_in(5), dice.pick(&[1, 2, 2, 10]));
    let mut rows = plan.rows.clone();
    for name in &names {
        if dice.one_in(one_in) {
            rows.insert(name.clone(), row(dice, &rules));
        }
    }
    for _ in 0..dice.pick(&[1, 2, 4, 12]) {
        let at_ms = if dice.one_in(2) { troubles.during_incident().0 } else { troubles.instant() };
        let among = if few.is_empty() || dice.one_in(2) { &names } else { &few };
        let cells = if dice.one_in(4) { Cells::new() } else { row(dice, &rules) };
        troubles.add_edit(at_ms, Fault::EditRow(among[dice.within(0..among.len())].clone(), cells));
    }
    let with_table = |rules: &RuleSet| {
        let mut config = Config::of(rules);
        config.rules.iter_mut().for_each(|rule| take_limit_from_table(rule, has_default));
        config.parse().expect("a column can stand for any limit")
    };
    for source in next_configs {
        *source = with_table(&RuleSet::parse(source).expect("it was drawn as valid")).source().into();
    }
    Plan { rules: with_table(&plan.rules), rows, ..plan.clone() }
}

fn row(dice: &mut Dice, rules: &[&Rule]) -> Cells {
    let factor = dice.pick(&[0.11, 0.53, 0.93, 1.0, 1.07, 1.9, 5.1]);
    rules
        .iter()
        .map(|rule| (rule.name.clone(), (factor * rule.condition.limit.threshold()).to_string()))
        .collect()
}

fn take_limit_from_table(rule: &mut Table, has_default: bool) {
    let name = rule["name"].clone();
    let by = rule.get("by").and_then(Value::as_array).into_iter().flatten().filter_map(Value::as_str);
    if !name.as_str().is_some_and(|it| it.starts_with(RULE_PREFIX))
        || !by.filter(|it| !it.starts_with("site.")).eq([CUSTOMER])
    {
        return;
    }
    // The checker would expect a flood to leave such a rule UNCERTAIN.
    let has_default = has_default || rule.contains_key("max_groups");
    for (_, limit) in rule.iter_mut().filter(|(setting, _)| matches!(setting.as_str(), "above" | "below")) {
        let default = has_default.then(|| ("default".to_owned(), limit.clone()));
        *limit = Table::from_iter(default.into_iter().chain([("column".to_owned(), name.clone())])).into();
    }
    rule.insert("table".into(), TABLE.into());
}

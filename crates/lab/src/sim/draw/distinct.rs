//! Has the rules about customers count their clients.
//!
//! Good requests come from a small crowd that uses every site, so the sites' counts add up to more than the limit while the
//! fleet's is under it. Failed ones come from a botnet.

use toml::{Table, toml};

use super::config::Config;
use super::customers::{FAILED, RULE_PREFIX};
use super::{Dice, Plan, options};
use crate::oracle::distinct::VALUES;

/// Changes the rules that `config` has about customers, but for a few, and gives the plan's requests their clients.
pub fn add(plan: &mut Plan, config: &mut Config) {
    let mut dice = Dice::new(plan.seed.rotate_left(17));
    let crowd = dice.pick(&[1, 2, 2, 3, 6]);
    let botnet = crowd..dice.pick(&[crowd + 3, crowd + 8, VALUES as i64]);
    for flow in &mut plan.flows {
        flow.clients = if flow.status == FAILED { botnet.clone() } else { 0..crowd };
        flow.seed ^= dice.within(0..u32::MAX);
    }
    let fields = config.settings["fields"].as_table_mut().expect("the story has fields");
    fields.extend(toml! { client = { type = "number" } });
    // This roll keeps each seed the plan that it has always been.
    dice.one_in(2);
    let is_of_customers =
        |rule: &&mut Table| rule["name"].as_str().is_some_and(|it| it.starts_with(RULE_PREFIX));
    for (nth, rule) in config.rules.iter_mut().filter(is_of_customers).enumerate() {
        if nth > 0 && dice.one_in(3) {
            continue;
        }
        let (filter, limit) = match dice.one_in(3) {
            true => ("status >= 500", dice.pick(&[0.5, 1.5, 2.5])),
            false => ("status > 0", crowd as f64 + dice.pick(&[-0.5, 0.5, 0.5, 1.5, 2.5])),
        };
        let has_band = rule.contains_key("recover_at");
        rule.retain(|name, _| !["below", "recover_at", "forget_after"].contains(&name));
        let settings =
            [("value", "distinct(client)".into()), ("where", filter.into()), ("above", limit.into())];
        rule.extend(settings.map(|(name, value)| (name.into(), value)));
        if has_band {
            super::config::set_band(rule, options::band(&mut dice));
        }
    }
}

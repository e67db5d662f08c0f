//! Makes a family of the first rule about each customer, and has it share the sums of even a single key.

use toml::{Table, Value};

use super::config::{Config, duration, set_band, set_wait};
use super::customers::RULE_PREFIX;
use super::{Dice, Plan, options};
use crate::sim::flows::CUSTOMER;

/// Replaces the rules about customers, of which the first may stay, with up to four slow ones that count the same records.
pub fn add(plan: &Plan, config: &mut Config) {
    let mut dice = Dice::new(plan.seed.rotate_left(23));
    let is_of_customers = |rule: &Table| rule["name"].as_str().is_some_and(|it| it.starts_with(RULE_PREFIX));
    let Some(place) = config.rules.iter().position(is_of_customers) else { return };
    let mut first = config.rules[place].clone();
    config.rules.truncate(place + usize::from(dice.one_in(3)));
    let window = first["window"].as_str().and_then(|it| it.strip_suffix("ms")?.parse().ok());
    let window_ms: u64 = window.expect("it was drawn in milliseconds");
    let short_ms = (window_ms / 2).next_multiple_of(100);
    let is_ratio = first["value"].as_str().is_some_and(|it| it.starts_with("mean"));
    let errors = first.get("above").and_then(Value::as_float).filter(|_| is_ratio).unwrap_or(0.2001);
    if !first["by"].as_array().is_some_and(|by| by.contains(&CUSTOMER.into())) {
        first.insert("by".into(), vec![CUSTOMER].into());
    }
    first.retain(|name, _| ["where", "by", "window", "sites", "max_groups", "max_key_bytes"].contains(&name));

    for nth in 0..dice.pick(&[2, 3, 4]) {
        let errors = errors * dice.pick(&[0.5, 1.0, 1.0, 1.3]);
        let (value, side, limit) = match dice.within(0..7) {
            0 | 1 => ("mean(status >= 500)".into(), "above", errors),
            2 => (format!("mean(status >= 500)[{short_ms}ms]"), "above", errors),
            3 => ("mean(status < 400)".into(), "below", 1.0 - errors),
            4 => ("ratio(status >= 500, status < 400)".into(), "above", errors),
            5 => (format!("min(mean(status >= 500), mean(status >= 500)[{short_ms}ms])"), "above", errors),
            _ => ("sum(status >= 500)".into(), "above", dice.pick(&[1.5, 2.5, 8.5])),
        };
        let mut rule = first.clone();
        let settings = [
            ("name", format!("{RULE_PREFIX}kin-{nth}").into()),
            ("value", value.into()),
            (side, limit.into()),
        ];
        rule.extend(settings.map(|(name, value)| (name.into(), value)));
        let lease_ms = plan.rules.lease_ms();
        rule.insert("for".into(), duration(dice.pick(&[lease_ms, lease_ms, lease_ms + 4000, 2 * lease_ms])));
        set_wait(&mut rule, "keep_firing_for", options::keep_firing_for_ms(&mut dice));
        if dice.one_in(3) {
            set_band(&mut rule, options::band(&mut dice));
        }
        config.rules.push(rule);
    }
}

/// See [`Bounds::shared_from`](safezone_protocol::Bounds::shared_from).
pub fn shared_from(plan: &Plan) -> usize {
    Dice::new(plan.seed.rotate_left(29)).pick(&[1, 1, 1, 2 * plan.members])
}

//! What an operator can ask of any rule: waits, a recovery limit, groups, and a choice of sites.

use std::collections::BTreeMap;

use toml::Table;

use super::config::{Config, set_band, set_wait};
use super::{Dice, Plan};

pub const REGION: &str = "site.region";
const REGIONS: [&str; 3] = ["eu", "us", "asia"];

/// Each site's labels. The first site is always in a region, so that a rule can select it.
pub fn labels(dice: &mut Dice, sites: usize) -> Vec<BTreeMap<String, String>> {
    let first = [("region".into(), REGIONS[0].into())].into();
    [first].into_iter().chain((1..sites).map(|_| site_labels(dice))).collect()
}

/// Most sites are in some region.
pub fn site_labels(dice: &mut Dice) -> BTreeMap<String, String> {
    (!dice.one_in(10)).then(|| ("region".into(), dice.pick(&REGIONS).into())).into_iter().collect()
}

/// A `for`: none, one that ends between two beats, or one that has the rule judged only at heartbeats.
pub fn for_ms(dice: &mut Dice, lease_ms: u64) -> u64 {
    dice.pick(&[0, 0, 0, 1000, 2000, 2500, lease_ms, lease_ms, lease_ms + 4000, 2 * lease_ms])
}

pub fn keep_firing_for_ms(dice: &mut Dice) -> u64 {
    dice.pick(&[0, 0, 0, 0, 2000, 12_000])
}

pub fn band(dice: &mut Dice) -> f64 {
    dice.pick(&[0.002, 0.02, 0.1])
}

/// Perhaps gives a rule waits, a recovery limit and a choice of sites.
pub fn vary(dice: &mut Dice, rule: &mut Table, lease_ms: u64) {
    set_wait(rule, "for", for_ms(dice, lease_ms));
    set_wait(rule, "keep_firing_for", keep_firing_for_ms(dice));
    if dice.one_in(3) {
        set_band(rule, band(dice));
    }
    if dice.one_in(5) {
        rule.insert("sites".into(), dice.pick(&["region == 'eu'", "region != 'asia'"]).into());
    }
}

/// Groups by a field, by region, by both, or not at all.
pub fn group(dice: &mut Dice, rule: &mut Table, field: &str) {
    let by = dice.pick(&[&[][..], &[], &[], &[REGION], &[field], &[field, REGION]]).to_vec();
    rule.insert("by".into(), by.into());
}

/// The field that a rule of the story can be grouped by. Sizes come and go with the story, so they make keys that
/// appear and fall silent.
pub fn story_field(rule: &Table) -> &'static str {
    if rule["value"].as_str() == Some("entropy(origin)") { "size_kib" } else { "origin" }
}

pub fn vary_story_rules(dice: &mut Dice, plan: &Plan, config: &mut Config) {
    for rule in &mut config.rules {
        group(dice, rule, story_field(rule));
    }
    config.rules.extend(keyed_rule(dice, plan));
    config.rules.iter_mut().for_each(|rule| vary(dice, rule, plan.rules.lease_ms()));
}

/// Perhaps one more rule, of a kind that is usual with keys, and with a limit that some groups are near.
fn keyed_rule(dice: &mut Dice, plan: &Plan) -> Option<Table> {
    let rate: f64 = (0..plan.traffic.sites()).map(|site| plan.traffic.rate_of(site)).sum();
    let (part, field) = dice.pick(&[(0.1, "origin"), (0.2, "origin"), (0.02, "size_kib")]);
    let rule = match dice.within(0..6) {
        0..3 => {
            let (limit, least) = (dice.pick(&[0.28, 0.3, 0.33, 0.4]), dice.pick(&[1, 200]));
            format!(
                "value = 'mean(latency_ms > 120)'\nabove = {limit}\nmin_records = {least}\nby = ['origin']"
            )
        }
        3 => format!(
            "value = 'rate()'\n{} = {:?}\nby = ['{field}']",
            dice.pick(&["above", "below"]),
            rate * part
        ),
        _ => return None,
    };
    Some(format!("name = 'keyed'\n{rule}").parse().expect("that is TOML"))
}

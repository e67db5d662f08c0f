//! Uneven records come once, into a long window, under rules of every shape. Then sites come and go while leaders change
//! and the operator edits. No true value changes, so no page may open or end.

use std::time::Duration;

use toml::Table;

use super::config::{Config, duration};
use super::customers::{self, FAILED, OK, RULE_PREFIX};
use super::options::{self, REGION};
use super::{Dice, Plan, absences, stories};
use crate::scenario::Options;
use crate::sim::flows::{CUSTOMER, Flow};

const CUSTOMERS: u32 = 6;
const RULES: usize = 6;
const WINDOW_MS: u64 = 600_000;
/// The last record comes before this, and its page is long over with by the first absence.
const FILLED_MS: i64 = 8000;
const FIRST_ABSENCE_MS: u64 = 65_000;
const STORY_MS: u64 = 160_000;

/// Each value, a limit in the middle of what customers have, and whether that is for each customer and site.
const SHAPES: [(&str, f64, bool); 17] = [
    ("mean(status >= 500)", 0.2, false),
    ("sum(status >= 500)", 6.0, true),
    ("count()", 30.0, true),
    ("rate()", 0.05, true),
    ("sum(size_kib - 50)", 0.0, true),
    ("sum(size_kib) - sum(latency_ms)", 0.0, true),
    ("sum(status >= 500) / count()", 0.2, false),
    ("ratio(size_kib, latency_ms)", 1.0, false),
    ("variance(size_kib)", 500.0, false),
    ("stddev(size_kib) / mean(size_kib)", 0.45, false),
    ("correlation(size_kib, latency_ms)", 0.0, false),
    ("slope(latency_ms, size_kib)", 0.0, false),
    ("cosine(size_kib, latency_ms)", 0.85, false),
    ("entropy(origin)", 1.3, false),
    ("herfindahl(origin)", 0.45, false),
    ("kl_divergence(origin, {east: 5, west: 2, images: 2, video: 1, other: 1})", 0.45, false),
    ("quantile(size_kib, 0.5, [20, 50, 80, 200])", 50.0, false),
];

/// The plan of a seed.
pub fn draw(seed: u64) -> Plan {
    let dice = &mut Dice::new(seed);
    let options = Options {
        seed,
        sites: Some(dice.pick(&[2, 3, 4, 5, 8])),
        rate: Some(20.0),
        duration: Some(Duration::from_millis(STORY_MS)),
        window: Some(Duration::from_secs(10)),
        lease: Some(Duration::from_secs(dice.pick(&[3, 5, 10, 10]))),
        ..Options::default()
    };
    let mut plan = Plan::new(seed, stories::traffic(dice, &options, false));
    plan.coordinators = dice.pick(&[1, 3, 3]);
    plan.labels = options::labels(dice, plan.members);
    plan.draw_network(seed);
    let mut config = Config::of(&plan.rules);
    customers::declare_fields(&mut config);
    config.rules = (0..RULES).map(|nth| rule(dice, &plan, nth)).collect();
    plan.rules = config.parse().expect("the drawn rules are valid");
    // Either a leader sees the records come, or they are in the logs before it starts.
    let until_ms = dice.pick(&[FILLED_MS, 0]);
    for (site, customer) in (0..plan.members).flat_map(|site| (0..CUSTOMERS).map(move |it| (site, it))) {
        plan.flows.extend(records(dice, site, customer, until_ms));
    }
    absences::add(dice, plan, config, FIRST_ABSENCE_MS..STORY_MS)
}

/// Seeds that follow each other take the shapes in turn.
fn rule(dice: &mut Dice, plan: &Plan, nth: usize) -> Table {
    let turn = (plan.seed % SHAPES.len() as u64) as usize * RULES + nth;
    let (value, middle, is_total) = SHAPES[turn % SHAPES.len()];
    let by = dice.pick(&[&[][..], &[], &[CUSTOMER], &[CUSTOMER], &[REGION], &[CUSTOMER, REGION]]);
    let sites = if by.contains(&REGION) { plan.members.div_ceil(3) } else { plan.members };
    let filter = match by.contains(&CUSTOMER) {
        true => "status > 0".into(),
        false => format!("customer == 'regular-{}'", dice.within(0..CUSTOMERS)),
    };
    let settings = [
        ("name", format!("{RULE_PREFIX}{nth}").into()),
        ("value", value.into()),
        ("where", filter.into()),
        ("by", by.to_vec().into()),
        ("window", duration(WINDOW_MS)),
        (dice.pick(&["above", "below"]), (middle * if is_total { sites as f64 } else { 1.0 } + 1e-5).into()),
    ];
    let mut rule: Table = settings.into_iter().map(|(name, value)| (name.into(), value)).collect();
    if !value.contains("count") && !is_total && dice.one_in(4) {
        rule.insert("min_records".into(), (15 * sites as i64).into());
    }
    if dice.one_in(2) {
        options::vary(dice, &mut rule, plan.rules.lease_ms());
    }
    rule
}

/// What one customer has at one site: nothing, or three batches around a middle of their own.
fn records(dice: &mut Dice, site: usize, customer: u32, until_ms: i64) -> Vec<Flow> {
    let (batches, failing) = (dice.pick(&[0, 3, 3, 3]), dice.pick(&[0, 0, 0, 1, 2]));
    let (size, latency, origin) = (dice.within(20..80), dice.within(200..800), dice.pick(&[0, 0, 1, 2]));
    let batch = |nth| {
        let at_ms = until_ms - dice.within(1..FILLED_MS);
        let values = [
            ("size_kib", size + dice.within(-19..20)),
            ("latency_ms", latency + dice.within(-190..200)),
            ("origin", if dice.one_in(5) { dice.within(0..3) } else { origin }),
        ];
        Flow {
            prefix: "regular-".into(),
            customers: customer..customer + 1,
            sites: vec![site],
            when_ms: at_ms..at_ms + 1,
            every_ms: 1,
            records: dice.span(2, 40) as u32,
            status: if nth < failing { FAILED } else { OK },
            values: values.map(|(field, value)| (field.into(), value)).into(),
            ..Flow::default()
        }
    };
    (0..batches).map(batch).collect()
}

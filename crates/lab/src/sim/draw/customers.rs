//! Rules about customers, and requests that take them to their edges with few records.
//!
//! Rates and limits are counted in records to a window, so a window of an hour costs as little as one of a second.

use std::ops::Range;

use safezone_protocol::{Bounds, TICK_MS};
use toml::{Table, toml};

use super::config::{Config, duration, set_wait};
use super::options::{self, REGION};
use super::{Dice, Plan};
use crate::sim::flows::{CUSTOMER, Flow};

/// The names of the rules that read only customers' requests begin with this.
pub const RULE_PREFIX: &str = "customer-";
/// Flows go on for this long after the story, which is about as long as a run does.
pub const AFTERMATH_MS: i64 = 60_000;
const CROWD: u32 = 1000;
/// More keys than the shipped policy cuts at every heartbeat.
const LASTING_CROWD: u32 = 560;
pub const OK: i64 = 200;
pub const FAILED: i64 = 502;

/// Adds rules about customers to `config`, and their requests to the plan.
pub fn add(
    dice: &mut Dice,
    plan: &mut Plan,
    config: &mut Config,
    has_bounds: bool,
    is_crowded: bool,
    is_dense: bool,
) {
    // A crowd makes a run slow, and is worth that only where it can fill a line.
    let has_crowd =
        !has_bounds && !is_crowded && (5..=24).contains(&plan.members) && plan.links.intake_kbit_s.is_some();
    let seconds: &[u64] = if has_crowd {
        &[600]
    } else if is_crowded {
        &[60, 60, 120, 900, 3600]
    } else if is_dense {
        &[5, 10, 10, 20, 20, 30, 60]
    } else {
        &[1, 3, 5, 10, 10, 20, 20, 30, 60, 600, 900, 3600]
    };
    let window_ms = 1000 * dice.pick(seconds);
    let mut market = Market {
        sites: plan.members,
        window_ms,
        story_ms: plan.boot_ms.cast_signed()..(plan.traffic.ticks() * TICK_MS).cast_signed(),
        regulars: dice.pick(&[1, 2, 3, 6, 12, 40]),
        usual: dice.pick(&[4, 4, 10, 20]).min(window_ms / 250) as u32,
        quiet: if window_ms >= 10_000 { dice.pick(&[0, 10, 40, 40]) } else { 0 },
        flows: Vec::new(),
        dice,
    };
    if is_dense {
        (market.regulars, market.quiet) = (market.regulars.min(6), 24);
    }
    market.add_regulars();
    market.add_quiet_customers();
    for _ in 0..market.dice.pick(&[1, 2, 4]) {
        market.add_incident();
    }
    if has_crowd {
        market.add_crowd();
    }
    if is_crowded {
        market.add_lasting_crowd();
    }
    let max_groups = has_bounds.then(|| market.max_groups());
    if let Some(max_groups) = max_groups {
        for _ in 0..market.dice.pick(&[0, 1, 1, 3]) {
            market.add_flood(max_groups);
        }
    }
    if market.dice.one_in(10) {
        market.lose_names();
    }
    for nth in 0..market.dice.pick(if is_dense { &[3] } else { &[1, 1, 2] }) {
        let mut rule = market.rule(max_groups, is_crowded && nth == 0);
        rule.insert("name".into(), format!("{RULE_PREFIX}{nth}").into());
        options::vary(market.dice, &mut rule, plan.rules.lease_ms());
        if is_crowded && nth == 0 {
            set_wait(&mut rule, "for", plan.rules.lease_ms() * market.dice.pick(&[2, 4, 8, 10]));
        }
        config.rules.push(rule);
    }
    plan.flows = market.flows;
    declare_fields(config);
}

/// Adds the fields of requests to those of the story.
pub fn declare_fields(config: &mut Config) {
    let fields = config.settings["fields"].as_table_mut().expect("the story has fields");
    fields.extend(toml! {
        customer = { type = "string" }
        status = { type = "number" }
    });
}

/// Bounds under which the leader has room for a few keys of each rule, and a report for a few long ones.
pub fn bounds(dice: &mut Dice, plan: &Plan) -> Bounds {
    let each = dice.pick(&[2, 4, 8, 32, 200]);
    let keys = plan.traffic.sites() * each;
    Bounds {
        // With so few buckets, most keys share one.
        bucket_bits: if matches!(each, 4 | 32) { 3 } else { Bounds::default().bucket_bits },
        statements: keys * dice.pick(&[2, 100]),
        few_keys: each / 4,
        report_bytes: 2048,
        inbox_bytes: if each == 8 { dice.span(1, 2000) as usize } else { Bounds::default().inbox_bytes },
        slice: 16,
        changes_per_step: if matches!(each, 8 | 32) { 2 * each } else { Bounds::default().changes_per_step },
        lanes: if each > 4 { 2 } else { 1 },
        ..Bounds::default()
    }
}

/// One seed's customers.
struct Market<'a> {
    dice: &'a mut Dice,
    sites: usize,
    window_ms: u64,
    /// When the coordinators are watching.
    story_ms: Range<i64>,
    /// How many customers have steady traffic, and how many records each has in a window.
    regulars: u32,
    usual: u32,
    /// How many have a record only now and then.
    quiet: u32,
    flows: Vec<Flow>,
}

impl Market<'_> {
    /// Good requests at the usual rate, from before the longest window to the end, at some of the sites.
    fn flow(&mut self, prefix: &str, customers: Range<u32>) -> Flow {
        let every_ms = self.window_ms / u64::from(self.usual);
        let from_ms =
            self.story_ms.start - (2 * self.window_ms + self.dice.within(0..every_ms)).cast_signed();
        Flow {
            seed: self.dice.within(0..u32::MAX),
            prefix: prefix.into(),
            name_bytes: 0,
            has_random_names: false,
            customers,
            sites: if self.dice.one_in(2) {
                (0..self.sites).collect()
            } else {
                self.dice.some_of(self.sites)
            },
            when_ms: from_ms..self.story_ms.end + AFTERMATH_MS,
            every_ms,
            is_random: false,
            records: 1,
            status: OK,
            ..Flow::default()
        }
    }

    /// An instant of the story, or now and then one whose records leave the window during the story.
    fn instant(&mut self) -> i64 {
        self.dice.within(self.story_ms.clone()) - self.dice.pick(&[0, 0, self.window_ms.cast_signed()])
    }

    /// Up to three cohorts, each of which is steady, or new, or falls silent, or sends all of its records at once.
    fn add_regulars(&mut self) {
        let mut cuts =
            [0, self.dice.within(0..self.regulars), self.dice.within(0..self.regulars), self.regulars];
        cuts.sort_unstable();
        for cohort in cuts.windows(2).map(|pair| pair[0]..pair[1]).filter(|cohort| !cohort.is_empty()) {
            let mut flow = Flow { is_random: self.dice.one_in(3), ..self.flow("regular-", cohort) };
            let (at_ms, pause_ms) = (self.instant(), self.dice.span(300, 40_000));
            match self.dice.within(0..6) {
                0 => flow.when_ms.start = at_ms,
                1 => flow.when_ms.end = at_ms,
                2 => {
                    self.flows.push(Flow { when_ms: flow.when_ms.start..at_ms, ..flow.clone() });
                    flow.when_ms.start = at_ms + (self.window_ms + pause_ms).cast_signed();
                }
                3 => {
                    (flow.every_ms, flow.records, flow.is_random) =
                        (self.window_ms + pause_ms, self.usual, false);
                    flow.when_ms.start = at_ms - flow.every_ms.cast_signed();
                }
                _ => {}
            }
            self.flows.push(flow);
        }
    }

    /// Customers with a record or two in a window. Their sums stand still for many beats, and one record decides a side.
    fn add_quiet_customers(&mut self) {
        if self.quiet == 0 {
            return;
        }
        for status in [OK, FAILED] {
            let every_ms = self.window_ms * self.dice.pick(&[1, 2, 4]) / 2;
            let flow = Flow { every_ms, is_random: true, status, ..self.flow("quiet-", 0..self.quiet) };
            self.flows.push(flow);
        }
        // A job that runs at one site about once a window has its last record leave just before its next comes. The sums then dip
        // and return between two beats, which chance alone does in one seed of some thousands.
        for _ in 0..self.dice.pick(&[0, 1, 2]) {
            let every_ms = self.window_ms + self.dice.within(100..1000);
            let sites = vec![self.dice.within(0..self.sites)];
            let mut flow = Flow { every_ms, sites, status: FAILED, ..self.flow("quiet-", 0..self.quiet) };
            flow.when_ms.start -= self.dice.within(0..every_ms).cast_signed();
            self.flows.push(flow);
        }
    }

    /// So many customers that a new leader has much to take in. Every site has seen each once, and at some they failed.
    fn add_crowd(&mut self) {
        let (at_ms, failing) = (self.story_ms.start - 1000, self.dice.some_of(self.sites));
        for site in 0..self.sites {
            let (sites, status) = (vec![site], if failing.contains(&site) { FAILED } else { OK });
            let flow = Flow { sites, status, when_ms: at_ms..at_ms + 1, ..self.flow("crowd-", 0..CROWD) };
            self.flows.push(flow);
        }
    }

    /// Many steady customers that each fail now and then. A few fall silent, and a few begin to fail in earnest.
    fn add_lasting_crowd(&mut self) {
        let (leavers, failing) = (self.dice.pick(&[1, 5, 30]), self.dice.pick(&[1, 5, 30]));
        let steady = Flow {
            every_ms: self.window_ms / 2,
            records: self.usual / 2,
            sites: (0..self.sites).collect(),
            ..self.flow("crowd-", leavers..LASTING_CROWD)
        };
        let leaving =
            Flow { customers: 0..leavers, when_ms: steady.when_ms.start..self.instant(), ..steady.clone() };
        let flaky = Flow { every_ms: self.window_ms, records: 1, status: FAILED, ..steady.clone() };
        let at_ms = self.dice.within(self.story_ms.start..self.story_ms.end - 45_000);
        let customers = leavers..leavers + failing;
        let incident =
            Flow { customers, when_ms: at_ms..flaky.when_ms.end, records: self.usual, ..flaky.clone() };
        self.flows.extend([steady, leaving, flaky, incident]);
    }

    /// One customer fails, or a few, or all at once. It comes in one burst or lasts, and may come back after a dip.
    fn add_incident(&mut self) {
        let count = self.dice.pick(&[1, 1, self.regulars.div_ceil(4), self.regulars]);
        let first = self.dice.within(0..self.regulars - count + 1);
        let flow = Flow { status: FAILED, ..self.flow("regular-", first..first + count) };
        let mut at_ms = self.instant();
        for _ in 0..self.dice.pick(&[1, 1, 2, 4]) {
            let (for_ms, records) = match self.dice.one_in(2) && flow.every_ms < 5000 {
                true => (self.dice.span(1000, 40_000).cast_signed(), 2),
                false => (1, self.usual),
            };
            self.flows.push(Flow { when_ms: at_ms..at_ms + for_ms, records, ..flow.clone() });
            at_ms += for_ms + (self.window_ms + self.dice.span(100, 20_000)).cast_signed();
        }
    }

    /// Too few for the honest customers, or just enough, or with some to spare.
    fn max_groups(&mut self) -> u32 {
        let honest = self.regulars + self.quiet;
        self.dice.pick(&[honest.div_ceil(2), honest, honest + 2, 2 * honest + 20])
    }

    /// Requests for made-up names, which are many, or long, or both.
    fn add_flood(&mut self, max_groups: u32) {
        let count = self.dice.pick(&[1, max_groups.div_ceil(2), max_groups, 3 * max_groups]).min(150);
        let flow = self.flow(&format!("junk-{}-", self.flows.len()), 0..count);
        let (at_ms, for_ms) = (self.instant(), self.dice.span(100, 20_000));
        self.flows.push(Flow {
            when_ms: at_ms..at_ms + for_ms.cast_signed(),
            name_bytes: self.dice.pick(&[0, 0, 300, 1000]),
            has_random_names: true,
            every_ms: for_ms,
            is_random: self.dice.one_in(2),
            status: self.dice.pick(&[OK, FAILED, FAILED]),
            ..flow
        });
    }

    /// From some instant on, requests name no customer, as if a shipper had renamed the field.
    fn lose_names(&mut self) {
        let at_ms = self.instant();
        self.flows.iter_mut().for_each(|flow| flow.when_ms.end = flow.when_ms.end.min(at_ms));
        let flow = self.flow("", 0..self.regulars);
        self.flows.push(Flow { when_ms: at_ms..flow.when_ms.end, ..flow });
    }

    /// A rule with no name and no waits. Most are grouped by customer.
    fn rule(&mut self, max_groups: Option<u32>, is_for_crowd: bool) -> Table {
        let by = self.dice.pick(&[
            &[CUSTOMER][..],
            &[CUSTOMER],
            &[CUSTOMER],
            &[CUSTOMER],
            &[CUSTOMER, REGION],
            &[REGION],
            &[],
        ]);
        let by = if is_for_crowd && !by.contains(&CUSTOMER) { &[CUSTOMER] } else { by };
        let is_keyed = by.contains(&CUSTOMER);
        let usual = f64::from(self.usual * if is_keyed { 1 } else { self.regulars + self.quiet / 4 });
        let (window_ms, errors) = (self.window_ms, if is_keyed { 0.35 } else { 0.15 });
        let (few, short_ms) = ((0.4 * usual).floor() + 0.5, (window_ms / 4).next_multiple_of(TICK_MS));
        // A crowd is mostly near the limit of its rule about errors, so that the leader knows of all its keys.
        let kinds = if is_for_crowd && self.dice.one_in(2) { 2 } else { 9 };
        let (value, side, limit) = match self.dice.within(0..kinds) {
            0 | 1 => ("mean(status >= 500)".into(), "above", errors),
            2..5 => ("sum(status >= 500)".into(), "above", self.dice.pick(&[1.5, 2.5, few])),
            5 => ("count()".into(), "below", few),
            6 => ("rate()".into(), "below", few * 1000.0 / window_ms as f64),
            7 => (format!("min(mean(status >= 500), mean(status >= 500)[{short_ms}ms])"), "above", errors),
            _ => {
                let (side, limit) = self.dice.pick(&[("below", 0.45), ("above", 1.7)]);
                (format!("count() / count() offset {window_ms}ms"), side, limit)
            }
        };
        let mut rule = Table::new();
        if is_keyed && side == "below" && !value.contains("offset") && self.dice.one_in(2) {
            rule.insert("forget_after".into(), duration(self.dice.pick(&[10_000, 30_000])));
        }
        if value.starts_with("mean") {
            rule.insert("min_records".into(), self.dice.pick(&[1, 3]).into());
        }
        if let Some(max_groups) = max_groups.filter(|_| is_keyed) {
            rule.insert("max_groups".into(), max_groups.into());
            rule.insert("max_key_bytes".into(), self.dice.pick(&[16, 256, 1024, 1024]).into());
        }
        // The story's records have no status, and do not count.
        let settings = [
            ("value", value.into()),
            ("where", "status > 0".into()),
            ("by", by.to_vec().into()),
            ("window", duration(window_ms)),
            (side, limit.into()),
        ];
        rule.extend(settings.map(|(name, value)| (name.into(), value)));
        rule
    }
}

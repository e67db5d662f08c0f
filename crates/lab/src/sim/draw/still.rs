//! Uneven records come once, into a long window, under rules of every shape. Then sites come and go while leaders change
//! and the operator edits. No true value changes, so no page may open or end.

use std::time::Duration;

use toml::{Table, Value};

use super::config::{Config, duration};
use super::customers::{self, FAILED, OK, RULE_PREFIX};
use super::options::{self, REGION};
use super::{Dice, Plan, edits, stories};
use crate::scenario::Options;
use crate::sim::flows::{CUSTOMER, Flow};
use crate::sim::{Disk, Episode, Fault, Target, Way};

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

/// What may happen during an absence.
#[derive(Clone, Copy)]
enum Event {
    Nothing,
    Takeover,
    ColdStart,
    Maintenance,
    Label,
    Annotation,
    Limit,
    Lease,
    Window,
}

impl Event {
    const ALL: [Self; 11] = {
        use Event::*;
        [
            Nothing,
            Nothing,
            Takeover,
            Takeover,
            ColdStart,
            Maintenance,
            Label,
            Annotation,
            Limit,
            Lease,
            Window,
        ]
    };
}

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
    // A seed has at most two kinds of event, so that a failure points to its cause.
    let events = Vec::from_iter((0..dice.pick(&[1, 2])).map(|_| dice.pick(&Event::ALL)));
    let mut story = Story { dice: dice.fork(), plan, config };
    let mut at_ms = FIRST_ABSENCE_MS;
    while at_ms < STORY_MS {
        at_ms = story.add_absence(at_ms, dice.pick(&events)) + dice.span(500, 15_000);
    }
    story.plan.episodes.sort_by_key(|episode| episode.at_ms);
    story.plan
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

/// A plan while its episodes are drawn, and its rules after the edits so far.
struct Story {
    dice: Dice,
    plan: Plan,
    config: Config,
}

impl Story {
    /// Some sites stop, the event happens, and they return one by one. Gives when the last is back.
    fn add_absence(&mut self, at_ms: u64, event: Event) -> u64 {
        let (members, lease_ms) = (self.plan.members, self.plan.rules.lease_ms());
        let (first, count) = (self.dice.within(0..members), self.dice.pick(&[1, 1, 2, members / 2]));
        let event_ms = at_ms + self.dice.pick(&[0, 1, 1, 1]) * self.dice.within(0..lease_ms + 5000);
        let mut last_ms = event_ms;
        for site in (first..first + count.min(members - 1)).map(|site| site % members) {
            let (target, back_ms) = (Target::Site(site), event_ms + self.dice.span(1000, 25_000));
            let fault = self.dice.pick(&[
                Fault::Kill(target, Disk::Intact),
                Fault::PowerLoss(target, Disk::Intact),
                Fault::Pause(target),
                Fault::Isolate(target, Way::Both),
            ]);
            self.add(at_ms, back_ms - at_ms, fault);
            if matches!(event, Event::Maintenance) {
                self.add(at_ms - 400, back_ms - at_ms + 400, Fault::Maintenance(site));
            }
            last_ms = last_ms.max(back_ms);
        }
        self.add_event(event_ms, event);
        last_ms
    }

    fn add_event(&mut self, at_ms: u64, event: Event) {
        let (dice, rules) = (&mut self.dice, self.config.rules.iter_mut());
        let (for_ms, site) = (dice.span(500, 5000), dice.within(0..self.plan.members));
        match event {
            Event::Nothing | Event::Maintenance => return,
            Event::Takeover => {
                let fault =
                    dice.pick(&[Fault::Kill(Target::Leader, Disk::Intact), Fault::Pause(Target::Leader)]);
                return self.add(at_ms, for_ms, fault);
            }
            Event::ColdStart => {
                let kills =
                    (0..self.plan.coordinators).map(|it| Fault::Kill(Target::Standby(it), Disk::Intact));
                return kills.for_each(|fault| self.add(at_ms, for_ms, fault));
            }
            Event::Label => {
                let mut labels = self.plan.labels[site].clone();
                labels.insert("rack".into(), at_ms.to_string());
                return self.add(at_ms, 0, Fault::Relabel(site, labels));
            }
            Event::Annotation => rules.for_each(|rule| edits::annotate(dice, rule)),
            Event::Limit => rules.for_each(|rule| edits::scale_limits(rule, 1.0 + 1e-6)),
            Event::Lease => {
                let lease_ms =
                    self.plan.rules.lease_ms() - 1000 * (1 - self.plan.next_configs.len() as u64 % 2);
                self.config.settings.insert("lease".into(), duration(lease_ms.max(3000)));
            }
            Event::Window => {
                let window: Value = duration(WINDOW_MS - 100 * (1 + self.plan.next_configs.len() as u64));
                rules.for_each(|rule| drop(rule.insert("window".into(), window.clone())));
            }
        }
        let rules = self.config.parse().expect("these edits leave rules valid");
        if self.plan.next_configs.last().map_or(self.plan.rules.source(), String::as_str) != rules.source() {
            self.add(at_ms, 0, Fault::ApplyRules(self.plan.next_configs.len()));
            self.plan.next_configs.push(rules.source().into());
        }
    }

    fn add(&mut self, at_ms: u64, for_ms: u64, fault: Fault) {
        self.plan.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
    }
}

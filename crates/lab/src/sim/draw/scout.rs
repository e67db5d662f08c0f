//! Finds out when values would cross their limits if nothing went wrong, so that faults and edits can be aimed there.

use std::ops::Range;
use std::sync::Arc;

use safezone_protocol::{LogId, TICK_MS, Tick};

use super::customers::RULE_PREFIX;
use super::{Config, Plan};
use crate::oracle::{Ack, Ledger, Oracle, Truth};
use crate::scenario::Traffic;
use crate::sim::flows::Requests;

/// Stands for the start of a run, so that the ticks before it have numbers too. It is the end of a step of any window.
const START_TICK: u64 = 60_000_000;

/// A spell in which the value of a rule, or of one of its groups, is across the limit.
#[derive(Clone, Debug)]
pub struct Crossing {
    pub rule: String,
    pub when_ms: Range<u64>,
}

/// The crossings of the traffic's own rules over the whole fleet, and the site with the busiest tick.
pub fn scout(traffic: &Arc<Traffic>) -> (Vec<Crossing>, usize) {
    let (rules, ticks) = (traffic.rules(), traffic.ticks() as usize);
    let mut pane = vec![0; rules.pane_keys().len()];
    let (mut totals, mut busiest) = (vec![pane.clone(); ticks + 1], (0, 0));
    for site in 0..traffic.sites() {
        let (mut feed, mut so_far) = (traffic.site(site), vec![0; pane.len()]);
        for (tick, total) in (0..).zip(&mut totals[1..]) {
            feed.pane(tick, &mut pane);
            busiest = busiest.max((pane.iter().sum(), site));
            for ((so_far, total), sum) in so_far.iter_mut().zip(total).zip(&pane) {
                *so_far += sum;
                *total += *so_far;
            }
        }
    }
    let mut crossings = Vec::new();
    for rule in rules.rules() {
        let mut watch = Watch::default();
        for end in traffic.fill_ticks() as usize..=ticks {
            let (new, old) = (&totals[end], &totals[end.saturating_sub(rule.window_ticks as usize)]);
            let sums: Vec<_> = rule.pane_indexes.iter().map(|at| new[*at] - old[*at]).collect();
            watch.see(end as u64 * TICK_MS, Truth::at(&rule.condition, &sums));
        }
        crossings.extend(watch.crossings(&rule.name, traffic));
    }
    (crossings, busiest.1)
}

/// The crossings of the rules about customers, key by key, over the whole fleet.
pub fn customers(plan: &Plan) -> Vec<Crossing> {
    let mut config = Config::of(&plan.rules);
    config.rules.retain(|rule| rule["name"].as_str().is_some_and(|name| name.starts_with(RULE_PREFIX)));
    let Some(rules) = config.parse().filter(|_| !plan.flows.is_empty()) else { return Vec::new() };
    let (mut ledger, requests) =
        (Ledger::new(&[rules.source()]).expect("it was parsed"), Requests::of(&plan.flows));
    for (position, (tick, site)) in (1..).zip(requests.arrivals()) {
        let ack = Ack {
            site,
            log: LogId(0),
            position,
            tick: Tick(START_TICK.saturating_add_signed(tick)),
            dated: None,
        };
        ledger.add(ack, &requests.batch((tick, site), rules.fields()));
    }
    let ticks = Tick(START_TICK + plan.boot_ms / TICK_MS)..=Tick(START_TICK + plan.traffic.ticks() - 1);
    let mut crossings = Vec::new();
    for oracle in Oracle::of_config(&ledger, 0) {
        let mut watches = vec![Watch::default(); oracle.keys().len()];
        oracle.sweep(ticks.clone(), &[], |Tick(tick), table| {
            for &key in table.changed() {
                let truth = Truth::at(&oracle.rule.condition, table.sums(key));
                watches[key].see((tick + 1 - START_TICK) * TICK_MS, truth);
            }
        });
        crossings.extend(watches.iter().flat_map(|watch| watch.crossings(&oracle.rule.name, &plan.traffic)));
    }
    crossings
}

/// The instants at which one value has gone across its limit and come back, in turn.
#[derive(Clone, Default)]
struct Watch(Vec<u64>);

impl Watch {
    fn see(&mut self, at_ms: u64, truth: Truth) {
        if (truth.across == Some(true)) == self.0.len().is_multiple_of(2) {
            self.0.push(at_ms);
        }
    }

    fn crossings(&self, rule: &str, traffic: &Traffic) -> impl Iterator<Item = Crossing> {
        let end_ms = traffic.ticks() * TICK_MS;
        let spells = self.0.chunks(2).map(move |turns| turns[0]..turns.get(1).copied().unwrap_or(end_ms));
        spells.map(|when_ms| Crossing { rule: rule.into(), when_ms })
    }
}

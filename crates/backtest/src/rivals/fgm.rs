//! Functional geometric monitoring (Samoladas and Garofalakis 2019): only the sum of the margins is watched.
//!
//! With k sites, the quantum is that sum over 2k. Each site counts the quanta that its margin has fallen, and
//! reports each rise. While the counts add up to at most k, less than 2k quanta are gone, so the sum is
//! positive. Past that, the coordinator polls the margins for a new quantum, or resyncs if under 1% is left.
//! The paper's optional rebalancing, which would put off some resyncs, is left out.

use std::collections::BTreeMap;

use safezone_protocol::{Now, SiteId, Tick};

use super::{Check, Down, Holding, Method, Next, Reference, Up};

const SPENT_FRACTION: f64 = 0.01;
/// A site that takes longer than this is left to a cut.
const POLL_DEADLINE_MS: u64 = 1_000;

#[derive(Debug)]
struct Poll {
    tick: Tick,
    deadline_ms: u64,
    answers: usize,
    /// For each rule, the sum of the margins so far.
    sums: Vec<f64>,
}

#[derive(Debug, Default)]
pub(crate) struct Fgm {
    /// By rule, the sum of the sites' counters.
    counts: BTreeMap<usize, u64>,
    poll: Option<Poll>,
}

impl Method for Fgm {
    type Check = Counters;

    fn handle(&mut self, _: SiteId, _: Tick, report: Up) {
        match (report, &mut self.poll) {
            (Up::Counts(rises), _) => {
                rises.into_iter().for_each(|(rule, rise)| *self.counts.entry(rule).or_default() += rise)
            }
            (Up::Margins(margins), Some(poll)) => {
                poll.answers += 1;
                poll.sums.iter_mut().zip(margins).for_each(|(sum, margin)| *sum += margin);
            }
            _ => {}
        }
    }

    fn step(&mut self, now: Now, reference: &mut Reference, orders: &mut Vec<(SiteId, Tick, Down)>) -> Next {
        let sites = reference.parts.len();
        let mut order_all = |tick, order: Down| {
            orders.extend(reference.parts.keys().map(|&site| (site, tick, order.clone())))
        };
        if let Some(poll) = self.poll.take_if(|poll| poll.answers == sites) {
            if poll
                .sums
                .iter()
                .zip(reference.zones.slack())
                .any(|(&left, slack)| left <= (SPENT_FRACTION * slack).max(0.0))
            {
                return Next::Resync;
            }
            order_all(poll.tick, Down::Quanta(quanta(&poll.sums, sites)));
        } else if self.poll.as_ref().is_some_and(|poll| now.steady_ms >= poll.deadline_ms) {
            return Next::Resync;
        } else if self.counts.values().any(|&count| count > sites as u64) {
            let (tick, sums) = (now.tick() - 1, vec![0.0; reference.zones.rules.rules().len()]);
            self.counts.clear();
            self.poll = Some(Poll { tick, deadline_ms: now.steady_ms + POLL_DEADLINE_MS, answers: 0, sums });
            order_all(tick, Down::Poll);
        }
        Next::KeepReference
    }
}

#[derive(Debug)]
struct Counter {
    first_margin: f64,
    quantum: f64,
    count: u64,
}

/// One counter for each rule; none from a poll until the new quanta come.
#[derive(Debug)]
pub(crate) struct Counters(Vec<Counter>);

impl Counters {
    fn new(margins: Vec<f64>, quanta: Vec<f64>) -> Self {
        Self(
            margins
                .into_iter()
                .zip(quanta)
                .map(|(first_margin, quantum)| Counter { first_margin, quantum, count: 0 })
                .collect(),
        )
    }
}

impl Check for Counters {
    fn begin(holding: &Holding) -> Self {
        Self::new(holding.margins(&holding.part.base), quanta(&holding.zones.slack(), holding.sites))
    }

    fn check(&mut self, holding: &Holding, sums: &[i128]) -> Option<Up> {
        let rise = |(rule, (counter, margin)): (usize, (&mut Counter, f64))| {
            // A margin of −∞, or a reference with no slack, calls for a poll by itself.
            let fallen = if counter.quantum > 0.0 {
                (counter.first_margin - margin) / counter.quantum
            } else {
                f64::INFINITY
            };
            #[expect(
                clippy::cast_possible_truncation,
                clippy::cast_sign_loss,
                reason = "it is meant to round down, and to saturate"
            )]
            let count = (fallen as u64).min(holding.sites as u64 + 1);
            let rise = count.checked_sub(counter.count).filter(|&rise| rise > 0)?;
            counter.count = count;
            Some((rule, rise))
        };
        let rises: Vec<_> =
            self.0.iter_mut().zip(holding.margins(sums)).enumerate().filter_map(rise).collect();
        (!rises.is_empty()).then_some(Up::Counts(rises))
    }

    fn obey(&mut self, holding: &mut Holding, order: Down, sums: &[i128]) -> Option<Up> {
        let margins = holding.margins(sums);
        let Down::Quanta(quanta) = order else {
            self.0.clear();
            return Some(Up::Margins(margins));
        };
        *self = Self::new(margins, quanta);
        None
    }
}

fn quanta(margin_sums: &[f64], sites: usize) -> Vec<f64> {
    margin_sums.iter().map(|sum| sum / (2 * sites) as f64).collect()
}

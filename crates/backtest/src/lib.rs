//! Replays a trace through a protocol in simulated time, counts its traffic, and checks every answer.
//!
//! The network is the simulator's, but the only faults here are sites that drop out and a leader that stops. Nothing
//! keeps a log or a clock of its own. That is what makes it fast.

pub mod cases;
pub mod command;
pub mod distinct;
pub mod estimate;
mod fleet;
mod machine;
mod meter;
mod options;
pub mod plot;
mod processor;
mod product;
mod report;
mod rivals;
mod rounds;
mod settings;
pub mod table_files;
pub mod tape;
#[cfg(test)]
mod tests;
pub mod text;
mod totals;
pub mod trace;
mod truth;
mod world;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use safezone_protocol::timing::BEAT_STEP_TICKS;
use safezone_protocol::{SiteId, TICK_MS, Tick};
use safezone_rules::{Rule, RuleSet};
pub use safezone_simnet::{PACKET_OVERHEAD_BYTES, PACKET_PAYLOAD_BYTES};
use serde::{Deserialize, Serialize};

use self::fleet::{Block, Fleet, Source};
use self::machine::{Edge, Hub};
pub use self::options::{Failover, Options, RoundTrips, Stop};
pub use self::processor::Load;
use self::product::{ProductEdge, ProductHub};
pub use self::report::{Change, Report, State, Work, percentile};
use self::rivals::{Classic, Fgm, Push};
pub use self::rounds::{Rounds, Service};
pub use self::settings::RuleSettings;
use self::trace::{Shape, Trace};
use self::truth::{Judgment, Truth};
use self::world::World;

/// Sites see this many ticks before they have links, as a running site would have.
const WARM_UP_TICKS: u64 = 700;
/// The time from a tick's end until its batches are durable.
const SEAL_MS: u64 = 3;
/// Ticks are made in blocks of about this many sums, so that threads seldom wait for each other.
const BLOCK_SUMS: usize = 1 << 22;
const MAX_BLOCK_TICKS: usize = 20;

/// A way to monitor a fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// The one that ships: each site promises a floor under its margin.
    #[default]
    Floors,
    /// Fixed zones, a rebalance when a check fails, and a resync when that is not enough.
    Classic,
    /// Sites count how far their margins fall, and only the sum is kept positive.
    Fgm,
    /// Every site sends the sums that changed, as seldom as the deadline and the lease allow.
    Push,
}

impl Protocol {
    /// The one that ships, then its rivals.
    pub const ALL: [Self; 4] = [Self::Floors, Self::Classic, Self::Fgm, Self::Push];
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// What a replay found.
#[derive(Debug)]
pub struct Outcome {
    /// One for each protocol, in the order asked for.
    pub reports: Vec<Report>,
    rules: Arc<RuleSet>,
    shape: Shape,
    origin: Option<Tick>,
    truth: Truth,
}

/// Replays a whole trace. `progress` is told of each run of ticks that is done.
pub fn replay(trace: &mut dyn Trace, options: &Options, progress: impl Fn(u64) + Send) -> Result<Outcome> {
    replay_each(trace, std::slice::from_ref(options), progress)
}

/// The same in several ways at once, which reads the trace only once. If any of them loses packets, all are judged so.
pub fn replay_each(
    trace: &mut dyn Trace,
    ways: &[Options],
    progress: impl Fn(u64) + Send,
) -> Result<Outcome> {
    let threads = ways.iter().map(|options| options.threads).max().unwrap_or(1);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    pool.install(move || replay_in_pool(trace, ways, progress))
}

fn replay_in_pool(trace: &mut dyn Trace, ways: &[Options], progress: impl Fn(u64)) -> Result<Outcome> {
    let (rules, shape) = (trace.rules().clone(), trace.shape());
    let mut fleet = Fleet::new(&rules, shape.sites);
    let down: Vec<_> = (0..shape.ticks).map(|tick| trace.down(tick)).collect();
    let mut truth = Truth::new(trace, &down, ways.iter().any(|options| options.paths().has_random_loss()))?;
    ways.first().into_iter().for_each(|options| truth.go_by(&options.tables));
    let protocols: Vec<_> = ways.iter().flat_map(|options| options.protocols.clone()).collect();
    let keyed: Vec<_> = (0..rules.rules().len()).filter(|&rule| rules.rules()[rule].is_keyed()).collect();
    ensure!(
        protocols.iter().all(|it| *it == Protocol::Floors) || !rules.rules().iter().any(truth::has_own_sites),
        "only the protocol that ships can replay a rule that selects or groups sites by their labels"
    );
    ensure!(
        protocols.iter().all(|it| *it == Protocol::Floors) || !rules.rules().iter().any(Rule::has_own_limits),
        "only the protocol that ships can replay a rule that takes its limits from a table"
    );
    if let Some(rule) = rules.rules().iter().find(|rule| rule.is_distinct()) {
        ensure!(
            trace.batch(0, 0).is_some(),
            "`{}` counts distinct values, and this input has only sums; replay logs",
            rule.name
        );
        ensure!(
            protocols.iter().all(|it| *it == Protocol::Floors),
            "only the protocol that ships can replay a distinct count"
        );
    }
    let mut worlds: Vec<_> =
        ways.iter().flat_map(|options| worlds(&rules, shape, &fleet, options)).collect::<Result<_>>()?;
    let tick_sums = shape.sites * rules.pane_keys().len();
    // Every site's table of groups is held once for every few ticks of a block.
    #[expect(clippy::cast_possible_truncation, reason = "it is a few ticks")]
    let max_ticks = if keyed.is_empty() { MAX_BLOCK_TICKS } else { BEAT_STEP_TICKS as usize };
    let block_ticks = (BLOCK_SUMS / tick_sums.max(1)).clamp(1, max_ticks);
    let (mut panes, mut ready, mut next) = (Vec::new(), Block::new(), Block::new());
    let play = |worlds: &mut [World], block: &Block| {
        worlds.par_iter_mut().for_each(|world| play(world, block, shape, &down));
    };
    // One block is made while the one before it is played.
    let mut done = 0;
    while done < trace.shape().ticks {
        let ticks = done..trace.shape().ticks.min(done + block_ticks as u64);
        let count = ticks.end - std::mem::replace(&mut done, ticks.end);
        let make = || -> Result<()> {
            panes.resize(tick_sums * usize::try_from(count).expect("a block is a few ticks"), 0);
            trace.read(ticks.clone(), &mut panes)?;
            // The last tick ends with the replay, so no protocol sees it.
            let seen = shape.fill_ticks.saturating_sub(WARM_UP_TICKS)..trace.shape().ticks - 1;
            let source = Source { trace, ticks, panes: &panes, seen, keyed: &keyed };
            fleet.push(&source, &mut truth, &mut next)
        };
        rayon::join(make, || play(&mut worlds, &ready)).0?;
        std::mem::swap(&mut ready, &mut next);
        progress(count);
    }
    play(&mut worlds, &ready);
    let shape = trace.shape();
    truth.end(shape.ticks);
    let mut outcome = Outcome { reports: Vec::new(), rules, shape, origin: trace.origin(), truth };
    outcome.reports = protocols.iter().zip(worlds).map(|(&it, world)| outcome.report(it, world)).collect();
    Ok(outcome)
}

fn worlds(rules: &Arc<RuleSet>, shape: Shape, fleet: &Fleet, options: &Options) -> Vec<Result<World>> {
    let start = machine::at(shape.fill_ticks * TICK_MS);
    let world = |protocol: &Protocol| {
        let (hub, edges) = match protocol {
            Protocol::Floors => {
                let hub = ProductHub::new(start, rules.clone(), shape.sites, options);
                let edge = |(id, rules): (u32, &Arc<RuleSet>)| -> Box<dyn Edge> {
                    Box::new(ProductEdge::new(SiteId(id), rules.clone(), options.coordinators))
                };
                let hub: Box<dyn Hub> = match &options.tape {
                    Some(path) => Box::new(tape::Taping::new(hub, path, start, rules, shape.sites)?),
                    None => Box::new(hub),
                };
                (hub, (0..).zip(fleet.rules()).map(edge).collect())
            }
            Protocol::Classic => rivals::fleet::<Classic>(start, rules, shape.sites),
            Protocol::Fgm => rivals::fleet::<Fgm>(start, rules, shape.sites),
            Protocol::Push => rivals::fleet::<Push>(start, rules, shape.sites),
        };
        Ok(World::new(rules, hub, edges, options, start.unix_ms))
    };
    options.protocols.iter().map(world).collect()
}

/// Seals each tick of a block, and runs the 100 ms after its end. Links come up once the window is full.
fn play(world: &mut World, block: &Block, shape: Shape, down: &[Vec<u32>]) {
    for (index, sealed) in block.first().into_iter().flatten().enumerate() {
        let (tick, end_ms) = (sealed.tick.0, sealed.tick.end_ms());
        world.run_until(end_ms + SEAL_MS);
        world.seal(end_ms + SEAL_MS, block, index);
        let down_after =
            |tick: u64| usize::try_from(tick).ok().and_then(|at| down.get(at)).map_or(&[][..], Vec::as_slice);
        let now = down_after(tick);
        if tick + 1 == shape.fill_ticks {
            let sites = (0..).take(shape.sites).filter(|site| !now.contains(site));
            sites.for_each(|site| world.set_up(SiteId(site), true));
        } else if tick >= shape.fill_ticks {
            let before = down_after(tick - 1);
            now.iter()
                .filter(|site| !before.contains(site))
                .for_each(|&site| world.set_up(SiteId(site), false));
            before.iter().filter(|site| !now.contains(site)).for_each(|&site| world.reconnect(SiteId(site)));
        }
        world.run_until(end_ms + TICK_MS);
    }
}

impl Outcome {
    /// What these changes would have got wrong, had a protocol made them in this replay.
    pub fn broken_promises(&mut self, changes: &[Change]) -> Vec<String> {
        self.truth.judge(changes).broken_promises
    }

    /// A replay begins once the longest window is full. This gives each rule the changes of one that begins once its own
    /// is, so that no other rule hides its early incidents. The costs and delays stay as they are.
    pub(crate) fn add_early_changes(&mut self, trace: &dyn Trace, options: &Options) -> Result<()> {
        let spans = BTreeSet::from_iter(self.rules.rules().iter().map(Rule::span_ticks));
        let options = Options { tape: None, traces_rounds: false, ..options.clone() };
        for &span in spans.range(..self.shape.fill_ticks) {
            let Some(mut trace) = trace.again(span)? else { break };
            let rules = self.rules.rules().iter().filter(|rule| rule.span_ticks() == span);
            let names = BTreeSet::from_iter(rules.map(|rule| &rule.name));
            for (report, early) in self.reports.iter_mut().zip(replay(&mut *trace, &options, drop)?.reports) {
                report.changes.retain(|change| !names.contains(&change.rule));
                report
                    .changes
                    .extend(early.changes.into_iter().filter(|change| names.contains(&change.rule)));
                report.changes.sort_by_key(|change| change.at_ms);
                report.changes.iter_mut().zip(1..).for_each(|(change, epoch)| change.epoch = epoch);
            }
        }
        Ok(())
    }

    fn report(
        &mut self,
        protocol: Protocol,
        World { meter, changes, work, rounds, hub, .. }: World,
    ) -> Report {
        let Shape { sites, fill_ticks, ticks } = self.shape;
        let Judgment { broken_promises, late_under_loss, alert_delays_ms } = self.truth.judge(&changes);
        Report {
            protocol,
            sites,
            seconds: ((ticks - fill_ticks) * TICK_MS) as f64 / 1e3,
            messages: meter.messages_per_tick.iter().sum(),
            worst_10s_messages: meter.worst_10s_messages(),
            wire_bytes: meter.wire_bytes,
            alert_delays_ms,
            broken_promises,
            late_under_loss,
            changes,
            work,
            load: hub.load(),
            rounds,
            messages_per_tick: meter.messages_per_tick,
            packets_per_tick: meter.packets_per_tick,
            wire_bytes_by_tick: meter.wire_bytes_by_tick,
        }
    }
}

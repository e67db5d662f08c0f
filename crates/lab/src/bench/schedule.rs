//! When to inflict which fault: around crossings, where a fault could hide one.

use anyhow::ensure;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use safezone_protocol::TICK_MS;

use super::fault::{Fault, Signal};
use super::{Plan, crossings};
use crate::cluster::Spec;

/// A fault begins this long before or after its crossing, at most.
const SPREAD_MS: i64 = 1500;
/// Longer than the 3 s, so that the alert must come while the fault is in force.
const LEADER_FAULT_MS: u64 = 4700;
/// For the node to be back, before the next fault.
const REST_MS: u64 = 2000;
/// How long a fault waits for a crossing.
const WAIT_MS: u64 = 12_000;

/// A kind of fault to mix into a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Faults {
    /// `kill -9` of sites and of the leader.
    Kills,
    /// Pauses of sites and of the leader.
    Pauses,
    /// A region cut off; the leader cut off from everything, or from the sites alone.
    Partitions,
    /// The leader killed or paused, every other time together with etcd's leader.
    Failovers,
}

/// One fault of a run. Times count from the scenario's first tick.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub from_ms: u64,
    pub until_ms: u64,
    pub fault: Fault,
}

/// The kinds take turns. Each fault waits for a crossing of the first rule, if one is near.
pub fn schedule(plan: &Plan) -> Vec<Step> {
    if plan.faults.is_empty() {
        return Vec::new();
    }
    let (traffic, mut rng) = (&plan.traffic, SmallRng::seed_from_u64(plan.seed));
    let (lease_ms, rule) = (traffic.rules().lease_ms(), &traffic.rules().rules()[0].name);
    let alerts = crossings(traffic).into_iter().filter(|crossing| crossing.across && crossing.rule == *rule);
    let alerts_ms: Vec<u64> = alerts.map(|crossing| crossing.tick * TICK_MS).collect();
    let (mut steps, mut free_ms) = (Vec::new(), traffic.fill_ticks() * TICK_MS);
    for (turn, kind) in plan.faults.iter().cycle().enumerate() {
        let fault = kind.fault(turn / plan.faults.len(), &plan.spec, &mut rng);
        let offset_ms = rng.random_range(-SPREAD_MS..=SPREAD_MS);
        let mut around_ms = alerts_ms.iter().map(|at_ms| at_ms.saturating_add_signed(offset_ms));
        let from_ms = around_ms.find(|at_ms| (free_ms..free_ms + WAIT_MS).contains(at_ms)).unwrap_or(free_ms);
        let until_ms = match fault {
            // Some end within the lease, and some outlast it.
            Fault::Site(..) | Fault::RegionCutOff(_) => from_ms + rng.random_range(0..lease_ms * 3 / 2),
            _ => from_ms + LEADER_FAULT_MS,
        };
        if until_ms > traffic.ticks() * TICK_MS {
            break;
        }
        steps.push(Step { from_ms, until_ms, fault });
        free_ms = until_ms + REST_MS;
    }
    steps
}

/// Moves the sites that the story cuts off into a region of their own, and gives the times of that.
pub fn outages(plan: &mut Plan) -> anyhow::Result<Vec<Step>> {
    let (traffic, spec) = (&plan.traffic, &mut plan.spec);
    let down_at = |tick| (0..traffic.sites()).filter(|&site| traffic.is_down(site, tick)).collect::<Vec<_>>();
    let down: Vec<_> = (0..traffic.ticks()).map(|tick| (tick, down_at(tick))).collect();
    let spells: Vec<_> = down.chunk_by(|a, b| a.1 == b.1).filter(|spell| !spell[0].1.is_empty()).collect();
    let Some(sites) = spells.first().map(|spell| &spell[0].1) else { return Ok(Vec::new()) };
    ensure!(
        spells.iter().all(|spell| spell[0].1 == *sites),
        "on real processes, every outage must hit the same sites"
    );
    ensure!(plan.faults.is_empty(), "this scenario has outages of its own; leave out --faults");

    let apart = spec.round_trips.len().max(1);
    spec.regions = (0..spec.sites)
        .map(|site| if sites.contains(&site) { apart } else { spec.region_of(site) })
        .collect();
    spec.round_trips.resize(apart + 1, spec.round_trips.last().copied().unwrap_or_default());
    let step = |spell: &&[(u64, _)]| Step {
        from_ms: spell[0].0 * TICK_MS,
        until_ms: (spell[0].0 + spell.len() as u64) * TICK_MS,
        fault: Fault::RegionCutOff(apart),
    };
    Ok(spells.iter().map(step).collect())
}

impl Faults {
    fn fault(self, round: usize, spec: &Spec, rng: &mut SmallRng) -> Fault {
        let signal = if self == Self::Kills { Signal::Kill } else { Signal::Pause };
        match (self, round % 4) {
            (Self::Kills | Self::Pauses, 0 | 2) => Fault::Leader(signal),
            (Self::Kills | Self::Pauses, _) => Fault::Site(signal, rng.random_range(0..spec.sites)),
            (Self::Partitions, 0) => Fault::LeaderCutFromSites,
            (Self::Partitions, 2) => Fault::LeaderIsolated,
            (Self::Partitions, _) => Fault::RegionCutOff(rng.random_range(0..spec.round_trips.len())),
            (Self::Failovers, 0) => Fault::Leader(Signal::Kill),
            (Self::Failovers, 1) => Fault::BothLeaders(Signal::Pause),
            (Self::Failovers, 2) => Fault::Leader(Signal::Pause),
            (Self::Failovers, _) => Fault::BothLeaders(Signal::Kill),
        }
    }
}

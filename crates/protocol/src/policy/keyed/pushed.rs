//! The keys whose sums all sites push, and when floors would be cheaper.

use std::collections::{BTreeMap, BTreeSet};

use crate::message::keyed::{KeyFloor, Mode};
use crate::monitor::Slot;
use crate::monitor::keyed::KeyedMonitor;

/// The weight of the last round in a key's averages.
const WEIGHT: f64 = 0.15;

/// A key is pushed for at least this many rounds, which shows how it moves.
const MIN_ROUNDS: u32 = 4;

/// Floors need a margin of this many of its usual steps…
const MIN_STEPS: f64 = 20.0;

/// …and this many for each site's part of it. A site's steps are smaller than the fleet's only by the square root
/// of the number of sites, but its part of the margin is smaller by that whole number.
const SITE_STEPS: f64 = 4.0;

/// They also need a margin that will last this many rounds at the rate at which it is falling.
const LASTING_ROUNDS: f64 = 60.0;

/// The part of a margin that the gaps under sites' floors add up to: once shared equally, and once by records.
const GAP_PART: f64 = 0.25;

#[derive(Clone, Copy, Debug, Default)]
struct Movement {
    rounds: u32,
    margin: f64,
    moves: u32,
    /// Averages for each round: of the margin's step, of its square, and of how many sites' sums moved.
    step: f64,
    square: f64,
    movers: f64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct PushedKeys {
    keys: BTreeMap<Slot, Movement>,
    /// Keys that sites push because an earlier leader told them to.
    inherited: BTreeSet<Slot>,
}

impl PushedKeys {
    pub fn len(&self) -> usize {
        self.keys.len() + self.inherited.len()
    }

    pub fn has_inherited(&self) -> bool {
        !self.inherited.is_empty()
    }

    pub fn note_inherited(&mut self, monitor: &KeyedMonitor) {
        // A few sites may push keys of their own accord, in a storm that has not reached the others.
        let is_inherited = |slot: &Slot| {
            2 * monitor.prover().table().totals(*slot).pushers >= monitor.prover().streams().len().max(1)
                && monitor.prover().directory().mode(*slot).is_none()
        };
        self.inherited = monitor.prover().table().slots().filter(is_inherited).collect();
    }

    /// Takes in a round.
    pub fn update(&mut self, monitor: &KeyedMonitor) {
        for slot in monitor.prover().directory().pushed_slots() {
            let key = self.keys.entry(slot).or_default();
            if !monitor.prover().is_exact(slot) {
                continue;
            }
            let (margin, moves) =
                (monitor.prover().bound(slot).unwrap_or(0.0), monitor.prover().table().totals(slot).moves);
            if key.rounds > 0 {
                let (step, weight) = (margin - key.margin, WEIGHT.max(1.0 / f64::from(key.rounds)));
                key.step += weight * (step - key.step);
                key.square += weight * (step * step - key.square);
                key.movers += weight * (f64::from(moves.wrapping_sub(key.moves)) - key.movers);
            }
            (key.rounds, key.margin, key.moves) = (key.rounds.saturating_add(1), margin, moves);
        }
    }

    /// The keys that need not be pushed any longer, with their margins.
    pub fn calm(&self, monitor: &KeyedMonitor) -> impl Iterator<Item = (Slot, f64)> {
        let is_calm = |slot: Slot, key: &Movement| {
            let steps = MIN_STEPS.max(SITE_STEPS * key.movers.sqrt());
            let is_roomy = key.margin > steps * key.square.sqrt() && key.margin > -LASTING_ROUNDS * key.step;
            // With no zone, sites push every key anyway.
            let is_needless =
                || monitor.prover().bound(slot).is_none() || monitor.prover().records(slot) == 0;
            key.rounds >= MIN_ROUNDS && !monitor.keys().has_alert(slot) && (is_roomy || is_needless())
        };
        let calm = self.keys.iter().filter(move |(slot, key)| is_calm(**slot, key));
        calm.map(|(slot, key)| (*slot, key.margin.max(0.0)))
    }

    /// Takes over the inherited keys, and has sites keep floors for the calm ones. Returns those, with their margins.
    pub fn direct(&mut self, monitor: &KeyedMonitor, directives: &mut Vec<(Slot, Mode)>) -> Vec<(Slot, f64)> {
        directives.extend(std::mem::take(&mut self.inherited).into_iter().map(|slot| (slot, Mode::Push)));
        let calm: Vec<_> = self.calm(monitor).collect();
        for &(slot, margin) in &calm {
            let gap = |parts: f64| KeyFloor::under(GAP_PART * margin / parts.max(1.0)).unwrap_or_default();
            let mode = Mode::Floor(
                gap(monitor.prover().streams().len() as f64),
                gap(monitor.prover().records(slot) as f64),
            );
            let is_needless = monitor.prover().bound(slot).is_none() || monitor.prover().records(slot) == 0;
            directives.push((slot, if is_needless { Mode::Default } else { mode }));
            self.keys.remove(&slot);
        }
        calm
    }
}

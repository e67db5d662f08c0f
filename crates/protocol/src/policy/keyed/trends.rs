//! Foreseeing that a key's floors will stop proving it.
//!
//! With the 3 s deadline, a key that is found open costs an order and an answer from every site. One that is seen
//! coming costs only the order, which it can share with others.

use crate::Tick;
use crate::message::keyed::Mode;
use crate::monitor::Slot;
use crate::monitor::keyed::KeyedMonitor;

/// The weight of the last round in the rate at which a bound falls.
const WEIGHT: f64 = 0.3;

/// A key calls for an order if, this many rounds on, its bound would be under this part of its reserve.
const URGENT: (f64, f64) = (3.0, 0.15);

/// A key rides on an order that is being sent anyway if the same holds with these.
const THIN: (f64, f64) = (15.0, 0.5);

/// A key's reserve is the total of its negative floors, but no more than this part of its margin when it was last pushed.
const RELEASED_PART: f64 = 0.5;

#[derive(Clone, Copy, Debug, Default)]
struct Trend {
    /// The round in which it was last judged, and its bound then. `None` while the bound is not one of floors.
    last: Option<(Tick, f64)>,
    /// How far the bound falls in a round.
    fall: f64,
    released_at: Option<f64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Trends(Vec<Trend>);

impl Trends {
    /// Takes in the keys, which have just been judged. True if one calls for an order.
    pub fn update(&mut self, monitor: &KeyedMonitor) -> bool {
        let (tick, mut is_urgent) = (monitor.prover().tick(), false);
        for slot in monitor.prover().table().slots() {
            self.0.resize(self.0.len().max(slot + 1), Trend::default());
            let trend = &mut self.0[slot];
            let Some(bound) = monitor.prover().bound(slot).filter(|_| has_floors(slot, monitor)) else {
                (trend.last, trend.fall) = (None, 0.0);
                continue;
            };
            trend.fall =
                trend.fall_now(monitor) + trend.last.map_or(0.0, |(_, last)| WEIGHT * (last - bound));
            trend.last = Some((tick, bound));
            is_urgent |= trend.is_under(URGENT, slot, monitor);
        }
        is_urgent
    }

    /// The keys that should be pushed before long.
    pub fn thin(&self, monitor: &KeyedMonitor) -> Vec<Slot> {
        let is_thin =
            |slot: &Slot| has_floors(*slot, monitor) && self.0[*slot].is_under(THIN, *slot, monitor);
        (0..self.0.len()).filter(is_thin).collect()
    }

    pub fn release(&mut self, slot: Slot, margin: f64) {
        if let Some(trend) = self.0.get_mut(slot) {
            trend.released_at = Some(margin);
        }
    }
}

fn has_floors(slot: Slot, monitor: &KeyedMonitor) -> bool {
    monitor.prover().table().totals(slot).names > 0
        && !monitor.prover().is_exact(slot)
        && monitor.prover().directory().mode(slot) != Some(Mode::Push)
}

impl Trend {
    fn fall_now(&self, monitor: &KeyedMonitor) -> f64 {
        let rounds =
            self.last.map_or(0, |(tick, _)| monitor.prover().tick().since(tick) / monitor.cadence().interval);
        self.fall * libm::pow(1.0 - WEIGHT, rounds as f64)
    }

    fn is_under(&self, (rounds, part): (f64, f64), slot: Slot, monitor: &KeyedMonitor) -> bool {
        let Some((_, bound)) = self.last else { return false };
        let debts = monitor.prover().table().totals(slot).debts();
        let released_at = self.released_at.filter(|_| monitor.prover().directory().mode(slot).is_some());
        let reserve = released_at.map_or(debts, |margin| debts.min(RELEASED_PART * margin));
        bound - rounds * self.fall_now(monitor).max(0.0) < part * reserve
    }
}

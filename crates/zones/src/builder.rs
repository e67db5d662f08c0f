//! Collects the steps and the guards of a zone.

use crate::Statistic;
use crate::convex::{Convex, Linear};
use crate::interval::Interval;
use crate::zone::{Blend, SHARE_SLOT, Step, Zone};

/// A zone in the making.
///
/// It hands out the sums of the point `share · reference + drift`, divided by the reference's count.
/// At the reference, then, n is 1 and a sum is a mean. A formula over totals takes the share as its n and
/// divides by nothing, so that its totals take the place of means, and the same derivations apply.
pub(crate) struct Builder<'a> {
    reference: &'a [i128],
    records: f64,
    count: Linear,
    n: Linear,
    steps: Vec<Step>,
    guards: Vec<Blend>,
    /// Squares whose guards are wanted even if their values are not.
    fences: Convex,
}

impl<'a> Builder<'a> {
    /// Every sum is divided by `records`.
    pub fn new(reference: &'a [i128], statistic: &Statistic, records: f64) -> Self {
        let mut builder = Self {
            reference,
            records,
            count: Linear::default(),
            n: Linear::input(SHARE_SLOT),
            steps: Vec::new(),
            guards: Vec::new(),
            fences: Convex::default(),
        };
        builder.count = (0..statistic.counted_dims()).map(|index| builder.sum(index)).sum();
        if statistic.is_per_record() {
            builder.n = builder.count.clone();
        }
        builder
    }

    pub fn dims(&self) -> usize {
        self.reference.len()
    }

    /// What the statistic divides its sums by: the count, or else the share.
    pub fn n(&self) -> Linear {
        self.n.clone()
    }

    pub fn sum(&self, index: usize) -> Linear {
        let base = Interval::around(self.reference[index] as f64);
        (Linear::input(SHARE_SLOT) * base + Linear::input(SHARE_SLOT + 1 + index)) / self.records
    }

    /// About the sum's value at the reference. It tunes a zone; no proof may rest on it being exact.
    pub fn mean(&self, index: usize) -> f64 {
        self.reference[index] as f64 / self.records
    }

    /// A guess at how widely a sum's terms spread, for want of their squares.
    ///
    /// Terms are integers, so their root mean square is at least their mean, and at least its root.
    pub fn spread(&self, index: usize) -> f64 {
        let mean = self.mean(index).abs().max(1.0 / self.records);
        mean.max(mean.sqrt())
    }

    /// Positive exactly when there are at least `least` records, once the shares add up to 1.
    pub fn records_beyond(&self, least: u64) -> Linear {
        self.count.clone() - self.half_under(least)
    }

    /// Positive exactly when the count with this index is not 0.
    pub fn any_in(&self, index: usize) -> Linear {
        self.sum(index) - self.half_under(1)
    }

    fn half_under(&self, records: u64) -> Linear {
        Linear::input(SHARE_SLOT) * ((Interval::around(records as f64) - 0.5) / self.records)
    }

    /// Makes the zone prove `guard < 0` too. It should be about −1 at the reference.
    pub fn require(&mut self, guard: impl Into<Convex>) {
        self.guards.push(guard.into().into_blend());
    }

    pub fn max(&mut self, a: Convex, b: Convex) -> Convex {
        self.push(Step::Max(a.into_blend(), b.into_blend()))
    }

    /// `max(a, 0)² / n`. If the risk uses it, the zone proves `a < cap · n` too.
    pub fn square(&mut self, a: impl Into<Convex>, cap: f64) -> Convex {
        self.push(Step::Square { of: a.into().into_blend(), cap })
    }

    /// `a² / n`.
    pub fn full_square(&mut self, a: Linear, cap: f64) -> Convex {
        self.square(a.clone(), cap) + self.square(-a, cap)
    }

    /// Like [`Self::square`], but the zone proves `a < cap · n` whether or not the risk uses it.
    pub fn fenced_square(&mut self, a: Convex, cap: f64) -> Convex {
        let square = self.square(a, cap);
        self.fences = std::mem::take(&mut self.fences) + square.clone();
        square
    }

    /// `a ln(max(a / n, knee) / knee)`, for `0 ≤ a ≤ n` and `0 < knee ≤ 1`.
    pub fn surprise(&mut self, a: Linear, knee: f64) -> Convex {
        self.push(Step::Surprise { of: Convex::from(a).into_blend(), knee })
    }

    /// `−√(ab)`, for negative a and b. The caller must keep them within a factor of `ROOT_TILT²`.
    pub fn root(&mut self, a: Convex, b: Convex) -> Convex {
        self.push(Step::Root(a.into_blend(), b.into_blend()))
    }

    fn push(&mut self, step: Step) -> Convex {
        self.steps.push(step);
        Convex::step(self.dims() + self.steps.len())
    }

    /// The zone where the risk and every guard are negative. `None` if that leaves out the reference.
    pub fn finish(self, risk: Convex, guard_weight: f64) -> Option<Zone> {
        let zone = self.build(risk, guard_weight);
        (zone.margin(1.0, &vec![0; zone.dims]) > 0.0).then_some(zone)
    }

    /// Like [`Self::finish`], whether or not it holds the reference.
    pub fn build(self, risk: Convex, guard_weight: f64) -> Zone {
        let mut zone = Zone {
            dims: self.dims(),
            minus_count: Convex::from(-self.n).into_blend(),
            steps: self.steps,
            risk: risk.into_blend(),
            guards: self.guards,
            guard_weight,
        };
        drop_unused_steps(&mut zone, self.fences.into_blend());
        zone
    }
}

/// An expression bounds each of its parts from both sides, and usually needs only one.
fn drop_unused_steps(zone: &mut Zone, mut fences: Blend) {
    let Zone { dims, steps, risk, guards, .. } = zone;
    let inputs = 1 + *dims;
    let mut results: Vec<_> =
        guards.iter_mut().chain([risk, &mut fences]).flat_map(Blend::slots_mut).collect();

    let mut used = vec![false; inputs + steps.len()];
    used[..inputs].fill(true);
    results.iter().for_each(|slot| used[**slot] = true);
    for (index, step) in steps.iter_mut().enumerate().rev() {
        if used[inputs + index] {
            step.slots_mut().for_each(|slot| used[*slot] = true);
        }
    }

    let mut kept = used[inputs..].iter();
    steps.retain(|_| kept.next() == Some(&true));
    let old_slots: Vec<usize> = (0..used.len()).filter(|&slot| used[slot]).collect();
    results.extend(steps.iter_mut().flat_map(Step::slots_mut));
    for slot in results {
        *slot = old_slots.partition_point(|old| old < slot);
    }
}

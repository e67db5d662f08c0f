//! A zone, and the check that sites run against it.
//!
//! The code works with the **risk** `−φ`, which is convex. It is a short program over numbered slots: the
//! share, the drift, then one slot for each [`Step`]. Every step is convex, homogeneous and rising in its
//! operands. So the whole is convex and homogeneous, and rounding each step upward bounds it from above.

use crate::interval::Interval;

/// The slot of the share. The drift follows it.
pub(crate) const SHARE_SLOT: usize = 0;

/// Covers underflow, and is large enough that products of it stay clear of the slow subnormal numbers.
const TINY: f64 = 1e-100;

/// How far [`Step::Root`] may tilt. It is exact while its operands are within this factor squared.
pub(crate) const ROOT_TILT: f64 = 4.0;

/// How many keys are checked side by side.
pub const LANES: usize = 64;

/// One number for each of those keys.
pub type Lanes = [f64; LANES];

/// A safe function, built around a reference.
#[derive(Clone, Debug)]
pub struct Zone {
    pub(crate) dims: usize,
    /// `−n`, where n is the count of records over the reference's, or the share for a formula over totals.
    pub(crate) minus_count: Blend,
    pub(crate) steps: Vec<Step>,
    /// Negative only on the reference's side of the limit, provided that the guards are negative.
    pub(crate) risk: Blend,
    /// Each is about −1 at the reference. Every [`Step::Square`] brings one more.
    pub(crate) guards: Vec<Blend>,
    /// Brings a guard to the value's units.
    pub(crate) guard_weight: f64,
}

impl Zone {
    /// A lower bound on `φ(share · reference + drift)`, rounding included. Never NaN; −∞ only on overflow.
    ///
    /// φ is concave and homogeneous in `(share, drift)`. So if positive shares add up to 1 and their
    /// margins add up to more than 0, then `reference + Σ drift` has the reference's kind of finding,
    /// and that includes being defined. That total must be the sums of some records: it has no negative
    /// count or variance. A single site's point may be anything.
    ///
    /// Margins are in the value's units: `margin(1, 0)` is about the distance from the value to the limit.
    pub fn margin(&self, share: f64, drift: &[i128]) -> f64 {
        if drift.len() != self.dims {
            return f64::NEG_INFINITY;
        }
        // Clearing the slots would outweigh a small zone's arithmetic, so they come in sizes.
        match 1 + self.dims + self.steps.len() {
            ..=16 => -self.run(share, drift, &mut [0.0; 16]),
            17..=128 => -self.run(share, drift, &mut [0.0; 128]),
            129..=1024 => -self.run(share, drift, &mut [0.0; 1024]),
            slots => -self.run(share, drift, &mut vec![0.0; slots]),
        }
    }

    /// No more than the [margins](Self::margin) of many drifts, each of whose sums is in a slot after the share's.
    /// `None` unless the zone is made of maxima of linear functions.
    pub(crate) fn margins(&self, slots: &mut Vec<Lanes>) -> Option<Lanes> {
        slots.truncate(1 + self.dims);
        (self.guards.is_empty() && slots.len() == 1 + self.dims).then_some(())?;
        for step in &self.steps {
            let Step::Max(a, b) = step else { return None };
            let (a, b) = (a.at_all(slots), b.at_all(slots));
            slots.push(std::array::from_fn(|lane| a[lane].max(b[lane])));
        }
        Some(self.risk.at_all(slots).map(|risk| -risk))
    }

    fn run(&self, share: f64, drift: &[i128], slots: &mut [f64]) -> f64 {
        slots[SHARE_SLOT] = share;
        for (slot, sum) in slots[SHARE_SLOT + 1..].iter_mut().zip(drift) {
            *slot = to_f64(*sum);
        }
        // Every step falls as the count rises, so it takes the count's lower bound.
        let count = -self.minus_count.at(slots);
        let mut guard = f64::NEG_INFINITY;
        for (index, step) in self.steps.iter().enumerate() {
            slots[1 + self.dims + index] = match step {
                Step::Max(a, b) => a.at(slots).max(b.at(slots)),
                Step::Square { of, cap } => {
                    let operand = of.at(slots);
                    guard = guard.max(add_up(operand / cap, -count));
                    square(operand, count, *cap)
                }
                Step::Surprise { of, knee } => surprise(of.at(slots), count, *knee),
                Step::Root(a, b) => root(a.at(slots), b.at(slots)),
            };
        }
        let guard = self.guards.iter().fold(guard, |worst, next| worst.max(next.at(slots)));
        let risk = self.risk.at(slots);
        if guard == f64::NEG_INFINITY { risk } else { risk.max(add_up(guard * self.guard_weight, 0.0)) }
    }
}

/// A convex function of one or two blends, and of the count n.
///
/// Each is a maximum of linear functions over a bounded range, so it is finite even where n is negative.
#[derive(Clone, Debug)]
pub(crate) enum Step {
    /// `max(a, b)`.
    Max(Blend, Blend),
    /// `max (2ta − t²n)` over `0 ≤ t ≤ cap`. That is `max(a, 0)² / n` while `a < cap · n`, which it guards.
    Square { of: Blend, cap: f64 },
    /// The greater of 0 and `max (a (1 + ln(t / knee)) − tn)` over `knee ≤ t ≤ 1`.
    /// That is `a ln(max(a / n, knee) / knee)` while `0 ≤ a ≤ n`.
    Surprise { of: Blend, knee: f64 },
    /// `max (ta + b / t) / 2` over `1 / ROOT_TILT ≤ t ≤ ROOT_TILT`. That is `−√(ab)` while a and b are negative
    /// and within a factor of `ROOT_TILT²`.
    Root(Blend, Blend),
}

fn square(a: f64, n: f64, cap: f64) -> f64 {
    let at = |t: f64| add_up(2.0 * t * a, -t * t * n);
    if n > 0.0 { at((a / n).max(0.0).min(cap)) } else { at(cap).max(0.0) }
}

fn surprise(a: f64, n: f64, knee: f64) -> f64 {
    let at = |t: f64| add_up(a * (1.0 + libm::log(t / knee)), -t * n);
    if n > 0.0 { at((a / n).max(knee).min(1.0)) } else { at(knee).max(at(1.0)) }.max(0.0)
}

fn root(a: f64, b: f64) -> f64 {
    let at = |t: f64| add_up(t * a / 2.0, b / t / 2.0);
    if a < 0.0 && b < 0.0 {
        at((b / a).sqrt().clamp(1.0 / ROOT_TILT, ROOT_TILT))
    } else {
        at(1.0 / ROOT_TILT).max(at(ROOT_TILT))
    }
}

/// An upper bound on `a + b`, where each has been through up to eight roundings.
///
/// It also covers a step's best `t` being off by a rounding, since that costs only the rounding squared.
fn add_up(a: f64, b: f64) -> f64 {
    finite_or_top(a + b + 8.0 * f64::EPSILON * (a.abs() + b.abs()) + TINY)
}

/// An overflow bounds nothing. As −∞, or as a NaN that `f64::max` drops, it would pass for safe.
fn finite_or_top(bound: f64) -> f64 {
    if bound.is_finite() { bound } else { f64::INFINITY }
}

/// Most drifts fit 64 bits, which the processor converts by itself.
fn to_f64(sum: i128) -> f64 {
    #[cold]
    #[inline(never)]
    fn wide(sum: i128) -> f64 {
        sum as f64
    }
    i64::try_from(sum).map_or_else(|_| wide(sum), |narrow| narrow as f64)
}

/// A weighted sum of slots. Steps have non-negative weights; the share and the drift may have any.
#[derive(Clone, Debug)]
pub(crate) struct Blend(Box<[Term]>);

#[derive(Clone, Debug)]
struct Term {
    slot: usize,
    weight: f64,
    /// The most that the weight's uncertainty and all rounding can add, for each unit in the slot.
    slop: f64,
}

impl Blend {
    pub fn new(terms: &[(usize, Interval)]) -> Self {
        // A sum of k products errs by at most k half-steps of their total size. Converting the drift and
        // adding the error add one each. Whole steps leave room for rounding in the slop itself.
        let rounding = (terms.len() + 4) as f64 * f64::EPSILON;
        let term = |&(slot, exact): &(usize, Interval)| {
            let weight = exact.mid();
            let radius = (exact.hi - weight).max(weight - exact.lo);
            Term { slot, weight, slop: radius + rounding * 2.0 * exact.magnitude() + TINY }
        };
        Self(terms.iter().filter(|(_, weight)| *weight != Interval::ZERO).map(term).collect())
    }

    /// An upper bound on the sum. It is exactly 0 if every slot that it reads is.
    #[inline]
    fn at(&self, slots: &[f64]) -> f64 {
        let (mut sum, mut error, mut is_zero) = (0.0, TINY, true);
        for term in &self.0 {
            let value = slots[term.slot];
            sum += term.weight * value;
            error += term.slop * value.abs();
            is_zero &= value == 0.0;
        }
        if is_zero { 0.0 } else { finite_or_top(sum + error) }
    }

    /// No less than [`Self::at`] in each lane.
    fn at_all(&self, slots: &[Lanes]) -> Lanes {
        let (mut sums, mut errors) = ([0.0; LANES], [TINY; LANES]);
        for term in &self.0 {
            for ((sum, error), value) in sums.iter_mut().zip(&mut errors).zip(&slots[term.slot]) {
                *sum += term.weight * value;
                *error += term.slop * value.abs();
            }
        }
        std::array::from_fn(|lane| finite_or_top(sums[lane] + errors[lane]))
    }

    pub fn slots_mut(&mut self) -> impl Iterator<Item = &mut usize> {
        self.0.iter_mut().map(|term| &mut term.slot)
    }
}

impl Step {
    /// The slots that it reads.
    pub fn slots_mut(&mut self) -> impl Iterator<Item = &mut usize> {
        let (first, second) = match self {
            Self::Max(a, b) | Self::Root(a, b) => (a, Some(b)),
            Self::Square { of, .. } | Self::Surprise { of, .. } => (of, None),
        };
        first.slots_mut().chain(second.into_iter().flat_map(Blend::slots_mut))
    }
}

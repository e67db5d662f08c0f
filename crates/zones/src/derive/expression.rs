//! The automatic zone of an expression.
//!
//! Every part of the formula gets a convex bound on how far it can rise from its value at the reference, and
//! one on how far it can fall. Each operation combines its operands' bounds by its tangent, and adds squares
//! for its curvature. The box over which a curvature is bounded is on the operand, not on the means, so a
//! variance may be a small difference of two large means and still get room of its own size.

use super::{Goal, Risk, spreads};
use crate::builder::Builder;
use crate::convex::Convex;
use crate::interval::Interval;
use crate::smooth::{Bound, Smooth};
use crate::{Binary, Expr, Unary};

/// How many spreads the factors of a product may move, together.
const PRODUCT_REACH: f64 = 1.0;

/// Bounds on a part f of the formula: `−fall ≤ n (f − centre) ≤ rise`, wherever the guards hold.
#[derive(Clone)]
struct Part {
    centre: Interval,
    rise: Convex,
    fall: Convex,
    /// A guess at how far f moves when the records change altogether. It only tunes the zone.
    spread: f64,
}

impl Part {
    fn constant(centre: Interval) -> Self {
        Self { centre, rise: Convex::default(), fall: Convex::default(), spread: 0.0 }
    }

    fn is_constant(&self) -> bool {
        self.rise.is_zero() && self.fall.is_zero()
    }

    fn negated(self) -> Self {
        Self { centre: -self.centre, rise: self.fall, fall: self.rise, spread: self.spread }
    }

    fn plus(self, other: Self) -> Self {
        let (centre, both) = (self.centre + other.centre, self.spread + other.spread);
        // Parts that nearly cancel, as in a variance, tend to move together.
        let spread = centre.magnitude().max(both / 16.0).min(both);
        Self { centre, rise: self.rise + other.rise, fall: self.fall + other.fall, spread }
    }
}

/// `None` where the formula is not smooth enough to bound, as at the root of 0.
pub(super) fn risk(
    zone: &mut Builder,
    goal: Goal,
    decimals: &[u32],
    formula: &Expr,
    spreads: Vec<f64>,
    bound: Bound,
) -> Option<Risk> {
    let mut walk = Walk { zone, decimals, spreads, bound };
    let (excess, spread) = walk.excess(formula, goal.limit.into())?;
    let wanted_negative = if goal.above { excess.negated() } else { excess };
    Some(Risk::new(wanted_negative.rise + zone.n() * wanted_negative.centre, spread))
}

struct Walk<'a, 'b> {
    zone: &'a mut Builder<'b>,
    decimals: &'a [u32],
    /// One for each mean or total.
    spreads: Vec<f64>,
    bound: Bound,
}

impl Walk<'_, '_> {
    /// A part that has the sign of `formula − limit`, and the formula's spread.
    ///
    /// The limit moves inward through constants, `min` and `max`, so that each ratio under them is exact.
    /// That gives a burn rate, which is the lesser of two ratios, a zone without any curvature.
    fn excess(&mut self, formula: &Expr, limit: Interval) -> Option<(Part, f64)> {
        if let Some((inner, factor, offset)) = formula.as_rescaled() {
            let (excess, spread) = self.excess(inner, (limit - offset) / factor)?;
            return Some((self.scaled(excess, factor), spread * factor.magnitude()));
        }
        Some(match formula {
            Expr::Binary(function @ (Binary::Min | Binary::Max), a, b) => {
                let (a, b) = (self.excess(a, limit)?, self.excess(b, limit)?);
                (self.binary(*function, a.0, b.0)?, a.1.max(b.1))
            }
            Expr::Binary(Binary::Div, numerator, denominator) => {
                let (numerator, denominator) = (self.part(numerator)?, self.part(denominator)?);
                self.excess_of_ratio(numerator, denominator, limit)
            }
            _ => {
                let value = self.part(formula)?;
                let spread = value.spread;
                (value.plus(Part::constant(-limit)), spread)
            }
        })
    }

    /// `a / b − T` has the sign of `(a − Tb) / b₀` while b keeps its sign. That spares the reciprocal's
    /// curvature, and makes a ratio of means exact. Also gives the ratio's spread.
    fn excess_of_ratio(&mut self, a: Part, b: Part, limit: Interval) -> (Part, f64) {
        let reciprocal = Interval::ONE / b.centre.mid();
        let (a, b) = (self.scaled(a, reciprocal), self.scaled(b, reciprocal));
        self.zone.require(b.fall.clone() - self.zone.n() * b.centre);
        let spread = a.spread;
        (a.plus(self.scaled(b, -limit)), spread)
    }

    fn part(&mut self, formula: &Expr) -> Option<Part> {
        let mut part = match formula {
            Expr::Constant(value) => Part::constant(Interval::around(*value)),
            Expr::Mean(term) | Expr::Total(term) => self.mean(formula, *term)?,
            Expr::Unary(function, operand) => {
                let operand = self.part(operand)?;
                self.unary(*function, operand)?
            }
            Expr::Binary(function, left, right) => {
                let (left, right) = (self.part(left)?, self.part(right)?);
                self.binary(*function, left, right)?
            }
        };
        if let Some([_, a, b]) = spreads::as_covariance(formula) {
            part.spread = self.spreads[a] * self.spreads[b];
        }
        (part.centre.is_known() && part.spread.is_finite()).then_some(part)
    }

    fn mean(&self, leaf: &Expr, term: usize) -> Option<Part> {
        let (index, decimals) = leaf.as_sum(self.decimals)?;
        let unit = Interval::unit(decimals);
        let mean = self.zone.mean(index);
        let shift = (self.zone.sum(index) - self.zone.n() * mean) * unit;
        let spread = self.spreads[term];
        Some(Part { centre: unit * mean, rise: shift.clone().into(), fall: (-shift).into(), spread })
    }

    fn unary(&mut self, function: Unary, a: Part) -> Option<Part> {
        match function {
            Unary::Neg => Some(a.negated()),
            Unary::Abs => Some(self.max(a.clone(), a.negated())),
            Unary::Pow(0.0) => Some(Part::constant(Interval::ONE)),
            Unary::Pow(1.0) => Some(a),
            Unary::Pow(exponent) => self.smooth(Smooth::Pow(exponent), a),
            Unary::Sqrt => self.smooth(Smooth::Pow(0.5), a),
            Unary::Log => self.smooth(Smooth::Log, a),
            Unary::Exp => self.smooth(Smooth::Exp, a),
        }
    }

    fn binary(&mut self, function: Binary, a: Part, b: Part) -> Option<Part> {
        Some(match function {
            Binary::Add => a.plus(b),
            Binary::Sub => a.plus(b.negated()),
            Binary::Mul => self.product(a, b),
            Binary::Div => {
                let reciprocal = self.smooth(Smooth::Pow(-1.0), b)?;
                self.product(a, reciprocal)
            }
            Binary::Max => self.max(a, b),
            Binary::Min => self.max(a.negated(), b.negated()).negated(),
        })
    }

    fn scaled(&mut self, a: Part, factor: Interval) -> Part {
        let (centre, spread) = (a.centre * factor, a.spread * factor.magnitude());
        let (rise, fall) = if factor.lo >= 0.0 || a.is_constant() {
            (a.rise * factor, a.fall * factor)
        } else if factor.hi <= 0.0 {
            (a.fall * -factor, a.rise * -factor)
        } else {
            let either = self.zone.max(a.rise, a.fall) * factor.magnitude();
            (either.clone(), either)
        };
        Part { centre, rise, fall, spread }
    }

    /// A maximum is at least the operand that leads at the reference, and at most the greater bound.
    fn max(&mut self, a: Part, b: Part) -> Part {
        if a.is_constant() && b.is_constant() {
            return Part::constant(a.centre.max(b.centre));
        }
        let (leader, other) = if a.centre.mid() >= b.centre.mid() { (a, b) } else { (b, a) };
        let overtaking = other.rise + self.zone.n() * (other.centre - leader.centre);
        let rise = self.zone.max(leader.rise, overtaking);
        Part { rise, spread: leader.spread.max(other.spread), ..leader }
    }

    /// `ab = a₀b₀ + b₀ δa + a₀ δb + δa δb`.
    fn product(&mut self, a: Part, b: Part) -> Part {
        if a.is_constant() {
            return self.scaled(b, a.centre);
        }
        if b.is_constant() {
            return self.scaled(a, b.centre);
        }
        let (up, down) = (self.cross_term(&a, &b), self.cross_term(&a, &b.clone().negated()));
        let (a_centre, b_centre, both) = (a.centre, b.centre, a.spread * b.spread);
        let (a, b) = (self.scaled(a, b_centre), self.scaled(b, a_centre));
        Part {
            centre: a.centre,
            rise: a.rise + b.rise + up,
            fall: a.fall + b.fall + down,
            spread: both.max(a.spread).max(b.spread),
        }
    }

    /// `δa δb ≤ st (δa / s + δb / t)² / 4`, for any positive s and t.
    fn cross_term(&mut self, a: &Part, b: &Part) -> Convex {
        let mut square = |of_a: &Convex, of_b: &Convex| {
            self.zone.square(of_a.clone() / a.spread + of_b.clone() / b.spread, PRODUCT_REACH)
        };
        (square(&a.rise, &b.rise) + square(&a.fall, &b.fall)) * (Interval::point(a.spread) * b.spread * 0.25)
    }

    /// `g(a) = g(a₀) + g′(a₀) δ + κ δ²`, with κ enclosed over a box that the squares fence.
    fn smooth(&mut self, function: Smooth, a: Part) -> Option<Part> {
        let centre = function.derivative(0, a.centre);
        if a.is_constant() {
            return Some(Part::constant(centre));
        }
        let [down, up] = function.reach(a.centre.mid(), a.spread);
        // Known over the whole box, so defined there too.
        if !function.derivative(0, (a.centre - down).hull(a.centre + up)).is_known() {
            return None;
        }
        let step = a.spread.min(down).min(up);
        let mut part = Part { centre, ..self.scaled(a.clone(), function.derivative(1, a.centre)) };
        for (shift, reach) in [(a.fall, -down), (a.rise, up)] {
            let square = self.zone.fenced_square(shift, reach.abs());
            let curvature = (self.bound)(function, a.centre, reach);
            part.rise = part.rise + square.clone() * curvature.hi;
            part.fall = part.fall + square * -curvature.lo;
            part.spread = part.spread.max(curvature.magnitude() * step * step);
        }
        Some(part)
    }
}

//! Rates over a window of which only a part was read.

use std::ops::RangeInclusive;

use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::{Rule, Window};
use safezone_zones::{Binary, Expr, Statistic};

/// A rule's statistic, in which each total that is divided by its window's length is divided by the time that was `read`.
/// A distinct count becomes the total of the sites' own, until [`Unions`](crate::Unions) has put the fleet's in its place.
pub fn over(rule: &Rule, read: RangeInclusive<Tick>) -> Statistic {
    let mut statistic = rule.condition.statistic.additive();
    if let Statistic::Totals { formula, .. } = &mut statistic {
        shorten(formula, rule, &read);
    }
    statistic
}

/// Gives the window of a formula that is one total, perhaps in other units.
fn shorten(formula: &mut Expr, rule: &Rule, read: &RangeInclusive<Tick>) -> Option<Window> {
    let seconds = |ticks: u64| Expr::Constant((ticks * TICK_MS) as f64 / 1000.0);
    match formula {
        Expr::Total(index) => Some(rule.windows[*index]),
        Expr::Constant(_) | Expr::Mean(_) => None,
        Expr::Unary(_, operand) => shorten(operand, rule, read).and(None),
        Expr::Binary(function, left, right) => {
            shorten(right, rule, read);
            let is_scaled = *function == Binary::Div && matches!(**right, Expr::Constant(_));
            let window = shorten(left, rule, read).filter(|_| is_scaled)?;
            let ticks = window.ticks_at(read.end().0);
            if **right != seconds(window.ticks) || read.start().0 <= ticks.start {
                return Some(window);
            }
            **right = seconds(ticks.end.saturating_sub(read.start().0));
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;
    use safezone_zones::Condition;

    use super::*;

    #[test]
    fn a_rate_is_divided_by_the_time_that_was_read() {
        for (value, expected) in
            [("rate()[1h]", 2.0), ("count()[1h]", 1200.0), ("rate()[5m] - rate()[1h]", 2.0)]
        {
            let rules =
                RuleSet::parse(&format!("rule = [{{ name = 'r', value = '{value}', above = 1 }}]")).unwrap();
            let rule = &rules.rules()[0];
            let condition =
                Condition { statistic: over(rule, Tick(94_001)..=Tick(100_000)), ..rule.condition.clone() };
            let found = condition.judge(&vec![1200; condition.dims()]).value().unwrap();
            assert!((found - expected).abs() < 1e-9, "{value} is {found}");
        }
    }
}

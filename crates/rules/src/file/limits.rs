//! A rule's `above` or `below`, and its `recover_at`.

use safezone_zones::{Limit, Statistic};
use toml::Spanned;

use crate::diff::side_and_limit;
use crate::error::{Mistake, Span};

type Number = Option<Spanned<f64>>;

/// `name` is where the mistake is shown if the rule has no limit.
pub(super) fn limit(
    above: &Number,
    below: &Number,
    statistic: &Statistic,
    name: &Span,
) -> Result<Limit, Mistake> {
    let (limit, span) = match (above, below) {
        (Some(above), None) => (Limit::Above(*above.get_ref()), above.span()),
        (None, Some(below)) => (Limit::Below(*below.get_ref()), below.span()),
        (None, None) => return Err(Mistake::new(name, "this rule has no limit", "add `above` or `below`")),
        (Some(_), Some(below)) => {
            return Err(Mistake::new(&below.span(), "a rule has one limit", "write two rules"));
        }
    };
    if !limit.threshold().is_finite() {
        return Err(Mistake::new(&span, "a limit must be finite", "write a number"));
    }
    match quantile_never_crosses(statistic, limit) {
        Some(why) => Err(Mistake::new(&span, "this rule could never fire", why)),
        None => Ok(limit),
    }
}

/// A quantile is known only within its buckets, so its true value may pass a limit that it never shows.
fn quantile_never_crosses(statistic: &Statistic, limit: Limit) -> Option<String> {
    let Statistic::Quantile { bounds, .. } = statistic else { return None };
    let (lowest, highest) = (bounds.first()?.min(0.0), *bounds.last()?);
    match limit {
        Limit::Above(limit) if limit >= highest => {
            Some(format!("a quantile is never above its highest bound, {highest}: add a bound above {limit}"))
        }
        Limit::Below(limit) if limit <= lowest => {
            Some(format!("these buckets start at {lowest}: add a bound below {limit}"))
        }
        _ => None,
    }
}

pub(super) fn recover_at(written: &Number, limit: Limit) -> Result<Option<f64>, Mistake> {
    let Some(written) = written else { return Ok(None) };
    let value = *written.get_ref();
    if value.is_finite() && !limit.is_across(value) {
        return Ok(Some(value));
    }
    let (side, threshold) = side_and_limit(limit);
    let safer = if matches!(limit, Limit::Above(_)) { "less" } else { "more" };
    Err(Mistake::new(
        &written.span(),
        "`recover_at` must be on the safe side of the limit",
        format!("the rule fires {side} {threshold}, so write a number that is {threshold} or {safer}"),
    ))
}

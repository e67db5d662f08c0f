//! A distinct count, as sums that add up: the records of each value.
//!
//! The count is that of the values which have any, so the oracle keeps sets of its own and hashes nothing. Whatever leaves
//! out a site or some ticks then works as for any other rule. That takes a sum for each value, so there are only a few.

use safezone_rules::{FieldKind, Rule, RuleSet};

/// A counted field must be a whole number from 0 to under this.
pub const VALUES: usize = 64;

/// The sums are the records, a count that stands in for unknown values, and then those of the values.
pub(super) const FIRST_VALUE: usize = 2;

/// A distinct rule with a window for each of those sums.
pub(super) fn twin_of(config: &RuleSet, rule: &Rule) -> anyhow::Result<Option<Rule>> {
    let Some(counted) = rule.distinct() else { return Ok(None) };
    anyhow::ensure!(
        config.fields()[counted.field].kind == FieldKind::Number { decimals: 0 },
        "the oracle counts the values only of a field with whole numbers under {VALUES}"
    );
    let mut twin = rule.clone();
    twin.windows.resize(FIRST_VALUE + VALUES, rule.windows[0]);
    Ok(Some(twin))
}

/// Where the records of a value are among the sums.
pub(super) fn place_of(value: i64) -> usize {
    FIRST_VALUE + usize::try_from(value).ok().filter(|it| *it < VALUES).expect("a run has only a few values")
}

pub(super) fn count(sums: &[i128]) -> i128 {
    sums[1] + sums[FIRST_VALUE..].iter().map(|records| records.signum()).sum::<i128>()
}

/// The same count, with nothing known of its values. It then adds to any other.
pub(crate) fn without_values(sums: &[i128]) -> Vec<i128> {
    [sums[0], count(sums)].into_iter().chain([0; VALUES]).collect()
}

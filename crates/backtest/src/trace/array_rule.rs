//! The rule that bare sums are replayed under.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use safezone_rules::RuleSet;
use safezone_zones::Limit;

use super::Step;
use crate::RuleSettings;

/// A rule watches this many groups unless it is told otherwise.
const USUAL_MAX_GROUPS: u64 = 120_000;

/// What the array's sums are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Statistic {
    /// The sums are counts per category.
    Entropy,
    /// The sums are [n, Σx, Σy, Σxx, Σyy, Σxy].
    Correlation,
    /// The sums are [n, Σx], for each key if the array has four axes.
    Mean,
}

/// The one rule that an array is replayed under, and how long each of its rows is.
#[derive(Clone, Copy, Debug)]
pub struct ArrayRule {
    /// What the sums are for.
    pub statistic: Statistic,
    /// When it fires.
    pub limit: Limit,
    /// Its other options.
    pub settings: RuleSettings,
    /// How long a site may be silent.
    pub lease: Duration,
    /// The time that one row covers.
    pub step: Step,
    /// Whether a key may have a limit of its own, in the column `limit` of the table `limits`.
    pub has_table: bool,
}

impl ArrayRule {
    /// Compiles it for rows of `dims` sums, and groups it by `key` if there are keys.
    pub(super) fn compile(&self, dims: u64, keys: Option<u64>) -> Result<RuleSet> {
        ensure!(self.limit.threshold().is_finite(), "the limit must be a finite number");
        RuleSet::parse(&self.settings.apply(&config(self, dims, keys)?)?)
            .context("cannot make a rule of these options")
    }
}

fn config(rule: &ArrayRule, dims: u64, keys: Option<u64>) -> Result<String> {
    let number = |name: &str| format!("{name} = {{ type = \"number\" }}\n");
    let (name, arguments, mut fields) = match rule.statistic {
        Statistic::Entropy => {
            ensure!(dims >= 2, "entropy needs at least 2 categories, and the array has {dims}");
            // The last category is "other".
            let values: Vec<_> = (1..dims).map(|value| value.to_string()).collect();
            ("entropy", "kind", format!("kind = {{ type = \"category\", values = {values:?} }}\n"))
        }
        Statistic::Correlation => {
            ensure!(
                dims == 6,
                "correlation needs the 6 sums [n, Σx, Σy, Σxx, Σyy, Σxy], and the array has {dims}"
            );
            ("correlation", "x, y", number("x") + &number("y"))
        }
        Statistic::Mean => {
            ensure!(dims == 2, "a mean needs the 2 sums [n, Σx], and the array has {dims}");
            ("mean", "x", number("x"))
        }
    };
    let (side, limit) =
        (if matches!(rule.limit, Limit::Above(_)) { "above" } else { "below" }, rule.limit.threshold());
    let mut options = match rule.has_table {
        true => format!("table = \"limits\"\n{side} = {{ column = \"limit\", default = {limit:?} }}\n"),
        false => format!("{side} = {limit:?}\n"),
    };
    if let Some(keys) = keys {
        fields += "key = { type = \"string\" }\n";
        options += &format!("by = [\"key\"]\nmax_groups = {}\n", keys.max(USUAL_MAX_GROUPS));
    }
    Ok(format!(
        "window = \"10m\"\nlease = \"{}ms\"\n[fields]\n{fields}\
         [[rule]]\nname = \"{name}\"\nvalue = \"{name}({arguments})\"\n{options}",
        rule.lease.as_millis()
    ))
}

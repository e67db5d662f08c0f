//! Which categories moved a statistic such as entropy.

use safezone_protocol::Decision;
use safezone_rules::Rule;
use safezone_zones::Statistic;
use serde::{Deserialize, Serialize};

const CATEGORIES_MAX: usize = 5;

/// One category's share of a rule's records, from 0 to 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CategoryShare {
    /// The category.
    pub name: String,
    /// Its share at the cut.
    pub share: f64,
    /// Its share at the earlier cut, if there was one.
    pub earlier_share: Option<f64>,
}

/// The few categories whose shares moved most, or with no earlier cut the largest. None for other statistics.
pub fn category_shares(rule: &Rule, decision: &Decision) -> Vec<CategoryShare> {
    let is_over_categories = matches!(
        rule.condition.statistic,
        Statistic::Entropy { .. } | Statistic::Herfindahl { .. } | Statistic::Divergence { .. }
    );
    let Some(now) =
        shares(&decision.sums).filter(|now| is_over_categories && now.len() == rule.sum_names.len())
    else {
        return Vec::new();
    };
    let earlier = decision.earlier_sums.as_deref().and_then(shares).unwrap_or_default();
    let category = |(index, (name, share)): (usize, (&String, f64))| CategoryShare {
        name: category_name(name).to_owned(),
        share,
        earlier_share: earlier.get(index).copied(),
    };
    let movement = |category: &CategoryShare| (category.share - category.earlier_share.unwrap_or(0.0)).abs();
    let mut categories: Vec<_> = rule.sum_names.iter().zip(now).enumerate().map(category).collect();
    categories.retain(|category| category.share > 0.0 || movement(category) > 0.0);
    categories.sort_by(|a, b| movement(b).total_cmp(&movement(a)).then(b.share.total_cmp(&a.share)));
    categories.truncate(CATEGORIES_MAX);
    categories
}

/// The category in the name of its sum, which reads `count(origin == 'east')`.
fn category_name(sum: &str) -> &str {
    sum.split_once(" == '").and_then(|(_, rest)| rest.strip_suffix("')")).unwrap_or(sum)
}

fn shares(counts: &[i128]) -> Option<Vec<f64>> {
    let total: f64 = counts.iter().map(|&count| count as f64).sum();
    (total > 0.0).then(|| counts.iter().map(|&count| count as f64 / total).collect())
}

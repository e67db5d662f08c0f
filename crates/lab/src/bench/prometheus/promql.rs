//! The same rules in PromQL, over what sites serve at `/v1/sums`.
//!
//! Reading a series is what costs Prometheus most. So each is read once a second, by a recording rule that
//! adds the sites up, and the statistics are worked out from those totals.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use safezone_protocol::TICK_MS;
use safezone_protocol::timing::Schedule;
use safezone_rules::{Rule, RuleSet};
use safezone_zones::{Binary, Expr, Limit, Statistic, Unary};
use serde_json::{Value, json};

/// The series that holds each rule's value, with the rule's name as its label `name`.
pub const VALUE: &str = "fleet:value";
const TOTAL: &str = "fleet:sum";
/// The label that divides a keyed rule's groups into shards.
pub const SHARD: &str = "shard";
/// Prometheus evaluates a rule on one core, which millions of series outgrow. So each shard gets a copy of the rule.
pub const SHARDS: usize = 8;

/// A rule, and the labels under which sites serve each of its sums: those of the first rule that has it.
struct Labelled<'a> {
    rule: &'a Rule,
    sums: Vec<(&'a str, &'a str)>,
    /// The part of a keyed rule's groups that this copy of it covers.
    shard: Option<usize>,
}

/// Rules that share sums. Groups are evaluated in parallel, and each in order.
#[derive(Default)]
struct Group<'a> {
    owners: BTreeSet<&'a str>,
    rules: Vec<Labelled<'a>>,
}

/// The content of a Prometheus rule file.
pub fn rule_file(rules: &RuleSet) -> anyhow::Result<Value> {
    let shards = |rule| (0..SHARDS).map(move |shard| keyed_group(rule, shard, rules.lease_ms()));
    let keyed = rules.rules().iter().filter(|rule| rule.is_keyed()).flat_map(shards);
    let groups = groups(rules).iter().map(Group::to_json).chain(keyed).collect::<anyhow::Result<Vec<_>>>()?;
    Ok(json!({ "groups": groups }))
}

/// How often a rule is scraped and evaluated. A keyed rule whose `for` is a lease or more gets the time between
/// two of the product's heartbeats, which is the longest that keeps the same deadline.
pub fn interval_ms(rule: &Rule, lease_ms: u64) -> u64 {
    let is_slow = rule.is_keyed() && rule.for_ms >= lease_ms;
    if is_slow { Schedule::for_lease(lease_ms).heartbeat_ticks * TICK_MS } else { 1000 }
}

fn keyed_group(rule: &Rule, shard: usize, lease_ms: u64) -> anyhow::Result<Value> {
    let (name, by) = (rule.name.as_str(), rule.by_names.join(", "));
    let sums = rule.sum_names.iter().map(|sum| (name, sum.as_str())).collect();
    let labelled = Labelled { rule, sums, shard: Some(shard) };
    let own = labelled.shard_matcher();
    let add_up = format!("sum by (rule, sum, {SHARD}, {by}) (safezone_group_value{{rule={name:?}{own}}})");
    let steps = [vec![json!({ "record": TOTAL, "expr": add_up })], labelled.steps()?].concat();
    let interval = format!("{}ms", interval_ms(rule, lease_ms));
    Ok(json!({ "name": format!("{name}/{shard}"), "interval": interval, "rules": steps }))
}

fn groups(rules: &RuleSet) -> Vec<Group<'_>> {
    let (mut labels, mut groups) = (BTreeMap::new(), Vec::<Group>::new());
    for rule in rules.rules().iter().filter(|rule| !rule.is_keyed()) {
        let sums = rule.pane_indexes.iter().zip(&rule.sum_names).map(|(index, name)| {
            *labels.entry((rule.window_ticks, index)).or_insert((rule.name.as_str(), name.as_str()))
        });
        let sums: Vec<_> = sums.collect();
        let owners: BTreeSet<_> = sums.iter().map(|(owner, _)| *owner).collect();
        let mut joined = Group::default();
        for group in groups.extract_if(.., |group| !group.owners.is_disjoint(&owners)) {
            joined.owners.extend(group.owners);
            joined.rules.extend(group.rules);
        }
        joined.owners.extend(owners);
        joined.rules.push(Labelled { rule, sums, shard: None });
        groups.push(joined);
    }
    groups
}

impl Group<'_> {
    fn to_json(&self) -> anyhow::Result<Value> {
        let add_up = |owner| {
            let expr = format!("sum by (rule, sum) (safezone_window_value{{rule={owner:?}}})");
            json!({ "record": TOTAL, "expr": expr })
        };
        let mut steps: Vec<_> = self.owners.iter().map(add_up).collect();
        for labelled in &self.rules {
            steps.extend(labelled.steps()?);
        }
        Ok(json!({ "name": self.rules[0].rule.name, "rules": steps }))
    }
}

impl Labelled<'_> {
    /// Records the rule's value, and alerts on that.
    fn steps(&self) -> anyhow::Result<Vec<Value>> {
        let (rule @ Rule { name, .. }, statistic) = (self.rule, &self.rule.condition.statistic);
        let uses_labels = rule.sites.is_some() || rule.by.iter().any(|entry| entry.field().is_none());
        let is_moments = !matches!(
            statistic,
            Statistic::Entropy { .. } | Statistic::Herfindahl { .. } | Statistic::Expression { .. }
        );
        ensure!(
            rule.recover_at.is_none()
                && rule.keep_firing_for_ms == 0
                && !uses_labels
                && (is_moments || !rule.is_keyed()),
            "the rule {name} cannot be put into PromQL here: it has `recover_at`, `keep_firing_for`, labels of sites, \
             or groups of a statistic that is not a ratio of sums; leave it out of the scenario"
        );
        let beyond = match rule.condition.limit {
            Limit::Above(limit) => format!("> {limit:?}"),
            Limit::Below(limit) => format!("< {limit:?}"),
        };
        let expr = format!("{VALUE}{{name={name:?}{}}} {beyond}", self.shard_matcher());
        let mut labels = json!({ "name": name });
        if let Some(shard) = self.shard {
            labels[SHARD] = shard.to_string().into();
        }
        Ok(vec![
            json!({ "record": VALUE, "expr": self.value()?, "labels": labels }),
            json!({ "alert": name, "expr": expr, "for": format!("{}ms", rule.for_ms) }),
        ])
    }

    fn value(&self) -> anyhow::Result<String> {
        let condition = &self.rule.condition;
        let counts = format!("{TOTAL}{{rule={:?}}}", self.sums[0].0);
        let shares = format!("(({counts} > 0) / scalar(sum({counts})))");
        let (value, records) = match &condition.statistic {
            Statistic::Entropy { .. } => {
                (format!("-sum({shares} * log2({shares}))"), format!("sum({counts})"))
            }
            Statistic::Herfindahl { .. } => (format!("sum({shares} ^ 2)"), format!("sum({counts})")),
            statistic => (self.of_moments(statistic)?, self.sum(0)),
        };
        Ok(match condition.min_records {
            0 | 1 => value,
            least => format!("({value}) and {records} >= {least}"),
        })
    }

    fn of_moments(&self, statistic: &Statistic) -> anyhow::Result<String> {
        let (n, sum) = (self.sum(0), |index| self.sum(index));
        let mean = |index, decimals: u32| format!("({} / {n} / 1e{decimals})", sum(index));
        let own = safezone_rules::Window::new(self.rule.window_ticks, 0);
        // The covariance, times n².
        let spread = |x, y, xy| format!("({n} * {} - {} * {})", sum(xy), sum(x), sum(y));
        Ok(match statistic {
            Statistic::Mean { decimals } => mean(1, *decimals),
            Statistic::Ratio { decimals: [x, y] } => format!("{} / {}", mean(1, *x), mean(2, *y)),
            Statistic::Variance { decimals } => format!("{} / ({n} * 1e{decimals}) ^ 2", spread(1, 1, 2)),
            Statistic::StdDev { decimals } => format!("sqrt{} / {n} / 1e{decimals}", spread(1, 1, 2)),
            Statistic::Covariance { decimals: [x, y] } => {
                format!("{} / {n} ^ 2 / 1e{}", spread(1, 2, 3), x + y)
            }
            Statistic::Correlation => {
                format!("{} / sqrt({} * {})", spread(1, 2, 5), spread(1, 1, 3), spread(2, 2, 4))
            }
            Statistic::Slope { decimals: [x, y] } => {
                format!("{} / {} * 1e{x} / 1e{y}", spread(1, 2, 4), spread(1, 1, 3))
            }
            Statistic::Cosine => format!("{} / sqrt({} * {})", sum(3), sum(1), sum(2)),
            Statistic::Expression { decimals, formula } => {
                translate(formula, &|term| mean(term + 1, decimals[term]))
            }
            Statistic::Totals { decimals, formula, .. }
                if self.rule.windows.iter().all(|window| *window == own) =>
            {
                translate(formula, &|index| format!("({} / 1e{})", sum(index), decimals[index]))
            }
            _ => bail!(
                "the rule {} cannot be put into PromQL here: `{}` has no translation; leave it out of the scenario",
                self.rule.name,
                self.rule.value
            ),
        })
    }

    /// One of the fleet's sums, with no labels but its group's, so that any two can be combined.
    fn sum(&self, index: usize) -> String {
        let (owner, name) = self.sums[index];
        let (by, own) = (self.rule.by_names.join(", "), self.shard_matcher());
        format!("sum by ({by}) ({TOTAL}{{rule={owner:?},sum={name:?}{own}}})")
    }

    /// What a selector needs, after its other matchers, to keep to this shard.
    fn shard_matcher(&self) -> String {
        self.shard.map_or_else(String::new, |shard| format!(r#",{SHARD}="{shard}""#))
    }
}

fn translate(formula: &Expr, mean: &impl Fn(usize) -> String) -> String {
    match formula {
        Expr::Constant(constant) => format!("vector({constant:?})"),
        Expr::Mean(term) | Expr::Total(term) => mean(*term),
        Expr::Unary(function, x) => {
            let x = translate(x, mean);
            match function {
                Unary::Neg => format!("(-{x})"),
                Unary::Abs => format!("abs({x})"),
                Unary::Sqrt => format!("sqrt({x})"),
                Unary::Log => format!("ln({x})"),
                Unary::Exp => format!("exp({x})"),
                Unary::Pow(exponent) => format!("({x} ^ {exponent:?})"),
            }
        }
        Expr::Binary(function, x, y) => {
            let (x, y) = (translate(x, mean), translate(y, mean));
            match function {
                Binary::Add => format!("({x} + {y})"),
                Binary::Sub => format!("({x} - {y})"),
                Binary::Mul => format!("({x} * {y})"),
                Binary::Div => format!("({x} / {y})"),
                Binary::Min => format!("clamp_max({x}, scalar({y}))"),
                Binary::Max => format!("clamp_min({x}, scalar({y}))"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rules(values: &[&str]) -> RuleSet {
        let rule = |(nth, value)| format!("[[rule]]\nname = 'r{nth}'\nvalue = '{value}'\nabove = 1\n");
        let rules: String = values.iter().enumerate().map(rule).collect();
        RuleSet::parse(&format!("[fields]\nx = {{ type = 'number' }}\ny = {{ type = 'number' }}\n{rules}"))
            .unwrap()
    }

    #[test]
    fn rules_that_share_a_sum_share_a_group() {
        let rules = rules(&["stddev(x)", "mean(y)", "variance(x)"]);
        let names = |group: &Group| group.rules.iter().map(|one| one.rule.name.clone()).collect::<Vec<_>>();
        assert_eq!(groups(&rules).iter().map(names).collect::<Vec<_>>(), [vec!["r1"], vec!["r0", "r2"]]);
    }

    #[test]
    fn a_rule_without_a_translation_is_refused_by_name() {
        let error = rule_file(&rules(&["mean(x)", "quantile(x, 0.5, [1, 2])"])).unwrap_err();
        assert!(error.to_string().starts_with("the rule r1 cannot be put into PromQL"), "{error}");
    }
}

//! From a PromQL expression to the vector that is its result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use promql_parser::parser::{self, BinaryExpr, Call, Expr, VectorMatchCardinality, VectorSelector};

use crate::Entry;
use crate::fields::Number;
use crate::formula::{Formula, IfAbsent, Total};
use crate::grouping::Grouping;
use crate::selector::{self, Selection};
use crate::vector::{Branch, Matching, aggregate};

/// Recording rules that use each other in a circle would never end.
const MAX_RECORDINGS: usize = 256;
const MAX_DEPTH: usize = 16;

/// The file's recording rules, by name.
pub type Recordings<'a> = BTreeMap<&'a str, Vec<&'a Entry>>;

pub fn meaning(text: &str, recordings: &Recordings) -> anyhow::Result<Vec<Branch>> {
    let expr = parse(text)?;
    let mut translator = Translator { recordings, expanded: 0, histograms: BTreeSet::new() };
    // The first pass finds the histograms.
    translator.vector(&expr, Around::default())?;
    Translator { expanded: 0, ..translator }.vector(&expr, Around::default())
}

/// Translates one alert's expression.
struct Translator<'a> {
    recordings: &'a Recordings<'a>,
    expanded: usize,
    /// The names whose `_count` or `_bucket` it reads, so that their `_sum` is no counter of its own.
    histograms: BTreeSet<String>,
}

/// What the uses of recording rules around an expression add to it.
#[derive(Clone, Copy, Default)]
struct Around {
    depth: usize,
    offset: Duration,
}

fn parse(text: &str) -> anyhow::Result<Expr> {
    parser::parse(text).map_err(|error| anyhow!("it is not PromQL: {error}"))
}

fn bare(expr: &Expr) -> &Expr {
    if let Expr::Paren(inner) = expr { bare(&inner.expr) } else { expr }
}

fn is_scalar(expr: &Expr) -> bool {
    expr.value_type() == parser::value::ValueType::Scalar
}

fn number(number: f64) -> Vec<Branch> {
    vec![Branch::new(Formula::Number(number), Grouping::NONE)]
}

fn each(
    branches: Vec<Branch>,
    change: impl Fn(Branch) -> anyhow::Result<Branch>,
) -> anyhow::Result<Vec<Branch>> {
    branches.into_iter().map(change).collect()
}

impl Translator<'_> {
    /// A scalar is given as a vector with no labels.
    fn vector(&mut self, expr: &Expr, around: Around) -> anyhow::Result<Vec<Branch>> {
        match bare(expr) {
            Expr::NumberLiteral(it) if it.val.is_finite() => Ok(number(it.val)),
            Expr::Unary(inner) => each(self.vector(&inner.expr, around)?, |branch| {
                branch.map(|value| Formula::binary(Formula::Number(0.0), '-', value))
            }),
            Expr::Aggregate(it) => {
                let kept = it.modifier.as_ref().map_or(Grouping::NONE, Grouping::kept_by);
                aggregate(&it.op.to_string(), &kept, self.vector(&it.expr, around)?)
            }
            Expr::VectorSelector(selector) => self.recorded(selector, around),
            Expr::Binary(binary) => self.binary(binary, around),
            Expr::Call(call) => self.call(call, around),
            other => bail!("`{other}` has no counterpart"),
        }
    }

    fn constant(&mut self, expr: &Expr, around: Around) -> anyhow::Result<f64> {
        let branches = self.vector(expr, around)?;
        let constant = branches[0].constant().filter(|_| branches.len() == 1);
        constant.with_context(|| format!("`{expr}` is not a constant"))
    }

    fn binary(&mut self, binary: &BinaryExpr, around: Around) -> anyhow::Result<Vec<Branch>> {
        let BinaryExpr { op, lhs, rhs, modifier } = binary;
        let (operator, modifier) = (op.to_string(), modifier.clone().unwrap_or_default());
        let (left, right) = (self.vector(lhs, around)?, self.vector(rhs, around)?);
        ensure!(!modifier.return_bool, "`bool` has no counterpart");
        let matching = Matching {
            on: modifier.matching.as_ref().map_or(Grouping::ALL, Grouping::kept_by),
            is_one_to_one: modifier.card == VectorMatchCardinality::OneToOne && !op.is_set_operator(),
        };
        match &*operator {
            "or" if bare(rhs).to_string() == "vector(0)" => each(left, |it| it.or_zero(&matching.on)),
            "or" => matching.or(left, right),
            "and" => matching.and(&left, &right),
            "unless" => bail!("`unless` has no counterpart; a rule fires above or below a limit"),
            _ if is_scalar(rhs) => each(left, |it| it.combine(&operator, &right[0])),
            _ if is_scalar(lhs) => each(right, |it| {
                let mut combined = left[0].clone().combine(&operator, &it)?;
                (combined.grouping, combined.constants) = (it.grouping, it.constants);
                Ok(combined)
            }),
            _ => {
                let (included, is_right) = match &modifier.card {
                    VectorMatchCardinality::ManyToOne(labels) => (&labels.labels[..], false),
                    VectorMatchCardinality::OneToMany(_) => (&[][..], true),
                    _ => (&[][..], false),
                };
                ensure!(
                    included.is_empty() && !is_right,
                    "a join that takes labels from its right side has no counterpart"
                );
                let pairs = matching.pairs(&left, &right)?;
                pairs.into_iter().map(|(own, other)| own.combine(&operator, &other)).collect()
            }
        }
    }

    fn call(&mut self, call: &Call, around: Around) -> anyhow::Result<Vec<Branch>> {
        let operands = &call.args.args;
        let name = match call.func.name {
            "rate" | "increase" => return Ok(vec![self.increase(call, around)?]),
            "vector" | "scalar" => return Ok(number(self.constant(&operands[0], around)?)),
            "histogram_quantile" => {
                let rank = self.constant(&operands[0], around)?;
                return each(self.vector(&operands[1], around)?, |it| it.quantile(rank));
            }
            name @ ("abs" | "sqrt" | "exp") => name,
            "ln" => "log",
            "clamp_min" => "max",
            "clamp_max" => "min",
            name => bail!("`{name}` has no counterpart"),
        };
        let bound = operands.get(1).map(|it| self.constant(it, around)).transpose()?.map(Formula::Number);
        each(self.vector(&operands[0], around)?, |branch| {
            branch.map(|value| Formula::Call(name, [value].into_iter().chain(bound.clone()).collect()))
        })
    }

    /// `rate(…[…])` or `increase(…[…])`
    fn increase(&mut self, call: &Call, around: Around) -> anyhow::Result<Branch> {
        let Expr::MatrixSelector(range) = bare(&call.args.args[0]) else {
            bail!("`{call}` is not the `rate` or `increase` of a counter");
        };
        let Selection { metric, matchers, offset } = selector::select(&range.vs)?;
        ensure!(
            !self.recordings.contains_key(&*metric),
            "it takes the rate of the recording rule `{metric}`"
        );
        let (bounds, matchers): (Vec<_>, Vec<_>) = matchers.into_iter().partition(|it| it.name == "le");
        let is_bucket = metric.ends_with("_bucket");
        ensure!(
            bounds.len() <= usize::from(is_bucket),
            "only a histogram's buckets have an `le`, and only one"
        );
        let bound = bounds.first().map(|it| selector::bound(it)).transpose()?;
        let mut tests = matchers.into_iter().map(selector::test).collect::<Result<BTreeSet<_>, _>>()?;
        tests.extend(bound.into_iter().flat_map(selector::tests_of_bucket));

        let is_all_buckets = is_bucket && bound.is_none();
        // `scrape` sends a histogram's count and sum with its buckets, and a summary's sum with its count.
        let observations = |family: &str| [format!("{family}_bucket"), format!("{family}_count")].into();
        let (metrics, field) = match metric.rsplit_once('_') {
            Some((family, "sum")) => {
                let mut metrics: BTreeSet<String> = observations(family);
                metrics.extend((!self.histograms.contains(family)).then(|| metric.clone()));
                (metrics, Some(Number::Mean))
            }
            Some((family, "count" | "bucket")) => {
                self.histograms.insert(family.into());
                (observations(family), is_all_buckets.then_some(Number::Observed))
            }
            _ => ([metric].into(), Some(Number::Fraction)),
        };
        let (offset, is_rate) = (offset + around.offset, call.func.name == "rate");
        let if_absent = if offset.is_zero() { IfAbsent::Outage } else { IfAbsent::NoValue };
        let total = Total { metrics, tests, field, is_rate, window: range.range, offset, if_absent };
        if is_all_buckets {
            return Ok(Branch::buckets(total));
        }
        let mut branch = Branch::new(Formula::Total(total), Grouping::ALL);
        if let Some(bound) = bound {
            branch.set_label("le", &bound.to_string().replace("inf", "+Inf"));
        }
        Ok(branch)
    }

    /// The series of recording rules that a selector picks.
    fn recorded(&mut self, selector: &VectorSelector, around: Around) -> anyhow::Result<Vec<Branch>> {
        let Selection { metric, matchers, offset } = selector::select(selector)?;
        let recordings = self.recordings.get(&*metric).with_context(|| {
            format!("it reads `{metric}` as a gauge, and only the increases of counters can be summed")
        })?;
        let around = Around { depth: around.depth + 1, offset: around.offset + offset };
        let may_match = |recording: &&&Entry| {
            matchers.iter().all(|it| recording.labels.get(&it.name).is_none_or(|value| it.is_match(value)))
        };
        let mut branches = Vec::<Branch>::new();
        for recording in recordings.iter().filter(may_match) {
            self.expanded += 1;
            ensure!(
                self.expanded <= MAX_RECORDINGS && around.depth <= MAX_DEPTH,
                "it uses recording rules over {MAX_RECORDINGS} times, or over {MAX_DEPTH} deep"
            );
            for mut branch in self.vector(&parse(&recording.expr)?, around)? {
                recording.labels.iter().for_each(|(name, value)| branch.set_label(name, value));
                let (varying, fixed): (Vec<_>, Vec<&_>) =
                    matchers.iter().copied().partition(|it| branch.grouping.has(&it.name));
                ensure!(
                    matchers.iter().all(|it| it.name != "le") || branch.constants.contains_key("le"),
                    "it tests `le` of the recording rule `{metric}`, which has several buckets or none"
                );
                if fixed.iter().all(|it| it.is_match(branch.constants.get(&it.name).map_or("", |it| it))) {
                    varying
                        .into_iter()
                        .try_for_each(|it| selector::test(it).map(|test| branch.select(&test)))?;
                    ensure!(
                        branches.iter().all(|known| known.constants != branch.constants),
                        "several recording rules make `{metric}` with the same labels"
                    );
                    branches.push(branch);
                }
            }
        }
        ensure!(!branches.is_empty(), "no recording rule makes a series that `{selector}` selects");
        Ok(branches)
    }
}

//! From a PromQL expression to the condition under which it has a result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use promql_parser::label::{MatchOp, Matcher};
use promql_parser::parser::{self, BinaryExpr, Expr, LabelModifier, Offset, VectorSelector};

use crate::formula::{Formula, MEAN, NAME, OBSERVED, Test, Total, tested_as};

/// Recording rules that use each other in a circle would never end.
const MAX_RECORDINGS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Above,
    Below,
}

#[derive(Clone, Debug)]
pub enum Condition {
    Crosses { value: Formula, side: Side, limit: f64, is_strict: bool },
    Both(Box<Self>, Box<Self>),
    Either(Box<Self>, Box<Self>),
}

/// Translates one alert's expression.
pub struct Translator<'a> {
    /// The expressions of the file's recording rules, by name.
    recordings: &'a BTreeMap<String, Vec<String>>,
    /// The labels that some alert groups by, and that are tested under [another name](tested_as).
    grouped: &'a BTreeSet<String>,
    expanded: usize,
    /// The labels that every sum keeps, once one has been seen.
    pub by: Option<BTreeSet<String>>,
}

/// What the uses of recording rules around an expression add to it.
#[derive(Clone, Default)]
struct Around {
    tests: BTreeSet<Test>,
    offset: Duration,
}

pub fn parse(text: &str) -> anyhow::Result<Expr> {
    parser::parse(text).map_err(|error| anyhow!("it is not PromQL: {error}"))
}

fn bare(expr: &Expr) -> &Expr {
    if let Expr::Paren(inner) = expr { bare(&inner.expr) } else { expr }
}

impl<'a> Translator<'a> {
    pub fn new(recordings: &'a BTreeMap<String, Vec<String>>, grouped: &'a BTreeSet<String>) -> Self {
        Self { recordings, grouped, expanded: 0, by: None }
    }

    pub fn condition(&mut self, expr: &Expr) -> anyhow::Result<Condition> {
        let Expr::Binary(binary @ BinaryExpr { op, lhs, rhs, .. }) = bare(expr) else {
            self.formula(expr, &Around::default())?;
            bail!("it is not compared with a limit");
        };
        let condition = match &*op.to_string() {
            "and" => Condition::Both(self.condition(lhs)?.into(), self.condition(rhs)?.into()),
            "or" => Condition::Either(self.condition(lhs)?.into(), self.condition(rhs)?.into()),
            operator => {
                let around = Around::default();
                compare(self.formula(lhs, &around)?, operator, self.formula(rhs, &around)?)?
            }
        };
        self.check_matching(binary)?;
        Ok(condition)
    }

    fn formula(&mut self, expr: &Expr, around: &Around) -> anyhow::Result<Formula> {
        Ok(match bare(expr) {
            Expr::NumberLiteral(number) if number.val.is_finite() => Formula::Number(number.val),
            Expr::Unary(inner) => {
                Formula::binary(Formula::Number(0.0), '-', self.formula(&inner.expr, around)?)
            }
            Expr::Aggregate(_) => Formula::Total(self.total(expr, around, false)?),
            Expr::VectorSelector(selector) => self.recorded(selector, around)?,
            // A sum over no series is 0 here anyway.
            Expr::Binary(it) if it.op.to_string() == "or" && bare(&it.rhs).to_string() == "vector(0)" => {
                self.formula(&it.lhs, around)?
            }
            Expr::Binary(binary @ BinaryExpr { op, lhs, rhs, .. }) => {
                let operator = op.to_string().parse().ok().filter(|it| "+-*/^".contains(*it));
                let operator = operator.with_context(|| format!("`{op}` cannot be used inside a value"))?;
                let formula =
                    Formula::binary(self.formula(lhs, around)?, operator, self.formula(rhs, around)?);
                self.check_matching(binary)?;
                formula
            }
            Expr::Call(call) => {
                let name = match (call.func.name, &call.args.args[..]) {
                    ("histogram_quantile", [rank, buckets]) => {
                        let Formula::Number(rank) = self.formula(rank, around)? else {
                            bail!("its quantile is not a constant");
                        };
                        return Ok(Formula::Quantile(rank, self.total(buckets, around, true)?));
                    }
                    ("rate" | "increase", _) => {
                        bail!("it alerts for each series; name their labels in `sum by (…)`")
                    }
                    (name @ ("abs" | "sqrt" | "exp"), _) => name,
                    ("ln", _) => "log",
                    ("clamp_min", _) => "max",
                    ("clamp_max", _) => "min",
                    (name, _) => bail!("`{name}` has no counterpart"),
                };
                let operands = call.args.args.iter().map(|operand| self.formula(operand, around));
                Formula::Call(name, operands.collect::<Result<_, _>>()?)
            }
            other => bail!("`{other}` has no counterpart"),
        })
    }

    /// `sum by (…) (rate(…[…]))`
    fn total(&mut self, expr: &Expr, around: &Around, is_histogram: bool) -> anyhow::Result<Total> {
        let Expr::Aggregate(sum) = bare(expr) else { bail!("`{expr}` is not inside `sum by (…)`") };
        ensure!(sum.op.to_string() == "sum", "`{}` over series has no counterpart; only `sum` has", sum.op);
        let mut by = match &sum.modifier {
            None => BTreeSet::new(),
            Some(LabelModifier::Include(labels)) => labels.labels.iter().cloned().collect(),
            Some(LabelModifier::Exclude(_)) => bail!("`without` does not say which labels remain; use `by`"),
        };
        ensure!(by.remove("le") == is_histogram, "a sum must keep `le` for a quantile, and only for that");
        if let Some(test) = around.tests.iter().find(|test| !by.contains(&test.label)) {
            bail!("it tests `{}` of a recording rule that is not grouped by that", test.label);
        }
        ensure!(*self.by.get_or_insert(by.clone()) == by, "its sums are grouped by different labels");

        let only_counters = || anyhow!("`{}` is not the `rate` or `increase` of a counter", sum.expr);
        let Expr::Call(call) = bare(&sum.expr) else { return Err(only_counters()) };
        let ("rate" | "increase", Some(Expr::MatrixSelector(range))) =
            (call.func.name, call.args.args.first().map(|it| bare(it)))
        else {
            return Err(only_counters());
        };
        let (name, Around { tests, offset }) = select(&range.vs, around, self.grouped)?;
        ensure!(!self.recordings.contains_key(&name), "it takes the rate of the recording rule `{name}`");
        let has_bound = tests.iter().any(|test| test.label == "le");
        ensure!(
            name.ends_with("_bucket") == (is_histogram != has_bound) && !(is_histogram && has_bound),
            "a histogram's buckets need either `histogram_quantile` or one `le`"
        );
        // `scrape` sends a histogram's count and sum with its buckets, and a summary's sum with its count.
        let observations = |family: &str| [format!("{family}_bucket"), format!("{family}_count")].into();
        let (metrics, field) = match name.rsplit_once('_') {
            Some((family, "sum")) => (observations(family), Some(MEAN)),
            Some((family, "count" | "bucket")) => (observations(family), is_histogram.then_some(OBSERVED)),
            _ => ([name].into(), None),
        };
        Ok(Total { metrics, tests, field, is_rate: call.func.name == "rate", window: range.range, offset })
    }

    fn recorded(&mut self, selector: &VectorSelector, around: &Around) -> anyhow::Result<Formula> {
        let (name, around) = select(selector, around, self.grouped)?;
        let text = match self.recordings.get(&name).map(Vec::as_slice) {
            Some([text]) => text,
            Some(_) => bail!("several recording rules make `{name}`"),
            None => bail!("it reads `{name}` as a gauge, and only the increases of counters can be summed"),
        };
        self.expanded += 1;
        ensure!(self.expanded <= MAX_RECORDINGS, "it uses recording rules over {MAX_RECORDINGS} times");
        self.formula(&parse(text)?, &around)
    }

    /// The two sides must be matched one to one, by all of their labels.
    fn check_matching(&self, binary: &BinaryExpr) -> anyhow::Result<()> {
        let Some(modifier) = &binary.modifier else { return Ok(()) };
        ensure!(!modifier.return_bool, "`bool` has no counterpart");
        let mut by = self.by.iter().flatten();
        let matches_all = match &modifier.matching {
            None => true,
            Some(LabelModifier::Include(on)) => by.all(|label| on.labels.contains(label)),
            Some(LabelModifier::Exclude(ignored)) => by.all(|label| !ignored.labels.contains(label)),
        };
        ensure!(matches_all, "it joins series by only some of their labels");
        Ok(())
    }
}

fn compare(left: Formula, operator: &str, right: Formula) -> anyhow::Result<Condition> {
    let (side, other_side, is_strict) = match operator {
        ">" | ">=" => (Side::Above, Side::Below, operator == ">"),
        "<" | "<=" => (Side::Below, Side::Above, operator == "<"),
        // An increase is never negative.
        "==" if matches!(
            (&left, &right),
            (Formula::Total(Total { field: None, .. }), Formula::Number(0.0))
        ) =>
        {
            (Side::Below, Side::Above, false)
        }
        "==" | "!=" | "unless" => {
            bail!("`{operator}` has no counterpart; a rule fires above or below a limit")
        }
        _ => bail!("it is not compared with a limit"),
    };
    let (value, side, limit) = match (left, right) {
        (value, Formula::Number(limit)) => (value, side, limit),
        (Formula::Number(limit), value) => (value, other_side, limit),
        (left, right) => (Formula::binary(left, '-', right), side, 0.0),
    };
    Ok(Condition::Crosses { value, side, limit, is_strict })
}

/// A selector's metric, and its tests and offset together with those around it.
fn select(
    selector: &VectorSelector,
    around: &Around,
    grouped: &BTreeSet<String>,
) -> anyhow::Result<(String, Around)> {
    ensure!(selector.at.is_none(), "`@` has no counterpart");
    ensure!(selector.matchers.or_matchers.is_empty(), "`or` between matchers has no counterpart");
    let (mut name, mut around) = (selector.name.clone(), around.clone());
    for matcher in &selector.matchers.matchers {
        if matcher.name != NAME {
            around.tests.insert(test(matcher, grouped)?);
        } else if matcher.op == MatchOp::Equal {
            name = Some(matcher.value.clone());
        }
    }
    around.offset += match selector.offset {
        None => Duration::ZERO,
        Some(Offset::Pos(offset)) => offset,
        Some(Offset::Neg(_)) => bail!("a negative offset has no counterpart"),
    };
    let name = name.filter(|name| !name.contains('\''));
    Ok((name.with_context(|| format!("`{selector}` does not name one metric"))?, around))
}

fn test(matcher: &Matcher, grouped: &BTreeSet<String>) -> anyhow::Result<Test> {
    let Matcher { op, name: label, value } = matcher;
    let is_name = |c: char| c.is_ascii_alphanumeric() || c == '_';
    ensure!(label.chars().all(is_name), "the label `{label}` cannot be a field's name");
    if label == "le" {
        let bound = value.parse::<f64>().ok().filter(|bound| *op == MatchOp::Equal && bound.is_finite());
        let bound = bound.context("`le` must equal a finite bound; use the histogram's `_count` for all")?;
        return Ok(Test { label: label.clone(), text: format!("le <= {bound}"), allows_absence: false });
    }
    let quote = ['\'', '"'].into_iter().find(|quote| !value.contains(*quote));
    let quote = quote.with_context(|| format!("the test of `{label}` has both kinds of quote"))?;
    let operator = if *op == MatchOp::Equal { "==".into() } else { op.to_string() };
    let field = tested_as(label, grouped);
    let text = format!("{field} {operator} {quote}{value}{quote}");
    // In PromQL a series that lacks the label passes `!=` and `!~`. Here that must be said.
    let passes_absent = matcher.is_match("");
    let is_negative = matches!(op, MatchOp::NotEqual | MatchOp::NotRe(_));
    let text = if is_negative && passes_absent { format!("({text} or {field} == '')") } else { text };
    Ok(Test { label: label.clone(), text, allows_absence: passes_absent || is_negative })
}

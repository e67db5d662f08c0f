//! From a PromQL expression to the condition under which it has a result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use promql_parser::label::{MatchOp, Matcher};
use promql_parser::parser::{self, BinaryExpr, Expr, LabelModifier, Offset, VectorSelector};

use crate::Entry;
use crate::fields::{BOUNDS, Field, NAME, NO_LABEL, Number, as_read};
use crate::formula::{Formula, IfAbsent, Test, Total};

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

impl Condition {
    /// Whether it holds in PromQL, with the values that [`Formula::at`] takes from `given`.
    pub fn holds(&self, given: &dyn Fn(&Formula) -> Option<f64>) -> bool {
        match self {
            Self::Crosses { value, side, limit, is_strict } => {
                let value = value.at(given);
                (if *side == Side::Above { value > *limit } else { value < *limit })
                    || (!is_strict && value == *limit)
            }
            Self::Both(first, second) => first.holds(given) && second.holds(given),
            Self::Either(first, second) => first.holds(given) || second.holds(given),
        }
    }
}

/// The file's recording rules, by name.
pub type Recordings<'a> = BTreeMap<&'a str, Vec<&'a Entry>>;

/// What an alert's expression means.
pub struct Meaning {
    pub condition: Condition,
    pub by: BTreeSet<String>,
    /// Those that it inherits from a recording rule.
    pub labels: BTreeMap<String, String>,
    /// Whether the first value of the condition is what Prometheus has as `$value`.
    pub has_its_value: bool,
}

pub fn meaning(text: &str, recordings: &Recordings) -> anyhow::Result<Meaning> {
    let expr = parse(text)?;
    let mut survey = Translator::new(recordings, BTreeSet::new());
    survey.condition(&expr)?;
    let mut translator = Translator::new(recordings, survey.histograms);
    let (condition, has_its_value) = translator.condition(&expr)?;
    Ok(Meaning { condition, by: translator.by.unwrap_or_default(), labels: translator.labels, has_its_value })
}

/// Translates one alert's expression.
#[derive(Clone)]
struct Translator<'a> {
    recordings: &'a Recordings<'a>,
    expanded: usize,
    /// The labels that every sum keeps, once one has been seen.
    by: Option<BTreeSet<String>>,
    /// Those of the recording rules around the first sum.
    labels: BTreeMap<String, String>,
    /// The names whose `_count` or `_bucket` it reads, so that their `_sum` is no counter of its own.
    histograms: BTreeSet<String>,
    /// Whether to translate for the case that the series are absent, so that each `or vector(0)` applies.
    are_series_absent: bool,
}

/// What the uses of recording rules around an expression add to it.
#[derive(Clone, Default)]
struct Around {
    tests: BTreeSet<Test>,
    offset: Duration,
}

fn parse(text: &str) -> anyhow::Result<Expr> {
    parser::parse(text).map_err(|error| anyhow!("it is not PromQL: {error}"))
}

fn bare(expr: &Expr) -> &Expr {
    if let Expr::Paren(inner) = expr { bare(&inner.expr) } else { expr }
}

impl<'a> Translator<'a> {
    fn new(recordings: &'a Recordings, histograms: BTreeSet<String>) -> Self {
        Self {
            recordings,
            expanded: 0,
            by: None,
            labels: BTreeMap::new(),
            histograms,
            are_series_absent: false,
        }
    }

    /// Also gives [`Meaning::has_its_value`].
    fn condition(&mut self, expr: &Expr) -> anyhow::Result<(Condition, bool)> {
        let Expr::Binary(binary @ BinaryExpr { op, lhs, rhs, .. }) = bare(expr) else {
            self.formula(expr, &Around::default())?;
            bail!("it is not compared with a limit");
        };
        let condition = match &*op.to_string() {
            "and" => {
                let (first, has_its_value) = self.condition(lhs)?;
                (Condition::Both(first.into(), self.condition(rhs)?.0.into()), has_its_value)
            }
            "or" => (Condition::Either(self.condition(lhs)?.0.into(), self.condition(rhs)?.0.into()), false),
            operator => self.comparison(lhs, operator, rhs)?,
        };
        self.check_matching(binary)?;
        Ok(condition)
    }

    fn comparison(&mut self, lhs: &Expr, operator: &str, rhs: &Expr) -> anyhow::Result<(Condition, bool)> {
        let sides = |it: &mut Self| {
            anyhow::Ok([it.formula(lhs, &Around::default())?, it.formula(rhs, &Around::default())?])
        };
        let compared = |[left, right]: [Formula; 2]| compare(left, operator, right);
        let is_constant = |side: &Formula| side.totals().is_empty();
        let absent = sides(&mut Self { are_series_absent: true, ..self.clone() })?;
        let present = sides(self)?;
        let condition = compared(present.clone())?;
        // Series that are absent have the same sums as series that stand still, and fire only if none is needed.
        let needs_series = present.iter().flat_map(Formula::totals).any(Total::needs_series);
        let fires_if_absent = !needs_series && condition.holds(&|_| None);
        ensure!(
            absent == present
                || (absent.iter().all(is_constant) && compared(absent)?.holds(&|_| None) == fires_if_absent),
            "its `or vector(0)` tells series that are absent from series that stand still; put it after each sum instead"
        );
        Ok((condition, present.iter().any(is_constant)))
    }

    fn formula(&mut self, expr: &Expr, around: &Around) -> anyhow::Result<Formula> {
        Ok(match bare(expr) {
            Expr::NumberLiteral(number) if number.val.is_finite() => Formula::Number(number.val),
            Expr::Unary(inner) => {
                Formula::binary(Formula::Number(0.0), '-', self.formula(&inner.expr, around)?)
            }
            Expr::Aggregate(_) => Formula::Total(self.total(expr, around, false)?),
            Expr::VectorSelector(selector) => self.recorded(selector, around)?,
            Expr::Binary(it) if it.op.to_string() == "or" && bare(&it.rhs).to_string() == "vector(0)" => {
                let mut formula = self.formula(&it.lhs, around)?;
                // `vector(0)` has no labels, so it stands in for no group.
                if self.by.as_ref().is_some_and(|by| !by.is_empty()) {
                    return Ok(formula);
                }
                formula.replace_if_absent(IfAbsent::Outage, IfAbsent::Zero);
                let is_zero = formula.at(&|_| None) == 0.0;
                if is_zero && formula.totals().len() == 1 {
                    formula.replace_if_absent(IfAbsent::NoValue, IfAbsent::Zero);
                }
                let is_zero_anyway =
                    is_zero && formula.totals().iter().all(|it| it.if_absent == IfAbsent::Zero);
                if self.are_series_absent && !is_zero_anyway { Formula::Number(0.0) } else { formula }
            }
            Expr::Binary(binary @ BinaryExpr { op, lhs, rhs, .. }) => {
                let operator = op.to_string().parse().ok().filter(|it| "+-*/^".contains(*it));
                let operator = operator.with_context(|| format!("`{op}` cannot be used inside a value"))?;
                let (left, mut right) = (self.formula(lhs, around)?, self.formula(rhs, around)?);
                if operator == '/' {
                    right.replace_if_absent(IfAbsent::Outage, IfAbsent::NoQuotient);
                    right.replace_if_absent(IfAbsent::NoValue, IfAbsent::NoQuotient);
                }
                self.check_matching(binary)?;
                Formula::binary(left, operator, right)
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
        let (name, Around { tests, offset }) = select(&range.vs, around)?;
        ensure!(!self.recordings.contains_key(&*name), "it takes the rate of the recording rule `{name}`");
        let has_bound = tests.iter().any(|test| test.label == "le");
        ensure!(
            name.ends_with("_bucket") == (is_histogram != has_bound) && !(is_histogram && has_bound),
            "a histogram's buckets need either `histogram_quantile` or one `le`"
        );
        // `scrape` sends a histogram's count and sum with its buckets, and a summary's sum with its count.
        let observations = |family: &str| [format!("{family}_bucket"), format!("{family}_count")].into();
        let (metrics, field) = match name.rsplit_once('_') {
            Some((family, "sum")) => {
                let mut metrics: BTreeSet<String> = observations(family);
                metrics.extend((!self.histograms.contains(family)).then(|| name.clone()));
                (metrics, Some(Number::Mean))
            }
            Some((family, "count" | "bucket")) => {
                self.histograms.insert(family.into());
                (observations(family), is_histogram.then_some(Number::Observed))
            }
            // Its name is all that tells that a counter's increases are not whole.
            _ if name.split('_').any(|word| word == "seconds") => ([name].into(), Some(Number::Fraction)),
            _ => ([name].into(), None),
        };
        let if_absent = if offset.is_zero() { IfAbsent::Outage } else { IfAbsent::NoValue };
        Ok(Total {
            metrics,
            tests,
            field,
            is_rate: call.func.name == "rate",
            window: range.range,
            offset,
            if_absent,
        })
    }

    fn recorded(&mut self, selector: &VectorSelector, around: &Around) -> anyhow::Result<Formula> {
        let (name, around) = select(selector, around)?;
        let recording = match self.recordings.get(&*name).map(Vec::as_slice) {
            Some([recording]) => recording,
            Some(_) => bail!("several recording rules make `{name}`"),
            None => bail!("it reads `{name}` as a gauge, and only the increases of counters can be summed"),
        };
        self.expanded += 1;
        ensure!(self.expanded <= MAX_RECORDINGS, "it uses recording rules over {MAX_RECORDINGS} times");
        for (label, value) in recording.labels.iter().filter(|_| self.by.is_none()) {
            self.labels.entry(label.clone()).or_insert_with(|| value.clone());
        }
        self.formula(&parse(&recording.expr)?, &around)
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
            (Formula::Total(Total { field: None | Some(Number::Fraction), .. }), Formula::Number(0.0))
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
        (left, mut right) => {
            // In `an hour ago > 2 * now`, it is still the past that the present is measured against.
            if left.totals().iter().any(|total| total.offset.is_zero()) {
                right.replace_if_absent(IfAbsent::Outage, IfAbsent::NoValue);
            }
            (Formula::binary(left, '-', right), side, 0.0)
        }
    };
    Ok(Condition::Crosses { value, side, limit, is_strict })
}

/// A selector's metric, and its tests and offset together with those around it.
fn select(selector: &VectorSelector, around: &Around) -> anyhow::Result<(String, Around)> {
    ensure!(selector.at.is_none(), "`@` has no counterpart");
    ensure!(selector.matchers.or_matchers.is_empty(), "`or` between matchers has no counterpart");
    let (mut name, mut around) = (selector.name.clone(), around.clone());
    for matcher in &selector.matchers.matchers {
        if matcher.name != NAME {
            around.tests.extend(tests(matcher)?);
        } else if matcher.op == MatchOp::Equal {
            name = Some(matcher.value.clone());
        }
    }
    around.offset += match selector.offset {
        None => Duration::ZERO,
        Some(Offset::Pos(offset)) => offset,
        Some(Offset::Neg(_)) => bail!("a negative offset has no counterpart"),
    };
    let mut of_the_name = selector.matchers.matchers.iter().filter(|matcher| matcher.name == NAME);
    let name = name.filter(|name| !name.contains('\'') && of_the_name.all(|matcher| matcher.is_match(name)));
    Ok((name.with_context(|| format!("`{selector}` does not name one metric"))?, around))
}

fn tests(matcher: &Matcher) -> anyhow::Result<Vec<Test>> {
    let Matcher { op, name: label, value } = matcher;
    let is_name = |c: char| c.is_ascii_alphanumeric() || c == '_';
    ensure!(label.chars().all(is_name), "the label `{label}` cannot be a field's name");
    if label == "le" {
        let bound = value.parse::<f64>().ok().filter(|bound| *op == MatchOp::Equal && bound.is_finite());
        let bound = bound.context("`le` must equal a finite bound; use the histogram's `_count` for all")?;
        let field = Number::Bound.field_for(bound);
        // Only the series that have this very bound are selected. A record from a log has every bound.
        let listed = bound.to_string().replace('.', "[.]");
        let has_it = format!("{BOUNDS} =~ '(.* )?{listed}( .*)?|[(]none[)]'");
        return Ok(vec![
            Test {
                label: label.clone(),
                text: format!("{field} <= {}", as_read(bound)),
                field,
                needs_label: false,
            },
            Test {
                label: label.clone(),
                text: has_it,
                field: Field::Label(BOUNDS.into()),
                needs_label: false,
            },
        ]);
    }
    let quote = ['\'', '"'].into_iter().find(|quote| !value.contains(*quote));
    let quote = quote.with_context(|| format!("the test of `{label}` has both kinds of quote"))?;
    let operator = if *op == MatchOp::Equal { "==".into() } else { op.to_string() };
    let text = format!("{label} {operator} {quote}{value}{quote}");
    let needs_label = matches!(op, MatchOp::Equal | MatchOp::Re(_)) && !matcher.is_match("");
    // In PromQL a label that a series lacks is empty.
    let text = match (matcher.is_match(""), matcher.is_match(NO_LABEL)) {
        (true, false) => format!("({text} or {label} == '{NO_LABEL}')"),
        (false, true) => format!("{text} and {label} != '{NO_LABEL}'"),
        _ => text,
    };
    Ok(vec![Test { label: label.clone(), text, field: Field::Label(label.clone()), needs_label }])
}

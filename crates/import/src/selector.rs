//! From a PromQL selector to tests of the records that `scrape` sends.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use promql_parser::label::{MatchOp, Matcher};
use promql_parser::parser::{Offset, VectorSelector};
use regex_syntax::hir::literal::Extractor;

use crate::fields::{BOUNDS, Field, NAME, NO_LABEL, Number, as_read};
use crate::formula::Test;

pub struct Selection<'a> {
    pub metric: String,
    /// All but those of the metric's name.
    pub matchers: Vec<&'a Matcher>,
    pub offset: Duration,
}

pub fn select(selector: &VectorSelector) -> anyhow::Result<Selection<'_>> {
    ensure!(selector.at.is_none(), "`@` has no counterpart");
    ensure!(selector.matchers.or_matchers.is_empty(), "`or` between matchers has no counterpart");
    let offset = match selector.offset {
        None => Duration::ZERO,
        Some(Offset::Pos(offset)) => offset,
        Some(Offset::Neg(_)) => bail!("a negative offset has no counterpart"),
    };
    let (of_the_name, matchers): (Vec<_>, _) =
        selector.matchers.matchers.iter().partition(|it| it.name == NAME);
    let named = of_the_name.iter().find(|it| it.op == MatchOp::Equal).map(|it| &it.value);
    let metric = selector.name.as_ref().or(named);
    let metric = metric.filter(|name| !name.contains('\'') && of_the_name.iter().all(|it| it.is_match(name)));
    let metric = metric.with_context(|| format!("`{selector}` does not name one metric"))?.clone();
    Ok(Selection { metric, matchers, offset })
}

/// Refuses a label that a rule cannot read.
pub fn check_name(label: &str) -> anyhow::Result<()> {
    let is_name = |c: char| c.is_ascii_alphanumeric() || c == '_';
    ensure!(label.chars().all(is_name), "the label `{label}` cannot be a field's name");
    Ok(())
}

pub fn test(matcher: &Matcher) -> anyhow::Result<Test> {
    let Matcher { op, name: label, value } = matcher;
    check_name(label)?;
    let quote = ['\'', '"'].into_iter().find(|quote| !value.contains(*quote));
    let quote = quote.with_context(|| format!("the test of `{label}` has both kinds of quote"))?;
    let is_equality = *op == MatchOp::Equal;
    let operator = if is_equality { "==".into() } else { op.to_string() };
    let text = format!("{label} {operator} {quote}{value}{quote}");
    // In PromQL a label that a series lacks is empty.
    let text = match (matcher.is_match(""), matcher.is_match(NO_LABEL)) {
        (true, false) => format!("({text} or {label} == '{NO_LABEL}')"),
        (false, true) => format!("{text} and {label} != '{NO_LABEL}'"),
        _ => text,
    };
    Ok(Test { label: label.clone(), text, field: Field::Label(label.clone()), is_equality })
}

/// The one bound that a matcher of `le` selects, in however many spellings, as `1(\.0)?` does.
pub fn bound(matcher: &Matcher) -> anyhow::Result<f64> {
    let spellings = match matcher.op {
        MatchOp::Equal => Some(vec![matcher.value.clone()]),
        MatchOp::Re(_) => texts_matching(&matcher.value),
        _ => None,
    };
    let bounds = spellings.iter().flatten().filter_map(|it| it.parse::<f64>().ok()).filter(|it| !it.is_nan());
    let bounds = BTreeSet::from_iter(bounds.map(f64::to_bits));
    let bound = bounds.first().filter(|_| bounds.len() == 1).context("`le` must select one bound")?;
    Ok(f64::from_bits(*bound))
}

/// A `.` is taken for a decimal point, whether or not it is escaped.
fn texts_matching(pattern: &str) -> Option<Vec<String>> {
    let pattern = regex_syntax::parse(&pattern.replace("\\.", ".").replace('.', "\\.")).ok()?;
    let texts = Some(Extractor::new().extract(&pattern)).filter(|texts| texts.is_exact())?;
    Some(texts.literals()?.iter().map(|text| String::from_utf8_lossy(text.as_bytes()).into()).collect())
}

/// The tests for the observations in one bucket.
pub fn tests_of_bucket(bound: f64) -> Vec<Test> {
    if bound == f64::INFINITY {
        return Vec::new();
    }
    let test = |text, field| Test { label: "le".into(), text, field, is_equality: false };
    let field = Number::Bound.field_for(bound);
    // Only the series that have this very bound are selected. A record from a log has every bound.
    let listed = bound.to_string().replace('.', "[.]");
    vec![
        test(format!("{field} <= {}", as_read(bound)), field),
        test(format!("{BOUNDS} =~ '(.* )?{listed}( .*)?|[(]none[)]'"), Field::Label(BOUNDS.into())),
    ]
}

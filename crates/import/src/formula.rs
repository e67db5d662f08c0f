//! A value over the fleet's counters, and how a rule file spells it.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::fields::{Field, Number, is_one_of};

/// A test of one label, in the rule language.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Test {
    pub label: String,
    pub text: String,
    pub field: Field,
}

/// The increase of some series over a window.
#[derive(Clone, Debug, PartialEq)]
pub struct Total {
    /// The values of `__name__` that its records have.
    pub metrics: BTreeSet<String>,
    pub tests: BTreeSet<Test>,
    /// What each record adds, if not 1.
    pub field: Option<Number>,
    pub is_rate: bool,
    pub window: Duration,
    pub offset: Duration,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Formula {
    Number(f64),
    Total(Total),
    Quantile(f64, Total),
    Binary(Box<Self>, char, Box<Self>),
    Call(&'static str, Vec<Self>),
}

/// What holds for a whole rule, and so need not be said of each total.
pub struct Shared<'a> {
    pub metrics: &'a BTreeSet<String>,
    pub tests: &'a BTreeSet<Test>,
    pub window: Duration,
    pub limit: f64,
}

impl Formula {
    /// Works it out if both are numbers.
    pub fn binary(left: Self, operator: char, right: Self) -> Self {
        let (Self::Number(a), Self::Number(b)) = (&left, &right) else {
            return Self::Binary(left.into(), operator, right.into());
        };
        Self::Number(tidy(apply(*a, operator, *b)))
    }

    /// Its value in PromQL's arithmetic, where `given` has that of some parts. Any other total is 0.
    pub fn at(&self, given: &dyn Fn(&Self) -> Option<f64>) -> f64 {
        given(self).unwrap_or_else(|| match self {
            Self::Number(number) => *number,
            Self::Total(_) => 0.0,
            Self::Quantile(..) => f64::NAN,
            Self::Binary(left, operator, right) => apply(left.at(given), *operator, right.at(given)),
            Self::Call(name, operands) => match (*name, operands[0].at(given)) {
                (_, first) if first.is_nan() => first,
                ("abs", first) => first.abs(),
                ("sqrt", first) => first.sqrt(),
                ("exp", first) => first.exp(),
                ("log", first) => first.ln(),
                ("min", first) => first.min(operands[1].at(given)),
                (_, first) => first.max(operands[1].at(given)),
            },
        })
    }

    pub fn totals(&self) -> Vec<&Total> {
        match self {
            Self::Number(_) => Vec::new(),
            Self::Total(total) | Self::Quantile(_, total) => vec![total],
            Self::Binary(left, _, right) => [left.totals(), right.totals()].concat(),
            Self::Call(_, operands) => operands.iter().flat_map(Self::totals).collect(),
        }
    }

    pub fn spell(&self, shared: &Shared) -> String {
        match self {
            Self::Number(number) if *number != 0.0 && number.abs() < 1e-12 => format!("{number:e}"),
            Self::Number(number) => number.to_string(),
            Self::Total(total) => {
                let statistic = match (total.is_rate, total.term(shared)) {
                    (true, term) => format!("rate({})", term.unwrap_or_default()),
                    (false, Some(term)) => format!("sum({term})"),
                    (false, None) => "count()".into(),
                };
                statistic + &total.period(shared)
            }
            Self::Quantile(rank, total) => {
                let bounds =
                    Vec::from_iter(bounds_around(shared.limit).iter().map(f64::to_string)).join(", ");
                // `histogram_quantile` puts what is beyond the highest bound at that bound.
                let [observed, highest] =
                    [Number::Observed, Number::Highest].map(|it| it.field_for(shared.limit));
                format!("quantile(min({observed}, {highest}), {rank}, [{bounds}]){}", total.period(shared))
            }
            Self::Binary(left, operator, right) => self.as_mean(shared).unwrap_or_else(|| {
                let spell = |operand: &Self, is_left: bool| match operand {
                    Self::Binary(_, '*' | '/', _) if is_left && *operator != '^' => operand.spell(shared),
                    Self::Binary(..) if operand.as_mean(shared).is_none() => {
                        format!("({})", operand.spell(shared))
                    }
                    Self::Number(number) if *number < 0.0 => format!("({number})"),
                    _ => operand.spell(shared),
                };
                format!("{} {operator} {}", spell(left, true), spell(right, false))
            }),
            Self::Call(name, operands) => {
                format!("{name}({})", Vec::from_iter(operands.iter().map(|it| it.spell(shared))).join(", "))
            }
        }
    }

    /// A total that is divided by the count of all records in the same window.
    fn as_mean(&self, shared: &Shared) -> Option<String> {
        let Self::Binary(part, '/', whole) = self else { return None };
        let (Self::Total(part), Self::Total(whole)) = (&**part, &**whole) else { return None };
        let is_alike =
            (part.is_rate, part.window, part.offset) == (whole.is_rate, whole.window, whole.offset);
        let term = part.term(shared).filter(|_| is_alike && whole.term(shared).is_none())?;
        Some(format!("mean({term}){}", part.period(shared)))
    }
}

impl Total {
    /// Whether it is the count of a rule's records.
    pub fn counts_all(&self, shared: &Shared) -> bool {
        self.term(shared).is_none() && self.period(shared).is_empty()
    }

    fn term(&self, shared: &Shared) -> Option<String> {
        let own_metrics = (self.metrics != *shared.metrics).then(|| is_one_of(&self.metrics));
        let own_tests = self.tests.difference(shared.tests).map(|test| test.text.clone());
        let tests = Vec::from_iter(own_metrics.into_iter().chain(own_tests)).join(" and ");
        match (self.field.map(Number::field), tests.is_empty()) {
            (None, true) => None,
            (None, false) => Some(tests),
            (Some(field), true) => Some(field.to_string()),
            (Some(field), false) => Some(format!("{field} * ({tests})")),
        }
    }

    fn period(&self, shared: &Shared) -> String {
        let window = (self.window != shared.window).then(|| format!("[{}]", duration(self.window)));
        let offset = (!self.offset.is_zero()).then(|| format!(" offset {}", duration(self.offset)));
        window.unwrap_or_default() + &offset.unwrap_or_default()
    }
}

fn apply(a: f64, operator: char, b: f64) -> f64 {
    match operator {
        '+' => a + b,
        '-' => a - b,
        '*' => a * b,
        '/' => a / b,
        _ => a.powf(b),
    }
}

/// The limit, and the bounds that histograms usually have from a hundredth of it to a thousand times as much.
fn bounds_around(limit: f64) -> Vec<f64> {
    let size = if limit == 0.0 { 1.0 } else { limit.abs() };
    let usual = (-12..=18).flat_map(|power| [1.0, 2.5, 5.0].map(|step| tidy(step * 10_f64.powi(power))));
    let near = usual.filter(|bound| (size / 100.0..=size * 1000.0).contains(bound));
    let mut bounds = Vec::from_iter(near.chain([limit]));
    bounds.sort_by(f64::total_cmp);
    bounds.dedup();
    bounds
}

/// In the largest unit that divides it.
pub fn duration(length: Duration) -> String {
    let (ms, units) =
        (length.as_millis(), [(86_400_000, "d"), (3_600_000, "h"), (60_000, "m"), (1_000, "s")]);
    let (size, unit) = units.into_iter().find(|(size, _)| ms % size == 0).unwrap_or((1, "ms"));
    format!("{}{unit}", ms / size)
}

/// Takes off the error of binary arithmetic, so that `14.4 * (1 - 0.999)` is 0.0144.
pub fn tidy(number: f64) -> f64 {
    format!("{number:.11e}").parse().unwrap_or(number)
}

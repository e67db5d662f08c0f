//! A value over the fleet's counters, and how a rule file spells it.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::fields::{Field, LINE, Number, is_one_of, unit_for};

/// A test of one label, in the rule language.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Test {
    pub label: String,
    pub text: String,
    pub field: Field,
    /// Whether all the series that pass it have the same value of the label.
    pub is_equality: bool,
}

/// The increase of some series over a window.
#[derive(Clone, Debug, PartialEq)]
pub struct Total {
    /// The values of `__name__` that its records have.
    pub metrics: BTreeSet<String>,
    pub tests: BTreeSet<Test>,
    /// What each record adds, if not 1. A fraction is added beside that 1, and once whatever the record's weight is.
    pub field: Option<Number>,
    pub is_rate: bool,
    pub window: Duration,
    pub offset: Duration,
    pub if_absent: IfAbsent,
}

/// What a total is while it has no series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfAbsent {
    /// 0, unlike in PromQL, so that a total outage fires.
    Outage,
    /// 0, as its `or vector(0)` says.
    Zero,
    /// None, as in PromQL. This is for what a value is measured against: the past, or a comparison's second side.
    /// It is also for an alert for each series.
    NoValue,
    /// The same for a divisor.
    NoQuotient,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Formula {
    Number(f64),
    Total(Total),
    Quantile(f64, Total),
    /// How many records a total has, those of series that stand still included.
    Lines(Total),
    Binary(Box<Self>, char, Box<Self>),
    Call(&'static str, Vec<Self>),
}

/// What holds for a whole rule, and so need not be said of each total.
pub struct Shared<'a> {
    pub metrics: &'a BTreeSet<String>,
    pub tests: &'a BTreeSet<Test>,
    pub window: Duration,
    pub limit: f64,
    pub is_strictly_below: bool,
    pub log_metric: Option<&'a str>,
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
            Self::Total(_) | Self::Lines(_) => 0.0,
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
            Self::Number(_) | Self::Lines(_) => Vec::new(),
            Self::Total(total) | Self::Quantile(_, total) => vec![total],
            Self::Binary(left, _, right) => [left.totals(), right.totals()].concat(),
            Self::Call(_, operands) => operands.iter().flat_map(Self::totals).collect(),
        }
    }

    /// The totals whose lines it counts.
    pub fn lines(&self) -> Vec<&Total> {
        match self {
            Self::Lines(total) => vec![total],
            Self::Binary(left, _, right) => [left.lines(), right.lines()].concat(),
            Self::Call(_, operands) => operands.iter().flat_map(Self::lines).collect(),
            _ => Vec::new(),
        }
    }

    /// Its one total, if it is a multiple of that. A sum of it over series is then the same formula of their sum.
    pub fn as_linear(&self) -> Option<&Total> {
        match self {
            Self::Total(total) => Some(total),
            Self::Binary(left, '*' | '/', right) if matches!(**right, Self::Number(_)) => left.as_linear(),
            Self::Binary(left, '*', right) if matches!(**left, Self::Number(_)) => right.as_linear(),
            _ => None,
        }
    }

    pub fn edit_totals(&mut self, edit: &mut dyn FnMut(&mut Total)) {
        match self {
            Self::Number(_) => {}
            Self::Total(total) | Self::Quantile(_, total) | Self::Lines(total) => edit(total),
            Self::Binary(left, _, right) => {
                left.edit_totals(edit);
                right.edit_totals(edit);
            }
            Self::Call(_, operands) => operands.iter_mut().for_each(|it| it.edit_totals(edit)),
        }
    }

    /// Changes what some of its totals are while they have no series.
    pub fn replace_if_absent(&mut self, old: IfAbsent, new: IfAbsent) {
        self.edit_totals(&mut |total| total.replace_if_absent(old, new));
    }

    pub fn spell(&self, shared: &Shared) -> String {
        match self {
            Self::Number(number) if *number != 0.0 && !(1e-12..1e12).contains(&number.abs()) => {
                format!("{number:e}")
            }
            Self::Number(number) => number.to_string(),
            Self::Total(total) if total.field == Some(Number::Fraction) => {
                let whole = Self::Total(Total { field: None, ..total.clone() }).spell(shared);
                let (statistic, term) = (if total.is_rate { "rate" } else { "sum" }, total.term(shared));
                format!("({whole} + {statistic}({}){})", term.unwrap_or_default(), total.period(shared))
            }
            Self::Total(total) => {
                let statistic = match (total.is_rate, total.term(shared)) {
                    (true, term) => format!("rate({})", term.unwrap_or_default()),
                    (false, Some(term)) => format!("sum({term})"),
                    (false, None) => "count()".into(),
                };
                statistic + &total.period(shared)
            }
            Self::Lines(total) => match total.own_tests(shared) {
                tests if tests.is_empty() => format!("sum({LINE}){}", total.period(shared)),
                tests => format!("sum({LINE} * ({tests})){}", total.period(shared)),
            },
            Self::Quantile(rank, total) => {
                let bounds =
                    Vec::from_iter(bounds_around(shared.limit).iter().map(f64::to_string)).join(", ");
                // `histogram_quantile` puts what is beyond the highest bound at that bound.
                let [observed, highest] =
                    [Number::Observed, Number::Highest].map(|it| it.field_for(shared.limit));
                // A record at a bound counts as under it, so for `<` those at the highest are put just over.
                let step = if shared.is_strictly_below {
                    format!(" + {:e}", unit_for(shared.limit))
                } else {
                    String::new()
                };
                format!(
                    "quantile(min({observed}, {highest}{step}), {rank}, [{bounds}]){}",
                    total.period(shared)
                )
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
        let is_mean = is_alike && part.field != Some(Number::Fraction);
        let term = part.term(shared).filter(|_| is_mean && whole.term(shared).is_none())?;
        Some(format!("mean({term}){}", part.period(shared)))
    }
}

impl Total {
    pub fn replace_if_absent(&mut self, old: IfAbsent, new: IfAbsent) {
        if self.if_absent == old {
            self.if_absent = new;
        }
    }

    /// A count of all the series of some totals, in the longest of their windows and with no offset.
    pub fn around(totals: &[&Self]) -> Option<Self> {
        let window = totals.iter().map(|total| total.window).max()?;
        let metrics = BTreeSet::from_iter(totals.iter().flat_map(|total| total.metrics.clone()));
        let mut tests = totals[0].tests.clone();
        tests.retain(|test| totals.iter().all(|total| total.tests.contains(test)));
        let (offset, if_absent) = (Duration::ZERO, IfAbsent::Zero);
        Some(Self { metrics, tests, field: None, is_rate: false, window, offset, if_absent })
    }

    /// Whether it is the increase of counters, and so is never negative.
    pub fn is_count(&self) -> bool {
        matches!(self.field, None | Some(Number::Fraction))
    }

    pub fn needs_series(&self) -> bool {
        matches!(self.if_absent, IfAbsent::NoValue | IfAbsent::NoQuotient)
    }

    /// Whether it is the count of a rule's records, apart from their fractions.
    pub fn counts_all(&self, shared: &Shared) -> bool {
        self.is_count() && self.own_tests(shared).is_empty() && self.period(shared).is_empty()
    }

    /// Whether all that it adds up is among the series and the time of another.
    pub fn is_part_of(&self, whole: &Self) -> bool {
        self.metrics.is_subset(&whole.metrics)
            && self.tests.is_superset(&whole.tests)
            && self.offset == whole.offset
            && self.window <= whole.window
    }

    fn own_tests(&self, shared: &Shared) -> String {
        let metrics = (self.metrics != *shared.metrics).then(|| is_one_of(&self.metrics, shared.log_metric));
        let tests = self.tests.difference(shared.tests).map(|test| test.text.clone());
        Vec::from_iter(metrics.into_iter().chain(tests)).join(" and ")
    }

    /// What each of a rule's records adds to it, unless that is always 1.
    pub fn term(&self, shared: &Shared) -> Option<String> {
        let tests = self.own_tests(shared);
        let mean = self.field.map(|number| match number {
            Number::Fraction => format!("{LINE} * {}", number.field()),
            _ if tests.is_empty() => format!("{} + {}", Number::Mean.field(), Number::MeanRest.field()),
            _ => format!("({} + {})", Number::Mean.field(), Number::MeanRest.field()),
        });
        match (mean, tests.is_empty()) {
            (None, true) => None,
            (None, false) => Some(tests),
            (Some(mean), true) => Some(mean),
            (Some(mean), false) => Some(format!("{mean} * ({tests})")),
        }
    }

    fn period(&self, shared: &Shared) -> String {
        let window = (self.window != shared.window).then(|| format!("[{}]", duration(self.window)));
        let offset = (!self.offset.is_zero()).then(|| format!(" offset {}", duration(self.offset)));
        window.unwrap_or_default() + &offset.unwrap_or_default()
    }
}

pub fn apply(a: f64, operator: char, b: f64) -> f64 {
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

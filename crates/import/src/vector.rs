//! PromQL's vectors, and its operators and aggregations on them.
//!
//! A vector is a list of [`Branch`]es. It has several when recording rules of one name set different labels, or when `or`
//! joins series that never have the same labels. Each branch of an alert becomes a rule.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};

use crate::condition::{Condition, compare};
use crate::formula::{Formula, IfAbsent, Test, Total};
use crate::grouping::Grouping;
use crate::quotients::term_of_sum;

pub type Labels = BTreeMap<String, String>;

/// Series that are all worked out in the same way.
#[derive(Clone, Debug)]
pub struct Branch {
    /// It has none after `or`, where that depends on which side holds.
    value: Option<Value>,
    /// A series is in the vector only while this holds.
    filter: Option<Condition>,
    role: Role,
    pub grouping: Grouping,
    /// The labels that all of its series have alike. None is in `grouping`.
    pub constants: Labels,
}

/// What a branch's value is to its filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    /// It has yet to be compared.
    Free,
    /// It is the filter's first value, so that is Prometheus's `$value`.
    Shown,
    /// The filter covers it in some other way.
    Hidden,
    /// It is a histogram's buckets, which only `sum` and `histogram_quantile` can take.
    Buckets,
}

#[derive(Clone, Debug)]
pub struct Value {
    pub present: Formula,
    /// The same while the series are absent, so that each `or vector(0)` applies.
    pub absent: Formula,
}

const BUCKETS: &str = "a histogram's buckets need either `histogram_quantile` or one `le`";

impl Value {
    fn of(formula: Formula) -> Self {
        Self { present: formula.clone(), absent: formula }
    }

    fn map(self, change: impl Fn(Formula) -> Formula) -> Self {
        Self { present: change(self.present), absent: change(self.absent) }
    }

    fn zip(self, other: Self, join: impl Fn(Formula, Formula) -> Formula) -> Self {
        Self { present: join(self.present, other.present), absent: join(self.absent, other.absent) }
    }
}

impl Branch {
    pub fn new(formula: Formula, grouping: Grouping) -> Self {
        let value = Some(Value::of(formula));
        Self { value, filter: None, role: Role::Free, grouping, constants: Labels::new() }
    }

    pub fn buckets(total: Total) -> Self {
        Self { role: Role::Buckets, ..Self::new(Formula::Total(total), Grouping::ALL) }
    }

    /// Its value, if that is the same number at all times.
    pub fn constant(&self) -> Option<f64> {
        match (&self.value, &self.filter) {
            (Some(Value { present: Formula::Number(number), .. }), None) => Some(*number),
            _ => None,
        }
    }

    /// When it has a series, and whether the first value of that condition is Prometheus's `$value`.
    pub fn condition(&self) -> anyhow::Result<(Condition, bool)> {
        ensure!(self.role != Role::Buckets, BUCKETS);
        let filter = self.filter.clone().filter(|_| self.role != Role::Free);
        let mut filter = filter.context("it is not compared with a limit")?;
        // A group that has an exporter's own labels goes whenever a pod or a route does, which is no outage.
        if matches!(self.grouping, Grouping::Without(_)) {
            filter.edit_totals(&mut |total| total.replace_if_absent(IfAbsent::Outage, IfAbsent::NoValue));
        }
        Ok((filter, self.role == Role::Shown))
    }

    fn value(&self) -> anyhow::Result<Value> {
        ensure!(self.role != Role::Buckets, BUCKETS);
        self.value.clone().context("`or` cannot be used inside a value")
    }

    /// Changes its value by a function of that alone.
    pub fn map(self, change: impl Fn(Formula) -> Formula) -> anyhow::Result<Self> {
        let role = if self.role == Role::Free { Role::Free } else { Role::Hidden };
        Ok(Self { value: Some(self.value()?.map(change)), role, ..self })
    }

    pub fn quantile(self, rank: f64) -> anyhow::Result<Self> {
        let (Role::Buckets, Some(Value { present: Formula::Total(total), .. })) = (self.role, &self.value)
        else {
            bail!(
                "`histogram_quantile` needs the `rate` of a histogram's buckets, or a sum of that which keeps `le`"
            );
        };
        Ok(Self { value: Some(Value::of(Formula::Quantile(rank, total.clone()))), role: Role::Free, ..self })
    }

    /// Gives all of its series a label, as a recording rule does. Prometheus refuses that if it makes two of them alike.
    pub fn set_label(&mut self, name: &str, value: &str) {
        self.grouping = self.grouping.and(&Grouping::Without([name.into()].into()));
        self.constants.insert(name.into(), value.into());
        self.constants.retain(|_, value| !value.is_empty());
    }

    /// Keeps the series that pass a test of a label in its grouping.
    pub fn select(&mut self, test: &Test) {
        let mut add = |total: &mut Total| total.tests.extend([test.clone()]);
        if let Some(Value { present, absent }) = &mut self.value {
            present.edit_totals(&mut add);
            absent.edit_totals(&mut add);
        }
        self.filter.iter_mut().for_each(|filter| filter.edit_totals(&mut add));
    }

    /// Drops the labels that are not `kept`. Gives those of them by which its series may have differed.
    fn narrow(&mut self, kept: &Grouping) -> Option<String> {
        let narrower = self.grouping.and(kept);
        let mut totals = Vec::from_iter(self.value.iter().flat_map(|it| it.present.totals()));
        totals.extend(self.filter.iter().flat_map(Condition::totals));
        let varies = |label: &&String| {
            !totals
                .iter()
                .all(|total| total.tests.iter().any(|test| test.is_equality && test.label == **label))
        };
        let merged = match self.grouping.dropped_by(&narrower) {
            Some(dropped) => dropped.iter().find(varies).map(|label| format!("`{label}`")),
            None => Some("series".into()),
        };
        self.grouping = narrower;
        self.constants.retain(|label, _| kept.has(label));
        merged
    }

    fn narrowed(&self, kept: &Grouping) -> (Self, Option<String>) {
        let mut narrowed = self.clone();
        let merged = narrowed.narrow(kept);
        (narrowed, merged)
    }

    fn has_labels_of(&self, other: &Self) -> bool {
        (&self.grouping, &self.constants) == (&other.grouping, &other.constants)
    }

    /// Arithmetic or a comparison of two matched series. A comparison keeps the value of `self`, unless that is a number.
    pub fn combine(self, operator: &str, other: &Self) -> anyhow::Result<Self> {
        let (left, mut right) = (self.value()?, other.value()?);
        let earlier = both(self.filter.clone(), other.filter.clone());
        let Some(operator) = operator.parse().ok().filter(|it| "+-*/^".contains(*it)) else {
            let crossing = compare(&left, operator, &right)?;
            let role =
                if self.constant().or(other.constant()).is_some() { Role::Shown } else { Role::Hidden };
            let value = Some(if self.constant().is_some() { right } else { left });
            return Ok(Self { value, filter: both(Some(crossing), earlier), role, ..self });
        };
        if operator == '/' {
            right = right.map(|mut divisor| {
                divisor.replace_if_absent(IfAbsent::Outage, IfAbsent::NoQuotient);
                divisor.replace_if_absent(IfAbsent::NoValue, IfAbsent::NoQuotient);
                divisor
            });
        }
        let is_covered = [&self, other].iter().all(|it| it.role != Role::Free || it.constant().is_some());
        let role = if is_covered && earlier.is_some() { Role::Hidden } else { Role::Free };
        let value = Some(left.zip(right, |left, right| Formula::binary(left, operator, right)));
        Ok(Self { value, filter: earlier, role, ..self })
    }

    /// `or vector(0)`, which is matched `on` these labels.
    pub fn or_zero(self, on: &Grouping) -> anyhow::Result<Self> {
        // `vector(0)` has no labels, so it stands in for no group.
        if self.grouping != Grouping::NONE || self.constants.keys().any(|label| on.has(label)) {
            return Ok(self);
        }
        ensure!(self.filter.is_none(), "`or vector(0)` after a comparison has no counterpart");
        let Value { present, absent } = self.value()?.map(|mut formula| {
            formula.replace_if_absent(IfAbsent::Outage, IfAbsent::Zero);
            if formula.at(&|_| None) == 0.0 && formula.totals().len() == 1 {
                formula.replace_if_absent(IfAbsent::NoValue, IfAbsent::Zero);
            }
            formula
        });
        let is_zero_anyway =
            absent.at(&|_| None) == 0.0 && absent.totals().iter().all(|it| it.if_absent == IfAbsent::Zero);
        let absent = if is_zero_anyway { absent } else { Formula::Number(0.0) };
        Ok(Self { value: Some(Value { present, absent }), ..self })
    }

    /// Whether `self or other` is just `self`, as in `errors or 0 * requests`. A sum over no series is 0 already.
    fn needs_no_filling_by(&self, other: &Self) -> bool {
        let plain = |it: &Self| it.value().ok().filter(|_| it.filter.is_none()).map(|it| it.present);
        let zero = Formula::Number(0.0);
        plain(self).is_some_and(|it| it.as_linear().is_some_and(|total| !total.needs_series()))
            && matches!(plain(other), Some(Formula::Binary(a, '*', b)) if *a == zero || *b == zero)
    }

    /// The series that are in either.
    fn either(self, other: &Self) -> anyhow::Result<Self> {
        let (Ok((first, _)), Ok((second, _))) = (self.condition(), other.condition()) else {
            bail!("`or` cannot be used inside a value");
        };
        let filter = Some(Condition::Either(first.into(), second.into()));
        Ok(Self { value: None, filter, role: Role::Hidden, ..self })
    }
}

fn both(first: Option<Condition>, second: Option<Condition>) -> Option<Condition> {
    first.into_iter().chain(second).reduce(|a, b| Condition::Both(a.into(), b.into()))
}

/// How the two sides of an operator are matched.
pub struct Matching {
    pub on: Grouping,
    /// Whether Prometheus fails if two series of one side are alike in those labels.
    pub is_one_to_one: bool,
}

impl Matching {
    /// Each branch of the left with the one of the right that it matches.
    pub fn pairs(&self, left: &[Branch], right: &[Branch]) -> anyhow::Result<Vec<(Branch, Branch)>> {
        let mut pairs = Vec::new();
        for (whole, other) in left.iter().flat_map(|it| right.iter().map(move |other| (it, other))) {
            let [(own, merged), (other, also_merged)] = [whole, other].map(|it| it.narrowed(&self.on));
            ensure!(own.grouping == other.grouping, "its two sides are grouped by different labels");
            ensure!(
                self.is_one_to_one || merged.or(also_merged).is_none(),
                "it joins series by only some of their labels"
            );
            if own.constants == other.constants {
                pairs.push((if self.is_one_to_one { own } else { whole.clone() }, other));
            }
        }
        ensure!(!pairs.is_empty(), "its two sides never have the same labels, so it never fires");
        Ok(pairs)
    }

    pub fn and(&self, left: &[Branch], right: &[Branch]) -> anyhow::Result<Vec<Branch>> {
        let join = |(own, other): (Branch, Branch)| {
            anyhow::Ok(Branch { filter: both(own.filter.clone(), Some(other.condition()?.0)), ..own })
        };
        merge(self.pairs(left, right)?.into_iter().map(join).collect::<Result<_, _>>()?, any_of)
    }

    pub fn or(&self, left: Vec<Branch>, right: Vec<Branch>) -> anyhow::Result<Vec<Branch>> {
        for (own, other) in left.iter().flat_map(|it| right.iter().map(move |other| (it, other))) {
            let [(a, merged), (b, also_merged)] = [own, other].map(|it| it.narrowed(&self.on));
            ensure!(
                !a.has_labels_of(&b) || own.has_labels_of(other) && merged.or(also_merged).is_none(),
                "it joins series by only some of their labels"
            );
        }
        merge([left, right].concat(), |alike| match &alike[..] {
            [own, other] if own.needs_no_filling_by(other) => Ok(own.clone()),
            _ => any_of(alike),
        })
    }
}

/// `sum`, `max` and the like, which keep some labels.
pub fn aggregate(name: &str, kept: &Grouping, mut branches: Vec<Branch>) -> anyhow::Result<Vec<Branch>> {
    let keeps_value = ["sum", "min", "max", "avg"].contains(&name);
    for branch in &mut branches {
        ensure!(keeps_value || ["count", "group"].contains(&name), "`{name}` has no counterpart");
        ensure!(branch.role != Role::Buckets || kept.has("le"), BUCKETS);
        if let Some(over) = branch.narrow(kept) {
            ensure!(name == "sum", "`{name}` over {over} has no counterpart; only `sum` has");
            let value = branch.value.as_ref().filter(|_| branch.filter.is_none());
            ensure!(
                value.is_some_and(|it| it.present.as_linear().is_some()),
                "it adds up values over {over} that are not plain sums"
            );
        }
        if !keeps_value {
            branch.condition().with_context(|| format!("`{name}` of series has no counterpart"))?;
            (branch.value, branch.role) = (None, Role::Hidden);
        }
    }
    merge(branches, |alike| match alike.iter().all(|it| it.role == Role::Free) {
        true if name == "sum" => sum_of(&alike),
        true => bail!("`{name}` over several recording rules has no counterpart; only `sum` has"),
        false => any_of(alike),
    })
}

/// Makes one branch of each several that have the same labels.
fn merge(
    mut branches: Vec<Branch>,
    join: impl Fn(Vec<Branch>) -> anyhow::Result<Branch>,
) -> anyhow::Result<Vec<Branch>> {
    let mut merged = Vec::new();
    while let Some(first) = branches.first().cloned() {
        let alike = Vec::from_iter(branches.extract_if(.., |it| it.has_labels_of(&first)));
        merged.push(if alike.len() == 1 { first } else { join(alike)? });
    }
    Ok(merged)
}

fn any_of(alike: Vec<Branch>) -> anyhow::Result<Branch> {
    alike[1..].iter().try_fold(alike[0].clone(), Branch::either)
}

/// The sum of those that have a value. In PromQL one that is `0 / 0` would hide the failures of the others.
fn sum_of(alike: &[Branch]) -> anyhow::Result<Branch> {
    let term = |branch: &Branch| {
        let Value { mut present, absent } = branch.value()?;
        let is_plain = branch.filter.is_none() && present == absent;
        // The others count although this one has no series.
        present.replace_if_absent(IfAbsent::Outage, IfAbsent::Zero);
        let term = term_of_sum(&present).filter(|_| is_plain);
        term.context("it adds up recording rules that are neither sums nor their quotients")
    };
    let terms = alike.iter().map(term).collect::<Result<Vec<_>, _>>()?;
    let add = |all: Vec<Formula>| all.into_iter().reduce(|a, b| Formula::binary(a, '+', b));
    let presence = terms.iter().map(|it| it.presence.clone()).collect::<Option<_>>().and_then(add);
    let value = add(terms.into_iter().map(|it| it.value).collect()).map(Value::of);
    Ok(Branch { value, filter: presence.map(|it| Condition::above(it, 0.0)), ..alike[0].clone() })
}

//! From a rule's `value` and `where` to a statistic and the sums that it reads.

mod builtin;
mod filter;
mod formula;
mod function;
mod leaves;
mod needs;
mod period;
mod term;

use std::collections::{BTreeMap, BTreeSet};

use safezone_zones::Statistic;

pub(crate) use self::needs::Dialect;
use self::needs::{Need, Needs};
use self::term::Scaled;
use crate::distinct::{COUNT_SUM, Counted, Secret};
use crate::error::{Mistake, Span};
use crate::sums::{Graph, Headroom, Recipe, Requirement, Tally, Term, Test};
use crate::syntax::Ast;
use crate::{Field, FieldKind, Window};

/// A statistic, and what to add up for it.
pub(crate) struct Compiled {
    pub statistic: Statistic,
    pub recipe: Recipe,
    pub sum_names: Vec<String>,
    pub windows: Vec<Window>,
    /// The fields that it reads, each with the largest magnitude that it can add up exactly.
    pub max_magnitudes: BTreeMap<usize, i64>,
    /// The fields that every record must have to count.
    pub needed_fields: Vec<usize>,
    /// The fields whose lack keeps it from being SAFE.
    pub required_fields: Vec<usize>,
    pub weighs_lines: bool,
}

/// What a statistic reads, before it is known which records count.
enum Reading {
    /// These sums. The first is a number of records.
    Sums(Vec<Sum>),
    /// One count for each name: of the records whose term is that name's index.
    Counts(Term, Vec<String>),
}

/// The total of a moment over a window, or with `None` the number of records there.
struct Sum {
    of: Option<Moment>,
    window: Window,
}

/// A per-record number whose total is one of the sums.
#[derive(Clone)]
struct Moment {
    value: Scaled,
    name: String,
}

/// Compiles one rule.
pub(crate) struct Compiler<'a> {
    graph: Graph,
    fields: &'a [Field],
    /// The window of a statistic that is not given another.
    window: Window,
    /// The record fields in the rule's `by`.
    by: Vec<usize>,
    /// The fields that the rule has named so far.
    used: BTreeSet<usize>,
    /// What a record must have to count for the part that is being compiled.
    needs: Needs,
    /// The same for each total of a formula, by its term. A count has none.
    totals: BTreeMap<Option<Term>, Needs>,
    /// Whether a statistic other than a total has read [`Field::LINE`].
    weighs_lines: bool,
    /// The field whose values it counts, if the value is `distinct(field)`.
    distinct: Option<usize>,
    dialect: Dialect,
}

impl<'a> Compiler<'a> {
    pub fn new(fields: &'a [Field], by: Vec<usize>, window: Window, dialect: Dialect) -> Self {
        let (used, needs) = by.iter().map(|&index| (index, Need::Field(index))).unzip();
        let (graph, totals) = Default::default();
        Self { graph, fields, window, by, used, needs, totals, weighs_lines: false, distinct: None, dialect }
    }

    /// The field at `index` is required of the records that pass `test`, or with none of all.
    pub fn requirement(
        fields: &'a [Field],
        index: usize,
        test: Option<&Ast>,
    ) -> Result<Requirement, Mistake> {
        let mut compiler = Self::new(fields, Vec::new(), Window::new(1, 0), Dialect::Current);
        let mut applies = compiler.graph.always();
        if let Some(ast) = test {
            let (passes, needs) = compiler.apart(|it| it.test(ast))?;
            if compiler.used.contains(&index) {
                let help = "test another field, as in status >= 500";
                return Err(Mistake::new(
                    &ast.span,
                    "a field cannot decide whether it is required itself",
                    help,
                ));
            }
            let has = compiler.has(&needs);
            applies = compiler.graph.and(has, passes);
        }
        let tested = compiler.used.into_iter().filter(|it| fields[*it].is_required()).collect();
        Ok(Requirement::new(compiler.graph, applies, index, &fields[index], tested))
    }

    /// Compiles `value` over the records that pass `filter` and have the fields that the rule [needs].
    pub fn value(mut self, value: &Ast, filter: Option<Test>, secret: Secret) -> Result<Compiled, Mistake> {
        let own_window = self.window;
        let (span, (value, window)) = (&value.span, period::peel(value, own_window)?);
        self.window = window;
        let (statistic, reading) = match self.builtin(value)? {
            Some(builtin) => builtin,
            None => self.formula(value)?,
        };
        let totals = self.totals.clone();
        self.need_any(&Vec::from_iter(totals.values()));
        let max_magnitudes = self.max_magnitudes(&reading, filter, span)?;
        let counted = self.counted(&max_magnitudes, filter);
        let (tallies, mut sum_names, windows): (_, _, Vec<_>) = match reading {
            Reading::Counts(term, names) => {
                let windows = vec![window; names.len()];
                (vec![Tally::Histogram(counted, term, names.len())], names, windows)
            }
            Reading::Sums(sums) => sums.into_iter().map(|sum| self.tally(sum, counted)).collect(),
        };
        if let Some(field) = self.distinct {
            sum_names[COUNT_SUM] = format!("distinct({})", self.fields[field].name);
        }
        for (name, &window) in sum_names.iter_mut().zip(&windows).filter(|(_, window)| **window != own_window)
        {
            period::check(window, span)?;
            *name += &window.to_string();
        }
        let mut other_fields = max_magnitudes.clone();
        other_fields.retain(|index, _| !self.by.contains(index));
        let counted_if_keyed = self.counted(&other_fields, filter);
        let any_size = max_magnitudes.keys().map(|&index| (index, i64::MAX)).collect();
        let tests = [counted, counted_if_keyed, self.counted(&any_size, filter)];
        let mut recipe = Recipe::new(self.graph, tests, tallies, self.fields, &self.by);
        if let Some(field) = self.distinct {
            recipe.count_distinct(Counted { field, secret }, &self.fields[field]);
        }
        let is_needed = |index: &usize| {
            self.needs.contains(&Need::Field(*index)) && self.fields[*index].default().is_none()
        };
        let is_required = |index: &usize| self.fields[*index].is_required();
        let needed_fields = self.used.iter().copied().filter(is_needed).collect();
        let required_fields = self.used.iter().copied().filter(is_required).collect();
        Ok(Compiled {
            statistic,
            recipe,
            sum_names,
            windows,
            max_magnitudes,
            needed_fields,
            required_fields,
            weighs_lines: self.weighs_lines,
        })
    }

    /// A sum's tally, name and window.
    fn tally(&mut self, sum: Sum, counted: Test) -> (Tally, String, Window) {
        match sum.of {
            None => (Tally::Count(counted), "count".to_owned(), sum.window),
            Some(Moment { value, name }) => {
                let needs = self.totals.get(&Some(value.term)).cloned().unwrap_or_default();
                let has_its_fields = self.has_the_rest(&needs);
                let counted = self.graph.and(counted, has_its_fields);
                let is_line =
                    |need: &Need| matches!(need, Need::Field(it) if self.fields[*it].name == Field::LINE);
                let tally = match needs.iter().any(is_line) {
                    true => Tally::Lines(counted, value.term),
                    false => Tally::total(&mut self.graph, counted, value.term),
                };
                (tally, format!("sum({name})"), sum.window)
            }
        }
    }

    /// A number that is too large for this rule's sums is absent for this rule, and for no other.
    fn counted(&mut self, max_magnitudes: &BTreeMap<usize, i64>, filter: Option<Test>) -> Test {
        let mut counted = self.graph.always();
        for (&index, &max) in max_magnitudes {
            if self.needs.contains(&Need::Field(index)) {
                let present = self.graph.present(index, &self.fields[index]);
                counted = self.graph.and(counted, present);
            }
            if max < i64::MAX {
                let value = self.graph.field(index, &self.fields[index]);
                let fits = self.graph.within(value, -i128::from(max)..=max.into());
                counted = self.graph.and(counted, fits);
            }
        }
        let alternatives = self.needs.iter().filter_map(|need| match need {
            Need::AnyOf(test) => Some(*test),
            Need::Field(_) => None,
        });
        alternatives.chain(filter).fold(counted, |counted, test| self.graph.and(counted, test))
    }

    /// Refuses a rule for which even a field of 1, or its default, would be too large.
    fn max_magnitudes(
        &self,
        reading: &Reading,
        filter: Option<Test>,
        span: &Span,
    ) -> Result<BTreeMap<usize, i64>, Mistake> {
        let (summed, binned) = match reading {
            Reading::Sums(sums) => {
                (sums.iter().flat_map(|sum| &sum.of).map(|of| of.value.term).collect(), None)
            }
            Reading::Counts(term, _) => (Vec::new(), Some(term.id())),
        };
        let headroom = Headroom::new(&self.graph, &summed, binned.into_iter().chain(filter.map(Test::id)));
        let one = |index: usize| match self.fields[index].kind {
            FieldKind::Number { decimals } => {
                let default = self.fields[index].default().and_then(|default| default.cell);
                10u64.pow(decimals.into()).max(default.map_or(0, i64::unsigned_abs))
            }
            FieldKind::Category { .. } | FieldKind::String => 1,
        };
        if !headroom.is_exact(one) {
            return Err(too_large(span));
        }
        Ok(self.used.iter().map(|&index| (index, headroom.max_magnitude(index))).collect())
    }

    /// The index of the field that a rule names.
    fn field(&mut self, name: &str, span: &Span) -> Result<usize, Mistake> {
        let names = || self.fields.iter().map(|field| field.name.as_str());
        let index = names().position(|known| known == name);
        let index = index.ok_or_else(|| Mistake::unknown(span, "field", name, names()))?;
        self.used.insert(index);
        self.needs.insert(Need::Field(index));
        Ok(index)
    }
}

fn too_large(span: &Span) -> Mistake {
    Mistake::new(
        span,
        "this is too large to add up exactly",
        "use a lower power, fewer decimals or smaller constants",
    )
}

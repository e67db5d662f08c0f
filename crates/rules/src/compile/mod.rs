//! From a rule's `value` and `where` to a statistic and the sums that it reads.

mod builtin;
mod filter;
mod formula;
mod function;
mod term;

use std::collections::BTreeSet;

use safezone_zones::Statistic;

use self::term::Scaled;
use crate::error::{Mistake, Span};
use crate::sums::{Graph, Tally, Term, Test};
use crate::syntax::Ast;
use crate::{Field, FieldKind};

/// A statistic, and what to add up for it.
pub(crate) struct Compiled {
    pub statistic: Statistic,
    /// Their sums, end to end, are the statistic's.
    pub tallies: Vec<Tally>,
    pub sum_names: Vec<String>,
    pub fields: Vec<usize>,
}

/// What a statistic reads, before it is known which records count.
enum Reading {
    /// The number of records, and then the total of each of these.
    Moments(Vec<Moment>),
    /// One count for each name: of the records whose term is that name's index.
    Counts(Term, Vec<String>),
}

/// A per-record number whose total is one of the sums.
#[derive(Clone)]
struct Moment {
    value: Scaled,
    name: String,
}

/// Compiles one rule.
pub(crate) struct Compiler<'a> {
    graph: &'a mut Graph,
    fields: &'a [Field],
    /// The fields that the rule has named so far.
    used: BTreeSet<usize>,
}

impl<'a> Compiler<'a> {
    pub fn new(graph: &'a mut Graph, fields: &'a [Field]) -> Self {
        Self { graph, fields, used: BTreeSet::new() }
    }

    /// Compiles `value` over the records that pass `filter` and have every field that either names.
    pub fn value(mut self, value: &Ast, filter: Option<Test>) -> Result<Compiled, Mistake> {
        let (statistic, reading) = match self.builtin(value)? {
            Some(builtin) => builtin,
            None => self.formula(value)?,
        };
        let counted = self.counted(filter);
        let (tallies, sum_names) = match reading {
            Reading::Counts(term, names) => (vec![Tally::Histogram(counted, term, names.len())], names),
            Reading::Moments(moments) => {
                let total = |moment: Moment| {
                    (Tally::total(self.graph, counted, moment.value.term), format!("sum({})", moment.name))
                };
                [(Tally::Count(counted), "count".to_owned())]
                    .into_iter()
                    .chain(moments.into_iter().map(total))
                    .unzip()
            }
        };
        self.check_headroom(&tallies, &value.span)?;
        Ok(Compiled { statistic, tallies, sum_names, fields: self.used.into_iter().collect() })
    }

    fn counted(&mut self, filter: Option<Test>) -> Test {
        let mut counted = self.graph.always();
        for &index in &self.used {
            let present = self.graph.present(index, &self.fields[index]);
            counted = self.graph.and(counted, present);
        }
        filter.map_or(counted, |filter| self.graph.and(counted, filter))
    }

    /// Refuses a rule that would have the sites turn away even a field of 1.
    fn check_headroom(&self, tallies: &[Tally], span: &Span) -> Result<(), Mistake> {
        let one = |index: usize| match self.fields[index].kind {
            FieldKind::Number { decimals } => 10u64.pow(decimals.into()),
            FieldKind::Category { .. } => 1,
        };
        if self.graph.is_exact(tallies, one) { Ok(()) } else { Err(too_large(span)) }
    }

    /// The index of the field that a rule names.
    fn field(&mut self, name: &str, span: &Span) -> Result<usize, Mistake> {
        let names = || self.fields.iter().map(|field| field.name.as_str());
        let index = names().position(|known| known == name);
        let index = index.ok_or_else(|| Mistake::unknown(span, "field", name, names()))?;
        self.used.insert(index);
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

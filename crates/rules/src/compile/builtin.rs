//! The statistics that have a zone of their own, when one is a rule's whole `value`.

use safezone_zones::Statistic;

use super::filter::Category;
use super::function::Function;
use super::{Compiler, Moment, Reading, Sum};
use crate::Field;
use crate::error::{Mistake, Span};
use crate::sums::Node;
use crate::syntax::{Ast, Call, Form};

/// The per-record numbers that a statistic of one or two arguments draws on.
pub(super) struct Moments {
    pub x: Moment,
    pub y: Moment,
    span: Span,
}

impl Compiler<'_> {
    /// The built-in statistic that `value` is, if it is one.
    pub(super) fn builtin(&mut self, value: &Ast) -> Result<Option<(Statistic, Reading)>, Mistake> {
        let Form::Call(call) = &value.form else { return Ok(None) };
        match Function::of(call)? {
            Function::Count
            | Function::Sum
            | Function::Rate
            | Function::Sqrt
            | Function::Log
            | Function::Exp
            | Function::Abs
            | Function::Min
            | Function::Max => Ok(None),
            Function::Distinct => self.distinct(&call.arguments[0]).map(Some),
            Function::Quantile => self.quantile(&call.arguments).map(Some),
            function @ (Function::Entropy | Function::Herfindahl | Function::Divergence) => {
                self.mix_statistic(function, call).map(Some)
            }
            function => self.moment_statistic(function, call),
        }
    }

    /// The arguments of a statistic over numbers. With one argument, `y` is `x`.
    pub(super) fn moments(&mut self, function: Function, call: &Call) -> Result<Moments, Mistake> {
        let mut moment = |ast: &Ast| Ok(Moment { value: self.term(ast)?, name: ast.text.to_owned() });
        let (first, last) = (moment(&call.arguments[0])?, moment(&call.arguments[call.arguments.len() - 1])?);
        let (x, y) = if function == Function::Slope { (last, first) } else { (first, last) };
        if !matches!(function, Function::Count | Function::Sum | Function::Rate) {
            let is_line = |id: &usize| matches!(self.graph.nodes[*id], Node::Field(it) if self.fields[it].name == Field::LINE);
            let terms = [&x, &y].map(|it| it.value.term.id());
            self.weighs_lines |= self.graph.needed_by(terms.into_iter()).iter().any(is_line);
        }
        Ok(Moments { x, y, span: call.name_span.clone() })
    }

    /// `x^i × y^j`, for `[i, j]` of degree 1 or 2.
    pub(super) fn monomial(&mut self, of: &Moments, powers: [u8; 2]) -> Result<Moment, Mistake> {
        let (a, b) = match powers {
            [1, 0] => return Ok(of.x.clone()),
            [0, 1] => return Ok(of.y.clone()),
            [2, 0] => (&of.x, &of.x),
            [0, 2] => (&of.y, &of.y),
            _ => (&of.x, &of.y),
        };
        let [a_name, b_name] = [a, b].map(|factor| match factor.name.contains([' ', '+', '-']) {
            true => format!("({})", factor.name),
            false => factor.name.clone(),
        });
        Ok(Moment { value: self.product(a.value, b.value, &of.span)?, name: format!("{a_name} * {b_name}") })
    }

    fn moment_statistic(
        &mut self,
        function: Function,
        call: &Call,
    ) -> Result<Option<(Statistic, Reading)>, Mistake> {
        let moments = self.moments(function, call)?;
        // A built-in knows only of decimal units. After a division by 3, say, it takes a formula.
        let ((x, 1), (y, 1)) = (moments.x.value.decimals(), moments.y.value.decimals()) else {
            return Ok(None);
        };
        let (statistic, powers): (_, &[[u8; 2]]) = match function {
            Function::Mean => (Statistic::Mean { decimals: x }, &[X]),
            Function::Ratio => (Statistic::Ratio { decimals: [x, y] }, &[X, Y]),
            Function::Variance => (Statistic::Variance { decimals: x }, &[X, XX]),
            Function::StdDev => (Statistic::StdDev { decimals: x }, &[X, XX]),
            Function::Covariance => (Statistic::Covariance { decimals: [x, y] }, &[X, Y, XY]),
            Function::Correlation => (Statistic::Correlation, &[X, Y, XX, YY, XY]),
            Function::Slope => (Statistic::Slope { decimals: [x, y] }, &[X, Y, XX, XY]),
            Function::Cosine => (Statistic::Cosine, &[XX, YY, XY]),
            _ => return Ok(None),
        };
        let mut sums = vec![Sum { of: None, window: self.window }];
        for &powers in powers {
            sums.push(Sum { of: Some(self.monomial(&moments, powers)?), window: self.window });
        }
        Ok(Some((statistic, Reading::Sums(sums))))
    }

    fn distinct(&mut self, field: &Ast) -> Result<(Statistic, Reading), Mistake> {
        let mistake = |message, help| Err(Mistake::new(&field.span, message, help));
        let Form::Name(name) = field.form else {
            return mistake("`distinct` counts the values of one field", "write it like `distinct(client)`");
        };
        let index = self.field(name, &field.span)?;
        if self.by.contains(&index) {
            return mistake("each group has just one value of a field in `by`", "count another field");
        }
        if self.window.offset_ticks > 0 {
            return mistake("a distinct count is of a window that ends now", "remove the `offset`");
        }
        self.distinct = Some(index);
        let records = || Sum { of: None, window: self.window };
        Ok((Statistic::Distinct, Reading::Sums(vec![records(), records()])))
    }

    fn mix_statistic(&mut self, function: Function, call: &Call) -> Result<(Statistic, Reading), Mistake> {
        let field = &call.arguments[0];
        let category = self.category(field)?.ok_or_else(|| {
            let help = r#"name a field that is declared with type = "category""#;
            Mistake::new(&field.span, format!("`{}` needs a category field", call.name), help)
        })?;
        let categories = category.values.len();
        let statistic = match function {
            Function::Entropy => Statistic::Entropy { categories },
            Function::Herfindahl => Statistic::Herfindahl { categories },
            _ => Statistic::Divergence { mix: self.mix(&category, &call.arguments[1])? },
        };
        let names = category.values.iter().map(|value| format!("count({} == '{value}')", field.text));
        Ok((statistic, Reading::Counts(category.term, names.collect())))
    }

    /// A weight for each of a category's values, from a table such as `{east: 3, other: 1}`.
    fn mix(&mut self, category: &Category, table: &Ast) -> Result<Vec<f64>, Mistake> {
        const WHY: &str = "one record of a value with no weight would make the divergence infinite";
        let Form::Table(entries) = &table.form else {
            let help = format!("write a table such as {{'{}': 99, other: 1}}", category.values[0]);
            return Err(Mistake::new(&table.span, "expected a weight for each value", help));
        };
        let mut weights = vec![None; category.values.len()];
        for (key, weight) in entries {
            let value = if let Form::Text(text) = key.form { text } else { key.text };
            let (numerator, denominator) = self.constant(weight)?;
            if numerator <= 0 {
                return Err(Mistake::new(
                    &weight.span,
                    "a weight must be above 0",
                    format!("use a small one: {WHY}"),
                ));
            }
            if weights[category.index_of(value, &key.span)?]
                .replace(numerator as f64 / denominator as f64)
                .is_some()
            {
                return Err(Mistake::new(&key.span, format!("`{value}` has two weights"), "remove one"));
            }
        }
        let missing =
            |value| Mistake::new(&table.span, format!("`{value}` has no weight"), format!("add one: {WHY}"));
        weights
            .into_iter()
            .zip(&category.values)
            .map(|(weight, value)| weight.ok_or_else(|| missing(value)))
            .collect()
    }

    fn quantile(&mut self, arguments: &[Ast]) -> Result<(Statistic, Reading), Mistake> {
        let (subject, items) = (&arguments[0], arguments[2].list()?);
        let value = self.term(subject)?;
        let fraction = self
            .constant(&arguments[1])
            .map(|(numerator, denominator)| numerator as f64 / denominator as f64)?;
        if fraction <= 0.0 || fraction >= 1.0 {
            let help = "write 0.99 for the 99th percentile";
            return Err(Mistake::new(&arguments[1].span, "a quantile lies strictly between 0 and 1", help));
        }
        let (mut bounds, mut edges) = (Vec::new(), Vec::new());
        for item in items {
            let (numerator, denominator) = self.constant(item)?;
            let bound = numerator as f64 / denominator as f64;
            if bounds.last().is_some_and(|&last| last >= bound) {
                return Err(Mistake::new(
                    &item.span,
                    "the buckets' bounds must rise",
                    "sort them, with no repeats",
                ));
            }
            bounds.push(bound);
            edges.push(Self::floor_in_units_of(value, (numerator, denominator), &item.span)?);
        }
        let names = bucket_names(subject.text, &bounds);
        Ok((
            Statistic::Quantile { fraction, bounds },
            Reading::Counts(self.graph.bucket(value.term, edges), names),
        ))
    }
}

pub(super) const X: [u8; 2] = [1, 0];
pub(super) const Y: [u8; 2] = [0, 1];
pub(super) const XX: [u8; 2] = [2, 0];
pub(super) const YY: [u8; 2] = [0, 2];
pub(super) const XY: [u8; 2] = [1, 1];

fn bucket_names(subject: &str, bounds: &[f64]) -> Vec<String> {
    let name = |bucket: usize| {
        let low = bucket.checked_sub(1).map(|below| format!("{} < ", bounds[below]));
        let high = bounds.get(bucket).map(|bound| format!(" <= {bound}"));
        format!("count({}{subject}{})", low.unwrap_or_default(), high.unwrap_or_default())
    };
    (0..=bounds.len()).map(name).collect()
}

//! Per-record tests: a rule's `where`, and comparisons inside a statistic.

use super::term::Scaled;
use super::{Compiler, Dialect, too_large};
use crate::FieldKind;
use crate::error::{Mistake, Span};
use crate::pattern::TextTest;
use crate::sums::{Arithmetic, Term, Test};
use crate::syntax::{Ast, Comparison, Form, Operator};

/// A category field, as a rule sees it.
pub(super) struct Category<'a> {
    pub term: Term,
    /// The declared values, and then "other".
    pub values: Vec<&'a str>,
}

impl Category<'_> {
    pub fn index_of(&self, value: &str, span: &Span) -> Result<usize, Mistake> {
        let index = self.values.iter().position(|known| *known == value);
        index.ok_or_else(|| Mistake::unknown(span, "value", value, self.values.iter().copied()))
    }
}

impl<'a> Compiler<'a> {
    /// Something that is true or false of each record.
    pub fn test(&mut self, ast: &Ast) -> Result<Test, Mistake> {
        match &ast.form {
            Form::Not(operand) => self.test(operand).map(|test| self.graph.not(test)),
            Form::Binary(Operator::And, left, right) => {
                let (a, b) = (self.test(left)?, self.test(right)?);
                Ok(self.graph.and(a, b))
            }
            Form::Binary(Operator::Or, left, right) => {
                // What the rule needs so far must not shape the test, or the same words would give two terms.
                let (test, needs) = self.apart(|it| it.either(left, right))?;
                self.needs.extend(needs);
                Ok(test)
            }
            Form::Binary(Operator::Matches | Operator::NotMatches, ..) => self.text_test(ast),
            Form::Call(_) if ast.is_test() => self.text_test(ast),
            Form::Binary(_, left, _) if self.is_string(left) => self.text_test(ast),
            Form::Binary(Operator::In, left, right) => self.membership(left, right),
            Form::Binary(Operator::NotIn, left, right) => {
                self.membership(left, right).map(|test| self.graph.not(test))
            }
            Form::Binary(Operator::Compare(comparison), left, right) => {
                self.comparison(*comparison, left, right)
            }
            _ => Err(Mistake::new(&ast.span, "expected a comparison", "write one such as status >= 500")),
        }
    }

    fn is_string(&self, ast: &Ast) -> bool {
        let Form::Name(name) = ast.form else { return false };
        self.fields.iter().any(|field| field.name == name && field.kind == FieldKind::String)
    }

    /// A side whose fields a record lacks does not hold.
    fn either(&mut self, left: &Ast, right: &Ast) -> Result<Test, Mistake> {
        let sides = [self.apart(|it| it.test(left))?, self.apart(|it| it.test(right))?];
        self.need_any(&[&sides[0].1, &sides[1].1]);
        let [a, b] = sides.map(|(test, needs)| {
            let has_its_fields = self.has_the_rest(&needs);
            self.graph.and(test, has_its_fields)
        });
        Ok(self.graph.or(a, b))
    }

    /// An empty text is absent. So to a test that is about the empty text, an absent field is empty.
    fn text_test(&mut self, ast: &Ast) -> Result<Test, Mistake> {
        let TextTest { subject, pattern, negated } = TextTest::of(ast)?;
        let (index, needs) = self.apart(|it| it.string_field(subject))?;
        if !pattern.is_about_emptiness() {
            self.needs.extend(needs);
        }
        let passes_if_absent = pattern.matches("") && self.dialect == Dialect::Current;
        let mut test = self.graph.matches(index, &self.fields[index], pattern);
        if passes_if_absent {
            let present = self.graph.present(index, &self.fields[index]);
            let absent = self.graph.not(present);
            test = self.graph.or(test, absent);
        }
        Ok(if negated { self.graph.not(test) } else { test })
    }

    fn string_field(&mut self, ast: &Ast) -> Result<usize, Mistake> {
        match ast.form {
            Form::Name(name) if self.is_string(ast) => self.field(name, &ast.span),
            _ => {
                self.category(ast)?;
                let help = r#"name a field that is declared with type = "string""#;
                Err(Mistake::new(&ast.span, "this test needs a string field", help))
            }
        }
    }

    /// The category field that `ast` names, if it names one.
    pub(super) fn category(&mut self, ast: &Ast) -> Result<Option<Category<'a>>, Mistake> {
        let Form::Name(name) = ast.form else { return Ok(None) };
        let index = self.field(name, &ast.span)?;
        let field = &self.fields[index];
        let FieldKind::Category { values } = &field.kind else { return Ok(None) };
        let values = values.iter().map(String::as_str).chain([FieldKind::OTHER]).collect();
        Ok(Some(Category { term: self.graph.field(index, field), values }))
    }

    /// The greatest integer that `value`'s term can be without `value` passing a constant.
    pub(super) fn floor_in_units_of(
        value: Scaled,
        constant: (i128, i128),
        span: &Span,
    ) -> Result<i128, Mistake> {
        let scaled = constant.0.checked_mul(value.denominator).ok_or_else(|| too_large(span))?;
        Ok(scaled.div_euclid(constant.1))
    }

    fn membership(&mut self, left: &Ast, right: &Ast) -> Result<Test, Mistake> {
        let items = right.list()?;
        let first = self.comparison(Comparison::Equal, left, &items[0])?;
        items[1..].iter().try_fold(first, |any, item| {
            let equal = self.comparison(Comparison::Equal, left, item)?;
            Ok(self.graph.or(any, equal))
        })
    }

    fn comparison(&mut self, comparison: Comparison, left: &Ast, right: &Ast) -> Result<Test, Mistake> {
        let (term, pivot) = match self.category(left)? {
            Some(category) => (category.term, category_pivot(&category, comparison, right)?),
            None => self.number_pivot(left, right)?,
        };
        let range = match comparison {
            Comparison::Equal | Comparison::NotEqual => pivot..=pivot,
            Comparison::Less => i128::MIN..=pivot.saturating_sub(1),
            Comparison::LessOrEqual => i128::MIN..=pivot,
            Comparison::Greater => pivot.saturating_add(1)..=i128::MAX,
            Comparison::GreaterOrEqual => pivot..=i128::MAX,
        };
        let within = self.graph.within(term, range);
        Ok(if comparison == Comparison::NotEqual { self.graph.not(within) } else { within })
    }

    /// A term and a constant that compare as `left` and `right` do.
    fn number_pivot(&mut self, left: &Ast, right: &Ast) -> Result<(Term, i128), Mistake> {
        let (a, b) = (self.term(left)?, self.term(right)?);
        // Against a constant in the left side's own units, the records need no arithmetic.
        if let Some(numerator) = self.graph.as_constant(b.term).filter(|_| a.denominator % b.denominator == 0)
        {
            return Ok((a.term, Self::floor_in_units_of(a, (numerator, b.denominator), &right.span)?));
        }
        Ok((self.combine(Arithmetic::Subtract, a, b, &right.span)?.term, 0))
    }
}

fn category_pivot(category: &Category, comparison: Comparison, value: &Ast) -> Result<i128, Mistake> {
    if !matches!(comparison, Comparison::Equal | Comparison::NotEqual) {
        return Err(Mistake::new(&value.span, "categories have no order", "compare with ==, != or in [...]"));
    }
    match value.form {
        Form::Text(text) => Ok(category.index_of(text, &value.span)? as i128),
        _ => Err(Mistake::new(
            &value.span,
            "a category's value goes in quotes",
            format!("write '{}'", value.text),
        )),
    }
}

//! Per-record arithmetic, which stays in exact integers.

use super::function::Function;
use super::{Compiler, too_large};
use crate::error::{Mistake, Span};
use crate::sums::{Arithmetic, Term};
use crate::syntax::{Ast, Call, Form, Operator};
use crate::{Decimal, FieldKind};

const MAX_POWER: i128 = 16;

/// The number `term / denominator`. Only the term is computed for each record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Scaled {
    pub term: Term,
    /// Positive.
    pub denominator: i128,
}

impl Scaled {
    /// The denominator as `10^decimals × rest`.
    pub fn decimals(self) -> (u32, i128) {
        let (mut decimals, mut rest) = (0, self.denominator);
        while rest % 10 == 0 {
            (decimals, rest) = (decimals + 1, rest / 10);
        }
        (decimals, rest)
    }
}

impl Compiler<'_> {
    /// A number that each record has. A test counts as 1 or 0.
    pub(super) fn term(&mut self, ast: &Ast) -> Result<Scaled, Mistake> {
        if ast.is_test() {
            let test = self.test(ast)?;
            return Ok(Scaled { term: self.graph.indicator(test), denominator: 1 });
        }
        match &ast.form {
            Form::Number(text) => self.literal(text, &ast.span),
            Form::Name(name) => self.number_field(name, &ast.span),
            Form::Negate(operand) => self.term(operand).map(|value| self.negate(value)),
            Form::Call(call) => self.term_call(call),
            Form::Over { duration, .. } => {
                let help = "put it after the statistic, as in rate(x)[5m]";
                Err(Mistake::new(&duration.span, "a single record has no window", help))
            }
            Form::Binary(operator, left, right) => {
                let (a, b) = (self.term(left)?, self.term(right)?);
                match operator {
                    Operator::Add => self.combine(Arithmetic::Add, a, b, &ast.span),
                    Operator::Subtract => self.combine(Arithmetic::Subtract, a, b, &ast.span),
                    Operator::Divide => self.quotient(a, b, &right.span),
                    Operator::Power => self.power(a, b, &right.span),
                    _ => self.product(a, b, &ast.span),
                }
            }
            _ => Err(Mistake::new(
                &ast.span,
                "expected a number",
                "use a number field, a constant or a comparison",
            )),
        }
    }

    /// A constant, as an exact numerator and a positive denominator.
    pub(super) fn constant(&mut self, ast: &Ast) -> Result<(i128, i128), Mistake> {
        let value = self.term(ast)?;
        let numerator = self.graph.as_constant(value.term);
        numerator.map(|numerator| (numerator, value.denominator)).ok_or_else(|| {
            Mistake::new(&ast.span, "expected a constant", "write a number here, rather than a field")
        })
    }

    pub(super) fn product(&mut self, a: Scaled, b: Scaled, span: &Span) -> Result<Scaled, Mistake> {
        let denominator = a.denominator.checked_mul(b.denominator).ok_or_else(|| too_large(span))?;
        Ok(Scaled { term: self.graph.arithmetic(Arithmetic::Multiply, a.term, b.term), denominator })
    }

    /// An operation that needs both operands over one denominator.
    pub(super) fn combine(
        &mut self,
        operation: Arithmetic,
        a: Scaled,
        b: Scaled,
        span: &Span,
    ) -> Result<Scaled, Mistake> {
        let denominator =
            least_common_multiple(a.denominator, b.denominator).ok_or_else(|| too_large(span))?;
        let [a, b] = [a, b].map(|value| self.times(value.term, denominator / value.denominator));
        Ok(Scaled { term: self.graph.arithmetic(operation, a, b), denominator })
    }

    fn literal(&mut self, text: &str, span: &Span) -> Result<Scaled, Mistake> {
        let number = Decimal::exact(text).ok_or_else(|| {
            let help = "write at most 18 digits and no unit, such as 250, 0.25 or 1e6";
            Mistake::new(span, format!("`{text}` is not a number that can be kept exactly"), help)
        })?;
        Ok(Scaled {
            term: self.graph.constant(number.units.into()),
            denominator: 10i128.pow(number.decimals.into()),
        })
    }

    fn number_field(&mut self, name: &str, span: &Span) -> Result<Scaled, Mistake> {
        let index = self.field(name, span)?;
        let field = &self.fields[index];
        match &field.kind {
            FieldKind::Number { decimals } => Ok(Scaled {
                term: self.graph.field(index, field),
                denominator: 10i128.pow((*decimals).into()),
            }),
            FieldKind::Category { values } => {
                let help = format!("compare it with a value, as in {name} == '{}'", values[0]);
                Err(Mistake::new(span, format!("`{name}` is a category, not a number"), help))
            }
            FieldKind::String => {
                let help = format!("test it, as in starts_with({name}, 'a'), or put it in `by`");
                Err(Mistake::new(span, format!("`{name}` is a string, not a number"), help))
            }
        }
    }

    fn term_call(&mut self, call: &Call) -> Result<Scaled, Mistake> {
        let (function, span) = (Function::of(call)?, &call.name_span);
        let help = match function {
            Function::Abs => {
                let value = self.term(&call.arguments[0])?;
                let negated = self.negate(value);
                return self.combine(Arithmetic::Max, value, negated, span);
            }
            Function::Min | Function::Max => {
                let (a, b) = (self.term(&call.arguments[0])?, self.term(&call.arguments[1])?);
                let operation = if function == Function::Min { Arithmetic::Min } else { Arithmetic::Max };
                return self.combine(operation, a, b, span);
            }
            Function::Sqrt | Function::Log | Function::Exp => {
                format!("sums must stay exact: use {}(mean(x)), or log the result as a field", call.name)
            }
            _ => "a statistic describes a whole window, so it cannot be used inside another or in `where`"
                .to_owned(),
        };
        Err(Mistake::new(span, format!("`{}` cannot be computed for each record", call.name), help))
    }

    fn quotient(&mut self, a: Scaled, b: Scaled, span: &Span) -> Result<Scaled, Mistake> {
        let divisor = match self.graph.as_constant(b.term) {
            Some(0) => return Err(Mistake::new(span, "this divides by zero", "use another divisor")),
            Some(divisor) => divisor,
            None => {
                let help =
                    "sums must stay exact: use ratio(x, y), or multiply a comparison out, as in x > 2 * y";
                return Err(Mistake::new(span, "a record's term can only be divided by a constant", help));
            }
        };
        let denominator = divisor.checked_abs().ok_or_else(|| too_large(span))?;
        let inverse = Scaled { term: self.graph.constant(b.denominator * divisor.signum()), denominator };
        self.product(a, inverse, span)
    }

    fn power(&mut self, base: Scaled, exponent: Scaled, span: &Span) -> Result<Scaled, Mistake> {
        let whole = self.graph.as_constant(exponent.term).filter(|power| power % exponent.denominator == 0);
        let power =
            whole.map(|power| power / exponent.denominator).filter(|power| (0..=MAX_POWER).contains(power));
        let power = power.ok_or_else(|| {
            let message = format!("a record's term needs a whole power from 0 to {MAX_POWER}");
            Mistake::new(
                span,
                message,
                "sums must stay exact: take other powers of a mean, as in mean(x)^0.5",
            )
        })?;
        let one = Scaled { term: self.graph.constant(1), denominator: 1 };
        (0..power).try_fold(one, |result, _| self.product(result, base, span))
    }

    fn negate(&mut self, value: Scaled) -> Scaled {
        Scaled { term: self.times(value.term, -1), ..value }
    }

    fn times(&mut self, term: Term, factor: i128) -> Term {
        let factor = self.graph.constant(factor);
        self.graph.arithmetic(Arithmetic::Multiply, term, factor)
    }
}

fn least_common_multiple(a: i128, b: i128) -> Option<i128> {
    let (mut divisor, mut rest) = (a, b);
    while rest != 0 {
        (divisor, rest) = (rest, divisor % rest);
    }
    (a / divisor).checked_mul(b)
}

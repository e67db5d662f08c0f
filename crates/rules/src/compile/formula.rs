//! Arithmetic over means and totals: every `value` that is not one built-in statistic.

use safezone_zones::{Binary, Expr, Statistic, Unary};

use super::builtin::{X, XX, XY, Y, YY};
use super::function::Function;
use super::leaves::Leaves;
use super::{Compiler, Reading, period};
use crate::Window;
use crate::duration::TICK_MS;
use crate::error::Mistake;
use crate::syntax::{Ast, Call, Form, Operator};

impl Compiler<'_> {
    pub(super) fn formula(&mut self, value: &Ast) -> Result<(Statistic, Reading), Mistake> {
        // Which windows it reads decides the kind of statistic and its first sum, so a first pass finds them.
        let window = self.window;
        let mut survey = Formula { compiler: self, leaves: Leaves::default(), window };
        survey.expression(value)?;
        let Leaves { sums, has_totals, .. } = survey.leaves;
        let Some(farthest) = sums.iter().map(|sum| sum.window).max_by_key(|window| window.span_ticks())
        else {
            let help = "use a statistic, such as mean(x) or entropy(category)";
            return Err(Mistake::new(&value.span, "this value does not depend on the records", help));
        };
        let over_one_count = !has_totals && sums.iter().all(|sum| sum.window == farthest);
        let leaves = Leaves::starting_with(farthest, over_one_count);
        let mut builder = Formula { compiler: self, leaves, window };
        let formula = builder.expression(value)?;
        let (statistic, sums) = builder.leaves.into_statistic(formula);
        Ok((statistic, Reading::Sums(sums)))
    }
}

struct Formula<'a, 'b> {
    compiler: &'a mut Compiler<'b>,
    leaves: Leaves,
    /// The window of the part that is being compiled.
    window: Window,
}

impl Formula<'_, '_> {
    fn expression(&mut self, ast: &Ast) -> Result<Expr, Mistake> {
        let mistake = |message: &str, help: &str| Err(Mistake::new(&ast.span, message, help));
        match &ast.form {
            _ if ast.is_test() => mistake(
                "a value is a number, not a comparison",
                "put the limit in `above` or `below`; for a share of the records, write mean(x > 5)",
            ),
            Form::Number(text) => match text.parse::<f64>() {
                Ok(number) if number.is_finite() => Ok(Expr::Constant(number)),
                _ => mistake(
                    &format!("`{text}` is not a number"),
                    "write one with no unit, such as 0.25 or 1e6",
                ),
            },
            Form::Name(name) => {
                let statistic = if self.compiler.category(ast)?.is_some() { "entropy" } else { "mean" };
                let message = format!("`{name}` differs from record to record");
                mistake(&message, &format!("use a statistic of it, such as {statistic}({name})"))
            }
            Form::Negate(operand) => Ok(self.expression(operand)?.unary(Unary::Neg)),
            Form::Binary(Operator::Power, base, exponent) => self.power(base, exponent),
            Form::Binary(Operator::Divide, left, right) => {
                let (a, b) = (self.expression(left)?, self.expression(right)?);
                Ok(self.leaves.quotient(a, b))
            }
            Form::Binary(operator, left, right) => {
                let function = match operator {
                    Operator::Add => Binary::Add,
                    Operator::Subtract => Binary::Sub,
                    _ => Binary::Mul,
                };
                Ok(self.expression(left)?.binary(function, self.expression(right)?))
            }
            Form::Call(call) => self.call(call),
            Form::Over { .. } => {
                let (operand, inner) = period::peel(ast, self.window)?;
                let outer = std::mem::replace(&mut self.window, inner);
                let part = self.expression(operand);
                self.window = outer;
                part
            }
            _ => mistake("expected a number", "use a statistic, such as mean(x), or a constant"),
        }
    }

    fn power(&mut self, base: &Ast, exponent: &Ast) -> Result<Expr, Mistake> {
        let base = self.expression(base)?;
        let (numerator, denominator) = self.compiler.constant(exponent).map_err(|_| {
            Mistake::new(&exponent.span, "an exponent must be a constant", "write a^b as exp(b * log(a))")
        })?;
        Ok(base.unary(Unary::Pow(numerator as f64 / denominator as f64)))
    }

    fn call(&mut self, call: &Call) -> Result<Expr, Mistake> {
        let function = Function::of(call)?;
        let mut argument = |index: usize| self.expression(&call.arguments[index]);
        match function {
            Function::Sqrt => Ok(argument(0)?.unary(Unary::Sqrt)),
            Function::Log => Ok(argument(0)?.unary(Unary::Log)),
            Function::Exp => Ok(argument(0)?.unary(Unary::Exp)),
            Function::Abs => Ok(argument(0)?.unary(Unary::Abs)),
            Function::Min => Ok(argument(0)?.binary(Binary::Min, argument(1)?)),
            Function::Max => Ok(argument(0)?.binary(Binary::Max, argument(1)?)),
            Function::Entropy | Function::Herfindahl | Function::Divergence | Function::Quantile => {
                let message = format!("`{}` must be a rule's whole value", call.name);
                Err(Mistake::new(&call.name_span, message, "move the arithmetic to the limit"))
            }
            Function::Distinct => Err(Mistake::new(
                &call.name_span,
                "`distinct` must be a rule's whole value, since sites can only bound it from above",
                "move the arithmetic to the limit",
            )),
            Function::Count | Function::Sum => self.total(function, call),
            Function::Rate => {
                let seconds = (self.window.ticks * TICK_MS) as f64 / 1000.0;
                Ok(self.total(function, call)?.binary(Binary::Div, Expr::Constant(seconds)))
            }
            _ => self.statistic(function, call),
        }
    }

    /// The sum of the argument, or with none the number of records.
    fn total(&mut self, function: Function, call: &Call) -> Result<Expr, Mistake> {
        if call.arguments.is_empty() {
            self.compiler.totals.entry(None).or_default();
            return Ok(self.leaves.count(self.window));
        }
        let (moment, needs) = self.compiler.apart(|it| Ok(it.moments(function, call)?.x))?;
        self.compiler.totals.insert(Some(moment.value.term), needs);
        self.leaves.total(moment, self.window, &call.name_span)
    }

    /// A statistic over numbers, spelled out in means.
    fn statistic(&mut self, function: Function, call: &Call) -> Result<Expr, Mistake> {
        let moments = self.compiler.moments(function, call)?;
        let mut mean = |powers| {
            let moment = self.compiler.monomial(&moments, powers)?;
            self.leaves.mean(moment, self.window, &call.name_span)
        };
        let mut central = |product, a, b| {
            let (product, of_a, of_b) = (mean(product)?, mean(a)?, mean(b)?);
            let means = if a == b { of_a.unary(Unary::Pow(2.0)) } else { of_a.binary(Binary::Mul, of_b) };
            Ok::<_, Mistake>(product.binary(Binary::Sub, means))
        };
        let normalised =
            |xy: Expr, xx: Expr, yy| xy.binary(Binary::Div, xx.binary(Binary::Mul, yy).unary(Unary::Sqrt));
        Ok(match function {
            Function::Variance => central(XX, X, X)?,
            Function::StdDev => central(XX, X, X)?.unary(Unary::Sqrt),
            Function::Covariance => central(XY, X, Y)?,
            Function::Correlation => normalised(central(XY, X, Y)?, central(XX, X, X)?, central(YY, Y, Y)?),
            Function::Slope => central(XY, X, Y)?.binary(Binary::Div, central(XX, X, X)?),
            Function::Cosine => normalised(mean(XY)?, mean(XX)?, mean(YY)?),
            Function::Ratio => mean(X)?.binary(Binary::Div, mean(Y)?),
            _ => mean(X)?,
        })
    }
}

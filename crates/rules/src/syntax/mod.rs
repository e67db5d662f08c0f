//! The expression language of `value` and `where`, as written.

mod lexer;
mod parser;

pub(crate) use self::parser::parse;
use crate::error::{Mistake, Span};

/// An expression, with its place in the string that it came from.
#[derive(Debug)]
pub(crate) struct Ast<'a> {
    pub form: Form<'a>,
    pub span: Span,
    pub text: &'a str,
    /// The height of the tree, which bounds every recursion over it.
    depth: usize,
}

#[derive(Debug)]
pub(crate) enum Form<'a> {
    Number(&'a str),
    Text(&'a str),
    Name(&'a str),
    Negate(Box<Ast<'a>>),
    Not(Box<Ast<'a>>),
    Binary(Operator, Box<Ast<'a>>, Box<Ast<'a>>),
    Call(Call<'a>),
    /// `operand[duration]` or `operand offset duration`.
    Over {
        operand: Box<Ast<'a>>,
        period: Period,
        duration: Box<Ast<'a>>,
    },
    List(Vec<Ast<'a>>),
    Table(Vec<(Ast<'a>, Ast<'a>)>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Period {
    Last,
    Offset,
}

#[derive(Debug)]
pub(crate) struct Call<'a> {
    pub name: &'a str,
    pub name_span: Span,
    pub arguments: Vec<Ast<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operator {
    Or,
    And,
    Compare(Comparison),
    In,
    NotIn,
    Matches,
    NotMatches,
    Add,
    Subtract,
    Multiply,
    Divide,
    Power,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl<'a> Ast<'a> {
    /// Whether it is true or false of a record, rather than a number.
    pub fn is_test(&self) -> bool {
        use Operator::{And, Compare, In, Matches, NotIn, NotMatches, Or};
        matches!(
            self.form,
            Form::Not(_)
                | Form::Binary(Or | And | Compare(_) | In | NotIn | Matches | NotMatches, ..)
                | Form::Call(Call { name: "starts_with", .. })
        )
    }

    /// The items of a list that has some.
    pub fn list(&self) -> Result<&[Ast<'a>], Mistake> {
        match &self.form {
            Form::List(items) if !items.is_empty() => Ok(items),
            _ => {
                let help = "write one or more in brackets: [a, b]";
                Err(Mistake::new(&self.span, "expected a list of values", help))
            }
        }
    }
}

impl Form<'_> {
    fn depth(&self) -> usize {
        let below = match self {
            Self::Number(_) | Self::Text(_) | Self::Name(_) => None,
            Self::Negate(operand) | Self::Not(operand) | Self::Over { operand, .. } => Some(operand.depth),
            Self::Binary(_, left, right) => Some(left.depth.max(right.depth)),
            Self::Call(Call { arguments: items, .. }) | Self::List(items) => {
                items.iter().map(|item| item.depth).max()
            }
            Self::Table(entries) => entries.iter().map(|(key, value)| key.depth.max(value.depth)).max(),
        };
        below.unwrap_or(0) + 1
    }
}

//! Tokens to a tree, by precedence climbing.

use super::lexer::{Token, tokens};
use super::{Ast, Call, Form, Operator, Period};
use crate::error::{Mistake, Span};

const MAX_DEPTH: usize = 128;

/// How tightly each operator binds, from the loosest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Loosest,
    Or,
    And,
    Not,
    Comparison,
    Sum,
    Product,
    Sign,
    Power,
}

impl Precedence {
    fn of(operator: Operator) -> Self {
        match operator {
            Operator::Or => Self::Or,
            Operator::And => Self::And,
            Operator::Compare(_)
            | Operator::In
            | Operator::NotIn
            | Operator::Matches
            | Operator::NotMatches => Self::Comparison,
            Operator::Add | Operator::Subtract => Self::Sum,
            Operator::Multiply | Operator::Divide => Self::Product,
            Operator::Power => Self::Power,
        }
    }
}

/// Parses the whole of `text`.
pub(crate) fn parse(text: &str) -> Result<Ast<'_>, Mistake> {
    let mut parser = Parser { text, tokens: tokens(text)?, next: 0, nesting: 0 };
    let ast = parser.expression(Precedence::Loosest)?;
    match parser.peek() {
        Token::End => Ok(ast),
        _ => Err(parser.expected("an operator")),
    }
}

struct Parser<'a> {
    text: &'a str,
    tokens: Vec<(Token<'a>, Span)>,
    next: usize,
    nesting: usize,
}

impl<'a> Parser<'a> {
    /// An expression whose operators all bind more tightly than `outer`.
    fn expression(&mut self, outer: Precedence) -> Result<Ast<'a>, Mistake> {
        let start = self.span().start;
        self.nesting += 1;
        if self.nesting > MAX_DEPTH {
            return Err(too_deep(&self.span()));
        }
        let mut left = self.operand()?;
        while let Some((operator, length)) =
            self.peek_operator().filter(|(op, _)| Precedence::of(*op) > outer)
        {
            let precedence = Precedence::of(operator);
            // A power groups to the right, so its exponent may hold further powers.
            let inner = precedence.min(Precedence::Sign);
            self.next += length;
            let right = self.expression(inner)?;
            left = self.node(start, Form::Binary(operator, Box::new(left), Box::new(right)))?;
            let next = self.peek_operator().map(|(operator, _)| Precedence::of(operator));
            if precedence == Precedence::Comparison && next == Some(precedence) {
                return Err(Mistake::new(&self.span(), "comparisons do not chain", "join two with `and`"));
            }
        }
        self.nesting -= 1;
        Ok(left)
    }

    fn operand(&mut self) -> Result<Ast<'a>, Mistake> {
        let (token, span) = (self.peek(), self.span());
        self.next += 1;
        let form = match token {
            Token::Number(text) => Form::Number(text),
            Token::Text(text) => Form::Text(text),
            Token::Name(name) if self.eat('(') => {
                let arguments = self.items(')', Self::item)?;
                Form::Call(Call { name, name_span: span.clone(), arguments })
            }
            Token::Name(name) => Form::Name(name),
            Token::Not => Form::Not(Box::new(self.expression(Precedence::Not)?)),
            Token::Operator(Operator::Subtract) => Form::Negate(Box::new(self.expression(Precedence::Sign)?)),
            Token::Punctuation('[') => Form::List(self.items(']', Self::item)?),
            Token::Punctuation('{') => Form::Table(self.items('}', Self::entry)?),
            Token::Punctuation('(') => {
                let inner = self.item()?;
                self.expect(')')?;
                inner.form
            }
            _ => {
                self.next -= 1;
                return Err(self.expected("a number, a field or a function"));
            }
        };
        let mut operand = self.node(span.start, form)?;
        while let Some((period, duration)) = self.period()? {
            let form = Form::Over { operand: Box::new(operand), period, duration: Box::new(duration) };
            operand = self.node(span.start, form)?;
        }
        Ok(operand)
    }

    /// `[5m]` or `offset 1h`, if one comes next.
    fn period(&mut self) -> Result<Option<(Period, Ast<'a>)>, Mistake> {
        let period = match self.peek() {
            Token::Punctuation('[') => Period::Last,
            Token::Name("offset") => Period::Offset,
            _ => return Ok(None),
        };
        self.next += 1;
        let (Token::Number(text), start) = (self.peek(), self.span().start) else {
            return Err(self.expected("a duration such as 5m"));
        };
        self.next += 1;
        let duration = self.node(start, Form::Number(text))?;
        if matches!(period, Period::Last) {
            self.expect(']')?;
        }
        Ok(Some((period, duration)))
    }

    fn item(&mut self) -> Result<Ast<'a>, Mistake> {
        self.expression(Precedence::Loosest)
    }

    fn entry(&mut self) -> Result<(Ast<'a>, Ast<'a>), Mistake> {
        let key = self.item()?;
        self.expect(':')?;
        Ok((key, self.item()?))
    }

    /// Items with commas between them, up to `close`.
    fn items<T>(
        &mut self,
        close: char,
        item: fn(&mut Self) -> Result<T, Mistake>,
    ) -> Result<Vec<T>, Mistake> {
        let mut items = Vec::new();
        while !self.eat(close) {
            items.push(item(self)?);
            if !self.eat(',') {
                self.expect(close)?;
                break;
            }
        }
        Ok(items)
    }

    /// The node for the text from `start` to the last token taken.
    fn node(&self, start: usize, form: Form<'a>) -> Result<Ast<'a>, Mistake> {
        let span = start..self.tokens[self.next - 1].1.end;
        match form.depth() {
            depth if depth > MAX_DEPTH => Err(too_deep(&span)),
            depth => Ok(Ast { form, text: &self.text[span.clone()], span, depth }),
        }
    }

    fn peek(&self) -> Token<'a> {
        self.tokens[self.next].0
    }

    fn span(&self) -> Span {
        self.tokens[self.next].1.clone()
    }

    /// The operator that comes next, and how many tokens spell it.
    fn peek_operator(&self) -> Option<(Operator, usize)> {
        match &self.tokens[self.next..] {
            [(Token::Operator(operator), _), ..] => Some((*operator, 1)),
            [(Token::Not, _), (Token::Operator(Operator::In), _), ..] => Some((Operator::NotIn, 2)),
            _ => None,
        }
    }

    fn eat(&mut self, punctuation: char) -> bool {
        let found = self.peek() == Token::Punctuation(punctuation);
        self.next += usize::from(found);
        found
    }

    fn expect(&mut self, punctuation: char) -> Result<(), Mistake> {
        if self.eat(punctuation) { Ok(()) } else { Err(self.expected(&format!("`{punctuation}`"))) }
    }

    fn expected(&self, what: &str) -> Mistake {
        let message = match self.peek() {
            Token::End => "the expression ends too soon".to_owned(),
            _ => format!("unexpected `{}`", &self.text[self.span()]),
        };
        Mistake::new(&self.span(), message, format!("{what} should come here"))
    }
}

fn too_deep(span: &Span) -> Mistake {
    let message = format!("the expression is more than {MAX_DEPTH} operations deep");
    Mistake::new(span, message, "simplify it, or group a long sum into parts with parentheses")
}

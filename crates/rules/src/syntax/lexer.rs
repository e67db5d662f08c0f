//! Text to tokens.

use super::{Comparison, Operator};
use crate::error::{Mistake, Span};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Token<'a> {
    Number(&'a str),
    Text(&'a str),
    Name(&'a str),
    Operator(Operator),
    Not,
    Punctuation(char),
    End,
}

/// Longer symbols come first, so that `<=` is not read as `<`.
const SYMBOLS: [(&str, Operator); 13] = [
    ("=~", Operator::Matches),
    ("!~", Operator::NotMatches),
    ("==", Operator::Compare(Comparison::Equal)),
    ("!=", Operator::Compare(Comparison::NotEqual)),
    ("<=", Operator::Compare(Comparison::LessOrEqual)),
    (">=", Operator::Compare(Comparison::GreaterOrEqual)),
    ("<", Operator::Compare(Comparison::Less)),
    (">", Operator::Compare(Comparison::Greater)),
    ("+", Operator::Add),
    ("-", Operator::Subtract),
    ("*", Operator::Multiply),
    ("/", Operator::Divide),
    ("^", Operator::Power),
];

/// What other languages write, and what we write for it.
const FOREIGN_SYMBOLS: [(&str, &str); 8] =
    [("**", "^"), ("&&", "and"), ("||", "or"), ("!", "not"), ("=", "=="), ("×", "*"), ("÷", "/"), ("−", "-")];

/// The tokens of `text`, the last of which is [`Token::End`].
pub(super) fn tokens(text: &str) -> Result<Vec<(Token<'_>, Span)>, Mistake> {
    let mut tokens = Vec::new();
    let mut rest = text.trim_start();
    while let Some(first) = rest.chars().next() {
        let start = text.len() - rest.len();
        let (token, length) = token(first, rest).ok_or_else(|| unreadable(first, rest, start))?;
        tokens.push((token, start..start + length));
        rest = rest[length..].trim_start();
    }
    tokens.push((Token::End, text.len()..text.len()));
    Ok(tokens)
}

/// The token that `rest` starts with, and its length.
fn token(first: char, rest: &str) -> Option<(Token<'_>, usize)> {
    match first {
        '(' | ')' | '[' | ']' | '{' | '}' | ',' | ':' => Some((Token::Punctuation(first), 1)),
        '"' | '\'' => rest[1..].split_once(first).map(|(text, _)| (Token::Text(text), text.len() + 2)),
        '0'..='9' | '.' => {
            let length = number_length(rest);
            Some((Token::Number(&rest[..length]), length))
        }
        _ if starts_name(first) => {
            let length = rest.find(|c| !continues_name(c)).unwrap_or(rest.len());
            Some((word(&rest[..length]), length))
        }
        _ if rest.starts_with("**") => None,
        _ => SYMBOLS
            .iter()
            .find(|(symbol, _)| rest.starts_with(symbol))
            .map(|(symbol, operator)| (Token::Operator(*operator), symbol.len())),
    }
}

fn word(word: &str) -> Token<'_> {
    match word {
        "and" => Token::Operator(Operator::And),
        "or" => Token::Operator(Operator::Or),
        "in" => Token::Operator(Operator::In),
        "not" => Token::Not,
        name => Token::Name(name),
    }
}

fn starts_name(c: char) -> bool {
    c.is_alphabetic() || c == '_'
}

fn continues_name(c: char) -> bool {
    c.is_alphanumeric() || c == '_' || c == '.'
}

/// Takes in trailing letters too, so that `10ms` is one bad number rather than two tokens.
fn number_length(text: &str) -> usize {
    let ends = |&(at, c): &(usize, char)| {
        let signs_exponent = matches!(c, '+' | '-') && text[..at].ends_with(['e', 'E']);
        !continues_name(c) && !signs_exponent
    };
    text.char_indices().find(ends).map_or(text.len(), |(at, _)| at)
}

fn unreadable(first: char, rest: &str, start: usize) -> Mistake {
    if let Some((foreign, ours)) = FOREIGN_SYMBOLS.iter().find(|(symbol, _)| rest.starts_with(symbol)) {
        let span = start..start + foreign.len();
        return Mistake::new(&span, format!("`{foreign}` is not an operator"), format!("write `{ours}`"));
    }
    let span = start..start + first.len_utf8();
    match first {
        '"' | '\'' => {
            Mistake::new(&span, "this quote is never closed", format!("end the value with {first}"))
        }
        _ => Mistake::new(&span, format!("unexpected `{first}`"), "the arithmetic operators are + - * / ^"),
    }
}

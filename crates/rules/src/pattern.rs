//! Tests of a text: of a string field, a category's value or a site's label.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fmt;

use regex::{Regex, RegexBuilder};

use crate::error::Mistake;
use crate::re2;
use crate::syntax::{Ast, Comparison, Form, Operator};

/// Bounds the memory of one regular expression, and with it the time for each byte of a text.
const MAX_REGEX_BYTES: usize = 2 << 20;

/// What a text is tested for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pattern {
    /// It is one of these.
    OneOf(BTreeSet<String>),
    /// It starts with this.
    Prefix(String),
    /// The whole of it matches this regular expression.
    Regex(WholeRegex),
}

impl Pattern {
    /// Whether `text` passes.
    pub fn matches(&self, text: &str) -> bool {
        match self {
            Self::OneOf(values) => values.contains(text),
            Self::Prefix(prefix) => text.starts_with(prefix),
            Self::Regex(regex) => regex.anchored.is_match(text),
        }
    }

    /// Whether the empty text passes, or is the only one that does not.
    pub(crate) fn is_about_emptiness(&self) -> bool {
        self.matches("") || matches!(self, Self::Regex(regex) if regex.as_str() == ".+")
    }

    /// The kind of test and its texts, which together say all that it means.
    pub(crate) fn parts(&self) -> (&'static str, Vec<&str>) {
        match self {
            Self::OneOf(values) => ("one of", values.iter().map(String::as_str).collect()),
            Self::Prefix(prefix) => ("prefix", vec![prefix]),
            Self::Regex(regex) => ("regex", vec![regex.as_str()]),
        }
    }
}

/// A regular expression that is anchored at both ends, as in Prometheus.
#[derive(Clone)]
pub struct WholeRegex {
    written: String,
    anchored: Regex,
}

impl WholeRegex {
    pub(crate) fn new(written: &str) -> Result<Self, regex::Error> {
        let build = |text: &str| {
            RegexBuilder::new(text).dot_matches_new_line(true).size_limit(MAX_REGEX_BYTES).build()
        };
        // It must be valid by itself, or one such as `a)|(b` would slip out of the anchors.
        let translated = re2::translate(written);
        build(&translated)?;
        Ok(Self { written: written.to_owned(), anchored: build(&format!("^(?:{translated})$"))? })
    }

    /// As it was written, without the anchors.
    pub fn as_str(&self) -> &str {
        &self.written
    }
}

impl fmt::Debug for WholeRegex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.written.fmt(f)
    }
}

impl PartialEq for WholeRegex {
    fn eq(&self, other: &Self) -> bool {
        self.written == other.written
    }
}

impl Eq for WholeRegex {}

impl PartialOrd for WholeRegex {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for WholeRegex {
    fn cmp(&self, other: &Self) -> Ordering {
        self.written.cmp(&other.written)
    }
}

/// A test of a text, as it was written.
pub(crate) struct TextTest<'a> {
    pub subject: &'a Ast<'a>,
    pub pattern: Pattern,
    pub negated: bool,
}

impl<'a> TextTest<'a> {
    /// Reads `a == 'x'`, `a in ['x', 'y']`, `a =~ 'x.*'`, their negations, or `starts_with(a, 'x')`.
    pub fn of(ast: &'a Ast<'a>) -> Result<Self, Mistake> {
        use Comparison::{Equal, NotEqual};
        use Operator::{Compare, In, Matches, NotIn, NotMatches};
        let (subject, pattern) = match &ast.form {
            Form::Binary(Compare(Equal | NotEqual), subject, value) => {
                (&**subject, Pattern::OneOf([quoted(value)?].into()))
            }
            Form::Binary(In | NotIn, subject, values) => {
                (&**subject, Pattern::OneOf(values.list()?.iter().map(quoted).collect::<Result<_, _>>()?))
            }
            Form::Binary(Matches | NotMatches, subject, regex) => (&**subject, regex_pattern(regex)?),
            Form::Call(call) if ast.is_test() => match call.arguments.as_slice() {
                [subject, prefix] => (subject, Pattern::Prefix(quoted(prefix)?)),
                _ => {
                    let help = "write it like `starts_with(path, '/api/')`";
                    return Err(Mistake::new(&call.name_span, "`starts_with` takes 2 arguments", help));
                }
            },
            _ => {
                let help = "use ==, !=, in [...], =~, !~ or starts_with";
                return Err(Mistake::new(&ast.span, "expected a test of a text", help));
            }
        };
        let negated = matches!(ast.form, Form::Binary(Compare(NotEqual) | NotIn | NotMatches, ..));
        Ok(Self { subject, pattern, negated })
    }
}

fn quoted(ast: &Ast) -> Result<String, Mistake> {
    match ast.form {
        Form::Text(text) => Ok(text.to_owned()),
        _ => Err(Mistake::new(&ast.span, "a text goes in quotes", format!("write '{}'", ast.text))),
    }
}

fn regex_pattern(ast: &Ast) -> Result<Pattern, Mistake> {
    WholeRegex::new(&quoted(ast)?).map(Pattern::Regex).map_err(|error| {
        // The last line gives the reason. The others repeat the expression, which the mistake already shows.
        let error = error.to_string();
        let reason = error.lines().last().unwrap_or_default().trim_start_matches("error: ");
        let help = "the syntax is RE2's, as in Prometheus, and the whole text must match";
        Mistake::new(&ast.span, format!("this regular expression cannot be used: {reason}"), help)
    })
}

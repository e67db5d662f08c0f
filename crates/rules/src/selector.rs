//! A rule's `sites`: a test of a site's labels.

use std::collections::BTreeMap;

use crate::error::Mistake;
use crate::pattern::{Pattern, TextTest};
use crate::syntax::{Ast, Form, Operator};

/// What `by` writes before the name of a site's label. In `sites` it may be left out.
pub(crate) const SITE_PREFIX: &str = "site.";

/// Which sites count for a rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SiteSelector {
    text: String,
    pub(crate) test: LabelTest,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum LabelTest {
    Label(String, Pattern),
    Not(Box<Self>),
    And(Box<[Self; 2]>),
    Or(Box<[Self; 2]>),
}

impl SiteSelector {
    pub(crate) fn compile(ast: &Ast) -> Result<Self, Mistake> {
        Ok(Self { text: ast.text.to_owned(), test: LabelTest::compile(ast)? })
    }

    /// Whether a site with these labels counts. A label that it lacks is the empty text, as in Prometheus.
    pub fn matches(&self, labels: &BTreeMap<String, String>) -> bool {
        self.matches_with(|name| labels.get(name).map(String::as_str))
    }

    /// The same for a site whose labels are looked up by name.
    pub fn matches_with<'a>(&self, label: impl Fn(&str) -> Option<&'a str>) -> bool {
        self.test.passes(&label)
    }

    /// The labels that it tests. One may come more than once.
    pub fn label_names(&self) -> Vec<&str> {
        self.test.label_names()
    }

    /// As it was written.
    pub fn as_str(&self) -> &str {
        &self.text
    }
}

impl LabelTest {
    fn compile(ast: &Ast) -> Result<Self, Mistake> {
        let both = |a, b| Ok(Box::new([Self::compile(a)?, Self::compile(b)?]));
        match &ast.form {
            Form::Not(operand) => Ok(Self::Not(Box::new(Self::compile(operand)?))),
            Form::Binary(Operator::And, a, b) => both(a, b).map(Self::And),
            Form::Binary(Operator::Or, a, b) => both(a, b).map(Self::Or),
            _ => {
                let TextTest { subject, pattern, negated } = TextTest::of(ast)?;
                let Form::Name(name) = subject.form else {
                    let help = "write a test such as region == 'eu'";
                    return Err(Mistake::new(&subject.span, "expected the name of a site's label", help));
                };
                let test = Self::Label(name.strip_prefix(SITE_PREFIX).unwrap_or(name).to_owned(), pattern);
                Ok(if negated { Self::Not(Box::new(test)) } else { test })
            }
        }
    }

    fn label_names(&self) -> Vec<&str> {
        match self {
            Self::Label(name, _) => vec![name],
            Self::Not(test) => test.label_names(),
            Self::And(tests) | Self::Or(tests) => tests.iter().flat_map(Self::label_names).collect(),
        }
    }

    fn passes<'a>(&self, labels: &impl Fn(&str) -> Option<&'a str>) -> bool {
        match self {
            Self::Label(name, pattern) => pattern.matches(labels(name).unwrap_or("")),
            Self::Not(test) => !test.passes(labels),
            Self::And(tests) => tests.iter().all(|test| test.passes(labels)),
            Self::Or(tests) => tests.iter().any(|test| test.passes(labels)),
        }
    }
}

//! Namespaces: one configuration that is made of several teams' files.

use std::collections::BTreeSet;

use crate::error::Mistake;
pub use crate::sections::{DEFAULT_NAMESPACE, check_name};
use crate::sections::{HEADING, Part, parts};
use crate::{ConfigError, RuleSet};

pub(crate) fn check_headings(parts: &[Part<'_>]) -> Result<(), Mistake> {
    parts.iter().try_for_each(|part| {
        let mistake =
            |why| Mistake::new(&(part.start + 1..part.span.start), why, "mend or remove this heading");
        check_name("namespace", part.namespace).map_err(mistake)
    })
}

/// One source for the files of a folder, which are given by their names and texts.
pub fn join_files<'a>(namespace: &str, files: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let with_heading =
        |(name, text): (&str, &str)| format!("{HEADING}{namespace} {}\n{text}", name.replace('\n', " "));
    files.into_iter().map(with_heading).collect()
}

/// The namespaces that a source has a heading for.
pub fn namespaces_in(source: &str) -> BTreeSet<&str> {
    parts(source)[1..].iter().map(|part| part.namespace).collect()
}

/// What a source has of one namespace, with the headings.
pub fn namespace_of(source: &str, namespace: &str) -> String {
    let own = parts(source).into_iter().filter(|part| part.namespace == namespace);
    own.map(|part| &source[part.start..part.span.end]).collect()
}

impl RuleSet {
    /// The configuration in which `own` is all of one namespace, and the others are as they are here.
    ///
    /// `own` must have no heading for another namespace. If it has neither rules nor fields, its namespace is removed.
    pub fn with_namespace(&self, namespace: &str, own: &Self) -> Result<Self, ConfigError> {
        let mut names = namespaces_in(self.source());
        names.insert(namespace);
        names.remove(DEFAULT_NAMESPACE);
        let own = match parts(own.source())[0].text {
            _ if namespace == DEFAULT_NAMESPACE => own.source().to_owned(),
            _ if own.rules.is_empty() && own.fields.is_empty() => String::new(),
            "" => own.source().to_owned(),
            _ => format!("{HEADING}{namespace}\n{}", own.source()),
        };
        let text_of = |name| if name == namespace { own.clone() } else { namespace_of(self.source(), name) };
        Self::parse(&String::from_iter([DEFAULT_NAMESPACE].into_iter().chain(names).map(text_of)))
    }
}

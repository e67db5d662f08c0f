//! Namespaces: one configuration that is made of several teams' files.

use std::collections::BTreeSet;

use crate::error::Mistake;
pub use crate::sections::{DEFAULT_NAMESPACE, check_name};
use crate::sections::{HEADING, Part, parts};
use crate::{ConfigError, RuleSet, Subject};
use crate::{Field, FieldKind, USUAL_TIME_FIELD};

pub(crate) fn check_headings(source: &str, parts: &[Part<'_>]) -> Result<(), Mistake> {
    parts.iter().try_for_each(|part| {
        let start = source.len() - source[part.start..].trim_start().len();
        let mistake = |why| Mistake::new(&(start..part.span.start), why, "mend or remove this heading");
        check_name("namespace", part.namespace).map_err(mistake)
    })
}

/// One source for the files of a folder, which are given by their names and texts.
pub fn join_files<'a>(namespace: &str, files: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let with_heading =
        |(name, text): (&str, &str)| format!("{HEADING}{namespace} {}\n{text}", name.replace('\n', " "));
    join(files.into_iter().map(with_heading))
}

/// Joins texts so that each keeps its own files. One that ends within a heading gets the rest of that line, or it would take the
/// line end with which the next heading begins.
fn join(texts: impl Iterator<Item = String>) -> String {
    let close = |text: String| {
        let ends_in_heading = parts(&text)[1..].last().is_some_and(|part| part.text.is_empty());
        if ends_in_heading && !text.ends_with('\n') { text + "\n" } else { text }
    };
    texts.map(close).collect()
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
    /// The outcome has yet to get [its secret](Self::with_secret).
    pub fn with_namespace(&self, namespace: &str, own: &Self) -> Result<Self, ConfigError> {
        let mut names = namespaces_in(self.source());
        names.insert(namespace);
        names.remove(DEFAULT_NAMESPACE);
        let own = match parts(own.written())[0].text {
            _ if namespace == DEFAULT_NAMESPACE => own.written().to_owned(),
            _ if own.rules.is_empty() && own.fields.is_empty() => String::new(),
            "" => own.written().to_owned(),
            _ => format!("{HEADING}{namespace}\n{}", own.written()),
        };
        let text_of = |name| if name == namespace { own.clone() } else { namespace_of(self.written(), name) };
        Self::parse(&join([DEFAULT_NAMESPACE].into_iter().chain(names).map(text_of)))
    }

    /// Whether no namespace's records are dated, since one declares the usual place of times as a number, which may be a duration.
    pub fn hides_times(&self) -> bool {
        let is_number =
            |it: &Field| it.path == USUAL_TIME_FIELD && matches!(it.kind, FieldKind::Number { .. });
        self.freshness.is_none() && self.fields.iter().any(is_number)
    }

    /// Something that `next` changes and that is not this namespace's alone, if there is any: a setting of the fleet, another
    /// namespace's rule, or a field that such a rule reads. It goes by what the two mean, and not by their text.
    pub fn changed_beyond(&self, next: &Self, namespace: &str) -> Option<Subject> {
        let mut of_others = BTreeSet::from([Subject::Fleet]);
        for set in [self, next] {
            for rule in set.rules.iter().filter(|rule| rule.namespace != namespace) {
                of_others.insert(Subject::Rule(rule.name.clone()));
            }
        }
        // Each namespace may have a default of its own, so what counts is the form in which the others read a field.
        let read_by_others =
            |set: &Self| {
                let rules = set.rules.iter().filter(|rule| rule.namespace != namespace);
                Vec::from_iter(rules.flat_map(|rule| {
                    rule.fields.iter().map(|at| (rule.name.clone(), set.fields[*at].clone()))
                }))
            };
        let after = read_by_others(next);
        let changed = read_by_others(self).into_iter().filter(|read| !after.contains(read));
        of_others.extend(changed.map(|(_, field)| Subject::Field(field.name)));
        self.diff(next).into_iter().map(|it| it.subject).find(|subject| of_others.contains(subject))
    }
}

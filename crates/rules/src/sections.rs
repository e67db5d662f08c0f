//! The files that a source is made of.
//!
//! A source begins with the file of the namespace `default`. Any other file follows under a heading, which names its
//! namespace. So the store, the wire and a site's log hold all of them as one text.

use std::ops::Range;

/// The namespace of a file that is applied without one.
pub const DEFAULT_NAMESPACE: &str = "default";

/// A heading is this, the namespace, and after a space the file's name if it has one. Stores and logs hold it.
pub(crate) const HEADING: &str = "\n#: namespace ";

const MAX_NAME_BYTES: usize = 64;

/// One file of a source.
#[derive(Clone, Debug)]
pub(crate) struct Part<'a> {
    pub namespace: &'a str,
    /// Its name in its folder. It is empty for a namespace's only file.
    pub file: &'a str,
    /// Where its heading starts, or its text if it has none.
    pub start: usize,
    pub span: Range<usize>,
    pub text: &'a str,
}

impl Part<'_> {
    /// What to call it in a message, unless it has no heading.
    pub fn name(&self) -> Option<String> {
        (self.start < self.span.start).then(|| self.to_string())
    }

    /// In words, the place of one of the source's bytes.
    pub fn place(&self, offset: usize) -> String {
        format!("{self}, line {}", self.text[..offset - self.span.start].matches('\n').count() + 1)
    }
}

impl std::fmt::Display for Part<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.file {
            "" => write!(f, "the namespace {}", self.namespace),
            file => write!(f, "{file} of the namespace {}", self.namespace),
        }
    }
}

/// The files of a source, in order. The first has no heading, and may be empty.
pub(crate) fn parts(source: &str) -> Vec<Part<'_>> {
    let mut parts = Vec::new();
    let (mut namespace, mut file, mut start, mut from) = (DEFAULT_NAMESPACE, "", 0, 0);
    loop {
        let (text, rest) = match source[from..].split_once(HEADING) {
            // A heading begins with the whole line end before it, which may be Windows'.
            Some((text, rest)) => (text.strip_suffix('\r').unwrap_or(text), Some(rest)),
            None => (&source[from..], None),
        };
        let end = from + text.len();
        parts.push(Part { namespace, file, start, span: from..end, text });
        let Some(rest) = rest else { return parts };
        let line = rest.split_inclusive('\n').next().unwrap_or_default();
        (namespace, file) = line.trim().split_once(' ').unwrap_or((line.trim(), ""));
        (start, from) = (end, source.len() - rest.len() + line.len());
    }
}

/// The file that has one of the source's bytes.
pub(crate) fn part_at<'a, 'b>(parts: &'b [Part<'a>], offset: usize) -> &'b Part<'a> {
    &parts[parts.partition_point(|part| part.span.start <= offset).saturating_sub(1)]
}

/// Whether a namespace or a table may have this name. It goes in URLs and in the names of files.
pub fn check_name(what: &str, name: &str) -> Result<(), String> {
    let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    if is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    Err(format!("{name:?} cannot name a {what}: use 1 to {MAX_NAME_BYTES} letters, digits, - and _"))
}

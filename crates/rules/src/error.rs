//! Mistakes in a configuration, shown at their place in the file.

use std::fmt;
use std::ops::Range;

use miette::{GraphicalReportHandler, GraphicalTheme, LabeledSpan, MietteDiagnostic, NamedSource, Report};

use crate::sections;

/// A range of bytes in a text.
pub(crate) type Span = Range<usize>;

/// One thing that is wrong, where, and what to do about it.
#[derive(Clone, Debug)]
pub(crate) struct Mistake {
    pub span: Span,
    pub message: String,
    pub help: Option<String>,
}

impl Mistake {
    pub fn new(span: &Span, message: impl Into<String>, help: impl Into<String>) -> Self {
        Self { span: span.clone(), message: message.into(), help: Some(help.into()) }
    }

    /// A `name` that is none of the `known` ones. Suggests the nearest, or else lists them.
    pub fn unknown<'a>(
        span: &Span,
        what: &str,
        name: &str,
        known: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        const MAX_LISTED: usize = 24;
        const MIN_LIKENESS: f64 = 0.8;
        let known: Vec<&str> = known.into_iter().collect();
        let likeness = |other: &str| strsim::jaro_winkler(&name.to_lowercase(), &other.to_lowercase());
        let help = match known.iter().max_by(|a, b| likeness(a).total_cmp(&likeness(b))) {
            None => format!("declare the {what} first"),
            Some(nearest) if likeness(nearest) >= MIN_LIKENESS => format!("did you mean `{nearest}`?"),
            Some(_) if known.len() > MAX_LISTED => {
                format!("use one of {}, …", known[..MAX_LISTED].join(", "))
            }
            Some(_) => format!("use one of {}", known.join(", ")),
        };
        Self::new(span, format!("unknown {what} `{name}`"), help)
    }
}

/// The mistakes in a configuration, with their places in the file. It displays as plain text.
#[derive(Debug)]
pub struct ConfigError {
    source: String,
    mistakes: Vec<Mistake>,
}

impl ConfigError {
    const MAX_MISTAKES: usize = 10;
    /// A longer line would bury the message.
    const MAX_QUOTED_BYTES: usize = 2000;

    pub(crate) fn new(source: &str, mut mistakes: Vec<Mistake>) -> Self {
        mistakes.sort_by_key(|mistake| mistake.span.start);
        mistakes.truncate(Self::MAX_MISTAKES);
        Self { source: source.to_owned(), mistakes }
    }

    /// Each mistake with the line that holds it, for a file called `name`.
    pub fn render(&self, name: &str, colour: bool) -> String {
        let theme = if colour { GraphicalTheme::unicode() } else { GraphicalTheme::none() };
        let handler = GraphicalReportHandler::new_themed(theme).with_context_lines(1).with_width(110);
        let mut text = String::new();
        for mistake in &self.mistakes {
            let report = self.report(mistake, name);
            if handler.render_report(&mut text, report.as_ref()).is_err() {
                text += &format!("{report}\n");
            }
        }
        text.trim_end().to_owned()
    }

    /// The first mistake on one line, without its place.
    pub fn first(&self) -> String {
        let parts = self.mistakes.iter().take(1).flat_map(|it| [&it.message].into_iter().chain(&it.help));
        Vec::from_iter(parts.cloned()).join("; ")
    }

    fn report(&self, mistake: &Mistake, name: &str) -> Report {
        let parts = sections::parts(&self.source);
        let part = sections::part_at(&parts, mistake.span.start);
        let (text, [start, end]) =
            (part.text, [mistake.span.start, mistake.span.end].map(|at| at - part.span.start));
        let start = text.floor_char_boundary(start);
        let line_start = text[..start].rfind('\n').map_or(0, |newline| newline + 1);
        let line = text[line_start..].lines().next().unwrap_or_default();
        let number = text[..start].matches('\n').count() + 1;

        let file = part.name().map(|name| name + ", ").unwrap_or_default();
        let mut diagnostic = MietteDiagnostic::new(format!("{file}line {number}: {}", mistake.message));
        diagnostic.help = mistake.help.clone();
        if !line.is_empty() && line.len() <= Self::MAX_QUOTED_BYTES {
            let end = text.ceil_char_boundary(end.min(line_start + line.len()));
            diagnostic = diagnostic.with_label(LabeledSpan::underline(start.min(end)..end));
        }
        let name = part.name().unwrap_or(name.to_owned());
        Report::new(diagnostic).with_source_code(NamedSource::new(name, text.to_owned()))
    }
}

impl fmt::Display for ConfigError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "bad configuration\n{}", self.render("configuration", false))
    }
}

impl std::error::Error for ConfigError {}

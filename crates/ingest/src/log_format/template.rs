//! Reading the text of an nginx `log_format`.

use super::{Escape, LogFormat, Variable};

/// Apache's Common Log Format, in nginx's words.
const COMMON: &str =
    r#"$remote_addr $remote_logname $remote_user [$time_local] "$request" $status $body_bytes_sent"#;
/// What the combined format of both servers adds to that.
const COMBINED_END: &str = r#" "$http_referer" "$http_user_agent""#;

/// The variables that hold a request's time, the most precise first.
const TIMES: [&str; 3] = ["msec", "time_iso8601", "time_local"];

/// Why a text is not a log format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogFormatError {
    /// It names no variable.
    #[error(
        "give `combined`, `common`, or an nginx log_format such as '$status $request_time' in single quotes"
    )]
    NoVariables,
    /// A quote or a brace is not closed.
    #[error("a `{0}` is not closed")]
    Unclosed(char),
}

pub(super) fn combined() -> LogFormat {
    compile(&[COMMON, COMBINED_END].concat(), Escape::Backslash).expect("the built-in format is valid")
}

pub(super) fn parse(text: &str) -> Result<LogFormat, LogFormatError> {
    match text.trim() {
        "combined" => Ok(combined()),
        "common" => compile(COMMON, Escape::Backslash),
        directive if directive.starts_with("log_format ") => {
            let (head, strings) = directive.split_at(directive.find(['\'', '"', '$']).unwrap_or(0));
            let escape = if head.contains("escape=none") { Escape::None } else { Escape::Backslash };
            compile(&join_strings(strings.trim_end_matches(';'))?, escape)
        }
        _ => compile(&text.replace(r"\t", "\t"), Escape::Backslash),
    }
}

/// The strings of a directive, unquoted and run together as nginx does.
fn join_strings(strings: &str) -> Result<String, LogFormatError> {
    let (mut joined, mut quote, mut chars) = (String::new(), None, strings.chars());
    while let Some(char) = chars.next() {
        match (char, quote) {
            ('\\', _) => {
                joined.extend(chars.next().map(|escaped| if escaped == 't' { '\t' } else { escaped }))
            }
            ('\'' | '"', None) => quote = Some(char),
            (_, Some(open)) if char == open => quote = None,
            (_, None) if char.is_whitespace() => {}
            _ => joined.push(char),
        }
    }
    quote.map_or(Ok(joined), |open| Err(LogFormatError::Unclosed(open)))
}

fn compile(template: &str, escape: Escape) -> Result<LogFormat, LogFormatError> {
    let mut pieces = template.split('$');
    let prefix = pieces.next().unwrap_or_default().as_bytes().to_vec();
    let mut variables: Vec<Variable> = Vec::new();
    for piece in pieces {
        let (name, end) = match piece.strip_prefix('{') {
            Some(braced) => braced.split_once('}').ok_or(LogFormatError::Unclosed('{'))?,
            None => piece.split_at(piece.find(|char| !is_name(char)).unwrap_or(piece.len())),
        };
        if name.is_empty() || !name.chars().all(is_name) {
            return Err(LogFormatError::NoVariables);
        }
        // Nothing shows where one of two adjacent variables ends, so `$host$uri` is the one field `host_uri`.
        let name = match variables.pop_if(|last| last.end.is_empty()) {
            Some(last) => format!("{}_{name}", last.name),
            None => name.to_owned(),
        };
        variables.push(Variable::new(name, end.as_bytes()));
    }
    if variables.is_empty() {
        return Err(LogFormatError::NoVariables);
    }
    let time = TIMES.iter().find_map(|time| variables.iter().position(|variable| variable.name == *time));
    Ok(LogFormat { prefix, variables, escape, time })
}

fn is_name(char: char) -> bool {
    char.is_ascii_alphanumeric() || char == '_'
}

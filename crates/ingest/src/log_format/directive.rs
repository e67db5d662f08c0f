//! A whole `log_format` directive, as nginx reads it in its configuration.

use std::iter::Peekable;
use std::str::Chars;

use super::LogFormatError;
use super::template::Escape;

type Text<'a> = Peekable<Chars<'a>>;

/// The directive's strings run together, and its way to escape values. `None` if the text is no directive.
pub(super) fn parse(text: &str) -> Result<Option<(String, Escape)>, LogFormatError> {
    let text = &mut text.chars().peekable();
    if !matches!(word(text), Ok(Some(first)) if first == "log_format") {
        return Ok(None);
    }
    let words: Vec<String> = std::iter::from_fn(|| word(text).transpose()).collect::<Result<_, _>>()?;
    text.next_if_eq(&';');
    if word(text) != Ok(None) {
        return Err(LogFormatError::MoreAfterDirective);
    }
    Ok(Some(match &words[..] {
        [_name, escape, strings @ ..] if escape == "escape=none" => (strings.concat(), Escape::None),
        [_name, escape, strings @ ..] if escape.starts_with("escape=") => {
            (strings.concat(), Escape::Backslash)
        }
        [_name, strings @ ..] => (strings.concat(), Escape::Backslash),
        [] => return Err(LogFormatError::NoVariables),
    }))
}

/// The next word without its quotes, or `None` at a semicolon or at the end. A quote or a `#` is special only at the
/// start of a word.
fn word(text: &mut Text) -> Result<Option<String>, LogFormatError> {
    while let Some(skipped) = text.next_if(|&char| char.is_ascii_whitespace() || char == '#') {
        if skipped == '#' {
            text.find(|&char| char == '\n');
        }
    }
    if matches!(text.peek(), None | Some(';')) {
        return Ok(None);
    }
    let quote = text.next_if(|char| matches!(char, '\'' | '"'));
    let is_end = |char: char| quote.map_or(char.is_ascii_whitespace() || char == ';', |quote| char == quote);
    let mut word = String::new();
    while let Some(char) = text.next_if(|&char| !is_end(char)) {
        word.push(match text.next_if(|next| char == '\\' && "\"'\\trn".contains(*next)) {
            Some('t') => '\t',
            Some('r') => '\r',
            Some('n') => '\n',
            Some(escaped) => escaped,
            None => char,
        });
    }
    match quote {
        Some(quote) if text.next().is_none() => Err(LogFormatError::Unclosed(quote)),
        _ => Ok(Some(word)),
    }
}

//! The templates in labels and annotations: the part of Prometheus's that alerting rules use in practice.
//!
//! An action is `$value`, `$labels.NAME` or `$row.COLUMN`, passed through any number of formatting functions. A file with any
//! other action is refused, so that the mistake is not first seen in a page.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use crate::error::Mistake;
use crate::series::SeriesField;
use crate::table_use::column_name;

type Labels = BTreeMap<String, String>;

/// A quoted text, a bracket or a pipe, a word, or a quote that is never closed.
static TOKEN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""(?:[^"\\]|\\.)*"|`[^`]*`|[|()]|[^\s|()"`]+|["`]"#).expect("it is valid"));

static ACTION: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?s)\{\{(.*?)\}\}").expect("it is valid"));

/// A verb of `printf`, with its flags, width and precision.
static VERB: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"%%|%([-+ 0]*)([0-9]*)(?:\.([0-9]*))?([a-zA-Z])").expect("it is valid"));

/// This bounds how deep an action's brackets go.
const TOKENS_MAX: usize = 256;

#[derive(Clone)]
enum Value {
    Number(f64),
    Text(String),
}

/// Finds the first action that cannot be filled in, in an alert that has these labels.
pub(crate) fn check(template: &str, label_names: &[String], has_table: bool) -> Result<(), Mistake> {
    let labels: Labels = label_names.iter().map(|name| (name.clone(), "0".into())).collect();
    let row: Labels = columns_in(template).map(|name| (name, "0".into())).collect();
    let has_any_label = label_names.iter().any(|name| SeriesField::named(name).is_some());
    let mut end = 0;
    while let Some(start) = template[end..].find("{{").map(|at| end + at) {
        let Some((action, _)) = template[start + 2..].split_once("}}") else {
            return Err(Mistake::new(&(start..start + 2), "this `{{` is never closed", "add `}}`"));
        };
        end = start + action.len() + 4;
        let mut named = tokens(action).filter_map(label_name);
        if let Some(name) = named.find(|name| !has_any_label && !labels.contains_key(*name)) {
            return Err(Mistake::unknown(&(start..end), "label", name, labels.keys().map(String::as_str)));
        }
        if !has_table && tokens(action).any(|token| column(token).is_some()) {
            return Err(Mistake::new(
                &(start..end),
                "`$row` is of a table, and this rule has none",
                r#"add table = "…""#,
            ));
        }
        if evaluate(action, &labels, &row, 0.0).is_none() {
            let help = "write `$value`, `$labels.NAME` or `$row.COLUMN`, and pass it to humanize, humanize1024, humanizePercentage, \
                        humanizeDuration, toUpper, toLower, title, or printf with the verbs v, s, q, d, f, e and g";
            return Err(Mistake::new(&(start..end), "this template cannot be filled in", help));
        }
    }
    Ok(())
}

fn label_name(operand: &str) -> Option<&str> {
    operand.strip_prefix("$labels.").or_else(|| operand.strip_prefix(".Labels."))
}

fn column(operand: &str) -> Option<String> {
    operand.strip_prefix("$row.").filter(|name| !name.is_empty()).map(column_name)
}

/// The columns of a table that a template reads.
pub fn columns_in(template: &str) -> impl Iterator<Item = String> {
    let actions = template.split("{{").skip(1).filter_map(|rest| Some(rest.split_once("}}")?.0));
    actions.flat_map(tokens).filter_map(column)
}

/// What is to stand for a label in a template.
pub enum Label {
    /// The label of this name.
    Named(String),
    /// This text.
    Text(String),
}

/// The same template, with each label that it reads replaced.
pub fn with_labels(template: &str, replace: impl Fn(&str) -> Label) -> String {
    let in_token = |token: &Captures| match label_name(&token[0]).map(&replace) {
        Some(Label::Named(name)) => format!("$labels.{name}"),
        Some(Label::Text(text)) => format!("{text:?}").replace('}', "\\u007d"),
        None => token[0].into(),
    };
    let in_action = |action: &Captures| match label_name(action[1].trim())
        .filter(|it| tokens(it).count() == 1)
        .map(&replace)
    {
        Some(Label::Text(text)) if !text.contains('{') => text,
        _ => format!("{{{{{}}}}}", TOKEN.replace_all(&action[1], in_token)),
    };
    ACTION.replace_all(template, in_action).into()
}

/// Replaces each `{{ … }}` in a text. What an action gives is never read as a template again.
///
/// An action that fails, as when a label that is not a number is formatted as one, is left as it was written.
pub fn fill(template: &str, labels: &Labels, row: &Labels, value: Option<f64>) -> String {
    let (mut filled, mut rest) = (String::new(), template);
    while let Some((before, after)) = rest.split_once("{{")
        && let Some((action, after)) = after.split_once("}}")
    {
        rest = after;
        let Some(result) = evaluate(action, labels, row, value.unwrap_or(f64::NAN)) else {
            filled += &format!("{before}{{{{{action}}}}}");
            continue;
        };
        filled += if action.starts_with("- ") { before.trim_end() } else { before };
        filled += &result.into_text();
        if action.ends_with(" -") {
            rest = rest.trim_start();
        }
    }
    filled + rest
}

fn tokens(action: &str) -> impl Iterator<Item = &str> {
    let action = action.strip_prefix("- ").unwrap_or(action);
    TOKEN.find_iter(action.strip_suffix(" -").unwrap_or(action)).map(|token| token.as_str())
}

fn evaluate(action: &str, labels: &Labels, row: &Labels, value: f64) -> Option<Value> {
    let tokens = Some(Vec::from_iter(tokens(action))).filter(|tokens| tokens.len() <= TOKENS_MAX)?;
    let mut action = Action { tokens: &tokens, labels, row, value };
    action.pipeline().filter(|_| action.tokens.is_empty())
}

/// What is left to read of an action, and the alert that it is filled in for.
struct Action<'a> {
    tokens: &'a [&'a str],
    labels: &'a Labels,
    row: &'a Labels,
    value: f64,
}

impl Action<'_> {
    fn skip(&mut self, token: &str) -> bool {
        self.tokens.first() == Some(&token) && self.tokens.split_off_first().is_some()
    }

    fn pipeline(&mut self) -> Option<Value> {
        let is_call = self.tokens.first()?.starts_with(char::is_alphabetic);
        let mut result = if is_call { self.call(None)? } else { self.operand()? };
        while self.skip("|") {
            result = self.call(Some(result))?;
        }
        Some(result)
    }

    /// What is `piped` into a function is its last argument.
    fn call(&mut self, piped: Option<Value>) -> Option<Value> {
        let (function, mut arguments) = (*self.tokens.split_off_first()?, Vec::new());
        while !matches!(self.tokens.first(), None | Some(&("|" | ")"))) {
            arguments.push(self.operand()?);
        }
        arguments.extend(piped);
        match (function, &arguments[..]) {
            ("printf", [Value::Text(format), arguments @ ..]) => printf(format, arguments).map(Value::Text),
            (_, [argument]) => apply(function, argument.clone()),
            _ => None,
        }
    }

    fn operand(&mut self) -> Option<Value> {
        let token = *self.tokens.split_off_first()?;
        let text = match token {
            "(" => return self.pipeline().filter(|_| self.skip(")")),
            "$value" | ".Value" => return Some(Value::Number(self.value)),
            _ if token.starts_with('`') => token[1..].strip_suffix('`')?.to_owned(),
            // TOML has Go's usual escapes. A text with any other is taken as it is.
            _ if token.starts_with('"') => match token.parse() {
                Ok(toml::Value::String(text)) => text,
                _ => token[1..].strip_suffix('"')?.to_owned(),
            },
            _ if token.starts_with("$row.") => self.row.get(&column(token)?).cloned().unwrap_or_default(),
            _ => self.labels.get(label_name(token)?).cloned().unwrap_or_default(),
        };
        Some(Value::Text(text))
    }
}

fn apply(function: &str, argument: Value) -> Option<Value> {
    let text = match function {
        "toUpper" => argument.into_text().to_uppercase(),
        "toLower" => argument.into_text().to_lowercase(),
        "title" => argument.into_text().split_inclusive(' ').map(capitalized).collect(),
        "humanize" => humanize(argument.number()?, ""),
        "humanize1024" => {
            let (number, prefix) =
                scale(argument.number()?, 1024.0, &["", "ki", "Mi", "Gi", "Ti", "Pi", "Ei"]);
            format!("{}{prefix}", significant(number, 4))
        }
        "humanizePercentage" => format!("{}%", significant(argument.number()? * 100.0, 4)),
        "humanizeDuration" => humanize_duration(argument.number()?),
        _ => return None,
    };
    Some(Value::Text(text))
}

fn capitalized(word: &str) -> String {
    word.chars().take(1).flat_map(char::to_uppercase).chain(word.chars().skip(1)).collect()
}

/// Go's `printf`. None unless each argument has a verb that suits it. Any further verb stays as it was written.
fn printf(format: &str, arguments: &[Value]) -> Option<String> {
    let (mut arguments, mut is_sound) = (arguments.iter(), true);
    let text = VERB.replace_all(format, |verb: &Captures| {
        if &verb[0] == "%%" {
            return "%".to_owned();
        }
        let text =
            arguments.next().map_or(Some(verb[0].to_owned()), |argument| print(verb, argument.clone()));
        is_sound &= text.is_some();
        text.unwrap_or_default()
    });
    (is_sound && arguments.len() == 0).then(|| text.into_owned())
}

fn print(verb: &Captures, argument: Value) -> Option<String> {
    let size =
        |digits: &str| if digits.is_empty() { Some(0) } else { digits.parse::<u8>().ok().map(usize::from) };
    let (flags, width, letter) = (&verb[1], size(&verb[2])?, &verb[4]);
    let precision = match verb.get(3) {
        Some(digits) => Some(size(digits.as_str())?),
        None => None,
    };
    let is_number = matches!(argument, Value::Number(_)) || !matches!(letter, "v" | "s" | "q");
    let text = match (letter, precision) {
        ("v" | "s" | "g" | "G", None) => argument.into_text(),
        ("v" | "g" | "G", Some(digits)) if is_number => significant(argument.number()?, digits),
        ("v" | "s", Some(letters)) => argument.into_text().chars().take(letters).collect(),
        ("q", None) => format!("{:?}", argument.into_text()),
        ("d", None) => format!("{:.0}", argument.number()?),
        ("f" | "F", digits) => format!("{:.*}", digits.unwrap_or(6), argument.number()?),
        ("e" | "E", digits) => {
            let text = format!("{:.*e}", digits.unwrap_or(6), argument.number()?);
            let parts =
                text.split_once('e').and_then(|(digits, power)| Some((digits, power.parse::<i32>().ok()?)));
            parts.map_or(text.clone(), |(digits, power)| format!("{digits}{letter}{power:+03}"))
        }
        _ => return None,
    };
    let (sign, rest) = match text.strip_prefix('-') {
        Some(rest) => ("-", rest),
        None => (["+", " "].into_iter().find(|sign| is_number && flags.contains(sign)).unwrap_or(""), &*text),
    };
    let room = width.saturating_sub(sign.len());
    Some(match (flags.contains('-'), flags.contains('0')) {
        (true, _) => format!("{sign}{rest:<room$}"),
        (false, true) => format!("{sign}{rest:0>room$}"),
        (false, false) => format!("{:>width$}", format!("{sign}{rest}")),
    })
}

fn humanize(number: f64, unit: &str) -> String {
    let (number, prefix) = if number != 0.0 && number.abs() < 1.0 {
        scale(number * 1e12, 1000.0, &["p", "n", "u", "m"])
    } else {
        scale(number, 1000.0, &["", "k", "M", "G", "T", "P", "E"])
    };
    format!("{}{prefix}{unit}", significant(number, 4))
}

fn humanize_duration(seconds: f64) -> String {
    let whole = seconds.abs().floor();
    if !(60.0..f64::INFINITY).contains(&whole) {
        return humanize(seconds, "s");
    }
    let parts = [
        (whole / 86_400.0, "d"),
        (whole / 3600.0 % 24.0, "h"),
        (whole / 60.0 % 60.0, "m"),
        (whole % 60.0, "s"),
    ];
    let shown = parts.iter().skip_while(|(count, _)| *count < 1.0);
    let text = shown.map(|(count, unit)| format!("{}{unit}", count.floor())).collect::<Vec<_>>().join(" ");
    if seconds < 0.0 { format!("-{text}") } else { text }
}

/// Divides by `base` until the number is below it, or the prefixes run out.
fn scale(mut number: f64, base: f64, prefixes: &[&'static str]) -> (f64, &'static str) {
    let mut steps = 0;
    while number.is_finite() && number.abs() >= base && steps + 1 < prefixes.len() {
        (number, steps) = (number / base, steps + 1);
    }
    (number, prefixes[steps])
}

fn significant(number: f64, digits: usize) -> String {
    format!("{:.*e}", digits.saturating_sub(1), number).parse().unwrap_or(number).to_string()
}

impl Value {
    fn number(&self) -> Option<f64> {
        match self {
            Self::Number(number) => Some(*number),
            Self::Text(text) => text.parse().ok(),
        }
    }

    fn into_text(self) -> String {
        match self {
            Self::Number(number) => number.to_string(),
            Self::Text(text) => text,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filled(template: &str, value: f64) -> String {
        fill(template, &[("customer".into(), "{{ $value }}".into())].into(), &Labels::new(), Some(value))
    }

    #[test]
    fn the_usual_actions_of_prometheus_are_filled_in() {
        let cases = [
            ("{{ $value }} or {{.Value}}", 0.25, "0.25 or 0.25"),
            ("{{ $value | humanizePercentage }}", 0.123_456, "12.35%"),
            ("{{ humanize $value }}", 1_234_567.0, "1.235M"),
            ("{{ $value | humanize }}", 0.12, "120m"),
            ("{{ $value | humanize1024 }}B", 1_048_576.0, "1MiB"),
            ("{{ $value | humanizeDuration }}", 3725.5, "1h 2m 5s"),
            ("{{ $value | humanizeDuration }}", 0.25, "250ms"),
            (r#"{{ printf "%.1f%%" $value }}"#, 2.26, "2.3%"),
            (r#"{{ $value | printf "%.3g" }}"#, 1234.0, "1230"),
            (r#"{{ $value | printf "%0.2f" }}"#, 0.256, "0.26"),
            (r#"{{ printf "%+07.1f|%6.f|%-5d|" $value $value $value }}"#, 2.26, "+0002.3|     2|2    |"),
            (r#"{{ printf "%06.1f" $value }}"#, -2.26, "-002.3"),
            (r#"{{ printf "%% %.2e\n" $value }}"#, 1234.0, "% 1.23e+03\n"),
            ("{{ printf `%q at %.2s` $labels.absent (humanize $value) }}", 1234.0, r#""" at 1."#),
            (r#"a {{- "new york" | title -}} !"#, 0.0, "aNew York!"),
            ("[{{ $labels.absent }}]", 0.0, "[]"),
        ];
        for (template, value, expected) in cases {
            assert_eq!(filled(template, value), expected);
        }
    }

    #[test]
    fn a_key_that_looks_like_a_template_is_not_one() {
        assert_eq!(filled("{{ $labels.customer }}!", 1.0), "{{ $value }}!");
    }

    #[test]
    fn an_action_that_is_not_understood_stays_as_written() {
        for template in [
            "a {{ range .Alerts }} b",
            "{{ $value | nonsense }}",
            "{{ $value",
            "{{ ($value }}",
            r#"{{ printf "%f }}"#,
            r#"{{ $value | printf "%999999999f" }}"#,
            r#"{{ $value | printf "%é" }}"#,
        ] {
            assert_eq!(filled(template, 1.0), template);
        }
    }
}

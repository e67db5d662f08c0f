//! The templates in annotations: the part of Prometheus's that alerting rules use in practice.
//!
//! An action is `$value` or `$labels.NAME`, passed through any number of formatting functions. A file with any
//! other action is refused, so that the mistake is not first seen in a page.

use std::collections::BTreeMap;

use crate::error::Mistake;

type Labels = BTreeMap<String, String>;

#[derive(Clone)]
enum Value {
    Number(f64),
    Text(String),
}

/// Finds the first action that cannot be filled in, in an alert that has these labels.
pub(crate) fn check(template: &str, label_names: &[String]) -> Result<(), Mistake> {
    let labels: Labels = label_names.iter().map(|name| (name.clone(), "0".into())).collect();
    let mut end = 0;
    while let Some(start) = template[end..].find("{{").map(|at| end + at) {
        let Some((action, _)) = template[start + 2..].split_once("}}") else {
            return Err(Mistake::new(&(start..start + 2), "this `{{` is never closed", "add `}}`"));
        };
        end = start + action.len() + 4;
        let mut named = action.split([' ', '|']).filter_map(label_name);
        if let Some(name) = named.find(|name| !labels.contains_key(*name)) {
            return Err(Mistake::unknown(&(start..end), "label", name, labels.keys().map(String::as_str)));
        }
        if evaluate(action, &labels, 0.0).is_none() {
            let help = "write `$value` or `$labels.NAME`, and pass it to humanize, humanize1024, humanizePercentage, \
                        humanizeDuration, toUpper, toLower or printf with one verb";
            return Err(Mistake::new(&(start..end), "this template cannot be filled in", help));
        }
    }
    Ok(())
}

fn label_name(operand: &str) -> Option<&str> {
    operand.strip_prefix("$labels.").or_else(|| operand.strip_prefix(".Labels."))
}

/// Replaces each `{{ … }}` in a text. What an action gives is never read as a template again.
///
/// An action that fails, as when a label that is not a number is formatted as one, is left as it was written.
pub fn fill(template: &str, labels: &Labels, value: Option<f64>) -> String {
    let (mut filled, mut rest) = (String::new(), template);
    while let Some((before, after)) = rest.split_once("{{")
        && let Some((action, after)) = after.split_once("}}")
    {
        filled += before;
        filled += &match evaluate(action, labels, value.unwrap_or(f64::NAN)) {
            Some(result) => result.into_text(),
            None => format!("{{{{{action}}}}}"),
        };
        rest = after;
    }
    filled + rest
}

fn evaluate(action: &str, labels: &Labels, value: f64) -> Option<Value> {
    let operand = |word: &str| match word {
        "$value" | ".Value" => Some(Value::Number(value)),
        _ => Some(Value::Text(labels.get(label_name(word)?).cloned().unwrap_or_default())),
    };
    let mut stages = action.split('|').map(str::trim);
    let first = stages.next()?;
    // `humanize $value` means the same as `$value | humanize`.
    let start = match first.rsplit_once(' ') {
        Some((function, argument)) => call(function.trim(), operand(argument)?)?,
        None => operand(first)?,
    };
    stages.try_fold(start, |argument, function| call(function, argument))
}

fn call(function: &str, argument: Value) -> Option<Value> {
    let text = match function {
        "toUpper" => argument.into_text().to_uppercase(),
        "toLower" => argument.into_text().to_lowercase(),
        "humanize" => humanize(argument.number()?, ""),
        "humanize1024" => {
            let (number, prefix) =
                scale(argument.number()?, 1024.0, &["", "ki", "Mi", "Gi", "Ti", "Pi", "Ei"]);
            format!("{}{prefix}", significant(number, 4))
        }
        "humanizePercentage" => format!("{}%", significant(argument.number()? * 100.0, 4)),
        "humanizeDuration" => humanize_duration(argument.number()?),
        _ => printf(function.strip_prefix("printf")?.trim().strip_prefix('"')?.strip_suffix('"')?, argument)?,
    };
    Some(Value::Text(text))
}

/// A format with one verb: `%v`, `%s`, `%f` or `%g`, the last two with an optional precision.
fn printf(format: &str, argument: Value) -> Option<String> {
    let (before, rest) = format.split_once('%')?;
    let (precision, rest) = rest.split_at(rest.find(|letter: char| letter.is_ascii_alphabetic())?);
    let (verb, after) = rest.split_at(1);
    let digits =
        if precision.is_empty() { None } else { Some(precision.strip_prefix('.')?.parse::<u8>().ok()?) };
    let text = match (verb, digits) {
        ("v" | "s" | "g", None) => argument.into_text(),
        ("g", Some(digits)) => significant(argument.number()?, digits.into()),
        ("f", digits) => format!("{:.*}", digits.unwrap_or(6).into(), argument.number()?),
        _ => return None,
    };
    Some(format!("{before}{text}{}", after.replace("%%", "%")))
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
        fill(template, &[("customer".into(), "{{ $value }}".into())].into(), Some(value))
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
            r#"{{ $value | printf "%é" }}"#,
        ] {
            assert_eq!(filled(template, 1.0), template);
        }
    }
}

//! Fields that hold all the labels of a scraped series, so that a rule can have one alert for each series.
//!
//! `__series__` is a text such as `{code="500", job="api"}`. `__series__without__code` is the same but for that label,
//! as PromQL's `without (code)` groups. `scrape` gives each such field that the rules declare, and a page has each of the labels in it.

use std::fmt::Write;
use std::sync::LazyLock;

use regex::Regex;

use crate::RuleSet;

const ALL: &str = "__series__";
const WITHOUT: &str = "__series__without__";
const BETWEEN: &str = "__";

/// One label of such a text. A name that is no plain word is quoted, and is not captured.
static LABEL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)(?:([a-zA-Z_][a-zA-Z0-9_]*)|"(?:[^"\\]|\\.)*")="((?:[^"\\]|\\.)*)""#)
        .expect("it is valid")
});
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?s)\\(.)").expect("it is valid"));

/// One such field.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeriesField {
    /// Its name, which is also its key in a record.
    pub name: String,
    left_out: Vec<String>,
}

impl SeriesField {
    /// The field of this name, if that is of this kind.
    pub fn named(name: &str) -> Option<Self> {
        let left_out = match name {
            ALL => Vec::new(),
            _ => name.strip_prefix(WITHOUT)?.split(BETWEEN).map(String::from).collect(),
        };
        Some(Self { name: name.into(), left_out })
    }

    /// The name of the field that leaves out these labels. `None` if their underscores would make it mean others.
    pub fn name_without<'a>(labels: impl Iterator<Item = &'a str>) -> Option<String> {
        let labels = Vec::from_iter(labels);
        let name = if labels.is_empty() { ALL.into() } else { WITHOUT.to_owned() + &labels.join(BETWEEN) };
        (Self::named(&name)?.left_out == labels).then_some(name)
    }

    /// What it holds for a series with these labels, which are in order. A histogram's buckets are one series.
    pub fn value<'a>(&self, labels: impl IntoIterator<Item = (&'a String, &'a String)>) -> String {
        let quoted = |text: &str| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
        let mut text = String::new();
        for (name, value) in labels {
            if value.is_empty() || ["le", "__name__"].contains(&name.as_str()) || self.left_out.contains(name)
            {
                continue;
            }
            let is_word = name.starts_with(|first: char| !first.is_ascii_digit())
                && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_');
            let (comma, name) =
                (if text.is_empty() { "" } else { ", " }, if is_word { name.clone() } else { quoted(name) });
            write!(text, "{comma}{name}={}", quoted(value)).expect("a string takes any text");
        }
        format!("{{{text}}}")
    }
}

/// The labels in such a field's value, as far as every Alertmanager accepts their names.
pub fn labels_in(value: &str) -> impl Iterator<Item = (String, String)> {
    let label =
        |it: regex::Captures| Some((it.get(1)?.as_str().into(), ESCAPE.replace_all(&it[2], "$1").into()));
    LABEL.captures_iter(value).filter_map(label)
}

impl RuleSet {
    /// Its fields of this kind.
    pub fn series_fields(&self) -> Vec<SeriesField> {
        self.fields().iter().filter_map(|field| SeriesField::named(&field.path)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn labels(pairs: &[(&str, &str)]) -> BTreeMap<String, String> {
        pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect()
    }

    #[test]
    fn a_value_has_all_labels_but_those_that_its_field_leaves_out() {
        let field = SeriesField::named(&SeriesField::name_without(["code", "pod_name"].into_iter()).unwrap())
            .unwrap();
        let series = labels(&[
            ("code", "500"),
            ("job", "api"),
            ("le", "1"),
            ("pod", "a"),
            ("pod_name", "b"),
            ("x", ""),
        ]);
        assert_eq!(field.value(&series), r#"{job="api", pod="a"}"#);
        assert_eq!(SeriesField::name_without(["a__b"].into_iter()), None);
        assert_eq!(SeriesField::named("series"), None);
    }

    #[test]
    fn no_text_in_a_label_passes_for_another_label() {
        let plain = [("a", "x\", severity=\"page\\"), ("b", "line\nbreak")];
        let value =
            SeriesField::named(ALL).unwrap().value(&labels(&[plain[0], plain[1], ("a\", team=\"b", "c")]));
        assert_eq!(BTreeMap::from_iter(labels_in(&value)), labels(&plain));
    }
}

//! One line of Prometheus's text format or of OpenMetrics. Whatever either allows is read.

use std::borrow::Cow;
use std::collections::BTreeMap;

/// A series' labels, with its metric's name as `__name__`.
pub type Labels = BTreeMap<String, String>;

/// The label that holds a metric's name, as in Prometheus.
pub const NAME: &str = "__name__";
const BLANKS: [char; 3] = [' ', '\t', '\r'];

/// The series and the value at the start of `text`. A timestamp and an exemplar are passed over, and a value that is no
/// number is NaN. A label's value may hold a raw newline, so `text` goes on to the page's end.
pub fn parse(text: &str) -> Option<(Labels, f64)> {
    let (name, mut rest) = word(text)?;
    let mut labels = Labels::from([(NAME.into(), name)]);
    if let Some(mut inside) = rest.strip_prefix('{') {
        rest = loop {
            inside = inside.trim_start_matches([' ', '\t', ',']);
            if let Some(after) = inside.strip_prefix('}') {
                break after;
            }
            let (label, after) = word(inside).filter(|(label, _)| !label.is_empty())?;
            let (label, value) = match after.strip_prefix('=').map(|it| it.trim_start_matches(BLANKS)) {
                Some(value) => (label, value),
                // A name that needs quotes stands among the labels.
                None => (NAME.into(), Some(inside).filter(|_| labels[NAME].is_empty())?),
            };
            let value = word(value).filter(|_| value.starts_with('"'))?;
            inside = value.1;
            labels.insert(label, value.0);
        };
    }
    labels.retain(|label, value| !value.is_empty() || label == NAME);
    Some((labels, word(rest)?.0.parse().unwrap_or(f64::NAN)))
}

/// A bare or quoted word, and what follows it, both without blanks around them. As in Prometheus, a backslash that
/// begins no escape stands for itself.
pub fn word(text: &str) -> Option<(String, &str)> {
    let text = text.trim_start_matches(BLANKS);
    let Some(quoted) = text.strip_prefix('"') else {
        let (word, rest) = text.split_at(text.find(|it| " \t\r\n{}=,\"".contains(it)).unwrap_or(text.len()));
        return Some((word.into(), rest.trim_start_matches(BLANKS)));
    };
    let (mut word, mut chars) = (String::new(), quoted.chars());
    loop {
        match chars.next()? {
            '"' => return Some((word, chars.as_str().trim_start_matches(BLANKS))),
            '\\' => match chars.next()? {
                'n' => word.push('\n'),
                escaped @ ('\\' | '"') => word.push(escaped),
                other => word.extend(['\\', other]),
            },
            other => word.push(other),
        }
    }
}

/// A name as an exporter gives it to a Prometheus that takes no UTF-8.
pub fn with_underscores(name: &str) -> String {
    name.replace(|it: char| !it.is_ascii_alphanumeric() && it != ':', "_")
}

/// Those of some labels that such a Prometheus knows by another name, each with that name unless it is taken.
pub fn aliases(labels: &Labels) -> impl Iterator<Item = (&String, String)> {
    let is_plain =
        |(at, it): (usize, char)| it.is_ascii_alphabetic() || it == '_' || at > 0 && it.is_ascii_digit();
    let odd = labels.keys().filter(move |name| !name.char_indices().all(is_plain));
    odd.map(move |name| (name, name.char_indices().map(|it| if is_plain(it) { it.1 } else { '_' }).collect()))
        .filter(|(_, alias)| !labels.contains_key(alias))
}

/// Some labels under the names that such a Prometheus knows.
pub fn renamed(labels: &Labels) -> Cow<'_, Labels> {
    let mut renamed = Cow::Borrowed(labels);
    for (name, alias) in aliases(labels) {
        renamed.to_mut().remove(name);
        renamed.to_mut().insert(alias, labels[name].clone());
    }
    renamed
}

//! An explanation in a few lines, for a page.

use std::time::{Duration, UNIX_EPOCH};

use safezone_notify::short;
use safezone_protocol::Tick;

use crate::json::{ExplainedRow, Explanation};

/// A page is read on a phone.
const VALUE_CHARS: usize = 100;

pub fn words(explanation: &Explanation) -> String {
    let line = |row: &ExplainedRow| {
        let value = |name: &String| match row.values.get(name).and_then(Option::as_ref) {
            Some(text) if text.chars().count() > VALUE_CHARS => {
                format!("{name}={:?}…", String::from_iter(text.chars().take(VALUE_CHARS)))
            }
            Some(text) => format!("{name}={text:?}"),
            None => format!("no {name}"),
        };
        let values = Vec::from_iter(explanation.by.iter().map(value)).join(" ");
        let own = row.value.map_or(String::new(), |value| format!(", whose value is {}", short(value)));
        let without =
            row.value_without.map_or(String::new(), |value| format!("; without them it is {}", short(value)));
        format!("{values}: {} records{own}{without}", row.records)
    };
    // No row pushes a total that is too low.
    let has_culprit = explanation.rows.iter().any(|row| row.pushes_across);
    let culprits = Vec::from_iter(explanation.rows.iter().filter(|row| row.pushes_across == has_culprit));
    let time = humantime::format_rfc3339_seconds(
        UNIX_EPOCH + Duration::from_millis(Tick(explanation.covers.tick).end_ms()),
    );
    let left_out = explanation.covers.missing_sites.len() + explanation.covers.excluded_sites.len();
    let notes = [
        Some(format!("As of {time}")),
        (left_out > 0).then(|| {
            format!("from {} of {} sites", explanation.covers.sites, explanation.covers.sites + left_out)
        }),
        explanation.covers.cut_short_at_tick.map(|_| "over the recent part of the window".into()),
        (explanation.proved_rows < culprits.len()).then(|| "and other rows may do more".into()),
    ];
    let notes = Vec::from_iter(notes.into_iter().flatten()).join(", ");
    Vec::from_iter(culprits.into_iter().map(line).chain([notes])).join("\n")
}

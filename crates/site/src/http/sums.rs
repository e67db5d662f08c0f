//! The window's sums, for whoever would rather scrape them.

use std::collections::BTreeSet;
use std::fmt::{self, Write};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use safezone_net::http::{ApiError, Holds};
use safezone_protocol::{Caveat, SealedTick};

use super::Api;
use crate::lock;

const TEXT_FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";
const GROUPS_PER_PART: usize = 200;

/// About what compressing one answer takes.
const GZIP_BYTES: usize = 400 << 10;

/// Each distinct sum over its window at the last sealed tick, in Prometheus's text format.
///
/// A sum that several rules share is given once, under the first of them.
#[utoipa::path(
    get,
    path = "/v1/sums",
    responses(
        (status = 200, description = "The sums", body = String, content_type = "text/plain"),
        (status = 503, description = "No tick has been sealed yet")
    )
)]
pub(super) async fn sums(State(api): State<Arc<Api>>) -> Result<impl IntoResponse, ApiError> {
    let sealed = lock(&api.shared.sealed).clone();
    let sealed = sealed.ok_or_else(|| ApiError::unavailable("no tick has been sealed yet; try again"))?;
    let mut text = String::new();
    write_sums(&mut text, &sealed).expect("a string takes any write");
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], Extension(Holds(text.len() + GZIP_BYTES)), text))
}

fn write_sums(text: &mut String, sealed: &SealedTick) -> fmt::Result {
    write_gauge_head(text, "safezone_window_tick", "The last tick of these windows.")?;
    writeln!(text, "safezone_window_tick {}", sealed.tick)?;
    write_gauge_head(text, "safezone_window_incomplete_rules", "Rules whose sums lack some input.")?;
    writeln!(text, "safezone_window_incomplete_rules {}", sealed.incomplete_rules())?;
    write_gauge_head(
        text,
        "safezone_window_value",
        "One sum over one window, in its fields' smallest units.",
    )?;
    let mut written = BTreeSet::new();
    for rule in sealed.rules.rules().iter().filter(|rule| !rule.is_incoming) {
        let sums = rule
            .pane_indexes
            .iter()
            .zip(&rule.windows)
            .zip(&rule.sum_names)
            .zip(&sealed.sums[rule.range.clone()]);
        for ((_, name), sum) in sums.filter(|((identity, _), _)| written.insert(*identity)) {
            let name = escape(name);
            writeln!(text, r#"safezone_window_value{{rule="{}",sum="{name}"}} {sum}"#, rule.name)?;
        }
    }
    Ok(())
}

/// One keyed rule's sums for each watched group, in Prometheus's text format.
///
/// They are as of the last tick for which groups were sealed, `safezone_group_tick`. A group has a label for each record
/// field in `by`. If the sums are incomplete, or some groups are not watched, `safezone_group_incomplete` says why.
#[utoipa::path(
    get,
    path = "/v1/sums/{rule}",
    params(("rule" = String, Path, description = "A rule that is grouped by record fields")),
    responses(
        (status = 200, description = "The sums", body = String, content_type = "text/plain"),
        (status = 404, description = "No such rule is running, or its groups have not been sealed yet")
    )
)]
pub(super) async fn group_sums(
    State(api): State<Arc<Api>>,
    Path(name): Path<String>,
) -> Result<impl IntoResponse, ApiError> {
    let (sealed, rules) = (lock(&api.shared.sealed_groups).get(&name).cloned(), api.shared.rules());
    let (sealed, rule) =
        sealed.zip(rules.rules().iter().find(|rule| rule.name == name)).ok_or_else(|| {
            ApiError::new(StatusCode::NOT_FOUND, "this site has sealed no groups for a rule of that name")
        })?;
    let fields = rule.by.iter().zip(&rule.by_names).filter(|(entry, _)| entry.field().is_some());
    let labels = label_names(fields.map(|(_, name)| name.as_str()));
    let sum_names: Vec<String> = sealed.sum_names.iter().map(|name| escape(name)).collect();
    let mut head = format!("safezone_group_tick{{rule=\"{name}\"}} {}\n", sealed.tick.0);
    if let Some(reason) = sealed.caveat.as_ref().map(Caveat::code) {
        head += &format!("safezone_group_incomplete{{rule=\"{name}\",reason=\"{reason}\"}} 1\n");
    }
    // A slow reader keeps this tick's table alive, long after the site has gone on to others.
    let holds = Holds(sealed.table.held_bytes() + GZIP_BYTES);
    // The text is many times the size of the table, so it is made a little at a time, as the reader takes it.
    let parts = (0..sealed.table.slots()).step_by(GROUPS_PER_PART).map(move |first| {
        let mut text = String::new();
        for (key, sums) in
            (first..sealed.table.slots()).take(GROUPS_PER_PART).filter_map(|slot| sealed.table.at(slot))
        {
            let group: String = labels
                .iter()
                .zip(key.values())
                .map(|(name, value)| format!(r#",{name}="{}""#, escape(value)))
                .collect();
            for (sum_name, sum) in sum_names.iter().zip(sums) {
                writeln!(text, r#"safezone_group_value{{rule="{name}",sum="{sum_name}"{group}}} {sum}"#)?;
            }
        }
        Ok::<_, fmt::Error>(text)
    });
    Ok((
        [(CONTENT_TYPE, TEXT_FORMAT)],
        Extension(holds),
        Body::from_stream(futures::stream::iter([Ok(head)].into_iter().chain(parts))),
    ))
}

/// Prometheus allows fewer names than a field may have, and none twice. As in an alert, such a name gets `group_` in front.
fn label_names<'a>(fields: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    let mut names = Vec::new();
    for field in fields {
        let mut name = field.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
        while ["rule", "sum", "__name__"].contains(&name.as_str())
            || names.contains(&name)
            || name.starts_with(|first: char| first.is_ascii_digit())
        {
            name.insert_str(0, "group_");
        }
        names.push(name);
    }
    names
}

fn escape(text: &str) -> String {
    text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n")
}

fn write_gauge_head(text: &mut String, name: &str, help: &str) -> fmt::Result {
    writeln!(text, "# HELP {name} {help}\n# TYPE {name} gauge")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_groups_labels_are_valid_and_distinct_whatever_its_fields_are_called() {
        let names = super::label_names(["host", "rule", "sum", "3ds", "a-b", "a_b"]);
        assert_eq!(names, ["host", "group_rule", "group_sum", "group_3ds", "a_b", "group_a_b"]);
    }
}

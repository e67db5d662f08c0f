//! The window's sums, for whoever would rather scrape them.

use std::collections::BTreeSet;
use std::fmt::{self, Write};
use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use safezone_net::http::ApiError;
use safezone_protocol::SealedTick;

use super::Api;
use crate::lock;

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
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

fn write_sums(text: &mut String, sealed: &SealedTick) -> fmt::Result {
    write_gauge_head(text, "safezone_window_tick", "The last tick of these windows.")?;
    writeln!(text, "safezone_window_tick {}", sealed.tick)?;
    write_gauge_head(text, "safezone_window_incomplete_rules", "Rules whose sums lack some input.")?;
    writeln!(text, "safezone_window_incomplete_rules {}", sealed.caveats.len())?;
    write_gauge_head(
        text,
        "safezone_window_value",
        "One sum over one window, in its fields' smallest units.",
    )?;
    let mut written = BTreeSet::new();
    for rule in sealed.rules.rules() {
        let sums = rule
            .pane_indexes
            .iter()
            .zip(&rule.windows)
            .zip(&rule.sum_names)
            .zip(&sealed.sums[rule.range.clone()]);
        for ((_, name), sum) in sums.filter(|((identity, _), _)| written.insert(*identity)) {
            let name = name.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            writeln!(text, r#"safezone_window_value{{rule="{}",sum="{name}"}} {sum}"#, rule.name)?;
        }
    }
    Ok(())
}

fn write_gauge_head(text: &mut String, name: &str, help: &str) -> fmt::Result {
    writeln!(text, "# HELP {name} {help}\n# TYPE {name} gauge")
}

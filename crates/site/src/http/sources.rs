//! What a request says of its [source](crate::sources), and the calls that list and retire sources.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::{StatusCode, Uri};
use safezone_net::http::ApiError;
use safezone_protocol::TICK_MS;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use crate::lock;
use crate::sources::{self, MAX_NAME_BYTES, Notice};

/// The sources that the site waits for, by name. Its rules are not SAFE while one is `down`.
#[utoipa::path(get, path = "/v1/sources", operation_id = "list_sources",
    responses((status = 200, body = BTreeMap<String, sources::State>)),
)]
pub(super) async fn list(State(api): State<Arc<Api>>) -> Json<BTreeMap<String, sources::State>> {
    let tick = api.now().tick();
    let sources = &mut lock(&api.shared.intake).sources;
    // Silence is otherwise noticed only as ticks are sealed, which a stalled disk holds up.
    sources.gaps(tick);
    Json(sources.states())
}

/// Says how a source is, with no batch. It is for a shipper that keeps its input while it is away, so its return leaves a gap only where that is too old.
#[utoipa::path(put, path = "/v1/sources", operation_id = "hear_source", params(Notice),
    responses((status = 204, description = "It is waited for")),
)]
pub(super) async fn heartbeat(State(api): State<Arc<Api>>, uri: Uri) -> Result<StatusCode, ApiError> {
    let source = api.source_of(&uri)?.ok_or_else(|| ApiError::bad_request("name it with ?source=NAME"))?;
    let tick = api.now().tick();
    let decoders = api.decoders();
    lock(&api.shared.intake).hear_caught_up(tick, source.notice, &decoders.rules);
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Named {
    /// Its name.
    source: String,
    /// Of several that give that name, the one that gives this `shipper`.
    shipper: Option<String>,
}

/// Retires a source that has been taken out of service. It is waited for again if it sends another batch.
#[utoipa::path(delete, path = "/v1/sources", operation_id = "retire_source", params(Named),
    responses((status = 204, description = "It is retired"), (status = 404, description = "No source has that name")),
)]
pub(super) async fn retire(State(api): State<Arc<Api>>, uri: Uri) -> Result<StatusCode, ApiError> {
    let Named { source, shipper } =
        Query::try_from_uri(&uri).map_err(|error| ApiError::bad_request(error.body_text()))?.0;
    let tick = api.now().tick();
    let intake = &mut *lock(&api.shared.intake);
    let listed = shipper.map_or(Some(source.clone()), |shipper| intake.sources.listed_as(&source, &shipper));
    let is_known = listed.is_some_and(|name| intake.sources.retire(tick, &name, &mut intake.gaps));
    let unknown =
        || ApiError::not_found(format!("no source is named {source:?}; GET /v1/sources lists them"));
    is_known.then_some(StatusCode::NO_CONTENT).ok_or_else(unknown)
}

#[derive(Deserialize)]
struct End {
    #[serde(default)]
    to_age_ms: u64,
}

pub struct Source {
    notice: Notice,
    age_ms: Option<u64>,
    end_unix_ms: u64,
    /// Whether its records stand for too long a time to count in one tick of the shortest window.
    is_backlog: bool,
    /// How often it should send, at the least.
    pub longest_interval_ms: u32,
    /// Whether any rule does.
    pub counts_lines: bool,
}

impl Source {
    /// The end of the interval that it covers, in the fleet's time.
    pub fn end_unix_ms(&self) -> u64 {
        self.end_unix_ms
    }
}

impl Api {
    pub(super) fn source_of(&self, uri: &Uri) -> Result<Option<Source>, ApiError> {
        if !form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
            .any(|(name, _)| name == "source")
        {
            return Ok(None);
        }
        let notice =
            Query::<Notice>::try_from_uri(uri).map_err(|error| ApiError::bad_request(error.body_text()))?.0;
        let End { to_age_ms } =
            Query::try_from_uri(uri).map_err(|error| ApiError::bad_request(error.body_text()))?.0;
        if notice.source.len() > MAX_NAME_BYTES {
            return Err(ApiError::bad_request(format!("a source's name has at most {MAX_NAME_BYTES} bytes")));
        }
        if !lock(&self.shared.intake).sources.admits(&notice.source) {
            return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, "the site has too many sources"));
        }
        // As for late records, a shipper may have either this machine's clock or the fleet's time.
        let age_ms = notice.age_ms(self.now().unix_ms.min(safezone_net::now().unix_ms));
        let shortest_ms = self.decoders().rules.shortest_window_ticks() * TICK_MS;
        let is_backlog = notice.least_window_ms(age_ms) > shortest_ms;
        Ok(Some(Source {
            age_ms,
            end_unix_ms: self.now().unix_ms.saturating_sub(to_age_ms),
            notice,
            is_backlog,
            longest_interval_ms: sources::longest_interval_ms(shortest_ms),
            counts_lines: self.decoders().rules.rules().iter().any(|rule| rule.counts_lines()),
        }))
    }

    /// Its batch is durable.
    pub(super) fn hear(&self, Source { notice, age_ms, is_backlog, .. }: Source) {
        let tick = self.now().tick();
        let mut intake = lock(&self.shared.intake);
        let missed = intake.sources.hear(tick, notice, age_ms, is_backlog);
        intake.gaps.extend(missed);
    }
}

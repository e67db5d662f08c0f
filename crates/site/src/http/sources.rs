//! What a request says of its [source](crate::sources), and the calls that list and retire sources.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::{StatusCode, Uri};
use safezone_ingest::TimeFields;
use safezone_net::http::ApiError;
use safezone_protocol::source_lists::MAX_SOURCES;
use safezone_protocol::{TICK_MS, Tick};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use crate::lock;
use crate::receipts::Acknowledged;
use crate::sources::{self, Claim, Delivery, Lines, Notice};

/// The sources that the site waits for, by name. One that lags is `down`.
#[utoipa::path(get, path = "/v1/sources", operation_id = "list_sources",
    responses((status = 200, body = BTreeMap<String, sources::State>)),
)]
pub(super) async fn list(State(api): State<Arc<Api>>) -> Json<BTreeMap<String, sources::State>> {
    let tick = api.now().tick();
    Json(lock(&api.shared.intake).sources.states(tick))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Loss {
    /// The source has lost records of the last so many milliseconds.
    gap_ms: Option<u64>,
}

/// Covers an interval in which a source has no records to send. With no `from_age_ms`, it covers all the time since the last.
#[utoipa::path(put, path = "/v1/sources", operation_id = "hear_source", params(Notice, Loss),
    responses((status = 204, description = "It is waited for")),
)]
pub(super) async fn heartbeat(State(api): State<Arc<Api>>, uri: Uri) -> Result<StatusCode, ApiError> {
    let claim =
        api.claim_of(&uri, false)?.ok_or_else(|| ApiError::bad_request("name it with ?source=NAME"))?;
    let Loss { gap_ms } =
        Query::try_from_uri(&uri).map_err(|error| ApiError::bad_request(error.body_text()))?.0;
    let delivery =
        Delivery { claim: Some(claim), lost_ticks: gap_ms.map(|ms| ms / TICK_MS), ..Delivery::default() };
    let tick = api.now().tick();
    lock(&api.shared.intake).sources.hear(tick, delivery);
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
    let intake = &mut *lock(&api.shared.intake);
    let listed = shipper.map_or(Some(source.clone()), |shipper| intake.sources.listed_as(&source, &shipper));
    let is_known = listed.is_some_and(|name| intake.sources.retire(&name));
    let unknown =
        || ApiError::not_found(format!("no source is named {source:?}; GET /v1/sources lists them"));
    is_known.then_some(StatusCode::NO_CONTENT).ok_or_else(unknown)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Process {
    /// The name of its source.
    source: String,
    /// The `shipper` that it gave.
    shipper: String,
}

/// How far a process and those that followed it have come. A shipper asks that of the one whose saved state it begins with.
#[utoipa::path(get, path = "/v1/sources/progress", operation_id = "source_progress", params(Process),
    responses((status = 200, body = sources::Progress), (status = 404, description = "That process is not known")),
)]
pub(super) async fn progress(
    State(api): State<Arc<Api>>,
    uri: Uri,
) -> Result<Json<sources::Progress>, ApiError> {
    let Process { source, shipper } =
        Query::try_from_uri(&uri).map_err(|error| ApiError::bad_request(error.body_text()))?.0;
    let tick = api.now().tick();
    let progress = lock(&api.shared.intake).sources.progress(tick, &source, &shipper);
    progress
        .map(Json)
        .ok_or_else(|| ApiError::not_found(format!("{source:?} has had no such process lately")))
}

/// What the site asks of its sources.
pub(super) struct Wishes {
    /// The longest interval at which a source should send. With a longer one, steady input would not look steady.
    pub longest_interval_ms: u32,
    /// Whether a rule adds up `__line__`, and so has a use for records of the weight 0.
    pub counts_lines: bool,
    /// The declared fields that hold a scraped series' labels.
    pub series_fields: Vec<String>,
    pub times: Option<TimeFields>,
}

impl Api {
    pub(super) fn wishes(&self) -> Wishes {
        let rules = &self.decoders().rules;
        Wishes {
            longest_interval_ms: sources::longest_interval_ms(rules.shortest_window_ticks() * TICK_MS),
            counts_lines: rules.rules().iter().any(|rule| rule.counts_lines()),
            series_fields: rules.series_fields().into_iter().map(|field| field.name).collect(),
            times: TimeFields::of(rules),
        }
    }

    /// What a request says that it covers, if it names a source.
    pub(super) fn claim_of(&self, uri: &Uri, has_batch: bool) -> Result<Option<Claim>, ApiError> {
        let Some(notice) = Notice::parse(uri.query().unwrap_or_default()).map_err(ApiError::bad_request)?
        else {
            return Ok(None);
        };
        if let Some(receipt) = notice.receipt.as_deref().and_then(Acknowledged::parse)
            && receipt.is_beyond(self.started_ms, lock(&self.shared.core).start.position)
        {
            self.shared.inbox.ask(|requests| requests.lacked.push((receipt, Tick::at(self.started_ms))));
        }
        let (now, wall_ms) = (self.now(), safezone_net::now().unix_ms);
        let claim = lock(&self.shared.intake).sources.read(notice, now, wall_ms, has_batch);
        let full = format!("this site has {MAX_SOURCES} sources; retire those that are gone");
        claim.map(Some).ok_or_else(|| ApiError::new(StatusCode::TOO_MANY_REQUESTS, full))
    }

    /// A whole body is of no use, and stands for so many records. A named source's interval then stays uncovered, which says more.
    pub(super) fn note_refused_body(&self, uri: &Uri, records: u64) {
        if !matches!(Notice::parse(uri.query().unwrap_or_default()), Ok(Some(_))) {
            let (tick, lines) = (self.now().tick(), Some(Lines::refused(records)));
            lock(&self.shared.intake).sources.hear(tick, Delivery { lines, ..Delivery::default() });
        }
    }
}

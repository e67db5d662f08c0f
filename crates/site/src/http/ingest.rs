//! From a request to a durable batch.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, Request, State};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, StatusCode, Uri};
use axum::response::IntoResponse;
use safezone_ingest::{DecodeError, Decoded, Encoding, Format, Rejection};
use safezone_net::http::ApiError;
use safezone_protocol::LogId;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use utoipa::{IntoParams, ToSchema};

use super::{Api, body};
use crate::keys::{Key, Receipt};
use crate::log::columns;
use crate::writer::{Outcome, Refusal, Submission};

/// How often a body is read afresh because the rules changed under it.
const ATTEMPTS: usize = 3;

/// The answer to a batch that is durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// How many records were taken.
    pub accepted: u32,
    /// How many were malformed.
    pub rejected: u32,
    /// The tick that they count in.
    pub tick: u64,
    /// The site's log, in hex.
    pub log: String,
    /// The batch's place in that log.
    pub position: u64,
    /// The `line` and `reason` of the first few malformed records.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub errors: Vec<Rejection>,
}

impl Answer {
    /// The reasons are not logged, so those of a repeated batch come from reading the repeat.
    fn new(log: LogId, receipt: Receipt, mut errors: Vec<Rejection>) -> Self {
        let Receipt { accepted, rejected, tick, position } = receipt;
        errors.truncate(rejected as usize);
        Self { accepted, rejected, tick: tick.0, log: log.to_string(), position, errors }
    }
}

/// A request that has been read.
struct Upload<'a> {
    format: Format,
    encoding: Encoding,
    key: Option<Key>,
    body: body::Held<'a>,
    room: Arc<OwnedSemaphorePermit>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Options {
    /// With `body`, a request that has no `Idempotency-Key` takes the hash of its body as its key.
    #[param(inline)]
    key: Option<KeySource>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum KeySource {
    Body,
}

/// Takes a batch of records, and answers once it is durable.
#[utoipa::path(
    post,
    path = "/v1/records",
    params(Options, ("Idempotency-Key" = Option<String>, Header, description = "A repeat adds nothing")),
    request_body(content(
        (String = "application/x-ndjson"),
        (Vec<Object> = "application/json"),
        ("application/vnd.apache.arrow.stream")
    )),
    responses(
        (status = 200, description = "The batch is durable", body = Answer),
        (status = 400, description = "The records cannot be told apart"),
        (status = 413, description = "The body is too large"),
        (status = 415, description = "The format or encoding is not supported"),
        (status = 429, description = "The site is overloaded; try again"),
        (status = 503, description = "The disk failed; try again"),
        (status = 507, description = "The disk is full; try again")
    )
)]
pub(super) async fn records(State(api): State<Arc<Api>>, request: Request) -> Result<Json<Answer>, ApiError> {
    let taken = api.take(request, Format::of_records).await;
    taken.map(|(_, answer)| Json(answer)).map_err(|error| api.count(error))
}

/// Takes OpenTelemetry log records (OTLP/HTTP), and answers once they are durable.
#[utoipa::path(
    post,
    path = "/v1/logs",
    params(Options, ("Idempotency-Key" = Option<String>, Header, description = "A repeat adds nothing")),
    request_body(content(("application/x-protobuf"), (Object = "application/json"))),
    responses(
        (status = 200, description = "An ExportLogsServiceResponse"),
        (status = "default", description = "As for /v1/records, but a full disk is 503")
    )
)]
pub(super) async fn logs(
    State(api): State<Arc<Api>>,
    request: Request,
) -> Result<impl IntoResponse, ApiError> {
    let (format, answer) = api.take(request, Format::of_otlp).await.map_err(|error| match error.status {
        // OTLP's clients drop a batch on any 5xx but 502 to 504.
        StatusCode::INSUFFICIENT_STORAGE => api.count(ApiError::unavailable(error.message)),
        _ => api.count(error),
    })?;
    let (content_type, body) =
        safezone_ingest::otlp_response(format, answer.rejected as usize, &answer.errors);
    Ok(([(CONTENT_TYPE, content_type)], body))
}

impl Api {
    async fn take(
        &self,
        request: Request,
        format_of: fn(Option<&str>) -> Result<Format, DecodeError>,
    ) -> Result<(Format, Answer), ApiError> {
        let (head, body) = request.into_parts();
        let (body, room) = self.room.read(body).await?;
        let format = format_of(text(&head.headers, CONTENT_TYPE)).map_err(undecodable)?;
        let encoding = Encoding::of(text(&head.headers, CONTENT_ENCODING)).map_err(undecodable)?;
        let key = key(&head.headers, &head.uri, &body.bytes)?;
        let upload = Upload { format, encoding, key, body, room: Arc::new(room) };

        for _ in 0..ATTEMPTS {
            let (outcome, rejections) = self.submit(&upload)?;
            match outcome.await.map_err(|_| ApiError::unavailable("the site is stopping"))? {
                Ok((log, receipt)) => return Ok((format, Answer::new(log, receipt, rejections))),
                Err(Refusal::RulesChanged) => {}
                Err(refusal) => return Err(refused(&refusal)),
            }
        }
        Err(refused(&Refusal::RulesChanged))
    }

    /// Does all the work on a batch that needs no lock, and hands it to the writer.
    fn submit(&self, upload: &Upload<'_>) -> Result<(oneshot::Receiver<Outcome>, Vec<Rejection>), ApiError> {
        let (rules, decoder) = self.decoder();
        let Decoded { batch, rejected, rejections } =
            decoder.decode(upload.format, upload.encoding, &upload.body.bytes).map_err(undecodable)?;
        let mut pane = vec![0; rules.pane_keys().len()];
        rules.accumulate(&batch, &mut pane);
        let columns = columns::pack(&batch);
        // A compressed body can be smaller than its columns.
        let more_room = self.room.take(columns.len().saturating_sub(upload.body.bytes.len()))?;

        let (reply, outcome) = oneshot::channel();
        let (key, accepted, rejected) = (upload.key, batch.records as u32, rejected as u32);
        let _room = Box::new((Arc::clone(&upload.room), more_room));
        let submission = Submission { key, rules, accepted, rejected, columns, pane, reply, _room };
        self.shared.inbox.ask(|wishes| wishes.batches.push(submission));
        Ok((outcome, rejections))
    }

    fn count(&self, error: ApiError) -> ApiError {
        self.shared.metrics.refusals.get_or_create(&[("code", error.status.as_u16())]).inc();
        error
    }
}

fn key(headers: &HeaderMap, uri: &Uri, body: &[u8]) -> Result<Option<Key>, ApiError> {
    let options =
        Query::<Options>::try_from_uri(uri).map_err(|error| ApiError::bad_request(error.body_text()))?;
    let named = headers.get("idempotency-key").map(|name| name.as_bytes()).filter(|name| !name.is_empty());
    Ok(named.or(options.0.key.map(|KeySource::Body| body)).map(Key::of))
}

fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or("not ASCII"))
}

fn undecodable(error: DecodeError) -> ApiError {
    ApiError::new(
        StatusCode::from_u16(error.http_status()).unwrap_or(StatusCode::BAD_REQUEST),
        error.to_string(),
    )
}

fn refused(refusal: &Refusal) -> ApiError {
    let status = match refusal {
        Refusal::TooManyKeys => StatusCode::TOO_MANY_REQUESTS,
        Refusal::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        Refusal::RulesChanged | Refusal::Disk(_) => StatusCode::SERVICE_UNAVAILABLE,
    };
    ApiError::new(status, refusal.to_string())
}

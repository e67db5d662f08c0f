//! From a request to a durable batch.

use std::borrow::Cow;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, Request, State};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::IntoResponse;
use safezone_ingest::{DecodeError, Decoded, Encoding, Flaws, Format, LogFormat, Problem, TimeFields};
use safezone_net::http::ApiError;
use safezone_protocol::{LogId, Now, TICK_MS, Tick};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use utoipa::{IntoParams, ToSchema};

use super::body::{self, Unread};
use super::dating::Dating;
use super::{Api, retries};
use crate::inbox::{Inquiry, Outcome, Refusal, Submission};
use crate::keys::{FlawCounts, Key, Receipt};
use crate::lock;
use crate::log::columns;
use crate::receipts::Acknowledged;
use crate::sources::{Claim, Delivery, KeyCounts, Lines};
use crate::window::Pane;

/// How often a body is read afresh because the rules changed under it.
const ATTEMPTS: usize = 3;
/// The work of building a decoder grows with the square of the length of a path.
const MAX_PATH_BYTES: usize = 256;

/// The answer to a batch that is durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// How many records were taken.
    pub accepted: u32,
    /// How many were malformed.
    pub rejected: u32,
    /// How many were not taken, since they were outside every window, older than the rule file's `max_age`, or had a time that could not be read.
    #[serde(default)]
    pub late: u32,
    /// How many fields could not be read. Their records count without them.
    #[serde(default)]
    pub unreadable: u32,
    /// The first tick that they count in.
    pub tick: u64,
    /// If the batch is dated before that, its date. It counts until this tick leaves the window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dated_tick: Option<u64>,
    /// The site's log, in hex.
    pub log: String,
    /// The batch's place in that log.
    pub position: u64,
    /// The `line` and `reason` of the first few malformed records and unreadable fields.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub errors: Vec<Problem>,
    /// With `source`: the longest interval at which it should send. With a longer one, steady input would not look steady
    /// in the rules' shortest window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub longest_interval_ms: Option<u32>,
    /// With `source`: what to give as `receipt` with its later requests. It goes in a header, since it names the process,
    /// and a repeat must get the first answer's body from any process.
    #[serde(skip)]
    pub receipt: Option<String>,
    /// With `source`: whether a rule adds up `__line__`, and so a use for records of the weight 0.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub counts_lines: bool,
    /// With `source`: the declared fields that hold a scraped series' labels, such as `__series__`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub series_fields: Vec<String>,
    /// With `source`: the rule file's `time_field`, `duration_field` and `duration_unit_ns`, by which to date a backlog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub times: Option<TimeFields>,
    /// With `source`: whether this very body has no line that is a record or a flaw, even if the answer is an earlier body's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_no_records: bool,
}

impl Answer {
    /// The reasons are not logged, so those of a repeated batch come from reading the repeat.
    fn new(log: LogId, receipt: Receipt, mut errors: Vec<Problem>) -> Self {
        let Receipt { accepted, flaws: FlawCounts { rejected, late, unreadable }, age_ticks, tick, position } =
            receipt;
        errors.truncate(rejected as usize + unreadable as usize);
        Self {
            accepted,
            rejected,
            late,
            unreadable,
            tick: tick.0,
            dated_tick: (age_ticks > 0).then(|| (tick - u64::from(age_ticks)).0),
            log: log.to_string(),
            position,
            errors,
            longest_interval_ms: None,
            receipt: None,
            counts_lines: false,
            series_fields: Vec::new(),
            times: None,
            has_no_records: false,
        }
    }
}

/// A request that has been read.
struct Upload<'a> {
    format: Format,
    log_format: Option<LogFormat>,
    encoding: Encoding,
    key: Option<Key>,
    digest: Option<u64>,
    first_attempt_age_ms: Option<u64>,
    dating: Dating,
    claim: Option<Claim>,
    gap_ms: Option<u64>,
    weight_field: Option<String>,
    body: body::Held<'a>,
    room: Arc<OwnedSemaphorePermit>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Options {
    // Off by default. It makes a retry count once for a shipper that sends no key. That gain was not measured. It is
    // off because two batches that are alike byte for byte then count once. Turn it on for such a shipper, with a
    // time or a request id in each record. No journal entry weighs it; the end of journal/credentials.md notes that
    // risk.
    /// With `body`, a request that has no `Idempotency-Key` takes the hash of its body as its key.
    #[param(inline)]
    key: Option<KeySource>,
    /// A batch with no `source` is dated by its newest record that has a Unix time or one with a zone. With `true`, times without a
    /// zone count too, and a record whose time cannot be read is late. With `false`, the batch is dated by its arrival.
    check_age: Option<bool>,
    /// How the lines of a `text/x-log` body are laid out, as in `safezone tail --log-format`.
    log_format: Option<String>,
    /// The field in which each record says how many records it counts as, in place of the rule file's `weight_field`.
    weight_field: Option<String>,
    /// The shipper has lost records of the last so many milliseconds, or cannot read them. The site's rules get a gap.
    gap_ms: Option<u64>,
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
    params(Options, crate::sources::Notice, ("Idempotency-Key" = Option<String>, Header, description = "A repeat adds nothing"),
        ("Batch-Number" = Option<u32>, Header, description = "Rises with each batch under one key"),
        ("Batch-Digest" = Option<u64>, Header, description = "A hash of the batch, which a retry repeats"),
        ("First-Attempt-Age-Ms" = Option<u64>, Header, description = "How long ago this batch was first sent")),
    request_body(content(
        (String = "application/x-ndjson"),
        (Vec<Object> = "application/json"),
        (String = "text/x-log"),
        ("application/vnd.apache.arrow.stream")
    )),
    responses(
        (status = 200, description = "The batch is durable", body = Answer),
        (status = 400, description = "The records cannot be told apart"),
        (status = 409, description = "A higher Batch-Number has been taken, or another Batch-Digest"),
        (status = 410, description = "The first attempt was too long ago to tell whether it was taken"),
        (status = 413, description = "The body is too large"),
        (status = 415, description = "The format or encoding is not supported"),
        (status = 429, description = "The site is overloaded; try again"),
        (status = 503, description = "The disk failed; try again"),
        (status = 507, description = "The disk is full; try again")
    )
)]
pub(super) async fn records(
    State(api): State<Arc<Api>>,
    request: Request,
) -> Result<impl axum::response::IntoResponse, ApiError> {
    let uri = request.uri().clone();
    let taken = api.take(request, Format::of_records).await;
    let (_, mut answer) = taken.map_err(|error| api.count(&uri, error))?;
    Ok((answer.receipt.take().map(|it| [("safezone-receipt", it)]), Json(answer)))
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
    let uri = request.uri().clone();
    let (format, answer) = api.take(request, Format::of_otlp).await.map_err(|error| match error.status {
        // OTLP's clients drop a batch on any 5xx but 502 to 504.
        StatusCode::INSUFFICIENT_STORAGE => api.count(&uri, ApiError::unavailable(error.message)),
        _ => api.count(&uri, error),
    })?;
    let (rejected, late) = (answer.rejected as usize, answer.late as usize);
    let flaws = Flaws { rejected, late, unreadable: answer.unreadable as usize, problems: answer.errors };
    let (content_type, body) = safezone_ingest::otlp_response(format, &flaws);
    Ok(([(CONTENT_TYPE, content_type)], body))
}

impl Api {
    async fn take(
        &self,
        request: Request,
        format_of: fn(Option<&str>) -> Result<Format, DecodeError>,
    ) -> Result<(Format, Answer), ApiError> {
        let (head, body) = request.into_parts();
        let format = format_of(text(&head.headers, CONTENT_TYPE));
        let (body, room) = match self.room.read(body).await {
            Ok(read) => read,
            Err(unread) => {
                let error = self.unread(unread);
                let (Ok(format), Ok(key)) = (format, retries::key(&head.headers, None)) else {
                    return Err(error);
                };
                return Ok((format, self.first_answer_or(error, key, &head.headers).await?));
            }
        };
        let format = format.map_err(undecodable)?;
        let encoding = Encoding::of(text(&head.headers, CONTENT_ENCODING)).map_err(undecodable)?;
        let options = Query::<Options>::try_from_uri(&head.uri);
        let Options { key, check_age, log_format, weight_field, gap_ms } =
            options.map_err(|error| ApiError::bad_request(error.body_text()))?.0;
        if weight_field.as_ref().is_some_and(|path| !(1..=MAX_PATH_BYTES).contains(&path.len())) {
            return Err(ApiError::bad_request(format!(
                "weight_field takes the path of a field, of 1 to {MAX_PATH_BYTES} bytes"
            )));
        }
        let log_format = log_format.map(|text| parse_log_format(&text, format)).transpose()?;
        let hashed = key.map(|KeySource::Body| retries::undated(&body.bytes, encoding));
        let key = retries::key(&head.headers, hashed.as_deref())?;
        // An earlier release hashed the body as it came, and may have taken this batch just before an upgrade.
        if hashed.is_some_and(|hashed| matches!(hashed, Cow::Owned(_)))
            && let Some(earlier) =
                retries::key(&head.headers, Some(&body.bytes))?.filter(|it| Some(*it) != key)
            && let Some(Ok(answer)) = self.first_answer(earlier, None).await
        {
            return Ok((format, answer));
        }
        let digest = retries::digest(&head.headers)?;
        let first_attempt_age_ms = retries::first_attempt_age_ms(&head.headers)?;
        let mut claim = self.claim_of(&head.uri, true)?;
        if let Some(claim) = &mut claim {
            claim.batch_number = retries::number(&head.headers, retries::BATCH_NUMBER)?;
        }
        let wishes = claim.as_ref().map(|_| self.wishes());
        let times = wishes.as_ref().and_then(|it| it.times.clone());
        let longest_interval_ms = wishes.as_ref().map(|it| it.longest_interval_ms);
        let (counts_lines, series_fields) =
            wishes.map(|it| (it.counts_lines, it.series_fields)).unwrap_or_default();
        let upload = Upload {
            format,
            encoding,
            key,
            digest,
            first_attempt_age_ms,
            dating: Dating::new(claim.as_ref().map(Claim::end_unix_ms), check_age, self.now()),
            claim,
            gap_ms,
            weight_field,
            log_format,
            body,
            room: Arc::new(room),
        };

        for _ in 0..ATTEMPTS {
            let (outcome, problems, is_empty) = match self.submit(&upload).await {
                Ok(submitted) => submitted,
                Err(error) => return Ok((format, self.first_answer_or(error, key, &head.headers).await?)),
            };
            match outcome.await.map_err(|_| ApiError::unavailable("the site is stopping"))? {
                Ok((log, receipt)) => {
                    let Receipt { position, tick, .. } = receipt;
                    let acknowledged = Acknowledged { log, started_ms: self.started_ms, position, tick };
                    return Ok((
                        format,
                        Answer {
                            longest_interval_ms,
                            receipt: upload.claim.is_some().then(|| acknowledged.to_string()),
                            counts_lines,
                            series_fields,
                            times,
                            has_no_records: is_empty && upload.claim.is_some(),
                            ..Answer::new(log, receipt, problems)
                        },
                    ));
                }
                Err(Refusal::RulesChanged) => {}
                Err(refusal) => return Err(self.refused(&refusal)),
            }
        }
        Err(self.refused(&Refusal::RulesChanged))
    }

    /// A repeat gets the first answer whatever its body. Refusing it would tell the shipper that nothing was taken.
    async fn first_answer_or(
        &self,
        error: ApiError,
        key: Option<Key>,
        headers: &HeaderMap,
    ) -> Result<Answer, ApiError> {
        let Some(key) = key.filter(|_| is_for_good(&error)) else { return Err(error) };
        self.first_answer(key, retries::digest(headers)?).await.unwrap_or(Err(error))
    }

    async fn first_answer(&self, key: Key, digest: Option<u64>) -> Option<Result<Answer, ApiError>> {
        let (reply, first) = oneshot::channel();
        self.shared.inbox.ask(|requests| {
            // Those of clients that have hung up would pile up while the disk hangs.
            requests.inquiries.retain(|inquiry| !inquiry.reply.is_closed());
            requests.inquiries.push(Inquiry { key, digest, reply });
        });
        let first = first.await.ok()?.map_err(|refusal| self.refused(&refusal));
        Some(first.map(|(log, receipt)| Answer::new(log, receipt, Vec::new())))
    }

    /// Does all the work on a batch that needs no lock, and hands it to the writer. Also says whether the body has no records.
    async fn submit(
        &self,
        upload: &Upload<'_>,
    ) -> Result<(oneshot::Receiver<Outcome>, Vec<Problem>, bool), ApiError> {
        let (decoders, now) = (self.decoders(), self.now());
        let rules = Arc::clone(&decoders.rules);
        let (decoder, body) =
            (decoders.get(upload.dating.times(), upload.weight_field.as_deref()), &upload.body.bytes);
        let decoded = decoder.decode_within(
            &self.budget,
            upload.format,
            upload.log_format.as_ref(),
            upload.encoding,
            body,
        );
        let (mut decoded, charge) = decoded.map_err(|error| match error {
            DecodeError::NoRoom => self.unread(Unread::NoRoom),
            error => undecodable(error),
        })?;
        let (records, offered) = (decoded.batch.records as u64, weight_of(&decoded.batch));
        let time_steady_ms =
            upload.dating.apply(&mut decoded, &rules, now, safezone_net::machine_now().wall_ms);
        // A source's backlog that no window needs any more is no sign of trouble.
        let is_bygone = upload.claim.is_some() && time_steady_ms.is_none();
        if self.shared.is_too_far_ahead() {
            decoded.drop_all_as_late();
        }
        let Decoded { mut batch, flaws, .. } = decoded;
        batch.is_beside_a_log =
            upload.claim.as_ref().is_some_and(|it| lock(&self.shared.intake).sources.is_beside_a_log(it));
        let limit = self.room.max_body_bytes();
        let pane = Pane::within(&rules, &batch, limit);
        let pane =
            pane.ok_or_else(|| undecodable(DecodeError::TooLarge { limit, unit: "bytes of sums by key" }))?;
        let (accepted, columns) = (count(batch.records), columns::pack(&batch));
        let (input, excess_weight) = (count(batch.input()), rules.excess_weight(&batch));
        // A line that cannot be read has no weight, so it stands for as many records as the others do.
        let rejected = flaws.rejected as u64 * (offered / records.max(1)).max(1);
        let taken = weight_of(&batch);
        let mut lines = Lines::new(&rules, taken, pane.counted(&rules)).with_flaws(rejected, offered - taken);
        if upload.claim.is_some() {
            lines.keys = KeyCounts::of(&rules, &batch);
        }
        let delivery = Delivery {
            claim: upload.claim.clone(),
            lines: Some(lines).filter(|_| !is_bygone),
            has_batch: true,
            is_dropped: is_bygone && offered > 0,
            age_ticks: 0,
            lost_ticks: upload.gap_ms.map(|ms| ms / TICK_MS),
        };
        drop((batch, charge));
        // A compressed body can be smaller than its columns and sums.
        let (bytes, limit) = (columns.len() + pane.keyed_bytes(), self.room.most_for_one());
        if bytes > limit {
            return Err(undecodable(DecodeError::TooLarge { limit, unit: "bytes once it is read" }));
        }
        let more_room = self.room.take(bytes.saturating_sub(upload.body.bytes.len())).await;
        let more_room = more_room.map_err(|unread| self.unread(unread))?;

        let (reply, outcome) = oneshot::channel();
        let Flaws { rejected, late, unreadable, problems } = flaws;
        let submission = Submission {
            key: upload.key,
            digest: upload.digest,
            first_sent: upload
                .first_attempt_age_ms
                .map(|age_ms| Tick::at(now.unix_ms.saturating_sub(age_ms))),
            time_steady_ms,
            age_ticks: 0,
            rules,
            accepted,
            input,
            flaws: FlawCounts { rejected: count(rejected), late: count(late), unreadable: count(unreadable) },
            columns,
            pane,
            delivery,
            excess_weight,
            reply,
            _room: Box::new((Arc::clone(&upload.room), more_room)),
        };
        self.shared.inbox.submit(submission);
        Ok((outcome, problems, records == 0 && rejected == 0 && late == 0))
    }

    pub(super) fn now(&self) -> Now {
        lock(&self.shared.core).now()
    }

    fn unread(&self, unread: Unread) -> ApiError {
        match unread {
            Unread::TooLarge(_) => ApiError::new(unread.status(), unread.to_string()),
            _ => self.unable(unread.status(), unread.to_string()),
        }
    }

    fn refused(&self, refusal: &Refusal) -> ApiError {
        let reason = refusal.to_string();
        match refusal {
            Refusal::Overtaken => ApiError::new(StatusCode::CONFLICT, reason),
            Refusal::Forgotten => ApiError::new(StatusCode::GONE, reason),
            Refusal::TooHeavy => ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, reason),
            Refusal::TooManyKeys => self.unable(StatusCode::TOO_MANY_REQUESTS, reason),
            Refusal::DiskFull => self.unable(StatusCode::INSUFFICIENT_STORAGE, reason),
            Refusal::RulesChanged | Refusal::Disk(_) => self.unable(StatusCode::SERVICE_UNAVAILABLE, reason),
            Refusal::InDoubt(_) => self.unable(StatusCode::SERVICE_UNAVAILABLE, reason).withheld(),
        }
    }

    /// A refusal of records that may be good, and so should have counted. A lease of these makes its rules UNCERTAIN.
    fn unable(&self, status: StatusCode, reason: String) -> ApiError {
        let now = self.now();
        lock(&self.shared.intake).note_refusal(now.steady_ms, &self.shared.metrics, &reason);
        ApiError::new(status, reason)
    }

    fn count(&self, uri: &axum::http::Uri, error: ApiError) -> ApiError {
        let metrics = &self.shared.metrics;
        // A shipper drops such a body. Its records cannot be counted, so it stands for as many as a usual batch has.
        if is_for_good(&error) {
            let usual = (metrics.records_accepted.get() / metrics.batches.get().max(1)).max(1);
            metrics.records_rejected.inc_by(usual);
            self.note_refused_body(uri, usual);
        }
        metrics.refusals.get_or_create(&[("code", error.status.as_u16())]).inc();
        error
    }
}

/// A refusal is 415 and not 400, on which `tail` would skip the lines.
fn parse_log_format(text: &str, format: Format) -> Result<LogFormat, ApiError> {
    let refusal = |reason| ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, reason);
    if format != Format::Log {
        return Err(refusal(format!("log_format needs the Content-Type {}", Format::LOG_TYPE)));
    }
    text.parse().map_err(|error| refusal(format!("log_format cannot be used: {error}")))
}

/// Whether sending the same again would not help.
fn is_for_good(error: &ApiError) -> bool {
    matches!(
        error.status,
        StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE | StatusCode::UNSUPPORTED_MEDIA_TYPE
    )
}

/// How many records a batch stands for.
fn weight_of(batch: &safezone_rules::Batch) -> u64 {
    if batch.weights.is_empty() {
        batch.records as u64
    } else {
        batch.weights.iter().copied().map(u64::from).sum()
    }
}

fn count(items: usize) -> u32 {
    items.try_into().unwrap_or(u32::MAX)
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

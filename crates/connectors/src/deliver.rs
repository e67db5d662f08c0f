//! Getting one batch to the site.

use std::cell::LazyCell;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use reqwest::StatusCode;
use safezone_ingest::{Format, Problem, TimeFields, whole_records_len};
use safezone_net::{Client, ClientError};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::shipper::{Notice, Shipper, read, verdict};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// A body of this size is not split for being slow.
const SMALL_BYTES: usize = 16 << 10;
/// Input with a flaw in every batch would otherwise cause ten warnings a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const WILL_NOT_TAKE: &str = "the site will not take the records; none has been skipped";

pub struct Batch {
    /// With `number`, what the site knows the batch by.
    pub stream: u64,
    pub number: u32,
    pub lines: Bytes,
    /// If an earlier run may have sent it, the own time at which that one chose it.
    pub chosen_earlier_ms: Option<u64>,
}

/// The answer to a batch that is durable.
#[derive(Default, Deserialize)]
pub struct Answer {
    accepted: u32,
    rejected: u64,
    #[serde(default)]
    late: u64,
    #[serde(default)]
    unreadable: u64,
    #[serde(default)]
    errors: Vec<Problem>,
    pub longest_interval_ms: Option<u64>,
    /// Whether a rule has a use for records of the weight 0.
    #[serde(default)]
    pub counts_lines: bool,
    /// The declared fields that hold a series' labels.
    #[serde(default)]
    pub series_fields: Vec<String>,
    /// Where the rules say that records have their times.
    pub times: Option<TimeFields>,
    /// Whether all the lines that were sent are ones that the site steps over.
    #[serde(default)]
    has_no_records: bool,
}

pub enum Delivery {
    /// The site has the batch and its notice. These are its answers to the parts.
    Taken(Vec<Answer>),
    /// The batch needs no more sending, though the site may lack some of it.
    Skipped,
    /// The site has other batches in this stream, so the state is an old copy, or another shipper has it too.
    Overtaken,
}

/// The site's last word on one body.
enum Reply {
    Taken(Answer),
    Skipped,
    TooLarge(ClientError),
    /// No answer came in time, and the line may be too narrow for a body of this size.
    TooSlow,
    Overtaken,
}

/// One part of a batch, or all of it.
struct Part<'a> {
    key: String,
    number: u32,
    digest: u64,
    parameters: &'a str,
    /// The own time of the first attempt that the site may have taken.
    in_doubt_ms: Option<u64>,
    /// Whether it has several records, and so can go in halves.
    has_halves: bool,
}

impl Shipper {
    /// Sends the batch's lines until the site has answered for good.
    ///
    /// What is larger than `max_bytes`, which falls with each 413, or than the line carries in time, goes in halves with keys of their own. First an empty body
    /// goes under the key of the whole. The site answers a key as it did the first time, so that tells whether it has the whole
    /// already, and tells any later run that the halves stand for it. Only the last part covers the batch's interval.
    pub async fn deliver(
        &mut self,
        parameters: &str,
        batch: &Batch,
        notice: Notice,
    ) -> anyhow::Result<Delivery> {
        let mut parts = vec![(format!("tail-{:x}", batch.stream), batch.lines.clone())];
        let (digest, mut line_bytes) = (xxh3_64(&batch.lines), usize::MAX);
        let (mut answers, mut is_whole) = (Vec::new(), true);
        while let Some((key, records)) = parts.pop() {
            let halves = LazyCell::new(|| halves(&records));
            let in_doubt_ms = batch.chosen_earlier_ms;
            let has_halves = is_divisible(&records);
            let mut part = Part { key, number: batch.number, digest, parameters, in_doubt_ms, has_halves };
            let mut is_split = false;
            let reply = loop {
                is_split |= records.len() > line_bytes.min(self.max_bytes) && halves.is_some();
                let body = if is_split { Bytes::new() } else { records.clone() };
                let is_last = is_whole && !is_split && parts.is_empty();
                let from_ms = if is_last { notice.from_ms } else { notice.to_ms };
                match self.send(&mut part, Notice { from_ms, ..notice }, body).await? {
                    Reply::TooLarge(error) if is_split => return Err(error).context(WILL_NOT_TAKE),
                    Reply::TooLarge(_) if halves.is_some() => {
                        self.max_bytes = records.len() / 4 * 3;
                        tracing::info!(
                            self.max_bytes,
                            "a batch is too large for the site; sending smaller ones"
                        );
                    }
                    Reply::TooSlow => line_bytes = records.len() / 8,
                    reply => break reply,
                }
            };
            match reply {
                Reply::Taken(answer) => {
                    // An earlier run may have sent the empty body, which matters only if the lines have records.
                    let may_stand_for_halves = is_split || in_doubt_ms.is_some() && !answer.has_no_records;
                    if let Answer { accepted: 0, rejected: 0, late: 0, .. } = answer
                        && may_stand_for_halves
                        && let Some([first, second]) = halves.clone()
                    {
                        parts.extend([
                            (format!("{}-2", part.key), second),
                            (format!("{}-1", part.key), first),
                        ]);
                    }
                    answers.push(answer);
                }
                Reply::TooLarge(error) => {
                    tracing::error!(%error, bytes = records.len(), "skipping a line that is too large for the site");
                }
                Reply::Skipped | Reply::TooSlow => is_whole = false,
                Reply::Overtaken => return Ok(Delivery::Overtaken),
            }
        }
        Ok(if is_whole && !answers.is_empty() { Delivery::Taken(answers) } else { Delivery::Skipped })
    }

    async fn send(&mut self, part: &mut Part<'_>, notice: Notice, records: Bytes) -> anyhow::Result<Reply> {
        loop {
            let (sent, sent_ms) = (Instant::now(), self.clock.now_ms());
            let path = format!("/v1/records?{}&{}", part.parameters, self.query(notice));
            let request = |site: &Client| {
                let age = part.in_doubt_ms.map(|first_ms| sent_ms.saturating_sub(first_ms));
                age.into_iter()
                    .fold(site.post(&path), |request, age_ms| request.header("First-Attempt-Age-Ms", age_ms))
                    .header("Content-Type", Format::LOG_TYPE)
                    .header("Idempotency-Key", &part.key)
                    .header("Batch-Number", part.number)
                    .header("Batch-Digest", part.digest)
                    .body(records.clone())
            };
            let error = match self.call(ANSWER_TIMEOUT, request).await {
                Ok(response) => {
                    let receipt = response.headers().get("safezone-receipt");
                    let receipt = receipt.and_then(|it| it.to_str().ok()).map(String::from);
                    if let Some(answer) = read(response).await {
                        self.receipt = receipt;
                        self.note_outcome(None);
                        return Ok(Reply::Taken(answer));
                    }
                    // Only the answer tells whether it was these lines that the site took, or an empty body.
                    part.in_doubt_ms.get_or_insert(sent_ms);
                    self.back_off("the answer is cut short, or is not a site's".into()).await;
                    continue;
                }
                Err(error) => error,
            };
            match (verdict(&error), &error) {
                (Some(StatusCode::CONFLICT), _) => return Ok(Reply::Overtaken),
                (Some(StatusCode::PAYLOAD_TOO_LARGE), _) => return Ok(Reply::TooLarge(error)),
                (Some(StatusCode::BAD_REQUEST | StatusCode::GONE), _) => {
                    tracing::error!(reason = %error, bytes = records.len(), "skipping a batch");
                    return Ok(Reply::Skipped);
                }
                (Some(StatusCode::TOO_MANY_REQUESTS), _) => {}
                (Some(_), _) => return Err(error).context(WILL_NOT_TAKE),
                // A proxy's limit is met by halving, which loses nothing. One that no body meets is a fault, and no limit to keep.
                (None, ClientError::Refused { status: StatusCode::PAYLOAD_TOO_LARGE, .. }) => {
                    if !records.is_empty() && part.has_halves {
                        return Ok(Reply::TooLarge(error));
                    }
                    self.max_bytes = usize::MAX;
                }
                (None, ClientError::Unreachable { source, .. }) if source.is_connect() => {}
                (None, _) => _ = part.in_doubt_ms.get_or_insert(sent_ms),
            }
            self.back_off(error.to_string()).await;
            if sent.elapsed() >= ANSWER_TIMEOUT && records.len() > SMALL_BYTES {
                return Ok(Reply::TooSlow);
            }
        }
    }
}

/// Whether it has [`halves`], which takes less to tell.
fn is_divisible(records: &[u8]) -> bool {
    memchr::memrchr(b'\n', records.strip_suffix(b"\n").unwrap_or(records))
        .is_some_and(|end| whole_records_len(&records[..=end]) > 0)
}

/// None for a single record, which a container's log may have in several lines.
fn halves(records: &Bytes) -> Option<[Bytes; 2]> {
    let ends = || memchr::memchr_iter(b'\n', records.strip_suffix(b"\n").unwrap_or(records));
    let cuts = [ends().nth(ends().count() / 2)?, ends().next_back()?];
    let middle =
        cuts.into_iter().map(|end| whole_records_len(&records[..=end])).find(|&length| length > 0)?;
    Some([records.slice(..middle), records.slice(middle..)])
}

/// What has been wrong with the records since the last warning.
#[derive(Default)]
pub struct Flaws {
    total: Answer,
    warned: Option<Instant>,
    /// What to do about rejected lines.
    advice: Option<&'static str>,
}

impl Flaws {
    pub fn with_advice(advice: &'static str) -> Self {
        Self { advice: Some(advice), ..Self::default() }
    }

    pub fn note(&mut self, answers: Vec<Answer>) {
        let Answer { rejected, late, unreadable, errors, .. } = &mut self.total;
        for answer in answers {
            *rejected += answer.rejected;
            *late += answer.late;
            *unreadable += answer.unreadable;
            errors.extend(answer.errors.into_iter().next().filter(|_| errors.is_empty()));
        }
        if *rejected + *late + *unreadable > 0
            && self.warned.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL)
        {
            let first = errors.first().map(|problem| &*problem.reason);
            let advice = self.advice.filter(|_| *rejected > 0);
            tracing::warn!(
                rejected,
                late,
                unreadable,
                first,
                advice,
                "the site could not use all of the lines"
            );
            (self.total, self.warned) = (Answer::default(), Some(Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests;

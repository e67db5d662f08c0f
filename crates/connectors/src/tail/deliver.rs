//! Getting one batch to the site.

use std::cell::LazyCell;
use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use safezone_ingest::{Format, LogFormat, whole_records_len};
use safezone_net::{Client, ClientError};
use tokio::time::sleep;

use super::follower::Batch;
use super::source::Fingerprint;
use crate::api::Answer;
use crate::api::{BATCH_DIGEST, BATCH_NUMBER, FIRST_ATTEMPT_AGE_MS, IDEMPOTENCY_KEY};

const RETRY: Duration = Duration::from_millis(500);
/// How long a shipper tries to finish its work once it is told to stop.
pub const FAREWELL: Duration = Duration::from_secs(2);
const MAX_ANSWER_BYTES: usize = 1 << 20;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// A body of this size is not split for being slow.
const SMALL_BYTES: usize = 16 << 10;
const WILL_NOT_TAKE: &str = "the site will not take the records; none has been skipped";

pub enum Delivery {
    /// The batch needs no more sending. These are the site's answers to the parts that it took.
    Done(Vec<Answer>),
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

/// The first attempt that the site may have taken: as of when, and how long before that.
type Doubt = Option<(Instant, Duration)>;

/// Where lines in a format are sent. It is the site that reads them, since only it knows which fields are declared.
pub fn path_for(format: &LogFormat) -> String {
    let format = String::from_iter(form_urlencoded::byte_serialize(format.as_str().as_bytes()));
    format!("/v1/records?check_age=true&log_format={format}")
}

/// Tells the site that it lacks lines from so long ago until now.
pub async fn report_gap(client: &Client, length: Duration) -> anyhow::Result<()> {
    let batch = Batch { stream: 0, number: 0, lines: Bytes::new(), chosen_earlier: None };
    let (path, mut max_bytes) = (format!("/v1/records?gap_ms={}", length.as_millis()), usize::MAX);
    deliver(client, &path, &batch, &mut max_bytes).await.map(drop)
}

/// Has the site stop waiting for a source.
pub async fn retire(client: &Client, source: &str, shipper: Option<&str>) -> anyhow::Result<()> {
    let path = format!(
        "/v1/sources?{}",
        serde_urlencoded::to_string([("source", Some(source)), ("shipper", shipper)])?
    );
    match client.send(client.delete(&path).timeout(FAREWELL)).await {
        Ok(_) | Err(ClientError::Refused { status: StatusCode::NOT_FOUND, .. }) => Ok(()),
        Err(error) => Err(error).context("cannot retire this source, so the site still waits for it"),
    }
}

/// Sends the batch's lines until the site has answered for good.
///
/// What is larger than `max_bytes`, which falls with each 413, or than the line carries in time, goes in halves with keys of their own. First an empty body
/// goes under the key of the whole. The site answers a key as it did the first time, so that tells whether it has the whole
/// already, and tells any later run that the halves stand for it.
pub async fn deliver(
    client: &Client,
    path: &(dyn Display + Sync),
    batch: &Batch,
    max_bytes: &mut usize,
) -> anyhow::Result<Delivery> {
    let (mut parts, mut answers) =
        (vec![(format!("tail-{:x}", batch.stream), batch.lines.clone())], Vec::new());
    let digest = Fingerprint::of(&batch.lines);
    let mut line_bytes = usize::MAX;
    while let Some((key, records)) = parts.pop() {
        let halves = LazyCell::new(|| halves(&records));
        let mut in_doubt =
            batch.chosen_earlier.map(|chosen| (Instant::now(), chosen.elapsed().unwrap_or_default()));
        let reply = loop {
            let is_split = records.len() > line_bytes.min(*max_bytes) && halves.is_some();
            let body = if is_split { Bytes::new() } else { records.clone() };
            match send(client, path, &key, batch.number, digest, body, &mut in_doubt).await? {
                Reply::TooLarge(error) if is_split => return Err(error).context(WILL_NOT_TAKE),
                Reply::TooLarge(_) if halves.is_some() => {
                    *max_bytes = records.len() / 4 * 3;
                    tracing::info!(max_bytes, "a batch is too large for the site; sending smaller ones");
                }
                Reply::TooSlow => line_bytes = records.len() / 8,
                reply => break reply,
            }
        };
        match reply {
            Reply::Taken(answer @ Answer { accepted: 0, rejected: 0, late: 0, .. }) => {
                answers.push(answer);
                if let Some([first, second]) = halves.clone().filter(|_| !records.trim_ascii().is_empty()) {
                    parts.extend([(format!("{key}-2"), second), (format!("{key}-1"), first)]);
                }
            }
            Reply::Taken(answer) => answers.push(answer),
            Reply::TooLarge(error) => {
                tracing::error!(%error, bytes = records.len(), "skipping a line that is too large for the site");
            }
            Reply::Skipped | Reply::TooSlow => {}
            Reply::Overtaken => return Ok(Delivery::Overtaken),
        }
    }
    Ok(Delivery::Done(answers))
}

/// None for a single record, which a container's log may have in several lines.
fn halves(records: &Bytes) -> Option<[Bytes; 2]> {
    let ends = || memchr::memchr_iter(b'\n', records.strip_suffix(b"\n").unwrap_or(records));
    let cuts = [ends().nth(ends().count() / 2)?, ends().next_back()?];
    let middle =
        cuts.into_iter().map(|end| whole_records_len(&records[..=end])).find(|&length| length > 0)?;
    Some([records.slice(..middle), records.slice(middle..)])
}

async fn send(
    client: &Client,
    path: &(dyn Display + Sync),
    key: &str,
    number: u32,
    digest: Fingerprint,
    records: Bytes,
    in_doubt: &mut Doubt,
) -> anyhow::Result<Reply> {
    let mut last_complaint = String::new();
    let mut complain = |complaint: String| {
        if complaint != last_complaint {
            tracing::warn!(error = complaint, "cannot deliver; will keep trying");
            last_complaint = complaint;
        }
    };
    loop {
        let mut request = client
            .post(&path.to_string())
            .timeout(ANSWER_TIMEOUT)
            .header(CONTENT_TYPE, Format::LOG_TYPE)
            .header(IDEMPOTENCY_KEY, key)
            .header(BATCH_NUMBER, number)
            .header(BATCH_DIGEST, digest.0);
        if let Some((as_of, before)) = *in_doubt {
            request =
                request.header(FIRST_ATTEMPT_AGE_MS, (before + as_of.elapsed()).as_millis().to_string());
        }
        let sent = Instant::now();
        let error = match client.send(request.body(records.clone())).await {
            Ok(response) => {
                let answer = safezone_net::read_within(response, MAX_ANSWER_BYTES).await.unwrap_or_default();
                if let Ok(answer) = serde_json::from_slice(&answer) {
                    return Ok(Reply::Taken(answer));
                }
                // Only the answer tells whether it was these lines that the site took, or an empty body.
                *in_doubt = in_doubt.or(Some((sent, Duration::ZERO)));
                complain("the answer is cut short, or is not a site's".into());
                sleep(RETRY).await;
                continue;
            }
            Err(error) => error,
        };
        match &error {
            ClientError::Refused { status: StatusCode::CONFLICT, .. } => return Ok(Reply::Overtaken),
            ClientError::Refused { status: StatusCode::PAYLOAD_TOO_LARGE, .. } => {
                return Ok(Reply::TooLarge(error));
            }
            ClientError::Refused { status: StatusCode::BAD_REQUEST | StatusCode::GONE, message } => {
                tracing::error!(reason = message, bytes = records.len(), "skipping a batch");
                return Ok(Reply::Skipped);
            }
            ClientError::Refused { status: StatusCode::TOO_MANY_REQUESTS, .. } => {}
            ClientError::Refused { status, .. } if status.is_client_error() => {
                return Err(error).context(WILL_NOT_TAKE);
            }
            ClientError::Unreachable { source, .. } if source.is_connect() => {}
            _ => *in_doubt = in_doubt.or(Some((sent, Duration::ZERO))),
        }
        complain(error.to_string());
        if sent.elapsed() >= ANSWER_TIMEOUT && records.len() > SMALL_BYTES {
            return Ok(Reply::TooSlow);
        }
        sleep(RETRY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halves_keep_the_pieces_of_a_containers_line_together() {
        let log = |tags: &str| {
            Bytes::from_iter(
                tags.chars().flat_map(|tag| format!("2027-01-04T18:50:09Z stdout {tag} a\n").into_bytes()),
            )
        };
        assert_eq!(halves(&log("FPPPF")), Some(["F", "PPPF"].map(log)));
        assert_eq!(halves(&log("PPPFF")), Some(["PPPF", "F"].map(log)));
        assert_eq!(halves(&log("PPF")), None);
    }
}

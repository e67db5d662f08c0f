//! Getting one batch to the site.

use std::time::{Duration, Instant};

use anyhow::Context;
use axum::body::Bytes;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use safezone_net::{Client, ClientError};
use tokio::time::sleep;

use super::follower::Batch;
use crate::Answer;
use crate::http::retries::{BATCH_NUMBER, FIRST_ATTEMPT_AGE_MS, IDEMPOTENCY_KEY};

const RETRY: Duration = Duration::from_millis(500);
const MAX_ANSWER_BYTES: usize = 1 << 20;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

pub enum Delivery {
    /// The batch needs no more sending. This is the site's answer, if it took the batch.
    Done(Option<Answer>),
    /// The site has seen higher numbers in this stream, so the state file is an old copy or another shipper's.
    Overtaken,
}

/// Sends `records`, which are the batch's lines as JSON, until the site has answered for good.
pub async fn deliver(client: &Client, batch: &Batch, records: Bytes) -> anyhow::Result<Delivery> {
    let mut last_complaint = String::new();
    // The first attempt that the site may have taken: as of when, and how long before that.
    let mut in_doubt =
        batch.chosen_earlier.map(|chosen| (Instant::now(), chosen.elapsed().unwrap_or_default()));
    loop {
        let mut request = client
            .post("/v1/records?check_age=true")
            .timeout(ANSWER_TIMEOUT)
            .header(CONTENT_TYPE, "application/x-ndjson")
            .header(IDEMPOTENCY_KEY, format!("tail-{:x}", batch.stream))
            .header(BATCH_NUMBER, batch.number);
        if let Some((as_of, before)) = in_doubt {
            request =
                request.header(FIRST_ATTEMPT_AGE_MS, (before + as_of.elapsed()).as_millis().to_string());
        }
        let sent = Instant::now();
        let error = match client.send(request.body(records.clone())).await {
            Ok(response) => {
                let answer = safezone_net::read_within(response, MAX_ANSWER_BYTES).await.unwrap_or_default();
                return Ok(Delivery::Done(serde_json::from_slice(&answer).ok()));
            }
            Err(error) => error,
        };
        match &error {
            ClientError::Refused { status: StatusCode::CONFLICT, .. } => return Ok(Delivery::Overtaken),
            ClientError::Refused { status: StatusCode::BAD_REQUEST | StatusCode::GONE, message } => {
                tracing::error!(reason = message, bytes = batch.lines.len(), "skipping a batch");
                return Ok(Delivery::Done(None));
            }
            ClientError::Refused { status: StatusCode::TOO_MANY_REQUESTS, .. } => {}
            ClientError::Refused { status, .. } if status.is_client_error() => {
                return Err(error).context("the site will not take the log; no line has been skipped");
            }
            ClientError::Unreachable { source, .. } if source.is_connect() => {}
            _ => in_doubt = in_doubt.or(Some((sent, Duration::ZERO))),
        }
        if error.to_string() != last_complaint {
            last_complaint = error.to_string();
            tracing::warn!(error = last_complaint, "cannot deliver; will keep trying");
        }
        sleep(RETRY).await;
    }
}

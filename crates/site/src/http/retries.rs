//! What a request says so that a retry of it counts once. docs/reference/records.md has the headers.

use std::borrow::Cow;
use std::ops::Range;
use std::str::FromStr;

use axum::http::HeaderMap;
use safezone_ingest::Encoding;
use safezone_net::http::ApiError;

use crate::keys::Key;

/// Names a batch, or with [`BATCH_NUMBER`] a stream of batches.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// Rises with each batch of a shipper that sends one at a time.
pub const BATCH_NUMBER: &str = "batch-number";
/// A hash of a numbered batch, which tells a retry from another shipper's batch under the same name and number.
pub const BATCH_DIGEST: &str = "batch-digest";
/// How long ago an earlier attempt may have reached the site.
pub const FIRST_ATTEMPT_AGE_MS: &str = "first-attempt-age-ms";

/// The batch's key, if it has one. `fallback` is what to hash if there is no header.
pub fn key(headers: &HeaderMap, fallback: Option<&[u8]>) -> Result<Option<Key>, ApiError> {
    let name = headers.get(IDEMPOTENCY_KEY).map(|name| name.as_bytes()).filter(|name| !name.is_empty());
    match (name, number(headers, BATCH_NUMBER)?) {
        (Some(stream), Some(number)) => Ok(Some(Key::numbered(stream, number))),
        (None, Some(_)) => {
            Err(ApiError::bad_request("Batch-Number needs an Idempotency-Key that names the shipper"))
        }
        (name, None) => Ok(name.or(fallback).map(Key::of)),
    }
}

/// What of a body makes its key. A shipper may compress each attempt anew, and gzip's header says when.
pub fn undated(body: &[u8], encoding: Encoding) -> Cow<'_, [u8]> {
    const TIME: Range<usize> = 4..8;
    let mut body = Cow::Borrowed(body);
    if encoding == Encoding::Gzip && body.get(TIME).is_some_and(|time| time != [0; 4]) {
        body.to_mut()[TIME].fill(0);
    }
    body
}

pub fn digest(headers: &HeaderMap) -> Result<Option<u64>, ApiError> {
    number(headers, BATCH_DIGEST)
}

pub fn first_attempt_age_ms(headers: &HeaderMap) -> Result<Option<u64>, ApiError> {
    number(headers, FIRST_ATTEMPT_AGE_MS)
}

pub fn number<T: FromStr>(headers: &HeaderMap, name: &str) -> Result<Option<T>, ApiError> {
    let Some(value) = headers.get(name) else { return Ok(None) };
    let number = value.to_str().ok().and_then(|text| text.parse().ok());
    number
        .map(Some)
        .ok_or_else(|| ApiError::bad_request(format!("{name} is not a whole number, or is too large")))
}

//! Reading request bodies within a bound on the memory that all of them hold.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::StreamExt;
use safezone_ingest::Limits;
use safezone_net::http::ApiError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a request is charged beside its body, for its pane and its place in the queue.
const REQUEST_BYTES: usize = 32 << 10;
/// A refused body is read on, up to this many times the limit. A client that is cut off while it sends
/// sees a broken connection and not the reason.
const DRAIN_BODIES: usize = 8;

/// Room for two of the largest bodies.
pub fn room(limits: Limits) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(2 * (limits.max_bytes + REQUEST_BYTES)))
}

/// Some of that room, or 429.
pub fn take_room(room: &Arc<Semaphore>, bytes: usize) -> Result<OwnedSemaphorePermit, ApiError> {
    Arc::clone(room).try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX)).map_err(|_| {
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, "the site is overloaded; send the batch again shortly")
    })
}

/// Reads a body. It is charged as it arrives, so that a client cannot hold room by promising bytes.
pub async fn read(
    body: Body,
    room: &Arc<Semaphore>,
    limits: Limits,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), ApiError> {
    let promised = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    let charge = |total: usize, more: usize| {
        if total.max(promised) > limits.max_bytes {
            let limit = limits.max_bytes;
            let message = format!("the body holds more than {limit} bytes; send smaller batches");
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        take_room(room, more)
    };

    let mut held = charge(0, REQUEST_BYTES).map(|permit| (Vec::with_capacity(promised), permit));
    let (mut chunks, mut total) = (body.into_data_stream(), 0);
    while total <= DRAIN_BODIES * limits.max_bytes
        && let Some(chunk) = chunks.next().await
    {
        // Not a 4xx, which would make a shipper drop the batch.
        let chunk = chunk.map_err(|error| ApiError::unavailable(format!("the body broke off: {error}")))?;
        total += chunk.len();
        held = held.and_then(|(mut bytes, mut permit)| {
            permit.merge(charge(total, chunk.len())?);
            bytes.extend_from_slice(&chunk);
            Ok((bytes, permit))
        });
    }
    held
}

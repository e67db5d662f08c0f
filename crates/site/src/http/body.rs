//! Reading request bodies within a bound on the memory that all of them hold.

use std::sync::{Arc, Mutex};

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::StreamExt;
use safezone_net::http::ApiError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::lock;

/// What a request is charged beside its body, for its pane and its place in the queue.
const REQUEST_BYTES: usize = 32 << 10;
/// A refused body is read on, up to this many times the limit. A client that is cut off while it sends
/// sees a broken connection and not the reason.
const DRAIN_BODIES: usize = 8;
/// Buffers are used again up to this much in all. Left to itself, the allocator keeps a few for each thread.
const SPARE_BYTES: usize = 8 << 20;

/// The memory that requests may hold between them: enough for two of the largest.
pub struct Room {
    max_body_bytes: usize,
    free: Arc<Semaphore>,
    spare: Mutex<Vec<Vec<u8>>>,
}

/// A body that has been read.
pub struct Held<'a> {
    pub bytes: Vec<u8>,
    room: &'a Room,
}

impl Room {
    pub fn new(max_body_bytes: usize) -> Self {
        let free = Arc::new(Semaphore::new(2 * (max_body_bytes + REQUEST_BYTES)));
        Self { max_body_bytes, free, spare: Mutex::default() }
    }

    /// Some of the room, or 429.
    pub fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        Arc::clone(&self.free).try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX)).map_err(|_| {
            ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "the site is overloaded; send the batch again shortly",
            )
        })
    }

    /// Reads a body. It is charged as it arrives, so that a client cannot hold room by promising bytes.
    pub async fn read(&self, body: Body) -> Result<(Held<'_>, OwnedSemaphorePermit), ApiError> {
        let promised = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut held = self.charge(promised, REQUEST_BYTES).map(|permit| (self.buffer(promised), permit));
        let (mut chunks, mut total) = (body.into_data_stream(), 0);
        while total <= DRAIN_BODIES * self.max_body_bytes
            && let Some(chunk) = chunks.next().await
        {
            // Not a 4xx, which would make a shipper drop the batch.
            let chunk =
                chunk.map_err(|error| ApiError::unavailable(format!("the body broke off: {error}")))?;
            total += chunk.len();
            held = held.and_then(|(mut body, mut permit)| {
                permit.merge(self.charge(total, chunk.len())?);
                body.bytes.extend_from_slice(&chunk);
                Ok((body, permit))
            });
        }
        held
    }

    fn charge(&self, body_bytes: usize, more_bytes: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        if body_bytes > self.max_body_bytes {
            let message =
                format!("the body holds more than {} bytes; send smaller batches", self.max_body_bytes);
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        self.take(more_bytes)
    }

    fn buffer(&self, capacity: usize) -> Held<'_> {
        let mut bytes = lock(&self.spare).pop().unwrap_or_default();
        bytes.clear();
        if bytes.capacity() < capacity {
            // With some to spare, or every body that is a little larger than the last would need a new one.
            bytes = Vec::with_capacity(capacity + capacity / 8);
        }
        Held { bytes, room: self }
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        let mut spare = lock(&self.room.spare);
        if spare.iter().chain([&self.bytes]).map(Vec::capacity).sum::<usize>() <= SPARE_BYTES {
            spare.push(std::mem::take(&mut self.bytes));
        }
    }
}

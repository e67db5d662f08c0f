//! Reading request bodies within a bound on the memory that all of them hold.
//!
//! When that memory runs short, the upload that has been under way longest is cut off, so that slow senders
//! cannot keep the others out.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use futures::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use crate::lock;

/// What a request is charged beside its body, for its pane and its place in the queue.
const REQUEST_BYTES: usize = 32 << 10;
/// A refused body is read on, up to this many times the limit. A client that is cut off while it sends
/// sees a broken connection and not the reason.
const DRAIN_BODIES: usize = 8;
/// Buffers are used again up to this much in all. Left to itself, the allocator keeps a few for each thread.
const SPARE_BYTES: usize = 8 << 20;
/// A body above this size gets a buffer of [`LARGE_BUFFER_BYTES`], and one such buffer is used again.
const LARGE_BODY_BYTES: usize = 1 << 20;
/// glibc keeps freed blocks below this size for the thread that took them, so a shipper of 20 MB batches came to
/// hold four or five. A block of this size is mapped on its own: it costs only the pages that are written, and goes
/// back to the system when it is freed. See `large_batches_cost_the_memory_of_one`.
const LARGE_BUFFER_BYTES: usize = 32 << 20;
/// An upload that has taken longer than this must give its room to a newer one that needs it.
const SLOW_UPLOAD: Duration = Duration::from_secs(1);

/// Why a body was not read.
#[derive(Debug, thiserror::Error)]
pub enum Unread {
    #[error("the body holds more than {0} bytes; send smaller batches")]
    TooLarge(usize),
    #[error("the site is overloaded; send the batch again shortly")]
    NoRoom,
    #[error(
        "the body came too slowly, and other shippers needed its memory; send it again, or smaller batches"
    )]
    TooSlow,
    #[error("the body broke off: {0}")]
    BrokeOff(axum::Error),
}

/// The memory that requests may hold between them: enough for two of the largest.
pub struct Room {
    max_body_bytes: usize,
    free: Arc<Semaphore>,
    spare: Mutex<Vec<Vec<u8>>>,
    large_spare: Mutex<Option<Vec<u8>>>,
    /// The bodies that are being read, oldest first.
    uploads: Mutex<BTreeMap<UploadId, CutOff>>,
    next_number: AtomicU64,
}

/// When an upload began, and a number that tells it from others that began then.
type UploadId = (Instant, u64);

/// Asks an upload to stop. It drops the sender that it is given once its room is free.
type CutOff = oneshot::Sender<oneshot::Sender<()>>;

/// A body that has been read.
pub struct Held<'a> {
    pub bytes: Vec<u8>,
    room: &'a Room,
}

/// Keeps an upload on the list for as long as it is being read.
struct Listed<'a>(&'a Room, UploadId);

impl Room {
    pub fn new(max_body_bytes: usize) -> Self {
        let free = Arc::new(Semaphore::new(2 * (max_body_bytes + REQUEST_BYTES)));
        let (spare, large_spare, uploads, next_number) = Default::default();
        Self { max_body_bytes, free, spare, large_spare, uploads, next_number }
    }

    pub fn max_body_bytes(&self) -> usize {
        self.max_body_bytes
    }

    /// What a request can get if it is alone. One that needs more would be told to try again for ever.
    pub fn most_for_one(&self) -> usize {
        2 * self.max_body_bytes + REQUEST_BYTES
    }

    /// More room for a body that has been read.
    pub async fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Unread> {
        self.take_for(Instant::now(), bytes).await
    }

    /// Reads a body. It is charged as it arrives, so that a client cannot hold room by promising bytes.
    pub async fn read(&self, body: Body) -> Result<(Held<'_>, OwnedSemaphorePermit), Unread> {
        let (began, (cut_off, must_stop)) = (Instant::now(), oneshot::channel());
        let listed = Listed(self, (began, self.next_number.fetch_add(1, Ordering::Relaxed)));
        lock(&self.uploads).insert(listed.1, cut_off);
        tokio::select! {
            read = self.read_chunks(began, body) => read,
            Ok(_room_is_free) = must_stop => Err(Unread::TooSlow),
        }
    }

    async fn read_chunks(
        &self,
        began: Instant,
        body: Body,
    ) -> Result<(Held<'_>, OwnedSemaphorePermit), Unread> {
        let promised = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let permit = self.charge(began, promised, REQUEST_BYTES).await;
        let mut held = permit.map(|permit| (self.buffer(promised), permit));
        let (mut chunks, mut total) = (body.into_data_stream(), 0);
        while total <= DRAIN_BODIES * self.max_body_bytes
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(Unread::BrokeOff)?;
            total += chunk.len();
            let Ok((body, permit)) = &mut held else { continue };
            match self.charge(began, total, chunk.len()).await {
                Ok(more) => {
                    permit.merge(more);
                    // A body that is sent in chunks does not say how large it will be.
                    if total > LARGE_BODY_BYTES && body.bytes.capacity() < LARGE_BUFFER_BYTES {
                        let small = std::mem::replace(body, self.buffer(total));
                        body.bytes.extend_from_slice(&small.bytes);
                    }
                    body.bytes.extend_from_slice(&chunk);
                }
                Err(unread) => held = Err(unread),
            }
        }
        held
    }

    async fn charge(
        &self,
        began: Instant,
        body_bytes: usize,
        more_bytes: usize,
    ) -> Result<OwnedSemaphorePermit, Unread> {
        if body_bytes > self.max_body_bytes {
            return Err(Unread::TooLarge(self.max_body_bytes));
        }
        self.take_for(began, more_bytes).await
    }

    /// Some of the room for a request that `began` then, at the cost of slow uploads if need be.
    /// One that is slow itself takes from nobody, so of several large uploads some always finish.
    async fn take_for(&self, began: Instant, bytes: usize) -> Result<OwnedSemaphorePermit, Unread> {
        let is_slow = |began: Instant| began.elapsed() > SLOW_UPLOAD;
        loop {
            if let Ok(permit) =
                Arc::clone(&self.free).try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX))
            {
                return Ok(permit);
            }
            let cut_off = lock(&self.uploads)
                .first_entry()
                .filter(|oldest| is_slow(oldest.key().0) && !is_slow(began))
                .map(|oldest| oldest.remove());
            let (room_is_free, freed) = oneshot::channel();
            // Neither end has anything to say: each is waited for until it is dropped.
            drop(cut_off.ok_or(Unread::NoRoom)?.send(room_is_free));
            let _ = freed.await;
        }
    }

    fn buffer(&self, capacity: usize) -> Held<'_> {
        let mut bytes = if capacity > LARGE_BODY_BYTES {
            let spare = lock(&self.large_spare).take();
            spare.unwrap_or_else(|| Vec::with_capacity(LARGE_BUFFER_BYTES))
        } else {
            lock(&self.spare).pop().unwrap_or_default()
        };
        bytes.clear();
        if bytes.capacity() < capacity {
            // With some to spare, or every body that is a little larger than the last would need a new one.
            bytes = Vec::with_capacity(capacity + capacity / 8);
        }
        Held { bytes, room: self }
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        lock(&self.0.uploads).remove(&self.1);
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        if self.bytes.capacity() >= LARGE_BUFFER_BYTES {
            if let vacant @ None = &mut *lock(&self.room.large_spare) {
                *vacant = Some(std::mem::take(&mut self.bytes));
            }
            return;
        }
        let mut spare = lock(&self.room.spare);
        if spare.iter().chain([&self.bytes]).map(Vec::capacity).sum::<usize>() <= SPARE_BYTES {
            spare.push(std::mem::take(&mut self.bytes));
        }
    }
}

//! Reading request bodies within a bound on the memory that all of them hold.
//!
//! When that memory runs short, uploads that have stalled are cut off, so that slow senders cannot keep the others out.
//! Otherwise a younger upload gives way to an older one. The oldest is never cut off, so under any load some finish.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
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
/// An upload has stalled if it takes longer than this…
const STALL: Duration = Duration::from_secs(1);
/// …to grow by one part in so many. So a trickle holds little memory, or not for long.
const GROWTH_PARTS: usize = 32;

/// Why a body was not read. A standby tells its partner, so variants are only ever appended.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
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
    BrokeOff(String),
}

impl Unread {
    pub fn status(&self) -> StatusCode {
        match self {
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::NoRoom => StatusCode::TOO_MANY_REQUESTS,
            // Not a 4xx, which would make a shipper drop the batch.
            Self::TooSlow | Self::BrokeOff(_) => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    /// A body that [`Room::read`] fails to read for this very reason.
    pub fn into_body(self) -> Body {
        Body::from_stream(futures::stream::iter([Err::<Vec<u8>, _>(self)]))
    }

    fn of(error: &axum::Error) -> Self {
        let mut causes = std::iter::successors(Some(error as &dyn Error), |it| (*it).source());
        causes.find_map(|it| it.downcast_ref().cloned()).unwrap_or_else(|| Self::BrokeOff(error.to_string()))
    }
}

/// The memory that requests may hold between them: enough for two of the largest.
pub struct Room {
    max_body_bytes: usize,
    free: Arc<Semaphore>,
    spare: Mutex<Vec<Vec<u8>>>,
    large_spare: Mutex<Option<Vec<u8>>>,
    /// The bodies that are being read and hold room, oldest first.
    uploads: Mutex<BTreeMap<UploadId, Upload>>,
    last_id: AtomicU64,
}

/// Rises with each upload, from 1. A body that has been read goes before them all, as 0.
type UploadId = u64;

struct Upload {
    /// Tells it why it must stop. It drops the sender that comes with the reason once its room is free.
    cut_off: oneshot::Sender<(Unread, oneshot::Sender<()>)>,
    /// When it had last grown enough, and to what size.
    grown: (Instant, usize),
}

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
        let (spare, large_spare, uploads, last_id) = Default::default();
        Self { max_body_bytes, free, spare, large_spare, uploads, last_id }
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
        self.take_for(0, bytes).await
    }

    /// Reads a body. It is charged as it arrives, so that a client cannot hold room by promising bytes.
    pub async fn read(&self, body: Body) -> Result<(Held<'_>, OwnedSemaphorePermit), Unread> {
        let id = self.last_id.fetch_add(1, Ordering::Relaxed) + 1;
        let promised = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let (cut_off, must_stop) = oneshot::channel();
        let held = self.charge(id, promised, REQUEST_BYTES).await.map(|permit| {
            lock(&self.uploads).insert(id, Upload { cut_off, grown: (Instant::now(), 0) });
            (self.buffer(promised), permit, Listed(self, id))
        });
        tokio::select! {
            read = self.read_chunks(held, body) => read,
            Ok((reason, _room_is_free)) = must_stop => Err(reason),
        }
    }

    async fn read_chunks<'a>(
        &'a self,
        mut held: Result<(Held<'a>, OwnedSemaphorePermit, Listed<'a>), Unread>,
        body: Body,
    ) -> Result<(Held<'a>, OwnedSemaphorePermit), Unread> {
        let (mut chunks, mut total) = (body.into_data_stream(), 0);
        while total <= DRAIN_BODIES * self.max_body_bytes
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(|error| Unread::of(&error))?;
            total += chunk.len();
            let Ok((body, permit, Listed(_, id))) = &mut held else { continue };
            self.note_size(*id, total);
            match self.charge(*id, total, chunk.len()).await {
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
        held.map(|(body, permit, _)| (body, permit))
    }

    async fn charge(
        &self,
        id: UploadId,
        body_bytes: usize,
        more_bytes: usize,
    ) -> Result<OwnedSemaphorePermit, Unread> {
        if body_bytes > self.max_body_bytes {
            return Err(Unread::TooLarge(self.max_body_bytes));
        }
        self.take_for(id, more_bytes).await
    }

    /// Some of the room for a request, at the cost of other uploads if need be.
    async fn take_for(&self, id: UploadId, bytes: usize) -> Result<OwnedSemaphorePermit, Unread> {
        loop {
            if let Ok(permit) =
                Arc::clone(&self.free).try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX))
            {
                return Ok(permit);
            }
            let (upload, reason) = self.giving_way_to(id).ok_or(Unread::NoRoom)?;
            let (room_is_free, freed) = oneshot::channel();
            drop(upload.cut_off.send((reason, room_is_free)));
            // The other end has nothing to say: it is waited for until it is dropped.
            let _ = freed.await;
        }
    }

    /// Takes the upload that must give way to this one off the list, and says why it must.
    fn giving_way_to(&self, id: UploadId) -> Option<(Upload, Unread)> {
        let mut uploads = lock(&self.uploads);
        let stalled =
            uploads.iter().skip(1).find(|(other, it)| **other != id && it.grown.0.elapsed() > STALL);
        let (other, reason) = match stalled {
            Some((other, _)) => (*other, Unread::TooSlow),
            None => (*uploads.keys().skip(1).next_back().filter(|youngest| **youngest > id)?, Unread::NoRoom),
        };
        Some((uploads.remove(&other)?, reason))
    }

    fn note_size(&self, id: UploadId, bytes: usize) {
        if let Some(Upload { grown, .. }) = lock(&self.uploads).get_mut(&id)
            && bytes > grown.1 + grown.1 / GROWTH_PARTS
        {
            *grown = (Instant::now(), bytes);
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

#[cfg(test)]
mod tests {
    use axum::body::Bytes;
    use futures::{future, stream};
    use tokio::time::sleep;

    use super::*;

    const LIMIT: usize = 1 << 20;

    /// A body that brings one of these chunks every 100 ms.
    fn paced(chunks: Vec<usize>) -> Body {
        Body::from_stream(stream::iter(chunks).then(|bytes| async move {
            sleep(Duration::from_millis(100)).await;
            Ok::<_, std::io::Error>(Bytes::from(vec![0; bytes]))
        }))
    }

    #[tokio::test(start_paused = true)]
    async fn every_one_of_many_shippers_with_a_large_batch_gets_it_in() {
        let room = Room::new(LIMIT);
        let ship = async |nth: u64| {
            sleep(Duration::from_millis(80 * nth)).await;
            let mut taken = 0;
            for _ in 0..100 {
                taken += usize::from(room.read(paced(vec![LIMIT / 100; 33])).await.is_ok());
                sleep(Duration::from_millis(1000 + 7 * nth)).await;
            }
            taken
        };
        let taken = future::join_all((0..40).map(ship)).await;
        assert!(!taken.contains(&0), "{taken:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn of_two_uploads_that_trickle_the_younger_gives_way_and_the_older_finishes() {
        let room = Room::new(LIMIT);
        let trickle = async || room.read(paced([vec![LIMIT - 100], vec![1; 100]].concat())).await.map(drop);
        let newcomer = async {
            sleep(2 * STALL).await;
            room.read(paced(vec![LIMIT])).await.map(drop)
        };
        let outcomes = future::join3(trickle(), trickle(), newcomer).await;
        assert!(matches!(outcomes, (Ok(()), Err(Unread::TooSlow), Ok(()))), "{outcomes:?}");
    }
}

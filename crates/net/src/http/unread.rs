//! A bound on the memory of answers that their readers have not taken yet.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use hyper::body::{Frame, SizeHint};

/// All large answers of one server together.
pub(super) const ANSWERS_BYTES: usize = 128 << 20;

/// A larger answer is handed to its connection in pieces of this size.
const PIECE_BYTES: usize = 16 << 10;

/// What is kept for readers, within a number of bytes. Clones share it.
///
/// To make room it drops what has gone untouched for longest. So readers that have stopped lose their own answers, and
/// cannot keep anyone else from being answered.
pub struct Unread<T>(Arc<Mutex<Shelf<T>>>);

struct Shelf<T> {
    free_bytes: isize,
    /// With their sizes, by when each was last touched.
    items: BTreeMap<u64, (T, isize)>,
    touches: u64,
}

/// One reader's part of an [`Unread`].
pub struct Kept<T> {
    shelf: Unread<T>,
    touched: u64,
}

impl<T> Clone for Unread<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Unread<T> {
    /// Room for so many bytes, or for one item of any size.
    pub fn new(bytes: usize) -> Self {
        let shelf = Shelf { free_bytes: bytes.cast_signed(), items: BTreeMap::new(), touches: 0 };
        Self(Arc::new(Mutex::new(shelf)))
    }

    /// Keeps an item that takes so many bytes.
    pub fn keep(&self, item: T, bytes: usize) -> Kept<T> {
        let mut shelf = self.lock();
        shelf.free_bytes -= bytes.cast_signed();
        while shelf.free_bytes < 0
            && let Some((_, (_, freed))) = shelf.items.pop_first()
        {
            shelf.free_bytes += freed;
        }
        Kept { shelf: self.clone(), touched: shelf.put_last((item, bytes.cast_signed())) }
    }

    fn lock(&self) -> MutexGuard<'_, Shelf<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T> Shelf<T> {
    fn put_last(&mut self, entry: (T, isize)) -> u64 {
        self.touches += 1;
        self.items.insert(self.touches, entry);
        self.touches
    }
}

impl<T> Kept<T> {
    /// Takes something from the item. `None` if the item has been dropped to make room.
    pub fn take<R>(&mut self, take: impl FnOnce(&mut T) -> R) -> Option<R> {
        let mut shelf = self.shelf.lock();
        let mut entry = shelf.items.remove(&self.touched)?;
        let taken = take(&mut entry.0);
        self.touched = shelf.put_last(entry);
        Some(taken)
    }
}

impl<T> Drop for Kept<T> {
    fn drop(&mut self) {
        let mut shelf = self.shelf.lock();
        shelf.free_bytes += shelf.items.remove(&self.touched).map_or(0, |(_, bytes)| bytes);
    }
}

/// Among the extensions of an answer that is made as it is read: the bytes of memory that it holds until its end.
#[derive(Clone, Copy, Debug)]
pub struct Holds(pub usize);

/// Has a large answer, or one that [`Holds`] memory, wait for its reader in `unread`, and not in its connection. Any other
/// stream holds only its next piece.
pub(super) async fn bound(unread: Unread<Body>, response: Response) -> Response {
    let left = response.body().size_hint().exact();
    let holds = response.extensions().get::<Holds>().copied();
    if left.map_or(holds.is_none(), |bytes| bytes <= PIECE_BYTES as u64) {
        return response;
    }
    let (head, body) = response.into_parts();
    let rest = match (left, holds) {
        (None, Some(Holds(bytes))) => unread.keep(body, bytes),
        _ => {
            let whole = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
            let bytes = whole.len();
            // A slice would keep the whole answer alive for as long as the connection holds it.
            let piece =
                move |start: usize| Bytes::copy_from_slice(&whole[start..bytes.min(start + PIECE_BYTES)]);
            let pieces = (0..bytes).step_by(PIECE_BYTES).map(piece).map(Ok::<_, Infallible>);
            unread.keep(Body::from_stream(futures::stream::iter(pieces)), bytes)
        }
    };
    Response::from_parts(head, Body::new(Pieces { rest, left }))
}

struct Pieces {
    rest: Kept<Body>,
    left: Option<u64>,
}

impl HttpBody for Pieces {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.left == Some(0) {
            return Poll::Ready(None);
        }
        let dropped = || axum::Error::new("the answer was read too slowly, and its memory was needed");
        let polled = self.rest.take(|rest| Pin::new(rest).poll_frame(cx));
        let frame = ready!(polled.unwrap_or_else(|| Poll::Ready(Some(Err(dropped())))));
        let bytes = frame.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        self.left = self.left.map(|left| left.saturating_sub(bytes as u64));
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.left.map(SizeHint::with_exact).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_taken_from_the_reader_that_has_been_still_for_longest() {
        let unread = Unread::new(20);
        let [mut reading, mut stopped] = ["reading", "stopped"].map(|name| unread.keep(name, 10));
        reading.take(|_| ());
        let mut new = unread.keep("new", 10);
        let names = [&mut reading, &mut stopped, &mut new].map(|kept| kept.take(|name| *name));
        assert_eq!(names, [Some("reading"), None, Some("new")]);

        drop((stopped, new));
        let _fits = unread.keep("fits", 10);
        assert!(reading.take(|_| ()).is_some());
        assert!(unread.keep("larger than all the room", 30).take(|_| ()).is_some());
    }
}

//! A request body that fails when its sender stalls, or only drips.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use hyper::body::{Frame, SizeHint};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::outgoing::IDLE_TIMEOUT;

/// Each byte buys this much more time, so a sender must keep up 8 kB a second. If any byte renewed the whole timeout,
/// a few thousand connections could be held for ever at no cost.
const TIME_PER_BYTE: Duration = Duration::from_micros(125);

/// Unlike `tower-http`'s timeout it keeps the body's length, by which a site sizes its buffer and refuses early.
pub(super) async fn bound_stalls(request: Request) -> Request {
    request.map(|body| Body::new(Bounded { body, deadline: Instant::now() + IDLE_TIMEOUT, stalled: None }))
}

struct Bounded {
    body: Body,
    deadline: Instant,
    stalled: Option<Pin<Box<Sleep>>>,
}

impl HttpBody for Bounded {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(cx) {
            let bytes = frame.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
            let earned = TIME_PER_BYTE * bytes.try_into().unwrap_or(u32::MAX);
            (self.deadline, self.stalled) =
                ((self.deadline + earned).min(Instant::now() + IDLE_TIMEOUT), None);
            return Poll::Ready(frame);
        }
        let deadline = self.deadline;
        ready!(self.stalled.get_or_insert_with(|| Box::pin(sleep_until(deadline))).as_mut().poll(cx));
        Poll::Ready(Some(Err(axum::Error::new("the rest of the body did not come in time"))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

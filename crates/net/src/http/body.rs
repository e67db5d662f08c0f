//! A request body that fails when its sender stalls.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use hyper::body::{Frame, SizeHint};
use tokio::time::{Sleep, sleep};

use super::IDLE_TIMEOUT;

/// Unlike `tower-http`'s timeout it keeps the body's length, by which a site sizes its buffer and refuses early.
pub(super) async fn bound_stalls(request: Request) -> Request {
    request.map(|body| Body::new(Bounded { body, stalled: None }))
}

struct Bounded {
    body: Body,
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
            self.stalled = None;
            return Poll::Ready(frame);
        }
        ready!(self.stalled.get_or_insert_with(|| Box::pin(sleep(IDLE_TIMEOUT))).as_mut().poll(cx));
        Poll::Ready(Some(Err(axum::Error::new("the rest of the body did not come in time"))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

//! The one form that every failed call takes.

use axum::http::StatusCode;
use axum::http::header::{ALLOW, CONTENT_TYPE, RETRY_AFTER};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};

/// A failed call, answered as `{"error": "…", "server": "safezone"}`.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// The status code.
    pub status: StatusCode,
    /// What was wrong, and what to do next.
    pub message: String,
    is_withheld: bool,
    retry_after_s: u64,
}

/// Marks a response in place of which the server closes the connection.
#[derive(Clone, Copy)]
pub(super) struct Withheld;

#[derive(Serialize, Deserialize)]
pub(crate) struct ErrorBody {
    pub error: String,
    /// A proxy's own errors may have the same status and shape, and say nothing of what a node would have done.
    #[serde(default)]
    server: String,
}

impl ErrorBody {
    const SERVER: &str = "safezone";

    pub fn is_from_a_node(&self) -> bool {
        self.server == Self::SERVER
    }
}

impl ApiError {
    /// An error with any status. 429 and 503 also say `Retry-After: 1`.
    pub fn new(status: StatusCode, message: impl Into<String>) -> Self {
        Self { status, message: message.into(), is_withheld: false, retry_after_s: 1 }
    }

    /// The same, but the client gets no answer and its connection is closed. This is for a call that may yet take
    /// effect, where every status would say that it has not.
    #[must_use]
    pub fn withheld(self) -> Self {
        Self { is_withheld: true, ..self }
    }

    /// 429, with this many seconds in `Retry-After`.
    pub fn too_many(retry_after_s: u64, message: impl Into<String>) -> Self {
        Self { retry_after_s, ..Self::new(StatusCode::TOO_MANY_REQUESTS, message) }
    }

    /// 400.
    pub fn bad_request(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// 404.
    pub fn not_found(message: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    /// 503.
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }
}

/// Whether a response stands for [no answer](ApiError::withheld).
pub fn is_withheld(response: &Response) -> bool {
    response.extensions().get::<Withheld>().is_some()
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let passing = matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
        let retry = passing.then_some([(RETRY_AFTER, self.retry_after_s)]);
        let withheld = self.is_withheld.then_some(Extension(Withheld));
        let body = ErrorBody { error: self.message, server: ErrorBody::SERVER.into() };
        (self.status, retry, withheld, Json(body)).into_response()
    }
}

/// Gives that form to the router's own refusals, which have no body.
pub(super) async fn explain_unrouted(response: Response) -> Response {
    let what = match response.status() {
        _ if response.headers().contains_key(CONTENT_TYPE) => return response,
        StatusCode::NOT_FOUND => "there is no such path",
        StatusCode::METHOD_NOT_ALLOWED => "this path does not take that method",
        _ => return response,
    };
    let allowed = response.headers().get(ALLOW).map(|methods| [(ALLOW, methods.clone())]);
    (allowed, ApiError::new(response.status(), format!("{what}; /openapi.json lists the calls")))
        .into_response()
}

//! Refusals in the form that OTLP's clients read.

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::middleware::Next;
use axum::response::Response;
use safezone_ingest::Format;
use serde_json::Value;

/// Marks a response that needs no [`as_status`].
#[derive(Clone, Copy)]
pub struct Encoded;

/// Gives a refusal's reason as a `google.rpc.Status`, encoded as the request was.
pub async fn as_status(request: Request, next: Next) -> Response {
    let format = Format::of_otlp(request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok()));
    let response = next.run(request).await;
    // The active member of a pair has encoded the refusals that its partner passes on.
    if response.status().is_success() || response.extensions().get::<Encoded>().is_some() {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let body: Value = serde_json::from_slice(&body).unwrap_or_default();
    let message = body["error"].as_str().or(head.status.canonical_reason()).unwrap_or_default();
    let (content_type, body) =
        safezone_ingest::otlp_refusal(format.unwrap_or(Format::OtlpJson), head.status.as_u16(), message);
    head.headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    head.headers.remove(CONTENT_LENGTH);
    head.extensions.insert(Encoded);
    Response::from_parts(head, Body::from(body))
}

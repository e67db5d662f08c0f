//! The cut behind a change.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use safezone_net::http::ApiError;
use safezone_protocol::Epoch;

use super::{Answer, Shared};
use crate::{json, render};

/// The inputs that a change, or its partial finding, was computed from.
#[utoipa::path(get, path = "/v1/cuts/{epoch}", params(("epoch" = u64, Path)), responses(
    (status = 200, body = json::Cut),
    (status = 404, description = "The change has no cut, never was, or is no longer retained"),
    (status = 503, description = "This replica cannot tell"),
))]
pub async fn cut(State(api): Shared, Path(epoch): Path<u64>) -> Answer<json::Cut> {
    let store = &api.replica.store;
    let find = || store.copy().history.change(Epoch(epoch));
    // A change never changes, so only its absence needs confirming.
    if find().is_none() {
        api.replica.confirm().await?;
    }
    let unknown = || ApiError::not_found(format!("no retained change has the epoch {epoch}"));
    let published = find().ok_or_else(unknown)?;
    let inputs = published.inputs();
    let inputs =
        inputs.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))?;
    let cut = render::cut(&published.change, &inputs, &store.stored().fleet);
    cut.map(Json).ok_or_else(|| ApiError::not_found(format!("the change with the epoch {epoch} has no cut")))
}

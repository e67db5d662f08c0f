//! Whether pages get through.

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use utoipa::ToSchema;

use super::Shared;

#[derive(Serialize, ToSchema)]
pub struct Receivers {
    /// The Alertmanagers, and then the webhooks.
    receivers: Vec<Receiver>,
}

#[derive(Serialize, ToSchema)]
pub struct Receiver {
    /// `alertmanager` or `webhook`, and its scheme, host and port. The rest of its URL may be a secret.
    name: String,
    /// For how long the leader has been sending it requests with none getting through. It is near 0 while all is well.
    failing_for_ms: u64,
}

/// Where the leader sends pages, and how that is going.
#[utoipa::path(get, path = "/v1/receivers", operation_id = "list_receivers", responses(
    (status = 200, body = Receivers), (status = 503, description = "The leader cannot be asked"),
))]
pub async fn list(State(api): Shared) -> Json<Receivers> {
    let receivers =
        (api.receivers)().into_iter().map(|(name, failing_for_ms)| Receiver { name, failing_for_ms });
    Json(Receivers { receivers: receivers.collect() })
}

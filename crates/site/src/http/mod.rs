//! The site's HTTP API.

mod audit;
mod body;
pub mod ingest;
mod sums;

use std::sync::{Arc, Mutex};

use axum::routing::{get, post};
use axum::{Json, Router};
use prometheus_client::registry::Registry;
use safezone_ingest::{Decoder, Limits};
use safezone_net::{Scope, Security};
use safezone_rules::RuleSet;
use tokio::sync::Semaphore;
use tower_http::compression::CompressionLayer;
use utoipa::OpenApi;

use crate::lock;
use crate::shared::Shared;

#[derive(OpenApi)]
#[openapi(
    info(title = "safezone site", description = "Takes records, and answers for the ones it has taken."),
    paths(ingest::records, ingest::logs, sums::sums, audit::audit)
)]
struct Document;

struct Api {
    shared: Arc<Shared>,
    limits: Limits,
    room: body::Room,
    /// The decoder for the rules that were last running.
    decoder: Mutex<(Arc<RuleSet>, Arc<Decoder>)>,
    /// An audit reads a whole window, so one runs at a time.
    auditing: Arc<Semaphore>,
}

pub fn router(shared: Arc<Shared>, security: &Security, registry: Registry, limits: Limits) -> Router {
    let rules = shared.rules();
    let api = Arc::new(Api {
        shared: Arc::clone(&shared),
        limits,
        room: body::Room::new(limits.max_bytes),
        decoder: Mutex::new((Arc::clone(&rules), Arc::new(Decoder::new(&rules, limits)))),
        auditing: Arc::new(Semaphore::new(1)),
    });
    let ingest =
        Router::new().route("/v1/records", post(ingest::records)).route("/v1/logs", post(ingest::logs));
    let read = Router::new()
        .route("/v1/sums", get(sums::sums).layer(CompressionLayer::new()))
        .route("/v1/audit", post(audit::audit));
    let ready = move || lock(&shared.fault).clone().map_or(Ok(()), Err);
    security
        .require(Scope::Ingest, ingest)
        .merge(security.require(Scope::Read, read))
        .with_state(api)
        .route("/openapi.json", get(async || Json(Document::openapi())))
        .merge(safezone_net::http::operations(security, Arc::new(registry), ready))
}

impl Api {
    /// The running rules, and their decoder.
    fn decoder(&self) -> (Arc<RuleSet>, Arc<Decoder>) {
        let rules = self.shared.rules();
        let mut known = lock(&self.decoder);
        if !Arc::ptr_eq(&known.0, &rules) {
            *known = (Arc::clone(&rules), Arc::new(Decoder::new(&rules, self.limits)));
        }
        known.clone()
    }
}

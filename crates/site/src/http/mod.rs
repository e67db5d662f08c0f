//! The site's HTTP API.

pub mod audit;
pub mod body;
mod dating;
mod decoders;
pub mod ingest;
pub mod otlp_errors;
pub mod retries;
mod sources;
mod sums;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use axum::routing::{delete, get, post};
use axum::{Router, middleware};
use prometheus_client::registry::Registry;
use safezone_ingest::{Budget, Limits};
use safezone_net::{Scope, Security};
use tokio::sync::Semaphore;
use tower_http::compression::CompressionLayer;
use utoipa::OpenApi;

use self::decoders::Decoders;
use crate::lock;
use crate::shared::Shared;

#[derive(OpenApi)]
#[openapi(
    info(title = "safezone site", description = "Takes records, and answers for the ones it has taken."),
    paths(
        ingest::records,
        ingest::logs,
        sums::sums,
        sums::group_sums,
        audit::audit,
        sources::list,
        sources::heartbeat,
        sources::progress,
        sources::retire
    )
)]
struct Document;

struct Api {
    shared: Arc<Shared>,
    /// When this engine started.
    started_ms: u64,
    data: PathBuf,
    limits: Limits,
    room: body::Room,
    budget: Budget,
    /// The decoders for the rules that were last running.
    decoders: Mutex<Arc<Decoders>>,
    /// An audit reads a whole window, so one runs at a time.
    auditing: Arc<Semaphore>,
}

pub fn router(
    shared: Arc<Shared>,
    data: &Path,
    security: &Security,
    registry: Registry,
    limits: Limits,
    membership: safezone_net::link::Membership,
) -> Router {
    let started_ms = lock(&shared.core).now().unix_ms;
    let api = Arc::new(Api {
        shared: Arc::clone(&shared),
        started_ms,
        data: data.to_owned(),
        limits,
        room: body::Room::new(limits.max_bytes),
        budget: Budget::default(),
        decoders: Mutex::new(Arc::new(Decoders::new(shared.rules(), limits))),
        auditing: Arc::new(Semaphore::new(1)),
    });
    let for_real = || middleware::map_request(safezone_net::http::refuse_dry_run);
    let records = Router::new()
        .route("/v1/records", post(ingest::records))
        .route("/v1/sources", delete(sources::retire).put(sources::heartbeat))
        .route("/v1/sources/progress", get(sources::progress))
        .route_layer(for_real());
    let logs = Router::new().route("/v1/logs", post(ingest::logs)).route_layer(for_real());
    let read = Router::new()
        .route("/v1/sources", get(sources::list))
        .route("/v1/sums", get(sums::sums).layer(CompressionLayer::new()))
        .route("/v1/sums/{rule}", get(sums::group_sums).layer(CompressionLayer::new()));
    let ready = move || {
        // A coordinator whose store is behind may refuse a site that the others have admitted.
        let refusal = membership.refusal().filter(|_| shared.metrics.links.get() == 0);
        let fault = refusal.or_else(|| lock(&shared.fault).clone());
        fault.or_else(|| lock(&shared.intake).blockage().map(str::to_owned)).map_or(Ok(()), Err)
    };
    security
        .require(Scope::Ingest, records)
        .merge(security.require(Scope::Ingest, logs).route_layer(middleware::from_fn(otlp_errors::as_status)))
        .merge(security.require(Scope::Read, read))
        .merge(security.require_auditor(Router::new().route("/v1/audit", post(audit::audit))))
        .with_state(api)
        .merge(operations(security, registry, ready))
}

/// The routes that are about the process, and not about its records.
pub fn operations(
    security: &Security,
    registry: Registry,
    ready: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
) -> Router {
    safezone_net::http::operations(security, Arc::new(registry), ready)
        .route("/openapi.json", safezone_net::http::fixed_json(&Document::openapi()))
}

impl Api {
    /// The running rules, and their decoders.
    fn decoders(&self) -> Arc<Decoders> {
        let rules = self.shared.rules();
        let mut known = lock(&self.decoders);
        if !Arc::ptr_eq(&known.rules, &rules) {
            *known = Arc::new(Decoders::new(rules, self.limits));
        }
        Arc::clone(&known)
    }
}

//! The routes that every kind of node has.

use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use serde::Serialize;
use tokio::sync::Mutex;

use super::ApiError;
use crate::{Scope, Security};

/// `/metrics`, which needs the metrics token or any that reads, and `/healthz` and `/readyz`, which need none.
///
/// `ready` gives the reason, while the node cannot do its job.
pub fn operations(
    security: &Security,
    registry: Arc<Registry>,
    ready: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
) -> Router {
    let (own, turns) = (security.clone(), Arc::new(Mutex::new(())));
    // A scrape can take milliseconds. One at a time, a crowd of them leaves a thread for everything else.
    let scrape = move || async move {
        let _turn = turns.lock().await;
        tokio::task::yield_now().await;
        metrics(&registry, &own)
    };
    let metrics = Router::new().route("/metrics", get(scrape));
    security.require(Scope::Metrics, metrics).route("/healthz", get(|| async { "ok\n" })).route(
        "/readyz",
        get(move || async move { ready().map(|()| "ready\n").map_err(ApiError::unavailable) }),
    )
}

/// Serves a JSON document that never changes. It is written out once, since anyone may ask for it.
pub fn fixed_json<S: Clone + Send + Sync + 'static>(document: &impl Serialize) -> MethodRouter<S> {
    let text = Bytes::from(serde_json::to_vec(document).expect("a document is plain data"));
    get(async move || ([(CONTENT_TYPE, "application/json")], text))
}

fn metrics(registry: &Registry, security: &Security) -> impl IntoResponse + use<> {
    let mut text = String::new();
    let mut common = security.metrics();
    let build = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    common.register("safezone_build", "The version of the program that is running", build);
    for registry in [registry, &common] {
        prometheus_client::encoding::text::encode_registry(&mut text, registry)
            .expect("a string takes any write");
    }
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], prometheus_text(&text))
}

/// Turns OpenMetrics into Prometheus's own format, which every scraper and `promtool` read.
///
/// There a counter's help and type go under its full name, and there are no units and no info type.
fn prometheus_text(open_metrics: &str) -> String {
    let mut text = String::with_capacity(open_metrics.len());
    let mut help = "";
    for line in open_metrics.lines() {
        if let Some((_name, words)) = line.strip_prefix("# HELP ").and_then(|rest| rest.split_once(' ')) {
            help = words;
        } else if let Some((name, kind)) = line.strip_prefix("# TYPE ").and_then(|rest| rest.split_once(' '))
        {
            let (suffix, kind) = match kind {
                "counter" => ("_total", kind),
                "info" => ("_info", "gauge"),
                _ => ("", kind),
            };
            text += &format!("# HELP {name}{suffix} {help}\n# TYPE {name}{suffix} {kind}\n");
        } else if !line.starts_with('#') {
            text.extend([line, "\n"]);
        }
    }
    text
}

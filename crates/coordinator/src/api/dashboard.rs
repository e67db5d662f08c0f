//! The page at `/`.

use axum::Router;
use axum::response::Html;
use axum::routing::get;

const PAGE: &str =
    r#"<!doctype html><title>safezone</title><a href="v1/rules">The rules and their statuses</a>"#;

/// These routes ask for no token, so they may hold no data.
pub fn router() -> Router {
    Router::new().route("/", get(|| async { Html(PAGE) }))
}

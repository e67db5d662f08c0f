//! The page at `/`: the files of `web/`, built into the binary.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::{MethodRouter, get};

/// Nothing from outside, nothing inline, and no string may become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Each file's path on the server, and its text.
macro_rules! files {
    ($($name:literal,)*) => {
        &[$((concat!("/web/", $name), include_str!(concat!("../../../../web/", $name)))),*]
    };
}

const PAGE: &str = include_str!("../../../../web/index.html");

const FILES: &[(&str, &str)] = files![
    "api.js",
    "app.js",
    "coverage.js",
    "delivery.js",
    "edits.js",
    "finder.js",
    "fleet/site.js",
    "fleet/state.js",
    "fleet/traffic.js",
    "fleet/view.js",
    "format.js",
    "icon.svg",
    "incidents/culprits.js",
    "incidents/filters.js",
    "incidents/history.js",
    "incidents/lost.js",
    "incidents/open.js",
    "incidents/row.js",
    "incidents/steady.js",
    "overview.js",
    "parts.js",
    "plot.js",
    "query/answers.js",
    "query/form.js",
    "query/view.js",
    "routes.js",
    "rule/chart.js",
    "rule/cut.js",
    "rule/definition.js",
    "rule/explain.js",
    "rule/group.js",
    "rule/groups.js",
    "rule/history.js",
    "rule/status.js",
    "rule/trend.js",
    "rule/value.js",
    "rule/view.js",
    "rules.js",
    "style/base.css",
    "style/fleet.css",
    "style/overview.css",
    "style/query.css",
    "style/rule.css",
    "vendor/preact-htm.js",
];

/// The page itself holds no data. It still goes behind the read token, so that a browser asks for that
/// when the page is opened, and not in a call that gives up while someone is typing.
pub fn router() -> Router {
    let page = Router::new().route("/", serve("text/html; charset=utf-8", PAGE));
    FILES.iter().fold(page, |router, (path, text)| router.route(path, serve(content_type(path), text)))
}

fn content_type(path: &str) -> &'static str {
    match path.rsplit_once('.') {
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}

fn serve(content_type: &'static str, text: &'static str) -> MethodRouter {
    let headers = [
        (CONTENT_TYPE, content_type),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        // After an upgrade, old and new files must not mix.
        (CACHE_CONTROL, "no-cache"),
    ];
    get(async move || (headers, text))
}

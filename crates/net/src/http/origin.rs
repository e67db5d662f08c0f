//! Keeps web pages from writing to a node through the browser of someone who can reach it.
//!
//! A page on any site may post a form or plain text to any address, loopback included. The browser then says in
//! `Origin` whose page it was. Other clients send no such header.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;

use super::ApiError;

/// Passes reads, and writes that no page made or that the node's own page made.
pub(super) fn check(request: Request, has_certificate: bool) -> Result<Request, ApiError> {
    let text = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    match text(ORIGIN) {
        Some(origin) if !request.method().is_safe() && !is_own(origin, text(HOST), has_certificate) => Err(
            ApiError::new(StatusCode::FORBIDDEN, "a web page from another origin may not write to this node"),
        ),
        _ => Ok(request),
    }
}

/// Anyone can point a name of their own at this node's address (DNS rebinding), so a name proves nothing unless the
/// browser has checked it against the node's certificate.
fn is_own(origin: &str, host: Option<&str>, has_certificate: bool) -> bool {
    let is_address = |authority: Authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name == "localhost" || name.parse::<IpAddr>().is_ok()
    };
    origin.split_once("://").is_some_and(|(_, authority)| {
        Some(authority) == host && (has_certificate || authority.parse().is_ok_and(is_address))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_page_that_the_node_served_is_its_own() {
        for (origin, host, has_certificate, own) in [
            ("http://127.0.0.1:9000", "127.0.0.1:9000", false, true),
            ("http://[::1]:9000", "[::1]:9000", false, true),
            ("https://node.example:9000", "node.example:9000", true, true),
            ("http://127.0.0.1:8080", "127.0.0.1:9000", false, false),
            ("http://rebound.example:9000", "rebound.example:9000", false, false),
            ("null", "127.0.0.1:9000", true, false),
        ] {
            assert_eq!(is_own(origin, Some(host), has_certificate), own, "{origin}");
        }
    }
}

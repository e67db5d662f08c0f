//! Keeps web pages from writing to a node through the browser of someone who can reach it.
//!
//! A page on any site may post a form or plain text to any address, loopback included. The browser then says in
//! `Origin` whose page it was. Other clients send no such header.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderName, StatusCode};

use super::ApiError;

const FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");

/// Passes reads, and writes that no page made or that the node's own page made.
pub(super) fn check(request: Request, has_certificate: bool) -> Result<Request, ApiError> {
    let text = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let is_allowed = |origin| {
        is_own(origin, text(HOST), has_certificate) || is_own_behind_a_proxy(origin, text(FETCH_SITE))
    };
    if request.method().is_safe() || text(ORIGIN).is_none_or(is_allowed) {
        return Ok(request);
    }
    Err(ApiError::new(StatusCode::FORBIDDEN, "a web page from another origin may not write to this node"))
}

/// Anyone can point a name of their own at this node's address (DNS rebinding), so a name proves nothing unless the
/// browser has checked it against the node's certificate.
fn is_own(origin: &str, host: Option<&str>, has_certificate: bool) -> bool {
    let authority = origin.split_once("://").map(|(_, authority)| authority);
    authority.is_some_and(|authority| Some(authority) == host && (has_certificate || is_address(authority)))
}

/// A proxy may put its own `Host`. The browser still says whether the page wrote to where it came from, and no page can
/// forge that. A name must then have been checked against the proxy's certificate.
fn is_own_behind_a_proxy(origin: &str, fetch_site: Option<&str>) -> bool {
    fetch_site == Some("same-origin")
        && origin
            .split_once("://")
            .is_some_and(|(scheme, authority)| scheme == "https" || is_address(authority))
}

fn is_address(authority: &str) -> bool {
    authority.parse().is_ok_and(|authority: Authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name == "localhost" || name.parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_behind_a_proxy_is_its_own_if_the_browser_says_so_and_no_name_can_have_been_rebound() {
        for (origin, site, passes) in [
            ("https://proxy.example", "same-origin", true),
            ("http://localhost:8080", "same-origin", true),
            ("http://rebound.example", "same-origin", false),
            ("https://other.example", "same-site", false),
            ("https://other.example", "cross-site", false),
        ] {
            let request = Request::post("/").header(HOST, "127.0.0.1:9000").header(ORIGIN, origin);
            let request = request.header(FETCH_SITE, site).body(Default::default()).unwrap();
            assert_eq!(check(request, false).is_ok(), passes, "{origin}");
        }
    }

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

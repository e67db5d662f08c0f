//! What the commands' requests and the nodes' own have in common.

use std::net::IpAddr;
use std::time::Duration;

use reqwest::{ClientBuilder, Url, redirect};

/// How long a client may take to send a request's head, to send more of its body, or to read more of an answer.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// What every client of a node has in common. No node redirects, and a token must go nowhere but where it was sent.
pub(crate) fn builder() -> ClientBuilder {
    // Giving up an idle connection before the server does means that no request races with its closing.
    reqwest::Client::builder()
        .no_proxy()
        .redirect(redirect::Policy::none())
        .pool_idle_timeout(IDLE_TIMEOUT / 2)
}

pub(crate) fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

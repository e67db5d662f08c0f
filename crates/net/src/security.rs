//! Who may connect, and what they may do.

use std::net::SocketAddr;

use anyhow::ensure;
use axum::Router;

/// The flags that every node shares.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityArgs {
    /// Listen beyond loopback with no TLS and no tokens
    #[arg(long)]
    pub insecure: bool,
}

impl SecurityArgs {
    /// Reads the credentials. Call it inside a runtime.
    pub fn load(&self) -> anyhow::Result<Security> {
        Ok(Security { insecure: self.insecure })
    }
}

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Sending records to a site.
    Ingest,
    /// Reading statuses, cuts and metrics.
    Read,
    /// Changing rules and the fleet, and reading.
    Admin,
}

/// A node's credentials. The default has none, and is good for loopback only.
#[derive(Clone, Debug, Default)]
pub struct Security {
    insecure: bool,
}

impl Security {
    /// Makes every route of `router` ask for a token of this scope, if the node has credentials.
    pub fn require<S: Clone + Send + Sync + 'static>(&self, _scope: Scope, router: Router<S>) -> Router<S> {
        router
    }

    /// A client for other nodes' HTTP APIs. It has no token: pass on the caller's `Authorization` header.
    pub fn peer_client(&self) -> reqwest::ClientBuilder {
        reqwest::Client::builder().no_proxy()
    }

    /// A client for etcd.
    pub fn etcd_client(&self) -> reqwest::ClientBuilder {
        reqwest::Client::builder().no_proxy()
    }

    /// The TLS settings for etcd, if the node has credentials.
    pub fn etcd_tls(&self) -> Option<rustls::ClientConfig> {
        None
    }

    pub(crate) fn allow_listening(&self, address: SocketAddr) -> anyhow::Result<()> {
        ensure!(
            address.ip().is_loopback() || self.insecure,
            "refusing to listen on {address} without credentials: pass --insecure"
        );
        Ok(())
    }
}

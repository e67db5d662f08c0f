//! A client trusts a server that is not a node, such as Alertmanager, as Prometheus would.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, SupportedKxGroup, ring};
use rustls::{ClientConfig, ServerConfig};
use safezone_net::{trusting, trusting_also};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// A server with a new certificate, which it writes to this file.
#[allow(deprecated, reason = "the nodes have the same provider")]
fn server(file: &Path, curve: &'static dyn SupportedKxGroup) -> TlsAcceptor {
    let made = rcgen::generate_simple_self_signed(["pager.test".to_owned()]).unwrap();
    std::fs::write(file, made.cert.pem()).unwrap();
    let provider = CryptoProvider { kx_groups: vec![curve], ..ring::default_provider() };
    let builder = ServerConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let (chain, key) = (vec![made.cert.der().clone()], made.signing_key.serialize_der().try_into().unwrap());
    Arc::new(builder.unwrap().with_no_client_auth().with_single_cert(chain, key).unwrap()).into()
}

async fn reaches(client: &ClientConfig, server: &TlsAcceptor) -> bool {
    let ((near, far), client) = (tokio::io::duplex(1 << 16), TlsConnector::from(Arc::new(client.clone())));
    tokio::try_join!(client.connect("pager.test".try_into().unwrap(), near), server.accept(far)).is_ok()
}

#[tokio::test]
async fn a_server_may_insist_on_any_of_the_usual_curves() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for curve in [ring::kx_group::X25519, ring::kx_group::SECP256R1, ring::kx_group::SECP384R1] {
        let server = server(file.path(), curve);
        assert!(reaches(&trusting_also(file.path()).unwrap(), &server).await, "{curve:?}");
    }
}

#[tokio::test]
async fn a_client_goes_by_what_the_file_has_now_or_last_had() {
    for trust in [trusting, trusting_also] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let first = server(file.path(), ring::kx_group::X25519);
        let client = trust(file.path()).unwrap();
        assert!(reaches(&client, &first).await);
        let renewed = server(file.path(), ring::kx_group::X25519);
        assert!(reaches(&client, &renewed).await && !reaches(&client, &first).await);
        std::fs::write(file.path(), "").unwrap();
        assert!(reaches(&client, &renewed).await && !reaches(&client, &first).await);
    }
}

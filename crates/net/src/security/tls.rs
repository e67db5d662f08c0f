//! Handshakes, and what a certificate proves.

use std::io;
use std::sync::Arc;

use rustls::client::ResolvesClientCert;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, CommonState, ConfigBuilder, ServerConfig, SignatureScheme, WantsVerifier};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_parser::extensions::GeneralName;

use super::{Credentials, Security};
use crate::link::Role;
use crate::socket::Stream;

/// The name that a dialer asks for, whatever address it dials. Only coordinators' certificates hold it.
pub(crate) const COORDINATOR_DNS_NAME: &str = "coordinator.safezone.invalid";

type Following = watch::Receiver<Arc<Credentials>>;

/// The URI by which a certificate names the one node that it is good for.
pub(crate) fn identity(role: Role, name: &str) -> String {
    format!("safezone://{role}/{name}")
}

#[allow(deprecated, reason = "for lacking post-quantum key exchange, which the threat model leaves out")]
pub(super) fn provider() -> Arc<CryptoProvider> {
    // The default prefers P-384, which would be most of a handshake's cost.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

pub(super) fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring has them")
}

pub(super) fn server_builder() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring has them")
}

/// A link's connection, and its other end if that has shown a certificate.
type Secured = (Box<dyn Stream>, Option<Certified>);

impl Security {
    pub(crate) async fn accept_http(&self, tcp: TcpStream) -> io::Result<Box<dyn Stream>> {
        let Some(credentials) = self.current() else { return Ok(Box::new(tcp)) };
        Ok(Box::new(TlsAcceptor::from(credentials.https_server.clone()).accept(tcp).await?))
    }

    pub(crate) async fn accept_link(&self, tcp: TcpStream) -> io::Result<Secured> {
        let Some(mut following) = self.credentials.clone() else { return Ok((Box::new(tcp), None)) };
        let config = following.borrow_and_update().link_server.clone();
        let tls = TlsAcceptor::from(config).accept(tcp).await?;
        let certified = Certified::new(tls.get_ref().1, following);
        Ok((Box::new(tls), Some(certified)))
    }

    pub(crate) async fn connect_link(&self, tcp: TcpStream) -> io::Result<Secured> {
        let Some(mut following) = self.credentials.clone() else { return Ok((Box::new(tcp), None)) };
        let config = following.borrow_and_update().link_client.clone();
        let name = ServerName::try_from(COORDINATOR_DNS_NAME).expect("the name is well formed");
        let tls = TlsConnector::from(config).connect(name, tcp).await?;
        let certified = Certified::new(tls.get_ref().1, following);
        Ok((Box::new(tls), Some(certified)))
    }
}

/// The other end of a link, whose certificate was good at the handshake.
pub(crate) struct Certified {
    chain: Vec<CertificateDer<'static>>,
    /// Has seen exactly the credentials that the certificate was last checked against.
    following: Following,
}

impl Certified {
    fn new(connection: &CommonState, following: Following) -> Self {
        let chain = connection.peer_certificates().expect("both ends of a link must show a certificate");
        Self { chain: chain.to_vec(), following }
    }

    pub fn is(&self, role: Role, name: &str) -> bool {
        let Ok((_, certificate)) = x509_parser::parse_x509_certificate(&self.chain[0]) else { return false };
        let Ok(Some(names)) = certificate.subject_alternative_name() else { return false };
        names.value.general_names.contains(&GeneralName::URI(&identity(role, name)))
    }

    /// Waits for a reload that would refuse this certificate. Cancelling this loses nothing.
    pub async fn revoked(&mut self) -> rustls::Error {
        while self.following.changed().await.is_ok() {
            let verifier = self.following.borrow_and_update().verifier.clone();
            if let Err(why) = verifier.verify_client_cert(&self.chain[0], &self.chain[1..], UnixTime::now()) {
                return why;
            }
        }
        std::future::pending().await
    }
}

pub(super) fn etcd_client(following: &Following) -> Option<ClientConfig> {
    let roots = following.borrow().etcd.as_ref()?.roots.clone();
    let key = Arc::new(LatestEtcdKey(following.clone()));
    let mut config = client_builder().with_root_certificates(roots).with_client_cert_resolver(key);
    config.alpn_protocols = vec![b"h2".to_vec()];
    Some(config)
}

#[derive(Debug)]
struct LatestEtcdKey(Following);

impl ResolvesClientCert for LatestEtcdKey {
    fn resolve(&self, _authorities: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.borrow().etcd.as_ref().map(|etcd| etcd.key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

//! The handshake of a pair's member with its partner, which must show a certificate of their own site.

use std::io;
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::SingleCertAndKey;
use rustls::{DigitallySignedStruct, SignatureScheme};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::tls::{Certified, Secured, client_builder, has_identity};
use super::{Credentials, Security};
use crate::link::Role;

impl Security {
    pub(crate) async fn connect_partner(&self, tcp: TcpStream, site: &str) -> io::Result<Secured> {
        let Some(mut following) = self.credentials.clone() else { return Ok((Box::new(tcp), None)) };
        let own = following.borrow_and_update().clone();
        let verifier = Arc::new(SameSite { credentials: own.clone(), site: site.into() });
        let mut config = client_builder()
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own.own.clone())));
        // A resumed session skips the check of the certificate.
        config.resumption = Resumption::disabled();
        let name = ServerName::from(tcp.peer_addr()?.ip());
        let tls = TlsConnector::from(Arc::new(config)).connect(name, tcp).await?;
        let certified = Certified::new(tls.get_ref().1, own.expires_unix_s, following);
        certified.check(&own).map_err(io::Error::other)?;
        Ok((Box::new(tls), Some(certified)))
    }
}

/// Goes by the site that a certificate names, whatever its hosts.
struct SameSite {
    credentials: Arc<Credentials>,
    site: String,
}

impl std::fmt::Debug for SameSite {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.site)
    }
}

impl ServerCertVerifier for SameSite {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.credentials.verifier.verify_client_cert(own, intermediates, self.credentials.clock.now())?;
        let is_ours = has_identity(own, Role::Site, &self.site);
        let stranger =
            || rustls::Error::General(format!("its certificate is not that of the site {:?}", self.site));
        is_ours.then(ServerCertVerified::assertion).ok_or_else(stranger)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.credentials.verifier.verify_tls12_signature(message, own, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.credentials.verifier.verify_tls13_signature(message, own, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.credentials.verifier.supported_verify_schemes()
    }
}

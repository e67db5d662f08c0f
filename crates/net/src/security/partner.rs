//! The handshake of a pair's member with its partner, which must show a certificate of their own site.

use std::io;
use std::sync::Arc;

use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::SingleCertAndKey;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::tls::{Certified, Secured, has_identity};
use super::verifier::{CertificateCheck, checking};
use super::{Credentials, Security};
use crate::link::Role;

impl Security {
    pub(crate) async fn connect_partner(&self, tcp: TcpStream, site: &str) -> io::Result<Secured> {
        let Some(mut following) = self.credentials.clone() else { return Ok((Box::new(tcp), None)) };
        let own = following.borrow_and_update().clone();
        let same_site = Arc::new(SameSite { credentials: own.clone(), site: site.into() });
        let shown = Arc::new(SingleCertAndKey::from(own.own.clone()));
        let config = checking(same_site, |builder| builder.with_client_cert_resolver(shown));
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

impl CertificateCheck for SameSite {
    fn check(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _now: UnixTime,
    ) -> Result<(), rustls::Error> {
        self.credentials.verifier.verify_client_cert(own, intermediates, self.credentials.clock.now())?;
        let is_ours = has_identity(own, Role::Site, &self.site);
        let stranger =
            || rustls::Error::General(format!("its certificate is not that of the site {:?}", self.site));
        is_ours.then_some(()).ok_or_else(stranger)
    }
}

//! Trusting a server by the certificates that an operator has given, as Prometheus trusts its `ca_file`.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use anyhow::{Context, ensure};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, RootCertStore};

use super::files;
use super::tls::refusing;
use super::verifier::{CertificateCheck, checking};

/// Trusts a server that one of the given certificates has signed for, or that shows one of them as its own.
///
/// `openssl req -x509` marks a server's certificate as an authority's, and the usual verifier takes none such from a server.
#[derive(Debug)]
pub(super) struct Authorities {
    given: Vec<CertificateDer<'static>>,
    signed: Arc<WebPkiServerVerifier>,
}

impl Authorities {
    /// `roots` are those to trust besides.
    pub fn new(
        given: Vec<CertificateDer<'static>>,
        mut roots: RootCertStore,
        revoked: Vec<CertificateRevocationListDer<'static>>,
    ) -> anyhow::Result<Self> {
        ensure!(!given.is_empty(), "it holds no certificate");
        for certificate in &given {
            roots.add(certificate.clone())?;
        }
        Ok(Self { given, signed: refusing(roots.into(), revoked)? })
    }
}

/// The authorities that this machine trusts, and the public ones, which a small image may lack.
static USUAL: LazyLock<RootCertStore> = LazyLock::new(|| {
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
});

/// The authorities that a file has at the time of each handshake. While it cannot be read, those that it last had.
#[derive(Debug)]
struct Followed {
    path: PathBuf,
    read: fn(&Path) -> anyhow::Result<Authorities>,
    last: Mutex<Authorities>,
}

impl Followed {
    fn config(path: &Path, read: fn(&Path) -> anyhow::Result<Authorities>) -> anyhow::Result<ClientConfig> {
        let followed = Self { path: path.to_owned(), read, last: Mutex::new(read(path)?) };
        Ok(checking(Arc::new(followed), |builder| builder.with_no_client_auth()))
    }
}

impl CertificateCheck for Followed {
    fn check(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let mut last = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        // What was a pipe can be read only once.
        if self.path.is_file()
            && let Ok(authorities) = (self.read)(&self.path)
        {
            *last = authorities;
        }
        last.check(own, intermediates, name, now)
    }
}

/// Reads the machine's authorities only once a server shows a certificate.
#[derive(Debug)]
struct Usual;

impl CertificateCheck for Usual {
    fn check(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let verifier = refusing(USUAL.clone().into(), Vec::new()).expect("there are public authorities");
        verifier.check(own, intermediates, name, now)
    }
}

/// For a command: trusts the certificates in this file alone, and goes by a revocation list that lies beside it.
pub fn trusting(ca: &Path) -> anyhow::Result<ClientConfig> {
    Followed::config(ca, |ca| {
        let list = ca.with_file_name(files::REVOKED);
        let revoked = if list.exists() { read(&list) } else { Ok(Vec::new()) };
        let revoked = revoked.with_context(|| format!("cannot read {} beside it", files::REVOKED))?;
        Authorities::new(read(ca)?, RootCertStore::empty(), revoked)
    })
}

/// Trusts this machine's authorities and the public ones.
pub fn trusting_the_usual() -> ClientConfig {
    checking(Arc::new(Usual), |builder| builder.with_no_client_auth())
}

/// Trusts those, and the certificates in this file.
pub fn trusting_also(ca: &Path) -> anyhow::Result<ClientConfig> {
    Followed::config(ca, |ca| Authorities::new(read(ca)?, USUAL.clone(), Vec::new()))
}

fn read<T: PemObject>(path: &Path) -> anyhow::Result<Vec<T>> {
    Ok(T::pem_slice_iter(&std::fs::read(path)?).collect::<Result<_, _>>()?)
}

/// All that is asked of a server's certificate, but that an authority has signed it.
fn check_alone(own: &CertificateDer<'_>, name: &ServerName<'_>, now: UnixTime) -> Result<(), rustls::Error> {
    verify_server_name(&ParsedCertificate::try_from(own)?, name)?;
    let (_, own) = x509_parser::parse_x509_certificate(own).map_err(|_| CertificateError::BadEncoding)?;
    let usage = own.extended_key_usage().map_err(|_| CertificateError::BadEncoding)?;
    let now = now.as_secs().cast_signed();
    if now < own.validity().not_before.timestamp() {
        Err(CertificateError::NotValidYet.into())
    } else if now > own.validity().not_after.timestamp() {
        Err(CertificateError::Expired.into())
    } else if usage.is_some_and(|usage| !usage.value.server_auth && !usage.value.any) {
        Err(CertificateError::InvalidPurpose.into())
    } else {
        Ok(())
    }
}

impl CertificateCheck for Authorities {
    fn check(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        match self.signed.check(own, intermediates, name, now) {
            Err(why) if why != CertificateError::Revoked.into() && self.given.contains(own) => {
                check_alone(own, name, now)
            }
            verdict => verdict,
        }
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};

    use super::*;

    fn params() -> CertificateParams {
        let mut params = CertificateParams::new(["pager.test".to_owned()]).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params
    }

    fn self_signed(edit: impl FnOnce(&mut CertificateParams)) -> CertificateDer<'static> {
        let mut params = params();
        edit(&mut params);
        params.self_signed(&KeyPair::generate().unwrap()).unwrap().der().clone()
    }

    fn is_trusted(given: &CertificateDer<'static>, shown: &CertificateDer<'_>, name: &str) -> bool {
        let authorities = Authorities::new(vec![given.clone()], RootCertStore::empty(), Vec::new()).unwrap();
        let name = ServerName::try_from(name).unwrap();
        authorities.check(shown, &[], &name, UnixTime::now()).is_ok()
    }

    #[test]
    fn a_server_may_show_the_very_certificate_that_was_given() {
        let marked_as_an_authority = self_signed(|_| {});
        assert!(is_trusted(&marked_as_an_authority, &marked_as_an_authority, "pager.test"));

        let (mut server, issuer) = (params(), Issuer::new(params(), KeyPair::generate().unwrap()));
        server.is_ca = IsCa::NoCa;
        let of_an_unknown_authority = server.signed_by(&KeyPair::generate().unwrap(), &issuer).unwrap();
        assert!(is_trusted(of_an_unknown_authority.der(), of_an_unknown_authority.der(), "pager.test"));
    }

    #[test]
    fn such_a_certificate_is_good_only_for_its_name_its_time_and_its_purpose() {
        let good = self_signed(|_| {});
        assert!(!is_trusted(&good, &good, "other.test"));
        assert!(!is_trusted(&good, &self_signed(|_| {}), "pager.test"));
        for bad in [
            self_signed(|it| it.not_after = rcgen::date_time_ymd(2001, 1, 1)),
            self_signed(|it| it.not_before = rcgen::date_time_ymd(3001, 1, 1)),
            self_signed(|it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth]),
        ] {
            assert!(!is_trusted(&bad, &bad, "pager.test"));
        }
    }
}

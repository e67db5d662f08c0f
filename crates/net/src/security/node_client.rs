//! A node's HTTP client for other nodes, which follows its credentials.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reqwest::{Client, ClientBuilder, Method, RequestBuilder};
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::CertifiedKey;

use super::Credentials;
use super::tls::Following;
use super::verifier::{CertificateCheck, checking};

/// Whom a client calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Callee {
    Peers,
    Etcd,
}

type Settings = fn(ClientBuilder) -> ClientBuilder;

/// Each handshake goes by the latest authority and revocation list. Once a certificate that it has accepted is revoked,
/// it also gives up the connections that it has, so that no request goes over one that was opened before.
#[derive(Clone)]
pub struct NodeClient {
    trust: Option<Arc<Trust>>,
    settings: Settings,
    http: Arc<Mutex<Client>>,
}

impl NodeClient {
    pub(super) fn new(
        following: Option<Following>,
        callee: Callee,
        settings: Settings,
    ) -> reqwest::Result<Self> {
        let trust = following.map(|following| {
            let checked = following.borrow().clone();
            Arc::new(Trust { following, callee, accepted: Mutex::new((checked, Vec::new())) })
        });
        Ok(Self { http: Arc::new(Mutex::new(build(trust.as_ref(), settings)?)), trust, settings })
    }

    /// Begins a request.
    pub fn request(&self, method: Method, url: String) -> RequestBuilder {
        let mut http = lock(&self.http);
        if self.trust.as_ref().is_some_and(|trust| trust.take_back()) {
            tracing::warn!("a node that this one has called is no longer trusted; connecting afresh");
            *http =
                build(self.trust.as_ref(), self.settings).expect("the same settings have been taken before");
        }
        http.request(method, url)
    }
}

fn build(trust: Option<&Arc<Trust>>, settings: Settings) -> reqwest::Result<Client> {
    let builder = settings(crate::outgoing::builder());
    let Some(trust) = trust else { return builder.build() };
    let mut tls = checking(trust.clone(), |builder| builder.with_client_cert_resolver(trust.clone()));
    if trust.callee == Callee::Etcd {
        tls.alpn_protocols = vec![b"h2".to_vec()];
    }
    builder.use_preconfigured_tls(tls).https_only(true).build()
}

/// A certificate chain, and the name that it was accepted for.
type Shown = (Vec<CertificateDer<'static>>, ServerName<'static>);

struct Trust {
    following: Following,
    callee: Callee,
    /// What the open connections may have shown, and the credentials that all of it was last checked against.
    accepted: Mutex<(Arc<Credentials>, Vec<Shown>)>,
}

impl Trust {
    fn verifier(&self) -> Result<Arc<dyn CertificateCheck>, rustls::Error> {
        let credentials = self.following.borrow();
        match (self.callee, &credentials.etcd) {
            (Callee::Peers, _) => Ok(credentials.server_verifier.clone()),
            (Callee::Etcd, Some(etcd)) => Ok(etcd.verifier.clone()),
            (Callee::Etcd, None) => Err(rustls::Error::General("the credentials for etcd are gone".into())),
        }
    }

    fn verify(&self, (chain, name): &Shown) -> Result<(), rustls::Error> {
        let now = self.following.borrow().clock.now();
        self.verifier()?.check(&chain[0], &chain[1..], name, now)
    }

    /// Whether a reload since the last call refuses a certificate that was accepted. All are then forgotten.
    fn take_back(&self) -> bool {
        let (checked, accepted) = &mut *lock(&self.accepted);
        let before = std::mem::replace(checked, self.following.borrow().clone());
        let is_refused =
            !Arc::ptr_eq(&before, checked) && accepted.iter().any(|shown| self.verify(shown).is_err());
        if is_refused {
            accepted.clear();
        }
        is_refused
    }
}

impl fmt::Debug for Trust {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Trust").field("callee", &self.callee).finish_non_exhaustive()
    }
}

impl CertificateCheck for Trust {
    fn check(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let chain = [own].into_iter().chain(intermediates).map(|it| it.clone().into_owned());
        let shown: Shown = (chain.collect(), name.to_owned());
        let (_, accepted) = &mut *lock(&self.accepted);
        self.verify(&shown)?;
        if !accepted.iter().any(|known| known.0[0] == shown.0[0]) {
            accepted.push(shown);
        }
        Ok(())
    }
}

/// Only etcd is shown a certificate.
impl ResolvesClientCert for Trust {
    fn resolve(&self, _authorities: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.following.borrow().etcd.as_ref().filter(|_| self.has_certs()).map(|etcd| etcd.key.clone())
    }

    fn has_certs(&self) -> bool {
        self.callee == Callee::Etcd
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

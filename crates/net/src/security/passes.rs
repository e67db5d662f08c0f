//! Passes for audits. A site may have been broken into, so an auditor shows it no token. It shows a coordinator's signature,
//! which is good only for audits, at that one site, for a short time.

use anyhow::Context;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::IntoResponse;
use axum::{Router, middleware};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::CertificateDer;

use super::tls::{has_identity, provider};
use super::{COORDINATOR_DNS_NAME, Credentials, Scope, Security, Token, guard};
use crate::http::ApiError;
use crate::link::Role;
use crate::now;
use crate::process::kept_time;

/// A pass is this, and then with dots between them, in base 64: a statement, its signature, and the signer's certificates.
const PREFIX: &str = "audit.";

const LIFETIME_MS: u64 = 30_000;

/// Whether an auditor may have the hashes of a distinct count. With the fleet's secret, those give a field's values away.
/// An audit that showed a pass has this among its extensions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hashes {
    /// It may make queries, and so could read those values anyway.
    Shown,
    /// It may not.
    Withheld,
}

impl Hashes {
    /// For whoever has shown this token, if the node asks for one.
    pub fn for_holder_of(token: Option<&Token>) -> Self {
        if token.is_none_or(Token::may_query) { Self::Shown } else { Self::Withheld }
    }

    /// A statement is this, a site's name and the pass's end. Nothing that TLS signs with the same key begins so.
    fn purpose(self) -> &'static str {
        match self {
            Self::Shown => "safezone lets the bearer audit ",
            Self::Withheld => "safezone lets the bearer check sums at ",
        }
    }
}

impl Security {
    /// A pass for audits at one site, if this node has credentials. Sites take only a coordinator's.
    pub fn audit_pass(&self, site: &str, hashes: Hashes) -> anyhow::Result<Option<String>> {
        self.current().map(|own| own.sign_pass(site, hashes, now().unix_ms + LIFETIME_MS)).transpose()
    }

    /// Makes every route of `router` ask for a pass to this site or for a token that reads, if the node has credentials.
    pub fn require_auditor<S: Clone + Send + Sync + 'static>(&self, router: Router<S>) -> Router<S> {
        let Some(credentials) = self.credentials.clone() else { return router };
        router.route_layer(middleware::from_fn(move |mut request: Request, next: Next| {
            let credentials = credentials.clone();
            let shown = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
            let pass = shown.and_then(|it| it.strip_prefix("Bearer ")).filter(|it| it.starts_with(PREFIX));
            // A pass ends by the fleet's time.
            let now_ms = kept_time().unwrap_or_else(now).unix_ms;
            let allows = pass.map(|pass| credentials.borrow().read_pass(pass).filter(|(_, end_ms)| now_ms < *end_ms));
            async move {
                match allows {
                    None => guard::guard(credentials, Scope::Read, request, next).await,
                    Some(Some((hashes, _))) => {
                        request.extensions_mut().insert(hashes);
                        next.run(request).await
                    }
                    Some(None) => {
                        let why = "the pass has ended, is for another site, or is not from this fleet's coordinators";
                        ApiError::new(StatusCode::UNAUTHORIZED, why).into_response()
                    }
                }
            }
        }))
    }
}

impl Credentials {
    fn sign_pass(&self, site: &str, hashes: Hashes, end_unix_ms: u64) -> anyhow::Result<String> {
        let statement = format!("{}{site} {end_unix_ms}", hashes.purpose());
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let signer = self.own.key.choose_scheme(&schemes).context("this node's key cannot sign a pass")?;
        let signature = signer.sign(statement.as_bytes())?;
        let parts =
            [statement.as_bytes(), &signature].into_iter().chain(self.own.cert.iter().map(AsRef::as_ref));
        Ok(format!("{PREFIX}{}", Vec::from_iter(parts.map(|part| BASE64.encode(part))).join(".")))
    }

    /// What a pass allows and when it ends, if it is for this site, and a coordinator that is still trusted has signed it.
    fn read_pass(&self, pass: &str) -> Option<(Hashes, u64)> {
        let mut parts = pass.strip_prefix(PREFIX)?.split('.').map(|part| BASE64.decode(part).ok());
        let (statement, signature) = (parts.next()??, parts.next()??);
        let chain: Vec<CertificateDer> = parts.map(|part| part.map(Into::into)).collect::<Option<_>>()?;
        let (signer, intermediates) = chain.split_first()?;
        let role = COORDINATOR_DNS_NAME.try_into().ok()?;
        self.server_verifier.verify_server_cert(signer, intermediates, &role, &[], self.clock.now()).ok()?;
        let (_, certificate) = x509_parser::parse_x509_certificate(signer).ok()?;
        let key = &certificate.public_key().subject_public_key.data;
        let mut algorithms = provider().signature_verification_algorithms.all.iter();
        algorithms.find(|algorithm| algorithm.verify_signature(key, &statement, &signature).is_ok())?;
        let statement = str::from_utf8(&statement).ok()?;
        let after =
            |hashes: Hashes| Some((hashes, statement.strip_prefix(hashes.purpose())?.rsplit_once(' ')?));
        let (hashes, (site, end)) = after(Hashes::Shown).or_else(|| after(Hashes::Withheld))?;
        Some((hashes, end.parse().ok()?)).filter(|_| has_identity(&self.own.cert[0], Role::Site, site))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecurityArgs;
    use crate::authority::{Authority, Kind};

    #[test]
    fn a_pass_is_good_only_at_its_site_and_only_as_a_coordinator_signed_it() {
        let dir = tempfile::tempdir().unwrap();
        let mut authority = Authority::init(dir.path()).unwrap();
        authority.issue(Kind::Coordinator, &["hub".into()], &[], 1).unwrap();
        authority.issue(Kind::Site, &["oslo".into(), "lima".into()], &[], 1).unwrap();
        let load = |name: &str| {
            let args =
                SecurityArgs { credentials: Some(dir.path().join("nodes").join(name)), insecure: false };
            args.load().unwrap().current().unwrap()
        };
        let [hub, oslo, lima] = ["hub", "oslo", "lima"].map(load);
        let pass = hub.sign_pass("oslo", Hashes::Shown, 7).unwrap();
        assert_eq!([oslo.read_pass(&pass), lima.read_pass(&pass)], [Some((Hashes::Shown, 7)), None]);
        assert_eq!(
            oslo.read_pass(&hub.sign_pass("oslo", Hashes::Withheld, 7).unwrap()),
            Some((Hashes::Withheld, 7))
        );
        assert_eq!(oslo.read_pass(&lima.sign_pass("oslo", Hashes::Shown, 7).unwrap()), None);
        let [signed, later] =
            [7, 9].map(|end| BASE64.encode(format!("{}oslo {end}", Hashes::Shown.purpose())));
        assert_eq!(oslo.read_pass(&pass.replace(&signed, &later)), None);
        authority.revoke(&["hub".into()]).unwrap();
        assert_eq!(load("oslo").read_pass(&pass), None);
    }
}

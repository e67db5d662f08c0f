//! An operator's own authority, with an intermediate one between its root and the nodes.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::fs;

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType, IsCa,
    KeyIdMethod, KeyPair, RevokedCertParams, SanType,
};
use safezone_net::SecurityArgs;
use safezone_net::link::{Dialer, Hello, LinkError, Listener, Traffic};
use safezone_protocol::message::{FromSite, ToSite};
use time::{Duration, OffsetDateTime};
use tokio::time::timeout;

type Authority = CertifiedIssuer<'static, KeyPair>;

/// Its serial number is the hours that it lasts.
fn authority(hours: u8) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("authority {hours}"));
    (params.is_ca, params.serial_number) =
        (IsCa::Ca(BasicConstraints::Unconstrained), Some(u64::from(hours).into()));
    params.not_after = OffsetDateTime::now_utc() + Duration::hours(hours.into());
    params
}

fn list(issuer: &Authority, revoked: Option<u64>) -> String {
    let now = OffsetDateTime::now_utc();
    let entry = |serial: u64| RevokedCertParams {
        serial_number: serial.into(),
        revocation_time: now,
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: now,
        next_update: now + Duration::DAY,
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: Vec::from_iter(revoked.map(entry)),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    list.signed_by(issuer).unwrap().pem().unwrap()
}

#[tokio::test]
async fn a_link_ends_when_an_intermediate_authority_is_revoked_or_runs_out() {
    let (dir, key, traffic) =
        (tempfile::tempdir().unwrap(), || KeyPair::generate().unwrap(), Traffic::default());
    let root = Authority::self_signed(authority(24), key()).unwrap();
    let [head, branch] = [12, 1].map(|hours| Authority::signed_by(authority(hours), key(), &root).unwrap());
    let lists = list(&head, None) + &list(&branch, None);
    let node = |role: &str, issuer: &Authority| {
        let mut params = CertificateParams::new(["coordinator.safezone.invalid".to_owned()]).unwrap();
        params.subject_alt_names.push(SanType::URI(format!("safezone://{role}/a").try_into().unwrap()));
        let (key, folder) = (key(), dir.path().join(role));
        let chain = params.signed_by(&key, issuer).unwrap().pem() + &issuer.pem();
        fs::create_dir_all(&folder).unwrap();
        let files = [
            ("tls.crt", chain),
            ("tls.key", key.serialize_pem()),
            ("ca.crt", root.pem()),
            ("revoked.pem", lists.clone()),
        ];
        files.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
        SecurityArgs { credentials: Some(folder), insecure: false }.load().unwrap()
    };
    for is_revoked in [true, false] {
        let mut listener =
            Listener::bind(([127, 0, 0, 1], 0).into(), &node("coordinator", &head), &traffic).unwrap();
        let dialer = Dialer::new(
            &node("site", &branch),
            listener.local_addr().to_string(),
            Hello::site("a", ""),
            &traffic,
        );
        let dial = || dialer.try_connect::<FromSite, ToSite>();
        let (_dialed, link) =
            tokio::join!(dial(), async { listener.accept().await.admit::<ToSite, FromSite>().await });
        let (_to_site, mut from_site) = link.unwrap().split();
        let patience = if is_revoked {
            fs::write(dir.path().join("coordinator/revoked.pem"), list(&root, Some(1)) + &lists).unwrap();
            Duration::MINUTE
        } else {
            tokio::time::pause();
            Duration::hours(2)
        };
        assert!(matches!(
            timeout(patience.unsigned_abs(), from_site.recv()).await,
            Ok(Err(LinkError::Revoked(_)))
        ));
        if is_revoked {
            tokio::select! {
                again = dial() => assert!(again.is_err()),
                _ = listener.accept() => panic!("it may link again"),
            }
        }
    }
}

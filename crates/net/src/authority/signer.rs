//! One key that signs certificates and revocation lists.

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, ExtendedKeyUsagePurpose,
    IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams, SanType,
};
use time::{Duration, OffsetDateTime};

const AUTHORITY_LIFETIME: Duration = Duration::days(20 * 365);

/// A certificate is good from a little before it was made, for machines whose clocks are behind.
const BACKDATE: Duration = Duration::hours(1);

/// What a certificate is to say.
pub(super) struct Subject<'a> {
    pub name: &'a str,
    pub serial: u64,
    pub hosts: Vec<String>,
    pub uri: Option<String>,
    pub days: u16,
}

pub(super) struct Signer(Issuer<'static, KeyPair>);

impl Signer {
    /// The certificate and the key of a new authority.
    pub fn generate(name: &str) -> anyhow::Result<(String, String)> {
        let key = new_key()?;
        Ok((authority_params(name, &key).self_signed(&key)?.pem(), key.serialize_pem()))
    }

    pub fn new(name: &str, key_pem: &str) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(key_pem)?;
        Ok(Self(Issuer::new(authority_params(name, &key), key)))
    }

    /// A certificate, followed by its new key.
    pub fn sign(&self, subject: Subject<'_>) -> anyhow::Result<String> {
        let mut params =
            named(CertificateParams::new(subject.hosts)?, subject.name, Duration::days(subject.days.into()));
        if let Some(uri) = subject.uri {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        params.serial_number = Some(subject.serial.into());
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        Ok(params.signed_by(&key, &self.0)?.pem() + &key.serialize_pem())
    }

    /// A list that does not lapse: a fleet must not go dark because nobody had a node to revoke.
    pub fn revocation_list(&self, serials: &[u64]) -> anyhow::Result<String> {
        let now = OffsetDateTime::now_utc();
        let entry = |&serial: &u64| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: now - BACKDATE,
            next_update: now + AUTHORITY_LIFETIME,
            crl_number: (serials.len() as u64 + 1).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(list.signed_by(&self.0)?.pem()?)
    }
}

/// A revocation list is matched to its authority by name, so a node can trust two only if their names differ.
fn authority_params(name: &str, key: &KeyPair) -> CertificateParams {
    let tag = u32::from_be_bytes(*key.public_key_raw().last_chunk().expect("a key is longer than that"));
    let mut params = named(CertificateParams::default(), &format!("{name} {tag:08x}"), AUTHORITY_LIFETIME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn named(mut params: CertificateParams, name: &str, lifetime: Duration) -> CertificateParams {
    let now = OffsetDateTime::now_utc();
    params.distinguished_name.push(DnType::CommonName, name);
    (params.not_before, params.not_after) = (now - BACKDATE, now + lifetime);
    params
}

/// P-256, which browsers take. The default, P-384, triples what it costs a coordinator to greet a fleet.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

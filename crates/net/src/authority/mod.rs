//! The directory behind `safezone certs`, which issues each node's credentials.
//!
//! It has two authorities. etcd admits any certificate that its authority has signed, so that one must not be the
//! one that signs for sites.

mod register;
mod signer;
mod token_lists;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
pub use register::{Holder, Kind};
use register::{Register, check_host, check_name};
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use signer::{Signer, Subject};
use token_lists::{Remembered, new_token};

use crate::link::Role;
use crate::security::{COORDINATOR_DNS_NAME, files, identity};
use crate::{Permit, Scope};

const NODES: &str = "nodes";
const REGISTER: &str = "register.json";
/// etcd's list of revoked certificates in DER, which is the only form that it reads from 3.6 on.
const ETCD_REVOKED_DER: &str = "etcd-revoked.crl";
const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

/// The name and the files of one authority.
struct Domain {
    name: &'static str,
    key: &'static str,
    ca: &'static str,
    node: &'static str,
    revoked: &'static str,
}

const FLEET: Domain = Domain {
    name: "safezone fleet",
    key: "ca-key.pem",
    ca: files::CA,
    node: files::NODE,
    revoked: files::REVOKED,
};
const ETCD: Domain = Domain {
    name: "safezone etcd",
    key: "etcd-ca-key.pem",
    ca: files::ETCD_CA,
    node: files::ETCD_NODE,
    revoked: files::ETCD_REVOKED,
};

fn domains(kind: Kind) -> &'static [Domain] {
    match kind {
        Kind::Site => &[FLEET],
        Kind::Coordinator => &[FLEET, ETCD],
        Kind::Etcd => &[ETCD],
    }
}

/// An open directory. Another process that opens it waits.
#[derive(Debug)]
pub struct Authority {
    dir: PathBuf,
    register: Register,
    _lock: File,
}

impl Authority {
    /// Makes the authorities, and the metrics, read and admin tokens, in a new or empty directory.
    pub fn init(dir: &Path) -> anyhow::Result<Self> {
        let in_use = fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(
            !in_use,
            "{} is not empty; a new authority would not be trusted by the old one's nodes",
            dir.display()
        );
        for domain in [FLEET, ETCD] {
            let (certificate, key) = Signer::generate(domain.name)?;
            write(&dir.join(domain.ca), &certificate)?;
            write(&dir.join(domain.key), &key)?;
        }
        for scope in [Scope::Metrics, Scope::Read, Scope::Admin] {
            write(&dir.join(format!("{scope}.token")), &new_token())?;
        }
        write(&dir.join(REGISTER), &serde_json::to_string(&Register::default())?)?;
        let authority = Self::open(dir)?;
        authority.publish_revocations()?;
        Ok(authority)
    }

    /// Opens what [`Self::init`] made.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let lock = File::open(dir.join(FLEET.key)).with_context(|| {
            format!("no authority in {}; run `safezone certs init`, or pass --dir", dir.display())
        })?;
        lock.lock()?;
        let register = serde_json::from_str(&read(&dir.join(REGISTER))?).context(REGISTER)?;
        Ok(Self { dir: dir.to_owned(), register, _lock: lock })
    }

    /// Makes a token that can read, and can change only one thing. Gives its file. Nodes learn of it when they are renewed.
    pub fn add_token(&self, permit: &Permit, holder: Option<&str>) -> anyhow::Result<PathBuf> {
        let path =
            self.dir.join(format!("{permit}{}.token", holder.map(|it| format!(".{it}")).unwrap_or_default()));
        ensure!(
            !path.exists(),
            "{} exists; for a second token, name its holder with --holder",
            path.display()
        );
        write(&path, &new_token()).map(|()| path)
    }

    /// The nodes that hold credentials, by name.
    pub fn holders(&self) -> &BTreeMap<String, Holder> {
        &self.register.holders
    }

    /// The directory to copy to a node, and to pass as its `--credentials`.
    pub fn node_dir(&self, name: &str) -> PathBuf {
        self.dir.join(NODES).join(name)
    }

    /// Gives credentials to those of the nodes that have none yet, and names them. `{name}` in a host stands for each one's name.
    pub fn issue(
        &mut self,
        kind: Kind,
        names: &[String],
        hosts: &[String],
        days: u16,
    ) -> anyhow::Result<Vec<String>> {
        // A token that is withdrawn at any node of a kind must not come back with the next.
        let mut withdrawn = self.register.withdrawn.get(&kind).cloned().unwrap_or_default();
        for (name, holder) in self.register.holders.iter_mut().filter(|(_, it)| it.kind == kind) {
            withdrawn.extend(holder.withdrawn_tokens(&self.dir.join(NODES).join(name))?);
        }
        let mut new = BTreeMap::new();
        for name in names {
            check_name(name)?;
            let hosts: Vec<_> = hosts.iter().map(|host| host.replace("{name}", name)).collect();
            hosts.iter().try_for_each(|host| check_host(host))?;
            let known = self.holders().get(name);
            ensure!(
                known.is_none_or(|it| it.kind == kind && it.hosts.starts_with(&hosts)),
                "{name} has credentials already, of another kind or for other hosts; revoke them first"
            );
            // One with no date was cut short before its files were written.
            if known.is_none_or(|it| it.expires_unix_s == 0) {
                let serials = known.map(|it| it.serials.clone()).unwrap_or_default();
                new.insert(
                    name.clone(),
                    Holder {
                        kind,
                        hosts,
                        expires_unix_s: 0,
                        serials,
                        tokens: Remembered::without(withdrawn.clone()),
                    },
                );
            }
        }
        let names = Vec::from_iter(new.keys().cloned());
        self.register.holders.extend(new);
        self.renew(&names, days).map(|()| names)
    }

    /// Has these nodes' next certificates name more hosts. `{name}` stands for a node's name.
    pub fn add_hosts(&mut self, names: &[String], hosts: &[String]) -> anyhow::Result<()> {
        for (name, holder) in self.register.holders.iter_mut().filter(|(name, _)| names.contains(name)) {
            for host in hosts.iter().map(|host| host.replace("{name}", name)) {
                check_host(&host)?;
                if !holder.hosts.contains(&host) {
                    holder.hosts.push(host);
                }
            }
        }
        Ok(())
    }

    /// Gives nodes new keys and certificates, and brings their lists of tokens up to date.
    pub fn renew(&mut self, names: &[String], days: u16) -> anyhow::Result<()> {
        self.check_held(names)?;
        self.finish_revoking()?;
        for (_, holder) in self.register.holders.iter_mut().filter(|(name, _)| names.contains(name)) {
            holder.serials.push(rand::random_range(1 << 62..1 << 63));
        }
        // The record comes first: a certificate that is not in it could never be revoked.
        self.save()?;
        // A date comes after its certificate, or a renewal that failed would look done.
        let expires_unix_s = crate::now().unix_ms / 1000 + u64::from(days) * 86_400;
        let written = names.iter().try_for_each(|name| {
            self.write_node(name, days)?;
            self.register
                .holders
                .entry(name.clone())
                .and_modify(|holder| holder.expires_unix_s = expires_unix_s);
            Ok(())
        });
        written.and(self.save())
    }

    /// Revokes every certificate that these nodes were ever given. Their names can then be issued afresh.
    pub fn revoke(&mut self, names: &[String]) -> anyhow::Result<()> {
        let is_new = |name: &&String| !self.register.being_revoked.contains(*name);
        self.check_held(&Vec::from_iter(names.iter().filter(is_new).cloned()))?;
        for name in names {
            let Some(mut holder) = self.register.holders.remove(name) else { continue };
            // A list that cannot be read must not hold up a revocation.
            let withdrawn = holder.withdrawn_tokens(&self.node_dir(name)).unwrap_or_default();
            self.register.withdrawn.entry(holder.kind).or_default().extend(withdrawn);
            self.register.revoked_serials.extend(holder.serials);
        }
        self.register.being_revoked.extend(names.iter().cloned());
        // The record comes first: each later list is made from it, and must not leave out what an earlier one had.
        self.save()?;
        self.finish_revoking()
    }

    /// Writes the lists for the revocations that the register has. Any command that signs first finishes one that failed.
    fn finish_revoking(&mut self) -> anyhow::Result<()> {
        if self.register.being_revoked.is_empty() {
            return Ok(());
        }
        self.publish_revocations()
            .context("some nodes' lists are not written yet; mend this, and revoke again")?;
        for dir in self.register.being_revoked.iter().map(|name| self.node_dir(name)) {
            if dir.exists() {
                fs::remove_dir_all(&dir).with_context(|| format!("cannot remove {}", dir.display()))?;
            }
        }
        self.register.being_revoked.clear();
        self.save()
    }

    fn check_held(&self, names: &[String]) -> anyhow::Result<()> {
        for name in names {
            ensure!(
                self.holders().contains_key(name),
                "{name} has no credentials; see `safezone certs list`"
            );
        }
        Ok(())
    }

    fn write_node(&mut self, name: &str, days: u16) -> anyhow::Result<()> {
        let (holder, dir) = (self.holders()[name].clone(), self.node_dir(name));
        let mut hosts = [&holder.hosts[..], &LOOPBACK.map(String::from)].concat();
        let uri = match holder.kind {
            Kind::Site => Some(identity(Role::Site, name)),
            Kind::Coordinator => {
                hosts.push(COORDINATOR_DNS_NAME.into());
                Some(identity(Role::Peer, name))
            }
            Kind::Etcd => None,
        };
        let serial = *holder.serials.last().expect("a holder has a certificate");
        for domain in domains(holder.kind) {
            for shared in [domain.ca, domain.revoked] {
                write(&dir.join(shared), &read(&self.dir.join(shared))?)?;
            }
        }
        if holder.kind == Kind::Etcd {
            self.write_der_list(name)?;
        }
        if holder.kind != Kind::Etcd {
            let holder = self.register.holders.get_mut(name).expect("it was found above");
            holder.write_token_list(&dir, &self.dir)?;
        }
        // These come last, so that a token which is refused leaves the old certificates, whose date is the one listed.
        for domain in domains(holder.kind) {
            let subject = Subject { name, serial, hosts: hosts.clone(), uri: uri.clone(), days };
            write(&dir.join(domain.node), &self.signer(domain)?.sign(subject)?)?;
        }
        Ok(())
    }

    fn publish_revocations(&self) -> anyhow::Result<()> {
        for domain in [FLEET, ETCD] {
            let list = self.signer(&domain)?.revocation_list(&self.register.revoked_serials)?;
            write(&self.dir.join(domain.revoked), &list)?;
            let copies = self.holders().keys().map(|name| self.node_dir(name).join(domain.revoked));
            copies.filter(|copy| copy.exists()).try_for_each(|copy| write(&copy, &list))?;
        }
        let members =
            self.holders().iter().filter(|(_, holder)| holder.kind == Kind::Etcd).map(|(name, _)| name);
        members.filter(|name| self.node_dir(name).exists()).try_for_each(|name| self.write_der_list(name))
    }

    fn write_der_list(&self, member: &str) -> anyhow::Result<()> {
        let pem = read(&self.dir.join(ETCD.revoked))?;
        let list = CertificateRevocationListDer::from_pem_slice(pem.as_bytes()).context(ETCD.revoked)?;
        write(&self.node_dir(member).join(ETCD_REVOKED_DER), &list)
    }

    fn signer(&self, domain: &Domain) -> anyhow::Result<Signer> {
        Signer::new(domain.name, &read(&self.dir.join(domain.key))?).context(domain.key)
    }

    fn save(&self) -> anyhow::Result<()> {
        let path = self.dir.join(REGISTER);
        write(&path, &serde_json::to_string_pretty(&self.register)?)?;
        Ok([&path, &self.dir].into_iter().try_for_each(|path| File::open(path)?.sync_all())?)
    }
}

fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file at once, readable by its owner alone, since a running node may be following it.
fn write(path: &Path, content: &impl AsRef<[u8]>) -> anyhow::Result<()> {
    let replace = || {
        let dir = path.parent().expect("every file is in a directory");
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(content.as_ref())?;
        file.persist(path).map_err(|error| error.error)
    };
    replace().map(drop).with_context(|| format!("cannot write {}", path.display()))
}

//! The command line of each kind of node, for one machine and for many.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::PathBuf;

use super::process::{Entry, Role};

/// Where a node listens, and how its clients name that.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The address to bind.
    pub listen: SocketAddr,
    /// The same as a URL.
    pub url: String,
}

impl Endpoint {
    fn listen_url(&self) -> String {
        format!("{}://{}", if self.url.starts_with("https:") { "https" } else { "http" }, self.listen)
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(listen: SocketAddr) -> Self {
        Self { listen, url: format!("http://{listen}") }
    }
}

/// How one coordinator reaches another.
#[derive(Clone, Debug)]
pub struct Peer {
    /// The host and port of its links.
    pub link: String,
    /// Its API.
    pub url: String,
}

/// What the nodes on one machine have in common. The paths are absolute.
#[derive(Clone, Debug)]
pub struct Launcher {
    /// The `safezone` program.
    pub binary: PathBuf,
    /// The configuration file.
    pub config: PathBuf,
    /// Holds each node's data directory.
    pub dir: PathBuf,
}

impl Launcher {
    /// A site that dials `links`, one for each coordinator.
    pub fn site(&self, name: &str, http: Endpoint, links: &[impl Display]) -> Entry {
        let mut entry = self.daemon(Role::Site, "site", name, http);
        for link in links {
            entry.flag("--coordinator", link);
        }
        entry
    }

    /// Coordinator `index`. A lone one has neither `peers` nor `etcd_urls`.
    pub fn coordinator(
        &self,
        index: usize,
        http: Endpoint,
        link: SocketAddr,
        sites: usize,
        peers: &[Peer],
        etcd_urls: &[String],
    ) -> Entry {
        let mut entry = self.daemon(Role::Coordinator, "coordinator", &coordinator_name(index), http);
        entry.flag("--link", link);
        entry.flag("--sites", sites);
        for (index, peer) in peers.iter().enumerate() {
            entry.flag("--peer", format!("{}={},{}", coordinator_name(index), peer.link, peer.url));
        }
        for url in etcd_urls {
            entry.flag("--etcd", url);
        }
        entry
    }

    /// Member `index` of an etcd whose members reach each other at `peers`.
    pub fn etcd(&self, index: usize, client: Endpoint, peers: &[Endpoint]) -> Entry {
        let name = etcd_name(index);
        let members: Vec<_> =
            peers.iter().enumerate().map(|(i, p)| format!("{}={}", etcd_name(i), p.url)).collect();
        let data = self.dir.join(&name);
        let argv = vec!["etcd".into(), "--pre-vote".into()];
        let mut entry =
            Entry { role: Role::Etcd, name, member: None, pid: 0, url: client.url.clone(), data, argv };
        entry.flag("--name", entry.name.clone());
        entry.flag("--data-dir", entry.data.clone().display());
        entry.flag("--listen-client-urls", client.listen_url());
        entry.flag("--advertise-client-urls", client.url);
        entry.flag("--listen-peer-urls", peers[index].listen_url());
        entry.flag("--initial-advertise-peer-urls", &peers[index].url);
        entry.flag("--initial-cluster", members.join(","));
        // The failover budget gives etcd 0.7 s to elect.
        entry.flag("--heartbeat-interval", 25);
        entry.flag("--election-timeout", 250);
        entry.flag("--auto-compaction-retention", "10m");
        entry
    }

    fn daemon(&self, role: Role, subcommand: &str, name: &str, http: Endpoint) -> Entry {
        let argv = vec![self.binary.display().to_string(), subcommand.into()];
        let data = self.dir.join(name);
        let mut entry =
            Entry { role, name: name.into(), member: None, pid: 0, url: http.url, data: data.clone(), argv };
        entry.flag("--name", name);
        entry.flag("--config", self.config.display());
        entry.flag("--data", data.display());
        entry.flag("--listen", http.listen);
        entry
    }
}

impl Entry {
    /// Makes a site one member of a pair, with a data directory of its own.
    pub fn pair(&mut self, member: &str, listen: SocketAddr, partner: impl Display) {
        let lone = self.data.display().to_string();
        self.data = format!("{lone}-{member}").into();
        for argument in self.argv.iter_mut().filter(|argument| **argument == lone) {
            *argument = self.data.display().to_string();
        }
        self.member = Some(member.into());
        self.flag("--member", member);
        self.flag("--pair-listen", listen);
        self.flag("--partner", partner);
    }

    /// Adds a flag and its value to the command line.
    pub fn flag(&mut self, name: &str, value: impl Display) {
        self.argv.extend([name.into(), value.to_string()]);
    }
}

/// The name of a site in a numbered fleet.
pub fn site_name(index: usize) -> String {
    format!("site-{index}")
}

/// The name of a coordinator.
pub fn coordinator_name(index: usize) -> String {
    format!("coordinator-{index}")
}

/// The name of a member of etcd.
pub fn etcd_name(index: usize) -> String {
    format!("etcd-{index}")
}

/// The number at the end of such a name.
pub fn index_of(name: &str) -> Option<usize> {
    name.rsplit_once('-')?.1.parse().ok()
}

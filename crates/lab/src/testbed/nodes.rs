//! The addresses and command lines that follow from a plan.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use safezone_net::{Client, ClientArgs};

use super::outages::Wires;
use super::plan::{CONFIG_FILE, PKI_DIR, Plan, on};
use crate::cluster::launch::{self, Endpoint, Launcher, Peer};
use crate::cluster::{Entry, Node};

/// The ports of a coordinator's host.
#[derive(Clone, Copy)]
enum Port {
    Api,
    Link,
    EtcdClient,
    EtcdPeer,
}

const PORTS_PER_COORDINATOR: usize = 4;

/// The ports that a pair has beside that of a lone site.
#[derive(Clone, Copy)]
enum PairPort {
    LinkOfA,
    LinkOfB,
    ApiOfB,
}

const PORTS_PER_PAIR: usize = 3;

/// How many ports a plan takes.
pub fn ports(plan: &Plan) -> usize {
    plan.coordinators.len() * PORTS_PER_COORDINATOR + plan.sites.len() + plan.pairs.len() * PORTS_PER_PAIR
}

/// A plan, as one host reads it.
pub struct Nodes {
    pub plan: Plan,
    launcher: Launcher,
    pki: PathBuf,
}

impl Nodes {
    pub fn new(binary: &Path, plan_dir: &Path, data: &Path) -> anyhow::Result<Self> {
        let (plan_dir, dir) = (std::path::absolute(plan_dir)?, std::path::absolute(data)?);
        let launcher = Launcher { binary: binary.into(), config: plan_dir.join(CONFIG_FILE), dir };
        Ok(Self { plan: Plan::read(&plan_dir)?, launcher, pki: plan_dir.join(PKI_DIR) })
    }

    /// The processes that a host runs.
    pub fn on(&self, host: &str, wires: &mut Wires) -> anyhow::Result<Vec<(Node, Entry)>> {
        let mut entries = Vec::new();
        for index in on(&self.plan.coordinators, host) {
            entries.extend(self.is_replicated().then(|| (Node::Etcd(index), self.etcd(index))));
            entries.push((Node::Coordinator(index), self.coordinator(index)));
        }
        for site in on(&self.plan.sites, host) {
            let mut entry = self.site(site, self.site_endpoint(site), &wires.route(site, self.links())?);
            if self.plan.pairs.contains_key(&site) {
                self.pair(&mut entry, site, "a", [PairPort::LinkOfA, PairPort::LinkOfB]);
            }
            entries.push((Node::Site(site), entry));
        }
        for (&site, _) in self.plan.pairs.iter().filter(|(_, pair)| pair.hosts[1] == host) {
            let mut entry = self.site(site, self.pair_endpoint(site, PairPort::ApiOfB), &self.links());
            self.pair(&mut entry, site, "b", [PairPort::LinkOfB, PairPort::LinkOfA]);
            entries.push((Node::Partner(site), entry));
        }
        Ok(entries)
    }

    /// A client that may send records to a site on this host.
    pub fn shipper(&self, site: usize) -> anyhow::Result<Client> {
        self.shipper_to(site, self.local_url(site))
    }

    /// The same for each member, from any host, if the site is a pair.
    pub fn members(&self, site: usize) -> anyhow::Result<Option<[Client; 2]>> {
        if !self.plan.pairs.contains_key(&site) {
            return Ok(None);
        }
        let (a, b) = (self.site_endpoint(site), self.pair_endpoint(site, PairPort::ApiOfB));
        Ok(Some([self.shipper_to(site, a.url)?, self.shipper_to(site, b.url)?]))
    }

    fn shipper_to(&self, site: usize, url: String) -> anyhow::Result<Client> {
        self.client(url, self.credentials(&launch::site_name(site)).join("ingest.token"))
    }

    /// A client that may read the metrics of a site on this host.
    pub fn site_reader(&self, site: usize) -> anyhow::Result<Client> {
        self.client(self.local_url(site), self.pki.join("read.token"))
    }

    fn local_url(&self, site: usize) -> String {
        format!("https://{}:{}", Ipv4Addr::LOCALHOST, self.site_endpoint(site).listen.port())
    }

    /// A client that may read, for each coordinator.
    pub fn readers(&self) -> anyhow::Result<Vec<Client>> {
        self.all(Port::Api).into_iter().map(|api| self.client(api.url, self.pki.join("read.token"))).collect()
    }

    pub fn link_ports(&self) -> Vec<u16> {
        self.all(Port::Link).iter().map(|link| link.listen.port()).collect()
    }

    fn client(&self, url: String, token_file: PathBuf) -> anyhow::Result<Client> {
        ClientArgs { url, token: None, token_file: Some(token_file), ca: Some(self.pki.join("ca.pem")) }
            .client()
    }

    fn is_replicated(&self) -> bool {
        self.plan.coordinators.len() > 1
    }

    fn site(&self, site: usize, api: Endpoint, links: &[String]) -> Entry {
        let mut entry = self.launcher.site(&launch::site_name(site), api, links);
        entry.flag("--advertise-url", entry.url.clone());
        self.secure(entry)
    }

    fn pair(&self, entry: &mut Entry, site: usize, member: &str, ports: [PairPort; 2]) {
        let [own, other] = ports.map(|port| self.pair_endpoint(site, port));
        entry.pair(member, own.listen, other.url.trim_start_matches("https://"));
    }

    fn coordinator(&self, index: usize) -> Entry {
        let (mut peers, mut etcd_urls) = (Vec::new(), Vec::new());
        if self.is_replicated() {
            peers.extend(
                self.links()
                    .into_iter()
                    .zip(self.all(Port::Api))
                    .map(|(link, api)| Peer { link, url: api.url }),
            );
            etcd_urls.extend(self.all(Port::EtcdClient).into_iter().map(|client| client.url));
        }
        let (api, link) = (self.endpoint(index, Port::Api), self.endpoint(index, Port::Link).listen);
        self.secure(self.launcher.coordinator(index, api, link, self.plan.sites.len(), &peers, &etcd_urls))
    }

    fn etcd(&self, index: usize) -> Entry {
        let mut entry =
            self.launcher.etcd(index, self.endpoint(index, Port::EtcdClient), &self.all(Port::EtcdPeer));
        // It would warn of a lost peer at every heartbeat, and outgrow the record.
        entry.flag("--logger", "zap");
        entry.flag("--log-level", "error");
        let dir = self.credentials(&entry.name);
        for side in ["--", "--peer-"] {
            entry.argv.push(format!("{side}client-cert-auth"));
            for (flag, file) in
                [("cert", "etcd-node.pem"), ("key", "etcd-node.pem"), ("trusted-ca", "etcd-ca.pem")]
            {
                entry.flag(&format!("{side}{flag}-file"), dir.join(file).display());
            }
        }
        entry
    }

    fn secure(&self, mut entry: Entry) -> Entry {
        entry.flag("--credentials", self.credentials(&entry.name).display());
        entry
    }

    fn credentials(&self, name: &str) -> PathBuf {
        self.pki.join("nodes").join(name)
    }

    fn links(&self) -> Vec<String> {
        self.plan
            .coordinators
            .iter()
            .zip(self.link_ports())
            .map(|(host, port)| format!("{host}:{port}"))
            .collect()
    }

    fn all(&self, port: Port) -> Vec<Endpoint> {
        (0..self.plan.coordinators.len()).map(|index| self.endpoint(index, port)).collect()
    }

    fn endpoint(&self, index: usize, port: Port) -> Endpoint {
        self.at(&self.plan.coordinators[index], index * PORTS_PER_COORDINATOR + port as usize)
    }

    fn site_endpoint(&self, site: usize) -> Endpoint {
        self.at(&self.plan.sites[site], self.plan.coordinators.len() * PORTS_PER_COORDINATOR + site)
    }

    fn pair_endpoint(&self, site: usize, port: PairPort) -> Endpoint {
        let host = &self.plan.pairs[&site].hosts[usize::from(!matches!(port, PairPort::LinkOfA))];
        let first = ports(&self.plan) - self.plan.pairs.range(site..).count() * PORTS_PER_PAIR;
        self.at(host, first + port as usize)
    }

    fn at(&self, host: &str, offset: usize) -> Endpoint {
        let port = self.plan.first_port + offset as u16;
        Endpoint {
            listen: SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)),
            url: format!("https://{host}:{port}"),
        }
    }
}

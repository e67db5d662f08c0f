//! Which address each node of a local cluster has, and which it dials.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use super::Node;
use super::launch::{Endpoint, Launcher, Peer, site_name};
use super::network::{Network, Party};
use super::ports::Ports;
use super::process::Entry;
use super::spec::Spec;

const ETCD_MEMBERS: usize = 3;

pub(super) struct Layout {
    pub launcher: Launcher,
    pub network: Option<Network>,
    /// Where each coordinator takes links.
    pub links: Vec<SocketAddr>,
    /// What the sites of each region dial.
    pub dialled: Vec<Vec<SocketAddr>>,
    ports: Ports,
    coordinator_round_trip: Duration,
}

impl Layout {
    pub fn new(launcher: Launcher, spec: &Spec) -> anyhow::Result<Self> {
        // etcd keeps its members' addresses on disk, so the same directory should get the same ports.
        let mut seed = DefaultHasher::new();
        launcher.dir.hash(&mut seed);
        let mut ports = Ports::new(seed.finish());
        let links = (0..spec.coordinators).map(|_| ports.take()).collect::<Result<_, _>>()?;
        let network = (!spec.round_trips.is_empty()).then(Network::new).transpose()?;
        let mut layout = Self {
            launcher,
            network,
            links,
            dialled: Vec::new(),
            ports,
            coordinator_round_trip: spec.coordinator_round_trip,
        };
        for region in 0..spec.round_trips.len().max(1) {
            let round_trip = spec.round_trips.get(region).copied().unwrap_or_default();
            let links = layout.links_from(Party::Region(region), round_trip)?;
            layout.dialled.push(links);
        }
        Ok(layout)
    }

    /// The members of etcd, which a lone coordinator does without.
    pub fn etcd(&mut self) -> anyhow::Result<Vec<(SocketAddr, Entry)>> {
        let members = if self.links.len() > 1 { ETCD_MEMBERS } else { 0 };
        let (clients, mut peers) = (self.endpoints(members)?, self.endpoints(members)?);
        let round_trip = self.coordinator_round_trip;
        for (member, peer) in peers.iter_mut().enumerate().filter(|_| !round_trip.is_zero()) {
            // A member advertises one address to both others, so they share a wire.
            let ends = (Party::Etcd((member + 1) % members), Party::Etcd(member));
            peer.url = format!("http://{}", self.route(ends, peer.listen, round_trip)?);
        }
        let member =
            |(index, client): (_, Endpoint)| (client.listen, self.launcher.etcd(index, client, &peers));
        Ok(clients.into_iter().enumerate().map(member).collect())
    }

    pub fn coordinators(&mut self, sites: usize, etcd: &[SocketAddr]) -> anyhow::Result<Vec<Entry>> {
        let apis = self.endpoints(self.links.len())?;
        let mut entries = Vec::new();
        for (index, api) in apis.iter().enumerate() {
            let me = Party::Coordinator(index);
            let links =
                if etcd.is_empty() { Vec::new() } else { self.links_from(me, self.coordinator_round_trip)? };
            let peers: Vec<_> = links
                .into_iter()
                .zip(&apis)
                .map(|(link, api)| Peer { link: link.to_string(), url: api.url.clone() })
                .collect();
            let mut etcd_urls = Vec::new();
            for (member, &address) in etcd.iter().enumerate() {
                let round_trip = if member == index { Duration::ZERO } else { self.coordinator_round_trip };
                etcd_urls
                    .push(format!("http://{}", self.route((me, Party::Etcd(member)), address, round_trip)?));
            }
            entries.push(self.launcher.coordinator(
                index,
                api.clone(),
                self.links[index],
                sites,
                &peers,
                &etcd_urls,
            ));
        }
        Ok(entries)
    }

    pub fn site(&mut self, region: usize, name: &str) -> anyhow::Result<Entry> {
        Ok(self.launcher.site(name, self.ports.take()?.into(), &self.dialled[region]))
    }

    /// The members `a` and `b` of a site, whose round trip to the coordinators is given.
    pub fn pair(&mut self, index: usize, round_trip: Duration) -> anyhow::Result<[(Node, Entry); 2]> {
        let [a, b] = [(Node::Site(index), self.ports.take()?), (Node::Partner(index), self.ports.take()?)];
        let mut member = |name, (node, listen): (Node, SocketAddr), (other, address): (Node, SocketAddr)| {
            let links = self.links_from(Party::Member(node), round_trip)?;
            let mut entry = self.launcher.site(&site_name(index), self.ports.take()?.into(), &links);
            let ends = (Party::Member(node), Party::Member(other));
            entry.pair(name, listen, self.route(ends, address, Duration::ZERO)?);
            anyhow::Ok((node, entry))
        };
        Ok([member("a", a, b)?, member("b", b, a)?])
    }

    pub fn free_address(&mut self) -> anyhow::Result<SocketAddr> {
        self.ports.take()
    }

    fn endpoints(&mut self, count: usize) -> anyhow::Result<Vec<Endpoint>> {
        (0..count).map(|_| Ok(self.ports.take()?.into())).collect()
    }

    fn links_from(&mut self, from: Party, round_trip: Duration) -> anyhow::Result<Vec<SocketAddr>> {
        (0..self.links.len())
            .map(|to| self.route((from, Party::Coordinator(to)), self.links[to], round_trip))
            .collect()
    }

    fn route(
        &mut self,
        ends: (Party, Party),
        target: SocketAddr,
        round_trip: Duration,
    ) -> anyhow::Result<SocketAddr> {
        match &mut self.network {
            Some(network) if ends.0 != ends.1 => Ok(network.wire(ends, target, round_trip)?),
            _ => Ok(target),
        }
    }
}

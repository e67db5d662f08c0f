//! Decides who may link, by name.

use std::collections::HashMap;
use std::sync::Arc;

use safezone_net::link::{Hello, Incoming, Listener, Role};
use safezone_protocol::message::Lane;
use safezone_protocol::store::{Fleet, Member};
use safezone_protocol::{CoordinatorId, SiteId};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;

use super::allowance::{Allowance, SizeLimit};
use super::{LinkId, estranged, members, peers, site};
use crate::driver;
use crate::membership;
use crate::refused_sites::RefusedSites;
use crate::replica::Replica;
use crate::store::Store;

const ANOTHER_STORE: &str = "these two coordinators do not share one store, so one will not help the other to lead; give all \
                             the same --etcd and --etcd-prefix, check `etcdctl member list`, and restart them";

pub struct Acceptor {
    store: Store,
    /// Until it has, the fleet is only the flags', in which a site may have another id.
    has_read_store: watch::Receiver<bool>,
    driver: driver::Handle,
    refused: RefusedSites,
    admits_sites: bool,
    peers_runtime: Handle,
    peer_ids: HashMap<String, CoordinatorId>,
    peer_links: HashMap<(CoordinatorId, Lane), AbortHandle>,
    /// The last process of each peer, and whether that uses another store.
    peer_processes: HashMap<CoordinatorId, (Option<u64>, bool)>,
    estranged: mpsc::Receiver<CoordinatorId>,
    /// The fleet that `site_ids` was made from.
    fleet: Arc<Fleet>,
    site_ids: HashMap<String, SiteId>,
    links_made: u64,
    size_limit: SizeLimit,
    allowances: HashMap<SiteId, Allowance>,
}

impl Acceptor {
    pub fn new(
        replica: &Replica,
        peers_runtime: Handle,
        has_read_store: watch::Receiver<bool>,
        admits_sites: bool,
    ) -> Self {
        let (store, driver) = (replica.store.clone(), replica.driver.clone());
        let peer_ids = replica.others().map(|(id, peer)| (peer.name.clone(), id)).collect();
        let (peer_links, peer_processes, fleet, site_ids) = Default::default();
        let (found, estranged) = mpsc::channel(1);
        tokio::spawn(estranged::keep_looking(replica.clone(), found));
        Self {
            store,
            has_read_store,
            driver,
            refused: replica.refused_sites.clone(),
            admits_sites,
            peers_runtime,
            peer_ids,
            peer_links,
            peer_processes,
            estranged,
            fleet,
            site_ids,
            links_made: 0,
            size_limit: SizeLimit::default(),
            allowances: HashMap::new(),
        }
    }

    pub async fn run(mut self, mut listener: Listener) {
        let mut stored = self.store.watch_stored();
        self.driver.members.follow(&stored.borrow());
        let mut rules = stored.borrow_and_update().rules.set.clone();
        self.size_limit.allow_for(&rules);
        loop {
            let incoming = tokio::select! {
                incoming = listener.accept() => incoming,
                Some(peer) = self.estranged.recv() => {
                    self.shun(peer);
                    continue;
                }
                Ok(()) = stored.changed() => {
                    let old = std::mem::replace(&mut rules, stored.borrow_and_update().rules.set.clone());
                    self.driver.members.follow(&stored.borrow());
                    if !Arc::ptr_eq(&old, &rules) {
                        self.size_limit.allow_for(&rules);
                    }
                    continue;
                }
            };
            match incoming.hello.role {
                Role::Site if !*self.has_read_store.borrow() => {
                    tokio::spawn(incoming.refuse("this coordinator cannot read the store yet"));
                }
                Role::Site if incoming.hello.asks_with_rules.is_some() => self.tell_rules(incoming),
                Role::Site => self.greet_site(incoming),
                Role::Peer => self.greet_peer(incoming),
            }
        }
    }

    /// A site that waits to be added needs them. One that has been retired is told nothing more.
    fn tell_rules(&mut self, incoming: Incoming) {
        let (stored, name) = (self.store.stored(), &incoming.hello.name);
        if self.site_id(name).is_none() && stored.fleet.sites.iter().any(|site| site.name == *name) {
            tokio::spawn(incoming.refuse("this site has been retired"));
        } else {
            let rules = stored.rules.set;
            tokio::spawn(async move { incoming.tell_rules(rules.digest(), rules.source()).await });
        }
    }

    fn greet_site(&mut self, incoming: Incoming) {
        let site = self.site_id(&incoming.hello.name);
        if let Some(edition) =
            incoming.hello.edition.filter(|_| site.is_none() || incoming.hello.was_turned_away)
        {
            let (driver, name) = (self.driver.clone(), incoming.hello.name.clone());
            tokio::spawn(async move {
                driver.call(move |machine, _| machine.handle_outsider(name, edition)).await
            });
        }
        let Some(site) = site else { return self.greet_stranger(incoming) };
        if let Some(member) = incoming.hello.member {
            tokio::spawn(members::serve(incoming, (site, member), self.driver.clone()));
            return;
        }
        self.links_made += 1;
        let allowance =
            self.allowances.entry(site).or_insert_with(|| Allowance::new(self.size_limit.clone()));
        tokio::spawn(site::serve(
            incoming,
            site,
            LinkId(self.links_made),
            allowance.clone(),
            self.driver.inputs.clone(),
        ));
    }

    fn greet_stranger(&self, incoming: Incoming) {
        let Hello { name, labels, log, .. } = &incoming.hello;
        let may_join =
            self.admits_sites && self.fleet.sites.iter().flat_map(Member::names).all(|it| it != name);
        let checked = membership::check_renamed(name, &self.fleet)
            .and_then(|()| membership::check_log(name, *log, &self.fleet, &self.store.stored().marks))
            .and_then(|()| may_join.then(|| membership::check_newcomer(name, labels)).transpose());
        let (joins_with, advice) = match checked {
            Ok(None) => (None, format!("add it with `safezone sites add {name}`")),
            Ok(Some(())) => (Some(labels.clone()), "the leader will add it".into()),
            Err(mistake) => (None, mistake.to_string()),
        };
        self.refused.note(name, *log, joins_with);
        tokio::spawn(incoming.refuse_stranger(advice));
    }

    fn greet_peer(&mut self, incoming: Incoming) {
        let name = &incoming.hello.name;
        let Some(&peer) = self.peer_ids.get(name) else {
            let why =
                format!("{name} is not among the other coordinators; give them all the same --peer list");
            tokio::spawn(incoming.refuse(why));
            return;
        };
        let process = self.peer_processes.entry(peer).or_default();
        if *process == (incoming.hello.incarnation, true) {
            tokio::spawn(incoming.refuse(ANOTHER_STORE));
            return;
        }
        *process = (incoming.hello.incarnation, false);
        let lane = incoming.hello.lane;
        let link = self.peers_runtime.spawn(peers::receive_from(incoming, peer, self.driver.clone()));
        if let Some(replaced) = self.peer_links.insert((peer, lane), link.abort_handle()) {
            replaced.abort();
        }
    }

    /// Hears no more of a peer until one of the two has restarted.
    fn shun(&mut self, peer: CoordinatorId) {
        let name = self.peer_ids.iter().find_map(|(name, id)| (*id == peer).then_some(name));
        tracing::error!(coordinator = name, "{ANOTHER_STORE}");
        self.peer_processes.entry(peer).or_default().1 = true;
        self.peer_links.extract_if(|(of, _), _| *of == peer).for_each(|(_, link)| link.abort());
    }

    fn site_id(&mut self, name: &str) -> Option<SiteId> {
        let fleet = self.store.stored().fleet;
        if !Arc::ptr_eq(&fleet, &self.fleet) {
            self.site_ids = fleet.members().map(|(site, name)| (name.to_owned(), site)).collect();
            self.fleet = fleet;
        }
        self.site_ids.get(name).copied()
    }
}

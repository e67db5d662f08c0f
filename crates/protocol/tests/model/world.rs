//! Two sites, their coordinators and a store, in which every message takes one step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_protocol::clock::{Clock, SiteClock};
use safezone_protocol::coordinator::{self, Coordinator};
use safezone_protocol::message::{FromSite, PeerMessage, ToSite};
use safezone_protocol::site::{self, Boot, Site};
use safezone_protocol::store::{Request, Rules, Stored};
use safezone_protocol::{
    Caveat, CoordinatorId, Group, LogId, MachineTime, SealedTick, SiteId, Status, Tick, View,
};
use safezone_store::{MemoryLog, Writer};

use crate::client::Client;
use crate::fault::{Fault, Node};
use crate::rule::Rule;
use crate::store::Content;

pub const LEASE_MS: u64 = 5_000;

const START_MS: u64 = 1_500_000_000;
const STEP_MS: u64 = 20;
const CLOCK_STEP_MS: u64 = 60_000;
const REDIAL_MS: u64 = 300;
pub const SITES: usize = 2;

/// A store that goes backward is down for a little over 1.5 s. It
/// returns in the first step of a slot, so that a coordinator can return together with it.
const RESTORE_MS: u64 = 4 * crate::SLOT_MS + STEP_MS;

#[derive(Clone, Debug)]
enum Message {
    /// From which machine, and when it was sent.
    Up(usize, u64, FromSite),
    Down(u8, ToSite),
    Peer(u8, PeerMessage),
    /// To a site: its link to this coordinator has come up or gone down.
    Link(u8, bool),
    /// To a coordinator: this machine's site now has so many links to it.
    Links(usize, usize),
}

#[derive(Clone, Debug)]
struct Replica {
    machine: Coordinator,
    copy: Content,
    writer: Writer,
    request: Option<Request>,
    /// What it has yet to send back, and to which machine.
    replies: Vec<(usize, ToSite)>,
}

#[derive(Clone, Debug)]
struct SiteHost {
    machine: Site,
    clock: SiteClock,
    sealed: Tick,
}

#[derive(Clone, Debug)]
pub struct World {
    now_ms: u64,
    coordinators: u8,
    replicas: BTreeMap<u8, Replica>,
    hosts: BTreeMap<usize, SiteHost>,
    /// Which machines have a link to which coordinators, and when each may next dial.
    links: BTreeSet<(usize, u8)>,
    redial_ms: BTreeMap<(usize, u8), u64>,
    inboxes: BTreeMap<Node, Vec<Message>>,
    log: MemoryLog,
    /// What the log adds up to.
    store: Content,
    backup: (MemoryLog, Content),
    store_down_until_ms: u64,
    faults: BTreeSet<Fault>,
    pub client: Client,
    pub has_recovered: bool,
}

impl World {
    /// A fleet that is SAFE and silent under coordinator 0, and whose rule is due to fire in `due_in_ms`.
    pub fn settled(coordinators: u8, rule: Rule, due_in_ms: u64) -> Self {
        const CALM_MS: u64 = 9_500;
        let client = Client::new(rule, Tick::at(START_MS + CALM_MS + due_in_ms));
        let stored = Stored::new(Rules { version: 1, set: rule.parse("") }, Rule::fleet());
        let store = Content::new(stored);
        let (replicas, hosts, links, redial_ms, inboxes, faults) = Default::default();
        let mut world = Self {
            now_ms: START_MS,
            coordinators,
            replicas,
            hosts,
            links,
            redial_ms,
            inboxes,
            log: MemoryLog::default(),
            backup: (MemoryLog::default(), store.clone()),
            store,
            store_down_until_ms: 0,
            faults,
            client,
            has_recovered: false,
        };
        (0..SITES).for_each(|host| world.start_site(host));
        world.run(1_000);
        // Sites that have just started may have no groups for the last heartbeat.
        world.client.saw_needless_doubt &= !matches!(rule, Rule::KeyedWaiting(LEASE_MS..));
        world.run(CALM_MS + rule.for_ms() - 1_000);
        let last = world.store.changes.get(&Group::default()).map(|change| &change.status);
        assert!(matches!(last, Some(Status::Safe(_))) && world.store.stored.leader == Some(CoordinatorId(0)));
        Self { backup: (world.log.clone(), world.store.clone()), ..world }
    }

    /// The same, but a site has been paused for two leases, so that the rule is UNCERTAIN.
    pub fn lacking(site: usize, coordinators: u8, rule: Rule, due_in_ms: u64) -> Self {
        let mut world = Self::settled(coordinators, rule, 2 * LEASE_MS + due_in_ms);
        world.begin(Fault::Pause(Node::Site(site)));
        world.run(2 * LEASE_MS);
        let last = world.store.changes.get(&Group::default()).map(|change| &change.status);
        assert!(matches!(last, Some(Status::Uncertain { .. })));
        world
    }

    pub fn faults(&self) -> &BTreeSet<Fault> {
        &self.faults
    }

    pub fn begin(&mut self, fault: Fault) {
        match fault {
            Fault::Crash(id) => self.stop_coordinator(id),
            Fault::DuplicateSite => self.start_site(SITES),
            Fault::StoreRollback => (self.log, self.store) = self.backup.clone(),
            Fault::Edit => {
                let edited = self.client.rule.parse("recover_at = 0.9");
                for id in 0..self.coordinators {
                    let (machine, runs) =
                        (self.clocks(Node::Coordinator(id)), self.runs(Node::Coordinator(id)));
                    let replica = self.replicas.get_mut(&id).filter(|_| runs);
                    // All but the leader refuse.
                    replica.into_iter().for_each(|replica| {
                        _ = replica.machine.apply_rules(machine, edited.clone(), Default::default())
                    });
                }
            }
            Fault::StoreWiped => {
                let stored = Stored::new(self.store.stored.rules.clone(), self.store.stored.fleet.clone());
                (self.log, self.store) = (MemoryLog::default(), Content::new(stored));
                (0..self.coordinators).for_each(|id| self.stop_coordinator(id));
            }
            _ => {}
        }
        if matches!(fault, Fault::StoreRollback | Fault::StoreWiped) {
            self.store_down_until_ms = self.now_ms + RESTORE_MS;
        }
        self.client.note_fault(fault);
        self.faults.insert(fault);
    }

    pub fn end(&mut self, fault: Fault) {
        self.faults.remove(&fault);
        if fault == Fault::DuplicateSite {
            self.hosts.remove(&SITES);
            self.close_links(|host, _| host == SITES);
        }
    }

    pub fn run(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| _ = self.step());
    }

    /// Runs until every replica serves FIRING, for at most `patience_ms` and any wait that has had to start again.
    pub fn run_until_recovered(&mut self, patience_ms: u64) {
        let end_ms = self.now_ms + patience_ms;
        while !self.has_recovered && self.now_ms < end_ms + self.client.second_wait_ms() {
            self.has_recovered = self.step() == self.coordinators;
        }
    }

    /// Gives the number of replicas that serve FIRING.
    fn step(&mut self) -> u8 {
        self.now_ms += STEP_MS;
        self.dial();
        let mut sent = Vec::new();
        for host in 0..=SITES {
            self.step_site(host, &mut sent);
        }
        for id in 0..self.coordinators {
            self.step_coordinator(id, &mut sent);
        }
        sent.into_iter().for_each(|(to, message)| self.post(to, message));
        // Coordinators are less than a step apart.
        for id in 0..self.coordinators {
            self.read_inbox(id);
        }
        let is_heard = |id| self.runs(Node::Coordinator(id)) && !self.has(Fault::CutFromSites(id));
        let can_be_heard = self.runs(Node::Site(0)) && (0..self.coordinators).any(is_heard);
        self.client.note_site(self.now_ms, can_be_heard);
        (0..self.coordinators).map(|id| u8::from(self.ask(id))).sum()
    }

    /// Asks a replica as its API does: after a linearizable read, and under the leader's read lease.
    fn ask(&mut self, id: u8) -> bool {
        let machine = self.clocks(Node::Coordinator(id));
        let can_answer = self.runs(Node::Coordinator(id)) && self.reaches_store(id);
        let Some(replica) = self.replicas.get(&id).filter(|_| can_answer) else { return false };
        let copy = if replica.copy.stamp < self.store.stamp { &self.store } else { &replica.copy };
        let is_covered = |view: &Arc<View>| view.term == copy.stored.term && view.epoch <= copy.stored.epoch;
        let view = replica.machine.view(machine).filter(is_covered);
        view.is_some_and(|view| self.client.note_answer(self.now_ms, &view, copy))
    }

    fn step_site(&mut self, host: usize, sent: &mut Vec<(Node, Message)>) {
        let (node, machine) = (Node::Site(host), self.clocks(Node::Site(host)));
        let runs = self.runs(node);
        let Some(site) = self.hosts.get_mut(&host).filter(|_| runs) else { return };
        let is_crowded = host == 0 && self.faults.contains(&Fault::KeyTurnedAway);
        let mut outgoing = Vec::new();
        let now = site.clock.clock().read(machine);
        while site.sealed < now.tick() - 1 {
            site.sealed = (site.sealed + 1).max(now.tick() - 60);
            let is_across = host == 0 && site.sealed >= self.client.crossing;
            let rules = self.store.stored.rules.set.clone();
            let rule = &rules.rules()[0];
            let has_groups = rule.is_keyed() && site.machine.wants_groups(rule, site.sealed);
            let sealed = SealedTick {
                sets: Vec::new(),
                tick: site.sealed,
                sums: if rule.is_keyed() { Vec::new() } else { Rule::sums(is_across) },
                groups: Vec::from_iter(has_groups.then(|| (0, Rule::groups(is_across, host, &self.faults)))),
                rules,
                spans: vec![None],
                log: LogId(7),
                position: 0,
                input: Default::default(),
                gaps: Vec::from_iter(
                    is_crowded
                        .then(|| (0, safezone_protocol::Gaps::up_to(Caveat::TooManyGroups, now.tick()))),
                ),
                uncounted: Default::default(),
            };
            site.machine.handle_sealed(now, sealed);
        }
        for message in self.inboxes.remove(&node).unwrap_or_default() {
            match message {
                Message::Down(from, message) => {
                    let answer = site.clock.handle_message(machine, CoordinatorId(from), &message);
                    outgoing.extend(answer.map(|answer| (from, answer)));
                    site.machine.handle_message(now, CoordinatorId(from), message);
                }
                Message::Link(id, up) => {
                    site.clock.handle_link(CoordinatorId(id));
                    site.machine.handle_link(now, CoordinatorId(id), up);
                }
                Message::Up(..) | Message::Peer(..) | Message::Links(..) => {
                    unreachable!("only coordinators get these")
                }
            }
        }
        site.machine.handle_timeout(now);
        while let Some(output) = site.machine.poll_output() {
            if let site::Output::Send(to, mut report) = output {
                let is_held_up = to.0 != 0 && self.faults.contains(&Fault::KeysHeldUp);
                report.ledgers.iter_mut().filter(|_| is_held_up).for_each(|(_, it)| it.chunk.drop_bytes());
                outgoing.push((to.0, site.clock.wrap(machine, to, report)));
            }
        }
        outgoing.retain(|(to, _)| self.links.contains(&(host, *to)) && !self.has(Fault::CutFromSites(*to)));
        let sent_ms = self.now_ms;
        sent.extend(
            outgoing
                .into_iter()
                .map(|(to, message)| (Node::Coordinator(to), Message::Up(host, sent_ms, message))),
        );
    }

    fn step_coordinator(&mut self, id: u8, sent: &mut Vec<(Node, Message)>) {
        let (machine, reaches_store) = (self.clocks(Node::Coordinator(id)), self.reaches_store(id));
        if !self.replicas.contains_key(&id) && reaches_store && !self.has(Fault::Crash(id)) {
            let mut machine =
                Coordinator::new(machine, CoordinatorId(id), self.coordinators, self.store.stored.clone());
            self.client.rule.set_up(&mut machine);
            self.replicas.insert(
                id,
                Replica {
                    machine,
                    copy: self.store.clone(),
                    writer: Writer::new(CoordinatorId(id), self.now_ms << 8 | u64::from(id)),
                    request: None,
                    replies: Vec::new(),
                },
            );
        }
        self.read_inbox(id);
        let runs = self.runs(Node::Coordinator(id));
        let Some(replica) = self.replicas.get_mut(&id).filter(|_| runs) else { return };
        let continuity = &mut replica.writer.continuity;
        continuity.lease = replica.machine.view(machine).or(continuity.lease.take());
        continuity.stable_since_unix_ms = self.store_down_until_ms;
        if reaches_store {
            if replica.copy.catch_up(&self.log) {
                replica.machine.handle_stored(machine, replica.copy.stored.clone());
            }
            // A request that has just been replaced is not carried out.
            self.carry_out(id, sent);
            let Some(replica) = self.replicas.get_mut(&id) else { return };
            let reply = replica
                .request
                .take()
                .and_then(|request| replica.copy.carry_out(&mut self.log, &mut replica.writer, request));
            self.store.catch_up(&self.log);
            reply.into_iter().for_each(|reply| replica.machine.handle_reply(machine, reply));
        }
        self.replicas.get_mut(&id).into_iter().for_each(|replica| replica.machine.handle_step(machine));
        self.carry_out(id, sent);
    }

    fn read_inbox(&mut self, id: u8) {
        let (node, machine) = (Node::Coordinator(id), self.clocks(Node::Coordinator(id)));
        let runs = self.runs(node);
        let Some(replica) = self.replicas.get_mut(&id).filter(|_| runs) else { return };
        let site = |host: usize| SiteId((host % SITES).try_into().unwrap());
        for message in self.inboxes.remove(&node).unwrap_or_default() {
            match message {
                Message::Up(host, sent_ms, message) => {
                    if host == 0 {
                        self.client.note_report(sent_ms);
                    }
                    let reply = replica.machine.handle_message(machine, site(host), message);
                    replica.replies.extend(reply.map(|reply| (host, reply)));
                }
                Message::Peer(from, message) => {
                    replica.machine.handle_peer(machine, CoordinatorId(from), message)
                }
                Message::Links(host, open) => {
                    replica.machine.handle_links(machine, site(host), vec![Some(0); open])
                }
                Message::Down(..) | Message::Link(..) => unreachable!("only sites get these"),
            }
        }
    }

    fn carry_out(&mut self, id: u8, sent: &mut Vec<(Node, Message)>) {
        let replies = self.replicas.get_mut(&id).map(|replica| std::mem::take(&mut replica.replies));
        for (host, reply) in replies.into_iter().flatten() {
            let arrives = self.links.contains(&(host, id)) && !self.has(Fault::CutFromSites(id));
            sent.extend(arrives.then_some((Node::Site(host), Message::Down(id, reply))));
        }
        while let Some(replica) = self.replicas.get_mut(&id)
            && let Some(output) = replica.machine.poll_output()
        {
            match output {
                coordinator::Output::Store(request) => replica.request = Some(request),
                coordinator::Output::Site(site, message) if !self.has(Fault::CutFromSites(id)) => {
                    let hosts = self.linked(site.index(), id);
                    sent.extend(hosts.map(|host| (Node::Site(host), Message::Down(id, message.clone()))));
                }
                coordinator::Output::Peer(CoordinatorId(to), message)
                    if !self.has(Fault::CutFromPeers(id)) && !self.has(Fault::CutFromPeers(to)) =>
                {
                    sent.push((Node::Coordinator(to), Message::Peer(id, message)));
                }
                _ => {}
            }
        }
    }

    /// Each machine dials the coordinators that it has no link to.
    fn dial(&mut self) {
        let coordinators = self.coordinators;
        for (host, id) in (0..=SITES).flat_map(|host| (0..coordinators).map(move |id| (host, id))) {
            let is_due = self.redial_ms.get(&(host, id)).is_none_or(|ms| self.now_ms >= *ms);
            let both_run = self.runs(Node::Site(host)) && self.runs(Node::Coordinator(id));
            if !is_due || !both_run || self.has(Fault::CutFromSites(id)) {
                continue;
            }
            if self.links.insert((host, id)) {
                self.tell_of_link(host, id, true);
            }
        }
    }

    fn close_links(&mut self, closes: impl Fn(usize, u8) -> bool) {
        for (host, id) in self.links.extract_if(.., |(host, id)| closes(*host, *id)).collect::<Vec<_>>() {
            self.redial_ms.insert((host, id), self.now_ms + REDIAL_MS);
            self.tell_of_link(host, id, false);
        }
    }

    fn tell_of_link(&mut self, host: usize, id: u8, up: bool) {
        self.post(Node::Site(host), Message::Link(id, up));
        self.post(Node::Coordinator(id), Message::Links(host, self.linked(host % SITES, id).count()));
    }

    /// The machines that have a link to a coordinator in a site's name.
    fn linked(&self, site: usize, id: u8) -> impl Iterator<Item = usize> {
        self.links.iter().filter(move |(host, to)| host % SITES == site && *to == id).map(|(host, _)| *host)
    }

    fn post(&mut self, to: Node, message: Message) {
        if self.exists(to) {
            self.inboxes.entry(to).or_default().push(message);
        }
    }

    fn start_site(&mut self, host: usize) {
        let clocks = self.clocks(Node::Site(host));
        let now = Clock::from_wall(clocks).read(clocks);
        let boot = Boot {
            incarnation: self.now_ms + host as u64,
            tick: now.tick(),
            position: 0,
            lost_through: None,
            unheard_start: None,
            later_starts: Default::default(),
            last_heard: None,
            edition: None,
            witnessed: Default::default(),
            term: self.store.stored.term,
            rules: self.store.stored.rules.set.clone(),
        };
        let clock = SiteClock::guess(Clock::from_wall(clocks));
        self.inboxes.remove(&Node::Site(host));
        self.hosts.insert(host, SiteHost { machine: Site::new(boot), clock, sealed: now.tick() - 30 });
    }

    fn stop_coordinator(&mut self, id: u8) {
        self.replicas.remove(&id);
        self.inboxes.remove(&Node::Coordinator(id));
        self.close_links(|_, other| other == id);
    }

    fn clocks(&self, node: Node) -> MachineTime {
        let step_ms = |fault| if self.has(fault) { CLOCK_STEP_MS } else { 0 };
        let wall_ms = self.now_ms + step_ms(Fault::ClockAhead(node)) - step_ms(Fault::ClockBehind(node));
        MachineTime { wall_ms, steady_ms: self.now_ms - START_MS + 1_000 }
    }

    fn exists(&self, node: Node) -> bool {
        match node {
            Node::Coordinator(id) => self.replicas.contains_key(&id),
            Node::Site(host) => self.hosts.contains_key(&host),
        }
    }

    fn runs(&self, node: Node) -> bool {
        self.exists(node) && !self.has(Fault::Pause(node))
    }

    fn reaches_store(&self, id: u8) -> bool {
        self.now_ms >= self.store_down_until_ms
            && !self.has(Fault::StoreStall)
            && !self.has(Fault::CutFromStore(id))
    }

    fn has(&self, fault: Fault) -> bool {
        use Fault::{CutFromPeers, CutFromSites, CutFromStore, Isolated};
        self.faults.contains(&fault)
            || matches!(fault, CutFromPeers(id) | CutFromSites(id) | CutFromStore(id) if self.has(Isolated(id)))
    }
}

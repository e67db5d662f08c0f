//! A member of a pair: the product's state machine and watchdog, driven as the daemon drives them.
//!
//! While it is active, the rest of its [`SiteHost`] runs as a lone site's does, but for the waits in [`super::copying`].

use std::collections::BTreeMap;

use rand::Rng;
use safezone_protocol::pair::{
    self, Announcement, Ask, Feed, Health, Member, MemberId, Output, Role, Saved, ToMember, Watchdog,
};
use safezone_protocol::{Epoch, LogId};
use safezone_simnet::{Node, Segment, Socket};

use super::copying::{Parcel, Round, Service};
use super::{SiteHost, SiteTimer};
use crate::sim::agenda::Detail;
use crate::sim::plan::Disk;
use crate::sim::world::{Input, Outside};

/// A write that takes longer has hung.
const WRITE_PATIENCE_MS: u64 = 1_000;
const REDIAL_MS: u64 = 100;
/// The kernel probes an idle channel this often. The simulated network has no such probes.
pub const KEEPALIVE_MS: u64 = 230_000;

pub struct Pair {
    partner: Node,
    /// What it has saved, and when. An old disk has an earlier one.
    saved: Vec<(u64, Saved)>,
    pub(super) driver: Option<Driver>,
}

pub(super) struct Driver {
    pub member: Member,
    watchdog: Watchdog,
    pub link: Option<Socket>,
    redial_ms: u64,
    keepalive_ms: u64,
    channels: BTreeMap<usize, Channel>,
    pub service: Option<Service>,
    /// What it is writing as a follower, and when that will be durable.
    pub writing: Option<(u64, Round)>,
    step_ms: Option<u64>,
}

enum Channel {
    DownUntil(u64),
    Open(Socket, Option<Announcement>),
}

impl Pair {
    /// The first member has been a lone site, and the other's disk is empty.
    pub fn new(outside: &mut Outside, member: MemberId, partner: Node) -> Self {
        let disk = pair::Disk { member, id: outside.agenda.rng.random() };
        Self { partner, saved: vec![(0, Saved::new(disk, member == MemberId::A))], driver: None }
    }

    pub fn saved(&self) -> Saved {
        self.saved.last().expect("the first is never removed").1
    }

    /// That in which it is active, as far as it knows.
    pub fn tenure(&self) -> Option<Epoch> {
        Some(self.service()?.tenure)
    }

    /// Whether it is active, and its partner has all.
    pub fn is_level(&self) -> bool {
        self.driver.as_ref().is_some_and(|it| it.member.word().role == Role::Active(Feed::Level))
    }

    /// Whether it is active, and acknowledges nothing without its partner.
    pub fn needs_partner(&self) -> bool {
        self.service().is_some_and(Service::needs_partner)
    }

    pub(super) fn service(&self) -> Option<&Service> {
        self.driver.as_ref()?.service.as_ref()
    }

    pub(super) fn swap_disk(&mut self, outside: &mut Outside, disk: Disk) {
        match disk {
            Disk::Intact => {}
            Disk::Old(age_ms) => {
                self.saved.retain(|(ms, _)| *ms <= outside.agenda.now_ms - age_ms);
                // Half of them are snapshots, which a member cannot tell from its own disk.
                if age_ms % 2 == 1 {
                    self.saved
                        .push((outside.agenda.now_ms, self.saved().disowned(outside.agenda.rng.random())));
                }
            }
            Disk::Empty => {
                let disk = pair::Disk { id: outside.agenda.rng.random(), ..self.saved().disk };
                self.saved = vec![(0, Saved::new(disk, false))];
            }
        }
    }
}

impl SiteHost {
    pub(super) fn start_member(&mut self, outside: &mut Outside) {
        let (now_ms, position) = (self.steady_ms(outside), self.log.position());
        let Some(pair) = &mut self.pair else { return };
        let mut member = Member::new(pair.saved(), position, outside.agenda.rng.random());
        // The fleet's first processes have been running since before the story began.
        if outside.agenda.now_ms == outside.agenda.start_ms {
            member.handle_waited();
        }
        pair.driver = Some(Driver {
            member,
            watchdog: Watchdog::new(now_ms),
            link: None,
            redial_ms: 0,
            keepalive_ms: now_ms + KEEPALIVE_MS,
            channels: (0..outside.plan.coordinators).map(|index| (index, Channel::DownUntil(0))).collect(),
            service: None,
            writing: None,
            step_ms: None,
        });
        outside.network.listening.insert(self.node);
        self.step_member(outside);
    }

    pub(super) fn driver(&mut self) -> Option<&mut Driver> {
        self.pair.as_mut()?.driver.as_mut()
    }

    pub(super) fn steady_ms(&self, outside: &Outside) -> u64 {
        self.clock.read(&outside.agenda).steady_ms
    }

    /// Takes a segment that is for the member. Gives back one that is for the site.
    pub(super) fn filter_segment(
        &mut self,
        outside: &mut Outside,
        socket: Socket,
        segment: Segment,
    ) -> Option<Segment> {
        let (now_ms, position) = (self.steady_ms(outside), self.log.position());
        let Some(driver) = self.driver() else { return Some(segment) };
        driver.member.set_position(position);
        if outside.channels.contains(&socket) {
            driver.handle_coordinator(outside, now_ms, socket, segment);
        } else if matches!(outside.network.far_node(socket), Node::Site(_)) {
            self.handle_partner(outside, socket, segment);
        } else {
            return Some(segment);
        }
        None
    }

    fn handle_partner(&mut self, outside: &mut Outside, socket: Socket, segment: Segment) {
        let now_ms = self.steady_ms(outside);
        let Some(driver) = self.driver() else { return };
        match (segment, driver.link) {
            (Segment::Hello, None) => {
                driver.link = Some(socket);
                driver.watchdog.handle_heard(now_ms);
            }
            (_, link) if link != Some(socket) => outside.network.close(&mut outside.agenda, socket),
            (Segment::Data(_), _) => match Parcel::take(outside, socket) {
                Parcel::Beat(beat) => {
                    driver.watchdog.handle_heard(now_ms);
                    driver.watchdog.handle_beat(beat, &mut driver.member);
                }
                parcel => self.handle_parcel(outside, parcel),
            },
            _ => driver.lose_link(outside, now_ms),
        }
    }

    pub(super) fn handle_member_timer(&mut self, outside: &mut Outside) {
        let now_ms = self.steady_ms(outside);
        self.driver().into_iter().for_each(|driver| _ = driver.step_ms.take_if(|ms| *ms <= now_ms));
    }

    /// Does all that is due, after any event.
    pub(super) fn step_member(&mut self, outside: &mut Outside) {
        let (now_ms, node) = (self.steady_ms(outside), self.node);
        self.obey_member(outside);
        self.write_copy(outside);
        let (position, health) = (self.log.position(), self.health(outside));
        let Some(Pair { partner, driver: Some(driver), .. }) = &mut self.pair else { return };
        driver.member.set_position(position);
        let has_hung = driver.service.as_ref().is_some_and(|service| service.has_feed_hung(now_ms));
        if driver.watchdog.step(now_ms, &mut driver.member) || has_hung {
            driver.lose_link(outside, now_ms);
        }
        driver.dial(outside, now_ms, node, *partner);
        self.obey_member(outside);
        self.copy_and_release(outside);
        let Some(driver) = self.driver() else { return };
        driver.speak(outside, now_ms, health);
        let written_ms = driver.writing.as_ref().map_or(u64::MAX, |(ms, _)| *ms);
        let due_ms = driver.watchdog.poll_timeout(now_ms).min(written_ms).max(now_ms + 1);
        if driver.step_ms.is_none_or(|ms| due_ms < ms) {
            driver.step_ms = Some(due_ms);
            outside.wake(node, due_ms - now_ms..=due_ms - now_ms, Input::Site(SiteTimer::Member));
        }
    }

    fn health(&self, outside: &Outside) -> Health {
        let Some(process) = &self.process else { return Health::Sound };
        let since_ms = self.hang.map(|index| outside.record.faults[index].from_ms);
        let is_late = |ms| ms + WRITE_PATIENCE_MS < outside.agenda.now_ms;
        let hangs = self.disk_busy_until_ms > outside.agenda.now_ms && since_ms.is_some_and(is_late);
        match (hangs || self.is_disk_full, process.machine.is_unheard()) {
            (true, _) => Health::DiskFailing,
            (false, true) => Health::Unheard,
            (false, false) => Health::Sound,
        }
    }

    fn obey_member(&mut self, outside: &mut Outside) {
        let (now_ms, node) = (self.steady_ms(outside), self.node);
        let mut is_awaited = false;
        while let Some(Pair { saved, driver: Some(driver), .. }) = &mut self.pair
            && let Some(output) = driver.member.poll_output()
        {
            outside.agenda.tell(Detail::Story, node, format_args!("{output:?}"));
            match output {
                Output::Save(new) => saved.push((outside.agenda.now_ms, new)),
                Output::Await(awaits) => {
                    is_awaited = awaits;
                    driver.service.iter_mut().for_each(|service| service.is_awaited = awaits);
                }
                Output::Serve(set) => {
                    if set.lost_through > self.log.lost_through {
                        (self.log.id, self.log.lost_through) =
                            (LogId(outside.agenda.rng.random()), set.lost_through);
                        outside.note_doubted_pair(self.site);
                    }
                    driver.service = Some(Service::new(set.tenure, is_awaited, &self.log));
                    self.start_site(outside);
                }
                Output::StopServing => {
                    (driver.service, driver.step_ms) = (None, None);
                    for (link, _) in self.links.values() {
                        outside.network.close(&mut outside.agenda, link.socket);
                    }
                    outside.forget_timers(node);
                    self.stop_site(outside);
                }
                Output::Feed => driver.service.iter_mut().for_each(Service::start_feed),
                Output::Follow => driver.send(outside, Parcel::Inventory(self.log.entries.clone())),
                Output::CloseLink => driver.lose_link(outside, now_ms),
            }
        }
    }
}

impl Driver {
    fn dial(&mut self, outside: &mut Outside, now_ms: u64, node: Node, partner: Node) {
        if self.keepalive_ms <= now_ms {
            self.keepalive_ms = now_ms + KEEPALIVE_MS;
            let sockets = self.announcements().map(|(socket, _)| socket);
            for socket in Vec::from_iter(sockets.filter(|socket| outside.network.is_half_open(*socket))) {
                outside.network.sever(socket);
                self.handle_coordinator(outside, now_ms, socket, Segment::Closed);
            }
        }
        let Outside { network, agenda, channels, .. } = outside;
        if self.member.word().saved.disk.member == MemberId::A
            && self.link.is_none()
            && self.redial_ms <= now_ms
            && network.listening.contains(&partner)
            && network.joins(node, partner)
        {
            let socket = network.connect(node, partner, 1);
            network.send(agenda, socket, Segment::Hello);
            self.link = Some(socket);
            self.watchdog.handle_heard(now_ms);
        }
        for (index, channel) in &mut self.channels {
            if matches!(channel, Channel::DownUntil(ms) if *ms <= now_ms) {
                let socket = network.dial(agenda, node, Node::Coordinator(*index));
                channels.extend([socket, socket.other()]);
                *channel = Channel::Open(socket, None);
            }
        }
    }

    fn handle_coordinator(&mut self, outside: &mut Outside, now_ms: u64, socket: Socket, segment: Segment) {
        let mut channels = self.channels.values_mut();
        let Some(channel) = channels.find(|it| matches!(it, Channel::Open(open, _) if *open == socket))
        else {
            return;
        };
        *channel = match segment {
            Segment::Hello | Segment::Welcome => return,
            Segment::Data(bytes) => match postcard::from_bytes(&bytes).expect("a coordinator wrote it") {
                ToMember::Call => {
                    return send_ask(outside, socket, self.watchdog.handle_call(now_ms, &self.member));
                }
                ToMember::Announce(news) => Channel::Open(socket, Some(news)),
            },
            end => Channel::DownUntil(now_ms + outside.agenda.rng.random_range(end.redial_ms())),
        };
        let news = self.announcements().map(|(_, news)| news);
        match news.max_by_key(|it| (it.era, it.set.map(|set| set.generation))) {
            Some(latest) => self.member.handle_announcement(latest),
            None => self.member.handle_cut_off(),
        }
    }

    fn announcements(&self) -> impl Iterator<Item = (Socket, Announcement)> {
        self.channels.values().filter_map(|channel| match channel {
            Channel::Open(socket, news) => Some((*socket, (*news)?)),
            Channel::DownUntil(_) => None,
        })
    }

    fn speak(&mut self, outside: &mut Outside, now_ms: u64, health: Health) {
        if let Some(beat) = self.watchdog.poll_beat(now_ms, &self.member, health) {
            self.send(outside, Parcel::Beat(beat));
        }
        if let Some(ask) = self.watchdog.poll_ask(now_ms, &self.member) {
            self.announcements().for_each(|(socket, _)| send_ask(outside, socket, ask));
        }
    }

    pub fn send(&self, outside: &mut Outside, parcel: Parcel) {
        if let Some(link) = self.link {
            parcel.send(outside, link);
        }
    }

    pub fn lose_link(&mut self, outside: &mut Outside, now_ms: u64) {
        self.link.take().into_iter().for_each(|link| outside.network.close(&mut outside.agenda, link));
        (self.writing, self.redial_ms) = (None, now_ms + REDIAL_MS);
        self.service.iter_mut().for_each(Service::end_feed);
        self.watchdog.handle_link_down(now_ms, &mut self.member);
    }
}

fn send_ask(outside: &mut Outside, socket: Socket, ask: Ask) {
    let bytes = postcard::to_allocvec(&ask).expect("a vector has room");
    outside.network.send(&mut outside.agenda, socket, Segment::Data(bytes));
}

//! The loop that feeds a member's state machine and carries out what it says.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, anyhow};
use safezone_protocol::Epoch;
use safezone_protocol::pair::{
    Announcement, Beat, Feed, Health, InSyncSet, Member, Output, Role, ToMember, Watchdog,
};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::directory::{Kept, Opened};
use super::follower::Progress;
use super::forward::Forwarder;
use super::front::{Front, HOLD, Route};
use super::head_start::HeadStart;
use super::links::{Asks, Link, Outbox, PartnerChannel};
use super::mending::Mender;
use super::message::Message;
use super::service::{Service, Start};
use super::{directory, feed, follower};
use crate::engine::{Engine, Setting};
use crate::lock;
use crate::mirror::Mirror;
use crate::state::Slots;

/// How long a member that is told to stop waits for its partner to take over.
const HANDOVER: Duration = Duration::from_secs(5);

pub type Events = Sender<Event>;

#[expect(clippy::large_enum_variant, reason = "there are a few a second")]
pub enum Event {
    /// A connection to the partner, any beat that began it, and what to drop when it is closed.
    Connected(PartnerChannel, Option<Beat>, oneshot::Sender<()>),
    Beat(u64, Beat),
    /// See [`Member::handle_level`].
    Level(u64),
    LinkFailed(u64, anyhow::Error),
    /// A coordinator's message, or the end of its channel.
    Coordinator(usize, Option<ToMember>),
    /// The service has begun or ended.
    Changed,
    Stop,
}

pub struct Driver {
    site: Arc<Setting>,
    url: String,
    front: Arc<Front>,
    events: Events,
    asks: Vec<Asks>,
    pub kept: Arc<Mutex<Slots<Kept>>>,
    pub mender: Arc<Mender>,
    member: Member,
    watchdog: Watchdog,
    /// What each coordinator that is linked has last announced.
    announcements: Vec<Option<Announcement>>,
    /// The set that the store had when this process first heard it, if that was news to its disk.
    first_news: Option<Option<InSyncSet>>,
    link: Option<Link>,
    links_made: u64,
    /// The feed or the follower on that link.
    copying: Option<JoinHandle<()>>,
    is_feed_due: bool,
    is_awaited: bool,
    service: Option<Service>,
    /// The engine that this process had as a lone site, until it is the service.
    lone: Option<Engine>,
    /// Whether an announcement that ends a clean stop is being kept from the member. See [`Self::hear_store`].
    is_succession_due: bool,
    head_start: Option<HeadStart>,
    stop_by: Option<Instant>,
}

fn now_ms() -> u64 {
    safezone_net::machine_now().steady_ms
}

impl Driver {
    pub fn new(
        site: Arc<Setting>,
        url: String,
        Opened { kept, position, acknowledged, may_have_holes }: Opened,
        front: Arc<Front>,
        asks: Vec<Asks>,
        events: Events,
    ) -> Self {
        let may_be_old = kept.get().saved.former.is_some() && !kept.get().is_only_damaged;
        *lock(&front.standby.progress) = Progress { position, may_be_old, ..Progress::default() };
        let mender = Arc::new(Mender::new(front.clone(), may_have_holes));
        Self {
            announcements: vec![None; site.args.coordinators.len()],
            member: Member::new(kept.get().saved, position, rand::random())
                .with_acknowledged(acknowledged)
                .being_its_former_disk(kept.get().is_only_damaged),
            watchdog: Watchdog::new(now_ms()),
            site,
            url,
            front,
            events,
            asks,
            kept: Arc::new(Mutex::new(kept)),
            mender,
            first_news: None,
            link: None,
            links_made: 0,
            copying: None,
            is_feed_due: false,
            is_awaited: false,
            service: None,
            lone: None,
            is_succession_due: false,
            head_start: None,
            stop_by: None,
        }
    }

    /// Runs until it has been told to stop and has handed over, or its engine or its disk has failed. Once it is no longer wanted
    /// and needs no partner, it gives its engine instead.
    pub fn run(
        mut self,
        inbox: &Receiver<Event>,
        lone: Option<Engine>,
        is_wanted: impl Fn() -> bool,
    ) -> anyhow::Result<Option<Engine>> {
        self.lone = lone;
        if self.lone.is_some() {
            self.member.go_on_from_lone_site();
        }
        let mut run = || {
            while self.step()? {
                if !is_wanted() && self.may_leave_its_pair() {
                    return self.service.take().expect("it is serving").release();
                }
                let pause =
                    Duration::from_millis(self.watchdog.poll_timeout(now_ms()).saturating_sub(now_ms()));
                let first = inbox.recv_timeout(pause);
                anyhow::ensure!(!matches!(first, Err(RecvTimeoutError::Disconnected)));
                first.into_iter().chain(inbox.try_iter()).try_for_each(|event| self.take(event))?;
            }
            Ok(None)
        };
        let outcome = run();
        if let Ok(Some(engine)) = &outcome {
            engine.mirror.set_tenure(Epoch(0));
            return outcome;
        }
        let outcome = outcome.and(self.stop_serving()).and(self.close_link()).map(|()| None);
        // What has been forwarded still gets its answer.
        if !matches!(*self.front.route.borrow(), Route::Partner(_)) {
            self.front.route.send_replace(Route::Hold(Instant::now() - HOLD));
        }
        outcome
    }

    /// A member that is alone in its set, and feeds nobody, does just what a lone site does.
    fn may_leave_its_pair(&self) -> bool {
        let is_serving = self.stop_by.is_none() && self.service.as_ref().and_then(Service::way_in).is_some();
        is_serving && self.link.is_none() && self.member.word().saved.is_alone()
    }

    fn take(&mut self, event: Event) -> anyhow::Result<()> {
        self.note_position();
        let is_up = |id| self.link.as_ref().is_some_and(|link| link.id == id);
        match event {
            Event::Connected(channel, beat, open) if self.link.is_none() => {
                self.links_made += 1;
                self.link = Some(Link::start(
                    self.links_made,
                    channel,
                    open,
                    self.events.clone(),
                    &self.site.runtime,
                ));
                self.watchdog.handle_heard(now_ms());
                beat.into_iter().for_each(|beat| self.watchdog.handle_beat(beat, &mut self.member));
            }
            Event::Beat(id, beat) if is_up(id) => {
                self.watchdog.handle_heard(now_ms());
                self.watchdog.handle_beat(beat, &mut self.member);
            }
            Event::Level(id) if is_up(id) => self.member.handle_level(),
            Event::LinkFailed(id, error) if is_up(id) => self.lose_link(&error)?,
            Event::Coordinator(nth, Some(ToMember::Call)) => {
                let _ = self.asks[nth].try_send(self.watchdog.handle_call(now_ms(), &self.member));
            }
            Event::Coordinator(nth, message) => {
                self.announcements[nth] = message.and_then(ToMember::announcement);
                self.hear_store();
            }
            Event::Stop => self.stop_by = Some(Instant::now() + HANDOVER),
            Event::Connected(..)
            | Event::Beat(..)
            | Event::Level(_)
            | Event::LinkFailed(..)
            | Event::Changed => {}
        }
        self.carry_out()
    }

    /// A member that is told to stop serves until its partner has been given the lead, so input waits for no coordinator. Both
    /// put off that news until the engine has finished. To a [`Member`] it is a message that was slow, which is always safe.
    fn hear_store(&mut self) {
        // Some copies of the store may lag.
        let age = |it: &Announcement| (it.era, it.set.map(|set| set.generation));
        let latest = self.announcements.iter().flatten().copied().max_by_key(age);
        if let Some(Announcement { set, .. }) = latest {
            self.first_news.get_or_insert(set.filter(|_| set != self.member.word().saved.set));
        }
        let tenure = |set: Option<InSyncSet>| set.map(|set| set.tenure);
        let is_stopping = self.stop_by.is_some() && self.service.is_some() && self.member.partner().is_some();
        self.is_succession_due = (is_stopping || self.watchdog.partner_health() == Health::Stopping)
            && tenure(latest.and_then(|it| it.set)) > tenure(self.member.word().saved.set);
        match latest {
            _ if self.is_succession_due => {}
            Some(latest) => self.member.handle_announcement(latest),
            None => self.member.handle_cut_off(),
        }
    }

    fn health(&self) -> Health {
        match self.service.as_ref().map(Service::health) {
            Some(Health::DiskFailing) => Health::DiskFailing,
            Some(_) if self.stop_by.is_some() => Health::Stopping,
            Some(health) => health,
            None if self.is_succession_due => Health::Chosen,
            None => Health::Sound,
        }
    }

    /// Does what is due. False once the process is to end.
    fn step(&mut self) -> anyhow::Result<bool> {
        self.note_position();
        if self.is_succession_due {
            self.hear_store();
            self.carry_out()?;
        }
        if self.watchdog.step(now_ms(), &mut self.member) {
            self.carry_out()?;
            self.lose_link(&anyhow!("the partner has fallen silent"))?;
        }
        let goes_on = self.hand_over();
        self.carry_out()?;
        let health = self.health();
        if let Some((link, beat)) =
            self.link.as_ref().zip(self.watchdog.poll_beat(now_ms(), &self.member, health))
        {
            let _ = link.outbox.send(Message::Beat(beat));
        }
        if let Some(ask) = self.watchdog.poll_ask(now_ms(), &self.member) {
            self.asks.iter().for_each(|asks| _ = asks.try_send(ask));
        }
        self.start_feed()?;
        let (own, partner) = (self.member.word(), self.member.partner());
        if own.role == Role::Following && own.saved.is_whole && self.head_start.is_none() {
            let is_level = partner.is_some_and(|partner| partner.role == Role::Active(Feed::Level));
            let start = || HeadStart::start(self.site.args.data.clone(), self.front.standby.progress.clone());
            self.head_start = is_level.then(start).transpose()?;
            self.head_start.iter().for_each(|_| self.mender.note_level());
        }
        self.front.standby.show(own, partner);
        self.route();
        Ok(goes_on)
    }

    /// Takes the next step of a clean stop. False once that is over, or if the engine has ended by itself.
    fn hand_over(&mut self) -> bool {
        let Some(stop_by) = self.stop_by else {
            return !self.service.as_ref().is_some_and(Service::has_ended);
        };
        let (own, partner) =
            (self.member.word(), self.member.partner().filter(|partner| !partner.is_leaving));
        let has_time = Instant::now() < stop_by;
        match &self.service {
            Some(service) if service.has_ended() => self.member.leave(),
            Some(service) => {
                let is_chosen = self.is_succession_due || self.watchdog.partner_health() == Health::Chosen;
                let is_level = own.role == Role::Active(Feed::Level);
                if partner.is_none() || is_chosen || !has_time {
                    service.finish();
                }
                // An engine that waits for a lost partner cannot finish.
                return Instant::now() < stop_by + Duration::from_secs(1) && (is_level || !self.is_awaited);
            }
            None => self.member.leave(),
        }
        // It forwards what comes meanwhile, so it stays until the partner is active without it.
        let is_needed = own.saved.is_in_sync() && !own.saved.is_alone() && partner.is_some();
        let is_succeeded = own.saved.set.is_some_and(|set| set.active.member != own.saved.disk.member);
        let has_no_route =
            matches!(*self.front.route.borrow(), Route::Hold(since) if since.elapsed() < HOLD / 3);
        has_time && (is_needed || (is_succeeded && has_no_route))
    }

    fn note_position(&mut self) {
        let followed = || lock(&self.front.standby.progress).position;
        self.member.set_position(self.service.as_ref().map_or_else(followed, |it| it.mirror.position()));
    }

    fn carry_out(&mut self) -> anyhow::Result<()> {
        while let Some(output) = self.member.poll_output() {
            match output {
                Output::Save(saved) => {
                    let mut kept = lock(&self.kept);
                    if let Some(set) = saved.set.filter(|_| saved.set != kept.get().saved.set) {
                        let (active, standby) =
                            (set.active.member, set.standby.map(|disk| disk.member.to_string()));
                        tracing::info!(generation = %set.generation, %active, standby, "the in-sync set has changed");
                    }
                    crate::files::create_dir(&self.site.args.data)
                        .and_then(|()| kept.save(|kept| kept.saved = saved))
                        .context("cannot save this member's part in its pair")?;
                }
                Output::Await(is_awaited) => {
                    self.is_awaited = is_awaited;
                    self.service.iter().for_each(|service| service.mirror.set_awaited(is_awaited));
                    self.service.iter().flat_map(Service::shared).for_each(|it| it.sealable.notify_one());
                }
                Output::Serve(set) => self.serve(set)?,
                Output::StopServing => self.stop_serving()?,
                Output::Feed => self.is_feed_due = true,
                Output::Follow => self.follow()?,
                Output::CloseLink => {
                    self.close_link()?;
                    self.watchdog.handle_link_down(now_ms(), &mut self.member);
                }
            }
        }
        Ok(())
    }

    fn serve(&mut self, set: InSyncSet) -> std::io::Result<()> {
        let (site, runtime, events) = (self.site.clone(), self.site.runtime.clone(), self.events.clone());
        let service = if let Some(engine) = self.lone.take() {
            engine.mirror.set_tenure(set.tenure);
            Service::start(runtime, engine.mirror.clone(), || Ok(engine), events)
        } else {
            let progress = lock(&self.front.standby.progress).clone();
            let (url, head_start) = (self.url.clone(), self.head_start.take());
            let mirror = Arc::new(Mirror::new(set.tenure, self.is_awaited, progress.position));
            let was_alone_unawares = self.first_news == Some(Some(set)) && set.standby.is_none();
            let start =
                Start { set, was_alone_unawares, url, progress, head_start, mender: self.mender.clone() };
            Service::start(runtime, mirror.clone(), move || start.recover(&site, mirror), events)
        };
        self.service = Some(service?);
        Ok(())
    }

    fn stop_serving(&mut self) -> anyhow::Result<()> {
        let Some(service) = self.service.take() else { return Ok(()) };
        self.route();
        service.stop()?;
        let position = directory::position(&self.site.args.data)?;
        *lock(&self.front.standby.progress) = Progress { position, ..Progress::default() };
        Ok(())
    }

    /// A feed begins once the log has been recovered.
    fn start_feed(&mut self) -> std::io::Result<()> {
        let Some(service) = self.service.as_ref().filter(|_| self.is_feed_due) else { return Ok(()) };
        let Some(shared) = service.shared() else { return Ok(()) };
        let (mirror, data, events) =
            (service.mirror.clone(), self.site.args.data.clone(), self.events.clone());
        self.is_feed_due = false;
        self.copy("feed", move |id, ends| {
            let outcome =
                feed::run(&data, (&mirror, &shared), ends, Some(|| _ = events.send(Event::Level(id))));
            mirror.set_held(false);
            shared.sealable.notify_one();
            outcome
        })
    }

    fn follow(&mut self) -> std::io::Result<()> {
        tracing::info!(position = self.member.word().position, "catching up with the active member");
        self.head_start = None;
        let (data, progress) = (self.site.args.data.clone(), self.front.standby.progress.clone());
        let (runtime, mender) = (self.site.runtime.clone(), self.mender.clone());
        self.copy("follower", move |_, ends| {
            runtime.block_on(mender.prepare());
            follower::run(&data, &progress, ends)
        })
    }

    fn copy(
        &mut self,
        name: &str,
        work: impl FnOnce(u64, (Outbox, Receiver<Message>)) -> anyhow::Result<()> + Send + 'static,
    ) -> std::io::Result<()> {
        let link = self.link.as_mut().expect("copying begins only on a link");
        let ends = (link.outbox.clone(), link.inbox.take().expect("a link carries one feed at most"));
        let (id, events) = (link.id, self.events.clone());
        let work = move || {
            let error = work(id, ends).err().unwrap_or_else(|| anyhow!("the link was closed"));
            let _ = events.send(Event::LinkFailed(id, error));
        };
        self.copying = Some(thread::Builder::new().name(name.into()).spawn(work)?);
        Ok(())
    }

    fn lose_link(&mut self, why: &anyhow::Error) -> anyhow::Result<()> {
        if self.member.partner().is_some() {
            tracing::warn!(error = format!("{why:#}"), "the link to the partner went down");
        }
        self.close_link()?;
        self.note_position();
        self.watchdog.handle_link_down(now_ms(), &mut self.member);
        self.carry_out()
    }

    fn close_link(&mut self) -> anyhow::Result<()> {
        (self.link, self.is_feed_due) = (None, false);
        if let Some(copying) = self.copying.take() {
            // That thread may be waiting for the disk, and readiness must not.
            self.front.standby.show(self.member.word(), None);
            copying.join().expect("copying does not panic");
            if self.service.is_none() {
                lock(&self.front.standby.progress).position = directory::position(&self.site.args.data)?;
            }
        }
        Ok(())
    }

    /// Tells the front where requests go.
    fn route(&mut self) {
        let (own, partner) = (self.member.word(), self.member.partner());
        let can_answer = !self.is_awaited || own.role == Role::Active(Feed::Level);
        let way_in = self.service.as_ref().and_then(Service::way_in).filter(|_| can_answer);
        let has_active_partner =
            self.service.is_none() && partner.is_some_and(|it| matches!(it.role, Role::Active(_)));
        let old = self.front.route.borrow().clone();
        let new = match (old, way_in) {
            (Route::Own(_), Some(_)) => return,
            (_, Some(own)) => Route::Own(own),
            (Route::Partner(_), None) if has_active_partner => return,
            (_, None) if has_active_partner => {
                Route::Partner(Arc::new(Forwarder::new(self.front.partner.clone())))
            }
            (Route::Hold(since), None) if since.elapsed() < HOLD => return,
            (Route::Hold(_), None) => return self.service.iter_mut().for_each(Service::abandon_requests),
            (_, None) => Route::Hold(Instant::now()),
        };
        self.front.route.send_replace(new);
    }
}

//! A member's connections: to its partner, and to each coordinator. They only pass messages to and from the driver.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc as blocking};
use std::time::Duration;

use prometheus_client::registry::Registry;
use safezone_net::link::{Channel, Dialer, EarlyDial, Hello, Incoming, LinkError, Listener, Role, Traffic};
use safezone_protocol::pair::{Ask, Beat, MemberId, ToMember, Wish};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::driver::{Event, Events};
use super::flags::Flags;
use super::front::Front;
use super::message::Message;
use super::{forward, mending};
use crate::engine::Setting;

const REDIAL_PARTNER: Duration = Duration::from_millis(20);
const RECHECK_PARTNER: Duration = Duration::from_millis(100);
const REDIAL_COORDINATOR_MS: std::ops::Range<u64> = 100..300;

/// What a message may hold beside a request's body. The largest is an answer with the sums of every key.
const SPARE_BYTES: usize = 128 << 20;
const MAX_ANNOUNCEMENT_BYTES: usize = 1024;
const MAX_WAITING_ASKS: usize = 8;

pub type Outbox = mpsc::UnboundedSender<Message>;
pub type Asks = mpsc::Sender<Ask>;
pub type PartnerChannel = Channel<Message, Message>;

/// Makes connections to the partner.
pub struct Partner {
    dialer: Dialer,
    max_bytes: usize,
    was_reached: AtomicBool,
}

impl Partner {
    pub async fn dial(&self) -> Result<PartnerChannel, LinkError> {
        let channel = self.dialer.open_to_partner(self.max_bytes).await;
        self.was_reached.store(channel.is_ok(), Relaxed);
        channel
    }

    /// Whether the last dial succeeded. Member `b` can be in sync without one, and could then forward nothing.
    pub fn was_reached(&self) -> bool {
        self.was_reached.load(Relaxed)
    }

    async fn keep_reached(self: Arc<Self>) {
        loop {
            if !self.was_reached() {
                let _ = self.dial().await;
            }
            sleep(RECHECK_PARTNER).await;
        }
    }
}

/// A member's connections, before any is made.
pub struct Connections {
    site: Arc<Setting>,
    hello: Hello,
    traffic: Traffic,
    pub partner: Arc<Partner>,
}

/// The site's own metrics of traffic are those of its reports.
pub fn uncounted() -> Traffic {
    Traffic::register(&mut Registry::default())
}

impl Connections {
    pub fn new(site: &Arc<Setting>, flags: &Flags, url: &str) -> Self {
        let hello = Hello { member: Some(flags.member), ..site.args.hello(url, None, None) };
        let traffic = uncounted();
        let dialer = Dialer::new(&site.security, &flags.partner, hello.clone(), &traffic);
        let partner = Arc::new(Partner {
            dialer,
            max_bytes: site.args.limits().max_bytes + SPARE_BYTES,
            was_reached: false.into(),
        });
        Self { site: site.clone(), hello, traffic, partner }
    }

    /// Listens and dials for as long as the `tasks` last. The result has an outbox for each coordinator, which drops what finds no link.
    pub fn start(
        self,
        mut listener: Listener,
        events: &Events,
        front: &Arc<Front>,
        parsers: Handle,
        tasks: &mut JoinSet<()>,
    ) -> Vec<Asks> {
        let Self { site, hello, traffic, partner } = self;
        let mut asks = Vec::new();
        for (nth, address) in site.args.coordinators.iter().enumerate() {
            let dialer = Dialer::new(&site.security, address, hello.clone(), &traffic);
            let (outbox, due) = mpsc::channel(MAX_WAITING_ASKS);
            tasks.spawn(keep_coordinator(nth, dialer, site.early_dials[nth].clone(), due, events.clone()));
            asks.push(outbox);
        }
        tasks.spawn(partner.clone().keep_reached());
        if hello.member == Some(MemberId::A) {
            tasks.spawn(keep_partner(partner.clone(), events.clone()));
        }
        let (events, front) = (events.clone(), front.clone());
        tasks.spawn(async move {
            loop {
                let incoming = listener.accept().await;
                parsers.spawn(greet(
                    incoming,
                    hello.clone(),
                    partner.max_bytes,
                    events.clone(),
                    front.clone(),
                ));
            }
        });
        asks
    }
}

/// With credentials, the listener has checked the name against the certificate.
async fn greet(incoming: Incoming, own: Hello, max_bytes: usize, events: Events, front: Arc<Front>) {
    let Hello { role, name, member, .. } = &incoming.hello;
    if (*role, name, *member) != (Role::Site, &own.name, own.member.map(MemberId::other)) {
        let why = format!(
            "this is a member of the site {:?}; give its partner that --name, and the other --member",
            own.name
        );
        return incoming.refuse(why).await;
    }
    let Ok(mut channel) = incoming.open(max_bytes).await else { return };
    match channel.receiver.recv().await {
        Ok(Message::Beat(beat)) => {
            _ = events.send(Event::Connected(channel, Some(beat), oneshot::channel().0))
        }
        Ok(request @ (Message::Request(_) | Message::Unread(..))) => {
            forward::serve(channel, request, &front).await
        }
        Ok(plea) => {
            // The other end closes the connection once it has read the answer.
            if mending::answer(&mut channel, plea, front).await.is_ok() {
                let _ = channel.receiver.recv().await;
            }
        }
        Err(_) => {}
    }
}

async fn keep_partner(partner: Arc<Partner>, events: Events) {
    let mut last_complaint = String::new();
    loop {
        match partner.dial().await.map_err(|error| error.to_string()) {
            Ok(channel) => {
                let (open, closed) = oneshot::channel();
                let _ = events.send(Event::Connected(channel, None, open));
                let _ = closed.await;
                last_complaint.clear();
            }
            Err(error) if error != last_complaint => {
                tracing::warn!(error, "cannot reach the partner; will keep trying");
                last_complaint = error;
            }
            Err(_) => {}
        }
        sleep(REDIAL_PARTNER).await;
    }
}

async fn keep_coordinator(
    nth: usize,
    dialer: Dialer,
    early: EarlyDial,
    mut asks: mpsc::Receiver<Ask>,
    events: Events,
) {
    loop {
        if let Ok(Channel { mut sender, mut receiver }) =
            dialer.open::<Ask, ToMember>(MAX_ANNOUNCEMENT_BYTES).await
        {
            while asks.try_recv().is_ok() {}
            let sending = async {
                while let Some(ask) = asks.recv().await {
                    sender.send(&ask).await?;
                    // Its uplink's handshakes take as long as the leader's answer, so they go side by side.
                    if ask.wish == Wish::Lead && ask.word.is_successor() {
                        dialer.dial_early(&early);
                    }
                }
                Ok::<_, LinkError>(())
            };
            let receiving = async {
                while let Ok(message) = receiver.recv().await {
                    let _ = events.send(Event::Coordinator(nth, Some(message)));
                }
            };
            tokio::select! {
                _ = sending => {}
                () = receiving => {}
            }
            let _ = events.send(Event::Coordinator(nth, None));
        }
        sleep(Duration::from_millis(rand::random_range(REDIAL_COORDINATOR_MS))).await;
    }
}

/// The pair's link, while it is up. Dropping it closes the connection.
pub struct Link {
    pub id: u64,
    pub outbox: Outbox,
    /// All that comes but beats, until a feed or a follower takes it.
    pub inbox: Option<blocking::Receiver<Message>>,
    task: AbortHandle,
    _open: oneshot::Sender<()>,
}

impl Link {
    pub fn start(
        id: u64,
        channel: PartnerChannel,
        open: oneshot::Sender<()>,
        events: Events,
        runtime: &Handle,
    ) -> Self {
        let (Channel { mut sender, mut receiver }, (outbox, mut queued)) =
            (channel, mpsc::unbounded_channel());
        let (arrived, inbox) = blocking::channel();
        let task = runtime.spawn(async move {
            let sending = async {
                while let Some(message) = queued.recv().await {
                    sender.send(&message).await?;
                }
                Ok(())
            };
            let receiving = async {
                let on_beat = |beat: Beat| events.send(Event::Beat(id, beat)).is_ok();
                while match receiver.recv().await? {
                    Message::Beat(beat) => on_beat(beat),
                    message => arrived.send(message).is_ok(),
                } {}
                Ok(())
            };
            let outcome = tokio::select! {
                outcome = sending => outcome,
                outcome = receiving => outcome,
            };
            let _ = events.send(Event::LinkFailed(id, outcome.err().unwrap_or(LinkError::Closed).into()));
        });
        Self { id, outbox, inbox: Some(inbox), task: task.abort_handle(), _open: open }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

//! The end of a link that calls.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use safezone_protocol::Edition;
use safezone_protocol::wire::{MAX_MESSAGE_BYTES, Message};
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use super::frame::Frames;
use super::greeting::{MAX_GREETING_BYTES, NO_MEMBER, RULES, read_answer};
use super::{Channel, GREETING_TIMEOUT, Hello, Link, LinkError, Role, Traffic, WRITE_PATIENCE};
use crate::security::Secured;
use crate::{Security, socket};

/// Jittered, so that a fleet that lost a coordinator at one instant does not come back at one instant.
const REDIAL_MS: Range<u64> = 250..500;

/// A fresh attempt beats TCP's own retries, which back off to many seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// A calm site's heartbeats go through the standbys, so its link to the leader is idle. This keeps that link known
/// to firewalls and NAT gateways, the least patient of which forget a connection after four minutes.
const SITE_IDLE: Duration = Duration::from_secs(230);

/// A coordinator's links carry pings, and fall idle only while it is paused.
const PEER_IDLE: Duration = Duration::from_secs(1);

/// What a coordinator relays must wait in its own queue, where its pings overtake it. Behind a fleet's reports in the kernel
/// they took so long that a healthy leader stepped down. See `a_coordinator_does_not_queue_megabytes_in_the_kernel`.
const PEER_UNSENT_BYTES: u32 = 16 << 10;

/// Coordinators that start together do so within this time. The first to admit a site may not be the one that will lead.
const COORDINATORS_START: Duration = Duration::from_secs(10);

/// Whether a site is in the fleet, by the last coordinator that has said so. Its clones share that.
#[derive(Clone, Debug, Default)]
pub struct Membership(watch::Sender<Standing>);

#[derive(Debug, Default)]
struct Standing {
    refusal: Option<String>,
    /// The edition that the site followed when it was last turned away. A store that has it as a member under that
    /// edition has lost its retirement.
    turned_away_under: Option<Edition>,
    /// When it was first admitted since.
    admitted: Option<Instant>,
}

impl Membership {
    /// That of a site which has saved this from [`Self::keep`].
    pub fn recall(turned_away_under: Option<Edition>) -> Self {
        Self(watch::Sender::new(Standing { turned_away_under, ..Standing::default() }))
    }

    /// Calls `save` whenever there is news of what the site's next process must know.
    pub async fn keep<Saved: Future<Output = ()>>(self, save: impl Fn(Option<Edition>) -> Saved) {
        let lasting = |it: &Standing| it.turned_away_under.filter(|_| it.admitted.is_none());
        let (mut changes, mut saved) = (self.0.subscribe(), None);
        while let Ok(news) = changes.wait_for(|it| Some(lasting(it)) != saved).await.map(|it| lasting(&it)) {
            saved = Some(news);
            save(news).await;
        }
    }

    /// That coordinator's words, if it is not.
    pub fn refusal(&self) -> Option<String> {
        self.0.borrow().refusal.clone()
    }

    fn was_turned_away_under(&self, edition: Edition) -> bool {
        let Standing { turned_away_under, admitted, .. } = *self.0.borrow();
        turned_away_under == Some(edition) && admitted.is_none_or(|at| at.elapsed() < COORDINATORS_START)
    }

    fn note(&self, edition: Option<Edition>, answer: &Result<(), LinkError>) {
        match answer {
            Ok(()) => self.0.send_modify(|it| {
                it.refusal = None;
                it.admitted = it.admitted.or(edition.map(|_| Instant::now()));
            }),
            Err(LinkError::Refused(why)) if why.contains(NO_MEMBER) => self.0.send_modify(|it| {
                let turned_away_under = edition.or(it.turned_away_under);
                *it = Standing { refusal: Some(why.clone()), turned_away_under, admitted: None };
            }),
            Err(_) => {}
        }
    }
}

type Handshakes = oneshot::Receiver<Result<Secured, LinkError>>;

/// A connection to a coordinator that is begun before there is a hello to say on it. Its clones share that.
#[derive(Clone, Default)]
pub struct EarlyDial(Arc<Mutex<Option<Handshakes>>>);

impl std::fmt::Debug for EarlyDial {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("EarlyDial")
    }
}

impl EarlyDial {
    fn take(&self) -> Option<Handshakes> {
        self.0.lock().expect("nothing panics with it locked").take()
    }
}

/// Makes links to one coordinator.
#[derive(Clone, Debug)]
pub struct Dialer {
    security: Security,
    address: String,
    hello: Hello,
    traffic: Traffic,
    must_pause: bool,
    membership: Membership,
    edition: watch::Receiver<Option<Edition>>,
    early: EarlyDial,
}

impl Dialer {
    /// A dialer for the coordinator whose link port is at `address`, as `host:port`.
    pub fn new(security: &Security, address: impl Into<String>, hello: Hello, traffic: &Traffic) -> Self {
        Self {
            security: security.clone(),
            address: address.into(),
            hello,
            traffic: traffic.clone(),
            must_pause: false,
            membership: Membership::default(),
            edition: watch::channel(None).1,
            early: EarlyDial::default(),
        }
    }

    /// Has it keep `membership` up to date.
    pub fn noting(self, membership: &Membership) -> Self {
        Self { membership: membership.clone(), ..self }
    }

    /// Has each hello name the edition that its site follows then.
    pub fn naming(self, edition: watch::Receiver<Option<Edition>>) -> Self {
        Self { edition, ..self }
    }

    /// Has it use that connection, whenever there is one.
    pub fn taking(self, early: &EarlyDial) -> Self {
        Self { early: early.clone(), ..self }
    }

    /// Begins the handshakes of a connection, unless `early` has one. It is closed if it is not taken while the other end
    /// still waits for a hello.
    pub fn dial_early(&self, early: &EarlyDial) {
        let mut slot = early.0.lock().expect("nothing panics with it locked");
        if slot.is_none() {
            let ((secured, taken), dialer, early) = (oneshot::channel(), self.clone(), early.clone());
            *slot = Some(taken);
            tokio::spawn(async move { secured.send(dialer.secure().await).is_ok() });
            tokio::spawn(async move {
                sleep(GREETING_TIMEOUT / 2).await;
                early.take();
            });
        }
    }

    /// Dials until a link is up. An attempt comes after a pause, unless it is the first or the last timed out.
    pub async fn connect<Out: Message, In: Message>(&mut self) -> Link<Out, In> {
        let mut last_complaint = String::new();
        loop {
            if std::mem::replace(&mut self.must_pause, true) {
                sleep(Duration::from_millis(rand::random_range(REDIAL_MS))).await;
            }
            let began = Instant::now();
            let complaint = match self.try_connect().await {
                Ok(link) => return link,
                Err(error) => error.to_string(),
            };
            self.must_pause = began.elapsed() < CONNECT_TIMEOUT;
            if complaint != last_complaint {
                tracing::warn!(
                    coordinator = self.address,
                    error = complaint,
                    "cannot link; will keep trying"
                );
                last_complaint = complaint;
            }
        }
    }

    /// Dials once.
    pub async fn try_connect<Out: Message, In: Message>(&self) -> Result<Link<Out, In>, LinkError> {
        let secured = match self.early.take() {
            Some(early) => early.await.map_err(|_| LinkError::Closed)??,
            None => self.secure().await?,
        };
        timeout(GREETING_TIMEOUT, self.greet(secured)).await?
    }

    /// Dials once, for a member of a pair. `max_bytes` bounds each message that the coordinator sends.
    pub async fn open<Out, In>(&self, max_bytes: usize) -> Result<Channel<Out, In>, LinkError> {
        self.open_on(self.secure(), max_bytes).await
    }

    /// The same where the other end is its partner, and must show a certificate of their site.
    pub async fn open_to_partner<Out, In>(&self, max_bytes: usize) -> Result<Channel<Out, In>, LinkError> {
        let secured =
            async { Ok(self.security.connect_partner(self.dial().await?, &self.hello.name).await?) };
        self.open_on(secured, max_bytes).await
    }

    async fn open_on<Out, In>(
        &self,
        secured: impl Future<Output = Result<Secured, LinkError>>,
        max_bytes: usize,
    ) -> Result<Channel<Out, In>, LinkError> {
        let open = async {
            let (stream, certified) = secured.await?;
            let mut frames = Frames::new(stream);
            frames.writer.write(&self.hello.encode()).await?;
            read_answer(&frames.reader.read(MAX_GREETING_BYTES).await?)?;
            Ok(Channel::new(frames, certified, None, max_bytes))
        };
        timeout(GREETING_TIMEOUT, open).await?
    }

    /// Asks once for the text of the running rules, which a site need not be a member for. `None` if they have this digest.
    pub async fn ask_for_rules(&self, digest: u64) -> Result<Option<String>, LinkError> {
        let ask = async {
            let (stream, _) = self.secure().await?;
            let mut frames = Frames::new(stream);
            frames
                .writer
                .write(&Hello { asks_with_rules: Some(digest), ..self.hello.clone() }.encode())
                .await?;
            frames.reader.read(MAX_MESSAGE_BYTES).await
        };
        match &timeout(GREETING_TIMEOUT, ask).await??[..] {
            [RULES] => Ok(None),
            [RULES, source @ ..] => Ok(Some(String::from_utf8_lossy(source).into())),
            _ => Err(LinkError::Refused("this coordinator does not tell its rules".into())),
        }
    }

    async fn dial(&self) -> Result<TcpStream, LinkError> {
        let tcp = timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.address)).await??;
        socket::tune(&tcp, WRITE_PATIENCE)?;
        socket::probe_when_idle(&tcp, if self.hello.role == Role::Site { SITE_IDLE } else { PEER_IDLE })?;
        if self.hello.role == Role::Peer {
            socket::limit_unsent(&tcp, PEER_UNSENT_BYTES)?;
        }
        Ok(tcp)
    }

    async fn secure(&self) -> Result<Secured, LinkError> {
        let tcp = self.dial().await?;
        Ok(timeout(GREETING_TIMEOUT, self.security.connect_link(tcp)).await??)
    }

    async fn greet<Out: Message, In: Message>(
        &self,
        (stream, certified): Secured,
    ) -> Result<Link<Out, In>, LinkError> {
        let mut frames = Frames::new(stream);
        if self.hello.role == Role::Site {
            frames.writer.flow = self.traffic.sent.clone();
            frames.reader.flow = self.traffic.received.clone();
        }
        let edition = *self.edition.borrow();
        let was_turned_away = edition.is_some_and(|it| self.membership.was_turned_away_under(it));
        let hello = Some(Hello { edition, was_turned_away, ..self.hello.clone() }).filter(Hello::fits);
        frames.writer.write(&hello.as_ref().unwrap_or(&self.hello).encode()).await?;
        let answer = read_answer(&frames.reader.read(MAX_GREETING_BYTES).await?);
        self.membership.note(edition, &answer);
        answer?;
        Ok(Link::new(frames, &self.traffic, certified, None))
    }
}

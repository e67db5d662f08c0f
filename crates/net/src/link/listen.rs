//! The end of a link that answers.

use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use safezone_protocol::wire::Message;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::frame::{Frames, frame};
use super::greeting::{MAX_GREETING_BYTES, NO_MEMBER, RULES, admission};
use super::{Channel, GREETING_TIMEOUT, Hello, Link, LinkError, Role, Traffic, WRITE_PATIENCE};
use crate::Security;
use crate::seats::Seat;
use crate::security::{Certified, identity};
use crate::socket::{self, Accepted, Hangup, Port};

/// Room for 10,000 sites, each with a dead link that has not been noticed yet.
const MAX_CONNECTIONS: usize = 32_768;

/// A refused node dials again and again, and a stranger may dial faster still.
const COMPLAINT_GAP: Duration = Duration::from_secs(1);

/// A coordinator's link port, for sites and other coordinators alike.
#[derive(Debug)]
pub struct Listener {
    port: Port,
    security: Security,
    traffic: Traffic,
    greetings: JoinSet<Result<Incoming, (SocketAddr, LinkError)>>,
    quiet_until: Instant,
}

impl Listener {
    /// Binds the port. Call it inside a runtime.
    pub fn bind(address: SocketAddr, security: &Security, traffic: &Traffic) -> anyhow::Result<Self> {
        let port = Port::bind(address, security, MAX_CONNECTIONS)?;
        let (security, traffic) = (security.clone(), traffic.clone());
        Ok(Self { port, security, traffic, greetings: JoinSet::new(), quiet_until: Instant::now() })
    }

    /// The address that was bound.
    pub fn local_addr(&self) -> SocketAddr {
        self.port.address
    }

    /// The next node that has said who it is. A slow one holds up no other. Cancelling this loses nothing.
    pub async fn accept(&mut self) -> Incoming {
        loop {
            tokio::select! {
                accepted = self.port.accept() => self.start_greeting(accepted),
                Some(greeted) = self.greetings.join_next() => match greeted.expect("no greeting panics") {
                    Ok(incoming) => return incoming,
                    Err((remote, error)) => self.complain(remote, &error),
                },
            }
        }
    }

    fn start_greeting(&mut self, accepted: Accepted) {
        let (remote, lost) = (accepted.remote, accepted.seat.lost.clone());
        let greeting =
            timeout(GREETING_TIMEOUT, greet(accepted, self.security.clone(), self.traffic.clone()));
        let greeting = async move { lost.run_until_cancelled(greeting).await.ok_or(LinkError::Closed)?? };
        self.greetings.spawn(async move { greeting.await.map_err(|error| (remote, error)) });
    }

    fn complain(&mut self, remote: SocketAddr, error: &LinkError) {
        if !matches!(error, LinkError::Closed) && self.quiet_until <= Instant::now() {
            tracing::warn!(%remote, %error, "turned a connection away");
            self.quiet_until = Instant::now() + COMPLAINT_GAP;
        }
    }
}

async fn greet(accepted: Accepted, security: Security, traffic: Traffic) -> Result<Incoming, LinkError> {
    let Accepted { tcp, remote, seat } = accepted;
    socket::tune(&tcp, WRITE_PATIENCE)?;
    let hangup = Hangup::watch(&tcp)?;
    let (stream, certified) = security.accept_link(tcp).await?;
    let mut frames = Frames::new(stream);
    let greeting = frames.reader.read(MAX_GREETING_BYTES).await?;
    let hello = Hello::decode(&greeting).and_then(|hello| match &certified {
        Some(certified) if !certified.is(hello.role, &hello.name) => Err(LinkError::Refused(format!(
            "the certificate is not that of {} {:?}; check --name and --credentials, and that it has the URI {}",
            hello.role, hello.name, identity(hello.role, &hello.name)
        ))),
        _ => Ok(hello),
    });
    if let Err(LinkError::Refused(why)) = &hello {
        frames.writer.write(why.as_bytes()).await?;
    }
    let hello = hello?;
    // A coordinator that wakes from a pause finds the hellos of attempts that were given up long ago. Admitting one
    // would look like a second process with that site's name.
    if hangup.has_come() {
        return Err(LinkError::Closed);
    }
    if hello.role == Role::Site {
        traffic.received.count(frame(&greeting).len());
        frames.reader.flow = traffic.received.clone();
        frames.writer.flow = traffic.sent.clone();
    }
    seat.prove();
    // The port is waiting for this seat.
    if seat.lost.is_cancelled() {
        return Err(LinkError::Closed);
    }
    Ok(Incoming { hello, remote, traffic, frames, certified, seat })
}

/// A node that waits to be admitted or refused.
pub struct Incoming {
    /// Who it is.
    pub hello: Hello,
    /// Where it calls from.
    pub remote: SocketAddr,
    traffic: Traffic,
    frames: Frames,
    certified: Option<Certified>,
    seat: Seat,
}

impl Incoming {
    /// Opens the link, unless its certificate has been revoked while it waited.
    pub async fn admit<Out: Message, In: Message>(mut self) -> Result<Link<Out, In>, LinkError> {
        if let Some(why) = self.certified.as_mut().and_then(|certified| certified.revoked().now_or_never()) {
            return Err(LinkError::Revoked(why));
        }
        self.frames.writer.write(&admission()).await?;
        Ok(Link::new(self.frames, &self.traffic, self.certified, Some(self.seat)))
    }

    /// The same for a member of a pair. `max_bytes` bounds each message that it sends.
    pub async fn open<Out, In>(mut self, max_bytes: usize) -> Result<Channel<Out, In>, LinkError> {
        self.frames.writer.write(&admission()).await?;
        Ok(Channel::new(self.frames, self.certified, Some(self.seat), max_bytes))
    }

    /// Answers a site that [asks for the rules](Hello::asks_with_rules), which have this digest and text.
    pub async fn tell_rules(mut self, digest: u64, source: &str) {
        let source = if self.hello.asks_with_rules == Some(digest) { "" } else { source };
        let _ = self.frames.writer.write(&[&[RULES], source.as_bytes()].concat()).await;
    }

    /// Refuses a site that is not in the fleet, in words by which it knows that.
    pub async fn refuse_stranger(self, advice: String) {
        let why = format!("{}{NO_MEMBER}{advice}", self.hello.name);
        self.refuse(why).await;
    }

    /// Closes the connection, with a reason for the dialer's log.
    pub async fn refuse(mut self, why: impl AsRef<str>) {
        let why = why.as_ref();
        tracing::debug!(remote = %self.remote, name = self.hello.name, why, "refused a link");
        let _ = self.frames.writer.write(why.as_bytes()).await;
    }
}

//! The end of a link that answers.

use std::net::SocketAddr;

use futures::FutureExt;
use safezone_protocol::wire::Message;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::frame::{Frames, frame};
use super::greeting::MAX_GREETING_BYTES;
use super::{GREETING_TIMEOUT, Hello, Link, LinkError, Role, Traffic, WRITE_PATIENCE};
use crate::Security;
use crate::socket::{self, Accepted, Port};

/// Room for 10,000 sites, each with a dead link that has not been noticed yet.
const MAX_CONNECTIONS: usize = 32_768;

/// A coordinator's link port, for sites and other coordinators alike.
#[derive(Debug)]
pub struct Listener {
    port: Port,
    traffic: Traffic,
    greetings: JoinSet<Option<Incoming>>,
}

impl Listener {
    /// Binds the port. Call it inside a runtime.
    pub fn bind(address: SocketAddr, security: &Security, traffic: &Traffic) -> anyhow::Result<Self> {
        let port = Port::bind(address, security, MAX_CONNECTIONS)?;
        Ok(Self { port, traffic: traffic.clone(), greetings: JoinSet::new() })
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
                Some(greeted) = self.greetings.join_next() => {
                    if let Ok(Some(incoming)) = greeted {
                        return incoming;
                    }
                }
            }
        }
    }

    fn start_greeting(&mut self, accepted: Accepted) {
        let remote = accepted.remote;
        let greeting = timeout(GREETING_TIMEOUT, greet(accepted, self.traffic.clone()));
        self.greetings.spawn(async move {
            let outcome = async { greeting.await? }.await;
            outcome.inspect_err(|error| tracing::debug!(%remote, %error, "turned a connection away")).ok()
        });
    }
}

async fn greet(accepted: Accepted, traffic: Traffic) -> Result<Incoming, LinkError> {
    let Accepted { tcp, remote, seat } = accepted;
    socket::tune(&tcp, WRITE_PATIENCE)?;
    let mut frames = Frames::new(Box::new(tcp));
    let greeting = frames.reader.read(MAX_GREETING_BYTES).await?;
    let hello = Hello::decode(&greeting);
    if let Err(LinkError::Refused(why)) = &hello {
        frames.writer.write(why.as_bytes()).await?;
    }
    let hello = hello?;
    // A coordinator that wakes from a pause finds the hellos of attempts that were given up long ago. Admitting one
    // would displace that site's live link. A dialer that is still waiting has sent nothing more.
    if frames.reader.read(0).now_or_never().is_some() {
        return Err(LinkError::Closed);
    }
    if hello.role == Role::Site {
        traffic.received.count(frame(&greeting).len());
        frames.reader.flow = traffic.received;
        frames.writer.flow = traffic.sent;
    }
    Ok(Incoming { hello, remote, frames, seat })
}

/// A node that waits to be admitted or refused.
pub struct Incoming {
    /// Who it is.
    pub hello: Hello,
    /// Where it calls from.
    pub remote: SocketAddr,
    frames: Frames,
    seat: OwnedSemaphorePermit,
}

impl Incoming {
    /// Opens the link.
    pub async fn admit<Out: Message, In: Message>(mut self) -> Result<Link<Out, In>, LinkError> {
        self.frames.writer.write(&[]).await?;
        Ok(Link::new(self.frames, Some(self.seat)))
    }

    /// Closes the connection, with a reason for the dialer's log.
    pub async fn refuse(mut self, why: impl AsRef<str>) {
        let why = why.as_ref();
        assert!(!why.is_empty(), "an empty answer admits");
        tracing::debug!(remote = %self.remote, name = self.hello.name, why, "refused a link");
        let _ = self.frames.writer.write(why.as_bytes()).await;
    }
}

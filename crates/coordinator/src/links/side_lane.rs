//! One of the links on which the ledgers are mirrored, or sites' messages relayed. Heartbeats take another, so they never wait behind it.

use safezone_net::link::{Dialer, LinkError, Sender};
use safezone_protocol::message::PeerMessage;
use safezone_protocol::wire::MAX_MESSAGE_BYTES;
use tokio::sync::mpsc;

use super::backlog::Waiting;

/// Room for several messages of each site that it relays for. Only a link that is stuck fills this.
const QUEUED_MAX: usize = 4_096;

/// A site's message that takes less memory than this fits any link, however badly its numbers are predicted there.
const SURELY_FITS_BYTES: usize = MAX_MESSAGE_BYTES / 64;

/// A message, which counts toward a site's backlog if it is that site's.
pub type Queued = (PeerMessage, Option<Waiting>);

/// The queue to a link, which is dialed when there is something to send.
#[derive(Clone)]
pub struct SideLane(mpsc::Sender<Queued>);

impl SideLane {
    pub fn new(dialer: Dialer) -> Self {
        let (sender, mut queued) = mpsc::channel(QUEUED_MAX);
        tokio::spawn(async move {
            while let Some(first) = queued.recv().await {
                let outcome = carry(&dialer, first, &mut queued).await;
                tracing::debug!(?outcome, "a lane to a coordinator ended");
                while queued.try_recv().is_ok() {}
            }
        });
        Self(sender)
    }

    /// Queues a message, or drops it. The protocol notices a loss, and repairs it.
    pub fn send(&self, message: Queued) {
        let _ = self.0.try_send(message);
    }
}

pub async fn send_on(sender: &mut Sender<PeerMessage>, (message, waiting): Queued) -> Result<(), LinkError> {
    if waiting.as_ref().is_some_and(|waiting| waiting.bytes() > SURELY_FITS_BYTES) {
        sender.relay(&message).await
    } else {
        sender.send(&message).await
    }
}

async fn carry(dialer: &Dialer, first: Queued, queued: &mut mpsc::Receiver<Queued>) -> Result<(), LinkError> {
    let (mut sender, mut receiver) = dialer.try_connect::<PeerMessage, PeerMessage>().await?.split();
    let sending = async {
        send_on(&mut sender, first).await?;
        while let Some(message) = queued.recv().await {
            send_on(&mut sender, message).await?;
        }
        Ok(())
    };
    tokio::select! {
        outcome = sending => outcome,
        outcome = receiver.recv() => outcome.map(drop),
    }
}

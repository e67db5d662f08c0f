//! One of the links on which the ledgers are mirrored. Heartbeats take another, so they never wait behind it.

use safezone_net::link::{Dialer, LinkError};
use safezone_protocol::message::PeerMessage;
use tokio::sync::mpsc;

/// The mirror's own window is smaller, so only a link that is stuck fills this.
const QUEUED_MAX: usize = 1_024;

/// The queue to a link, which is dialed when there is something to send.
#[derive(Clone)]
pub struct MirrorLane(mpsc::Sender<PeerMessage>);

impl MirrorLane {
    pub fn new(dialer: Dialer) -> Self {
        let (sender, mut queued) = mpsc::channel(QUEUED_MAX);
        tokio::spawn(async move {
            while let Some(first) = queued.recv().await {
                let outcome = carry(&dialer, first, &mut queued).await;
                tracing::debug!(?outcome, "a link of the mirror ended");
                while queued.try_recv().is_ok() {}
            }
        });
        Self(sender)
    }

    /// Queues a message, or drops it. The mirror notices a loss, and repairs it.
    pub fn send(&self, message: PeerMessage) {
        let _ = self.0.try_send(message);
    }
}

async fn carry(
    dialer: &Dialer,
    first: PeerMessage,
    queued: &mut mpsc::Receiver<PeerMessage>,
) -> Result<(), LinkError> {
    let (mut sender, mut receiver) = dialer.try_connect::<PeerMessage, PeerMessage>().await?.split();
    let sending = async {
        sender.send(&first).await?;
        while let Some(message) = queued.recv().await {
            sender.send(&message).await?;
        }
        Ok(())
    };
    tokio::select! {
        outcome = sending => outcome,
        outcome = receiver.recv() => outcome.map(drop),
    }
}

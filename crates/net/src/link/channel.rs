//! A connection of a pair's member, to its partner or to a coordinator.
//!
//! It is greeted and secured as a link is. Its messages are few or large, so it predicts nothing, and each is in postcard's
//! encoding. A reader skips whatever follows the fields that it knows.

use std::marker::PhantomData;

use futures::future::OptionFuture;
use safezone_protocol::wire::WireError;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::LinkError;
use super::frame::{FrameReader, FrameWriter, Frames};
use crate::seats::Seat;
use crate::security::Certified;

/// A channel that sends `Out` and receives `In`. Dropping both of its halves closes it.
pub struct Channel<Out, In> {
    /// The sending half.
    pub sender: ChannelSender<Out>,
    /// The receiving half.
    pub receiver: ChannelReceiver<In>,
}

impl<Out, In> Channel<Out, In> {
    pub(super) fn new(
        frames: Frames,
        remote: Option<Certified>,
        seat: Option<Seat>,
        max_bytes: usize,
    ) -> Self {
        let Frames { reader, writer } = frames;
        Self {
            sender: ChannelSender { frames: writer, message: PhantomData },
            receiver: ChannelReceiver {
                frames: reader,
                remote,
                max_bytes,
                _seat: seat,
                message: PhantomData,
            },
        }
    }
}

/// The sending half of a channel.
pub struct ChannelSender<M> {
    frames: FrameWriter,
    message: PhantomData<M>,
}

impl<M: Serialize> ChannelSender<M> {
    /// Sends one message. After an error, or if this is cancelled, the channel must be dropped.
    pub async fn send(&mut self, message: &M) -> Result<(), LinkError> {
        let payload = postcard::to_stdvec(message).expect("a vector takes any message");
        self.frames.write(&payload).await
    }
}

/// The receiving half of a channel.
pub struct ChannelReceiver<M> {
    frames: FrameReader,
    remote: Option<Certified>,
    max_bytes: usize,
    _seat: Option<Seat>,
    message: PhantomData<M>,
}

impl<M: DeserializeOwned> ChannelReceiver<M> {
    /// The next message. Cancelling this loses nothing. After an error, the channel must be dropped.
    pub async fn recv(&mut self) -> Result<M, LinkError> {
        let revoked = OptionFuture::from(self.remote.as_mut().map(Certified::revoked));
        let payload = tokio::select! {
            biased;
            Some(why) = revoked => return Err(LinkError::Revoked(why)),
            payload = self.frames.read(self.max_bytes) => payload?,
        };
        Ok(postcard::from_bytes(&payload).map_err(|_| WireError("not a message of a pair"))?)
    }
}

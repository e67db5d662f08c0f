//! The binary form of messages. The caller frames them, and opens each link with [`VERSION`].

use std::marker::PhantomData;

use crate::message::{FromSite, PeerMessage, ToSite};

/// The version of the wire format.
pub const VERSION: u16 = 1;

/// Bytes that are not a message. The link must be closed.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct WireError(pub &'static str);

/// A message that can cross a link.
pub trait Message: Sized {}
impl Message for ToSite {}
impl Message for FromSite {}
impl Message for PeerMessage {}

/// One end of one direction of one connection. It remembers earlier messages in order to send only
/// differences, so it must see every message in order, and a new connection needs a new one.
#[derive(Debug)]
pub struct Codec<M>(PhantomData<M>);

impl<M> Default for Codec<M> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<M: Message> Codec<M> {
    /// Appends a message to `out`.
    pub fn encode(&mut self, _message: &M, _out: &mut Vec<u8>) {
        todo!()
    }

    /// Reads one whole message.
    pub fn decode(&mut self, _bytes: &[u8]) -> Result<M, WireError> {
        todo!()
    }
}

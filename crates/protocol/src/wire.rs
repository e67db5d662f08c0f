//! The binary form of messages. The caller frames them, and opens each link with [`VERSION`].

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::message::{FromSite, PeerMessage, ToSite};

/// The version of the wire format.
pub const VERSION: u16 = 1;

/// Bytes that are not a message. The link must be closed.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct WireError(pub &'static str);

/// A message that can cross a link.
pub trait Message: Serialize + DeserializeOwned {}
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
    pub fn encode(&mut self, message: &M, out: &mut Vec<u8>) {
        *out = postcard::to_extend(message, std::mem::take(out)).expect("a vector takes any message");
    }

    /// Reads one whole message.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<M, WireError> {
        match postcard::take_from_bytes(bytes) {
            Ok((message, [])) => Ok(message),
            Ok(_) => Err(WireError("bytes follow its end")),
            Err(_) => Err(WireError("it is cut short, or of an unknown kind")),
        }
    }
}

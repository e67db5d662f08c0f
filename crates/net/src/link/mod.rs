//! Links: one TCP connection from a site to a coordinator, or between coordinators.
//!
//! The dialer sends a [`Hello`], the listener admits or refuses it, and from then on each frame is one message.
//! A site's idle link sends nothing at all. A dead one is noticed when a write goes unacknowledged.

mod channel;
mod connection;
mod dial;
mod frame;
mod greeting;
mod listen;
mod traffic;

use std::io;
use std::time::Duration;

pub use channel::{Channel, ChannelReceiver, ChannelSender};
pub use connection::{Arrived, Link, Receiver, Sender};
pub use dial::{Dialer, EarlyDial, Membership};
pub use greeting::{Hello, Role};
pub use listen::{Incoming, Listener};
use safezone_protocol::wire::WireError;
pub use traffic::Traffic;

/// A write that has gone unacknowledged for this long ends the link.
const WRITE_PATIENCE: Duration = Duration::from_secs(2);

/// The time allowed for TLS and the greeting. A coordinator that has just started has a whole fleet to greet.
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a link ended, or never began.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// One end closed it.
    #[error("the link was closed")]
    Closed,
    /// The connection or its TLS failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The other end sent something that is not of this protocol.
    #[error(transparent)]
    Malformed(#[from] WireError),
    /// The listener would not have the dialer, for this reason.
    #[error("refused: {0}")]
    Refused(String),
    /// A certificate of one end was good when the link began, and no longer is.
    #[error("a certificate of this link is no longer good: {0}")]
    Revoked(rustls::Error),
    /// Connecting or greeting took too long.
    #[error("no answer in time")]
    TimedOut(#[from] tokio::time::error::Elapsed),
}

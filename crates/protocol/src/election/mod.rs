//! Which coordinator leads. Nothing here knows a rule.

mod peers;
mod standby;

pub(crate) use self::peers::PeerLiveness;
pub(crate) use self::standby::Standby;

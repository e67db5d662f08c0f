//! Which way messages go between a site and the leader.

use crate::timing::PATIENCE_MS;
use crate::{CoordinatorId, Now};

/// Each end sends the way it last heard from the other, and prefers the direct link.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Route {
    /// The standby that relays, if the direct link does not work.
    pub via: Option<CoordinatorId>,
    direct_until_ms: u64,
}

impl Route {
    /// A message has come directly, or through a standby.
    pub fn heard(&mut self, now: Now, via: Option<CoordinatorId>) {
        if via.is_none() {
            // Copies of a message that was sent on every route are still on their way.
            self.direct_until_ms = now.steady_ms + PATIENCE_MS;
            self.via = None;
        } else if now.steady_ms >= self.direct_until_ms {
            self.via = via;
        }
    }
}

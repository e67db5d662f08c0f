//! An incident that has ended with no change to say so.

use safezone_protocol::{AlertId, Incident};

#[derive(Clone, Debug)]
pub(crate) struct Ended {
    pub alert: AlertId,
    pub incident: Incident,
    pub at_unix_ms: u64,
}

//! An incident that has ended with no change of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::{AlertId, Incident};

/// Those of one record. The change of the same alert in that record tells of each.
pub(crate) type Displaced = Arc<BTreeMap<AlertId, Ended>>;

#[derive(Clone, Debug)]
pub(crate) struct Ended {
    pub alert: AlertId,
    pub incident: Incident,
    pub at_unix_ms: u64,
}

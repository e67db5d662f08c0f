//! An incident that is over, as records and the list of incidents hold it.

use safezone_protocol::{AlertId, Change, Incident};

#[derive(Clone, Debug)]
pub(crate) struct Ended {
    pub alert: AlertId,
    pub incident: Incident,
    pub at_unix_ms: u64,
}

impl Ended {
    pub fn by(change: &Change) -> Option<Self> {
        let incident = change.incident.filter(|it| !it.is_live())?;
        Some(Self { alert: change.alert(), incident, at_unix_ms: change.at_unix_ms })
    }
}

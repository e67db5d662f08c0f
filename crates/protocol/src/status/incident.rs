//! An incident, as it is stored and published. One incident is one page.

use serde::{Deserialize, Serialize};

use crate::{Epoch, SiteId, Tick};

/// One spell in which an alert fires, whichever sites come and go meanwhile.
///
/// Every change of its alert carries it, from the one that opens it to the one that ends it. It also ends when a change
/// carries another in its place, or when the alert's state is removed or is stored without it, as when its rule is removed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incident {
    /// The epoch of the change that opened it. See [`Self::is_numbered`].
    pub id: Epoch,
    /// The end of the tick at whose cut it opened.
    pub started_at_unix_ms: u64,
    /// How it stands.
    pub phase: Phase,
    /// The value in the change that opened it. It gets this together with its id.
    #[serde(default)]
    pub value: Option<f64>,
    /// Whether it has been found failing only under a shadow rule, so that it has no page. A replica may read a change
    /// long after the rule was edited, and so cannot go by the rule.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shadow: bool,
    /// The storm that its page opened in, if any. It gets this together with its id, or as it leaves the shadow.
    #[serde(skip)]
    pub storm: Option<Storm>,
    /// Whether it has left the shadow, and has yet to be given its storm. No stored change has this.
    #[serde(skip)]
    pub awaits_storm: bool,
}

/// Incidents of one rule that opened in quick succession, and that on-call may be told of together. No status depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Storm {
    /// When the first of them opened.
    pub since_unix_s: u32,
    /// The site that is to blame, if one is.
    pub site: Option<SiteId>,
}

impl Storm {
    /// Fewer incidents than this are read one by one.
    pub const INCIDENTS_MIN: usize = 5;
}

/// A value is never NaN.
impl Eq for Incident {}

/// How an incident stands. Its page is open in every phase but the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is going on.
    #[serde(alias = "unknown")]
    Open,
    /// It is over as far as can be seen, and waits for sites that cannot be. A new failure elsewhere replaces it.
    Held,
    /// It is over. Only the change that ends it has this phase.
    Ended,
}

impl Incident {
    /// One that opens on the cut at `tick`.
    pub fn opening_at(tick: Tick) -> Self {
        let (id, started_at_unix_ms) = (Epoch::default(), tick.end_ms());
        Self {
            id,
            started_at_unix_ms,
            phase: Phase::Open,
            value: None,
            is_shadow: false,
            storm: None,
            awaits_storm: false,
        }
    }

    /// Whether it has its id. It gets that as its first change is sent to the store, so it has one in every stored change.
    pub fn is_numbered(self) -> bool {
        self.id != Epoch::default()
    }

    /// Whether it lacks something that it gets on its way to the store.
    pub(crate) fn is_incomplete(self) -> bool {
        !self.is_numbered() || self.awaits_storm
    }

    /// Whether its page is open.
    pub fn is_live(self) -> bool {
        self.phase != Phase::Ended
    }

    /// The same incident in another phase.
    #[must_use]
    pub fn in_phase(self, phase: Phase) -> Self {
        Self { phase, ..self }
    }
}

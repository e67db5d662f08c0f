//! Comparing what Alertmanager lists as firing with what should fire there.

use std::collections::HashSet;
use std::time::UNIX_EPOCH;

use safezone_protocol::Epoch;
use safezone_protocol::store::Stored;
use serde::Deserialize;

use crate::labels::FLEET;
use crate::paging::{Fate, OVERDUE_MS};
use crate::{Labels, PagingState};

/// How long Alertmanager is told to believe in a firing alert. It calls one that lapses resolved, so this outlasts any
/// outage of the coordinators.
pub(super) const ALERT_LIFETIME_MS: u64 = 30 * 24 * 60 * 60 * 1000;

/// No leader has an alert that has gone without a repeat for this long.
const ABANDONED_MS: u64 = 3 * OVERDUE_MS;

/// How far Alertmanager's clock may be behind ours, for an alert that the store has forgotten to resolve there.
const CLOCK_BEHIND_MS: u64 = 1000;

/// The annotation with the id of a page's incident, if its label has an adopted one.
pub(super) const OWN_ID: &str = "current_incident";

/// The name of the alert by which the example routes inhibit a fleet's others.
pub(super) const STANDBY: &str = "SafezoneStandby";

/// An alert that Alertmanager lists as firing.
#[derive(Deserialize)]
pub(crate) struct Held {
    pub labels: Labels,
    #[serde(rename = "startsAt")]
    pub starts_at: String,
    #[serde(default, rename = "endsAt")]
    ends_at: String,
    #[serde(default)]
    pub annotations: Labels,
    #[serde(default, rename = "generatorURL")]
    pub generator_url: String,
    /// Whether to tell Alertmanager that it still fires, and not that it is over.
    #[serde(skip)]
    goes_on: bool,
}

impl Held {
    /// The end that it is sent with. Alertmanager ignores an earlier end that its own clock has yet to reach, and refuses
    /// one from before the start.
    pub fn end_ms(&self, now_ms: u64) -> u64 {
        if self.goes_on {
            return now_ms + ALERT_LIFETIME_MS;
        }
        now_ms.saturating_sub(CLOCK_BEHIND_MS).max(unix_ms(&self.starts_at).min(now_ms))
    }

    /// Whether it is over, although a clock that was ahead gave it a later start.
    pub fn ends_before_its_start(&self, now_ms: u64) -> bool {
        !self.goes_on && unix_ms(&self.starts_at) > now_ms
    }
}

/// Rounded up, and 0 if it cannot be read.
fn unix_ms(time: &str) -> u64 {
    let since = humantime::parse_rfc3339(time).ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    u64::try_from(since.unwrap_or_default().as_nanos().div_ceil(1_000_000)).unwrap_or(0)
}

/// One listing of one replica, as far as it has been compared.
#[derive(Default)]
pub(crate) struct Comparison {
    replica: usize,
    asked_ms: u64,
    /// Whether it has this fleet's watchdog. If not, it cannot show which alerts Alertmanager has dropped.
    has_watchdog: bool,
    /// The alerts that the paging state lacks, and that are to be resolved or kept from lapsing.
    pub forgotten: Vec<Held>,
    /// Those that have been [`Fate::Superseded`], in this listing and as of the last.
    superseded: [HashSet<Labels>; 2],
}

impl Comparison {
    /// Begins on the listing that was asked for at this time, after this one.
    pub fn next(self, replica: usize, asked_ms: u64) -> Self {
        let [last, _] = self.superseded;
        Self { replica, asked_ms, superseded: [HashSet::new(), last], ..Self::default() }
    }

    pub fn add(
        &mut self,
        held: Held,
        paging: &mut PagingState,
        stored: &Stored,
        fleet: &str,
        asked_unix_ms: u64,
    ) {
        let heir = held.annotations.get(OWN_ID).and_then(|id| id.parse().ok()).map(Epoch);
        heir.into_iter().for_each(|heir| paging.note_heir(&held.labels, heir));
        if paging.note_listed(self.replica, self.asked_ms, &held.labels, unix_ms(&held.starts_at)) {
            return;
        }
        if held.labels == watchdog_labels(fleet) {
            self.has_watchdog = true;
            return;
        }
        if held.labels.get("alertname") == Some(STANDBY) {
            return;
        }
        let was_superseded = self.superseded[1].contains(&held.labels);
        let fate = paging.fate_of(&held.labels, heir, was_superseded, stored);
        paging.note_forgotten(&held.labels, heir, unix_ms(&held.starts_at)..held.end_ms(asked_unix_ms), fate);
        self.superseded[0].extend((was_superseded || fate == Fate::Superseded).then(|| held.labels.clone()));
        // One that was repeated lately may be another fleet's, or may have resolved since it was listed.
        let left_ms = unix_ms(&held.ends_at).saturating_sub(asked_unix_ms);
        let is_overdue = left_ms < ALERT_LIFETIME_MS - ABANDONED_MS / 2;
        let epoch = held.annotations.get("epoch").and_then(|epoch| epoch.parse().ok()).map(Epoch);
        let is_ours = held.labels.get(FLEET) == Some(fleet)
            || epoch.is_some_and(|it| paging.may_have_lost(&held.labels, it, stored));
        let is_abandoned = is_ours && (ABANDONED_MS..ALERT_LIFETIME_MS - ABANDONED_MS).contains(&left_ms);
        match fate {
            Fate::Over => self.forgotten.push(held),
            // Its rule or its site is gone from the store, and it would otherwise fire for the rest of its lifetime.
            Fate::Foreign if is_abandoned => self.forgotten.push(held),
            // Another page has taken its place, and has until the next listing to adopt its id.
            Fate::Superseded if is_abandoned => self.forgotten.extend(was_superseded.then_some(held)),
            Fate::MayGoOn | Fate::Superseded if is_overdue => {
                self.forgotten.push(Held { goes_on: true, ..held })
            }
            Fate::MayGoOn | Fate::Superseded | Fate::Foreign => {}
        }
    }

    /// How many alerts Alertmanager has taken and does not hold, as when they are beyond its limit for one name.
    pub fn dropped(&self, paging: &mut PagingState) -> usize {
        if self.has_watchdog { paging.feed().replica(self.replica).unlisted(self.asked_ms) } else { 0 }
    }
}

pub(super) fn watchdog_labels(fleet: &str) -> Labels {
    [("alertname".into(), "SafezoneWatchdog".into()), (FLEET.into(), fleet.into())].into()
}

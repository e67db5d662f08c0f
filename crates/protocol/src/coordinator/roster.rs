//! Who is in the fleet, who is present, and when each lease began.

use std::collections::BTreeMap;

use crate::message::Stamp;
use crate::store::Fleet;
use crate::{LogId, Now, SiteId, SiteView, TICK_MS, Tick};

/// A message about a tick this far from the leader's clock is no evidence about the present.
const FRESH_TICKS: u64 = 20;

/// One member of the fleet.
#[derive(Debug, Default)]
pub(super) struct Entry {
    /// The digest of the rules that it greeted with, while that link is up.
    pub greeted_rules: Option<u64>,
    /// It missed a cut or outran its lease, and has been in no cut since.
    pub missing: bool,
    /// It has given no sign of life since it went missing, so cuts do not wait for it.
    pub given_up: bool,
    /// What it must name in a heartbeat.
    pub stamp: Stamp,
    /// When its lease began, on the steady clock.
    pub heard_ms: Option<u64>,
    pub checked_through: Tick,
    pub lag_ms: Option<i64>,
    pub log: Option<LogId>,
    pub position: u64,
    pub records: u64,
}

impl Entry {
    /// Renews the lease, if the tick that the site speaks of is current.
    pub fn renew(&mut self, now: Now, tick: Tick) {
        self.lag_ms = Some(now.tick().0.wrapping_sub(tick.0).wrapping_mul(TICK_MS) as i64);
        if now.tick().0.abs_diff(tick.0) <= FRESH_TICKS {
            self.heard_ms = Some(now.steady_ms);
            self.given_up = false;
        }
    }

    pub fn give_up(&mut self) {
        self.missing = true;
        self.given_up = true;
    }
}

/// The members of the fleet.
#[derive(Debug, Default)]
pub(super) struct Roster {
    pub fleet_version: u64,
    pub entries: BTreeMap<SiteId, Entry>,
}

impl Roster {
    pub fn new(fleet: &Fleet) -> Self {
        let mut roster = Self::default();
        roster.adopt(fleet);
        roster
    }

    /// Keeps what is known of the sites that stay.
    pub fn adopt(&mut self, fleet: &Fleet) {
        let mut known = std::mem::take(&mut self.entries);
        self.entries = fleet.members().map(|(id, _)| (id, known.remove(&id).unwrap_or_default())).collect();
        self.fleet_version = fleet.version;
    }

    pub fn get_mut(&mut self, site: SiteId) -> Option<&mut Entry> {
        self.entries.get_mut(&site)
    }

    /// The sites for which `test` holds, by id.
    pub fn select(&self, test: impl Fn(&Entry) -> bool) -> Vec<SiteId> {
        self.entries.iter().filter(|(_, entry)| test(entry)).map(|(&id, _)| id).collect()
    }

    pub fn present(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| !entry.missing)
    }

    /// When the oldest lease of a present site began.
    pub fn oldest_lease_ms(&self) -> Option<u64> {
        self.present().filter_map(|entry| entry.heard_ms).min()
    }

    pub fn views(&self, now: Now) -> Vec<SiteView> {
        let view = |(&site, entry): (&SiteId, &Entry)| SiteView {
            site,
            present: !entry.missing && entry.heard_ms.is_some(),
            silent_ms: entry.heard_ms.map(|heard_ms| now.steady_ms - heard_ms),
            lag_ms: entry.lag_ms,
            via: None,
            log: entry.log,
            position: entry.position,
            records: entry.records,
        };
        self.entries.iter().map(view).collect()
    }
}

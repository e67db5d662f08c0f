//! One named source.

use std::collections::BTreeSet;

use safezone_protocol::source_lists::SourceState;
use safezone_protocol::{TICK_MS, Tick};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::State;
use super::shares::{Shares, Standing};
use super::transit::Transit;
use super::weights::Weights;

/// A request may be this late, or one more interval if that is longer, before its source lags.
pub(super) const GRACE_TICKS: u64 = 2_000 / TICK_MS;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Source {
    /// It stays the same when the source is renamed.
    pub id: u64,
    pub every_ticks: u64,
    /// How much of that is only the time by which its intervals trail.
    #[serde(default)]
    pub trail_ticks: u64,
    /// The end of the latest interval that it has covered. Its holes lie before that.
    pub covered: Tick,
    /// When its last request was sent.
    pub heard: Tick,
    /// For how long since then the site itself was down or paused, which does not count toward its expiry.
    #[serde(default)]
    pub site_away_ticks: u64,
    /// What its last request said.
    pub state: State,
    pub is_leaving: bool,
    /// The process that speaks for it, unless it is known only from an earlier release or from the coordinators.
    pub holder: Option<Holder>,
    /// How it began, while it may yet turn out to be a namesake's successor.
    pub origin: Option<Origin>,
    /// The last few processes that spoke for it before that one, each of which went on from the one before.
    #[serde(default)]
    pub former_processes: Vec<ProcessId>,
    /// The `Batch-Number` of the last batch that any of them has sent.
    #[serde(default)]
    pub last_batch: Option<u32>,
    pub metrics: Vec<String>,
    /// With none, it is not known which records are its own, so it counts as all of them.
    pub weights: Option<Weights>,
    /// Its shares of the ticks after `covered`, as it fell behind. They do not grow when the others' traffic falls.
    pub shares: Shares,
    /// Whether another source has left since then. A file that does not say may have shares that are too small.
    #[serde(default = "is_assumed")]
    pub has_lost_peers: bool,
    /// If so, its shares among those that stay.
    #[serde(skip)]
    pub present_shares: Shares,
    /// While it lags: the keyed rules under which it had most of some customer's records, by the fingerprints of their sums.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub owns_customers: BTreeSet<u64>,
    /// Whether it [kept its pace](Self::keeps_pace) at the last sealed tick.
    #[serde(skip)]
    pub kept_pace: bool,
    /// As of the last sealed tick.
    pub listed: SourceState,
}

fn is_assumed() -> bool {
    true
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Holder {
    /// The name that it gives, which is not the one that it is listed under if it has namesakes.
    pub name: String,
    pub shipper: Option<String>,
    /// When its first request was sent.
    pub began: Tick,
    #[serde(skip)]
    pub transit: Option<Transit>,
    /// The site's earlier process may have acknowledged its intervals up to this tick, and not saved that.
    #[serde(skip)]
    pub unsaved_through: Tick,
}

/// A source's first request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Origin {
    pub sent: Tick,
    /// Where its interval began, if it said.
    pub from: Option<Tick>,
    /// The process whose state it began with, if it said.
    #[serde(default)]
    pub follows: Option<ProcessId>,
}

/// A hash of a `shipper`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ProcessId(u64);

impl ProcessId {
    pub fn of(name: &str, shipper: &str) -> Self {
        Self(xxh3_64_with_seed(shipper.as_bytes(), xxh3_64(name.as_bytes())))
    }
}

impl Source {
    /// One of which only the name is known.
    pub fn unheard(id: u64, covered: Tick) -> Self {
        Self {
            id,
            every_ticks: 0,
            trail_ticks: 0,
            covered,
            heard: covered,
            site_away_ticks: 0,
            state: State::Down,
            is_leaving: false,
            holder: None,
            origin: None,
            former_processes: Vec::new(),
            last_batch: None,
            metrics: Vec::new(),
            weights: None,
            shares: Shares::new(),
            has_lost_peers: false,
            present_shares: Shares::new(),
            owns_customers: BTreeSet::new(),
            kept_pace: false,
            listed: SourceState::Awaited,
        }
    }

    /// How often it speaks.
    pub fn turn_ticks(&self) -> u64 {
        self.every_ticks.saturating_sub(self.trail_ticks)
    }

    /// Whether it has failed to cover or to speak in time, given how long may pass for a length of interval.
    fn is_late(&self, tick: Tick, allowed: impl Fn(u64) -> u64) -> bool {
        tick > self.covered + allowed(self.every_ticks)
            || self.trail_ticks > 0 && tick > self.heard + allowed(self.turn_ticks())
    }

    pub fn is_lagging(&self, tick: Tick) -> bool {
        self.state == State::Down || self.is_late(tick, |ticks| ticks + ticks.max(GRACE_TICKS))
    }

    /// Whether its next request is late, which is so a while before it lags.
    fn is_overdue(&self, tick: Tick) -> bool {
        self.is_late(tick, |ticks| ticks + GRACE_TICKS / 2)
    }

    /// Whether it has spoken since the site was last away, and is not overdue.
    pub fn keeps_pace(&self, tick: Tick) -> bool {
        self.state == State::Up && self.site_away_ticks == 0 && !self.is_overdue(tick)
    }

    pub fn standing(&self, tick: Tick) -> Standing {
        match (self.is_leaving, self.is_lagging(tick)) {
            (true, _) => Standing::Leaving,
            (false, true) => Standing::Lagging,
            (false, false) => Standing::Live,
        }
    }

    /// Its share of the ticks after `covered`, for the rule whose sums have this fingerprint, once it has been weighed.
    pub fn share(&self, rule: u64) -> Option<f64> {
        Some(self.shares.get(&rule)?.max(self.present_shares.get(&rule).copied().unwrap_or(0.0)))
    }

    /// It has covered more, so it is weighed afresh if it falls behind again.
    pub fn advance(&mut self, covered: Tick) {
        (self.covered, self.has_lost_peers) = (covered, false);
        (self.shares, self.present_shares) = Default::default();
    }

    /// Whether its process has ended, or has missed its turn to speak.
    pub fn is_silent(&self, tick: Tick) -> bool {
        self.holder.is_none()
            || self.state == State::Stopping
            || tick > self.heard + self.turn_ticks() + GRACE_TICKS / 2
    }

    pub fn is_held_by(&self, name: &str, shipper: Option<&str>) -> bool {
        self.holder.as_ref().is_some_and(|it| it.name == name && it.shipper.as_deref() == shipper)
    }

    /// Those that have spoken for it, the latest last.
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        let own = self.holder.as_ref().and_then(|it| Some(ProcessId::of(&it.name, it.shipper.as_ref()?)));
        self.former_processes.iter().copied().chain(own)
    }

    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        let of_origin = self.origin.iter_mut().flat_map(|it| [&mut it.sent].into_iter().chain(&mut it.from));
        let ticks = of_origin.chain(self.holder.iter_mut().map(|it| &mut it.began));
        ticks.chain([&mut self.covered, &mut self.heard]).for_each(|tick| *tick = moved(*tick));
    }
}

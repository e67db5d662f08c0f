//! The network of a run: how it is drawn, and what the store and the checker see of it.

use std::ops::{Range, RangeInclusive};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use safezone_protocol::timing::PROMISE_MS;
use safezone_simnet::{Congestion, Links, Loss, Paths};
use serde::{Deserialize, Serialize};

use super::plan::Plan;
use super::store::LATENCY_MS;
use super::world::{Outside, World};
use crate::promises::{FaultKind, FaultSpan, Record, Verdict};

/// On the test bed, 800 sites with 10,000 keys shared 500 Mbit/s into a coordinator. Seeds have fewer keys, so a
/// narrow line gives each site from a sixteenth of this to all of it.
const SITE_SHARE_KBIT_S: u32 = 625;
/// It also has this much for each other coordinator, whose pings and heartbeats take about a quarter of it.
const PEER_KBIT_S: u32 = 128;

/// The paths between the coordinators. By default they are in one building.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Regions {
    /// The round trip between any two, beyond the few milliseconds that it takes in one building.
    pub round_trip_ms: u64,
    /// How many of a hundred packets are lost, each way.
    pub loss_percent: u32,
}

impl Plan {
    pub(super) fn paths(&self) -> Paths {
        Paths {
            site_round_trip_ms: self.round_trip_ms.clone(),
            peer_round_trip_ms: self.regions.round_trip_ms,
            peer_loss: Loss::percent(self.regions.loss_percent),
            links: self.links,
            has_jitter: true,
        }
    }

    /// Gives a plan whose fleet has been drawn its network, with dice of their own.
    ///
    /// One seed in four has distant coordinators, one in four loses packets, and one in six has a narrow line into
    /// each coordinator.
    pub(super) fn draw_network(&mut self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed ^ 0xd157);
        let round_trip_ms = if rng.random_ratio(1, 4) { rng.random_range(5..=70) } else { 0 };
        let loss_percent = if rng.random_ratio(1, 4) { rng.random_range(1..=2) } else { 0 };
        let share_kbit_s = rng.random_ratio(1, 6).then(|| SITE_SHARE_KBIT_S >> rng.random_range(0..5));
        self.regions =
            if self.coordinators > 1 { Regions { round_trip_ms, loss_percent } } else { Regions::default() };
        let peers_kbit_s = PEER_KBIT_S * (self.coordinators as u32 - 1);
        self.links = Links {
            site_loss: Loss::percent(loss_percent),
            intake_kbit_s: share_kbit_s
                .map(|share| peers_kbit_s + share * self.traffic.sites().max(8) as u32),
            congestion: if rng.random() { Congestion::Cubic } else { Congestion::Bbr },
            ..Links::default()
        };
    }
}

impl Outside<'_> {
    /// Until a write to the store takes effect, if it first needs so much work.
    pub(super) fn store_write_ms(&mut self, work_ms: u64) -> RangeInclusive<u64> {
        with_latency(work_ms + self.network.paths().store_write_ms(&mut self.agenda.rng))
    }

    /// From then until a coordinator knows of it.
    pub(super) fn store_news_ms(&mut self) -> RangeInclusive<u64> {
        with_latency(self.network.paths().store_news_ms(&mut self.agenda.rng))
    }
}

impl World<'_> {
    /// Tells the checker whether sites' packets were lost at random, and when a line was full.
    ///
    /// Seeds lose packets on every path or on none. Older saved plans lose them only between coordinators, and are held
    /// to every deadline. One run has no rate, so an excuse would hide the very lateness that they were saved for.
    pub(super) fn note_network(&mut self) {
        let Outside { network, record, .. } = &mut self.outside;
        let lossy = FaultSpan { from_ms: 0, until_ms: u64::MAX, kind: FaultKind::Lossy };
        record.faults.extend((network.paths().links.site_loss != Loss::NONE).then_some(lossy));
        record.full_lines = network.full_spells();
    }
}

/// Names a full line in the evidence of each promise that was broken during it, or within 3 s of its end.
pub(super) fn name_full_lines(record: &Record, verdict: &mut Verdict) {
    for broken in verdict.broken.iter_mut().chain(&mut verdict.late_under_loss) {
        let is_near = |full: &&Range<u64>| (full.start..full.end + PROMISE_MS).contains(&broken.at_ms);
        if let Some(full) = record.full_lines.iter().find(is_near) {
            let full_ms = full.end - full.start;
            broken.evidence += &format!("; the line into a coordinator was full for {full_ms} ms");
        }
    }
}

fn with_latency(extra_ms: u64) -> RangeInclusive<u64> {
    LATENCY_MS.start() + extra_ms..=LATENCY_MS.end() + extra_ms
}

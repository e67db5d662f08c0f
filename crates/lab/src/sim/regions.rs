//! Coordinators in different regions, each beside a member of the store.

use std::ops::RangeInclusive;

use rand::Rng;
use safezone_simnet::RETRANSMIT_MS;
use serde::{Deserialize, Serialize};

use super::agenda::Agenda;
use super::store::LATENCY_MS;

/// The paths between the coordinators. By default they are in one building.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Regions {
    /// The round trip between any two, beyond the few milliseconds that it takes in one building.
    pub round_trip_ms: u64,
    /// How many of a hundred packets are lost, each way.
    pub loss_percent: u32,
}

impl Regions {
    pub(super) fn loses_packet(self, agenda: &mut Agenda) -> bool {
        self.loss_percent > 0 && agenda.rng.random_ratio(self.loss_percent, 100)
    }

    /// Until a write takes effect: to the store's leader, which is elsewhere, and from there to a majority and back.
    pub(super) fn write_ms(self, agenda: &mut Agenda) -> RangeInclusive<u64> {
        self.crossings_ms(agenda, 3)
    }

    /// From then until a coordinator knows of it.
    pub(super) fn news_ms(self, agenda: &mut Agenda) -> RangeInclusive<u64> {
        self.crossings_ms(agenda, 1)
    }

    /// What distance adds to the store's election: a pre-vote, a vote, and the new leader's first entry.
    pub(super) fn election_ms(self) -> u64 {
        3 * self.round_trip_ms
    }

    fn crossings_ms(self, agenda: &mut Agenda, crossings: u64) -> RangeInclusive<u64> {
        let losses = (0..crossings).map(|_| u64::from(self.loses_packet(agenda))).sum::<u64>();
        let extra_ms = crossings * self.round_trip_ms / 2 + losses * (RETRANSMIT_MS + self.round_trip_ms);
        LATENCY_MS.start() + extra_ms..=LATENCY_MS.end() + extra_ms
    }
}

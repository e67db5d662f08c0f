//! What a network is like while nothing is wrong with it.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::congestion::Congestion;

/// Linux waits at least this long beyond a round trip before it sends a packet again unprompted.
const LINUX_RTO_MIN_MS: u64 = 200;
const MILLION: u32 = 1_000_000;

/// The part of all packets that is lost at random, each way. It is written as `1%`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Loss {
    per_million: u32,
}

impl Loss {
    /// No packet is lost.
    pub const NONE: Self = Self::percent(0);

    /// This many packets in a hundred, which must be fewer than all.
    pub const fn percent(percent: u32) -> Self {
        assert!(percent < 100, "some packets must arrive");
        Self { per_million: percent * (MILLION / 100) }
    }

    /// Whether one packet is lost.
    pub(crate) fn strikes(self, rng: &mut SmallRng) -> bool {
        self != Self::NONE && rng.random_ratio(self.per_million, MILLION)
    }
}

/// A text that is not a [`Loss`].
#[derive(Debug, thiserror::Error)]
#[error("write the loss as a percentage from 0% to under 100%, such as 1% or 0.5%")]
pub struct InvalidLoss;

impl FromStr for Loss {
    type Err = InvalidLoss;

    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the range is checked")]
    fn from_str(text: &str) -> Result<Self, InvalidLoss> {
        let percent: f64 = text.strip_suffix('%').and_then(|it| it.parse().ok()).ok_or(InvalidLoss)?;
        let per_million = (percent * f64::from(MILLION / 100)).round();
        let is_valid = (0.0..f64::from(MILLION)).contains(&per_million);
        is_valid.then_some(Self { per_million: per_million as u32 }).ok_or(InvalidLoss)
    }
}

impl TryFrom<String> for Loss {
    type Error = InvalidLoss;

    fn try_from(text: String) -> Result<Self, InvalidLoss> {
        text.parse()
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(self.per_million) / f64::from(MILLION / 100))
    }
}

impl From<Loss> for String {
    fn from(loss: Loss) -> Self {
        loss.to_string()
    }
}

/// The machines' lines, and how their TCP is set. By default lines are perfect, and TCP is as Linux ships it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// The loss between a site and a coordinator.
    pub site_loss: Loss,
    /// The most that any machine can send, over all of its connections.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line_kbit_s: Option<u32>,
    /// The most that a coordinator can take in, from sites and other coordinators together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub intake_kbit_s: Option<u32>,
    /// The most that a coordinator's process can read and work through. What comes faster waits, in one queue.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reading_kbit_s: Option<u32>,
    /// How senders choose their window.
    pub congestion: Congestion,
    /// The least that a retransmission timeout adds to the round trip: the socket option `TCP_RTO_MIN_US`.
    pub rto_min_ms: u64,
}

impl Default for Links {
    fn default() -> Self {
        Self {
            site_loss: Loss::NONE,
            line_kbit_s: None,
            intake_kbit_s: None,
            reading_kbit_s: None,
            congestion: Congestion::default(),
            rto_min_ms: LINUX_RTO_MIN_MS,
        }
    }
}

/// How long packets take, and how many are lost.
#[derive(Clone, Debug)]
pub struct Paths {
    /// Each connection that a site dials gets a round trip from this range.
    pub site_round_trip_ms: RangeInclusive<u64>,
    /// The round trip between two coordinators, beyond the few milliseconds that it takes in one building.
    pub peer_round_trip_ms: u64,
    /// The loss between two coordinators, and between the members of the store beside them.
    pub peer_loss: Loss,
    /// The lines, and TCP's settings.
    pub links: Links,
    /// Whether a packet may be up to an eighth faster than its path.
    pub has_jitter: bool,
}

impl Paths {
    /// Whether any path loses packets at random.
    pub fn has_random_loss(&self) -> bool {
        self.peer_loss.max(self.links.site_loss) != Loss::NONE
    }

    /// The longest round trip that a connection between two coordinators can get.
    pub fn longest_peer_round_trip_ms(&self) -> u64 {
        self.peer_round_trip_ms + crate::network::PEER_ROUND_TRIP_MS.end()
    }

    /// What distance and loss add until a write takes effect: it goes to the store's leader, which is beside another
    /// coordinator, and from there to a majority and back.
    pub fn store_write_ms(&self, rng: &mut SmallRng) -> u64 {
        self.store_hops_ms(rng, 3)
    }

    /// What they add from then until a coordinator knows of it.
    pub fn store_news_ms(&self, rng: &mut SmallRng) -> u64 {
        self.store_hops_ms(rng, 1)
    }

    /// What they add to the store's election: a pre-vote, a vote, and the new leader's first entry.
    pub fn store_election_ms(&self) -> u64 {
        3 * self.peer_round_trip_ms
    }

    /// The store's requests are single packets, so each loss costs a timeout. The product cannot shorten etcd's.
    fn store_hops_ms(&self, rng: &mut SmallRng, hops: u64) -> u64 {
        let timeout_ms = LINUX_RTO_MIN_MS + self.peer_round_trip_ms;
        let mut total_ms = hops * self.peer_round_trip_ms / 2;
        for _ in 0..hops {
            // The first timeout only sends a probe, so the wait doubles from the third loss on.
            let mut waited_ms = 0;
            while self.peer_loss.strikes(rng) {
                waited_ms += waited_ms.clamp(timeout_ms, crate::sender::RTO_MAX_MS.max(timeout_ms));
            }
            total_ms += waited_ms;
        }
        total_ms
    }
}

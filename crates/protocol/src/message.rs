//! What sites and coordinators say to each other. Callers carry these without looking inside.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Caveat, LogId, Span, Term, Tick};

/// Shares are whole numbers that add up to this, so that as fractions they add up to exactly 1.
pub(crate) const WHOLE_SHARE: u64 = 1 << 32;

/// A share as the fraction that zones take.
pub(crate) fn fraction(share: u64) -> f64 {
    share as f64 / WHOLE_SHARE as f64
}

/// Names what a site checks against. Each reference and each rebalance has a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub(crate) term: Term,
    pub(crate) number: u64,
}

/// From a coordinator to a site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToSite {
    /// Run the rules in this configuration text.
    Rules(String),
    /// Send your sums at this tick, once it is sealed.
    Collect(Tick),
    /// Check your drift since `tick` against the zones around a new reference.
    Reference {
        /// Its name.
        stamp: Stamp,
        /// The tick of its cut.
        tick: Tick,
        /// The fleet's sums at that tick.
        sums: Arc<[i128]>,
        /// This site's share, for each rule.
        shares: Vec<u64>,
    },
    /// Keep the reference, and count your drift at `tick` as being this.
    Rebalance {
        /// The new name of what the site checks against.
        stamp: Stamp,
        /// The tick at which drifts were pooled.
        tick: Tick,
        /// This site's part of the pool.
        drift: Vec<i128>,
    },
}

/// From a site to a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromSite {
    /// The first message on a link. The site holds no zone.
    Hello {
        /// Its latest sealed tick.
        tick: Tick,
        /// The digest of the rules that it runs.
        rules: u64,
    },
    /// Every check through this tick has passed.
    Heartbeat(Stamp, Tick),
    /// The check at this tick failed. The site checks no more until it has a new stamp.
    Violation(Stamp, Tick),
    /// The answer to [`ToSite::Collect`].
    Sums(Answer),
}

/// A site's part of a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub(crate) tick: Tick,
    pub(crate) rules: u64,
    pub(crate) log: LogId,
    pub(crate) position: u64,
    pub(crate) sums: Vec<i128>,
    pub(crate) spans: Vec<Option<Span>>,
    pub(crate) caveats: Vec<(usize, Caveat)>,
}

/// Between coordinators. A lone coordinator has nothing to say.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerMessage;

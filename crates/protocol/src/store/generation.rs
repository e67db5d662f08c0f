//! A store's life between two restores.
//!
//! A backup says what was firing when it was taken, and nothing of what has happened since. So a restore brings back the
//! configuration and the history, and begins a *generation*, in which every alert is judged afresh. Whatever is across pages
//! once more. A generation begins with a claim, so it never changes within a term.

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Edition, Epoch, SiteId, Tick};

/// Tells one fleet's pages from another's. It outlasts restores and lost stores, since sites and coordinators remember it.
/// It is 0 until a store's first claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FleetId(pub u64);

impl fmt::Display for FleetId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for FleetId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// An epoch that a leader has said was stored, and whose store that was. A site saves the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Witnessed {
    /// The epoch, or 0.
    pub epoch: Epoch,
    /// The fleet's id, or 0 if it is not known.
    pub fleet: FleetId,
}

/// What a coordinator or some sites remember of a store. A store that lacks any of it has been restored or lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recollection {
    /// The fleet's id, or 0 if it is not known.
    pub fleet: FleetId,
    /// An epoch that the store had reached.
    pub epoch: Epoch,
    /// An edition that it had, and a site that has followed that. A coordinator names [`SiteId::OUTSIDER`].
    pub edition: Option<(SiteId, Edition)>,
}

/// What a claim knows besides the store's own content. That decides whether it begins a generation.
#[derive(Clone, Debug, Default)]
pub struct Recall {
    /// What is remembered of the store.
    pub recollections: Vec<Recollection>,
    /// The id for a fleet that has none.
    pub unused_id: FleetId,
    /// Whether the store is a copy that is to be another fleet's, under that id.
    pub is_fork: bool,
}

/// How a generation came about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// The store was empty, and nobody is known to remember an earlier one.
    #[default]
    Seed,
    /// The store was restored or lost.
    Restore,
    /// An operator has made a copy of a store into another fleet.
    Fork,
    /// Such a fleet's store was restored.
    RestoredFork,
}

/// How far the alerts have been judged afresh since a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Review {
    /// Every alert has been, or an operator has confirmed the store.
    #[default]
    Done,
    /// The rules and regions with these [digests](scope_digest) have been judged with all of their sites, for at least their
    /// `keep_firing_for`. Each alert of theirs that is not calm has a state in the store.
    Pending(BTreeSet<u64>),
}

/// The generation that a store is in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Generation {
    /// The fleet's id.
    pub fleet: FleetId,
    /// Its number. Every change with a lower epoch is of an earlier generation. A fleet's first generation has 0.
    pub began: Epoch,
    /// How it came about.
    pub origin: Origin,
    /// How far its alerts have been judged.
    pub review: Review,
}

impl Generation {
    /// Whether the fleet has had an earlier one, whose pages may still be open.
    pub fn is_restore(&self) -> bool {
        matches!(self.origin, Origin::Restore | Origin::RestoredFork)
    }

    /// Whether the fleet began as a copy of another, whose id its sites and its pager's notes may still have.
    pub fn is_of_a_fork(&self) -> bool {
        matches!(self.origin, Origin::Fork | Origin::RestoredFork)
    }

    /// The end of the second in which it began.
    pub(crate) fn start(&self) -> Tick {
        Tick::at((self.began.term().0 + 1) * 1_000)
    }

    /// Whether the alerts of the rule and region with this digest have been judged since any restore.
    pub(crate) fn has_judged(&self, scope: u64) -> bool {
        match &self.review {
            Review::Done => true,
            Review::Pending(judged) => judged.contains(&scope),
        }
    }
}

/// Names a rule in the store, together with the labels in its `by` that some of its sites have in common.
pub(crate) fn scope_digest<'a>(rule: &'a String, labels: impl Iterator<Item = &'a (String, String)>) -> u64 {
    let texts = labels.flat_map(|(name, value)| [name, value]).chain([rule]);
    texts.fold(0, |digest, text| xxh3_64_with_seed(text.as_bytes(), digest))
}

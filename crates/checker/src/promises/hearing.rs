//! What the leaders of a run could know of its sites. Pages are judged by this, and by the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

/// What leaders heard. It has no verdict, and the checker takes all sums from the ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hearing {
    /// When each term began.
    pub terms_ms: Vec<u64>,
    /// When each generation but the first began, and at which epoch. No incident goes on from one into the next.
    pub generations: Vec<(u64, u64)>,
    /// By rule and then by site, what each leader had of it, in the order in which those spells began.
    pub sights: BTreeMap<String, BTreeMap<usize, Vec<Spell>>>,
    /// By site, the last sealed tick of each honest report that a leader got from it directly.
    pub reports: BTreeMap<usize, Vec<Heard>>,
    /// By rule and then by site, the ticks of the sums in those reports. A keyed rule has none.
    pub sums: BTreeMap<String, BTreeMap<usize, Vec<Heard>>>,
    /// By keyed rule and then by site, what each leader had of its keys while it lacked something, in the order in which those
    /// spells began. The sums are believed only where the ledger shows that the site had them.
    pub words: BTreeMap<String, BTreeMap<usize, Vec<Word>>>,
    /// By rule and then by site, each change of the holes that its reports named, and when a coordinator got that. A finding
    /// goes by those that came with its sums, which may be newer or older than the leader's.
    pub holes: BTreeMap<String, BTreeMap<usize, Vec<(u64, Sight)>>>,
    /// By rule, whether it was said to be unconfirmed at each poll that was answered, and when that was.
    pub unconfirmed: BTreeMap<String, Vec<(u64, bool)>>,
}

/// A tick that a leader heard about.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heard {
    /// When.
    pub at_ms: u64,
    /// Which.
    pub tick: Tick,
}

/// A time in which one leader had the same of one site, for one rule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spell {
    /// From the first of its steps at which that was so, until just after the last.
    pub when_ms: Range<u64>,
    /// What it had.
    pub sight: Sight,
}

/// A time in which one leader had the same last word of one site, for one keyed rule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Word {
    /// As for a [`Spell`].
    pub when_ms: Range<u64>,
    /// What gives a key its id.
    pub secret: u64,
    /// How much of that makes its bucket.
    pub bucket_bits: u8,
    /// By id, the keys of which it had sums.
    pub sums: BTreeMap<u64, Vec<i128>>,
    /// Those of which it had a floor.
    pub floors: BTreeSet<u64>,
    /// The buckets with a floor that is of any key in them.
    pub debts: BTreeSet<u64>,
    /// Whether it knew that the site had no records that matter for any other key.
    pub has_every_key: bool,
}

/// What a leader has of a site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sight {
    /// Its sums, which lack these stretches.
    AtHand(Vec<Hole>),
    /// Sums that do not reach back as far as the rule does, since the rule is new.
    Unfilled,
    /// Nothing.
    Missing,
    /// Nothing, and it is on maintenance.
    Excused,
}

/// A stretch that a site's sums lack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hole {
    /// Its ticks. They end at `u64::MAX` while it grows.
    pub ticks: Range<u64>,
    /// The share of the site's records that it lacks.
    pub part: f64,
    /// Whether those records were acknowledged, so that the status allows for them too.
    pub is_lost: bool,
    /// Whether they were turned away or are owed by a named source, so that UNCERTAIN may stand for SAFE while they hold a page.
    #[serde(default)]
    pub is_refused: bool,
}

impl Sight {
    /// Whether the site is missing, or has a hole that grows.
    pub(super) fn is_unseen(&self) -> bool {
        match self {
            Self::AtHand(holes) => holes.iter().any(|hole| hole.ticks.end == u64::MAX),
            Self::Unfilled => false,
            Self::Missing | Self::Excused => true,
        }
    }

    /// Whether its sums are at hand, and lack nothing.
    pub(super) fn is_complete(&self) -> bool {
        matches!(self, Self::AtHand(holes) if holes.is_empty())
    }

    pub(super) fn is_away(&self) -> bool {
        matches!(self, Self::Missing | Self::Excused)
    }
}

impl Hearing {
    /// Every instant in it.
    pub(super) fn instants_ms(&mut self) -> impl Iterator<Item = &mut u64> {
        let spells = self.sights.values_mut().flat_map(BTreeMap::values_mut).flatten();
        let heard = self.sums.values_mut().flat_map(BTreeMap::values_mut).chain(self.reports.values_mut());
        let spells = spells.flat_map(|it| [&mut it.when_ms.start, &mut it.when_ms.end]);
        let holes = self.holes.values_mut().flat_map(BTreeMap::values_mut).flatten().map(|(at_ms, _)| at_ms);
        let polls = self.unconfirmed.values_mut().flatten().map(|(at_ms, _)| at_ms);
        let words = self.words.values_mut().flat_map(BTreeMap::values_mut).flatten();
        spells
            .chain(words.flat_map(|it| [&mut it.when_ms.start, &mut it.when_ms.end]))
            .chain(heard.flatten().map(|it| &mut it.at_ms))
            .chain(&mut self.terms_ms)
            .chain(self.generations.iter_mut().map(|it| &mut it.0))
            .chain(polls)
            .chain(holes)
    }
}

//! What a policy may tell the kernel. None of it can change a status: see docs/internals/safety.md.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use safezone_rules::Rule;

use crate::message::ledger::{self, Bucket};
use crate::message::{Aim, Share};
use crate::{Now, SiteId, Tick};

/// Something to order, for one rule and its sites.
#[derive(Clone, Debug)]
pub enum Advice {
    /// Ask some sites for their sums. If that is all of them, it makes a cut.
    Poll {
        /// The tick to ask for.
        tick: Tick,
        /// The sites to ask.
        sites: Vec<SiteId>,
        /// What they are to state their new floors for.
        aim: Option<Aim>,
    },
    /// Take a cut, and hand out a new reference with it.
    Resync {
        /// The tick of the cut, from which sites keep floors.
        tick: Tick,
        /// The reference's sums.
        sums: Vec<i128>,
        /// What sites are to keep floors for.
        aims: Vec<Aim>,
        /// Each site's share.
        shares: BTreeMap<SiteId, Share>,
        /// The reason, for the log.
        why: Why,
    },
    /// Take a cut, and have sites send their sums at every judged tick from then on.
    Push {
        /// The tick of the cut.
        tick: Tick,
        /// The reason, for the log.
        why: Why,
    },
}

impl Advice {
    /// The tick that it asks for.
    pub fn tick(&self) -> Tick {
        let (Self::Poll { tick, .. } | Self::Resync { tick, .. } | Self::Push { tick, .. }) = self;
        *tick
    }
}

/// Why every site of a rule was given an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Why {
    /// The rule is new to this leader.
    Start,
    /// The value is forecast to be on the other side.
    Crossing,
    /// Too many sites would have to be polled.
    Doubt,
    /// The floors are tighter than they need be.
    MoreRoom,
    /// Floors have lately cost more than pushing would have.
    NearTheLimit,
    /// The statistic has no safe zone here.
    NoZone,
    /// The heartbeats can carry its sums.
    Heartbeats,
    /// The message budget is nearly spent.
    BudgetSpent,
}

impl fmt::Display for Why {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Start => "this leader has just begun to watch it",
            Self::Crossing => "its value is forecast to cross the limit",
            Self::Doubt => "the floors do not prove its status, and polling a few sites would not either",
            Self::MoreRoom => "its value has moved away from the limit",
            Self::NearTheLimit => "its value is so near the limit that floors cost more than pushing",
            Self::NoZone => "no safe zone can be proved at its value",
            Self::Heartbeats => "its `for` lets the heartbeats carry its sums",
            Self::BudgetSpent => "the message budget is nearly spent",
        })
    }
}

/// What an [`Adviser`] is shown.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The time.
    pub now: Now,
    /// The rule.
    pub rule: &'a Rule,
    /// Those of its sites that are present.
    pub sites: &'a [SiteId],
    /// Their sums at the last cut.
    pub sums: &'a [i128],
}

/// Something to order, for one keyed rule and its sites.
#[derive(Clone, Debug)]
pub enum LedgerAdvice {
    /// Give each of these sites a directive about each of these buckets.
    Direct {
        /// The sites.
        sites: Vec<SiteId>,
        /// The buckets.
        buckets: Vec<Bucket>,
        /// What they are to state.
        mode: ledger::Mode,
    },
    /// Have every site push every key, or stop that. Either begins all streams anew.
    PushAll(bool),
    /// Ask nobody in this step of the round. It does nothing in a step that must ask every site.
    Pass,
}

/// What an [`Adviser`] is shown of a keyed rule.
#[derive(Clone, Copy)]
pub struct LedgerSituation<'a> {
    /// Those of its sites that are present.
    pub sites: &'a [SiteId],
    /// The buckets that sites are about to be asked for.
    pub open: &'a [Bucket],
    /// Gives every bucket that a site has spoken of.
    pub buckets: &'a dyn Fn() -> Vec<Bucket>,
}

/// Stands in for the policy. The lab uses it to show that no advice, however bad, causes a wrong status.
pub type Adviser = Arc<dyn Advise>;

/// What an [`Adviser`] does. By default it gives no advice.
pub trait Advise: fmt::Debug + Send + Sync {
    /// Advises on a rule that is not keyed, or on one of its groups.
    fn advise(&self, _: Situation<'_>) -> Option<Advice> {
        None
    }

    /// Advises on a keyed rule.
    fn advise_ledger(&self, _: LedgerSituation<'_>) -> Vec<LedgerAdvice> {
        Vec::new()
    }
}

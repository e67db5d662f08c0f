//! The protocols that the product is measured against.
//!
//! They share heartbeats, leases, cuts, statuses and a wire format, and differ only in their [`Method`].
//! Each is given its best chance: one coordinator, no failover to allow for, and no greeting of its own.

mod alerts;
mod classic;
mod edge;
mod fgm;
mod hub;
mod push;
mod reference;
mod tables;
mod wire;

use std::sync::Arc;

use safezone_protocol::timing::Schedule;
use safezone_protocol::{Now, SiteId, Tick};
use safezone_rules::{Rule, RuleSet};

pub(crate) use self::classic::Classic;
use self::edge::RivalEdge;
pub(crate) use self::fgm::Fgm;
use self::hub::RivalHub;
pub(crate) use self::push::Push;
use self::reference::{Holding, Reference};
use self::wire::{Down, Layout, Up};
use crate::machine::{Edge, Hub};

/// Without a reference, sites send a rule's sums unasked at every tick that is a multiple of this: the longest
/// time that its deadline and the lease allow.
fn push_ticks(rule: &Rule, lease_ms: u64) -> u64 {
    let schedule = Schedule::for_lease(lease_ms);
    if rule.for_ms >= lease_ms { schedule.heartbeat_ticks } else { schedule.beat_ticks }
}

/// The shortest of those times. The longer one is a multiple of it.
fn least_push_ticks(rules: &RuleSet) -> u64 {
    rules.rules().iter().map(|rule| push_ticks(rule, rules.lease_ms())).min().unwrap_or(1)
}

/// What a coordinator does between two cuts. Each reference begins with the default.
pub(crate) trait Method: Default + Send + 'static {
    /// What a site does meanwhile.
    type Check: Check;

    /// Whether a cut is followed by a reference at all.
    /// The methods with zones have no form for groups, so with a keyed rule they push.
    fn uses_zones(rules: &RuleSet) -> bool {
        !rules.rules().iter().any(Rule::is_keyed)
    }

    /// Takes a report from a site that had seen every order sent to it.
    fn handle(&mut self, site: SiteId, tick: Tick, report: Up);

    /// Gives orders, and says whether the reference is spent.
    fn step(&mut self, now: Now, reference: &mut Reference, orders: &mut Vec<(SiteId, Tick, Down)>) -> Next;
}

/// A site's half of a [`Method`].
pub(crate) trait Check: Send {
    /// Starts at a reference's own tick, where the drift is zero.
    fn begin(holding: &Holding) -> Self;

    /// Looks at the sums of one more tick.
    fn check(&mut self, holding: &Holding, sums: &[i128]) -> Option<Up>;

    /// Obeys an order, given the sums at the order's tick. The ticks after it are then checked again.
    fn obey(&mut self, holding: &mut Holding, order: Down, sums: &[i128]) -> Option<Up>;
}

/// What comes after a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    KeepReference,
    Resync,
}

/// A rival's coordinator and sites.
pub(crate) fn fleet<M: Method>(
    now: Now,
    rules: &Arc<RuleSet>,
    sites: usize,
) -> (Box<dyn Hub>, Vec<Box<dyn Edge>>) {
    let layout = Arc::new(Layout::of(rules));
    let edge = |_| Box::new(RivalEdge::<M>::new(rules.clone(), layout.clone())) as Box<dyn Edge>;
    (Box::new(RivalHub::<M>::new(now, rules.clone(), layout.clone(), sites)), (0..sites).map(edge).collect())
}

//! What the faults of a run excuse, and what they do not.

use std::collections::BTreeSet;
use std::ops::Range;

use safezone_protocol::Tick;

use super::leases::SLACK_MS;
use super::{DEADLINE_MS, Excuse, FaultKind, FaultSpan, Record};
use crate::oracle::Gap;

/// A disk that hangs for no longer than this only makes an answer later by as much.
const BRIEF_STALL_MS: u64 = 1000;

/// The record's faults, and the spans in which its lost coordinators take the run outside the timing model.
pub fn with_consequences(record: &Record) -> Vec<FaultSpan> {
    let coordinator = |fault: &FaultSpan| match fault.kind {
        FaultKind::CoordinatorLost(coordinator) => Some((coordinator, fault.clone())),
        _ => None,
    };
    let mut losses: Vec<(usize, FaultSpan)> = record.faults.iter().filter_map(coordinator).collect();
    losses.sort_by_key(|(_, fault)| fault.from_ms);
    let mut faults = record.faults.clone();
    let mut outside =
        |from_ms, until_ms| faults.push(FaultSpan { from_ms, until_ms, kind: FaultKind::TooFewCoordinators });
    // Only a failover can be made late by a second loss. The loss of standbys alone leaves the leader at work.
    for (index, (_, last)) in losses.iter().enumerate() {
        let first = losses.partition_point(|(_, it)| it.from_ms + DEADLINE_MS <= last.from_ms);
        let led = |(coordinator, it): &(usize, FaultSpan)| {
            record.may_have_led(*coordinator, it.from_ms..it.until_ms.min(last.from_ms + DEADLINE_MS))
        };
        if first < index && losses[first..=index].iter().any(led) {
            outside(last.from_ms, last.from_ms + 1);
        }
    }

    let turns_ms: BTreeSet<u64> =
        losses.iter().flat_map(|(_, fault)| [fault.from_ms, fault.until_ms]).collect();
    for (&from_ms, &until_ms) in turns_ms.iter().zip(turns_ms.iter().skip(1)) {
        let lost = losses.iter().filter(|(_, fault)| fault.covers(from_ms, from_ms));
        if lost.map(|(coordinator, _)| coordinator).collect::<BTreeSet<_>>().len() >= record.coordinators {
            outside(from_ms, until_ms);
        }
    }
    faults
}

/// Whether the store went backward in an instant, with no other trouble of it or of the coordinators within 3 s.
///
/// The leader then begins a new term, which takes no longer than a failover. So it excuses only an alert that has to
/// wait again, because the store has forgotten its wait.
pub fn is_like_a_failover(fault: &FaultSpan, all: &[FaultSpan]) -> bool {
    let is_near = |other: &&FaultSpan| {
        matches!(other.kind, FaultKind::CoordinatorLost(_) | FaultKind::StoreRolledBack)
            && other.from_ms.abs_diff(fault.from_ms) < DEADLINE_MS
    };
    fault.kind == FaultKind::StoreRolledBack
        && fault.until_ms <= fault.from_ms + 1
        && all.iter().filter(is_near).count() == 1
}

/// The state of a scope's sites over the 3 s up to an instant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// The sites that are not in the fleet.
    pub outsiders: BTreeSet<usize>,
    /// The members whose lease ran out before those 3 s, and that are still unreachable or still wait for their disk.
    pub missing: BTreeSet<usize>,
    /// The sites that have joined, left or had leave to be away in those 3 s.
    pub movers: BTreeSet<usize>,
    /// Whether some member could not be reached at some time in those 3 s, or may not have been.
    has_unreachable_site: bool,
    /// Whether some other member could not be reached, or may not have been.
    pub has_silent_site: bool,
    /// Whether some member is moving, is slow to reach, has lost input or runs twice. The status may then be UNCERTAIN,
    /// or may not.
    pub has_doubt: bool,
    /// How much longer the slowest site's packets take.
    pub delay_ms: u64,
    /// For how long disks hung in all, if each did only briefly.
    pub stall_ms: u64,
    /// The input that a finding may or may not cover for that reason.
    pub doubted: Vec<Gap>,
    /// What else allows a late status.
    pub excuse: Option<Excuse>,
}

impl Health {
    /// Some ticks, split wherever the health at their ends changes. `lease_ms` gives the lease under which a fault began.
    pub fn over(
        faults: &[FaultSpan],
        lease_ms: impl Fn(&FaultSpan) -> u64,
        ticks: Range<u64>,
    ) -> Vec<(Range<u64>, Self)> {
        let edges_ms = faults.iter().flat_map(|fault| {
            let expired_ms = fault.from_ms + lease_ms(fault) + SLACK_MS;
            [fault.from_ms, fault.until_ms, expired_ms].map(|ms| [ms, ms.saturating_add(DEADLINE_MS)])
        });
        let near = edges_ms.flatten().flat_map(|ms| [Tick::at(ms).0.saturating_sub(1), Tick::at(ms).0]);
        let starts: BTreeSet<u64> = near.chain([ticks.start]).filter(|tick| ticks.contains(tick)).collect();
        let mut spells = Vec::<(Range<u64>, Self)>::new();
        for start in starts {
            let health = Self::at(faults, &lease_ms, Tick(start).end_ms());
            if spells.last().is_none_or(|(_, last)| *last != health) {
                spells.last_mut().into_iter().for_each(|(last, _)| last.end = start);
                spells.push((start..ticks.end, health));
            }
        }
        spells
    }

    fn at(faults: &[FaultSpan], lease_ms: impl Fn(&FaultSpan) -> u64, at_ms: u64) -> Self {
        let from_ms = at_ms.saturating_sub(DEADLINE_MS);
        let recent = || faults.iter().filter(|fault| fault.touches(from_ms, at_ms));
        let mut health = Self::default();
        for fault in recent() {
            match fault.kind {
                FaultKind::NotInFleet(site) if fault.covers(from_ms, at_ms) => health.outsiders.insert(site),
                FaultKind::Unreachable(site) | FaultKind::SlowDisk(site)
                    if fault.covers(from_ms.saturating_sub(lease_ms(fault) + SLACK_MS), at_ms) =>
                {
                    health.missing.insert(site)
                }
                _ => false,
            };
        }
        health.missing.retain(|site| !health.outsiders.contains(site));
        recent().for_each(|fault| health.add(fault));
        health
    }

    fn add(&mut self, fault: &FaultSpan) {
        let is_moving = matches!(fault.kind, FaultKind::Moving(_));
        if !is_moving && fault.kind.site().is_some_and(|site| self.outsiders.contains(&site)) {
            return;
        }
        self.has_unreachable_site |= matches!(fault.kind, FaultKind::Unreachable(_) | FaultKind::Impaired(_));
        let excuse = match &fault.kind {
            FaultKind::CoordinatorLost(_) | FaultKind::Lossy | FaultKind::RefusingLate(_) => return,
            FaultKind::Moving(site) | FaultKind::NotInFleet(site) => {
                self.movers.insert(*site);
                return self.doubt([Gap::whole(*site)]);
            }
            FaultKind::InputLost { site, ticks, .. } => {
                return self.doubt([Gap { site: *site, ticks: ticks.clone() }]);
            }
            // The site is missing while neither process is believed.
            FaultKind::Duplicate { site, lacks_from } => {
                return self
                    .doubt([Gap::whole(*site), Gap { site: *site, ticks: *lacks_from..=Tick(u64::MAX) }]);
            }
            FaultKind::NewLog(_) | FaultKind::Suspected(_) => return self.doubt([]),
            kind if kind.site().is_some_and(|site| self.missing.contains(&site)) => return,
            FaultKind::Unreachable(_) | FaultKind::Impaired(_) => return self.has_silent_site = true,
            FaultKind::SlowDisk(_) if fault.until_ms - fault.from_ms <= BRIEF_STALL_MS => {
                return self.stall_ms += fault.until_ms - fault.from_ms;
            }
            FaultKind::SlowDisk(_) => Excuse::SlowDisk,
            FaultKind::Delayed { site: Some(site), by_ms } => {
                self.delay_ms = self.delay_ms.max(*by_ms);
                return self.doubt([Gap::whole(*site)]);
            }
            FaultKind::Delayed { site: None, .. } => Excuse::SlowCoordinator,
            FaultKind::Filling(_) => Excuse::NewRule,
            FaultKind::TooFewCoordinators => Excuse::Coordinators,
            FaultKind::StoreDown | FaultKind::StoreRolledBack => Excuse::Store,
        };
        self.excuse = self.excuse.min(Some(excuse)).or(Some(excuse));
    }

    fn doubt(&mut self, gaps: impl IntoIterator<Item = Gap>) {
        self.has_doubt = true;
        for gap in gaps {
            self.doubted.extend((!self.doubted.contains(&gap)).then_some(gap));
        }
    }

    /// Whether a finding may leave a site out, though it is not UNCERTAIN.
    pub fn may_leave_out(&self, site: usize) -> bool {
        self.doubted.contains(&Gap::whole(site))
    }

    /// Whether every member could be reached.
    pub fn is_reachable(&self) -> bool {
        !self.has_unreachable_site
    }
}

//! What the faults of a run excuse, and what they do not.

use std::collections::BTreeSet;

use super::leases::SLACK_MS;
use super::{DEADLINE_MS, FaultKind, FaultSpan, Record};

/// The record's faults, and the spans in which its lost coordinators take the run outside the model.
pub fn with_consequences(record: &Record) -> Vec<FaultSpan> {
    let coordinator = |fault: &FaultSpan| match fault.kind {
        FaultKind::CoordinatorLost(coordinator) => Some((coordinator, fault.clone())),
        _ => None,
    };
    let losses: Vec<(usize, FaultSpan)> = record.faults.iter().filter_map(coordinator).collect();
    let mut faults = record.faults.clone();
    let mut outside =
        |from_ms, until_ms| faults.push(FaultSpan { from_ms, until_ms, kind: FaultKind::OutsideModel });
    let mut onsets_ms: Vec<u64> = losses.iter().map(|(_, fault)| fault.from_ms).collect();
    onsets_ms.sort_unstable();
    onsets_ms
        .windows(2)
        .filter(|pair| pair[1] < pair[0] + DEADLINE_MS)
        .for_each(|pair| outside(pair[1], pair[1] + 1));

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

/// The fleet's state over the 3 s up to an instant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// The sites that are not in the fleet.
    pub outsiders: BTreeSet<usize>,
    /// The members whose lease ran out before those 3 s, and that are still unreachable.
    pub missing: BTreeSet<usize>,
    /// Whether anything else was wrong, in a way that excuses a late status.
    pub is_disturbed: bool,
}

impl Health {
    pub fn at(faults: &[FaultSpan], lease_ms: u64, at_ms: u64) -> Self {
        let from_ms = at_ms.saturating_sub(DEADLINE_MS);
        let recent = || faults.iter().filter(|fault| fault.touches(from_ms, at_ms));
        let mut health = Self::default();
        for fault in recent() {
            match fault.kind {
                FaultKind::NotInFleet(site) if fault.covers(from_ms, at_ms) => health.outsiders.insert(site),
                FaultKind::Unreachable(site)
                    if fault.covers(from_ms.saturating_sub(lease_ms + SLACK_MS), at_ms) =>
                {
                    health.missing.insert(site)
                }
                _ => false,
            };
        }
        health.missing.retain(|site| !health.outsiders.contains(site));
        health.is_disturbed = recent().any(|fault| match fault.kind {
            FaultKind::CoordinatorLost(_) => false,
            FaultKind::OutsideModel | FaultKind::Moving(_) => true,
            _ => fault
                .kind
                .site()
                .is_some_and(|s| !health.outsiders.contains(&s) && !health.missing.contains(&s)),
        });
        health
    }
}

//! Judges the record of a run against the promises. Simulated and real runs go through the same code.

mod cuts;
mod epochs;
mod faults;
mod leases;
mod record;
mod timing;

use std::collections::BTreeMap;
use std::fmt;

use safezone_coordinator::json::Cut;
use serde::{Deserialize, Serialize};

pub use self::record::{Applied, Channel, Fault, FaultKind, Record, Sighting};
use crate::oracle::Oracle;

/// How long a crossing or a recovery may go unreported.
pub const DEADLINE_MS: u64 = 3000;

/// What the product promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// 1: a crossing that lasts 3 s while all sites are reachable fires within those 3 s.
    AlertInTime,
    /// 2: acknowledged input is counted, once.
    InputKept,
    /// 3: epochs rise, and no client sees one go backward.
    EpochsRise,
    /// 4: with a site unreachable past its lease, the status is UNCERTAIN.
    UncertainPastLease,
    /// 5: every finding names the consistent cut that it was computed from.
    ConsistentCut,
    /// Every finding is on the true side at its cut.
    TrueAtCut,
    /// A recovery that lasts 3 s is reported within 3 s.
    RecoveryInTime,
    /// A healthy fleet with data is never UNCERTAIN, and one without data always is.
    UncertainOnlyWithCause,
    /// With sites missing, the side that the rest are on is reported within 3 s.
    PartialInTime,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Broken {
    /// Which.
    pub promise: Promise,
    /// When.
    pub at_ms: u64,
    /// What was seen, and what should have been.
    pub evidence: String,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {}: {}", self.promise, self.at_ms, self.evidence)
    }
}

/// What the checker found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// The broken promises, the earliest first.
    pub broken: Vec<Broken>,
    /// From the end of a crossing's first tick until a client held FIRING, with all sites reachable.
    pub alert_delays_ms: Vec<u64>,
    /// The same, for recoveries and SAFE.
    pub recovery_delays_ms: Vec<u64>,
    /// The same, for crossings of the rest while sites are missing.
    pub partial_delays_ms: Vec<u64>,
    /// How many cuts were recomputed.
    pub cuts_checked: u64,
    /// How many could not be, because the ledger had not kept the sums of the sites that they left out.
    pub cuts_unjudged: u64,
    /// At how many ticks, over all rules, only one status was allowed.
    pub ticks_checked: u64,
}

impl Verdict {
    fn report(&mut self, promise: Promise, at_ms: u64, evidence: String) {
        self.broken.push(Broken { promise, at_ms, evidence });
    }
}

/// One rule of one configuration, and what was seen of it.
struct Case<'a> {
    record: &'a Record,
    oracle: Oracle<'a>,
    /// The index of its configuration.
    config: usize,
    /// Of any version of the rule, in order of time.
    sightings: Vec<&'a Sighting>,
}

/// Judges a run.
pub fn check(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    epochs::check(record, &mut verdict);
    cuts::check_positions(record, &mut verdict);
    let cuts: BTreeMap<u64, &Cut> = record.cuts.iter().map(|cut| (cut.epoch, cut)).collect();
    let faults = faults::with_consequences(record);
    for config in 0..record.configs.len() {
        for oracle in Oracle::of_config(&record.ledger, config) {
            let of_rule = record.sightings.iter().filter(|seen| seen.status.rule == oracle.rule.name);
            let mut sightings: Vec<&Sighting> = of_rule.collect();
            sightings.sort_by_key(|seen| seen.at_ms);
            let case = Case { record, oracle, config, sightings };
            cuts::check(&case, &cuts, &mut verdict);
            leases::check(&case, &mut verdict);
            timing::check(&case, &faults, &mut verdict);
        }
    }
    verdict.broken.sort_by_key(|broken| broken.at_ms);
    verdict
}

impl<'a> Case<'a> {
    /// The sightings that name this version of the rule.
    fn own_sightings(&self) -> impl Iterator<Item = &'a Sighting> {
        let version = self.record.configs[self.config].version;
        self.sightings.iter().copied().filter(move |seen| seen.status.rules_version == version)
    }
}

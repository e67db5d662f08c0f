//! Judges the record of a run against the promises. Replays, simulated runs and real runs all go through the same code.

mod case;
mod cuts;
mod epochs;
mod faults;
mod findings;
mod groups;
mod leases;
mod record;
mod scope;
mod timeline;
mod timing;

use std::collections::BTreeMap;
use std::fmt;

use rayon::prelude::*;
use safezone_coordinator::json::{RuleStatus, State};
use safezone_protocol::TICK_MS;
use serde::{Deserialize, Serialize};

use self::case::{Alert, Case};
use self::cuts::Evidence;
use self::groups::Groups;
pub use self::leases::SLACK_MS;
pub use self::record::{Applied, Channel, FaultKind, FaultSpan, Maintenance, Record, Sighting};
use self::scope::Scope;
use self::timeline::Stretch;
use self::timing::Held;
use crate::oracle::{Key, Oracle};

/// How long a crossing or a recovery may go unreported.
pub const DEADLINE_MS: u64 = 3000;
const DEADLINE_TICKS: u64 = DEADLINE_MS / TICK_MS;

/// What the product promises. Each 3 s is longer for a rule with `for` or `keep_firing_for`.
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
    /// No alert fires before its `for` is over, or recovers before its `keep_firing_for` is.
    NeverSooner,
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
    /// If a status came too late: the epoch that clients held in its place, or 0 if they held none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale_epoch: Option<u64>,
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
    /// The same, for recoveries that were due within 3 s.
    pub recovery_delays_ms: Vec<u64>,
    /// The same, for crossings of the rest while sites are missing.
    pub partial_delays_ms: Vec<u64>,
    /// The same for alerts and partial findings of rules with `for`, which none of the other lists has.
    pub waited_delays_ms: Vec<u64>,
    /// How many cuts were recomputed.
    pub cuts_checked: u64,
    /// How many could not be, because the ledger had not kept the sums of the sites that they left out.
    pub cuts_unjudged: u64,
    /// At how many ticks, over all alerts, only one status was allowed.
    pub ticks_checked: u64,
}

impl Verdict {
    fn report(&mut self, promise: Promise, at_ms: u64, evidence: String) {
        self.broken.push(Broken { promise, at_ms, evidence, stale_epoch: None });
    }

    fn add(&mut self, other: Self) {
        self.broken.extend(other.broken);
        self.alert_delays_ms.extend(other.alert_delays_ms);
        self.recovery_delays_ms.extend(other.recovery_delays_ms);
        self.partial_delays_ms.extend(other.partial_delays_ms);
        self.waited_delays_ms.extend(other.waited_delays_ms);
        self.cuts_checked += other.cuts_checked;
        self.cuts_unjudged += other.cuts_unjudged;
        self.ticks_checked += other.ticks_checked;
    }
}

/// Judges a run.
pub fn check(record: &Record) -> Verdict {
    judge(record, &Evidence::Cuts(record.cuts.iter().map(|cut| (cut.epoch, cut)).collect()))
}

/// Judges a replay, whose sites keep no logs. In place of a cut, each epoch has the sites that it left out.
pub fn check_replay(record: &Record, left_out: &BTreeMap<u64, &[u32]>) -> Verdict {
    judge(record, &Evidence::LeftOut(left_out))
}

fn judge(record: &Record, evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    epochs::check(record, &mut verdict);
    cuts::check_positions(record, &mut verdict);
    let faults = faults::with_consequences(record);
    let of_config = |config| Oracle::of_config(&record.ledger, config).map(move |oracle| (config, oracle));
    let rules: Vec<_> = (0..record.configs.len()).flat_map(of_config).collect();
    let parts =
        rules.par_iter().map(|(config, oracle)| judge_rule(record, &faults, *config, oracle, evidence));
    parts.collect::<Vec<_>>().into_iter().for_each(|part| verdict.add(part));
    verdict.broken.sort_by(|a, b| (a.at_ms, &a.evidence).cmp(&(b.at_ms, &b.evidence)));
    verdict
}

fn judge_rule(
    record: &Record,
    faults: &[FaultSpan],
    config: usize,
    oracle: &Oracle,
    evidence: &Evidence,
) -> Verdict {
    let (rule, mut verdict) = (oracle.rule, Verdict::default());
    let mut sightings: Vec<&Sighting> =
        record.sightings.iter().filter(|seen| seen.status.rule == rule.name).collect();
    sightings.sort_by_key(|seen| seen.at_ms);
    let (own, of_groups): (Vec<_>, Vec<_>) =
        sightings.into_iter().partition(|seen| seen.status.group.is_empty());
    let case = Case::new(record, faults, config, oracle, Scope::of_rule(record, rule), own.clone());
    let own = Alert { name: rule.name.clone(), is_key: false, sightings: own };
    leases::check(&case, &mut verdict);
    case.check_maintenance(&mut verdict);
    if !rule.is_grouped() {
        judge_alerts(&case, &[own], evidence, &mut Groups::default(), &mut verdict);
        return verdict;
    }

    let mut by_group = BTreeMap::<_, Vec<&Sighting>>::new();
    of_groups
        .into_iter()
        .for_each(|seen| by_group.entry(groups::split(rule, &seen.status)).or_default().push(seen));
    let mut groups = Groups::default();
    for scope in Scope::of_groups(record, rule) {
        let alert = |key: &Key| Alert {
            name: format!("{} {:?}", rule.name, [&scope.labels[..], key].concat()),
            is_key: rule.is_keyed(),
            sightings: by_group.remove(&Some((scope.labels.clone(), key.clone()))).unwrap_or_default(),
        };
        let alerts: Vec<Alert> = oracle.keys().iter().map(alert).collect();
        let case = Case::new(record, faults, config, oracle, scope, own.sightings.clone());
        judge_alerts(&case, &alerts, evidence, &mut groups, &mut verdict);
    }
    for seen in by_group
        .into_values()
        .flatten()
        .filter(|seen| seen.status.rules_version == case.version() && fires(&seen.status))
    {
        verdict.report(
            Promise::TrueAtCut,
            seen.at_ms,
            own.describe(seen, &format!("{:?} has no records", seen.status.group)),
        );
    }
    groups.check(&case, &own, evidence, &mut verdict);
    verdict
}

/// Judges the alerts of one scope, which are in the order of the oracle's keys.
fn judge_alerts(
    case: &Case,
    alerts: &[Alert],
    evidence: &Evidence,
    groups: &mut Groups,
    verdict: &mut Verdict,
) {
    let stretches = Stretch::all(case);
    findings::check(case, alerts, &stretches, evidence, verdict);
    for (key, alert) in alerts.iter().enumerate() {
        groups.add(alert);
        for stretch in &stretches {
            groups.add_owed(Held::new(case, alert, stretch).check(key, verdict));
        }
    }
}

/// Whether a status is FIRING, or its partial finding is across.
fn fires(status: &RuleStatus) -> bool {
    status.status == State::Firing || status.partial.is_some_and(|partial| partial.across)
}

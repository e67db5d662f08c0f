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
mod verdict;

use std::collections::BTreeMap;

use rayon::prelude::*;
use safezone_coordinator::json::{RuleStatus, State};
use safezone_protocol::TICK_MS;

use self::case::{Alert, Case};
use self::cuts::Evidence;
use self::groups::Groups;
pub use self::leases::SLACK_MS;
pub use self::record::{
    Applied, Channel, FaultKind, FaultSpan, Lookup, Maintenance, Page, Record, Relabel, Sighting,
};
use self::scope::Scope;
use self::timeline::Stretch;
use self::timing::Held;
pub use self::verdict::{Broken, Counts, Excuse, Promise, Severity, Verdict};
use crate::oracle::{Key, Oracle};

/// How long a crossing or a recovery may go unreported.
pub const DEADLINE_MS: u64 = 3000;
const DEADLINE_TICKS: u64 = DEADLINE_MS / TICK_MS;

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
    verdict.sort();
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

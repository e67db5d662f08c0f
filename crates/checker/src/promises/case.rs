//! What is judged at one time: a rule over some of its sites, and the alerts that it has there.

use std::ops::Range;

use safezone_coordinator::json::RuleStatus;
use safezone_protocol::{Epoch, TICK_MS, Tick};

use super::scope::Scope;
use super::{DEADLINE_MS, DEADLINE_TICKS, FaultKind, FaultSpan, Promise, Record, Sighting, Verdict};
use crate::oracle::Oracle;

/// One rule of one configuration, over one scope.
pub struct Case<'a> {
    pub record: &'a Record,
    pub oracle: &'a Oracle<'a>,
    pub scope: Scope,
    /// The faults that concern the scope, with what follows from them.
    pub faults: Vec<FaultSpan>,
    /// The index of its configuration.
    config: usize,
    /// Whether the configuration before this one had the same rule.
    is_old: bool,
    /// Of the rule's own status, under any version of the rule, in order of time.
    sightings: Vec<&'a Sighting>,
}

/// A rule, or one of its groups.
pub struct Alert<'a> {
    pub name: String,
    /// Whether it is a group of a keyed rule.
    pub is_key: bool,
    /// Under any version of the rule, in order of time.
    pub sightings: Vec<&'a Sighting>,
}

impl Alert<'_> {
    /// Says what is wrong with one of its changes.
    pub fn describe(&self, seen: &Sighting, why: &str) -> String {
        format!("{} {}, epoch {}: {why}", self.name, seen.status.status, seen.status.epoch)
    }
}

impl<'a> Case<'a> {
    pub fn new(
        record: &'a Record,
        faults: &[FaultSpan],
        config: usize,
        oracle: &'a Oracle<'a>,
        scope: Scope,
        sightings: Vec<&'a Sighting>,
    ) -> Self {
        let mut earlier =
            config.checked_sub(1).into_iter().flat_map(|config| Oracle::of_config(&record.ledger, config));
        let is_old =
            config == 0 || earlier.any(|earlier| earlier.rule.fingerprint == oracle.rule.fingerprint);
        let mut faults = scope.faults(faults, &record.maintenance, oracle.lease_ms);
        faults.retain(|fault| !(is_old && matches!(fault.kind, FaultKind::Filling(_))));
        Self { record, oracle, scope, faults, config, is_old, sightings }
    }

    /// The version that statuses name its configuration by.
    pub fn version(&self) -> u64 {
        self.record.configs[self.config].version
    }

    /// The sightings of the rule's own status that name this version of it.
    pub fn own_sightings(&self) -> impl Iterator<Item = &'a Sighting> {
        self.sightings.iter().copied().filter(|seen| seen.status.rules_version == self.version())
    }

    /// The ticks in which this version was known to be running, and the clients were watching.
    pub fn judged_ticks(&self) -> Range<u64> {
        let Record { from_ms, until_ms, configs, .. } = self.record;
        let replaced_ms = configs.get(self.config + 1).map_or(u64::MAX, |next| next.asked_ms);
        Tick::at(configs[self.config].settled_ms.max(*from_ms)).0..Tick::at(replaced_ms.min(*until_ms)).0
    }

    /// The ticks before those, in which a leader may have been judging it over whichever sites were ready.
    pub fn changing_ticks(&self) -> Range<u64> {
        let asked_ms = self.record.configs[self.config].asked_ms.max(self.record.from_ms);
        (Tick::at(asked_ms.saturating_sub(self.oracle.lease_ms)) - DEADLINE_TICKS).0
            ..self.judged_ticks().start
    }

    /// Whether its `for` is a lease or more, so that it is judged only at heartbeats.
    pub fn is_slow(&self) -> bool {
        self.oracle.rule.for_ms >= self.oracle.lease_ms
    }

    /// How long after its wait a change may take.
    pub fn grace_ticks(&self) -> u64 {
        (if self.is_slow() { 2 * self.oracle.lease_ms } else { DEADLINE_MS }) / TICK_MS
    }

    /// From when a key's status no longer stands, although nothing has replaced it. A redefined rule starts afresh,
    /// and a store that went backward may have forgotten that the group ever fired. Clients see both in the rule's
    /// own status.
    pub fn lapses_at_ms(&self, status: &RuleStatus) -> Option<u64> {
        let ends_it = |own: &&&Sighting| {
            let is_redefined = !self.is_old && own.status.rules_version != status.rules_version;
            let mut outside = self.faults.iter().filter(|fault| fault.kind == FaultKind::OutsideModel);
            let is_new_term = Epoch(own.status.epoch).term() != Epoch(status.epoch).term();
            own.status.epoch > status.epoch
                && (is_redefined
                    || is_new_term
                        && outside.any(|fault| fault.touches(status.changed_at_unix_ms, own.at_ms)))
        };
        self.sightings.iter().find(ends_it).map(|own| own.at_ms)
    }

    /// Checks that no status waits for a site that has leave to be away, or that is not one of the rule's own.
    pub fn check_maintenance(&self, verdict: &mut Verdict) {
        let is_excused = |site: usize, at_ms: u64| {
            let mut leaves = self.record.maintenance.iter().filter(|leave| leave.site == site);
            let is_steady = || {
                !self.faults.iter().any(|fault| {
                    fault.kind == FaultKind::OutsideModel
                        && fault.touches(at_ms.saturating_sub(DEADLINE_MS), at_ms)
                })
            };
            self.scope.others.contains(&site)
                || leaves.any(|leave| {
                    leave.stored_ms + DEADLINE_MS < at_ms && at_ms + DEADLINE_MS < leave.until_ms
                }) && is_steady()
        };
        let wrong = self.own_sightings().filter(|seen| seen.is_current()).find_map(|seen| {
            let mut sites =
                seen.status.missing_sites.iter().filter_map(|name| name.strip_prefix("site-")?.parse().ok());
            Some((seen, sites.find(|site| is_excused(*site, seen.at_ms))?))
        });
        if let Some((seen, site)) = wrong {
            let evidence = format!("{} waits for site-{site}, which it need not", seen.status.rule);
            verdict.report(Promise::UncertainOnlyWithCause, seen.at_ms, evidence);
        }
    }
}

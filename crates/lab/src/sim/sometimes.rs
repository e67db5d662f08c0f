//! States that should sometimes occur. A sweep that never reaches one says nothing about it, however many seeds pass.
//!
//! They are recognized from messages and commits alone, so they hold the simulator to its reach whatever the kernel is like inside.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use clap::ValueEnum;
use safezone_protocol::message::FromSite;
use safezone_protocol::store::Stored;
use safezone_protocol::wire::SHEET_MARK;
use safezone_protocol::{Caveat, Change, Reason, SiteId, Status};
use safezone_rules::Subject;
use serde::{Deserialize, Serialize};

use super::{Feature, Generator};

/// A sweep of this many small fleets must reach every state that its features allow.
const SEEDS_TO_REACH_ALL: u64 = 2000;
/// So many groups firing at once are a storm.
const STORM: usize = 10;

/// A state that some runs reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
pub enum Sometimes {
    /// an alert is owed during a failover
    AlertOwedInFailover,
    /// a partial finding is across
    PartialFinding,
    /// lost input is noticed
    LostInput,
    /// a site turns most of its records away as late
    LateRecords,
    /// no record has a key
    NoKeys,
    /// the line into a coordinator is full
    LineFull,
    /// one of five coordinators takes over
    TakeoverAmongFive,
    /// the run ends with a coordinator still lost
    EndsWithMajority,
    /// a wait runs across a failover
    WaitAcrossFailover,
    /// a wait runs while a site is missing
    WaitWithSiteMissing,
    /// a key fires because it has gone silent
    SilentKeyFires,
    /// ten groups fire at once
    Storm,
    /// a rule with a stepped window fires
    SteppedWindowFires,
    /// a rule with an offset fires
    OffsetFires,
    /// a site has no room for a key, or finds it too long
    SiteHasNoRoom,
    /// a site has no credit for a key that it has room for
    KeyGivenUp,
    /// a rule is edited while it fires
    FiringRuleEdited,
    /// a rule is edited during a wait
    WaitingRuleEdited,
    /// the lease is edited while a rule fires
    LeaseEditedInIncident,
    /// a site's labels are edited while a rule fires
    LabelEditedInIncident,
    /// a clone of a site is noticed
    CloneNoticed,
    /// a retired site returns
    SiteReturns,
    /// a site sends a sheet with the sums of several rules
    SheetSent,
}

impl Sometimes {
    /// The features without which no seed can be expected to reach it.
    fn needs(self) -> &'static [Feature] {
        use Sometimes::*;
        match self {
            AlertOwedInFailover | PartialFinding | LostInput | LateRecords | LineFull | TakeoverAmongFive
            | EndsWithMajority | SiteReturns => &[],
            WaitAcrossFailover | WaitWithSiteMissing => &[Feature::Options],
            NoKeys | SilentKeyFires | Storm | SteppedWindowFires | OffsetFires => &[Feature::Customers],
            SiteHasNoRoom | KeyGivenUp => &[Feature::Customers, Feature::Bounds],
            FiringRuleEdited | LeaseEditedInIncident => &[Feature::Edits],
            WaitingRuleEdited | LabelEditedInIncident => &[Feature::Options, Feature::Edits],
            SheetSent => &[Feature::Customers],
            CloneNoticed => &[Feature::Clones],
        }
    }
}

impl fmt::Display for Sometimes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().and_then(|value| value.get_help().cloned()).ok_or(fmt::Error)?.fmt(f)
    }
}

/// The states that one run has reached.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reached {
    states: BTreeSet<Sometimes>,
    /// The sites that have said that they leave keys unwatched.
    crowded: BTreeSet<SiteId>,
    /// The sites that have been cloned.
    pub(super) cloned: BTreeSet<SiteId>,
}

impl Reached {
    /// Whether the run has reached a state.
    pub fn has(&self, state: Sometimes) -> bool {
        self.states.contains(&state)
    }

    pub(super) fn note(&mut self, state: Sometimes, holds: bool) {
        self.states.extend(holds.then_some(state));
    }

    pub(super) fn see_report(&mut self, site: SiteId, message: &FromSite) {
        let (FromSite::Report(report) | FromSite::Clock(_, Some(report))) = message else { return };
        // A frame begins with its length, and this one then with more than its mark.
        let is_sheet = |start: &[u8]| usize::from(start[0]) > SHEET_MARK.len() && start[1..] == SHEET_MARK;
        let mut chunks = report.ledgers.iter().map(|(_, it)| &it.chunk.bytes);
        self.note(Sometimes::SheetSent, chunks.any(|it| it.windows(1 + SHEET_MARK.len()).any(is_sheet)));
        if report.gaps.iter().any(|(_, gaps)| gaps.has(&Caveat::TooManyGroups)) {
            self.crowded.insert(site);
            self.states.insert(Sometimes::SiteHasNoRoom);
        }
    }

    /// The store has gone from `old` to `new`, in a run with this many coordinators.
    pub(super) fn see_commit(&mut self, old: &Stored, new: &Stored, coordinators: usize) {
        let firing =
            || old.alerts.iter().filter(|(_, state)| state.incident.is_some()).map(|(id, _)| id.rule);
        let waiting = || {
            old.alerts
                .iter()
                .filter(|(_, state)| state.pending_since().or(state.recovering_since()).is_some())
                .map(|(id, _)| id.rule)
        };
        if old.leader.is_some() && new.leader != old.leader {
            self.note(Sometimes::WaitAcrossFailover, waiting().next().is_some());
            self.note(Sometimes::TakeoverAmongFive, coordinators == 5);
        }
        self.note(Sometimes::Storm, firing().count() >= STORM);
        let is_incident = firing().next().is_some();
        if new.rules.version != old.rules.version {
            self.note(
                Sometimes::LeaseEditedInIncident,
                is_incident && new.rules.set.lease_ms() != old.rules.set.lease_ms(),
            );
            for difference in old.rules.set.diff(&new.rules.set) {
                let Subject::Rule(edited) = &difference.subject else { continue };
                self.note(Sometimes::FiringRuleEdited, firing().any(|rule| rule == *edited));
                self.note(Sometimes::WaitingRuleEdited, waiting().any(|rule| rule == *edited));
            }
        }
        if let Some(added) = new.fleet.sites.get(old.fleet.sites.len()) {
            self.note(Sometimes::SiteReturns, old.fleet.sites.iter().any(|member| member.name == added.name));
        }
        if is_incident && new.fleet.version != old.fleet.version {
            let mut sites = old.fleet.sites.iter().zip(&new.fleet.sites);
            self.note(Sometimes::LabelEditedInIncident, sites.any(|(old, new)| old.labels != new.labels));
        }
    }

    /// A change has been committed, which has left the store as `stored`.
    pub(super) fn see_change(&mut self, change: &Change, stored: &Stored) {
        match &change.status {
            Status::Safe(_) => {}
            Status::Firing(decision) => {
                let Some(rule) = stored.rules.set.rules().iter().find(|rule| rule.name == change.rule) else {
                    return;
                };
                let is_silent = !change.group.is_empty()
                    && decision.value == Some(0.0)
                    && decision.sums.iter().all(|sum| *sum == 0);
                self.note(Sometimes::SilentKeyFires, rule.is_keyed() && is_silent);
                self.note(
                    Sometimes::SteppedWindowFires,
                    rule.windows.iter().any(|window| window.step_ticks > 1),
                );
                self.note(Sometimes::OffsetFires, rule.windows.iter().any(|window| window.offset_ticks > 0));
            }
            Status::Uncertain { reason, partial, .. } => {
                self.note(Sometimes::PartialFinding, partial.as_ref().is_some_and(|partial| partial.across));
                match reason {
                    Reason::MissingSites => {
                        let mut states = stored.alerts.iter().filter(|(id, _)| id.rule == change.rule);
                        self.note(
                            Sometimes::WaitWithSiteMissing,
                            states.any(|(_, state)| {
                                state.pending_since().or(state.recovering_since()).is_some()
                            }),
                        );
                    }
                    Reason::DuplicateSite(site) => {
                        self.note(Sometimes::CloneNoticed, self.cloned.contains(site))
                    }
                    Reason::Incomplete(_, Caveat::LostInput) => self.note(Sometimes::LostInput, true),
                    Reason::LateRecords(_) => self.note(Sometimes::LateRecords, true),
                    Reason::NoKeys(_) => self.note(Sometimes::NoKeys, true),
                    Reason::Incomplete(_, Caveat::TooManyGroups) => {
                        self.note(Sometimes::KeyGivenUp, self.crowded.is_empty())
                    }
                    _ => {}
                }
            }
        }
    }
}

/// In how many runs of a sweep each state was reached.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    runs: u64,
    counts: BTreeMap<Sometimes, u64>,
}

impl Coverage {
    /// Counts one more run.
    pub fn add(&mut self, reached: &Reached) {
        self.runs += 1;
        reached.states.iter().for_each(|state| *self.counts.entry(*state).or_default() += 1);
    }

    /// How many runs reached a state.
    pub fn count(&self, state: Sometimes) -> u64 {
        self.counts.get(&state).copied().unwrap_or(0)
    }

    /// Fails if no run reached some state, although there were enough of them and the generator can draw it.
    pub fn check(&self, generator: &Generator) -> anyhow::Result<()> {
        // Dense seeds have no window that is long enough to move in steps.
        let left_out = generator.is_dense.then_some(Sometimes::SteppedWindowFires);
        let is_drawn = |state: &&Sometimes| {
            Some(**state) != left_out
                && (generator.has_families || **state != Sometimes::SheetSent)
                && !state.needs().iter().any(|feature| generator.without.contains(feature))
        };
        let mut missed =
            Sometimes::value_variants().iter().filter(is_drawn).filter(|state| self.count(**state) == 0);
        let is_of_one_kind = generator.is_large
            || generator.is_crowded
            || generator.is_never_whole
            || generator.is_rolling
            || generator.is_still
            || generator.has_gaps
            || generator.has_wrong_clocks
            || generator.has_restores
            || generator.has_backlogs
            || generator.has_tables;
        match missed.next().filter(|_| self.runs >= SEEDS_TO_REACH_ALL && !is_of_one_kind) {
            Some(state) => anyhow::bail!(
                "in none of {} seeds did it happen that {state}. Either the generator has lost its reach, or the state no longer exists",
                self.runs
            ),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "of {} seeds, in so many:", self.runs)?;
        Sometimes::value_variants()
            .iter()
            .try_for_each(|state| write!(f, "\n{:>8}  {state}", self.count(*state)))
    }
}

//! The running rules: a monitor for each rule and each set of its sites.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::Rule;

use super::grouped::{GroupedRule, ScopePart};
use super::handover::Handovers;
use super::stopwatch::Stopwatch;
use super::view::FixedView;
use crate::message::{Aim, RuleIndex};
use crate::monitor::ledger::{LedgerMonitor, Lister};
use crate::monitor::plain::PlainMonitor;
use crate::monitor::{Monitor, Prover, Scope};
use crate::policy::Tuner;
use crate::policy::ledger::LedgerPolicy;
use crate::sites::{Blindness, SiteTracker};
use crate::status::Verdict;
use crate::{AlertId, Now, SiteId};

/// One rule over one scope.
#[derive(Clone, Debug)]
pub(super) struct Monitored {
    pub scope: usize,
    pub kind: Kind,
}

/// The kernel with one of its two provers, and the policy's notes on it.
#[derive(Clone, Debug)]
pub(super) enum Kind {
    Plain(Box<Plain>),
    Keyed(Box<Keyed>),
}

#[derive(Clone, Debug)]
pub(super) struct Plain {
    pub monitor: PlainMonitor,
    pub tuner: Tuner,
    /// The version of the plan that last set the monitor's method.
    pub version: u64,
    /// What the sites that are about to be polled should keep floors for.
    pub aim: Option<Aim>,
    pub stopwatch: Stopwatch,
}

#[derive(Clone, Debug)]
pub(super) struct Keyed {
    pub monitor: LedgerMonitor,
    pub policy: LedgerPolicy,
}

impl Monitored {
    pub fn keyed(&self) -> Option<&Keyed> {
        if let Kind::Keyed(it) = &self.kind { Some(it) } else { None }
    }

    pub fn keyed_mut(&mut self) -> Option<&mut Keyed> {
        if let Kind::Keyed(it) = &mut self.kind { Some(it) } else { None }
    }

    pub fn monitor(&self) -> &Monitor<dyn Prover> {
        match &self.kind {
            Kind::Plain(plain) => &plain.monitor,
            Kind::Keyed(it) => &it.monitor,
        }
    }

    pub fn monitor_mut(&mut self) -> &mut Monitor<dyn Prover> {
        match &mut self.kind {
            Kind::Plain(plain) => &mut plain.monitor,
            Kind::Keyed(it) => &mut it.monitor,
        }
    }

    pub fn plain(&self) -> Option<&Plain> {
        if let Kind::Plain(plain) = &self.kind { Some(plain) } else { None }
    }

    /// With the index of its scope.
    pub fn plain_mut(&mut self) -> Option<(&mut Plain, usize)> {
        if let Kind::Plain(plain) = &mut self.kind { Some((plain, self.scope)) } else { None }
    }
}

/// One rule, and its monitors.
#[derive(Clone, Debug)]
pub(super) struct RunningRule {
    pub rule: Arc<Rule>,
    /// One, or one for each group of site labels.
    pub monitored: Vec<Monitored>,
    /// For each of the rule's sites, its place in `monitored`. Empty if there is just one.
    places: BTreeMap<SiteId, usize>,
    /// The status of the rule itself, if it has groups.
    pub own: Option<GroupedRule>,
    /// That of all its regions together. See [`Self::share_blindness`].
    pub blindness: Blindness,
    /// It has one if it lists limits.
    pub lister: Option<Lister>,
    /// Any edit ends them.
    pub handovers: Handovers,
    /// Whether it is judged by [errands](super::lending). While one is under way, this only stands in for it, and has no monitors.
    pub is_apart: bool,
    /// What is served of it, if the sites may have changed since it was last judged.
    pub fixed_view: Option<FixedView>,
}

impl RunningRule {
    pub fn new(rule: Arc<Rule>, monitored: Vec<Monitored>, scopes: &[Scope]) -> Self {
        let regions = monitored.iter().enumerate().filter(|_| monitored.len() > 1);
        let places =
            regions.flat_map(|(place, it)| scopes[it.scope].members.iter().map(move |site| (*site, place)));
        let own = rule.is_grouped().then(GroupedRule::default);
        let (blindness, lister, handovers, is_apart, fixed_view) = Default::default();
        Self {
            rule,
            places: places.collect(),
            monitored,
            own,
            blindness,
            lister,
            handovers,
            is_apart,
            fixed_view,
        }
    }

    /// The place of the monitor that a site counts for, if any.
    pub fn place_of(&self, site: SiteId, scopes: &[Scope]) -> Option<usize> {
        match &self.monitored[..] {
            [only] => scopes[only.scope].members.binary_search(&site).is_ok().then_some(0),
            _ => self.places.get(&site).copied(),
        }
    }

    /// The monitor that a site counts for, if any.
    pub fn monitored_at(&mut self, site: SiteId, scopes: &[Scope]) -> Option<&mut Monitored> {
        self.place_of(site, scopes).map(|place| &mut self.monitored[place])
    }

    fn index(&self) -> Option<RuleIndex> {
        Some(self.monitored.first()?.monitor().index())
    }

    /// Records without a key may move from region to region, each of which would be blind only after its idle sites' next
    /// heartbeat. So while no site at all has a key, a region is blind as soon as it has such records.
    /// See `a_rule_stays_blind_while_its_records_without_a_field_move_between_regions`.
    pub fn share_blindness(&mut self, now: Now, sites: &SiteTracker, scopes: &mut [Scope]) {
        let Some(index) = self.index() else { return };
        let regions = self.monitored.iter().map(|it| it.scope);
        if regions.len() == 1 || !regions.clone().any(|region| scopes[region].may_lack_keys(index)) {
            self.blindness = Blindness::default();
            return;
        }
        let present = Vec::from_iter(regions.clone().flat_map(|region| &scopes[region].present).copied());
        sites.update_blindness(now, &mut self.blindness, &present);
        if self.blindness.is_confirmed(index) == Some(true) {
            regions.for_each(|region| scopes[region].confirm_keyless(index));
        }
    }

    /// The change of a grouped rule itself after a step, in which its groups had these changes.
    pub fn own_change(
        &mut self,
        scopes: &[Scope],
        changes: &[(AlertId, Verdict)],
        has_judged: bool,
    ) -> Option<Verdict> {
        let own = self.own.as_mut()?;
        own.note_changes(&self.rule, changes);
        let parts = self.monitored.iter().map(|it| {
            let (monitor, keyed) = (it.monitor(), it.keyed().map(|keyed| &keyed.monitor));
            Some(ScopePart {
                labels: monitor.names().labels(),
                scope: &scopes[it.scope],
                summary: monitor.summary()?,
                keyed,
            })
        });
        own.publish(&parts.collect::<Option<Vec<_>>>()?, has_judged)
    }

    /// Whether every one of its monitors has a status.
    pub fn is_ready(&self) -> bool {
        self.monitored.iter().all(|monitored| monitored.monitor().summary().is_some())
    }

    pub fn is_interrupted(&self) -> bool {
        self.monitored.iter().any(|monitored| monitored.monitor().is_interrupted())
    }
}

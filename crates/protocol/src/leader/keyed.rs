//! A keyed rule over one scope: the kernel's monitor and its policy, in the leader's terms.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::{GroupBy, GroupKey, Rule};

use super::grouped::Summary;
use crate::advice::Adviser;
use crate::cadence::Cadence;
use crate::message::RuleIndex;
use crate::message::keyed::KeyedOrder;
use crate::monitor::Scope;
use crate::monitor::keyed::KeyedMonitor;
use crate::policy::keyed::{Advice, KeyedPolicy};
use crate::store::AlertState;
use crate::timing::Schedule;
use crate::{AlertId, Bounds, Cut, Group, GroupView, Now, SiteId, Status};

/// What the monitors of one layout are made from.
#[derive(Clone, Copy)]
pub(super) struct Setting<'a> {
    /// Higher than that of any earlier layout in this term, and unlike any of another term.
    pub session: u64,
    pub schedule: Schedule,
    pub bounds: Bounds,
    /// The alerts' states in the store.
    pub saved: &'a BTreeMap<AlertId, AlertState>,
}

#[derive(Clone, Debug)]
pub(super) struct MonitoredKeys {
    /// The labels that its sites have in common, of those in the rule's `by`.
    pub labels: Group,
    pub scope: usize,
    pub monitor: KeyedMonitor,
    policy: KeyedPolicy,
    members: Vec<SiteId>,
    rule: Arc<Rule>,
    deadline_ms: u64,
    /// Whether the last step started or stopped its firing.
    is_news: bool,
}

impl MonitoredKeys {
    pub fn new(
        (rule, index, lease_ms): (Arc<Rule>, RuleIndex, u64),
        (labels, scope, members): (Group, usize, Vec<SiteId>),
        setting: Setting<'_>,
    ) -> Self {
        let Setting { session, schedule, bounds, saved } = setting;
        let own = saved.range(AlertId::of_rule(&rule.name)..).take_while(|(id, _)| id.rule == rule.name);
        let saved = own.filter_map(|(id, state)| Some((key_of(&rule, &labels, id)?, *state))).collect();
        let monitor = KeyedMonitor::new(
            (rule.clone(), index, lease_ms),
            (schedule, bounds),
            (session, members.len()),
            saved,
        );
        let deadline_ms = Cadence::of(&rule, lease_ms, schedule).deadline_ms;
        Self {
            labels,
            scope,
            members,
            monitor,
            policy: KeyedPolicy::new(),
            rule,
            deadline_ms,
            is_news: false,
        }
    }

    /// Takes over from the same groups' monitor from before a change of rules or fleet.
    pub fn succeed(&mut self, old: Self) {
        self.monitor.succeed(old.monitor, self.members == old.members);
    }

    /// Whether a stored state is that of one of its groups.
    pub fn claims(&self, id: &AlertId) -> bool {
        key_of(&self.rule, &self.labels, id).is_some()
    }

    /// Steps the monitor, and adds what has changed to `changes` and `states`.
    pub fn judge(
        &mut self,
        now: Now,
        scope: &Scope,
        changes: &mut Vec<(AlertId, Status)>,
        states: &mut Vec<(AlertId, Option<AlertState>)>,
    ) {
        let firing = |monitor: &KeyedMonitor| monitor.summary().map(|summary| summary.firing);
        let before = firing(&self.monitor);
        let changed = self.monitor.step(now, scope);
        self.is_news = before != firing(&self.monitor);
        changes.extend(changed.statuses.into_iter().map(|(key, status)| (self.id_of(&key), status)));
        states.extend(changed.states.into_iter().map(|(key, state)| (self.id_of(&key), state)));
    }

    /// Lets the policy advise the monitor, and says which orders that takes.
    pub fn take_advice(&mut self, now: Now, scope: &Scope, adviser: Option<&Adviser>) -> Advice {
        match adviser {
            Some(adviser) => self.policy.defer_to(adviser, now, &mut self.monitor, scope),
            None => self.policy.step(now, &mut self.monitor, scope),
        }
    }

    pub fn order_for(&self, site: SiteId) -> KeyedOrder {
        self.monitor.order_for(site, self.policy.stance_for(site))
    }

    /// Roughly how many records a site's window had at its last update.
    pub fn records_at(&self, site: SiteId) -> Option<u64> {
        let size = self.monitor.streams().get(site)?.last()?.size;
        #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is from 1 to 2^64")]
        Some(if size == 0 { 0 } else { libm::exp2(f64::from(size) / 4.0) as u64 })
    }

    /// The groups that fire or are pending, whose sums the sites push anyway. There are none while a round is open.
    pub fn groups(&self) -> impl Iterator<Item = GroupView> {
        let (monitor, tick) = (&self.monitor, self.monitor.tick());
        let slots = if monitor.covered_through() == Some(tick) { self.rule.key_limits.max_groups } else { 0 };
        (0..slots).filter(|&slot| monitor.has_alert(slot) && monitor.is_cut(slot)).map(move |slot| {
            GroupView {
                id: self.id_of(monitor.table().key(slot)),
                tick,
                sums: monitor.table().sums(slot).to_vec(),
                estimate: None,
            }
        })
    }

    /// What its groups come to, once that is known.
    pub fn summary<'a>(&'a self, scope: &'a Scope) -> Option<Summary<'a>> {
        let summary = self.monitor.summary()?;
        Some(Summary {
            reason: summary.reason.as_ref(),
            missing: &scope.missing,
            firing: summary.firing,
            is_news: self.is_news,
            cut: summary.cut.as_ref().map(|cut| Box::new(|| cut.clone()) as Box<dyn Fn() -> Arc<Cut>>),
        })
    }

    /// The instant of the fleet's time until which its statuses may be served.
    pub fn valid_until_unix_ms(&self) -> Option<u64> {
        self.monitor.summary()?;
        Some(self.monitor.covered_through()?.end_ms() + self.deadline_ms)
    }

    /// The alert of a key: the entries of `by` in order, with the key's values for fields and the scope's for labels.
    fn id_of(&self, key: &GroupKey) -> AlertId {
        let (mut values, mut labels) = (key.values(), self.labels.0.iter());
        let entry = |(entry, name): (&GroupBy, &String)| {
            let value = if entry.field().is_some() {
                values.next()
            } else {
                labels.next().map(|(_, value)| &**value)
            };
            (name.clone(), value.unwrap_or_default().to_owned())
        };
        let group = Group(self.rule.by.iter().zip(&self.rule.by_names).map(entry).collect());
        AlertId { rule: self.rule.name.clone(), group }
    }
}

/// The key of a stored alert, if it is one of this rule's over the sites with these labels.
///
/// The rule may have been redefined since. The alert then starts afresh, and clients hear what has become of it.
fn key_of(rule: &Rule, labels: &Group, id: &AlertId) -> Option<GroupKey> {
    let entries = || rule.by.iter().zip(&id.group.0);
    let is_own = id.rule == rule.name
        && id.group.0.iter().map(|(name, _)| name).eq(&rule.by_names)
        && entries().filter(|(entry, _)| entry.field().is_none()).map(|(_, label)| label).eq(&labels.0);
    is_own.then(|| {
        GroupKey::new(entries().filter(|(entry, _)| entry.field().is_some()).map(|(_, (_, value))| value))
    })
}

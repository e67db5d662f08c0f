//! What a replica answers: the stored changes, for as long as the leader's read lease vouches for them.
//!
//! No status is decided here. The lease adds only what moves without a change, such as the age of the evidence.

mod rule;

use std::collections::{BTreeSet, HashMap};

use safezone_protocol::timing::{CUT_DEADLINE_MS, PATIENCE_MS, READ_LEASE_MS};
use safezone_protocol::{Epoch, Group, KeyLease, View};
use safezone_rules::Rule;

pub use self::rule::{DetachedRule, ServedRule};
use crate::json::{RuleStatus, State, Subject};
use crate::{LocalCopy, Published};

/// How long after a term's first change its first cuts have been stored, although a site does not answer.
const FIRST_CUTS_MS: u64 = CUT_DEADLINE_MS + PATIENCE_MS;

/// A copy of the store, and the read lease that covers it.
pub struct Leased<'a> {
    /// The read lease.
    pub view: &'a View,
    /// The copy.
    pub copy: &'a LocalCopy,
}

/// What a fresh stream of events begins with.
pub struct InForce {
    /// The changes that are in force, in no order.
    pub changes: Vec<Published>,
    /// The rules that the leader has yet to judge. Their changes are the last that are known, and none of those is SAFE.
    pub unjudged: Vec<String>,
}

impl<'a> Leased<'a> {
    /// The two together, if the lease is of the copy's term, names no later change, and still holds at `unix_ms`.
    pub fn new(view: &'a View, copy: &'a LocalCopy, unix_ms: u64) -> Option<Self> {
        let is_covered =
            copy.stored.term == view.term && copy.stored.epoch >= view.epoch && !copy.is_astray();
        (is_covered && unix_ms < view.until_unix_ms).then_some(Self { view, copy })
    }

    /// One key's status under a lease of its own, if the copy has the one that the leader vouches for.
    pub fn key(lease: &KeyLease, copy: &LocalCopy, group: &Group, unix_ms: u64) -> Option<RuleStatus> {
        let status = Leased::new(&lease.view, copy, unix_ms)?.rules().next()?.look_up(group)?;
        let is_across = status.status == State::Firing || status.partial.as_ref().is_some_and(|it| it.across);
        ((status.status != State::Uncertain, is_across) == (lease.is_certain, lease.is_across))
            .then_some(status)
    }

    /// One rule, if it has a status yet.
    pub fn rule(&self, rule: &'a Rule) -> Option<ServedRule<'a>> {
        ServedRule::new(
            rule,
            self.view.rules.iter().find(|live| live.name == rule.name)?,
            self.view,
            self.copy,
        )
    }

    /// All the rules that have a status, in the file's order.
    pub fn rules(&self) -> impl Iterator<Item = ServedRule<'a>> + use<'a> {
        let Self { view, copy } = *self;
        let live: HashMap<_, _> = view.rules.iter().map(|live| (&live.name, live)).collect();
        let rules = copy.stored.rules.set.rules().iter();
        rules.filter_map(move |rule| ServedRule::new(rule, live.get(&rule.name)?, view, copy))
    }

    /// The changes that are in force. None while the groups of a rule that the lease leaves out are being stored: that
    /// rule's own change comes after theirs, so its stored status may be seconds out of date. None also while the
    /// leader [awaits its first cuts](Self::awaits_first_cuts).
    pub fn in_force(&self) -> Option<InForce> {
        let names = self.copy.stored.rules.set.rules().iter().map(|rule| &rule.name);
        let inherited = self.view.rules.iter().filter(|live| live.is_inherited());
        let inherited = BTreeSet::from_iter(inherited.map(|live| live.name.as_str()));
        let unjudged = names.filter(|name| !self.is_judged(name) && !inherited.contains(name.as_str()));
        let unjudged = BTreeSet::from_iter(unjudged);
        if self.is_storing_groups() || (!unjudged.is_empty() && self.awaits_first_cuts()) {
            return None;
        }
        let of_others = self.copy.in_force().filter(|last| !inherited.contains(last.rule()));
        let of_inherited = inherited.iter().flat_map(|rule| self.copy.statuses.notable_of(rule));
        let changes = of_others.chain(of_inherited).cloned().collect();
        Some(InForce { changes, unjudged: unjudged.into_iter().cloned().collect() })
    }

    fn is_judged(&self, rule: &str) -> bool {
        self.copy.statuses.of_rule(rule).is_some_and(|own| own.stamp().term == self.view.term)
    }

    /// Whether the lease leaves out a rule because its groups' changes are being stored.
    pub fn is_storing_groups(&self) -> bool {
        let history = &self.copy.history;
        let newest =
            history.newest_first().next().map(|last| last.stamp()).filter(|it| it.term == self.view.term);
        // Every commit has some changes of each rule that has any waiting.
        let last_record = history.newest_first().take_while(|past| Some(past.stamp()) == newest);
        let of_groups = last_record.filter(|past| past.0.nth() == 0 && past.is_of_a_group());
        let mut changing = BTreeSet::from_iter(of_groups.map(Published::rule));
        self.view.rules.iter().for_each(|live| _ = changing.remove(live.name.as_str()));
        changing.iter().any(|rule| self.is_judged(rule))
    }

    /// Whether a takeover or an edit is so recent that a rule with no status may only be waiting for a slow site. One that
    /// takes longer, as in a flood, must not hold up the other rules' events.
    fn awaits_first_cuts(&self) -> bool {
        let LocalCopy { stored, history, .. } = self.copy;
        let start = Epoch::start_of(self.view.term);
        // Both times are by the leader's clock.
        let is_recent = |at_ms: u64| self.view.until_unix_ms < at_ms + FIRST_CUTS_MS + READ_LEASE_MS;
        let first = history.change(Epoch(start.0 + 1));
        let is_new = stored.epoch <= start || first.is_some_and(|it| is_recent(it.like().at_unix_ms));
        // An edit's commit ends the statuses of the rules that it redefines, and their next come with a later commit.
        let edit = self.copy.edits().into_iter().find(|edit| edit.subject == Subject::Rules);
        is_new || edit.is_some_and(|it| it.at_unix_ms <= self.view.until_unix_ms && is_recent(it.at_unix_ms))
    }
}

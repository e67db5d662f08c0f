//! Changing a running monitor, so that an edit costs nothing for the keys and the sites that it leaves alone.

use std::sync::Arc;

use safezone_rules::Rule;
use safezone_rules::table::Limits;

use super::{Monitor, Names, Prover};
use crate::message::RuleIndex;
use crate::monitor::scope::Scope;
use crate::{AlertId, Now, Reason, SiteId, Tick};

/// How an edit changes the sites of a monitor. The lists are sorted.
#[derive(Clone, Debug)]
pub(crate) struct Regrouping {
    pub stay: Vec<SiteId>,
    pub added: Vec<SiteId>,
    pub removed: Vec<SiteId>,
    /// Whether it only adds sites that are new to the fleet. Those count from the next judged tick, which spares the others
    /// a cut. Any other change is cut at once, so that an alert moves with its site.
    pub only_grows: bool,
    /// Names the streams of the sites that are added.
    pub session: u64,
}

impl Regrouping {
    pub fn between(old: &Scope, new: &Scope, session: u64) -> Self {
        let is_in = |scope: &Scope, site: &SiteId| scope.members.binary_search(site).is_ok();
        let (stay, added): (_, Vec<SiteId>) = new.members.iter().partition(|site| is_in(old, site));
        let removed: Vec<_> = old.members.iter().copied().filter(|site| !is_in(new, site)).collect();
        let is_new = |site: &SiteId| site.index() >= old.fleet.sites.len();
        let only_grows = removed.is_empty() && added.iter().all(is_new);
        Self { stay, added, removed, only_grows, session }
    }

    pub fn changes_nothing(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Its rule has this place in the file now, and may differ in what no status depends on.
    pub fn follow_rule(&mut self, rule: Arc<Rule>, index: RuleIndex) {
        self.subject.names = Names::new(rule, self.subject.names.labels().clone());
        self.subject.index = index;
        self.prover.renumber(index);
    }

    /// Its rule's table has been edited. An alert whose limit has changed goes on as after any edit of a limit, and no
    /// other key is touched. An interrupted step ends under the limits that it began with.
    pub fn follow_limits(&mut self, now: Now, limits: Limits, scope: &Scope) {
        if let Some(rest) = &mut self.interrupted {
            rest.next_limits = Some(limits);
            return;
        }
        if limits.has_table_of(&self.subject.limits) {
            return;
        }
        if let Some(Reason::StoreBehind(site)) = self.blindness
            && self.rule().lists_limits()
        {
            self.mended_rows = Some((site, now.tick()));
        }
        // A restart or an heir looks back, and would judge those ticks by the new limits.
        self.start_no_wait_before(self.watermark().unwrap_or_default().min(now.tick() - 1));
        self.keys.rules.follow(limits.clone(), now.tick() - 1, self.subject.cadence);
        self.subject.limits = limits;
        for slot in Vec::from_iter(self.keys.watches().map(|(slot, _)| slot)) {
            let old = self.keys.rules.of(slot).own_limit();
            self.keys.rules.note(slot, self.prover.key(slot));
            if let Some(rule) = Some(self.keys.rules.of(slot)).filter(|it| it.own_limit() != old).cloned() {
                self.keys.watch(slot, None).follow_limit(&rule, now.tick() - 1);
            }
        }
        self.needs = self.find_needs(scope);
    }

    /// Its rule is [on trial](Rule::is_on_trial). The alerts that pass a test may page on their next cut, and the others not.
    pub fn confirm(&mut self, scope: &Scope, is_confirmed: impl Fn(&AlertId) -> bool) {
        if self.is_interrupted() {
            return;
        }
        let id = |slot| self.subject.names.id_of(self.prover.key(slot));
        let turning = (self.keys.alerts())
            .filter(|(slot, it)| it.alert.is_on_trial == id(*slot).is_some_and(|id| is_confirmed(&id)));
        let turning = Vec::from_iter(turning.map(|(slot, _)| slot));
        for slot in &turning {
            self.keys.watch(*slot, None).reconsider(|alert| alert.is_on_trial = !alert.is_on_trial);
        }
        if !turning.is_empty() {
            self.needs = self.find_needs(scope);
        }
    }

    /// Its keys had other sites until this tick, or other limits.
    pub fn start_no_wait_before(&mut self, tick: Tick) {
        self.subject.watched_since = self.subject.watched_since.max(tick);
    }

    /// Goes on over the sites of `scope`. The statuses stand for as long as they would have, and the next judged tick is
    /// over the new sites. Until now the value was that of others, so no wait is dated back.
    pub fn regroup(&mut self, now: Now, change: &Regrouping, scope: &Scope) {
        self.start_no_wait_before(scope.fleet.regrouped.clamp(now.tick() - 1, now.tick()));
        self.prover.regroup(now, change, scope);
        self.needs = self.find_needs(scope);
    }
}

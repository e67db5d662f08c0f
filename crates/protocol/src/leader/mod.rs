//! One term of leadership.
//!
//! Each step runs the same round: lose the sites that are past a lease or a deadline, judge the finished cuts,
//! plan the coming beat, send the order, chase the late, store the changes, and give the word.

mod gathering;
mod orders;
mod plan;
mod proof;
mod purse;
mod reports;
mod verdict;
mod view;
mod watch;

use std::sync::Arc;

use safezone_rules::RuleSet;

use self::orders::Orders;
use self::purse::{Expense, Purse};
use self::verdict::Said;
use self::watch::Watch;
use crate::outbox::Outbox;
use crate::publish::Publisher;
use crate::sites::{Doubts, SiteTracker};
use crate::store::{Fleet, Rules, Stored};
use crate::timing::{CUT_DEADLINE_MS, Distance, Schedule};
use crate::{Caveat, CoordinatorId, Now, Reason, SiteId, Status, Term, Tick, View};

/// How often the site tracker is gone through for leases and late sites.
const LIVENESS_CHECK_MS: u64 = 30;

/// A candidate waits this long before it asks the sites, since a healthy store answers sooner.
const QUICK_CLAIM_MS: u64 = 20;

/// After this long, a candidate's cut is too old to use.
const STALE_CLAIM_MS: u64 = CUT_DEADLINE_MS / 2;

/// A leader that has not stepped for this long may have slept through a beat.
const PAUSE_MS: u64 = 1_000;

#[derive(Debug)]
pub(crate) struct Leader {
    me: CoordinatorId,
    term: Term,
    /// False while the claim is with the store. A candidate only gathers its first cut.
    claimed: bool,
    /// What the candidacy assumed of the store, and when it began.
    assumed: (Stored, u64),
    rules: Rules,
    fleet: Arc<Fleet>,
    schedule: Schedule,
    sites: SiteTracker,
    liveness_check_ms: u64,
    doubts: Doubts,
    /// One for each rule, in the rule set's order.
    watches: Vec<Watch>,
    /// The beat that is being covered: the coming one, until just before the next.
    beat: Tick,
    purse: Purse,
    orders: Orders,
    publisher: Publisher,
    stepped_ms: u64,
    /// The last tick that passed in a pause. No word is given until it has been cut.
    slept_through: Tick,
}

impl Leader {
    /// A candidate for `term`. `last_view` is the last word of the leader before it.
    pub fn new(
        now: Now,
        me: CoordinatorId,
        term: Term,
        distance: Distance,
        stored: &Stored,
        last_view: Option<&View>,
    ) -> Self {
        let epoch = last_view.map_or(stored.epoch, |view| view.epoch.max(stored.epoch));
        // A leader that missed everyone may have been cut off itself, and a candidate needs someone to ask.
        let missing = last_view.map(|view| &view.missing[..]);
        let missing = missing.filter(|missing| missing.len() < stored.fleet.members().count()).unwrap_or(&[]);
        let mut leader = Self {
            me,
            term,
            claimed: false,
            assumed: (Stored { epoch, ..stored.clone() }, now.steady_ms),
            rules: stored.rules.clone(),
            fleet: stored.fleet.clone(),
            schedule: Schedule::new(stored.rules.set.lease_ms(), distance),
            sites: SiteTracker::new(now, stored, missing),
            liveness_check_ms: 0,
            doubts: Doubts::default(),
            watches: stored.rules.set.rules().iter().map(|rule| Watch::new(rule.clone(), None)).collect(),
            beat: Tick(0),
            purse: Purse::full(now),
            orders: Orders::after(0, stored.rules.set.source()),
            publisher: Publisher::new(now, me, term, stored),
            stepped_ms: now.steady_ms,
            slept_through: Tick(0),
        };
        leader.cut_everything(now);
        leader
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn is_claimed(&self) -> bool {
        self.claimed
    }

    /// How many sites a candidate has heard from, and how many it has asked.
    pub fn sites_heard(&self) -> (usize, usize) {
        let heard = self.sites.present().filter(|site| self.sites.has_heard(*site));
        (heard.count(), self.sites.present().count())
    }

    fn has_stood_too_long(&self, now: Now) -> bool {
        now.steady_ms > self.assumed.1 + STALE_CLAIM_MS
    }

    pub fn is_out_of_epochs(&self) -> bool {
        self.publisher.is_exhausted()
    }

    /// The claim is durable. The candidate's cut stands if it is fresh and the last leader did nothing meanwhile.
    pub fn handle_claimed(&mut self, now: Now, stored: &Stored, last_view: Option<&View>) {
        let (assumed, _) = &self.assumed;
        let unchanged = (assumed.epoch, assumed.rules.version, assumed.rules.set.digest(), &assumed.fleet)
            == (
                stored.epoch.max(assumed.epoch),
                stored.rules.version,
                stored.rules.set.digest(),
                &stored.fleet,
            )
            && assumed.marks == stored.marks;
        if !unchanged || self.has_stood_too_long(now) {
            *self = Self::new(now, self.me, self.term, self.schedule.distance, stored, last_view);
        }
        self.claimed = true;
        self.sites.set_claimed(self.term);
        self.orders.announce();
    }

    /// The commit in flight is durable.
    pub fn handle_committed(&mut self, now: Now, outbox: &mut Outbox) {
        let Some(commit) = self.publisher.committed() else { return };
        if commit.rules.is_some() || commit.fleet.is_some() {
            self.reconfigure(now, commit.rules, commit.fleet);
        }
        self.step(now, outbox);
    }

    pub fn handle_link_up(&mut self, now: Now, site: SiteId) {
        self.sites.handle_link_up(now, site);
    }

    pub fn sites_mut(&mut self) -> &mut SiteTracker {
        &mut self.sites
    }

    /// There is a new way to reach sites, so the absent need not wait their turn to be probed.
    pub fn probe_absent(&mut self) {
        self.sites.probe_absent();
    }

    /// Some standby does not hear the heartbeat, and has only the store to go by.
    pub fn show_life(&mut self) {
        self.publisher.show_life();
    }

    /// Whether no site is missing, and none is late for a cut.
    pub fn reaches_all_sites(&self, now: Now) -> bool {
        let mut gatherings = self.watches.iter().flat_map(|watch| &watch.gatherings);
        self.doubts.missing.is_empty() && gatherings.all(|cut| now.steady_ms < cut.late_ms)
    }

    pub fn apply_rules(&mut self, set: Arc<RuleSet>) -> u64 {
        self.publisher.set_rules(set)
    }

    pub fn apply_fleet(&mut self, fleet: Arc<Fleet>) {
        self.publisher.set_fleet(fleet);
    }

    pub fn request_cut(&mut self, now: Now, rule: &str) -> bool {
        let Some(index) = self.watches.iter().position(|watch| watch.rule.name == rule) else { return false };
        let (watch, tick) = (&self.watches[index], now.tick() - 1);
        if watch.is_paced() || !watch.gatherings.is_empty() || watch.last_cut >= tick {
            return true;
        }
        let affordable = self.affords(tick, Expense::Cut);
        if affordable {
            self.ask(now, index, tick);
        }
        affordable
    }

    pub fn step(&mut self, now: Now, outbox: &mut Outbox) {
        let standing_ms = now.steady_ms - self.assumed.1;
        if !self.claimed && !(QUICK_CLAIM_MS..STALE_CLAIM_MS).contains(&standing_ms) {
            return;
        }
        if now.steady_ms > std::mem::replace(&mut self.stepped_ms, now.steady_ms) + PAUSE_MS {
            // The cuts that were under way are stale, and it is not the sites that let their deadlines pass.
            self.slept_through = now.tick() - 1;
            self.watches.iter_mut().for_each(|watch| watch.gatherings.clear());
            self.sites.pardon(now);
            self.cut_everything(now);
        }
        let liveness_check = now.steady_ms >= self.liveness_check_ms;
        if liveness_check {
            self.liveness_check_ms = now.steady_ms + LIVENESS_CHECK_MS;
        }
        // Nothing is decided for a fleet that the store may have replaced. Every rule is cut anew once that is known.
        if self.claimed && !self.publisher.is_changing_fleet() {
            self.purse.refill(now, self.schedule);
            self.decide(now, liveness_check);
            self.plan(now);
        }
        self.broadcast(now, outbox);
        if liveness_check {
            self.chase(now, outbox);
        }
        if self.claimed {
            self.publish(now, outbox);
        }
    }

    /// Brings every rule's status up to date with the site tracker and the cuts.
    fn decide(&mut self, now: Now, liveness_check: bool) {
        if liveness_check {
            self.lose_stragglers(now);
        }
        let sites_changed = self.sites.take_changed();
        if liveness_check || sites_changed {
            self.doubts = self.sites.doubts(now, self.sites.members());
        }
        for (index, watch) in self.watches.iter_mut().enumerate() {
            let cut = watch.collect(&self.sites);
            watch.stale |= sites_changed;
            if let Some(outcome) = watch.outcome.as_mut().filter(|_| cut || sites_changed) {
                outcome.narrow(&watch.rule.condition, &self.sites);
            }
            if (cut || liveness_check || sites_changed)
                && let Some(status) = watch.judge(index, &self.doubts, now.tick() - 1, self.fleet.version)
            {
                self.publisher.push(now, &watch.rule.name, self.rules.version, status);
            }
        }
    }

    /// A site is missing once its lease has ended, or a cut has waited for it until the deadline.
    fn lose_stragglers(&mut self, now: Now) {
        let mut lost = self.sites.expire_leases(now);
        let gatherings = self.watches.iter().flat_map(|watch| &watch.gatherings);
        lost.extend(gatherings.filter(|cut| now.steady_ms >= cut.deadline_ms).flat_map(|cut| cut.awaited()));
        for site in lost {
            self.sites.lose(now, site);
            let gatherings = self.watches.iter_mut().flat_map(|watch| &mut watch.gatherings);
            gatherings.for_each(|gathering| gathering.settle(site, None));
        }
    }

    /// Starts every rule afresh under new rules or a new fleet. A rule that is unchanged keeps its status.
    fn reconfigure(&mut self, now: Now, rules: Option<Rules>, fleet: Option<Arc<Fleet>>) {
        if let Some(fleet) = fleet {
            self.sites.set_fleet(now, &fleet);
            self.fleet = fleet;
        }
        if let Some(rules) = rules {
            self.sites.set_rules(now, &rules.set);
            self.schedule = Schedule::new(rules.set.lease_ms(), self.schedule.distance);
            self.rules = rules;
        }
        let mut old = std::mem::take(&mut self.watches);
        for rule in self.rules.set.rules() {
            let unchanged = old.iter_mut().find(|watch| watch.rule.fingerprint == rule.fingerprint);
            let said = unchanged.map(|watch| watch.said.take()).unwrap_or_else(|| {
                let site = self.sites.members().next()?;
                let reason = Reason::Incomplete(site, Caveat::Filling);
                let status = Status::Uncertain { reason: reason.clone(), missing: Vec::new(), partial: None };
                self.publisher.push(now, &rule.name, self.rules.version, status);
                Some(Said::uncertain(reason))
            });
            self.watches.push(Watch::new(rule.clone(), said));
        }
        self.orders = Orders::after(self.orders.version, self.rules.set.source());
        self.cut_everything(now);
    }

    fn cut_everything(&mut self, now: Now) {
        (0..self.watches.len()).for_each(|index| self.ask(now, index, now.tick() - 1));
    }
}

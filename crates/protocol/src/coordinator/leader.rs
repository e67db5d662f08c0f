//! The classic method: a shared reference, a rebalance when a check fails, a resync when that is not enough.

use std::collections::VecDeque;
use std::sync::Arc;

use safezone_rules::RuleSet;

use super::Output;
use super::balance::Reference;
use super::judge::{Kind, Verdict};
use super::ledger::{Ledger, Standing};
use super::roster::Roster;
use super::round::{Purpose, Round};
use crate::message::{FromSite, Stamp, ToSite};
use crate::store::{Fleet, Request, Rules, Stored};
use crate::{CoordinatorId, Mode, Now, Point, Reason, RuleView, SiteId, Status, Tick, View};

/// The time between cuts while there is no reference.
const POLL_MS: u64 = 1_000;
/// A lease is ended this early, so that UNCERTAIN is in the store by the time it really ends.
const COMMIT_MS: u64 = 200;
/// How long a view holds at most.
const VIEW_MS: u64 = 1_000;
/// During a crossing some check is always failing, so rebalances follow each other within this…
const SPELL_GAP_MS: u64 = 400;
/// …and a spell of them that lasts this long ends in a resync. Rebalancing thus cannot hide a crossing.
const LONGEST_SPELL_MS: u64 = 1_000;

#[derive(Debug)]
pub(super) struct Leader {
    pub ledger: Ledger,
    rules: Rules,
    stamps: u64,
    /// Without one, the fleet is polled.
    reference: Option<Reference>,
    round: Option<Round>,
    /// No round may be at an earlier tick.
    least_tick: Tick,
    last_cut_ms: u64,
    resync_now: bool,
    /// When the current spell of rebalances began, and when its last one ended.
    spell_ms: Option<(u64, u64)>,
    /// No lease that is running began before this.
    oldest_lease_ms: u64,
    outputs: VecDeque<Output>,
}

impl Leader {
    pub fn new(now: Now, roster: &mut Roster, stored: Stored) -> Self {
        roster.adopt(&stored.fleet);
        let mut leader = Self {
            ledger: Ledger::new(stored.term),
            rules: stored.rules,
            stamps: 0,
            reference: None,
            round: None,
            least_tick: Tick(0),
            last_cut_ms: now.steady_ms,
            resync_now: true,
            spell_ms: None,
            oldest_lease_ms: now.steady_ms,
            outputs: VecDeque::new(),
        };
        let digest = leader.rules.set.digest();
        leader.send_rules(roster.select(|entry| entry.greeted_rules.is_some_and(|rules| rules != digest)));
        leader
    }

    pub fn handle_message(&mut self, now: Now, roster: &mut Roster, from: SiteId, message: FromSite) {
        let Some(entry) = roster.get_mut(from) else { return };
        match message {
            FromSite::Hello { tick, rules } => {
                entry.given_up = false;
                self.welcome(now, from, tick, rules);
            }
            FromSite::Heartbeat(stamp, tick) if stamp == entry.stamp => {
                entry.renew(now, tick);
                entry.checked_through = tick;
            }
            FromSite::Violation(stamp, tick) if stamp == entry.stamp => {
                entry.renew(now, tick);
                self.hold_rounds_until(now, tick);
                if let Some(reference) = &mut self.reference {
                    reference.violators.insert(from);
                }
            }
            FromSite::Sums(answer) => {
                entry.renew(now, answer.tick);
                (entry.log, entry.position) = (Some(answer.log), answer.position);
                if let Some(round) = &mut self.round {
                    round.take(&self.rules.set, from, answer);
                }
            }
            // A newer stamp is on its way, and the site will check these ticks again.
            FromSite::Heartbeat(..) | FromSite::Violation(..) => {}
        }
    }

    pub fn step(&mut self, now: Now, roster: &mut Roster) {
        self.end_leases(now, roster);
        if let Some(round) = self.round.take_if(|round| round.is_over(now)) {
            match round.purpose {
                Purpose::Cut => self.finish_cut(now, roster, round),
                Purpose::Rebalance => self.finish_rebalance(now, roster, &round),
            }
        }
        if self.round.is_none() {
            self.start_round(now, roster);
        }
    }

    pub fn apply_rules(&mut self, now: Now, roster: &Roster, set: Arc<RuleSet>) -> u64 {
        self.rules = Rules { version: self.rules.version + 1, set };
        self.ledger.queue(now).rules = Some(self.rules.clone());
        self.ledger.standings.clear();
        self.send_rules(roster.select(|entry| entry.greeted_rules.is_some()));
        self.start_over();
        self.rules.version
    }

    pub fn apply_fleet(&mut self, now: Now, roster: &mut Roster, fleet: Arc<Fleet>) {
        roster.adopt(&fleet);
        self.ledger.queue(now).fleet = Some(fleet);
        self.start_over();
    }

    pub fn request_cut(&mut self, now: Now) -> bool {
        let affordable = now.steady_ms >= self.last_cut_ms + POLL_MS;
        self.resync_now |= affordable;
        affordable
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let commit = self.ledger.poll_commit();
        commit.map(|commit| Output::Store(Request::Commit(commit))).or_else(|| self.outputs.pop_front())
    }

    pub fn view(&self, now: Now, leader: CoordinatorId, roster: &Roster) -> Option<View> {
        let lease_end_ms = roster.oldest_lease_ms().map(|began_ms| began_ms + self.rules.set.lease_ms());
        let commit_due_ms = self.ledger.behind_since_ms().map(|since_ms| since_ms + COMMIT_MS);
        let until_ms = lease_end_ms.into_iter().chain(commit_due_ms).fold(now.steady_ms + VIEW_MS, u64::min);
        let checked_through = roster.present().map(|entry| entry.checked_through).min().unwrap_or_default();
        let rules = self.ledger.standings.iter().map(|(name, standing)| RuleView {
            name: name.clone(),
            checked_through,
            reason: standing.reason.clone(),
            exact: standing.exact,
            estimate: None,
            mode: if self.reference.is_some() { Mode::Zone } else { Mode::Paced },
        });
        Some(View {
            leader,
            term: self.ledger.term,
            epoch: self.ledger.committed?,
            until_unix_ms: now.unix_ms + until_ms.checked_sub(now.steady_ms)?,
            missing: roster.select(|entry| entry.missing),
            rules: rules.collect(),
        })
    }

    fn send(&mut self, site: SiteId, message: ToSite) {
        self.outputs.push_back(Output::Site(site, message));
    }

    fn send_rules(&mut self, sites: Vec<SiteId>) {
        for site in sites {
            self.send(site, ToSite::Rules(self.rules.set.source().to_owned()));
        }
    }

    fn next_stamp(&mut self) -> Stamp {
        self.stamps += 1;
        Stamp { term: self.ledger.term, number: self.stamps }
    }

    fn start_over(&mut self) {
        (self.reference, self.round, self.resync_now) = (None, None, true);
    }

    /// A site with a bad clock must not push rounds into the future.
    fn hold_rounds_until(&mut self, now: Now, tick: Tick) {
        self.least_tick = self.least_tick.max(tick.min(now.tick() + 1));
    }

    /// A site on a new link holds no zone, so it joins the cut under way or causes one.
    fn welcome(&mut self, now: Now, site: SiteId, tick: Tick, rules: u64) {
        if rules != self.rules.set.digest() {
            self.send_rules(vec![site]);
        }
        self.hold_rounds_until(now, tick);
        match &self.round {
            Some(round) if round.purpose == Purpose::Cut => self.send(site, ToSite::Collect(round.tick)),
            _ => self.resync_now |= self.reference.is_some(),
        }
    }

    /// UNCERTAIN cannot wait for a cut, so it goes out with no partial finding at first.
    fn end_leases(&mut self, now: Now, roster: &mut Roster) {
        let Some(expired_ms) = (now.steady_ms + COMMIT_MS).checked_sub(self.rules.set.lease_ms()) else {
            return;
        };
        if self.oldest_lease_ms > expired_ms {
            return;
        }
        let mut expired = false;
        for entry in roster.entries.values_mut().filter(|entry| !entry.missing) {
            if entry.heard_ms.is_some_and(|heard_ms| heard_ms <= expired_ms) {
                entry.give_up();
                expired = true;
            }
        }
        self.oldest_lease_ms = roster.oldest_lease_ms().unwrap_or(now.steady_ms);
        if !expired {
            return;
        }
        let missing = roster.select(|entry| entry.missing);
        for rule in self.rules.set.rules() {
            let (kind, reason) = (Kind { certain: false, across: None }, Reason::MissingSites);
            let standing = Standing { kind, reason: Some(reason.clone()), exact: None };
            let status = || Status::Uncertain { reason, missing: missing.clone(), partial: None };
            self.ledger.record(now, &rule.name, self.rules.version, standing, status);
        }
        self.start_over();
    }

    fn start_round(&mut self, now: Now, roster: &Roster) {
        let mut pool = None;
        match &mut self.reference {
            _ if self.resync_now => {}
            None if now.steady_ms < self.last_cut_ms + POLL_MS => return,
            None => {}
            Some(reference) if reference.violators.is_empty() => return,
            Some(reference) => {
                let spell_ms = self.spell_ms.filter(|(_, ended_ms)| now.steady_ms < ended_ms + SPELL_GAP_MS);
                let began_ms = spell_ms.map_or(now.steady_ms, |(began_ms, _)| began_ms);
                self.spell_ms = Some((began_ms, now.steady_ms));
                pool = reference.choose_pool().filter(|_| now.steady_ms < began_ms + LONGEST_SPELL_MS);
            }
        }
        let tick = self.least_tick.clamp(now.tick() - 1, now.tick() + 1);
        self.least_tick = tick;
        let (asked, round) = if let Some(pool) = pool {
            (pool.iter().copied().collect(), Round::new(now, Purpose::Rebalance, tick, pool))
        } else {
            (self.resync_now, self.spell_ms, self.last_cut_ms) = (false, None, now.steady_ms);
            let awaited = roster.select(|entry| !entry.given_up).into_iter().collect();
            (
                roster.select(|entry| entry.greeted_rules.is_some()),
                Round::new(now, Purpose::Cut, tick, awaited),
            )
        };
        self.outputs.extend(asked.into_iter().map(|site| Output::Site(site, ToSite::Collect(tick))));
        self.round = Some(round);
    }

    fn finish_rebalance(&mut self, now: Now, roster: &mut Roster, pool: &Round) {
        let reference = self.reference.as_mut().filter(|_| pool.awaited.is_empty() && pool.is_sound());
        let Some(drifts) = reference.and_then(|reference| reference.rebalance(&self.rules.set, pool)) else {
            self.resync_now = true;
            return;
        };
        self.spell_ms = self.spell_ms.map(|(began_ms, _)| (began_ms, now.steady_ms));
        let stamp = self.next_stamp();
        for (site, drift) in drifts {
            roster.entries.entry(site).and_modify(|entry| entry.stamp = stamp);
            self.send(site, ToSite::Rebalance { stamp, tick: pool.tick, drift });
        }
    }

    fn finish_cut(&mut self, now: Now, roster: &mut Roster, cut: Round) {
        let rules = self.rules.set.clone();
        for (site, entry) in &mut roster.entries {
            if let Some(answer) = cut.answers.get(site) {
                let counts =
                    rules.rules().iter().map(|rule| rule.condition.count(&answer.sums[rule.range.clone()]));
                entry.records = counts.max().and_then(|count| count.try_into().ok()).unwrap_or(0);
                (entry.missing, entry.checked_through) = (false, cut.tick);
            } else if cut.awaited.contains(site) {
                entry.give_up();
            }
        }
        self.oldest_lease_ms = roster.oldest_lease_ms().unwrap_or(now.steady_ms);
        let missing = roster.select(|entry| entry.missing);
        let total = cut.total(&rules);
        for (index, rule) in rules.rules().iter().enumerate() {
            let verdict = Verdict::new(index, rule, &cut, &total, missing.is_empty());
            let exact = verdict.value.map(|value| Point { tick: cut.tick, value });
            let standing = Standing { kind: verdict.kind(), reason: verdict.reason.clone(), exact };
            let status = || verdict.status(roster.fleet_version, &missing);
            self.ledger.record(now, &rule.name, self.rules.version, standing, status);
        }
        let (tick, whole) = (cut.tick, missing.is_empty() && cut.is_sound());
        self.reference = if whole { Reference::new(&rules, cut, total) } else { None };
        self.send_reference(roster, tick);
    }

    fn send_reference(&mut self, roster: &mut Roster, tick: Tick) {
        let stamp = self.next_stamp();
        let Some(reference) = &self.reference else { return };
        for (&site, holding) in &reference.holdings {
            roster.entries.entry(site).and_modify(|entry| entry.stamp = stamp);
            let (sums, shares) = (reference.sums.clone(), holding.shares.clone());
            self.outputs.push_back(Output::Site(site, ToSite::Reference { stamp, tick, sums, shares }));
        }
    }
}

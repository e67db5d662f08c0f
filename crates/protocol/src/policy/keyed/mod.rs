//! Advice to a keyed rule's monitor: which keys to push, when to send orders, and which sites should lend.
//!
//! Nothing here can change a status. An order costs a message for each site however many keys it names, so the aim
//! is to send few, each with everything that will be needed before the next.

mod lenders;
mod pushed;
mod storm;
mod trends;

use self::lenders::Lenders;
use self::pushed::PushedKeys;
use self::storm::{Storm, has_few_keys};
use self::trends::Trends;
use crate::advice::{Adviser, KeyedAdvice, KeyedSituation};
use crate::message::keyed::{Mode, Stance};
use crate::monitor::Scope;
use crate::monitor::keyed::{KeyedMonitor, Totals};
use crate::timing::PATIENCE_MS;
use crate::{Now, SiteId, Tick};

/// An order for a cut between rounds is sent this many ticks before its tick ends.
const LEAD_TICKS: u64 = 2;

/// With a long `for` and many keys, each site may cost this many messages in a round to show waits early…
const SPARE_MESSAGES: f64 = 0.3;

/// …and this many can be saved up, so that a lone incident is seen as pending at once.
const SAVED_MESSAGES: f64 = 6.0;

/// A query that is answered at once costs each site an order and an answer.
const QUERY_MESSAGES: f64 = 2.0;

/// Orders that are not needed at once are at least this many rounds apart, and further than an open key can wait.
const MIN_SPACING: u64 = 2;

/// An order is worth about as many bytes as pushing a key for this many rounds.
const ORDER_COST: u64 = 600;

/// Keys that the last leader had pushed are taken over within this time, before sites stop pushing them.
const TAKEOVER_TICKS: u64 = 600;

/// A query for more keys than this waits for new lenders, who may make most of it needless.
const LARGE_QUERY: usize = 200;

/// Who must be sent an order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Advice {
    /// Every site, and the tick after which it will answer.
    pub everyone: Option<Tick>,
    /// These sites, which answer at once.
    pub sites: Vec<SiteId>,
}

#[derive(Clone, Debug)]
pub(crate) struct KeyedPolicy {
    lenders: Lenders,
    pushed: PushedKeys,
    storm: Storm,
    trends: Trends,
    /// The last round that was looked at, and the last in which all sites were sent an order.
    round: Option<Tick>,
    ordered: Option<Tick>,
    /// The last round in which sites were asked to lend.
    recruited: Option<Tick>,
    /// Whether sites have yet to be told to start or stop pushing every key.
    owes_stances: bool,
    /// The spare messages for each site that have been saved up.
    tokens: f64,
    /// Until when a query waits for new lenders, on the steady clock.
    waits_until_ms: u64,
}

impl KeyedPolicy {
    pub fn new() -> Self {
        Self {
            lenders: Lenders::default(),
            pushed: PushedKeys::default(),
            storm: Storm::default(),
            trends: Trends::default(),
            round: None,
            ordered: None,
            recruited: None,
            owes_stances: false,
            tokens: SAVED_MESSAGES - QUERY_MESSAGES,
            waits_until_ms: 0,
        }
    }

    /// What a site should state by default, if this leader has decided that.
    pub fn stance_for(&self, site: SiteId) -> Option<Stance> {
        if self.storm.is_pushing() {
            return Some(Stance::Push);
        }
        self.lenders.stance_for(site).or(self.storm.has_happened().then_some(Stance::Exceptions))
    }

    /// Advises the monitor, which has just taken a step.
    pub fn step(&mut self, now: Now, monitor: &mut KeyedMonitor, scope: &Scope) -> Advice {
        let mut advice = Advice { everyone: None, sites: monitor.take_sites_to_order() };
        if !monitor.is_idle() || (now.steady_ms < self.waits_until_ms && self.lenders.are_awaited(monitor)) {
            return advice;
        }
        let (tick, rounds) = (monitor.tick(), monitor.rounds());
        let is_new_round = self.round.replace(tick) != Some(tick);
        let judged = monitor.take_judged();
        self.pushed.note_inherited(&judged, monitor);
        let is_urgent = rounds.backlog == 0 && self.trends.update(&judged, monitor);
        if is_new_round {
            self.owes_stances |= self.storm.update(monitor);
            self.tokens = (self.tokens + SPARE_MESSAGES).min(SAVED_MESSAGES);
            self.pushed.update(monitor);
        }
        let cannot_wait = monitor.is_blocked() || (has_few_keys(monitor) && monitor.open().len() > 0);
        if (is_new_round || monitor.is_blocked()) && self.recruited != Some(tick) {
            let in_need =
                monitor.open().len().max(if is_urgent { self.trends.thin(monitor).len() } else { 0 });
            let recruits = self.lenders.review(in_need, monitor, &scope.present);
            let is_large = monitor.open().len() > LARGE_QUERY;
            advice.sites.extend(&recruits);
            self.recruited = (!recruits.is_empty()).then_some(tick);
            if !recruits.is_empty() && (is_large || !cannot_wait) {
                self.waits_until_ms = now.steady_ms + PATIENCE_MS;
                return advice;
            }
        }

        let next = tick + rounds.interval;
        // Lenders that have sealed the next tick meanwhile have stated their floors for that one.
        if self.recruited == Some(tick) && monitor.open().len() > LARGE_QUERY && monitor.skip_round(now) {
            return advice;
        }
        let idle_rounds = tick.since(*self.ordered.get_or_insert(tick)) / rounds.interval;
        let is_affordable = idle_rounds >= MIN_SPACING.max(rounds.backlog + 1);
        let is_incident = |slot| seems_across(monitor.table().totals(slot), scope.present.len());
        let shows_pending =
            !monitor.is_blocked() && self.tokens >= QUERY_MESSAGES && monitor.open().any(is_incident);
        advice.everyone = if cannot_wait || shows_pending || monitor.lacks_whole_cut(scope) {
            self.tokens -= if shows_pending { QUERY_MESSAGES } else { 0.0 };
            self.prepare_order(monitor);
            monitor.ask(now, 0, scope);
            self.storm.spend(1.0);
            Some(tick)
        } else if monitor.is_blocked_at(next) {
            self.prepare_order(monitor);
            monitor.ask(now, rounds.interval, scope);
            Some(next)
        } else if self.owes_stances {
            self.prepare_order(monitor);
            Some(next)
        } else if is_affordable
            && !self.storm.is_pushing()
            && (is_urgent || (is_new_round && self.is_order_worthwhile(idle_rounds, monitor)))
        {
            self.prepare_order(monitor).then_some(next)
        } else {
            end_waits(now, monitor, scope)
        };
        advice
    }

    /// Hands the monitor an adviser's advice in place of its own.
    pub fn defer_to(
        &mut self,
        adviser: &Adviser,
        now: Now,
        monitor: &mut KeyedMonitor,
        scope: &Scope,
    ) -> Advice {
        let mut advice = Advice { everyone: None, sites: monitor.take_sites_to_order() };
        let judged = monitor.take_judged();
        let needs_query = monitor.is_idle() && (monitor.is_blocked() || monitor.lacks_whole_cut(scope));
        let situation = KeyedSituation { now, sites: &scope.present, judged: judged.len(), needs_query };
        for piece in adviser.advise_keyed(situation) {
            let mut due = monitor.tick();
            match piece {
                KeyedAdvice::Direct(nth, mode) => {
                    judged.get(nth).into_iter().for_each(|slot| monitor.direct(*slot, mode))
                }
                KeyedAdvice::Stance(site, stance) => self.lenders.set_stance(site, stance),
                KeyedAdvice::Ask(delay) => {
                    monitor.ask(now, delay, scope);
                    due = due + delay;
                }
                KeyedAdvice::AskBetween(tick) => monitor.ask_between(now, tick, scope),
                KeyedAdvice::Skip => _ = monitor.skip_round(now),
            }
            advice.everyone = Some(due);
        }
        advice.everyone = end_waits(now, monitor, scope).or(advice.everyone);
        advice
    }

    /// Whether to send an order that only saves bytes, or silence.
    fn is_order_worthwhile(&self, idle_rounds: u64, monitor: &KeyedMonitor) -> bool {
        let (rounds, calm) = (monitor.rounds(), self.pushed.calm(monitor).count());
        // Sites speak at every beat for as long as any key is pushed.
        let ends_pushing = rounds.backlog == 0 && calm > 0 && calm == self.pushed.len();
        let is_takeover_due = self.pushed.has_inherited() && idle_rounds * rounds.interval >= TAKEOVER_TICKS;
        ends_pushing || is_takeover_due || calm as u64 * idle_rounds >= ORDER_COST
    }

    /// Gives all the directives that should ride on an order to every site. False if there are none.
    fn prepare_order(&mut self, monitor: &mut KeyedMonitor) -> bool {
        let version = monitor.directory().version();
        if monitor.rounds().backlog == 0 {
            self.trends.thin(monitor).into_iter().for_each(|slot| monitor.direct(slot, Mode::Push));
        }
        for (slot, margin) in self.pushed.direct(monitor) {
            self.trends.release(slot, margin);
        }
        self.ordered = Some(monitor.tick());
        self.owes_stances = false;
        self.storm.spend(1.0);
        monitor.directory().version() != version
    }
}

/// Cuts the groups whose waits end before the next round, and returns the tick of that cut. Without it they would end
/// up to a beat late, so it is done whoever advises.
fn end_waits(now: Now, monitor: &mut KeyedMonitor, scope: &Scope) -> Option<Tick> {
    let (tick, rounds) = (monitor.tick(), monitor.rounds());
    if !monitor.is_idle() || rounds.backlog > 0 {
        return None;
    }
    let is_due = |end: &Tick| *end > tick && *end < tick + rounds.interval && *end < now.tick() + LEAD_TICKS;
    let end = monitor.next_wait_end().filter(is_due)?;
    monitor.ask_between(now, end, scope);
    (!monitor.is_idle()).then_some(end)
}

/// Whether an open key looks like an incident, and not like a small key or one that lenders have only just failed to cover.
fn seems_across(totals: &Totals, sites: usize) -> bool {
    totals.debts() > 2.0 * totals.credit() && totals.names as usize >= sites / 4
}

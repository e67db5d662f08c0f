//! Talking to the sites: their reports, the orders that they are owed, and the policy's advice.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::GroupKey;

use super::feed::Brought;
use super::unsent::ModeWish;
use super::{Allowance, LedgerMonitor, LedgerProver, credit};
use crate::advice::LedgerAdvice;
use crate::message::ledger::{LedgerOrder, MAX_RESERVED, Mode, Request};
use crate::monitor::statuses::prover::{Finding, Slot};
use crate::{Bounds, Now, SiteId, Tick};

/// An order has at most this many bytes of one rule's requests…
const DIRECT_BYTES: usize = 128 << 10;

/// …or this many if it goes through a standby, ahead of the leader's heartbeats.
const RELAYED_BYTES: usize = 16 << 10;

/// With the 3 s deadline, a probe of one of the last few sites repeats up to so many bytes each way, on the other routes.
const REPEATED_BYTES: u64 = 4 << 10;

/// Sites speak at every round for this many after the last that needed a cut.
const SPEAKING_ROUNDS: u64 = 4;

/// A full site has let a key in by this many rounds after it was asked to.
const ROOM_ROUNDS: u64 = 2;

/// A sweep of a reserve walks all of its keys, so there are this many rounds between two.
const SWEEP_ROUNDS: u64 = 4;

/// How an order will travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Direct,
    Relayed,
    /// It is a copy on another route, or its site is missing.
    Doubtful,
}

impl Route {
    /// The window for the requests that an order has, and how many bytes of them it has at most.
    pub fn room(self, stream: &crate::message::stream::Stream) -> (u64, usize) {
        match self {
            Self::Direct => (DIRECT_BYTES as u64, DIRECT_BYTES),
            Self::Relayed => (RELAYED_BYTES as u64, RELAYED_BYTES),
            Self::Doubtful => (stream.in_flight(), RELAYED_BYTES),
        }
    }
}

/// Why a site is owed an order. Of two reasons, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Posting {
    /// It only needs bytes, room or new terms, and need not confirm that.
    Upkeep,
    /// It will answer once it has sealed this tick.
    Request(std::cmp::Reverse<Tick>),
    /// It is to begin a stream at once.
    Start,
}

/// The bytes that a site has announced on one stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    pub site: SiteId,
    /// Those that it has no room for.
    pub waiting: u64,
    /// Those that it has room for, and that have not come.
    pub on_its_way: u64,
    /// How many the line last made room for, and when on the steady clock.
    pub last: (u64, u64),
    /// When bytes last came, or were made room for.
    pub moved_ms: u64,
}

/// What the sites are told, beside requests.
#[derive(Clone, Debug)]
pub(super) struct StandingOrders {
    posted: BTreeMap<SiteId, Posting>,
    /// Whether every site is to push every key.
    pub is_storm: bool,
    /// Sites speak at every round until this tick.
    speak_until: Tick,
    pub few_keys: usize,
    budget: usize,
    credit: usize,
    /// The keys that each stream has been asked to keep room for, and after which round.
    reserved: BTreeMap<SiteId, BTreeMap<GroupKey, Tick>>,
    /// When those may next be swept.
    next_sweep: Tick,
    /// The sites that may have bytes to send, and what has come from them promptly, each with when it was asked for.
    backlogged: BTreeSet<SiteId>,
    delivered: Vec<(u64, u64)>,
}

impl StandingOrders {
    pub fn new(Bounds { statements: budget, few_keys, .. }: Bounds, max_groups: usize, sites: usize) -> Self {
        let (posted, is_storm, speak_until, reserved, backlogged, delivered) = Default::default();
        let credit = credit::level(budget, max_groups, vec![0; sites]);
        Self {
            posted,
            is_storm,
            speak_until,
            few_keys,
            budget,
            credit,
            reserved,
            next_sweep: Tick(0),
            backlogged,
            delivered,
        }
    }

    fn post(&mut self, site: SiteId, posting: Posting) {
        self.posted.entry(site).and_modify(|old| *old = posting.max(*old)).or_insert(posting);
    }

    pub fn post_request(&mut self, site: SiteId, tick: Tick) {
        self.post(site, Posting::Request(std::cmp::Reverse(tick)));
    }

    pub fn post_upkeep(&mut self, site: SiteId) {
        self.post(site, Posting::Upkeep);
    }

    pub fn post_start(&mut self, site: SiteId) {
        self.reserved.remove(&site);
        self.post(site, Posting::Start);
    }
}

impl LedgerProver {
    /// Works out what the sites must be told after a round with these findings.
    pub(super) fn plan_orders(&mut self, now: Now, findings: &[(Slot, Finding)]) {
        self.follow_terms(now);
        let stated =
            || self.feeds.iter().filter_map(|(site, feed)| Some((*site, feed.stated_at(self.tick)?)));
        // A site learns this with its next order, which it gets in any round that needs its word.
        if findings.iter().any(|(_, finding)| !matches!(finding, Finding::Proved { .. })) {
            self.orders.speak_until = self.tick + SPEAKING_ROUNDS * self.cadence.interval;
        }

        let (crowded, old) =
            (Vec::from_iter(stated().filter(|(_, it)| it.window.crowded)), self.orders.credit);
        let need = |site: &SiteId| match self.book.held_by(*site) {
            held if 2 * held > old && crowded.iter().any(|(other, _)| other == site) => usize::MAX,
            held => held,
        };
        let needs = Vec::from_iter(self.feeds.keys().map(|site| (*site, need(site))));
        let credit = credit::level(
            self.orders.budget,
            self.rule.key_limits.max_groups,
            needs.iter().map(|(_, need)| *need).collect(),
        );
        for (site, _) in
            needs.into_iter().filter(|(_, need)| credit != old && 2 * (*need).min(old) > credit.min(old))
        {
            self.orders.post(site, Posting::Upkeep);
        }
        self.orders.credit = credit;

        // Without room for it, a key whose traffic moved to a full site could never be seen to recover.
        let mut lacking = BTreeMap::<SiteId, Vec<GroupKey>>::new();
        let full = Vec::from_iter(crowded.into_iter().map(|(site, _)| site));
        let most = self.rule.key_limits.max_groups;
        self.give_back_room();
        for ((slot, finding), &site) in
            findings.iter().flat_map(|found| full.iter().map(move |site| (found, site)))
        {
            let (key, reserved) = (self.named.key(*slot), self.orders.reserved.entry(site).or_default());
            // The keys that the site has already must not use up the room of those that it has turned away.
            let is_turned_away =
                || matches!(finding, Finding::Exact(_, without_room) if without_room.sites.contains(&site));
            let has_room = reserved.len() < most || reserved.len() < 2 * most && is_turned_away();
            if has_room && !reserved.contains_key(key) {
                reserved.insert(key.clone(), self.tick);
                lacking.entry(site).or_default().push(key.clone());
            }
        }
        for (site, keys) in lacking {
            self.feeds.entry(site).and_modify(|feed| feed.write(&Request::Reserve(keys)));
            self.orders.post(site, Posting::Upkeep);
        }
    }

    /// Takes the keys that are no longer named out of the reserves that are used up, or that a site no longer has in full.
    fn give_back_room(&mut self) {
        let StandingOrders { reserved, next_sweep, .. } = &mut self.orders;
        if self.tick < *next_sweep {
            return;
        }
        let used_up = reserved
            .iter_mut()
            .filter(|(_, keys)| keys.len() >= self.rule.key_limits.max_groups.min(MAX_RESERVED));
        for (_, keys) in used_up {
            keys.retain(|key, _| self.named.slot(self.hashing.id(key.as_bytes())).is_some());
            *next_sweep = self.tick + SWEEP_ROUNDS * self.cadence.interval;
        }
    }

    /// Whether a key may only seem silent, since a full site has yet to let it in with the records that wait there.
    pub(super) fn awaits_room(&self, slot: Slot, finding: &Finding) -> bool {
        let Finding::Exact(_, without_room) = finding else { return false };
        let asked = |site: &SiteId| self.orders.reserved.get(site)?.get(self.named.key(slot)).copied();
        let is_recent = |asked: Tick| self.tick < asked + ROOM_ROUNDS * self.cadence.interval;
        self.rule.key_limits.forget_after_ticks > 0
            && without_room.sites.iter().filter_map(asked).any(is_recent)
    }

    /// Starts over the streams that do not push the keys that they should, or push more.
    pub(super) fn follow_terms(&mut self, now: Now) {
        let differs = |(site, feed): &(&SiteId, &super::Feed)| {
            let [has, wanted] =
                [feed.terms(), self.terms_for(**site)].map(|it| (it.pushes_all, it.recover_at));
            has != wanted
        };
        for site in Vec::from_iter(self.feeds.iter().filter(differs).map(|(site, _)| *site)) {
            self.start_over(now, site);
        }
    }
}

impl LedgerMonitor {
    /// Goes on from what a site's frames have brought, or from their being malformed.
    pub(super) fn take_brought(&mut self, now: Now, site: SiteId, brought: Option<Brought>) {
        let prover = &mut self.prover;
        let Some(feed) = prover.feeds.get_mut(&site) else { return };
        let Some(brought) =
            brought.filter(|_| prover.book.held_by(site) <= feed.most_held() || feed.lacks_start())
        else {
            if feed.afford_start(now) {
                prover.start_over(now, site);
                prover.briefing.sites.insert(site);
            }
            return;
        };
        prover.counts.decoded += brought.statements;
        prover.untrimmed.insert(site);
        prover.inbox.note_rest(now, site, feed);
        if brought.lacks_limits {
            prover.limits.note_lack(site, feed.id());
        }
        let window = RELAYED_BYTES as u64;
        let stream = feed.stream();
        if stream.has_news(window) || feed.grant.is_running_out(stream) {
            prover.orders.post(site, Posting::Upkeep);
        }
        prover.orders.backlogged.extend(stream.lacks_bytes().then_some(site));
        prover.orders.delivered.extend(feed.grant.take_delivered());
        for key in
            brought.names.iter().filter(|key| key.as_bytes().len() <= prover.rule.key_limits.max_key_bytes)
        {
            prover.named.insert(key, prover.tick);
        }
        if let Some(query) = &mut prover.query {
            brought.answers.into_iter().for_each(|(log, answer)| query.take(site, log, answer));
        }
    }

    /// Follows the policy's advice as far as that delays no status, and drafts what the round needs. No advice can cause
    /// a wrong status.
    pub fn follow(&mut self, now: Now, all: Vec<LedgerAdvice>) {
        self.ask_for_ids(now);
        let prover = &mut self.prover;
        prover.brief_next_site(now);
        if prover.family.member.is_offering() {
            return;
        }
        let (is_idle, mut advised) = (prover.idle_after().is_some(), Vec::new());
        for advice in all {
            match advice {
                LedgerAdvice::Direct { sites, mut buckets, mode } if is_idle || prover.turn().is_some() => {
                    // Under an incident, a floor on the calm side would leave nothing to stand in for its site.
                    let is_calm = !matches!(mode.widened(), Mode::Push | Mode::Fire);
                    buckets.retain(|bucket| {
                        let ids = prover.hashing.ids(*bucket);
                        prover.hashing.bucket(*ids.start()) == *bucket
                            && !(is_calm
                                && prover.named.slots_in(ids).any(|slot| self.keys.must_recover(slot)))
                    });
                    advised.push((
                        prover.sites_to_direct(sites, &buckets, mode),
                        ModeWish { buckets, mode, except: [].into() },
                    ));
                }
                LedgerAdvice::Pass if prover.pass_step() => return prover.offer_open_keys(now),
                LedgerAdvice::PushAll(is_storm) if is_idle => {
                    prover.orders.is_storm = is_storm;
                    prover.follow_terms(now);
                }
                _ => {}
            }
        }
        prover.take_step(now, advised);
    }

    /// Whether the rule cannot wait for its bytes. One with a long `for` can, but only while it has a status to serve.
    pub fn is_urgent(&self) -> bool {
        !self.prover.cadence.is_slow || self.validity().is_none()
    }

    /// The sites that are owed an order.
    pub fn take_postings(&mut self) -> BTreeMap<SiteId, Posting> {
        std::mem::take(&mut self.prover.orders.posted)
    }

    /// What a site is to be told. `repeats` says that the last order may have been lost.
    pub fn order_for(
        &mut self,
        site: SiteId,
        route: Route,
        repeats: bool,
        allowance: Allowance,
    ) -> Option<LedgerOrder> {
        let prover = &mut self.prover;
        let is_straggler = repeats && route == Route::Doubtful && prover.waits_only_for_few_with(site);
        let feed = prover.feeds.get_mut(&site)?;
        if !prover.cadence.is_slow && feed.stream().received() == 0 {
            // It goes on pushing the keys that have an alert.
            feed.grant.expect(prover.named.len());
        }
        let (window, most) = route.room(feed.stream());
        if is_straggler {
            feed.repeat_both_ways(REPEATED_BYTES);
        }
        Some(LedgerOrder {
            stream: feed.id(),
            terms: feed.terms(),
            mirrored: feed.recorder().offer(),
            every_round: prover.cadence.is_slow || prover.tick <= prover.orders.speak_until,
            takes_parts: feed.stream().announced() == 0,
            credit: feed.tell_credit(prover.orders.credit),
            window: feed.window(allowance),
            chunk: feed.chunk(window, most, repeats),
        })
    }

    /// Whether a site has yet to start its stream, to send bytes that it is known to have, or to answer.
    pub fn lacks_updates(&self, site: SiteId) -> bool {
        self.prover.feeds.get(&site).is_none_or(|feed| feed.lacks_updates(self.prover.tick))
    }

    /// When the leader last had no time for what a site had sent, on the steady clock.
    pub fn kept_waiting_ms(&self, site: SiteId) -> Option<u64> {
        self.prover.feeds.get(&site).map(|feed| feed.excuse.until_ms())
    }

    /// Whether a site has had room for bytes since then, on the steady clock, and has sent none.
    pub fn is_stuck_with(&self, site: SiteId, since_ms: u64) -> bool {
        let feed = self.prover.feeds.get(&site);
        feed.is_some_and(|feed| feed.grant.on_its_way(feed.stream()) > 0 && feed.grant.moved_ms() < since_ms)
    }

    /// Whether more than a few packets have been under way to a site or from it since then, on the steady clock.
    pub fn is_busy_with(&self, site: SiteId, since_ms: u64) -> bool {
        self.prover.feeds.get(&site).is_some_and(|feed| feed.is_busy_since(since_ms))
    }

    /// The same, or the site has written bytes that had not come. The leader decides when to ask for those.
    pub fn is_fetching_from(&self, site: SiteId, since_ms: u64) -> bool {
        self.is_busy_with(site, since_ms)
            || self.prover.feeds.get(&site).is_some_and(|feed| feed.grant.lacking_ms > since_ms)
    }

    /// When bytes last came from a site, or it was given room for more, on the steady clock.
    pub fn moved_ms(&self, site: SiteId) -> u64 {
        self.prover.feeds.get(&site).map_or(0, |feed| feed.grant.moved_ms())
    }

    /// The streams that have bytes to come.
    pub fn backlogs(&mut self) -> Vec<Backlog> {
        let LedgerProver { feeds, orders, .. } = &mut self.prover;
        orders.backlogged.retain(|site| feeds.get(site).is_some_and(|feed| feed.stream().lacks_bytes()));
        let backlog = |site: &SiteId| feeds[site].grant.backlog(*site, feeds[site].stream());
        orders.backlogged.iter().map(backlog).filter(|it| it.waiting + it.on_its_way > 0).collect()
    }

    /// The bytes that the line made room for and that have come, each with when it did so.
    pub fn take_delivered(&mut self) -> Vec<(u64, u64)> {
        std::mem::take(&mut self.prover.orders.delivered)
    }

    /// The line has room for this many more of a site's bytes.
    pub fn widen(&mut self, now: Now, site: SiteId, bytes: u64) {
        self.prover.feeds.entry(site).and_modify(|feed| feed.grant.widen(now, bytes));
        self.prover.orders.post(site, Posting::Upkeep);
    }
}

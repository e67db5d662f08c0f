//! The prover of a keyed rule. docs/internals/groups.md gives the method, and docs/internals/ledger.md the protocol.
//!
//! It goes in rounds, one for each judged tick. The [`Book`] then holds every site's statements at that tick and at no
//! later one, and only the buckets that have changed are judged again. The prover settles the open ones itself, and
//! gives the kernel one round with the few keys that are across or have an alert.

mod book;
mod briefing;
mod copy;
mod credit;
mod deferral;
mod departures;
mod excuse;
mod explain;
mod family;
mod feed;
mod feeds;
mod findings;
mod grant;
mod hold;
mod inbox;
mod last_words;
mod limits;
mod listing;
mod local_keys;
mod lockstep;
mod lost_past;
mod mirrored;
mod named;
mod one_key;
mod orders;
mod pace;
mod panel;
mod progress;
mod proof;
mod query;
mod recorder;
mod seats;
mod settle;
mod sites;
mod small_sites;
mod spelling;
mod steps;
mod survey;
mod unread;
mod unsent;
mod waits;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use safezone_rules::{GroupKey, Rule};
use safezone_zones::KeyZones;

pub(crate) use self::book::Book;
pub(crate) use self::copy::{LedgerCopy, Piece};
use self::explain::AtHand;
pub(crate) use self::family::share_sums;
use self::feed::Feed;
pub(crate) use self::grant::{Allowance, Grant};
use self::limits::Editions;
pub(crate) use self::listing::Lister;
use self::named::Named;
pub(crate) use self::orders::{Backlog, Posting, Route};
pub(crate) use self::panel::Panel;
pub(crate) use self::proof::Tally;
use self::query::Query;
use self::seats::Seats;
use self::unsent::Unsent;
use crate::message::ledger::sheet::FamilyId;
use crate::message::ledger::{self, Bucket, Hashing};
use crate::monitor::parts::LastWord;
use crate::monitor::parts::rows::KeyId;
use crate::monitor::scope::Scope;
use crate::monitor::statuses::left_out::LeftOut;
use crate::monitor::statuses::prover::{Need, Parts, Prover, Round, Slot, Wanted};
use crate::monitor::statuses::{Keys, Monitor, Regrouping, Subject};
use crate::store::Fleet;
use crate::timing::cadence::Cadence;
use crate::timing::{MAX_ROUND_TRIP_MS, MAX_SKEW_MS, Schedule};
use crate::workers::Crew;
use crate::{Bounds, Cut, Decision, Now, Reason, SiteId, Tick, Workers};

/// By this long after a tick's end, a site that had news has been heard.
const NEWS_MS: u64 = MAX_SKEW_MS + MAX_ROUND_TRIP_MS / 2;

pub(crate) type LedgerMonitor = Monitor<LedgerProver>;

/// How far the round has come.
#[derive(Clone, Debug)]
enum Phase {
    /// It waits for updates and replies, and then judges what has changed.
    Gathering(Attempt),
    /// These buckets are open, or some names or cuts are lacking. The next orders ask for them, with the policy's advice.
    Directing(Attempt, steps::Obstacles),
    /// The kernel has had it.
    Closed,
}

/// One go at closing a round. News that comes after the round has closed takes another.
#[derive(Clone, Copy, Debug)]
struct Attempt {
    /// Since when, on the steady clock, sites could have sent their updates.
    since_ms: u64,
    /// See [`Round::is_fresh`].
    is_fresh: bool,
    /// How many times sites have been directed.
    steps: u32,
    /// How many rounds in a row have been passed over for this one.
    passed: u32,
    /// While only some sites have been asked: when to stop waiting for them, and ask the others too.
    patient_until_ms: Option<u64>,
    /// Whether it has been judged with every site's update.
    is_judged: bool,
    /// Whether it needs every reply that is awaited. Otherwise it closes as soon as nothing is open.
    needs_every_reply: bool,
    /// If it may need those only for names, how many the leader knew then. It is judged again once more have come.
    known_names: Option<usize>,
    /// If this is later than the round's tick, that is only passed on the way here.
    bound_for: Tick,
}

impl Attempt {
    fn new(since_ms: u64, is_fresh: bool) -> Self {
        Self {
            since_ms,
            is_fresh,
            steps: 0,
            passed: 0,
            patient_until_ms: None,
            is_judged: false,
            needs_every_reply: true,
            known_names: None,
            bound_for: Tick(0),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct LedgerProver {
    rule: Arc<Rule>,
    /// With none, every site pushes every key.
    zones: Option<KeyZones>,
    schedule: Schedule,
    cadence: Cadence,
    hashing: Hashing,
    slice: usize,
    seats: Seats,
    feeds: feeds::Feeds,
    /// The sites whose feeds are present, unless the rule has just got other sites.
    followed: Option<Vec<SiteId>>,
    /// The sites whose transcripts may have grown since the standbys were last fed.
    untrimmed: BTreeSet<SiteId>,
    book: Book,
    named: Named,
    local: local_keys::LocalKeys,
    limits: Editions,
    family: family::Family,

    /// The tick of the round.
    tick: Tick,
    phase: Phase,
    hold: hold::Hold,
    survey: Option<survey::Survey>,
    /// What the round's last survey found to be lacking, if that was of a storm.
    surveyed: Option<steps::Obstacles>,
    deferral: deferral::Deferral,
    departures: departures::Departures,
    /// See [`Scope::latecomers`].
    latecomers: Vec<SiteId>,
    briefing: briefing::Briefing,
    /// How many fresh rounds have closed.
    rounds: u64,
    counts: progress::Counts,
    /// The sites that the buckets were last judged over.
    panel: Panel,
    /// The buckets that were then open, and those that had a key which is across or may be.
    open: BTreeSet<Bucket>,
    notable: BTreeSet<Bucket>,
    /// By slot, the keys that a survey has found alone in their buckets and across, if those have not changed since.
    known_across: FixedBitSet,
    /// See [`Prover::still_across_at`].
    still_across_at: Option<Tick>,
    /// The buckets that some site pushes rows of, although it does not push every key.
    pushed: BTreeSet<Bucket>,
    /// See [`Self::brittle`].
    brittle: BTreeSet<Bucket>,
    /// The buckets that fire on floors, and are to be cut since a site with a large part in that has left.
    deserted: BTreeSet<Bucket>,
    /// The last round that asked for keys in order to restate them.
    refreshed: Tick,
    /// The streams that had been asked for all that they had to be when the last round closed.
    veterans: BTreeMap<SiteId, ledger::StreamId>,
    news: sites::News,
    /// Whether the store has lost what became of the alerts, so that any key beyond `recover_at` may have had one.
    has_lost_past: bool,
    recovery: lost_past::RecoveryLimits,
    /// Whether a round has closed since then, and the last had every key that may be beyond `recover_at`.
    has_seen_every_key: bool,

    query: Option<Query>,
    /// How many queries there have been, and the tick of the last that was answered.
    queries: (u64, Tick),
    /// The findings of that query which the kernel has yet to take, the oldest tick first.
    answered: VecDeque<Round>,
    /// The sites that were present when those were made.
    answered_with: Vec<SiteId>,
    at_hand: AtHand,
    taken_down: last_words::TakenDown,
    /// The sites whose last words have yet to be taken down.
    leaving: VecDeque<SiteId>,
    left_out: LeftOut,
    orders: orders::StandingOrders,
    inbox: inbox::Inbox,
    unsent: Unsent,
    /// See [`Bounds::changes_per_step`].
    changes_per_step: usize,
    crew: Crew,
    /// Whether the last step left work on the book to the next.
    is_out_of_time: bool,
    /// When directions or reports last had to wait for the leader, on the steady clock.
    busy_ms: u64,
    /// Whether an earlier leader may have served the rule's statuses.
    is_handed_over: bool,
}

impl LedgerProver {
    /// Sites keep their modes by bucket, and share ids among rules, so every monitor must come to the same ones. No edit
    /// changes these, since monitors outlast edits.
    pub fn hashing_in(fleet: &Fleet, bounds: Bounds) -> Hashing {
        let first_site = fleet.sites.first().and_then(|site| site.names().next()).map_or("", String::as_str);
        Hashing { secret: xxhash_rust::xxh3::xxh3_64(first_site.as_bytes()), bits: bounds.bucket_bits }
    }

    pub fn new(subject: &Subject, schedule: Schedule, session: u64, scope: &Scope, bounds: Bounds) -> Self {
        let rule = subject.names.rule().clone();
        let hashing = Self::hashing_in(&scope.fleet, bounds);
        let (feeds, panel, open, notable, pushed, news, answered, at_hand, taken_down, left_out) =
            Default::default();
        // A floor cannot be under a limit that goes by a name which the leader does not know.
        let zones = rule.condition.key_zones().filter(|_| rule.lists_limits() || !rule.has_own_limits());
        let has_debts = zones.as_ref().is_some_and(|it| !it.needs_witness());
        Self {
            zones,
            family: family::Family::new(FamilyId::of(&rule, subject.lease_ms).filter(|_| has_debts), bounds),
            limits: Editions::new(&rule),
            book: Book::new(hashing, rule.condition.dims()),
            rule,
            schedule,
            cadence: subject.cadence,
            hashing,
            slice: bounds.slice,
            seats: Seats::new(session, scope.members.len().max(1)),
            feeds,
            followed: None,
            untrimmed: BTreeSet::new(),
            named: Named::new(hashing),
            local: local_keys::LocalKeys::default(),
            tick: Tick(0),
            phase: Phase::Closed,
            hold: hold::Hold::new(bounds),
            survey: None,
            surveyed: None,
            deferral: deferral::Deferral::default(),
            departures: departures::Departures::default(),
            latecomers: Vec::new(),
            briefing: briefing::Briefing::default(),
            rounds: 0,
            counts: progress::Counts::default(),
            panel,
            open,
            notable,
            brittle: BTreeSet::new(),
            known_across: FixedBitSet::new(),
            still_across_at: None,
            pushed,
            deserted: BTreeSet::new(),
            refreshed: Tick(0),
            veterans: BTreeMap::new(),
            news,
            has_lost_past: false,
            recovery: Default::default(),
            has_seen_every_key: false,
            query: None,
            queries: (0, Tick(0)),
            answered,
            answered_with: Vec::new(),
            at_hand,
            taken_down,
            leaving: VecDeque::new(),
            left_out,
            inbox: inbox::Inbox::new(bounds.inbox_bytes),
            unsent: Unsent::default(),
            is_out_of_time: false,
            busy_ms: 0,
            is_handed_over: subject.watched_since == Tick(0),
            changes_per_step: bounds.changes_per_step.max(1),
            crew: Crew {
                workers: Workers::default(),
                statements: bounds.changes_per_step.max(1),
                directives: 1,
            },
            orders: orders::StandingOrders::new(
                bounds,
                subject.names.rule().key_limits.max_groups,
                scope.members.len(),
            ),
        }
    }

    /// The site to name when there is no room for a key.
    fn origin(&self, slot: Slot) -> SiteId {
        let holder = self.book.holders(self.hashing.bucket(self.named.id(slot))).next();
        self.left_out.site.or(holder).or(self.feeds.keys().next().copied()).unwrap_or_default()
    }

    fn dims(&self) -> usize {
        self.rule.condition.dims()
    }

    fn open_round(&mut self, now: Now, tick: Tick) {
        let since_ms = now.steady_ms + tick.end_ms().saturating_sub(now.unix_ms);
        let since_ms = since_ms.saturating_sub(self.departures.head_start_ms(now, tick));
        self.give_up_deferral();
        self.suspend_reading();
        (self.tick, self.phase) = (tick, Phase::Gathering(Attempt::new(since_ms, true)));
        (self.survey, self.surveyed, self.departures) = Default::default();
        self.at_hand.forget_round();
        self.unsent = Unsent::default();
        for feed in self.feeds.values_mut() {
            feed.await_replies(None);
            feed.grant.note_round();
            feed.excuse = excuse::Excuse::default();
        }
        self.switch_limits(now);
    }

    /// The sites that the round waits for, and since when.
    fn owing(&self) -> impl Iterator<Item = (SiteId, u64)> {
        let attempt = if let Phase::Gathering(attempt) = self.phase { Some(attempt) } else { None };
        let present = attempt
            .filter(|_| !self.limits.hold_up_round)
            .into_iter()
            .flat_map(|it| self.feeds.restless(self.tick).map(move |feed| (it.since_ms, feed)));
        present.filter(|(_, (_, feed))| feed.is_present).filter_map(|(since_ms, (site, feed))| {
            let since_ms = since_ms.max(self.hold.lifted_ms).max(feed.joined_ms);
            Some((*site, feed.owes_update(self.tick).then_some(since_ms).or(feed.owes_reply())?))
        })
    }

    fn finish_query(&mut self, now: Now, scope: &Scope, keys: &Keys) {
        let Some(query) = self.query.take_if(|query| query.is_answered(now, &scope.present)) else { return };
        self.queries.1 = query.tick();
        let answers = query.into_answers(&scope.present, self.hashing, self.dims());
        self.answered = answers.rounds(&self.rule, &self.named, scope, keys, self.crew.workers);
        self.answered_with.clone_from(&scope.present);
        self.at_hand.note_answers(answers, self.answered.back().map(|round| &round.source));
    }

    /// Goes on with the round, whose sites are those of `scope`.
    fn go_on(&mut self, now: Now, scope: &Scope, keys: &Keys) -> Option<Round> {
        self.hold.note_load(now, self.has_work_left());
        self.is_out_of_time = false;
        if self.inbox.has_any() || self.unsent.holds_up_round() {
            self.busy_ms = now.steady_ms;
        }
        if self.answered.is_empty() {
            self.at_hand.forget_answers();
            self.follow_sites(now, scope);
            self.go_on_with_query(now);
            self.finish_query(now, scope, keys);
        }
        if let Some(mut round) = self.answered.pop_front() {
            // Judging them can take many steps, and a site that has returned meanwhile is not in the answers.
            if scope.present.iter().any(|site| self.answered_with.binary_search(site).is_err()) {
                round.flaw.get_or_insert(Reason::MissingSites);
            }
            self.survey = None;
            return Some(round);
        }
        if self.idle_after().is_none() {
            self.hold_if_overtaken(now);
        }
        if !self.apply_steps(scope) {
            return None;
        }
        if matches!(self.phase, Phase::Closed) && !self.revise_for_replies(now) {
            let (next, latest) = (self.tick + self.cadence.interval, self.cadence.judged_at(now.tick() - 1));
            // Keys that are due get one query before the next round, or else a leader that is always late would never cut them.
            let is_held_up =
                self.query.is_some() || (keys.is_any_due_at(self.tick) && self.queries.1 < self.tick);
            // A reply to advice only states the same sums in another way.
            if self.news.has_updates || (self.news.has_other_sites && !self.departures.are_too_many()) {
                self.phase = Phase::Gathering(Attempt::new(now.steady_ms, false));
            } else if next <= latest && !is_held_up {
                self.open_next_round(now, latest, keys);
                if !self.latecomers.is_empty() {
                    // They join it first.
                    return None;
                }
            } else if !is_held_up {
                self.release_sites(now);
            }
        }
        // Each turn but the last goes on to a later tick, or sets out for one.
        while let Phase::Gathering(attempt) = self.phase
            && !self.limits.hold_up_round
            && self.apply_steps(scope)
        {
            let before = (self.tick, self.counts.passed);
            let round = if self.pass_skipped_tick(now, attempt, keys) {
                None
            } else if self.tick < attempt.bound_for {
                self.pass_through(now, attempt, scope, keys)
            } else {
                self.try_to_close(now, attempt, scope, keys)
            };
            if round.is_some() || (self.tick, self.counts.passed) == before {
                return round;
            }
        }
        None
    }
}

impl Prover for LedgerProver {
    fn round(&mut self, now: Now, scope: &Scope, keys: &Keys) -> Option<Round> {
        self.feeds.settle(self.tick);
        self.family.member.note_step();
        self.find_latecomers(now, scope);
        let round = self.go_on(now, &scope.without(&self.latecomers), keys)?;
        self.taken_down.sites.retain(|site| !self.panel.has(*site));
        self.named.note_told(round.findings.iter().map(|(slot, _)| *slot));
        Some(Round { latecomers: self.latecomers.clone(), ..round })
    }

    fn latecomers(&self) -> &[SiteId] {
        &self.latecomers
    }

    fn restart(&mut self, now: Now, scope: &Scope, _: &Keys) {
        self.open_round(now, self.cadence.judged_at(now.tick() - 1));
        (self.query, self.latecomers) = Default::default();
        self.release_sites(now);
        // At the very start every site begins a new stream, which is an answer too.
        let known =
            Vec::from_iter(self.feeds.iter().filter(|(_, feed)| feed.is_present).map(|(site, _)| *site));
        known.into_iter().for_each(|site| self.hear_from(now, site));
        self.follow_sites(now, scope);
    }

    fn slice(&self) -> usize {
        self.slice
    }

    fn workers(&self) -> Workers {
        self.crew.workers
    }

    fn still_across_at(&self) -> Option<Tick> {
        self.still_across_at
    }

    fn may_exceed_slice(&self) -> bool {
        self.named.len() > self.slice
    }

    fn has_work_left(&self) -> bool {
        self.is_out_of_time
            || self.inbox.has_any()
            || self.survey.is_some()
            || !self.unsent.directions.is_empty()
            || self.has_family_work_left()
    }

    fn can_regroup(&self, change: &Regrouping) -> bool {
        self.seats.have_room(&change.stay, change.added.len())
    }

    fn regroup(&mut self, _: Now, change: &Regrouping, scope: &Scope) {
        self.change_sites(change, scope);
    }

    fn tick_for(&self, now: Now, need: Need, _: &Scope) -> Option<Tick> {
        if !matches!(self.phase, Phase::Closed) || self.query.is_some() {
            return None;
        }
        let next = self.tick + self.cadence.interval;
        // Unless the next round is about as near, sites seal their groups for the occasion.
        let soon = Some(self.schedule.pane_from(Cadence::horizon(now) + 2)).filter(|soon| *soon < next);
        match need {
            Need::Open(_) => Some(self.tick),
            Need::Whole(from) if from <= self.tick => Some(self.tick),
            Need::Whole(_) => soon,
            Need::WaitEnds(end) if self.cadence.is_slow => {
                soon.filter(|soon| self.tick < end && end <= *soon)
            }
            Need::WaitEnds(end) => Some(self.schedule.next_groups_at(&self.rule, end))
                .filter(|tick| (self.tick + 1..next).contains(tick) && *tick <= Cadence::horizon(now)),
        }
    }

    fn late_wait_end(&self) -> Option<Tick> {
        self.next_late_end()
    }

    fn ask(&mut self, now: Now, tick: Tick, wanted: Vec<Wanted>, scope: &Scope) {
        let Cadence { interval, past, .. } = self.cadence;
        let with_past = |(slot, first): Wanted| {
            (slot, self.hashing.bucket(self.named.id(slot)), (tick.since(first) / interval).min(past))
        };
        self.queries.0 += 1;
        let wanted = Vec::from_iter(wanted.into_iter().map(with_past));
        self.query = Some(Query::new(
            self.queries.0,
            (tick, interval),
            &wanted,
            &scope.without(&self.latecomers).present,
        ));
        self.go_on_with_query(now);
    }

    fn awaited(&self) -> Box<dyn Iterator<Item = (SiteId, u64)> + '_> {
        let by_own_fault = |(site, since_ms): (SiteId, u64)| {
            (site, self.feeds.get(&site).map_or(since_ms, |feed| feed.excuse.put_off(since_ms)))
        };
        let queried = self.query.iter().flat_map(|query| query.cut().awaited());
        Box::new(self.owing().chain(queried).chain(self.owing_sheets()).map(by_own_fault))
    }

    fn explain(&mut self, decisions: Vec<(Slot, &mut Decision)>, scope: &Scope) -> bool {
        self.add_movers(decisions, scope)
    }

    fn newest_parts(&self, slots: &[Slot]) -> Vec<(Slot, Parts)> {
        let owned = |(site, sums): (SiteId, ledger::Sums)| (site, sums.to_vec());
        let pushed = |slot: &Slot| {
            Some((*slot, self.pushed_parts(self.named.id(*slot))?.into_iter().map(owned).collect()))
        };
        slots.iter().filter_map(pushed).collect()
    }

    fn has_seen_every_key(&self) -> bool {
        self.has_seen_every_key
    }

    fn take_last_words(&mut self) -> Vec<(SiteId, LastWord)> {
        std::mem::take(&mut self.taken_down.words)
    }

    fn take_news_of_words(&mut self) -> bool {
        self.family.member.take_news_of_roster()
    }

    fn newest_words(&self, rows: usize) -> Vec<(SiteId, LastWord)> {
        self.words_at_hand(rows)
    }

    fn has_sums_of(&self, site: SiteId) -> bool {
        self.panel.has(site)
    }

    fn part_of(&self, cut: &Arc<Cut>, site: SiteId, key: KeyId) -> Option<ledger::Sums> {
        self.site_part(cut, site, key)
    }

    fn id_of(&self, slot: Slot) -> KeyId {
        self.named.id(slot)
    }

    fn slot_for(&mut self, key: Option<&GroupKey>) -> Slot {
        let slot = self.named.insert(key.expect("the alerts of a keyed rule have keys"), self.tick);
        self.named.note_told([slot]);
        slot
    }

    fn key(&self, slot: Slot) -> Option<&GroupKey> {
        Some(self.named.key(slot))
    }
}

/// What the leader and the policy may look at.
impl LedgerProver {
    pub fn zones(&self) -> Option<&KeyZones> {
        self.zones.as_ref()
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    pub fn crew(&self) -> Crew {
        self.crew
    }

    pub fn panel(&self) -> &Panel {
        &self.panel
    }

    pub fn feed(&self, site: SiteId) -> Option<&Feed> {
        self.feeds.get(&site)
    }

    /// The buckets that some site pushes rows of, although it does not push every key.
    pub fn pushed(&self) -> &BTreeSet<Bucket> {
        &self.pushed
    }

    /// Whether a site has promised to speak at the judged tick after the round's.
    pub fn speaks_next(&self, site: SiteId) -> bool {
        self.feeds.get(&site).is_some_and(|feed| feed.owes_update(self.tick + self.cadence.interval))
    }

    /// With the 3 s deadline, the buckets that floors prove calm with little to spare.
    pub fn brittle(&self) -> &BTreeSet<Bucket> {
        &self.brittle
    }

    /// The buckets that have a key which is across, or may be.
    pub fn across(&self) -> &BTreeSet<Bucket> {
        &self.notable
    }

    /// What the sites of the round state about a bucket, or else have on their sheets.
    pub fn tally(&self, bucket: Bucket) -> Tally {
        self.family.member.tally(bucket).unwrap_or_else(|| self.book.tally(bucket))
    }

    /// Whether the sheets of the rule's family have a bucket, so that no site need be directed about it.
    pub fn is_on_roster(&self, bucket: Bucket) -> bool {
        self.family.member.covers(bucket)
    }

    /// The kernel's number for a key, if the leader knows its name.
    pub fn slot_of(&self, id: KeyId) -> Option<Slot> {
        self.named.slot(id)
    }
}

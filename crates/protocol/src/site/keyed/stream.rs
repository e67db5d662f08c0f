//! Getting one rule's updates and answers to one leader or candidate, in order.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use safezone_rules::{GroupKey, Rule, RuleSet};

use super::Urgency;
use super::statements::Statements;
use crate::message::RuleIndex;
use crate::message::keyed::{
    Answer, Fetch, KeyedOrder, KeyedReport, Mode, PACKET_BYTES, Part, Piece, Query, Stance, Update,
};
use crate::site::history::{History, Snapshot};
use crate::{Bounds, Span, Tick};

/// How many updates are kept to be sent again. A leader that lacks older ones gets a new stream.
const KEPT_UPDATES: usize = 4;

/// This many are kept if they are small, since the leader may take several beats to fetch the first.
const KEPT_SMALL_UPDATES: usize = 16;

/// How many orders are kept that have come ahead of the directives which they build on.
const KEPT_EARLY_ORDERS: usize = 4;

/// An older start of a stream is not sent again. It may name keys by serials that the leader has since forgotten.
const STALE_START_TICKS: u64 = Mode::Default.lifetime() / 2;

/// A candidate that has been silent for this long has lost.
const ABANDONED_TICKS: u64 = 30;

/// A piece has at most this many bytes, which TCP sends without waiting for an acknowledgement.
const PIECE_BYTES: usize = 9 * PACKET_BYTES;

/// The first piece that answers a request fits one packet, so that it comes at once even on a narrow link. By that the leader tells
/// a link that is busy from one that is dead.
const FIRST_PIECE_BYTES: usize = PACKET_BYTES / 2;

/// No more than this of a part is sent twice. A probe goes on every route, and to all late sites at once.
const COPY_BYTES: usize = PACKET_BYTES / 4;

/// The leader expects the sums that it has a site push, so each that has moved adds this much to the allowance.
const MOVED_SUM_BYTES: usize = 4;

/// An acknowledgement doubles what a report costs. So a site that has news at more than about half of the judged
/// ticks promises to speak at the next one. It weighs the last tick by this much.
const NEWS_WEIGHT: f32 = 0.1;

/// A site with nothing else to say tells the leader when the records in its window have changed fourfold, as they do
/// while it fills. Sizes are in quarters of a doubling, and those under 64 records count as the same.
const SIZE_STEP: u8 = 8;
const SMALL_SIZE: u8 = 24;

#[derive(Clone, Debug)]
pub(super) struct Stream {
    index: RuleIndex,
    /// `None` until a leader or candidate asks for this stream.
    session: Option<u64>,
    /// The session before a pause, which a candidate that has won goes on with.
    paused: Option<u64>,
    interval: u64,
    every_round: bool,
    ordered: Tick,
    statements: Statements,
    /// The next tick at which to check the statements.
    next: Tick,
    /// Whether that is to start a stream.
    starts: bool,
    /// The tick and the span that the next update is measured from.
    stated: (Tick, Span),
    /// The last tick that was checked, and whether it must be checked again because the site has begun to lend.
    checked: Option<Snapshot>,
    recheck: bool,
    news_rate: f32,
    number: u64,
    /// The latest updates with their bytes, and the number of the last one that need not be sent.
    updates: VecDeque<(Arc<Update>, usize, Encoded)>,
    sent: u64,
    /// The number of the last update that has ever been sent or announced.
    offered: u64,
    /// How many bytes may be sent unasked, and how many the rule may ever take in one report.
    allowance: Option<usize>,
    max_bytes: usize,
    /// Whether the asker can read a part that is compressed.
    may_compress: bool,
    query: Option<Arc<Query>>,
    answer: Option<KeptAnswer>,
    early: Vec<KeyedOrder>,
    urgency: Urgency,
}

/// The bytes of a part that has been announced. They stay the same, whichever way later orders come.
type Encoded = OnceLock<Vec<u8>>;

/// The answer to the last query.
#[derive(Clone, Debug)]
struct KeptAnswer {
    answer: Arc<Answer>,
    bytes: usize,
    encoded: Encoded,
    is_owed: bool,
    was_offered: bool,
}

impl Stream {
    pub fn new(rule: &Rule, bounds: Bounds, number: u64) -> Self {
        Self::with(Statements::new(rule, bounds), bounds.report_bytes, number)
    }

    /// A stream that starts with this one's directives, so that a new leader's first round proves as much.
    pub fn successor(&self, number: u64) -> Self {
        Self::with(self.statements.clone(), self.max_bytes, number)
    }

    fn with(statements: Statements, max_bytes: usize, number: u64) -> Self {
        Self {
            index: 0,
            session: None,
            paused: None,
            interval: 1,
            every_round: false,
            ordered: Tick(0),
            statements,
            next: Tick(0),
            starts: true,
            stated: (Tick(0), Span { first: 0, last: 0 }),
            checked: None,
            recheck: false,
            news_rate: 0.0,
            number,
            updates: VecDeque::new(),
            sent: number,
            offered: number,
            allowance: None,
            max_bytes,
            may_compress: false,
            query: None,
            answer: None,
            early: Vec::new(),
            urgency: Urgency::Silent,
        }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// If it runs, its rule and the keys that the leader has named for that.
    pub fn named_keys(&self) -> Option<(RuleIndex, Arc<[GroupKey]>)> {
        self.session.and(self.statements.named_keys()).map(|keys| (self.index, keys))
    }

    pub fn pause(&mut self) {
        self.paused = self.session.take().or(self.paused);
    }

    /// The tick whose groups a query is waiting for.
    pub fn asked_tick(&self) -> Option<Tick> {
        self.query.as_ref().map(|query| query.tick)
    }

    pub fn is_abandoned(&self, sealed: Tick) -> bool {
        sealed.since(self.ordered) > ABANDONED_TICKS
    }

    /// `highest` is the highest number that any of the site's streams has given out.
    pub fn handle_order(
        &mut self,
        index: RuleIndex,
        order: &KeyedOrder,
        probe: bool,
        (sealed, highest): (Tick, u64),
    ) {
        if Some(order.session) < self.session {
            return;
        }
        let is_new = self.session.replace(order.session).or(self.paused.take()) != Some(order.session);
        (self.index, self.ordered, self.allowance) = (index, sealed, order.allowance);
        (self.interval, self.every_round) = (order.interval, order.every_round);
        // Only an order that has come all the way in version 6 says how the leader stands for room.
        self.may_compress = order.space.is_some();
        if is_new {
            // The asker may hold updates of a stream that it was sent as a candidate, and that has since been dropped.
            (self.query, self.answer, self.number) = (None, None, self.number.max(highest));
            self.early.clear();
            self.statements.begin_session(order, sealed);
        }
        let before = self.statements.stance();
        self.statements.adopt(order, sealed);
        let after = self.statements.stance();
        self.recheck |= (before, after) == (Stance::Exceptions, Stance::Lend);
        self.query = order.query.clone().or(self.query.take());
        self.follow_early_orders(order, sealed);

        let lacks_updates = order.have == 0 || ((order.resend || probe) && order.have < self.number);
        if is_new
            || order.have == KeyedOrder::WANTS_NEW_STREAM
            || (lacks_updates && !self.send_again(order.have))
        {
            self.next = if is_new { order.from } else { order.from.min(self.next) };
            (self.starts, self.sent) = (true, self.number);
            self.updates.clear();
        }
    }

    /// A large order is slow, and the probes that overtake it on other routes leave out its directives and its query.
    /// Those have numbers of their own, which say whether they are still news. See the plan `47007711-shrunk`.
    pub fn handle_overtaken(&mut self, order: &KeyedOrder, sealed: Tick) {
        if self.session == Some(order.session) {
            self.follow_late(order, sealed);
            self.follow_early_orders(order, sealed);
        }
    }

    /// A small order that goes through a standby can overtake the large one whose names it builds on. It is kept until that
    /// has come, or else the leader would wait for its answer, and then send all the names again.
    /// See `a_query_that_overtakes_its_names_is_answered_once_they_have_come`.
    fn follow_early_orders(&mut self, latest: &KeyedOrder, sealed: Tick) {
        let (since, version) = (latest.directives.since, latest.directives.version);
        let has_news = version > since || latest.query.is_some();
        if since > self.statements.version() && has_news && self.early.len() < KEPT_EARLY_ORDERS {
            self.early.push(latest.clone());
        }
        while let Some(next) =
            self.early.iter().position(|it| it.directives.since <= self.statements.version())
        {
            let order = self.early.remove(next);
            self.follow_late(&order, sealed);
        }
    }

    fn follow_late(&mut self, order: &KeyedOrder, sealed: Tick) {
        self.statements.adopt(&KeyedOrder { stance: None, ..order.clone() }, sealed);
        let asked = self.query.as_ref().map(|query| query.id);
        let known = asked.max(self.answer.as_ref().map(|kept| kept.answer.id));
        self.query = order.query.clone().filter(|query| Some(query.id) > known).or(self.query.take());
    }

    /// Goes back to the update after `have`, or to a later one that starts a stream. False if neither is at hand.
    fn send_again(&mut self, have: u64) -> bool {
        let follows = |update: &&Arc<Update>| {
            let is_recent = || self.ordered.since(Tick(update.ticks)) < STALE_START_TICKS;
            if update.start.is_some() {
                update.number > have && is_recent()
            } else {
                have > 0 && update.number == have + 1
            }
        };
        let Some(first) = self.updates.iter().map(|(update, ..)| update).find(follows) else { return false };
        (self.sent, self.urgency) = (first.number - 1, Urgency::Due);
        true
    }

    /// Checks the statements at each judged tick that has been sealed, and answers a query that has come due.
    pub fn advance(&mut self, history: &History, rules: &RuleSet, sealed: Tick) {
        if self.session.is_none() {
            return;
        }
        // New rules pause every stream, so one that runs was ordered under these.
        let (index, rule) = (self.index, &rules.rules()[self.index]);
        if std::mem::take(&mut self.recheck)
            && !self.starts
            && let Some(snapshot) = self.checked.clone()
        {
            self.check(snapshot, Urgency::Due);
        }
        if sealed.since(self.next) > KEPT_UPDATES as u64 * self.interval {
            (self.starts, self.next) = (true, sealed - sealed.0 % self.interval);
        }
        while self.next <= sealed {
            let urgency = match self.updates.back() {
                None => Urgency::Due,
                Some((last, ..)) if last.again => Urgency::Routine,
                Some(_) => Urgency::News,
            };
            self.check(history.groups_at(self.next, index, rule), urgency);
            self.next = self.next + self.interval;
        }
        if let Some(query) = self.query.take_if(|query| query.tick + query.delay <= sealed) {
            let kept = self.answer.take().filter(|kept| kept.answer.id == query.id);
            self.answer = kept.map(|kept| KeptAnswer { is_owed: true, ..kept }).or_else(|| {
                let ticks = (0..query.depth() as u64).map(|back| query.tick - back * self.interval);
                let snapshots: Vec<_> = ticks.map(|tick| history.groups_at(tick, index, rule)).collect();
                let (answer, bytes) = self.statements.answer(&query, &snapshots)?;
                let (answer, encoded) = (Arc::new(answer), Encoded::new());
                Some(KeptAnswer { answer, bytes, encoded, is_owed: true, was_offered: false })
            });
            self.urgency = Urgency::Due;
        }
    }

    fn check(&mut self, snapshot: Snapshot, urgency: Urgency) {
        let unwatched = self.statements.unwatched().cloned();
        let (mut update, bytes) =
            self.statements.check(&snapshot, self.checked.as_ref(), std::mem::take(&mut self.starts));
        let tick = self.checked.insert(snapshot).tick;
        self.news_rate += NEWS_WEIGHT * (f32::from(update.has_news()) - self.news_rate);
        let is_same = self.updates.back().is_some_and(|(last, ..)| {
            last.version == update.version
                && !update.window.gaps.is_news(&last.window.gaps)
                && last.size.max(SMALL_SIZE).abs_diff(update.size.max(SMALL_SIZE)) < SIZE_STEP
                && unwatched.as_ref() == self.statements.unwatched()
        });
        if urgency == Urgency::News && !update.has_news() && is_same && update.dropped.is_empty() {
            return;
        }
        if update.start.is_some() {
            self.stated = (Tick(0), Span { first: 0, last: 0 });
        }
        self.number += 1;
        update.number = self.number;
        update.again |= self.every_round || self.news_rate > 0.5;
        update.ticks = tick.since(std::mem::replace(&mut self.stated.0, tick));
        if let Some(span) = &mut update.window.span {
            let before = std::mem::replace(&mut self.stated.1, *span);
            *span = Span {
                first: span.first.wrapping_sub(before.first),
                last: span.last.wrapping_sub(before.last),
            };
        }
        self.updates.push_back((Arc::new(update), bytes, Encoded::new()));
        while self.keeps_too_many() {
            self.updates.pop_front();
        }
        self.urgency = self.urgency.max(urgency);
    }

    pub fn urgency(&self) -> Urgency {
        if self.session.is_some() { self.urgency } else { Urgency::Silent }
    }

    fn keeps_too_many(&self) -> bool {
        let later_bytes: usize = self.updates.iter().skip(1).map(|(_, bytes, _)| bytes).sum();
        let is_small = later_bytes <= self.max_bytes / KEPT_UPDATES;
        self.updates.len() > if is_small { KEPT_SMALL_UPDATES } else { KEPT_UPDATES + 1 }
    }

    /// What has not been sent, for a report that goes on `copies` links. A part whose copies are over the allowance is only
    /// announced, and so is any of more than [`COPY_BYTES`] that has been offered before. Asking again thus never multiplies the load.
    ///
    /// With `repeat` it has the last update in any case, which shows the leader any that it lacks.
    ///
    /// It takes its bytes from what is `left` of the report. A leader that is too old to fetch a part is sent what does not
    /// fit with the next report, at the next tick.
    pub fn take_report(
        &mut self,
        repeat: bool,
        copies: usize,
        left: &mut usize,
    ) -> Option<(RuleIndex, KeyedReport)> {
        let mut report = KeyedReport { session: self.session?, ..KeyedReport::default() };
        let sent = self.sent.min(self.number.saturating_sub(repeat.into()));
        let updates =
            self.updates.iter().filter(|(update, ..)| update.number > sent).map(|(update, bytes, _)| {
                let moved = if update.start.is_some() { 0 } else { update.differences.len() };
                (Part::Update(update.number), *bytes, update.number <= self.offered, moved * MOVED_SUM_BYTES)
            });
        let answer = self.answer.iter().filter(|kept| kept.is_owed);
        // The keys of a query are pushed from then on, so the line is about to carry as much at every beat. With the 3 s
        // deadline, a storm has no time for its answer to be fetched.
        let answer = answer.map(|KeptAnswer { answer, bytes, was_offered, .. }| {
            let is_urgent = !self.every_round && answer.windows.len() == 1;
            let expected = if is_urgent { answer.sums.len() * MOVED_SUM_BYTES } else { 0 };
            (Part::Answer(answer.id), *bytes, *was_offered, expected)
        });
        let (mut room, mut put_off) = (self.max_bytes, None);
        for (part, most_bytes, was_offered, expected) in updates.chain(answer) {
            let limit =
                |allowance| if was_offered { COPY_BYTES } else { (allowance + expected) / copies.max(1) };
            let is_small = |limit: usize| most_bytes <= limit || self.alone(part).to_bytes().len() <= limit;
            // A part is over the rule's bound only if it could not be made any smaller.
            let bytes = if self.allowance.is_some() { most_bytes } else { most_bytes.min(self.max_bytes) };
            let fits = bytes <= room.min(*left);
            if !fits && self.allowance.is_none() {
                put_off = Some(part);
                break;
            } else if fits && self.allowance.map(limit).is_none_or(is_small) {
                (room, *left) = (room - bytes, *left - bytes);
                self.add(part, &mut report);
            } else {
                report.pieces.push(Piece {
                    part,
                    length: self.bytes_of(part).len(),
                    offset: 0,
                    bytes: Vec::new(),
                });
            }
        }
        if let Some(kept) = self.answer.as_mut().filter(|_| put_off.is_none()) {
            (kept.is_owed, kept.was_offered) = (false, true);
        }
        self.sent = if let Some(Part::Update(number)) = put_off { number - 1 } else { self.number };
        self.offered = self.offered.max(self.sent);
        self.urgency = if put_off.is_some() { Urgency::Due } else { Urgency::Silent };
        (!report.is_empty()).then_some((self.index, report))
    }

    /// The pieces that are asked for, if they are this stream's. For a part that is gone, one piece says so.
    pub fn pieces(&self, fetch: Fetch) -> Vec<Piece> {
        if (self.session, self.index) != (Some(fetch.session), fetch.rule) {
            return Vec::new();
        }
        let all = self.bytes_of(fetch.part);
        let piece = |offset, bytes: &[u8]| Piece {
            part: fetch.part,
            length: all.len(),
            offset,
            bytes: bytes.to_vec(),
        };
        let Some(wanted) = all.get(fetch.start..fetch.end) else { return vec![piece(0, &[])] };
        let size = PIECE_BYTES.min(self.max_bytes);
        let (first, rest) = wanted.split_at(FIRST_PIECE_BYTES.min(size).min(wanted.len()));
        let rest = (fetch.start + first.len()..).step_by(size).zip(rest.chunks(size));
        [(fetch.start, first)].into_iter().chain(rest).map(|(offset, bytes)| piece(offset, bytes)).collect()
    }

    /// Puts a part into a report, if it is still kept.
    fn add(&self, part: Part, report: &mut KeyedReport) {
        let updates = self.updates.iter().map(|(update, ..)| update);
        report.updates.extend(updates.filter(|update| part == Part::Update(update.number)).cloned());
        if let Some(kept) = self.answer.as_ref().filter(|kept| part == Part::Answer(kept.answer.id)) {
            report.answer = Some(kept.answer.clone());
        }
    }

    fn alone(&self, part: Part) -> KeyedReport {
        let mut alone = KeyedReport::default();
        self.add(part, &mut alone);
        alone
    }

    /// The bytes in which a part is fetched, or none if it is no longer kept.
    fn bytes_of(&self, part: Part) -> &[u8] {
        let updates = self.updates.iter().map(|(update, _, encoded)| (Part::Update(update.number), encoded));
        let answer = self.answer.iter().map(|kept| (Part::Answer(kept.answer.id), &kept.encoded));
        let Some((_, encoded)) = updates.chain(answer).find(|(kept, _)| *kept == part) else { return &[] };
        let encode = if self.may_compress { KeyedReport::to_fewest_bytes } else { KeyedReport::to_bytes };
        encoded.get_or_init(|| encode(&self.alone(part)))
    }
}

//! Getting one rule's updates and answers to one leader or candidate, in order.

use std::collections::VecDeque;
use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};

use super::Urgency;
use super::statements::Statements;
use crate::message::RuleIndex;
use crate::message::keyed::{Answer, KeyedOrder, KeyedReport, Query, Stance, Update};
use crate::site::history::{History, Snapshot};
use crate::{Bounds, Span, Tick};

/// How many updates are kept to be sent again. A leader that lacks older ones gets a new stream.
const KEPT_UPDATES: usize = 4;

/// A candidate that has been silent for this long has lost.
const ABANDONED_TICKS: u64 = 30;

/// A report takes at most this long to be taken in.
const IN_FLIGHT_TICKS: u64 = 2;

/// Updates of more bytes than this take several packets. They may only be slow, and each copy would slow them further.
const BULK_BYTES: usize = 1_400;

/// The wait before they are sent again doubles each time, up to a tick for each packet, and up to this.
const MAX_BACKOFF_TICKS: u64 = 16;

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
    updates: VecDeque<(Arc<Update>, usize)>,
    sent: u64,
    /// When bulky updates that the asker lacks were last sent, and for how many ticks they are not sent again.
    backoff: (Tick, u64),
    query: Option<Arc<Query>>,
    answer: Option<(Arc<Answer>, usize)>,
    urgency: Urgency,
}

impl Stream {
    pub fn new(rule: &Rule, bounds: Bounds, number: u64) -> Self {
        Self::with(Statements::new(rule, bounds), number)
    }

    /// A stream that starts with this one's directives, so that a new leader's first round proves as much.
    pub fn successor(&self, number: u64) -> Self {
        Self::with(self.statements.clone(), number)
    }

    fn with(statements: Statements, number: u64) -> Self {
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
            backoff: (Tick(0), 0),
            query: None,
            answer: None,
            urgency: Urgency::Silent,
        }
    }

    pub fn number(&self) -> u64 {
        self.number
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
        // A candidate that has just won asks again before it can have the stream's start, which may be large.
        let is_on_its_way =
            self.paused == Some(order.session) && sealed.since(self.ordered) <= IN_FLIGHT_TICKS;
        let is_new = self.session.replace(order.session).or(self.paused.take()) != Some(order.session);
        (self.index, self.ordered) = (index, sealed);
        (self.interval, self.every_round) = (order.interval, order.every_round);
        if is_new {
            // The asker may hold updates of a stream that it was sent as a candidate, and that has since been dropped.
            (self.query, self.answer, self.number) = (None, None, self.number.max(highest));
            self.statements.begin_session(order, sealed);
        }
        let before = self.statements.stance();
        self.statements.adopt(order, sealed);
        let after = self.statements.stance();
        self.recheck |= (before, after) == (Stance::Exceptions, Stance::Lend);
        self.query = order.query.clone().or(self.query.take());

        let lacks_updates = order.have == 0 || ((order.resend || probe) && order.have < self.number);
        // Only an asker that knows what it lacks can be kept waiting. Any other would take the silence for a proof.
        let is_awaited = order.have == 0 || order.resend;
        if is_new || !lacks_updates {
            self.backoff = (sealed, IN_FLIGHT_TICKS);
        }
        let is_on_its_way =
            is_on_its_way || (lacks_updates && is_awaited && self.backs_off(order.have, sealed));
        if is_new || (lacks_updates && !is_on_its_way && !self.send_again(order.have)) {
            self.next = if is_new { order.from } else { order.from.min(self.next) };
            (self.starts, self.sent) = (true, self.number);
            self.updates.clear();
        }
    }

    /// Whether it is too soon to send the updates after `have` again. If it is not, the next wait is longer.
    fn backs_off(&mut self, have: u64, sealed: Tick) -> bool {
        let lacking = self.updates.iter().filter(|(update, _)| update.number > have);
        let (since, wait) = self.backoff;
        let packets = lacking.map(|(_, bytes)| bytes).sum::<usize>() / BULK_BYTES;
        let is_too_soon = sealed.since(since) < wait.min(packets as u64);
        if !is_too_soon {
            self.backoff = (sealed, (2 * wait).min(MAX_BACKOFF_TICKS));
        }
        is_too_soon
    }

    /// Goes back to the update after `have`, or to a later one that starts a stream. False if neither is at hand.
    fn send_again(&mut self, have: u64) -> bool {
        let follows = |update: &&Arc<Update>| {
            if update.start.is_some() { update.number > have } else { have > 0 && update.number == have + 1 }
        };
        let Some(first) = self.updates.iter().map(|(update, _)| update).find(follows) else { return false };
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
                Some((last, _)) if last.again => Urgency::Routine,
                Some(_) => Urgency::News,
            };
            self.check(history.groups_at(self.next, index, rule), urgency);
            self.next = self.next + self.interval;
        }
        if let Some(query) = self.query.take_if(|query| query.tick + query.delay <= sealed) {
            let ticks = (0..query.depth() as u64).map(|back| query.tick - back * self.interval);
            let snapshots: Vec<_> = ticks.map(|tick| history.groups_at(tick, index, rule)).collect();
            self.answer = self.statements.answer(&query, &snapshots).map(|(it, bytes)| (Arc::new(it), bytes));
            self.urgency = Urgency::Due;
        }
    }

    fn check(&mut self, snapshot: Snapshot, urgency: Urgency) {
        let unwatched = self.statements.unwatched().cloned();
        let (mut update, bytes) =
            self.statements.check(&snapshot, self.checked.as_ref(), std::mem::take(&mut self.starts));
        let tick = self.checked.insert(snapshot).tick;
        self.news_rate += NEWS_WEIGHT * (f32::from(update.has_news()) - self.news_rate);
        let is_same = self.updates.back().is_some_and(|(last, _)| {
            (&last.window.caveat, last.version) == (&update.window.caveat, update.version)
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
        if self.updates.len() > KEPT_UPDATES {
            self.updates.pop_front();
        }
        self.updates.push_back((Arc::new(update), bytes));
        self.urgency = self.urgency.max(urgency);
    }

    pub fn urgency(&self) -> Urgency {
        if self.session.is_some() { self.urgency } else { Urgency::Silent }
    }

    /// The number of the last update that a report need not have. With `repeat` it has the last one in any case, which
    /// shows the leader any that it lacks.
    fn sent(&self, repeat: bool) -> u64 {
        self.sent.min(self.number.saturating_sub(repeat.into()))
    }

    /// Whether what it has to send takes several packets.
    pub fn is_bulky(&self) -> bool {
        self.unsent_bytes(false) > BULK_BYTES
    }

    pub fn unsent_bytes(&self, repeat: bool) -> usize {
        let updates = self.updates.iter().filter(|(update, _)| update.number > self.sent(repeat));
        updates.map(|(_, bytes)| bytes).chain(self.answer.iter().map(|(_, bytes)| bytes)).sum()
    }

    /// What has not been sent, as far as its bytes `fit` the report. The rest stays as urgent as it was.
    pub fn take_report(
        &mut self,
        repeat: bool,
        mut fit: impl FnMut(usize) -> bool,
    ) -> Option<(RuleIndex, KeyedReport)> {
        let (session, sent) = (self.session?, self.sent(repeat));
        let mut unsent = self.updates.iter().filter(|(update, _)| update.number > sent).peekable();
        let fitting = std::iter::from_fn(|| unsent.next_if(|(_, bytes)| fit(*bytes)));
        let updates: Vec<_> = fitting.map(|(update, _)| update.clone()).collect();
        self.sent = unsent.peek().map_or(self.number, |(next, _)| next.number - 1);
        let answer = self.answer.take_if(|(_, bytes)| fit(*bytes)).map(|(answer, _)| answer);
        let has_more = self.sent < self.number || self.answer.is_some();
        self.urgency = if has_more { self.urgency.max(Urgency::News) } else { Urgency::Silent };
        (answer.is_some() || !updates.is_empty())
            .then_some((self.index, KeyedReport { session, updates, answer }))
    }
}

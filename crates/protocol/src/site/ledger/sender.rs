//! One rule's stream to one leader or candidate: which ticks to check, and what to write.

use std::collections::VecDeque;
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule, RuleSet};

use super::Urgency;
use super::book::SiteBook;
use super::choice::Chooser;
use super::ids::KeyIds;
use super::kept::Kept;
use super::limits::{KnownLimits, Outcome};
use super::line::{LeadersLine, SiteLine};
use super::sheets::Sheets;
use super::spared::Spared;
use crate::message::RuleIndex;
use crate::message::ledger::sheet::SheetRequest;
use crate::message::ledger::{
    Answer, Bucket, Chunk, Direction, Entry, Frame, LEAST_PIECE, Layout, LedgerOrder, LedgerReport,
    LimitsChange, MAX_RESERVED, Reply, Request, Resumption, StreamId, Terms, Update, Window,
};
use crate::message::stream::Malformed;
use crate::site::history::{History, SealedTable};
use crate::timing::BEAT_TICKS;
use crate::{Bounds, Tick, wire};

/// A site that is more judged ticks behind than this skips to its latest.
const MOST_BEHIND: u64 = 4;

/// So many bytes of a storm are sent with no window, since there is no time to ask for one.
const STORM_BYTES: u64 = 128 << 10;

/// An acknowledgement doubles what a report costs. So a site that has news at more than about half of the judged
/// ticks promises to speak at the next one. It weighs the last tick by this much.
const NEWS_WEIGHT: f32 = 0.1;

/// A site with nothing else to say tells the leader when its records or its keys have changed fourfold, as they do
/// while it fills. Sizes are in quarters of a doubling, and those under 64 count as the same.
const SIZE_STEP: u8 = 8;
const SMALL_SIZE: u8 = 24;

/// About what a statement takes in a new stream.
const STATEMENT_BYTES: usize = 8;

/// What a sender reads its sums from.
pub(super) struct SumsSource<'a> {
    pub index: RuleIndex,
    pub rule: &'a Rule,
    pub rules: &'a RuleSet,
    pub history: &'a History,
    pub sealed: Tick,
    pub ids: &'a mut KeyIds,
    pub limits: KnownLimits,
    pub kept: Kept,
}

impl SumsSource<'_> {
    fn at(&self, tick: Tick) -> SealedTable {
        let mut snapshot = self.all_keys_at(tick);
        self.limits.narrow(&mut snapshot, self.rule.key_limits.max_key_bytes);
        snapshot
    }

    fn all_keys_at(&self, tick: Tick) -> SealedTable {
        self.kept.at(tick).unwrap_or_else(|| self.history.groups_at(tick, self.index, self.rule))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Sender {
    pub id: StreamId,
    pub terms: Terms,
    pub book: SiteBook,
    /// The keys to keep room for: those that the leader has asked for, and the watched ones if not all are.
    pub reserved: Arc<[GroupKey]>,
    asked_room: Vec<GroupKey>,
    pub urgency: Urgency,
    start: u64,
    /// It is `None` once the other end has sent what no correct one could.
    line: Option<SiteLine>,
    window: u64,
    /// The bytes up to this offset need no window.
    storm_end: u64,
    every_round: bool,
    /// An update of over twice so many changes goes in parts of that size, if the leader takes those.
    part_size: Option<usize>,
    pub kept: Kept,
    requests: VecDeque<Request>,
    /// A rule with a table has none.
    sheets: Option<Sheets>,
    /// The last tick that was checked, and the site's own window there.
    checked: Option<(Tick, Window)>,
    /// The last update that was written, without its changes.
    said: Option<Update>,
    /// Whether the limits of single keys have changed since then.
    has_new_limits: bool,
    news_rate: f32,
}

impl Sender {
    /// A sender for the stream of an order. It takes the modes of an earlier one. If the leader has a copy of that one's
    /// stream, it goes on from there, and restates nothing.
    pub fn new(rule: &Rule, order: &LedgerOrder, start: u64, earlier: Option<Self>) -> Self {
        let (chooser, hashing) = (Chooser::new(rule, &order.terms), order.terms.hashing);
        let layout = Layout::of(order.terms, chooser.dims());
        let entries = earlier.as_ref().and_then(|it| it.lacked_by(order));
        let (book, line) = earlier.map(|it| (it.book, it.line)).unzip();
        let (mut book, do_statements_stand) = match book {
            Some(book) => book.reopen(chooser, hashing),
            None => (SiteBook::new(chooser, hashing), false),
        };
        let line = match line.flatten().zip(entries).filter(|_| do_statements_stand) {
            Some((line, entries)) => {
                line.resume(&Resumption { entries, digest: book.digest(layout.pushes_all) })
            }
            None => {
                book.restate_all();
                SiteLine::new(layout, order.mirrored.is_some(), order.terms.interval <= BEAT_TICKS)
            }
        };
        Self {
            id: order.stream,
            terms: order.terms,
            book,
            reserved: Arc::default(),
            asked_room: Vec::new(),
            urgency: Urgency::Silent,
            start,
            line: Some(line),
            window: 0,
            storm_end: 0,
            every_round: false,
            part_size: None,
            kept: Kept::default(),
            requests: VecDeque::new(),
            sheets: rule.table.is_none().then(Sheets::default),
            checked: None,
            said: None,
            has_new_limits: false,
            news_rate: 0.0,
        }
    }

    /// What the copy that an order names lacks of this stream, unless restating would take fewer bytes.
    pub fn lacked_by(&self, order: &LedgerOrder) -> Option<Vec<Entry>> {
        let layout = Layout::of(order.terms, self.book.chooser.dims());
        let entries = self.line.as_ref()?.since(order.mirrored?, layout)?;
        let bytes: usize = entries.iter().map(|entry| entry.size()).sum();
        (bytes <= STATEMENT_BYTES * self.book.statements()).then_some(entries)
    }

    /// Takes on the latest order of its stream.
    pub fn follow(&mut self, order: &LedgerOrder, bounds: Bounds) {
        self.part_size =
            self.part_size.or(order.takes_parts.then_some(bounds.changes_per_step.max(LEAST_PIECE)));
        (self.window, self.every_round) = (order.window, order.every_round);
        self.book.credit = usize::try_from(order.credit).unwrap_or(usize::MAX);
        self.take(&order.chunk);
    }

    /// Tells the leader that it may ask for sheets.
    pub fn offer_sheets(&mut self) {
        if let Some((sheets, line)) = self.sheets.as_mut().zip(self.line.as_mut())
            && !std::mem::replace(&mut sheets.are_offered, true)
        {
            line.stream.write(&wire::sheet::MARK);
        }
    }

    /// Takes the bytes of any order of its stream.
    pub fn take(&mut self, chunk: &Chunk) {
        if self.read(chunk).is_err() {
            self.line = None;
            self.requests.clear();
        }
        // The leader waits for an acknowledgement before it sends the rest.
        if self.line.is_none() || chunk.backlog > 0 || self.has_news() {
            self.urgency = Urgency::Due;
        }
    }

    fn read(&mut self, chunk: &Chunk) -> Result<(), Malformed> {
        self.line.as_mut().ok_or(Malformed)?.stream.take(chunk)?;
        while let Some(line) = &mut self.line
            && let Some(heard) = line.read()?
        {
            match heard {
                LeadersLine::Aside(bytes) => match &mut self.sheets {
                    Some(sheets) => sheets.take(SheetRequest::decode(&bytes)?, self.terms.hashing)?,
                    None => self.take_limits(LimitsChange::decode(&bytes)?),
                },
                LeadersLine::Request(request) => self.requests.push_back(request),
            }
        }
        Ok(())
    }

    fn take_limits(&mut self, change: LimitsChange) {
        match self.book.chooser.limits.take(change, self.terms.hashing) {
            Outcome::Nothing => {}
            Outcome::Lacking => self.write(&Frame::Limits(None), Urgency::Due),
            Outcome::Taken(keys, edition) => {
                self.book.doubt(keys);
                self.write(&Frame::Limits(Some(edition)), Urgency::Silent);
                self.has_new_limits = true;
            }
        }
        if self.book.chooser.limits.watched().is_some() {
            self.reserve();
        }
    }

    fn reserve(&mut self) {
        let watched = self.book.chooser.limits.watched().into_iter().flat_map(|keys| keys.iter());
        self.reserved = self.asked_room.iter().chain(watched).cloned().collect();
    }

    /// Whether a query is waiting for this tick.
    pub fn is_asked_for(&self, wanted: Tick) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::Query { tick, .. } if *tick == wanted))
    }

    /// False if [`Self::advance`] would have nothing to do.
    pub fn may_advance(&self, sealed: Tick) -> bool {
        !self.requests.is_empty()
            || self.next_tick(sealed).is_some()
            || self.sheets.as_ref().is_some_and(|it| it.is_due(sealed))
    }

    /// Deals with every request and judged tick that the history allows.
    pub fn advance(&mut self, source: &mut SumsSource) {
        while self.line.is_some() {
            let checked = self.checked.as_ref().map(|(tick, _)| *tick);
            let is_ready = |request: &mut Request| match request {
                Request::Direct(direction) => Some(direction.tick) <= checked,
                Request::Query { tick, .. } => *tick <= source.sealed,
                Request::Hold(tick) => *tick <= Some(source.sealed),
                Request::Reserve(_) | Request::Limits | Request::Spell(_) => true,
            };
            if let Some(request) = self.requests.pop_front_if(is_ready) {
                self.serve(request, source);
            } else if let Some(tick) =
                self.next_tick(source.sealed).filter(|_| self.book.chooser.limits.are_known())
            {
                self.check(tick, source);
            } else {
                break;
            }
        }
        let (tables, ids) = ((source.rules, source.history), (&mut *source.ids, self.terms.hashing));
        let sheet = self.sheets.as_mut().and_then(|it| it.answer(source.sealed, tables, ids));
        if let Some((sheet, line)) = sheet.zip(self.line.as_mut()) {
            line.stream.write(&sheet);
            self.urgency = Urgency::Due;
        }
    }

    /// The judged tick to check now, if there is one. Ticks may be skipped only while the last update vouches for none.
    fn next_tick(&self, sealed: Tick) -> Option<Tick> {
        let interval = self.terms.interval;
        let next = self.checked.as_ref().map_or(self.terms.from, |(tick, _)| *tick + interval);
        if next > sealed || !self.may_skip() {
            return (next <= sealed).then_some(next);
        }
        let latest = next + sealed.since(next) / interval * interval;
        let first_from = |tick: Tick| next + tick.since(next).next_multiple_of(interval);
        match self.requests.front() {
            Some(&Request::Direct(Direction { tick, .. })) if tick <= latest => Some(first_from(tick)),
            _ if self.is_out_of_window() => None,
            _ if let Some(hold) = self.kept.hold => (next..=latest).contains(&hold).then(|| first_from(hold)),
            _ if self.checked.is_some() || latest.since(next) > MOST_BEHIND * interval => Some(latest),
            _ => Some(next),
        }
    }

    fn may_skip(&self) -> bool {
        self.said.as_ref().is_none_or(|said| said.again)
    }

    fn is_out_of_window(&self) -> bool {
        self.line.as_ref().is_some_and(|line| line.stream.unacked() > self.usable_window())
    }

    fn check(&mut self, tick: Tick, source: &mut SumsSource) {
        let snapshot = source.at(tick);
        if !snapshot.window.is_blank() {
            self.book.spare(Spared::of(&snapshot, &self.reserved, source.rule, self.terms.hashing));
        }
        let SealedTable { window, table, .. } = snapshot;
        // With no table the update says nothing of any key. Withdrawing the statements would only mean sending them again.
        let is_urgent = self.said.is_some() && self.terms.interval <= BEAT_TICKS;
        let is_storm = !window.is_blank() && self.book.check(&table, source.ids, tick, is_urgent);
        self.checked = Some((tick, window));
        let mut update = self.update();
        let has_changes = !update.changes.is_empty();
        self.news_rate += NEWS_WEIGHT * (f32::from(has_changes) - self.news_rate);
        update.again |=
            self.is_out_of_window() || source.sealed.since(tick) > MOST_BEHIND * self.terms.interval;
        let urgency = match &self.said {
            None => Urgency::Due,
            Some(said) if said.again => Urgency::Routine,
            Some(said) if has_changes || self.has_new_limits || update.again || is_news(&update, said) => {
                Urgency::News
            }
            Some(_) => return,
        };
        let most = self.part_size.filter(|size| update.changes.len() / 2 > *size).unwrap_or(usize::MAX);
        update.into_parts(most).for_each(|part| self.write(&Frame::Update(part), urgency));
        if let Some(SiteLine { stream, .. }) = self.line.as_ref().filter(|_| is_storm) {
            self.storm_end = stream.acked() + stream.unacked().min(STORM_BYTES);
        }
    }

    /// An update of the last tick that was checked.
    fn update(&mut self) -> Update {
        let (tick, mut window) = self.checked.clone().unwrap_or_default();
        self.book.left_out().into_iter().for_each(|keys| window.leave_unwatched(keys));
        let is_busy = self.terms.pushes_all || self.book.pushes_records() || self.news_rate > 0.5;
        let (size, keys) = (in_quarters(self.book.records()), in_quarters(1 + self.book.keys() as u128));
        let (again, changes) =
            (self.every_round || self.kept.hold.is_some() || is_busy, self.book.take_changes());
        Update { tick, window, again, size, keys, changes }
    }

    fn serve(&mut self, request: Request, source: &mut SumsSource) {
        let may_wait = matches!(request, Request::Direct(Direction { may_wait: true, .. }));
        let frame = match request {
            Request::Direct(direction) => Frame::Reply(self.reply(&direction, source)),
            Request::Query { tick, buckets } => Frame::Answer(self.answer(tick, &buckets, source)),
            Request::Limits | Request::Spell(_) => return,
            Request::Hold(tick) => {
                self.kept =
                    Kept::new(tick, source.rule, self.terms.interval, |tick| source.all_keys_at(tick));
                return;
            }
            Request::Reserve(keys) => {
                let kept = MAX_RESERVED.saturating_sub(keys.len()).min(self.asked_room.len());
                self.asked_room.drain(..self.asked_room.len() - kept);
                self.asked_room.extend(keys);
                return self.reserve();
            }
        };
        // The leader takes silence for good news, unless the site has promised to speak.
        let may_wait = may_wait && self.may_skip();
        self.write(&frame, if may_wait { Urgency::Silent } else { Urgency::Due });
    }

    fn reply(&mut self, direction: &Direction, source: &mut SumsSource) -> Reply {
        let (tick, interval) = (self.checked.as_ref().map_or(direction.tick, |it| it.0), self.terms.interval);
        let buckets = Vec::from_iter(direction.directives.iter().map(|(bucket, _)| *bucket));
        let behind = (tick.since(direction.tick) / interval).min(Reply::MAX_EARLIER as u64);
        let earlier =
            (1..=behind).rev().map(|back| self.answer(tick - back * interval, &buckets, source)).collect();
        let mut names = names([direction.tick, tick], &direction.names, source);
        if self.part_size.is_some() && names.len() >= LEAST_PIECE {
            names.sort_unstable();
        }
        self.book.direct(&direction.directives, source.ids, tick);
        let mut update = self.update();
        // Ticks may have been sealed meanwhile, which it has skipped for want of room.
        update.again |= source.sealed.since(tick) >= interval && self.may_skip();
        Reply { update, earlier, names }
    }

    fn answer(&self, tick: Tick, buckets: &[Bucket], source: &mut SumsSource) -> Answer {
        let (snapshot, hashing) = (source.at(tick), self.terms.hashing);
        let spared = Spared::of(&snapshot, &self.reserved, source.rule, hashing);
        let indexed = source.ids.index(&snapshot.table);
        let rows = |&bucket: &Bucket| {
            let keys = spared.join(indexed.members(&indexed.slots(bucket)), bucket, hashing);
            keys.into_iter().map(|key| (key.id, key.sums)).collect()
        };
        let rows = buckets.iter().map(rows).collect();
        Answer { tick, window: snapshot.window, rows }
    }

    fn write(&mut self, frame: &Frame, urgency: Urgency) {
        if let Frame::Update(update) | Frame::Reply(Reply { update, .. }) = frame {
            let Update { tick, ref window, again, size, keys, .. } = *update;
            self.said = Some(Update { tick, window: window.clone(), again, size, keys, changes: Vec::new() });
            self.has_new_limits = false;
        }
        self.line.iter_mut().for_each(|line| line.write(frame));
        self.urgency = self.urgency.max(urgency);
    }

    /// Whether it has bytes that it may send, or lacks some.
    pub fn has_news(&self) -> bool {
        self.line.as_ref().is_some_and(|line| line.stream.has_news(self.usable_window()))
    }

    fn usable_window(&self) -> u64 {
        let Some(SiteLine { stream, .. }) = &self.line else { return 0 };
        let is_withheld = stream.is_withheld_under(self.window);
        if is_withheld { 0 } else { self.window.max(self.storm_end.saturating_sub(stream.acked())) }
    }

    /// Its section of a report, with at most `most` bytes. `repeats` says that the last may have been lost.
    pub fn report(&mut self, most: usize, repeats: bool) -> LedgerReport {
        let window = self.usable_window();
        let chunk = match &mut self.line {
            Some(line) => line.stream.chunk(window, most, repeats),
            // No stream is that long, so the leader gives this one up too.
            None => Chunk { received: u64::MAX, ..Chunk::default() },
        };
        self.urgency = if self.has_news() { Urgency::Due } else { Urgency::Silent };
        LedgerReport {
            stream: self.id,
            start: self.start,
            has_recover_at: self.terms.recover_at.is_some(),
            chunk,
        }
    }
}

/// Whether an update with no changes is worth a message of its own.
fn is_news(update: &Update, said: &Update) -> bool {
    let (new, old) = (&update.window, &said.window);
    let has_moved = |old: u8, new: u8| old.max(SMALL_SIZE).abs_diff(new.max(SMALL_SIZE)) >= SIZE_STEP;
    new.gaps.is_news(&old.gaps)
        || new.is_blank() != old.is_blank()
        || (new.crowded, &new.unwatched) != (old.crowded, &old.unwatched)
        || has_moved(said.size, update.size)
        || has_moved(said.keys, update.keys)
}

/// See [`Update::size`].
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it saturates, to 0 for none")]
fn in_quarters(count: u128) -> u8 {
    (4.0 * libm::log2(count as f64)) as u8
}

/// The keys of some buckets, at the first of these ticks that has a table.
fn names(ticks: [Tick; 2], buckets: &[Bucket], source: &mut SumsSource) -> Vec<GroupKey> {
    let mut snapshots = ticks.into_iter().filter(|_| !buckets.is_empty()).map(|tick| source.at(tick));
    let Some(SealedTable { table, .. }) = snapshots.find(|it| !it.window.is_blank()) else {
        return Vec::new();
    };
    let indexed = source.ids.index(&table);
    let slots = buckets.iter().flat_map(|&bucket| indexed.slots(bucket));
    slots.filter_map(|(_, slot)| Some(table.key(slot)?.to_key())).collect()
}

//! One site's stream, as the leader sees it: what it has been asked, what it has said, and how far that is in the book.

use std::collections::VecDeque;
use std::sync::Arc;

use super::copy::StreamCopy;
use super::excuse::Excuse;
use super::family::SheetLine;
use super::grant::{Allowance, Grant};
use super::recorder::{CatchUp, Recorder};
use super::unread::{FrameOrigin, Unread};
use crate::message::Report;
use crate::message::ledger::{
    Answer, Bucket, Chunk, Direction, Frame, KeyId, Layout, LedgerReport, MOST_INHERITED, Mode, Reply,
    Request, Statement, StreamId, Terms, Update, Window,
};
use crate::message::stream::{Malformed, Stream};
use crate::{LogId, Now, Tick, wire};
use safezone_rules::GroupKey;

/// Fewer bytes than this take no longer than any message.
const BUSY_BYTES: u64 = crate::message::ledger::PACKET_BYTES as u64;

/// No correct site has more statements, whatever it has been asked for.
const MOST_HELD: usize = 1 << 24;

/// A site that breaks its stream again and again gets another this often, after so many.
const START_MS: u64 = 1_000;
const STARTS_IN_A_ROW: u64 = 3;

/// The answer to an offer has requests too, and so about this many statements in a byte.
const CAUGHT_UP_PER_BYTE: usize = 4;

/// A change of a site's statements, which waits for the round of its tick.
#[derive(Clone, Debug)]
pub(super) struct Step {
    pub tick: Tick,
    pub log: LogId,
    pub window: Window,
    /// The last tick at which the statements then hold. With `None` it only gives sums, and counts only if they do already.
    pub through: Option<Tick>,
    /// With this it begins a stream…
    pub start: Option<Terms>,
    /// …and replaces all that the site has stated, unless the stream goes on from a copy.
    pub replaces: bool,
    /// Whether the site sent it unasked.
    pub is_news: bool,
    /// See [`Stated::edition`].
    pub edition: u64,
    pub changes: Vec<(Bucket, Statement)>,
}

/// What a site's statements in the book are of.
#[derive(Clone, Debug)]
pub(super) struct Stated {
    pub terms: Terms,
    /// They hold from this tick…
    pub tick: Tick,
    /// …through this one, unless a step comes before it.
    pub through: Tick,
    pub log: LogId,
    pub window: Window,
    /// Each floor is under its key's limit in this edition, or in a later one.
    pub edition: u64,
}

/// A request that has yet to be answered.
#[derive(Clone, Debug)]
enum Asked {
    Direct { tick: Tick, directives: Vec<(Bucket, Mode)>, awaited_ms: Option<u64> },
    Query { serial: u64, tick: Tick, buckets: usize },
}

/// What a report has brought, beside steps.
#[derive(Debug, Default)]
pub(super) struct Brought {
    pub names: Vec<GroupKey>,
    /// Each with its site's log and the serial of its query.
    pub answers: Vec<(LogId, (u64, Answer))>,
    /// Whether the site has asked for all the limits of single keys.
    pub lacks_limits: bool,
    pub catch_up: Option<Box<CatchUp>>,
    /// About how many statements it was the work of.
    pub statements: usize,
}

/// All that ends with a stream.
#[derive(Clone, Debug)]
struct Line {
    id: StreamId,
    terms: Terms,
    /// See [`LedgerReport::has_recover_at`].
    has_recover_at: bool,
    /// The incarnation of the process at the other end, and the number that it has for the stream.
    peer: (Option<u64>, Option<u64>),
    stream: Stream,
    recorder: Recorder,
    /// It is [taken](Feed::take_catch_up) before anything else is read.
    catch_up: Option<Box<CatchUp>>,
    unread: Unread,
    sheets: SheetLine,
    asked: VecDeque<Asked>,
    /// The first changes of the next update, in order.
    parts: Vec<(Bucket, Statement)>,
    /// The tick of the last update, and whether another must follow at the next.
    heard: Option<(Tick, bool)>,
    /// The edition of the limits that its next update is under.
    edition: u64,
    /// Whether the site has sent what no correct one could.
    is_broken: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Feed {
    line: Line,
    pub(super) grant: Grant,
    /// In the order of their ticks.
    steps: VecDeque<Step>,
    pub(super) stated: Option<Stated>,
    /// Until it has stated anything, what its statements in an adopted book were of. They prove nothing, but are its last word.
    mirrored: Option<Box<Stated>>,
    /// Whether the round counts on it.
    pub(super) is_present: bool,
    /// When that last changed, or its stream began anew within a round, on the steady clock.
    pub(super) joined_ms: u64,
    /// The last tick of the input that the site was known to have lost when the stream in the book began.
    pub(super) lost_through: Option<Tick>,
    /// A round that has had to do without it.
    pub(super) skipped: Option<Tick>,
    /// Whether some of its reports have yet to be read.
    pub(super) is_in_inbox: bool,
    pub(super) excuse: Excuse,
    starts_paid_ms: u64,
    /// Its statements count only if they are under this edition of the limits, or a later one.
    pub(super) oldest_edition: u64,
    /// The size in its last update.
    size: u8,
    /// The keys in its last update that had a table.
    keys: Option<u8>,
    /// The most credit that it has been told of.
    credit: usize,
    /// How many directives it has been given.
    directed: usize,
}

impl Line {
    fn new(id: StreamId, terms: Terms, dims: usize) -> Self {
        let (peer, stream, asked, heard, is_broken) = Default::default();
        Self {
            id,
            terms,
            has_recover_at: false,
            peer,
            stream,
            recorder: Recorder::new(Layout::of(terms, dims)),
            catch_up: None,
            unread: Unread::default(),
            sheets: SheetLine::default(),
            asked,
            parts: Vec::new(),
            heard,
            is_broken,
            edition: 0,
        }
    }
}

impl Feed {
    pub(super) fn new(session: u64, terms: Terms, dims: usize) -> Self {
        let line = Line::new(StreamId { session, attempt: 0 }, terms, dims);
        let (grant, steps, stated, is_present, skipped, starts_paid_ms, size, keys) = Default::default();
        Self {
            line,
            grant,
            steps,
            stated,
            mirrored: None,
            is_present,
            joined_ms: 0,
            lost_through: None,
            skipped,
            starts_paid_ms,
            size,
            keys,
            oldest_edition: 0,
            is_in_inbox: false,
            excuse: Excuse::default(),
            credit: 0,
            directed: 0,
        }
    }

    /// Nothing may have been sent yet.
    pub(super) fn begin_with_every_key(&mut self, dims: usize) {
        self.line = Line::new(self.line.id, Terms { pushes_all: true, ..self.line.terms }, dims);
    }

    /// Offers the site to go on from a copy of its last stream. Nothing may have been sent yet.
    pub(super) fn offer(&mut self, copy: StreamCopy, log: LogId, edition: u64) {
        self.line.terms.pushes_all = copy.layout.pushes_all;
        let (terms, (tick, gaps)) = (self.line.terms, copy.codec.last_heard());
        let window = Window { gaps, ..Window::default() };
        self.mirrored =
            (tick > Tick(0)).then(|| Box::new(Stated { terms, tick, through: tick, log, window, edition }));
        self.grant = Grant::resuming(copy.transcript.large_frame());
        (self.line.recorder, self.line.stream) = (Recorder::offering(copy), Stream::default());
    }

    /// What its statements in the book are of, whichever leader heard them.
    pub(super) fn last_stated(&self) -> Option<&Stated> {
        self.stated.as_ref().or(self.mirrored.as_deref())
    }

    pub(super) fn has_recover_at(&self) -> bool {
        self.line.has_recover_at
    }

    pub(super) fn sheets(&self) -> &SheetLine {
        &self.line.sheets
    }

    pub(super) fn sheets_mut(&mut self) -> &mut SheetLine {
        &mut self.line.sheets
    }

    pub(super) fn recorder(&self) -> &Recorder {
        &self.line.recorder
    }

    pub(super) fn trim_transcript(&mut self) {
        self.line.recorder.trim();
    }

    pub(super) fn into_copy(self) -> StreamCopy {
        self.line.recorder.into_copy()
    }

    /// What the stream has stated that is not in the book yet, and first whether that adds to what is.
    pub(super) fn unentered(&self) -> (bool, Vec<(Bucket, Statement)>) {
        let Line { heard, recorder, parts, .. } = &self.line;
        if heard.is_none() {
            return (recorder.is_resumed() || recorder.offer().is_some(), parts.clone());
        }
        let start = self.steps.iter().rposition(|step| step.replaces);
        let updates = self.steps.range(start.unwrap_or(0)..).filter(|step| step.through.is_some());
        (start.is_none(), updates.flat_map(|step| &step.changes).chain(parts).cloned().collect())
    }

    pub fn id(&self) -> StreamId {
        self.line.id
    }

    pub fn terms(&self) -> Terms {
        self.line.terms
    }

    /// See [`Update::size`].
    pub fn size(&self) -> u8 {
        self.size
    }

    /// About how many records the site has in the window.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "it is positive, and saturates"
    )]
    pub fn records(&self) -> u64 {
        if self.size == 0 { 0 } else { libm::exp2(f64::from(self.size) / 4.0) as u64 }
    }

    /// About how many keys the site has, once it has said.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "it is positive, and saturates"
    )]
    pub fn keys(&self) -> Option<usize> {
        self.keys.map(|keys| libm::exp2(f64::from(keys) / 4.0) as usize - 1)
    }

    pub(super) fn stream(&self) -> &Stream {
        &self.line.stream
    }

    /// Whether the site has yet to start a stream that is due by `tick`, to send bytes that it is known to have, or to answer.
    pub fn lacks_updates(&self, tick: Tick) -> bool {
        (self.line.heard.is_none() && self.line.terms.from <= tick)
            || self.has_more()
            || !self.line.asked.is_empty()
    }

    /// Whether the book still has the statements of an earlier stream.
    pub(super) fn lacks_start(&self) -> bool {
        self.line.heard.is_none() || self.steps.iter().any(|step| step.start.is_some())
    }

    /// Whether its silence says nothing of a tick.
    pub(super) fn owes_update(&self, tick: Tick) -> bool {
        let Line { terms, heard, .. } = &self.line;
        terms.from <= tick && heard.is_none_or(|(last, again)| last < tick && (again || self.has_more()))
    }

    /// Whether the round at `tick` needs nothing of it, and it has nothing to be entered or spelt.
    pub(super) fn is_at_rest(&self, tick: Tick) -> bool {
        !(self.is_present && (self.owes_update(tick) || self.owes_reply().is_some()))
            && (self.steps.is_empty() && self.lacks_ids_since().is_none())
    }

    /// Whether the book has all that the site says of a tick. It has reported on every tick up to `heard_through`.
    pub(super) fn is_read_through(&self, tick: Tick, heard_through: Option<Tick>) -> bool {
        let has_had_no_news = || heard_through >= Some(tick) && !self.has_more();
        self.next_step(tick).is_none()
            && self.stated_at(tick).is_some_and(|stated| stated.tick == tick || has_had_no_news())
    }

    /// Whether the site has written frames that have yet to be read.
    fn has_more(&self) -> bool {
        let Line { stream, unread, parts, .. } = &self.line;
        self.is_in_inbox || stream.lacks_bytes() || !unread.is_empty() || !parts.is_empty()
    }

    /// Since when a frame has lacked the ids that it withholds, on the steady clock, and its bytes.
    pub(super) fn lacks_ids_since(&self) -> Option<(u64, usize)> {
        self.line.unread.lacks_ids_since()
    }

    /// How many of those the site has yet to spell, if it has been asked for any.
    pub(super) fn asked_ids(&self) -> Option<usize> {
        self.line.recorder.copy().codec.asked_ids()
    }

    pub(super) fn ask_for_ids(&mut self, guess: impl Fn(Bucket) -> Option<KeyId>) {
        self.line.recorder.ask_for_ids(guess).iter().for_each(|request| self.write(request));
    }

    /// Since when a reply has been awaited, on the steady clock.
    pub(super) fn owes_reply(&self) -> Option<u64> {
        let since =
            |asked: &Asked| if let Asked::Direct { awaited_ms, .. } = asked { *awaited_ms } else { None };
        self.line.asked.iter().find_map(since)
    }

    /// The round waits for the replies that are on their way from this instant on, or has no more use for them.
    pub(super) fn await_replies(&mut self, since_ms: Option<u64>) {
        for asked in &mut self.line.asked {
            if let Asked::Direct { awaited_ms, .. } = asked {
                *awaited_ms = since_ms;
            }
        }
    }

    /// Gives the stream up, and begins another. What the site has stated stands until just before `terms.from`, at most.
    pub(super) fn start_over(&mut self, terms: Terms, dims: usize) {
        self.steps.retain(|step| step.tick < terms.from);
        self.steps.iter_mut().for_each(|step| step.through = step.through.map(|_| step.tick));
        if let Some(stated) = &mut self.stated {
            stated.through = stated.through.min((terms.from - terms.interval).max(stated.tick));
        }
        let id = StreamId { attempt: self.line.id.attempt + 1, ..self.line.id };
        (self.line, self.grant) = (Line::new(id, terms, dims), Grant::default());
    }

    /// With `awaited_ms`, the round waits for the reply from that instant on.
    pub(super) fn direct(&mut self, direction: Direction, awaited_ms: Option<u64>) {
        let asked =
            Asked::Direct { tick: direction.tick, directives: direction.directives.clone(), awaited_ms };
        self.line.asked.push_back(asked);
        self.directed += direction.directives.len();
        self.write(&Request::Direct(direction));
    }

    pub(super) fn query(&mut self, serial: u64, tick: Tick, buckets: Vec<Bucket>) {
        self.line.asked.push_back(Asked::Query { serial, tick, buckets: buckets.len() });
        self.write(&Request::Query { tick, buckets });
    }

    pub(super) fn write(&mut self, request: &Request) {
        self.line.recorder.write(request, &mut self.line.stream);
    }

    /// A stream of a rule whose keys have limits of their own begins with a digest of those.
    pub(super) fn open_limits(&mut self, opening: Option<(u64, Arc<[u8]>)>) {
        if let Some((edition, digest)) = opening {
            self.line.edition = edition;
            self.write_limits(&digest);
        }
    }

    pub(super) fn write_limits(&mut self, change: &Arc<[u8]>) {
        self.write(&Request::Limits);
        self.line.stream.write_shared(change);
    }

    pub(super) fn chunk(&mut self, window: u64, most: usize, repeats: bool) -> Chunk {
        self.line.stream.chunk(window, most, repeats)
    }

    pub(super) fn repeat_both_ways(&mut self, most: u64) {
        self.line.stream.repeat_both_ways(most);
    }

    /// The site's window, for an order that is about to be sent.
    pub(super) fn window(&mut self, allowance: Allowance) -> u64 {
        self.grant.window(&self.line.stream, allowance)
    }

    /// The site's credit, for an order that is about to be sent.
    pub(super) fn tell_credit(&mut self, credit: usize) -> u64 {
        self.credit = self.credit.max(credit);
        credit as u64
    }

    /// No correct site has more statements. One that does gets a new stream.
    pub(super) fn most_held(&self) -> usize {
        (self.credit + MOST_INHERITED + self.directed).min(MOST_HELD)
    }

    /// Whether many bytes have been under way to the site or from it since then, on the steady clock.
    pub(super) fn is_busy_since(&self, since_ms: u64) -> bool {
        self.is_busy() || self.grant.busy_ms > since_ms
    }

    fn is_busy(&self) -> bool {
        let stream = &self.line.stream;
        stream.unacked().max(stream.announced() - stream.received()) > BUSY_BYTES
    }

    /// Takes in any report of the site's, with its section if that is of this stream. Call [`Self::read_frames`] next.
    /// `affords` says whether the line can carry so many bytes a second time.
    pub(super) fn take(
        &mut self,
        now: Now,
        report: &Report,
        section: Option<&LedgerReport>,
        affords: impl FnOnce(u64) -> bool,
    ) {
        if self.is_busy() || section.is_some_and(|it| it.chunk.bytes.len() as u64 > BUSY_BYTES) {
            self.grant.busy_ms = now.steady_ms;
        }
        self.line.has_recover_at |= section.is_some_and(|it| it.stream == self.line.id && it.has_recover_at);
        self.line.is_broken = self.line.is_broken || self.read(now, report, section, affords).is_err();
    }

    /// Whether [`Self::read_frames`] would get further than it last did, with no better guesses.
    pub(super) fn can_read(&self) -> bool {
        self.line.is_broken || self.has_whole_frames()
    }

    /// Whether frames wait only for time.
    pub(super) fn has_whole_frames(&self) -> bool {
        self.line.unread.next_place().is_some()
    }

    /// Decodes the frames that have come, as far as their ids follow from a guess for each bucket, and until it has brought
    /// `most` statements. After an error the site must start over, and until then its silence proves nothing.
    pub(super) fn read_frames(
        &mut self,
        now: Now,
        guess: impl Fn(Bucket) -> Option<KeyId>,
        most: usize,
        brought: &mut Brought,
    ) -> Result<(), Malformed> {
        let read =
            if self.line.is_broken { Err(Malformed) } else { self.take_frames(now, guess, most, brought) };
        if read.is_err() {
            self.give_up();
        }
        read
    }

    /// The stream is of no more use.
    pub(super) fn give_up(&mut self) {
        (self.line.heard, self.line.is_broken, self.line.unread) = (None, true, Unread::default());
        (self.line.recorder, self.line.parts) = (Recorder::new(self.line.recorder.copy().layout), Vec::new());
    }

    /// Call it after each report.
    pub(super) fn take_catch_up(&mut self) -> Option<Box<CatchUp>> {
        self.line.catch_up.take()
    }

    /// A new stream costs a pass through the whole book, so a site gets only a few in a row.
    pub(super) fn afford_start(&mut self, now: Now) -> bool {
        let may = self.starts_paid_ms <= now.steady_ms + STARTS_IN_A_ROW * START_MS;
        self.starts_paid_ms = self.starts_paid_ms.max(now.steady_ms) + if may { START_MS } else { 0 };
        may
    }

    fn read(
        &mut self,
        now: Now,
        report: &Report,
        section: Option<&LedgerReport>,
        affords: impl FnOnce(u64) -> bool,
    ) -> Result<(), Malformed> {
        let Line { peer, stream, recorder, unread, catch_up, sheets, terms, .. } = &mut self.line;
        if *peer.0.get_or_insert(report.process.incarnation) != report.process.incarnation {
            return Err(Malformed);
        }
        let Some(section) = section else { return Ok(()) };
        if *peer.1.get_or_insert(section.start) != section.start {
            return Err(Malformed);
        }
        self.grant.take(now, stream, &section.chunk, affords)?;
        *catch_up = recorder.begin_report(self.credit, stream)?.map(Box::new);
        let origin = unread.latest_with(FrameOrigin { through: report.through, log: report.log });
        while let Some(bytes) = stream.read()? {
            match bytes.strip_prefix(&wire::sheet::MARK) {
                Some(sheet) => sheets.take(sheet, origin.log, terms.hashing)?,
                None => unread.push(bytes, origin),
            }
        }
        Ok(())
    }

    fn take_frames(
        &mut self,
        now: Now,
        guess: impl Fn(Bucket) -> Option<KeyId>,
        most: usize,
        brought: &mut Brought,
    ) -> Result<(), Malformed> {
        while brought.statements < most
            && let Some((frame, report)) = self.line.unread.next(now, &mut self.line.recorder, &guess)?
        {
            brought.statements += 1 + frame.size();
            match frame {
                Frame::Update(update) if self.line.heard.is_some_and(|(last, _)| update.tick <= last) => {
                    return Err(Malformed);
                }
                Frame::Update(update) if update.is_part() => self.take_part(update.changes)?,
                Frame::Update(mut update) if !self.line.parts.is_empty() => {
                    self.take_part(update.changes)?;
                    update.changes = std::mem::take(&mut self.line.parts);
                    self.take_update(report, update, true)?;
                }
                _ if !self.line.parts.is_empty() => return Err(Malformed),
                Frame::Update(update) => self.take_update(report, update, true)?,
                Frame::Reply(mut reply) => {
                    brought.names.append(&mut reply.names);
                    self.take_reply(report, reply)?;
                }
                Frame::Limits(Some(edition)) => self.line.edition = edition,
                // A site that has spoken has had them, and could otherwise have the leader send them without end.
                Frame::Limits(None) if self.line.heard.is_some() => return Err(Malformed),
                Frame::Limits(None) => brought.lacks_limits = true,
                Frame::Answer(answer) => brought.answers.push((report.log, self.take_answer(answer)?)),
            }
        }
        Ok(())
    }

    /// An update may withdraw all that a site has stated, and state as much anew.
    fn take_part(&mut self, mut changes: Vec<(Bucket, Statement)>) -> Result<(), Malformed> {
        let (most, parts) = (2 * self.most_held(), &mut self.line.parts);
        let follows = parts.last().zip(changes.first()).is_none_or(|((last, _), (next, _))| last < next);
        parts.append(&mut changes);
        if follows && parts.len() <= most { Ok(()) } else { Err(Malformed) }
    }

    fn take_update(&mut self, report: FrameOrigin, update: Update, is_news: bool) -> Result<(), Malformed> {
        let (Update { tick, window, again, size, keys, changes }, terms) = (update, self.line.terms);
        let is_sound = self.line.heard.is_none_or(|(last, _)| last <= tick)
            && (terms.from..=report.through).contains(&tick)
            && tick.0.is_multiple_of(terms.interval)
            && window.gaps.fits()
            && (!terms.pushes_all || changes.iter().all(|(_, statement)| statement.mode() == Mode::Push));
        if !is_sound {
            return Err(Malformed);
        }
        let start = self.line.heard.replace((tick, again)).is_none().then_some(terms);
        let through = Some(if again { tick } else { Tick(u64::MAX) });
        (self.size, self.keys) = (size, if window.is_blank() { self.keys } else { Some(keys) });
        self.queue(Step {
            tick,
            log: report.log,
            window,
            through,
            start,
            replaces: start.is_some() && !self.line.recorder.is_resumed(),
            is_news,
            edition: self.line.edition,
            changes,
        });
        Ok(())
    }

    fn take_reply(
        &mut self,
        report: FrameOrigin,
        Reply { update, earlier, .. }: Reply,
    ) -> Result<(), Malformed> {
        let Some(Asked::Direct { tick, directives, .. }) = self.take_asked(true) else {
            return Err(Malformed);
        };
        let (is_blank, has_earlier) =
            (update.window.is_blank(), earlier.iter().any(|it| !it.window.is_blank()));
        let mut changes = update.changes.iter().peekable();
        let is_followed = |(bucket, mode): &(Bucket, Mode)| {
            while changes.next_if(|(other, _)| other < bucket).is_some() {}
            match changes.next_if(|(other, _)| other == bucket) {
                Some((_, statement)) => is_blank || *mode != Mode::Push || statement.mode() == Mode::Push,
                None => is_blank && !has_earlier,
            }
        };
        // Each tick's sums must give way to the next one's, and the last to the update.
        let interval = self.line.terms.interval;
        let is_in_turn = |(answer, back): (&Answer, u64)| {
            answer.tick == update.tick - back * interval
                && answer.rows.len() == directives.len()
                && answer.window.gaps.fits()
        };
        if update.tick < tick
            || !directives.iter().all(is_followed)
            || !earlier.iter().rev().zip(1..).all(is_in_turn)
        {
            return Err(Malformed);
        }
        for Answer { tick, window, rows } in earlier {
            let changes =
                directives.iter().map(|(bucket, _)| *bucket).zip(rows.into_iter().map(Statement::Pushes));
            let (log, changes) = (report.log, changes.filter(|_| !window.is_blank()).collect());
            self.queue(Step {
                tick,
                log,
                window,
                through: None,
                start: None,
                replaces: false,
                is_news: false,
                edition: 0,
                changes,
            });
        }
        // One that is of a later tick than the last update has that tick's news too.
        let is_news = self.line.heard.is_none_or(|(last, _)| last < update.tick);
        self.take_update(report, update, is_news)
    }

    fn take_answer(&mut self, answer: Answer) -> Result<(u64, Answer), Malformed> {
        match self.take_asked(false) {
            Some(Asked::Query { serial, tick, buckets })
                if (answer.tick, answer.rows.len()) == (tick, buckets) && answer.window.gaps.fits() =>
            {
                Ok((serial, answer))
            }
            _ => Err(Malformed),
        }
    }

    /// The oldest direction, or the oldest query.
    fn take_asked(&mut self, is_direction: bool) -> Option<Asked> {
        let asked = &mut self.line.asked;
        asked.remove(asked.iter().position(|it| matches!(it, Asked::Direct { .. }) == is_direction)?)
    }

    fn queue(&mut self, step: Step) {
        self.steps.insert(self.steps.partition_point(|earlier| earlier.tick <= step.tick), step);
    }

    /// About how many statements the next frame has, if it needs at most so many more bytes. A byte has about one, or many
    /// that were asked for.
    pub(super) fn next_statements(&self, bytes: usize) -> usize {
        let Line { unread, asked, stream, recorder, .. } = &self.line;
        let buckets = asked.front().map_or(0, |asked| match asked {
            Asked::Direct { directives, .. } => directives.len(),
            Asked::Query { buckets, .. } => *buckets,
        });
        let each = if recorder.offer().is_some() { CAUGHT_UP_PER_BYTE } else { 1 };
        buckets + each * unread.next_bytes().unwrap_or(stream.unread() + bytes)
    }

    /// Whether what it has stated of a bucket is known to hold at a later tick too, by the steps that wait for their rounds.
    pub(super) fn keeps_statement_at(&self, bucket: Bucket, tick: Tick) -> bool {
        let Some(stated) = self.stated.as_ref().filter(|_| !self.owes_update(tick)) else { return false };
        let is_alike = |step: &Step| {
            (step.start.is_none() && step.through.is_some())
                && (step.log, step.edition) == (stated.log, stated.edition)
                && (step.window.gaps.flaw().is_none() && !step.window.crowded && !step.window.is_blank())
                && step.changes.binary_search_by_key(&bucket, |(bucket, _)| *bucket).is_err()
        };
        let mut due = self.steps.iter().take_while(|step| step.tick <= tick);
        due.try_fold(stated.through, |_, step| step.through.filter(|_| is_alike(step))) >= Some(tick)
    }

    /// The next step that is due by `tick`.
    pub(super) fn next_step(&self, tick: Tick) -> Option<&Step> {
        self.steps.front().filter(|step| step.tick <= tick)
    }

    /// Takes that step, and gives the changes that it makes in the book.
    pub(super) fn take_step(&mut self) -> Vec<(Bucket, Statement)> {
        let Some(Step { tick, log, mut window, through, start, edition, changes, .. }) =
            self.steps.pop_front()
        else {
            return Vec::new();
        };
        let holding = self.stated.as_ref().filter(|it| (it.tick..=it.through).contains(&tick));
        // Sums say nothing of the keys that the statements leave out for lack of credit.
        if let Some(holding) = holding.filter(|it| through.is_none() && it.window.crowded) {
            window.leave_unwatched(&holding.window.unwatched);
        }
        let edition = holding.filter(|_| through.is_none()).map_or(edition, |it| it.edition);
        let terms = start.or(self.stated.as_ref().map(|it| it.terms));
        let Some((terms, through)) = terms.zip(through.or(holding.map(|it| it.through))) else {
            return Vec::new();
        };
        self.stated = Some(Stated { terms, tick, through, log, window, edition });
        changes
    }

    /// What its statements are of, if the round at `tick` can go by them.
    pub(super) fn stated_at(&self, tick: Tick) -> Option<&Stated> {
        let counts = self.is_present && self.skipped != Some(tick);
        self.stated.as_ref().filter(|it| {
            counts && it.edition >= self.oldest_edition && (it.tick..=it.through).contains(&tick)
        })
    }
}

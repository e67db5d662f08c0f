//! What a site writes to a stream.

use std::collections::VecDeque;

use super::Shape;
use super::arithmetic::Way;
use super::chances::Topic;
use super::coder::{Coder, LONG_LIST};
use super::held::{CLASSES, Held, Place};
use super::names;
use super::seal::Seal;
use super::statement::{Cell, Occasion, fill_id, fill_row};
use super::window::Windows;
use super::withheld::Deferred;
use crate::Tick;
use crate::message::ledger::{Answer, Bucket, Frame, KeyId, Mode, Reply, Request, Rows, Statement, Update};
use crate::wire::WireError;

const UNASKED: WireError = WireError("a frame answers no request");

const UPDATE: u8 = 0;
const REPLY: u8 = 1;
const ANSWER: u8 = 2;
const LIMITS: u8 = 3;

/// A reader makes room for no more changes than this before it has read them.
const MOST_FORESEEN: usize = 1 << 12;

type Change = (Bucket, Statement);

/// What earlier frames and requests tell of the next frame.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Frames {
    shape: Shape,
    pub held: Held,
    /// Those that have not been answered, the oldest first. An answer need not name their buckets again.
    directions: VecDeque<Vec<(Bucket, Mode)>>,
    queries: VecDeque<Vec<Bucket>>,
    kind: u8,
    tick: u64,
    size: u64,
    edition: u64,
    keys: u64,
    windows: Windows,
    name: Vec<u8>,
}

impl Frames {
    pub fn new(shape: Shape) -> Self {
        Self {
            shape,
            held: Held::new(shape),
            directions: VecDeque::new(),
            queries: VecDeque::new(),
            kind: UPDATE,
            tick: 0,
            size: 0,
            edition: 0,
            keys: 0,
            windows: Windows::default(),
            name: Vec::new(),
        }
    }

    /// The tick of the last sums, and their gaps. The tick is 0 unless a whole update has stated the site's keys: a new stream
    /// may answer queries long before its first, and would pass for that of a site with no records.
    pub fn last(&self) -> (Tick, crate::Gaps) {
        let has_stated = self.keys != u64::from(Update::PART) && (self.keys > 0 || self.kind != ANSWER);
        (Tick(if has_stated { self.tick } else { 0 }), self.windows.gaps())
    }

    pub fn expect_answer_to(&mut self, request: &Request) {
        match request {
            Request::Direct(direction) => self.directions.push_back(direction.directives.clone()),
            Request::Query { buckets, .. } => self.queries.push_back(buckets.clone()),
            Request::Reserve(_) | Request::Limits | Request::Spell(_) | Request::Hold(_) => {}
        }
    }

    pub fn forget_requests(&mut self) {
        self.directions.clear();
        self.queries.clear();
    }

    /// How many statements it holds.
    pub fn held(&self) -> usize {
        self.held.count()
    }

    /// A frame, and after it the new ids of its statements about one key. A writer's `seal` may stand for those.
    #[expect(clippy::cast_possible_truncation, reason = "it has fewer bits than an id")]
    pub fn with_ids(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        frame: &Frame,
        seal: impl FnOnce(&[KeyId]) -> Option<Seal>,
    ) -> Result<(Frame, Deferred), WireError> {
        coder.avoid_zero()?;
        coder.deferred = coder.flag(Topic::Key.given([4]), self.can_defer(frame)).then(Vec::new);
        let frame = self.code(coder, frame)?;
        let mut ids = coder.deferred.take().unwrap_or_default();
        let (seal, many) = (seal(&ids), ids.len().checked_ilog2());
        if many.is_some_and(|many| coder.flag(Topic::Key.given([1, many]), seal.is_some())) {
            let seal = seal.unwrap_or_default().code(coder, ids.len())?;
            return Ok((frame, (ids, Some(seal))));
        }
        ids.iter_mut()
            .for_each(|id| *id |= coder.bits(self.shape.hashing.rest_bits(), (*id).into()) as KeyId);
        Ok((frame, (ids, None)))
    }

    fn code(&mut self, coder: &mut Coder<'_, impl Way>, frame: &Frame) -> Result<Frame, WireError> {
        let (no_reply, no_answer) = (Reply::default(), Answer::default());
        let (kind, update, reply, answer) = match frame {
            Frame::Update(update) => (UPDATE, update, &no_reply, &no_answer),
            Frame::Reply(reply) => (REPLY, &reply.update, reply, &no_answer),
            Frame::Answer(answer) => (ANSWER, &no_reply.update, &no_reply, answer),
            Frame::Limits(_) => (LIMITS, &no_reply.update, &no_reply, &no_answer),
        };
        self.kind = coder.symbol::<4>(Topic::Kind.given([self.kind.into()]), kind);
        match self.kind {
            UPDATE => self.update(coder, &[], update).map(Frame::Update),
            REPLY => self.reply(coder, reply, &no_answer).map(Frame::Reply),
            ANSWER => {
                let buckets = self.queries.pop_front().ok_or(UNASKED)?;
                self.answer(coder, &buckets, answer).map(Frame::Answer)
            }
            _ => {
                let edition = if let Frame::Limits(edition) = frame { *edition } else { None };
                let is_known = coder.flag(Topic::Edition.given([0]), edition.is_some());
                let edition =
                    coder.after(Topic::Edition.given([1]), &mut self.edition, edition.unwrap_or(0))?;
                Ok(Frame::Limits(is_known.then_some(edition)))
            }
        }
    }

    /// Whether a reader could tell every id of a frame from the blank that it has for a deferred one.
    fn can_defer(&self, frame: &Frame) -> bool {
        let (Frame::Reply(reply), Shape { hashing, dims }) = (frame, self.shape) else { return true };
        let mut ids = reply.earlier.iter().flat_map(|answer| &answer.rows).flat_map(|rows| rows.ids(dims));
        ids.all(|id| id != *hashing.ids(hashing.bucket(id)).start())
    }

    /// Puts the deferred ids into the frame that was last read, and into the statements that it has left.
    pub fn fill(&mut self, mut frame: Frame, mut ids: Vec<KeyId>) -> Frame {
        let Shape { hashing, dims } = self.shape;
        let (changes, answers) = match &mut frame {
            _ if ids.is_empty() => return frame,
            Frame::Update(update) => (&mut update.changes[..], &mut [][..]),
            Frame::Reply(reply) => (&mut reply.update.changes[..], &mut reply.earlier[..]),
            Frame::Answer(answer) => (&mut [][..], std::slice::from_mut(answer)),
            Frame::Limits(_) => return frame,
        };
        ids.sort_unstable();
        let find = |bucket: Bucket| {
            let at = ids.binary_search_by_key(&bucket, |id| hashing.bucket(*id)).ok()?;
            Some((*hashing.ids(bucket).start(), ids[at]))
        };
        let mut left = ids.iter().peekable();
        for (bucket, statement) in changes {
            let Some(&id) = left.next_if(|id| hashing.bucket(**id) == *bucket) else { continue };
            fill_id(statement, *hashing.ids(*bucket).start(), id, dims);
            self.held.fill(*bucket, statement);
        }
        for rows in answers.iter_mut().flat_map(|answer| &mut answer.rows) {
            let found = rows.ids(dims).next().and_then(|first| find(hashing.bucket(first)));
            found.into_iter().for_each(|(blank, id)| fill_row(rows, blank, id, dims));
        }
        frame
    }

    fn reply(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        reply: &Reply,
        blank: &Answer,
    ) -> Result<Reply, WireError> {
        let directives = self.directions.pop_front().ok_or(UNASKED)?;
        let update = self.update(coder, &directives, &reply.update)?;
        let buckets = Vec::from_iter(directives.iter().map(|(bucket, _)| *bucket));
        // A bucket has at most one id at the end of the frame.
        let deferred = coder.deferred.take();
        let earlier = coder.list(Topic::Count.given([0]), &reply.earlier, |coder, answer| {
            self.answer(coder, &buckets, answer.unwrap_or(blank))
        })?;
        coder.deferred = deferred;
        if earlier.len() > Reply::MAX_EARLIER {
            return Err(WireError("a reply speaks of too many ticks"));
        }
        Ok(Reply { update, earlier, names: names::any(coder, &mut self.name, &reply.names)? })
    }

    fn answer(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        buckets: &[Bucket],
        answer: &Answer,
    ) -> Result<Answer, WireError> {
        let tick = self.tick(coder, answer.tick)?;
        let window = self.windows.code(coder, self.kind.into(), &answer.window)?;
        // Most sites lack most keys, so only the buckets that have rows take any time.
        let given =
            Vec::from_iter((0..).zip(&answer.rows).filter(|(_, it)| !it.is_empty()).map(|(at, _)| at));
        let places = coder.subset(Topic::Count.given([6]), buckets.len() as u64, &given)?;
        coder.spend(buckets.len() * size_of::<Rows>())?;
        let mut rows = vec![Rows::NONE; buckets.len()];
        let buckets = Vec::from_iter(places.iter().map(|at| buckets[*at as usize]));
        for ((at, &bucket), place) in places.into_iter().zip(&buckets).zip(self.held.places_of(&buckets)) {
            let old = &self.held.stated_at(place);
            let given = Statement::Pushes(answer.rows.get(at as usize).cloned().unwrap_or_default());
            match (Cell { shape: self.shape, bucket, old }).code(coder, Occasion::Queried, &given)? {
                Statement::Pushes(read) => rows[at as usize] = read,
                _ => return Err(WireError("an answer has no sums")),
            }
        }
        Ok(Answer { tick, window, rows })
    }

    fn update(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        directives: &[(Bucket, Mode)],
        update: &Update,
    ) -> Result<Update, WireError> {
        let tick = self.tick(coder, update.tick)?;
        let window = self.windows.code(coder, self.kind.into(), &update.window)?;
        let again = coder.flag(Topic::Flag.given([self.kind.into()]), update.again);
        let size = coder.after(Topic::Size.given([]), &mut self.size, update.size.into())?;
        let keys = coder.after(Topic::Size.given([1]), &mut self.keys, update.keys.into())?;
        let (Ok(size), Ok(keys)) = (size.try_into(), keys.try_into()) else {
            return Err(WireError("a site's size is out of range"));
        };
        let changes = self.changes(coder, directives, &update.changes)?;
        Ok(Update { tick, window, again, size, keys, changes })
    }

    /// A bucket that had a directive is not named. One that is held is named by its place, and any other in full.
    fn changes(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        directives: &[(Bucket, Mode)],
        changes: &[Change],
    ) -> Result<Vec<Change>, WireError> {
        let (mut directed, mut new) = (Vec::new(), Vec::new());
        let mut held = [const { Vec::new() }; CLASSES];
        for (bucket, statement) in changes {
            if directives.get(directed.len()).is_some_and(|(next, _)| next == bucket) {
                directed.push(statement);
            } else if let Some(place) = self.held.place(*bucket) {
                held[usize::from(place.class)].push((place.slot, statement));
            } else {
                new.push((*bucket, statement));
            }
        }
        // A byte has about one statement.
        let unasked = coder.bytes_left().min(MOST_FORESEEN);
        let mut read = Vec::with_capacity(changes.len().max(directives.len() + unasked));
        let (mut numbers, blank) = (Vec::new(), Statement::NO_DEBT);
        let context = |class: u8| Topic::Count.given([1 + u32::from(self.kind), class.into()]);
        // Places must stay as they are until all have been named.
        let mut moving = self.directed(coder, directives, &directed, &mut read)?;
        for (class, given) in (0..).zip(&mut held) {
            given.sort_unstable_by_key(|(slot, _)| *slot);
            numbers.clear();
            let slots = given.iter().map(|(slot, _)| *slot);
            coder.members(context(class), self.held.len_of(class) as u64, slots, |slot| {
                self.held.prefetch(Place { class, slot });
                numbers.push(slot);
            })?;
            for (nth, place) in numbers.iter().map(|&slot| Place { class, slot }).enumerate() {
                let ((bucket, ref old), given) =
                    (self.held.at(place), given.get(nth).map_or(&blank, |it| it.1));
                let new = Cell { shape: self.shape, bucket, old }.code(coder, Occasion::Unasked, given)?;
                if !self.held.replace(place, (bucket, old), &new) {
                    moving.push(read.len());
                }
                read.push((bucket, new));
            }
        }
        numbers.clear();
        let buckets = new.iter().map(|(bucket, _)| *bucket);
        coder.members(context(u8::MAX), self.shape.buckets(), buckets, |bucket| numbers.push(bucket))?;
        for (nth, &bucket) in numbers.iter().enumerate() {
            let (cell, given) = (Cell { shape: self.shape, bucket, old: &blank }, new.get(nth));
            moving.push(read.len());
            read.push((bucket, cell.code(coder, Occasion::Unasked, given.map_or(&blank, |it| it.1))?));
        }
        self.held.set_some(&read, &moving)?;
        let read = in_order(read);
        let is_each_once = read.is_sorted_by(|(before, _), (after, _)| before < after);
        is_each_once.then_some(read).ok_or(WireError("a bucket is listed twice"))
    }

    /// Begins a list of changes with the statements that were directed. Gives the places in it of those that may be held.
    fn directed(
        &self,
        coder: &mut Coder<'_, impl Way>,
        directives: &[(Bucket, Mode)],
        given: &[&Statement],
        read: &mut Vec<Change>,
    ) -> Result<Vec<usize>, WireError> {
        const NO_ROWS: Statement = Statement::Pushes(Rows::NONE);
        let (buckets, blank) = (Vec::from_iter(directives.iter().map(|it| it.0)), Statement::NO_DEBT);
        let given = |at: usize| given.get(at).copied().unwrap_or(&blank);
        // In a storm, a site lacks most of the keys that it has never spoken of. Of those, only the others are told.
        let places = self.held.places_of(&buckets);
        let may_lack = |at: &usize| {
            directives.len() >= LONG_LIST && directives[*at].1 == Mode::Push && places[*at].is_none()
        };
        let strange = Vec::from_iter((0..directives.len()).filter(may_lack));
        let told =
            Vec::from_iter((0..).zip(&strange).filter(|(_, at)| *given(**at) != NO_ROWS).map(|it| it.0));
        let told = coder.subset(Topic::Count.given([7]), strange.len() as u64, &told)?;
        let (mut told, mut moving) =
            (told.into_iter().map(|nth| strange[nth as usize]).peekable(), Vec::new());
        for (at, &(bucket, mode)) in directives.iter().enumerate() {
            if may_lack(&at) && told.next_if_eq(&at).is_none() {
                coder.spend(size_of::<Change>())?;
                read.push((bucket, NO_ROWS));
            } else {
                let cell = Cell { shape: self.shape, bucket, old: &self.held.stated_at(places[at]) };
                read.push((bucket, cell.code(coder, Occasion::Directed(mode), given(at))?));
                moving.push(at);
            }
        }
        Ok(moving)
    }

    fn tick(&mut self, coder: &mut Coder<'_, impl Way>, tick: Tick) -> Result<Tick, WireError> {
        coder.after(Topic::Tick.given([self.kind.into()]), &mut self.tick, tick.0).map(Tick)
    }
}

/// Changes are long, and so are moved only once.
#[expect(clippy::cast_possible_truncation, reason = "the low bits are the place")]
fn in_order(mut changes: Vec<Change>) -> Vec<Change> {
    let key = |(at, (bucket, _)): (u64, &Change)| u64::from(*bucket) << u32::BITS | at;
    let mut keys = Vec::from_iter((0..).zip(&changes).map(key));
    keys.sort_unstable();
    let take = |key: u64| std::mem::replace(&mut changes[key as u32 as usize], (0, Statement::NO_DEBT));
    keys.into_iter().map(take).collect()
}

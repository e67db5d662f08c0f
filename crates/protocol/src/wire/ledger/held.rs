//! The statements that a stream has carried and not withdrawn. A bucket with one is named by its short place here.
//!
//! So is one whose debt has lately been withdrawn, since debts come and go at the same keys.

use prefetch_index::prefetch_index;

use super::Shape;
use crate::message::ledger::{Bucket, Packed, Places, Statement, prefetch_all, room_for};
use crate::wire::WireError;
use crate::wire::bits::digits;

/// Statements of one class change about equally often, so listing those that did takes no more bits than it must.
pub const CLASSES: usize = 15;

/// The class of the withdrawn debts, which are held as debts of 0. They are no more than the other statements, and than this.
const WITHDRAWN: u8 = 14;
const MOST_WITHDRAWN: usize = 1 << 15;

/// No honest site has more statements, or more numbers in them.
const MAX_NUMBERS: usize = 1 << 28;

/// So many buckets are looked for together. Their cache misses then overlap.
const BATCH: usize = 64;

/// A frame is dense if it has a byte for so many of the statements, and they fit in the cache.
const DENSE: usize = 30;
const MOST_FETCHED: usize = 1 << 13;

/// Where a statement is. Both ends make the same changes in the same order, so they agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub class: u8,
    pub slot: u32,
}

impl Place {
    fn bits(self) -> u32 {
        u32::from(self.class) << SLOT_BITS | self.slot
    }
}

/// The bits of a place that hold its slot. There are fewer statements than that, since each counts as four numbers.
const SLOT_BITS: u32 = MAX_NUMBERS.ilog2();

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Held {
    shape: Shape,
    classes: [Vec<Packed>; CLASSES],
    /// Each is a class above a slot.
    places: Places,
    /// A measure of the memory that they take.
    numbers: usize,
    /// The slot of the withdrawn debt that was last forgotten. They go in turn.
    forgotten: usize,
}

impl Held {
    pub fn new(shape: Shape) -> Self {
        Self { shape, classes: Default::default(), places: Places::default(), numbers: 0, forgotten: 0 }
    }

    /// How many statements a class has.
    pub fn len_of(&self, class: u8) -> usize {
        self.classes[usize::from(class)].len()
    }

    #[inline(always)]
    pub fn at(&self, place: Place) -> (Bucket, Statement) {
        let packed = &self.classes[usize::from(place.class)][place.slot as usize];
        (packed.bucket(self.shape.hashing), packed.statement())
    }

    /// All of them but the withdrawn debts.
    pub fn statements(&self) -> impl Iterator<Item = (Bucket, Statement)> {
        let standing = self.classes[..usize::from(WITHDRAWN)].iter().flatten();
        standing.map(|it| (it.bucket(self.shape.hashing), it.statement()))
    }

    /// Drops what follows from the statements, until it is [restored](Self::restore).
    pub fn abridge(&mut self) {
        self.places = Places::default();
    }

    pub fn restore(&mut self) {
        for (class, cells) in (0..).zip(&self.classes) {
            for (slot, cell) in (0..).zip(cells) {
                self.places.insert(cell.bucket(self.shape.hashing), Place { class, slot }.bits());
            }
        }
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn place(&self, bucket: Bucket) -> Option<Place> {
        let bits = self.places.get(bucket)?;
        Some(Place { class: (bits >> SLOT_BITS).to_le_bytes()[0], slot: bits % (1 << SLOT_BITS) })
    }

    /// Has the processor fetch the statement at a place.
    #[inline]
    pub fn prefetch(&self, place: Place) {
        prefetch_index(&self.classes[usize::from(place.class)], place.slot as usize);
    }

    /// Has the processor fetch all of them, if a frame of so many bytes will change a good part.
    pub fn prefetch_for(&self, frame_bytes: usize) {
        if self.count() < MOST_FETCHED.min(DENSE * frame_bytes) {
            self.classes.iter().for_each(|cells| prefetch_all(cells));
            self.places.prefetch_all();
        }
    }

    /// The place of each of some buckets. The processor fetches their statements meanwhile.
    pub fn places_of(&self, buckets: &[Bucket]) -> Vec<Option<Place>> {
        let mut places = Vec::with_capacity(buckets.len());
        for batch in buckets.chunks(BATCH) {
            batch.iter().for_each(|bucket| self.places.prefetch(*bucket));
            places.extend(batch.iter().map(|bucket| self.place(*bucket).inspect(|it| self.prefetch(*it))));
        }
        places
    }

    #[inline]
    pub fn stated_at(&self, place: Option<Place>) -> Statement {
        place.map_or(Statement::NO_DEBT, |place| self.at(place).1)
    }

    /// Replaces the `old` statement at a place if it stays there, which is found with no search. False if it would not.
    #[inline(always)]
    pub fn replace(&mut self, place: Place, (bucket, old): (Bucket, &Statement), new: &Statement) -> bool {
        let dims = self.shape.dims;
        let stays = class_of(new) == Some(place.class) && numbers_in(new, dims) == numbers_in(old, dims);
        if stays {
            self.classes[usize::from(place.class)][place.slot as usize] = Packed::new(bucket, new);
        }
        stays
    }

    /// Gives the statement about a bucket its id.
    pub fn fill(&mut self, bucket: Bucket, filled: &Statement) {
        if let Some(place) = self.place(bucket) {
            self.replace(place, (bucket, &self.at(place).1), filled);
        }
    }

    /// Has the processor fetch what it takes to move these buckets. The last of a class fills each slot that they leave.
    fn prefetch_moves(&self, buckets: impl Iterator<Item = Bucket> + Clone) {
        buckets.clone().for_each(|bucket| self.places.prefetch(bucket));
        self.classes.iter().for_each(|cells| prefetch_index(cells, cells.len().saturating_sub(1)));
        let mut leaving = [0; CLASSES];
        buckets.filter_map(|bucket| self.place(bucket)).for_each(|it| leaving[usize::from(it.class)] += 1);
        for (cells, count) in self.classes.iter().zip(leaving) {
            cells.iter().rev().take(count).for_each(|it| self.places.prefetch(it.bucket(self.shape.hashing)));
        }
    }

    /// Makes some of these changes, in turn.
    pub fn set_some(&mut self, changes: &[(Bucket, Statement)], some: &[usize]) -> Result<(), WireError> {
        some.chunks(BATCH).try_for_each(|batch| {
            self.prefetch_moves(batch.iter().map(|at| changes[*at].0));
            batch.iter().try_for_each(|at| self.set(changes[*at].0, &changes[*at].1))
        })?;
        while self.len_of(WITHDRAWN) > MOST_WITHDRAWN.min(self.count() - self.len_of(WITHDRAWN)) {
            self.forgotten = (self.forgotten + 1) % self.len_of(WITHDRAWN);
            let bucket = self.classes[usize::from(WITHDRAWN)][self.forgotten].bucket(self.shape.hashing);
            self.put(bucket, self.place(bucket), None, &Statement::NO_DEBT)?;
        }
        Ok(())
    }

    /// Replaces a bucket's statement.
    fn set(&mut self, bucket: Bucket, statement: &Statement) -> Result<(), WireError> {
        let place = self.place(bucket);
        let key = match place.filter(|_| *statement == Statement::NO_DEBT).map(|place| self.at(place).1) {
            Some(Statement::Owes { key, .. }) => key,
            Some(Statement::Lends { key, .. }) => Some(key),
            _ => return self.put(bucket, place, class_of(statement), statement),
        };
        self.put(bucket, place, Some(WITHDRAWN), &Statement::Owes { key, floor: 0 })
    }

    /// Takes a bucket from its `old` place, and keeps a statement for it if that has a class.
    #[inline]
    fn put(
        &mut self,
        bucket: Bucket,
        old: Option<Place>,
        class: Option<u8>,
        statement: &Statement,
    ) -> Result<(), WireError> {
        const TOO_MANY: WireError = WireError("a stream has too many statements");
        let Shape { hashing, dims } = self.shape;
        self.numbers += class.map_or(0, |_| numbers_in(statement, dims));
        if let Some(place) = old {
            let (cells, slot) = (&mut self.classes[usize::from(place.class)], place.slot as usize);
            self.numbers -= numbers_in(&cells.swap_remove(slot).statement(), dims);
            cells.get(slot).inspect(|moved| self.places.insert(moved.bucket(hashing), place.bits()));
            if class.is_none() {
                self.places.remove(bucket);
            }
            if cells.capacity() > 8 + cells.len() * 3 / 2 {
                // An allocator may keep a block that is only told to shrink.
                let old = std::mem::replace(cells, Vec::with_capacity(room(cells.len())));
                cells.extend(old);
            }
        }
        if let Some(class) = class {
            let cells = &mut self.classes[usize::from(class)];
            let slot = cells.len().try_into().map_err(|_| TOO_MANY)?;
            self.places.insert(bucket, Place { class, slot }.bits());
            if cells.len() == cells.capacity() {
                cells.reserve_exact(room(cells.len()) - cells.len());
            }
            cells.push(Packed::new(bucket, statement));
        }
        if self.numbers > MAX_NUMBERS { Err(TOO_MANY) } else { Ok(()) }
    }
}

/// The room that a class of this size gets. Thousands of streams have all of theirs at once.
fn room(len: usize) -> usize {
    room_for::<Packed>(4 + len + len / 16)
}

#[inline(always)]
fn class_of(statement: &Statement) -> Option<u8> {
    Some(match statement {
        Statement::Owes { key: None, floor: 0 } => return None,
        Statement::Owes { floor, .. } => u8::from(*floor < -1),
        Statement::Lends { floor, .. } => {
            2 + u8::from(floor.unsigned_abs() > 1) + u8::from(floor.unsigned_abs() > 7)
        }
        Statement::Fires { .. } => 5,
        Statement::Pushes(rows) => {
            let first = rows.first_sum()?;
            6 + digits(first.unsigned_abs()).min(7).to_le_bytes()[0]
        }
    })
}

#[inline(always)]
fn numbers_in(statement: &Statement, dims: usize) -> usize {
    4 + if let Statement::Pushes(rows) = statement { rows.ids(dims).len() * (1 + dims) } else { 0 }
}

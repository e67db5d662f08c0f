//! The statements that a stream has carried and not withdrawn. A bucket with one is named by its short place here.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::message::ledger::{Bucket, Statement};
use crate::wire::WireError;
use crate::wire::bits::digits;

/// Statements of one class change about equally often, so listing those that did takes no more bits than it must.
pub const CLASSES: usize = 14;

/// No honest site has more statements, or more numbers in them.
const MAX_NUMBERS: usize = 1 << 28;

/// Where a statement is. Both ends make the same changes in the same order, so they agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub class: u8,
    pub slot: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Held {
    classes: [Vec<(Bucket, Statement)>; CLASSES],
    places: HashMap<Bucket, Place, FixedState>,
    /// A measure of the memory that they take.
    numbers: usize,
}

impl Held {
    pub fn class(&self, class: u8) -> &[(Bucket, Statement)] {
        &self.classes[usize::from(class)]
    }

    pub fn place(&self, bucket: Bucket) -> Option<Place> {
        self.places.get(&bucket).copied()
    }

    pub fn get(&self, bucket: Bucket) -> Option<&Statement> {
        self.place(bucket).map(|place| &self.class(place.class)[place.slot as usize].1)
    }

    /// Replaces the statement at a place if it stays there, which is found with no search. False if it would not.
    pub fn replace(&mut self, place: Place, statement: &Statement, dims: usize) -> bool {
        let (_, old) = &mut self.classes[usize::from(place.class)][place.slot as usize];
        let stays = class_of(statement, dims) == Some(place.class)
            && numbers_in(statement, dims) == numbers_in(old, dims);
        if stays {
            old.clone_from(statement);
        }
        stays
    }

    /// Replaces a bucket's statement. One that says nothing of any key is not kept.
    pub fn set(&mut self, bucket: Bucket, statement: &Statement, dims: usize) -> Result<(), WireError> {
        const TOO_MANY: WireError = WireError("a stream has too many statements");
        let class = class_of(statement, dims);
        self.numbers += class.map_or(0, |_| numbers_in(statement, dims));
        if let Some(place) = self.place(bucket) {
            let (cells, slot) = (&mut self.classes[usize::from(place.class)], place.slot as usize);
            self.numbers -= numbers_in(&cells[slot].1, dims);
            cells.swap_remove(slot);
            self.places.extend(cells.get(slot).map(|(moved, _)| (*moved, place)));
            self.places.remove(&bucket);
            if cells.len() < cells.capacity() / 4 {
                cells.shrink_to(2 * cells.len());
            }
        }
        if let Some(class) = class {
            let cells = &mut self.classes[usize::from(class)];
            self.places.insert(bucket, Place { class, slot: cells.len().try_into().map_err(|_| TOO_MANY)? });
            cells.push((bucket, statement.clone()));
        }
        if self.numbers > MAX_NUMBERS { Err(TOO_MANY) } else { Ok(()) }
    }
}

fn class_of(statement: &Statement, dims: usize) -> Option<u8> {
    Some(match statement {
        Statement::Owes { key: None, floor: 0 } => return None,
        Statement::Owes { floor, .. } => u8::from(*floor < -1),
        Statement::Lends { floor, .. } => {
            2 + u8::from(floor.unsigned_abs() > 1) + u8::from(floor.unsigned_abs() > 7)
        }
        Statement::Fires { .. } => 5,
        Statement::Pushes(rows) => {
            let first = rows.iter(dims).next()?.1.first().copied().unwrap_or(0);
            6 + digits(first.unsigned_abs()).min(7).to_le_bytes()[0]
        }
    })
}

fn numbers_in(statement: &Statement, dims: usize) -> usize {
    4 + if let Statement::Pushes(rows) = statement { rows.iter(dims).len() * (1 + dims) } else { 0 }
}

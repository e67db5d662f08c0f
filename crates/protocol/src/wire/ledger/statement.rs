//! One statement, given the one that it replaces.

use smallvec::smallvec;

use super::Shape;
use super::arithmetic::Way;
use super::chances::Topic;
use super::coder::{Coder, OUT_OF_RANGE};
use crate::message::ledger::{Bucket, KeyId, Mode, Rows, Statement, Sums};
use crate::wire::WireError;
use crate::wire::bits::digits;

/// Sums beyond this many share their chances.
const DIMS_TOLD_APART: u32 = 8;

/// Why a statement is sent.
#[derive(Clone, Copy)]
pub enum Occasion {
    Unasked,
    Directed(Mode),
    Queried,
}

/// What both ends know before a statement comes.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub shape: Shape,
    pub bucket: Bucket,
    pub old: &'a Statement,
}

/// The kinds of statement that are told apart on the wire.
mod kind {
    pub const NO_DEBT: u8 = 0;
    pub const UNNAMED_DEBT: u8 = 1;
    pub const DEBT: u8 = 2;
    pub const LENDS: u8 = 3;
    pub const FIRES: u8 = 4;
    pub const NO_ROW: u8 = 5;
    pub const ONE_ROW: u8 = 6;
    pub const ROWS: u8 = 7;
}

impl Cell<'_> {
    #[inline(always)]
    pub fn code(
        self,
        coder: &mut Coder<'_, impl Way>,
        occasion: Occasion,
        new: &Statement,
    ) -> Result<Statement, WireError> {
        coder.spend(size_of::<(Bucket, Statement)>())?;
        let is_queried = matches!(occasion, Occasion::Queried);
        let occasion = match occasion {
            Occasion::Directed(mode) => mode as u32,
            Occasion::Unasked => 6,
            Occasion::Queried => 7,
        };
        let size = self
            .old_count()
            .map_or(u32::from(self.old_floor() < -1) + 2 * u32::from(self.old_floor() == 0), |count| {
                digits(count).min(2)
            });
        let context = Topic::Statement.given([self.kind(self.old).into(), occasion, size]);
        let new = coder.written(|| Some(new)).unwrap_or(&Statement::NO_DEBT);
        let kind = coder.symbol::<8>(context, self.kind(new));
        let (key, floor) = (key_of(new).unwrap_or(0), floor_of(new));
        Ok(match kind {
            kind::NO_DEBT => Statement::NO_DEBT,
            kind::UNNAMED_DEBT | kind::DEBT => {
                let key = (kind == kind::DEBT).then(|| self.key(coder, key, true).0);
                let floor = self.floor(coder, kind, floor)?;
                (floor <= 0).then_some(Statement::Owes { key, floor }).ok_or(OUT_OF_RANGE)?
            }
            kind::LENDS => {
                Statement::Lends { key: self.key(coder, key, true).0, floor: self.floor(coder, kind, floor)? }
            }
            kind::FIRES => Statement::Fires {
                key: self.key(coder, key, true).0,
                floor: self.floor(coder, kind, floor)?,
                records: self.records(coder, records_of(new))?,
            },
            kind::NO_ROW => Statement::Pushes(Rows::NONE),
            kind::ONE_ROW => Statement::Pushes(self.one_row(coder, rows_of(new))?),
            // The reader may have yet to learn the old id, without which it could not put the rows in order.
            _ if is_queried => {
                Statement::Pushes(Cell { old: &Statement::NO_DEBT, ..self }.rows(coder, rows_of(new))?)
            }
            _ => Statement::Pushes(self.rows(coder, rows_of(new))?),
        })
    }

    #[inline(always)]
    fn kind(self, statement: &Statement) -> u8 {
        match statement {
            Statement::Owes { key: None, floor: 0 } => kind::NO_DEBT,
            Statement::Owes { key: None, .. } => kind::UNNAMED_DEBT,
            Statement::Owes { .. } => kind::DEBT,
            Statement::Lends { .. } => kind::LENDS,
            Statement::Fires { .. } => kind::FIRES,
            Statement::Pushes(rows) => match rows.ids(self.shape.dims).len() {
                0 => kind::NO_ROW,
                1 => kind::ONE_ROW,
                _ => kind::ROWS,
            },
        }
    }

    fn old_floor(self) -> i64 {
        floor_of(self.old)
    }

    fn old_rows(&self) -> &Rows {
        rows_of(self.old)
    }

    /// The first sum of the first row that was pushed, which is a count of records.
    #[inline(always)]
    fn old_count(self) -> Option<u128> {
        Some(self.old_rows().first_sum()?.unsigned_abs())
    }

    /// An id, which costs its bits only if the old statement lacks it, and whether that has it.
    #[inline(always)]
    fn key(self, coder: &mut Coder<'_, impl Way>, key: KeyId, is_alone: bool) -> (KeyId, bool) {
        let mut ids = self.old_rows().ids(self.shape.dims);
        if let Some(old) = key_of(self.old).or_else(|| ids.next())
            && coder.flag(Topic::Key.given([0]), key == old)
        {
            return (old, true);
        }
        self.other_key(coder, key, is_alone)
    }

    /// One that is not the old statement's first.
    #[expect(clippy::cast_possible_truncation, reason = "it has fewer bits than an id")]
    fn other_key(self, coder: &mut Coder<'_, impl Way>, key: KeyId, is_alone: bool) -> (KeyId, bool) {
        let mut others = self.old_rows().ids(self.shape.dims).skip(1);
        if let Some(old) = others.find(|old| coder.flag(Topic::Key.given([1]), key == *old)) {
            return (old, true);
        }
        let hashing = self.shape.hashing;
        let (first, last) = hashing.ids(self.bucket).into_inner();
        if let Some(deferred) = coder.deferred.as_mut().filter(|_| is_alone) {
            deferred.push(first | (key & (last - first)));
            return (first | (key & (last - first)), false);
        }
        (first | coder.bits(hashing.rest_bits(), key.into()) as KeyId, false)
    }

    /// A floor is nearly always on a rung, and near the old one or in proportion to the old count.
    fn floor(self, coder: &mut Coder<'_, impl Way>, kind: u8, floor: i64) -> Result<i64, WireError> {
        let context = Topic::Floor.given([0, 0]);
        if !coder.flag(context.aside(), from_rung(rung(floor)) == Some(floor)) {
            return coder.signed(context, 0, floor.into()).try_into().map_err(|_| OUT_OF_RANGE);
        }
        let from = rung(self.old_floor());
        let circumstance = match self.old_count() {
            Some(count) => 64 + digits(count).min(24),
            None => (from.clamp(-12, 16) + 12).unsigned_abs(),
        };
        let change =
            coder.signed(Topic::Floor.given([kind.into(), circumstance]), 0, (rung(floor) - from).into());
        i32::try_from(change).ok().and_then(|change| from_rung(from.checked_add(change)?)).ok_or(OUT_OF_RANGE)
    }

    fn records(self, coder: &mut Coder<'_, impl Way>, records: u64) -> Result<u64, WireError> {
        let old = self.old_count().map_or(records_of(self.old).into(), |count| count / 3 * 2);
        let context = Topic::Records.given([self.old_count().is_some().into(), digits(old).min(12)]);
        let change = coder.signed(context, digits(old) / 2, i128::from(records).wrapping_sub_unsigned(old));
        change.wrapping_add_unsigned(old).try_into().map_err(|_| OUT_OF_RANGE)
    }

    fn rows(self, coder: &mut Coder<'_, impl Way>, given: &Rows) -> Result<Rows, WireError> {
        let dims = self.shape.dims;
        let count = coder.count(Topic::Key.given([2]), given.ids(dims).len())?;
        let row = |nth| {
            let mut sums = smallvec![0; dims];
            Ok((self.row(coder, (given, nth), false, &mut sums)?, sums))
        };
        let rows: Vec<(KeyId, Sums)> = (0..count).map(row).collect::<Result<_, _>>()?;
        if !rows.is_sorted_by(|(before, _), (after, _)| before < after) {
            return Err(WireError("a bucket's rows are out of order"));
        }
        Ok(rows.into_iter().collect())
    }

    /// Most rules have two sums, and it pays to compile that case by itself.
    #[inline(always)]
    fn one_row(self, coder: &mut Coder<'_, impl Way>, given: &Rows) -> Result<Rows, WireError> {
        if self.shape.dims != 2 {
            return self.one_row_of_any(coder, given);
        }
        let mut sums = [0; 2];
        Ok(Rows::one(self.row(coder, (given, 0), true, &mut sums)?, &sums))
    }

    #[inline(never)]
    fn one_row_of_any(self, coder: &mut Coder<'_, impl Way>, given: &Rows) -> Result<Rows, WireError> {
        let mut sums: Sums = smallvec![0; self.shape.dims];
        Ok(Rows::one(self.row(coder, (given, 0), true, &mut sums)?, &sums))
    }

    /// The nth of some rows. It gives the id, and fills in the sums.
    #[inline(always)]
    fn row(
        self,
        coder: &mut Coder<'_, impl Way>,
        (given, nth): (&Rows, usize),
        is_alone: bool,
        sums: &mut [i128],
    ) -> Result<KeyId, WireError> {
        let dims = sums.len();
        // Each row is compared with every old one, which is paid for as if it took memory.
        coder.spend(size_of::<i128>() * (8 + 2 * dims + self.old_rows().ids(dims).len()))?;
        let given = coder.written(|| given.iter(dims).nth(nth));
        let (key, given) = given.as_ref().map_or((0, &[][..]), |(key, sums)| (*key, sums));
        let (key, is_old) = self.key(coder, key, is_alone);
        if let Some(nth) = self.old_rows().ids(dims).position(|id| is_old && id == key) {
            self.old_rows()
                .each_sum(nth, dims, |at, old| sums.get_mut(at).into_iter().for_each(|it| *it = old));
            change_sums(coder, given, sums);
        } else {
            self.new_sums(coder, given, sums);
        }
        Ok(key)
    }

    /// Sums with none before them. Old floors hint at their size, and the first of them at the others.
    #[inline(always)]
    fn new_sums(self, coder: &mut Coder<'_, impl Way>, given: &[i128], sums: &mut [i128]) {
        let floor = self.old_floor();
        // Such a floor is about the number of bad records, which any of the other sums may be.
        let (hint, shows_bad) = match self.old {
            Statement::Fires { .. } => (0, floor > 0),
            Statement::Lends { .. } if floor >= 0 => (1, false),
            _ => (2, floor < 0),
        };
        let (weight, records) =
            (digits(floor.unsigned_abs().into()), i128::from(records_of(self.old)) * 3 / 2);
        for (dim, at) in (0..).zip(0..sums.len()) {
            let size = digits(if at == 0 { records } else { sums[0] }.unsigned_abs());
            let (expected, width, circumstance) = match dim {
                0 if hint == 0 => (records, size.saturating_sub(4), size.min(6)),
                0 => (0, weight + 2 * u32::from(weight > 0), weight.min(4)),
                _ if shows_bad => {
                    (0, weight - 1, 16 * weight.min(3) + size.saturating_sub(weight).min(8) / 2)
                }
                _ => (0, size.saturating_sub(10), size.min(10)),
            };
            let context = Topic::Sum.given([DIMS_TOLD_APART.min(dim), hint, circumstance]);
            let error = given.get(at).copied().unwrap_or(0).wrapping_sub(expected);
            sums[at] = expected.wrapping_add(coder.signed(context, width, error));
        }
    }
}

/// Replaces earlier sums. The others are expected to keep their proportion to the first.
#[inline(always)]
fn change_sums(coder: &mut Coder<'_, impl Way>, given: &[i128], sums: &mut [i128]) {
    let (count, mut counted) = (sums.first().copied().unwrap_or(0), 0_i128);
    for ((dim, at), sum) in (0..).zip(0..).zip(sums) {
        let expected = sum.wrapping_add(if at == 0 { 0 } else { in_proportion(counted, *sum, count) });
        let width = digits(sum.unsigned_abs());
        let trend = u32::from(counted < 0) + 2 * u32::from(counted > 0);
        let context = Topic::Change.given([DIMS_TOLD_APART.min(dim), width.min(20), trend]);
        let error = given.get(at).copied().unwrap_or(0).wrapping_sub(expected);
        *sum = expected.wrapping_add(coder.signed(context, (width / 2).saturating_sub(3), error));
        if at == 0 {
            counted = sum.wrapping_sub(count);
        }
    }
}

/// `change * part / whole` to the nearest whole number, or 0 if it cannot be worked out.
#[inline(always)]
fn in_proportion(change: i128, part: i128, whole: i128) -> i128 {
    // Small numbers are several times as quick.
    let twice = match (i16::try_from(change), i32::try_from(part), i32::try_from(whole)) {
        (Ok(change), Ok(part), Ok(whole)) => {
            (2 * i64::from(change) * i64::from(part)).checked_div(whole.into()).map(i128::from)
        }
        _ => change.checked_mul(part).and_then(|it| it.checked_mul(2)?.checked_div(whole)),
    };
    twice.map_or(0, |twice| twice - twice / 2)
}

/// Gives a statement about one key, which has the id `blank`, another.
pub fn fill_id(statement: &mut Statement, blank: KeyId, id: KeyId, dims: usize) {
    match statement {
        Statement::Owes { key: Some(key), .. }
        | Statement::Lends { key, .. }
        | Statement::Fires { key, .. } => *key = id,
        Statement::Pushes(rows) => fill_row(rows, blank, id, dims),
        Statement::Owes { key: None, .. } => {}
    }
}

/// The same for rows, if they are just one with that id.
pub fn fill_row(rows: &mut Rows, blank: KeyId, id: KeyId, dims: usize) {
    if let Some(sums) = rows.get(blank, dims).filter(|_| rows.ids(dims).len() == 1) {
        *rows = Rows::one(id, &sums);
    }
}

fn key_of(statement: &Statement) -> Option<KeyId> {
    match *statement {
        Statement::Owes { key, .. } => key,
        Statement::Lends { key, .. } | Statement::Fires { key, .. } => Some(key),
        Statement::Pushes(_) => None,
    }
}

fn floor_of(statement: &Statement) -> i64 {
    match *statement {
        Statement::Owes { floor, .. } | Statement::Lends { floor, .. } | Statement::Fires { floor, .. } => {
            floor
        }
        Statement::Pushes(_) => 0,
    }
}

fn records_of(statement: &Statement) -> u64 {
    if let Statement::Fires { records, .. } = *statement { records } else { 0 }
}

fn rows_of(statement: &Statement) -> &Rows {
    static NONE: Rows = Rows::NONE;
    if let Statement::Pushes(rows) = statement { rows } else { &NONE }
}

/// A number's place among those with four significant bits.
#[expect(clippy::cast_possible_truncation, reason = "it is below 512")]
fn rung(number: i64) -> i32 {
    let spare = digits(number.unsigned_abs().into()).saturating_sub(4);
    (number.signum() * (8 * i64::from(spare) + (number.unsigned_abs() >> spare).cast_signed())) as i32
}

fn from_rung(rung: i32) -> Option<i64> {
    let spare = (rung.unsigned_abs() / 8).saturating_sub(1);
    let size = i128::from(rung.unsigned_abs() - 8 * spare) << Some(spare).filter(|&spare| spare < 64)?;
    (size * i128::from(rung.signum())).try_into().ok()
}

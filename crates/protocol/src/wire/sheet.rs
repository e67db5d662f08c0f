//! The bytes of a [`Sheet`]. Each sum is written as its change since the site's last sheet.
//!
//! Both are in the order of their buckets, so reading one is a single pass with no table to look anything up in.

use super::WireError;
use super::bits::{BitReader, BitWriter, digits, unzigzag, zigzag};
use crate::message::ledger::sheet::{MOST_ON_SHEET, Roster, Sheet, Vouching};
use crate::message::ledger::{Hashing, KeyId};

/// A sheet begins with this. By itself it says that the site can write sheets.
///
/// To a leader that knows of none it is the spelling of a frame whose hash is 0, and that leader skips it.
pub const MARK: [u8; 9] = [0; 9];

/// The digits to expect of a sum that the last sheet lacks.
const NEW_DIGITS: u32 = 2;

const CUT_SHORT: WireError = WireError("a sheet is cut short");
const OUT_OF_RANGE: WireError = WireError("a sheet has a row that was not asked for");

/// The rows of the last sheet, which are asked for in order.
struct Earlier<'a> {
    sheet: Option<&'a Sheet>,
    row: usize,
    sums: Vec<i128>,
}

impl<'a> Earlier<'a> {
    fn new(sheet: Option<&'a Sheet>) -> Self {
        Self { sheet, row: 0, sums: vec![0; sheet.map_or(0, |it| it.width)] }
    }

    #[inline]
    fn of(&mut self, id: KeyId) -> Option<&[i128]> {
        let sheet = self.sheet?;
        self.row += sheet.ids()[self.row..].iter().take_while(|other| **other < id).count();
        sheet.ids().get(self.row).filter(|other| **other == id)?;
        self.sums.iter_mut().enumerate().for_each(|(column, sum)| *sum = sheet.sum(self.row, column));
        Some(&self.sums)
    }
}

/// What a sum is expected to be, and the digits to expect of its change. Counts move by about their roots.
#[inline]
fn expected(old: Option<&[i128]>, column: usize) -> (i128, u32) {
    old.map_or((0, NEW_DIGITS), |old| (old[column], digits(old[column].unsigned_abs()).saturating_sub(1) / 2))
}

/// The same for the gaps between the places of so many rows.
fn gap_digits(roster: &Roster, rows: usize) -> u32 {
    digits((roster.ids().len() / rows.max(1)) as u128)
}

/// A row begins with how many places of the roster it is after the last. A gap of 0 is an escape: the true gap follows, and
/// then the whole id, which need not be the roster's own.
pub fn write(sheet: &Sheet, (roster, hashing): (&Roster, Hashing), last: Option<&Sheet>) -> Vec<u8> {
    let last = last.filter(|last| last.width == sheet.width);
    let heading = (sheet.serial, &sheet.vouching, last.is_some(), sheet.ids().len());
    let mut bytes = postcard::to_extend(&heading, MARK.to_vec()).expect("a Vec takes it");
    let (mut writer, mut earlier) = (BitWriter::new(&mut bytes), Earlier::new(last));
    let (mut before, gap_digits) = (0, gap_digits(roster, sheet.ids().len()));
    for (row, (place, &id)) in sheet.places(roster, hashing).zip(sheet.ids()).enumerate() {
        let gap = (place - std::mem::replace(&mut before, place)) as u128;
        if gap == 0 || id != roster.ids()[place] {
            writer.golomb(0, gap_digits);
            writer.golomb(gap, gap_digits);
            writer.bits(id.into(), KeyId::BITS);
        } else {
            writer.golomb(gap, gap_digits);
        }
        let (old, sums) = (earlier.of(id), (0..sheet.width).map(|column| sheet.sum(row, column)));
        let is_same = old.is_some_and(|old| sums.clone().eq(old.iter().copied()));
        writer.bits(is_same.into(), old.is_some().into());
        for (column, sum) in sums.enumerate().filter(|_| !is_same) {
            let (expected, digits) = expected(old, column);
            writer.golomb(zigzag(sum.wrapping_sub(expected)), digits);
        }
    }
    bytes
}

/// The serial of the sheet that these bytes are, after their [`MARK`].
pub fn serial_of(bytes: &[u8]) -> Result<u64, WireError> {
    Ok(postcard::take_from_bytes(bytes).map_err(|_| CUT_SHORT)?.0)
}

/// Reads those bytes, given what was asked for.
#[expect(clippy::cast_possible_truncation, reason = "an id is read from as many bits as it has")]
pub fn read(
    bytes: &[u8],
    (roster, width, hashing): (&Roster, usize, Hashing),
    last: Option<&Sheet>,
) -> Result<Sheet, WireError> {
    let ((serial, vouching, has_last, rows), bytes): ((u64, Vec<Vouching>, bool, usize), _) =
        postcard::take_from_bytes(bytes).map_err(|_| CUT_SHORT)?;
    let last = last.filter(|last| has_last && last.width == width);
    if has_last != last.is_some() || rows > MOST_ON_SHEET {
        return Err(OUT_OF_RANGE);
    }
    let (mut reader, mut earlier) = (BitReader::new(bytes), Earlier::new(last));
    let (mut sheet, mut sums) = (Sheet::new(serial, vouching, width), vec![0; width]);
    let (mut place, gap_digits) = (0_usize, gap_digits(roster, rows));
    for _ in 0..rows {
        let (gap, other) = match reader.golomb(gap_digits)? {
            0 => (reader.golomb(gap_digits)?, Some(reader.bits(KeyId::BITS)? as KeyId)),
            gap => (gap, None),
        };
        place = place.saturating_add(gap.try_into().unwrap_or(usize::MAX));
        let id = other.unwrap_or(*roster.ids().get(place).ok_or(OUT_OF_RANGE)?);
        if hashing.bucket(id) != roster.buckets()[place] || sheet.ids().last() >= Some(&id) {
            return Err(OUT_OF_RANGE);
        }
        match earlier.of(id) {
            Some(old) if reader.bits(1)? == 1 => sums.copy_from_slice(old),
            old => {
                for (column, sum) in sums.iter_mut().enumerate() {
                    let (expected, digits) = expected(old, column);
                    *sum = expected.wrapping_add(unzigzag(reader.golomb(digits)?));
                }
            }
        }
        sheet.push(place, id, &sums);
    }
    Ok(sheet)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    /// With so few buckets, many keys share one.
    const HASHING: Hashing = Hashing { secret: 0, bits: 5 };

    type Keys = BTreeMap<KeyId, Vec<i128>>;

    fn keys() -> impl Strategy<Value = Keys> {
        let sum = prop_oneof![4 => 0..3_i128, 1 => -1000..1000_i128, 1 => any::<i128>()];
        btree_map((0..64_u64).prop_map(|nth| nth << 58), vec(sum, 3), 0..40)
    }

    fn sheet_of(keys: &Keys, roster: &Roster) -> Sheet {
        let mut sheet = Sheet::new(7, vec![Vouching::For(None), Vouching::Not], 3);
        for (id, sums) in keys {
            roster.place_of(HASHING.bucket(*id)).inspect(|place| sheet.push(*place, *id, sums));
        }
        sheet
    }

    /// All that can be found in it.
    fn keys_in(sheet: &Sheet, roster: &Roster) -> Keys {
        let found = |id: KeyId| {
            let row = sheet.find(roster.place_of(HASHING.bucket(id))?, id)?;
            Some((id, (0..3).map(|column| sheet.sum(row, column)).collect()))
        };
        (0..64).map(|nth| nth << 58).filter_map(found).collect()
    }

    proptest! {
        #[test]
        fn sheets_are_read_as_written_while_the_roster_changes(rounds in vec((keys(), keys(), any::<bool>()), 1..5)) {
            let (mut last, mut old_roster, mut old_keys) = (None, None, Keys::new());
            for (listed, mut keys, keeps_sums) in rounds {
                keys.extend(old_keys.into_iter().filter(|_| keeps_sums));
                let roster = Roster::new(listed.into_keys().collect(), HASHING);
                let edit = roster.edit_from(old_roster.as_ref());
                prop_assert_eq!(&old_roster.unwrap_or_default().edited(&edit, HASHING).unwrap(), &roster);
                keys.retain(|id, _| roster.place_of(HASHING.bucket(*id)).is_some());
                let written = sheet_of(&keys, &roster);
                let bytes = write(&written, (&roster, HASHING), last.as_ref());
                let bytes = bytes.strip_prefix(&MARK).unwrap();
                let sheet = read(bytes, (&roster, 3, HASHING), last.as_ref()).unwrap();
                prop_assert_eq!((serial_of(bytes).unwrap(), &sheet.vouching), (7, &written.vouching));
                prop_assert_eq!((&keys_in(&sheet, &roster), sheet.ids().len()), (&keys, keys.len()));
                (last, old_roster, old_keys) = (Some(sheet), Some(roster), keys);
            }
        }

        #[test]
        fn any_bytes_are_refused_or_give_rows_of_the_roster(listed in keys(), rows in 0..9_u8, bytes in vec(any::<u8>(), 0..200)) {
            let roster = Roster::new(listed.into_keys().collect(), HASHING);
            let last = sheet_of(&roster.ids().iter().map(|id| (*id, vec![1; 3])).collect(), &roster);
            if let Ok(sheet) = read(&[&[7, 0, 1, rows], &bytes[..]].concat(), (&roster, 3, HASHING), Some(&last)) {
                for (row, (place, id)) in sheet.places(&roster, HASHING).zip(sheet.ids()).enumerate() {
                    prop_assert_eq!((roster.buckets()[place], sheet.find(place, *id)), (HASHING.bucket(*id), Some(row)));
                }
            }
        }
    }
}

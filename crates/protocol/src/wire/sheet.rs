//! The bytes of a [`Sheet`]. Each sum is written as its change since the site's last sheet.
//!
//! Both are in the order of their buckets, so reading one is a single pass with no table to look anything up in.

use super::WireError;
use super::bits::{BitReader, BitWriter, digits, unzigzag, zigzag};
use crate::message::ledger::sheet::{MOST_IN_BUCKET, MOST_ON_SHEET, Roster, Sheet, Vouching};
use crate::message::ledger::{Bucket, Hashing, KeyId, Rows};

/// A sheet begins with this. By itself it says that the site can write sheets.
///
/// To a leader that knows of none it is the spelling of a frame whose hash is 0, and that leader skips it.
pub const MARK: [u8; 9] = [0; 9];

/// The digits to expect of a sum that the last sheet lacks.
const NEW_DIGITS: u32 = 2;

const OUT_OF_RANGE: WireError = WireError("a sheet has a row that was not asked for");

/// The rows of the last sheet, which are asked for in order.
struct Earlier<'a>(&'a [(Bucket, Rows)]);

impl<'a> Earlier<'a> {
    #[inline]
    fn of(&mut self, bucket: Bucket) -> &'a Rows {
        static NONE: Rows = Rows::NONE;
        self.0 = &self.0[self.0.iter().take_while(|(other, _)| *other < bucket).count()..];
        self.0.first().filter(|(other, _)| *other == bucket).map_or(&NONE, |(_, rows)| rows)
    }
}

/// What a sum is expected to be, and the digits to expect of its change. Counts move by about their roots.
#[inline]
fn expected(old: Option<&[i128]>, column: usize) -> (i128, u32) {
    old.map_or((0, NEW_DIGITS), |old| (old[column], digits(old[column].unsigned_abs()).saturating_sub(1) / 2))
}

/// The same for the gaps between so many rows.
fn gap_digits(roster: &Roster, rows: usize) -> u32 {
    digits((roster.ids().len() / rows.max(1)) as u128).saturating_sub(1)
}

pub fn write(sheet: &Sheet, roster: &Roster, last: Option<&Sheet>) -> Vec<u8> {
    let (width, last) = (sheet.width, last.filter(|last| last.width == sheet.width));
    let heading = (sheet.serial, &sheet.vouching, last.is_some(), sheet.rows.len());
    let mut bytes = postcard::to_extend(&heading, MARK.to_vec()).expect("a Vec takes it");
    let (mut writer, mut earlier) = (BitWriter::new(&mut bytes), Earlier(last.map_or(&[], |it| &it.rows)));
    let (mut next, gap_digits) = (0, gap_digits(roster, sheet.rows.len()));
    for (place, rows) in sheet.placed(roster) {
        writer.golomb((place - std::mem::replace(&mut next, place + 1)) as u128, gap_digits);
        let old = earlier.of(roster.buckets()[place]);
        writer.bits((old == rows).into(), 1);
        if old == rows {
            continue;
        }
        let is_usual = rows.ids(width).eq([roster.ids()[place]]);
        writer.golomb(if is_usual { 0 } else { rows.ids(width).len() as u128 }, 0);
        for (id, sums) in rows.iter(width) {
            writer.bits(id.into(), if is_usual { 0 } else { KeyId::BITS });
            let old = old.get(id, width);
            for (column, sum) in sums.iter().enumerate() {
                let (expected, digits) = expected(old.as_deref(), column);
                writer.golomb(zigzag(sum.wrapping_sub(expected)), digits);
            }
        }
    }
    bytes
}

/// The serial of the sheet that these bytes are, after their [`MARK`].
pub fn serial_of(bytes: &[u8]) -> Result<u64, WireError> {
    Ok(postcard::take_from_bytes(bytes).map_err(|_| WireError("a sheet is cut short"))?.0)
}

/// Reads those bytes, given what was asked for.
#[expect(clippy::cast_possible_truncation, reason = "an id is read from as many bits as it has")]
pub fn read(
    bytes: &[u8],
    (roster, width, hashing): (&Roster, usize, Hashing),
    last: Option<&Sheet>,
) -> Result<Sheet, WireError> {
    let ((serial, vouching, has_last, count), bytes): ((u64, Vec<Vouching>, bool, usize), _) =
        postcard::take_from_bytes(bytes).map_err(|_| WireError("a sheet is cut short"))?;
    let mut earlier = match last.filter(|last| last.width == width) {
        _ if !has_last => Earlier(&[]),
        Some(last) => Earlier(&last.rows),
        None => return Err(WireError("a sheet goes on from one that was never sent")),
    };
    let (mut reader, mut all) = (BitReader::new(bytes), Vec::with_capacity(count.min(roster.ids().len())));
    let (mut next, gap_digits, mut sums) = (0_usize, gap_digits(roster, count), vec![0; width]);
    let mut keys_left = MOST_ON_SHEET;
    for _ in 0..count {
        let place = usize::try_from(reader.golomb(gap_digits)?).ok().and_then(|gap| next.checked_add(gap));
        let place = place.filter(|place| *place < roster.ids().len()).ok_or(OUT_OF_RANGE)?;
        let (bucket, usual) = (roster.buckets()[place], roster.ids()[place]);
        let old = earlier.of(bucket);
        let read_sums = |reader: &mut BitReader<'_>, id: KeyId, sums: &mut [i128]| {
            let old = old.get(id, width);
            sums.iter_mut().enumerate().try_for_each(|(column, sum)| {
                let (expected, digits) = expected(old.as_deref(), column);
                reader.golomb(digits).map(|change| *sum = expected.wrapping_add(unzigzag(change)))
            })
        };
        let rows = if reader.bits(1)? == 1 {
            old.clone()
        } else {
            match reader.golomb(0)? {
                0 => read_sums(&mut reader, usual, &mut sums).map(|()| Rows::one(usual, &sums))?,
                keys if keys <= MOST_IN_BUCKET as u128 => {
                    let mut rows = Vec::<(KeyId, Vec<i128>)>::new();
                    for _ in 0..keys {
                        let id = reader.bits(KeyId::BITS)? as KeyId;
                        if hashing.bucket(id) != bucket || rows.last().is_some_and(|(last, _)| *last >= id) {
                            return Err(OUT_OF_RANGE);
                        }
                        read_sums(&mut reader, id, &mut sums)?;
                        rows.push((id, sums.clone()));
                    }
                    rows.into_iter().collect()
                }
                _ => return Err(OUT_OF_RANGE),
            }
        };
        keys_left = keys_left.checked_sub(rows.ids(width).len()).ok_or(OUT_OF_RANGE)?;
        all.push((bucket, rows));
        next = place + 1;
    }
    Ok(Sheet { serial, vouching, width, rows: all })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use itertools::Itertools;
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    /// With so few buckets, many keys share one.
    const HASHING: Hashing = Hashing { secret: 0, bits: 4 };

    fn keys() -> impl Strategy<Value = BTreeMap<KeyId, Vec<i128>>> {
        let sum = prop_oneof![4 => 0..3_i128, 1 => -1000..1000_i128, 1 => any::<i128>()];
        btree_map((0..32_u64).prop_map(|nth| nth << 59), vec(sum, 3), 0..30)
    }

    fn sheet_of(keys: &BTreeMap<KeyId, Vec<i128>>, roster: &Roster) -> Sheet {
        let buckets = keys.iter().map(|(id, sums)| (*id, sums)).chunk_by(|(id, _)| HASHING.bucket(*id));
        let rows = buckets.into_iter().filter(|(bucket, _)| roster.place_of(*bucket).is_some());
        let rows = rows.map(|(bucket, rows)| (bucket, rows.collect())).collect();
        Sheet { serial: 7, vouching: vec![Vouching::For(None), Vouching::Not], width: 3, rows }
    }

    proptest! {
        #[test]
        fn sheets_are_read_as_written_while_the_roster_changes(rounds in vec((keys(), keys(), any::<bool>()), 1..5)) {
            let (mut last, mut old_roster, mut old_keys) = (None, None, BTreeMap::new());
            for (listed, mut keys, keeps_sums) in rounds {
                keys.extend(old_keys.into_iter().filter(|_| keeps_sums));
                let roster = Roster::new(listed.into_keys().collect(), HASHING);
                let edit = roster.edit_from(old_roster.as_ref());
                prop_assert_eq!(&old_roster.unwrap_or_default().edited(&edit, HASHING).unwrap(), &roster);
                let sheet = sheet_of(&keys, &roster);
                let bytes = write(&sheet, &roster, last.as_ref());
                let bytes = bytes.strip_prefix(&MARK).unwrap();
                prop_assert_eq!(serial_of(bytes).unwrap(), 7);
                prop_assert_eq!(&read(bytes, (&roster, 3, HASHING), last.as_ref()).unwrap(), &sheet);
                (last, old_roster, old_keys) = (Some(sheet), Some(roster), keys);
            }
        }

        #[test]
        fn any_bytes_are_refused_or_give_rows_of_the_roster(listed in keys(), count in 0..9_u8, bytes in vec(any::<u8>(), 0..200)) {
            let roster = Roster::new(listed.into_keys().collect(), HASHING);
            let last = sheet_of(&roster.ids().iter().map(|id| (*id, vec![1; 3])).collect(), &roster);
            if let Ok(sheet) = read(&[&[7, 0, 1, count], &bytes[..]].concat(), (&roster, 3, HASHING), Some(&last)) {
                prop_assert_eq!(sheet.placed(&roster).count(), sheet.rows.len());
                prop_assert!(sheet.rows.iter().all(|(bucket, rows)| rows.ids(3).all(|id| HASHING.bucket(id) == *bucket)));
            }
        }
    }
}

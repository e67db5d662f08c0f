//! A batch's columns, bit-packed.
//!
//! Each block of values is its minimum, a width, and every value less that minimum in that many bits.
//! Blocks are short, so that one outlier widens few values.
//!
//! After the columns come any weights, under the index after the last field's, and then the dictionary of each string
//! field that has a value in the batch. Between those, a stored log may have each record's age under the next index.

use safezone_rules::{Batch, Dictionary, Field, FieldKind};

use crate::varint;

const BLOCK_VALUES: usize = 128;
/// Set in a block's width if its largest code stands for an absent value.
const HAS_ABSENT: u8 = 0x80;
/// Comes before the dictionaries of a batch that [is beside a log](Batch::is_beside_a_log). It spells the first field's
/// dictionary, empty and twice, which nothing else does and which a pair's member of an earlier release steps over.
const BESIDE_A_LOG: &[u8] = &[0; 4];

/// What unpacking has come across beside the batch.
#[derive(Clone, Copy, Debug)]
pub struct Unpacked {
    /// Whether its records have ages, by which the release that logged them left some out of some rules.
    pub has_ages: bool,
}

/// A batch's columns, weights and texts, as the log holds them.
pub fn pack(batch: &Batch) -> Vec<u8> {
    let mut out = Vec::with_capacity(batch.columns.iter().map(|column| column.len() * 2).sum());
    let mut dictionaries = Vec::new();
    for (field, column) in batch.columns.iter().enumerate() {
        let dictionary = batch.dictionary(field);
        let renumbered = pack_texts(field, dictionary, column, &mut dictionaries);
        let column = renumbered.as_ref().unwrap_or(column);
        for start in (0..batch.records).step_by(BLOCK_VALUES) {
            let block = if column.is_empty() { &[Batch::ABSENT; BLOCK_VALUES] } else { &column[start..] };
            pack_block(&block[..BLOCK_VALUES.min(batch.records - start)], &mut out);
        }
    }
    if batch.is_beside_a_log && batch.columns.is_empty() {
        // With no field to tell them by, its series count for no rule.
        pack_list(0, &vec![0; batch.records], &mut out);
    } else {
        pack_list(batch.columns.len(), &batch.weights, &mut out);
        out.extend(if batch.is_beside_a_log { BESIDE_A_LOG } else { &[] });
    }
    out.append(&mut dictionaries);
    out
}

/// Reads what [`pack`] wrote into `batch`, whose columns are reused. One that has no value is left empty.
pub fn unpack(bytes: &[u8], records: usize, fields: &[Field], batch: &mut Batch) -> Option<Unpacked> {
    unpack_some(bytes, records, fields, |_| true, batch)
}

/// The same for the fields that are wanted, by index. The others' columns and dictionaries are left empty.
pub fn unpack_some(
    mut bytes: &[u8],
    records: usize,
    fields: &[Field],
    is_wanted: impl Fn(usize) -> bool,
    batch: &mut Batch,
) -> Option<Unpacked> {
    batch.records = records;
    batch.columns.resize_with(fields.len(), Vec::new);
    for (field, column) in batch.columns.iter_mut().enumerate() {
        column.clear();
        let is_wanted = is_wanted(field);
        for start in (0..records).step_by(BLOCK_VALUES) {
            unpack_block(&mut bytes, BLOCK_VALUES.min(records - start), is_wanted.then_some(column))?;
        }
        if column.iter().all(|&cell| cell == Batch::ABSENT) {
            *column = Vec::new();
        }
    }
    unpack_list(&mut bytes, fields.len(), records, &mut batch.weights)?;
    let mut ages = Vec::new();
    unpack_list(&mut bytes, fields.len() + 1, records, &mut ages)?;
    batch.is_beside_a_log = bytes.starts_with(BESIDE_A_LOG);
    batch.dictionaries.resize_with(fields.len(), Dictionary::default);
    batch.dictionaries.iter_mut().for_each(Dictionary::clear);
    // Dictionaries come in the order of their fields.
    let last_string =
        (0..fields.len()).rfind(|&field| fields[field].kind == FieldKind::String && is_wanted(field));
    while !bytes.is_empty() {
        let field = usize::try_from(varint::take(&mut bytes)?).ok()?;
        let (dictionary, is_wanted) = (batch.dictionaries.get_mut(field)?, is_wanted(field));
        if Some(field) > last_string {
            break;
        }
        let count = varint::take(&mut bytes)?;
        // Short texts have ASCII for their lengths, so one check of the encoding covers them all.
        let (length, checked) = (bytes.len(), if is_wanted { valid_start(bytes) } else { "" });
        for _ in 0..count {
            let text = varint::take_bytes(&mut bytes)?;
            if is_wanted {
                let end = length - bytes.len();
                dictionary.push(checked.get(end - text.len()..end).or_else(|| str::from_utf8(text).ok())?);
            }
        }
    }
    let fits = |(index, field): (usize, &Field)| {
        let values = match &field.kind {
            FieldKind::Number { .. } => return true,
            FieldKind::Category { values } => values.len() + 1,
            FieldKind::String => batch.dictionary(index).len(),
        };
        let is_known = |&value: &i64| (value == Batch::ABSENT) | (value.cast_unsigned() < values as u64);
        batch.columns[index].iter().fold(true, |all, value| all & is_known(value))
    };
    fields.iter().enumerate().all(fits).then_some(Unpacked { has_ages: !ages.is_empty() })
}

/// The longest start of some bytes that is UTF-8.
fn valid_start(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).or_else(|error| str::from_utf8(&bytes[..error.valid_up_to()])).unwrap_or_default()
}

fn pack_list(index: usize, list: &[u32], out: &mut Vec<u8>) {
    if !list.is_empty() {
        varint::put(out, index as u64);
        list.iter().for_each(|&number| varint::put(out, number.into()));
    }
}

fn unpack_list(bytes: &mut &[u8], index: usize, records: usize, list: &mut Vec<u32>) -> Option<()> {
    list.clear();
    let mut rest = *bytes;
    if varint::take(&mut rest) == Some(index as u64) {
        for _ in 0..records {
            list.push(varint::take(&mut rest)?.try_into().ok()?);
        }
        *bytes = rest;
    }
    Some(())
}

/// Writes the texts that a column uses. The dictionary may hold many more: those of late records, or all the categories
/// of a data frame. It then gives the column as indexes of those that were written.
fn pack_texts(field: usize, dictionary: &Dictionary, column: &[i64], out: &mut Vec<u8>) -> Option<Vec<i64>> {
    if dictionary.is_empty() {
        return None;
    }
    varint::put(out, field as u64);
    let met_in_order = column.iter().fold(0, |next, &value| next + i64::from(value == next));
    if usize::try_from(met_in_order) == Ok(dictionary.len()) {
        out.reserve(32 * dictionary.len());
        varint::put(out, dictionary.len() as u64);
        dictionary.iter().for_each(|text| varint::put_bytes(out, text.as_bytes()));
        return None;
    }
    let (mut indexes, mut used) = (vec![None; dictionary.len()], Vec::new());
    let renumber = |&value: &i64| {
        let Ok(old) = usize::try_from(value) else { return value };
        *indexes[old].get_or_insert_with(|| {
            used.push(dictionary.get(value).unwrap_or_default());
            i64::try_from(used.len() - 1).expect("a length fits 63 bits")
        })
    };
    let column = column.iter().map(renumber).collect();
    varint::put(out, used.len() as u64);
    used.iter().for_each(|text| varint::put_bytes(out, text.as_bytes()));
    Some(column)
}

fn pack_block(block: &[i64], out: &mut Vec<u8>) {
    let (mut min, max) = block.iter().fold((i64::MAX, i64::MIN), |(lo, hi), &v| (lo.min(v), hi.max(v)));
    let has_absent = min == Batch::ABSENT;
    if has_absent {
        min = block.iter().copied().filter(|&value| value != Batch::ABSENT).min().unwrap_or(max);
    }
    let width = u64::BITS - (max.abs_diff(min) + u64::from(has_absent)).leading_zeros();
    varint::put_signed(out, min.into());
    out.push(u8::try_from(width).expect("a width is at most 64") | if has_absent { HAS_ABSENT } else { 0 });

    let (mut word, mut used) = (0u64, 0);
    for &value in block {
        let code = if value == Batch::ABSENT {
            largest_code(width)
        } else {
            value.wrapping_sub(min).cast_unsigned()
        };
        word |= code << used;
        used += width;
        if used >= u64::BITS {
            out.extend_from_slice(&word.to_le_bytes());
            used -= u64::BITS;
            word = code.unbounded_shr(width - used);
        }
    }
    out.extend_from_slice(&word.to_le_bytes()[..used.div_ceil(8) as usize]);
}

/// Without a column, it skips the block.
fn unpack_block(bytes: &mut &[u8], values: usize, column: Option<&mut Vec<i64>>) -> Option<()> {
    let min = i64::try_from(varint::take_signed(bytes)?).ok()?;
    let flags = *bytes.split_off_first()?;
    let width = Some(u32::from(flags & !HAS_ABSENT)).filter(|&width| width <= u64::BITS)?;
    let packed = bytes.split_off(..(values * width as usize).div_ceil(8))?;
    let Some(column) = column else { return Some(()) };

    // With padding, every value can be read with one load.
    let mut padded = [0; BLOCK_VALUES * 8 + 16];
    padded[..packed.len()].copy_from_slice(packed);
    let largest = largest_code(width);
    column.extend((0..values).map(|index| {
        let bit = index * width as usize;
        let from = &padded[bit / 8..];
        #[expect(clippy::cast_possible_truncation, reason = "only the low bits are wanted")]
        let word = match width {
            ..=56 => u64::from_le_bytes(*from.first_chunk().expect("it is padded")) >> (bit % 8),
            _ => (u128::from_le_bytes(*from.first_chunk().expect("it is padded")) >> (bit % 8)) as u64,
        };
        match word & largest {
            code if flags & HAS_ABSENT != 0 && code == largest => Batch::ABSENT,
            code => min.wrapping_add(code.cast_signed()),
        }
    }));
    Some(())
}

fn largest_code(width: u32) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - width)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn column() -> impl Strategy<Value = Vec<i64>> {
        (0..64u32, any::<bool>()).prop_flat_map(|(shift, sparse)| {
            let value = (any::<i64>(), 0..4).prop_map(move |(value, dice)| match dice {
                0 if sparse => Batch::ABSENT,
                _ => value >> shift,
            });
            prop::collection::vec(value, 0..300)
        })
    }

    fn fields(kinds: [FieldKind; 2]) -> [Field; 2] {
        kinds.map(|kind| Field { name: "x".into(), path: "x".into(), kind, presence: Default::default() })
    }

    const NUMBER: FieldKind = FieldKind::Number { decimals: 0 };

    fn round_trip(column: Vec<i64>) {
        let batch =
            Batch { records: column.len(), columns: vec![column.clone(), column], ..Batch::default() };
        let mut read = Batch::default();
        assert_eq!(unpack(&pack(&batch), batch.records, &fields([NUMBER; 2]), &mut read).map(drop), Some(()));
        assert_eq!(pack(&read), pack(&batch));
        (0..2).for_each(|field| read.spell_out(field));
        assert_eq!(read.columns, batch.columns);
    }

    #[test]
    fn a_field_that_no_record_has_takes_no_memory_when_it_is_read_again() {
        let columns = vec![vec![Batch::ABSENT; 300], vec![7; 300]];
        let (batch, mut read) = (Batch { records: 300, columns, ..Batch::default() }, Batch::default());
        unpack(&pack(&batch), 300, &fields([NUMBER; 2]), &mut read).unwrap();
        assert_eq!((read.columns[0].capacity(), read.columns[1].len()), (0, 300));
    }

    #[test]
    fn only_the_texts_that_records_have_are_logged() {
        let dictionaries = vec![["unused", "b", "a"].into_iter().collect()];
        let batch = Batch {
            records: 4,
            columns: vec![vec![2, Batch::ABSENT, 1, 2], vec![7; 4]],
            dictionaries,
            ..Batch::default()
        };
        let mut read = Batch::default();
        assert_eq!(
            unpack(&pack(&batch), 4, &fields([FieldKind::String, NUMBER]), &mut read).map(drop),
            Some(())
        );
        assert_eq!(read.columns, [[0, Batch::ABSENT, 1, 0], [7; 4]]);
        assert_eq!(read.dictionary(0).iter().collect::<Vec<_>>(), ["a", "b"]);
    }

    #[test]
    fn texts_of_any_length_and_script_come_back_and_one_that_is_no_text_is_damage() {
        let dictionaries = vec![["é", "", &"語".repeat(60), "zq"].into_iter().collect(); 2];
        let batch =
            Batch { records: 4, columns: vec![vec![0, 1, 2, 3]; 2], dictionaries, ..Batch::default() };
        let (fields, mut read) = (fields([FieldKind::String, FieldKind::String]), Batch::default());
        unpack(&pack(&batch), 4, &fields, &mut read).unwrap();
        assert_eq!(read.dictionaries, batch.dictionaries);
        for letter in [0xa9, b'q'] {
            let mut bytes = pack(&batch);
            let at = bytes.iter().position(|byte| *byte == letter).unwrap();
            bytes[at] = 0xff;
            assert!(unpack(&bytes, 4, &fields, &mut read).is_none());
        }
    }

    #[test]
    fn weights_come_back_and_do_not_outlast_their_batch() {
        let (columns, dictionaries) = (vec![vec![0, 0], vec![7, 8]], vec![["a"].into_iter().collect(); 1]);
        let (mut batch, mut read) =
            (Batch { records: 2, columns, dictionaries, ..Batch::default() }, Batch::default());
        for weights in [vec![0, u32::MAX], vec![]] {
            batch.weights = weights;
            unpack(&pack(&batch), 2, &fields([FieldKind::String, NUMBER]), &mut read).unwrap();
            assert_eq!((&read.weights, read.dictionary(0)), (&batch.weights, batch.dictionary(0)));
        }
    }

    #[test]
    fn series_beside_a_log_come_back_as_such() {
        let (columns, dictionaries) = (vec![vec![0], vec![7]], vec![["a"].into_iter().collect(); 1]);
        let (mut batch, mut read) =
            (Batch { records: 1, columns, dictionaries, ..Batch::default() }, Batch::default());
        for is_beside_a_log in [true, false] {
            batch.is_beside_a_log = is_beside_a_log;
            unpack(&pack(&batch), 1, &fields([FieldKind::String, NUMBER]), &mut read).unwrap();
            assert_eq!((read.is_beside_a_log, read.dictionary(0)), (is_beside_a_log, batch.dictionary(0)));
        }
        unpack(&pack(&Batch { records: 2, is_beside_a_log: true, ..Batch::default() }), 2, &[], &mut read)
            .unwrap();
        assert_eq!(read.weights, [0, 0]);
    }

    #[test]
    fn extreme_columns_come_back_as_they_were() {
        round_trip(vec![i64::MAX, Batch::ABSENT, i64::MIN + 1]);
        round_trip(vec![Batch::ABSENT; 200]);
        round_trip(vec![7; 200]);
    }

    proptest! {
        #[test]
        fn any_column_comes_back_as_it_was(column in column()) {
            round_trip(column);
        }

        #[test]
        fn any_bytes_can_be_offered(bytes in prop::collection::vec(any::<u8>(), 0..200), records in 0..300usize) {
            unpack(&bytes, records, &fields([FieldKind::String, NUMBER]), &mut Batch::default());
        }
    }
}

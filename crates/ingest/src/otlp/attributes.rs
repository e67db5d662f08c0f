//! Keys with their values, which may be lists and maps.

use super::syntax::*;
use crate::paths::Place;
use crate::records::{Parents, Row};
use crate::slot::Flaw;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Within {
    Map,
    /// A list inside a list is not followed, which bounds the depth.
    List,
}

/// Reads a key and its value, as a member of an object at `object`.
#[inline(always)]
pub(super) fn entry<'a, C: Cursor<'a>>(
    entry: &mut C,
    object: &Place,
    parents: &mut Parents,
    row: &mut Row,
) -> Walk {
    let paths = &row.decoder.paths;
    let (place, value) = match entry.usual_entry() {
        Some((key, value)) => (paths.follow(object, key), Some(value)),
        None => any_entry(entry, |key| paths.follow(object, key))?,
    };
    place.zip(value).map_or(Ok(()), |(place, mut value)| {
        row.read_member(parents, place, |row| any_value(&mut value, place, row, Within::Map))
    })
}

#[inline(never)]
fn any_entry<'a, C: Cursor<'a>, T>(
    entry: &mut C,
    follow: impl Fn(&[u8]) -> Option<T>,
) -> Walk<(Option<T>, Option<C>)> {
    let (mut place, mut value) = (None, None);
    entry.members([KEY, VALUE], |member, cursor| {
        if member == KEY {
            return cursor.text().map(|key| place = follow(&key));
        }
        value = Some(*cursor);
        cursor.skip()
    })?;
    Ok((place, value))
}

fn any_value<'a, C: Cursor<'a>>(value: &mut C, place: &Place, row: &mut Row, within: Within) -> Walk {
    value.members([STRING, INT, DOUBLE, BOOL, ARRAY, MAP, BYTES], |(number, _), value| {
        let is = |(wanted, _): Member| number == wanted;
        if is(ARRAY) && within == Within::Map {
            let mut is_first = true;
            return row.read_list(place, |row| {
                value.members([ELEMENTS], |_, element| {
                    row.read_element(std::mem::take(&mut is_first), |row| {
                        any_value(element, place, row, Within::List)
                    })
                })
            });
        }
        if is(ARRAY) || is(MAP) || is(BYTES) {
            row.set(place, |_| Err(Flaw::Compound));
            let parents = &mut Parents::default();
            return match is(MAP) && place.leads_further() {
                true => value.members([MAP_ENTRIES], |_, inner| entry(inner, place, parents, row)),
                false => value.skip(),
            };
        }
        let item = value.item()?;
        row.set(place, |slot| match item {
            Item::Bytes(ref text) if is(STRING) || is(BOOL) => slot.text(text),
            Item::Bytes(ref text) if is(DOUBLE) && **text == *b"NaN" => slot.float(f64::NAN),
            Item::Bytes(ref text) => slot.number(text),
            Item::Varint(value) if is(BOOL) => slot.boolean(value != 0),
            Item::Varint(value) if is(INT) => slot.integer(value.cast_signed()),
            Item::Fixed64(bits) if is(DOUBLE) => slot.float(f64::from_bits(bits)),
            _ => Err(Flaw::Compound),
        });
        Ok(())
    })
}

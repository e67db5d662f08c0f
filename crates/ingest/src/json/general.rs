//! Reads any JSON, and has the last word on what is valid.

use std::borrow::Cow;

use jiter::{Jiter, JiterError, Peek};

use super::scalar;
use crate::paths::Place;
use crate::records::{Parents, Row};
use crate::slot::{ABSENT, Flaw};

/// Reads a text that is one object and nothing else.
pub(crate) fn read_record(text: &[u8], row: &mut Row) -> Result<(), JiterError> {
    let mut json = Jiter::new(text);
    read_object(&mut json, row.decoder.paths.root(), row)?;
    json.finish()
}

pub(super) fn read_object(json: &mut Jiter, object: &Place, row: &mut Row) -> Result<(), JiterError> {
    let paths = &row.decoder.paths;
    let follow = |key: &str| paths.follow(object, key.as_bytes());
    let (mut next, mut parents) = (json.next_object()?.map(follow), Parents::default());
    while let Some(place) = next {
        match place {
            Some(place) => row.read_member(&mut parents, place, |row| read_value(json, place, row))?,
            None => json.next_skip()?,
        }
        next = json.next_key()?.map(follow);
    }
    Ok(())
}

pub(super) fn read_value(json: &mut Jiter, place: &Place, row: &mut Row) -> Result<(), JiterError> {
    match json.peek()? {
        Peek::Null => {
            row.set(place, |_| ABSENT);
            json.known_null()
        }
        Peek::Array => row.read_list(place, |row| {
            let (mut next, mut is_first) = (json.known_array()?, true);
            while let Some(peek) = next {
                row.read_element(is_first, |row| match peek {
                    Peek::Array => read_compound(json, peek, place, row),
                    _ => read_value(json, place, row),
                })?;
                (next, is_first) = (json.array_step()?, false);
            }
            Ok(())
        }),
        Peek::Object => read_compound(json, Peek::Object, place, row),
        peek if peek.is_num() => text_of(json, peek).map(|text| row.set(place, |slot| slot.number(&text))),
        peek => text_of(json, peek).map(|text| row.set(place, |slot| slot.text(&text))),
    }
}

/// Only a declared path is followed, which bounds the depth.
fn read_compound(json: &mut Jiter, peek: Peek, place: &Place, row: &mut Row) -> Result<(), JiterError> {
    row.set(place, |_| Err(Flaw::Compound));
    match peek {
        Peek::Object if place.leads_further() => read_object(json, place, row),
        _ => json.known_skip(peek),
    }
}

/// The next value: a string's content, or else the value as written. A number is never made a float.
#[inline]
pub(crate) fn text_of<'a>(json: &mut Jiter<'a>, peek: Peek) -> Result<Cow<'a, [u8]>, JiterError> {
    let start = json.current_index();
    json.known_skip(peek)?;
    Ok(match json.slice_to_current(start) {
        [b'"', content @ .., b'"'] if content.contains(&b'\\') => scalar::unescape(content).into(),
        [b'"', content @ .., b'"'] | content => content.into(),
    })
}

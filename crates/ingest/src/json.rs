//! Records as JSON objects: one on each line, or in an array.

use std::borrow::Cow;

use jiter::{Jiter, JiterError, Peek};

use crate::paths::Place;
use crate::records::{Records, Row};
use crate::slot::{ABSENT, Flaw};
use crate::{DecodeError, Decoded, Decoder};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const NOT_AN_OBJECT: &str = "a record must be a JSON object";

/// A body that is said to be NDJSON.
pub(crate) fn decode_lines(decoder: &Decoder, body: &[u8]) -> Result<Decoded, DecodeError> {
    let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    match is_array(body).then(|| array(decoder, body)) {
        // An array with more after it is only a bad first line.
        None | Some(Err(DecodeError::Malformed { .. })) => lines(decoder, body),
        Some(outcome) => outcome,
    }
}

/// A body that is said to be JSON: an array of records, one record, or NDJSON after all.
pub(crate) fn decode_document(decoder: &Decoder, body: &[u8]) -> Result<Decoded, DecodeError> {
    let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    if is_array(body) {
        return array(decoder, body);
    }
    let (mut records, mut row) = (Records::new(decoder), Row::new(decoder));
    match read_record(body, &mut row) {
        Ok(()) => records.push(1, &row).map(|()| records.finish()),
        Err(_) => lines(decoder, body),
    }
}

fn is_array(body: &[u8]) -> bool {
    body.trim_ascii_start().starts_with(b"[")
}

fn lines(decoder: &Decoder, body: &[u8]) -> Result<Decoded, DecodeError> {
    let (mut records, mut row) = (Records::new(decoder), Row::new(decoder));
    let mut start = 0;
    for (end, number) in memchr::memchr_iter(b'\n', body).chain([body.len()]).zip(1..) {
        let line = &body[start..end];
        start = end + 1;
        row.clear();
        match line.trim_ascii_start() {
            [] => {}
            [b'{', ..] => match read_record(line, &mut row) {
                Ok(()) => records.push(number, &row)?,
                Err(error) => records
                    .reject(number, || format!("{} at column {}", error.error_type, error.index + 1))?,
            },
            _ => records.reject(number, || NOT_AN_OBJECT.to_owned())?,
        }
    }
    Ok(records.finish())
}

/// Past a syntax error there is no telling where the next record starts, so one spoils the whole array.
fn array(decoder: &Decoder, body: &[u8]) -> Result<Decoded, DecodeError> {
    let malformed = |error: JiterError| DecodeError::Malformed { format: "JSON", reason: error.to_string() };
    let (mut records, mut row) = (Records::new(decoder), Row::new(decoder));
    let mut json = Jiter::new(body);
    let mut next = json.next_array().map_err(malformed)?;
    while let Some(peek) = next {
        if peek == Peek::Object {
            row.clear();
            read_object(&mut json, decoder.paths.root(), &mut row).map_err(malformed)?;
            records.push(records.next_number(), &row)?;
        } else {
            json.known_skip(peek).map_err(malformed)?;
            records.reject(records.next_number(), || NOT_AN_OBJECT.to_owned())?;
        }
        next = json.array_step().map_err(malformed)?;
    }
    json.finish().map_err(malformed)?;
    Ok(records.finish())
}

/// Reads a text that is one object and nothing else.
pub(crate) fn read_record(text: &[u8], row: &mut Row) -> Result<(), JiterError> {
    let mut json = Jiter::new(text);
    read_object(&mut json, row.decoder.paths.root(), row)?;
    json.finish()
}

fn read_object(json: &mut Jiter, object: &Place, row: &mut Row) -> Result<(), JiterError> {
    let paths = &row.decoder.paths;
    let follow = |key: &str| paths.follow(object, key.as_bytes());
    let mut next = json.next_object()?.map(follow);
    while let Some(place) = next {
        match place {
            Some(place) => read_value(json, place, row)?,
            None => json.next_skip()?,
        }
        next = json.next_key()?.map(follow);
    }
    Ok(())
}

fn read_value(json: &mut Jiter, place: &Place, row: &mut Row) -> Result<(), JiterError> {
    match json.peek()? {
        Peek::Null => {
            row.set(place, |_| ABSENT);
            json.known_null()
        }
        peek @ (Peek::Object | Peek::Array) => {
            row.set(place, |_| Err(Flaw::Compound));
            match peek {
                Peek::Object if place.leads_further() => read_object(json, place, row),
                _ => json.known_skip(peek),
            }
        }
        peek => text_of(json, peek).map(|text| row.set(place, |slot| slot.text(&text))),
    }
}

/// The next value: a string's content, or else the value as written. A number is never made a float.
#[inline]
pub(crate) fn text_of<'a>(json: &mut Jiter<'a>, peek: Peek) -> Result<Cow<'a, [u8]>, JiterError> {
    let start = json.current_index();
    json.known_skip(peek)?;
    Ok(match json.slice_to_current(start) {
        written @ [b'"', content @ .., b'"'] => unescape(written, content),
        written => Cow::Borrowed(written),
    })
}

/// A client can put bytes that are not UTF-8 in a log. They match no category, but spoil no record.
#[inline]
fn unescape<'a>(written: &[u8], content: &'a [u8]) -> Cow<'a, [u8]> {
    if !content.contains(&b'\\') {
        return Cow::Borrowed(content);
    }
    Jiter::new(written).next_str().map_or(Cow::Borrowed(content), |text| Cow::Owned(text.into()))
}

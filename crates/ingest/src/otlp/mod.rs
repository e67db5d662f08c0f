//! OpenTelemetry's logs, as OTLP/HTTP sends them.
//!
//! The request is walked where it lies rather than decoded into structures, in which two bytes of
//! protobuf could become hundreds in memory.

mod json;
mod protobuf;

use std::borrow::Cow;
use std::collections::BTreeSet;

pub(crate) use self::json::Json;
pub(crate) use self::protobuf::Protobuf;
use crate::paths::Place;
use crate::records::{Records, Row};
use crate::slot::{ABSENT, Flaw};
use crate::texts::Dictionaries;
use crate::{DecodeError, Decoded, Decoder, Flaws, Format, Problem};

/// A member of a message: its number in protobuf, and its name in JSON.
type Member = (u64, &'static str);

const RESOURCE_LOGS: Member = (1, "resourceLogs");
const RESOURCE: Member = (1, "resource");
const RESOURCE_ATTRIBUTES: Member = (1, "attributes");
const SCOPE_LOGS: Member = (2, "scopeLogs");
const SCOPE: Member = (1, "scope");
const SCOPE_ATTRIBUTES: Member = (3, "attributes");
const LOG_RECORDS: Member = (2, "logRecords");
const TIME: Member = (1, "timeUnixNano");
const OBSERVED_TIME: Member = (11, "observedTimeUnixNano");
const SEVERITY_TEXT: Member = (3, "severityText");
const BODY: Member = (5, "body");
const LOG_ATTRIBUTES: Member = (6, "attributes");
const KEY: Member = (1, "key");
const VALUE: Member = (2, "value");
const STRING: Member = (1, "stringValue");
const BOOL: Member = (2, "boolValue");
const INT: Member = (3, "intValue");
const DOUBLE: Member = (4, "doubleValue");
const ARRAY: Member = (5, "arrayValue");
const MAP: Member = (6, "kvlistValue");
const BYTES: Member = (7, "bytesValue");
const MAP_ENTRIES: Member = (1, "values");
const ELEMENTS: Member = (1, "values");

/// A member's value. In JSON they are all bytes: a message or a number as written, or a string's content.
pub(crate) enum Item<'a> {
    Bytes(Cow<'a, [u8]>),
    Varint(u64),
    Fixed64(u64),
}

type Walk = Result<(), DecodeError>;

/// One of the two ways to write a message.
pub(crate) trait Syntax {
    /// Visits each value of the `wanted` members, in order.
    fn visit<'a>(message: &'a [u8], wanted: &[Member], visit: impl FnMut(Member, Item<'a>) -> Walk) -> Walk;

    /// Visits each message or string that is a value of `member`.
    fn each(message: &[u8], member: Member, mut visit: impl FnMut(&[u8]) -> Walk) -> Walk {
        Self::visit(message, &[member], |_, item| match item {
            Item::Bytes(bytes) => visit(&bytes),
            _ => Err(malformed(format!("`{}` has the wrong type", member.1))),
        })
    }
}

/// A log record's fields are looked for in its resource, scope, body and attributes. The later wins.
pub(crate) fn decode<S: Syntax>(
    decoder: &Decoder,
    texts: &Dictionaries,
    request: &[u8],
) -> Result<Decoded, DecodeError> {
    let (mut records, root) = (Records::new(decoder), decoder.paths.root());
    S::each(request, RESOURCE_LOGS, |resource_logs| {
        let mut of_resource = Row::new(decoder, texts);
        S::each(resource_logs, RESOURCE, |resource| {
            entries::<S>(resource, RESOURCE_ATTRIBUTES, root, &mut of_resource)
        })?;
        S::each(resource_logs, SCOPE_LOGS, |scope_logs| {
            let mut of_scope = of_resource.clone();
            S::each(scope_logs, SCOPE, |scope| entries::<S>(scope, SCOPE_ATTRIBUTES, root, &mut of_scope))?;
            S::each(scope_logs, LOG_RECORDS, |log| match log_record::<S>(log, &of_scope) {
                Ok(row) => records.push(records.next_number(), &row),
                Err(error) => records.reject(records.next_number(), || match error {
                    DecodeError::Malformed { reason, .. } => reason,
                    other => other.to_string(),
                }),
            })
        })
    })?;
    Ok(records.finish())
}

fn log_record<'a, S: Syntax>(log: &[u8], inherited: &Row<'a>) -> Result<Row<'a>, DecodeError> {
    let (mut row, paths) = (inherited.clone(), &inherited.decoder.paths);
    if inherited.decoder.time_slot().is_some() {
        set_time::<S>(log, TIME, &mut row)?;
    }
    if let Some(place) = paths.follow(paths.root(), b"severity_text") {
        S::each(log, SEVERITY_TEXT, |text| {
            row.set(place, |slot| slot.text(text));
            Ok(())
        })?;
    }
    let mut broken = None;
    S::each(log, BODY, |value| body::<S>(value, &mut row, &mut broken))?;
    entries::<S>(log, LOG_ATTRIBUTES, paths.root(), &mut row)?;
    if row.lacks_instant() {
        set_time::<S>(log, TIME, &mut row)?;
    }
    // A collector that reads a file without parsing its times gives only the time at which it read the line. That must not
    // stand for a time that cannot be read, or a backlog would pass for new.
    if row.lacks_time() {
        set_time::<S>(log, OBSERVED_TIME, &mut row)?;
    }
    // The record would count without the fields of its body, and nobody would be told. But a collector may have put those
    // into the attributes too. See `an_otlp_body_of_broken_json_is_rejected_and_not_taken_without_its_fields`.
    match broken {
        Some(BrokenJson { text, reason }) if names_a_missing_field(&text, &row) => Err(malformed(reason)),
        _ => Ok(row),
    }
}

/// A body that begins as a JSON object with a key does, and cannot be read as one.
struct BrokenJson {
    text: Vec<u8>,
    reason: String,
}

/// Whether `text` has keys that lead to a field which `row` lacks. Its nesting cannot be trusted, so they may be anywhere.
fn names_a_missing_field(text: &[u8], row: &Row) -> bool {
    fn leads_to_one(from: &Place, keys: &BTreeSet<&[u8]>, row: &Row) -> bool {
        let mut places = from
            .next_keys()
            .filter(|key| keys.contains(key))
            .filter_map(|key| row.decoder.paths.follow(from, key));
        places.any(|place| place.slots.iter().any(|slot| row.lacks(*slot)) || leads_to_one(place, keys, row))
    }
    // These values would give no field in a sound body either.
    let has_value = |after: &[u8], quoted: Option<&[u8]>| match after.trim_ascii().strip_prefix(b":") {
        Some(b"") => quoted.is_none_or(|text| !text.is_empty() && !text.ends_with(b"-")),
        Some(value) => !["null", "NaN", "Infinity", "-Infinity"]
            .iter()
            .any(|none| value.trim_ascii_start().starts_with(none.as_bytes())),
        None => false,
    };
    let pieces = text.split(|&byte| byte == b'"');
    let quoted = pieces.clone().skip(2).map(Some).chain([None]);
    let keys = (pieces.clone().zip(pieces.skip(1)).zip(quoted))
        .filter_map(|((key, after), quoted)| has_value(after, quoted).then_some(key));
    leads_to_one(row.decoder.paths.root(), &keys.collect(), row)
}

fn set_time<S: Syntax>(log: &[u8], member: Member, row: &mut Row) -> Walk {
    S::visit(log, &[member], |_, item| {
        // Zero is how OTLP says that the time is unknown.
        match item {
            Item::Fixed64(nanos @ 1..) => row.set_time(|slot| slot.integer(nanos)),
            Item::Bytes(text) if *text != *b"0" => row.set_time(|slot| slot.text(&text)),
            _ => {}
        }
        Ok(())
    })
}

/// A body has fields if it is a map, or a line of JSON that a collector passed on unparsed.
fn body<S: Syntax>(value: &[u8], row: &mut Row, broken: &mut Option<BrokenJson>) -> Walk {
    S::visit(value, &[STRING, MAP], |member, item| match (member, item) {
        (MAP, Item::Bytes(map)) => entries::<S>(&map, MAP_ENTRIES, row.decoder.paths.root(), row),
        (STRING, Item::Bytes(mut text)) if text.trim_ascii_start().starts_with(b"{") => {
            crate::json::mend_escapes(&mut text);
            let mut with_body = row.clone();
            match crate::json::read_record(&text, &mut with_body) {
                Ok(()) => *row = with_body,
                Err(error) if text.trim_ascii_start()[1..].trim_ascii_start().starts_with(b"\"") => {
                    let reason = format!(
                        "the body is not valid JSON: {} at column {}",
                        error.error_type,
                        error.index + 1
                    );
                    *broken = Some(BrokenJson { text: text.into_owned(), reason });
                }
                // A message may begin with a brace.
                Err(_) => {}
            }
            Ok(())
        }
        _ => Ok(()),
    })
}

/// Reads the key-value pairs in `member`, as the keys of an object at `object`.
fn entries<S: Syntax>(message: &[u8], member: Member, object: &Place, row: &mut Row) -> Walk {
    S::each(message, member, |entry| {
        let (mut place, mut found) = (None, Cow::default());
        S::visit(entry, &[KEY, VALUE], |member, item| {
            match (member, item) {
                (KEY, Item::Bytes(key)) => {
                    place = row.decoder.paths.follow(object, &key);
                }
                (_, Item::Bytes(value)) => found = value,
                _ => return Err(malformed("an attribute has the wrong type")),
            }
            Ok(())
        })?;
        place
            .filter(|_| !found.is_empty())
            .map_or(Ok(()), |place| any_value::<S>(&found, place, row, elements::<S>))
    })
}

/// A list inside a list is not followed, which bounds the depth.
fn elements<S: Syntax>(list: &[u8], place: &Place, row: &mut Row) -> Walk {
    let nested = |_: &[u8], place: &Place, row: &mut Row| {
        row.set(place, |_| Err(Flaw::Compound));
        Ok(())
    };
    let mut is_first = true;
    S::each(list, ELEMENTS, |value| {
        row.read_element(std::mem::take(&mut is_first), |row| any_value::<S>(value, place, row, nested))
    })
}

fn any_value<S: Syntax>(
    value: &[u8],
    place: &Place,
    row: &mut Row,
    read_list: fn(&[u8], &Place, &mut Row) -> Walk,
) -> Walk {
    S::visit(value, &[STRING, BOOL, INT, DOUBLE, ARRAY, MAP, BYTES], |member, item| {
        row.set(place, |slot| match (member, &item) {
            (DOUBLE, Item::Bytes(text)) if **text == *b"NaN" => slot.float(f64::NAN),
            (DOUBLE | INT, Item::Bytes(text)) => slot.number(text),
            (STRING | BOOL, Item::Bytes(text)) => slot.text(text),
            (BOOL, &Item::Varint(value)) => slot.boolean(value != 0),
            (INT, &Item::Varint(value)) => slot.integer(value.cast_signed()),
            (DOUBLE, &Item::Fixed64(bits)) => slot.float(f64::from_bits(bits)),
            (ARRAY, _) => ABSENT,
            _ => Err(Flaw::Compound),
        });
        match (member, item) {
            (MAP, Item::Bytes(map)) if place.leads_further() => entries::<S>(&map, MAP_ENTRIES, place, row),
            (ARRAY, Item::Bytes(list)) => read_list(&list, place, row),
            _ => Ok(()),
        }
    })
}

fn malformed(reason: impl ToString) -> DecodeError {
    DecodeError::Malformed { format: "OTLP", reason: reason.to_string() }
}

/// The `Content-Type` and body of an answer with an HTTP status of 400 or more: a `google.rpc.Status`.
pub fn otlp_refusal(format: Format, http_status: u16, message: &str) -> (&'static str, Vec<u8>) {
    let code = match http_status {
        401 => RpcCode::Unauthenticated,
        403 => RpcCode::PermissionDenied,
        429 => RpcCode::ResourceExhausted,
        500.. => RpcCode::Unavailable,
        _ => RpcCode::InvalidArgument,
    };
    match format {
        Format::OtlpProtobuf => ("application/x-protobuf", protobuf::status(code as u64, message)),
        _ => ("application/json", json::status(code as u64, message)),
    }
}

/// Some of `google.rpc.Code`.
enum RpcCode {
    InvalidArgument = 3,
    PermissionDenied = 7,
    ResourceExhausted = 8,
    Unavailable = 14,
    Unauthenticated = 16,
}

/// The `Content-Type` and body that answer an OTLP request. OTLP has one count for all that was turned away,
/// and takes a message with a count of zero as a warning.
pub fn otlp_response(format: Format, flaws: &Flaws) -> (&'static str, Vec<u8>) {
    let late = (flaws.late > 0).then(|| format!("{} records were older than max_age", flaws.late));
    let first = flaws.problems.first().map(|Problem { line, reason }| format!("record {line}: {reason}"));
    let (rejected, message) = (flaws.rejected + flaws.late, first.or(late).unwrap_or_default());
    match format {
        Format::OtlpProtobuf => ("application/x-protobuf", protobuf::response(rejected, &message)),
        _ => ("application/json", json::response(rejected, &message)),
    }
}

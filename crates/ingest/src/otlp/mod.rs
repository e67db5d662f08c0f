//! OpenTelemetry's logs, as OTLP/HTTP sends them.
//!
//! The request is walked where it lies rather than decoded into structures, in which two bytes of
//! protobuf could become hundreds in memory.

mod answers;
mod attributes;
mod json;
mod protobuf;
mod record;
mod syntax;

pub use self::answers::{otlp_refusal, otlp_response};
use self::json::Json;
pub(crate) use self::protobuf::{Protobuf, whole_members_len};
use self::record::RecordReader;
use self::syntax::*;
use crate::records::{Parents, Records, Row};
use crate::texts::Dictionaries;
use crate::{DecodeError, Decoded, Decoder};

/// A log record's fields are looked for in its resource, scope, body and attributes. The later wins.
pub(crate) fn decode<'a, C: Cursor<'a>>(
    decoder: &Decoder,
    texts: &Dictionaries,
    body: &'a [u8],
) -> Result<Decoded, DecodeError> {
    let (mut records, blank) = (Records::new(decoder), Row::new(decoder, texts));
    let mut reader = RecordReader::new(&blank);
    let resource_logs = |_, logs: &mut C| {
        level(
            logs,
            [RESOURCE, RESOURCE_ATTRIBUTES, SCOPE_LOGS],
            &blank,
            &mut records,
            |logs, of_resource, records| {
                level(
                    logs,
                    [SCOPE, SCOPE_ATTRIBUTES, LOG_RECORDS],
                    of_resource,
                    records,
                    |log, of_scope, records| reader.take(log, of_scope, records),
                )
            },
        )
    };
    C::request(body, |request| request.members([RESOURCE_LOGS], resource_logs)).map_err(|error| *error)?;
    Ok(records.finish())
}

/// Unknown members are ignored, but a request that has only those is of another format, and must not pass for delivered.
pub(crate) fn decode_json(
    decoder: &Decoder,
    texts: &Dictionaries,
    body: &[u8],
) -> Result<Decoded, DecodeError> {
    let (decoded, has) =
        (decode::<Json>(decoder, texts, body)?, |text: &[u8]| memchr::memmem::find(body, text).is_some());
    if decoded.batch.records + decoded.flaws.rejected == 0
        && has(b"\"")
        && !has(b"\"resourceLogs\"")
        && !has(b"\"resource_logs\"")
    {
        let reason = "it has no `resourceLogs`; send other JSON to /v1/records".into();
        return Err(DecodeError::Malformed { format: "OTLP", reason });
    }
    Ok(decoded)
}

/// Reads a message whose `children` inherit the `attributes` of its `head`. If the head comes after some of them and has a
/// field, they are read again.
fn level<'a, 'd, C: Cursor<'a>>(
    message: &mut C,
    [head, attributes, children]: [Member; 3],
    inherited: &Row<'d>,
    records: &mut Records,
    mut read_child: impl FnMut(&mut C, &Row<'d>, &mut Records) -> Walk,
) -> Walk {
    let (mut start, mark, mut row, root) =
        (*message, records.mark(), inherited.clone(), inherited.decoder.paths.root());
    let (mut given_to_first, mut parents) = (None, Parents::default());
    message.members([head, children], |member, value| {
        if member == head {
            return value
                .members([attributes], |_, entry| attributes::entry(entry, root, &mut parents, &mut row));
        }
        read_child(value, given_to_first.get_or_insert_with(|| row.clone()), records)
    })?;
    if given_to_first.is_some_and(|given| !given.has_cells_of(&row)) {
        records.rewind(mark);
        start.members([children], |_, child| read_child(child, &row, records))?;
    }
    Ok(())
}

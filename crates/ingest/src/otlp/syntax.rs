//! What protobuf and JSON have in common: messages, whose members are read once and in the order in which they come.

use std::borrow::Cow;

use crate::DecodeError;

/// A member of a message: its number in protobuf, and its name in JSON.
pub(crate) type Member = (u64, &'static str);

pub(super) const RESOURCE_LOGS: Member = (1, "resourceLogs");
pub(super) const RESOURCE: Member = (1, "resource");
pub(super) const RESOURCE_ATTRIBUTES: Member = (1, "attributes");
pub(super) const SCOPE_LOGS: Member = (2, "scopeLogs");
pub(super) const SCOPE: Member = (1, "scope");
pub(super) const SCOPE_ATTRIBUTES: Member = (3, "attributes");
pub(super) const LOG_RECORDS: Member = (2, "logRecords");
pub(super) const TIME: Member = (1, "timeUnixNano");
pub(super) const OBSERVED_TIME: Member = (11, "observedTimeUnixNano");
pub(super) const SEVERITY_TEXT: Member = (3, "severityText");
pub(super) const BODY: Member = (5, "body");
pub(super) const LOG_ATTRIBUTES: Member = (6, "attributes");
pub(super) const KEY: Member = (1, "key");
pub(super) const VALUE: Member = (2, "value");
pub(super) const STRING: Member = (1, "stringValue");
pub(super) const BOOL: Member = (2, "boolValue");
pub(super) const INT: Member = (3, "intValue");
pub(super) const DOUBLE: Member = (4, "doubleValue");
pub(super) const ARRAY: Member = (5, "arrayValue");
pub(super) const MAP: Member = (6, "kvlistValue");
pub(super) const BYTES: Member = (7, "bytesValue");
pub(super) const MAP_ENTRIES: Member = (1, "values");
pub(super) const ELEMENTS: Member = (1, "values");

/// A value that is no message. In JSON they are all bytes: a number as written, or a string's content.
pub(crate) enum Item<'a> {
    Bytes(Cow<'a, [u8]>),
    Varint(u64),
    Fixed64(u64),
}

/// The error is boxed, so that success is passed in a register.
pub(crate) type Walk<T = ()> = Result<T, Box<DecodeError>>;

/// A place just before a value. Each method consumes that value, and a copy can read it again.
pub(crate) trait Cursor<'a>: Copy {
    /// Has `read` read a whole request.
    fn request(body: &'a [u8], read: impl FnOnce(&mut Self) -> Walk) -> Walk;

    /// Has `visit` consume each value of a message's `wanted` members, in order.
    fn members<const N: usize>(
        &mut self,
        wanted: [Member; N],
        visit: impl FnMut(Member, &mut Self) -> Walk,
    ) -> Walk;

    /// A short cut for a message that is a key and then its value, as exporters write them. It consumes nothing otherwise.
    fn usual_entry(&mut self) -> Option<(&'a [u8], Self)>;

    fn item(&mut self) -> Walk<Item<'a>>;

    /// A flaw inside a value that is skipped costs nothing, as long as its end can be found.
    fn skip(&mut self) -> Walk;

    #[inline(always)]
    fn text(&mut self) -> Walk<Cow<'a, [u8]>> {
        match self.item()? {
            Item::Bytes(text) => Ok(text),
            _ => Err(malformed("a text has the wrong type")),
        }
    }
}

#[cold]
pub(super) fn malformed(reason: impl ToString) -> Box<DecodeError> {
    Box::new(DecodeError::Malformed { format: "OTLP", reason: reason.to_string() })
}

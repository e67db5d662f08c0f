//! OTLP's messages in JSON.

use std::borrow::Cow;

use jiter::Jiter;
use serde_json::json;

use super::{Item, Member, Syntax, Walk, malformed};
use crate::DecodeError;
use crate::json::{skip_space, text_of, value_length};

pub(crate) struct Json;

impl Syntax for Json {
    fn visit<'a>(
        message: &'a [u8],
        wanted: &[Member],
        mut visit: impl FnMut(Member, Item<'a>) -> Walk,
    ) -> Walk {
        let after = each_element(skip_space(message), *b"{}", |rest| {
            let key = take_value(rest).ok().filter(|key| key.starts_with(b"\""));
            let (key, value) =
                key.zip(rest.strip_prefix(b":")).ok_or_else(|| malformed("expected a key and `:`"))?;
            let key = content(key)?;
            *rest = skip_space(value);
            // A repeated member is an array, and a null one is not there.
            match wanted.iter().find(|member| is_name(&key, member.1.as_bytes())) {
                Some(&member) if rest.starts_with(b"[") => {
                    *rest = each_element(rest, *b"[]", |rest| {
                        visit(member, Item::Bytes(content(take_value(rest)?)?))
                    })?;
                    Ok(())
                }
                Some(&member) if !rest.starts_with(b"null") => {
                    visit(member, Item::Bytes(content(take_value(rest)?)?))
                }
                _ => take_value(rest).map(drop),
            }
        })?;
        if after.is_empty() { Ok(()) } else { Err(malformed("there is more after the end of a message")) }
    }
}

/// Whether a key is this name in camel case, or the same in snake case, which protobuf's own JSON also allows.
fn is_name(key: &[u8], name: &[u8]) -> bool {
    let snake = name.iter().flat_map(|letter| {
        letter.is_ascii_uppercase().then_some(b'_').into_iter().chain([letter.to_ascii_lowercase()])
    });
    key == name || (key.len() > name.len() && snake.eq(key.iter().copied()))
}

/// Has `take` take each element of the object or array that `text` starts with, and gives what follows that.
fn each_element<'a>(
    text: &'a [u8],
    [open, close]: [u8; 2],
    mut take: impl FnMut(&mut &'a [u8]) -> Walk,
) -> Result<&'a [u8], DecodeError> {
    let past = |text: &'a [u8], byte: u8| {
        text.strip_prefix(&[byte])
            .map(skip_space)
            .ok_or_else(|| malformed(format!("expected `{}`", char::from(byte))))
    };
    let mut rest = past(text, open)?;
    let mut more = !rest.starts_with(&[close]);
    while more {
        take(&mut rest)?;
        more = rest.starts_with(b",");
        rest = skip_space(&rest[usize::from(more)..]);
    }
    past(rest, close)
}

/// A value as it is written. A flaw inside it is found only by whoever reads it, and so costs one record at most.
fn take_value<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let (value, after) = rest.split_at(value_length(rest).map_err(malformed)?);
    *rest = skip_space(after);
    Ok(value)
}

/// A string's content, or any other value as it is written.
fn content(value: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    if !value.starts_with(b"\"") {
        return Ok(Cow::Borrowed(value));
    }
    text_of(&mut Jiter::new(value), jiter::Peek::String).map_err(malformed)
}

/// A `google.rpc.Status`.
pub(super) fn status(code: u64, message: &str) -> Vec<u8> {
    json!({"code": code, "message": message}).to_string().into_bytes()
}

/// An `ExportLogsServiceResponse`, which is empty unless it has a `partialSuccess`.
pub(super) fn response(rejected: usize, message: &str) -> Vec<u8> {
    let response = match rejected {
        0 if message.is_empty() => json!({}),
        _ => json!({"partialSuccess": {"rejectedLogRecords": rejected.to_string(), "errorMessage": message}}),
    };
    response.to_string().into_bytes()
}

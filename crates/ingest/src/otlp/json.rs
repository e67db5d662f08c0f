//! OTLP's messages in JSON.

use std::borrow::Cow;

use jiter::{Jiter, Peek};
use serde_json::json;

use super::syntax::{Cursor, Item, Member, Walk, malformed};
use crate::json::{Scalar, skip_space, text_of, value_length};

/// The rest of the request, from the first byte of a value.
#[derive(Clone, Copy)]
pub(crate) struct Json<'a>(&'a [u8]);

impl<'a> Cursor<'a> for Json<'a> {
    fn request(body: &'a [u8], read: impl FnOnce(&mut Self) -> Walk) -> Walk {
        let mut request = Self(skip_space(body));
        read(&mut request)?;
        if request.0.is_empty() { Ok(()) } else { Err(malformed("there is more after the end of a message")) }
    }

    #[inline(always)]
    fn members<const N: usize>(
        &mut self,
        wanted: [Member; N],
        mut visit: impl FnMut(Member, &mut Self) -> Walk,
    ) -> Walk {
        self.expect(b"{")?;
        let mut has_member = !self.0.starts_with(b"}");
        while has_member {
            let member = self.key(wanted)?;
            self.expect(b":")?;
            // A repeated member is an array, and a null one is not there.
            if let Some(member) = member.filter(|_| !self.0.starts_with(b"null")) {
                let is_array = self.pass(b"[");
                let mut has_value = !self.0.starts_with(b"]");
                while has_value {
                    visit(member, self)?;
                    has_value = is_array && self.pass(b",");
                }
                if is_array {
                    self.expect(b"]")?;
                }
            } else {
                self.skip()?;
            }
            has_member = self.pass(b",");
        }
        self.expect(b"}")
    }

    #[inline(always)]
    fn usual_entry(&mut self) -> Option<(&'a [u8], Self)> {
        let mut rest = *self;
        (rest.pass(br#"{"key":"#)).then_some(())?;
        let (Scalar::PlainString, key) = rest.scalar()? else { return None };
        (rest.pass(b",") && rest.pass(br#""value":"#)).then_some(())?;
        let value = rest;
        (rest.pass(br#"{"stringValue":"#)
            || rest.pass(br#"{"intValue":"#)
            || rest.pass(br#"{"doubleValue":"#))
        .then_some(())?;
        rest.scalar()?;
        rest.pass(b"}}").then_some(())?;
        *self = rest;
        Some((&key[1..key.len() - 1], value))
    }

    #[inline(always)]
    fn item(&mut self) -> Walk<Item<'a>> {
        Ok(Item::Bytes(match self.scalar() {
            Some((scalar, written)) => scalar.content(written),
            None => match self.any_value()? {
                written @ [b'"', ..] => text_of(&mut Jiter::new(written), Peek::String).map_err(malformed)?,
                written => written.into(),
            },
        }))
    }

    fn skip(&mut self) -> Walk {
        if self.scalar().is_some() { Ok(()) } else { self.any_value().map(drop) }
    }
}

impl<'a> Json<'a> {
    /// Steps over these bytes and any space after them, if they come next.
    #[inline(always)]
    fn pass(&mut self, token: &[u8]) -> bool {
        self.0.strip_prefix(token).map(|rest| self.0 = skip_space(rest)).is_some()
    }

    #[inline(always)]
    fn expect(&mut self, token: &[u8; 1]) -> Walk {
        #[cold]
        fn lacks(token: u8, rest: &[u8]) -> Walk {
            Err(malformed(match &rest[..rest.len().min(20)] {
                [] => "the JSON is cut short".to_owned(),
                next => {
                    format!("expected `{}` before `{}`", char::from(token), String::from_utf8_lossy(next))
                }
            }))
        }
        if self.pass(token) { Ok(()) } else { lacks(token[0], self.0) }
    }

    #[inline(always)]
    fn key<const N: usize>(&mut self, wanted: [Member; N]) -> Walk<Option<Member>> {
        let Some(inside) = self.0.strip_prefix(b"\"") else { return self.expect(b"\"").map(|()| None) };
        for member in wanted {
            if let Some([b'"', rest @ ..]) = inside.strip_prefix(member.1.as_bytes()) {
                self.0 = skip_space(rest);
                return Ok(Some(member));
            }
        }
        self.other_key(&wanted)
    }

    fn other_key(&mut self, wanted: &[Member]) -> Walk<Option<Member>> {
        let key = Some(self.text()?).filter(|key| key.contains(&b'_') || matches!(key, Cow::Owned(_)));
        Ok(key.and_then(|key| wanted.iter().copied().find(|member| is_name(&key, member.1.as_bytes()))))
    }

    #[inline(always)]
    fn scalar(&mut self) -> Option<(Scalar, &'a [u8])> {
        Scalar::at(self.0, 0).map(|(scalar, length)| (scalar, self.take(length)))
    }

    #[inline(never)]
    fn any_value(&mut self) -> Walk<&'a [u8]> {
        value_length(self.0).map(|length| self.take(length)).map_err(malformed)
    }

    #[inline(always)]
    fn take(&mut self, length: usize) -> &'a [u8] {
        let (value, rest) = self.0.split_at(length);
        self.0 = skip_space(rest);
        value
    }
}

/// Whether a key is this name in camel case, or the same in snake case, which protobuf's own JSON also allows.
fn is_name(key: &[u8], name: &[u8]) -> bool {
    let snake = name.iter().flat_map(|letter| {
        letter.is_ascii_uppercase().then_some(b'_').into_iter().chain([letter.to_ascii_lowercase()])
    });
    key == name || (key.len() > name.len() && snake.eq(key.iter().copied()))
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

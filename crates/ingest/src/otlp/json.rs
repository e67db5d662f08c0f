//! OTLP's messages in JSON.

use jiter::{Jiter, Peek};
use serde_json::json;

use super::{Item, Member, Syntax, Walk, malformed};
use crate::json::text_of;

pub(crate) struct Json;

impl Syntax for Json {
    fn visit<'a>(
        message: &'a [u8],
        wanted: &[Member],
        mut visit: impl FnMut(Member, Item<'a>) -> Walk,
    ) -> Walk {
        let find = |key: &str| wanted.iter().copied().find(|member| member.1 == key);
        let mut json = Jiter::new(message);
        let mut next = json.next_object().map_err(malformed)?.map(find);
        while let Some(member) = next {
            match member {
                Some(member) => visit_values(&mut json, |item| visit(member, item))?,
                None => json.next_skip().map_err(malformed)?,
            }
            next = json.next_key().map_err(malformed)?.map(find);
        }
        json.finish().map_err(malformed)
    }
}

/// A repeated member is an array, and a null one is not there.
fn visit_values<'a>(json: &mut Jiter<'a>, mut visit: impl FnMut(Item<'a>) -> Walk) -> Walk {
    match json.peek().map_err(malformed)? {
        Peek::Null => json.known_null().map_err(malformed),
        Peek::Array => {
            let mut next = json.known_array().map_err(malformed)?;
            while let Some(peek) = next {
                visit(Item::Bytes(text_of(json, peek).map_err(malformed)?))?;
                next = json.array_step().map_err(malformed)?;
            }
            Ok(())
        }
        peek => visit(Item::Bytes(text_of(json, peek).map_err(malformed)?)),
    }
}

/// An `ExportLogsServiceResponse`, which is empty unless it has a `partialSuccess`.
pub(super) fn response(rejected: usize, message: &str) -> Vec<u8> {
    let response = match rejected {
        0 if message.is_empty() => json!({}),
        _ => json!({"partialSuccess": {"rejectedLogRecords": rejected.to_string(), "errorMessage": message}}),
    };
    response.to_string().into_bytes()
}

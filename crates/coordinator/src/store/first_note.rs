//! Reads the one note that a store of the first format has: its pages, as plain JSON and without a name.

use serde_json::{Value, json};

use super::notes;

/// The name of the note that has taken its place.
pub const NAME: &str = "pages";

/// The same as that note is stored: in one part, with an object for each outbox and a number for each page. None if it is damaged.
pub fn migrate(note: &[u8]) -> Option<Vec<u8>> {
    let (mut pages, mut last): (serde_json::Map<String, Value>, u64) =
        (serde_json::from_slice(note).ok()?, 0);
    for outbox in pages.get_mut("outboxes")?.as_object_mut()?.values_mut() {
        for page in outbox.as_array_mut()? {
            last += 1;
            page.as_object_mut()?.insert("number".into(), last.into());
        }
        *outbox = json!({ "pages": outbox });
    }
    pages.insert("last_page".into(), last.into());
    notes::in_one_part(&serde_json::to_vec(&pages).ok()?)
}

//! The text of each recent event, made once for all streams.

use std::io::Write;
use std::sync::{Mutex, PoisonError};

use safezone_protocol::Epoch;
use safezone_protocol::store::Fleet;
use safezone_store::Published;

/// Streams that are within so many changes of each other share their texts.
const SLOTS: u16 = 1 << 13;

/// Each epoch has one slot, which a later one takes over together with its memory.
pub(super) struct EventTexts(Box<[Mutex<Slot>]>);

type Slot = (Epoch, Vec<u8>);

impl Default for EventTexts {
    fn default() -> Self {
        Self((0..SLOTS).map(|_| Mutex::default()).collect())
    }
}

impl EventTexts {
    /// Adds a change's event to `events`.
    pub fn write(&self, published: &Published, fleet: &Fleet, events: &mut Vec<u8>) {
        let epoch = published.epoch();
        let place = usize::try_from(epoch.0 % u64::from(SLOTS)).expect("it is below the number of slots");
        let (held, text) = &mut *self.0[place].lock().unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(held, epoch) != epoch {
            text.clear();
            write!(text, "id: {epoch}\ndata: ").expect("a vector takes any bytes");
            let status = published.event(fleet);
            serde_json::to_writer(&mut *text, &status).expect("a status is plain data");
            text.extend_from_slice(b"\n\n");
        }
        events.extend_from_slice(text);
    }
}

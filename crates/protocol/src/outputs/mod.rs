//! What a coordinator gives its daemon: messages to send, work for the store, and events for the log.

pub(crate) mod event;
pub(crate) mod outbox;

//! The coordinator daemon: links, store and API.

pub mod json;

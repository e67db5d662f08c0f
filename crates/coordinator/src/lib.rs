//! The coordinator daemon: links, store and API.

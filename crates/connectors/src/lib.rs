//! `tail` and `scrape`, which send an access log or an exporter's counters to a site.
//!
//! They know a site only by its HTTP API, as any other shipper does.

mod api;
pub mod scrape;
pub mod tail;

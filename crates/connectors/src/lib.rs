//! `tail` and `scrape`, which send an access log or an exporter's counters to a site.
//!
//! They know a site only by its HTTP API, as any other shipper does. Each request says which interval it covers, so
//! whatever they cannot count is a hole at the site.

mod clock;
mod deliver;
pub mod scrape;
mod shipper;
pub mod tail;

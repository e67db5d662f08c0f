//! The site daemon: ingest, log, window and uplink.
//!
//! [`window`] and [`ledger`] have no I/O, so that the simulator drives the same code as the daemon.

pub mod ledger;
mod varint;
pub mod window;

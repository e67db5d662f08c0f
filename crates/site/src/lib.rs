//! The site daemon: ingest, log, window and uplink.
//!
//! Three parts run on threads of their own, so that none waits for another's work:
//!
//! - `http` turns request bodies into packed columns and sums.
//! - `writer` stamps those in groups, appends them to the `log`, and answers once they are durable.
//!   It alone writes to the disk, but for a `checkpoint` now and then.
//! - `uplink` seals each tick and runs the protocol.
//!
//! They meet in the [`sequencer`], which holds the [`window`]. Those two have no I/O, and the simulator drives
//! them too. An `engine` is all three. A lone site runs one for as long as it lives, and a member of a `pair` while it is active.

#![cfg_attr(fuzzing, allow(missing_docs))]

pub mod audit;
mod checkpoint;
mod clock;
mod daemon;
mod engine;
mod excess;
mod files;
mod http;
mod inbox;
mod intake;
mod keys;
mod known_rules;
mod log;
mod membership;
mod memory;
mod metrics;
mod mirror;
mod owner;
mod pair;
mod port;
mod query;
mod receipts;
mod recovery;
mod rejections;
mod reserve_file;
mod seed;
pub mod sequencer;
mod shared;
mod shippers;
mod silent_keys;
pub mod sources;
mod state;
mod threads;
mod uplink;
mod varint;
mod watchdog;
pub mod window;
mod writer;

use std::sync::{Mutex, MutexGuard};

// `--cfg fuzzing` is off by default, since it makes the site's private formats public. It lets the fuzzers reach the
// log and the checkpoint, in which they have found no failure; no other gain was measured. Turn it on only to build
// the fuzz targets. See journal/fuzzing.md.
#[cfg(fuzzing)]
pub use checkpoint::Checkpoint;
pub use daemon::{SiteArgs, run};
pub use http::ingest::Answer;
pub use log::{RECORD_TICKS, Translation, columns};
#[cfg(fuzzing)]
pub use log::{format, frame};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds a lock")
}

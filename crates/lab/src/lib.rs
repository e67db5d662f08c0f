//! The simulator, benchmarks, test bed, scenarios and load.

#![allow(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    clippy::cast_possible_wrap,
    reason = "the lab is not shipped, and rounds random draws to counts throughout"
)]

pub mod bench;
pub mod calibration;
pub mod clock;
pub mod group_scrape;
pub mod load;
pub mod scenario;
pub mod sim;
pub mod suite;
pub mod testbed;

pub use safezone_checker::{oracle, promises};
use safezone_local::background;
pub use safezone_local::cluster;

/// A panic ends the run, so no lock is ever found poisoned.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

//! Scenarios, the oracle, the promise checker, the simulator and rival protocols.

mod background;
pub mod backtest;
pub mod bench;
pub mod cases;
pub mod clock;
pub mod cluster;
pub mod demo;
pub mod load;
pub mod oracle;
pub mod promises;
mod rivals;
pub mod scenario;
pub mod sim;
pub mod testbed;

/// A panic ends the run, so no lock is ever found poisoned.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

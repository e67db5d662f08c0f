//! The threads on which the driver has keyed rules' work done side by side.

use std::sync::Mutex;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use safezone_protocol::Workers;

/// With more, one step would find more changes than the driver can queue in good time.
const MOST_THREADS: usize = 8;

thread_local! {
    /// The driver is one of the workers. So it never waits for a thread to wake, which a virtual machine makes slow.
    static POOL: ThreadPool = {
        let builder = ThreadPoolBuilder::new().num_threads(count()).use_current_thread();
        builder.thread_name(|_| "rules".into()).build().expect("threads can be started")
    };
}

/// One for each core, up to a limit. The thread that calls them is one.
pub const WORKERS: Workers = Workers(|jobs| {
    if rayon::current_thread_index().is_none() {
        POOL.with(|_| {});
    }
    // Whichever turn a thread steals, it does the first job that is left.
    let (turns, jobs) = (0..jobs.len(), Mutex::new(jobs.into_iter()));
    let next = || jobs.lock().expect("no job runs under the lock").next();
    turns.into_par_iter().with_max_len(1).filter_map(|_| next()).for_each(|job| job());
});

/// How many there are.
pub fn count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS)
}

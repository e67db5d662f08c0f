//! The threads on which the driver has keyed rules' work done side by side.

use std::sync::{LazyLock, Mutex};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use safezone_protocol::Workers;

/// With more, one step would find more changes than the driver can queue in good time.
const MOST_THREADS: usize = 8;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = ThreadPoolBuilder::new().num_threads(cores.min(MOST_THREADS));
    builder.thread_name(|_| "rules".into()).build().expect("threads can be started")
});

/// One for each core, up to a limit.
pub const WORKERS: Workers = Workers(|jobs| {
    // Whichever turn a thread steals, it does the first job that is left.
    let (turns, jobs) = (0..jobs.len(), Mutex::new(jobs.into_iter()));
    let next = || jobs.lock().expect("no job runs under the lock").next();
    POOL.install(|| turns.into_par_iter().with_max_len(1).filter_map(|_| next()).for_each(|job| job()));
});

/// How many there are.
pub fn count() -> usize {
    POOL.current_num_threads()
}

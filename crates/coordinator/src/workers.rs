//! The threads on which the driver has keyed rules' work done: side by side within a step, and as errands beside the steps.

use std::sync::{Mutex, mpsc};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use safezone_protocol::{Errand, Workers};

/// With more, one step would find more changes than the driver can queue in good time.
const MOST_THREADS: usize = 8;

/// On a core that they must share with the driver, errands get a quarter of the time.
const ERRANDS_NICENESS: i32 = 5;

thread_local! {
    /// The driver has one pool, and errands have another. The thread that has the jobs is one of the workers. So it never waits
    /// for a thread to wake, which a virtual machine makes slow.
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

/// Starts a thread that runs each errand which it is sent, and then gives that to `done`.
pub fn run_errands(done: impl Fn(Errand) + Send + 'static) -> mpsc::Sender<Errand> {
    let (sender, errands) = mpsc::channel::<Errand>();
    let run = move || {
        // On Linux this concerns one thread, and those that it starts.
        if let Err(error) = rustix::process::nice(ERRANDS_NICENESS) {
            tracing::debug!(%error, "cannot lower the priority of slow rules");
        }
        for errand in errands {
            errand.run();
            done(errand);
        }
    };
    std::thread::Builder::new().name("slow-rules".into()).spawn(run).expect("threads can be started");
    sender
}

/// How many there are.
pub fn count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS)
}

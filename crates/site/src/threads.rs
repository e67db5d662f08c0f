//! Work that is shared out among threads.

use std::num::NonZero;
use std::sync::{LazyLock, Mutex, mpsc};
use std::thread;

use crate::lock;

/// More threads than this find no more to do at once.
const MAX_THREADS: usize = 8;

/// How many results of one thread may wait to be taken.
const MAX_AHEAD: usize = 32;

/// Work on fewer bytes than this does not pay for a thread.
const MANY_BYTES: usize = 128 << 10;

/// How many threads to put to work on so many bytes.
pub(crate) fn for_bytes(bytes: usize) -> usize {
    static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get));
    if bytes < MANY_BYTES { 1 } else { MAX_THREADS.min(*CORES) }
}

/// Does two things, side by side if it may have several threads.
pub(crate) fn join<A: Send, B>(
    threads: usize,
    a: impl FnOnce() -> A + Send,
    b: impl FnOnce() -> B,
) -> (A, B) {
    if threads == 1 {
        return (a(), b());
    }
    thread::scope(|scope| {
        let (a, b) = (scope.spawn(a), b());
        (a.join().expect("no work panics"), b)
    })
}

/// Has other threads work on the items, while the caller's takes each with its result, in order, until one fails.
/// Each thread has a `Scratch` of its own.
pub(crate) fn work_ahead<Item: Sync, Scratch: Default, Done: Send, Error>(
    threads: usize,
    items: &[Item],
    work: impl Fn(&mut Scratch, &Item) -> Done + Sync,
    mut take: impl FnMut(&Item, Done) -> Result<(), Error>,
) -> Result<(), Error> {
    let (helpers, work) = (threads - 1, &work);
    if helpers == 0 {
        let mut scratch = Scratch::default();
        return items.iter().try_for_each(|item| take(item, work(&mut scratch, item)));
    }
    thread::scope(|scope| {
        let start = |nth| {
            let (done, results) = mpsc::sync_channel(MAX_AHEAD);
            scope.spawn(move || {
                let mut scratch = Scratch::default();
                items
                    .iter()
                    .skip(nth)
                    .step_by(helpers)
                    .all(|item| done.send(work(&mut scratch, item)).is_ok())
            });
            results
        };
        let results = Vec::from_iter((0..helpers).map(start));
        let mut turns = items.iter().zip(results.iter().cycle());
        turns.try_for_each(|(item, results)| take(item, results.recv().expect("no work panics")))
    })
}

/// Does some work on each item, with up to so many threads. The caller's is one of them, and does all if no other can start.
pub(crate) fn share_out<Item>(
    threads: usize,
    items: impl ExactSizeIterator<Item = Item> + Send,
    work: impl Fn(Item) + Sync,
) {
    let threads = threads.min(items.len());
    if threads <= 1 {
        return items.for_each(work);
    }
    let items = Mutex::new(items);
    let work_off = || std::iter::from_fn(|| lock(&items).next()).for_each(&work);
    thread::scope(|scope| {
        for _ in 1..threads {
            let _ = thread::Builder::new().name("helper".into()).spawn_scoped(scope, work_off);
        }
        work_off();
    });
}

//! Work that is shared out among threads.

use std::sync::Mutex;
use std::thread;

use crate::lock;

/// Does some work on each item, with up to so many threads. The caller's is one of them, and does all if no other can start.
pub(crate) fn share_out<Item>(
    threads: usize,
    items: impl ExactSizeIterator<Item = Item> + Send,
    work: impl Fn(Item) + Sync,
) {
    let (threads, items) = (threads.min(items.len()), Mutex::new(items));
    let work_off = || std::iter::from_fn(|| lock(&items).next()).for_each(&work);
    thread::scope(|scope| {
        for _ in 1..threads {
            let _ = thread::Builder::new().name("helper".into()).spawn_scoped(scope, work_off);
        }
        work_off();
    });
}

//! Calls that can take much work take turns, so that any number of them keep only one thread busy.
//!
//! Otherwise a status, an event and the coordinator's own tasks would each wait behind all of them.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use tokio::sync::{Mutex, Notify};

#[derive(Default)]
pub struct Turns(Mutex<()>);

#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Turns {
    /// Runs a call, which has the turn only while it works. While it waits, as for the store, another has it.
    pub async fn run<T>(&self, call: impl Future<Output = T>) -> T {
        let (mut call, woken) = (pin!(call), Arc::new(Woken::default()));
        let waker = Waker::from(woken.clone());
        loop {
            let turn = self.0.lock().await;
            // The runtime looks at its sockets and timers first.
            tokio::task::yield_now().await;
            if let Poll::Ready(outcome) = call.as_mut().poll(&mut Context::from_waker(&waker)) {
                return outcome;
            }
            drop(turn);
            woken.0.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test]
    async fn other_tasks_do_not_wait_for_a_crowd_of_calls_and_no_call_waits_for_one_that_sleeps() {
        let (turns, done) = (Arc::new(Turns::default()), Arc::new(AtomicUsize::new(0)));
        let sleeper = turns.clone();
        tokio::spawn(async move { sleeper.run(std::future::pending::<()>()).await });
        let call = |_| {
            let (turns, done) = (turns.clone(), done.clone());
            tokio::spawn(async move { turns.run(async { done.fetch_add(1, Ordering::Relaxed) }).await })
        };
        let crowd: Vec<_> = (0..1000).map(call).collect();
        let seen = done.clone();
        assert!(tokio::spawn(async move { seen.load(Ordering::Relaxed) }).await.unwrap() < 100);
        futures::future::join_all(crowd).await;
        assert_eq!(done.load(Ordering::Relaxed), 1000);
    }
}

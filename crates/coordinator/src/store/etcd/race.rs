//! Asking whichever member answers first.
//!
//! A request that is waiting when etcd's leader dies can hang for seconds after a new one has been elected.
//! So no attempt is waited for: a new one starts every few milliseconds, on the next member.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::gateway::Member;

/// The time between attempts at a small request.
pub const GAP: Duration = Duration::from_millis(20);

/// No election takes this long, so haste is of no more use.
const HASTE: Duration = Duration::from_secs(2);

/// The least time between attempts after that.
pub const SLOW_GAP: Duration = Duration::from_millis(250);

pub struct Members {
    pub all: Vec<Member>,
    last_winner: AtomicUsize,
}

impl Members {
    pub fn new(all: Vec<Member>) -> Self {
        assert!(!all.is_empty());
        Self { all, last_winner: AtomicUsize::new(0) }
    }

    /// The first answer. Attempts start `gap` apart for as long as it takes.
    pub async fn race<'a, T, F>(&'a self, gap: Duration, attempt: impl Fn(&'a Member) -> F) -> T
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let began = Instant::now();
        let (mut index, mut due) = (self.last_winner.load(Ordering::Relaxed), began);
        let mut running = FuturesUnordered::new();
        let mut complained = false;
        let start = |index| {
            let answer = attempt(&self.all[index]);
            async move { (index, answer.await) }
        };
        loop {
            let now = Instant::now();
            if now >= due {
                running.push(start(index));
                index = (index + 1) % self.all.len();
                due = now + if now - began < HASTE { gap } else { gap.max(SLOW_GAP) };
            }
            tokio::select! {
                biased;
                Some((winner, answer)) = running.next() => match answer {
                    Ok(answer) => {
                        self.last_winner.store(winner, Ordering::Relaxed);
                        return answer;
                    }
                    Err(error) if !complained && began.elapsed() >= HASTE => {
                        complained = true;
                        tracing::error!("etcd does not answer; check its quorum: {error:#}");
                    }
                    Err(_) => {}
                },
                () = sleep_until(due) => {}
            }
        }
    }
}

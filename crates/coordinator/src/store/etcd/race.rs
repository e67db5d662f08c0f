//! Asking whichever member answers first.
//!
//! A request that is waiting when etcd's leader dies can hang for seconds after a new one has been elected.
//! So no attempt is waited for: a new one starts every few milliseconds, on the next member.
//!
//! But each attempt that waits needs a connection of its own, and opening those can be what keeps etcd slow.
//! So attempts grow rarer as etcd falls behind, and a request that is given up and made afresh gains nothing.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::gateway::Member;

/// The time between attempts at a small request.
pub const GAP: Duration = Duration::from_millis(20);

/// The time between attempts at one that is in no hurry, and the most that a backlog can impose.
pub const SLOW_GAP: Duration = Duration::from_millis(250);

/// Attempts are spaced by this part of the backlog: by 50 ms at the end of the longest election.
const BACKLOG_PER_GAP: u32 = 12;

/// No election takes this long.
const TROUBLE: Duration = Duration::from_secs(2);

pub struct Members {
    pub all: Vec<Member>,
    last_winner: AtomicUsize,
    backlog: Mutex<Backlog>,
}

/// A guess at how far behind etcd is, which all races share.
struct Backlog {
    length: Duration,
    last_attempt: Instant,
}

impl Backlog {
    fn gap(&self) -> Duration {
        (self.length / BACKLOG_PER_GAP).clamp(GAP, SLOW_GAP)
    }

    /// It grows for as long as attempts keep coming, and drains when they stop. Gives the least time to the next.
    fn attempt(&mut self, now: Instant) -> Duration {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.last_attempt, now));
        let is_busy = elapsed <= 2 * self.gap();
        self.length = if is_busy { self.length + elapsed } else { self.length.saturating_sub(elapsed) };
        self.gap()
    }
}

impl Members {
    pub fn new(all: Vec<Member>) -> Self {
        assert!(!all.is_empty());
        let backlog = Mutex::new(Backlog { length: Duration::ZERO, last_attempt: Instant::now() });
        Self { all, last_winner: AtomicUsize::new(0), backlog }
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().expect("no holder panics")
    }

    /// The first answer. Attempts start at least `gap` apart for as long as it takes.
    pub async fn race<'a, T, F>(&'a self, gap: Duration, attempt: impl Fn(&'a Member) -> F) -> T
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let began = Instant::now();
        let (mut index, mut due) = (self.last_winner.load(Ordering::Relaxed), began);
        let mut running = FuturesUnordered::new();
        let mut complained = false;
        let start = |index, now| {
            let answer = attempt(&self.all[index]);
            async move { (index, now, answer.await) }
        };
        loop {
            let now = Instant::now();
            if now >= due {
                running.push(start(index, now));
                index = (index + 1) % self.all.len();
                due = now + gap.max(self.backlog().attempt(now));
            }
            tokio::select! {
                biased;
                Some((winner, started, answer)) = running.next() => match answer {
                    Ok(answer) => {
                        self.backlog().length = started.elapsed();
                        self.last_winner.store(winner, Ordering::Relaxed);
                        return answer;
                    }
                    Err(error) if !complained && began.elapsed() >= TROUBLE => {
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use safezone_protocol::timing::MAX_ELECTION_TIMEOUT_MS;
    use tokio::time::{sleep, timeout};

    use super::*;

    fn members() -> Members {
        let http = safezone_local::cluster::http_client().unwrap();
        Members::new(["dead", "b", "c"].map(|url| Member::new(url, http.clone())).into())
    }

    /// Gives up a request every 700 ms, as a candidate does, and counts the attempts.
    async fn give_up(members: &Members, times: u32) -> u32 {
        let attempts = Cell::new(0);
        for _ in 0..times {
            let race = members.race::<(), _>(GAP, |_| {
                attempts.set(attempts.get() + 1);
                pending()
            });
            timeout(Duration::from_millis(700), race).await.unwrap_err();
        }
        attempts.get()
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_made_afresh_gains_no_haste() {
        let members = members();
        give_up(&members, 5).await;
        assert_eq!(give_up(&members, 10).await, 30);
    }

    #[tokio::test(start_paused = true)]
    async fn an_election_costs_one_retry_of_100_ms_even_if_etcd_was_once_behind() {
        for election in (0..=2 * MAX_ELECTION_TIMEOUT_MS).step_by(10).map(Duration::from_millis) {
            let members = members();
            give_up(&members, 5).await;
            sleep(Duration::from_secs(4)).await;
            let elected = Instant::now() + election;
            let ask = async |member: &Member| {
                if member.url == "dead" || Instant::now() < elected { pending().await } else { Ok(()) }
            };
            members.race(GAP, &ask).await;
            assert!(elected.elapsed() <= Duration::from_millis(100), "{election:?}: {:?}", elected.elapsed());
        }
    }
}

//! Hedged requests (Dean and Barroso, "The Tail at Scale"): ask the nearest member, and others if it is late.
//!
//! A request that is waiting when etcd's leader dies can hang for seconds after a new one has been elected. So once
//! a request has taken longer than usual, a new attempt starts every few milliseconds, each on the next member.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::delay::Delay;
use super::grpc::{Failure, Member};
use super::unity::{Unity, until_one};
use crate::store::backend::Rejected;

/// The least time between attempts at a small request.
pub const GAP: Duration = Duration::from_millis(20);

/// The time between attempts at one that is in no hurry, or that has waited for seconds.
pub const SLOW_GAP: Duration = Duration::from_millis(250);

/// Attempts are spaced by this part of the request's age: by 50 ms at the end of the longest election.
const AGE_PER_GAP: u32 = 12;

/// No election takes this long.
const TROUBLE: Duration = Duration::from_secs(2);

/// After a permanent error the caller is held for this long, so that whatever it asks next does not spin.
const COOL_DOWN: Duration = Duration::from_secs(2);

pub struct Members {
    pub all: Vec<Member>,
    /// A moving average of how long an answer takes. It grows with distance and with load.
    usual: Mutex<Duration>,
    delay: Mutex<Delay>,
    /// Told of each permanent error.
    pub rejections: Notify,
    pub unity: watch::Sender<Unity>,
}

impl Members {
    pub fn new(all: Vec<Member>) -> Self {
        assert!(!all.is_empty());
        Self {
            all,
            usual: Mutex::default(),
            delay: Mutex::default(),
            rejections: Notify::new(),
            unity: watch::Sender::default(),
        }
    }

    /// The first answer, however long that takes. Attempts start at least `gap` apart, and stop at a permanent error.
    pub async fn hedge<'a, T, F>(
        &'a self,
        gap: Duration,
        attempt: impl Fn(&'a Member) -> F,
    ) -> Result<T, Rejected>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        until_one(&self.unity).await;
        let mut nearest_first: Vec<&Member> = self.all.iter().collect();
        nearest_first.sort_by_cached_key(|member| member.round_trip_us());
        let start = |nth: usize| {
            let (started, answer) = (Instant::now(), attempt(nearest_first[nth % nearest_first.len()]));
            async move { (nth, started, answer.await) }
        };
        let (began, usual) = (Instant::now(), *self.usual());
        let mut running = FuturesUnordered::from_iter([start(0)]);
        let (mut attempts, mut due, mut has_complained) = (1, began + gap.max(usual * 3 / 2), false);
        loop {
            tokio::select! {
                biased;
                Some((nth, started, answer)) = running.next() => match answer {
                    Ok(answer) => {
                        if nth % nearest_first.len() != 0 {
                            nearest_first[0].note_round_trip(None);
                        }
                        // An answer that waited for an election says little about the next one.
                        *self.usual() = (7 * usual + started.elapsed().min(2 * usual + GAP)) / 8;
                        self.delay().note(began);
                        return Ok(answer);
                    }
                    Err(Failure::Permanent(why)) => {
                        running.clear();
                        self.rejections.notify_one();
                        tracing::error!(
                            "etcd has rejected a request, which will not be sent again: {why}; \
                             see `etcdctl alarm list`, and docs/guides/replicas.md"
                        );
                        sleep(COOL_DOWN).await;
                        return Err(Rejected);
                    }
                    Err(Failure::Transient(error)) if !has_complained && began.elapsed() >= TROUBLE => {
                        has_complained = true;
                        tracing::error!("etcd does not answer; check its quorum: {error:#}");
                    }
                    Err(_) if nth == 0 => due = due.min(began + gap),
                    Err(_) => {}
                },
                () = sleep_until(due) => {
                    running.push(start(attempts));
                    attempts += 1;
                    due = Instant::now() + gap.max((began.elapsed() / AGE_PER_GAP).min(SLOW_GAP));
                }
            }
        }
    }

    pub fn delay(&self) -> MutexGuard<'_, Delay> {
        self.delay.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn usual(&self) -> MutexGuard<'_, Duration> {
        self.usual.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use safezone_protocol::timing::MAX_ELECTION_TIMEOUT_MS;
    use tokio::time::timeout;

    use super::*;

    fn members() -> Members {
        let http = safezone_net::Security::default().peer_client().unwrap();
        Members::new(["dead", "b", "c"].map(|url| Member::new(url, http.clone())).into())
    }

    /// Makes a request whose every attempt takes `latency`, and counts the attempts of its first 10 s.
    async fn attempts_at(members: &Members, latency: Duration) -> u32 {
        let attempts = Cell::new(0);
        let ask = async |_| {
            attempts.set(attempts.get() + 1);
            sleep(latency).await;
            Ok(())
        };
        let _ = timeout(Duration::from_secs(10), members.hedge(GAP, &ask)).await;
        attempts.get()
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_far_away_is_soon_asked_only_once_for_each_request() {
        let (members, latency) = (members(), Duration::from_millis(300));
        for _ in 0..30 {
            attempts_at(&members, latency).await;
        }
        assert_eq!(attempts_at(&members, latency).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_down_is_asked_four_times_a_second_after_the_first_three_seconds() {
        assert!(attempts_at(&members(), Duration::from_secs(60)).await <= 45 + 7 * 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_permanent_error_is_not_retried() {
        let attempts = Cell::new(0);
        let ask = async |_| {
            attempts.set(attempts.get() + 1);
            Err::<(), _>(Failure::Permanent("too large".into()))
        };
        assert_eq!((members().hedge(GAP, &ask).await, attempts.get()), (Err(Rejected), 1));
    }

    #[tokio::test(start_paused = true)]
    async fn an_election_costs_one_retry_of_100_ms_even_if_etcd_was_once_behind() {
        for election in (0..=2 * MAX_ELECTION_TIMEOUT_MS).step_by(10).map(Duration::from_millis) {
            let members = members();
            attempts_at(&members, Duration::from_millis(3_500)).await;
            let elected = Instant::now() + election;
            let ask = async |member: &Member| {
                if member.url == "dead" || Instant::now() < elected { pending().await } else { Ok(()) }
            };
            members.hedge(GAP, &ask).await.unwrap();
            assert!(elected.elapsed() <= Duration::from_millis(100), "{election:?}: {:?}", elected.elapsed());
        }
    }
}

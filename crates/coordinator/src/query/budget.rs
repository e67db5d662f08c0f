//! How much the sites may be asked for. Each token has a budget of its own, so no script can keep on-call from asking.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use safezone_net::http::ApiError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// How far a budget may run ahead of the clock.
const BURST: Duration = Duration::from_secs(60);

/// The calls of one token that may be under way or waiting.
const CALLS: usize = 16;

/// How many of them may have or wait for a lane: that of the logs, and the others. So another token never waits behind more.
const LANES_AT_ONCE: [usize; 2] = [1, 4];

/// A token bucket, kept as the instant at which it is full again.
#[derive(Default)]
pub struct Bucket(Mutex<Option<Instant>>);

impl Bucket {
    pub fn spend(&self, now: Instant, cost: Duration) {
        let mut full_at = lock(&self.0);
        *full_at = Some(full_at.map_or(now, |at| at.max(now)) + cost);
    }

    /// How long it takes until it is full.
    pub fn debt(&self, now: Instant) -> Duration {
        lock(&self.0).map_or(Duration::ZERO, |at| at.saturating_duration_since(now))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Who asks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Asker {
    /// The token of this name. In a fleet without tokens, everybody has the same.
    Token(Option<String>),
    /// The rules' `explain_by`.
    Pages,
    /// All who look at the lists of a storm's worst groups.
    Lists,
}

#[derive(Default)]
pub struct Budgets(Mutex<HashMap<Asker, Arc<Account>>>);

struct Account {
    bucket: Bucket,
    calls: Arc<Semaphore>,
    lanes: [Arc<Semaphore>; 2],
}

/// One call that has been let in.
#[derive(Clone)]
pub struct Pass {
    pub asker: Asker,
    account: Arc<Account>,
    _call: Arc<OwnedSemaphorePermit>,
}

impl Budgets {
    pub fn admit(&self, asker: Asker) -> Result<Pass, ApiError> {
        let semaphore = |permits| Arc::new(Semaphore::new(permits));
        let new = || Account {
            bucket: Bucket::default(),
            calls: semaphore(CALLS),
            lanes: LANES_AT_ONCE.map(semaphore),
        };
        let account = lock(&self.0).entry(asker.clone()).or_insert_with(|| new().into()).clone();
        let call = account.calls.clone().try_acquire_owned();
        let call = call.map_err(|_| {
            ApiError::too_many(1, format!("this token has {CALLS} queries under way; ask again"))
        })?;
        let pass = Pass { asker, account, _call: call.into() };
        pass.check().map(|()| pass)
    }
}

impl Pass {
    /// Refuses if the budget is spent.
    pub fn check(&self) -> Result<(), ApiError> {
        let Some(wait) = self.account.bucket.debt(Instant::now()).checked_sub(BURST) else { return Ok(()) };
        let seconds = wait.as_secs() + 1;
        Err(ApiError::too_many(
            seconds,
            format!("this token has asked the sites too much lately; ask again in {seconds} s"),
        ))
    }

    pub async fn wait_for_turn(&self, may_read_logs: bool) -> Option<OwnedSemaphorePermit> {
        self.account.lanes[usize::from(!may_read_logs)].clone().acquire_owned().await.ok()
    }

    /// In the long run, a token keeps the sites or the leader at work for a quarter of the time.
    pub fn pay_for_work(&self, work: Duration) {
        self.account.bucket.spend(Instant::now(), 4 * work);
    }

    /// In the long run, it gets four queries a second, or 1,000 answers.
    pub fn pay_for_query(&self, answers: u32) {
        self.account.bucket.spend(Instant::now(), Duration::from_millis(250 + u64::from(answers)));
    }
}

#[cfg(test)]
mod tests {
    use axum::http::header::RETRY_AFTER;
    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_token_that_has_spent_its_budget_is_told_when_to_ask_again_and_others_go_on() {
        let (budgets, token) = (Budgets::default(), |name: &str| Asker::Token(Some(name.into())));
        budgets.admit(token("script")).unwrap().pay_for_work(Duration::from_secs(20));
        let refusal = budgets.admit(token("script")).err().unwrap().into_response();
        assert_eq!((refusal.status().as_u16(), &refusal.headers()[RETRY_AFTER]), (429, &21.into()));
        assert!(budgets.admit(token("on-call")).is_ok() && budgets.admit(Asker::Pages).is_ok());
        tokio::time::advance(Duration::from_secs(21)).await;
        let crowd = Vec::from_iter((0..100).filter_map(|_| budgets.admit(token("script")).ok()));
        assert_eq!(crowd.len(), CALLS);
    }
}

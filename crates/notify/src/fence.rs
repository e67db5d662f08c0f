//! Keeps a leader that has been replaced from paging.
//!
//! One that wakes from a pause, or is cut off, believes for a while that it still leads. Only the store can tell it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use reqwest::Body;
use safezone_net::now;
use safezone_protocol::Term;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{STEP, Source};

/// An older answer from the store may be from before a pause. No standby takes over this quickly.
const FRESH_MS: u64 = 250;

/// Where coordinators are far apart, an answer is old when it comes: a read takes two round trips, and may queue behind
/// another. A standby needs six before its first page, to claim the term, commit, load the paging state and pass this fence.
const FRESH_ROUND_TRIPS: u64 = 4;

/// The same holds while the store is slow. A read may queue behind another, and a standby needs four answers.
const FRESH_DELAYS: u64 = 2;

/// A leader that has had no read lease for this long may be stuck, and must let the watchdog lapse.
const UNLEASED_MAX: Duration = Duration::from_secs(10);

/// Lets requests through during one term.
pub(crate) struct Fence(Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>);

impl Fence {
    /// `leased` is when the leader last had a read lease.
    pub fn new(source: Arc<impl Source>, term: Term, leased: watch::Receiver<Instant>) -> Self {
        let fresh_until_ms = Arc::new(AtomicU64::new(0));
        Self(Box::new(move || {
            still_leads(source.clone(), term, fresh_until_ms.clone(), leased.clone()).boxed()
        }))
    }

    /// Waits until a request could pass, or the term is known to be over.
    pub async fn wait(&self) {
        self.0().await;
    }

    /// A body that needs a fresh answer from the store as it is about to be written, once the slow work of connecting
    /// is done. The requests of a storm share one answer.
    pub fn guard(&self, bytes: Vec<u8>) -> Body {
        let allowed =
            |leads| if leads { Ok(bytes) } else { Err(io::Error::other("this coordinator no longer leads")) };
        Body::wrap_stream(self.0().map(allowed).into_stream())
    }
}

/// Waits while no leader is known. The request's timeout bounds that.
async fn still_leads(
    source: Arc<impl Source>,
    term: Term,
    fresh_until_ms: Arc<AtomicU64>,
    leased: watch::Receiver<Instant>,
) -> bool {
    let in_office = || source.in_office().filter(|_| leased.borrow().elapsed() < UNLEASED_MAX);
    loop {
        let now_ms = now().steady_ms;
        if now_ms >= fresh_until_ms.load(Ordering::Relaxed) {
            source.confirm().await;
            let fresh_ms = FRESH_MS
                + FRESH_ROUND_TRIPS * source.extra_round_trip_ms()
                + FRESH_DELAYS * source.store_delay_ms();
            fresh_until_ms.fetch_max(now_ms + fresh_ms, Ordering::Relaxed);
        } else if let Some(current) = source.leading().or_else(in_office) {
            return current == term;
        } else {
            tokio::time::sleep(STEP).await;
        }
    }
}

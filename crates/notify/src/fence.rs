//! Keeps a leader that has been replaced from paging.
//!
//! One that wakes from a pause, or is cut off, believes for a while that it still leads. Only the store can tell it.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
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

/// What a leader has lately seen of itself. It looks every few milliseconds.
#[derive(Clone, Copy)]
pub(crate) struct Pulse {
    /// When it last had a read lease.
    pub leased: Instant,
    /// On the steady clock: when it last looked, and since when it has done so without a pause.
    looked_ms: u64,
    awake_since_ms: u64,
}

impl Pulse {
    pub fn new() -> Self {
        let now_ms = now().steady_ms;
        Self { leased: Instant::now(), looked_ms: now_ms, awake_since_ms: now_ms }
    }

    pub fn note(&mut self, has_lease: bool) {
        let now_ms = now().steady_ms;
        if now_ms >= self.looked_ms + FRESH_MS {
            self.awake_since_ms = now_ms;
        }
        self.looked_ms = now_ms;
        if has_lease {
            self.leased = Instant::now();
        }
    }

    fn has_paused(&self, since_ms: u64, now_ms: u64) -> bool {
        self.awake_since_ms > since_ms || now_ms >= self.looked_ms + FRESH_MS
    }
}

/// The latest read of the store that has been answered, on the steady clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Read {
    began_ms: u64,
    fresh_until_ms: u64,
    /// How much longer it is fresh because the store is slow. It may be slow for this coordinator alone, so that a standby
    /// needs no longer than ever. That does not count after a pause, then, in which nobody could say so.
    /// See `a_leader_whose_own_reads_are_slow_sends_nothing_after_a_pause_in_which_it_was_replaced`.
    slow_ms: u64,
}

/// Lets requests through during one term.
pub(crate) struct Fence(Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>);

impl Fence {
    pub fn new(source: Arc<impl Source>, term: Term, pulse: watch::Receiver<Pulse>) -> Self {
        let last_read = Arc::<Mutex<Read>>::default();
        Self(Box::new(move || still_leads(source.clone(), term, last_read.clone(), pulse.clone()).boxed()))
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
    last_read: Arc<Mutex<Read>>,
    pulse: watch::Receiver<Pulse>,
) -> bool {
    let in_office = || source.in_office().filter(|_| pulse.borrow().leased.elapsed() < UNLEASED_MAX);
    let last_read = || last_read.lock().unwrap_or_else(PoisonError::into_inner);
    loop {
        let (now_ms, read) = (now().steady_ms, *last_read());
        let slow_ms = if pulse.borrow().has_paused(read.began_ms, now_ms) { 0 } else { read.slow_ms };
        if now_ms >= read.fresh_until_ms + slow_ms {
            source.confirm().await;
            let fresh_until_ms = now_ms + FRESH_MS + FRESH_ROUND_TRIPS * source.extra_round_trip_ms();
            let slow_ms = FRESH_DELAYS * source.store_delay_ms();
            let mut last = last_read();
            *last = Read { began_ms: now_ms, fresh_until_ms, slow_ms }.max(*last);
        } else if let Some(current) = source.leading().or_else(in_office) {
            return current == term;
        } else {
            tokio::time::sleep(STEP).await;
        }
    }
}

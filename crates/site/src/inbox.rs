//! What the other threads ask of the writer. Asking never waits for the disk.

use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use safezone_protocol::message::Predecessor;
use safezone_protocol::{Edition, LogId, Term, Tick, Witnessed};
use safezone_rules::RuleSet;
use tokio::sync::oneshot;

use crate::keys::{FlawCounts, Key, Receipt};
use crate::lock;
use crate::sources::Delivery;
use crate::window::Pane;

/// A batch that is ready for the log.
pub struct Submission {
    pub key: Option<Key>,
    /// The shipper's hash of the batch, if it gives one.
    pub digest: Option<u64>,
    /// When an earlier attempt may have reached the site, if the shipper says.
    pub first_sent: Option<Tick>,
    /// Its own time, by the steady clock, unless it goes by its arrival. The fleet's time may be put right before it is stamped.
    pub time_steady_ms: Option<i64>,
    /// How many ticks before its stamp it is dated. The writer sets this.
    pub age_ticks: u32,
    /// The rules that `columns` and `pane` were made for.
    pub rules: Arc<RuleSet>,
    pub accepted: u32,
    /// How many of those have a weight.
    pub input: u32,
    pub flaws: FlawCounts,
    pub columns: Vec<u8>,
    pub pane: Pane,
    /// What the sources are told once it is durable.
    pub delivery: Delivery,
    /// See [`RuleSet::excess_weight`].
    pub excess_weight: u64,
    pub reply: oneshot::Sender<Outcome>,
    /// Its share of the memory for requests, which is what bounds the inbox. A client that hangs up does not free it.
    pub _room: Box<dyn Send>,
}

/// Asks what became of a key's batch, for a request whose own body cannot be taken.
pub struct Inquiry {
    pub key: Key,
    pub digest: Option<u64>,
    /// It is dropped if the key is still free.
    pub reply: oneshot::Sender<Outcome>,
}

pub type Outcome = Result<(LogId, Receipt), Refusal>;

/// Why a batch was not logged.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the rules changed while the batch was being read; send it again")]
    RulesChanged,
    #[error("the site holds --max-keys idempotency keys; raise that, or number each shipper's batches")]
    TooManyKeys,
    #[error("this key has a batch with a higher Batch-Number or another Batch-Digest; go on under a new key")]
    Overtaken,
    #[error(
        "this batch was first sent more than a window ago, and may have been counted then; do not send it again"
    )]
    Forgotten,
    #[error(
        "these records' weights and numbers are so large that a sum could overflow; check weight_field, or use a larger unit"
    )]
    TooHeavy,
    #[error("the site's disk is full; free some space and send the batch again")]
    DiskFull,
    #[error("the site cannot write its log ({0}); send the batch again with the same key")]
    Disk(String),
    /// The shipper is told nothing, since this batch may be in the log after all.
    #[error("the site can neither sync its log nor take the last batches out of it again ({0})")]
    InDoubt(String),
}

/// Each request but `batches`, `inquiries` and `auditable` replaces the one before it.
#[derive(Default)]
pub struct Requests {
    pub batches: Vec<Submission>,
    /// When the last of those came.
    pub last_batch_at: Option<Instant>,
    pub inquiries: Vec<Inquiry>,
    pub term: Option<Term>,
    pub edition: Option<Edition>,
    pub witnessed: Witnessed,
    pub rules: Option<Arc<RuleSet>>,
    /// Rules that a coordinator has told a site that is no member.
    pub seed: Option<Arc<RuleSet>>,
    /// The first leader's rules, if they read a field otherwise than the site has, and since when that may have been so.
    pub corrected_seed: Option<(Arc<RuleSet>, safezone_protocol::MisreadSince)>,
    pub auditable: Vec<Arc<RuleSet>>,
    pub renew_log: Option<LogId>,
    pub lost_through: Option<Tick>,
    /// Sources' word of batches beyond where the log ended as this engine started, each with the tick of that start.
    pub lacked: Vec<(crate::receipts::Acknowledged, Tick)>,
    /// The partner has acknowledged batches through this tick that the log lacks.
    pub strays_through: Option<Tick>,
    /// Every batch of the [loss](crate::state::Awaited) through this tick is in a sealed tick again.
    pub made_good: Option<Tick>,
    pub accepted_loss: Option<Tick>,
    pub heard: Option<Predecessor>,
    pub stop: bool,
}

#[derive(Default)]
pub struct Inbox {
    requests: Mutex<Option<Requests>>,
    changed: Condvar,
}

impl Inbox {
    pub fn ask(&self, request: impl FnOnce(&mut Requests)) {
        request(lock(&self.requests).get_or_insert_default());
        self.changed.notify_one();
    }

    pub fn submit(&self, batch: Submission) {
        self.ask(|requests| {
            requests.batches.push(batch);
            requests.last_batch_at = Some(Instant::now());
        });
    }

    /// Has the writer see to its state.
    pub fn wake(&self) {
        self.ask(|_| ());
    }

    pub fn take(&self, patience: Duration) -> Requests {
        let waited =
            self.changed.wait_timeout_while(lock(&self.requests), patience, |requests| requests.is_none());
        waited.expect("no thread panics while it holds a lock").0.take().unwrap_or_default()
    }
}

//! How much one site may send. A site that floods its link is read slowly, and so delays only itself.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use safezone_protocol::Bounds;
use safezone_protocol::wire::max_report_bytes;
use safezone_rules::RuleSet;
use tokio::time::Instant;

/// What each message costs. An honest site sends a tenth of what that allows, at its busiest.
const MESSAGE_COST: Duration = Duration::from_millis(5);

/// What a message of the greatest size costs beside that. A new link costs the same.
const FULL_MESSAGE_COST: Duration = Duration::from_millis(250);

/// How far a site may run ahead of its allowance.
const BURST: Duration = Duration::from_secs(2);

/// The largest message that any site may send. Clones share it.
///
/// It never falls, because a site goes on reporting under the old rules until it has the new ones.
#[derive(Clone, Default)]
pub struct SizeLimit(Arc<AtomicUsize>);

impl SizeLimit {
    pub fn allow_for(&self, rules: &RuleSet) {
        self.0.fetch_max(max_report_bytes(rules, Bounds::default()), Ordering::Relaxed);
    }

    fn bytes(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

/// One site's token bucket, kept as the instant at which it is full again. It outlives the site's links.
#[derive(Clone)]
pub struct Allowance {
    limit: SizeLimit,
    full_at: Arc<Mutex<Instant>>,
}

impl Allowance {
    pub fn new(limit: SizeLimit) -> Self {
        Self { limit, full_at: Arc::new(Mutex::new(Instant::now())) }
    }

    pub fn max_bytes(&self) -> usize {
        self.limit.bytes()
    }

    /// Waits until the site may send again.
    pub async fn wait(&self) {
        let debt = self.full_at().saturating_duration_since(Instant::now());
        if debt > BURST {
            tokio::time::sleep(debt - BURST).await;
        }
    }

    pub fn charge(&self, bytes: usize) {
        let cost = MESSAGE_COST + FULL_MESSAGE_COST.mul_f64(bytes as f64 / self.max_bytes().max(1) as f64);
        let mut full_at = self.full_at();
        // The debt is capped, so that a site that has been mended is not held up by what it did before.
        *full_at = (Instant::now().max(*full_at) + cost).min(Instant::now() + BURST + FULL_MESSAGE_COST);
    }

    fn full_at(&self) -> std::sync::MutexGuard<'_, Instant> {
        self.full_at.lock().expect("nothing panics with an allowance locked")
    }
}

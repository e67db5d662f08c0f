//! How much memory one site's messages take while they wait in this coordinator's queues.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;

/// No further message is taken from a site that has this much waiting.
const BACKLOG_BYTES: usize = 8 << 20;

/// One site's backlog. Clones share it.
#[derive(Clone, Default)]
pub struct Backlog(watch::Sender<usize>);

/// Counts a message toward its site's backlog, until it and all its clones are dropped.
#[derive(Clone)]
pub struct Waiting {
    share: Arc<Share>,
    since: Instant,
}

struct Share {
    backlog: Backlog,
    bytes: usize,
}

impl Backlog {
    pub fn has_room(&self) -> bool {
        *self.0.borrow() < BACKLOG_BYTES
    }

    pub async fn room(&self) {
        let _ = self.0.subscribe().wait_for(|bytes| *bytes < BACKLOG_BYTES).await;
    }

    pub fn add(&self, bytes: usize) -> Waiting {
        self.0.send_modify(|waiting| *waiting += bytes);
        Waiting { share: Arc::new(Share { backlog: self.clone(), bytes }), since: Instant::now() }
    }
}

impl Waiting {
    pub fn elapsed(&self) -> Duration {
        self.since.elapsed()
    }

    /// The memory that the message takes.
    pub fn bytes(&self) -> usize {
        self.share.bytes
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.backlog.0.send_modify(|waiting| *waiting -= self.bytes);
    }
}

//! The copy of the store, shared between the tasks that feed it and those that read it.

use std::sync::{Arc, Mutex, PoisonError};

use safezone_protocol::store::Stored;
use safezone_store::record::{Packed, Stamp};
use safezone_store::{LocalCopy, Retention, Unpacked};
use tokio::sync::watch;

/// More than the members of etcd that a copy follows.
const REMEMBERED_RECORDS: usize = 8;

#[derive(Clone)]
pub struct SharedCopy {
    pub whole: watch::Sender<LocalCopy>,
    /// Apart from the whole, so that the protocol never waits for its lock.
    pub stored: watch::Sender<Stored>,
    /// The records that were last taken in. Each comes from every member of etcd, and unpacking it once is enough.
    last_taken: Arc<Mutex<Vec<Packed>>>,
}

impl SharedCopy {
    /// The copy of an empty store.
    pub fn new(seed: Stored, retention: Retention) -> Self {
        Self {
            whole: watch::Sender::new(LocalCopy::new(seed.clone(), retention)),
            stored: watch::Sender::new(seed),
            last_taken: Arc::default(),
        }
    }

    pub fn stamp(&self) -> Stamp {
        self.whole.borrow().stamp
    }

    /// Takes in all of the store's records from the copy's last up to the store's head, or fails and takes none.
    pub fn take_in(&self, mut packed: Vec<Packed>) -> anyhow::Result<()> {
        let mut last_taken = self.last_taken.lock().unwrap_or_else(PoisonError::into_inner);
        let fresh = packed.iter().filter(|record| last_taken.iter().all(|taken| taken.0 != record.0));
        let running = self.stored.borrow().rules.set.clone();
        let records = Unpacked::new(fresh, &running)?;
        self.whole.send_if_modified(|copy| {
            let is_news = copy.take_in(records);
            if is_news {
                self.stored.send_replace(copy.stored.clone());
            }
            is_news
        });
        if let Some(newest) = packed.pop() {
            last_taken.insert(0, newest);
            last_taken.truncate(REMEMBERED_RECORDS);
        }
        Ok(())
    }
}

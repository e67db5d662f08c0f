//! The copy of the store, shared between the tasks that feed it and those that read it.

use std::sync::{Arc, Mutex, PoisonError};
use std::thread;

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use safezone_protocol::Workers;
use safezone_protocol::store::Stored;
use safezone_store::record::{Packed, Record, Stamp};
use safezone_store::{LocalCopy, Retention, Unpacked};
use tokio::sync::watch;

/// More than this, as at a start after a storm, is unpacked on all cores.
const ONE_CORE_BYTES: usize = 4 << 20;

/// A shorter record is unpacked sooner than a thread wakes.
const UNPACKED_AHEAD_BYTES: usize = 4 << 10;

/// The rules' workers may all be busy with a storm, and readers wait while records are taken in.
const THREADS: Workers =
    Workers(|jobs| thread::scope(|scope| jobs.into_iter().for_each(|job| _ = scope.spawn(job))));

#[derive(Clone)]
pub struct SharedCopy {
    pub whole: watch::Sender<LocalCopy>,
    /// Apart from the whole, so that the protocol never waits for its lock.
    pub stored: watch::Sender<Stored>,
    /// Held while records are taken in. Each comes from every member of etcd, and unpacking it once is enough.
    /// It has the last that was [expected](Self::expect).
    taking_in: Arc<Mutex<Option<Record>>>,
    /// Held while the whole of a long log is fetched from one member, which is enough too.
    pub fetching_all: Arc<tokio::sync::Mutex<()>>,
}

impl SharedCopy {
    /// The copy of an empty store.
    pub fn new(seed: Stored, retention: Retention) -> Self {
        Self {
            whole: watch::Sender::new(LocalCopy::new(seed.clone(), retention).with_workers(THREADS)),
            stored: watch::Sender::new(seed),
            taking_in: Arc::default(),
            fetching_all: Arc::default(),
        }
    }

    pub fn stamp(&self) -> Stamp {
        self.whole.borrow().stamp
    }

    /// Takes in all of the store's records from the copy's last up to the store's head, or fails and takes none.
    pub fn take_in(&self, records: &[(Stamp, Packed)]) -> anyhow::Result<()> {
        let mut ahead = self.taking_in.lock().unwrap_or_else(PoisonError::into_inner);
        let (known, running) = (self.stamp(), self.stored.borrow().rules.set.clone());
        let mut fresh = records.iter().filter(|(stamp, _)| *stamp > known).peekable();
        let first = ahead.take_if(|ahead| fresh.next_if(|(stamp, _)| *stamp == ahead.stamp).is_some());
        let rest = unpack(&Vec::from_iter(fresh.map(|(_, record)| record)))?;
        let records = Unpacked::of(first.into_iter().chain(rest).collect(), &running)?;
        self.whole.send_if_modified(|copy| {
            let is_news = copy.take_in(records);
            if is_news {
                self.stored.send_replace(copy.stored.clone());
            }
            is_news
        });
        Ok(())
    }

    /// Begins to unpack a record that is on its way to the store. It is taken in only if the store turns out to have it.
    pub fn expect(&self, record: Packed) {
        if record.0.len() < UNPACKED_AHEAD_BYTES {
            return;
        }
        let taking_in = self.taking_in.clone();
        tokio::task::spawn_blocking(move || {
            let mut ahead = taking_in.lock().unwrap_or_else(PoisonError::into_inner);
            *ahead = record.unpack().ok();
        });
    }

    /// As [`Self::take_in`], but off the runtime, whose two threads also carry the coordinators' heartbeats.
    pub async fn take_in_aside(&self, records: Vec<(Stamp, Packed)>) -> anyhow::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let copy = self.clone();
        match tokio::task::spawn_blocking(move || copy.take_in(&records)).await {
            // The runtime is stopping.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            outcome => outcome?,
        }
    }
}

fn unpack(records: &[&Packed]) -> anyhow::Result<Vec<Record>> {
    if records.iter().map(|record| record.0.len()).sum::<usize>() <= ONE_CORE_BYTES {
        return records.iter().map(|record| record.unpack()).collect();
    }
    ThreadPoolBuilder::new().build()?.install(|| records.par_iter().map(|record| record.unpack()).collect())
}

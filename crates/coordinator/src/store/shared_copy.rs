//! The copy of the store, shared between the tasks that feed it and those that read it.

use std::collections::BTreeMap;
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
const ONE_CORE_BYTES: usize = 1 << 20;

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
    /// It has those that are [expected](Self::expect).
    taking_in: Arc<Mutex<BTreeMap<Stamp, Record>>>,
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
        let fresh = records.iter().filter(|(stamp, _)| *stamp > known);
        let lacking = fresh.clone().filter(|(stamp, _)| !ahead.contains_key(stamp));
        let unpacked = unpack(&Vec::from_iter(lacking.cloned()))?;
        ahead.extend(unpacked);
        let records = fresh.filter_map(|(stamp, _)| ahead.remove(stamp)).collect();
        ahead.retain(|stamp, _| *stamp > known);
        let records = Unpacked::of(records, &running)?;
        self.whole.send_if_modified(|copy| {
            let is_news = copy.take_in(records);
            if is_news {
                self.stored.send_replace(copy.stored.clone());
            }
            is_news
        });
        Ok(())
    }

    /// Begins to unpack records that are on their way to the store, or are the first of many that come from it. That only spares
    /// [`Self::take_in`] the work, should it be given them.
    pub fn expect(&self, records: &[(Stamp, Packed)]) {
        if bytes_of(records) < UNPACKED_AHEAD_BYTES {
            return;
        }
        let (copy, mut records) = (self.clone(), records.to_vec());
        tokio::task::spawn_blocking(move || {
            let mut ahead = copy.taking_in.lock().unwrap_or_else(PoisonError::into_inner);
            records.retain(|(stamp, _)| *stamp > copy.stamp() && !ahead.contains_key(stamp));
            ahead.extend(unpack(&records).unwrap_or_default());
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

pub fn bytes_of(records: &[(Stamp, Packed)]) -> usize {
    records.iter().map(|(_, record)| record.0.len()).sum()
}

fn unpack(records: &[(Stamp, Packed)]) -> anyhow::Result<Vec<(Stamp, Record)>> {
    let unpack = |(stamp, record): &(Stamp, Packed)| Ok((*stamp, record.unpack()?));
    if bytes_of(records) <= ONE_CORE_BYTES {
        return records.iter().map(unpack).collect();
    }
    ThreadPoolBuilder::new().build()?.install(|| records.par_iter().map(unpack).collect())
}

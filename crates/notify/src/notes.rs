//! The notes that keep the cells in the store: how the leader saves them, and how the others read them.

use std::sync::Arc;
use std::time::Duration;

use safezone_protocol::Term;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::paging::{CHECKPOINT, Cells, Notes, UNPAGED_TERM, Writing};
use crate::session::Session;
use crate::{PagingState, STEP, Source};

const CELLS: &str = "cells";
const WRITING: &str = "cells/writing";

const STORE_RETRY: Duration = Duration::from_millis(50);

/// After a note the next waits so long for each byte, within these bounds, so that a storm does not fill the store.
/// A page that waits for it makes that a tenth as long.
const REST_EACH_BYTE: Duration = Duration::from_micros(10);
const REST: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(1)];

/// Reads the store's cells, and their writing unless that is at hand.
pub(crate) async fn follow(source: &impl Source, paging: &watch::Sender<PagingState>) {
    let Some(cells) = read::<Option<Cells>>(source, CELLS).await else { return };
    let known = paging.borrow().notes().cloned().unwrap_or_default();
    if cells.version <= known.cells.version {
        return;
    }
    let writing = match known.writing {
        writing if writing.version == cells.writing => writing,
        _ => Arc::new(read::<Writing>(source, WRITING).await),
    };
    paging.send_modify(|paging| paging.follow(Notes { cells: cells.into(), writing }));
}

impl<S: Source> Session<'_, S> {
    /// Saves the notes whenever they have changed. Once it has, those of an earlier release are emptied, if it `has_earlier` ones.
    pub async fn keep_saving(&self, mut has_earlier: bool) {
        let (mut paging, mut last, mut rest) = (self.paging.subscribe(), Instant::now(), Duration::ZERO);
        loop {
            let need = paging.borrow_and_update().needs_notes();
            let is_due =
                need.is_some_and(|is_urgent| last.elapsed() >= if is_urgent { rest / 10 } else { rest });
            let Some((Notes { cells, writing }, has_writing)) =
                self.quietly(|it| is_due.then(|| it.next_notes())?)
            else {
                let _ = timeout(STEP, paging.changed()).await;
                continue;
            };
            if has_writing {
                self.save(WRITING, writing).await;
            }
            let bytes = self.save(CELLS, cells).await;
            self.paging.send_modify(PagingState::note_saved);
            (last, rest) = (Instant::now(), REST_EACH_BYTE.saturating_mul(bytes).clamp(REST[0], REST[1]));
            if std::mem::take(&mut has_earlier) {
                // Should that release lead again during the upgrade, it then starts from what fires, and replays nothing.
                self.save(UNPAGED_TERM, self.term).await;
                self.save(CHECKPOINT, serde_json::Map::new()).await;
            }
        }
    }

    /// Tries until the value is saved, and gives its size. If the term is over, the session is about to be dropped.
    pub async fn save(&self, name: &str, value: impl Serialize + Send + 'static) -> u32 {
        // A large note takes many requests. On this task, each would wait for a slice of a flood to be taken in.
        // The set ends its task when the session is dropped.
        let mut saving = JoinSet::new();
        saving.spawn(save(self.source.clone(), self.term, name.to_owned(), value));
        match saving.join_next().await {
            Some(Ok(bytes)) => bytes,
            // The runtime is stopping, and nothing may pass for saved.
            _ => std::future::pending().await,
        }
    }
}

async fn save(
    source: Arc<impl Source>,
    term: Term,
    name: String,
    value: impl Serialize + Send + 'static,
) -> u32 {
    let bytes = off_the_runtime(move || serde_json::to_vec(&value).expect("a note is plain data")).await;
    while !source.save(term, &name, bytes.clone()).await {
        tracing::debug!(name, "cannot save the state of the pages yet");
        sleep(STORE_RETRY).await;
    }
    u32::try_from(bytes.len()).unwrap_or(u32::MAX)
}

/// A note, which is empty if it is absent or damaged.
pub(crate) async fn read<T: DeserializeOwned + Default + Send + 'static>(
    source: &impl Source,
    name: &str,
) -> T {
    parse(name, source.load(name).await).await
}

pub(crate) async fn parse<T: DeserializeOwned + Default + Send + 'static>(
    name: &str,
    bytes: Option<Vec<u8>>,
) -> T {
    let Some(bytes) = bytes else { return T::default() };
    off_the_runtime(move || serde_json::from_slice(&bytes)).await.unwrap_or_else(|error| {
        tracing::error!(name, %error, "cannot read a note about pages; carrying on from what fires");
        T::default()
    })
}

/// Thousands of alerts take a while to encode, and Alertmanager should not wait for that.
pub(crate) fn off_the_runtime<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let working = tokio::task::spawn_blocking(work);
    async {
        match working.await {
            Ok(outcome) => outcome,
            // The runtime is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}

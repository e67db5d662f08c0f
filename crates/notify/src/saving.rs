//! The loops that write the [notes](crate::notes).

use std::sync::Arc;
use std::time::Duration;

use safezone_net::now;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::notes::{CHECKPOINT, HEARD, RECENT, off_the_runtime, progress_of};
use crate::session::Session;
use crate::{STEP, Source};

const STORE_RETRY: Duration = Duration::from_millis(50);

/// An incident is recorded as heard this long after it was, and within twice that. A new leader then resolves none before
/// Alertmanager has had its second to notify.
const HEARD_LAG: Duration = Duration::from_millis(500);

impl<S: Source> Session<'_, S> {
    pub async fn keep_saving_checkpoints(&self, mut last: Instant) {
        let mut paging = self.paging.subscribe();
        paging.mark_changed();
        while paging.changed().await.is_ok() {
            while last.elapsed() < Duration::from_millis(paging.borrow().checkpoint_rest_ms()) {
                sleep(STEP).await;
            }
            let snapshot = paging.borrow_and_update().save(now().unix_ms, self.term);
            let outline = snapshot.outline();
            self.save(CHECKPOINT, off_the_runtime(|| snapshot.arrange()).await).await;
            self.source.note_saved(outline.epoch);
            self.quietly(|paging| paging.checkpoint_saved(outline));
            self.saves.send_replace(());
            last = Instant::now();
        }
    }

    pub async fn keep_saving_recent_changes(&self) {
        let (mut paging, mut saves, mut saved) = (self.paging.subscribe(), self.saves.subscribe(), None);
        loop {
            // A checkpoint can make room in the note for a rule that had too many changes, so that wakes it too.
            let recent = paging.borrow_and_update().recent().filter(|recent| Some(recent.outline()) != saved);
            if let Some(recent) = recent {
                saved = Some(recent.outline());
                self.save(RECENT, recent.clone()).await;
                self.quietly(|paging| paging.recent_saved(recent));
                self.saves.send_replace(());
                continue;
            }
            tokio::select! {
                _ = paging.changed() => {}
                _ = saves.changed() => {}
            }
        }
    }

    pub async fn keep_saving_what_alertmanager_has_heard(&self) {
        let mut saved = None;
        loop {
            let Some(heard) = self.paging.borrow().heard() else { return };
            if saved.is_some() {
                sleep(HEARD_LAG).await;
            }
            if saved.as_ref() != Some(&heard) {
                self.save(HEARD, saved.insert(heard.clone()).clone()).await;
                self.quietly(|paging| paging.feed().note_saved(heard));
            }
        }
    }

    /// Records how far a receiver has got, and which pages may leave next. Saving a checkpoint after each of a thousand pages would be quadratic.
    pub async fn save_progress(&self, receiver: &str) {
        let progress = self.paging.borrow().progress(receiver);
        let deliveries = progress.deliveries;
        self.save(&progress_of(receiver), progress).await;
        self.quietly(|paging| paging.progress_saved(receiver, deliveries));
        self.saves.send_replace(());
    }

    /// Tries until the value is saved. If the term is over, the session is about to be dropped.
    pub async fn save(&self, name: &str, value: impl Serialize + Send + Sync + 'static) {
        let (source, term, name) = (self.source.clone(), self.term, name.to_owned());
        // A large note takes many requests. On this task, each would wait for a flood to be taken in or ranked.
        // The set ends its task when the session is dropped.
        let mut saving = JoinSet::new();
        saving.spawn(async move {
            // A second try is rare, so no copy of the bytes is kept for it.
            let value = Arc::new(value);
            let encode =
                |value| off_the_runtime(move || serde_json::to_vec(&value).expect("a note is plain data"));
            while !source.save(term, &name, encode(value.clone()).await).await {
                tracing::debug!(name, "cannot save the state of the pages yet");
                sleep(STORE_RETRY).await;
            }
            tokio::task::spawn_blocking(|| drop(value));
        });
        if !matches!(saving.join_next().await, Some(Ok(()))) {
            // The runtime is stopping, and nothing may pass for saved.
            std::future::pending::<()>().await;
        }
    }
}

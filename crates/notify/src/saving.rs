//! The notes that keep the paging state in the store: their names, and the loops that write them.

use std::time::Duration;

use futures::future::join_all;
use reqwest::Url;
use safezone_net::now;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::addresses::Address;
use crate::paging::{Notes, Saved};
use crate::session::Session;
use crate::{STEP, Source};

const STORE_RETRY: Duration = Duration::from_millis(50);

const CHECKPOINT: &str = "pages";
const RECENT: &str = "pages/recent";
const HEARD: &str = "heard/alertmanager";

/// An incident is recorded as heard this long after it was, and within twice that. A new leader then resolves none before
/// Alertmanager has had its second to notify.
const HEARD_LAG: Duration = Duration::from_millis(500);

fn progress_of(receiver: &str) -> String {
    format!("delivered/{receiver}/rules")
}

/// Reads all that the last leader left, but only the head of the checkpoint if that `may_do`.
pub(crate) async fn load(source: &impl Source, webhooks: &[Url], may_do: bool) -> Notes {
    let checkpoint = async {
        if may_do {
            let Some(start) = source.load_start(CHECKPOINT).await else { return Saved::default() };
            if let Some(saved) = off_the_runtime(move || Saved::from_start(&start)).await {
                return saved;
            }
        }
        load_checkpoint(source).await
    };
    let of_receiver = |receiver: String| async move {
        let progress = read(source, &progress_of(&receiver)).await;
        (receiver, progress)
    };
    let progress = |addresses: &[Address]| {
        join_all(Vec::from_iter(addresses.iter().map(|it| of_receiver(it.receiver.clone()))))
    };
    // Nearly always an outbox is named for its webhook's URL, and all the notes can be read at once.
    let expected = Address::all(webhooks, &[]);
    let (mut checkpoint, recent, heard, receivers) =
        tokio::join!(checkpoint, read(source, RECENT), read(source, HEARD), progress(&expected));
    let addresses = Address::all(webhooks, checkpoint.addresses());
    let receivers = if addresses == expected { receivers } else { progress(&addresses).await };
    if checkpoint.has_no_lineage() {
        for Address { receiver, .. } in &addresses {
            checkpoint.drop_delivered(receiver, read(source, &format!("delivered/{receiver}")).await);
        }
    }
    Notes { checkpoint, recent, heard, receivers: receivers.into_iter().collect(), addresses }
}

pub(crate) async fn load_checkpoint(source: &impl Source) -> Saved {
    read(source, CHECKPOINT).await
}

/// A note, which is empty if it is absent or damaged.
pub(crate) async fn read<T: DeserializeOwned + Default + Send + 'static>(
    source: &impl Source,
    name: &str,
) -> T {
    let Some(bytes) = source.load(name).await else { return T::default() };
    off_the_runtime(move || serde_json::from_slice(&bytes)).await.unwrap_or_else(|error| {
        tracing::error!(name, %error, "cannot read a note about pages; carrying on from the history");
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

impl<S: Source> Session<'_, S> {
    pub async fn keep_saving_checkpoints(&self, mut last: Instant) {
        let mut paging = self.paging.subscribe();
        paging.mark_changed();
        while paging.changed().await.is_ok() {
            while last.elapsed() < Duration::from_millis(paging.borrow().checkpoint_rest_ms()) {
                sleep(STEP).await;
            }
            let saved = paging.borrow_and_update().save(now().unix_ms, self.term);
            let outline = saved.outline();
            self.save(CHECKPOINT, saved).await;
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

    /// Records how far a receiver has got. Saving a checkpoint after each of a thousand pages would be quadratic.
    pub async fn save_progress(&self, receiver: &str) {
        let progress = self.paging.borrow().progress(receiver);
        let deliveries = progress.deliveries;
        self.save(&progress_of(receiver), progress).await;
        self.quietly(|paging| paging.progress_saved(receiver, deliveries));
        self.saves.send_replace(());
    }

    /// Tries until the value is saved. If the term is over, the session is about to be dropped.
    pub async fn save(&self, name: &str, value: impl Serialize + Send + 'static) {
        let (source, term, name) = (self.source.clone(), self.term, name.to_owned());
        // A large note takes many requests. On this task, each would wait for a flood to be taken in or ranked.
        // The set ends its task when the session is dropped.
        let mut saving = JoinSet::new();
        saving.spawn(async move {
            let bytes =
                off_the_runtime(move || serde_json::to_vec(&value).expect("a note is plain data")).await;
            while !source.save(term, &name, bytes.clone()).await {
                tracing::debug!(name, "cannot save the state of the pages yet");
                sleep(STORE_RETRY).await;
            }
        });
        if !matches!(saving.join_next().await, Some(Ok(()))) {
            // The runtime is stopping, and nothing may pass for saved.
            std::future::pending::<()>().await;
        }
    }
}

//! The notes that keep the paging state in the store: their names, and how they are read.

use futures::future::join_all;
use reqwest::Url;
use serde::de::DeserializeOwned;

use crate::Source;
use crate::addresses::Address;
use crate::paging::{Notes, Saved};

pub(crate) const CHECKPOINT: &str = "pages";
pub(crate) const RECENT: &str = "pages/recent";
pub(crate) const HEARD: &str = "heard/alertmanager";
pub(crate) const UNPAGED_TERM: &str = "unpaged-term";

pub(crate) fn progress_of(receiver: &str) -> String {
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
    let (mut checkpoint, recent, heard, unpaged_term, receivers) = tokio::join!(
        checkpoint,
        read(source, RECENT),
        read(source, HEARD),
        read(source, UNPAGED_TERM),
        progress(&expected)
    );
    let addresses = Address::all(webhooks, checkpoint.addresses());
    let receivers = if addresses == expected { receivers } else { progress(&addresses).await };
    if checkpoint.has_no_lineage() {
        for Address { receiver, .. } in &addresses {
            checkpoint.drop_delivered(receiver, read(source, &format!("delivered/{receiver}")).await);
        }
    }
    Notes { checkpoint, recent, heard, receivers: receivers.into_iter().collect(), addresses, unpaged_term }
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

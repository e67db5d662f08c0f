//! Reading the store afresh, for a copy that may have taken in records which the store has lost.

use std::sync::Weak;
use std::time::Duration;

use safezone_store::{LocalCopy, Unpacked};

use super::backend::Backend;
use super::shared_copy::SharedCopy;

const RETRY: Duration = Duration::from_millis(50);

/// Runs for as long as the database is open.
pub async fn keep_aligned(backend: Weak<dyn Backend>, copy: SharedCopy) {
    let mut changes = copy.whole.subscribe();
    while changes.wait_for(LocalCopy::is_astray).await.is_ok() {
        let Some(backend) = backend.upgrade() else { return };
        tracing::info!(
            "a term began after other records than this coordinator has; it reads the store afresh"
        );
        if let Err(error) = realign(&*backend, &copy).await {
            tracing::error!("cannot read the store afresh: {error:#}");
            tokio::time::sleep(100 * RETRY).await;
        }
    }
}

async fn realign(backend: &dyn Backend, copy: &SharedCopy) -> anyhow::Result<()> {
    let mut fresh = copy.whole.borrow().blank();
    // The copy moves on meanwhile, so the fresh one follows until the two meet.
    while copy.whole.borrow().is_astray() && !fresh.is_astray() {
        let records = backend.records_after(fresh.stamp).await;
        let read = move || {
            fresh.take_in(Unpacked::new(&records, &fresh.stored.rules.set)?);
            anyhow::Ok(fresh)
        };
        fresh = tokio::task::spawn_blocking(read).await??;
        copy.whole.send_modify(|whole| {
            whole.realign(&fresh);
            copy.stored.send_replace(whole.stored.clone());
        });
        tokio::time::sleep(RETRY).await;
    }
    Ok(())
}

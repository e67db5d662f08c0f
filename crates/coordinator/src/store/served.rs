//! The file in which a coordinator remembers the store, so that it notices a restore whatever the sites remember.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use safezone_net::files;
use safezone_protocol::Recollection;

use super::Store;

const FILE: &str = "served.json";

/// The least time between two writes. In a storm, they would otherwise take the disk from a lone coordinator's store.
const GAP: Duration = Duration::from_millis(250);

/// The fleet's id, and the last epoch and edition of the store's that this coordinator has seen.
pub struct Served {
    path: PathBuf,
    /// What the file holds.
    pub saved: Recollection,
}

impl Served {
    /// Reads the file in a directory. One that is damaged counts as none, since the sites remember the store too.
    pub fn open(directory: &Path) -> Self {
        let path = directory.join(FILE);
        let read = || {
            let content = files::read_if_present(&path)?;
            anyhow::Ok(content.map(|it| serde_json::from_slice(&it)).transpose()?.unwrap_or_default())
        };
        let saved = read().unwrap_or_else(|error| {
            tracing::warn!(%error, file = %path.display(), "cannot read what this coordinator has served; the file will be replaced");
            Recollection::default()
        });
        Self { path, saved }
    }

    /// Keeps the file up to date with the store, but for as long as it shows a restore that no claim has recorded. Runs for ever.
    pub async fn follow(mut self, store: Store) {
        store.confirm().await;
        let (mut stored, mut has_failed) = (store.watch_stored(), false);
        _ = stored.wait_for(|stored| !stored.is_behind(self.saved)).await;
        loop {
            let latest = stored.borrow_and_update().recollection();
            if latest != self.saved {
                let outcome = self.save(latest).await;
                if let (false, Err(error)) = (std::mem::replace(&mut has_failed, outcome.is_err()), outcome) {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "only the sites could now tell of a restore"
                    );
                }
                tokio::time::sleep(GAP).await;
            }
            if stored.changed().await.is_err() {
                return;
            }
        }
    }

    async fn save(&mut self, latest: Recollection) -> anyhow::Result<()> {
        let (path, content) = (self.path.clone(), serde_json::to_vec(&latest)?);
        let write = move || {
            path.parent().map(std::fs::create_dir_all).transpose()?;
            files::replace(&path, &content)
        };
        let written = tokio::task::spawn_blocking(write).await?;
        written.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.saved = latest;
        Ok(())
    }
}

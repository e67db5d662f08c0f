//! Whether the site has been turned away as no member. If it was retired, that may be all that is left to show a restored
//! store that it has lost the edit, so it outlasts a restart.

use std::fs;
use std::path::Path;

use safezone_net::link::Membership;

use crate::files;

const FILE: &str = "turned-away";

/// The membership as the last process left it. A task on the current runtime saves each change.
pub fn open(data: &Path) -> Membership {
    let path = data.join(FILE);
    let membership =
        Membership::recall(fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok()));
    tokio::spawn(membership.clone().keep(move |edition| {
        let path = path.clone();
        let save = move || match edition {
            Some(edition) => files::replace(&path, &serde_json::to_vec(&edition)?),
            None if path.exists() => fs::remove_file(&path),
            None => Ok(()),
        };
        async {
            if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
                tracing::warn!(%error, "cannot save whether this site has been turned away");
            }
        }
    }));
    membership
}

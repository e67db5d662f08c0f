//! Adds the sites that knock, for a coordinator with `--admit-sites`.

use std::sync::Arc;
use std::time::Duration;

use super::call::Call;
use super::{Api, sites};
use crate::json::{Author, FleetChange};
use crate::membership;

/// Sites that start together join in one change of the fleet.
const EVERY: Duration = Duration::from_millis(500);

/// Runs for ever. Every site dials every coordinator, so the leader goes by the refusals of its own.
pub async fn keep_admitting(api: Arc<Api>) {
    loop {
        tokio::time::sleep(EVERY).await;
        let replica = &api.replica;
        if replica.leader() != Some(replica.id)
            || replica.refused_sites.newcomers(&replica.store.stored().fleet).is_empty()
        {
            continue;
        }
        let admit = async |api: Arc<Api>, before: safezone_protocol::store::Stored, call| {
            let mut change = FleetChange::default();
            for (name, labels) in api.replica.refused_sites.newcomers(&before.fleet) {
                membership::add_newcomer(&mut change, name, labels);
            }
            sites::replace(api, before, change, call).await
        };
        let author = Author { token: None, user: Some("--admit-sites".into()) };
        if let Err(error) = api.clone().make(Call { author, ..Call::default() }, 0, admit).await {
            tracing::warn!(error = error.message, "cannot admit the new sites yet");
        }
    }
}

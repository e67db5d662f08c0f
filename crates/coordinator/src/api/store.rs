//! Confirming a store that has lost edits.

use std::sync::Arc;

use axum::extract::State;
use safezone_net::http::ApiError;
use safezone_protocol::store::Stored;

use super::edits::Caller;
use super::{Answer, Api, Shared};
use crate::json::{Author, Confirmed};

/// Makes the store's rules and fleet replace any that sites run and the store has lost. Sites then drop the sums and the
/// fields that these rules do not need. Needs an admin token.
#[utoipa::path(post, path = "/v1/store/confirm", operation_id = "confirm_store", responses(
    (status = 200, body = Confirmed),
    (status = 503, description = "The outcome is unknown; make the call again"),
))]
pub async fn confirm(State(api): Shared, Caller(author): Caller) -> Answer<Confirmed> {
    api.administer(|api, stored| replace_lost_edits(api, stored, author)).await
}

async fn replace_lost_edits(api: Arc<Api>, before: Stored, author: Author) -> Result<Confirmed, ApiError> {
    tracing::info!(token = author.token, user = author.user, "an operator confirmed the store");
    let tick = api.edit(&before, |machine, now| machine.confirm_store(now)).await?;
    api.stored(&before, |stored| stored.lineage.known_before >= tick).await?;
    Ok(Confirmed {
        rules_version: before.rules.version,
        rules: before.rules.set.rules().len(),
        fleet_version: before.fleet.version,
        sites: before.fleet.members().count(),
    })
}

//! Confirming a store that has lost edits.

use std::sync::Arc;

use axum::extract::State;
use safezone_net::http::ApiError;
use safezone_protocol::store::Stored;

use super::call::{Call, EditQuery};
use super::{Answer, Api, Shared, aside};
use crate::json::{Confirmed, Subject};

/// Makes the store's rules, tables and fleet replace any that sites run and the store has lost. Sites then drop the sums and the
/// fields that these rules do not need. Needs an admin token.
#[utoipa::path(post, path = "/v1/store/confirm", operation_id = "confirm_store", params(EditQuery), responses(
    (status = 200, body = Confirmed),
    (status = 503, description = "The outcome is unknown; make the call again"),
))]
pub async fn confirm(State(api): Shared, call: Call) -> Answer<Confirmed> {
    call.needs(None)?;
    api.make(call.asking("store confirm"), 0, replace_lost_edits).await
}

async fn replace_lost_edits(api: Arc<Api>, before: Stored, call: Call) -> Result<Confirmed, ApiError> {
    if let Some((_, Some(first))) = api.first_answer(&call) {
        return Ok(first);
    }
    call.check_version(before.rules.version, "/v1/config")?;
    if before.lineage.lost.is_some() {
        // Edits of a store that is behind are not checked against each other.
        let Stored { rules, tables, .. } = before.clone();
        aside(move || rules.set.file().rules().iter().try_for_each(|rule| tables.check(rule).map(drop)))
            .await?;
    }
    let confirmed = Confirmed {
        rules_version: before.rules.version,
        rules: before.rules.set.rules().len(),
        fleet_version: before.fleet.version,
        sites: before.fleet.members().count(),
    };
    if !call.is_dry_run {
        let tick = api.edit(&before, |machine, now| machine.confirm_store(now)).await?;
        api.stored(&before, |stored| stored.lineage.known_before >= tick).await?;
        let clauses = vec![(None, "confirmed the store".into())];
        api.record(&before, call.edit((Subject::Rules, before.rules.version), clauses, &confirmed)).await?;
    }
    Ok(confirmed)
}

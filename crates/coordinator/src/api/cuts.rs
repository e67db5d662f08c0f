//! The cut behind a change.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use safezone_net::http::ApiError;
use safezone_notify::category_shares;
use safezone_protocol::{Change, Epoch};
use safezone_rules::RuleSet;

use super::{Answer, Shared};
use crate::json;
use crate::store::Store;

/// The inputs that a change, or its partial finding, was computed from.
#[utoipa::path(get, path = "/v1/cuts/{epoch}", params(("epoch" = u64, Path)), responses(
    (status = 200, body = json::Cut),
    (status = 404, description = "The change has no cut, never was, or is no longer retained"),
    (status = 503, description = "This replica cannot tell"),
))]
pub async fn cut(State(api): Shared, Path(epoch): Path<u64>) -> Answer<json::Cut> {
    let store = &api.replica.store;
    let find = || store.copy().change(Epoch(epoch)).cloned();
    // A change never changes, so only its absence needs confirming.
    if find().is_none() {
        api.replica.confirm().await?;
    }
    let unknown = || ApiError::not_found(format!("no retained change has the epoch {epoch}"));
    let published = find().ok_or_else(unknown)?;
    let cut = published.cut(&store.stored().fleet);
    let cut = cut.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))?;
    let cut =
        cut.ok_or_else(|| ApiError::not_found(format!("the change with the epoch {epoch} has no cut")))?;
    let categories = categories(store, &published.change).await.unwrap_or_default();
    Ok(Json(json::Cut { categories, ..cut }))
}

async fn categories(store: &Store, change: &Change) -> Option<Vec<json::Category>> {
    let running = store.stored().rules;
    let rules = if running.version == change.rules_version {
        running.set
    } else {
        let source = store.copy().config(change.rules_version)?.source.clone();
        Arc::new(tokio::task::spawn_blocking(move || RuleSet::parse(&source)).await.ok()?.ok()?)
    };
    let rule = rules.rules().iter().find(|rule| rule.name == change.rule)?;
    let shares = category_shares(rule, change.status.decision()?).into_iter();
    Some(
        shares
            .map(|it| json::Category { name: it.name, share: it.share, earlier_share: it.earlier_share })
            .collect(),
    )
}

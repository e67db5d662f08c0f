//! The cut behind a change.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use safezone_net::http::ApiError;
use safezone_notify::{Evidence, category_shares};
use safezone_protocol::store::{Fleet, Member};
use safezone_protocol::{Caveat, Change, Epoch, Gap, Tick};
use safezone_rules::table::OwnLimit;
use safezone_rules::{Rule, RuleSet};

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
    let rules = rules_of(store, &published.change()).await;
    let rule = rules.iter().flat_map(|it| it.rules()).find(|rule| rule.name == cut.rule);
    let categories = rule.and_then(|rule| categories(rule, &published.change())).unwrap_or_default();
    let blame =
        rule.and_then(|rule| Evidence::of(&published.change(), rule, &store.stored().fleet, None).blame);
    let accepted_losses = accepted_losses(&cut, rule, &store.stored().fleet);
    // A grouped rule's own change is of no one key.
    let of_rule = rule.filter(|rule| rule.table.is_none() || !cut.group.is_empty()).map(Rule::own_limit);
    let own = published.change().status.decision().and_then(|decision| decision.limit).or(of_rule);
    let cut = json::Cut {
        limit: own.and_then(OwnLimit::threshold),
        recover_at: own.and_then(|it| it.recover_at),
        ..cut
    };
    Ok(Json(json::Cut { categories, blame, accepted_losses, ..cut }))
}

async fn rules_of(store: &Store, change: &Change) -> Option<Arc<RuleSet>> {
    let running = store.stored().rules;
    if running.version == change.rules_version {
        return Some(running.set);
    }
    let source = store.copy().config(change.rules_version)?.source.clone();
    Some(Arc::new(tokio::task::spawn_blocking(move || RuleSet::parse(&source)).await.ok()?.ok()?))
}

/// The losses that had been accepted by the time of a cut, and that its rule reaches back to, if that is still known.
fn accepted_losses(cut: &json::Cut, rule: Option<&Rule>, fleet: &Fleet) -> Vec<json::AcceptedLoss> {
    let loss = |member: &Member| {
        let gap = Gap::up_to(Caveat::LostInput, member.accepted_loss(cut.fleet_version)?);
        let matters = rule.is_none_or(|rule| gap.concerns(rule, Tick(cut.tick)))
            && cut.sites.iter().any(|it| it.site == member.name);
        matters.then(|| (member.name.clone(), gap.through.0))
    };
    // A site that has retired and joined again is in the fleet twice.
    let losses = std::collections::BTreeMap::from_iter(fleet.sites.iter().filter_map(loss));
    losses.into_iter().map(|(site, through_tick)| json::AcceptedLoss { site, through_tick }).collect()
}

fn categories(rule: &Rule, change: &Change) -> Option<Vec<json::Category>> {
    let shares = category_shares(rule, change.status.decision()?).into_iter();
    Some(
        shares
            .map(|it| json::Category { name: it.name, share: it.share, earlier_share: it.earlier_share })
            .collect(),
    )
}

//! The list of incidents.

use axum::Json;
use axum::extract::{Query, State};
use safezone_net::http::ApiError;
use safezone_protocol::Epoch;
use safezone_store::{GroupFilter, IncidentQuery};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{Answer, Shared};
use crate::json::{IncidentState, Incidents};

const LIMIT_DEFAULT: usize = 1000;
const LIMIT_MAX: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// Only those of this rule, which need not be running any more.
    rule: Option<String>,
    /// Only those that are open, or those that have ended.
    #[param(inline)]
    state: Option<IncidentState>,
    /// Only those that were still open at this time, or opened later.
    from_unix_ms: Option<u64>,
    /// Only those that had opened by this time.
    to_unix_ms: Option<u64>,
    /// Only those that are held for this site, or with `*` for any.
    waiting_for: Option<String>,
    /// The `next` of the page before. It may also be given under that name.
    #[serde(alias = "next")]
    cursor: Option<u64>,
    /// The most incidents to give: 1,000 by default, and 10,000 at most.
    limit: Option<usize>,
}

/// The open incidents and the retained ones that have ended, newest first.
///
/// `search`, `search.NAME` and `group.NAME` narrow them, as they do a rule's groups.
#[utoipa::path(get, path = "/v1/incidents", operation_id = "list_incidents", params(ListQuery), responses(
    (status = 200, body = Incidents),
    (status = 400, description = "The query cannot be read"),
    (status = 503, description = "This replica has no read lease"),
))]
pub async fn list(
    State(api): Shared,
    Query(query): Query<ListQuery>,
    Query(all): Query<Vec<(String, String)>>,
) -> Answer<Incidents> {
    let limit = query.limit.unwrap_or(LIMIT_DEFAULT).min(LIMIT_MAX);
    if limit == 0 {
        return Err(ApiError::bad_request("limit must be at least 1"));
    }
    let incidents = api.replica.read_linearizable(|leased| Some(leased.copy.incidents())).await?;
    let (rule, before) = (query.rule.as_deref(), query.cursor.map(Epoch));
    let running = api.replica.store.stored().rules;
    let filter = GroupFilter::of_query(all, running.set.rules());
    let mut page = incidents.list(IncidentQuery {
        rule,
        groups: Some(&filter),
        state: query.state,
        during: (query.from_unix_ms.unwrap_or(0), query.to_unix_ms.unwrap_or(u64::MAX)),
        waiting_for: query.waiting_for.as_deref(),
        before,
        limit,
    });
    let has_own_limits =
        |name: &str| running.set.rules().iter().any(|it| it.name == name && it.has_own_limits());
    for listed in page.incidents.iter_mut().filter(|it| has_own_limits(&it.rule)) {
        let opening = api.replica.store.copy().recent_change(Epoch(listed.incident.id)).cloned();
        listed.limit = opening.and_then(|it| it.change().status.decision()?.limit?.threshold());
    }
    Ok(Json(page))
}

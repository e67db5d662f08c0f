//! The groups that a site watches for a keyed rule.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use safezone_net::http::ApiError;
use safezone_protocol::Caveat;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use crate::lock;

/// An answer holds about this many sums at most, so that reading takes little of a site's memory.
const PAGE_SUMS: usize = 20_000;

/// Some of a keyed rule's groups at one site.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupsPage {
    /// The last tick of the window.
    pub tick: u64,
    /// Why the sums are incomplete, or some groups are not watched.
    #[schema(value_type = Option<Value>)]
    pub caveat: Option<Caveat>,
    /// What each of a group's sums adds up.
    pub sum_names: Vec<String>,
    /// The groups, in no particular order.
    pub groups: Vec<GroupRow>,
    /// The `from` that gives more groups, if there are any. They may be of a later tick.
    pub next: Option<usize>,
}

/// One group at one site.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupRow {
    /// Its value for each record field in the rule's `by`.
    pub key: Vec<String>,
    /// Its sums over the window, as decimal strings, since they outgrow JSON's numbers.
    pub sums: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Paging {
    /// The `next` of the page before.
    #[serde(default)]
    from: usize,
}

/// Each watched group's sums, at the last tick for which groups were sealed.
#[utoipa::path(
    get,
    path = "/v1/groups/{rule}",
    params(("rule" = String, Path, description = "A rule that is grouped by record fields"), Paging),
    responses(
        (status = 200, description = "A page of groups", body = GroupsPage),
        (status = 404, description = "No such rule is running, or its groups have not been sealed yet")
    )
)]
pub(super) async fn groups(
    State(api): State<Arc<Api>>,
    Path(name): Path<String>,
    Query(Paging { from }): Query<Paging>,
) -> Result<Json<GroupsPage>, ApiError> {
    let message = "this site has sealed no groups for a rule of that name; it does so at beats, for a rule with a \
                   record field in `by`";
    let sealed = lock(&api.shared.sealed_groups).get(&name).cloned();
    let sealed = sealed.ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, message))?;
    let mut rows = sealed.table.iter().skip_while(|(slot, ..)| *slot < from);
    let groups =
        rows.by_ref().take(PAGE_SUMS.div_ceil(sealed.sum_names.len())).map(|(_, key, sums)| GroupRow {
            key: key.values().map(String::from).collect(),
            sums: sums.iter().map(i128::to_string).collect(),
        });
    let groups = groups.collect();
    let next = rows.next().map(|(slot, ..)| slot);
    Ok(Json(GroupsPage {
        tick: sealed.tick.0,
        caveat: sealed.caveat,
        sum_names: sealed.sum_names,
        groups,
        next,
    }))
}

//! Why a value is what it is.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Path, State};
use bytes::Bytes;
use safezone_net::http::ApiError;
use safezone_protocol::store::Stored;

use super::query::{self, Caller};
use super::{Answer, Shared, groups, rules};
use crate::json::{ExplainChoices, ExplainRequest, Explanation};
use crate::query::{explain, rows};

/// Splits the window of a rule, or of one of its groups, by declared fields and site labels. The sites read their logs for it.
#[utoipa::path(post, path = "/v1/rules/{name}/explain", operation_id = "explain", params(("name" = String, Path)),
    request_body = ExplainRequest,
    responses(
        (status = 200, body = Explanation),
        (status = 400, description = "The body names no group of this rule, or a field that is not declared"),
        (status = 403, description = "The token is limited to a table, or to maintenance"),
        (status = 404, description = "No such rule is running"),
        (status = 429, description = "The token's budget is spent, and Retry-After says for how long"),
        (status = 503, description = "The leader cannot be asked"),
    ),
)]
pub async fn explain(
    State(api): Shared,
    Path(name): Path<String>,
    caller: Caller,
    body: Bytes,
) -> Answer<Explanation> {
    let stored = api.replica.store.stored();
    let rule = rules::find(&stored, &name)?;
    let example = r#"{"by": ["origin", "site.region"]}"#;
    let request: ExplainRequest =
        query::read(if body.is_empty() { b"{}" } else { &body }, example).map_err(ApiError::bad_request)?;
    let group = request.group.filter(|values| !values.is_empty());
    let group = group.map(|values| groups::named_group(rule, &values)).transpose()?;
    let by = if request.by.is_empty() { &rule.explain_by } else { &request.by };
    let top = rows::top(request.top).map_err(ApiError::bad_request)?;
    if by.is_empty() {
        let names = names(&stored).join(", ");
        return Err(ApiError::bad_request(format!("say in `by` what to split by: any of {names}")));
    }
    let pass = caller.admit(&api)?;
    explain::for_a_call(&api.replica, &pass, (&stored, rule), (&group.unwrap_or_default(), by, top))
        .await
        .map(Json)
}

/// What a rule's window can be split by. No site is asked.
#[utoipa::path(get, path = "/v1/rules/{name}/explain", operation_id = "explain_choices", params(("name" = String, Path)),
    responses((status = 200, body = ExplainChoices), (status = 404, description = "No such rule is running")),
)]
pub async fn choices(State(api): Shared, Path(name): Path<String>) -> Answer<ExplainChoices> {
    let stored = api.replica.store.stored();
    Ok(Json(ExplainChoices {
        explain_by: rules::find(&stored, &name)?.explain_by.clone(),
        names: names(&stored),
    }))
}

fn names(stored: &Stored) -> Vec<String> {
    let sites = stored.fleet.sites.iter().filter(|member| !member.retired);
    let labels = BTreeSet::from_iter(
        sites.flat_map(|member| member.labels.keys()).map(String::as_str).chain(["name"]),
    );
    let fields = stored.rules.set.fields().iter().map(|field| field.name.clone());
    fields.chain(labels.into_iter().map(|label| format!("site.{label}"))).collect()
}

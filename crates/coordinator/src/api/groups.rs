//! The groups of a rule that has a `by`.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, Query, State};
use safezone_net::http::ApiError;
use safezone_protocol::{Change, Group};
use safezone_rules::Rule;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::{Answer, Shared, rules};
use crate::json::{Groups, RuleStatus};
use crate::served_rule::ServedRule;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// Which groups to give.
    #[serde(default)]
    #[param(inline)]
    show: Show,
    /// Only the groups with a value that contains this text, in upper or lower case.
    search: Option<String>,
    /// The most groups to give. By default there is no limit.
    limit: Option<usize>,
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Show {
    /// Those that fire, or whose partial finding is across.
    #[default]
    Firing,
    /// Those that are waiting out `for`.
    Pending,
    /// Both, those that fire first.
    Active,
    /// Those too, and then the calm groups of site labels. A calm key is never listed: the leader does not know it.
    All,
}

/// The statuses of a rule's groups that fire, or whose partial finding is across. `show` asks for others.
#[utoipa::path(get, path = "/v1/rules/{name}/groups", operation_id = "list_groups",
    params(("name" = String, Path), ListQuery),
    responses(
        (status = 200, body = Groups),
        (status = 404, description = "No such rule is running"),
        (status = 503, description = "This replica has no read lease"),
    ),
)]
pub async fn list(
    State(api): Shared,
    Path(name): Path<String>,
    Query(query): Query<ListQuery>,
) -> Answer<Groups> {
    let search = query.search.as_deref().map(str::to_lowercase);
    let list = |served: &ServedRule| {
        let mut groups = select(served, query.show);
        if let Some(search) = &search {
            groups.retain(|group| group.0.iter().any(|(_, value)| value.to_lowercase().contains(search)));
        }
        let shown = groups.iter().take(query.limit.unwrap_or(usize::MAX));
        Ok(Groups { groups: shown.map(|group| served.group_status(group)).collect(), total: groups.len() })
    };
    api.read_rule(&name, list).await
}

fn select<'a>(served: &ServedRule<'a>, show: Show) -> Vec<&'a Group> {
    let (across, pending) = (served.groups_across(), served.groups_pending());
    let calm = || &(&served.groups_with_a_status() - &across) - &pending;
    match show {
        Show::Firing => across.into_iter().collect(),
        Show::Pending => pending.into_iter().collect(),
        Show::Active => across.into_iter().chain(pending).collect(),
        Show::All => across.iter().chain(&pending).copied().chain(calm()).collect(),
    }
}

/// The status of any one group. The query gives a value for each name in the rule's `by`: `?customer=acme`.
#[utoipa::path(get, path = "/v1/rules/{name}/group", operation_id = "group_status", params(("name" = String, Path)),
    responses(
        (status = 200, body = RuleStatus),
        (status = 400, description = "The query does not name a group of this rule"),
        (status = 404, description = "No such rule is running"),
        (status = 503, description = "This replica has no read lease"),
    ),
)]
pub async fn one(
    State(api): Shared,
    Path(name): Path<String>,
    Query(values): Query<BTreeMap<String, String>>,
) -> Answer<RuleStatus> {
    api.read_rule(&name, |served| Ok(served.look_up(&named_group(served.rule, &values)?))).await
}

/// One group's last 100 retained changes, newest first. The query names the group: `?customer=acme`.
#[utoipa::path(get, path = "/v1/rules/{name}/group/history", operation_id = "group_history",
    params(("name" = String, Path)),
    responses(
        (status = 200, body = Vec<RuleStatus>),
        (status = 400, description = "The query does not name a group of this rule"),
        (status = 404, description = "No such rule is running"),
        (status = 503, description = "This replica has no read lease"),
    ),
)]
pub async fn history(
    State(api): Shared,
    Path(name): Path<String>,
    Query(values): Query<BTreeMap<String, String>>,
) -> Answer<Vec<RuleStatus>> {
    let group = named_group(rules::find(&api.replica.store.stored(), &name)?, &values)?;
    api.past_changes(None, |past: &Change| past.group == group && past.rule == name).await.map(Json)
}

fn named_group(rule: &Rule, values: &BTreeMap<String, String>) -> Result<Group, ApiError> {
    if !rule.is_grouped() {
        return Err(ApiError::bad_request(format!("{} has no `by`, and so no groups", rule.name)));
    }
    let labels = rule.by_names.iter().map(|name| Some((name.clone(), values.get(name)?.clone())));
    let labels = labels.collect::<Option<Vec<_>>>().filter(|labels| labels.len() == values.len());
    labels.map(Group).ok_or_else(|| {
        let query: Vec<_> = rule.by_names.iter().map(|name| format!("{name}=VALUE")).collect();
        ApiError::bad_request(format!("name a group of {} as ?{}", rule.name, query.join("&")))
    })
}

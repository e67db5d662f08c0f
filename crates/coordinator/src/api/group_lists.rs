//! The groups of a rule that need attention.

use std::cmp::{Ordering, Reverse};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use safezone_net::http::ApiError;
use safezone_notify::Counts;
use safezone_protocol::{Group, TICK_MS, Tick};
use safezone_rules::table::Limits;
use safezone_store::{DetachedRule, GroupFilter, ServedRule};
use safezone_zones::Limit;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::{Answer, Api, Shared};
use crate::group_sampling::{WORST_EVERY_MS, refresh_worst};
use crate::group_values::GroupValues;
use crate::json::{self, Groups, Point, WorstGroup, WorstGroups};

/// A list waits so long for new values. Those that come later are in the next one.
const REFRESH_PATIENCE: Duration = Duration::from_millis(700);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// Which groups to give.
    #[serde(default)]
    #[param(inline)]
    show: Show,
    /// The most groups to give. By default there is no limit.
    limit: Option<usize>,
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Show {
    /// Those that fire, or whose partial finding is across, the worst first.
    #[default]
    Firing,
    /// Those whose page is open: those that fire, and then those that are unresolved.
    Open,
    /// Those that are waiting out `for`.
    Pending,
    /// Those that fire, those that are pending, and then those that are unresolved or out of their formula's domain.
    Active,
    /// Those too, and then the calm groups of site labels. A calm key is never listed: the leader does not know it.
    All,
}

/// The statuses of a rule's groups that fire, or whose partial finding is across. `show` asks for others.
///
/// `search=TEXT` keeps those with that text in any value, `search.NAME=TEXT` in one, and `group.NAME=VALUE` with just that value.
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
    Query(all): Query<Vec<(String, String)>>,
) -> Answer<Groups> {
    let rule = api.detach(&name, query.show).await?;
    let served = rule.served();
    let mut tiers =
        select(&served, query.show, &GroupFilter::of_query(all, std::slice::from_ref(served.rule)));
    tiers[0].sort_by_cached_key(|group| {
        Reverse(served.last_of(group).map_or(0, |last| Counts::damage_of(served.rule, &last)))
    });
    let shown = tiers.iter().flatten().take(query.limit.unwrap_or(usize::MAX));
    let groups = shown.map(|group| served.group_status(group)).collect();
    Ok(Json(Groups { groups, total: tiers.iter().map(Vec::len).sum() }))
}

/// The same groups with their present values, the worst of those first. Only the leader knows them.
///
/// In a long storm it may lack new values, and then asks the sites for the worst groups, unless the list is searched.
#[utoipa::path(get, path = "/v1/rules/{name}/groups/worst", operation_id = "worst_groups",
    params(("name" = String, Path), ListQuery),
    responses(
        (status = 200, body = WorstGroups),
        (status = 404, description = "No such rule is running"),
        (status = 503, description = "The leader cannot be asked"),
    ),
)]
pub async fn worst(
    State(api): Shared,
    Path(name): Path<String>,
    Query(query): Query<ListQuery>,
    Query(all): Query<Vec<(String, String)>>,
) -> Answer<WorstGroups> {
    let rule = api.detach(&name, query.show).await?;
    let (served, is_searched) = (rule.served(), all.iter().any(|(name, text)| is_search(name, text)));
    let tiers = select(&served, query.show, &GroupFilter::of_query(all, std::slice::from_ref(served.rule)));
    let list = rank(&api, &served, &tiers, query.limit);
    // Only floors can have checked a group so much later than its value was taken.
    let is_stale = |it: &WorstGroup| {
        it.status.status == json::State::Firing
            && it
                .latest
                .is_some_and(|it| served.live.checked_through.since(Tick(it.tick)) * TICK_MS > WORST_EVERY_MS)
    };
    if served.rule.is_keyed() && !is_searched && list.groups.iter().any(is_stale) {
        let refresh = refresh_worst(&api.replica, served.rule, list.groups.len());
        if let Ok(Ok(())) = timeout(REFRESH_PATIENCE, refresh).await {
            return Ok(Json(rank(&api, &served, &tiers, query.limit)));
        }
    }
    Ok(Json(list))
}

fn is_search(name: &str, text: &str) -> bool {
    !["show", "limit"].contains(&name) && !text.is_empty()
}

fn rank(api: &Api, served: &ServedRule, tiers: &[Vec<Group>], limit: Option<usize>) -> WorstGroups {
    let values = &api.replica.group_values;
    let bound = values.bound(served.rule);
    let limits = Limits::new(Arc::new(served.rule.clone()), &api.replica.store.stored().tables);
    let describe = |&Rank { group, latest, .. }: &Rank| WorstGroup {
        status: served.group_status(group),
        latest,
        limit: limits.rule_of(group.split(served.rule).0.as_ref()).own_limit().threshold(),
    };
    let mut groups = Vec::new();
    for tier in tiers {
        let room = limit.unwrap_or(usize::MAX) - groups.len();
        let mut ranks = Vec::from_iter(tier.iter().map(|group| Rank::of(group, served, values, bound)));
        if room < ranks.len() {
            ranks.select_nth_unstable_by(room, Rank::worst_first);
            ranks.truncate(room);
        }
        ranks.sort_unstable_by(Rank::worst_first);
        groups.extend(ranks.iter().map(describe));
    }
    WorstGroups { groups, total: tiers.iter().map(Vec::len).sum() }
}

impl Api {
    async fn detach(&self, name: &str, show: Show) -> Result<DetachedRule, ApiError> {
        let is_known =
            |served: &ServedRule| matches!(show, Show::Firing | Show::Open) || served.knows_every_group();
        Ok(self.wait_for_rule(name, |served| is_known(served).then(|| Ok(served.detach()))).await?.0)
    }
}

/// One or more lists, of which the more urgent come first. Each is in the order of its groups.
fn select(served: &ServedRule, show: Show, filter: &GroupFilter) -> Vec<Vec<Group>> {
    let tiers = match show {
        Show::Firing => vec![served.groups_across()],
        Show::Open => vec![served.groups_across(), served.groups_unresolved()],
        Show::Pending => vec![served.groups_pending()],
        Show::Active | Show::All => {
            let pending = served.groups_pending();
            let doubted = &(&served.groups_unresolved() | &served.groups_out_of_domain()) - &pending;
            let mut tiers = vec![served.groups_across(), pending, doubted];
            if matches!(show, Show::All) {
                tiers.push(tiers.iter().fold(served.groups_with_a_status(), |rest, tier| &rest - tier));
            }
            tiers
        }
    };
    tiers
        .into_iter()
        .map(|tier| tier.into_iter().filter(|group| filter.takes(group, None)).collect())
        .collect()
}

/// How badly a group is doing, by its last change or by the leader's sums, whichever is newer.
struct Rank<'a> {
    group: &'a Group,
    latest: Option<Point>,
    /// The value, with the sign that makes more worse.
    badness: f64,
    /// Of two groups with one value, that with more records is the worse.
    records: u64,
}

impl<'a> Rank<'a> {
    fn of(group: &'a Group, served: &ServedRule, values: &GroupValues, bound: Option<(Tick, f64)>) -> Self {
        let condition = &served.rule.condition;
        let last = served.last_of(group);
        let decided = last.as_ref().and_then(|last| last.status.decision()).map(|found| {
            let records = (found.sums.len() == condition.dims()).then(|| condition.count(&found.sums));
            (found.cut.tick, found.value, records.and_then(|it| it.try_into().ok()).unwrap_or(0))
        });
        let sampled = values.read(served.rule, group, |line| {
            (line.latest().tick, line.latest().value(), line.latest().records)
        });
        let (tick, value, records) =
            decided.into_iter().chain(sampled).max_by_key(|(tick, ..)| *tick).unwrap_or_default();
        let sign = if matches!(condition.limit, Limit::Above(_)) { 1.0 } else { -1.0 };
        let latest = value.map(|value| Point { tick: tick.0, value });
        let badness = value.map_or(f64::NEG_INFINITY, |value| sign * value);
        // It was not among the worst at a later tick, so it comes after those.
        let most =
            bound.filter(|(later, _)| *later > tick).map_or(f64::INFINITY, |(_, it)| (sign * it).next_down());
        Self { group, latest, badness: badness.min(most), records }
    }

    fn worst_first(&self, other: &Self) -> Ordering {
        other
            .badness
            .total_cmp(&self.badness)
            .then(other.records.cmp(&self.records))
            .then_with(|| self.group.cmp(other.group))
    }
}

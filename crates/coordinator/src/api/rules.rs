//! Rules: their statuses, their values over time, and their past changes.

use std::collections::HashMap;

use axum::Json;
use axum::extract::{Path, Query, State};
use safezone_net::http::ApiError;
use safezone_net::now;
use safezone_protocol::store::Stored;
use safezone_protocol::{Mode, TICK_MS, Tick};
use safezone_rules::Rule;
use safezone_store::{Leased, LocalCopy, Published, ServedRule, render};
use safezone_zones::Limit;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{Answer, Api, Shared};
use crate::json;

const HISTORY_DEFAULT: usize = 100;
const HISTORY_MAX: usize = 1000;
const SPARKLINE_TICKS: u64 = 600_000 / TICK_MS;
const SPARKLINE_POINTS: usize = 40;

/// Every running rule, with its definition and its status.
#[utoipa::path(get, path = "/v1/rules", operation_id = "list_rules", responses(
    (status = 200, body = json::Rules), (status = 503, description = "This replica has no read lease"),
))]
pub async fn list(State(api): Shared) -> Answer<json::Rules> {
    let too_far_apart = api.replica.apart().warning();
    let list = |leased: &Leased| {
        let running = &leased.copy.stored.rules;
        let served: HashMap<_, _> = leased.rules().map(|served| (&served.rule.name, served)).collect();
        Some(json::Rules {
            version: running.version,
            lease_ms: running.set.lease_ms(),
            too_far_apart: too_far_apart.clone(),
            now_unix_ms: now().unix_ms,
            outages: api.replica.outages.until(now().unix_ms),
            rules: running
                .set
                .rules()
                .iter()
                .map(|rule| describe(rule, leased.copy, served.get(&rule.name)))
                .collect(),
        })
    };
    api.replica.read_linearizable(list).await.map(Json)
}

/// One rule's status.
#[utoipa::path(get, path = "/v1/rules/{name}", params(("name" = String, Path)), responses(
    (status = 200, body = json::RuleStatus),
    (status = 404, description = "No such rule is running"),
    (status = 503, description = "This replica has no read lease"),
))]
pub async fn status(State(api): Shared, Path(name): Path<String>) -> Answer<json::RuleStatus> {
    api.read_rule(&name, |served| Ok(served.status())).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SeriesQuery {
    /// Only the points after this tick.
    since_tick: Option<u64>,
}

/// A rule's value over the last day. Beyond the last hour, it has each minute's lowest and highest points.
#[utoipa::path(get, path = "/v1/rules/{name}/series", params(("name" = String, Path), SeriesQuery), responses(
    (status = 200, body = json::Series), (status = 404, description = "No such rule is running"),
    (status = 503, description = "This replica has yet to read the saved points"),
))]
pub async fn series(
    State(api): Shared,
    Path(name): Path<String>,
    Query(query): Query<SeriesQuery>,
) -> Answer<json::Series> {
    let fingerprint = find(&api.replica.store.stored(), &name)?.fingerprint;
    let series = api.charts.whole_series(fingerprint, Tick(query.since_tick.unwrap_or(0))).await;
    series
        .map(Json)
        .ok_or_else(|| ApiError::unavailable("this coordinator is still reading its charts from the store"))
}

/// A rough line of every rule's value over the last ten minutes.
#[utoipa::path(get, path = "/v1/sparklines", responses((status = 200, body = Vec<json::Sparkline>)))]
pub async fn sparklines(State(api): Shared) -> Json<Vec<json::Sparkline>> {
    let since = now().tick() - SPARKLINE_TICKS;
    let sparkline = |rule: &Rule| {
        let json::Series { mut exact, estimates, .. } = api.charts.series(rule.fingerprint, since);
        exact.extend(estimates);
        json::Sparkline { rule: rule.name.clone(), points: thin(exact) }
    };
    Json(api.replica.store.stored().rules.set.rules().iter().map(sparkline).collect())
}

/// At most [`SPARKLINE_POINTS`] of these, oldest first and ending with the newest.
fn thin(mut points: Vec<json::Point>) -> Vec<json::Point> {
    points.sort_by_key(|point| point.tick);
    let stride = points.len().div_ceil(SPARKLINE_POINTS).max(1);
    points.rchunks(stride).rev().filter_map(<[_]>::last).copied().collect()
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// The most changes to give: 100 by default, and 1,000 at most.
    limit: Option<usize>,
    /// Only the changes before this epoch.
    before: Option<u64>,
    /// With `false`, the changes of groups are left out.
    groups: Option<bool>,
}

/// A rule's retained changes, newest first. The rule need not be running any more.
#[utoipa::path(get, path = "/v1/rules/{name}/history", params(("name" = String, Path), HistoryQuery), responses(
    (status = 200, body = Vec<json::RuleStatus>), (status = 503, description = "This replica has no read lease"),
))]
pub async fn history(
    State(api): Shared,
    Path(name): Path<String>,
    Query(query): Query<HistoryQuery>,
) -> Answer<Vec<json::RuleStatus>> {
    let (before, groups) = (query.before.unwrap_or(u64::MAX), query.groups.unwrap_or(true));
    let is_wanted = |past: &Published| {
        past.epoch().0 < before && past.rule() == name && (groups || !past.is_of_a_group())
    };
    api.past_changes(query.limit, is_wanted).await.map(Json)
}

impl Api {
    /// Answers a question about one rule, once this replica may serve its status.
    pub(super) async fn read_rule<T>(
        &self,
        name: &str,
        read: impl Fn(&ServedRule) -> Result<T, ApiError>,
    ) -> Answer<T> {
        self.wait_for_rule(name, |served| Some(read(served))).await
    }

    /// The same, but it also waits briefly while `read` gives `None`.
    pub(super) async fn wait_for_rule<T>(
        &self,
        name: &str,
        read: impl Fn(&ServedRule) -> Option<Result<T, ApiError>>,
    ) -> Answer<T> {
        let answer = |leased: &Leased| match find(&leased.copy.stored, name) {
            Ok(rule) => leased.rule(rule).as_ref().and_then(&read),
            Err(unknown) => Some(Err(unknown)),
        };
        self.replica.read_linearizable(answer).await?.map(Json)
    }

    /// The latest retained changes that are wanted, newest first.
    pub(super) async fn past_changes(
        &self,
        limit: Option<usize>,
        is_wanted: impl Fn(&Published) -> bool,
    ) -> Result<Vec<json::RuleStatus>, ApiError> {
        let limit = limit.unwrap_or(HISTORY_DEFAULT).min(HISTORY_MAX);
        let select = |leased: &Leased| {
            let wanted = leased.copy.newest_first(&is_wanted);
            Some((wanted.take(limit).cloned().collect::<Vec<_>>(), leased.copy.stored.fleet.clone()))
        };
        let (changes, fleet) = self.replica.read_linearizable(select).await?;
        Ok(changes.iter().map(|past| past.event(&fleet)).collect())
    }
}

pub fn find<'a>(stored: &'a Stored, name: &str) -> Result<&'a Rule, ApiError> {
    let rule = stored.rules.set.rules().iter().find(|rule| rule.name == name);
    rule.ok_or_else(|| ApiError::not_found(format!("no rule is named {name:?}; GET /v1/rules lists them")))
}

fn describe(rule: &Rule, copy: &LocalCopy, served: Option<&ServedRule>) -> json::Rule {
    let (fleet, last) = (&copy.stored.fleet, copy.last_of_rule(&rule.name).filter(|_| served.is_none()));
    let live = served.map(|served| served.live);
    let (is_above, usual) = (matches!(rule.condition.limit, Limit::Above(_)), rule.default_limit());
    let (above, below) = (usual.threshold().filter(|_| is_above), usual.threshold().filter(|_| !is_above));
    json::Rule {
        namespace: rule.namespace.clone(),
        table: rule.table.as_ref().map(|used| json::RuleTable {
            name: used.name.clone(),
            above: used.limit.name.clone().filter(|_| is_above),
            below: used.limit.name.clone().filter(|_| !is_above),
            recover_at: used.recover_at.name.clone(),
        }),
        name: rule.name.clone(),
        expression: rule.value.clone(),
        filter: rule.filter.clone(),
        by: rule.by_names.clone(),
        sites: rule.sites.as_ref().map(|selector| selector.as_str().to_owned()),
        site_count: fleet.sites.iter().filter(|member| member.group_in(rule).is_some()).count(),
        recover_at: usual.recover_at,
        for_ms: rule.for_ms,
        keep_firing_for_ms: rule.keep_firing_for_ms,
        shadow: rule.is_shadow,
        above,
        below,
        min_records: rule.condition.min_records,
        fingerprint: format!("{:016x}", rule.fingerprint),
        window_ms: rule.window_ticks * TICK_MS,
        labels: rule.labels.clone(),
        annotations: rule.annotations.clone(),
        current: served.map(ServedRule::status),
        last_change: last.map(|last| render::change(&last.change(), fleet)),
        groups: served.filter(|_| rule.is_grouped()).map(ServedRule::group_counts),
        mode: live.map(|live| match live.mode {
            Mode::Zone => json::Mode::Zone,
            Mode::Pushing => json::Mode::Pushing,
        }),
        exact: live.and_then(|live| live.exact).map(Into::into),
        estimate: live.and_then(|live| live.estimate),
    }
}

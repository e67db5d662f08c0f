//! A site's part of an audit.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use safezone_net::http::ApiError;
use safezone_protocol::{Caveat, Tick};
use safezone_rules::{GroupKey, RuleSet};

use super::Api;
use crate::audit::{Question, Testimony};
use crate::log::reread::reread;
use crate::window::Extent;
use crate::{known_rules, lock};

/// Works one rule's window at a past tick out again, from the records in the log.
#[utoipa::path(
    post,
    path = "/v1/audit",
    request_body = Question,
    responses(
        (status = 200, description = "What the log holds", body = Testimony),
        (status = 400, description = "The site has not run that configuration or rule, or the tick is not sealed")
    )
)]
pub(super) async fn audit(
    State(api): State<Arc<Api>>,
    request: Request,
) -> Result<Json<Testimony>, ApiError> {
    let turn = Arc::clone(&api.auditing).acquire_owned().await;
    // Read only now, so that audits that are waiting for their turn hold no memory.
    let question = Json::<Question>::from_request(request, &()).await;
    let Json(question) = question.map_err(|error| ApiError::new(error.status(), error.body_text()))?;
    let work = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        testify(&api, &question)
    });
    work.await.map_err(|_| ApiError::unavailable("the site is stopping"))?.map(Json)
}

fn testify(api: &Api, question: &Question) -> Result<Testimony, ApiError> {
    let tick = Tick(question.tick);
    let log = lock(&api.shared.sealed).as_ref().filter(|sealed| sealed.tick >= tick).map(|sealed| sealed.log);
    let log = log.ok_or_else(|| ApiError::bad_request(format!("tick {tick} is not sealed here")))?;
    let has_run = api.shared.rules().source() == question.config
        || known_rules::contains(&api.data, &question.config).map_err(|error| internal(error.into()))?;
    if !has_run {
        return Err(ApiError::bad_request(
            "this site has never run that configuration, so it will not audit by it",
        ));
    }
    let all = RuleSet::parse(&question.config).map_err(|error| ApiError::bad_request(error.to_string()))?;
    let index = all.rules().iter().position(|rule| rule.name == question.rule);
    let index =
        index.ok_or_else(|| ApiError::bad_request(format!("there is no rule `{}`", question.rule)))?;
    let rules = Arc::new(all.only(&[index]));
    let rule = &rules.rules()[0];
    let group = (!question.key.is_empty()).then(|| GroupKey::new(&question.key));
    let by_fields = rule.by.iter().filter_map(|entry| entry.field()).count();
    if group.is_some() && question.key.len() != by_fields {
        let message =
            format!("`key` must have a value for each of the {by_fields} fields that the rule is grouped by");
        return Err(ApiError::bad_request(message));
    }

    let catalog = lock(&api.shared.catalog).clone();
    let (mut sums, mut extent) = (vec![0i128; rule.windows.len()], Extent::default());
    let (mut position, mut last_backdated, reach) = (0, 0, rule.span_at(tick.0));
    // No batch is dated after its arrival, so none that came earlier counts.
    let ticks = Tick(reach.start)..tick + 1;
    let hole = catalog.has_hole_in(&ticks).then_some(Caveat::LostInput);
    let gaps = reread(&catalog, &rules, ticks, |logged, span, pane| {
        let stamp = pane.stamp(logged);
        let from = |first: u64| (stamp.dated.0 >= first).then_some(span.first);
        extent = extent.and(Extent { first: from(reach.start), waiting: from(reach.end) });
        position = position.max(span.last);
        last_backdated = last_backdated.max(stamp.backdated().map_or(0, |_| span.last));
        for ((sum, more), lookback) in
            sums.iter_mut().zip(pane.sums_of(rule, group.as_ref())).zip(&rule.windows)
        {
            if stamp.counts_in(*lookback, tick) {
                *sum = sum.wrapping_add(more);
            }
        }
    });
    let (gaps, window) = (gaps.map_err(internal)?, extent.span(position, last_backdated));
    Ok(Testimony {
        log: log.to_string(),
        first: window.map(|span| span.first),
        last: window.map(|span| span.last),
        sums: sums.iter().map(i128::to_string).collect(),
        caveat: gaps.of(&rules, rule).within(rule, tick).cloned().or(hole),
        remembered: group.and_then(|key| lock(&api.shared.silent_keys).had(rule, &key, tick)),
    })
}

fn internal(error: anyhow::Error) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
}

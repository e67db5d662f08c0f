//! A site's part of an audit.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};

use axum::Json;
use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use safezone_net::Hashes;
use safezone_net::http::ApiError;
use safezone_protocol::{Caveat, LogId, Tick};
use safezone_rules::distinct::{self, COUNT_SUM, Smallest};
use safezone_rules::{GroupKey, RuleSet};
use tokio::sync::Semaphore;

use super::Api;
use crate::audit::{Question, Testimony};
use crate::log::Catalog;
use crate::log::reread::reread;
use crate::silent_keys::SilentKeys;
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
    let turns = Arc::clone(&api.auditing);
    answer(turns, request, move |question| {
        let sealed = lock(&api.shared.sealed).as_ref().map(|sealed| (sealed.log, sealed.tick));
        let catalog = |_: &_| Ok(lock(&api.shared.catalog).clone());
        let is_running = api.shared.rules().source() == question.config;
        testify(
            question,
            Evidence { data: &api.data, sealed, is_running, silent_keys: &api.shared.silent_keys },
            catalog,
        )
    })
    .await
}

/// Has `testify` answer a request, on a thread that may block, once it has one of the `turns`.
pub async fn answer(
    turns: Arc<Semaphore>,
    request: Request,
    testify: impl FnOnce(&Question) -> Result<Testimony, ApiError> + Send + 'static,
) -> Result<Json<Testimony>, ApiError> {
    let turn = turns.acquire_owned().await;
    let shown = request.extensions();
    let hashes = shown.get().copied().unwrap_or_else(|| Hashes::for_holder_of(shown.get()));
    // Read only now, so that audits that are waiting for their turn hold no memory.
    let question = Json::<Question>::from_request(request, &()).await;
    let Json(question) = question.map_err(|error| ApiError::new(error.status(), error.body_text()))?;
    let work = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        testify(&question)
    });
    let testimony = work.await.map_err(|_| ApiError::unavailable("the site is stopping"))??;
    if hashes == Hashes::Withheld && !testimony.hashes.is_empty() {
        let why = "this token cannot query, so it cannot audit a distinct count; use the read token";
        return Err(ApiError::new(StatusCode::FORBIDDEN, why));
    }
    Ok(Json(testimony))
}

/// What an audit goes by, beside the log.
pub struct Evidence<'a> {
    pub data: &'a Path,
    /// The log, and its last sealed tick.
    pub sealed: Option<(LogId, Tick)>,
    /// Whether the question's configuration is the running one.
    pub is_running: bool,
    pub silent_keys: &'a Mutex<SilentKeys>,
}

/// `catalog` lists the log, and must be exact for the ticks that it is given.
pub fn testify(
    question: &Question,
    Evidence { data, sealed, is_running, silent_keys }: Evidence<'_>,
    catalog: impl FnOnce(&Range<Tick>) -> anyhow::Result<Catalog>,
) -> Result<Testimony, ApiError> {
    let tick = Tick(question.tick);
    let log = sealed.filter(|(_, sealed)| *sealed >= tick).map(|(log, _)| log);
    let log = log.ok_or_else(|| ApiError::bad_request(format!("tick {tick} is not sealed here")))?;
    let has_run = is_running
        || known_rules::contains(data, &question.config).map_err(|error| internal(error.into()))?;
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

    let (mut sums, mut extent) = (vec![0i128; rule.windows.len()], Extent::default());
    let (mut position, mut last_backdated, reach) = (0, 0, rule.span_at(tick.0));
    // No batch is dated after its arrival, so none that came earlier counts.
    let ticks = Tick(reach.start)..tick + 1;
    let catalog = catalog(&ticks).map_err(internal)?;
    let hole = catalog.has_hole_in(&ticks).then_some(Caveat::LostInput);
    let mut hashes = Smallest::default();
    let gaps = reread(&catalog, &rules, ticks, |logged, span, pane| {
        let stamp = pane.stamp(logged);
        let from = |first: u64| (stamp.dated.0 >= first).then_some(span.first);
        extent = extent.and(Extent { first: from(reach.start), waiting: from(reach.end) });
        position = position.max(span.last);
        last_backdated = last_backdated.max(stamp.backdated().map_or(0, |_| span.last));
        for sightings in pane.sightings.iter().filter(|_| stamp.counts_in(rule.windows[0], tick)) {
            let key = group.as_ref().map_or(&[][..], GroupKey::as_bytes);
            let is_ours = Vec::from_iter(sightings.keys().map(|it| it == key));
            sightings
                .hashes()
                .iter()
                .filter(|(row, _)| is_ours[*row])
                .for_each(|(_, hash)| hashes.add(*hash));
        }
        for ((sum, more), lookback) in
            sums.iter_mut().zip(pane.sums_of(rule, group.as_ref())).zip(&rule.windows)
        {
            if stamp.counts_in(*lookback, tick) {
                *sum = sum.wrapping_add(more);
            }
        }
    });
    let (gaps, window) = (gaps.map_err(internal)?, extent.span(position, last_backdated));
    let hashes = hashes.sort().to_vec();
    if rule.is_distinct() {
        sums[COUNT_SUM] = distinct::count(&hashes).into();
    }
    Ok(Testimony {
        hashes,
        log: log.to_string(),
        first: window.map(|span| span.first),
        last: window.map(|span| span.last),
        sums: sums.iter().map(i128::to_string).collect(),
        caveat: gaps.of(&rules, rule).within(rule, tick).cloned().or(hole),
        remembered: group.and_then(|key| lock(silent_keys).had(rule, &key, tick)),
    })
}

fn internal(error: anyhow::Error) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
}

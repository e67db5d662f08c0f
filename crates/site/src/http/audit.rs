//! A site's part of an audit.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use safezone_net::http::ApiError;
use safezone_protocol::{Span, Tick};
use safezone_rules::RuleSet;

use super::Api;
use crate::audit::{Question, Testimony};
use crate::log::reread::reread;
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

    let catalog = lock(&api.shared.catalog).clone();
    let (mut sums, mut window) = (vec![0i128; rule.pane_indexes.len()], None::<Span>);
    let gaps = reread(&catalog, &rules, tick + 1 - rule.window_ticks..tick + 1, |_, span, pane| {
        window.get_or_insert(span).last = span.last;
        sums.iter_mut().zip(&rule.pane_indexes).for_each(|(sum, &index)| *sum += pane[index]);
    });
    let gaps = gaps.map_err(internal)?;
    Ok(Testimony {
        log: log.to_string(),
        first: window.map(|span| span.first),
        last: window.map(|span| span.last),
        sums: sums.iter().map(i128::to_string).collect(),
        caveat: gaps.of(&rules, rule).within(rule, tick).cloned(),
    })
}

fn internal(error: anyhow::Error) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
}

//! Questions about the records, and rules that are only tried.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::join_all;
use safezone_net::http::ApiError;
use safezone_net::{Hashes, Token};
use safezone_protocol::store::Stored;
use safezone_rules::RuleSet;
use serde::de::DeserializeOwned;

use super::{Answer, Api, Shared, aside, config};
use crate::json::{Preview, PreviewRequest, QueryAnswer, QueryRequest};
use crate::query::preview::Trial;
use crate::query::{Asker, Pass, rows};
use crate::{capacity, unmatched};

/// A reader may not make a replica hold more of a question.
pub const MAX_BODY_BYTES: usize = 16 << 10;

/// A call tries so many rules at once, for so long, and has no more than this many made ready.
const TRIALS_AT_ONCE: usize = 4;
const TRIALS_FOR: Duration = Duration::from_secs(3);
const MAX_TRIALS: usize = 32;

/// Whoever makes a call that the sites are asked for.
pub struct Caller(Option<Token>);

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Self(request.extensions.get().cloned()))
    }
}

impl Caller {
    pub fn asker(&self) -> Asker {
        Asker::Token(self.0.as_ref().map(|token| token.name.clone()))
    }

    pub fn hashes(&self) -> Hashes {
        Hashes::for_holder_of(self.0.as_ref())
    }

    pub fn admit(&self, api: &Api) -> Result<Pass, ApiError> {
        api.replica.queries.budgets.admit(self.asker())
    }
}

/// Says what the limit is, which the refusal of a body that is too large does not.
pub async fn name_the_limit(response: Response) -> Response {
    let status = response.status();
    match status == StatusCode::PAYLOAD_TOO_LARGE {
        true => ApiError::new(status, too_large()).into_response(),
        false => response,
    }
}

fn too_large() -> String {
    format!("a query may take {} KiB at most", MAX_BODY_BYTES >> 10)
}

/// The body as JSON, whatever its `Content-Type` is.
pub fn read<T: DeserializeOwned>(body: &[u8], example: &str) -> Result<T, String> {
    serde_json::from_slice(body)
        .map_err(|error| format!("the body cannot be read: {error}; write one such as {example}"))
}

/// Compiles a question off the runtime, at its asker's cost.
async fn prepare<T: Send + 'static>(
    api: &Api,
    pass: &Pass,
    work: impl FnOnce(&Stored) -> Result<T, String> + Send + 'static,
) -> Result<T, ApiError> {
    let (stored, pass) = (api.replica.store.stored(), pass.clone());
    aside(move || {
        let (began, made) = (Instant::now(), work(&stored));
        pass.pay_for_work(began.elapsed());
        made
    })
    .await
}

/// The rows of a window that have the highest values, or the lowest. Sites read their logs unless a running rule has the sums.
#[utoipa::path(post, path = "/v1/query", operation_id = "query", request_body = QueryRequest,
    responses(
        (status = 200, body = QueryAnswer),
        (status = 400, description = "The query has a mistake, or is too large"),
        (status = 403, description = "The token is limited to a table, or to maintenance"),
        (status = 429, description = "The token's budget is spent, and Retry-After says for how long"),
        (status = 503, description = "The leader cannot be asked"),
    ),
)]
pub async fn query(State(api): Shared, caller: Caller, body: Bytes) -> Answer<QueryAnswer> {
    let pass = caller.admit(&api)?;
    let example = r#"{"value": "sum(status >= 500)", "by": ["customer"]}"#;
    let subject =
        Arc::new(prepare(&api, &pass, move |stored| rows::subject(stored, &read(&body, example)?)).await?);
    let found = api.replica.queries.ask(&api.replica.driver, &pass, &subject).await?;
    Ok(Json(rows::answer(&subject, found)))
}

/// What some rules would find now. It changes nothing.
#[utoipa::path(post, path = "/v1/preview", operation_id = "preview", request_body = PreviewRequest,
    responses(
        (status = 200, body = Preview),
        (status = 400, description = "The rules have a mistake, or could not be applied"),
        (status = 403, description = "The token is limited to a table, or to maintenance"),
        (status = 429, description = "The token's budget is spent, and Retry-After says for how long"),
        (status = 503, description = "The leader cannot be asked"),
    ),
)]
pub async fn preview(State(api): Shared, caller: Caller, body: Bytes) -> Answer<Preview> {
    let pass = caller.admit(&api)?;
    let example = r#"{"file": "…"}, or {"query": {"value": "mean(status >= 500)"}, "limit": 0.05}"#;
    let Trials { trials, skip, count, warnings } =
        prepare(&api, &pass, move |stored| Trials::of(stored, read(&body, example)?)).await?;
    let (replica, began, mut rules) = (&api.replica, Instant::now(), Vec::new());
    'trying: for trials in trials.chunks(TRIALS_AT_ONCE).take_while(|_| began.elapsed() < TRIALS_FOR) {
        let asked = Vec::from_iter(
            trials.iter().map(|trial| replica.queries.ask(&replica.driver, &pass, &trial.subject)),
        );
        for (trial, found) in trials.iter().zip(join_all(asked).await) {
            match found {
                Ok(found) => rules.push(tokio::task::block_in_place(|| trial.describe(found))),
                Err(error) if rules.is_empty() => return Err(error),
                Err(_) => break 'trying,
            }
        }
    }
    Ok(Json(Preview { next: Some(skip + rules.len()).filter(|next| *next < count), rules, warnings }))
}

/// The next of a request's `count` rules.
struct Trials {
    trials: Vec<Trial>,
    skip: usize,
    count: usize,
    warnings: Vec<String>,
}

impl Trials {
    fn of(stored: &Stored, request: PreviewRequest) -> Result<Self, String> {
        match request {
            PreviewRequest { file: Some(file), namespace, skip, query: None, limit: None } => {
                let own = RuleSet::parse_new(&file).map_err(|mistake| mistake.to_string())?;
                let running = stored.rules.set.file();
                let own = own.with_secret(crate::secret::of_fleet(running));
                let whole = config::namespace_to_replace(namespace, &file).map_err(|error| error.message)?;
                let whole = whole.map(|name| running.with_namespace(&name, &own)).transpose();
                let whole = whole.map_err(|mistake| mistake.to_string())?;
                let whole = whole.as_ref().unwrap_or(&own);
                let mut warnings = capacity::check(whole, running, &stored.fleet)?;
                warnings.extend(unmatched::warnings(&own, &stored.fleet));
                let trials = own
                    .rules()
                    .iter()
                    .skip(skip)
                    .take(MAX_TRIALS)
                    .map(|rule| Trial::of_rule(stored, &own, rule));
                Ok(Self {
                    trials: trials.collect::<Result<_, _>>()?,
                    skip,
                    count: own.rules().len(),
                    warnings,
                })
            }
            PreviewRequest { file: None, query: Some(query), limit: Some(limit), .. } => {
                let texts = [&query.value].into_iter().chain(&query.r#where).chain(&query.sites);
                if texts.map(String::len).sum::<usize>() > MAX_BODY_BYTES {
                    return Err(too_large());
                }
                Ok(Self {
                    trials: vec![Trial::of_query(stored, &query, limit)?],
                    skip: 0,
                    count: 1,
                    warnings: Vec::new(),
                })
            }
            _ => Err("give either a `file`, or a `query` and its `limit`".into()),
        }
    }
}

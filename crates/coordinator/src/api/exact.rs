//! "The exact value now" of a rule that has no groups: a cut that a viewer asks for.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use safezone_net::now;
use safezone_protocol::{Point, TICK_MS};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Answer, Shared, rules};
use crate::charts::FRESH_TICKS;
use crate::driver::LastStep;
use crate::json;

/// All viewers of all rules together get at most one cut in this time.
const ASK_EVERY: Duration = Duration::from_secs(10);

/// Time for the next beat, and then for the cut. A viewer waits as long for the leader to afford one.
const CUT_PATIENCE: Duration = Duration::from_secs(3);

/// A cut that a viewer asked for.
#[derive(Clone)]
pub struct Ask {
    rule: String,
    at: Instant,
}

/// Takes a cut for a rule, unless its last is fresh or the budget that all viewers share is spent.
#[utoipa::path(post, path = "/v1/rules/{name}/exact", operation_id = "exact_value",
    params(("name" = String, Path)),
    responses(
        (status = 200, body = json::Exact),
        (status = 404, description = "No such rule is running"),
        (status = 503, description = "The leader cannot be asked"),
    ),
)]
pub async fn ask(State(api): Shared, Path(name): Path<String>) -> Answer<json::Exact> {
    rules::find(&api.replica.store.stored(), &name)?;
    let oldest_fresh = now().tick() - FRESH_TICKS;
    let is_fresh =
        |last_step: &LastStep| latest(last_step, &name).is_some_and(|point| point.tick >= oldest_fresh);
    let mut last_step = api.replica.driver.last_step.clone();

    let give_up_at = Instant::now() + CUT_PATIENCE;
    let mut last_ask = api.last_ask.lock().await;
    while !is_fresh(&last_step.borrow()) && last_ask.as_ref().is_none_or(|ask| ask.at.elapsed() >= ASK_EVERY)
    {
        let rule = name.clone();
        if api.lead(move |machine, now| machine.request_cut(now, &rule)).await? {
            *last_ask = Some(Ask { rule: name.clone(), at: Instant::now() });
        } else if Instant::now() < give_up_at {
            // The leader's budget for messages refills with each beat.
            sleep(Duration::from_millis(TICK_MS)).await;
        } else {
            break;
        }
    }
    let coming = last_ask.clone().filter(|ask| ask.rule == name);
    drop(last_ask);

    if let Some(ask) = coming {
        let _ = timeout_at(ask.at + CUT_PATIENCE, last_step.wait_for(is_fresh)).await;
    }
    let (exact, fresh) = {
        let last_step = last_step.borrow();
        (latest(&last_step, &name), is_fresh(&last_step))
    };
    let partial = exact.is_some_and(|it| it.is_partial);
    Ok(Json(json::Exact { exact: exact.map(Into::into), fresh, partial }))
}

fn latest(last_step: &LastStep, rule: &str) -> Option<Point> {
    last_step.view.as_ref()?.rules.iter().find(|live| live.name == rule)?.exact
}

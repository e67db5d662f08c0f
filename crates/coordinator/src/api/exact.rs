//! "The exact value now" of a rule that has no groups: a cut that a viewer asks for.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use safezone_net::now;
use safezone_protocol::{Point, Status, Tick};
use tokio::time::{Instant, timeout_at};

use super::{Answer, Api, Shared, rules};
use crate::charts::FRESH_TICKS;
use crate::driver::LastStep;
use crate::json;

/// All viewers of all rules together get at most one cut in this time.
const ASK_EVERY: Duration = Duration::from_secs(10);

/// Time for the next beat, and then for the cut.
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

    let mut last_ask = api.last_ask.lock().await;
    if !is_fresh(&last_step.borrow()) && last_ask.as_ref().is_none_or(|ask| ask.at.elapsed() >= ASK_EVERY) {
        let rule = name.clone();
        if api.lead(move |machine, now| machine.request_cut(now, &rule)).await? {
            *last_ask = Some(Ask { rule: name.clone(), at: Instant::now() });
        }
    }
    let coming = last_ask.clone().filter(|ask| ask.rule == name);
    drop(last_ask);

    if let Some(ask) = coming {
        let _ = timeout_at(ask.at + CUT_PATIENCE, last_step.wait_for(is_fresh)).await;
    }
    let (exact, fresh) = {
        let last_step = last_step.borrow();
        (latest(&last_step, &name).map(json::Point::from), is_fresh(&last_step))
    };
    Ok(Json(json::Exact { exact, fresh, partial: !api.partial_ticks(&name, exact.as_slice()).is_empty() }))
}

impl Api {
    /// The ticks of those of a rule's `cuts`, which are in order, that were taken while it was UNCERTAIN.
    pub(super) fn partial_ticks(&self, rule: &str, cuts: &[json::Point]) -> Vec<u64> {
        let Some(first) = cuts.first() else { return Vec::new() };
        let (mut by_cut, mut by_time) = (BTreeMap::new(), BTreeMap::new());
        for past in self.replica.store.copy().newest_first(|it| !it.is_of_a_group() && it.rule() == rule) {
            let change = past.change();
            let (tick, is_partial) =
                (Tick::at(change.at_unix_ms).0, matches!(change.status, Status::Uncertain { .. }));
            // A cut comes a moment before its change. One that several changes name was taken for the oldest.
            by_cut.extend(change.status.decision().map(|found| (found.cut.tick.0, is_partial)));
            by_time.entry(tick).or_insert(is_partial);
            if tick < first.tick {
                break;
            }
        }
        let in_force = |tick: &u64| by_time.range(..=tick).next_back().map(|(_, is_partial)| is_partial);
        cuts.iter()
            .map(|cut| cut.tick)
            .filter(|tick| by_cut.get(tick).or(in_force(tick)) == Some(&true))
            .collect()
    }
}

fn latest(last_step: &LastStep, rule: &str) -> Option<Point> {
    last_step.view.as_ref()?.rules.iter().find(|live| live.name == rule)?.exact
}

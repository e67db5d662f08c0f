//! Listing and retiring the sites' sources.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use safezone_net::http::ApiError;
use safezone_protocol::source_lists::SourceState as Listed;
use safezone_protocol::store::{Fleet, Stored};
use safezone_protocol::{SiteId, Term};
use serde::Deserialize;
use utoipa::IntoParams;

use super::call::{Call, EditQuery};
use super::{Answer, Api, Shared};
use crate::json::{Retirement, Source, SourceState, Sources, Subject};
use crate::source_lists::Note;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct OfSite {
    /// Only this site's.
    site: Option<String>,
}

/// The sources of every site. Those of a site that is missing are as it last listed them.
#[utoipa::path(get, path = "/v1/sources", operation_id = "list_sources", params(OfSite), responses(
    (status = 200, body = Sources),
    (status = 404, description = "The fleet has no such member"),
    (status = 503, description = "The leader cannot be asked"),
))]
pub async fn list(State(api): Shared, Query(OfSite { site }): Query<OfSite>) -> Answer<Sources> {
    let fleet = api.replica.store.stored().fleet;
    let only = site.map(|name| member(&fleet, &name)).transpose()?;
    let mut sites = Vec::from_iter(fleet.members().filter(|(site, _)| only.is_none_or(|it| it == *site)));
    sites.sort_unstable_by_key(|(_, name)| *name);
    let (_, sources) = api
        .with_source_lists(|note| {
            let lists = sites.into_iter().filter_map(|(site, name)| Some((name, note.lists.get(&site)?)));
            let describe = |site: &str, (name, state): (&String, Listed)| Source {
                site: site.into(),
                name: name.clone(),
                state: if state == Listed::Up { SourceState::Up } else { SourceState::Lagging },
                awaited: state == Listed::Awaited,
            };
            lists.flat_map(|(site, list)| list.listed().map(move |it| describe(site, it))).collect()
        })
        .await?;
    Ok(Json(Sources { sources }))
}

/// Has a site stop waiting for some of its sources, now or as soon as it is back. One that speaks again is listed again. Needs an admin token.
///
/// A call that is repeated with the same `Idempotency-Key` takes effect once.
#[utoipa::path(post, path = "/v1/sources/retire", operation_id = "retire_sources", params(EditQuery), request_body = Retirement, responses(
    (status = 200, body = Retirement, description = "The store has it"),
    (status = 404, description = "There is no such site or source, and nothing changed"),
    (status = 503, description = "The outcome is unknown; make the call again"),
))]
pub async fn retire(State(api): Shared, call: Call, Json(asked): Json<Retirement>) -> Answer<Retirement> {
    call.needs(None)?;
    let call = call.asking(&serde_json::json!(asked).to_string());
    api.make(call, 0, move |api, before, call| stop_waiting(api, before, asked, call)).await
}

async fn stop_waiting(
    api: Arc<Api>,
    before: Stored,
    asked: Retirement,
    call: Call,
) -> Result<Retirement, ApiError> {
    if api.first_answer::<Retirement>(&call).is_some() {
        return Ok(asked);
    }
    call.check_version(before.fleet.version, "/v1/sites")?;
    let Retirement { site, names } = &asked;
    let id = member(&before.fleet, site)?;
    let tick = api.lead(|machine, now| Ok(machine.now(now).tick())).await?;
    let (term, outcome) = api
        .with_source_lists(|note| {
            if note.has_followed(id, call.digest) {
                return Ok(());
            }
            let list = note.lists.entry(id).or_default();
            if let Some(name) = names.iter().find(|name| !list.sources.contains_key(*name)) {
                let why = format!(
                    "{site} has no source named {name:?}; `safezone sources list` shows those that it has"
                );
                return Err(ApiError::not_found(why));
            }
            names.iter().filter(|_| !call.is_dry_run).for_each(|name| _ = list.retire(name, tick));
            note.note_call(id, call.digest);
            Ok(())
        })
        .await?;
    outcome?;
    if !call.is_dry_run {
        if !api.replica.save_source_lists(term).await {
            return Err(ApiError::unavailable("the store did not take it; make the call again"));
        }
        let clause = |name| (Some(site.clone()), format!("retired the source {name:?} of {site}"));
        let edit = call.edit((Subject::Fleet, before.fleet.version), names.iter().map(clause).collect(), &());
        api.record(&before, edit).await?;
    }
    Ok(asked)
}

fn member(fleet: &Fleet, name: &str) -> Result<SiteId, ApiError> {
    let unknown = || ApiError::not_found(format!("no site is named {name:?}; GET /v1/sites lists them"));
    fleet.id_of(name).ok_or_else(unknown)
}

impl Api {
    async fn with_source_lists<T>(&self, work: impl FnOnce(&mut Note) -> T) -> Result<(Term, T), ApiError> {
        let changing = || ApiError::unavailable("the leader is changing; ask again");
        let term = self.replica.term_led().ok_or_else(changing)?;
        self.replica.load_source_lists(term).await;
        Ok((term, self.replica.source_lists.with(term, work).ok_or_else(changing)?))
    }
}

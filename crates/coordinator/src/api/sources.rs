//! Listing and retiring the sites' sources.

use axum::Json;
use axum::extract::{Query, State};
use safezone_net::http::ApiError;
use safezone_protocol::Term;
use safezone_protocol::source_lists::SourceState as Listed;
use serde::Deserialize;
use utoipa::IntoParams;

use super::call::{Call, EditQuery};
use super::{Answer, Api, Shared};
use crate::json::{Retirement, Source, SourceState, Sources};
use crate::source_lists::Lists;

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
    site.iter().try_for_each(|site| api.check_member(site))?;
    let fleet = api.replica.store.stored().fleet;
    let mut sites = Vec::from_iter(
        fleet.members().map(|(_, name)| name).filter(|name| site.as_ref().is_none_or(|it| it == name)),
    );
    sites.sort_unstable();
    let (_, sources) = api
        .with_source_lists(|lists| {
            let lists = sites.into_iter().filter_map(|site| Some((site, lists.get(site)?)));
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
#[utoipa::path(post, path = "/v1/sources/retire", operation_id = "retire_sources", params(EditQuery), request_body = Retirement, responses(
    (status = 200, body = Retirement, description = "The store has it"),
    (status = 404, description = "There is no such site or source, and nothing changed"),
    (status = 503, description = "The outcome is unknown; make the call again"),
))]
pub async fn retire(State(api): Shared, call: Call, Json(asked): Json<Retirement>) -> Answer<Retirement> {
    call.needs(None)?;
    let Retirement { site, names } = &asked;
    api.check_member(site)?;
    let tick = api.lead(|machine, now| Ok(machine.now(now).tick())).await?;
    let (term, outcome) = api
        .with_source_lists(|lists| {
            let list = lists.entry(site.clone()).or_default();
            if let Some(name) = names.iter().find(|name| !list.sources.contains_key(*name)) {
                let why = format!(
                    "{site} has no source named {name:?}; `safezone sources list` shows those that it has"
                );
                return Err(ApiError::not_found(why));
            }
            names.iter().filter(|_| !call.is_dry_run).for_each(|name| _ = list.retire(name, tick));
            Ok(())
        })
        .await?;
    outcome?;
    if !call.is_dry_run {
        tracing::info!(
            site,
            ?names,
            token = call.author.token,
            user = call.author.user,
            "an operator retired sources"
        );
        let is_saved = api.replica.save_source_lists(term).await;
        is_saved
            .then_some(())
            .ok_or_else(|| ApiError::unavailable("the store did not take it; make the call again"))?;
    }
    Ok(Json(asked))
}

impl Api {
    fn check_member(&self, site: &str) -> Result<(), ApiError> {
        let is_member = self.replica.store.stored().fleet.members().any(|(_, name)| name == site);
        let unknown = || ApiError::not_found(format!("no site is named {site:?}; GET /v1/sites lists them"));
        is_member.then_some(()).ok_or_else(unknown)
    }

    async fn with_source_lists<T>(&self, work: impl FnOnce(&mut Lists) -> T) -> Result<(Term, T), ApiError> {
        let changing = || ApiError::unavailable("the leader is changing; ask again");
        let term = self.replica.term_led().ok_or_else(changing)?;
        self.replica.load_source_lists(term).await;
        Ok((term, self.replica.source_lists.with(term, work).ok_or_else(changing)?))
    }
}

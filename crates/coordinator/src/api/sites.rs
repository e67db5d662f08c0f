//! The fleet: its members, and what talking to them costs.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use safezone_net::http::ApiError;
use safezone_protocol::store::Stored;
use safezone_protocol::{SiteView, TICK_MS};

use super::{Answer, Api, Shared};
use crate::json::{FleetChange, FleetVersion, Site, Sites, Traffic};
use crate::{membership, render};

/// About the slowest pace at which pushing sums leaves time for a failover.
const PUSH_EVERY_S: f64 = 1.5;

/// Every member, as the leader sees it.
#[utoipa::path(get, path = "/v1/sites", operation_id = "list_sites", responses(
    (status = 200, body = Sites), (status = 503, description = "The leader cannot be asked"),
))]
pub async fn list(State(api): Shared) -> Answer<Sites> {
    let views = api.lead(|machine, now| machine.sites(now)).await?;
    let fleet = api.replica.store.stored().fleet;
    let urls = api.site_urls.lock().expect("nothing panics with the URLs locked").clone();
    let describe = |view: &SiteView| Site {
        name: render::name(view.site, &fleet),
        url: urls.get(&view.site).cloned(),
        present: view.present,
        silent_ms: view.silent_ms,
        lag_ms: view.lag_ms,
        via: view.via.map(|standby| api.replica.name_of(standby)),
        log: view.log.map(|log| log.to_string()),
        position: view.position,
        records: view.records,
    };
    let is_member =
        |view: &&SiteView| fleet.sites.get(view.site.0 as usize).is_some_and(|site| !site.retired);
    Ok(Json(Sites {
        fleet_version: fleet.version,
        sites: views.iter().filter(is_member).map(describe).collect(),
    }))
}

/// Adds and retires sites. Needs an admin token.
#[utoipa::path(post, path = "/v1/sites", operation_id = "change_sites", request_body = FleetChange, responses(
    (status = 200, body = FleetVersion),
    (status = 400, description = "The change has a mistake, and nothing changed"),
    (status = 503, description = "The outcome is unknown; make the call again"),
))]
pub async fn change(State(api): Shared, Json(change): Json<FleetChange>) -> Answer<FleetVersion> {
    api.administer(|api, stored| replace(api, stored, change)).await
}

async fn replace(api: Arc<Api>, before: Stored, change: FleetChange) -> Result<FleetVersion, ApiError> {
    let fleet = membership::changed(&before.fleet, &change);
    let fleet = Arc::new(fleet.map_err(|mistake| ApiError::bad_request(mistake.to_string()))?);
    if fleet != before.fleet {
        let wanted = fleet.clone();
        api.lead(|machine, now| machine.apply_fleet(now, wanted)).await?;
        api.stored(&before, |stored| stored.fleet == fleet).await?;
    }
    Ok(FleetVersion { fleet_version: fleet.version, sites: fleet.members().count() })
}

/// The leader's traffic with the sites over the last minute, beside what the alternatives would cost.
#[utoipa::path(get, path = "/v1/traffic", responses(
    (status = 200, body = Traffic), (status = 503, description = "The leader cannot be asked"),
))]
pub async fn traffic(State(api): Shared) -> Answer<Traffic> {
    let views = api.lead(|machine, now| machine.sites(now)).await?;
    let Stored { fleet, rules, .. } = api.replica.store.stored();
    let sites = fleet.members().count();
    let per_site_s = |count: u64, ms: u64| count as f64 * 1000.0 / (ms.max(1) * sites as u64) as f64;
    let window_ticks = rules.set.longest_window_ticks();
    let records = views.iter().map(|view| view.records).sum();
    let spent = api.trends.spent_lately();
    Ok(Json(Traffic {
        sites,
        seconds: spent.ms as f64 / 1000.0,
        messages_per_site_s: per_site_s(spent.messages, spent.ms),
        bytes_per_site_s: per_site_s(spent.bytes, spent.ms),
        push_messages_per_site_s: 1.0 / PUSH_EVERY_S,
        raw_messages_per_site_s: per_site_s(records, window_ticks * TICK_MS),
    }))
}

//! Stands where Alertmanager would, and notes when Prometheus tells of each alert.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use safezone_protocol::{AlertId, Group};
use serde::Deserialize;
use tokio::net::TcpListener;

use crate::{clock, lock};

/// What someone was told of a rule, or of one of its groups.
#[derive(Clone, Debug)]
pub struct Told {
    pub alert: AlertId,
    pub at_ms: u64,
    pub is_firing: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Alert {
    labels: BTreeMap<String, String>,
    /// In the future while it fires.
    ends_at: String,
}

/// Names the alert that a series or a page is about. All labels but those of its rule and shard are its group.
pub fn alert_id(mut labels: BTreeMap<String, String>) -> Option<AlertId> {
    labels.retain(|name, _| !["alertname", "__name__", super::promql::SHARD].contains(&name.as_str()));
    Some(AlertId { rule: labels.remove("name")?, group: Group(labels.into_iter().collect()) })
}

/// Adds all that it is told to `told`, for ever.
pub async fn serve(listener: std::net::TcpListener, told: Arc<Mutex<Vec<Told>>>) -> anyhow::Result<()> {
    listener.set_nonblocking(true)?;
    let router = Router::new().route("/api/v2/alerts", post(receive)).with_state(told);
    Ok(axum::serve(TcpListener::from_std(listener)?, router).await?)
}

async fn receive(State(told): State<Arc<Mutex<Vec<Told>>>>, Json(alerts): Json<Vec<Alert>>) {
    let at_ms = clock::unix_ms();
    lock(&told).extend(alerts.into_iter().filter_map(|alert| {
        let is_firing = alert.ends_at.parse::<jiff::Timestamp>().ok()?.as_millisecond() > at_ms as i64;
        Some(Told { alert: alert_id(alert.labels)?, at_ms, is_firing })
    }));
}

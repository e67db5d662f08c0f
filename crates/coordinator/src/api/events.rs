//! Changes, as server-sent events.
//!
//! A stream is only a cursor into the history, moved when its client has room. So a stalled client holds no
//! queue, and costs the others nothing.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use safezone_net::http::{ApiError, Kept, Unread};
use safezone_protocol::Epoch;
use safezone_store::{Gone, InForce, Leased, LocalCopy, Published};
use serde::Deserialize;
use tokio::sync::watch;
use utoipa::IntoParams;

use super::{Api, Shared};
use crate::json;

/// A comment this often lets a client tell a quiet replica from a lost one.
const HEARTBEAT: Duration = Duration::from_millis(500);
const COMMENT: &[u8] = b":\n";

/// A burst leaves in writes of this many events at most, and no look at the history holds its lock for longer.
const CHANGES_PER_WRITE: usize = 256;

/// A write takes no further event once it is this long. One that names 800 missing sites is long by itself.
const BYTES_PER_WRITE: usize = 32 << 10;

/// For the lists of statuses with which fresh streams begin, until their clients have read them.
const BEGINNINGS_BYTES: usize = 128 << 20;

/// By default, nginx passes on only 4 KiB of headers.
const LIST_BYTES_MAX: usize = 2048;

type Backlog = std::vec::IntoIter<Published>;
pub(super) type Beginnings = Unread<Backlog>;

pub(super) fn beginnings() -> Beginnings {
    Unread::new(BEGINNINGS_BYTES)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventsQuery {
    /// With `false`, the changes of groups are left out.
    groups: Option<bool>,
}

/// Each change of status, with its epoch as the event's id.
///
/// Without `Last-Event-ID`, the stream begins with the current status of each rule, and of each group that is across
/// or is one of site labels. The header `Safezone-Current-Through` has the epoch that those are current at.
/// `Safezone-Unjudged-Rules` names the rules whose statuses are only the last that are known. The stream ends when this replica has had no read lease for 2 s.
#[utoipa::path(get, path = "/v1/events",
    params(EventsQuery, ("Last-Event-ID" = Option<u64>, Header, description = "Resume after this epoch")),
    responses(
        (status = 200, content_type = "text/event-stream", body = json::RuleStatus),
        (status = 410, description = "The store does not have that epoch, or some change after it"),
        (status = 503, description = "This replica has no read lease"),
    ),
)]
pub async fn stream(
    State(api): Shared,
    Query(query): Query<EventsQuery>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let (beginning, cursor, unjudged) = match last_event_id(&headers)? {
        Some(cursor) => (None, resume(&api, cursor).await?, Vec::new()),
        None => api
            .turns
            .run(begin(&api))
            .await
            .map(|(beginning, cursor, unjudged)| (Some(beginning), cursor, unjudged))?,
    };
    let current_through = beginning.as_ref().map(|_| [(json::CURRENT_THROUGH, cursor.0)]);
    let unjudged = (!unjudged.is_empty()).then(|| [(json::UNJUDGED_RULES, list_of(&unjudged))]);
    let stream = futures::stream::unfold(
        Stream::new(api, beginning, cursor, query.groups.unwrap_or(true)),
        |mut stream| async move { Some((Ok::<_, Infallible>(stream.next().await?), stream)) },
    );
    let headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")];
    // nginx would hold events back in its buffer.
    Ok((headers, current_through, unjudged, [("x-accel-buffering", "no")], Body::from_stream(stream))
        .into_response())
}

fn last_event_id(headers: &HeaderMap) -> Result<Option<Epoch>, ApiError> {
    let Some(id) = headers.get("last-event-id").filter(|id| !id.is_empty()) else { return Ok(None) };
    let epoch = id.to_str().ok().and_then(|id| id.parse().ok());
    Ok(Some(Epoch(epoch.ok_or_else(|| ApiError::bad_request("Last-Event-ID must be an epoch"))?)))
}

async fn begin(api: &Api) -> Result<(Kept<Backlog>, Epoch, Vec<String>), ApiError> {
    let current = |leased: &Leased| Some((leased.in_force()?, leased.copy.stored.epoch));
    let (InForce { mut changes, unjudged }, cursor) = api.replica.read_linearizable(current).await?;
    changes.sort_by_cached_key(|last| last.epoch());
    let bytes = changes.capacity() * size_of::<Published>();
    Ok((api.beginnings.keep(changes.into_iter(), bytes), cursor, unjudged))
}

/// Rules' names for a header, or `*` if they are too many.
fn list_of(rules: &[String]) -> String {
    Some(rules.join(", ")).filter(|list| list.len() <= LIST_BYTES_MAX).unwrap_or_else(|| "*".into())
}

/// A client that lost the leader comes here in the middle of the failover, and should be here for its end.
/// So a stream may resume whenever one that was already open would go on, if this replica has its epoch.
async fn resume(api: &Api, cursor: Epoch) -> Result<Epoch, ApiError> {
    if !*api.replica.in_touch.borrow() {
        api.replica.read_linearizable(|_| Some(())).await?;
    }
    // An epoch that the copy has not reached may come from a replica that is a little ahead. If the store has not
    // reached it either, the stream would skip every change until it does, and look live all the while.
    let is_ahead = || cursor > api.replica.store.copy().history.epoch();
    if is_ahead() {
        api.replica.confirm().await?;
        if is_ahead() {
            let why = format!("the store does not have epoch {cursor}; start again without Last-Event-ID");
            return Err(ApiError::new(StatusCode::GONE, why));
        }
    }
    let count = |limit| api.replica.store.copy().history.after(cursor, limit).map(|changes| changes.len());
    // A client that is far behind has the whole history searched for a gap, which is work like any other reader's.
    let found = match count(CHANGES_PER_WRITE) {
        Ok(CHANGES_PER_WRITE) => api.turns.run(async { count(usize::MAX) }).await,
        found => found,
    };
    match found {
        Ok(_) => Ok(cursor),
        Err(Gone) => Err(ApiError::new(
            StatusCode::GONE,
            format!("changes after epoch {cursor} are no longer retained; start again without Last-Event-ID"),
        )),
    }
}

struct Stream {
    api: Arc<Api>,
    /// What comes before the changes after `cursor`: first the backlog, and then the rest of the beginning.
    backlog: Backlog,
    beginning: Option<Kept<Backlog>>,
    /// Whether the backlog began as large as it may be.
    is_behind: bool,
    cursor: Epoch,
    /// The id from which a standard client would resume.
    last_id: Epoch,
    wants_groups: bool,
    copy: watch::Receiver<LocalCopy>,
    heartbeats: tokio::time::Interval,
}

impl Stream {
    fn new(api: Arc<Api>, beginning: Option<Kept<Backlog>>, cursor: Epoch, wants_groups: bool) -> Self {
        api.metrics.streams.inc();
        let copy = api.replica.store.watch_copy();
        let mut heartbeats = tokio::time::interval(HEARTBEAT);
        heartbeats.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (backlog, is_behind, last_id) = Default::default();
        Self { api, backlog, beginning, is_behind, cursor, last_id, wants_groups, copy, heartbeats }
    }

    /// The next bytes to send. None if the replica lost touch, or the client fell out of the history.
    async fn next(&mut self) -> Option<Bytes> {
        loop {
            // Streams that have much to catch up on take turns, so that a crowd of them holds up nothing else.
            if self.is_behind && self.backlog.len() > 0 {
                self.api.catching_up.run(async {}).await;
            }
            let (mut events, fleet) = (Vec::new(), LazyLock::new(|| self.api.replica.store.stored().fleet));
            while events.len() < BYTES_PER_WRITE
                && let Some(next) = self.backlog.next()
            {
                if self.wants_groups || !next.is_of_a_group() {
                    self.api.event_texts.write(&next, &fleet, &mut events);
                    self.last_id = next.epoch();
                }
            }
            if !events.is_empty() {
                return Some(events.into());
            }
            if let Some(beginning) = &mut self.beginning {
                let batch: Vec<_> = beginning.take(|rest| rest.take(CHANGES_PER_WRITE).collect())?;
                // To resume from the last of those statuses would replay incidents that were over before the stream began.
                if self.beginning.take_if(|_| batch.is_empty()).is_some() && self.last_id < self.cursor {
                    return Some(format!("id: {}\n\n", self.cursor.0).into());
                }
                (self.is_behind, self.backlog) = (batch.len() == CHANGES_PER_WRITE, batch.into_iter());
                continue;
            }
            let changes = self.copy.borrow_and_update().history.after(self.cursor, CHANGES_PER_WRITE).ok()?;
            if let Some(last) = changes.last() {
                self.cursor = last.epoch();
                (self.is_behind, self.backlog) = (changes.len() == CHANGES_PER_WRITE, changes.into_iter());
                continue;
            }
            let replica = &self.api.replica;
            let mut in_touch = replica.in_touch.subscribe();
            // The flag lags a little behind a replica that has just come back.
            if !*in_touch.borrow() && replica.read_local(|_| ()).is_none() {
                return None;
            }
            tokio::select! {
                _ = self.copy.changed() => {}
                _ = in_touch.changed() => {}
                _ = self.heartbeats.tick() => return Some(Bytes::from_static(COMMENT)),
            }
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.api.metrics.streams.dec();
    }
}

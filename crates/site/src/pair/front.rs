//! Where a member's requests go: to its own engine, to its partner's, or for a moment nowhere.
//!
//! Only the active member answers a batch, so that it counts each refusal. Without one, the answer is to try again.
//! A batch that may have reached a log is never refused. Its connection is closed, unless its key makes it safe to send again.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Router, middleware};
use safezone_net::Scope;
use safezone_net::http::ApiError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use super::forward::{self, Forwarder, Relayed};
use super::links::Partner;
use super::message::Answer;
use super::standby_api::StandbyApi;
use crate::engine::Setting;
use crate::http::body::Room;
use crate::http::otlp_errors::as_status;
use crate::http::retries::IDEMPOTENCY_KEY;
use crate::shared::Shared;
use crate::watchdog;

/// How long requests wait for the pair to have an active member, before they get 503.
pub const HOLD: Duration = Duration::from_secs(3);

const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// Only a batch has a body of any size.
const MAX_OTHER_BODY_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub enum Route {
    /// There has been no way since then.
    Hold(Instant),
    Own(Own),
    Partner(Arc<Forwarder>),
}

/// The way to this member's engine.
#[derive(Clone)]
pub struct Own {
    pub router: Router,
    pub shared: Arc<Shared>,
    pub requests: TaskTracker,
    /// Gives up the requests that are under way.
    pub abandoned: CancellationToken,
}

pub struct Front {
    pub site: Arc<Setting>,
    pub route: watch::Sender<Route>,
    pub partner: Arc<Partner>,
    pub standby: Arc<StandbyApi>,
    room: Room,
}

impl Front {
    pub fn new(site: &Arc<Setting>, partner: Arc<Partner>) -> Self {
        let (route, room) =
            (watch::Sender::new(Route::Hold(Instant::now())), Room::new(site.args.limits().max_bytes));
        Self {
            site: site.clone(),
            route,
            partner: partner.clone(),
            standby: Arc::new(StandbyApi::new(&site.args.data, &site.pair_gauges, partner)),
            room,
        }
    }

    pub fn router(self: &Arc<Self>) -> Router {
        let batches =
            |path| self.site.security.require(Scope::Ingest, Router::new().route(path, post(relay_batch)));
        let logs = batches("/v1/logs").route_layer(middleware::from_fn(as_status));
        let relayed = batches("/v1/records").merge(logs).fallback(relay_other);
        let otherwise = relayed.with_state(self.clone()).merge(self.standby.router(&self.site.security));
        let front = self.clone();
        Router::new().fallback(move |request: Request| async move {
            let route = front.route.borrow().clone();
            match route {
                Route::Own(own) if request.uri().path() != "/readyz" || !watchdog::has_hung() => {
                    own.take(request).await
                }
                _ => otherwise.oneshot(request).await.into_response(),
            }
        })
    }

    /// Answers a request that the partner has forwarded. It is never sent back.
    pub async fn answer_partner(&self, request: Request) -> Answer {
        match self.next_route(&mut self.route.subscribe()).await {
            Some(Route::Own(own)) => Answer::of(own.take(request).await).await,
            _ => Answer::NotTaken,
        }
    }

    /// The route, once there is one. Nothing if there has been none for too long.
    async fn next_route(&self, routes: &mut watch::Receiver<Route>) -> Option<Route> {
        loop {
            let route = routes.borrow_and_update().clone();
            let Route::Hold(since) = route else { return Some(route) };
            timeout_at(since + HOLD, routes.changed()).await.ok()?.ok()?;
        }
    }

    async fn relay(&self, relayed: Relayed) -> Response {
        let (Relayed { request, unread }, mut has_hung_up) = (&relayed, false);
        let may_repeat = request.method != "POST"
            || request.headers.iter().any(|(name, value)| name == IDEMPOTENCY_KEY && !value.is_empty());
        let (mut routes, deadline, mut is_in_doubt) =
            (self.route.subscribe(), Instant::now() + 2 * HOLD, false);
        while Instant::now() < deadline
            && (may_repeat || !is_in_doubt)
            && let Some(route) = self.next_route(&mut routes).await
        {
            let response = match (route, relayed.clone()) {
                (Route::Partner(forwarder), request) => match ask(&forwarder, request, &mut routes).await {
                    Answer::Given { status, headers, body } => Some(forward::response(status, headers, body)),
                    // A partner that hangs up twice and stays active does not know that message, as during an upgrade.
                    Answer::InDoubt => match unread {
                        Some(unread) => std::mem::replace(&mut has_hung_up, true)
                            .then(|| ApiError::new(unread.status(), unread.to_string()).into_response()),
                        None => Some(in_doubt()),
                    },
                    Answer::NotTaken => None,
                },
                (Route::Own(own), request) => {
                    Some(own.take(request.into_http().expect("it was parsed before")).await)
                }
                (Route::Hold(_), _) => None,
            };
            match response {
                Some(response) if safezone_net::http::is_withheld(&response) => is_in_doubt = true,
                // A refusal would say that the first attempt has not counted either.
                Some(response) if is_in_doubt && !response.status().is_success() => break,
                Some(response) => return response,
                None => {}
            }
            sleep(RETRY_PAUSE).await;
        }
        if is_in_doubt { in_doubt() } else { ApiError::unavailable(self.standby.trouble()).into_response() }
    }
}

/// Gives up if the route changes, as it does when the partner falls silent.
async fn ask(forwarder: &Forwarder, request: Relayed, routes: &mut watch::Receiver<Route>) -> Answer {
    let channel = tokio::select! {
        channel = forwarder.connect() => channel,
        _ = routes.changed() => None,
    };
    let Some(channel) = channel else { return Answer::NotTaken };
    tokio::select! {
        biased;
        answer = forwarder.call(channel, request) => answer,
        _ = routes.changed() => Answer::InDoubt,
    }
}

impl Own {
    async fn take(self, request: Request) -> Response {
        let _under_way = self.requests.token();
        tokio::select! {
            biased;
            response = self.router.oneshot(request) => response.into_response(),
            () = self.abandoned.cancelled() => in_doubt(),
        }
    }
}

fn in_doubt() -> Response {
    ApiError::unavailable("the batch may be in the log").withheld().into_response()
}

async fn relay_batch(State(front): State<Arc<Front>>, request: Request) -> Response {
    let (head, body) = request.into_parts();
    let (body, _room) = match front.room.read(body).await {
        Ok((body, room)) => (Ok(axum::body::Bytes::copy_from_slice(&body.bytes)), Some(room)),
        Err(unread) => (Err(unread), None),
    };
    front.relay(Relayed::new(&head, body)).await
}

async fn relay_other(State(front): State<Arc<Front>>, request: Request) -> Result<Response, ApiError> {
    let (head, body) = request.into_parts();
    let body = axum::body::to_bytes(body, MAX_OTHER_BODY_BYTES).await;
    let body = body.map_err(|error| ApiError::bad_request(format!("cannot read the body: {error}")))?;
    Ok(front.relay(Relayed::new(&head, Ok(body))).await)
}

//! Where a member's requests go: to its own engine, to its partner's, or for a moment nowhere.
//!
//! A batch that may have reached a log is never refused. Its connection is closed, unless its key makes it safe to send again.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use safezone_net::Scope;
use safezone_net::http::ApiError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use super::forward::{self, Forwarder};
use super::links::Partner;
use super::message::{self, Answer};
use super::standby_api::StandbyApi;
use crate::engine::Setting;
use crate::http::body::{Room, Unread};
use crate::http::retries::IDEMPOTENCY_KEY;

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
            partner,
            standby: Arc::new(StandbyApi::new(&site.args.data, &site.pair_gauges)),
            room,
        }
    }

    pub fn router(self: &Arc<Self>) -> Router {
        let batches =
            Router::new().route("/v1/records", post(relay_batch)).route("/v1/logs", post(relay_batch));
        let relayed = self.site.security.require(Scope::Ingest, batches).fallback(relay_other);
        let otherwise = relayed.with_state(self.clone()).merge(self.standby.router(&self.site.security));
        let front = self.clone();
        Router::new().fallback(move |request: Request| async move {
            let route = front.route.borrow().clone();
            match route {
                Route::Own(own) => own.take(request).await,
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

    async fn relay(&self, request: message::Request) -> Response {
        let may_repeat = request.method != "POST"
            || request.headers.iter().any(|(name, value)| name == IDEMPOTENCY_KEY && !value.is_empty());
        let (mut routes, deadline, mut is_in_doubt) =
            (self.route.subscribe(), Instant::now() + 2 * HOLD, false);
        while Instant::now() < deadline
            && (may_repeat || !is_in_doubt)
            && let Some(route) = self.next_route(&mut routes).await
        {
            let response = match (route, request.clone()) {
                (Route::Partner(forwarder), request) => match ask(&forwarder, request, &mut routes).await {
                    Answer::Given { status, headers, body } => Some(forward::response(status, headers, body)),
                    Answer::InDoubt => Some(in_doubt()),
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
async fn ask(
    forwarder: &Forwarder,
    request: message::Request,
    routes: &mut watch::Receiver<Route>,
) -> Answer {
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

async fn relay_batch(State(front): State<Arc<Front>>, request: Request) -> Result<Response, ApiError> {
    let (head, body) = request.into_parts();
    let (body, _room) = front.room.read(body).await.map_err(|unread| {
        let status = match unread {
            Unread::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Unread::NoRoom => StatusCode::TOO_MANY_REQUESTS,
            Unread::TooSlow | Unread::BrokeOff(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        ApiError::new(status, unread.to_string())
    })?;
    let request = message::Request::new(&head, axum::body::Bytes::copy_from_slice(&body.bytes));
    drop(body);
    Ok(front.relay(request).await)
}

async fn relay_other(State(front): State<Arc<Front>>, request: Request) -> Result<Response, ApiError> {
    let (head, body) = request.into_parts();
    let body = axum::body::to_bytes(body, MAX_OTHER_BODY_BYTES).await;
    let body = body.map_err(|error| ApiError::bad_request(format!("cannot read the body: {error}")))?;
    Ok(front.relay(message::Request::new(&head, body)).await)
}

//! An HTTP server on which no client can hold anything for long.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::middleware::{map_request, map_response};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{LocalPoolHandle, TaskTracker};

use super::body::bound_stalls;
use super::error::Withheld;
use super::origin;
use super::unread::{self, ANSWERS_BYTES, Unread};
use crate::Security;
use crate::outgoing::IDLE_TIMEOUT;
use crate::socket::{self, Accepted, Port};

const MAX_CONNECTIONS: usize = 4096;

/// A connection keeps its read buffer for as long as it lives, and by default that grows to 400 KiB.
const BUFFER_BYTES: usize = 64 << 10;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// How long requests may run on after shutdown begins. Event streams never end by themselves.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A bound HTTP port.
#[derive(Debug)]
pub struct Server {
    port: Port,
    security: Security,
    threads: Option<LocalPoolHandle>,
}

impl Server {
    /// Binds the port. Call it inside a runtime.
    pub fn bind(address: SocketAddr, security: &Security) -> anyhow::Result<Self> {
        Ok(Self {
            port: Port::bind(address, security, MAX_CONNECTIONS)?,
            security: security.clone(),
            threads: None,
        })
    }

    /// Serves on so many threads of its own, and keeps each connection on the one that had the fewest.
    ///
    /// A runtime whose threads steal work wakes another of them for each piece of a body, which then finds nothing to do.
    #[must_use]
    pub fn with_threads(self, threads: usize) -> Self {
        Self { threads: Some(LocalPoolHandle::new(threads)), ..self }
    }

    /// The address that was bound.
    pub fn local_addr(&self) -> SocketAddr {
        self.port.address
    }

    /// The same, as a URL.
    pub fn url(&self) -> String {
        format!("{}://{}", self.security.scheme(), self.port.address)
    }

    /// Serves until `shutdown`, and then lets running requests finish.
    pub async fn serve(self, router: Router, shutdown: CancellationToken) {
        let has_certificate = self.security.scheme() == "https";
        let check_origin = move |request| std::future::ready(origin::check(request, has_certificate));
        let router = router.layer(map_request(bound_stalls)).layer(map_request(check_origin));
        let router = router.layer(map_response(super::error::explain_unrouted));
        let answers = Unread::new(ANSWERS_BYTES);
        let router = router.layer(map_response(move |response| unread::bound(answers.clone(), response)));
        let (connections, pipelined) = (TaskTracker::new(), Arc::new(Mutex::new(())));
        while let Some(accepted) = shutdown.run_until_cancelled(self.port.accept()).await {
            let remote = accepted.remote;
            let (security, router, shutdown) = (self.security.clone(), router.clone(), shutdown.clone());
            let pipelined = pipelined.clone();
            let (lost, threads) = (accepted.seat.lost.clone(), self.threads.clone());
            let talk = |accepted| async move {
                lost.run_until_cancelled(converse(accepted, security, router, pipelined, shutdown))
                    .await
                    .unwrap_or(Ok(()))
            };
            connections.spawn(async move {
                let outcome = match threads {
                    Some(threads) => {
                        let task =
                            threads.spawn_pinned(async || talk(accepted.move_to_this_runtime()?).await);
                        task.await.unwrap_or_else(|error| Err(error.into()))
                    }
                    None => talk(accepted).await,
                };
                if let Err(error) = outcome {
                    tracing::debug!(%remote, %error, "an HTTP connection failed");
                }
            });
        }
        drop(self.port);
        connections.close();
        connections.wait().await;
    }
}

/// A request that was sent before the last one's answer waits for a turn that all such `pipelined` ones share. Otherwise a
/// client that asks one thing at a time would wait for many requests of every other connection.
async fn converse(
    accepted: Accepted,
    security: Security,
    router: Router,
    pipelined: Arc<Mutex<()>>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let (tcp, seat) = (accepted.tcp, Arc::new(accepted.seat));
    if security.scheme() == "http" {
        seat.prove();
    }
    socket::tune(&tcp, IDLE_TIMEOUT)?;
    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, security.accept_http(tcp));
    let Some(stream) = shutdown.run_until_cancelled(handshake).await else { return Ok(()) };
    let router = TowerToHyperService::new(router);
    // Whether it has answered in this poll of the connection, so that the client has had no time to ask again.
    let has_answered = Arc::new(AtomicBool::new(false));
    // hyper writes nothing for a service that fails, and closes the connection.
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(Arc::downgrade(&seat));
        let turns = has_answered.load(Relaxed).then(|| pipelined.clone());
        let (response, has_answered) = (router.call(request), has_answered.clone());
        async move {
            if let Some(turns) = turns {
                let _turn = turns.lock().await;
                // The runtime looks at its sockets first.
                tokio::task::yield_now().await;
            }
            let Ok(response) = response.await;
            has_answered.store(true, Relaxed);
            match response.extensions().get::<Withheld>() {
                Some(Withheld) => Err("the answer was withheld"),
                None => Ok(response),
            }
        }
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .max_buf_size(BUFFER_BYTES)
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(stream??), service)
    );
    let serving = std::future::poll_fn(|context| {
        has_answered.store(false, Relaxed);
        connection.as_mut().poll(context)
    });
    if let Some(outcome) = shutdown.run_until_cancelled(serving).await {
        return outcome.map_err(io::Error::other);
    }
    connection.as_mut().graceful_shutdown();
    tokio::time::timeout(DRAIN_TIMEOUT, connection).await?.map_err(io::Error::other)
}

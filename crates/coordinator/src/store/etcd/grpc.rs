//! One etcd member, through gRPC. All calls to it share one HTTP/2 connection.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::{BufMut, Bytes};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use prost::Message;
use reqwest::header::{CONTENT_TYPE, HeaderMap, TE};
use reqwest::tls::TlsInfo;
use safezone_net::{NodeClient, now};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::messages::{
    CompactionRequest, Header, RangeRequest, RangeResponse, RequestOp, TxnRequest, TxnResponse, WatchRequest,
};

/// Nobody waits this long for an answer. It only bounds how many hung calls there can be.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A connection on which nothing gets through for this long is replaced, as TCP's own retries back off to minutes.
const CONNECTION_PATIENCE: Duration = Duration::from_secs(2);

/// Room for a page of large records, so that a distant member need not wait for the window to open.
const WINDOW_BYTES: u32 = 8 << 20;

/// A gRPC message follows a byte that says whether it is compressed, and its length in four.
const PREFIX_BYTES: usize = 5;

/// Why a call gave no answer.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Another member, or this one a moment later, may answer.
    #[error(transparent)]
    Transient(#[from] anyhow::Error),
    /// Every member would refuse this request in the same way.
    #[error("{0}")]
    Permanent(String),
}

#[derive(Clone)]
pub struct Member {
    pub url: String,
    http: NodeClient,
    /// Its last round trip, in microseconds. The largest value stands for a member that did not answer.
    round_trip_us: Arc<AtomicU64>,
    /// The Raft term of its last answer, and since when on the steady clock it has answered in that term.
    raft_term: Arc<Mutex<Option<(u64, u64)>>>,
    /// What it last showed of itself in a TLS handshake.
    tls: watch::Sender<Option<TlsInfo>>,
}

/// The settings of the client that members are called with.
pub fn settings(builder: reqwest::ClientBuilder) -> reqwest::ClientBuilder {
    #[cfg(target_os = "linux")]
    let builder = builder.tcp_user_timeout(CONNECTION_PATIENCE);
    builder
        .http2_prior_knowledge()
        .tls_info(true)
        .http2_initial_stream_window_size(WINDOW_BYTES)
        .http2_initial_connection_window_size(WINDOW_BYTES)
        .connect_timeout(CONNECTION_PATIENCE / 2)
}

impl Member {
    pub fn new(url: &str, http: NodeClient) -> Self {
        Self {
            url: url.trim_end_matches('/').to_owned(),
            http,
            round_trip_us: Arc::new(u64::MAX.into()),
            raft_term: Arc::default(),
            tls: watch::Sender::new(None),
        }
    }

    /// When the certificate that it last showed ends, in Unix seconds.
    pub fn certificate_end(&self) -> Option<i64> {
        let tls = self.tls.borrow();
        let (_, certificate) = x509_parser::parse_x509_certificate(tls.as_ref()?.peer_certificate()?).ok()?;
        Some(certificate.validity().not_after.timestamp())
    }

    pub fn round_trip_us(&self) -> u64 {
        self.round_trip_us.load(Ordering::Relaxed)
    }

    /// Notes how long it took to answer from its own data, or that it did not answer.
    pub fn note_round_trip(&self, took: Option<Duration>) {
        let micros = took.and_then(|took| took.as_micros().try_into().ok());
        self.round_trip_us.store(micros.unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    pub async fn range(&self, request: &RangeRequest) -> Result<RangeResponse, Failure> {
        let found: RangeResponse = self.call("KV/Range", request).await?;
        self.note_header(found.header.as_ref());
        Ok(found)
    }

    fn note_header(&self, header: Option<&Header>) {
        let (term, mut known) = (header.map_or(0, |header| header.raft_term), self.raft_term());
        *known = known.filter(|(known, _)| *known == term).or(Some((term, now().steady_ms)));
    }

    /// Since when, on the steady clock, it has been seen to run in one Raft term.
    pub fn stable_since_ms(&self) -> u64 {
        self.raft_term().map_or(now().steady_ms, |(_, since_ms)| since_ms)
    }

    /// It may be restarting, and on an old disk it could come to the same Raft term again.
    pub fn note_lost(&self) {
        self.note_round_trip(None);
        *self.raft_term() = None;
    }

    fn raft_term(&self) -> MutexGuard<'_, Option<(u64, u64)>> {
        self.raft_term.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub async fn txn(&self, request: &TxnRequest) -> Result<TxnResponse, Failure> {
        let answer: TxnResponse = self.call("KV/Txn", request).await?;
        self.note_header(answer.header.as_ref());
        Ok(answer)
    }

    /// Deletes keys. A full etcd 3.4 rejects any transaction, and takes only plain deletions.
    pub async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let success = keys.iter().cloned().map(RequestOp::delete).collect();
        let one = async |key: String| self.call::<()>("KV/DeleteRange", &RangeRequest::of(key)).await;
        match self.txn(&TxnRequest { success, ..TxnRequest::default() }).await {
            Err(Failure::Permanent(_)) => try_join_all(keys.iter().cloned().map(&one)).await.map(drop),
            outcome => outcome.map(drop),
        }
    }

    /// A call that it answers from its memory, however slow its disk is. Even a stale read waits for a sync.
    pub async fn ping(&self) -> Result<(), Failure> {
        self.call("Cluster/MemberList", &()).await
    }

    pub async fn compact(&self, revision: i64) -> Result<(), Failure> {
        self.call("KV/Compact", &CompactionRequest { revision }).await
    }

    /// A response that has a chunk once the watch has begun, and then another after each write to `key`.
    ///
    /// The watch ends when both it and the guard are dropped. The connection keeps a call open for as long as its request
    /// has not ended, even with nobody to read the response. See `a_watch_that_is_replaced_ends_in_etcd_too`.
    pub async fn watch(&self, key: String) -> Result<(reqwest::Response, DropGuard), Failure> {
        let (first, unwanted) =
            (Ok::<_, std::io::Error>(frame(&WatchRequest::of(key))?), CancellationToken::new());
        let guard = unwanted.clone().drop_guard();
        let body = stream::iter([first]).chain(stream::pending().take_until(unwanted.cancelled_owned()));
        let sending = timeout(CALL_TIMEOUT, self.send("Watch/Watch", reqwest::Body::wrap_stream(body)));
        Ok((sending.await.context("it does not answer")??, guard))
    }

    async fn call<T: Message + Default>(&self, method: &str, request: &impl Message) -> Result<T, Failure> {
        let call = async {
            let response = self.send(method, frame(request)?.into()).await?;
            let body = reqwest::Body::from(response).collect().await.context("the answer was cut short")?;
            self.check_status(body.trailers().context("the answer has no gRPC status")?)?;
            let mut bytes = body.to_bytes();
            let message = bytes.split_off(PREFIX_BYTES.min(bytes.len()));
            Ok(T::decode(message).context("the answer is not etcd's")?)
        };
        timeout(CALL_TIMEOUT, call).await.with_context(|| format!("{} does not answer", self.url))?
    }

    async fn send(&self, method: &str, body: reqwest::Body) -> Result<reqwest::Response, Failure> {
        let request = self.http.request(reqwest::Method::POST, format!("{}/etcdserverpb.{method}", self.url));
        let request = request.header(CONTENT_TYPE, "application/grpc").header(TE, "trailers").body(body);
        let response = request.send().await.and_then(reqwest::Response::error_for_status);
        let mut response = response.map_err(anyhow::Error::from)?;
        self.tls.send_replace(response.extensions_mut().remove());
        // A call that fails at once has its status among the headers.
        self.check_status(response.headers())?;
        Ok(response)
    }

    fn check_status(&self, headers: &HeaderMap) -> Result<(), Failure> {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let (code, message) = (text("grpc-status").unwrap_or("0"), text("grpc-message").unwrap_or_default());
        let complaint = || format!("{} answered \"{message}\" (gRPC status {code})", self.url);
        match code {
            "0" => Ok(()),
            // Resource exhausted also covers a member that is behind in applying entries.
            "8" if message.contains("too many requests") => Err(anyhow!(complaint()).into()),
            // Invalid argument, permission denied, resource exhausted, out of range, unimplemented, unauthenticated.
            "3" | "7" | "8" | "11" | "12" | "16" => Err(Failure::Permanent(complaint())),
            _ => Err(anyhow!(complaint()).into()),
        }
    }
}

fn frame(message: &impl Message) -> Result<Bytes, Failure> {
    let length = u32::try_from(message.encoded_len());
    let length = length.map_err(|_| Failure::Permanent("the request is too large for gRPC".into()))?;
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + message.encoded_len());
    bytes.put_u8(0);
    bytes.put_u32(length);
    message.encode(&mut bytes).context("cannot encode the request")?;
    Ok(bytes.into())
}

//! A client for the API that moves between replicas, and rides out a failover.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqwest::header::IF_MATCH;
use reqwest::{RequestBuilder, Response, StatusCode};
use safezone_net::{ClientArgs, ClientError};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::json::{
    Applied, CURRENT_THROUGH, ExplainRequest, Explanation, FleetChange, FleetVersion, Preview,
    PreviewRequest, QueryAnswer, QueryRequest, Retirement, RuleStatus, Sources, TableEdit,
};

/// How long to keep asking: several failovers' worth.
const PATIENCE: Duration = Duration::from_secs(10);

/// How long a replica may take to read, and to make a change. One that takes longer is paused or cut off.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(6);
const TABLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A stream has a comment twice a second, so one that is silent for this long is lost.
const STREAM_SILENCE: Duration = Duration::from_millis(1200);

/// With another replica to go to, it is given up sooner: a leader that is paused as it commits an alert leaves only 1.2 s of the 3.
const STREAM_SILENCE_AMONG_SEVERAL: Duration = Duration::from_millis(800);

/// If a replica has not opened a stream after this long, the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(200);

const RETRY: Duration = Duration::from_millis(50);

/// How much longer an edit of this size may take. Coordinators that are 70 ms apart store about a megabyte a second.
pub(crate) fn time_to_store(bytes: usize) -> Duration {
    Duration::from_micros(4 * bytes as u64)
}

/// A client for one or more replicas.
pub struct Client {
    replicas: Vec<safezone_net::Client>,
    failures: AtomicUsize,
    end_incidents: bool,
}

impl Client {
    /// A client for the replicas in `--url`, which are separated by commas.
    pub fn new(args: &ClientArgs) -> anyhow::Result<Self> {
        let replicas = args.url.split(',').map(|url| ClientArgs { url: url.into(), ..args.clone() }.client());
        Ok(Self {
            replicas: replicas.collect::<Result<_, _>>()?,
            failures: AtomicUsize::new(0),
            end_incidents: false,
        })
    }

    /// Fetches one of the documents in [`crate::json`].
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.call(READ_TIMEOUT, |replica| replica.get(path)).await
    }

    /// The same for one that the leader may have to ask the sites for.
    pub async fn ask<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.call(CHANGE_TIMEOUT, |replica| replica.post(path)).await
    }

    /// Has the sites split a rule's window.
    pub async fn explain(&self, rule: &str, request: &ExplainRequest) -> Result<Explanation, ClientError> {
        let rule = String::from_iter(form_urlencoded::byte_serialize(rule.as_bytes()));
        let path = format!("/v1/rules/{rule}/explain");
        self.call(crate::query::TIMEOUT, |replica| replica.post(&path).json(request)).await
    }

    /// Asks the sites a question about their records.
    pub async fn query(&self, request: &QueryRequest) -> Result<QueryAnswer, ClientError> {
        self.call(crate::query::TIMEOUT, |replica| replica.post("/v1/query").json(request)).await
    }

    /// What each of a file's rules would find now. Once it has begun, it waits for its token's budget.
    pub async fn preview(&self, namespace: Option<&str>, file: &str) -> Result<Preview, ClientError> {
        let (file, namespace) = (Some(file.to_owned()), namespace.map(str::to_owned));
        let (mut request, mut rules) = (PreviewRequest { file, namespace, ..Default::default() }, Vec::new());
        loop {
            match self.call(crate::query::TIMEOUT, |replica| replica.post("/v1/preview").json(&request)).await
            {
                Ok(Preview { rules: more, warnings, next }) => {
                    rules.extend(more);
                    let Some(next) = next else { return Ok(Preview { rules, warnings, next }) };
                    request.skip = next;
                }
                Err(ClientError::Refused { status: StatusCode::TOO_MANY_REQUESTS, .. })
                    if request.skip > 0 =>
                {
                    sleep(Duration::from_secs(1)).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Makes a file's rules the running ones, or only compares them.
    pub async fn apply(&self, source: &str, dry_run: bool) -> Result<Applied, ClientError> {
        let path = format!("/v1/config?dry_run={dry_run}{}", self.consent());
        self.edit(|replica| replica.put(&path).body(source.to_owned())).await
    }

    /// If `end_incidents`, its edits of the rules may leave a rule with no site although that has open incidents.
    #[must_use]
    pub fn ending_incidents(self, end_incidents: bool) -> Self {
        Self { end_incidents, ..self }
    }

    fn consent(&self) -> &'static str {
        if self.end_incidents { "&end_incidents=true" } else { "" }
    }

    /// Compares a file with a namespace's rules. Given the version that it `replaces`, it also applies the file, and is
    /// refused if that namespace has changed since.
    pub async fn apply_to(
        &self,
        namespace: Option<&str>,
        source: &str,
        replaces: Option<u64>,
    ) -> Result<Applied, ClientError> {
        let namespace = namespace.map(|name| format!("&namespace={name}")).unwrap_or_default();
        let path = format!("/v1/config?dry_run={}{namespace}{}", replaces.is_none(), self.consent());
        let version = replaces.map_or("*".into(), |version| format!("\"{version}\""));
        self.edit(|replica| replica.put(&path).header(IF_MATCH, &version).body(source.to_owned())).await
    }

    /// Replaces a table with a CSV file, or only compares them.
    pub async fn apply_table(&self, name: &str, csv: Bytes, dry_run: bool) -> Result<TableEdit, ClientError> {
        let path = format!("/v1/tables/{name}?dry_run={dry_run}");
        self.edit_bulk(csv.len(), |replica| replica.put(&path).body(csv.clone())).await
    }

    /// Removes a table.
    pub async fn remove_table(&self, name: &str) -> Result<TableEdit, ClientError> {
        self.edit(|replica| replica.delete(&format!("/v1/tables/{name}"))).await
    }

    /// A table as a CSV file.
    pub async fn table(&self, name: &str) -> Result<Bytes, ClientError> {
        let request = |replica: &safezone_net::Client| replica.get(&format!("/v1/tables/{name}"));
        self.call_for(TABLE_TIMEOUT, request, Response::bytes).await
    }

    /// Changes the fleet: its members, their labels or their maintenance.
    pub async fn change_fleet(&self, change: &FleetChange) -> Result<FleetVersion, ClientError> {
        self.edit(|replica| replica.post("/v1/sites").json(change)).await
    }

    /// The sources of every site, or of one.
    pub async fn sources(&self, site: Option<&str>) -> Result<Sources, ClientError> {
        let query = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(site.map(|it| ("site", it)))
            .finish();
        self.get(&format!("/v1/sources?{query}")).await
    }

    /// Has a site stop waiting for some of its sources.
    pub async fn retire_sources(&self, retirement: &Retirement) -> Result<Retirement, ClientError> {
        self.edit(|replica| replica.post("/v1/sources/retire").json(retirement)).await
    }

    /// The changes after an epoch. With none, each rule's current status comes first.
    pub fn events(&self, after: Option<u64>) -> Events<'_> {
        let (response, unread, changes) = Default::default();
        Events { client: self, after, current_through: None, response, unread, changes, lost: false }
    }

    async fn edit<T: DeserializeOwned>(
        &self,
        request: impl Fn(&safezone_net::Client) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        self.edit_bulk(0, request).await
    }

    /// Every attempt has the same key, so the edit is made once even if an answer is lost.
    async fn edit_bulk<T: DeserializeOwned>(
        &self,
        bytes: usize,
        request: impl Fn(&safezone_net::Client) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        let key = format!("{:032x}", rand::random::<u128>());
        self.call(CHANGE_TIMEOUT + time_to_store(bytes), |replica| {
            request(replica).header("idempotency-key", &key)
        })
        .await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        attempt_timeout: Duration,
        request: impl Fn(&safezone_net::Client) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        self.call_for(attempt_timeout, request, Response::json).await
    }

    /// Every call of the API may be repeated, so this repeats it until there is a definite answer.
    async fn call_for<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        attempt_timeout: Duration,
        request: impl Fn(&safezone_net::Client) -> RequestBuilder,
        read: impl Fn(Response) -> F,
    ) -> Result<T, ClientError> {
        let deadline = Instant::now() + PATIENCE.max(attempt_timeout);
        let mut alone_and_first = self.replicas.len() == 1;
        loop {
            let replica = self.replica();
            let attempt = async {
                let response = replica.send(request(replica).timeout(attempt_timeout)).await?;
                let url = replica.url().to_owned();
                read(response).await.map_err(|source| ClientError::Unreachable { url, source })
            };
            match attempt.await {
                // With nobody there at all, the address is more likely wrong than the replica restarting.
                Err(error) if alone_and_first && is_absent(&error) => return Err(error),
                Err(error) if is_passing(&error) && Instant::now() < deadline => self.move_on().await,
                outcome => return outcome,
            }
            alone_and_first = false;
        }
    }

    fn replica(&self) -> &safezone_net::Client {
        &self.replicas[self.failures.load(Ordering::Relaxed) % self.replicas.len()]
    }

    async fn move_on(&self) {
        self.failures.fetch_add(1, Ordering::Relaxed);
        sleep(RETRY).await;
    }
}

/// Adds to the error of an edit that it may have been made all the same, unless it was refused outright.
pub fn with_doubt(error: ClientError) -> anyhow::Error {
    if !is_passing(&error) {
        return error.into();
    }
    anyhow::Error::new(error)
        .context("the change may or may not have been made; GET /v1/edits lists those that were")
}

fn is_absent(error: &ClientError) -> bool {
    matches!(error, ClientError::Unreachable { source, .. } if source.is_connect())
}

/// Whether asking again may help. A 502 or a 504 is what a proxy says for a replica that is dead or paused.
pub fn is_passing(error: &ClientError) -> bool {
    match error {
        ClientError::Unreachable { .. } => true,
        ClientError::Refused { status, .. } => matches!(
            *status,
            StatusCode::BAD_GATEWAY | StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT
        ),
    }
}

/// What following the changes brings.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The next change.
    Change(Box<RuleStatus>),
    /// No replica is streaming, so the last status may be stale.
    ContactLost,
    /// A replica is streaming again.
    ContactRegained,
    /// Some changes are no longer retained. Each rule's current status comes next.
    HistoryGone,
}

/// One stream of changes, over any number of connections.
pub struct Events<'a> {
    client: &'a Client,
    after: Option<u64>,
    /// While a fresh stream's first statuses are arriving, the epoch that they are current at.
    ///
    /// They are given out only once all have come. To resume after one of them would replay incidents that were over
    /// before the stream began.
    current_through: Option<u64>,
    /// Read, and not yet given out.
    changes: VecDeque<RuleStatus>,
    response: Option<Response>,
    unread: BytesMut,
    /// Whether every replica has been tried in vain.
    lost: bool,
}

impl Events<'_> {
    /// The next event, however long that takes. Fails only if asking again cannot help.
    pub async fn next(&mut self) -> anyhow::Result<Event> {
        loop {
            self.read_lines()?;
            if let Some(change) = self.changes.pop_front_if(|_| self.current_through.is_none()) {
                return Ok(Event::Change(Box::new(change)));
            }
            if let Some(response) = &mut self.response {
                // A stream that is still beginning would have to begin again.
                let can_resume = self.client.replicas.len() > 1 && self.current_through.is_none();
                let silence = if can_resume { STREAM_SILENCE_AMONG_SEVERAL } else { STREAM_SILENCE };
                if let Ok(Ok(Some(chunk))) = timeout(silence, response.chunk()).await {
                    self.unread.extend_from_slice(&chunk);
                    continue;
                }
                (self.response, self.unread, self.changes, self.current_through) = Default::default();
                self.client.move_on().await;
            }
            if let Some(event) = self.connect().await? {
                return Ok(event);
            }
        }
    }

    /// The changes that come next. After a fresh stream's first, they include all the rest that it began with.
    pub fn coming(&self) -> impl Iterator<Item = &RuleStatus> {
        self.changes.iter()
    }

    fn read_lines(&mut self) -> anyhow::Result<()> {
        while let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
            let line = self.unread.split_to(end + 1);
            if let Some(data) = line.strip_prefix(b"data:") {
                let change: RuleStatus = serde_json::from_slice(data)?;
                self.current_through.take_if(|through| change.epoch > *through);
                if self.current_through.is_none() {
                    self.after = Some(change.epoch);
                }
                self.changes.push_back(change);
            } else if line.starts_with(b":") {
                // No comment comes while there is anything else to send.
                self.after = self.current_through.take().or(self.after);
            }
        }
        Ok(())
    }

    /// Asks the replicas in turn, until one opens a stream or each has failed. One that is paused or cut off holds up no other.
    async fn connect(&mut self) -> Result<Option<Event>, ClientError> {
        let (Client { replicas, failures, .. }, after) = (self.client, self.after);
        let ask = async |index: usize| {
            let mut request = replicas[index].get("/v1/events");
            if let Some(epoch) = after {
                request = request.header("last-event-id", epoch);
            }
            (index, timeout(STREAM_SILENCE, replicas[index].send(request)).await)
        };
        let (mut attempts, mut awaited, mut failed) =
            (FuturesUnordered::new(), BTreeSet::new(), BTreeSet::new());
        while failed.len() < replicas.len() {
            let first = failures.load(Ordering::Relaxed);
            let mut in_turn = (first..first + replicas.len()).map(|turn| turn % replicas.len());
            if let Some(index) = in_turn.find(|index| awaited.insert(*index)) {
                failures.store(index, Ordering::Relaxed);
                attempts.push(ask(index));
            }
            if let Ok(Some((index, outcome))) = timeout(HEAD_START, attempts.next()).await {
                awaited.remove(&index);
                match outcome {
                    Ok(Ok(response)) => {
                        failures.store(index, Ordering::Relaxed);
                        let through = response.headers().get(CURRENT_THROUGH);
                        self.current_through = through.and_then(|epoch| epoch.to_str().ok()?.parse().ok());
                        self.response = Some(response);
                        return Ok(std::mem::take(&mut self.lost).then_some(Event::ContactRegained));
                    }
                    Ok(Err(ClientError::Refused { status: StatusCode::GONE, .. })) => {
                        failures.store(index, Ordering::Relaxed);
                        self.after = None;
                        return Ok(Some(Event::HistoryGone));
                    }
                    Ok(Err(error)) if !is_passing(&error) => return Err(error),
                    Ok(Err(_)) | Err(_) => _ = failed.insert(index),
                }
            }
            self.client.move_on().await;
        }
        Ok((!std::mem::replace(&mut self.lost, true)).then_some(Event::ContactLost))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// The first replica is paused: its kernel takes the connection, and nothing answers. The second must be asked while the
    /// first is still awaited.
    #[tokio::test]
    async fn a_silent_replica_does_not_keep_a_stream_from_the_next() {
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (paused, sound) = (bind().await, bind().await);
        let urls = [&paused, &sound].map(|it| format!("http://{}", it.local_addr().unwrap()));
        let client = Client::new(&ClientArgs::plain(urls.join(","))).unwrap();
        let replicas = async {
            let (mut first, _) = paused.accept().await.unwrap();
            let (mut second, _) = tokio::select! {
                biased;
                _ = async { first.read_to_end(&mut Vec::new()).await } => panic!("the client waited until it gave up"),
                accepted = sound.accept() => accepted.unwrap(),
            };
            assert!(second.read(&mut [0; 1024]).await.unwrap() > 0);
            second.write_all(b"HTTP/1.1 410 Gone\r\ncontent-length: 0\r\n\r\n").await.unwrap();
            (first, second)
        };
        let mut events = client.events(Some(1));
        let (event, _links) = tokio::join!(events.next(), replicas);
        assert_eq!(event.unwrap(), Event::HistoryGone);
    }

    /// The URL of a server that answers every request with this status, and the body `7`.
    async fn answering(status: StatusCode) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server = axum::Router::new().fallback(async move || (status, "7"));
        tokio::spawn(axum::serve(listener, server).into_future());
        url
    }

    #[tokio::test]
    async fn a_proxy_whose_replica_is_dead_is_passed_over() {
        for status in [StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT] {
            let dead = answering(status).await;
            let before = |next: String| Client::new(&ClientArgs::plain(format!("{dead},{next}"))).unwrap();
            assert_eq!(before(answering(StatusCode::OK).await).get::<u8>("/").await.unwrap(), 7);
            let client = before(answering(StatusCode::GONE).await);
            assert_eq!(client.events(Some(1)).next().await.unwrap(), Event::HistoryGone);
        }
    }
}

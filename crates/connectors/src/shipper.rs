//! What a connector says of itself, as a source of its site. docs/reference/sources.md has the parameters.

use std::time::Duration;

use anyhow::ensure;
use reqwest::{RequestBuilder, Response, StatusCode};
use safezone_net::{Client, ClientArgs, ClientError};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::clock::{BATCH_MS, Clock};

const MAX_NAME_BYTES: usize = 256;
/// How long a connector tries to finish its work once it is told to stop.
pub const FAREWELL: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(500);
/// How long a member of a pair has to answer before the other is tried. It doubles each time that both have failed.
const MEMBER_TIMEOUT: Duration = Duration::from_millis(1_500);
const MAX_ANSWER_BYTES: usize = 1 << 20;

/// The flags that both connectors have.
#[derive(Clone, Debug, clap::Args)]
pub struct SourceArgs {
    /// What the site and its tickets call this source. The default is made of the host's name and of what it reads
    #[arg(long, env = "SAFEZONE_SOURCE_NAME")]
    pub name: Option<String>,
    /// On SIGTERM, tell the site that this source is leaving, so that it is retired with no ticket unless it comes back.
    /// Use it for servers that come and go, as under an autoscaler
    #[arg(long, env = "SAFEZONE_RETIRE_ON_STOP", value_parser = clap::builder::BoolishValueParser::new())]
    pub retire_on_stop: bool,
    #[command(flatten)]
    pub site: ClientArgs,
}

/// What one request says: the site then has all of the source's input from `from_ms` to `to_ms`. Its batch is
/// dated by `to_ms`. An interval that no request covers is a hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice {
    pub from_ms: u64,
    pub to_ms: u64,
    pub health: Health,
    /// Some input since then is lost. No rule is SAFE for a lease after the site hears of that.
    pub lost_since_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Up,
    /// It cannot read its input.
    Down,
    Stopping {
        is_leaving: bool,
    },
}

impl Notice {
    /// One that dates its batch, and covers nothing.
    pub fn at(to_ms: u64, health: Health) -> Self {
        Self { from_ms: to_ms, to_ms, health, lost_since_ms: None }
    }
}

/// The site has later batches than a saved state knows of.
pub struct Outrun {
    pub last_batch: u32,
    /// When the last of them can have been sent. None if their sender is still running, so that this is its clone.
    pub until_ms: Option<u64>,
}

pub struct Shipper {
    /// The site's addresses. The first is in use.
    members: Vec<Client>,
    /// How many calls in a row have had no answer.
    failures: u32,
    pub clock: Clock,
    pub name: String,
    /// The name that it had before, until the site has heard of that.
    pub replaces: Option<String>,
    /// Tells this process from any other holder of its name.
    pub id: u64,
    /// The id of the process that saved the state which this one began with.
    follows: Option<u64>,
    /// How often it speaks, and by how much its coverage trails.
    pub every_ms: u64,
    /// The second of those.
    pub trail_ms: u64,
    pub metrics: Vec<String>,
    /// That of the last batch which the site has taken. It shows a site that has since gone back to an old disk.
    pub receipt: Option<String>,
    /// The largest body that the site is known to take.
    pub max_bytes: usize,
    complaint: Option<String>,
}

/// None if the answer is cut short, or is not a site's.
pub async fn read<T: DeserializeOwned>(response: Response) -> Option<T> {
    serde_json::from_slice(&safezone_net::read_within(response, MAX_ANSWER_BYTES).await.ok()?).ok()
}

/// The status with which the site itself has refused a request. Whatever a proxy says in its place is an outage.
pub fn verdict(error: &ClientError) -> Option<StatusCode> {
    match error {
        ClientError::Refused { status, is_from_a_node: true, .. } if status.is_client_error() => {
            Some(*status)
        }
        _ => None,
    }
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

impl Shipper {
    /// Without `--name`, it is called by its host and by what it `reads`.
    pub fn new(args: &SourceArgs, reads: &str, clock: Clock) -> anyhow::Result<Self> {
        let host = host_name();
        let excess = (host.len() + 1 + reads.len()).saturating_sub(MAX_NAME_BYTES);
        let usual = || format!("{host} {}", &reads[reads.ceil_char_boundary(excess)..]);
        let name = args.name.clone().unwrap_or_else(usual);
        ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "give a --name of 1 to {MAX_NAME_BYTES} bytes");
        let member = |url: &str| ClientArgs { url: url.trim().into(), ..args.site.clone() }.client();
        let members = args.site.url.split(',').map(member).collect::<anyhow::Result<_>>()?;
        tracing::info!(source = name, site = args.site.url, "starting");
        let (id, max_bytes) = (rand::random(), usize::MAX);
        let (failures, replaces, follows, every_ms, metrics, complaint) = Default::default();
        Ok(Self {
            members,
            failures,
            clock,
            name,
            replaces,
            id,
            follows,
            every_ms,
            trail_ms: 0,
            receipt: None,
            metrics,
            max_bytes,
            complaint,
        })
    }

    /// Makes one request. If that gets no answer, the next goes to the site's other address.
    pub async fn call(
        &mut self,
        timeout: Duration,
        request: impl FnOnce(&Client) -> RequestBuilder,
    ) -> Result<Response, ClientError> {
        let brief = (self.members.len() > 1).then(|| MEMBER_TIMEOUT * (1 << (self.failures / 2).min(8)));
        let site = &self.members[0];
        let outcome = site.send(request(site).timeout(timeout.min(brief.unwrap_or(timeout)))).await;
        match &outcome {
            Err(error) if verdict(error).is_some() => self.failures = 0,
            Ok(_) => self.failures = 0,
            Err(_) => {
                self.failures += 1;
                self.members.rotate_left(1);
            }
        }
        outcome
    }

    /// Logs a failure, and waits unless there is another address to try.
    pub async fn back_off(&mut self, complaint: String) {
        self.note_outcome(Some(complaint));
        if (self.failures as usize).is_multiple_of(self.members.len()) {
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Goes on from the process that saved a state, whose `last_batch` had this number. If the site has later ones, the state
    /// is an old copy, and what it has yet to send has been counted.
    pub async fn resume(&mut self, process: Option<u64>, last_batch: u32) -> Option<Outrun> {
        #[derive(Deserialize)]
        struct Progress {
            last_batch: u32,
            heard_age_ms: u64,
            is_silent: bool,
        }
        self.follows = process;
        let name = String::from_iter(form_urlencoded::byte_serialize(self.name.as_bytes()));
        let (path, began_ms) =
            (format!("/v1/sources/progress?source={name}&shipper={}", process?), self.clock.now_ms());
        loop {
            let progress = match self.call(FAREWELL, |site| site.get(&path)).await {
                Ok(response) => read::<Progress>(response).await.filter(|it| it.last_batch > last_batch)?,
                Err(ClientError::Refused { status: StatusCode::NOT_FOUND, .. }) => return None,
                Err(error) if verdict(&error).is_some_and(|it| it != StatusCode::TOO_MANY_REQUESTS) => {
                    return None;
                }
                Err(error) => {
                    self.back_off(error.to_string()).await;
                    continue;
                }
            };
            let heard_ms = self.clock.now_ms().saturating_sub(progress.heard_age_ms);
            if progress.is_silent || heard_ms > began_ms + BATCH_MS {
                tracing::warn!("--state is an old copy, or a clone's; skipping what the site has had since");
                return Some(Outrun {
                    last_batch: progress.last_batch,
                    until_ms: progress.is_silent.then_some(heard_ms),
                });
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// The parameters of one attempt. Times travel as ages, so the two machines' clocks need not agree.
    pub fn query(&self, notice: Notice) -> String {
        let now_ms = self.clock.now_ms();
        let age = |ms: u64| now_ms.saturating_sub(ms).to_string();
        let state = match notice.health {
            Health::Up => "up",
            Health::Down => "down",
            Health::Stopping { .. } => "stopping",
        };
        let is_leaving = notice.health == Health::Stopping { is_leaving: true };
        form_urlencoded::Serializer::new(String::new())
            .extend_pairs([("source", &*self.name), ("state", state)])
            .extend_pairs(
                [("shipper", self.id), ("every_ms", self.every_ms)].map(|(k, n)| (k, n.to_string())),
            )
            .extend_pairs((self.trail_ms > 0).then(|| ("trail_ms", self.trail_ms.to_string())))
            .extend_pairs(self.follows.map(|it| ("follows", it.to_string())))
            .extend_pairs([("from_age_ms", age(notice.from_ms)), ("to_age_ms", age(notice.to_ms))])
            .append_pair("clock_ms", &now_ms.to_string())
            .extend_pairs(notice.lost_since_ms.map(|since_ms| ("gap_ms", age(since_ms))))
            .extend_pairs(self.replaces.iter().filter(|it| **it != self.name).map(|it| ("replaces", it)))
            .extend_pairs(self.metrics.iter().map(|metric| ("metric", metric)))
            .extend_pairs(self.receipt.iter().map(|it| ("receipt", it)))
            .extend_pairs(is_leaving.then_some(("leaving", "true")))
            .finish()
    }

    /// Makes one attempt to say it with no batch. A site that hears nothing has a hole, which is the safe side.
    pub async fn say(&mut self, notice: Notice) -> bool {
        let path = format!("/v1/sources?{}", self.query(notice));
        let complaint = match self.call(FAREWELL, |site| site.put(&path)).await {
            Ok(answer) => {
                (answer.status() != StatusCode::NO_CONTENT).then(|| "the answer is not a site's".into())
            }
            Err(error) => Some(error.to_string()),
        };
        let is_heard = complaint.is_none();
        self.note_outcome(complaint);
        is_heard
    }

    /// Logs what went wrong with a request, unless it did with the last one too.
    pub fn note_outcome(&mut self, complaint: Option<String>) {
        match &complaint {
            None => self.replaces = None,
            Some(_) if complaint == self.complaint => {}
            Some(error) => tracing::warn!(error, "cannot deliver; will keep trying"),
        }
        self.complaint = complaint;
    }
}

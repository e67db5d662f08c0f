//! What a connector says of itself, as a source of its site. docs/reference/sources.md has the parameters.

use std::time::Duration;

use anyhow::ensure;
use safezone_net::{Client, ClientArgs};

use crate::clock::Clock;

const MAX_NAME_BYTES: usize = 256;
/// How long a connector tries to finish its work once it is told to stop.
pub const FAREWELL: Duration = Duration::from_secs(2);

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

pub struct Shipper {
    pub site: Client,
    pub clock: Clock,
    pub name: String,
    /// The name that it had before, until the site has heard of that.
    pub replaces: Option<String>,
    /// Tells this process from any other holder of its name.
    pub id: u64,
    /// How often it speaks, and by how much its coverage trails.
    pub every_ms: u64,
    pub metrics: Vec<String>,
    /// The largest body that the site is known to take.
    pub max_bytes: usize,
    complaint: Option<String>,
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
        let (site, id, max_bytes) = (args.site.client()?, rand::random(), usize::MAX);
        let (replaces, every_ms, metrics, complaint) = Default::default();
        Ok(Self { site, clock, name, replaces, id, every_ms, metrics, max_bytes, complaint })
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
            .extend_pairs([("from_age_ms", age(notice.from_ms)), ("to_age_ms", age(notice.to_ms))])
            .append_pair("clock_ms", &now_ms.to_string())
            .extend_pairs(notice.lost_since_ms.map(|since_ms| ("gap_ms", age(since_ms))))
            .extend_pairs(self.replaces.iter().filter(|it| **it != self.name).map(|it| ("replaces", it)))
            .extend_pairs(self.metrics.iter().map(|metric| ("metric", metric)))
            .extend_pairs(is_leaving.then_some(("leaving", "true")))
            .finish()
    }

    /// Makes one attempt to say it with no batch. A site that hears nothing has a hole, which is the safe side.
    pub async fn say(&mut self, notice: Notice) -> bool {
        let request = self.site.put(&format!("/v1/sources?{}", self.query(notice))).timeout(FAREWELL);
        let error = self.site.send(request).await.err();
        self.note_outcome(error.as_ref().map(ToString::to_string));
        error.is_none()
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

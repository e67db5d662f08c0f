//! A coordinator's flags, and the checks on them.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use humantime::Duration;
use safezone_net::SecurityArgs;
use safezone_notify::NotifyArgs;
use safezone_protocol::CoordinatorId;
use safezone_protocol::store::Fleet;
use safezone_protocol::timing::{MAX_ELECTION_TIMEOUT_MS, MAX_ROUND_TRIP_MS, MAX_SKEW_MS};
use safezone_rules::RuleSet;
use safezone_store::Retention;

use crate::json::FleetChange;
use crate::links::Peer;
use crate::{capacity, membership};

/// How to run a coordinator.
#[derive(Clone, Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("fleet"))]
pub struct Options {
    /// This coordinator's name
    #[arg(long, default_value = "coordinator-0")]
    pub name: String,
    /// The first rules. Once the store has rules, only `safezone rules apply` changes them
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The first fleet: site-0 to site-(N-1). Once the store has a fleet, only `safezone sites` changes it
    #[arg(long, value_name = "N", group = "fleet", required_unless_present_any = ["site_names", "admit_sites"])]
    pub sites: Option<u32>,
    /// A member of the first fleet. Repeat it for each
    #[arg(long = "site", value_name = "NAME", group = "fleet")]
    pub site_names: Vec<String>,
    // Off by default. It saves an administrator's call for each new site, a gain that was not measured. It is off
    // because whoever can get a site's certificate can then add sums to every rule, or keep them UNCERTAIN by leaving.
    // Turn it on where automation issues certificates and retires sites. See journal/fitting-a-fleet.md.
    /// Add any site that has a good certificate to the fleet, with the labels that it brings, unless it was retired
    #[arg(long)]
    pub admit_sites: bool,
    /// Where a lone coordinator keeps its store. Any coordinator notes there what it has served, and so notices a restore
    #[arg(long, value_name = "DIR", required_unless_present = "etcd")]
    pub data: Option<PathBuf>,
    /// Where to serve the API and the dashboard
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// Where sites and other coordinators connect
    #[arg(long, value_name = "ADDR")]
    pub link: SocketAddr,
    /// How many changes to retain, with their cuts [default: 100000, and all of the last 10 s]
    #[arg(long, value_name = "N")]
    pub retain_changes: Option<usize>,
    /// How much room they may take, in the store and in memory
    #[arg(long, value_name = "MIB", default_value_t = 64)]
    pub retain_mib: usize,
    // Off by default. The record of an edit then names the person, and not only the proxy's token. That gain was not
    // measured. It is off because anyone who holds an admin token can send that header. Turn it on behind a proxy
    // that signs people in and sets it. No journal entry covers it.
    /// The header in which a proxy in front of the API names its user, such as X-Forwarded-User. Changes of the rules
    /// and the fleet then record that user, beside the token that the proxy showed
    #[arg(long, value_name = "NAME")]
    pub user_header: Option<axum::http::HeaderName>,

    // Replicas are off by default, and `--peer` with `--etcd` turns them on. Alerts then keep their deadline when one
    // coordinator is lost, where a lone one answers nothing until it is back. The gain in availability was not
    // measured. They are off because they need etcd and more machines. Turn them on wherever on-call relies on the
    // fleet. journal/election.md has the design, and the times of failovers.
    /// A coordinator. List all of them, this one too, in the same order on every node
    #[arg(long = "peer", value_name = "NAME=LINK_HOST:PORT,URL", help_heading = "Replicas")]
    pub peers: Vec<Peer>,
    /// An etcd member's client URL. List all of them
    #[arg(long, value_name = "URL", help_heading = "Replicas")]
    pub etcd: Vec<String>,
    /// What the names of the keys in etcd begin with
    #[arg(long, value_name = "PREFIX", default_value = "safezone/", help_heading = "Replicas")]
    pub etcd_prefix: String,

    /// What the network is said to be like.
    #[command(flatten)]
    pub assumptions: Assumptions,

    /// Where pages go.
    #[command(flatten)]
    pub pages: NotifyArgs,

    /// Certificates and tokens.
    #[command(flatten)]
    pub security: SecurityArgs,
}

/// What the operator expects of the network. It is not measured here, but a fleet that cannot keep the
/// first promise is not started.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The time budget")]
pub struct Assumptions {
    /// The slowest round trip between a site and a coordinator
    #[arg(long, value_name = "DURATION", default_value = "200ms")]
    max_rtt: Duration,
    /// The largest difference between any two nodes' clocks
    #[arg(long, value_name = "DURATION", default_value = "100ms")]
    max_skew: Duration,
    /// The --election-timeout that etcd runs with. etcd's own default of 1 s is too long
    #[arg(long, value_name = "DURATION", default_value = "250ms")]
    etcd_election_timeout: Duration,
}

impl Assumptions {
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let limits = [
            ("--max-rtt", self.max_rtt, MAX_ROUND_TRIP_MS),
            ("--max-skew", self.max_skew, MAX_SKEW_MS),
            ("--etcd-election-timeout", self.etcd_election_timeout, MAX_ELECTION_TIMEOUT_MS),
        ];
        for (flag, given, limit_ms) in limits {
            ensure!(
                *given <= std::time::Duration::from_millis(limit_ms),
                "with {flag} {given}, an alert cannot be promised within 3 s; the most is {limit_ms}ms"
            );
        }
        Ok(())
    }
}

impl Options {
    /// This coordinator's place among the coordinators.
    pub(crate) fn id(&self) -> anyhow::Result<CoordinatorId> {
        if self.peers.is_empty() {
            return Ok(CoordinatorId(0));
        }
        let names: HashSet<_> = self.peers.iter().map(|peer| &peer.name).collect();
        ensure!(names.len() == self.peers.len(), "--peer names a coordinator twice");
        ensure!(
            names.len() == 1 || !self.etcd.is_empty(),
            "several coordinators must share a store: add --etcd"
        );
        u8::try_from(names.len()).context("--peer lists too many coordinators")?;
        let place = self.peers.iter().position(|peer| peer.name == self.name);
        let place =
            place.with_context(|| format!("--peer must list this coordinator, {}, too", self.name))?;
        Ok(CoordinatorId(place.try_into()?))
    }

    /// All coordinators, by id. `url` is where this one serves, in case it is alone.
    pub(crate) fn coordinators(&self, url: String) -> Vec<Peer> {
        let alone = Peer { name: self.name.clone(), link: self.link.to_string(), url };
        if self.peers.is_empty() { vec![alone] } else { self.peers.clone() }
    }

    /// The rules of `--config`, for the [first fleet](Self::first_fleet).
    pub(crate) fn first_rules(&self, fleet: &Fleet) -> anyhow::Result<RuleSet> {
        let path = self.config.display();
        let source = std::fs::read_to_string(&self.config).with_context(|| format!("cannot read {path}"))?;
        let rules = RuleSet::parse(&source).map_err(|mistakes| {
            anyhow!("{path} cannot be used\n{}", mistakes.render(&path.to_string(), false))
        })?;
        capacity::check_growth(&rules, &Fleet::default(), fleet)
            .map_err(|why| anyhow!("{path} cannot be used: {why}"))?;
        let secret = crate::secret::of_fleet(&rules);
        Ok(rules.with_secret(secret))
    }

    /// The sites that an empty store begins with.
    pub(crate) fn first_fleet(&self) -> anyhow::Result<Fleet> {
        let numbered = (0..self.sites.unwrap_or(0)).map(|index| format!("site-{index}"));
        let add: Vec<_> = numbered.chain(self.site_names.iter().cloned()).collect();
        ensure!(self.admit_sites || !add.is_empty(), "a fleet needs at least one site, or --admit-sites");
        membership::changed(&Fleet::default(), &FleetChange { add, ..FleetChange::default() }, 0)
    }

    pub(crate) fn retention(&self) -> Retention {
        Retention {
            changes: self.retain_changes.unwrap_or(100_000),
            recent_ms: if self.retain_changes.is_some() { 0 } else { 10_000 },
            bytes: self.retain_mib.saturating_mul(1 << 20),
            is_paged: true,
        }
    }
}

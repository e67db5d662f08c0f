//! Makes a copy of a store into the store of another fleet.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use safezone_net::SecurityArgs;
use safezone_protocol::store::{Reply, Request, Rules, Stored};
use safezone_protocol::timing::MARKS_MS;
use safezone_protocol::{CoordinatorId, FleetId, Recall, Term};
use safezone_rules::RuleSet;
use safezone_store::Retention;

use super::embedded::Contents;
use super::transfer::patiently;
use super::{Etcd, Store, Writer};

/// For so long nobody may have written to etcd.
const QUIET: Duration = Duration::from_millis(MARKS_MS + 1_000);

/// The flags of `safezone store fork`.
#[derive(Clone, Debug, clap::Args)]
pub struct ForkArgs {
    /// The copy of a lone coordinator's --data
    #[arg(long, value_name = "DIR", required_unless_present = "etcd", conflicts_with = "etcd")]
    data: Option<PathBuf>,
    /// The client URL of a member of the etcd that holds the copy. List all of them
    #[arg(long, value_name = "URL")]
    etcd: Vec<String>,
    /// What the names of the copy's keys in etcd begin with
    #[arg(long, value_name = "PREFIX", default_value = "safezone/")]
    etcd_prefix: String,
    #[command(flatten)]
    security: SecurityArgs,
}

impl ForkArgs {
    /// Begins a generation under a new id, and gives that.
    pub async fn fork(&self) -> anyhow::Result<FleetId> {
        let seed = Stored::new(Rules { version: 0, set: Arc::new(RuleSet::parse("")?) }, Arc::default());
        let store = if let Some(directory) = &self.data {
            // To open a store that is not there would make one.
            Contents::read(directory)?;
            Store::embedded(directory, seed, Retention::NONE)?
        } else {
            Store::etcd(
                Etcd::new(&self.etcd, &self.etcd_prefix, &self.security.load()?)?,
                seed,
                Retention::NONE,
            )
        };
        patiently(store.confirm()).await?;
        let before = store.stored();
        ensure!(before.term > Term(0), "the store is empty, and a new store gets an id of its own");
        // A coordinator that leads writes the sites' marks every few seconds. Forking its store would strand its pages.
        if self.data.is_none() {
            let head = store.copy().stamp;
            tokio::time::sleep(QUIET).await;
            patiently(store.confirm()).await?;
            ensure!(
                store.copy().stamp == head,
                "a coordinator is writing to this store, so nothing was changed; fork a copy, before any coordinator starts on it"
            );
        }
        let recall = Recall { unused_id: FleetId(rand::random()), is_fork: true, ..Recall::default() };
        // The generation must begin after all that the copies of any sites remember.
        let term =
            Term((before.term.max(before.epoch.term()).0 + 1).max(safezone_net::now().unix_ms / 1_000));
        let claim = Request::Claim { expected: before.term, term, recall };
        let reply = patiently(Writer::new(store, CoordinatorId(0)).carry_out(claim.into())).await?;
        match reply.context("the store gave no answer")? {
            Reply::Claimed(after) => Ok(after.generation().fleet),
            _ => bail!("the store refused the change; it is full, or a coordinator has started on it"),
        }
    }
}

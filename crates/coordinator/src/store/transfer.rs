//! Copies a lone coordinator's store into etcd, byte for byte.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use safezone_net::SecurityArgs;
use safezone_store::record::Stamp;

use super::Etcd;
use super::backend::{Backend, Turn};
use super::embedded::Contents;

/// How long etcd may take over one request.
const PATIENCE: Duration = Duration::from_secs(15);

/// The flags of `safezone store copy`.
#[derive(Clone, Debug, clap::Args)]
pub struct CopyArgs {
    /// The lone coordinator's --data
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// An etcd member's client URL. List all of them
    #[arg(long, value_name = "URL", required = true)]
    etcd: Vec<String>,
    /// What the names of the keys in etcd begin with
    #[arg(long, value_name = "PREFIX", default_value = "safezone/")]
    etcd_prefix: String,
    #[command(flatten)]
    security: SecurityArgs,
}

impl CopyArgs {
    /// Copies the store, or the rest of it after an interruption. Gives its numbers of records and of notes.
    pub async fn copy(&self) -> anyhow::Result<(usize, usize)> {
        let Contents { records, notes } = Contents::read(&self.data)?;
        let Some(&(last, _)) = records.last() else { bail!("the store in {} is empty", self.data.display()) };
        let etcd = Etcd::new(&self.etcd, &self.etcd_prefix, &self.security.load()?)?;
        let mut head = patiently(etcd.head()).await?.stamp;
        while head != last {
            let next = records.partition_point(|(stamp, _)| *stamp <= head);
            ensure!(
                head == records[..next].last().map_or(Stamp::default(), |(stamp, _)| *stamp),
                "etcd already holds another store under {:?}, or a later state of this one; choose another \
                 --etcd-prefix, and start no coordinator on it until the copy is done",
                self.etcd_prefix
            );
            head = patiently(etcd.append_some(head, &records[next..])).await?.map_err(|_| {
                anyhow!("etcd refused a record; raise its --quota-backend-bytes or --max-request-bytes, and run this again")
            })?;
        }
        for (name, note) in &notes {
            ensure!(
                patiently(etcd.set_note(Turn::next(last.term), name, note.clone())).await?,
                "etcd refused the note {name:?}; it is full, or a coordinator has already started on the copy"
            );
        }
        Ok((records.len(), notes.len()))
    }
}

pub(super) async fn patiently<T>(request: impl Future<Output = T>) -> anyhow::Result<T> {
    let answer = tokio::time::timeout(PATIENCE, request).await;
    answer.ok().context("etcd does not answer; check --etcd and --credentials, and run this again")
}

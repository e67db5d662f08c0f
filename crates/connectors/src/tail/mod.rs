//! `safezone tail`: an access log to a site, each line once.
//!
//! A batch's extent and number are saved before it is sent. So after a crash the very same batch goes again under the
//! very same number, and the site counts it once.

mod archive;
mod breaks;
mod chain;
mod cursor;
mod deliver;
mod follower;
mod gzip;
mod heartbeat;
mod naming;
mod rotations;
mod source;
#[cfg(test)]
mod tests;

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use safezone_ingest::{LogFormat, Problem};
use safezone_net::files;
use safezone_net::{Client, ClientArgs};
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::deliver::path_for;
pub(crate) use self::deliver::{Delivery, FAREWELL, deliver, report_gap, retire};
pub(crate) use self::follower::Batch;
use self::follower::Follower;
use self::heartbeat::Heartbeat;
use crate::api::Answer;

const POLL: Duration = Duration::from_millis(100);
/// A log may be unreadable for a moment of its rotation. After this long the site is told that it lacks input.
const PATIENCE: Duration = Duration::from_secs(2);
/// A log with a flaw in every batch would otherwise cause ten warnings a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The flags of `safezone tail`.
#[derive(Clone, Debug, clap::Args)]
pub struct TailArgs {
    /// The log, which may be compressed with gzip
    pub file: PathBuf,
    /// A file in which to keep how far the log has been sent
    #[arg(long, value_name = "FILE")]
    pub state: PathBuf,
    /// How lines that are not JSON are laid out: combined, common, vhost_combined, haproxy, haproxy_raw, envoy,
    /// cloudfront, or an nginx log_format
    #[arg(long, value_name = "FORMAT", default_value = "combined", env = "SAFEZONE_LOG_FORMAT")]
    pub log_format: LogFormat,
    // Off by default. It counts the lines that were written before the first run. That gain was not measured. It is
    // off because a line counts in the tick in which the site takes it, so old lines that are not late pass for new
    // traffic. Turn it on for a trial, or for a log that has only just begun. No journal entry covers it.
    /// On the first run, also send the lines that are there already; the site takes those that are not late
    #[arg(long)]
    pub from_start: bool,
    /// Logrotate's olddir, if that is neither in the log's directory nor beside it
    #[arg(long = "olddir", value_name = "DIR")]
    pub old_dirs: Vec<PathBuf>,
    /// On SIGTERM, have the site stop waiting for this log. Use it for a server that does not come back, as under an autoscaler.
    /// For a restart, stop it with SIGUSR1
    #[arg(long, env = "SAFEZONE_RETIRE_ON_STOP", value_parser = clap::builder::BoolishValueParser::new())]
    pub retire_on_stop: bool,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would print it as the command's help")]
    pub site: ClientArgs,
}

/// Follows the log until SIGTERM or SIGINT, or until the site refuses in a way that asking again cannot mend.
pub async fn run(args: &TailArgs) -> anyhow::Result<()> {
    let shutdown = safezone_net::daemon_shutdown_signal();
    let stop = safezone_net::or_restart_signal(&shutdown);
    let is_leaving = || args.retire_on_stop && shutdown.is_cancelled();
    let client = args.site.client()?;
    let cannot_keep = || format!("cannot keep --state {}", args.state.display());
    let lock_file = args.state.with_added_extension("lock");
    let _lock = files::lock(&lock_file).with_context(cannot_keep)?;
    let mut follower = Follower::open(&args.file, &args.log_format, &args.state, args.from_start)
        .with_context(cannot_keep)?;
    tracing::info!(file = %args.file.display(), site = client.url(), "following");
    follower.search_in(&args.old_dirs);
    let (mut heartbeat, caught_up) = (Heartbeat::new(&client, &args.file, &lock_file), Notify::new());
    tokio::select! {
        done = follow(args, &client, &mut follower, &stop, &caught_up) => done?,
        _ = heartbeat.keep_up(&caught_up) => {}
    }
    follower.save().with_context(cannot_keep)?;
    if is_leaving() {
        return heartbeat.retire().await;
    }
    heartbeat.stop().await;
    Ok(())
}

async fn follow(
    args: &TailArgs,
    client: &Client,
    follower: &mut Follower,
    stop: &CancellationToken,
    caught_up: &Notify,
) -> anyhow::Result<()> {
    let (path, mut flaws, mut max_bytes) = (path_for(&args.log_format), Flaws::default(), usize::MAX);
    let (mut failing_since, mut last_seen) = (None, Instant::now());
    while !stop.is_cancelled() {
        flaws.warn();
        let next = follower.next().and_then(|batch| {
            if batch.is_some() || follower.has_log() {
                last_seen = Instant::now();
            } else if last_seen.elapsed() >= PATIENCE {
                return Err(io::Error::other(
                    "the log is gone, and its server may still write to it; have that reopen it",
                ));
            }
            Ok(batch)
        });
        let batch = match next {
            Ok(batch) => batch,
            Err(error) => {
                let since = *failing_since.get_or_insert_with(|| {
                    tracing::error!(%error, "cannot read the log or save --state; will keep trying");
                    last_seen
                });
                if since.elapsed() >= PATIENCE {
                    stop.run_until_cancelled(report_gap(client, since.elapsed())).await.transpose()?;
                }
                sleep(PATIENCE / 4).await;
                continue;
            }
        };
        if failing_since.take().is_some() {
            tracing::info!("following the log again");
        }
        if let Some(since) = follower.lost_since() {
            let report = report_gap(client, since.elapsed().unwrap_or_default());
            if stop.run_until_cancelled(report).await.transpose()?.is_some() {
                follower.forget_loss();
            }
        }
        let Some(batch) = batch else {
            caught_up.notify_one();
            sleep(POLL).await;
            continue;
        };
        let delivery = deliver(client, &path, &batch, &mut max_bytes);
        match stop.run_until_cancelled(delivery).await.transpose()? {
            Some(Delivery::Done(answers)) if answers.is_empty() => follower.give_up_batch(),
            Some(Delivery::Done(answers)) => {
                follower.advance();
                answers.into_iter().for_each(|answer| flaws.add(answer));
            }
            Some(Delivery::Overtaken) => {
                tracing::warn!(
                    "--state is an old copy, or another tail has a copy of it; going on under a new name"
                );
                follower.rename_stream().context("cannot keep --state")?;
            }
            None => {}
        }
        // Lines that trickle in are gathered, or each would cost an fsync here and one at the site.
        if (batch.lines.len() as u64) < source::BATCH_BYTES / 2 {
            caught_up.notify_one();
            sleep(POLL).await;
        } else if !follower.is_behind() {
            caught_up.notify_one();
        }
    }
    Ok(())
}

/// What has been wrong with the lines since the last warning.
#[derive(Default)]
struct Flaws {
    rejected: u64,
    late: u64,
    unreadable: u64,
    first: Option<Problem>,
    warned: Option<Instant>,
}

impl Flaws {
    fn add(&mut self, answer: Answer) {
        self.rejected += u64::from(answer.rejected);
        self.late += u64::from(answer.late);
        self.unreadable += u64::from(answer.unreadable);
        self.first = self.first.take().or(answer.errors.into_iter().next());
    }

    fn warn(&mut self) {
        let Self { rejected, late, unreadable, ref first, warned } = *self;
        if rejected + late + unreadable == 0 || warned.is_some_and(|at| at.elapsed() < WARNING_INTERVAL) {
            return;
        }
        let first = first.as_ref().map(|problem| &*problem.reason);
        tracing::warn!(rejected, late, unreadable, first, "the site could not use all of the lines");
        *self = Self { warned: Some(Instant::now()), ..Self::default() };
    }
}

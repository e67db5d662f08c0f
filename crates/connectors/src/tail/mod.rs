//! `safezone tail`: access logs to a site, each line once.
//!
//! A batch's extent, number and date are saved before it is sent. So after a crash the very same batch goes again under
//! the very same number, and the site counts it once.

mod archive;
mod breaks;
mod chain;
mod cursor;
mod follower;
mod growing;
mod gzip;
mod listings;
mod pattern;
mod rotations;
mod source;
mod state;
mod successors;
#[cfg(test)]
mod tests;
mod timeline;
mod walk;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use safezone_ingest::LogFormat;
use safezone_net::files;
use tokio::time::sleep;

use self::follower::Follower;
use self::rotations::Rotated;
use self::timeline::Loss;
use crate::deliver::{Delivery, Flaws};
use crate::shipper::{FAREWELL, Health, Notice, Shipper, SourceArgs};

const POLL: Duration = Duration::from_millis(100);
const HEARTBEAT: Duration = Duration::from_secs(1);
/// What the site is told, so that it waits for 5 s. A slow sync of the log must not blind it.
const STATED_INTERVAL_MS: u64 = 2_500;
/// A log may be missing or unreadable for a moment of its rotation. After this long the site is told that it lacks input.
const PATIENCE: Duration = Duration::from_secs(2);

/// The flags of `safezone tail`.
#[derive(Clone, Debug, clap::Args)]
pub struct TailArgs {
    /// The log, or a pattern such as '/var/log/nginx/*.log' in quotes. A date in a log's name stands for any date
    pub file: PathBuf,
    /// A file in which to keep how far the logs have been sent
    #[arg(long, value_name = "FILE")]
    pub state: PathBuf,
    /// How lines that are not JSON are laid out: combined, common, vhost_combined, haproxy, haproxy_raw, envoy,
    /// cloudfront, or an nginx log_format
    #[arg(long, value_name = "FORMAT", default_value = "combined", env = "SAFEZONE_LOG_FORMAT")]
    pub log_format: LogFormat,
    /// Leave out the lines that match this regular expression, such as a container's own messages. It may be given several times
    #[arg(long, value_name = "REGEX", env = "SAFEZONE_SKIP")]
    pub skip: Vec<regex::bytes::Regex>,
    // Off by default. It counts the lines that were written before the first run. That gain was not measured. It is
    // off because a long log takes a while to send, and the site lacks the new lines meanwhile. Turn it on for a trial,
    // or for a log that has only just begun. No journal entry covers it.
    /// On the first run, also send the lines that are there already, each at its own time
    #[arg(long)]
    pub from_start: bool,
    #[command(flatten)]
    rotated: Rotated,
    #[command(flatten)]
    source: SourceArgs,
}

/// Follows the logs until SIGTERM or SIGINT, or until the site refuses in a way that asking again cannot mend.
pub async fn run(args: &TailArgs) -> anyhow::Result<()> {
    let shutdown = safezone_net::daemon_shutdown_signal();
    let stop = safezone_net::or_restart_signal(&shutdown);
    safezone_net::raise_descriptor_limit();
    let lock = files::lock(&args.state.with_added_extension("lock"));
    let _lock = lock.with_context(|| format!("cannot keep --state {}", args.state.display()))?;
    let mut follower = Follower::open(args)?;
    let mut shipper = Shipper::new(&args.source, &follower.logs.description(), follower.state.clock.clone())?;
    shipper.replaces = follower.state.name.replace(shipper.name.clone());
    let has_sent_all = tokio::select! {
        sent = follow(args, &mut shipper, &mut follower, || stop.is_cancelled()) => sent.map(|()| true)?,
        () = async { stop.cancelled().await; sleep(FAREWELL).await } => false,
    };
    // One that has never had a log, as after a slip in its path, is not waited for.
    let is_leaving = args.source.retire_on_stop && shutdown.is_cancelled() || !follower.has_had_log();
    if is_leaving && !has_sent_all {
        tracing::warn!("leaving with lines that have not been sent; they are lost unless tail runs again");
    }
    let notice = Some(follower.notice()).filter(|_| follower.state.in_flight.is_none());
    let notice = notice.unwrap_or(Notice::at(shipper.clock.now_ms(), Health::Up));
    follower.close()?;
    shipper.say(Notice { health: Health::Stopping { is_leaving }, ..notice }).await;
    Ok(())
}

/// Ends once it `is_to_stop`, and has sent what the logs held then.
async fn follow(
    args: &TailArgs,
    shipper: &mut Shipper,
    follower: &mut Follower,
    is_to_stop: impl Fn() -> bool,
) -> anyhow::Result<()> {
    // It is the site that reads the lines, since only it knows which fields are declared.
    let format = String::from_iter(form_urlencoded::byte_serialize(args.log_format.as_str().as_bytes()));
    let (parameters, mut flaws) = (
        format!("check_age=true&log_format={format}"),
        Flaws::with_advice("if some are no requests, leave those out with --skip"),
    );
    if let Some(outrun) = shipper.resume(follower.state.process, follower.state.number).await {
        follower.pass_over(&outrun);
    }
    let (mut was_well, mut was_down, mut covered) = (Instant::now(), false, None::<Instant>);
    loop {
        follower.state.process = Some(shipper.id);
        let is_last = is_to_stop() && follower.state.in_flight.is_none();
        let (began, next) = (Instant::now(), follower.next());
        let is_missing = next.as_ref().is_ok_and(Option::is_none) && !follower.has_log();
        let missing =
            is_missing.then(|| "there is no such log; if it was deleted, have its server reopen it".into());
        let failure =
            next.as_ref().err().map(|error| format!("{error:#}")).or(follower.failure.clone()).or(missing);
        was_well = if failure.is_none() { Instant::now() } else { was_well };
        let is_down = was_well.elapsed() >= PATIENCE;
        match (std::mem::replace(&mut was_down, is_down), is_down) {
            (false, true) => tracing::error!(error = failure, "cannot send every line; will keep trying"),
            (true, false) => tracing::info!("following the log again"),
            _ => {}
        }
        if is_down && is_missing {
            follower.state.timeline.lose_until(shipper.clock.now_ms(), Loss::Moment);
        }
        shipper.trail_ms = follower.state.timeline.trail_ms();
        shipper.every_ms = STATED_INTERVAL_MS + shipper.trail_ms;
        let notice =
            if is_down { Notice::at(follower.notice().to_ms, Health::Down) } else { follower.notice() };
        if let Ok(Some(batch)) = next {
            let delivery = shipper.deliver(&parameters, &batch, notice).await?;
            follower.pace.note(began.elapsed(), batch.lines.len());
            match delivery {
                Delivery::Taken(answers) => {
                    covered = if notice.from_ms < notice.to_ms { Some(Instant::now()) } else { covered };
                    follower.state.timeline.acknowledge(notice);
                    follower.advance(true);
                    if let Some(answer) = answers.last().filter(|it| it.times != follower.state.times) {
                        follower.use_times(answer.times.clone());
                    }
                    flaws.note(answers);
                }
                Delivery::Skipped => follower.advance(false),
                Delivery::Overtaken => {
                    tracing::warn!("another tail has a copy of this one's state; going on under a new name");
                    shipper.id = rand::random();
                    follower.rename_stream();
                }
            }
        }
        if follower.is_behind() && failure.is_none() {
            tokio::task::yield_now().await;
            continue;
        }
        if is_last && follower.state.in_flight.is_none() {
            return Ok(());
        }
        if (is_down || follower.state.in_flight.is_none())
            && covered.is_none_or(|at| at.elapsed() >= HEARTBEAT)
        {
            let notice =
                if is_down { Notice::at(shipper.clock.now_ms(), Health::Down) } else { follower.notice() };
            covered = Some(Instant::now());
            if shipper.say(notice).await && !is_down {
                follower.state.timeline.acknowledge(notice);
            }
            flaws.note(Vec::new());
        }
        // Lines that trickle in are gathered, or each would cost an fsync here and one at the site.
        sleep(POLL).await;
    }
}

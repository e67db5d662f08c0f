//! The site's process: its flags, its threads, its start and its end.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use safezone_ingest::Limits;
use safezone_net::SecurityArgs;
use safezone_net::link::{EarlyDial, Hello};
use safezone_protocol::{Epoch, LogId, TICK_MS};
use safezone_rules::RuleSet;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

use crate::engine::{Engine, Opened, Setting};
use crate::mirror::Mirror;
use crate::pair::Seat;
use crate::port::Port;
use crate::state::StateFile;
use crate::writer::{Pairing, Retention, STATE_FILE, own_rules};
use crate::{clock, files, memory, pair, window};

/// The flags of `safezone site`.
#[derive(Clone, Debug, clap::Args)]
pub struct SiteArgs {
    /// This site's name in the fleet
    #[arg(long)]
    pub name: String,
    /// The fields and rules to use until a coordinator has sent others
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Where the log is kept
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Where records are taken
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// A coordinator's link address; give every one, in the order of their --peer flags
    #[arg(long = "coordinator", value_name = "HOST:PORT")]
    pub coordinators: Vec<String>,
    /// A label to join with, such as region=eu, if the coordinators have --admit-sites. Give it once for each
    #[arg(long = "label", value_name = "NAME=VALUE", value_parser = safezone_net::parse_label)]
    pub labels: Vec<(String, String)>,
    /// Where `safezone audit` finds this site [default: from --listen]
    #[arg(long, value_name = "URL")]
    pub advertise_url: Option<String>,
    /// How long records are kept for audits once they have left the window
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    pub audit_retention: Duration,
    /// While the log is larger, nothing is kept for audits; the window is always kept
    #[arg(long, value_name = "SIZE", default_value = "4GiB")]
    pub max_log_size: ByteSize,
    /// The largest request body, before and after decompression
    #[arg(long, value_name = "SIZE", default_value = "32MiB")]
    pub max_body_size: ByteSize,
    /// The most idempotency keys to hold, at about 60 bytes each; beyond that, new keys get 429
    #[arg(long, value_name = "N", default_value_t = 4_000_000)]
    pub max_keys: u32,
    /// The most memory for the keys of rules with `by`; beyond it, only busy keys get in [default: half of the machine's or its control group's]
    #[arg(long, value_name = "SIZE")]
    pub max_group_memory: Option<ByteSize>,
    /// How many threads parse records [default: one for each core that it may use, from 2 to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZero<usize>>,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would print it as the command's help")]
    pub pair: pair::PairArgs,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would print it as the command's help")]
    pub security: SecurityArgs,
}

/// Runs a site until SIGTERM or SIGINT.
pub fn run(args: &SiteArgs) -> anyhow::Result<()> {
    anyhow::ensure!(args.max_body_size <= ByteSize::mib(256), "--max-body-size may be at most 256MiB");
    let usual_threads = || thread::available_parallelism().map_or(0, NonZero::get).clamp(2, 8);
    let threads = args.threads.map_or_else(usual_threads, NonZero::get);
    let key_bytes = args.max_group_memory.map_or_else(|| memory::usable_bytes() / 2, |size| size.as_u64());
    window::limit_key_memory(usize::try_from(key_bytes).unwrap_or(usize::MAX));
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let entered = runtime.enter();
    let shutdown = safezone_net::daemon_shutdown_signal();

    files::create_dir(&args.data).with_context(|| args.cannot_open())?;
    let _lock = files::lock(&args.data.join("lock")).with_context(|| args.cannot_open())?;
    clock::resume(&args.data.join(STATE_FILE)).with_context(|| args.cannot_open())?;
    let Some(()) = runtime.block_on(args.security.wait_for_clock(&shutdown)) else { return Ok(()) };
    let (security, membership) = (args.security.load()?, crate::membership::open(&args.data));
    let site = Arc::new(Setting {
        args: args.clone(),
        security,
        membership,
        runtime: runtime.handle().clone(),
        pair_gauges: pair::Gauges::default(),
        early_dials: args.coordinators.iter().map(|_| EarlyDial::default()).collect(),
    });
    serve(&site, threads, &shutdown)?;
    // An audit or a name lookup that is still running is not worth waiting for.
    drop(entered);
    runtime.shutdown_background();
    Ok(())
}

/// Runs as a lone site and as a member of a pair in turn, as the flags say.
fn serve(site: &Arc<Setting>, threads: usize, shutdown: &CancellationToken) -> anyhow::Result<()> {
    let mut wanted = site.args.pair.watch()?;
    let flags = wanted.borrow().clone();
    let mut seat = flags.map(|flags| Seat::take(site, flags, false)).transpose()?;
    let opened = seat.is_none().then(|| open_alone(site)).transpose()?;
    let port = Port::open(site, threads)?;
    let mut lone = opened.map(|opened| opened.start(&port.url)).transpose()?;
    let outcome = loop {
        if let Some(engine) = &lone {
            port.lead_to(engine.router.clone());
            let waiting = engine.stopped.run_until_cancelled(Seat::wait(site, &mut wanted));
            seat = site.runtime.block_on(shutdown.run_until_cancelled(waiting)).flatten();
        }
        let Some(seat) = seat.take() else { break Ok(()) };
        if let Err(error) = seat.run(site, &port, lone.take(), &wanted, shutdown).map(|it| lone = it) {
            break Err(error);
        }
    };
    lone.iter().for_each(|engine| site.runtime.block_on(engine.leave()));
    port.close(&site.runtime)?;
    outcome.and(lone.map_or(Ok(()), Engine::stop))
}

fn open_alone(site: &Arc<Setting>) -> anyhow::Result<Opened> {
    pair::check_alone(&site.args.data).with_context(|| site.args.cannot_open())?;
    site.open(Pairing { mirror: Arc::new(Mirror::new(Epoch(0), false, 0)), head_start: None })
}

impl SiteArgs {
    pub(crate) fn cannot_open(&self) -> String {
        format!("cannot open --data {}", self.data.display())
    }

    pub(crate) fn limits(&self) -> Limits {
        Limits {
            max_bytes: usize::try_from(self.max_body_size.as_u64()).unwrap_or(usize::MAX),
            ..Limits::default()
        }
    }

    pub(crate) fn hello(&self, url: &str, incarnation: Option<u64>, log: Option<LogId>) -> Hello {
        Hello {
            incarnation,
            log,
            labels: self.labels.iter().cloned().collect(),
            ..Hello::site(&self.name, url)
        }
    }

    /// Those of `--config`. A mistake there stops only a site that has no rules of its own.
    pub(crate) fn rules(&self) -> anyhow::Result<RuleSet> {
        self.configured_rules().or_else(|error| {
            let Some(own) = self.own_rules() else {
                return Err(error);
            };
            tracing::warn!(
                error = format!("{error:#}"),
                "--config cannot be used; this site's own rules run"
            );
            Ok(own)
        })
    }

    pub(crate) fn own_rules(&self) -> Option<RuleSet> {
        own_rules(&self.data, StateFile::open(&self.data.join(STATE_FILE)).ok()?.get()).ok()?
    }

    fn configured_rules(&self) -> anyhow::Result<RuleSet> {
        let path = self.config.display();
        let source = std::fs::read_to_string(&self.config).with_context(|| format!("cannot read {path}"))?;
        RuleSet::parse(&source).with_context(|| format!("cannot use {path}"))
    }

    pub(crate) fn retention(&self) -> Retention {
        Retention {
            audit_ticks: u64::try_from(self.audit_retention.as_millis()).unwrap_or(u64::MAX) / TICK_MS,
            max_log_bytes: self.max_log_size.as_u64(),
            max_keys: self.max_keys as usize,
        }
    }
}

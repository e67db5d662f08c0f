//! The site's process: its flags, its threads, its start and its end.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytesize::ByteSize;
use futures::future::join;
use prometheus_client::registry::Registry;
use safezone_ingest::Limits;
use safezone_net::SecurityArgs;
use safezone_net::http::Server;
use safezone_net::link::{Dialer, Hello, Traffic};
use safezone_protocol::LogId;
use safezone_protocol::TICK_MS;
use safezone_rules::RuleSet;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

use crate::metrics::Metrics;
use crate::state::StateFile;
use crate::writer::{Retention, STATE_FILE, Writer, own_rules};
use crate::{clock, files, http, memory, owner, seed, uplink, window};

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
    let mut registry = Registry::default();
    let traffic = Traffic::register(&mut registry);

    let started = Instant::now();
    let cannot_open = || format!("cannot open --data {}", args.data.display());
    files::create_dir(&args.data).with_context(cannot_open)?;
    let _lock = files::lock(&args.data.join("lock")).with_context(cannot_open)?;
    let state_file = args.data.join(STATE_FILE);
    let state = clock::resume(&state_file).with_context(cannot_open)?;
    let Some(()) = runtime.block_on(args.security.wait_for_clock(&shutdown)) else { return Ok(()) };
    let (guess, security) = (clock::guess(&state, safezone_net::machine_now()), args.security.load()?);
    let metrics = Metrics::register(&mut registry);
    let membership = crate::membership::open(&args.data);
    let dialers = |url: &str, incarnation, log| -> Vec<Dialer> {
        let dialer = |address| {
            Dialer::new(&security, address, args.hello(url, incarnation, log), &traffic).noting(&membership)
        };
        args.coordinators.iter().map(dialer).collect()
    };
    let rules = args.rules()?;
    let seeders = if args.own_rules().is_none() { dialers("", None, None) } else { Vec::new() };
    let (clock, running) = runtime.block_on(join(
        clock::find_time(guess, dialers("", None, None)),
        seed::running_rules(&seeders, &rules),
    ));
    let is_reseeded = running.is_some();
    let mut writer = Writer::open(
        &args.data,
        running.unwrap_or(rules),
        args.retention(),
        metrics,
        Arc::new(safezone_net::machine_now),
        clock,
    )
    .with_context(cannot_open)?;
    let shared = Arc::clone(&writer.shared);
    let has_records = crate::lock(&shared.core).sequencer.position() > 0;
    // A copy of a directory that has no records is a new site like any other.
    let log = has_records.then(|| crate::lock(&shared.core).sequencer.window().log());
    owner::claim(&args.data, &args.name, has_records).with_context(cannot_open)?;
    if is_reseeded && has_records {
        writer.replace_seed(shared.rules()).with_context(cannot_open)?;
    }
    runtime.spawn(seed::follow(seeders, membership.clone(), Arc::clone(&shared)));

    let server = Server::bind(args.listen, &security)?.with_threads(threads);
    let url = args.advertise_url.clone().unwrap_or_else(|| default_url(&server));
    anyhow::ensure!(
        args.hello(&url, Some(u64::MAX), log).fits(),
        "--name, --advertise-url and --label are too long together"
    );
    tracing::info!(
        site = args.name,
        url,
        recovery_ms = u64::try_from(started.elapsed().as_millis()).unwrap_or(u64::MAX),
        "serving"
    );
    let limits = Limits {
        max_bytes: usize::try_from(args.max_body_size.as_u64()).unwrap_or(usize::MAX),
        ..Limits::default()
    };
    let router =
        http::router(Arc::clone(&shared), &args.data, &security, registry, limits, membership.clone());
    let dialers = |incarnation| dialers(&url, Some(incarnation), log);

    let uplink_runtime = Builder::new_current_thread().enable_all().build()?;
    thread::scope(|scope| {
        let writer = spawn(scope, "writer", &shutdown, || writer.run())?;
        spawn(scope, "uplink", &shutdown, || {
            uplink_runtime.block_on(shutdown.run_until_cancelled(uplink::run(
                Arc::clone(&shared),
                &membership,
                dialers,
            )));
        })?;
        runtime.block_on(server.serve(router, shutdown.clone()));
        shared.inbox.ask(|requests| requests.stop = true);
        writer.join().expect("the writer does not panic")
    })?;
    // An audit or a name lookup that is still running is not worth waiting for.
    drop(entered);
    uplink_runtime.shutdown_background();
    runtime.shutdown_background();
    Ok(())
}

/// Nobody else can reach this machine at 0.0.0.0, so its host name stands in for that.
fn default_url(server: &Server) -> String {
    let address = server.local_addr();
    if !address.ip().is_unspecified() {
        return server.url();
    }
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    server.url().replace(&address.to_string(), &format!("{host}:{}", address.port()))
}

/// Starts a thread without which the site must not go on.
fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
    name: &str,
    shutdown: &CancellationToken,
    work: impl FnOnce() -> T + Send + 'scope,
) -> std::io::Result<thread::ScopedJoinHandle<'scope, T>> {
    let stop_the_site = shutdown.clone().drop_guard();
    thread::Builder::new().name(name.into()).spawn_scoped(scope, move || {
        let _on_return = stop_the_site;
        work()
    })
}

impl SiteArgs {
    fn hello(&self, url: &str, incarnation: Option<u64>, log: Option<LogId>) -> Hello {
        Hello {
            incarnation,
            log,
            labels: self.labels.iter().cloned().collect(),
            ..Hello::site(&self.name, url)
        }
    }

    /// Those of `--config`. A mistake there stops only a site that has no rules of its own.
    fn rules(&self) -> anyhow::Result<RuleSet> {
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

    fn own_rules(&self) -> Option<RuleSet> {
        own_rules(&self.data, StateFile::open(&self.data.join(STATE_FILE)).ok()?.get()).ok()?
    }

    fn configured_rules(&self) -> anyhow::Result<RuleSet> {
        let path = self.config.display();
        let source = std::fs::read_to_string(&self.config).with_context(|| format!("cannot read {path}"))?;
        RuleSet::parse(&source).with_context(|| format!("cannot use {path}"))
    }

    fn retention(&self) -> Retention {
        Retention {
            audit_ticks: u64::try_from(self.audit_retention.as_millis()).unwrap_or(u64::MAX) / TICK_MS,
            max_log_bytes: self.max_log_size.as_u64(),
            max_keys: self.max_keys as usize,
        }
    }
}

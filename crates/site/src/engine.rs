//! A site at work on its data directory: the writer, the uplink and the routes that take records.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::Context;
use axum::Router;
use futures::future::join;
use prometheus_client::registry::Registry;
use safezone_net::Security;
use safezone_net::link::{Dialer, EarlyDial, Membership, Traffic};
use safezone_protocol::LogId;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::daemon::SiteArgs;
use crate::metrics::Metrics;
use crate::mirror::Mirror;
use crate::shared::Shared;
use crate::state::StateFile;
use crate::writer::{Pairing, STATE_FILE, Writer};
use crate::{clock, http, lock, owner, pair, seed, uplink};

/// What lasts as long as the process. It has locked its data directory.
pub struct Setting {
    pub args: SiteArgs,
    pub security: Security,
    pub membership: Membership,
    pub runtime: Handle,
    pub pair_gauges: pair::Gauges,
    /// For each coordinator, the connection that a standby begins as it asks for the lead.
    pub early_dials: Vec<EarlyDial>,
}

/// A data directory that has been recovered.
pub struct Opened {
    site: Arc<Setting>,
    writer: Writer,
    mirror: Arc<Mirror>,
    registry: Registry,
    traffic: Traffic,
    /// Its log, if that has records.
    log: Option<LogId>,
    seeding: JoinSet<()>,
    began: Instant,
}

/// A data directory that is being served.
pub struct Engine {
    pub shared: Arc<Shared>,
    pub router: Router,
    pub mirror: Arc<Mirror>,
    /// Cancelling it ends the uplink, and it is cancelled if either thread ends.
    pub stopped: CancellationToken,
    /// Cancelling it has the uplink say goodbye to the leader first.
    leaving: CancellationToken,
    writer: JoinHandle<anyhow::Result<()>>,
    uplink: JoinHandle<()>,
    _seeding: JoinSet<()>,
}

impl Setting {
    /// Finds the time and the rules, and recovers the log.
    pub fn open(self: &Arc<Self>, pairing: Pairing) -> anyhow::Result<Opened> {
        let (args, began, mut registry) = (&self.args, Instant::now(), self.pair_gauges.registry());
        let cannot_open = || args.cannot_open();
        let (traffic, metrics) = (Traffic::register(&mut registry), Metrics::register(&mut registry));
        let state = StateFile::open(&args.data.join(STATE_FILE)).with_context(cannot_open)?;
        let guess = clock::guess(state.get(), safezone_net::machine_now());
        let askers = || self.dialers(&traffic, "", None, None);
        let rules = args.rules()?;
        let seeders = if args.own_rules().is_none() { askers() } else { Vec::new() };
        let (clock, running) = self
            .runtime
            .block_on(join(clock::find_time(guess, askers()), seed::running_rules(&seeders, &rules)));
        let (is_reseeded, mirror) = (running.is_some(), pairing.mirror.clone());
        let (rules, machine) = (running.unwrap_or(rules), Arc::new(safezone_net::machine_now));
        let mut writer =
            Writer::open(&args.data, rules, args.retention(), metrics, machine, clock, Some(pairing))
                .with_context(cannot_open)?;
        let shared = Arc::clone(&writer.shared);
        let has_records = lock(&shared.core).sequencer.position() > 0;
        // A copy of a directory that has no records is a new site like any other.
        let log = has_records.then(|| lock(&shared.core).sequencer.window().log());
        owner::claim(&args.data, &args.name, has_records).with_context(cannot_open)?;
        if is_reseeded && has_records {
            writer.replace_seed(shared.rules()).with_context(cannot_open)?;
        }
        let mut seeding = JoinSet::new();
        seeding.spawn_on(seed::follow(seeders, self.membership.clone(), shared), &self.runtime);
        Ok(Opened { site: self.clone(), writer, mirror, registry, traffic, log, seeding, began })
    }

    fn dialers(
        &self,
        traffic: &Traffic,
        url: &str,
        incarnation: Option<u64>,
        log: Option<LogId>,
    ) -> Vec<Dialer> {
        let hello = self.args.hello(url, incarnation, log);
        let dialer = |(address, early)| {
            Dialer::new(&self.security, address, hello.clone(), traffic)
                .noting(&self.membership)
                .taking(early)
        };
        self.args.coordinators.iter().zip(&self.early_dials).map(dialer).collect()
    }
}

impl Opened {
    /// Starts the threads.
    pub fn start(self, url: &str) -> anyhow::Result<Engine> {
        let Self { site, writer, mirror, registry, traffic, log, seeding, began } = self;
        let (args, shared) = (&site.args, Arc::clone(&writer.shared));
        let recovery_ms = u64::try_from(began.elapsed().as_millis()).unwrap_or(u64::MAX);
        tracing::info!(site = args.name, url, recovery_ms, "serving");
        let (limits, membership) = (args.limits(), site.membership.clone());
        let router =
            http::router(Arc::clone(&shared), &args.data, &site.security, registry, limits, membership);
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stopped, leaving) = (CancellationToken::new(), CancellationToken::new());
        let writer = spawn("writer", &stopped, || writer.run())?;
        let (own, url) =
            ((Arc::clone(&shared), mirror.clone(), stopped.clone(), leaving.clone()), url.to_owned());
        let uplink = spawn("uplink", &stopped, move || {
            let (for_uplink, mirror, stopped, leaving) = own;
            let dialers = |incarnation| site.dialers(&traffic, &url, Some(incarnation), log);
            runtime.block_on(stopped.run_until_cancelled(uplink::run(
                for_uplink,
                mirror,
                &site.membership,
                dialers,
                &leaving,
            )));
            runtime.shutdown_background();
        })?;
        Ok(Engine { shared, router, mirror, stopped, leaving, writer, uplink, _seeding: seeding })
    }
}

impl Engine {
    /// Ends the uplink, once it has told the leader not to wait for this site. That takes a round trip, or at most 350 ms.
    pub async fn leave(&self) {
        self.leaving.cancel();
        self.stopped.cancelled().await;
    }

    /// Has the writer finish, and waits for both threads.
    pub fn stop(self) -> anyhow::Result<()> {
        self.shared.inbox.ask(|requests| requests.stop = true);
        let outcome = self.writer.join().expect("the writer does not panic");
        self.uplink.join().expect("the uplink does not panic");
        outcome
    }
}

/// Starts a thread without which the site must not go on.
fn spawn<T: Send + 'static>(
    name: &str,
    stopped: &CancellationToken,
    work: impl FnOnce() -> T + Send + 'static,
) -> std::io::Result<JoinHandle<T>> {
    let stop_the_site = stopped.clone().drop_guard();
    thread::Builder::new().name(name.into()).spawn(move || {
        let _on_return = stop_the_site;
        work()
    })
}

//! Starts a coordinator's parts, on threads that keep them out of each other's way.
//!
//! The driver has a thread. Links and the store share one runtime, and everything that clients can
//! cause runs on another, so that no number of viewers can delay an alert's way into the store.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use prometheus_client::registry::Registry;
use safezone_net::Security;
use safezone_net::http::{Server, operations};
use safezone_net::link::{Dialer, Hello, Listener, Traffic};
use safezone_notify::Notifier;
use safezone_protocol::CoordinatorId;
use safezone_protocol::store::Stored;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::api::Api;
use crate::driver::{self, Driver, Mailbox};
use crate::links::{Acceptor, Peer, Peers, SiteUrls};
use crate::metrics::{Metrics, Scrape};
use crate::replica::Replica;
use crate::store::{Etcd, Store};
use crate::trends::Trends;
use crate::{Options, chores};

const THREADS_PER_RUNTIME: usize = 2;

/// How long a write to the embedded store may hold up the exit. Cutting one short loses nothing that was told.
const EXIT_PATIENCE: Duration = Duration::from_secs(1);

/// Runs a coordinator until SIGTERM or SIGINT.
pub fn run(options: &Options) -> anyhow::Result<()> {
    options.assumptions.check()?;
    let (core, clients) = (runtime("core")?, runtime("clients")?);
    let outcome = clients.block_on(serve(options, core.handle()));
    clients.shutdown_background();
    core.shutdown_timeout(EXIT_PATIENCE);
    outcome
}

fn runtime(name: &str) -> anyhow::Result<Runtime> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(THREADS_PER_RUNTIME)
        .thread_name(name)
        .enable_all()
        .build();
    runtime.context("cannot start the async runtime")
}

async fn serve(options: &Options, core: &tokio::runtime::Handle) -> anyhow::Result<()> {
    let shutdown = safezone_net::shutdown_signal();
    let (id, seed, security) = (options.id()?, options.seed()?, options.security.load()?);
    let mut registry = Registry::default();
    let (traffic, metrics) = (Traffic::register(&mut registry), Metrics::register(&mut registry));
    let server = Server::bind(options.listen, &security)?;
    let (listener, store) = {
        let _on_core = core.enter();
        (Listener::bind(options.link, &security, &traffic)?, open_store(options, seed.clone(), &security)?)
    };
    let alone = Peer { name: options.name.clone(), link: options.link.to_string(), url: server.url() };
    let peers = if options.peers.is_empty() { [alone].into() } else { options.peers.clone().into() };
    let (driver, mailbox) = driver::channel();
    let replica = Replica { id, peers, store, driver, in_touch: watch::Sender::new(false) };
    let (trends, site_urls) = (Trends::default(), SiteUrls::default());
    tracing::info!(name = options.name, url = server.url(), link = %listener.local_addr(), "listening");

    tokio::spawn(replica.clone().keep_in_touch());
    tokio::spawn(trends.clone().sample(replica.clone(), traffic.clone()));
    tokio::spawn(start_chores(replica.clone(), seed));
    let protocol = Protocol { replica: replica.clone(), mailbox, listener, metrics: metrics.clone() };
    let driving =
        protocol.start(core.clone(), security.clone(), traffic, site_urls.clone(), shutdown.clone())?;

    let notifier = Notifier::new(&options.pages, &replica.peers[usize::from(id.0)].url, &mut registry)?;
    tokio::spawn(notifier.run(Arc::new(replica.clone())));
    registry.register_collector(Box::new(Scrape(replica.clone())));
    let to_leader = security.peer_client().build()?;
    let api = Api::new(replica.clone(), trends, site_urls, metrics, to_leader);
    let ready = move || replica.glance(|_| ()).ok_or_else(|| "no current word from a leader".to_owned());
    server
        .serve(api.router(&security).merge(operations(&security, Arc::new(registry), ready)), shutdown)
        .await;
    tracing::info!("stopping");
    driving.join().ok().context("the protocol's thread failed")
}

fn open_store(options: &Options, seed: Stored, security: &Security) -> anyhow::Result<Store> {
    if options.etcd.is_empty() {
        let directory = options.data.as_ref().context("a lone coordinator needs --data")?;
        return Store::embedded(directory, seed, options.retention());
    }
    let etcd = Etcd::new(&options.etcd, &options.etcd_prefix, &security.etcd_client().build()?);
    Ok(Store::etcd(etcd, seed, options.retention()))
}

async fn start_chores(replica: Replica, seed: Stored) {
    replica.store.confirm().await;
    let stored = replica.store.stored();
    if stored.rules.set.source() != seed.rules.set.source() {
        let version = stored.rules.version;
        tracing::warn!(
            version,
            "the stored rules run, not those of --config; `safezone rules apply` changes them"
        );
    }
    if stored.fleet != seed.fleet {
        let version = stored.fleet.version;
        tracing::info!(
            version,
            "the stored fleet counts, not that of the flags; `safezone sites` changes it"
        );
    }
    tokio::join!(chores::narrate(replica.clone()), chores::sweep(replica));
}

/// The parts that may start only once the store has been read.
struct Protocol {
    replica: Replica,
    mailbox: Mailbox,
    listener: Listener,
    metrics: Metrics,
}

impl Protocol {
    fn start(
        self,
        core: tokio::runtime::Handle,
        security: Security,
        traffic: Traffic,
        site_urls: SiteUrls,
        shutdown: tokio_util::sync::CancellationToken,
    ) -> anyhow::Result<std::thread::JoinHandle<()>> {
        let drive = move || {
            // A coordinator without its driver must not live on, looking healthy.
            let _stop_all = shutdown.clone().drop_guard();
            core.block_on(shutdown.run_until_cancelled(self.run(&security, &traffic, site_urls)));
        };
        std::thread::Builder::new().name("driver".into()).spawn(drive).context("cannot start a thread")
    }

    async fn run(self, security: &Security, traffic: &Traffic, site_urls: SiteUrls) {
        let Replica { id, peers, store, driver, .. } = self.replica;
        store.confirm().await;
        let all = || (0..=u8::MAX).map(CoordinatorId).zip(peers.iter());
        let others = all().filter(|&(peer, _)| peer != id).map(|(peer, entry)| (entry.name.clone(), peer));
        tokio::spawn(
            Acceptor::new(store.clone(), driver.inputs, site_urls, others.collect()).run(self.listener),
        );
        let hello = Hello::peer(&peers[usize::from(id.0)].name);
        let dialers = all().map(|(peer, entry)| {
            (peer != id).then(|| Dialer::new(security, &entry.link, hello.clone(), traffic))
        });
        Driver::new(id, Peers::dial(dialers), &store, self.mailbox, self.metrics).run().await;
    }
}

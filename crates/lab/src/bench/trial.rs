//! A cluster under load, watched by clients, with a record of all that was sent and seen.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use safezone_coordinator::json::RuleStatus;
use safezone_net::{Client, ClientArgs};
use safezone_protocol::{TICK_MS, Tick};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::clients::{Clients, Seen};
use super::fault::Fault;
use super::meter::{Meter, Reading};
use super::report::{Evidence, Intake};
use super::silences::Silences;
use crate::background::Background;
use crate::cluster::{Cluster, Node, Role, Spec, wait_until};
use crate::load::{Delivery, Encoder, Feed, Format};
use crate::oracle::Ledger;
use crate::promises::{Applied, FaultKind, FaultSpan, Record, Sighting};
use crate::scenario::Traffic;
use crate::{clock, lock};

/// From the start of a trial to its first batch.
const LEAD_MS: u64 = 300;
/// Listing 800 processes' sockets is too slow to do every second.
const SECONDS_PER_KERNEL_READING: usize = 3;
/// How long a wait for a status may take. Lateness is for the checker to judge.
const SIGHT_PATIENCE: Duration = Duration::from_secs(90);

/// A run in progress.
pub struct Trial {
    /// The processes. Tell the checker with [`Self::note_fault`] of any fault injected into them directly.
    pub cluster: Cluster,
    pub(super) injected: Vec<(u64, Fault)>,
    traffic: Arc<Traffic>,
    encoder: Arc<Encoder>,
    start_ms: u64,
    configs: Vec<Applied>,
    faults: Vec<FaultSpan>,
    shared: Arc<Shared>,
    clients: Option<Arc<Clients>>,
    times_silences: bool,
    tasks: JoinSet<anyhow::Result<()>>,
    stop: CancellationToken,
    load_threads: Background,
    client_thread: Background,
    meter_thread: Background,
}

/// Each has a lock of its own, so that the load never holds up a client.
struct Shared {
    sent: Mutex<(Ledger, Intake)>,
    seen: Mutex<Vec<Seen>>,
    readings: Mutex<Vec<Reading>>,
    pids: Mutex<Vec<(Node, u32)>>,
}

impl Trial {
    /// Starts a cluster, and plays `traffic` to it until [`Self::finish`].
    pub async fn start(spec: Spec, traffic: Arc<Traffic>, format: Format) -> anyhow::Result<Self> {
        Self::over(Cluster::start(spec).await?, traffic, format, &[])
    }

    /// Plays `traffic` to a running cluster. `later_configs` are those that will be applied, in order.
    pub fn over(
        cluster: Cluster,
        traffic: Arc<Traffic>,
        format: Format,
        later_configs: &[&str],
    ) -> anyhow::Result<Self> {
        Self::timed(cluster, traffic, format, later_configs, |earliest| earliest)
    }

    /// The same, from the tick that `first_tick` chooses. It is given the earliest that will do.
    pub fn timed(
        cluster: Cluster,
        traffic: Arc<Traffic>,
        format: Format,
        later_configs: &[&str],
        first_tick: impl FnOnce(Tick) -> Tick,
    ) -> anyhow::Result<Self> {
        let configs = [&[traffic.rules().source()], later_configs].concat();
        let shared = Shared {
            sent: Mutex::new((Ledger::new(&configs)?, Intake::default())),
            seen: Mutex::default(),
            readings: Mutex::default(),
            pids: Mutex::new(cluster.pids()),
        };
        let cores = std::thread::available_parallelism()?.get();
        let mut trial = Self {
            load_threads: Background::new("load", cores.div_ceil(2).min(traffic.sites()))?,
            client_thread: Background::new("clients", 1)?,
            meter_thread: Background::new("meter", 1)?,
            encoder: Arc::new(Encoder::new(format, traffic.rules())),
            start_ms: first_tick(Tick((clock::unix_ms() + LEAD_MS).div_ceil(TICK_MS))).0 * TICK_MS,
            shared: Arc::new(shared),
            injected: Vec::new(),
            faults: Vec::new(),
            clients: None,
            times_silences: false,
            tasks: JoinSet::new(),
            stop: CancellationToken::new(),
            cluster,
            traffic,
            configs: vec![Applied::FIRST],
        };
        trial.watch()?;
        (0..trial.cluster.nodes(Role::Site).len()).try_for_each(|site| trial.feed(site))?;
        Ok(trial)
    }

    fn client(&self, node: Node) -> anyhow::Result<Client> {
        ClientArgs::plain(self.cluster.url(node)).client()
    }

    fn watch(&mut self) -> anyhow::Result<()> {
        let nodes = self.cluster.nodes(Role::Coordinator);
        let connect = || nodes.iter().map(|node| self.client(*node)).collect::<anyhow::Result<Vec<_>>>();
        let coordinators = connect()?;
        let shared = Arc::clone(&self.shared);
        let clients =
            Clients::new(connect, self.traffic.rules(), 0, move |seen| lock(&shared.seen).push(seen))?;
        self.clients = Some(Arc::clone(&clients));
        let watching = clients.run(self.stop.clone());
        self.tasks.spawn_on(futures::FutureExt::map(watching, Ok), self.client_thread.handle());
        let metering =
            meter(Arc::clone(&self.shared), coordinators, self.cluster.dialled_ports(), self.stop.clone());
        self.tasks.spawn_on(metering, self.meter_thread.handle());
        Ok(())
    }

    /// Also polls each rule at each replica, so that the report says for how long it had no answer.
    pub fn time_silences(&mut self) {
        let Some(clients) = self.clients.take() else { return };
        let polling = clients.poll_each(self.stop.clone());
        self.tasks.spawn_on(futures::FutureExt::map(polling, Ok), self.client_thread.handle());
        self.times_silences = true;
    }

    /// Begins the load of a site. Only one that was added to the cluster later needs this.
    pub fn feed(&mut self, site: usize) -> anyhow::Result<()> {
        let feed = Feed {
            clients: vec![self.client(Node::Site(site))?],
            encoder: Arc::clone(&self.encoder),
            start_unix_ms: self.start_ms,
            offset_ms: Feed::stagger_ms(site),
            ticks: clock::unix_ms().saturating_sub(self.start_ms) / TICK_MS..u64::MAX,
            join_ticks: true,
        };
        let (mut source, shared, stop) =
            (self.traffic.site(site), Arc::clone(&self.shared), self.stop.clone());
        let summarizer = lock(&shared.sent).0.summarizer().clone();
        let record = move |delivery: Delivery<'_>| {
            let (ack, sums) = (delivery.receipt.ack(site)?, summarizer.summarize(delivery.batch));
            let (ledger, intake) = &mut *lock(&shared.sent);
            ledger.add_summary(ack, &sums);
            intake.add(&delivery);
            Ok(())
        };
        let feeding = async move { feed.run(|tick| source.batch(tick), &stop, record).await };
        self.tasks.spawn_on(feeding, self.load_threads.handle());
        Ok(())
    }

    /// When a tick of the scenario begins.
    pub fn time_of(&self, tick: u64) -> u64 {
        self.start_ms + tick * TICK_MS
    }

    /// Waits until an instant, and fails as soon as a load does or a node ends by itself.
    pub async fn run_until(&mut self, at_unix_ms: u64) -> anyhow::Result<()> {
        while clock::unix_ms() < at_unix_ms {
            self.cluster.all_still_run()?;
            if let Some(ended) = self.tasks.try_join_next() {
                ended??;
            }
            clock::sleep_until(at_unix_ms.min(clock::unix_ms() + 250)).await;
        }
        Ok(())
    }

    /// Waits until a client sees a status that is `wanted`, now or from now on.
    ///
    /// One that had been replaced before this call does not count. A slow answer or a stream that is behind may still
    /// bring it, and it is for the checker to say whether that was allowed.
    pub async fn sight(&self, what: &str, wanted: impl Fn(&RuleStatus) -> bool) -> anyhow::Result<Sighting> {
        let earlier = lock(&self.shared.seen).len();
        let is_replaced = |status: &RuleStatus| {
            let replaces = |it: &RuleStatus| {
                it.epoch > status.epoch && it.rule == status.rule && it.group == status.group
            };
            let seen = lock(&self.shared.seen);
            seen[..earlier].iter().any(|seen| matches!(seen, Seen::Status(it) if replaces(&it.status)))
        };
        let mut unread = earlier;
        let probe = async || {
            self.sightings(&mut unread).into_iter().find(|it| wanted(&it.status) && !is_replaced(&it.status))
        };
        wait_until(what, SIGHT_PATIENCE, probe).await
    }

    /// Waits until the clients have fetched the cut of every status that they have seen. A store that is lost takes its cuts along.
    pub async fn fetch_cuts(&self) -> anyhow::Result<()> {
        let has_all = async || {
            let (sightings, cuts) = Seen::separate(lock(&self.shared.seen).clone());
            let mut named = sightings.iter().map(|it| &it.status).filter(|it| it.cut_tick.is_some());
            named.all(|status| cuts.iter().any(|cut| cut.epoch == status.epoch)).then_some(())
        };
        wait_until("the clients have every cut", SIGHT_PATIENCE, has_all).await
    }

    /// The sightings from the place `unread` on, which is moved to their end.
    pub fn sightings(&self, unread: &mut usize) -> Vec<Sighting> {
        let seen = lock(&self.shared.seen);
        let fresh = &seen[std::mem::replace(unread, seen.len())..];
        fresh
            .iter()
            .filter_map(|seen| if let Seen::Status(sighting) = seen { Some(sighting.clone()) } else { None })
            .collect()
    }

    /// Starts a node again, and goes on metering it.
    pub async fn restart(&mut self, node: Node) -> anyhow::Result<()> {
        self.cluster.spawn(node)?;
        self.await_answer(node).await
    }

    /// Waits for a node that has been started again, and goes on metering it.
    pub(super) async fn await_answer(&mut self, node: Node) -> anyhow::Result<()> {
        self.cluster.answering(node).await?;
        *lock(&self.shared.pids) = self.cluster.pids();
        Ok(())
    }

    /// Tells the checker of a fault.
    pub fn note_fault(&mut self, kind: FaultKind, unix_ms: Range<u64>) {
        self.faults.push(FaultSpan { from_ms: unix_ms.start, until_ms: unix_ms.end, kind });
    }

    /// Tells the checker that the next of the later configurations was applied.
    pub fn note_config(&mut self, applied: Applied) {
        self.configs.push(applied);
    }

    /// Ends the load and the watching. The cluster is handed back, still running.
    pub async fn finish(mut self) -> anyhow::Result<(Evidence, Cluster)> {
        let until_ms = clock::unix_ms();
        self.stop.cancel();
        while let Some(ended) = self.tasks.join_next().await {
            ended??;
        }
        self.cluster.all_still_run()?;
        let from_ms = self.time_of(self.traffic.fill_ticks()).min(until_ms);
        let in_ms = |ticks: Range<u64>| self.time_of(ticks.start)..self.time_of(ticks.end);
        let stretches = self.traffic.stretches().map(|(name, ticks)| (name.into(), in_ms(ticks))).collect();
        drop(self.clients);
        let shared = Arc::into_inner(self.shared).context("a task of the trial outlived it")?;
        let (ledger, intake) = shared.sent.into_inner().expect("no holder panics");
        let (sightings, cuts) = Seen::separate(std::mem::take(&mut lock(&shared.seen)));
        let (sites, coordinators) = (self.traffic.sites(), self.cluster.nodes(Role::Coordinator).len());
        let (configs, faults) = (self.configs, self.faults);
        let record = Record {
            configs,
            from_ms,
            until_ms,
            sightings,
            cuts,
            faults,
            ..Record::new(sites, coordinators, ledger)
        };
        let readings = std::mem::take(&mut *lock(&shared.readings));
        let silences = self.times_silences.then(|| Silences::of(&record));
        let injected =
            self.injected.into_iter().map(|(at_ms, fault)| (at_ms, format!("{fault:?}"))).collect();
        Ok((
            Evidence {
                record,
                intake,
                readings,
                injected,
                stretches,
                silences,
                member_losses: Vec::new(),
                prometheus: None,
            },
            self.cluster,
        ))
    }
}

async fn meter(
    shared: Arc<Shared>,
    coordinators: Vec<Client>,
    ports: Vec<u16>,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    let (mut meter, mut seconds) = (Meter::default(), tokio::time::interval(Duration::from_secs(1)));
    for second in 0.. {
        let last = stop.run_until_cancelled(seconds.tick()).await.is_none();
        let pids = lock(&shared.pids).clone();
        let mut readings = meter.processes(&pids);
        for (index, client) in coordinators.iter().enumerate() {
            readings.extend(meter.link(Node::Coordinator(index), client).await);
        }
        if last || second % SECONDS_PER_KERNEL_READING == 0 {
            readings.extend(meter.kernel(&pids, &ports));
        }
        lock(&shared.readings).extend(readings);
        if last {
            break;
        }
    }
    Ok(())
}

//! Seals each tick as it ends, and carries the protocol's messages. It has a thread of its own and never touches
//! the disk, so neither ingest nor a fill can delay it.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use safezone_net::link::{Dialer, Membership};
use safezone_protocol::message::lookup::{Answer, Found, Lookup, Question};
use safezone_protocol::message::{FromSite, Order, Report, ToSite};
use safezone_protocol::site::{Output, Site};
use safezone_protocol::{
    Caveat, CoordinatorId, Edition, MisreadSince, Now, SealedTick, TICK_MS, Tick, Workers, source_lists,
};
use safezone_rules::RuleSet;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::lock;
use crate::log::reread;
use crate::metrics::gauge_value;
use crate::mirror::Mirror;
use crate::query::Queries;
use crate::sequencer::seal_aside;
use crate::shared::Shared;
use crate::threads::share_out;

/// A link that falls this many messages behind is dropped. The protocol restates what matters on the next one.
const QUEUE_MESSAGES: usize = 256;
const FILL_RETRY: Duration = Duration::from_secs(5);

/// So many threads check keyed rules, if there are as many cores.
const CHECKING_THREADS: usize = 8;

const WORKERS: Workers = Workers(|jobs| {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    share_out(cores.min(CHECKING_THREADS), jobs.into_iter(), |job| job());
});

#[expect(clippy::large_enum_variant, reason = "nearly every event is a message")]
enum Event {
    Up(mpsc::Sender<FromSite>),
    Message(ToSite),
    Down,
}

/// Whether the rules that have read the site's latest batches were the fleet's at the time.
#[derive(Clone, PartialEq)]
enum Seed {
    /// The next leader's rules will tell. They were until then.
    Unchecked(MisreadSince),
    /// It has been turned away as no member, so it was told of no edit.
    Outside,
    Checked,
    /// They read a field or the weight from another path. Nothing is reported until the writer has dealt with that.
    Wrong,
}

struct Uplink {
    shared: Arc<Shared>,
    site: Site,
    mirror: Arc<Mirror>,
    /// For each coordinator, the way into its link while that is up.
    outboxes: Vec<Option<mpsc::Sender<FromSite>>>,
    /// The newest rules, which may not be running yet.
    rules: Arc<RuleSet>,
    /// The version of the mirror that has them.
    rules_version: u64,
    /// Reports that wait until a partner has that too.
    unsent: Vec<(CoordinatorId, Report)>,
    seed: Seed,
    filler: Option<thread::JoinHandle<()>>,
    queries: Queries,
    /// For the dialers.
    edition: watch::Sender<Option<Edition>>,
}

/// Runs until it is dropped, or it is `leaving` and has told the leader. `dialers` makes one for each coordinator, in their order, for an incarnation.
pub async fn run(
    shared: Arc<Shared>,
    mirror: Arc<Mirror>,
    membership: &Membership,
    dialers: impl Fn(u64) -> Vec<Dialer>,
    leaving: &CancellationToken,
) {
    loop {
        let boot = lock(&shared.core).boot.take().expect("a new sequencer comes with its boot");
        lock(&shared.intake).sources.expect_leader();
        let (events, mut inbox) = mpsc::channel(QUEUE_MESSAGES);
        let edition = watch::Sender::new(boot.edition);
        let dialers = dialers(boot.incarnation).into_iter().map(|dialer| dialer.naming(edition.subscribe()));
        let links = (0..).map(CoordinatorId).zip(dialers);
        let links: JoinSet<()> = links.map(|(id, dialer)| keep_link(id, dialer, events.clone())).collect();
        let mut uplink = Uplink {
            shared: Arc::clone(&shared),
            rules: Arc::clone(&boot.rules),
            seed: if boot.edition.is_none() {
                Seed::Unchecked(MisreadSince::all(Tick(0)))
            } else {
                Seed::Checked
            },
            queries: Queries::new(&shared, boot.incarnation),
            site: Site::new(boot).with_workers(WORKERS),
            mirror: mirror.clone(),
            outboxes: vec![None; links.len()],
            rules_version: 0,
            unsent: Vec::new(),
            filler: None,
            edition,
        };
        let (mut event, mut has_said_goodbye) = (None, false);
        while let Some(pause) = uplink.turn(event) {
            if leaving.is_cancelled() && !std::mem::replace(&mut has_said_goodbye, true) {
                let now = lock(&shared.core).now();
                uplink.site.handle_stop(now);
                uplink.flush();
            }
            if has_said_goodbye && !uplink.site.is_saying_goodbye() {
                return;
            }
            if uplink.seed == Seed::Checked
                && shared.metrics.links.get() == 0
                && membership.refusal().is_some()
            {
                uplink.seed = Seed::Outside;
            }
            event = tokio::select! {
                event = inbox.recv() => event,
                () = shared.sealable.notified() => None,
                () = leaving.cancelled(), if !has_said_goodbye => None,
                () = tokio::time::sleep(pause) => None,
            };
        }
    }
}

async fn keep_link(id: CoordinatorId, mut dialer: Dialer, events: mpsc::Sender<(CoordinatorId, Event)>) {
    // Sending fails only once the uplink is gone, and this task is aborted then.
    loop {
        let link = dialer.connect().await;
        let (outbox, mut queued) = mpsc::channel(QUEUE_MESSAGES);
        let _ = events.send((id, Event::Up(outbox))).await;
        let error = link.run(&mut queued, &events, |message| (id, Event::Message(message))).await;
        tracing::warn!(coordinator = id.0, %error, "a link went down");
        let _ = events.send((id, Event::Down)).await;
    }
}

/// Answers the leader's question about the sources, unless that is meant for another disk.
fn list_sources(shared: &Shared, now: Now, lookup: &Lookup) -> Option<Found> {
    let Question::Explain(question) = &lookup.question else { return None };
    let log = lock(&shared.sealed).as_ref()?.log;
    let question = source_lists::unpack::<source_lists::Question>(question).filter(|it| it.log == log)?;
    let answer = lock(&shared.intake).sources.answer(now.tick(), question);
    Some(Found { id: lookup.id, answer: Answer::Explain(source_lists::pack(&answer)) })
}

impl Uplink {
    /// Does all that is due, and says how long nothing will be; or nothing, if the sequencer has been replaced.
    fn turn(&mut self, event: Option<(CoordinatorId, Event)>) -> Option<Duration> {
        self.site.set_tenure(self.mirror.tenure());
        // Seals come first, so that a message is answered from the newest ticks.
        let (now, horizon) = loop {
            let mut core = lock(&self.shared.core);
            if core.boot.is_some() {
                return None;
            }
            let now = core.now();
            core.sequencer.handle_promise(self.mirror.sealable());
            let wants_groups =
                |rule: &_, tick| self.site.wants_groups(rule, tick) || self.queries.wants_groups(rule, tick);
            let sealed = match seal_aside(core, |core| &mut core.sequencer, now, wants_groups) {
                Ok(sealed) => sealed,
                Err(core) => break (now, core.sequencer.horizon()),
            };
            self.handle_sealed(now, sealed);
        };
        if horizon.renewal(now).is_some() {
            self.shared.inbox.wake();
        }
        if let Some((from, event)) = event {
            self.handle_event(now, from, event);
        }
        if self.site.poll_timeout().is_some_and(|due_ms| due_ms <= now.steady_ms) {
            self.site.handle_timeout(now);
        }
        self.flush();
        self.mirror.set_unheard(self.site.is_unheard());
        let timeout_in_ms =
            self.site.poll_timeout().map_or(u64::MAX, |due| due.saturating_sub(now.steady_ms));
        Some(Duration::from_millis(horizon.next_seal_in_ms(now).min(timeout_in_ms).max(1)))
    }

    fn handle_sealed(&mut self, now: Now, mut sealed: SealedTick) {
        // The protocol goes on as if nobody had asked.
        if self.queries.offer(&sealed) {
            sealed
                .groups
                .retain(|(rule, _)| self.site.wants_groups(&sealed.rules.rules()[*rule], sealed.tick));
        }
        let metrics = &self.shared.metrics;
        let mut intake = lock(&self.shared.intake);
        // A disk that stays full refuses batches whether or not a shipper has tried lately.
        if let Some(fault) = &*lock(&self.shared.fault) {
            intake.note_refusal(now.steady_ms, metrics, fault);
        }
        intake.mark(now, metrics, &mut sealed);
        drop(intake);
        metrics.sealed_tick.set(gauge_value(sealed.tick.0));
        metrics.seal_delay_seconds.observe(now.unix_ms.saturating_sub(sealed.tick.end_ms()) as f64 / 1000.0);
        metrics.incomplete_rules.set(gauge_value(sealed.incomplete_rules()));
        if sealed.gaps.iter().any(|(_, gaps)| gaps.has(&Caveat::Filling)) {
            self.start_fill();
        }
        self.shared.publish(&sealed);
        self.site.handle_sealed(now, sealed);
        self.flush();
    }

    fn handle_event(&mut self, now: Now, from: CoordinatorId, event: Event) {
        if !matches!(event, Event::Message(_)) {
            lock(&self.shared.core).clock.handle_link(from);
        }
        let outbox = &mut self.outboxes[usize::from(from.0)];
        match event {
            Event::Message(message) => {
                let (answer, lost_through) = lock(&self.shared.core).correct_clock(from, &message);
                outbox.take_if(|link| answer.is_some_and(|answer| link.try_send(answer).is_err()));
                if matches!(message, ToSite::Clock(_)) {
                    // This also wakes the writer, which may have a wrong guess to undo.
                    self.shared
                        .inbox
                        .ask(|requests| requests.lost_through = requests.lost_through.max(lost_through));
                }
                if let ToSite::Lookup(lookup) = &message {
                    if lookup.id == source_lists::LOOKUP_ID {
                        let found = list_sources(&self.shared, now, lookup);
                        outbox.take_if(|link| {
                            found.is_some_and(|it| link.try_send(FromSite::Found(it)).is_err())
                        });
                    } else if let (Question::Explain(question), Some(link)) = (&lookup.question, &*outbox) {
                        self.queries.ask(lookup.id, question, link);
                    } else {
                        outbox.take_if(|link| {
                            link.try_send(FromSite::Found(self.site.look_up(lookup))).is_err()
                        });
                    }
                }
                if let ToSite::Order(order) = &message
                    && order.claimed
                {
                    self.note_order(order);
                }
                self.site.handle_message(now, from, message);
            }
            Event::Up(sender) => {
                *outbox = Some(sender);
                self.site.handle_link(now, from, true);
            }
            Event::Down => {
                *outbox = None;
                self.site.handle_link(now, from, false);
            }
        }
        self.shared.metrics.links.set(gauge_value(self.outboxes.iter().flatten().count()));
        self.shared.metrics.plan_version.set(gauge_value(self.site.plan_version()));
        self.flush();
    }

    fn note_order(&mut self, order: &Order) {
        lock(&self.shared.intake).sources.meet_leader();
        let own_since = self.edition.borrow().map(|own| own.since);
        let unchecked = || {
            let missed = order.misread_since.as_deref().cloned().filter(|_| own_since.is_some());
            Seed::Unchecked(missed.unwrap_or_else(|| MisreadSince::all(own_since.unwrap_or_default())))
        };
        // A store that has gone backward turns sites away too, and their rules are then the newer ones.
        if self.seed == Seed::Outside {
            let is_newer = own_since.is_none_or(|own| own < order.edition.since);
            self.seed = if is_newer { unchecked() } else { Seed::Checked };
        }
        if self.seed == Seed::Checked
            && order.rules_digest != self.rules.digest()
            && self.has_missed(order.misread_since.as_ref().map_or(order.edition.since, |it| it.first))
        {
            self.seed = unchecked();
        }
        if matches!(self.seed, Seed::Unchecked(_)) && order.rules_digest == self.rules.digest() {
            self.seed = Seed::Checked;
        }
    }

    /// Whether it has taken batches for over a lease since an edit, by rules from before it.
    fn has_missed(&self, edit: Tick) -> bool {
        self.edition.borrow().is_some_and(|own| own.since < edit)
            && lock(&self.shared.core).sequencer.last_stamp() > Some(edit + self.rules.lease_ms() / TICK_MS)
    }

    fn check_seed(&mut self, rules: &Arc<RuleSet>) {
        let Seed::Unchecked(since) = self.seed.clone() else { return };
        self.seed = if self.rules.reads_like(rules) {
            Seed::Checked
        } else {
            self.shared.inbox.ask(|requests| requests.corrected_seed = Some((Arc::clone(rules), since)));
            Seed::Wrong
        };
    }

    fn flush(&mut self) {
        while let Some(output) = self.site.poll_output() {
            if let Output::Install(rules) | Output::AllowAudits(rules) = &output {
                self.check_seed(rules);
            }
            match output {
                _ if self.seed == Seed::Wrong => {}
                Output::Send(to, report) => self.unsent.push((to, report)),
                Output::SaveTerm(term) => {
                    self.shared.inbox.ask(|requests| requests.term = requests.term.max(Some(term)))
                }
                Output::SaveEdition(edition) => {
                    self.edition.send_replace(Some(edition));
                    self.shared.inbox.ask(|requests| requests.edition = Some(edition))
                }
                Output::SaveEpoch(epoch) => self.shared.inbox.ask(|requests| requests.witnessed = epoch),
                Output::Heard(process) => self.shared.inbox.ask(|requests| requests.heard = Some(process)),
                Output::NoteLoss(tick) => {
                    self.shared.inbox.ask(|requests| requests.lost_through = Some(tick))
                }
                Output::AcceptLoss(tick) => {
                    self.shared.inbox.ask(|requests| requests.accepted_loss = Some(tick))
                }
                Output::RenewLog(log) => self.shared.inbox.ask(|requests| requests.renew_log = Some(log)),
                Output::Reserve(rule, keys) => lock(&self.shared.core).sequencer.window().reserve(rule, keys),
                Output::AllowAudits(rules) => {
                    self.shared.inbox.ask(|requests| requests.auditable.push(rules))
                }
                Output::Install(rules) if rules.source() == self.rules.source() => {}
                Output::Install(rules) => {
                    tracing::info!(rules = rules.rules().len(), "installing new rules");
                    lock(&self.shared.core).sequencer.install(Arc::clone(&rules));
                    (self.rules, self.rules_version) =
                        (Arc::clone(&rules), self.mirror.show_rules(Arc::clone(&rules)));
                    self.shared.inbox.ask(|requests| requests.rules = Some(rules));
                }
            }
        }
        // Once the leader knows that the site runs new rules, a standby that takes over must read records by them too.
        if self.unsent.is_empty() || !self.mirror.has_copied(self.rules_version) {
            return;
        }
        for (to, report) in self.unsent.drain(..) {
            let message = {
                let mut core = lock(&self.shared.core);
                let machine = (core.machine)();
                core.clock.wrap(machine, to, report)
            };
            let Some(outbox) = self.outboxes.get_mut(usize::from(to.0)) else { continue };
            outbox.take_if(|link| link.try_send(message).is_err());
        }
    }

    /// Starts a fill, if one is wanted. One runs at a time, and the next seal starts another if need be.
    fn start_fill(&mut self) {
        if self.filler.as_ref().is_some_and(|filler| !filler.is_finished()) {
            return;
        }
        let Some(fill) = lock(&self.shared.core).sequencer.window().wanted_fill() else { return };
        let shared = Arc::clone(&self.shared);
        self.filler = Some(thread::spawn(move || {
            let mut catalog = lock(&shared.catalog).clone();
            match reread::fill(&mut catalog, fill) {
                Ok(fill) => {
                    lock(&shared.catalog).holes = catalog.holes;
                    lock(&shared.core).sequencer.window().handle_filled(fill);
                }
                Err(error) => {
                    tracing::error!(error = format!("{error:#}"), "cannot fill new rules from the log");
                    thread::sleep(FILL_RETRY);
                }
            }
        }));
    }
}

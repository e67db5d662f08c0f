//! The site's side of the protocol.
//!
//! At each beat a site checks its floors. It sends one report if a floor broke, a rule is pushed or a heartbeat
//! is due, and is otherwise silent. Between beats it answers, and raises an alarm at a sudden fall.

mod constraint;
mod context;
mod distinct;
mod forecast;
mod history;
mod ledger;
mod links;
mod lookup;
mod plan;
mod shape;
mod sources;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule, RuleSet};

use self::distinct::HashStreams;
use self::history::History;
use self::ledger::{Ledgers, Urgency};
use self::links::Links;
use self::plan::SitePlan;
use self::sources::Sources;
use crate::message::distinct::HashReport;
use crate::message::{
    Aim, Ask, LaterStarts, Order, Predecessor, Process, Report, RuleIndex, Sample, Standing, Start, ToSite,
};
use crate::timing::cadence::Cadence;
use crate::timing::{Distance, Schedule};
use crate::tuning::{ALARM_BURST, ALARM_TICKS};
use crate::{
    Bounds, Caveat, CoordinatorId, Edition, Epoch, Gaps, LogId, Now, SealedTick, SourcesSummary, Term, Tick,
    Uncounted, Witnessed,
};

/// Within this time a report has left, so that the site can turn to long work.
const HEAD_START_MS: u64 = 5;

/// Asks for ticks further ahead than this are from a coordinator whose clock is wrong, and are dropped.
const MAX_ASK_AHEAD_TICKS: u64 = 50;

/// What a site knows when its process starts.
#[derive(Clone, Debug)]
pub struct Boot {
    /// Random, and new with each start.
    pub incarnation: u64,
    /// The first tick that this process can stamp a batch with.
    pub tick: Tick,
    /// The last position that it recovered from its log; 0 if none.
    pub position: u64,
    /// The last loss of input that it saved.
    pub lost_through: Option<Tick>,
    /// The first earlier start that it saved, if no [`Output::Heard`] has come since. With none, this one must be saved
    /// before any batch is taken.
    pub unheard_start: Option<Start>,
    /// The starts that it saved after that one. If there is such a one, this start must be added to them before any batch is taken.
    pub later_starts: LaterStarts,
    /// The process that the last [`Output::Heard`] named.
    pub last_heard: Option<Predecessor>,
    /// The last term that it saved.
    pub term: Term,
    /// The last edition that it saved.
    pub edition: Option<Edition>,
    /// The last epoch that it saved, or 0.
    pub witnessed: Witnessed,
    /// The last rules that it saved, or else its configuration file's.
    pub rules: Arc<RuleSet>,
}

/// What the caller must do.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every output is a report")]
pub enum Output {
    /// Send this on the link to a coordinator, through [`crate::clock::SiteClock::wrap`]. It is dropped if the link is down.
    Send(CoordinatorId, Report),
    /// Save this term for the next [`Boot`]. Nothing waits for it.
    SaveTerm(Term),
    /// The same for an edition.
    SaveEdition(Edition),
    /// The same for an epoch.
    SaveEpoch(Witnessed),
    /// A leader has checked the log. Forget the starts that were saved for the next [`Boot`], and save
    /// this process for [`Boot::last_heard`].
    Heard(Predecessor),
    /// Save these rules, and seal ticks with them as soon as can be. Sealing must not pause meanwhile.
    Install(Arc<RuleSet>),
    /// The leader's statuses name these rules, although this site keeps its own for now. Accept audits by them.
    AllowAudits(Arc<RuleSet>),
    /// Keep room for these keys of the running rule that has this fingerprint. It is repeated, mostly with the same list.
    Reserve(u64, Arc<[GroupKey]>),
    /// This log was rolled back. If it is still the current one, give it a new id.
    RenewLog(LogId),
    /// Input up to this tick was lost. Save that, and seal ticks with [`Caveat::LostInput`] while it is in a window.
    NoteLoss(Tick),
    /// An operator has given up the input that was lost up to this tick. Save that, and seal ticks without its gap.
    AcceptLoss(Tick),
}

/// One site. It keeps a link to every coordinator.
#[derive(Clone, Debug)]
pub struct Site {
    process: Process,
    term: Term,
    edition: Option<Edition>,
    witnessed: Witnessed,
    /// The rules that ticks are sealed with. They differ from the plan's only while the leader's store lacks `edition`. The
    /// site then keeps all its sums, and answers for those of the leader's rules that it runs too.
    running: Arc<RuleSet>,
    plan: SitePlan,
    sources: Sources,
    history: History,
    ledgers: Ledgers,
    hashes: HashStreams,
    /// When to go on with the streams, if that has been put off.
    streams_due_ms: Option<u64>,
    links: Links,
    /// Sums to send once their tick is sealed, and to whom if not to the leader.
    asks: BTreeMap<(Tick, RuleIndex, Option<CoordinatorId>), Option<Aim>>,
    /// The last beat at which the floors were checked.
    checked: Tick,
    next_due: Tick,
    /// The tick at which the site will have earned back the alarms that it has raised.
    alarms_repaid: Tick,
    last_alarm: Tick,
    /// The number of the last report.
    number: u64,
    /// Whether it has said goodbye.
    is_stopping: bool,
    reported_gaps: Vec<(RuleIndex, Gaps)>,
    reported_uncounted: Uncounted,
    reported_sources: SourcesSummary,
    outputs: VecDeque<Output>,
}

/// Why a report is sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    /// The leader is waiting for it.
    Due,
    /// The same, and nothing in it is urgent: no floor broke, and no cut was ordered.
    Routine,
    /// The leader is not waiting: a floor broke between heartbeats.
    News,
    /// The leader asked for everything.
    Probed,
    /// Something may have been lost, so everything is said again.
    Doubt,
}

impl Site {
    /// A site with no links and no sealed ticks.
    pub fn new(boot: Boot) -> Self {
        Self {
            process: Process {
                incarnation: boot.incarnation,
                boot_tick: boot.tick,
                boot_position: boot.position,
                lost_through: boot.lost_through.unwrap_or_default(),
                unheard_start: boot.unheard_start,
                later_starts: boot.later_starts,
                last_heard: boot.last_heard,
                is_heard: false,
                tenure: Epoch(0),
            },
            term: boot.term,
            edition: boot.edition,
            witnessed: boot.witnessed,
            running: boot.rules.clone(),
            plan: SitePlan::none(boot.rules.clone(), Distance::set_by(&boot.rules)),
            sources: Sources::default(),
            history: History::default(),
            ledgers: Ledgers::default(),
            hashes: HashStreams::default(),
            streams_due_ms: None,
            links: Links::new(boot.incarnation),
            asks: BTreeMap::new(),
            checked: Tick(0),
            next_due: Tick(0),
            alarms_repaid: Tick(0),
            last_alarm: Tick(0),
            number: 0,
            is_stopping: false,
            reported_gaps: Vec::new(),
            reported_uncounted: Uncounted::default(),
            reported_sources: SourcesSummary::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Replaces the default bounds, which must be those of the coordinators. Call it before anything else.
    pub fn set_bounds(&mut self, bounds: Bounds) {
        self.ledgers.bounds = bounds;
    }

    /// Has these check keyed rules side by side.
    #[must_use]
    pub fn with_workers(mut self, workers: crate::Workers) -> Self {
        self.ledgers.workers = workers;
        self
    }

    /// Makes it the active member of a pair, which it became in this generation, or with 0 a lone site. The leader is told of
    /// a change at the next beat.
    pub fn set_tenure(&mut self, tenure: Epoch) {
        if std::mem::replace(&mut self.process.tenure, tenure) != tenure {
            self.next_due = Tick(0);
        }
    }

    /// Whether it has no link, or has had to repeat a report that still awaits its acknowledgement.
    pub fn is_unheard(&self) -> bool {
        self.links.all_links().is_empty()
            || (self.links.retry_ms().is_some() && !self.links.has_just_reported())
    }

    /// Whether a tick that is about to be sealed must hold the groups of a keyed rule. A table of groups is costly, so
    /// it must only where the rule is judged, or where a query is waiting for it.
    ///
    /// After an edit the window runs the old rule for a few ticks more, and that may serve the new one.
    pub fn wants_groups(&self, running: &Rule, tick: Tick) -> bool {
        // An edit that lengthens the beat makes the leader ask for the last of the new beats, and the next one would
        // come after the cut's deadline.
        let schedules = [self.plan.schedule, Schedule::for_lease(self.plan.rules.lease_ms())];
        let mut served = self.plan.rules.rules().iter().filter(|rule| rule.can_use_sums_of(running));
        served.any(|rule| {
            schedules.iter().any(|schedule| schedule.seals_groups_at(rule, tick))
                || self.ledgers.is_asked_for(rule, tick)
        })
    }

    /// A tick has been sealed. Ticks come in order; some may be skipped after a long pause.
    pub fn handle_sealed(&mut self, now: Now, sealed: SealedTick) {
        let tick = sealed.tick;
        let named = self.ledgers.named_keys(&sealed);
        self.outputs.extend(named.map(|(rule, keys)| Output::Reserve(rule.fingerprint, keys)));
        self.history.push(sealed, self.plan.schedule);
        self.ledgers.handle_sealed(tick, &self.history);
        let beat = self.plan.schedule.beat_at(tick);
        // Ticks that are replayed after a pause or a restart are history: only the latest beat matters.
        let overtaken = self.plan.schedule.beat_at(now.tick() - 1) > beat + self.plan.schedule.beat_ticks;
        let occasion = if overtaken { None } else { self.check(tick, beat) };
        self.answer(now, occasion);
    }

    /// The link to a coordinator has come up, or gone down.
    pub fn handle_link(&mut self, now: Now, coordinator: CoordinatorId, up: bool) {
        self.links.set_link(now, coordinator, up);
        if up {
            // Links come up together. One report is enough, and is repeated on them all if it is not acknowledged.
            if self.links.has_just_reported() && self.links.leader != Some(coordinator) {
                return;
            }
            let usual = self.links.usual_links();
            // A standby takes a report that wants an acknowledgement for a sign that the leader is not answering.
            if !usual.contains(&coordinator) {
                self.aside(coordinator);
            }
            let links = if self.links.leader.is_some() { usual } else { vec![coordinator] };
            self.report(now, Occasion::Doubt, &links);
        } else {
            // Whatever broke this link may have broken the others, and only using them will tell.
            self.links.all_links().into_iter().for_each(|link| self.aside(link));
        }
    }

    /// A message has arrived.
    pub fn handle_message(&mut self, now: Now, from: CoordinatorId, message: ToSite) {
        match message {
            ToSite::Ack { incarnation, number } if incarnation == self.process.incarnation => {
                self.links.heard(now, from);
                self.links.acked(number);
                (self.process.unheard_start, self.process.last_heard) = (None, None);
                self.process.later_starts = LaterStarts::default();
                let heard = Output::Heard(Predecessor { incarnation, boot_tick: self.process.boot_tick });
                self.outputs.extend((!std::mem::replace(&mut self.process.is_heard, true)).then_some(heard));
            }
            ToSite::Ack { .. } | ToSite::Clock(_) | ToSite::Lookup(_) => {}
            ToSite::ProbeLink(coordinator) => self.aside(coordinator),
            ToSite::Witness(epoch) => self.witness(epoch),
            ToSite::Order(order) if order.term < self.term => self.aside(from),
            ToSite::Order(order) if order.claimed => self.follow(now, from, &order),
            // A candidate needs to hear that it is not cut off, even from a site that cannot give it sums.
            ToSite::Order(order) if order.rules_digest != self.plan.rules.digest() => self.aside(from),
            ToSite::Order(order) => {
                self.note_asks(now, &order, Some(from));
                // A candidate's order can come late, by another link, after it has begun to lead.
                if order.term > self.term {
                    self.ledgers.handle_candidate(from, &self.plan.rules, &order, now.tick());
                    self.hashes.handle_order(Some(from), &self.plan.rules, &order, now.tick());
                    self.advance_streams(now);
                }
                self.answer(now, None);
            }
        }
    }

    /// The process is about to end, and tells the leader not to wait for it. A pair's member does not, since its partner may go on.
    pub fn handle_stop(&mut self, now: Now) {
        self.is_stopping = self.process.tenure == Epoch(0) && self.links.leader.is_some();
        if self.is_stopping {
            self.report(now, Occasion::Doubt, &self.links.usual_links());
        }
    }

    /// Whether the leader may yet acknowledge its goodbye. A connection that is closed before then can lose it.
    pub fn is_saying_goodbye(&self) -> bool {
        self.is_stopping && self.links.has_just_reported() && !self.links.all_links().is_empty()
    }

    /// The instant from [`Self::poll_timeout`] has come. An early call is harmless.
    pub fn handle_timeout(&mut self, now: Now) {
        if self.streams_due_ms.take_if(|due_ms| *due_ms <= now.steady_ms).is_some() {
            self.ledgers.advance(&self.history);
            self.answer(now, (self.ledgers.urgency() > Urgency::Silent).then_some(Occasion::Due));
        }
        if self.links.take_retry(now) {
            self.send(Occasion::Doubt, &self.links.all_links());
        }
    }

    /// When to call [`Self::handle_timeout`], on the steady clock.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.links.retry_ms().into_iter().chain(self.streams_due_ms).min()
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// The version of the leader's plan that this site follows. Each order raises it, and it is 0 when a term begins.
    pub fn plan_version(&self) -> u64 {
        self.plan.version
    }

    /// Checks the floors, and decides whether this tick needs a report.
    fn check(&mut self, tick: Tick, beat: Tick) -> Option<Occasion> {
        let is_beat = std::mem::replace(&mut self.checked, beat) < beat;
        let news = self.plan.anchor(&self.history) | self.plan.check(&self.history)
            || (is_beat && self.history.uncounted(&self.plan.rules).is_news(&self.reported_uncounted))
            || (is_beat && Gaps::have_news(&self.gaps(), &self.reported_gaps))
            || (is_beat && self.history.latest().is_some_and(|it| it.input.sources != self.reported_sources))
            || self.has_become_whole()
            || self.raises_alarm(tick, beat);
        let keyed = self.ledgers.urgency();
        let news = news || keyed == Urgency::News;
        let is_asked =
            keyed == Urgency::Due || self.asks.keys().any(|&(asked, _, to)| asked <= tick && to.is_none());
        let pushes = self.plan.take_pushes(&self.history);
        let is_due =
            is_asked || !pushes.is_empty() || keyed == Urgency::Routine || (is_beat && beat >= self.next_due);
        for ask in pushes {
            self.asks.entry((ask.tick, ask.rule, None)).or_default();
        }
        match (is_due, news || is_asked) {
            (false, _) => news.then_some(Occasion::News),
            (true, true) => Some(Occasion::Due),
            (true, false) => Some(Occasion::Routine),
        }
    }

    /// Whether a margin has fallen so far that the leader should not wait for the beat. There is at most one alarm
    /// between two beats, and none from a site that speaks at every beat anyway: the bound on a storm relies on both.
    fn raises_alarm(&mut self, tick: Tick, beat: Tick) -> bool {
        let may = self.last_alarm < beat
            && self.alarms_repaid <= tick + (ALARM_BURST - 1) * ALARM_TICKS
            && !self.plan.speaks_at_every_beat(&self.history);
        let raises = may && self.plan.check_for_alarm(&self.history);
        if raises {
            (self.last_alarm, self.alarms_repaid) = (tick, self.alarms_repaid.max(tick) + ALARM_TICKS);
        }
        raises
    }

    fn follow(&mut self, now: Now, from: CoordinatorId, order: &Order) {
        // A process that started within the term has yet to learn its beat. A late order for other rules must not set it.
        let has_other_beat =
            order.rules_digest == self.plan.rules.digest() && order.distance != self.plan.schedule.distance;
        if order.term > self.term || has_other_beat {
            self.term = order.term;
            self.outputs.push_back(Output::SaveTerm(order.term));
            self.start_over(self.plan.rules.clone(), order.distance);
            self.ledgers.follow(order.leader);
        }
        self.witness(order.stored);
        self.links.follow(order.leader);
        self.links.heard(now, from);
        let followed = (self.plan.rules.digest(), self.edition);
        if order.rules_digest != self.plan.rules.digest() && order.version > self.plan.version {
            self.install(order);
        }
        if let Some(repair) = order.repair.filter(|repair| repair.incarnation == self.process.incarnation) {
            self.process.lost_through =
                self.process.lost_through.max(repair.lost_through.unwrap_or_default());
            self.outputs.extend(repair.lost_through.map(Output::NoteLoss));
            self.outputs.extend(repair.accepted_through.map(Output::AcceptLoss));
            self.outputs.extend(repair.renew.map(Output::RenewLog));
        }
        if order.rules_digest == self.plan.rules.digest() {
            if order.version >= self.plan.version {
                self.take_edition(order);
                if order.replaces_edition {
                    self.run_plan();
                }
                self.ledgers.handle_order(None, &self.plan.rules, order);
                self.hashes.handle_order(None, &self.plan.rules, order, now.tick());
            } else {
                self.ledgers.handle_overtaken(&self.plan.rules, order);
                self.hashes.handle_overtaken(&self.plan.rules, order);
            }
            self.hashes.advance(&self.plan, &self.history);
            self.advance_streams(now);
            self.plan.adopt(order, self.history.latest().map_or(Tick(0), |sealed| sealed.tick));
            self.note_asks(now, order, None);
        }
        let is_probed = order.probe || self.plan.version < order.version;
        if is_probed {
            self.links.probed(now);
            self.report(now, Occasion::Probed, &[from]);
        } else if (order.ledgers.iter().any(|(_, it)| it.chunk.resend)
            || order.hashes.iter().any(|(_, it)| it.chunk.resend))
            && !self.links.usual_links().contains(&from)
        {
            // The usual link has lost those bytes once, and may work only toward this site.
            self.report(now, Occasion::Due, &[from]);
        }
        let confirms_edit = !is_probed && followed != (self.plan.rules.digest(), self.edition);
        self.answer(
            now,
            (confirms_edit || self.ledgers.urgency() > Urgency::Silent).then_some(Occasion::Due),
        );
    }

    /// A leader that has no mirror needs every statement again. If those are many, the rest of its order is answered first.
    fn advance_streams(&mut self, now: Now) {
        if self.ledgers.has_much_to_restate() {
            self.streams_due_ms.get_or_insert(now.steady_ms + HEAD_START_MS);
        } else {
            self.ledgers.advance(&self.history);
        }
    }

    fn witness(&mut self, stored: Witnessed) {
        if stored > self.witnessed {
            self.witnessed = stored;
            self.outputs.push_back(Output::SaveEpoch(stored));
        }
    }

    /// Its own edition may be all that is left of an edit, so it keeps that until the leader has seen it.
    fn take_edition(&mut self, order: &Order) {
        let may_replace = order.replaces_edition || self.edition.is_none();
        if may_replace && self.edition != Some(order.edition) {
            self.edition = Some(order.edition);
            self.outputs.push_back(Output::SaveEdition(order.edition));
        }
    }

    /// Switches to the rules that an order carries. Without them, the next report tells the leader.
    fn install(&mut self, order: &Order) {
        if let Some(rules) = self.sources.unpack(order, &self.plan.rules) {
            let places = self.plan.follow_edit(Arc::new(rules), order.distance);
            let renumber = |((tick, rule, to), aim)| Some(((tick, places.of(rule)?, to), aim));
            self.asks = std::mem::take(&mut self.asks).into_iter().filter_map(renumber).collect();
            self.fit_heartbeat();
            self.ledgers.follow(order.leader);
            if !order.replaces_edition {
                self.outputs.push_back(Output::AllowAudits(self.plan.rules.clone()));
            }
        }
    }

    /// Has ticks sealed with the plan's rules, which drops the sums that those do not need.
    fn run_plan(&mut self) {
        if self.running.digest() != self.plan.rules.digest() {
            self.running = self.plan.rules.clone();
            self.outputs.push_back(Output::Install(self.running.clone()));
        }
    }

    fn start_over(&mut self, rules: Arc<RuleSet>, distance: Distance) {
        self.plan = SitePlan::none(rules, distance);
        self.asks.clear();
        self.fit_heartbeat();
    }

    /// Puts the next heartbeat on a beat of the plan's schedule, and within its lease.
    fn fit_heartbeat(&mut self) {
        let schedule = self.plan.schedule;
        self.next_due = schedule.beat_at(self.next_due.min(self.checked + schedule.heartbeat_ticks));
    }

    fn note_asks(&mut self, now: Now, order: &Order, to: Option<CoordinatorId>) {
        let rules = &self.plan.rules;
        let last = now.tick() + MAX_ASK_AHEAD_TICKS + self.plan.schedule.heartbeat_ticks;
        let answerable = |ask: &&Ask| {
            order.rules_digest == rules.digest() && ask.rule < rules.rules().len() && ask.tick <= last
        };
        self.asks.extend(order.asks.iter().filter(answerable).map(|ask| ((ask.tick, ask.rule, to), ask.aim)));
    }

    /// Sends what has been asked for and is sealed, together with the report that `occasion` calls for.
    fn answer(&mut self, now: Now, occasion: Option<Occasion>) {
        let Some(through) = self.history.latest().map(|sealed| sealed.tick) else { return };
        self.hashes.advance(&self.plan, &self.history);
        let askers = self.asks.keys().take_while(|ask| ask.0 <= through).map(|ask| ask.2);
        let askers = askers.chain(self.hashes.askers());
        let askers: BTreeSet<_> = askers.chain(self.ledgers.candidates().map(Some)).collect();
        for &candidate in askers.iter().flatten() {
            let asks = self.take_asks(through, Some(candidate));
            let samples = asks.into_iter().map(|ask| self.history.answer(ask, &self.plan.rules)).collect();
            let ledgers = self.ledgers.take_reports(Some(candidate), true);
            let hashes = self.take_hashes(Some(candidate), true);
            let report = self.facts(samples).map(|report| Report { ledgers, hashes, ..report });
            self.outputs.extend(report.map(|report| Output::Send(candidate, report)));
        }
        if let Some(occasion) = occasion.or(askers.contains(&None).then_some(Occasion::Due)) {
            let links = if occasion == Occasion::Routine {
                self.links.routine_links(now, self.checked, self.plan.schedule, self.plan.rules.lease_ms())
            } else {
                self.links.usual_links()
            };
            self.report(now, occasion, &links);
        }
    }

    fn report(&mut self, now: Now, occasion: Occasion, links: &[CoordinatorId]) {
        if matches!(occasion, Occasion::News | Occasion::Doubt) {
            self.links.await_ack(now, self.number + 1);
        }
        self.send(occasion, links);
    }

    fn send(&mut self, occasion: Occasion, links: &[CoordinatorId]) {
        let Some(through) = self.history.latest().map(|sealed| sealed.tick) else { return };
        let first = !std::mem::replace(&mut self.plan.reported, true);
        let complete = first || matches!(occasion, Occasion::Probed | Occasion::Doubt);
        // A report that nobody is waiting for or confirms may be lost unnoticed, so it does not put the heartbeat off.
        if matches!(occasion, Occasion::Routine | Occasion::Due | Occasion::News) {
            self.next_due = Cadence::next_heartbeat(&self.plan.rules, self.plan.schedule, through);
        }
        self.plan.anchor(&self.history);
        let asks = self.take_asks(through, None);
        // A probe may be a stray copy, whose answer nobody waits for. Were that lost with new floors in it, the leader
        // would go on trusting the old ones. See `a_stray_probe_does_not_make_a_site_change_its_floors`.
        let renew_until = (occasion != Occasion::Probed).then_some(self.next_due);
        let samples = self.plan.take_samples(&self.history, &asks, renew_until, complete);
        let Some(mut report) = self.facts(samples) else { return };
        report.ledgers = self.ledgers.take_reports(None, complete);
        report.hashes = self.take_hashes(None, complete);
        self.number += 1;
        self.reported_gaps.clone_from(&report.gaps);
        self.reported_uncounted.clone_from(&report.uncounted);
        self.reported_sources = report.input.sources;
        report.standing = Some(Standing {
            number: self.number,
            complete,
            wants_ack: matches!(occasion, Occasion::News | Occasion::Doubt),
            version: self.plan.version,
            next_due: self.next_due,
            is_goodbye: self.is_stopping,
        });
        let heralds =
            Vec::from_iter(report.ledgers.iter().filter_map(|(rule, it)| Some((*rule, it.herald()?))));
        let herald = self
            .facts(Vec::new())
            .filter(|_| !heralds.is_empty())
            .map(|it| Report { ledgers: heralds, ..it });
        for report in herald.iter().chain([&report]) {
            self.outputs.extend(links.iter().map(|&link| Output::Send(link, report.clone())));
        }
    }

    fn take_hashes(&mut self, asker: Option<CoordinatorId>, complete: bool) -> Vec<(RuleIndex, HashReport)> {
        self.hashes.take_reports(asker, &self.plan.rules, (complete, self.ledgers.bounds.report_bytes))
    }

    /// Answers a coordinator that is not the leader, and promises it nothing.
    fn aside(&mut self, to: CoordinatorId) {
        let report = self.facts(Vec::new());
        self.outputs.extend(report.map(|report| Output::Send(to, report)));
    }

    fn facts(&self, samples: Vec<Sample>) -> Option<Report> {
        let latest = self.history.latest()?;
        Some(Report {
            process: self.process,
            term: self.term,
            rules_digest: self.plan.rules.digest(),
            edition: self.edition,
            witnessed: self.witnessed,
            through: latest.tick,
            log: latest.log,
            position: latest.position,
            input: latest.input,
            gaps: self.gaps(),
            uncounted: self.history.uncounted(&self.plan.rules),
            samples,
            ledgers: Vec::new(),
            hashes: Vec::new(),
            standing: None,
        })
    }

    /// What one asker is owed, now that `through` is sealed.
    fn take_asks(&mut self, through: Tick, asker: Option<CoordinatorId>) -> Vec<Ask> {
        let owed = self.asks.extract_if(.., |&(tick, _, to), _| tick <= through && to == asker);
        owed.map(|((tick, rule, _), aim)| Ask { tick, rule, aim }).collect()
    }

    /// Whether lost input has just left a window, or one has just been filled. That is rare and a finding waits for it, so
    /// it does not wait for the beat.
    fn has_become_whole(&self) -> bool {
        let has_ended = |cause: &Caveat| {
            let mut reported = self.reported_gaps.iter().filter(|(_, gaps)| gaps.has(cause));
            reported.any(|(rule, _)| !self.gaps_of(*rule).has(cause))
        };
        [Caveat::LostInput, Caveat::Filling].iter().any(has_ended)
    }

    /// Whether ticks are sealed for a rule of the plan. One that a lost edit has redefined must not page on its old limit.
    fn is_running(&self, rule: &Rule) -> bool {
        self.running.digest() == self.plan.rules.digest()
            || self.running.rules().iter().any(|running| running.fingerprint == rule.fingerprint)
    }

    fn gaps(&self) -> Vec<(RuleIndex, Gaps)> {
        let all = (0..self.plan.rules.rules().len()).map(|rule| (rule, self.gaps_of(rule)));
        all.filter(|(_, gaps)| !gaps.is_empty()).collect()
    }

    fn gaps_of(&self, index: RuleIndex) -> Gaps {
        match self.history.latest().zip(self.plan.rules.rules().get(index)) {
            Some((latest, rule)) if self.is_running(rule) => history::gaps(latest, index, rule),
            Some((latest, _)) => Gaps::up_to(Caveat::Filling, latest.tick),
            None => Gaps::default(),
        }
    }
}

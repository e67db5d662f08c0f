//! A coordinator: carries out what the election says, relays for the leader, and leads in its own terms.

mod link_probes;
mod recollections;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use safezone_rules::RuleSet;
use safezone_rules::table::Tables;

use crate::advice::Adviser;
use crate::clock::{CoordinatorClock, KnownFleet};
use crate::coordinator::link_probes::LinkProbes;
use crate::coordinator::recollections::Recollections;
use crate::election::{Action, Election, Input, STARTUP_MS, Starvation};
pub use crate::election::{ProcessorTime, STORE_WAIT_MS, Understudy};
use crate::leader::Leader;
use crate::lookup::{self, KeyCounts, Lookups};
use crate::message::lookup::{Found, Opaque};
use crate::message::{FromSite, PeerMessage, Relayed, Report, ToSite};
use crate::mirror::Mirror;
use crate::outputs::event::Departure;
use crate::outputs::outbox::Outbox;
pub use crate::outputs::outbox::Output;
use crate::publish::HeldLease;
use crate::sites::{Arrival, MAX_TERM_LEAD_S, Screen};
use crate::store::{self, Fleet, OpenIncidents, Refusal, Reply, Request, Stored};
pub use crate::timing::STEP_MS;
use crate::timing::{CUT_DEADLINE_MS, MAX_SKEW_MS, PATIENCE_MS};
use crate::{
    Bounds, CoordinatorId, Epoch, Errand, Event, FleetId, GroupCursor, GroupView, MachineTime, Now, Progress,
    Reason, Recollection, SiteId, SiteView, Term, Tick, View, Work, Workers,
};

/// Why a request that only a leader can serve was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this coordinator is not the leader")]
pub struct NotLeader;

/// One coordinator: a standby, a candidate or the leader.
///
/// Its methods take a reading of the machine's clocks. All that lies below them sees only the fleet's time.
#[derive(Clone, Debug)]
pub struct Coordinator {
    outbox: Outbox,
    stored: Stored,
    /// If not, `stored` only stands in for it.
    has_read_store: bool,
    election: Election,
    starvation: Starvation,
    /// Present from the start of a candidacy, so that the first cut is collected while the store elects.
    leader: Option<Box<Leader>>,
    /// The term that its last candidacy was to follow.
    follows: Term,
    /// What sites owed the term that its candidacy replaces.
    owing: Vec<(SiteId, u64)>,
    /// It is empty while there is a `leader`.
    mirror: Mirror,
    lease: Option<HeldLease>,
    link_probes: LinkProbes,
    lookups: Lookups,
    screen: Screen,
    started_ms: u64,
    /// See [`Self::set_queue_delay`].
    queue_ms: u64,
    /// Whether it has held a read lease. Until then its store may be a backup, for all that it knows.
    has_served: bool,
    /// The members that have said, before then, that they were turned away. They say it only once.
    turned_away: BTreeMap<SiteId, crate::Edition>,
    recollections: Recollections,
    clock: CoordinatorClock,
    adviser: Option<Adviser>,
    bounds: Bounds,
    workers: Workers,
    lends_slow_rules: bool,
}

impl Coordinator {
    /// Coordinator `id` of `coordinators`, with no links, that has read the store.
    pub fn new(machine: MachineTime, id: CoordinatorId, coordinators: u8, stored: Stored) -> Self {
        let clock = CoordinatorClock::new(machine);
        let now = clock.clock().read(machine);
        Self {
            outbox: Outbox { me: id, coordinators, links: BTreeMap::new(), outputs: VecDeque::new() },
            election: Election::new(now, id, coordinators, (stored.term, stored.leader)),
            stored,
            starvation: Starvation::default(),
            has_read_store: true,
            leader: None,
            follows: Term::default(),
            owing: Vec::new(),
            mirror: Mirror::default(),
            lease: None,
            link_probes: LinkProbes::new(now),
            lookups: Lookups::default(),
            screen: Screen::default(),
            started_ms: now.steady_ms,
            queue_ms: 0,
            has_served: false,
            turned_away: BTreeMap::new(),
            recollections: Recollections::default(),
            clock,
            adviser: None,
            bounds: Bounds::default(),
            workers: Workers::default(),
            lends_slow_rules: false,
        }
    }

    /// Takes the wall clock for the fleet's time, without asking. For a driver in which all clocks are one.
    #[must_use]
    pub fn trusting_its_clock(mut self) -> Self {
        self.clock.trust();
        self
    }

    /// For one that has tried in vain to read the store for [`STORE_WAIT_MS`]. It votes, so that another can lead, but does not
    /// stand. Link it to no site, since it cannot know their ids.
    #[must_use]
    pub fn without_the_store(self) -> Self {
        Self { has_read_store: false, ..self }
    }

    /// Gives it the last [`Stored::recollection`] that it saved, and a random id in case the fleet has none. Call it before any step.
    pub fn recall(&mut self, machine: MachineTime, saved: Recollection, unused_id: FleetId) {
        self.recollections.unused_id = unused_id;
        self.note_recollection(self.now(machine), saved);
    }

    /// No term may give out the epochs that a coordinator remembers.
    fn note_recollection(&mut self, now: Now, remembered: Recollection) {
        if self.recollections.note_coordinators(remembered, &self.stored) {
            self.elect(now, Input::Report(remembered.epoch.term()));
        }
    }

    /// It has read the store at last. What it found must come by [`Self::handle_stored`] before the next step.
    pub fn handle_store_read(&mut self, machine: MachineTime) {
        if !std::mem::replace(&mut self.has_read_store, true) {
            self.election.wait_as_at_start(self.now(machine));
        }
    }

    /// The fleet's time.
    pub fn now(&self, machine: MachineTime) -> Now {
        self.clock.clock().read(machine)
    }

    /// Whether another node has confirmed that time. Until then it may yet be corrected by any amount.
    pub fn is_time_confirmed(&self) -> bool {
        self.clock.is_seconded()
    }

    /// Has `adviser` stand in for the policy in every later term.
    pub fn set_adviser(&mut self, adviser: Adviser) {
        self.adviser = Some(adviser);
    }

    /// Has these do keyed rules' work in every later term, in so many [lanes](Bounds::lanes).
    pub fn set_workers(&mut self, workers: Workers, lanes: usize) {
        (self.workers, self.bounds.lanes) = (workers, lanes);
    }

    /// Has slow keyed rules judged by [errands](Self::take_errand) in every later term, and not within its steps.
    pub fn lend_slow_rules(&mut self) {
        self.lends_slow_rules = true;
    }

    /// The next slice of slow rules' work. Call it straight after each step, with no input in between. Run the errand on any
    /// thread, and give it to [`Self::handle_errand`].
    ///
    /// Until then those rules are [lent](Self::lent_rules). A rare input, such as an edit or the end of a term, waits for the errand.
    pub fn take_errand(&mut self) -> Option<Errand> {
        self.leader.as_mut()?.lend()
    }

    /// An errand has been run.
    pub fn handle_errand(&mut self, machine: MachineTime, errand: &Errand) {
        let now = self.now(machine);
        self.leader.iter_mut().for_each(|leader| leader.handle_errand(now, errand));
    }

    /// The rules that an errand has. The read lease covers them, but any other answer about rules leaves them out.
    pub fn lent_rules(&self) -> impl Iterator<Item = &str> {
        self.leader.iter().flat_map(|leader| leader.lent_rules())
    }

    /// Holds keyed rules to other bounds than the default in every later term.
    pub fn set_bounds(&mut self, bounds: Bounds) {
        self.bounds = bounds;
    }

    /// A link to a site has come up or gone down, and `open` are left, each with the incarnation in its greeting.
    /// A link that names none only asks for the time.
    ///
    /// A new link must not close an older one. Whether that is still open tells a restart from a second process.
    pub fn handle_links(&mut self, machine: MachineTime, site: SiteId, open: Vec<Option<u64>>) {
        let now = self.now(machine);
        if open.is_empty() {
            self.outbox.links.remove(&site);
            self.leader.iter_mut().for_each(|leader| leader.handle_link_down(now, site));
            return self.link_probes.hasten(now);
        }
        let are_several = open.len() > 1;
        self.outbox.links.insert(site, open);
        if are_several {
            // A process that is alive answers this, and a machine that has rebooted resets the link.
            self.outbox.send(site, None, ToSite::ProbeLink(self.outbox.me));
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_link_up(now, site);
        }
    }

    /// A site's message has arrived. Gives what to send back on the same link, and on no other.
    #[must_use]
    pub fn handle_message(
        &mut self,
        machine: MachineTime,
        from: SiteId,
        message: FromSite,
    ) -> Option<ToSite> {
        let now = self.now(machine);
        let (reading, report) = match message {
            FromSite::Report(report) => (None, Some(report)),
            FromSite::Clock(reading, report) => (Some(reading), report),
            FromSite::Found(found) => {
                self.handle_found(from, found);
                return None;
            }
        };
        let reply = reading.and_then(|reading| self.clock.handle_site(machine, self.queue_ms, from, reading));
        if let Some(report) = report.filter(|report| Screen::is_well_formed(now, report)) {
            let sent = reading
                .filter(|it| it.is_set)
                .map(|it| Tick::at(it.steady_ms.saturating_add_signed(it.offset_ms)) - 1);
            if let Some(leader) = self.election.leader().filter(|leader| *leader != self.outbox.me)
                && let Some(report) = self.worth_relaying(&report)
            {
                let message = PeerMessage::Up(from, report, Relayed { sent });
                self.outbox.outputs.push_back(Output::Peer(leader, message));
            }
            self.handle_report(now, from, None, sent, report);
        }
        reply.map(ToSite::Clock)
    }

    /// Another coordinator's message has arrived.
    pub fn handle_peer(&mut self, machine: MachineTime, from: CoordinatorId, message: PeerMessage) {
        let now = self.now(machine);
        match message {
            PeerMessage::Clock(reading) => {
                let reply = self.clock.handle_peer(machine, from, self.leader() == Some(from), reading);
                self.outbox.outputs.extend(reply.map(|reply| Output::Peer(from, PeerMessage::Clock(reply))));
                self.note_clock(now, self.now(machine));
            }
            PeerMessage::Up(site, report, Relayed { sent }) => {
                self.handle_report(now, site, Some(from), sent, report)
            }
            PeerMessage::Down(site, message) if self.outbox.links.contains_key(&site) => {
                self.outbox.send(site, None, message);
            }
            PeerMessage::Down(..) | PeerMessage::KeepOpen(_) => {}
            PeerMessage::Found(site, found) => self.lookups.take(site, found),
            PeerMessage::Mirror(message) => match &mut self.leader {
                Some(leader) => leader.handle_mirror(now, from, message),
                None if message.session.0 < self.election.term().0 => {}
                None => self.mirror.handle(from, message, &mut self.outbox),
            },
            PeerMessage::Ping(ping) => {
                ping.recollection.into_iter().for_each(|it| self.note_recollection(now, it));
                self.elect(now, Input::Ping(from, ping));
            }
            PeerMessage::LeaderHeartbeat { term, sent_unix_ms, view } => {
                self.elect(now, Input::Heartbeat(term, from));
                if let Some(view) = view.filter(|_| term == self.election.term()) {
                    self.lease = Some(HeldLease::new(now, sent_unix_ms, view));
                }
            }
        }
    }

    /// The latest store request has its outcome.
    pub fn handle_reply(&mut self, machine: MachineTime, reply: store::Reply) {
        let now = self.now(machine);
        let Some(leader) = &mut self.leader else { return };
        match reply {
            Reply::Committed => leader.handle_committed(now, &mut self.outbox),
            Reply::Claimed(stored) => {
                leader.equip(self.adviser.clone(), self.workers);
                leader.handle_claimed(now, &stored, self.lease.as_ref().and_then(|lease| lease.recent(now)));
                if let Some(lease) = &self.lease
                    && let Some(view) = lease.recent(now).filter(|view| view.term == self.follows)
                {
                    leader.inherit_statuses(now, &stored, view, lease.leaders_unix_ms(now));
                }
                leader.lend_slow_rules(self.lends_slow_rules);
                leader.carry_over_waits(now, std::mem::take(&mut self.owing));
                let started_unix_ms = now.unix_ms.saturating_sub(now.steady_ms - self.started_ms);
                if !self.has_served {
                    leader.doubt_waits();
                    self.turned_away.iter().for_each(|(site, it)| leader.handle_outsider(Some(*site), *it));
                }
                // A lone coordinator that has had to correct its clock has waited for the sites once already.
                if self.outbox.coordinators == 1 {
                    let waited_ms = now.steady_ms - self.started_ms;
                    let left_ms = if waited_ms < CUT_DEADLINE_MS {
                        STARTUP_MS + CUT_DEADLINE_MS - waited_ms
                    } else {
                        PATIENCE_MS
                    };
                    // Its first term began this long after the start at the earliest.
                    let since = Tick::at(started_unix_ms + STARTUP_MS);
                    leader.expect_missing(now, left_ms, since, |site| {
                        !self.screen.has_heard(site) && !self.outbox.links.contains_key(&site)
                    });
                }
                self.stored = stored;
                self.elect(now, Input::Claimed);
                // With work left a step is due anyway. It may be long, and the peers must first hear of this term.
                let idle = self.leader.iter_mut().filter(|leader| !leader.has_work_left());
                idle.for_each(|leader| leader.step(now, &mut self.outbox));
            }
            Reply::Refused(stored) => {
                self.stored = stored;
                self.elect(now, Input::Refused((self.stored.term, self.stored.leader)));
            }
        }
    }

    /// This replica's copy of the store has a new record.
    pub fn handle_stored(&mut self, machine: MachineTime, stored: Stored) {
        let now = self.now(machine);
        if let Some(leader) = &mut self.leader {
            leader.handle_stored(now, &stored);
        }
        self.stored = stored;
        self.elect(now, Input::Stored((self.stored.term, self.stored.leader)));
    }

    /// The store was found to be behind this replica's copy of it.
    ///
    /// A leader writes at once. The store refuses that, and the next term restores what it forgot. At the next routine write,
    /// no coordinator might be left that remembers.
    pub fn handle_store_behind(&mut self) {
        self.leader.iter_mut().for_each(|leader| leader.save_marks_now());
    }

    /// A site that follows this edition has dialled. It is no member, or a coordinator has told it so since it last linked.
    pub fn handle_outsider(&mut self, name: String, edition: crate::Edition) {
        let member = self.stored.fleet.members().find_map(|(site, member)| (member == name).then_some(site));
        self.turned_away.extend(member.filter(|_| !self.has_served).map(|site| (site, edition)));
        self.leader.iter_mut().for_each(|leader| leader.handle_outsider(member, edition));
    }

    /// A member of a pair has asked. Only a leader acts on that, and its answer is a change in the store.
    pub fn handle_ask(&mut self, machine: MachineTime, site: SiteId, ask: crate::pair::Ask) {
        let now = self.now(machine);
        self.leading_mut().into_iter().for_each(|leader| leader.handle_ask(now, site, ask));
    }

    /// The pairs whose members are to be sent a [call](crate::pair::ToMember::Call).
    pub fn take_calls(&mut self, machine: MachineTime) -> impl Iterator<Item = SiteId> + use<> {
        let now = self.now(machine);
        self.leading_mut().map(|leader| leader.take_calls(now)).into_iter().flatten()
    }

    /// Says how long the store's answers have lately been taking, if it is slow. Call it before each step.
    pub fn set_store_delay(&mut self, delay_ms: u64) {
        self.leader.iter_mut().for_each(|leader| leader.set_store_delay(delay_ms));
    }

    /// Says how long the oldest message that it has yet to handle has waited in this process. Call it before each step,
    /// and before each message that is a site's. That time counts against no site, so overload causes no probes.
    pub fn set_queue_delay(&mut self, delay_ms: u64) {
        self.queue_ms = delay_ms;
    }

    /// Says how much of a processor it has wanted and got. Call it after each step, or else it never gives way when starved.
    pub fn note_processor_time(&mut self, machine: MachineTime, time: ProcessorTime) {
        let now = self.now(machine);
        self.starvation.note(now, time);
        let Some(leader) = self.leading().filter(|_| self.outbox.coordinators > 1) else {
            return self.starvation.note_standby();
        };
        let serves_every_rule = leader.serves_every_rule(now);
        if self.starvation.gives_way(now, serves_every_rule) {
            self.elect(now, Input::GiveWay(Departure::Starved));
        }
    }

    /// Another coordinator could page where this one cannot. So this one stops leading, and lets the others stand first.
    pub fn give_way(&mut self, machine: MachineTime) {
        self.elect(self.now(machine), Input::GiveWay(Departure::CannotPage));
    }

    /// Time has passed. Call it every [`STEP_MS`], after the messages that are waiting.
    pub fn handle_step(&mut self, machine: MachineTime) {
        let now = self.keep_time(machine);
        if let Some(shown) = self.leading().and_then(Leader::restore) {
            self.recollections.note_sites(shown);
            self.elect(now, Input::Restored);
        }
        if self.leader.as_ref().is_some_and(|leader| leader.is_out_of_epochs(now)) {
            self.elect(now, Input::OutOfEpochs);
        }
        if self.leading().is_some_and(Leader::needs_new_term) {
            self.elect(now, Input::EpochsKnown);
        }
        if self.leading().is_some_and(|leader| !leader.is_silent(now)) {
            self.elect(now, Input::Heartbeat(self.election.term(), self.outbox.me));
        }
        // A lone coordinator that cannot tell the time leads all the same, so that an operator can change the fleet.
        let is_ready =
            self.clock.is_known() || (self.outbox.coordinators == 1 && self.clock.is_ready(machine));
        self.elect(now, Input::Step { is_ready: is_ready && self.has_read_store });
        if let Some(leader) = &mut self.leader {
            leader.step(now, &mut self.outbox);
        }
        self.mirror.step(self.workers, self.bounds.lanes, &mut self.outbox);
        self.election.set_mirrored(self.mirror.statements());
        self.has_served |= self.view(machine).is_some();
        self.lookups.step(now, &mut self.outbox);
        if self.has_read_store {
            self.link_probes.step(now, &self.stored.fleet, &mut self.outbox);
        }
    }

    /// The process has run and read its links all the time since the last step, however long ago that was.
    ///
    /// Without this, a leader takes a late step for the end of a pause, and starts every cut and round again.
    pub fn handle_long_work(&mut self, machine: MachineTime) {
        let now = self.now(machine);
        self.leader.iter_mut().for_each(|leader| leader.handle_long_work(now));
    }

    /// Whether the last step stopped at the end of a slice, so that the next need not wait.
    pub fn has_work_left(&self) -> bool {
        self.leading().is_some_and(Leader::has_work_left) || self.mirror.has_work_left()
    }

    /// Starts to make these the running rules. They are, once the store holds them at the returned version.
    pub fn apply_rules(
        &mut self,
        machine: MachineTime,
        rules: Arc<RuleSet>,
        incidents: OpenIncidents,
    ) -> Result<u64, NotLeader> {
        let now = self.now(machine);
        Ok(self.leading_mut()?.apply_rules(now, rules, incidents))
    }

    /// Starts to make these the tables. They are, once the store holds them.
    pub fn apply_tables(&mut self, tables: Tables) -> Result<(), NotLeader> {
        self.leading_mut().map(|leader| leader.apply_tables(tables))
    }

    /// Has the store written to soon, although nothing may have changed.
    pub fn commit_soon(&mut self) -> Result<(), NotLeader> {
        self.leading_mut().map(Leader::save_marks_now)
    }

    /// Starts to make this the fleet. It is, once the store holds it. Its version must be the next one.
    pub fn apply_fleet(&mut self, fleet: Arc<Fleet>, incidents: OpenIncidents) -> Result<(), NotLeader> {
        self.leading_mut().map(|leader| leader.apply_fleet(fleet, incidents))
    }

    /// Whether the sites that are present, and can be given them, run this version of the rules or a later one.
    pub fn do_sites_run(&self, version: u64) -> Result<bool, NotLeader> {
        Ok(self.leading().ok_or(NotLeader)?.do_sites_run(version))
    }

    /// Why the last of those rules or fleets will never be stored, if it has failed the [check](store::EditCheck) of its commit.
    pub fn refusal(&self) -> Option<Refusal> {
        self.leading()?.refusal().cloned()
    }

    /// Starts to make the stored rules and fleet replace any that sites run and the store has lost. They do, once the
    /// stored lineage knows all from before the returned tick.
    pub fn confirm_store(&mut self, machine: MachineTime) -> Result<Tick, NotLeader> {
        let tick = self.now(machine).tick();
        self.leading_mut()?.confirm_store(tick);
        Ok(tick)
    }

    /// Whether it leads in this term.
    pub fn leads_in(&self, term: Term) -> bool {
        self.leading().is_some_and(|leader| leader.term() == term)
    }

    /// Asks for an exact value of a rule, which appears in the view. False if it cannot be afforded now.
    pub fn request_cut(&mut self, machine: MachineTime, rule: &str) -> Result<bool, NotLeader> {
        let now = self.now(machine);
        Ok(self.leading_mut()?.request_cut(now, rule))
    }

    /// Asks the sites for each keyed rule's keys, for someone who is looking.
    pub fn count_keys(&mut self, machine: MachineTime) -> Result<(), NotLeader> {
        let now = self.now(machine);
        let views = self.leading().ok_or(NotLeader)?.sites(now);
        self.lookups.count_keys(now, &self.stored, &views, &mut self.outbox);
        Ok(())
    }

    /// The outcome of that, once it has one, which is within a cut's deadline. It is given only once.
    pub fn counted_keys(&mut self, machine: MachineTime) -> Option<KeyCounts> {
        self.lookups.counted_keys(self.now(machine))
    }

    /// Sends a site a question of a query. An `id` that is new ends the round before it in its [lane](lookup::lane_of).
    pub fn ask_for_rows(&mut self, id: u64, site: SiteId, route: lookup::Route, question: Opaque) {
        self.lookups.exchange.ask(id, site, route, question, &mut self.outbox);
    }

    /// The answers to that round which have come since the last call.
    pub fn take_rows(&mut self, id: u64) -> Result<Vec<(SiteId, Opaque)>, NotLeader> {
        self.leading().ok_or(NotLeader)?;
        Ok(self.lookups.exchange.drain(id).into_iter().collect())
    }

    /// Asks a site about its [sources](crate::lookup::source_lists).
    pub fn ask_for_sources(&mut self, site: SiteId, route: lookup::Route, question: Opaque) {
        let question = crate::message::lookup::Question::Explain(question);
        let lookup = crate::message::lookup::Lookup { id: crate::lookup::source_lists::LOOKUP_ID, question };
        route.send(site, ToSite::Lookup(lookup), &mut self.outbox);
    }

    /// The answers which have come since the last call.
    pub fn take_source_lists(&mut self) -> Vec<(SiteId, Opaque)> {
        std::mem::take(&mut self.lookups.source_lists).into_iter().collect()
    }

    /// If it leads, what can keep it in office from now on, should its next step be long in coming.
    pub fn understudy(&self) -> Option<Understudy> {
        Understudy::of(&self.election, self.clock.clock())
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.outputs.pop_front()
    }

    /// The leader, as far as this coordinator knows.
    pub fn leader(&self) -> Option<CoordinatorId> {
        self.election.leader()
    }

    /// The latest term that it knows to have been claimed. Its copy of the store may lack that.
    pub fn term(&self) -> Term {
        self.election.term()
    }

    /// The leader's read lease. Without one that still holds, this coordinator may not serve a status.
    pub fn view(&self, machine: MachineTime) -> Option<Arc<View>> {
        let now = self.now(machine);
        match self.leading() {
            Some(leader) => leader.view(now),
            None => self.lease.as_ref()?.view(now, self.election.term()),
        }
    }

    /// A read lease on one key of a rule that may have none. Only the leader can give one.
    pub fn lease_key(&self, machine: MachineTime, id: &crate::AlertId) -> Option<crate::KeyLease> {
        let now = self.now(machine);
        self.leading().filter(|_| self.election.is_confirmed(now))?.lease_key(now, id)
    }

    /// Whether it is in touch with a majority of the coordinators. If not, the others may have a leader that it does not hear.
    pub fn is_in_majority(&self, machine: MachineTime) -> bool {
        self.election.is_in_majority(self.now(machine))
    }

    /// How many floors and sums its mirror of the keyed rules holds. A leader has no mirror.
    pub fn mirrored_statements(&self) -> usize {
        self.mirror.statements()
    }

    /// The longest round trip that has been measured between two coordinators. No decision rests on it.
    pub fn round_trip_ms(&self) -> u64 {
        self.election.round_trip_ms()
    }

    /// The rules that lack their fields or have no room for some keys, by name. A rule's status gives only one reason, and
    /// a site that is missing hides these.
    pub fn blind_rules(&self) -> Result<BTreeMap<String, Reason>, NotLeader> {
        Ok(self.leading().ok_or(NotLeader)?.blind_rules())
    }

    /// What each rule has of its sites, from when this coordinator bids for the lead.
    pub fn coverage(&self, machine: MachineTime) -> impl Iterator<Item = crate::Coverage<'_>> {
        let now = self.now(machine);
        self.leader.iter().flat_map(move |leader| leader.coverage(now))
    }

    /// How far each keyed rule has come. There is none unless this coordinator leads.
    pub fn progress(&self, machine: MachineTime) -> Vec<Progress> {
        self.leading().map_or_else(Vec::new, |leader| leader.progress(self.now(machine)))
    }

    /// Where each keyed rule's round stands, with the rule's name. A rule with regions has one for each.
    pub fn glances(&self) -> Vec<(&str, crate::Glance)> {
        self.leading().map_or_else(Vec::new, Leader::glances)
    }

    /// How much it has done in its term.
    pub fn work(&self) -> Work {
        self.leader.as_ref().map(|leader| leader.work()).unwrap_or_default()
    }

    /// The fleet, site by site.
    pub fn sites(&self, machine: MachineTime) -> Result<Vec<SiteView>, NotLeader> {
        let now = self.now(machine);
        let mut sites = self.leading().ok_or(NotLeader)?.sites(now);
        // A process that is frozen says nothing, but its link keeps its replacement from being believed.
        for view in sites.iter_mut().filter(|view| !view.present) {
            view.duplicate |= self.outbox.links.get(&view.site).is_some_and(|open| open.len() > 1);
        }
        Ok(sites)
    }

    /// For the rule with this fingerprint, the latest sums of its groups of site labels, or of its keys that fire or are pending.
    /// It gives a slice of them, and where the next begins if there are more.
    pub fn groups(
        &self,
        rule: u64,
        from: GroupCursor,
    ) -> Result<(Vec<GroupView>, Option<GroupCursor>), NotLeader> {
        Ok(self.leading().ok_or(NotLeader)?.groups(rule, from))
    }

    /// Runs the clock, and gives the fleet's time.
    fn keep_time(&mut self, machine: MachineTime) -> Now {
        let before = self.now(machine);
        let known = || KnownFleet {
            nodes: self.stored.fleet.members().count() + usize::from(self.outbox.coordinators),
            is_lone: self.outbox.coordinators == 1,
            term_ms: self.stored.term.0.saturating_mul(1_000),
            last_ms: self.stored.marks.values().map(|mark| mark.tick.end_ms()).max().unwrap_or(0),
        };
        let fleet = || self.has_read_store.then(known);
        for (peer, reading) in self.clock.step(machine, fleet, self.outbox.peers()) {
            self.outbox.outputs.push_back(Output::Peer(peer, PeerMessage::Clock(reading)));
        }
        self.note_clock(before, self.now(machine));
        self.now(machine)
    }

    /// A leader relies on time that flows evenly, and its term on time that is right. So it begins a new term if its clock
    /// has just been set or has stepped, and keeps nothing of the old one.
    fn note_clock(&mut self, before: Now, now: Now) {
        let by_ms = now.offset_ms() - before.offset_ms();
        let has_stepped = by_ms.unsigned_abs() > MAX_SKEW_MS;
        if has_stepped {
            self.outbox.event(Event::ClockCorrected { by_ms });
        }
        let is_known = self.clock.is_known();
        if has_stepped || is_known != self.election.knows_time() {
            self.end_term(now);
            self.elect(now, Input::Clock { is_known, possible: Term(self.clock.overruled_ms() / 1_000) });
        }
    }

    /// Ends its term or its candidacy, and keeps what the next can use.
    fn end_term(&mut self, now: Now) {
        if let Some(mut leader) = self.leader.take() {
            leader.take_back(now);
            self.owing.extend(leader.owing());
            self.mirror.keep(leader.into_copies());
        }
    }

    fn leading(&self) -> Option<&Leader> {
        self.leader.as_deref().filter(|leader| leader.is_claimed())
    }

    fn leading_mut(&mut self) -> Result<&mut Leader, NotLeader> {
        self.leader.as_deref_mut().filter(|leader| leader.is_claimed()).ok_or(NotLeader)
    }

    /// A candidate that has lost is still sent the keys that it asked for, megabytes in all, and the leader can use none of
    /// them. See `a_candidate_that_has_lost_does_not_relay_the_keys_that_it_asked_for`.
    fn worth_relaying(&self, report: &Report) -> Option<Report> {
        let mut rest = report.clone();
        rest.ledgers.retain(|(_, section)| !Leader::is_session_of(section.stream.session, self.outbox.me));
        let is_left_empty = rest.ledgers.is_empty() && rest.samples.is_empty() && rest.standing.is_none();
        (report.ledgers.is_empty() || !is_left_empty).then_some(rest)
    }

    fn handle_found(&mut self, site: SiteId, found: Found) {
        match self.election.leader().filter(|leader| *leader != self.outbox.me) {
            Some(leader) => {
                self.outbox.outputs.push_back(Output::Peer(leader, PeerMessage::Found(site, found)))
            }
            None => self.lookups.take(site, found),
        }
    }

    fn handle_report(
        &mut self,
        now: Now,
        site: SiteId,
        via: Option<CoordinatorId>,
        sent: Option<Tick>,
        report: Report,
    ) {
        let own = self.leader.as_ref().map(|leader| leader.term());
        // A store that is lost may have given out epochs beyond those of its last term.
        let has_lost_epoch = report.witnessed.epoch > self.stored.epoch && own != Some(report.term);
        let beyond = Some(report.witnessed.epoch.term()).filter(|term| has_lost_epoch && *term > report.term);
        // It may also have had the very term that a new store has begun with.
        let knows_another_store = self.stored.epoch == Epoch(0) && report.witnessed.epoch > Epoch(0);
        let repeated =
            own.filter(|own| *own == report.term && knows_another_store && !self.screen.has_heard(site));
        let named = beyond.or(repeated).map_or(report.term, |term| Term(term.0 + 1));
        let term =
            if self.screen.believes_term(now, site, named, own, &self.stored) { named } else { Term(0) };
        self.elect(now, Input::Report(term));
        let open = self.outbox.links.get(&site).map_or(&[][..], Vec::as_slice);
        let own_links = open.iter().filter(|it| **it == Some(report.process.incarnation)).count();
        let misses_relays = self.election.is_losing_touch(now);
        let arrival = Arrival {
            links: open.iter().flatten().count(),
            own_links,
            uptime_ms: now.steady_ms - self.started_ms,
            misses_relays,
            via,
            sent,
        };
        if let Some(leader) = &mut self.leader {
            leader.handle_report(now, site, arrival, report, &mut self.outbox);
        }
    }

    /// Elections among several coordinators can put a term ahead of the clock. So a store that has no change yet, and that no
    /// coordinator remembers, gives out no epoch until a site has named its term, or the clock has passed any such term.
    fn may_repeat_epochs(&self, now: Now) -> bool {
        let mut members = self.stored.fleet.members().peekable();
        self.outbox.coordinators > 1
            && self.stored.recollection().epoch == Epoch(0)
            && now.steady_ms < self.started_ms + 1_000 * MAX_TERM_LEAD_S
            && members.peek().is_some()
            && !members.any(|(site, _)| self.screen.has_heard(site))
    }

    /// Gives the election an input, and does what it asks for.
    fn elect(&mut self, now: Now, input: Input) {
        self.election.set_copy(&self.stored);
        self.election.handle(now, input);
        while let Some(action) = self.election.poll_action() {
            match (action, self.leader.as_deref_mut().filter(|leader| leader.is_claimed())) {
                (Action::Stand { expected, term }, _) => {
                    let recall = self.recollections.for_claim(&self.stored, self.election.peers_epoch());
                    let mut assumed = self.stored.clone();
                    if assumed.prepare_claim(term, &recall) {
                        // Nothing that was served of the last generation goes on.
                        self.end_term(now);
                        self.lease = None;
                    }
                    self.outbox.store(Request::Claim { expected, term, recall });
                    self.follows = expected;
                    let own_view = self.leader.as_ref().and_then(|leader| leader.view(now));
                    let last_view = own_view.as_deref().or_else(|| self.lease.as_ref()?.recent(now));
                    let mut leader = Leader::new(now, self.outbox.me, term, self.bounds, &assumed, last_view);
                    self.end_term(now);
                    leader.equip(self.adviser.clone(), self.workers);
                    leader.adopt(now, self.mirror.take());
                    self.leader = Some(Box::new(leader));
                }
                (Action::StepDown, _) => {
                    self.end_term(now);
                    self.owing.clear();
                    self.outbox.store(Request::Abandon);
                }
                (Action::Ping(peer, mut ping), _) => {
                    ping.recollection = self.recollections.for_peers(&self.stored);
                    self.outbox.outputs.push_back(Output::Peer(peer, PeerMessage::Ping(ping)));
                }
                (Action::Log(event), _) => self.outbox.event(event),
                (Action::PeerFound, _) => self.link_probes.hasten(now),
                (Action::PeerLost(peer), Some(_)) => LinkProbes::probe_peer(peer, &mut self.outbox),
                // That standby may be the only way to some sites.
                (Action::FollowerJoined, Some(leader)) => leader.probe_absent(),
                (Action::PeerLost(_) | Action::FollowerJoined, None) => {}
            }
        }
        let may_repeat_epochs = self.may_repeat_epochs(now);
        if let Some(leader) = &mut self.leader {
            leader.set_confirmed(self.election.is_confirmed(now));
            leader.set_may_repeat_epochs(may_repeat_epochs);
            leader.set_queue_delay(self.queue_ms);
            leader.set_time_presumed(!self.clock.is_seconded(), self.clock.lag_ms());
        }
    }
}

//! Three sites and their coordinators on a network of 50 ms each way, with a transcript of all that is said.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Write;
use std::sync::{Arc, Mutex};

use safezone_protocol::advice::{Advice, Advise, Adviser, Situation};
use safezone_protocol::coordinator::{self, Coordinator, STEP_MS};
use safezone_protocol::message::{FromSite, PeerMessage, Report, ToSite};
use safezone_protocol::site::{self, Boot, Site};
use safezone_protocol::store::{AlertState, Fleet, OpenIncidents, Reply, Request, Rules, Stored};
use safezone_protocol::wire::{Codec, Message};
use safezone_protocol::{
    AlertId, Bounds, Caveat, Change, CoordinatorId, Edition, Epoch, Errand, FleetId, Gap, GapKind, Gaps,
    Group, GroupSums, KeySet, LogId, MachineTime, Now, Recollection, SealedTick, SiteId, Status, Term, Tick,
    Uncounted, Witnessed, Work,
};
use safezone_rules::{GroupKey, Rule, RuleSet};
use safezone_store::Leased;
use safezone_store::json::{RuleStatus, State};

use crate::records::Records;
use crate::tell;
use crate::work::measure;

const CONFIG: &str = r#"
[fields]
origin = { type = "category", values = ["east", "west"] }

[[rule]]
name = "concentration"
value = "entropy(origin)"
below = 0.8
"#;

/// A rule's statistic, limit and options follow.
pub const KEYED_CONFIG: &str = r#"
fields = { customer.type = "string", status.type = "number" }

[[rule]]
name = "by-customer"
by = ["customer"]
"#;

/// The plain rule with `options`, under `lease`.
pub fn config(lease: &str, options: &str) -> String {
    format!("lease = '{lease}'\n{CONFIG}{options}")
}

/// The same with so many origins that even a rule with a long `for` keeps floors, and does not push its sums.
pub fn wide_config(lease: &str, options: &str) -> String {
    let unused: String = (0..70).map(|origin| format!(", 'unused-{origin}'")).collect();
    config(lease, options).replace(r#""west""#, &format!("'west'{unused}"))
}

/// A window with an entropy of 1.
pub const CALM: [i128; 2] = [50_000; 2];

/// A window that takes the fleet's entropy to 0.56.
pub const SKEWED: [i128; 2] = [900_000, 50_000];

pub const START_MS: u64 = 1_500_000;
const ONE_WAY_MS: u64 = 50;

enum Packet {
    Up(usize, u8, Report),
    Found(usize, u8, FromSite),
    Down(u8, usize, ToSite),
    Peer(u8, u8, PeerMessage),
    Store(u8, Reply),
}

type Customers = BTreeMap<String, [i128; 2]>;

/// A rule that is grouped by a category has the customers which that does not list together, as "other". One that is
/// grouped by a number has those that are numbers, with its decimals.
fn as_keys_of<'a>(rule: &Rule, customers: &'a Customers) -> Cow<'a, Customers> {
    let key = |name: &str| rule.group_value(&rule.by[0], name);
    if key("unlisted").is_some_and(|it| it != "other") {
        return Cow::Borrowed(customers);
    }
    let mut keys = Customers::new();
    for (name, [requests, errors]) in customers {
        let Some(key) = key(name) else { continue };
        let sums = keys.entry(key).or_default();
        *sums = [sums[0] + requests, sums[1] + errors];
    }
    Cow::Owned(keys)
}

/// The first few customers of each site, which a transcript can name.
fn keys_in(customers: &[Customers]) -> Vec<&String> {
    customers.iter().flat_map(|it| it.keys().take(20)).collect()
}

/// Gives one piece of advice, and then no more.
#[derive(Debug)]
struct Once(Arc<Mutex<Option<Advice>>>);

impl Advise for Once {
    fn advise(&self, _: Situation<'_>) -> Option<Advice> {
        self.0.lock().unwrap().take()
    }
}

pub struct Stage {
    now_ms: u64,
    sites: Vec<Site>,
    coordinators: Vec<Coordinator>,
    records: Records,
    tap: crate::tap::Tap,
    /// What those add up to.
    store: Stored,
    in_flight: VecDeque<(u64, Packet)>,
    /// Each site's window: requests to east and to west.
    pub windows: [[i128; 2]; 3],
    /// The same for a second rule, if there is one.
    pub second_windows: [[i128; 2]; 3],
    /// What is added to each window with each tick.
    pub growth: [[i128; 2]; 3],
    /// Pairs of a site and a coordinator between which everything is lost.
    pub cut_off: BTreeSet<(usize, u8)>,
    pub dead: Option<u8>,
    /// The coordinators take their messages, but do not step.
    pub are_busy: bool,
    /// How long an errand takes, once [slow rules are lent](Self::lend_slow_rules).
    pub errand_ms: u64,
    /// Those that are under way, each with its coordinator and when it began.
    errands: Vec<(u8, u64, Errand)>,
    /// Whether all messages about the mirrors are lost.
    pub loses_mirroring: bool,
    /// The bytes of those that have arrived.
    pub mirror_bytes: usize,
    /// Whether the leader's heartbeats arrive without their views.
    pub loses_views: bool,
    /// Whether the store keeps the sites' high-water marks.
    pub keeps_marks: bool,
    /// Whether the sites are still filling the rule's window from their logs.
    pub filling: bool,
    /// What every site says of its sums otherwise.
    pub caveat: Option<Caveat>,
    /// The batches that every site has in its window.
    pub span: Option<safezone_protocol::Span>,
    /// What each site says that it cannot count.
    pub uncounted: [Uncounted; 3],
    /// What each site's sums for the first rule do not cover.
    pub gaps: [Gaps; 3],
    /// What each site says of its input.
    pub input: [safezone_protocol::InputHealth; 3],
    /// How many rules, from the first on, have those gaps and caveats.
    pub rules_with_gaps: usize,
    /// With a keyed rule, each site's window instead: requests and errors for each customer.
    pub customers: [BTreeMap<String, [i128; 2]>; 3],
    /// The customers whose records a rule with a `where` leaves out.
    pub left_out: Vec<&'static str>,
    /// The tick at which each site first had each customer.
    arrivals: [BTreeMap<String, Tick>; 3],
    /// A site that has more customers than it watches.
    pub crowded: Option<usize>,
    /// The keys that a site was last told to keep room for.
    pub reserved: Arc<[GroupKey]>,
    /// The customers that it has turned away.
    pub turned_away: KeySet,
    /// The bytes of the longest message so far, each way.
    pub longest_report: usize,
    pub longest_order: usize,
    /// The same for what the leader has sent a site through a standby.
    pub longest_relayed: usize,
    /// The bytes of all messages so far to and from each site.
    pub site_bytes: [usize; 3],
    /// The bytes of all reports so far.
    pub report_bytes: usize,
    /// The same for those that standbys have passed on.
    pub relayed_report_bytes: usize,
    /// How long a report of over a packet takes, beyond the usual. Those behind it on its link wait for it.
    pub bulk_delay_ms: u64,
    /// The last change that was stored.
    pub last_change: Option<Change>,
    /// All changes that were stored, the oldest first.
    pub changes: Vec<Change>,
    /// How many of each site's next reports are lost, with no sign to either end.
    pub lost_reports: [usize; 3],
    /// A site whose reports are held up on their way. They arrive together once it is no longer named here.
    pub held_up: Option<usize>,
    /// A site that seals no ticks. Those that it has missed are skipped.
    pub stalled: Option<usize>,
    /// What the operator says with each edit.
    pub open_incidents: OpenIncidents,
    /// Alters each report of the last site.
    pub forgery: Option<fn(&mut Report)>,
    /// How long the store takes to answer a claim.
    pub claim_ms: u64,
    /// How long it takes to answer a commit, for each change in that.
    pub change_ms: u64,
    /// How much longer it takes if that has rules or a fleet.
    pub edit_ms: u64,
    /// How often a site has switched to other rules.
    pub installs: usize,
    /// The epoch and the edition on each site's disk.
    pub witnessed: [Witnessed; 3],
    editions: [Option<Edition>; 3],
    /// The coordinators whose own files outlast a restore.
    pub remembering: Vec<u8>,
    /// What those hold.
    served: Recollection,
    /// The name of each site's log.
    pub logs: [LogId; 3],
    /// The most that a coordinator has done for one report, and in one step.
    pub work_of_report: Work,
    pub work_of_step: Work,
    last_probe: Option<(u8, usize, ToSite)>,
    advice: Arc<Mutex<Option<Advice>>>,
    transcript: String,
}

impl Stage {
    /// A fleet that has just started.
    pub fn new(coordinators: u8) -> Self {
        Self::with_config(coordinators, CONFIG)
    }

    /// The same with one rule that is grouped by customer.
    pub fn keyed(coordinators: u8, rule: &str) -> Self {
        Self::with_config(coordinators, &format!("{KEYED_CONFIG}{rule}"))
    }

    /// Sets a customer's requests and errors in a site's window.
    pub fn set(&mut self, site: usize, customer: &str, sums: [i128; 2]) {
        if self.customers[site].insert(customer.into(), sums).is_none() {
            self.arrivals[site].insert(customer.into(), self.now().tick());
        }
    }

    pub fn with_config(coordinators: u8, config: &str) -> Self {
        let set = Arc::new(RuleSet::parse(config).unwrap());
        let now = Now { unix_ms: START_MS, steady_ms: START_MS };
        let store = Stored {
            term: Term(0),
            leader: None,
            epoch: Epoch(0),
            rules: Rules { version: 1, set: set.clone() },
            fleet: Arc::new(Fleet::of((0..3).map(|site| format!("site-{site}")))),
            lineage: Arc::default(),
            last_sums: Arc::default(),
            marks: Arc::default(),
            alerts: Default::default(),
            inherited: None,
            tables: Default::default(),
            lacks_shards: false,
        };
        let boot = |incarnation| Boot {
            incarnation,
            tick: now.tick(),
            position: 0,
            lost_through: None,
            unheard_start: None,
            later_starts: Default::default(),
            last_heard: None,
            edition: None,
            witnessed: Witnessed::default(),
            term: Term(0),
            rules: set.clone(),
        };
        let coordinator = |id| {
            Coordinator::new(now.on_a_right_clock(), CoordinatorId(id), coordinators, store.clone())
                .trusting_its_clock()
        };
        let mut stage = Self {
            now_ms: START_MS,
            sites: (0..3).map(boot).map(Site::new).collect(),
            coordinators: (0..coordinators).map(coordinator).collect(),
            records: Records::new(store.clone(), coordinators),
            store,
            in_flight: VecDeque::new(),
            tap: Default::default(),
            windows: [CALM; 3],
            second_windows: [CALM; 3],
            growth: [[0; 2]; 3],
            cut_off: BTreeSet::new(),
            dead: None,
            are_busy: false,
            errand_ms: 0,
            errands: Vec::new(),
            loses_mirroring: false,
            mirror_bytes: 0,
            loses_views: false,
            keeps_marks: false,
            filling: false,
            caveat: None,
            span: None,
            uncounted: Default::default(),
            gaps: Default::default(),
            input: Default::default(),
            rules_with_gaps: 1,
            customers: [(); 3].map(|()| ["acme", "bolt"].map(|name| (name.into(), [1_000, 0])).into()),
            left_out: Vec::new(),
            arrivals: Default::default(),
            crowded: None,
            reserved: Arc::default(),
            turned_away: KeySet::ALL,
            longest_report: 0,
            longest_order: 0,
            longest_relayed: 0,
            site_bytes: [0; 3],
            report_bytes: 0,
            relayed_report_bytes: 0,
            bulk_delay_ms: 0,
            last_change: None,
            changes: Vec::new(),
            lost_reports: [0; 3],
            held_up: None,
            stalled: None,
            open_incidents: OpenIncidents::Keep,
            forgery: None,
            claim_ms: 0,
            change_ms: 0,
            edit_ms: 0,
            installs: 0,
            witnessed: Default::default(),
            editions: Default::default(),
            remembering: Vec::new(),
            served: Recollection::default(),
            logs: [LogId(7); 3],
            work_of_report: Work::default(),
            work_of_step: Work::default(),
            last_probe: None,
            advice: Arc::default(),
            transcript: String::new(),
        };
        (0..30).rev().for_each(|age| stage.seal(now, now.tick() - 1 - age));
        for (site, id) in (0..3).flat_map(|site| (0..coordinators).map(move |id| (site, id))) {
            stage.sites[site].handle_link(now, CoordinatorId(id), true);
            stage.coordinators[usize::from(id)].handle_links(
                now.on_a_right_clock(),
                SiteId(site as u32),
                vec![Some(0)],
            );
        }
        stage
    }

    /// A fleet that has been SAFE for a while, with the transcript so far thrown away.
    pub fn settled(coordinators: u8) -> Self {
        let mut stage = Self::new(coordinators);
        stage.run(5_000);
        stage
    }

    /// Lets time pass, and returns what was said meanwhile.
    pub fn run(&mut self, duration_ms: u64) -> String {
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            let now = Now { unix_ms: self.now_ms, steady_ms: self.now_ms };
            if now.tick() != Tick::at(self.now_ms - STEP_MS) {
                self.seal(now, now.tick() - 1);
            }
            let is_held_up =
                |packet: &Packet| matches!(packet, Packet::Up(site, ..) if self.held_up == Some(*site));
            let is_due = |(at_ms, packet): &(u64, Packet)| *at_ms <= now.steady_ms && !is_held_up(packet);
            let (due, later) = self.in_flight.drain(..).partition(is_due);
            self.in_flight = later;
            due.into_iter().for_each(|(_, packet)| self.deliver(now, packet));
            self.drive_sites(now);
            self.drive_coordinators(now);
            // Coordinators are less than a step apart.
            let (between_peers, later) =
                self.in_flight.drain(..).partition(|(_, packet)| matches!(packet, Packet::Peer(..)));
            self.in_flight = later;
            between_peers.into_iter().for_each(|(_, packet)| self.deliver(now, packet));
        }
        std::mem::take(&mut self.transcript)
    }

    /// Lets time pass until `seconds` after the start, and returns what was said meanwhile.
    pub fn run_to(&mut self, seconds: f64) -> String {
        self.run(instant(seconds) - self.now_ms)
    }

    /// The tick that ends `seconds` after the start.
    pub fn tick_ending(seconds: f64) -> Tick {
        Tick::at(instant(seconds)) - 1
    }

    /// Replaces the policy by what the story passes to [`Self::advise`]. Call it before the first step.
    pub fn without_policy(mut self) -> Self {
        let advice = self.advice.clone();
        let adviser: Adviser = Arc::new(Once(advice));
        self.coordinators.iter_mut().for_each(|coordinator| coordinator.set_adviser(adviser.clone()));
        self
    }

    /// Has slow keyed rules judged by errands. Call it before the first step.
    pub fn lend_slow_rules(&mut self) {
        self.coordinators.iter_mut().for_each(Coordinator::lend_slow_rules);
    }

    /// Replaces the default bounds. Call it before the first step.
    pub fn set_bounds(&mut self, bounds: Bounds) {
        self.coordinators.iter_mut().for_each(|coordinator| coordinator.set_bounds(bounds));
        self.sites.iter_mut().for_each(|site| site.set_bounds(bounds));
    }

    /// Has the store say that these customers fire. Call it before the first step.
    pub fn store_firing(&mut self, customers: impl Iterator<Item = String>) {
        let state = AlertState {
            incident: Some(safezone_protocol::Incident::opening_at(Tick(0))),
            ..AlertState::default()
        };
        let id =
            |name| AlertId { rule: "by-customer".into(), group: Group([("customer".into(), name)].into()) };
        self.store.alerts = customers.map(|name| (id(name), state.clone())).collect();
        self.records.copy.stored = self.store.clone();
        let now = self.now();
        self.coordinators
            .iter_mut()
            .for_each(|it| it.handle_stored(now.on_a_right_clock(), self.store.clone()));
    }

    pub fn advise(&mut self, advice: Advice) {
        *self.advice.lock().unwrap() = Some(advice);
    }

    /// An operator applies other rules.
    pub fn apply_rules(&mut self, config: &str) {
        self.apply_rules_at(0, config);
    }

    pub fn apply_rules_at(&mut self, id: usize, config: &str) {
        let now = self.now().on_a_right_clock();
        let rules = Arc::new(RuleSet::parse(config).unwrap());
        self.coordinators[id].apply_rules(now, rules, self.open_incidents).unwrap();
    }

    /// The store has an election, in which it could have lost records.
    pub fn let_the_store_elect(&mut self) {
        self.records.note_election(self.now_ms);
    }

    /// A site's link to the first coordinator breaks, and is dialed again at once.
    pub fn redial(&mut self, site: usize) {
        let now = self.now();
        for up in [false, true] {
            self.sites[site].handle_link(now, CoordinatorId(0), up);
            self.coordinators[0].handle_links(
                now.on_a_right_clock(),
                SiteId(site as u32),
                vec![Some(0); up.into()],
            );
        }
    }

    /// A site's links to all coordinators close, or are made.
    pub fn link(&mut self, site: usize, is_up: bool) {
        let now = self.now();
        for (id, coordinator) in (0..).zip(&mut self.coordinators) {
            self.sites[site].handle_link(now, CoordinatorId(id), is_up);
            coordinator.handle_links(
                now.on_a_right_clock(),
                SiteId(site as u32),
                vec![Some(0); is_up.into()],
            );
        }
    }

    /// A site's process ends, and the first coordinator sees its link close. It comes back when it is restarted.
    pub fn stop(&mut self, site: usize) {
        let now = self.now();
        self.sites[site].handle_link(now, CoordinatorId(0), false);
        self.coordinators[0].handle_links(now.on_a_right_clock(), SiteId(site as u32), Vec::new());
    }

    /// A site, and the time.
    pub fn site(&mut self, site: usize) -> (&mut Site, Now) {
        let now = self.now();
        (&mut self.sites[site], now)
    }

    /// A site's process is replaced by one that has all of its records, but remembers no past tick.
    pub fn restart(&mut self, site: usize) {
        self.restart_with(site, false);
    }

    /// The same, but the process may first seal the last 3 s again, as one does that finds batches of them in its log.
    pub fn restart_with(&mut self, site: usize, replays: bool) {
        self.sites[site] = Site::new(Boot {
            incarnation: self.now_ms,
            tick: self.now().tick(),
            position: 0,
            lost_through: None,
            unheard_start: None,
            later_starts: Default::default(),
            last_heard: None,
            edition: self.editions[site],
            witnessed: self.witnessed[site],
            term: self.store.term,
            rules: self.store.rules.set.clone(),
        });
        let now = self.now();
        (1..=30).rev().filter(|_| replays).for_each(|age| self.seal_at(site..=site, now, now.tick() - age));
        self.redial(site);
    }

    /// A site's sums say from now on that it has had no input for `ms`, as they do after a restart or a pause.
    pub fn note_downtime(&mut self, site: usize, ms: u64) {
        let (from, through) = (Tick::at(self.now_ms - ms), self.now().tick());
        self.gaps[site].add(Gap { from, through, is_growing: true, is_nameless: true, ..Gap::WHOLE });
    }

    /// Its shippers have found it, and have sent all that they had kept.
    pub fn end_downtime(&mut self, site: usize) {
        self.gaps[site].retain(|gap| !gap.is_nameless);
    }

    /// The store as it is now.
    pub fn back_up(&self) -> Stored {
        self.store.clone()
    }

    /// Brings every coordinator's copy of the store up to date.
    pub fn copy_store(&mut self) {
        let now = self.now();
        self.coordinators
            .iter_mut()
            .for_each(|it| it.handle_stored(now.on_a_right_clock(), self.store.clone()));
    }

    /// Every coordinator starts again, on this store. Those that it does not have as members cannot link.
    pub fn restore(&mut self, backup: Stored) {
        let count = self.coordinators.len() as u8;
        (self.records, self.store) = (Records::new(backup.clone(), count), backup);
        self.in_flight.clear();
        (0..count).for_each(|id| self.restart_coordinator(id));
    }

    pub fn coordinator(&self, id: usize) -> (&Coordinator, MachineTime) {
        (&self.coordinators[id], self.now().on_a_right_clock())
    }

    pub fn restart_coordinator(&mut self, id: u8) {
        let (now, count) = (self.now(), self.coordinators.len() as u8);
        let mut coordinator =
            Coordinator::new(now.on_a_right_clock(), CoordinatorId(id), count, self.store.clone());
        let served = if self.remembering.contains(&id) { self.served } else { Recollection::default() };
        coordinator.recall(now.on_a_right_clock(), served, FleetId(self.now_ms + u64::from(id)));
        for (site, _) in self.store.fleet.members() {
            let Some(process) = self.sites.get_mut(site.index()) else { continue };
            coordinator.handle_links(now.on_a_right_clock(), site, vec![Some(0)]);
            [false, true].into_iter().for_each(|up| process.handle_link(now, CoordinatorId(id), up));
        }
        self.coordinators[usize::from(id)] = coordinator.trusting_its_clock();
    }

    /// A copy of the last probe arrives, as it would from a standby that was paused while it relayed it.
    pub fn repeat_last_probe(&mut self) {
        let (from, site, probe) = self.last_probe.clone().unwrap();
        self.in_flight.push_back((self.now_ms, Packet::Down(from, site, probe)));
    }

    fn now(&self) -> Now {
        Now { unix_ms: self.now_ms, steady_ms: self.now_ms }
    }

    /// Whether the first coordinator would serve a status now.
    pub fn is_serving(&self) -> bool {
        self.coordinators[0].view(self.now().on_a_right_clock()).is_some()
    }

    /// Whether it would say that unseen sites have kept the first rule from paging.
    pub fn is_unconfirmed(&self) -> bool {
        self.coordinators[0].view(self.now().on_a_right_clock()).is_some_and(|view| view.rules[0].unconfirmed)
    }

    /// The status that the first coordinator would serve for a customer, if it would serve any.
    pub fn answer_for(&self, customer: &str) -> Option<&'static str> {
        Some(match self.look_up(&[customer])?.status {
            State::Safe => "SAFE",
            State::Firing => "FIRING",
            State::Uncertain => "UNCERTAIN",
        })
    }

    /// What it would answer for the group of the first grouped rule that has these values.
    pub fn look_up(&self, values: &[&str]) -> Option<RuleStatus> {
        let (view, rule) = (
            self.coordinators[0].view(self.now().on_a_right_clock())?,
            self.rules().rules().iter().find(|rule| rule.is_grouped())?,
        );
        let group = rule.by_names.iter().cloned().zip(values.iter().map(|value| value.to_string()));
        Leased::new(&view, &self.records.copy, self.now_ms)?.rule(rule)?.look_up(&Group(group.collect()))
    }

    /// What the first coordinator would answer for a customer of the first rule, under a lease on that key alone.
    pub fn key_answer_for(&self, customer: &str) -> Option<State> {
        let group = Group([("customer".into(), customer.into())].into());
        let id = safezone_protocol::AlertId { rule: self.rules().rules()[0].name.clone(), group };
        let lease = self.coordinators[0].lease_key(self.now().on_a_right_clock(), &id)?;
        Some(Leased::key(&lease, &self.records.copy, &id.group, self.now_ms)?.status)
    }

    /// Reads what a coordinator that is not dead may serve now.
    pub fn read<T>(&self, read: impl Fn(&Leased) -> Option<T>) -> Option<T> {
        let live = (0..).zip(&self.coordinators).filter(|(id, _)| Some(*id) != self.dead);
        let mut views = live.filter_map(|(_, it)| it.view(self.now().on_a_right_clock()));
        views.find_map(|view| read(&Leased::new(&view, &self.records.copy, self.now_ms)?))
    }

    /// The sites in the cut that it would give for an epoch.
    pub fn sites_in_cut(&self, epoch: u64) -> Vec<String> {
        let cut = self.records.copy.change(Epoch(epoch)).unwrap().cut(&self.store.fleet).unwrap().unwrap();
        cut.sites.into_iter().map(|it| it.site).collect()
    }

    /// Whether any alert has fired so far, or its partial finding has.
    pub fn has_paged(&self) -> bool {
        self.changes.iter().filter_map(|change| change.status.decision()).any(|decision| decision.across)
    }

    /// Whether any status has become UNCERTAIN since so many seconds after the start.
    pub fn was_uncertain_since(&self, seconds: f64) -> bool {
        let mut since = self.changes.iter().filter(|change| change.at_unix_ms >= instant(seconds));
        since.any(|change| matches!(change.status, Status::Uncertain { .. }))
    }

    /// Whether the store holds a wait for a customer.
    pub fn is_pending(&self, customer: &str) -> bool {
        let mut alerts = self.store.alerts.iter();
        alerts.any(|(id, state)| id.group.0[0].1 == customer && state.pending_since().is_some())
    }

    /// How many alerts have a state in the store.
    pub fn stored_alerts(&self) -> usize {
        self.store.alerts.len()
    }

    pub fn rules(&self) -> &RuleSet {
        &self.store.rules.set
    }

    /// The first coordinator, and the time.
    pub fn first(&mut self) -> (&mut Coordinator, MachineTime) {
        let now = self.now().on_a_right_clock();
        (&mut self.coordinators[0], now)
    }

    /// Tells a coordinator that it has wanted a processor for a whole step, and got so much of one.
    pub fn note_processor_time(&mut self, id: usize, percent: u64) {
        let time = safezone_protocol::coordinator::ProcessorTime {
            wanted_us: 1_000 * STEP_MS,
            got_us: 10 * STEP_MS * percent,
        };
        let now = self.now().on_a_right_clock();
        self.coordinators[id].note_processor_time(now, time);
    }

    /// Tells a coordinator that another could page where it cannot.
    pub fn give_way(&mut self, id: usize) {
        let now = self.now().on_a_right_clock();
        self.coordinators[id].give_way(now);
    }

    /// Has the first coordinator change the fleet.
    pub fn edit_fleet(&mut self, edit: impl FnOnce(&mut Fleet)) {
        let mut fleet = Fleet { version: self.store.fleet.version + 1, ..Fleet::clone(&self.store.fleet) };
        edit(&mut fleet);
        self.coordinators[0].apply_fleet(Arc::new(fleet), self.open_incidents).unwrap();
    }

    fn seal(&mut self, now: Now, tick: Tick) {
        self.seal_at(0..=2, now, tick);
    }

    fn seal_at(&mut self, sites: std::ops::RangeInclusive<usize>, now: Now, tick: Tick) {
        for (index, site) in self.sites.iter_mut().enumerate().filter(|(index, _)| sites.contains(index)) {
            let (window, growth) = (&mut self.windows[index], self.growth[index]);
            *window = [window[0] + growth[0], window[1] + growth[1]];
            if self.stalled == Some(index) {
                continue;
            }
            let rules = self.store.rules.set.with_incoming().clone();
            let mut sums = Vec::new();
            for (rule, window) in rules.rules().iter().zip([*window, self.second_windows[index]]) {
                sums.extend(window);
                sums.resize(rule.range.end, 0);
            }
            let caveat = (self.crowded == Some(index)).then_some(Caveat::TooManyGroups);
            let caveat = self.filling.then_some(Caveat::Filling).or(caveat).or(self.caveat.clone());
            let spans = vec![self.span; rules.rules().len()];
            let mut gaps = self.gaps[index].clone();
            gaps.extend(caveat.clone().map(|cause| Gap {
                is_growing: cause.kind() == GapKind::Refused,
                ..Gap::up_to(cause, tick)
            }));
            let with_gaps = (0..self.rules_with_gaps).filter(|_| !gaps.is_empty());
            let gaps = Vec::from_iter(with_gaps.map(|rule| (rule, gaps.clone())));
            let table = |(nth, rule): (usize, &Rule)| {
                // Every keyed rule with two sums is about the same customers. Any other matches no record.
                let dims = rule.condition.dims();
                let mut customers = as_keys_of(rule, &self.customers[index]);
                for name in self.left_out.iter().filter(|_| rule.filter.is_some()) {
                    customers.to_mut().remove(*name);
                }
                let rows = customers.iter().map(|(name, sums)| (GroupKey::new(name.split('|')), sums));
                let table = GroupSums::from_rows(dims, rows.filter(|_| dims == 2));
                let arrival = |name| self.arrivals[index].get(name).copied().unwrap_or_default();
                let mut arrivals = safezone_protocol::PagedIntegers::default();
                arrivals.add_all(customers.keys().map(|name| arrival(name).0.into()).enumerate());
                let table = table.with_arrivals(arrivals);
                (nth, Arc::new(table.with_turned_away(self.turned_away.clone())))
            };
            let wanted = |(_, rule): &(usize, &Rule)| rule.is_keyed() && site.wants_groups(rule, tick);
            let groups = rules.rules().iter().enumerate().filter(wanted).map(table).collect();
            site.handle_sealed(
                now,
                SealedTick {
                    sets: Vec::new(),
                    groups,
                    tick,
                    rules,
                    sums,
                    spans,
                    gaps,
                    log: self.logs[index],
                    position: 0,
                    input: self.input[index],
                    uncounted: self.uncounted[index].clone(),
                },
            );
        }
    }

    fn deliver(&mut self, now: Now, packet: Packet) {
        match packet {
            Packet::Up(site, to, _) | Packet::Down(to, site, _) if self.cut_off.contains(&(site, to)) => {}
            Packet::Up(site, ..) if self.lost_reports[site] > 0 => {
                self.lost_reports[site] -= 1;
                self.note(&format!("the report of site-{site} is lost"));
            }
            Packet::Up(site, to, mut report) => {
                self.longest_report = self.longest_report.max(encode(&report).len());
                self.forgery.filter(|_| site == 2).into_iter().for_each(|forge| forge(&mut report));
                measure(&mut self.coordinators[usize::from(to)], &mut self.work_of_report, |it| {
                    _ = it.handle_message(
                        now.on_a_right_clock(),
                        SiteId(site as u32),
                        over_the_wire(&FromSite::Report(report)),
                    );
                });
            }
            Packet::Found(site, to, found) => {
                _ = self.coordinators[usize::from(to)].handle_message(
                    now.on_a_right_clock(),
                    SiteId(site as u32),
                    over_the_wire(&found),
                );
            }
            Packet::Down(from, site, ToSite::Lookup(lookup)) => {
                let found = FromSite::Found(self.sites[site].look_up(&lookup));
                self.in_flight.push_back((self.now_ms + ONE_WAY_MS, Packet::Found(site, from, found)));
            }
            Packet::Down(from, site, message) => {
                self.site_bytes[site] += encode(&message).len();
                self.longest_order = self.longest_order.max(encode(&message).len());
                if matches!(&message, ToSite::Order(order) if order.probe) {
                    self.last_probe = Some((from, site, message.clone()));
                }
                self.sites[site].handle_message(now, CoordinatorId(from), over_the_wire(&message));
            }
            Packet::Peer(_, _, PeerMessage::Mirror(_)) if self.loses_mirroring => {}
            Packet::Peer(from, to, mut message) => {
                if let PeerMessage::LeaderHeartbeat { view, .. } = &mut message {
                    view.take_if(|_| self.loses_views);
                }
                if let PeerMessage::Mirror(_) = &message {
                    self.mirror_bytes += encode(&message).len();
                }
                if let PeerMessage::Down(_, relayed) = &message {
                    self.longest_relayed = self.longest_relayed.max(encode(relayed).len());
                }
                if let PeerMessage::Up(_, report, _) = &message {
                    self.relayed_report_bytes += encode(report).len();
                }
                self.coordinators[usize::from(to)].handle_peer(
                    now.on_a_right_clock(),
                    CoordinatorId(from),
                    over_the_wire(&message),
                );
            }
            Packet::Store(to, reply) => {
                measure(&mut self.coordinators[usize::from(to)], &mut self.work_of_step, |it| {
                    it.handle_reply(now.on_a_right_clock(), reply)
                })
            }
        }
    }

    fn drive_sites(&mut self, now: Now) {
        for site in 0..self.sites.len() {
            self.sites[site].handle_timeout(now);
            while let Some(output) = self.sites[site].poll_output() {
                if let site::Output::Install(_) = output {
                    self.installs += 1;
                }
                if let site::Output::SaveEpoch(epoch) = output {
                    self.witnessed[site] = epoch;
                }
                if let site::Output::SaveEdition(edition) = output {
                    self.editions[site] = Some(edition);
                }
                if let site::Output::Reserve(_, keys) = &output {
                    self.reserved = Arc::clone(keys);
                }
                if let site::Output::Send(CoordinatorId(to), report) = output {
                    let words = self.tap.report(site, &report, &keys_in(&self.customers));
                    self.note(&format!("site-{site} → c{to}  {}", tell::report(&report, words)));
                    let bytes = encode(&report).len();
                    let due_ms =
                        self.now_ms + ONE_WAY_MS + if bytes > 1_400 { self.bulk_delay_ms } else { 0 };
                    let on_link =
                        |packet: &Packet| matches!(packet, Packet::Up(a, b, _) if (*a, *b) == (site, to));
                    let ahead =
                        self.in_flight.iter().filter(|(_, packet)| on_link(packet)).map(|(ms, _)| *ms);
                    self.report_bytes += bytes;
                    self.site_bytes[site] += bytes;
                    self.in_flight.push_back((ahead.fold(due_ms, u64::max), Packet::Up(site, to, report)));
                }
            }
        }
    }

    fn drive_coordinators(&mut self, now: Now) {
        let (dead, are_busy) = (self.dead, self.are_busy);
        for id in (0..self.coordinators.len() as u8).filter(|id| Some(*id) != dead && !are_busy) {
            let coordinator = &mut self.coordinators[usize::from(id)];
            let is_done = |(of, since_ms, _): &mut (u8, u64, _)| {
                *of == id && now.steady_ms - *since_ms >= self.errand_ms
            };
            for (.., errand) in self.errands.extract_if(.., is_done) {
                errand.run();
                coordinator.handle_errand(now.on_a_right_clock(), &errand);
            }
            measure(coordinator, &mut self.work_of_step, |it| it.handle_step(now.on_a_right_clock()));
            self.errands.extend(coordinator.take_errand().map(|errand| (id, now.steady_ms, errand)));
            if let Some(lease) = self.coordinators[usize::from(id)].view(now.on_a_right_clock()) {
                self.records.note_lease(id, lease);
            }
            while let Some(output) = self.coordinators[usize::from(id)].poll_output() {
                match output {
                    coordinator::Output::Site(site, message) => {
                        let words = self.tap_order(site, &message);
                        self.note(&format!("c{id} → site-{site}  {}", tell::to_site(&message, words)));
                        self.in_flight
                            .push_back((self.now_ms + ONE_WAY_MS, Packet::Down(id, site.index(), message)));
                    }
                    coordinator::Output::Peer(to, message) => {
                        self.in_flight.push_back((self.now_ms, Packet::Peer(id, to.0, message)));
                    }
                    coordinator::Output::Event(_) => {}
                    coordinator::Output::Store(request) => {
                        let due_ms = now.steady_ms
                            + match &request {
                                Request::Claim { .. } => self.claim_ms,
                                Request::Commit(commit) => {
                                    let is_edit = commit.rules.is_some() || commit.fleet.is_some();
                                    self.change_ms * commit.changes.len() as u64
                                        + self.edit_ms * u64::from(is_edit)
                                }
                                Request::Abandon => 0,
                            };
                        let reply = self.transact(id, request);
                        self.in_flight.extend(reply.map(|reply| (due_ms, Packet::Store(id, reply))));
                    }
                }
            }
        }
    }

    fn tap_order(&mut self, site: SiteId, message: &ToSite) -> Vec<String> {
        let ToSite::Order(order) = message else { return Vec::new() };
        self.tap.order(site.index(), order, self.store.rules.set.with_incoming(), &keys_in(&self.customers))
    }

    fn transact(&mut self, id: u8, mut request: Request) -> Option<Reply> {
        if let Request::Commit(commit) = &mut request {
            commit.marks.take_if(|_| !self.keeps_marks);
        }
        let reply = self.records.carry_out(id, request.clone())?;
        self.store = self.records.copy.stored.clone();
        if !self.store.is_behind(self.served) {
            self.served = self.store.recollection();
        }
        match (request, &reply) {
            (_, Reply::Claimed(_)) => self.note(&format!("c{id} leads")),
            (Request::Commit(commit), Reply::Committed) => {
                for change in commit.changes {
                    self.note(&format!("*** {}", tell::change(&change)));
                    self.changes.push(change.clone());
                    self.last_change = Some(change);
                }
            }
            _ => {}
        }
        Some(reply)
    }

    fn note(&mut self, line: &str) {
        writeln!(self.transcript, "{:6.2}  {line}", (self.now_ms - START_MS) as f64 / 1e3).unwrap();
    }
}

#[expect(clippy::cast_sign_loss, reason = "stories begin at 0")]
fn instant(seconds: f64) -> u64 {
    START_MS + (seconds * 1e3).round() as u64
}

fn encode<M: Message>(message: &M) -> Vec<u8> {
    let mut bytes = Vec::new();
    Codec::default().encode(message, &mut bytes);
    bytes
}

fn over_the_wire<M: Message>(message: &M) -> M {
    Codec::default().decode(&encode(message)).unwrap()
}

//! A store, three replicas, and a webhook and an Alertmanager that check each page against what really happened.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use safezone_protocol::store::OfGroup;
use safezone_protocol::{FleetId, Generation, Origin, Review};
use safezone_store::Published;
use serde_json::json;

use super::*;
use crate::Labels;
use crate::alertmanager::Held;

const CONFIG: &str = "fields = { key = { type = 'string' } }
rule = [
    { name = 'plain', value = 'count()', above = 0.1 },
    { name = 'other', value = 'count()', above = 0.2, by = ['key'] },
    { name = 'keyed', value = 'count()', above = 0.1, by = ['key'], labels = { team = 'first' } },
]";

pub const STEP_MS: u64 = 10;

/// What a receiver does with a page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Takes,
    /// It takes the page, and its answer is lost.
    TakesSilently,
    Fails(Outcome),
}

pub const DOWN: Answer = Answer::Fails(Outcome::Unavailable);
pub const REFUSES: Answer = Answer::Fails(Outcome::Refused(400));

pub fn always(answer: Answer) -> Box<dyn Fn(&Alert) -> Answer> {
    Box::new(move |_| answer)
}

/// What outlasts a restart of every coordinator.
#[derive(Clone)]
pub struct Disk {
    pub stored: Stored,
    changes: Vec<Published>,
    /// The text of each version of the rules, from the first.
    configs: Vec<String>,
    /// The cells and their writing.
    notes: [Option<String>; 2],
}

/// A request to the webhook that has left.
struct Request {
    number: u64,
    answered_ms: u64,
    outcome: Outcome,
}

pub struct World {
    pub now_ms: u64,
    pub step_ms: u64,
    pub disk: Disk,
    /// The first one leads.
    replicas: Vec<PagingState>,
    takeover: Takeover,
    /// How many finished incidents of a rule may wait.
    room: usize,
    /// Whether the store takes notes, and whether one is on its way there.
    pub saves_notes: bool,
    unsaved: Option<(Notes, bool)>,
    /// The size of each note of cells.
    pub note_bytes: Vec<usize>,
    pub webhook: Box<dyn Fn(&Alert) -> Answer>,
    pub answer_ms: u64,
    requests: Vec<Request>,
    pub most_open: usize,
    /// What the webhook has taken, repeats included, and its last page for each set of labels.
    pub heard: Vec<Page>,
    last_heard: HashMap<Labels, Arc<Alert>>,
    pub alertmanager: Box<dyn Fn(&Alert) -> Answer>,
    /// What Alertmanager holds as firing, and since when. It notifies of what it has held for a second.
    held: HashMap<Labels, (u64, Arc<Alert>)>,
    pub notified: Vec<Arc<Alert>>,
    told_on_call: HashSet<Labels>,
    /// The pages that a restored store had as waiting for the webhook, and for Alertmanager. They may have arrived since.
    may_come_again: [Vec<Epoch>; 2],
    /// Those that the webhook has had after their ends.
    came_again: Vec<Epoch>,
    /// Whether a restore has lost an edit, so that they may come under other labels.
    has_lost_an_edit: bool,
    /// The requests that it has had.
    pub posts: Vec<Vec<Arc<Alert>>>,
    /// Every incident there has been, with its rule.
    pub incidents: BTreeMap<Epoch, String>,
}

pub fn alert_id(rule: &str, nth: usize) -> AlertId {
    AlertId {
        rule: rule.into(),
        group: if rule == "plain" { Group::default() } else { key(&nth.to_string()) },
    }
}

impl World {
    pub fn new() -> Self {
        Self::with(Capacity { batch: 1, concurrency: 1 }, 50_000)
    }

    pub fn with(capacity: Capacity, room: usize) -> Self {
        let rules = Rules { version: 1, set: Arc::new(RuleSet::parse(CONFIG).unwrap()) };
        let webhooks = vec![("http://pager".parse().unwrap(), capacity)];
        let (
            replicas,
            unsaved,
            note_bytes,
            requests,
            heard,
            last_heard,
            held,
            notified,
            told_on_call,
            posts,
            incidents,
        ) = Default::default();
        let mut world = Self {
            now_ms: 1_000_000,
            step_ms: STEP_MS,
            disk: Disk {
                stored: Stored::new(rules, Arc::default()),
                changes: Vec::new(),
                configs: vec![CONFIG.into()],
                notes: [None, None],
            },
            takeover: Takeover { alertmanagers: 1, webhooks, ..Takeover::default() },
            saves_notes: true,
            webhook: always(Answer::Takes),
            alertmanager: always(Answer::Takes),
            answer_ms: STEP_MS,
            most_open: 0,
            may_come_again: Default::default(),
            came_again: Vec::new(),
            has_lost_an_edit: false,
            room,
            replicas,
            unsaved,
            note_bytes,
            requests,
            heard,
            last_heard,
            held,
            notified,
            told_on_call,
            posts,
            incidents,
        };
        world.generation().fleet = FleetId(7);
        world.restart_all();
        world.run(100);
        world
    }

    pub fn generation(&mut self) -> &mut Generation {
        &mut Arc::make_mut(&mut self.disk.stored.lineage).generation
    }

    pub fn leader(&mut self) -> &mut PagingState {
        &mut self.replicas[0]
    }

    pub fn fires(&self, id: &AlertId) -> bool {
        self.disk.stored.alerts.get(id).is_some_and(|it| it.incident.is_some())
    }

    /// Stores that each of these keys fires, or that it recovers if it was firing. All do so at one moment.
    pub fn turn(&mut self, rule: &str, keys: Range<usize>) {
        self.now_ms += 1;
        for id in keys.map(|nth| alert_id(rule, nth)) {
            self.publish(id.clone(), if self.fires(&id) { "safe" } else { "firing" }, 1);
        }
    }

    pub fn publish(&mut self, id: AlertId, step: &str, records: i128) {
        let mut status = status(step);
        if let Status::Firing(found) | Status::Safe(found) = &mut status {
            found.sums = vec![records];
        }
        let change = commit(&mut self.disk.stored, id, self.now_ms, status, step);
        self.incidents.extend(change.incident.map(|it| (it.id, change.rule.clone())));
        self.disk.changes.push(change.into());
    }

    /// Edits the keyed rule's labels.
    pub fn relabel(&mut self, labels: &str) {
        self.edit("team = 'first'", labels);
    }

    /// Applies the first rules, with one text in place of another.
    pub fn edit(&mut self, old: &str, new: &str) {
        // An edit takes longer than a replica needs to read the changes before it.
        self.follow();
        let (Rules { version, set }, config) = (&mut self.disk.stored.rules, CONFIG.replace(old, new));
        (*version, *set) = (*version + 1, Arc::new(RuleSet::parse(&config).unwrap()));
        self.disk.configs.push(config);
    }

    /// The store deletes every change that the leader does not need, and that is not in force.
    pub fn sweep(&mut self) {
        let (read, kept) = (self.leader().epoch(), HashSet::<_>::from_iter(self.leader().records()));
        let last: HashMap<_, _> =
            self.disk.changes.iter().map(|it| ((it.rule().to_owned(), it.digest()), it.epoch())).collect();
        let is_in_force = |it: &Published| {
            last[&(it.rule().to_owned(), it.digest())] == it.epoch()
                && it.incident().is_some_and(|it| it.is_live())
        };
        self.disk.changes.retain(|it| it.epoch() > read || kept.contains(&it.stamp()) || is_in_force(it));
    }

    fn fresh_replica(&self) -> PagingState {
        let mut paging = PagingState::new("ours".into(), true);
        paging.book.waiting_max = self.room;
        paging
    }

    fn read_notes(&mut self, nth: usize) {
        let [cells, writing] = &self.disk.notes;
        let writing = writing.as_ref().map_or_else(Arc::default, |it| serde_json::from_str(it).unwrap());
        if let Some(cells) = cells {
            self.replicas[nth].follow(Notes { cells: serde_json::from_str(cells).unwrap(), writing });
        }
    }

    fn news(&self, nth: usize) -> News {
        let changes = &self.disk.changes
            [self.disk.changes.partition_point(|it| it.epoch() <= self.replicas[nth].epoch())..];
        News { stored: self.disk.stored.clone(), changes: changes.to_vec(), has_gap: false }
    }

    /// Every replica takes in all that is stored.
    pub fn follow(&mut self) {
        for nth in 0..self.replicas.len() {
            let news = self.news(nth);
            self.replicas[nth].catch_up(self.now_ms, news);
        }
    }

    /// A standby takes over. The last leader stands by, afresh if it `has_died`.
    pub fn fail_over(&mut self, has_died: bool) {
        self.replace_leader(has_died);
        self.claim();
        self.lead();
    }

    fn replace_leader(&mut self, has_died: bool) {
        self.leader().step_down();
        if has_died {
            self.replicas[0] = self.fresh_replica();
        }
        self.replicas.rotate_left(1);
    }

    pub fn restart_all(&mut self) {
        self.replicas = vec![self.fresh_replica(); 3];
        self.claim();
        self.takeover.first_term = self.takeover.term;
        self.lead();
    }

    /// Puts a backup in the store's place, under coordinators that start afresh unless they `keep_running`.
    pub fn restore(&mut self, backup: Disk, keep_running: bool) {
        self.follow();
        self.has_lost_an_edit |= backup.configs != self.disk.configs;
        self.disk = backup;
        self.disk.stored.alerts = Default::default();
        self.claim();
        let began = self.disk.stored.epoch;
        *self.generation() = Generation {
            fleet: FleetId(7),
            began,
            origin: Origin::Restore,
            review: Review::Pending(BTreeSet::new()),
        };
        if keep_running {
            self.replace_leader(false);
        } else {
            (self.replicas, self.takeover.first_term) = (vec![self.fresh_replica(); 3], self.takeover.term);
        }
        self.lead();
    }

    fn claim(&mut self) {
        self.takeover.term.0 += 1;
        (self.disk.stored.term, self.disk.stored.epoch) =
            (self.takeover.term, Epoch::start_of(self.takeover.term));
    }

    fn lead(&mut self) {
        (self.takeover.now_ms, self.unsaved) = (self.now_ms, None);
        self.requests.clear();
        self.read_notes(0);
        self.follow();
        let rules_of =
            |version| RuleSet::parse(self.disk.configs.get(usize::try_from(version - 1).ok()?)?).ok();
        let (leader, began) = (&mut self.replicas[0], self.disk.stored.generation().began);
        if let Some(Notes { cells, .. }) = leader.notes().filter(|it| it.cells.generation != began) {
            for (id, rule) in self.incidents.range(..began) {
                for receiver in cells.receivers.keys() {
                    let waits = *id > cells.through
                        || cells.account(rule, receiver).is_some_and(|it| it.unheard.contains(id.0));
                    self.may_come_again[usize::from(receiver == super::book::ALERTMANAGER)]
                        .extend(waits.then_some(*id));
                }
            }
        }
        leader.take_over(self.takeover.clone(), rules_of);
    }

    /// The next leaders have these webhooks.
    pub fn name_webhooks(&mut self, urls: &[&str]) {
        let capacity = Capacity { batch: 1, concurrency: 1 };
        self.takeover.webhooks = urls.iter().map(|url| (url.parse().unwrap(), capacity)).collect();
    }

    pub fn run(&mut self, ms: u64) {
        let end_ms = self.now_ms + ms;
        while self.now_ms < end_ms {
            self.step();
        }
    }

    fn step(&mut self) {
        self.now_ms += self.step_ms;
        let is_nth = |every_ms: u64| (self.now_ms / self.step_ms).is_multiple_of(every_ms / self.step_ms);
        let (is_following, is_listing) = (is_nth(250), is_nth(1000));
        for nth in 0..self.replicas.len() {
            let news = self.news(nth);
            self.replicas[nth].step(self.now_ms, news);
            if nth > 0 && is_following {
                self.read_notes(nth);
            }
        }
        if let Some((Notes { cells, writing }, has_writing)) = self.unsaved.take_if(|_| self.saves_notes) {
            self.disk.notes[0] =
                Some(serde_json::to_string(&cells).unwrap()).inspect(|it| self.note_bytes.push(it.len()));
            if has_writing {
                self.disk.notes[1] = Some(serde_json::to_string(&writing).unwrap());
            }
            self.leader().note_saved();
        }
        if self.unsaved.is_none() && self.leader().needs_notes().is_some() {
            self.unsaved = self.leader().next_notes();
        }
        if !self.takeover.webhooks.is_empty() {
            self.post_to_webhook();
        }
        self.post_to_alertmanager(is_listing);
    }

    fn post_to_webhook(&mut self) {
        let now_ms = self.now_ms;
        for Request { number, outcome, .. } in self.requests.extract_if(.., |it| it.answered_ms <= now_ms) {
            self.replicas[0].settle(0, now_ms, number, outcome);
        }
        while let Some((number, pages)) =
            self.leader().next_pages(0, safezone_protocol::Now { steady_ms: now_ms, unix_ms: now_ms })
        {
            let answer = pages.iter().map(|it| (self.webhook)(&it.alert)).find(|it| *it != Answer::Takes);
            let outcome = match answer {
                None => Outcome::Taken,
                Some(Answer::Fails(outcome)) => outcome,
                Some(_) => Outcome::TimedOut,
            };
            let answered_ms = now_ms + if outcome == Outcome::TimedOut { TIMEOUT_MS } else { self.answer_ms };
            self.requests.push(Request { number, answered_ms, outcome });
            self.most_open = self.most_open.max(self.requests.len());
            if !matches!(answer, Some(Answer::Fails(_))) {
                pages.into_iter().for_each(|page| self.hear(page));
            }
        }
    }

    /// How often an incident may page at the webhook, or at Alertmanager.
    fn pages_allowed(&self, id: Epoch, is_alertmanager: bool) -> usize {
        1 + self.may_come_again[usize::from(is_alertmanager)].iter().filter(|it| **it == id).count()
    }

    fn hear(&mut self, page: Page) {
        let alert = &page.alert;
        assert!(
            self.heard.last().is_none_or(|last| last.epoch <= page.epoch),
            "the epoch went back at {alert:?}"
        );
        self.assert_is_true(alert);
        let last = self.last_heard.insert(alert.labels.clone(), alert.clone());
        if let Some(id) =
            alert.incident_id().filter(|_| alert.is_firing() && last.is_some_and(|it| !it.is_firing()))
        {
            self.came_again.push(id);
            let count = self.came_again.iter().filter(|it| **it == id).count();
            assert!(count < self.pages_allowed(id, false), "{alert:?} fired after its end");
        }
        if alert.kind == Kind::Generation && !alert.is_firing() {
            self.last_heard.retain(|_, it| !it.is_firing() || it.generation >= alert.generation);
        }
        self.heard.push(page);
    }

    fn assert_is_true(&self, alert: &Alert) {
        let id =
            AlertId { rule: alert.rule().into(), group: Group(alert.group.to_map().into_iter().collect()) };
        let live = self.disk.stored.alerts.get(&id).and_then(|it| it.incident).map(|it| it.id);
        assert!(
            alert.is_firing() || live.is_none() || live != alert.incident_id(),
            "{alert:?} resolved during its incident"
        );
    }

    fn post_to_alertmanager(&mut self, is_listing: bool) {
        let (now_ms, since_ms) = (self.now_ms, self.now_ms - self.takeover.now_ms);
        if let Some(request) = self.leader().next_alerts(0, since_ms) {
            self.posts.push(request.iter().map(|(_, alert)| alert.clone()).collect());
            let answers = Vec::from_iter(request.iter().map(|(_, alert)| (self.alertmanager)(alert)));
            let items = |answer| {
                Vec::from_iter(
                    request
                        .iter()
                        .zip(&answers)
                        .filter(|it| (*it.1 == REFUSES) == answer)
                        .map(|it| it.0.0.clone()),
                )
            };
            if answers.contains(&DOWN) {
                self.leader().note_failure(0, &Vec::from_iter(request.iter().map(|it| it.0.clone())), false);
            } else {
                self.leader().note_answer(0, since_ms, [&items(false), &items(true)], true);
                for ((_, alert), _) in request.iter().zip(&answers).filter(|it| *it.1 != REFUSES) {
                    self.assert_is_true(alert);
                    let labels = alert.labels_in_alertmanager();
                    if alert.is_firing() {
                        self.held.entry(labels).or_insert((now_ms, alert.clone())).1 = alert.clone();
                    } else {
                        self.resolve_in_alertmanager(&labels);
                    }
                }
            }
        }
        if !is_listing {
            return;
        }
        for (labels, (since_ms, alert)) in &self.held {
            self.notified.extend(
                (now_ms >= since_ms + 1000 && self.told_on_call.insert(labels.clone()))
                    .then(|| alert.clone()),
            );
        }
        let mut listing = self.leader().begin_listing(0);
        for (labels, (_, alert)) in self.held.clone() {
            let annotations = [
                ("fleet_id", alert.fleet_id.clone()),
                ("key", alert.key.clone()),
                ("generation", Some(alert.generation.to_string())),
            ];
            let annotations =
                Labels::from_iter(annotations.into_iter().filter_map(|(name, text)| Some((name, text?))));
            let held: Held =
                serde_json::from_value(json!({"labels": labels, "annotations": annotations, "startsAt": ""}))
                    .unwrap();
            if self.leader().is_stray(&mut listing, &held, now_ms) {
                self.assert_is_true(&alert.resolved(0, Evidence::default()));
                self.resolve_in_alertmanager(&labels);
            }
        }
        self.leader().see_troubles(now_ms, Troubles::default());
    }

    fn resolve_in_alertmanager(&mut self, labels: &Labels) {
        if let Some((_, alert)) = self.held.remove(labels)
            && self.told_on_call.remove(labels)
        {
            self.notified.push(Arc::new(alert.resolved(self.now_ms, Evidence::default())));
        }
    }

    /// Alertmanager forgets its alerts, and the leader notices.
    pub fn restart_alertmanager(&mut self) {
        self.held.clear();
        self.leader().feed().note_restart(0);
    }

    /// Alertmanager is sent an alert from elsewhere.
    pub fn put_in_alertmanager(&mut self, alert: Alert) {
        self.held.insert(alert.labels_in_alertmanager(), (self.now_ms, Arc::new(alert)));
    }

    /// Ends all faults, and runs until nothing has been sent for a while.
    pub fn settle(&mut self) {
        (self.webhook, self.alertmanager) = (always(Answer::Takes), always(Answer::Takes));
        (self.saves_notes, self.answer_ms, self.generation().review) = (true, STEP_MS, Review::Done);
        let is_done = |world: &mut Self| {
            world.leader().undelivered(super::book::ALERTMANAGER).unwrap().is_empty()
                && world.backlog() == (0, 0)
        };
        for _ in 0..200 {
            self.run(4000);
            if is_done(self) {
                return self.run(3000);
            }
        }
        panic!("pages still wait: {:?}", self.leader().undelivered(super::book::ALERTMANAGER));
    }

    pub fn backlog(&mut self) -> (u64, u64) {
        self.leader().backlog(0)
    }

    /// What the webhook has taken, as `+keyed 3`, without the repeats that it can drop by each alert's last id.
    pub fn told(&self) -> Vec<String> {
        let mut last = HashMap::new();
        let is_news = |page: &&Page| {
            last.insert(page.alert.labels.clone(), page.alert.page_id()) != Some(page.alert.page_id())
        };
        self.heard.iter().filter(is_news).map(|page| describe(&page.alert)).collect()
    }

    /// What Alertmanager has notified of.
    pub fn on_call(&self) -> Vec<String> {
        self.notified.iter().map(|alert| describe(alert)).collect()
    }

    pub fn open_in_alertmanager(&self) -> usize {
        self.held.len()
    }

    /// Each receiver holds open exactly what is open, and has heard of each incident once, alone or in a summary.
    /// The incidents that are `excused` may have been lost with the store.
    #[track_caller]
    pub fn assert_right(&self, excused: &BTreeSet<Epoch>) {
        let open =
            BTreeSet::from_iter(self.disk.stored.alerts.rows().filter_map(|it| Some(it.incident()?.id)));
        let ids = |alerts: &mut dyn Iterator<Item = &Arc<Alert>>| {
            let mut ids = Vec::from_iter(alerts.map(|it| it.incident_id().ok_or_else(|| describe(it))));
            ids.sort();
            ids
        };
        let open = Vec::from_iter(open.into_iter().map(Ok));
        assert_eq!(ids(&mut self.last_heard.values().filter(|it| it.is_firing())), open, "at the webhook");
        assert_eq!(ids(&mut self.held.values().map(|it| &it.1)), open, "at Alertmanager");
        let webhook = Vec::from_iter(self.heard.iter().map(|it| it.alert.clone()));
        for (name, alerts) in [("the webhook", &webhook), ("Alertmanager", &self.notified)] {
            let (mut fired, mut summaries) = (BTreeMap::<_, BTreeSet<_>>::new(), HashMap::new());
            for alert in alerts {
                alert
                    .incident_id()
                    .filter(|_| alert.is_firing())
                    .into_iter()
                    .for_each(|id| _ = fired.entry(id).or_default().insert(alert.page_id()));
                summaries.extend(alert.covers.map(|it| ((alert.rule(), alert.starts_at_unix_ms), it)));
            }
            assert!(
                fired.iter().all(|(id, ids)| ids.len() == 1
                    || (self.has_lost_an_edit
                        && ids.len() <= self.pages_allowed(*id, name == "Alertmanager"))),
                "{name} had an incident under two ids"
            );
            let missed =
                self.incidents.iter().filter(|(id, _)| !fired.contains_key(id) && !excused.contains(id));
            for rule in missed.clone().map(|(_, rule)| rule).sorted().dedup() {
                let ids = Vec::from_iter(missed.clone().filter(|it| it.1 == rule).map(|(id, _)| Some(*id)));
                let covers =
                    Vec::from_iter(summaries.iter().filter(|(it, _)| it.0 == rule).map(|(_, it)| it));
                let is_covered =
                    |id| covers.iter().any(|it| (it.first_incident..=it.last_incident).contains(id));
                let count: u64 = covers.iter().map(|it| it.count).sum();
                assert!(
                    ids.iter().all(is_covered) && count >= ids.len() as u64,
                    "{name} never heard of some of {ids:?}: {covers:?}"
                );
            }
        }
        let repeats = self
            .notified
            .iter()
            .filter(|it| it.is_firing())
            .filter_map(|it| it.incident_id())
            .sorted()
            .dedup_with_count()
            .filter(|(count, id)| *count > self.pages_allowed(*id, true));
        assert_eq!(Vec::from_iter(repeats), [], "on-call was paged again");
    }
}

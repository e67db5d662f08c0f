//! A store, one leader after another, and a webhook that checks each page against what really happened.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::*;

const CONFIG: &str = "fields = { key = { type = 'string' } }
rule = [
    { name = 'plain', value = 'count()', above = 0.1 },
    { name = 'other', value = 'count()', above = 0.2, by = ['key'] },
    { name = 'keyed', value = 'count()', above = 0.1, by = ['key'] },
]";

/// What the receiver does with a page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Takes,
    /// It takes the page, but its answer is too slow.
    TakesSlowly,
    Fails(Outcome),
}

/// The notes in the store, by name.
pub type Store = HashMap<&'static str, Vec<u8>>;

/// A write that is on its way to the store, and what the leader does once it has landed.
pub struct Write(&'static str, Vec<u8>, Box<dyn FnOnce(&mut World)>);

impl Write {
    fn of(name: &'static str, note: &impl Serialize, then: impl FnOnce(&mut World) + 'static) -> Self {
        Self(name, serde_json::to_vec(note).unwrap(), Box::new(then))
    }
}

pub struct World {
    pub now_ms: u64,
    pub paging: PagingState,
    pub store: Store,
    /// The rules that the leader has yet to take over.
    crowded: Option<Crowded>,
    bounds: Bounds,
    takeover: Takeover,
    stored: Stored,
    history: Vec<Arc<Change>>,
    /// The history has forgotten the changes up to this one, unless they are still in force.
    forgotten: Epoch,
    in_force: BTreeMap<AlertId, Arc<Change>>,
    /// Each incident's alert and start.
    pub incidents: BTreeSet<(AlertId, u64)>,
    /// The most pages in a request.
    pub batch: usize,
    /// Which pages may leave beside open requests.
    pub room: Room,
    /// Whether a note that records no delivery, and only lets further pages leave, is stored as soon as it is due.
    pub plans_at_once: bool,
    /// How many pages had been heard at the stored progress.
    recorded: usize,
    /// The requests that have not ended.
    open: Vec<Vec<Page>>,
    /// What the receiver has taken, and for each incident whether the last of that fired.
    pub heard: Vec<Page>,
    last_heard: BTreeMap<(AlertId, u64), bool>,
}

pub fn id_of(alert: &Alert) -> AlertId {
    AlertId { rule: alert.rule().into(), group: Group(alert.group.to_map().into_iter().collect()) }
}

pub fn alert_id(rule: &str, nth: usize) -> AlertId {
    AlertId {
        rule: rule.into(),
        group: if rule == "plain" { Group::default() } else { key(&nth.to_string()) },
    }
}

impl World {
    pub fn new(bounds: Bounds) -> Self {
        let rules = Rules { version: 1, set: Arc::new(RuleSet::parse(CONFIG).unwrap()) };
        let mut world = Self {
            now_ms: 1,
            paging: PagingState::default(),
            store: Store::new(),
            crowded: None,
            bounds,
            takeover: Takeover { alertmanagers: 1, fleet: Some("ours".into()), ..Takeover::default() },
            batch: 1,
            room: Room::OtherRule,
            plans_at_once: true,
            recorded: 0,
            stored: Stored::new(rules, Arc::default()),
            history: Vec::new(),
            forgotten: Epoch(0),
            in_force: BTreeMap::new(),
            incidents: BTreeSet::new(),
            open: Vec::new(),
            heard: Vec::new(),
            last_heard: BTreeMap::new(),
        };
        Arc::make_mut(&mut world.stored.lineage).skipped.push(Epoch(0)..Epoch::start_of(Term(1)));
        world.fail_over();
        world.land(world.checkpoint());
        world.land(world.hearing());
        world
    }

    /// Stores that a key fires, or that it recovers if it was firing.
    pub fn commit(&mut self, rule: &str, nth: usize) {
        let id = alert_id(rule, nth);
        let fires = !self.stored.alerts.contains_key(&id);
        self.publish(id, fires);
        let own = AlertId { rule: rule.into(), group: Group::default() };
        let any_fires = fires || self.stored.alerts.keys().any(|id| id.rule == rule);
        if self.in_force.get(&own).is_none_or(|last| matches!(last.status, Status::Firing(_)) != any_fires) {
            self.publish(own, any_fires);
        }
    }

    /// The same for keys that all change at one moment.
    pub fn commit_together(&mut self, rule: &str, keys: Range<usize>) {
        let now_ms = self.now_ms;
        for nth in keys {
            self.now_ms = now_ms;
            self.publish(alert_id(rule, nth), !self.stored.alerts.contains_key(&alert_id(rule, nth)));
        }
        self.publish(AlertId::of_rule(rule), self.stored.alerts.of_rule(rule).count() > 0);
    }

    /// Gives a key's last change, which the leader has yet to read, so many records.
    pub fn weigh(&mut self, nth: usize, records: i128) {
        let change = self.history.iter_mut().rfind(|it| it.group == key(&nth.to_string())).unwrap();
        if let Status::Firing(found) | Status::Safe(found) = &mut Arc::make_mut(change).status {
            found.sums = vec![records];
        }
    }

    fn publish(&mut self, id: AlertId, fires: bool) {
        self.publish_as(id, if fires { "firing" } else { "safe" });
    }

    pub fn publish_as(&mut self, id: AlertId, status_name: &str) {
        self.now_ms += 1;
        self.stored.epoch = self.stored.epoch.max(Epoch::start_of(self.takeover.term));
        let change = commit(&mut self.stored, id.clone(), self.now_ms, status(status_name), status_name);
        self.incidents.extend(change.incident.map(|it| (id.clone(), it.started_at_unix_ms)));
        self.history.push(change.clone());
        if status_name != "safe" || id.group.is_empty() {
            self.in_force.insert(id, change)
        } else {
            self.in_force.remove(&id)
        };
    }

    /// Commits a change of each of these keys, and has the leader take them in.
    pub fn turn(&mut self, rule: &str, keys: Range<usize>) {
        keys.for_each(|nth| self.commit(rule, nth));
        self.catch_up();
    }

    /// Edits the rules so that the keyed one has an annotation.
    pub fn annotate(&mut self) {
        self.give_keyed("above = 0.1, annotations = { note = 'new' }");
    }

    /// Edits the rules so that the keyed one has this limit and these options.
    pub fn give_keyed(&mut self, options: &str) {
        let start = "name = 'keyed', value = 'count()'";
        let edited = CONFIG.replace(&format!("{start}, above = 0.1"), &format!("{start}, {options}"));
        assert_ne!(edited, CONFIG);
        self.stored.rules.set = Arc::new(RuleSet::parse(&edited).unwrap());
        self.catch_up();
    }

    pub fn forget_history(&mut self, but_the_last: usize) {
        let gone = self.history.len().saturating_sub(but_the_last);
        self.forgotten = self.history.drain(..gone).next_back().map_or(self.forgotten, |last| last.epoch);
    }

    fn news(&self, after: Epoch) -> News {
        let old = self.in_force.values().filter(|change| change.epoch <= self.forgotten);
        let has_gap = after < self.forgotten;
        let is_news = |it: &&Arc<Change>| it.epoch > after || (has_gap && it.group.is_empty());
        let mut changes: Vec<_> = old.chain(&self.history).filter(is_news).cloned().collect();
        changes.sort_by_key(|change| change.epoch);
        News { stored: self.stored.clone(), changes, has_gap }
    }

    pub fn catch_up(&mut self) {
        let news = self.news(self.paging.epoch());
        self.paging.catch_up(self.now_ms, &news, |_, _| String::new());
        self.plan();
    }

    /// The leader takes in as much as it does between two turns of its other work.
    pub fn step(&mut self) {
        let news = self.news(self.paging.epoch());
        self.paging.step(self.now_ms, &news, |_, _| String::new());
        self.plan();
    }

    fn plan(&mut self) {
        if self.plans_at_once && self.recorded == self.heard.len() {
            self.save_progress();
        }
    }

    /// Stores the progress with a new window, if that is due.
    pub fn save_progress(&mut self) {
        if self.paging.plan(RECEIVER) {
            self.land(self.progress());
        }
    }

    pub fn checkpoint(&self) -> Write {
        assert!(self.has_every_rule());
        let saved = self.paging.save(self.now_ms, self.takeover.term);
        let outline = saved.outline();
        Write::of("pages", &saved.arrange(), move |world| world.paging.checkpoint_saved(outline))
    }

    pub fn recent(&self) -> Option<Write> {
        let recent = self.paging.recent()?;
        Some(Write::of("recent", &recent.clone(), |world| world.paging.recent_saved(recent)))
    }

    pub fn progress(&self) -> Write {
        let progress = self.paging.progress(RECEIVER);
        let (deliveries, heard) = (progress.deliveries, self.heard.len());
        Write::of("progress", &progress, move |world| {
            world.paging.progress_saved(RECEIVER, deliveries);
            world.recorded = heard;
        })
    }

    pub fn hearing(&self) -> Write {
        let heard = self.paging.heard().unwrap();
        Write::of("heard", &heard.clone(), |world| world.paging.feed().note_saved(heard))
    }

    pub fn land(&mut self, Write(name, note, then): Write) {
        self.store.insert(name, note);
        then(self);
        self.plan();
    }

    pub fn save_recent(&mut self) {
        self.land(self.recent().unwrap());
    }

    pub fn fail_over(&mut self) {
        self.takeover.term.0 += 1;
        self.restate();
        self.start_afresh();
    }

    /// The same, to a standby that was restarted during the last leader's term.
    pub fn fail_over_to_a_newcomer(&mut self) {
        self.takeover.first_term = self.takeover.term;
        self.fail_over();
    }

    /// The same, but the new leader has yet to [join](Self::join) the crowded rules to the others.
    pub fn begin_to_fail_over(&mut self) {
        self.takeover.term.0 += 1;
        self.restate();
        self.start_uncrowded();
    }

    /// Each term begins by restating the rules' statuses.
    pub fn restate(&mut self) {
        for rule in ["plain", "other", "keyed"] {
            let fires = self.stored.alerts.keys().any(|id| id.rule == rule);
            self.publish(AlertId { rule: rule.into(), group: Group::default() }, fires);
        }
    }

    /// The leader loads the notes, as it also does when its read lease has lapsed for long.
    pub fn start_afresh(&mut self) {
        self.start_uncrowded();
        self.join();
    }

    /// It takes over the rules that are not crowded, for which it needs only the head of the checkpoint.
    pub fn start_uncrowded(&mut self) {
        fn read<T: DeserializeOwned + Default>(store: &Store, name: &str) -> T {
            store.get(name).map_or_else(T::default, |note| serde_json::from_slice(note).unwrap())
        }
        (self.takeover.lineage, self.takeover.now_ms) = (self.takeover.lineage + 1, self.now_ms);
        self.open.clear();
        self.recorded = self.heard.len();
        let store = &self.store;
        let receivers = [(RECEIVER.into(), read(store, "progress"))].into();
        let mut checkpoint =
            store.get("pages").map_or_else(Saved::default, |it| Saved::from_start(it).unwrap());
        if checkpoint.has_no_lineage() {
            checkpoint.drop_delivered(RECEIVER, read(store, "number"));
        }
        let news = self.news(checkpoint.epoch());
        let notes = Notes {
            checkpoint,
            recent: read(store, "recent"),
            heard: read(store, "heard"),
            receivers,
            ..Notes::default()
        };
        (self.paging, self.crowded) =
            PagingState::take_over_uncrowded(notes, self.takeover.clone(), self.bounds, news, |_, _| {
                String::new()
            });
    }

    /// The sites have shown that the store was restored.
    pub fn prove_restore(&mut self, is_judged: bool) {
        let lineage = Arc::make_mut(&mut self.stored.lineage);
        let review =
            if is_judged { Default::default() } else { safezone_protocol::Review::Pending([].into()) };
        (lineage.generation.review, lineage.skipped) = (review, Vec::new());
    }

    pub fn takeovers(&self) -> u64 {
        self.takeover.lineage
    }

    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    /// The start of an alert's incident, if that is going on.
    pub fn firing_since(&self, id: &AlertId) -> Option<u64> {
        let (_, start_ms) = self.incidents.range((id.clone(), 0)..=(id.clone(), u64::MAX)).next_back()?;
        self.stored.alerts.contains_key(id).then_some(*start_ms)
    }

    pub fn has_every_rule(&self) -> bool {
        self.crowded.is_none()
    }

    /// It takes over the crowded rules too.
    pub fn join(&mut self) {
        let Some(crowded) = self.crowded.take() else { return };
        let checkpoint = self.store.get("pages").map(|note| serde_json::from_slice(note).unwrap());
        self.paging.join(crowded.take_over(checkpoint, |_, _| String::new()).unwrap());
        self.step();
    }

    /// Puts an earlier store back under coordinators that remember the history.
    pub fn restore(&mut self, store: Store) {
        self.store = store;
        self.takeover.mended_in = Term(self.takeover.term.0 + 1);
        self.fail_over();
    }

    /// Every coordinator starts afresh on a backup, and nothing shows that it is one. `is_judged` says whether the rules have
    /// findings by the time that the notes are loaded. If not, the first is left to [`Self::restate`].
    pub fn start_cold(&mut self, store: Store, is_judged: bool) {
        self.history.clear();
        self.last_heard.clear();
        self.store = store;
        self.takeover.term.0 += 1;
        self.takeover.first_term = self.takeover.term;
        if is_judged {
            self.restate();
        }
        self.start_afresh();
    }

    /// Stores that a rule is UNCERTAIN, and has the leader take that in.
    pub fn doubt(&mut self, rule: &str) {
        self.publish_as(AlertId::of_rule(rule), "uncertain");
        self.catch_up();
    }

    /// A new leader takes over while a rule is UNCERTAIN.
    pub fn fail_over_in_doubt(&mut self, rule: &str) {
        self.takeover.term.0 += 1;
        self.publish_as(AlertId::of_rule(rule), "uncertain");
        self.start_afresh();
    }

    /// Every coordinator stops for a minute, and starts on the same store while all rules are UNCERTAIN.
    pub fn stop_for_long(&mut self) {
        self.now_ms += 60_000;
        self.takeover.term.0 += 1;
        self.takeover.first_term = self.takeover.term;
        for rule in ["plain", "other", "keyed"] {
            self.publish_as(AlertId::of_rule(rule), "uncertain");
        }
        self.start_afresh();
    }

    /// Sends the next page, if one may leave.
    pub fn deliver(&mut self, answer: impl Fn(&Alert) -> Answer) -> bool {
        let Some(pages) = self.paging.next_pages(RECEIVER, self.now_ms, self.batch, self.room) else {
            return false;
        };
        self.end_request(pages, answer)
    }

    /// The same, but the request stays open.
    pub fn begin_to_deliver(&mut self) {
        self.open.extend(self.paging.next_pages(RECEIVER, self.now_ms, self.batch, self.room));
    }

    /// The receiver gets to one of the open requests, if there are any.
    pub fn answer_open(&mut self, nth: usize, answer: impl Fn(&Alert) -> Answer) -> bool {
        let Some(nth) = nth.checked_rem(self.open.len()) else { return false };
        let pages = self.open.remove(nth);
        self.end_request(pages, answer)
    }

    fn end_request(&mut self, pages: Vec<Page>, answer: impl Fn(&Alert) -> Answer) -> bool {
        let outcome = match pages
            .iter()
            .map(|it| answer(&it.alert))
            .max_by_key(|it| matches!(it, Answer::Fails(_)))
            .unwrap()
        {
            Answer::Takes => Outcome::Taken,
            Answer::TakesSlowly => Outcome::TimedOut,
            Answer::Fails(outcome) => {
                self.paging.settle(RECEIVER, self.now_ms, &pages, outcome);
                return true;
            }
        };
        self.paging.settle(RECEIVER, self.now_ms, &pages, outcome);
        pages.into_iter().for_each(|page| self.hear(page));
        true
    }

    fn hear(&mut self, page: Page) {
        let (id, alert) = (id_of(&page.alert), &page.alert);
        assert!(self.heard.last().is_none_or(|last| last.epoch <= page.epoch), "the epoch went back at {id}");
        let (incident, fires) = ((id.clone(), alert.starts_at_unix_ms), alert.is_firing());
        let was_resolved = self.last_heard.insert(incident.clone(), fires) == Some(false);
        let is_latest = self.last_heard.range(incident.clone()..=(id.clone(), u64::MAX)).count() == 1;
        assert!(!fires || (is_latest && !was_resolved), "{incident:?} fired after a later page");
        assert!(fires || self.firing_since(&id) != Some(incident.1), "{id} resolved during its incident");
        self.heard.push(page);
    }

    /// Lets the leader work for `ms`, with a store that answers at once.
    pub fn run(&mut self, ms: u64, answer: impl Fn(&Alert) -> Answer) {
        self.catch_up();
        self.land(self.checkpoint());
        let end_ms = self.now_ms + ms;
        while self.now_ms < end_ms && self.paging.backlog(RECEIVER).0 > 0 {
            self.now_ms += if self.deliver(&answer) { 1 } else { 50 };
            self.paging.plan(RECEIVER);
            self.land(self.progress());
        }
    }

    /// Ends all faults, and lets every page be delivered.
    pub fn settle(&mut self) {
        self.run(600_000, |_| Answer::Takes);
        assert_eq!(self.paging.backlog(RECEIVER), (0, 0));
    }

    /// For each page of a rule that the receiver has taken, whether it fired.
    pub fn heard_of(&self, rule: &str) -> Vec<bool> {
        self.heard
            .iter()
            .filter(|page| page.alert.rule() == rule)
            .map(|page| page.alert.is_firing())
            .collect()
    }

    /// The alerts that fire and are not open at the receiver, or the reverse.
    pub fn wrong(&self) -> Vec<AlertId> {
        let open = self.last_heard.iter().filter(|(_, fires)| **fires).map(|(incident, _)| incident.clone());
        self.going_on().symmetric_difference(&open.collect()).map(|(id, _)| id.clone()).collect()
    }

    pub fn going_on(&self) -> BTreeSet<(AlertId, u64)> {
        self.stored.alerts.keys().map(|id| (id.clone(), self.firing_since(&id).unwrap())).collect()
    }

    /// Sends Alertmanager all that is due after so long, and gives for each of those alerts whether it fires.
    pub fn tell_alertmanager(&mut self, after_ms: u64) -> Vec<bool> {
        self.now_ms += after_ms;
        let (feed, mut told) = (self.paging.feed(), Vec::new());
        while let Some(request) = feed.next(0, self.now_ms) {
            feed.note_answer(0, self.now_ms, &request, true);
            told.extend(request.iter().map(|alert| alert.is_firing()));
        }
        self.land(self.hearing());
        told
    }

    #[track_caller]
    pub fn assert_right(&self) {
        assert_eq!(self.wrong(), []);
    }
}

//! Reads the notes of the releases that kept a queue of pages, and makes cells of them.
//!
//! Those saved a checkpoint of every alert and waiting page, the changes since, and how far each receiver had got.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::future::join_all;
use safezone_protocol::store::{OfGroup, Stored};
use safezone_protocol::{AlertId, Epoch, Group, Phase, Term};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::book::{ALERTMANAGER, Receiver};
use super::page::{FIRST_TICKET, Id, Ids, subject_of};
use super::saved::{Cells, Notes, Writing, WrittenPage};
use super::tickets::SavedWait;
use crate::addresses::Address;
use crate::notes::parse;
use crate::{Alert, Kind, Labels, labels};

/// The checkpoint's name, and that of the last term whose leader did not keep it up.
pub(crate) const CHECKPOINT: &str = "pages";
pub(crate) const UNPAGED_TERM: &str = "unpaged-term";

#[derive(Default, Deserialize)]
#[serde(default)]
struct Checkpoint {
    /// The other notes belong with it if they have the same. The first releases had no other, and 0.
    lineage: u64,
    term: Term,
    epoch: Epoch,
    /// The rules whose alerts take in later changes than that.
    ahead: BTreeMap<String, Epoch>,
    alerts: Vec<Arc<Alert>>,
    /// The finished incidents that Alertmanager was still to be shown, each as it fired and as it resolved.
    unshown: Vec<[Arc<Alert>; 2]>,
    last_page: u64,
    outboxes: BTreeMap<String, Outbox>,
    absent: BTreeMap<String, Absence>,
    addresses: Vec<Address>,
    waits: Vec<SavedWait>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Outbox {
    pages: Vec<Queued>,
    /// Further pages, each with its number and its place among the checkpoint's alerts.
    brief: Vec<(u64, IgnoredAny, usize, IgnoredAny, IgnoredAny)>,
}

#[derive(Clone, Deserialize)]
struct Queued {
    number: u64,
    alert: Arc<Alert>,
}

#[derive(Deserialize)]
struct Absence {
    since_ms: u64,
    held: Vec<Arc<Alert>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Recent {
    lineage: u64,
    term: Term,
    last_page: u64,
    rules: BTreeMap<String, (Epoch, Vec<(u64, Entry)>)>,
    early: Vec<Queued>,
    waits: Vec<SavedWait>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    Page(Queued),
    Alert(Arc<Alert>),
    Partial(IgnoredAny),
}

/// For each rule, the incidents that Alertmanager had heard of.
#[derive(Deserialize)]
struct Heard {
    through: Epoch,
    behind: BTreeMap<String, Epoch>,
    #[serde(default)]
    ahead: BTreeMap<String, BTreeSet<Epoch>>,
}

#[derive(Default, Deserialize)]
struct Progress {
    lineage: u64,
    rules: BTreeMap<String, Passed>,
}

/// Every page up to `passed` had been delivered, but for those that were set aside. So had those `ahead`.
#[derive(Deserialize)]
struct Passed {
    passed: u64,
    set_aside: BTreeSet<u64>,
    #[serde(default)]
    ahead: BTreeSet<u64>,
}

impl Passed {
    fn has(&self, number: u64) -> bool {
        (number <= self.passed && !self.set_aside.contains(&number)) || self.ahead.contains(&number)
    }
}

/// All of those notes.
pub(crate) struct Earlier {
    checkpoint: Checkpoint,
    recent: Recent,
    heard: Option<Heard>,
    unpaged_term: Term,
    /// By webhook, its progress, and the first releases' number of its last page.
    progress: BTreeMap<String, (Progress, u64)>,
}

impl Earlier {
    /// None if there is no checkpoint, or it has been emptied.
    pub async fn load<F: Future<Output = Option<Vec<u8>>>>(find: impl Fn(String) -> F) -> Option<Self> {
        let checkpoint: Checkpoint = read(&find, CHECKPOINT).await;
        if checkpoint.epoch == Epoch(0) && checkpoint.lineage == 0 {
            return None;
        }
        let find = &find;
        let progress = join_all(checkpoint.outboxes.keys().map(|receiver| async move {
            let names = [format!("delivered/{receiver}/rules"), format!("delivered/{receiver}")];
            (receiver.clone(), tokio::join!(read(find, &names[0]), read(find, &names[1])))
        }));
        let (recent, heard, unpaged_term, progress) = tokio::join!(
            read(find, "pages/recent"),
            read(find, "heard/alertmanager"),
            read(find, UNPAGED_TERM),
            progress
        );
        let is_its = |it: &Recent| checkpoint.lineage != 0 && it.lineage == checkpoint.lineage;
        let recent = Some(recent).filter(is_its).unwrap_or_default();
        Some(Self { checkpoint, recent, heard, unpaged_term, progress: progress.into_iter().collect() })
    }

    /// The same as cells. If a fleet has gone back to an earlier release for a while, it also has `own` cells from before that.
    pub fn into_notes(mut self, own: Option<Notes>, stored: &Stored, now_ms: u64) -> Notes {
        let term = self.checkpoint.term.max(self.checkpoint.epoch.term()).max(self.recent.term);
        let own = match own {
            Some(own) if own.cells.version.0 > term => return own,
            own => own.unwrap_or_default(),
        };
        let (version, through) = ((term, 0), self.checkpoint.epoch);
        let cells = Cells { version, through, tickets: own.cells.tickets, ..Cells::default() };
        let mut made = Made { cells, pages: BTreeMap::new(), ids: HashMap::new(), stored };
        let later = self.later_entries();
        let Self { checkpoint, recent, heard, unpaged_term, progress } = self;
        let recent_pages = later.iter().filter(|(_, (is_page, _))| *is_page);
        let recent_pages = recent_pages.map(|(&number, (_, it))| Queued { number, alert: it.clone() });
        let whole = |number, nth: usize| Some(Queued { number, alert: checkpoint.alerts.get(nth)?.clone() });
        let mut waiting = BTreeMap::new();
        for (receiver, Outbox { pages, brief }) in &checkpoint.outboxes {
            let pages = pages.iter().cloned().chain(brief.iter().filter_map(|it| whole(it.0, it.2)));
            waiting.insert(receiver, Vec::from_iter(pages.chain(recent_pages.clone())));
        }
        // Each is taken in before any later state of its alert.
        let held = checkpoint.absent.values().flat_map(|it| &it.held);
        let queued = waiting.values().flatten().map(|it| &it.alert);
        let earlier = held.chain(queued).chain(checkpoint.unshown.iter().flatten());
        earlier.for_each(|alert| _ = made.record(alert));
        let current = checkpoint.alerts.iter().chain(later.values().map(|(_, alert)| alert));
        let current = Ids::from_iter(current.map(|alert| made.record(alert)));
        made.shelve(&current);

        let absent_since_ms = (unpaged_term > term).then_some(now_ms);
        for (receiver, mut pages) in waiting {
            let (progress, last) = &progress[receiver];
            let delivered =
                pages.iter().position(|it| it.number == *last).filter(|_| checkpoint.lineage == 0);
            pages.drain(..delivered.map_or(0, |nth| nth + 1));
            made.open_accounts(receiver, absent_since_ms);
            let is_ours = progress.lineage == checkpoint.lineage;
            for Queued { number, alert } in pages {
                if !(is_ours && progress.rules.get(alert.rule()).is_some_and(|it| it.has(number))) {
                    made.owe(receiver, &alert, alert.is_firing() && absent_since_ms.is_none());
                }
            }
        }
        for (receiver, Absence { since_ms, held }) in &checkpoint.absent {
            made.cells.receivers.insert(receiver.clone(), Receiver { absent_since_ms: Some(*since_ms) });
            held.iter().for_each(|alert| made.owe(receiver, alert, false));
        }
        if let Some(Heard { through, behind, ahead }) = heard.filter(|_| absent_since_ms.is_none()) {
            made.open_accounts(ALERTMANAGER, None);
            let is_heard = |rule: &String, id| {
                id <= *behind.get(rule).unwrap_or(&through)
                    || ahead.get(rule).is_some_and(|it| it.contains(&id))
            };
            for (rule, shelf) in &mut made.cells.rules {
                let account = shelf.accounts.entry(ALERTMANAGER.into()).or_default();
                let incidents = (&shelf.open | &shelf.ended).into_iter().filter(|id| *id < FIRST_TICKET);
                account.owe(&incidents.filter(|id| !is_heard(rule, Epoch(*id))).collect());
                account.remembered = &shelf.ended - &account.unsettled;
            }
            checkpoint.unshown.iter().for_each(|[firing, _]| made.owe(ALERTMANAGER, firing, true));
        }
        let Made { mut cells, mut pages, .. } = made;
        // A rule that was saved further than the checkpoint had no other pages by then.
        let ahead = recent.rules.into_iter().map(|(rule, (epoch, _))| (rule, epoch)).chain(checkpoint.ahead);
        for (rule, epoch) in ahead.filter(|(_, epoch)| epoch.term() == checkpoint.epoch.term()) {
            let shelf = cells.rules.entry(rule).or_default();
            shelf.ended.insert_range(checkpoint.epoch.0 + 1..=epoch.0);
            shelf.ended -= &shelf.open;
        }
        add_unknown(&mut cells, &mut pages, &own);
        cells.addresses = checkpoint.addresses;
        let waits = if recent.last_page > checkpoint.last_page { recent.waits } else { checkpoint.waits };
        Notes { cells: cells.into(), writing: Writing::new(pages.into_values().collect(), waits).into() }
    }

    /// The alerts that have changed since the checkpoint, in order, each with whether that made a page.
    fn later_entries(&mut self) -> BTreeMap<u64, (bool, Arc<Alert>)> {
        let entries = self.recent.rules.values_mut().flat_map(|(_, entries)| std::mem::take(entries));
        let entries = entries.chain(self.recent.early.drain(..).map(|page| (page.number, Entry::Page(page))));
        let alert = |(number, entry)| match entry {
            Entry::Page(page) => Some((number, (true, page.alert))),
            Entry::Alert(alert) => Some((number, (false, alert))),
            Entry::Partial(_) => None,
        };
        entries.filter(|(number, _)| *number > self.checkpoint.last_page).filter_map(alert).collect()
    }
}

async fn read<T: DeserializeOwned + Default + Send + 'static, F: Future<Output = Option<Vec<u8>>>>(
    find: &impl Fn(String) -> F,
    name: &str,
) -> T {
    parse(name, find(name.to_owned()).await).await
}

/// Adds the pages of incidents that only this release's `own` notes have.
fn add_unknown(cells: &mut Cells, pages: &mut BTreeMap<Id, WrittenPage>, own: &Notes) {
    for (rule, saved) in &own.cells.rules {
        let shelf = cells.rules.entry(rule.clone()).or_default();
        let mut unknown = (&saved.open | &saved.ended) - &shelf.open - &shelf.ended;
        unknown.remove_range(FIRST_TICKET..);
        shelf.ended |= &unknown;
        shelf.styles.extend(saved.styles.iter().cloned());
        for (receiver, account) in saved.accounts.iter().filter(|(it, _)| cells.receivers.contains_key(*it)) {
            let merged = shelf.accounts.entry(receiver.clone()).or_default();
            merged.unsettled |= &account.unsettled & &unknown;
            merged.unheard |= &account.unheard & &unknown;
            merged.tried |= &account.tried & &unknown;
        }
        pages.extend(
            own.writing.pages.iter().filter(|it| unknown.contains(it.id)).map(|it| (it.id, it.clone())),
        );
    }
}

/// The cells so far.
struct Made<'a> {
    cells: Cells,
    pages: BTreeMap<Id, WrittenPage>,
    /// By an alert's labels and start.
    ids: HashMap<(Labels, u64), Id>,
    stored: &'a Stored,
}

impl Made<'_> {
    /// Takes in a state of an alert, and gives its page's id.
    fn record(&mut self, alert: &Arc<Alert>) -> Id {
        let mut firing = Alert { ends_at_unix_ms: None, ..Alert::clone(alert) };
        firing.incident = firing.incident.map(|it| if it.is_live() { it } else { it.in_phase(Phase::Open) });
        // The first of these gave a ticket about undelivered pages the kind of another.
        if firing.labels.get("alertname") == Kind::PagesUndelivered.alertname() {
            firing.kind = Kind::PagesUndelivered;
        }
        let rule = self.stored.rules.set.rules().iter().find(|it| it.name == alert.rule());
        let group = rule.and_then(|rule| labels::group_of(rule, &alert.group));
        let group = group.unwrap_or_else(|| Group(alert.group.to_map().into_iter().collect()));
        let key = (alert.labels.clone(), alert.starts_at_unix_ms);
        let id = self.ids.get(&key).copied().unwrap_or_else(|| self.new_id(alert, &group));
        self.ids.insert(key, id);
        let ticket = || subject_of(&labels::subject_of_ticket(&alert.labels));
        let subject = if id < FIRST_TICKET { group.digest() } else { ticket() };
        let new = WrittenPage { id, subject, group, alert: firing.into(), end: None };
        let page = self.pages.entry(id).or_insert_with(|| new.clone());
        match alert.ends_at_unix_ms {
            Some(at_ms) => page.end = Some((at_ms, Arc::new(alert.evidence.clone()))),
            None => page.alert = new.alert,
        }
        id
    }

    fn new_id(&mut self, alert: &Alert, group: &Group) -> Id {
        if alert.kind != Kind::Crossing {
            self.cells.tickets += 1;
            return FIRST_TICKET + self.cells.tickets - 1;
        }
        // A page from before incidents were stored belongs to the incident that its stored state was given. A group could have two.
        let state = || self.stored.alerts.get(&AlertId { rule: alert.rule().into(), group: group.clone() });
        let incident = alert.incident.or_else(|| state().filter(|_| alert.is_firing())?.incident);
        let mut ids = incident.map(|it| it.id.0).into_iter().chain(1..);
        ids.find(|id| !self.pages.contains_key(id)).expect("some number is free")
    }

    /// Sorts the pages into open and ended. One that is not `current` was only held by a receiver that was behind or away.
    fn shelve(&mut self, current: &Ids) {
        for (id, page) in &self.pages {
            let shelf = self.cells.rules.entry(page.alert.rule().to_owned()).or_default();
            if page.end.is_none() && current.contains(*id) { &mut shelf.open } else { &mut shelf.ended }
                .insert(*id);
        }
    }

    /// Adds a receiver that holds every open page.
    fn open_accounts(&mut self, receiver: &str, absent_since_ms: Option<u64>) {
        self.cells.receivers.insert(receiver.to_owned(), Receiver { absent_since_ms });
        for shelf in self.cells.rules.values_mut() {
            shelf.accounts.entry(receiver.to_owned()).or_default().unsettled |= &shelf.open;
        }
    }

    /// A receiver is still to be sent an alert's end, and its firing if that `is_unheard`.
    fn owe(&mut self, receiver: &str, alert: &Alert, is_unheard: bool) {
        let id = self.ids[&(alert.labels.clone(), alert.starts_at_unix_ms)];
        let shelf = self.cells.rules.entry(alert.rule().to_owned()).or_default();
        let account = shelf.accounts.entry(receiver.to_owned()).or_default();
        account.unsettled.insert(id);
        account.remembered.remove(id);
        account.unheard.extend(is_unheard.then_some(id));
        account.tried.extend(is_unheard.then_some(id));
    }
}

//! Every page that is open or that some receiver still needs, and who the receivers are.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use safezone_protocol::store::{Rules, Stored};
use safezone_protocol::{Epoch, Group};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::page::{Class, End, FIRST_TICKET, Id, Ids, Page, Subject, Text, Why};
use super::shelf::{Account, Event, Shelf};
use crate::{Alert, Kind, labels};

/// Alertmanager's replicas tell each other what they have notified, so they count as one receiver.
pub(super) const ALERTMANAGER: &str = "alertmanager";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Receiver {
    /// Since when the leaders' flags have not named it. Meanwhile it is owed only the ends of what it may hold open.
    pub absent_since_ms: Option<u64>,
}

#[derive(Clone, Debug)]
pub(super) struct Book {
    /// The store when it was last read.
    pub stored: Stored,
    /// Each of its rules' index, by name.
    pub indexes: HashMap<String, usize>,
    /// Every change up to this one has been taken in.
    pub epoch: Epoch,
    /// The fleet's name, which new pages are given.
    pub fleet: Option<String>,
    /// By rule.
    pub shelves: BTreeMap<String, Shelf>,
    pub receivers: BTreeMap<String, Receiver>,
    /// How many of a rule's finished incidents may wait for a receiver.
    pub waiting_max: usize,
    /// How many tickets and summaries have been numbered.
    pub tickets: u64,
    /// Whether the cells, and the pages that are saved whole, have changed since they were last saved.
    pub has_new_cells: bool,
    pub has_new_writing: bool,
}

impl Default for Book {
    fn default() -> Self {
        let set = Arc::new(RuleSet::parse("").expect("a file may have no rules"));
        Self {
            stored: Stored::new(Rules { version: 0, set }, Arc::default()),
            indexes: HashMap::new(),
            epoch: Epoch(0),
            fleet: None,
            shelves: BTreeMap::new(),
            receivers: BTreeMap::new(),
            waiting_max: 50_000,
            tickets: 0,
            has_new_cells: false,
            has_new_writing: false,
        }
    }
}

impl Book {
    pub fn rule(&self, name: &str) -> Option<&Rule> {
        self.indexes.get(name).map(|nth| &self.stored.rules.set.rules()[*nth])
    }

    /// The pages of incidents with lower ids are from before the store was last restored.
    pub fn generation(&self) -> Epoch {
        self.stored.generation().began
    }

    pub fn shelf(&mut self, rule: &str) -> &mut Shelf {
        if !self.shelves.contains_key(rule) {
            self.shelves.insert(rule.to_owned(), Shelf::default());
        }
        self.shelves.get_mut(rule).expect("it has just been made")
    }

    /// A receiver's account of a rule, to be changed.
    pub fn account(&mut self, rule: &str, receiver: &str) -> &mut Account {
        self.has_new_cells = true;
        self.shelf(rule).accounts.entry(receiver.to_owned()).or_default()
    }

    /// The receivers that the leader's flags name.
    pub fn present(&self) -> Vec<String> {
        self.receivers
            .iter()
            .filter(|(_, it)| it.absent_since_ms.is_none())
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Opens a ticket or a summary at these receivers.
    pub fn write(&mut self, alert: Alert, subject: Subject, receivers: &[String]) -> Id {
        let mut alert = Alert { fleet: self.fleet.clone(), generation: self.generation(), ..alert };
        alert.evidence.epoch = self.epoch;
        let (id, rule) = (FIRST_TICKET + self.tickets, alert.rule().to_owned());
        (self.tickets, self.has_new_writing) = (self.tickets + 1, true);
        // Alertmanager knows this one and the earlier ones by the same labels, so their resolutions would close it.
        let shelf = self.shelf(&rule);
        let earlier = Ids::from_iter(shelf.of(subject));
        shelf.accounts.get_mut(ALERTMANAGER).into_iter().for_each(|account| account.forget(&earlier));
        shelf.add(id, Page::written(Arc::new(alert), Group::default(), subject));
        receivers.iter().for_each(|receiver| self.account(&rule, receiver).owe(&Ids::from([id])));
        id
    }

    /// Changes what an open ticket or summary says, which notifies nobody.
    pub fn rewrite(&mut self, rule: &str, id: Id, change: impl FnOnce(&mut Alert)) {
        let shelf = self.shelf(rule);
        if let Some(Page { text: Text::Written(alert, _), .. }) = shelf.get_mut(id) {
            change(Arc::make_mut(alert));
            shelf.reworded.insert(id);
            self.has_new_writing = true;
        }
    }

    pub fn end(&mut self, rule: &str, id: Id, end: End) {
        self.has_new_cells = true;
        self.has_new_writing |= self.shelf(rule).written.contains(id);
        self.shelf(rule).end(id, end);
    }

    /// Ends a page that no change ends.
    pub fn end_in_words(&mut self, rule: &str, id: Id, now_ms: u64, words: String) {
        let class = if id < FIRST_TICKET { Class::Storm } else { Class::Ticket };
        self.end(rule, id, End::in_words(self.epoch, class, now_ms, words));
    }

    pub fn written(&self, rule: &str, id: Id) -> Option<&Arc<Alert>> {
        self.shelves.get(rule)?.get(id)?.as_written()
    }

    /// The open tickets and summaries.
    pub fn open_tickets(&self) -> impl Iterator<Item = (Id, &Arc<Alert>)> {
        self.shelves.values().flat_map(|shelf| {
            let ids = (&shelf.written & &shelf.open).into_iter().filter(|id| *id >= FIRST_TICKET);
            ids.filter_map(|id| Some((id, shelf.get(id)?.as_written()?)))
        })
    }

    /// What a receiver is told of an event.
    pub fn alert(&self, rule: &str, Event { id, is_end }: Event) -> Option<Alert> {
        let shelf = self.shelves.get(rule)?;
        let page = shelf.get(id)?;
        let mut alert = page.firing(rule, id, &self.stored);
        alert.fleet_id = Some(self.stored.generation().fleet.to_string());
        if alert.kind == Kind::Crossing {
            alert.explanation = shelf.explanations.get(&id).cloned().or(alert.explanation);
            // It keeps the words of a rule or a row that has been removed.
            let last = page.last_finding().map(|it| &it.basis);
            if let Some(rule) = self.rule(rule).or_else(|| last?.rule()) {
                let has_row = !labels::row_of(&self.stored.tables, rule, &page.group()).is_empty();
                let earlier = last.filter(|_| !has_row).map(|it| &it.tables);
                alert = alert.worded_by(rule, earlier.unwrap_or(&self.stored.tables));
            }
        }
        let Some(end) = page.end.as_deref().filter(|_| is_end) else { return Some(alert) };
        let mut evidence = end.evidence(&self.stored);
        if matches!(end.why, Why::Told(_)) && evidence.summary.is_empty() {
            evidence.summary = format!("This is over: {}", alert.evidence.summary);
        }
        Some(alert.resolved(end.at_ms(), evidence))
    }
}

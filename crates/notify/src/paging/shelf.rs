//! One rule's pages, and what each receiver has acknowledged of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::page::{Class, End, FIRST_TICKET, Id, Ids, Page, Rank, Subject, Text};
use super::saved::ids_as_text;
use crate::labels::Style;

/// So many of the pages that open, or end, at one moment go before the rest of any storm.
pub(super) const FEW: usize = 100;

/// What one receiver has yet to acknowledge. Its **cell** for an alert is the part of this that has the alert's pages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Account {
    /// The pages whose resolution it has not acknowledged, including those that are open.
    #[serde(with = "ids_as_text")]
    pub unsettled: Ids,
    /// Those of them that it has not acknowledged as firing.
    #[serde(with = "ids_as_text")]
    pub unheard: Ids,
    /// Those of the unheard that may have reached it all the same. No summary can stand for one, as it needs its resolution.
    #[serde(with = "ids_as_text")]
    pub tried: Ids,
    /// The pages that Alertmanager has settled lately. If it restarts, it may lose a resolution before it has notified anyone.
    #[serde(with = "ids_as_text")]
    pub remembered: Ids,
}

impl Account {
    pub fn owe(&mut self, ids: &Ids) {
        self.unsettled |= ids;
        self.unheard |= ids;
    }

    /// The pages that it holds open.
    pub fn heard(&self) -> Ids {
        &self.unsettled - &self.unheard
    }

    pub fn acknowledge(&mut self, Event { id, is_end }: Event) {
        self.unheard.remove(id);
        self.tried.remove(id);
        if is_end {
            self.unsettled.remove(id);
        }
    }

    pub fn sets(&mut self) -> [&mut Ids; 4] {
        [&mut self.unsettled, &mut self.unheard, &mut self.tried, &mut self.remembered]
    }

    pub fn forget(&mut self, ids: &Ids) {
        self.sets().into_iter().for_each(|set| *set -= ids);
    }
}

/// A page's firing, or its resolution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Event {
    pub id: Id,
    pub is_end: bool,
}

/// The greatest weights so far among the pages that open, or end, at the latest moment.
#[derive(Clone, Debug, Default)]
pub(super) struct Worst(u64, BinaryHeap<Reverse<u64>>);

impl Worst {
    /// Whether this is one of them.
    pub fn admits(&mut self, moment_ms: u64, weight: u64) -> bool {
        if std::mem::replace(&mut self.0, moment_ms) != moment_ms {
            self.1.clear();
        }
        if self.1.len() == FEW && self.1.peek().is_some_and(|least| least.0 < weight) {
            self.1.pop();
        }
        let has_room = self.1.len() < FEW;
        self.1.extend(has_room.then_some(Reverse(weight)));
        has_room
    }
}

/// The tickets about sites count as one rule with no name.
#[derive(Clone, Debug, Default)]
pub(super) struct Shelf {
    /// Each is in one of `open`, `ended` and `lapsed`.
    pages: BTreeMap<Id, Box<Page>>,
    subjects: BTreeSet<(Subject, Id)>,
    pub open: Ids,
    pub ended: Ids,
    /// Nobody needs these any more. They are taken out a slice at a time.
    lapsed: Ids,
    /// The pages that have each style, and those that are saved whole.
    pub styles: BTreeMap<Arc<Style>, Ids>,
    pub written: Ids,
    /// By receiver.
    pub accounts: BTreeMap<String, Account>,
    /// The open pages whose words have changed since Alertmanager's feed last looked.
    pub reworded: Ids,
    pub explanations: BTreeMap<Id, String>,
    /// Of the openings, and of the ends.
    pub worst: [Worst; 2],
    /// Likewise, those that rank before any storm.
    pub foremost: [Ids; 2],
    /// Rises whenever a page opens or ends.
    pub version: u64,
}

impl Shelf {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn has_lapsed(&self) -> bool {
        !self.lapsed.is_empty()
    }

    pub fn get(&self, id: Id) -> Option<&Page> {
        self.pages.get(&id).filter(|_| !self.lapsed.contains(id)).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: Id) -> Option<&mut Page> {
        self.pages.get_mut(&id).filter(|_| !self.lapsed.contains(id)).map(Box::as_mut)
    }

    /// One subject's pages, oldest first. Those that are open come last.
    pub fn of(&self, subject: Subject) -> impl DoubleEndedIterator<Item = Id> + Clone {
        let ids = self.subjects.range((subject, 0)..=(subject, Id::MAX)).map(|(_, id)| *id);
        ids.filter(|id| !self.lapsed.contains(*id))
    }

    pub fn open_of(&self, subject: Subject) -> impl Iterator<Item = Id> {
        self.of(subject).rev().take_while(|id| self.open.contains(*id))
    }

    /// The open pages of incidents whose ids are at least this.
    pub fn open_incidents(&self, first: Id) -> Ids {
        let mut open = self.open.clone();
        open.remove_range(..first);
        open.remove_range(FIRST_TICKET..);
        open
    }

    /// Adds a page, in place of any with its id.
    pub fn add(&mut self, id: Id, page: Page) {
        self.take_out(id);
        match &page.text {
            Text::Styled(style) => self.styles.entry(style.clone()).or_default().insert(id),
            Text::Written(..) => self.written.insert(id),
        };
        if page.end.is_some() { &mut self.ended } else { &mut self.open }.insert(id);
        self.note_rank(id, false, page.rank);
        page.end.iter().for_each(|end| self.note_rank(id, true, end.rank));
        self.subjects.insert((page.subject, id));
        self.pages.insert(id, Box::new(page));
        self.version += 1;
    }

    /// Gives a page that is made from changes other labels.
    pub fn restyle(&mut self, id: Id, style: Arc<Style>) {
        if let Some(page) = self.get(id).filter(|it| it.found.is_some()) {
            self.add(id, Page { text: Text::Styled(style), ..page.clone() });
        }
    }

    pub fn end(&mut self, id: Id, end: End) {
        let Some(page) = self.get_mut(id) else { return };
        let rank = page.end.insert(Box::new(end)).rank;
        self.note_rank(id, true, rank);
        self.open.remove(id);
        self.ended.insert(id);
        self.version += 1;
    }

    fn note_rank(&mut self, id: Id, is_end: bool, rank: Rank) {
        self.foremost[usize::from(is_end)].extend((rank.class < Class::Storm).then_some(id));
    }

    /// Lets go of these pages.
    pub fn lapse(&mut self, ids: &Ids) {
        self.lapsed |= ids;
        for set in [&mut self.open, &mut self.ended, &mut self.written, &mut self.reworded] {
            *set -= ids;
        }
        self.accounts.values_mut().for_each(|account| account.forget(ids));
    }

    /// Takes out at `most` so many of those.
    pub fn clear_lapsed(&mut self, most: usize) {
        Vec::from_iter(self.lapsed.iter().take(most)).into_iter().for_each(|id| self.take_out(id));
    }

    fn take_out(&mut self, id: Id) {
        let Some(page) = self.pages.remove(&id) else { return };
        self.subjects.remove(&(page.subject, id));
        self.explanations.remove(&id);
        let sets = [&mut self.open, &mut self.ended, &mut self.lapsed, &mut self.written];
        for set in sets.into_iter().chain(&mut self.foremost) {
            set.remove(id);
        }
        if let Text::Styled(style) = &page.text
            && self.styles.get_mut(style).is_some_and(|ids| ids.remove(id) && ids.is_empty())
        {
            self.styles.remove(style);
        }
    }

    /// How many openings and ends a receiver has yet to acknowledge.
    pub fn owed(&self, receiver: &str) -> u64 {
        let account = self.accounts.get(receiver);
        account.map_or(0, |it| it.unheard.len() + it.unsettled.intersection_len(&self.ended))
    }

    /// The pages that are over, and that no receiver needs.
    pub fn settled(&self) -> Ids {
        self.accounts.values().fold(self.ended.clone(), |rest, it| rest - &it.unsettled - &it.remembered)
    }

    /// The epoch of an event, and its place among those with the same one. A replacement comes before the old page's end.
    pub fn order(&self, Event { id, is_end }: Event) -> (Epoch, Id, bool) {
        let page = self.get(id);
        let epoch = page.map(|page| {
            page.end.as_ref().filter(|_| is_end).map_or(page.since, |end| end.epoch.max(page.since))
        });
        (epoch.unwrap_or_default(), if id < FIRST_TICKET { 0 } else { id }, is_end)
    }

    /// What a receiver is to be told next of a subject.
    pub fn next_event(&self, account: &Account, subject: Subject) -> Option<Event> {
        let mut owed = self.of(subject).filter(|id| account.unsettled.contains(*id));
        let firing = owed.clone().find(|id| account.unheard.contains(*id));
        let end =
            owed.find(|id| self.ended.contains(*id) || Some(*id) == firing).filter(|id| Some(*id) != firing);
        let events = [(firing, false), (end, true)]
            .into_iter()
            .filter_map(|(id, is_end)| Some(Event { id: id?, is_end }));
        events.min_by_key(|event| self.order(*event))
    }
}

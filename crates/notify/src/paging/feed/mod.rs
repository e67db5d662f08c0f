//! What Alertmanager is to be sent, and when.
//!
//! It holds each alert's latest state, and keeps nothing through a restart. So an alert that fires is sent again and again,
//! which notifies nobody. A resolution would notify again, so it is sent once. Times here are since the takeover.
//!
//! It notifies nobody of an alert that has resolved by the time its group is next due. So a page counts as heard only once it
//! has been **shown** for a while, even if it ended before any leader could say that it had begun. Its resolution waits until
//! the store has that, or a new leader would page it again.

mod duty;
mod pace;
mod replica;

use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) use self::duty::Doubt;
use self::replica::{ALERTS_PER_REQUEST, Wanted};
pub(crate) use self::replica::{Item, REPEAT_MS, Replica};
use super::book::{ALERTMANAGER, Book};
use super::page::{FIRST_TICKET, Id, Ids};
use super::saved::Cells;
use super::shelf::{Account, Event};

/// Every page is shown for twice the example routes' `group_interval`.
const SHOWN_MIN_MS: u64 = 2000;

/// One that ended while Alertmanager was away is shown for as long as it waited, up to Alertmanager's default
/// `group_interval`. Slower routes then notify of it if they would have done so at the time.
const SHOWN_MAX_MS: u64 = 300_000;

/// After a cold start, the sites have this long to show that the store is a backup, whose open pages may be long over.
pub(super) const BACKUP_SHOWS_MS: u64 = 5000;

/// One rule's pages that a replica which notifies has taken, and that do not count as heard yet.
#[derive(Clone, Debug, Default)]
struct Showing {
    ids: Ids,
    /// By when they will have been shown for long enough.
    due: BTreeMap<u64, Ids>,
    overdue: Ids,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Feed {
    replicas: Vec<Replica>,
    showing: BTreeMap<String, Showing>,
    took_over_unix_ms: u64,
    /// By rule, the pages that are not repeated until a backup would have shown.
    doubted: BTreeMap<String, Ids>,
    /// Until when a replica that stands by may yet notify of these pages, by rule. Resolved sooner, they would page again.
    copied: Option<(u64, BTreeMap<String, Ids>)>,
}

impl Feed {
    /// Each replica is taken to have what the cells say that Alertmanager has. A listing shows the resolutions that it lacks.
    pub(super) fn new(book: &Book, replicas: usize, now_unix_ms: u64, may_be_a_backup: bool) -> Self {
        let (mut replica, mut doubted) = (Replica::default(), BTreeMap::new());
        replica.note_restart();
        for (rule, shelf) in &book.shelves {
            let Some(account) = shelf.accounts.get(ALERTMANAGER) else { continue };
            let (lane, heard) = (replica.lanes.entry(rule.clone()).or_default(), account.heard());
            if may_be_a_backup {
                doubted.insert(rule.clone(), shelf.open_incidents(0) & &heard);
            }
            (lane.fired, lane.changed, lane.closed) = (heard.clone(), heard, account.remembered.clone());
        }
        Self { replicas: vec![replica; replicas], took_over_unix_ms: now_unix_ms, doubted, ..Self::default() }
    }

    pub fn replica(&mut self, nth: usize) -> &mut Replica {
        &mut self.replicas[nth]
    }

    /// The pages that a replica has shown for long enough are heard.
    pub(super) fn note_shown(&mut self, book: &mut Book, nth: usize, now_ms: u64) {
        let duty = &self.replicas[nth].duty;
        let proved_ms = duty.is_trusted(now_ms).then(|| duty.proved_through_ms.unwrap_or(now_ms));
        let is_heard = |due_ms: u64| {
            let is_cleared = |times: &Range<u64>| times.contains(&due_ms.saturating_sub(SHOWN_MIN_MS));
            Some(due_ms) <= proved_ms
                && duty
                    .doubt
                    .as_ref()
                    .is_none_or(|it| due_ms <= it.after_ms || it.cleared.iter().any(is_cleared))
        };
        for (rule, showing) in &mut self.showing {
            for (_, shown) in showing.due.extract_if(.., |due_ms, _| is_heard(*due_ms)) {
                showing.ids -= &shown;
                let account = book.account(rule, ALERTMANAGER);
                shown.iter().for_each(|id| account.acknowledge(Event { id, is_end: false }));
            }
        }
        self.showing.retain(|rule, _| book.shelves.contains_key(rule));
    }

    /// The next request to a replica, if one is due. `saved` are the stored cells.
    pub(super) fn next(
        &mut self,
        book: &mut Book,
        nth: usize,
        now_ms: u64,
        saved: Option<&Cells>,
    ) -> Option<Vec<Item>> {
        self.doubted.retain(|_, _| now_ms < BACKUP_SHOWS_MS);
        self.copied.take_if(|(until_ms, _)| now_ms >= *until_ms);
        let (began, mut wanted) = (book.generation().0, BTreeMap::new());
        for (rule, shelf) in &mut book.shelves {
            let Some(account) = shelf.accounts.get(ALERTMANAGER) else { continue };
            let reworded = std::mem::take(&mut shelf.reworded);
            let mut firing = &shelf.open & &account.unsettled;
            // The page of an earlier generation may be long over, so it is not repeated once it has been heard.
            firing.remove_range(..began);
            firing |= &account.unheard;
            for lane in self.replicas.iter_mut().filter_map(|it| it.lanes.get_mut(rule)) {
                lane.changed |= &reworded;
                lane.doubted = self.doubted.get(rule).cloned().unwrap_or_default();
            }
            let heard = saved.and_then(|it| it.account(rule, ALERTMANAGER)).map(Account::heard);
            let copied = self.copied.as_ref().and_then(|(_, pages)| pages.get(rule).cloned());
            let ended = &shelf.ended - copied.unwrap_or_default();
            let resolved = (heard.unwrap_or_default() & account.heard() & ended) | &account.remembered;
            let overdue = self.showing.get_mut(rule).map(|showing| {
                showing.overdue &= &account.unsettled;
                showing.overdue.clone()
            });
            wanted.insert(rule.clone(), Wanted { firing, resolved, overdue: overdue.unwrap_or_default() });
        }
        self.replicas[nth].next(now_ms, book, &wanted)
    }

    pub(super) fn note_taken(&mut self, book: &mut Book, nth: usize, now_ms: u64, taken: &[Item]) {
        let Some(from_ms) = self.replicas[nth].duty.shows_from(now_ms) else { return };
        for (rule, Event { id, is_end }) in taken {
            let Some(shelf) = book.shelves.get(rule) else { continue };
            let Some((page, account)) = shelf.get(*id).zip(shelf.accounts.get(ALERTMANAGER)) else {
                continue;
            };
            if *is_end && account.unsettled.contains(*id) {
                let account = book.account(rule, ALERTMANAGER);
                account.unsettled.remove(*id);
                account.remembered.insert(*id);
            } else if !is_end && account.unheard.contains(*id) {
                let showing = self.showing.entry(rule.clone()).or_default();
                if showing.ids.insert(*id) {
                    let end = page.end.as_ref().filter(|_| *id < FIRST_TICKET);
                    let since_ms = page.rank.moment_ms.0.max(self.took_over_unix_ms);
                    let waited_ms = end.map_or(0, |end| end.at_ms().saturating_sub(since_ms));
                    let due_ms = from_ms + waited_ms.clamp(SHOWN_MIN_MS, SHOWN_MAX_MS);
                    showing.due.entry(due_ms).or_default().insert(*id);
                    showing.overdue.extend(page.end.is_some().then_some(*id));
                    book.account(rule, ALERTMANAGER).tried.insert(*id);
                }
            }
        }
    }

    /// A replica has restarted, or has begun to notify. What was sent before may have reached nobody.
    pub fn note_restart(&mut self, nth: usize) {
        if !self.replicas[nth].duty.is_silent {
            self.showing.values_mut().for_each(|showing| (showing.ids, showing.due) = Default::default());
        }
        self.replicas[nth].note_restart();
    }

    /// A replica has a copy of what fires that got past its inhibition, and holds that until then. No other copy prolongs
    /// the wait for one, or a replica that keeps reloading would hold up every resolution.
    pub fn note_copy(&mut self, nth: usize, until_ms: u64) {
        let fired = self.replicas[nth].lanes.iter().map(|(rule, it)| (rule.clone(), it.fired.clone()));
        self.copied.get_or_insert((until_ms, fired.collect()));
    }

    /// Has the replicas that notify take once more the resolutions that they have taken since then.
    pub fn repeat_resolutions_since(&mut self, since_ms: u64) {
        let notifying = self.replicas.iter_mut().filter(|it| !it.duty.is_silent);
        notifying.for_each(|it| it.repeat_resolutions_since(since_ms));
    }

    /// A replica lists a page as firing although it has taken its resolution.
    pub(super) fn repeat_resolution(&mut self, nth: usize, rule: &str, id: Id) {
        self.replicas[nth].lanes.get_mut(rule).into_iter().for_each(|lane| _ = lane.closed.remove(id));
    }

    /// Whether Alertmanager has every resolution, if there is one.
    pub(super) fn has_all_resolutions(&self) -> bool {
        let has_all = |it: &Replica| !it.duty.is_silent && it.duty.is_intact() && it.has_all_resolutions();
        self.replicas.is_empty() || self.replicas.iter().any(has_all)
    }

    /// Has a replica sent these pages again, with new words about their storm. False if that is of no use yet, because they
    /// would wait behind new ones.
    pub fn reword(&mut self, nth: usize, rule: &str, ids: &Ids) -> bool {
        let lane =
            self.replicas[nth].lanes.get_mut(rule).filter(|it| it.lacks[0] <= ALERTS_PER_REQUEST as u64);
        lane.map(|lane| lane.changed |= ids & &lane.fired).is_some()
    }

    /// By rule, the pages that a replica holds as firing just now, and those whose resolution it has taken.
    pub(super) fn told(&self, nth: usize) -> BTreeMap<String, [Ids; 2]> {
        let lanes = self.replicas[nth].lanes.iter();
        lanes.map(|(rule, it)| (rule.clone(), [&it.fired - &it.changed, it.closed.clone()])).collect()
    }
}

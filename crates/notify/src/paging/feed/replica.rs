//! What to send one replica of Alertmanager next. The work is in proportion to a request, however many alerts fire.

use std::collections::{BTreeMap, VecDeque};

use super::duty::Duty;
use super::pace::{EVERY_MINUTE, Pace};
use crate::paging::book::Book;
use crate::paging::page::{FIRST_TICKET, Id, Ids, Page};
use crate::paging::queue::{Entry, Queue};
use crate::paging::shelf::{Event, Shelf};

/// Up to one request's worth of alerts, what a stale leader said or a restart made Alertmanager forget is wrong for
/// no longer than this. More alerts than that take turns.
pub(crate) const REPEAT_MS: u64 = 1000;

/// However many there are, all are sent again this often.
const OVERDUE_MS: u64 = 5 * 60 * 1000;

pub(super) const ALERTS_PER_REQUEST: usize = 500;

/// While news fills the requests, one in this many places is kept for updates, and as many for the repeats that are due.
const REPEAT_ONE_IN: usize = 5;

/// A request with no more alerts than this does not time out for its size.
const SMALL_REQUEST: usize = 50;

/// So many of each rule's refused alerts are tried again at one time, in a request that has nothing else, and after this pause.
const REFUSED_AT_ONCE: usize = 8;
const REFUSED_PAUSE_MS: u64 = 250;

/// For so long it knows when each resolution was taken.
const CLOSINGS_MS: u64 = 120_000;

/// One alert of a request, with its rule.
pub(crate) type Item = (String, Event);

/// What Alertmanager is to hold of one rule.
#[derive(Default)]
pub(super) struct Wanted {
    pub firing: Ids,
    pub resolved: Ids,
    /// Those of the resolved that were over before they were first taken. No pace holds them back again.
    pub overdue: Ids,
}

/// What one replica has been told of one rule.
#[derive(Clone, Debug, Default)]
pub(super) struct Lane {
    /// The pages that it holds as firing, and those whose resolution it has taken.
    pub fired: Ids,
    pub closed: Ids,
    /// Those of the fired that it has in other words.
    pub changed: Ids,
    /// The open pages that may be a backup's, and are not sent yet.
    pub doubted: Ids,
    refused: Ids,
    queue: Queue,
    pace: Pace,
    paced: Vec<Entry>,
    /// Where the repeats and the tries of refused alerts go on.
    cursors: [Id; 2],
    /// How many pages it lacked at the last look, and how many resolutions.
    pub lacks: [u64; 2],
}

impl Lane {
    /// Queues what the replica lacks, unless its pace holds that back.
    fn refresh(&mut self, now_ms: u64, book: &Book, rule: &str, wanted: &Wanted) {
        self.fired &= &wanted.firing | &book.shelves[rule].ended;
        self.closed &= &wanted.resolved;
        self.changed &= &wanted.firing;
        self.refused &= &wanted.firing | (&wanted.resolved - &self.closed);
        let mut owed =
            [&wanted.firing - &self.fired - &self.refused, &wanted.resolved - &self.closed - &self.refused];
        self.lacks = [owed[0].len(), owed[1].len()];
        owed[0] -= &self.doubted;
        // A replica that has restarted would take the rule for resolved, if resolutions were all that it had.
        if !self.doubted.is_disjoint(&wanted.firing) {
            owed[1].remove_range(..FIRST_TICKET);
        }
        let may_ask =
            book.rule(rule).is_some_and(|it| it.is_grouped() && it.labels.contains_key(EVERY_MINUTE.0));
        let is_held = |page: &Page, entry: Entry| {
            let is_asked_for =
                may_ask && page.labels(rule, entry.id).get(EVERY_MINUTE.0) == Some(EVERY_MINUTE.1);
            let is_overdue = entry.is_end && wanted.overdue.contains(entry.id);
            let is_held =
                entry.id < FIRST_TICKET && self.pace.holds(is_asked_for && !is_overdue, entry.is_end);
            self.paced.extend(is_held.then_some(entry));
            is_held
        };
        self.queue.refresh(&book.shelves[rule], owed, is_held);
        let open = usize::try_from(self.fired.difference_len(&wanted.resolved)).unwrap_or(usize::MAX);
        if self.pace.is_due(now_ms, open, self.paced.len() + self.queue.len()) {
            self.paced.drain(..).for_each(|entry| self.queue.insert(entry));
        }
    }

    /// The next thing that the replica lacks. It is queued again unless it is taken.
    fn next_news(&mut self, shelf: &Shelf, wanted: &Wanted) -> Option<Event> {
        loop {
            let entry @ Entry { id, is_end, subject, .. } = self.queue.first(false)?;
            self.queue.remove(&entry);
            let (wanted_so, told) =
                if is_end { (&wanted.resolved, &self.closed) } else { (&wanted.firing, &self.fired) };
            if !wanted_so.contains(id) || told.contains(id) || self.refused.contains(id) {
                continue;
            }
            // On-call is never without an open page while one incident replaces another.
            let is_successor =
                |next: &Id| shelf.order(Event { id: *next, is_end: false }) < shelf.order(entry.event());
            let successor = shelf.of(subject).find(|next| *next > id).filter(|_| is_end).filter(is_successor);
            if !successor.is_some_and(|next| wanted.firing.contains(next) && !self.fired.contains(next)) {
                return Some(entry.event());
            }
            self.queue.put_back(entry.event());
        }
    }
}

/// Each of these ids once, from the `cursor` on, which follows.
fn in_rotation<'a>(ids: Ids, cursor: &'a mut Id) -> impl Iterator<Item = Id> + 'a {
    let (mut later, mut earlier) = (ids.clone(), ids);
    later.remove_range(..*cursor);
    earlier.remove_range(*cursor..);
    later.into_iter().chain(earlier).inspect(|id| *cursor = id + 1)
}

/// The first of each rule's events, then the second of each, and so on, until there is no more `room`.
fn in_turns<'a>(
    room: usize,
    rules: impl Iterator<Item = (&'a String, impl Iterator<Item = Event>)>,
) -> Vec<Item> {
    let (mut rules, mut items) = (Vec::from_iter(rules), Vec::new());
    while !rules.is_empty() {
        rules.retain_mut(|(rule, events)| {
            let event = if items.len() < room { events.next() } else { None };
            items.extend(event.map(|event| ((*rule).clone(), event)));
            event.is_some()
        });
    }
    items
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Replica {
    pub duty: Duty,
    pub(super) lanes: BTreeMap<String, Lane>,
    /// The resolutions that it has taken lately, and when.
    closings: VecDeque<(u64, Vec<Item>)>,
    repeats_due_ms: u64,
    refused_due_ms: u64,
    all_repeated_ms: u64,
    /// Whether `lacks` may be out of date.
    is_unseen: bool,
    /// How many alerts a request may have, if a larger one has timed out.
    room: Option<usize>,
}

impl Replica {
    /// The news, the updates, and once a second the next repeats. In each, the rules take turns. If none of those is due,
    /// some of the alerts that it has refused.
    pub(super) fn next(
        &mut self,
        now_ms: u64,
        book: &Book,
        wanted: &BTreeMap<String, Wanted>,
    ) -> Option<Vec<Item>> {
        self.lanes.retain(|rule, _| wanted.contains_key(rule));
        let is_overdue = now_ms >= self.all_repeated_ms + OVERDUE_MS;
        for (rule, wanted) in wanted {
            let lane = self.lanes.entry(rule.clone()).or_default();
            if is_overdue {
                (lane.changed, self.all_repeated_ms) = (lane.fired.clone(), now_ms);
            }
            lane.refresh(now_ms, book, rule, wanted);
        }
        self.is_unseen = false;
        let (room, firing) = (self.room(), |id| Event { id, is_end: false });
        let is_repeat_due = now_ms >= self.repeats_due_ms;
        let kept = |count: u64| usize::try_from(count).unwrap_or(room).min(room / REPEAT_ONE_IN);
        let held =
            |rule: &str, lane: &Lane| (&lane.fired & &wanted[rule].firing) - &lane.refused - &lane.doubted;
        let for_updates =
            kept(self.lanes.iter().map(|(rule, it)| (held(rule, it) & &it.changed).len()).sum());
        let for_repeats =
            kept(self.lanes.iter().filter(|_| is_repeat_due).map(|(rule, it)| held(rule, it).len()).sum());
        let news = self.lanes.iter_mut().map(|(rule, lane)| {
            (rule, std::iter::from_fn(|| lane.next_news(&book.shelves[rule], &wanted[rule])))
        });
        let mut items = in_turns(room - for_updates - for_repeats, news);
        let updates = self
            .lanes
            .iter()
            .map(|(rule, it)| (rule, (held(rule, it) & &it.changed).into_iter().map(firing)));
        items.extend(in_turns(room - for_repeats - items.len(), updates));
        if is_repeat_due {
            self.repeats_due_ms = now_ms + REPEAT_MS;
            let repeats = self.lanes.iter_mut().map(|(rule, it)| {
                (rule, in_rotation(held(rule, it) - &it.changed, &mut it.cursors[0]).map(firing))
            });
            items.extend(in_turns(room - items.len(), repeats));
        } else if items.is_empty() && now_ms >= self.refused_due_ms {
            let refused = self.lanes.iter_mut().map(|(rule, it)| {
                let event = |id| Event { id, is_end: wanted[rule].resolved.contains(id) };
                (rule, in_rotation(it.refused.clone(), &mut it.cursors[1]).take(REFUSED_AT_ONCE).map(event))
            });
            items = in_turns(room, refused);
        }
        // A change that comes while the request is open must be sent too.
        self.with_lanes(&items, |lane, event| _ = lane.changed.remove(event.id));
        // What fires goes first, in case the replica has restarted.
        items.sort_by_key(|(_, event)| event.is_end);
        (is_repeat_due || !items.is_empty()).then_some(items)
    }

    fn with_lanes(&mut self, items: &[Item], mut work: impl FnMut(&mut Lane, Event)) {
        for (rule, event) in items {
            self.lanes.get_mut(rule).into_iter().for_each(|lane| work(lane, *event));
        }
    }

    /// It has taken some of a request's alerts, and refused the others.
    pub fn note_answer(&mut self, now_ms: u64, taken: &[Item], refused: &[Item], was_quick: bool) {
        self.duty.note_answer(now_ms);
        let grown = self.room.map(|room| if was_quick { 2 * room } else { room + 1 });
        self.room = grown.filter(|room| *room < ALERTS_PER_REQUEST);
        self.with_lanes(taken, |lane, event @ Event { id, is_end }| {
            lane.queue.put_back(event);
            if is_end {
                lane.fired.remove(id);
            }
            if is_end { &mut lane.closed } else { &mut lane.fired }.insert(id);
            // Whatever refused this one may have stopped.
            if lane.refused.remove(id) && refused.is_empty() {
                lane.changed |= std::mem::take(&mut lane.refused) & &lane.fired;
            }
        });
        self.with_lanes(refused, |lane, event| _ = lane.refused.insert(event.id));
        if !refused.is_empty() {
            self.refused_due_ms = now_ms + REFUSED_PAUSE_MS;
        }
        self.closings.push_back((now_ms, taken.iter().filter(|(_, event)| event.is_end).cloned().collect()));
        self.closings.retain(|(at_ms, ends)| now_ms < at_ms + CLOSINGS_MS && !ends.is_empty());
    }

    /// A request with these has failed, so the next has the repeats that this one may have had.
    ///
    /// After a timeout the line may be too narrow, so the next is smaller. Once that has proved no help, it is of full size
    /// again. The replica may also have taken them, so the others go first.
    pub(in crate::paging) fn note_failure(&mut self, book: &Book, items: &[Item], has_timed_out: bool) {
        self.duty.note_failure();
        self.repeats_due_ms = 0;
        if has_timed_out {
            self.room = (items.len() > SMALL_REQUEST).then_some(items.len() / 2);
        }
        for (rule, event) in items {
            let Some((lane, page)) =
                self.lanes.get_mut(rule).zip(book.shelves.get(rule).and_then(|it| it.get(event.id)))
            else {
                continue;
            };
            let entry = Entry::of(page, *event);
            if !event.is_end && lane.fired.contains(event.id) {
                lane.changed.insert(event.id);
            } else {
                lane.queue.insert(if has_timed_out { entry.last_of(&lane.queue) } else { entry });
            }
        }
    }

    /// How many alerts a request may have.
    pub fn room(&self) -> usize {
        self.room.unwrap_or(ALERTS_PER_REQUEST)
    }

    /// How many alerts it has refused, and is still to take.
    pub fn refused(&self) -> u64 {
        self.lanes.values().map(|lane| lane.refused.len()).sum()
    }

    /// All that fires is news again.
    pub(super) fn note_restart(&mut self) {
        self.is_unseen = true;
        self.lanes.values_mut().for_each(|lane| lane.fired.clear());
    }

    /// Whether it has taken all that fires since it last restarted.
    pub fn has_all_that_fires(&self) -> bool {
        !self.is_unseen
            && self.lanes.values().all(|lane| lane.lacks[0] == 0 && lane.changed.is_subset(&lane.refused))
    }

    pub fn has_all_resolutions(&self) -> bool {
        !self.is_unseen && self.lanes.values().all(|lane| lane.lacks[1] == 0)
    }

    /// Makes news again of the resolutions that it has taken since then.
    pub(super) fn repeat_resolutions_since(&mut self, since_ms: u64) {
        let since =
            self.closings.iter().filter(|(at_ms, _)| *at_ms >= since_ms).flat_map(|(_, ends)| ends.clone());
        self.with_lanes(&Vec::from_iter(since), |lane, event| _ = lane.closed.remove(event.id));
    }

    /// The same for those of incidents that ended by a Unix time. True if there are any.
    pub(in crate::paging) fn repeat_resolutions(&mut self, book: &Book, through_unix_ms: u64) -> bool {
        for (rule, lane) in &mut self.lanes {
            let ended_ms = |id| Some(book.shelves.get(rule)?.get(id)?.end.as_ref()?.at_ms());
            let lost = Ids::from_iter(
                lane.closed.iter().filter(|id| ended_ms(*id).is_some_and(|ms| ms <= through_unix_ms)),
            );
            lane.closed -= &lost;
            lane.lacks[1] += lost.len();
        }
        // They go behind a repeat of what fires.
        self.repeats_due_ms = 0;
        !self.has_all_resolutions()
    }
}

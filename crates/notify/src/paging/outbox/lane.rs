//! One rule's pages for one receiver.
//!
//! They leave in order, and several groups' can be on their way at once. One that fails is **set aside**, with the later pages of its alert, and is tried again while
//! those of other alerts go on. Beside a backlog there are [`Line`]s, which take turns with it: new incidents, the ends of
//! those that the receiver holds open, and the pages that an earlier leader may have sent past it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Range;

use itertools::interleave;
use serde::{Deserialize, Serialize};

use super::line::Line;
use super::requests::{Requests, Room};
use super::retry::{Attempt, Retry, Try};
use super::window::{REMEMBERED, Way, Window};
use super::{Origin, Outcome, Page};
use crate::Labels;
use crate::paging::Bounds;

/// While a receiver takes nothing, no more pages than this are set aside in search of one that it does take. A page that
/// has been tried may have arrived, so its resolution can never be given up.
const PROBES_MAX: usize = 1000;

/// While it gives pages up, it looks at about this many for each new one.
const LOOKS_PER_PUSH: usize = 16;

/// So many waiting pages count as a storm, however gradually they came.
const BACKLOG: usize = 100;

/// After an urgent page has failed, the next is tried this much later. One that hangs holds up the storm's for 5 s.
const URGENT_PAUSE_MS: u64 = 100;
const URGENT_HANGING_PAUSE_MS: u64 = 10_000;

/// The lines, in the order of their turns. The backlog's comes after them.
const OPENINGS: usize = 0;
const ENDS: usize = 1;
const REPEATS: usize = 2;
const LINES: usize = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct Lane {
    pages: BTreeMap<u64, Page>,
    /// The numbers of each group's or ticket's pages, in order.
    alerts: HashMap<Labels, VecDeque<u64>>,
    bytes: usize,
    /// How many of the pages are a storm's.
    storm_pages: usize,
    lines: [Line; LINES],
    turn: usize,
    /// Whether it lacks its rule's earlier pages, which are still being taken over. Its own can then only go past those.
    is_loading: bool,
    /// The [doubted](super::window) pages, each with the count of deliveries when it may first have left.
    doubted: BTreeMap<u64, u64>,
    /// The pages after `passed` that have been delivered.
    ahead: BTreeSet<u64>,
    /// The last page that was tried for the first time. Those up to it that are still here have been set aside.
    passed: u64,
    set_aside: usize,
    /// The last page that was tried again out of order.
    retried: u64,
    retry: Retry,
    open: Requests,
    /// Whether the oldest page has failed, and this lane has not been asked for another since.
    has_oldest_just_failed: bool,
    /// Its progress before it gave pages up, until a page leaves that was held for that. The store has those pages until then, and they
    /// must not pass for delivered: the later pages that outdate them may never be saved.
    before_shedding: Option<LaneProgress>,
    /// Its pages and bytes after it last gave some up. Waiting for twice as many keeps the cost of that in proportion.
    shed_to: (usize, usize),
    /// The last page that it has looked at, if it is giving pages up, and how many more it takes before it goes on.
    shedding: Option<u64>,
    pushes_to_wait: usize,
}

/// Every page up to `passed` has been delivered or given up, but for those that are set aside. So have those `ahead`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LaneProgress {
    passed: u64,
    set_aside: Vec<u64>,
    #[serde(default)]
    ahead: BTreeSet<u64>,
}

impl LaneProgress {
    fn has_passed(&self, page: &Page) -> bool {
        (page.number <= self.passed && self.set_aside.binary_search(&page.number).is_err())
            || self.ahead.contains(&page.number)
    }

    pub fn last_page(&self) -> u64 {
        self.ahead.last().map_or(self.passed, |last| self.passed.max(*last))
    }
}

impl Lane {
    /// The lane of a [crowded](crate::paging::crowded) rule, until it has [absorbed](Self::absorb) the pages.
    pub fn loading() -> Self {
        Self { is_loading: true, ..Self::default() }
    }

    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    pub fn absorb(&mut self, loaded: Self) {
        let newcomers = std::mem::replace(self, loaded);
        for page in newcomers.pages.into_values() {
            self.lines[OPENINGS].insert(&page);
            self.push(page);
        }
        self.before_shedding.iter_mut().for_each(|progress| progress.ahead.extend(&newcomers.ahead));
        self.ahead.extend(newcomers.ahead);
        self.doubted.extend(newcomers.doubted);
        self.open = newcomers.open;
    }

    /// The progress of one that is loading, given the `stored` one of its rule.
    pub fn progress_after(&self, stored: &LaneProgress) -> LaneProgress {
        LaneProgress { ahead: &stored.ahead | &self.ahead, ..stored.clone() }
    }

    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.pages.values()
    }

    pub fn len(&self) -> usize {
        self.pages.len()
    }

    /// The pages that are set aside, but for those whose first request is still open.
    pub fn failed(&self) -> usize {
        let first_tries = self.open.first_tries().flat_map(|numbers| self.pages.range(numbers));
        self.set_aside - first_tries.filter(|(number, _)| **number <= self.passed).count()
    }

    pub fn awaits_receiver(&self) -> bool {
        self.retry.awaits_receiver()
    }

    pub fn end_pause(&mut self, now_ms: u64) {
        self.retry.end_pause(now_ms);
    }

    pub fn has_oldest_just_failed(&self) -> bool {
        self.has_oldest_just_failed
    }

    pub fn push(&mut self, page: Page) {
        self.bytes += page.alert.bytes();
        self.storm_pages += usize::from(page.origin == Origin::Storm);
        let earlier = self.alerts.get(page.alert.subject()).and_then(VecDeque::back);
        let is_next =
            earlier.is_none_or(|it| *it <= self.passed || self.lines[OPENINGS].contains(&self.pages[it]));
        if page.is_urgent() || (is_next && !page.alert.is_firing()) {
            self.line_up(&page);
        }
        self.alerts.entry(page.alert.subject().clone()).or_default().push_back(page.number);
        self.pages.insert(page.number, page);
    }

    fn line_up(&mut self, page: &Page) {
        if page.number > self.passed && self.has_backlog() {
            self.lines[if page.alert.is_firing() { OPENINGS } else { ENDS }].offer(page);
        }
    }

    pub fn remove(&mut self, number: u64) {
        let Some(page) = self.pages.remove(&number) else { return };
        self.lines.iter_mut().for_each(|line| line.remove(&page));
        self.doubted.remove(&number);
        let Page { alert, origin, .. } = page;
        self.bytes -= alert.bytes();
        self.storm_pages -= usize::from(origin == Origin::Storm);
        self.set_aside -= usize::from(number <= self.passed);
        self.shed_to = (self.shed_to.0.min(self.pages.len()), self.shed_to.1.min(self.bytes));
        if let Some(numbers) = self.alerts.get_mut(alert.subject()) {
            numbers.remove(numbers.partition_point(|other| *other < number));
            if numbers.is_empty() {
                self.alerts.remove(alert.subject());
            }
        }
    }

    pub fn doubted(&self) -> impl Iterator<Item = (u64, u64)> + Clone {
        self.doubted.iter().map(|(number, deliveries)| (*number, *deliveries))
    }

    /// Stops doubting pages that wait behind failures.
    pub fn give_up_stuck_doubts(&mut self) {
        if self.retry.is_down && self.retry.keeps_failing() {
            self.doubted.clear();
        }
    }

    /// The pages that have not been set aside, in about the order in which they will leave.
    pub fn upcoming(&self) -> impl Iterator<Item = (u64, Way)> {
        let passing =
            |nth: usize| self.firsts_of(&self.lines[nth], u64::MAX).map(|it| (it.number, Way::Past));
        let in_order = self.in_order().map(|page| (page.number, Way::InOrder));
        interleave(interleave(passing(OPENINGS), passing(ENDS)), interleave(in_order, passing(REPEATS)))
    }

    /// The pages from the next that is to leave in order.
    pub fn in_order(&self) -> impl Iterator<Item = &Page> {
        self.untried().skip_while(|page| !is_first(&self.alerts, page))
    }

    /// Those of them that come before any which must wait for an earlier page of its alert.
    pub fn front(&self) -> impl Iterator<Item = &Page> {
        self.in_order().take_while(|page| is_first(&self.alerts, page))
    }

    pub fn numbers_in(&self, numbers: Range<u64>) -> impl Iterator<Item = u64> {
        self.pages.range(numbers).map(|(number, _)| *number)
    }

    pub fn has_backlog(&self) -> bool {
        self.is_loading || self.storm_pages > 0 || self.pages.len() >= BACKLOG
    }

    fn untried(&self) -> impl Iterator<Item = &Page> {
        self.pages.range(self.passed + 1..).map(|(_, page)| page)
    }

    /// The pages of a line that are due, or for each the first of its group's that are ahead of it.
    fn firsts_of<'a>(&'a self, line: &'a Line, now_ms: u64) -> impl Iterator<Item = &'a Page> {
        let first = |number| &self.pages[&self.alerts[self.pages[&number].alert.subject()][0]];
        line.due(now_ms).map(first).filter(|page| page.number > self.passed)
    }

    /// The pages to try now, which are at `most` so many. Each `is_ready`, and either has been set aside or is one that the
    /// window `lets` leave. `deliveries` counts the pages of any rule that the receiver has taken.
    pub fn next(
        &mut self,
        now_ms: u64,
        most: usize,
        room: Room,
        deliveries: u64,
        is_ready: impl Fn(&Page, Way) -> bool,
        lets: impl Fn(u64, Way) -> bool,
    ) -> Option<Vec<Page>> {
        let passed = self.passed;
        let may_leave =
            |it: &Page| (it.number <= passed || lets(it.number, Way::InOrder)) && is_ready(it, Way::InOrder);
        let may_pass = |it: &Page| lets(it.number, Way::Past) && is_ready(it, Way::Past);
        let (turn, (first, attempt)) =
            (self.turn..=LINES).chain(0..self.turn).find_map(|turn| match turn {
                LINES if self.is_loading => None,
                LINES => Some((turn, self.next_in_order(now_ms, room, may_leave)?)),
                _ if room == Room::OtherRule && !self.open.is_empty() => None,
                line => Some((turn, self.next_in_line(line, now_ms, may_pass)?)),
            })?;
        self.turn = turn + 1;
        let mut pages = vec![first];
        // A page that has been tried goes alone from then on, so that one bad page spoils no second batch.
        if !attempt.is_again && pages[0].number == self.passed {
            let later = self.untried().take(most - 1);
            let may_join = |it: &&Page| is_first(&self.alerts, it) && !self.open.hold(it) && may_leave(it);
            pages.extend(later.take_while(may_join).cloned());
            (self.set_aside, self.passed) = (self.set_aside + pages.len() - 1, pages[pages.len() - 1].number);
        }
        self.open.begin(now_ms, &pages, Attempt { deliveries, ..attempt });
        self.before_shedding.take_if(|_| is_ready(&pages[0], Way::InOrder));
        self.ahead = self.ahead.split_off(&(self.passed + 1));
        for (_, page) in self.pages.range(passed + 1..self.passed + 1) {
            self.lines.iter_mut().for_each(|line| line.remove(page));
        }
        for Page { number, .. } in &pages {
            self.pages.entry(*number).and_modify(|it| it.was_closed = false);
            if *number > passed {
                self.doubted.entry(*number).or_insert(deliveries);
            }
        }
        Some(pages)
    }

    fn next_in_line(
        &self,
        line: usize,
        now_ms: u64,
        may_pass: impl Fn(&Page) -> bool,
    ) -> Option<(Page, Attempt)> {
        let page =
            self.firsts_of(&self.lines[line], now_ms).find(|it| !self.open.hold(it) && may_pass(it))?;
        Some((page.clone(), Attempt::default()))
    }

    /// Which page to try in order, if any may leave beside this rule's open requests.
    fn next_try(&mut self, now_ms: u64, room: Room) -> Option<Try> {
        let has_failed = self.failed() > 0;
        if !has_failed {
            self.retry = Retry::default();
        }
        if self.open.is_empty() {
            return self.retry.next(now_ms);
        }
        // After a failure the others wait, unless the receiver has shown that it takes them, or may hang on that page alone.
        let takes_others = self.retry.takes_others && !self.retry.is_down;
        if room == Room::OtherRule {
            return (takes_others && self.open.first_tries().next().is_none()).then_some(Try::Fresh);
        }
        let may_probe = self.open.are_all_slow(now_ms) && self.set_aside < PROBES_MAX;
        if has_failed && !takes_others && !may_probe {
            return None;
        }
        let retry = (has_failed && !self.open.has_retry()).then(|| self.retry.next(now_ms));
        Some(retry.flatten().unwrap_or(Try::Fresh))
    }

    fn next_in_order(
        &mut self,
        now_ms: u64,
        room: Room,
        may_leave: impl Fn(&Page) -> bool,
    ) -> Option<(Page, Attempt)> {
        let follows_oldest = std::mem::take(&mut self.has_oldest_just_failed);
        let mut which = self.next_try(now_ms, room)?;
        let is_free = |page: &&Page| is_first(&self.alerts, page) && !self.open.hold(page);
        let set_aside = |after: u64| {
            let later = self.pages.range(after + 1..).map(|(_, page)| page);
            later.take_while(|it| it.number <= self.passed).find(is_free).filter(|page| may_leave(page))
        };
        // A page that is passed over is set aside, which a request that is about to be answered does not call for.
        let may_pass_over = |page: &&Page| !self.open.hold(page) || self.open.are_all_slow(now_ms);
        let untried = self.pages.range(self.passed + 1..).map(|(_, page)| page);
        let fresh = || untried.take_while(may_pass_over).find(is_free).filter(|page| may_leave(page));
        let oldest = self.pages.keys().next().copied()?;
        let again = match which {
            Try::Oldest | Try::Check => set_aside(0),
            Try::Another => set_aside(self.retried).or_else(|| set_aside(oldest)).or_else(|| set_aside(0)),
            Try::Probe if self.set_aside >= PROBES_MAX => return None,
            Try::Fresh | Try::Probe => None,
        };
        let mut page = again.or_else(fresh)?;
        if page.number != oldest && self.open.is_empty() {
            which = self.retry.before_overtaking(which, follows_oldest);
        }
        if which == Try::Check {
            page = set_aside(0)?;
        }
        let page = page.clone();
        let (is_again, is_check) = (page.number <= self.passed, which == Try::Check);
        let attempt = Attempt { is_again, is_check, ..Attempt::default() };
        if page.number > self.passed {
            self.set_aside += self.pages.range(self.passed + 1..=page.number).count();
            self.passed = page.number;
        } else if which == Try::Another {
            self.retried = page.number;
        }
        Some((page, attempt))
    }

    /// `deliveries` counts the pages of any rule that the receiver has taken.
    pub fn settle(&mut self, now_ms: u64, pages: &[Page], outcome: Outcome, deliveries: u64) {
        let first = &pages[0];
        let attempt = self.open.end(pages);
        let is_oldest = self.pages.keys().next().is_none_or(|oldest| first.number <= *oldest);
        pages.iter().for_each(|page| self.settle_page(page, outcome));
        if first.number > self.passed {
            let pause_ms = match outcome {
                Outcome::Taken => return,
                Outcome::TimedOut => URGENT_HANGING_PAUSE_MS,
                Outcome::Refused(_) | Outcome::Unavailable => URGENT_PAUSE_MS,
            };
            // However many there are, they are tried no more often than one would be.
            let due_ms = now_ms + pause_ms * self.lines.iter().map(Line::len).sum::<usize>() as u64;
            let is_its = |number| self.pages[&number].alert.subject() == first.alert.subject();
            return self.lines.iter_mut().for_each(|line| line.put_off(due_ms, is_its));
        }
        self.has_oldest_just_failed = is_oldest && outcome != Outcome::Taken;
        match outcome {
            Outcome::Taken if is_oldest => self.retry = Retry::default(),
            Outcome::Taken => self.retry.overtaken(now_ms),
            _ => self.retry.failed(now_ms, attempt, outcome, self.set_aside, deliveries),
        }
    }

    fn settle_page(&mut self, page: &Page, outcome: Outcome) {
        self.doubted.remove(&page.number);
        match outcome {
            Outcome::Taken => {
                self.remove(page.number);
                let next = self.alerts.get(page.alert.subject()).map(|numbers| &self.pages[&numbers[0]]);
                if let Some(end) =
                    next.filter(|it| it.origin == Origin::Few && !it.alert.is_firing()).cloned()
                {
                    self.line_up(&end);
                }
                self.ahead.extend((page.number > self.passed).then_some(page.number));
                if let Some(progress) = &mut self.before_shedding {
                    progress.set_aside.retain(|number| *number != page.number);
                    progress.ahead.clone_from(&self.ahead);
                }
            }
            Outcome::Refused(_) => {
                _ = self.pages.entry(page.number).and_modify(|it| it.was_closed = page.was_closed)
            }
            Outcome::Unavailable | Outcome::TimedOut => {}
        }
    }

    pub fn progress(&self) -> LaneProgress {
        self.before_shedding.clone().unwrap_or_else(|| {
            let set_aside = self.pages.keys().take(self.set_aside).copied().collect();
            LaneProgress { passed: self.passed, set_aside, ahead: self.ahead.clone() }
        })
    }

    /// Drops what was delivered. The pages that were set aside may have been too, and so may the urgent ones and the next in order.
    pub fn resume(&mut self, progress: Option<&LaneProgress>) {
        if let Some(progress) = progress {
            (self.passed, self.ahead) = (progress.passed, progress.ahead.clone());
            self.retain(|page| !progress.has_passed(page));
        }
        let urgent = self.pages.values().filter(|page| page.is_urgent());
        for first in Vec::from_iter(urgent.map(|page| self.alerts[page.alert.subject()][0])) {
            self.pages.entry(first).and_modify(|page| page.was_closed = false);
        }
        let mut doubted = HashSet::<Labels>::new();
        for page in self.pages.values_mut() {
            if page.number > self.passed && doubted.len() >= self.set_aside + REMEMBERED {
                break;
            }
            page.was_closed &= !doubted.insert(page.alert.subject().clone());
        }
    }

    /// Doubts the pages that may have left through an earlier leader's window.
    pub fn doubt(&mut self, window: &Window) {
        let mut is_reached = true;
        for page in self.pages.values_mut() {
            let (is_named, is_untried) = (window.lets(page.number, Way::InOrder), page.number > self.passed);
            if !(is_named || is_reached) || !is_first(&self.alerts, page) {
                continue;
            }
            is_reached &= is_named || !is_untried;
            let has_passed = !is_reached && window.lets(page.number, Way::Past);
            if has_passed {
                self.lines[REPEATS].insert(page);
            }
            if has_passed || (is_named && is_reached) {
                self.doubted.insert(page.number, 0);
                page.was_closed = false;
            }
        }
    }

    pub fn keep_last_pages(&mut self) {
        let last: HashMap<_, _> = self.pages.values().map(|page| (&page.alert.labels, page.number)).collect();
        let last = HashSet::<_>::from_iter(last.into_values());
        self.retain(|page| last.contains(&page.number));
        self.pages.values_mut().for_each(|page| page.was_closed = false);
    }

    /// Beyond its bounds, it gives up the oldest incidents that are over and that the receiver has never heard
    /// of. What is left is in proportion to the alerts that fire, here or there.
    /// It does that a slice at a time, as further pages come, since no other rule's page leaves meanwhile. Gives the
    /// groups that have lost some.
    pub fn keep_within(&mut self, bounds: &Bounds) -> Vec<Labels> {
        let before = self.pages.len();
        let is_within = before <= bounds.pages.max(2 * self.shed_to.0)
            && self.bytes <= bounds.bytes.max(2 * self.shed_to.1);
        if self.shedding.is_none() && !is_within {
            (self.shedding, self.pushes_to_wait) = (Some(0), 0);
        }
        self.pushes_to_wait = self.pushes_to_wait.saturating_sub(1);
        if self.shedding.is_none() || self.pushes_to_wait > 0 {
            return Vec::new();
        }
        self.pushes_to_wait = bounds.slice / LOOKS_PER_PUSH;
        let (progress, mut groups) = (self.progress(), Vec::new());
        for _ in 0..bounds.slice.max(LOOKS_PER_PUSH) {
            self.shedding = self.shedding.and_then(|after| self.shed_next(after, bounds, &mut groups));
            if self.shedding.is_none() {
                self.shed_to = (self.pages.len(), self.bytes);
                break;
            }
        }
        if self.pages.len() < before {
            self.before_shedding = Some(progress);
        }
        groups
    }

    /// Looks at the page `after` a number, unless enough have been given up, and gives its own.
    fn shed_next(&mut self, after: u64, bounds: &Bounds, groups: &mut Vec<Labels>) -> Option<u64> {
        let is_full = self.pages.len() > bounds.pages / 2 || self.bytes > bounds.bytes / 2;
        let (&number, first) = self.pages.range(after + 1..).next().filter(|_| is_full)?;
        let numbers = &self.alerts[first.alert.subject()];
        let later =
            numbers.range(numbers.partition_point(|other| *other < number)..).map(|it| &self.pages[it]);
        let mut incident = Vec::new();
        let is_over = later
            .take_while(|_| first.was_closed)
            .filter(|page| page.alert.labels == first.alert.labels)
            .any(|page| {
                incident.push(page.number);
                !page.alert.is_firing()
            });
        groups.extend(is_over.then(|| first.alert.subject().clone()));
        incident.into_iter().filter(|_| is_over).for_each(|number| self.remove(number));
        Some(number)
    }

    fn retain(&mut self, mut keeps: impl FnMut(&Page) -> bool) {
        (self.alerts, self.bytes, self.storm_pages, self.lines[OPENINGS], self.lines[ENDS]) =
            Default::default();
        std::mem::take(&mut self.pages)
            .into_values()
            .filter(|page| keeps(page))
            .for_each(|page| self.push(page));
        self.set_aside = self.pages.range(..=self.passed).count();
        self.lines[REPEATS].retain(|number| self.pages.contains_key(&number));
        self.doubted.retain(|number, _| self.pages.contains_key(number));
    }
}

/// Whether no earlier page of its alert waits.
fn is_first(alerts: &HashMap<Labels, VecDeque<u64>>, page: &Page) -> bool {
    alerts[page.alert.subject()][0] == page.number
}

//! One rule's pages for one receiver.
//!
//! They leave in order. One that fails is **set aside**, with the later pages of its alert, and is tried again while
//! those of other alerts go on.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::retry::{Attempt, Retry, Try};
use super::{Outcome, Page};
use crate::Alert;
use crate::paging::Bounds;

/// While a receiver takes nothing, no more pages than this are set aside in search of one that it does take. A page that
/// has been tried may have arrived, so its resolution can never be given up.
const PROBES_MAX: usize = 1000;

/// While it gives pages up, it looks at about this many for each new one.
const LOOKS_PER_PUSH: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Lane {
    pages: BTreeMap<u64, Page>,
    /// The numbers of each alert's pages, in order.
    alerts: HashMap<ByLabels, Vec<u64>>,
    bytes: usize,
    /// The last page that was tried for the first time. Those up to it that are still here have been set aside.
    passed: u64,
    set_aside: usize,
    /// The last page that was tried again out of order.
    retried: u64,
    retry: Retry,
    /// The requests that have not ended.
    open: Vec<(Page, Attempt)>,
    /// Whether the oldest page has failed, and this lane has not been asked for another since.
    has_oldest_just_failed: bool,
    /// Its progress before it gave pages up, until the next page leaves. The store has those pages until then, and they
    /// must not pass for delivered: the later pages that outdate them may never be saved.
    before_shedding: Option<LaneProgress>,
    /// Its pages and bytes after it last gave some up. Waiting for twice as many keeps the cost of that in proportion.
    shed_to: (usize, usize),
    /// How far it has got in giving pages up, if it is doing that, and how many more pages it takes before it goes on.
    shedding: Option<Shedding>,
    pushes_to_wait: usize,
}

/// What is being given up, among the pages after this number.
#[derive(Clone, Copy, Debug)]
enum Shedding {
    Outdated(u64),
    Unheard(u64),
}

/// Every page up to `passed` has been delivered or given up, but for those that are set aside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LaneProgress {
    pub passed: u64,
    set_aside: Vec<u64>,
}

impl LaneProgress {
    pub fn has_passed(&self, page: &Page) -> bool {
        page.number <= self.passed && self.set_aside.binary_search(&page.number).is_err()
    }
}

#[derive(Clone, Debug)]
struct ByLabels(Arc<Alert>);

impl PartialEq for ByLabels {
    fn eq(&self, other: &Self) -> bool {
        self.0.labels == other.0.labels
    }
}

impl Eq for ByLabels {}

impl Hash for ByLabels {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.labels.hash(state);
    }
}

impl Lane {
    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.pages.values()
    }

    pub fn len(&self) -> usize {
        self.pages.len()
    }

    /// The pages that are set aside, but for one whose first request is still open.
    pub fn failed(&self) -> usize {
        self.set_aside.saturating_sub(self.open.iter().filter(|(_, attempt)| !attempt.is_again).count())
    }

    pub fn has_oldest_just_failed(&self) -> bool {
        self.has_oldest_just_failed
    }

    pub fn push(&mut self, page: Page) {
        self.bytes += page.alert.bytes();
        self.alerts.entry(ByLabels(page.alert.clone())).or_default().push(page.number);
        self.pages.insert(page.number, page);
    }

    pub fn remove(&mut self, number: u64) {
        let Some(alert) = self.take_out(number) else { return };
        if let Some(numbers) = self.alerts.get_mut(&alert) {
            numbers.retain(|other| *other != number);
            if numbers.is_empty() {
                self.alerts.remove(&alert);
            }
        }
    }

    /// Takes a page out of everything but `alerts`, and gives its place there.
    fn take_out(&mut self, number: u64) -> Option<ByLabels> {
        let Page { alert, .. } = self.pages.remove(&number)?;
        self.bytes -= alert.bytes();
        self.set_aside -= usize::from(number <= self.passed);
        self.shed_to = (self.shed_to.0.min(self.pages.len()), self.shed_to.1.min(self.bytes));
        Some(ByLabels(alert))
    }

    /// The page to try now, if it `may_leave`.
    pub fn next(&mut self, now_ms: u64, may_leave: impl Fn(&Page) -> bool) -> Option<Page> {
        if self.set_aside == 0 {
            self.retry = Retry::default();
        }
        // Pages leave in order, unless the receiver has shown that the trouble is only with those that are still open.
        let may_overtake = self.retry.takes_others && !self.retry.is_down;
        if !self.open.iter().all(|(_, attempt)| attempt.is_again && may_overtake) {
            return None;
        }
        let follows_oldest = std::mem::take(&mut self.has_oldest_just_failed);
        let mut which = if self.open.is_empty() { self.retry.next(now_ms)? } else { Try::Fresh };
        // The page of an open request may have been given up as outdated, and could still undo the next of its alert.
        let is_open = |page: &Page| self.open.iter().any(|(open, _)| open.alert.labels == page.alert.labels);
        let may_leave = |page: &Page| may_leave(page) && !is_open(page);
        let first_in = |after: u64, through: u64| {
            self.pages
                .range(after + 1..)
                .map(|(_, page)| page)
                .take_while(|it| it.number <= through)
                .find(|page| is_first(&self.alerts, page))
        };
        let set_aside = |after| first_in(after, self.passed).filter(|page| may_leave(page));
        let oldest = self.pages.keys().next().copied()?;
        let again = match which {
            Try::Oldest | Try::Check => set_aside(0),
            Try::Another => set_aside(self.retried).or_else(|| set_aside(oldest)).or_else(|| set_aside(0)),
            Try::Probe if self.set_aside >= PROBES_MAX => return None,
            Try::Fresh | Try::Probe => None,
        };
        let mut page = again.or_else(|| first_in(self.passed, u64::MAX).filter(|page| may_leave(page)))?;
        if page.number != oldest {
            which = self.retry.before_overtaking(which, follows_oldest);
        }
        if which == Try::Check {
            page = set_aside(0)?;
        }
        let page = page.clone();
        self.before_shedding = None;
        let attempt = Attempt { is_again: page.number <= self.passed, is_check: which == Try::Check };
        self.open.push((page.clone(), attempt));
        if page.number > self.passed {
            self.set_aside += self.pages.range(self.passed + 1..=page.number).count();
            self.passed = page.number;
        } else if which == Try::Another {
            self.retried = page.number;
        }
        self.pages.entry(page.number).and_modify(|page| page.was_closed = false);
        Some(page)
    }

    /// `deliveries` counts the pages of any rule that the receiver has taken.
    pub fn settle(&mut self, now_ms: u64, page: &Page, outcome: Outcome, deliveries: u64) {
        let open = self.open.iter().position(|(open, _)| open.number == page.number);
        let attempt = open.map(|nth| self.open.remove(nth).1).unwrap_or_default();
        let is_oldest = self.pages.keys().next().is_none_or(|oldest| page.number <= *oldest);
        self.has_oldest_just_failed = is_oldest && outcome != Outcome::Taken;
        match outcome {
            Outcome::Taken => {
                self.remove(page.number);
                self.before_shedding
                    .iter_mut()
                    .for_each(|it| it.set_aside.retain(|number| *number != page.number));
            }
            Outcome::Refused(_) => {
                _ = self.pages.entry(page.number).and_modify(|it| it.was_closed = page.was_closed)
            }
            Outcome::Unavailable | Outcome::TimedOut => {}
        }
        match outcome {
            Outcome::Taken if is_oldest => self.retry = Retry::default(),
            Outcome::Taken => self.retry.overtaken(now_ms),
            _ => self.retry.failed(now_ms, attempt, outcome, self.set_aside, deliveries),
        }
    }

    pub fn progress(&self) -> LaneProgress {
        self.before_shedding.clone().unwrap_or_else(|| {
            let set_aside = self.pages.keys().take(self.set_aside).copied().collect();
            LaneProgress { passed: self.passed, set_aside }
        })
    }

    /// Drops what was delivered. The pages that were set aside may have been too, and so may the next `unrecorded`.
    pub fn resume(&mut self, progress: Option<&LaneProgress>, unrecorded: usize) {
        if let Some(progress) = progress {
            self.passed = progress.passed;
            self.retain(|page| !progress.has_passed(page));
        }
        let mut doubted = HashSet::new();
        for page in self.pages.values_mut() {
            if page.number > self.passed && doubted.len() >= self.set_aside + unrecorded {
                break;
            }
            page.was_closed &= !doubted.insert(ByLabels(page.alert.clone()));
        }
    }

    pub fn keep_last_pages(&mut self) {
        let last: HashSet<_> = self.alerts.values().filter_map(|numbers| numbers.last().copied()).collect();
        self.retain(|page| last.contains(&page.number));
        self.pages.values_mut().for_each(|page| page.was_closed = false);
    }

    /// Beyond its bounds, it gives up the pages that later ones outdate, and then the oldest incidents that are over and
    /// that the receiver has never heard of. What is left is in proportion to the alerts that fire, here or there.
    /// It does that a slice at a time, as further pages come, since no other rule's page leaves meanwhile. True if it
    /// gave any up.
    pub fn keep_within(&mut self, bounds: &Bounds) -> bool {
        let before = self.pages.len();
        let is_within = before <= bounds.pages.max(2 * self.shed_to.0)
            && self.bytes <= bounds.bytes.max(2 * self.shed_to.1);
        if self.shedding.is_none() && !is_within {
            (self.shedding, self.pushes_to_wait) = (Some(Shedding::Outdated(0)), 0);
        }
        self.pushes_to_wait = self.pushes_to_wait.saturating_sub(1);
        if self.shedding.is_none() || self.pushes_to_wait > 0 {
            return false;
        }
        self.pushes_to_wait = bounds.slice / LOOKS_PER_PUSH;
        let progress = self.progress();
        for _ in 0..bounds.slice.max(LOOKS_PER_PUSH) {
            self.shedding = self.shedding.and_then(|shedding| self.shed_next(shedding, bounds));
            if self.shedding.is_none() {
                self.shed_to = (self.pages.len(), self.bytes);
                break;
            }
        }
        if self.pages.len() < before {
            self.before_shedding = Some(progress);
        }
        self.pages.len() < before
    }

    /// Looks at one page, and says how to go on.
    fn shed_next(&mut self, shedding: Shedding, bounds: &Bounds) -> Option<Shedding> {
        match shedding {
            Shedding::Outdated(after) => {
                let Some((&number, page)) = self.pages.range(after + 1..).next() else {
                    return Some(Shedding::Unheard(0));
                };
                self.drop_outdated(&ByLabels(page.alert.clone()));
                Some(Shedding::Outdated(number))
            }
            Shedding::Unheard(after) => {
                let is_full = self.pages.len() > bounds.pages / 2 || self.bytes > bounds.bytes / 2;
                let (&number, page) = self.pages.range(after + 1..).next().filter(|_| is_full)?;
                if page.was_closed && !page.alert.is_firing() {
                    self.remove(number);
                }
                Some(Shedding::Unheard(number))
            }
        }
    }

    /// Keeps an alert's last page, and the first resolution if the receiver may hold the alert open.
    fn drop_outdated(&mut self, alert: &ByLabels) {
        let Some(numbers) = self.alerts.get_mut(alert).filter(|numbers| numbers.len() > 1) else { return };
        let (first, last) = (&self.pages[&numbers[0]], numbers[numbers.len() - 1]);
        let closing =
            numbers.iter().copied().find(|number| !first.was_closed && !self.pages[number].alert.is_firing());
        let was_closed = first.was_closed || closing.is_some_and(|number| number != last);
        let outdated: Vec<_> =
            numbers.extract_if(.., |number| *number != last && Some(*number) != closing).collect();
        self.pages.entry(last).and_modify(|page| page.was_closed = was_closed);
        outdated.into_iter().for_each(|number| _ = self.take_out(number));
    }

    fn retain(&mut self, mut keeps: impl FnMut(&Page) -> bool) {
        (self.alerts, self.bytes) = Default::default();
        std::mem::take(&mut self.pages)
            .into_values()
            .filter(|page| keeps(page))
            .for_each(|page| self.push(page));
        self.set_aside = self.pages.range(..=self.passed).count();
    }
}

/// Whether no earlier page of its alert waits.
fn is_first(alerts: &HashMap<ByLabels, Vec<u64>>, page: &Page) -> bool {
    alerts[&ByLabels(page.alert.clone())][0] == page.number
}

//! Adds to open pages the rows that a rule's `explain_by` finds. No page waits for them, and nobody is notified again.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use itertools::Itertools;
use safezone_protocol::Group;
use safezone_rules::Rule;
use tokio::time::{Instant, sleep};

use crate::paging::Id;
use crate::session::Session;
use crate::text::{ANNOTATION_BYTES, clipped};
use crate::{PagingState, Source};

/// Only this many of a rule's pages are explained, its worst. That is also how many it may have explained at once…
const WORST: usize = 10;

/// …after which it gets one in this time, so that a storm whose worst keep changing costs the sites little.
const RULE_EVERY: Duration = Duration::from_secs(15);

/// A page is explained again after as long as it has been explained for, within these bounds.
const REFRESH: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(900)];

const RETRY: Duration = Duration::from_secs(3);

/// How often the pages are looked through, and how much longer each of them makes that.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOK_EACH: Duration = Duration::from_micros(20);

/// One of a rule's worst pages.
struct Page {
    rule: String,
    group: Group,
    id: Id,
    weight: u64,
    is_explained: bool,
}

/// Decides which page is explained when.
#[derive(Default)]
struct Schedule {
    /// For the incident of each of the worst pages, when it came among them and when it is due.
    pages: HashMap<Id, (Instant, Instant)>,
    /// Each rule's token bucket, kept as the instant at which it is full again.
    rules: HashMap<String, Instant>,
}

impl Schedule {
    /// Takes the page that is most overdue. A page with no explanation goes first, and a worse one before a better.
    fn take<'a>(&mut self, worst: &'a [Page], now: Instant) -> Option<&'a Page> {
        let known = std::mem::take(&mut self.pages);
        for page in worst {
            let first = (now, if page.is_explained { now + REFRESH[0] } else { now });
            self.pages.insert(page.id, known.get(&page.id).copied().unwrap_or(first));
        }
        self.rules.retain(|_, full_at| *full_at > now);
        let burst = RULE_EVERY * u32::try_from(WORST - 1).unwrap_or(0);
        let is_due = |page: &&Page| {
            self.pages[&page.id].1 <= now && self.rules.get(&page.rule).is_none_or(|at| *at <= now + burst)
        };
        let page =
            worst.iter().filter(is_due).min_by_key(|page| (page.is_explained, Reverse(page.weight)))?;
        *self.rules.entry(page.rule.clone()).or_insert(now) += RULE_EVERY;
        Some(page)
    }

    fn settle(&mut self, page: &Page, is_explained: bool, now: Instant) {
        if let Some((since, due)) = self.pages.get_mut(&page.id) {
            *due = now + if is_explained { (now - *since).clamp(REFRESH[0], REFRESH[1]) } else { RETRY };
        }
    }
}

/// The worst open pages of each rule that has an `explain_by`, and how many pages those rules have.
fn worst_pages(paging: &PagingState) -> (Vec<Page>, u64) {
    let (mut worst, mut count) = (Vec::new(), 0);
    for Rule { name, .. } in paging
        .stored()
        .rules
        .set
        .rules()
        .iter()
        .filter(|rule| !rule.explain_by.is_empty() && !rule.is_incoming)
    {
        count += paging.open_ids(name).len();
        for (id, page) in
            paging.open_pages(name).k_smallest_by_key(WORST, |(id, page)| (Reverse(page.weight()), *id))
        {
            worst.push(Page {
                rule: name.clone(),
                group: page.group(),
                id,
                weight: page.weight(),
                is_explained: paging.is_explained(name, id),
            });
        }
    }
    (worst, count)
}

impl<S: Source> Session<'_, S> {
    pub async fn keep_explaining(&self) {
        let mut schedule = Schedule::default();
        loop {
            let (worst, count) = worst_pages(&self.paging.borrow());
            while let Some(page) = schedule.take(&worst, Instant::now()) {
                let words = self.source.explain_window(&page.rule, &page.group).await;
                schedule.settle(page, words.is_some(), Instant::now());
                let Some(words) = words else { break };
                self.paging.send_modify(|paging| {
                    paging.explain(&page.rule, page.id, clipped(words, ANNOTATION_BYTES))
                });
            }
            sleep(LOOK_EVERY + LOOK_EACH * u32::try_from(count).unwrap_or(u32::MAX)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(id: u64) -> Page {
        Page { rule: "r".into(), group: Group::default(), id, weight: 0, is_explained: false }
    }

    /// The seconds of an hour at which the sites are asked.
    fn asked_at(worst_at: impl Fn(u64) -> Vec<Page>) -> Vec<u64> {
        let (mut schedule, start, mut asked) = (Schedule::default(), Instant::now(), Vec::new());
        for second in 0..3600 {
            let (worst, now) = (worst_at(second), start + Duration::from_secs(second));
            while let Some(page) = schedule.take(&worst, now) {
                schedule.settle(page, true, now);
                asked.push(second);
            }
        }
        asked
    }

    #[test]
    fn a_page_is_explained_at_once_and_then_ever_less_often() {
        assert_eq!(asked_at(|_| vec![page(1)]), [0, 60, 120, 240, 480, 960, 1860, 2760]);
    }

    #[test]
    fn a_storm_whose_worst_keep_changing_gets_ten_at_once_and_then_four_a_minute() {
        let asked = asked_at(|second| (0..10).map(|nth| page(10 * second + nth)).collect());
        assert_eq!((asked[9], asked[10], asked.len()), (0, 15, 10 + 239));
    }
}

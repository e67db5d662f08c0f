//! Adds to open pages the rows that a rule's `explain_by` finds. No page waits for them, and nobody is notified again.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use safezone_protocol::Epoch;
use tokio::time::{Instant, sleep};

use crate::session::Session;
use crate::text::{ANNOTATION_BYTES, clipped};
use crate::{Alert, PagingState, Source, labels};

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

/// Decides which page is explained when.
#[derive(Default)]
struct Schedule {
    /// For the incident of each of the worst pages, when it came among them and when it is due.
    pages: HashMap<Option<Epoch>, (Instant, Instant)>,
    /// Each rule's token bucket, kept as the instant at which it is full again.
    rules: HashMap<String, Instant>,
}

impl Schedule {
    /// Takes the page that is most overdue. A page with no explanation goes first, and a worse one before a better.
    fn take<'a>(&mut self, worst: &'a [Arc<Alert>], now: Instant) -> Option<&'a Arc<Alert>> {
        let known = std::mem::take(&mut self.pages);
        for page in worst {
            let first = (now, if page.explanation.is_some() { now + REFRESH[0] } else { now });
            self.pages.insert(page.incident_id(), known.get(&page.incident_id()).copied().unwrap_or(first));
        }
        self.rules.retain(|_, full_at| *full_at > now);
        let burst = RULE_EVERY * u32::try_from(WORST - 1).unwrap_or(0);
        let is_due = |page: &&Arc<Alert>| {
            self.pages[&page.incident_id()].1 <= now
                && self.rules.get(page.rule()).is_none_or(|at| *at <= now + burst)
        };
        let page = worst
            .iter()
            .filter(is_due)
            .min_by_key(|page| (page.explanation.is_some(), Reverse(page.damage())))?;
        *self.rules.entry(page.rule().to_owned()).or_insert(now) += RULE_EVERY;
        Some(page)
    }

    fn settle(&mut self, page: &Alert, is_explained: bool, now: Instant) {
        if let Some((since, due)) = self.pages.get_mut(&page.incident_id()) {
            *due = now + if is_explained { (now - *since).clamp(REFRESH[0], REFRESH[1]) } else { RETRY };
        }
    }
}

/// The worst open pages of each rule that has an `explain_by`, and how many pages those rules have.
fn worst_pages(paging: &PagingState) -> (Vec<Arc<Alert>>, usize) {
    let (mut worst, mut count) = (Vec::new(), 0);
    for rule in paging.rules().iter().filter(|rule| !rule.explain_by.is_empty() && !rule.is_incoming) {
        let mut pages = Vec::from_iter(paging.open_pages(&rule.name).filter(|page| !page.may_have_ended()));
        count += pages.len();
        if pages.len() > WORST {
            pages.select_nth_unstable_by_key(WORST, |page| (Reverse(page.damage()), page.incident_id()));
        }
        worst.extend(pages.into_iter().take(WORST).cloned());
    }
    (worst, count)
}

impl<S: Source> Session<'_, S> {
    pub async fn keep_explaining(&self) {
        let mut schedule = Schedule::default();
        loop {
            let (worst, count) = worst_pages(&self.paging.borrow());
            while let Some(page) = schedule.take(&worst, Instant::now()) {
                let group = self
                    .paging
                    .borrow()
                    .rule(page.rule())
                    .and_then(|rule| labels::group_of(rule, &page.group));
                let words = match group {
                    Some(group) => self.source.explain_window(page.rule(), &group).await,
                    None => None,
                };
                schedule.settle(page, words.is_some(), Instant::now());
                let Some(words) = words else { break };
                self.paging.send_if_modified(|paging| paging.explain(page, clipped(words, ANNOTATION_BYTES)));
            }
            sleep(LOOK_EVERY + LOOK_EACH * u32::try_from(count).unwrap_or(u32::MAX)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use safezone_protocol::Incident;

    use super::*;
    use crate::{Evidence, Kind};

    fn page(id: u64) -> Arc<Alert> {
        let incident = serde_json::json!({"id": id, "started_at_unix_ms": 0, "phase": "open"});
        let incident: Incident = serde_json::from_value(incident).unwrap();
        let alert = Alert::new(Kind::Crossing, [("rule".into(), "r".into())].into(), 0, Evidence::default());
        Arc::new(Alert { incident: Some(incident), ..alert })
    }

    /// The seconds of an hour at which the sites are asked.
    fn asked_at(worst_at: impl Fn(u64) -> Vec<Arc<Alert>>) -> Vec<u64> {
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

//! Telling operators what the keyed rules wait for.

use std::collections::BTreeSet;

use super::Leader;
use super::rules::{Monitored, RunningRule};
use crate::outputs::outbox::Outbox;
use crate::timing::PROMISE_MS;
use crate::{Event, Glance, LateSite, Now, Progress, SiteId, Work};

/// It looks this often for rules that have no status…
const LOOK_MS: u64 = 500;

/// …and says nothing more for this long once it has logged some.
const QUIET_MS: u64 = 5_000;

/// It logs no more than so many at a time.
const MOST_LOGGED: usize = 10;

impl Leader {
    pub(crate) fn progress(&self, now: Now) -> Vec<Progress> {
        self.running.iter().filter_map(|running| of_rule(now, running)).collect()
    }

    pub(crate) fn glances(&self) -> Vec<(&str, Glance)> {
        let monitors = self.monitored().filter_map(Monitored::keyed).map(|it| &it.monitor);
        monitors.map(|it| (it.rule().name.as_str(), it.glance())).collect()
    }

    pub(crate) fn work(&self) -> Work {
        let (own, lent) =
            (work_of(&self.running), self.lending.out.as_ref().map(|out| out.work).unwrap_or_default());
        Work {
            statements: own.statements + lent.statements,
            looks: own.looks + lent.looks,
            rows: self.tables.listed_rows,
        }
    }

    /// Logs what these sites owe, which are about to be called missing.
    pub(super) fn log_late_sites(&self, now: Now, sites: &[SiteId], outbox: &mut Outbox) {
        for &site in BTreeSet::from_iter(sites).into_iter().take(MOST_LOGGED) {
            let since_ms = |it: &Monitored| Some(it.monitor().awaited().find(|(other, _)| *other == site)?.1);
            let waits = self.monitored().filter_map(|it| Some((since_ms(it)?, it)));
            let Some((since_ms, monitored)) = waits.min_by_key(|(ms, _)| *ms) else { continue };
            let silent_ms = now.steady_ms.saturating_sub(self.sites.spoke_ms(site));
            outbox.event(Event::GivenUp(Box::new(LateSite {
                site: self.fleet.sites[site.index()].name.clone(),
                rule: monitored.monitor().rule().name.clone(),
                waited_ms: now.steady_ms.saturating_sub(since_ms),
                last_report_ms: self.sites.lag_ms(site).map(|lag_ms| (silent_ms, lag_ms)),
                stream: monitored.keyed().and_then(|it| it.monitor.late_stream(site)),
            })));
        }
    }

    /// Logs why keyed rules have no status.
    pub(super) fn log_unserved_rules(&mut self, now: Now, outbox: &mut Outbox) {
        if now.steady_ms < self.next_look_ms || !self.is_whole() {
            return;
        }
        let is_served =
            |it: &Monitored| it.monitor().validity().is_some_and(|it| now.unix_ms < it.until_unix_ms);
        let unserved = self.running.iter().filter(|running| !running.monitored.iter().all(is_served));
        let behind = unserved.filter_map(|it| of_rule(now, it)).filter(|it| it.closed_age_ms >= PROMISE_MS);
        let behind = Vec::from_iter(behind.take(MOST_LOGGED));
        self.next_look_ms = now.steady_ms + if behind.is_empty() { LOOK_MS } else { QUIET_MS };
        behind.into_iter().for_each(|it| outbox.event(Event::Unserved(Box::new(it))));
    }
}

/// What these rules' monitors have done.
pub(super) fn work_of(rules: &[RunningRule]) -> Work {
    let monitored = || rules.iter().flat_map(|running| &running.monitored);
    Work {
        statements: monitored().filter_map(Monitored::keyed).map(|it| it.monitor.decoded()).sum(),
        looks: monitored().map(|it| it.monitor().looks()).sum(),
        rows: 0,
    }
}

fn of_rule(now: Now, running: &RunningRule) -> Option<Progress> {
    // The version that decides has the same name.
    (!running.rule.is_incoming).then_some(())?;
    let regions = running.monitored.iter().filter_map(Monitored::keyed).map(|it| it.monitor.progress(now));
    regions.max_by_key(|it| (!it.is_served, it.closed_age_ms))
}

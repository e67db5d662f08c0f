//! Telling operators what the keyed rules wait for.

use super::Leader;
use super::rules::{Monitored, RunningRule};
use crate::outputs::outbox::Outbox;
use crate::timing::PROMISE_MS;
use crate::{Event, Glance, Now, Progress, Work};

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
        Work {
            statements: self.monitored().filter_map(Monitored::keyed).map(|it| it.monitor.decoded()).sum(),
            looks: self.monitored().map(|it| it.monitor().looks()).sum(),
            rows: self.tables.listed_rows,
        }
    }

    /// Logs why keyed rules have no status.
    pub(super) fn log_unserved_rules(&mut self, now: Now, outbox: &mut Outbox) {
        if now.steady_ms < self.next_look_ms {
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

fn of_rule(now: Now, running: &RunningRule) -> Option<Progress> {
    // The version that decides has the same name.
    (!running.rule.is_incoming).then_some(())?;
    let regions = running.monitored.iter().filter_map(Monitored::keyed).map(|it| it.monitor.progress(now));
    regions.max_by_key(|it| (!it.is_served, it.closed_age_ms))
}

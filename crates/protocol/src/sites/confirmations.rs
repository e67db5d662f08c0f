//! What a site has confirmed of the leader's plan, and what it owes.

use crate::message::Standing;
use crate::timing::PATIENCE_MS;
use crate::{Now, Tick};

/// What to do with the floors in a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Floors {
    /// Leave them: they answer another leader or other rules, or a report before this one was lost.
    Ignore,
    /// Take them, beside those that the site has stated before.
    Add,
    /// Take them in place of all that the site has stated before.
    Replace,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Confirmations {
    /// The process that the numbers below are about.
    pub incarnation: Option<u64>,
    /// The number of the last report whose floors were taken.
    pub number: u64,
    /// The version of the plan that it last said it follows.
    pub version: u64,
    /// The highest version that the site has ever confirmed. A process that is behind this renews no lease.
    highest_version: u64,
    /// The version that it must follow, and when it must have said so.
    pub owed_version: u64,
    pub confirm_by_ms: u64,
    /// When it owes a report. Only one that renews its lease puts this off, so it is probed before that ends.
    next_due: Option<Tick>,
}

impl Confirmations {
    /// A process that has just started counts its reports from 1, and follows no plan. True if this is one.
    pub fn follow_process(&mut self, incarnation: u64) -> bool {
        let is_new = self.incarnation.replace(incarnation).is_some_and(|known| known != incarnation);
        if is_new {
            (self.number, self.version) = (0, 0);
        }
        is_new
    }

    /// Takes a site's promises, unless a report has been missed. Also says whether the leader now holds them all.
    pub fn take(&mut self, standing: &Standing, is_timely: bool) -> (Floors, bool) {
        if standing.number <= self.number {
            return (Floors::Ignore, false);
        }
        if !standing.complete && standing.number - 1 != self.number {
            self.ask_again();
            return (Floors::Ignore, false);
        }
        let in_step = standing.version >= self.highest_version.max(1);
        (self.number, self.version) = (standing.number, standing.version);
        self.highest_version = self.highest_version.max(standing.version);
        if is_timely {
            let earlier = self.next_due.filter(|due| !in_step && *due < standing.next_due);
            self.next_due = earlier.or(Some(standing.next_due));
        }
        (if standing.complete && in_step { Floors::Replace } else { Floors::Add }, in_step)
    }

    /// Makes it overdue until it has reported in time, so that it is probed for everything.
    pub fn ask_again(&mut self) {
        self.next_due = Some(Tick(0));
    }

    pub fn is_up_to_date(&self) -> bool {
        self.version >= self.owed_version.max(1)
    }

    /// Whether it should have confirmed its plan by now, and has not.
    pub fn owes_version(&self, now: Now) -> bool {
        self.version < self.owed_version && now.steady_ms >= self.confirm_by_ms
    }

    pub fn owes_heartbeat(&self, now: Now) -> bool {
        self.next_due.is_some_and(|due| now.unix_ms >= due.end_ms().saturating_add(PATIENCE_MS))
    }
}

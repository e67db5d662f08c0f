//! How far one site has come: whether it is present, what it has confirmed, and what it owes.

use super::blindness::Reported;
use super::identity::Identity;
use super::integrity::LogIntegrity;
use crate::message::{Report, RuleIndex, Standing};
use crate::route::Route;
use crate::store::HighWaterMark;
use crate::timing::{MAX_ROUND_TRIP_MS, PATIENCE_MS};
use crate::{Caveat, InputHealth, Now, Tick};

/// An absent site that answers, but not in time, is asked again after this long. It has no way to tell that it is late.
const RECHECK_MS: u64 = 800;

/// Whether cuts and proofs cover a site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Presence {
    /// They do not.
    #[default]
    Absent,
    /// It has been heard again, and is being brought up to date.
    Joining,
    /// They do.
    Present,
}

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
pub(super) struct SiteProgress {
    pub presence: Presence,
    /// Unless it is present, it has been missing since this tick at the latest.
    pub away_since: Tick,
    pub route: Route,
    /// If it has never been heard, it is waited for until then.
    pub expected_until_ms: u64,
    pub identity: Identity,
    pub log: LogIntegrity,
    /// The process that the numbers below are about.
    pub incarnation: Option<u64>,
    /// When its last valid report came, or would have come over a sound network.
    pub heard_ms: Option<u64>,
    /// When its lease ends. Meaningless until it has been heard.
    pub lease_end_ms: u64,
    pub spoke_ms: u64,
    pub lag_ms: Option<i64>,
    /// Whether it has spoken since it was last probed, and not in time.
    pub was_late: bool,
    /// The tick that it has confirmed its checks through.
    pub through: Tick,
    pub next_due: Option<Tick>,
    /// The number of the last report whose floors were taken.
    pub number: u64,
    /// The version of the plan that it last said it follows.
    pub version: u64,
    /// The highest version that it has ever confirmed. A process that is behind this renews no lease.
    highest_version: u64,
    /// The version that it must follow, and when it must have said so.
    pub owed_version: u64,
    pub confirm_by_ms: u64,
    pub probed_ms: Option<u64>,
    pub rules_digest: Option<u64>,
    pub caveats: Vec<(RuleIndex, Caveat)>,
    pub reported: Reported,
    pub input: Option<InputHealth>,
    /// When it was lately lost, oldest first.
    pub losses_ms: Vec<u64>,
}

impl SiteProgress {
    pub fn new(presence: Presence, mark: Option<HighWaterMark>, expected_until_ms: u64) -> Self {
        let (identity, log) = (Identity::new(mark), LogIntegrity::new(mark));
        Self { presence, expected_until_ms, identity, log, ..Self::default() }
    }

    /// What the next leader must know of its log and its processes.
    pub fn mark(&self) -> Option<HighWaterMark> {
        Some(HighWaterMark { duplicate_through: self.identity.duplicate_through(), ..self.log.mark()? })
    }

    /// A process that has just started counts its reports from 1, and follows no plan.
    pub fn follow_process(&mut self, incarnation: u64) {
        if self.incarnation.replace(incarnation).is_some_and(|known| known != incarnation) {
            (self.number, self.version, self.probed_ms, self.next_due) = (0, 0, None, None);
        }
    }

    /// Takes a site's promises, unless a report has been missed. Also says whether the leader now holds them all.
    pub fn take_standing(&mut self, report: &Report, standing: &Standing, timely: bool) -> (Floors, bool) {
        if standing.number <= self.number {
            return (Floors::Ignore, false);
        }
        if !standing.complete && standing.number - 1 != self.number {
            self.next_due = Some(Tick(0)); // It is overdue, and so is probed for everything.
            return (Floors::Ignore, false);
        }
        let in_step = standing.version >= self.highest_version.max(1);
        (self.number, self.version) = (standing.number, standing.version);
        self.highest_version = self.highest_version.max(standing.version);
        self.rules_digest = Some(report.rules_digest);
        if timely {
            self.next_due = Some(standing.next_due);
        }
        (if standing.complete && in_step { Floors::Replace } else { Floors::Add }, in_step)
    }

    /// Starts the lease afresh on the last report. Time that it spent held up is no sign of life, and is taken off.
    pub fn renew_lease(&mut self, now: Now, lease_ms: u64) {
        let lag_ms = self.lag_ms.unwrap_or(0).max(0).cast_unsigned();
        let held_up_ms = lag_ms.saturating_sub(MAX_ROUND_TRIP_MS / 2);
        let heard_ms = now.steady_ms.saturating_sub(held_up_ms).max(self.heard_ms.unwrap_or(0));
        (self.heard_ms, self.lease_end_ms) = (Some(heard_ms), heard_ms + lease_ms);
    }

    /// Whether it should have confirmed its plan by now, and has not.
    pub fn owes_confirmation(&self, now: Now) -> bool {
        self.version < self.owed_version && now.steady_ms >= self.confirm_by_ms
    }

    /// Whether it is time to ask it for a report.
    pub fn is_overdue(&self, now: Now, patience_for_absent_ms: u64) -> bool {
        if self.identity.is_contested(now) {
            return true;
        }
        if self.presence == Presence::Absent {
            let patience_ms = if self.was_late { RECHECK_MS } else { patience_for_absent_ms };
            return self.probed_ms.is_none_or(|ms| now.steady_ms >= ms + patience_ms);
        }
        let heartbeat =
            self.next_due.is_some_and(|due| now.unix_ms >= due.end_ms().saturating_add(PATIENCE_MS));
        // A joining site whose confirmation came too late to count believes that it is back.
        heartbeat || self.owes_confirmation(now) || (self.presence == Presence::Joining && self.was_late)
    }

    pub fn may_be_probed(&self, now: Now) -> bool {
        self.probed_ms.is_none_or(|ms| now.steady_ms >= ms + PATIENCE_MS)
    }
}

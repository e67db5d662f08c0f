//! What the leader knows of one site: its lease, its process, and whether its log has lost anything.

use crate::message::{Process, Report, RuleIndex};
use crate::route::Route;
use crate::store::Mark;
use crate::timing::{MAX_ROUND_TRIP_MS, PATIENCE_MS};
use crate::{Caveat, LogId, Now, Tick};

/// A report renews the lease only if its tick ended at most this long ago. A slow clock or disk fails this.
const MAX_LAG_MS: i64 = 700;

/// Nor may its tick end further ahead than this.
const MAX_LEAD_MS: i64 = 300;

/// A clock that ran ahead prolongs the doubt about a loss by at most this, the largest step that a site follows at once.
const MAX_DOUBTED_LEAD_MS: u64 = 10_000;

/// An absent site that answers, but not in time, is asked again after this long. It has no way to tell that it is late.
const RECHECK_MS: u64 = 800;

/// Two processes ran at once if one sealed a tick this long after the other started.
const OVERLAP_TICKS: u64 = 5;

/// Whether cuts and proofs cover a site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Presence {
    /// They do not.
    #[default]
    Absent,
    /// It has been heard again, and is being brought up to date.
    Joining,
    /// They do.
    Present,
}

/// Whose report it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Speaker {
    /// The process that was speaking before, or one that has replaced it.
    Rightful,
    /// A process that has been replaced, or a new one whose clock is wrong.
    Ignored,
    /// A process that is running beside the other.
    Duplicate,
}

#[derive(Debug, Default)]
pub(crate) struct SiteProgress {
    pub presence: Presence,
    pub route: Route,
    /// When its last valid report came, or would have come over a sound network.
    pub heard_ms: Option<u64>,
    pub lag_ms: Option<i64>,
    /// The last tick that it can have stamped a batch with while its clock was seen to run ahead.
    stamped_through: Tick,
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
    pub highest_version: u64,
    pub confirm_by_ms: u64,
    pub probed_ms: Option<u64>,
    pub rules_digest: Option<u64>,
    pub caveats: Vec<(RuleIndex, Caveat)>,
    pub input: Option<crate::InputHealth>,
    pub mark: Option<Mark>,
    /// A log that it must rename.
    pub rolled_back: Option<LogId>,
    process: Option<Process>,
}

impl SiteProgress {
    pub fn new(presence: Presence, mark: Option<Mark>) -> Self {
        Self { presence, mark, ..Self::default() }
    }

    /// Notes how far a report's tick is from the leader's clock. True if near enough.
    pub fn is_timely(&mut self, now: Now, report: &Report) -> bool {
        let lag_ms = now.unix_ms.cast_signed().saturating_sub_unsigned(report.through.end_ms());
        self.lag_ms = Some(lag_ms);
        if lag_ms < -MAX_LEAD_MS {
            let lead_ms = lag_ms.unsigned_abs().min(MAX_DOUBTED_LEAD_MS);
            self.stamped_through =
                self.stamped_through.max(Tick::at(now.unix_ms + lead_ms + RECHECK_MS + PATIENCE_MS));
        }
        self.was_late = !(-MAX_LEAD_MS..=MAX_LAG_MS).contains(&lag_ms);
        !self.was_late
    }

    /// Starts the lease afresh on the last report. Time that it spent held up is no sign of life, and is taken off.
    pub fn renew_lease(&mut self, now: Now) {
        let lag_ms = self.lag_ms.unwrap_or(0).max(0).cast_unsigned();
        let held_up_ms = lag_ms.saturating_sub(MAX_ROUND_TRIP_MS / 2);
        self.heard_ms = self.heard_ms.max(Some(now.steady_ms.saturating_sub(held_up_ms)));
    }

    /// Tells a restart from a straggling message, and both from two processes with one name.
    pub fn identify(&mut self, report: &Report, timely: bool) -> Speaker {
        let new = report.process;
        let overlap = match self.process {
            Some(known) if known == new => return Speaker::Rightful,
            _ if !timely => return Speaker::Ignored,
            None => false,
            Some(known) if new.boot_tick >= known.boot_tick => self.through >= new.boot_tick + OVERLAP_TICKS,
            Some(known) if report.through < known.boot_tick + OVERLAP_TICKS => return Speaker::Ignored,
            Some(_) => true,
        };
        if self.process.replace(new).is_some() {
            (self.number, self.version, self.probed_ms, self.next_due) = (0, 0, None, None);
        }
        if overlap { Speaker::Duplicate } else { Speaker::Rightful }
    }

    /// Holds a timely report against the mark. True if it shows a new log, or a loss that was not known.
    pub fn check_log(&mut self, report: &Report) -> bool {
        let Report { log, position, through, process, .. } = *report;
        let fresh = Mark { log, position, tick: through, lost_through: None };
        let mark = self.mark.get_or_insert(fresh);
        let (known_log, known_loss) = (mark.log, mark.lost_through);
        let started_short = process.boot_tick > mark.tick && process.boot_position < mark.position;
        let rolled_back =
            log == mark.log && (started_short || (through > mark.tick && position < mark.position));
        if rolled_back || log != mark.log {
            mark.lost_through =
                known_loss.max(Some(process.boot_tick.max(mark.tick).max(self.stamped_through)));
        }
        self.rolled_back = rolled_back.then_some(log);
        // A rolled-back log keeps its old mark until it is renamed, so that the next leader sees the same.
        if !rolled_back && (log != mark.log || through > mark.tick) {
            *mark = Mark { lost_through: mark.lost_through, ..fresh };
        }
        (mark.log, mark.lost_through) != (known_log, known_loss)
    }

    /// A loss that is still in a window, and that the site does not own up to. It is told, so that the loss
    /// stays known even if the store is lost next.
    pub fn untold_loss(&self, window_ticks: u64) -> Option<Tick> {
        let mark = self.mark.filter(|_| self.caveats.is_empty())?;
        mark.lost_through.filter(|through| mark.tick < *through + window_ticks)
    }

    /// Whether something is overdue: a heartbeat, or the confirmation of the plan's `version`.
    pub fn is_overdue(&self, now: Now, version: u64, patience_for_absent_ms: u64) -> bool {
        if self.presence == Presence::Absent {
            let patience_ms = if self.was_late { RECHECK_MS } else { patience_for_absent_ms };
            return version > 0 && self.probed_ms.is_none_or(|ms| now.steady_ms >= ms + patience_ms);
        }
        let heartbeat =
            self.next_due.is_some_and(|due| now.unix_ms >= due.end_ms().saturating_add(PATIENCE_MS));
        let confirmation = self.version < version && now.steady_ms >= self.confirm_by_ms;
        // A joining site whose confirmation came too late to count believes that it is back.
        heartbeat || confirmation || (self.presence == Presence::Joining && self.was_late)
    }

    pub fn may_be_probed(&self, now: Now) -> bool {
        self.probed_ms.is_none_or(|ms| now.steady_ms >= ms + PATIENCE_MS)
    }
}

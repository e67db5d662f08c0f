//! Which process speaks for a site, when there may be two with its name.
//!
//! Every process keeps links of its own, and whatever is sent to a site goes to all of them. Three rules follow.
//!
//! 1. The process that is believed keeps the name for as long as it lives. It is gone once it has left a probe on every
//!    route unanswered, unless the leader has two links in its name: then it is only frozen, or its answer is on its way.
//! 2. Two processes that ran at the same tick are duplicates. That is a doubt until one has been silent for a lease.
//! 3. Input that either of them took is lost if the other is believed.
//!
//! The store's mark names the process and holds both doubts, so a new leader starts where the last one stopped.

use super::integrity::LogIntegrity;
use super::{MAX_LEAD_MS, is_timely};
use crate::message::{Process, Report};
use crate::store::HighWaterMark;
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS};
use crate::{Now, Tick};

/// Two processes ran at once if one was running this long after the other started. Their clocks may differ a little.
const OVERLAP_TICKS: u64 = 5;

/// What a coordinator knows of a report from the way that it came.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// Whether this coordinator's links show no other process with the site's name.
    pub is_alone: bool,
    /// When it was sent, if it came with a reading of the site's clock, as the answer to a probe does. That shows a
    /// process to be running even if its disk hangs, so that it seals no tick.
    pub sent: Option<Tick>,
}

/// A process, and the last tick at which it is known to have been running.
#[derive(Clone, Copy, Debug)]
struct Speaker {
    incarnation: u64,
    boot_tick: Tick,
    through: Tick,
}

impl Speaker {
    /// The last tick at which both were running, if they are two processes that ran at once.
    fn overlap(self, other: Self) -> Option<Tick> {
        let (older, newer) = if self.boot_tick <= other.boot_tick { (self, other) } else { (other, self) };
        let ran_at_once =
            self.incarnation != other.incarnation && older.through >= newer.boot_tick + OVERLAP_TICKS;
        ran_at_once.then_some(self.through.min(other.through))
    }
}

/// What the leader knows of the processes that use one site's name.
#[derive(Clone, Debug, Default)]
pub(super) struct Identity {
    believed: Option<Speaker>,
    /// The last other process that was heard.
    rival: Option<Speaker>,
    /// Since when the believed process has owed the answer to a probe.
    asked_ms: Option<u64>,
    /// The last tick at which two processes were running, until a lease has passed since.
    duplicate_through: Option<Tick>,
}

impl Identity {
    /// Carries on from the last leader's mark.
    ///
    /// Marks are stored only every few seconds, so a duplicate may have run on since. Its doubt lasts at least until
    /// it has had the time to answer this leader too. See `a_new_leader_knows_of_a_duplicate_before_it_hears_it`.
    pub fn new(now: Now, mark: Option<HighWaterMark>, lease_ms: u64) -> Self {
        let speaker = |mark: HighWaterMark| Speaker {
            incarnation: mark.incarnation,
            boot_tick: Tick(0),
            through: mark.tick,
        };
        let earliest = Tick::at((now.unix_ms + CUT_DEADLINE_MS).saturating_sub(lease_ms));
        let duplicate_through = mark.and_then(|mark| mark.duplicate_through).map(|tick| tick.max(earliest));
        Self { believed: mark.map(speaker), duplicate_through, ..Self::default() }
    }

    /// The site has been probed.
    pub fn note_probe(&mut self, now: Now) {
        self.asked_ms.get_or_insert(now.steady_ms);
    }

    /// Takes a report, and says whether it comes from the process that speaks for the site. Any loss of input that
    /// shows is noted in `log`.
    pub fn admit(
        &mut self,
        now: Now,
        report: &Report,
        arrival: Arrival,
        lease_ms: u64,
        log: &mut LogIntegrity,
    ) -> bool {
        let Process { incarnation, boot_tick, boot_position, .. } = report.process;
        let has_come = |tick: &Tick| *tick <= Tick::at(now.unix_ms + MAX_LEAD_MS.unsigned_abs());
        let through = arrival.sent.max(Some(report.through)).filter(has_come).unwrap_or_default();
        let speaker = Speaker { incarnation, boot_tick, through };
        let overlap = |other: Option<Speaker>| other?.overlap(speaker);
        let both_ran = overlap(self.believed).max(overlap(self.rival));
        self.duplicate_through =
            self.duplicate_through.max(both_ran.filter(|tick| now.unix_ms < tick.end_ms() + lease_ms));
        if let Some(believed) = self.believed.as_mut().filter(|it| it.incarnation == incarnation) {
            (*believed, self.asked_ms) =
                (Speaker { through: through.max(believed.through), ..speaker }, None);
            return true;
        }
        let is_duplicate = overlap(self.believed).is_some();
        // The last words of a process that has been replaced may arrive after the first of its successor.
        if !is_duplicate && self.believed.is_some_and(|believed| boot_tick < believed.boot_tick) {
            return false;
        }
        let has_left =
            self.believed.is_none() || self.asked_ms.is_some_and(|ms| now.steady_ms >= ms + PATIENCE_MS);
        let takes_over = arrival.is_alone && has_left && is_timely(now, report);
        if is_duplicate && (takes_over || report.position > boot_position) {
            log.note_loss(through);
        }
        if takes_over {
            (self.believed, self.rival, self.asked_ms) = (Some(speaker), None, None);
        } else {
            self.rival = Some(speaker);
        }
        takes_over
    }

    /// Whether a process that is not believed has been heard lately. Probes reach both, and show which of them live.
    pub fn is_contested(&self, now: Now) -> bool {
        self.rival.is_some_and(|rival| now.unix_ms < rival.through.end_ms() + 2 * CUT_DEADLINE_MS)
    }

    /// The last tick at which two processes were running, while that is a doubt.
    pub fn duplicate_through(&self) -> Option<Tick> {
        self.duplicate_through
    }

    /// Ends the doubt about a duplicate if a lease has passed. True if it has just ended.
    pub fn expire(&mut self, now: Now, lease_ms: u64) -> bool {
        self.duplicate_through.take_if(|tick| now.unix_ms >= tick.end_ms() + lease_ms).is_some()
    }
}

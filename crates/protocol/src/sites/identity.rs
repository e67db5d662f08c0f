//! Which process speaks for a site, when there may be two with its name.
//!
//! The process that was there first, the incumbent, keeps the name for as long as it is heard. Any other is a
//! challenger: either a restart or a duplicate. Its link displaces the incumbent's, so an incumbent that is alive
//! dials again and is soon heard. A challenger is therefore believed only when that has had time to happen and has
//! not, or when the incumbent is known to be gone. Until then its sums reach no cut, and its log moves
//! no high-water mark. See `a_clone_that_answers_a_new_leader_first_is_not_believed`.

use crate::message::{Process, Report};
use crate::store::HighWaterMark;
use crate::timing::MAX_ROUND_TRIP_MS;
use crate::{LogId, Now, Tick};

/// The longest that a site pauses before it dials again.
const REDIAL_MS: u64 = 500;

/// A live incumbent is heard within this: the close reaches it, it pauses, TCP, TLS and the greeting take a round
/// trip each, and its report comes back.
pub(super) const PROBATION_MS: u64 = REDIAL_MS + 4 * MAX_ROUND_TRIP_MS + 100;

/// Two processes ran at once if one sealed a tick this long after the other started.
const OVERLAP_TICKS: u64 = 5;

/// A process, and the last tick that it was heard to seal.
#[derive(Clone, Copy, Debug)]
struct Speaker {
    process: Process,
    log: LogId,
    through: Tick,
}

impl Speaker {
    fn overlaps(self, other: Self) -> bool {
        let (older, newer) =
            if self.process.boot_tick <= other.process.boot_tick { (self, other) } else { (other, self) };
        older.through >= newer.process.boot_tick + OVERLAP_TICKS
    }

    /// Whether a leader has believed another process while this one was running.
    fn is_passed_over(self, mark: Option<&HighWaterMark>) -> bool {
        mark.is_some_and(|mark| {
            mark.incarnation != self.process.incarnation
                && mark.tick >= self.process.boot_tick + OVERLAP_TICKS
        })
    }
}

/// One coordinator's knowledge of the processes that use one site's name.
#[derive(Clone, Debug, Default)]
pub(super) struct Identity {
    incumbent: Option<Speaker>,
    /// The last other process that was heard, and not believed.
    challenger: Option<Speaker>,
    /// Whether the incumbent's link to this coordinator closed, and it has not been heard since.
    has_hung_up: bool,
    /// Whether the leader counts it as missing.
    is_missing: bool,
    is_linked: bool,
    /// When a link last took the place of one that was up.
    displaced_ms: Option<u64>,
    /// The process that last spoke on the direct link.
    link_holder: Option<u64>,
    /// When a challenger was first heard, since the incumbent last was.
    challenged_ms: Option<u64>,
    /// Whether the last process to speak started on all of the marked log, as after a power loss.
    has_whole_log: bool,
    /// The last tick at which two processes are known to have been running.
    duplicate_through: Option<Tick>,
    /// When the younger of two such processes was last believed in place of the older, whose input is then lost.
    superseded_at: Option<Tick>,
}

impl Identity {
    pub fn handle_link(&mut self, now: Now, up: bool) {
        if up && self.is_linked {
            // Whoever held the link may be the incumbent, and must be given the time to dial again.
            (self.displaced_ms, self.challenged_ms) = (Some(now.steady_ms), None);
        }
        self.is_linked = up;
        let holder = self.link_holder.take();
        self.has_hung_up |= !up && holder.is_some() && holder == self.incumbent_id();
    }

    /// The leader has given up on the incumbent. That counts only once it has had the time to dial again, since another
    /// process may have caused it by taking the link just before a heartbeat.
    pub fn handle_missing(&mut self, now: Now) {
        self.is_missing |= self.displaced_ms.is_none_or(|ms| now.steady_ms >= ms + PROBATION_MS);
    }

    /// Starts a challenger's probation afresh, unless it looks just like a restart. Otherwise a failover would add a
    /// second probation to the first. See `a_site_that_lost_power_just_before_a_failover_serves_one_probation`.
    /// Also gives way to the leader's choice of process.
    pub fn stand_by(&mut self, mark: Option<&HighWaterMark>) {
        self.challenged_ms.take_if(|_| !self.has_whole_log);
        self.incumbent.take_if(|known| known.is_passed_over(mark));
    }

    /// Takes a timely report, and says whether it counts. `mark` names the process that a
    /// leader has believed already, and `started_ms` is when this coordinator began to take links.
    pub fn admit(
        &mut self,
        now: Now,
        report: &Report,
        is_direct: bool,
        mark: Option<&HighWaterMark>,
        started_ms: u64,
    ) -> bool {
        let id = report.process.incarnation;
        let mut speaker = Speaker { process: report.process, log: report.log, through: report.through };
        // Two challengers are duplicates of each other, even if the incumbent is long gone.
        if let Some(other) =
            self.challenger.filter(|other| other.process.incarnation != id && other.overlaps(speaker))
        {
            self.duplicate_through = self.duplicate_through.max(Some(other.through.min(speaker.through)));
        }
        if is_direct {
            self.link_holder = Some(id);
        }
        self.has_whole_log =
            mark.is_some_and(|mark| mark.log == report.log && mark.position <= report.process.boot_position);
        let is_marked = mark.map(|mark| mark.incarnation == id);
        // Processes that take each other's links also make the site miss its deadlines, so missing is not enough.
        let is_silent = |known: Speaker| known.through.end_ms() + 2 * PROBATION_MS < now.unix_ms;
        let is_gone = self.is_missing && self.incumbent.is_none_or(is_silent);
        let is_believed = match self.incumbent {
            Some(known) if known.process.incarnation == id => {
                speaker = Speaker { through: known.through.max(speaker.through), ..known };
                true
            }
            Some(known) if known.overlaps(speaker) => {
                self.duplicate_through = self.duplicate_through.max(Some(known.through.min(speaker.through)));
                let takes_over = is_marked != Some(true) && (is_gone || self.outlasts_probation(now));
                if takes_over && known.process.boot_tick < speaker.process.boot_tick {
                    self.superseded_at = Some(speaker.through);
                }
                takes_over || is_marked == Some(true)
            }
            // A last message of a process that has been replaced.
            Some(known) if speaker.process.boot_tick < known.process.boot_tick => return false,
            Some(_) => {
                // A link also closes when it is cut. So that is enough only for what looks just like a restart.
                let has_restarted = self.has_hung_up && (self.has_whole_log || mark.is_none());
                has_restarted || is_gone || is_marked == Some(true) || self.outlasts_probation(now)
            }
            None => {
                // The marked process has been dialing since this coordinator started, if it is alive. But one that ran
                // beside this process may only be cut off from here.
                let had_time = self.displaced_ms.is_none()
                    && now.steady_ms >= started_ms + PROBATION_MS
                    && !speaker.is_passed_over(mark);
                had_time || is_gone || is_marked != Some(false) || self.outlasts_probation(now)
            }
        };
        if is_believed {
            (self.incumbent, self.challenged_ms) = (Some(speaker), None);
            (self.has_hung_up, self.is_missing) = (false, false);
            self.challenger.take_if(|other| other.process.incarnation == id);
        } else {
            self.challenger = Some(speaker);
        }
        is_believed
    }

    /// Whether a challenger is waiting to be believed, or has only just become believable.
    pub fn is_challenged(&self, now: Now) -> bool {
        self.challenged_ms.is_some_and(|ms| now.steady_ms < ms + 2 * PROBATION_MS)
    }

    /// The last process that was not believed, and its log.
    pub fn challenger(&self) -> Option<(Process, LogId)> {
        self.challenger.map(|other| (other.process, other.log))
    }

    pub fn duplicate_through(&self) -> Option<Tick> {
        self.duplicate_through
    }

    pub fn superseded_at(&self) -> Option<Tick> {
        self.superseded_at
    }

    fn incumbent_id(&self) -> Option<u64> {
        self.incumbent.map(|known| known.process.incarnation)
    }

    fn outlasts_probation(&mut self, now: Now) -> bool {
        // An old challenge was another process's, or this coordinator has been cut off since and heard neither.
        if !self.is_challenged(now) {
            self.challenged_ms = None;
        }
        now.steady_ms >= *self.challenged_ms.get_or_insert(now.steady_ms) + PROBATION_MS
    }
}

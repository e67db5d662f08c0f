//! Noticing that a site's log has lost acknowledged input, by holding its reports against a high-water mark.

use crate::message::{LogRepair, Process, Report};
use crate::store::HighWaterMark;
use crate::{Epoch, LogId, Tick};

/// A process's first report may be of a tick that is this long before its start, since it seals the last few again.
const RESEALED_TICKS: u64 = 30;

/// What is known of one site's log.
#[derive(Clone, Debug, Default)]
pub(super) struct LogIntegrity {
    mark: Option<HighWaterMark>,
    /// A log that is shorter than its mark, and must be given a new id.
    rolled_back: Option<LogId>,
    /// The last such log, even once it has its new id, and the tick before which its batches were those of the lost disk.
    pub replaced: Option<(LogId, Tick)>,
    /// An operator has given up the input that was lost up to this tick.
    pub accepted_through: Option<Tick>,
}

impl LogIntegrity {
    pub fn new(mark: Option<HighWaterMark>) -> Self {
        Self { mark, ..Self::default() }
    }

    pub fn mark(&self) -> Option<HighWaterMark> {
        self.mark
    }

    /// The last tick of the input that is lost, unless that has been accepted.
    pub fn lost_through(&self) -> Option<Tick> {
        self.mark?.lost_through.filter(|tick| Some(*tick) > self.accepted_through)
    }

    /// Input up to this tick may be lost.
    pub fn note_loss(&mut self, tick: Tick) {
        self.mark.iter_mut().for_each(|mark| mark.lost_through = mark.lost_through.max(Some(tick)));
    }

    /// Holds a report against the mark, and raises the mark. True if it shows a process, a log or a loss that the
    /// next leader must know of.
    pub fn check(&mut self, report: &Report) -> bool {
        let Report { log, position, through, process, .. } = *report;
        let Process { incarnation, tenure, .. } = process;
        let fresh =
            HighWaterMark { log, position, tick: through, incarnation, tenure, ..HighWaterMark::default() };
        let known = *self.mark.get_or_insert(fresh);
        // A standby that wakes relays old reports, which may name the log as it was before it was renamed.
        if incarnation == known.incarnation && through <= known.tick {
            return false;
        }
        let unheard = process.unheard_start.into_iter().chain(process.later_starts.iter());
        let since_mark = unheard.filter(|start| start.tick > known.tick);
        let boot_position = since_mark.map(|start| start.position).fold(process.boot_position, u64::min);
        let started_short = incarnation != known.incarnation && boot_position < known.position;
        let has_shrunk = through > known.tick && position < known.position;
        let is_older = started_short || has_shrunk || has_forked(process, known);
        let rolled_back = log == known.log && is_older;
        // A member that renames its log for damage reports that loss itself, for as long as its partner has not made it good.
        let is_same_disk = process.last_heard.is_some_and(|last| last.incarnation == known.incarnation);
        let is_own_loss = tenure > Epoch(0)
            && tenure == known.tenure
            && incarnation != known.incarnation
            && is_same_disk
            && !is_older
            && process.lost_through > Tick(0);
        let mut lost_through = known.lost_through;
        if rolled_back || (log != known.log && !is_own_loss) {
            // The log may have taken input right up to the start of this process, unless an earlier one was told better.
            let is_dated = !rolled_back && (known.tick..process.boot_tick).contains(&process.lost_through);
            let tick = if is_dated { process.lost_through } else { process.boot_tick.max(known.tick) };
            lost_through = lost_through.max(Some(tick));
        }
        self.rolled_back = rolled_back.then_some(log);
        if rolled_back {
            self.replaced = Some((log, process.boot_tick.min(through + 1)));
        }
        // A rolled-back log keeps its old mark until it is renamed, so that the next leader sees the same.
        let advances = !rolled_back && (log != known.log || through > known.tick);
        let mark = HighWaterMark { lost_through, ..if advances { fresh } else { known } };
        self.mark = Some(mark);
        (mark.incarnation, mark.log, mark.lost_through) != (known.incarnation, known.log, known.lost_through)
    }

    /// What the process must put right. A loss is passed on unless the site has `reported` one or no rule reaches back to it,
    /// so that it stays known even if the store is lost next. So is the acceptance of a loss that it has reported.
    pub fn repair(&self, incarnation: u64, reported: Option<Tick>, reach_ticks: u64) -> Option<LogRepair> {
        let mark = self.mark?;
        let lost_through =
            self.lost_through().filter(|tick| reported.is_none() && mark.tick < *tick + reach_ticks);
        let accepted_through =
            self.accepted_through.filter(|accepted| reported.is_some_and(|lost| lost <= *accepted));
        let is_needed = self.rolled_back.is_some() || lost_through.or(accepted_through).is_some();
        is_needed.then_some(LogRepair {
            incarnation,
            renew: self.rolled_back,
            lost_through,
            accepted_through,
        })
    }
}

/// Whether the process that the mark names never ran on the disk that this one has started from. It was a clone, and what
/// it acknowledged is on its own disk. See `a_restart_after_a_clone_was_believed_is_a_loss_however_long_the_log_is`.
fn has_forked(process: Process, known: HighWaterMark) -> bool {
    // The marked one may have died before it could note that it was heard.
    let may_be_unnoted = process.unheard_start.is_some_and(|start| start.tick <= known.tick + RESEALED_TICKS);
    // A mark that is older than the disk's last process says nothing of what came after that.
    let is_other = process
        .last_heard
        .is_some_and(|last| last.incarnation != known.incarnation && last.boot_tick <= known.tick);
    process.incarnation != known.incarnation && is_other && !may_be_unnoted
}

//! A full disk. Records that only an audit could need give way to new ones: first those that a checkpoint has,
//! and if the disk is still full, the others.

use std::io;
use std::path::Path;

use safezone_protocol::MachineTime;
use safezone_protocol::clock::SiteClock;
use safezone_rules::{Rule, RuleSet};

use super::Writer;
use crate::log::{Place, RECORD_TICKS, Segment};
use crate::sequencer::CATCH_UP_TICKS;
use crate::state::StateFile;
use crate::{files, lock};

pub const LOG_DIR: &str = "log";

impl Writer {
    pub(super) fn make_room(&mut self) {
        let before = lock(&self.shared.catalog).removed;
        self.remove_old_segments(0, self.last_removable_position());
        if lock(&self.shared.catalog).removed == before {
            self.remove_old_segments(0, u64::MAX);
        }
    }
}

/// Saves that the batches up to `last` are meant to go, and has them removed.
///
/// Where files are copied on write, even that save needs room, so on a full disk it comes second. If the site dies
/// between the two, its next start reports a loss, which is the safe mistake.
pub(super) fn note_removal(
    state: &mut StateFile,
    last: Place,
    remove: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let mut save = || state.save(|state| state.removed = Some(last));
    match save() {
        Err(error) if files::is_full(&error) => remove().and_then(|()| save()),
        saved => saved.and_then(|()| remove()),
    }
}

/// A start must save the state. If the disk is too full for that, removes the segments whose names show them to be old.
pub(super) fn make_room_to_start(
    data: &Path,
    rules: &RuleSet,
    state: &mut StateFile,
    clock: &SiteClock,
    machine: MachineTime,
) -> io::Result<()> {
    if !state.save(|_| ()).is_err_and(|error| files::is_full(&error)) {
        return Ok(());
    }
    // A guess of the time may be ahead, so it counts only as far as the last process had come.
    let is_sure = clock.is_confirmed() || crate::clock::guess(state.get(), machine).1;
    let now = clock.clock().read(machine).tick();
    let now = if is_sure { now } else { now.min(state.get().open) };
    let reach = rules.rules().iter().map(Rule::span_ticks).max().unwrap_or(0);
    let needed = now - reach.min(RECORD_TICKS) - 2 * CATCH_UP_TICKS;
    let segments = Segment::list(&data.join(LOG_DIR))?;
    // A segment ends before the next begins.
    let count = segments.iter().skip(1).take_while(|next| next.first.tick < needed).count();
    let Some(next) = segments.get(count).filter(|_| count > 0) else { return Ok(()) };
    tracing::warn!(segments = count, "the disk is full, so records that were kept for audits are removed");
    note_removal(state, Place { position: next.first.position - 1, ..next.first }, || {
        segments[..count].iter().try_for_each(Segment::remove)?;
        next.sync_directory()
    })
}

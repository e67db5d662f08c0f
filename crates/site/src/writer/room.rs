//! A full disk. Records that only an audit could need give way to new ones: first those that a checkpoint has,
//! and if the disk is still full, the others.

use std::io;
use std::path::Path;

use safezone_protocol::clock::SiteClock;
use safezone_protocol::{MachineTime, Tick};
use safezone_rules::{Rule, RuleSet};

use super::Writer;
use super::maintenance::{logged_rules, own_rules};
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
            self.mirror.iter().for_each(|mirror| mirror.show_lack(true));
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
    remove_by_names(data, [rules], state, now).map(drop)
}

/// The same for a standby, which knows the time only if it has `promised` a tick. Gives the last batch that it has removed.
pub fn give_up_audit_records(
    data: &Path,
    state: &mut StateFile,
    promised: Option<Tick>,
) -> io::Result<Option<Place>> {
    // While it catches up, the log may have newer rules than their file.
    let logged =
        logged_rules(data)?.and_then(|source| RuleSet::parse(&String::from_utf8_lossy(&source)).ok());
    let own = own_rules(data, state.get()).ok().flatten();
    let newest = Segment::list(&data.join(LOG_DIR))?.last().map(|segment| segment.first.tick);
    let now = promised.or(newest).unwrap_or_default();
    remove_by_names(data, logged.iter().chain(&own), state, now)
}

fn remove_by_names<'a>(
    data: &Path,
    rules: impl IntoIterator<Item = &'a RuleSet>,
    state: &mut StateFile,
    now: Tick,
) -> io::Result<Option<Place>> {
    let reach =
        rules.into_iter().flat_map(RuleSet::rules).map(Rule::span_ticks).max().unwrap_or(RECORD_TICKS);
    let needed = now - reach.min(RECORD_TICKS) - 2 * CATCH_UP_TICKS;
    let segments = Segment::list(&data.join(LOG_DIR))?;
    // A segment ends before the next begins.
    let count = segments.iter().skip(1).take_while(|next| next.first.tick < needed).count();
    let Some(next) = segments.get(count).filter(|_| count > 0) else { return Ok(None) };
    tracing::warn!(segments = count, "the disk is full, so records that were kept for audits are removed");
    let last = Place { position: next.first.position - 1, ..next.first };
    note_removal(state, last, || {
        segments[..count].iter().try_for_each(Segment::remove)?;
        next.sync_directory()
    })?;
    Ok(Some(last))
}

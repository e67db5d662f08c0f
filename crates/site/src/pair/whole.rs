//! Whether a member that returns has all that the active one lost, so that the loss ends once those batches count again.
//!
//! It says so in `log.strays/whole`, which has the last tick of that loss. The file is written after the batches that it
//! stands for, and is read before them.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use safezone_protocol::{TICK_MS, Tick};

use super::strays::{self, Lack};
use crate::log::{Segment, frame};
use crate::shared::Shared;
use crate::state::State;
use crate::{files, lock};

fn path(data: &Path) -> PathBuf {
    data.join(strays::DIR).join("whole")
}

/// The loss that the active member awaits, if this directory has every batch of its holes.
pub fn holes_filled(data: &Path, sent: &State) -> io::Result<Option<Tick>> {
    // Beyond where the logs parted, this one has other batches at the same positions.
    let is_shared = |hole: &RangeInclusive<u64>| sent.parted.is_none_or(|(_, shared)| *hole.end() <= shared);
    let awaited = sent.awaited.as_ref().filter(|it| !it.holes.is_empty() && it.holes.iter().all(is_shared));
    let Some(awaited) = awaited else { return Ok(None) };
    let mut segments = strays::log_from(data, awaited.holes.iter().map(|hole| *hole.start()).min())?;
    if strays::are_saved(data) {
        segments.extend(Segment::list(&data.join(strays::DIR))?);
    }
    let spans = strays::spans_of(&segments, |group| strays::is_in(&awaited.holes, group))?;
    Ok(awaited.holes.iter().all(|hole| cover(&spans, hole)).then_some(awaited.through))
}

/// The loss of these batches, if they are all from where the active member went on alone to the `last` that this one confirmed.
pub fn end_filled(sent: &State, lack: &Lack, last: u64) -> Option<Tick> {
    let (_, shared) = sent.parted.filter(|_| !sent.may_have_parted_earlier)?;
    let first = lack.spans.iter().map(|span| *span.start()).min()?.min(shared + 1);
    let last = lack.spans.iter().map(|span| *span.end()).fold(last, u64::max);
    cover(&lack.spans, &(first..=last)).then_some(lack.through)
}

fn cover(spans: &[RangeInclusive<u64>], positions: &RangeInclusive<u64>) -> bool {
    let mut spans = spans.to_vec();
    spans.sort_by_key(|span| *span.start());
    let step =
        |next: u64, span: &RangeInclusive<u64>| if span.contains(&next) { span.end() + 1 } else { next };
    spans.iter().fold(*positions.start(), step) > *positions.end()
}

/// Durably notes which loss this member makes good, if any.
pub fn save(data: &Path, through: Option<Tick>) -> io::Result<()> {
    files::create_dir(&data.join(strays::DIR))?;
    match through {
        Some(through) => frame::write_file(&path(data), &through),
        None => files::remove_if_present(&path(data)).and_then(|()| files::sync_parent(&path(data))),
    }
}

pub fn read(data: &Path) -> Option<Tick> {
    frame::read_file(&path(data))
}

/// Ends a loss whose batches an engine has taken again. Until they are in a sealed tick, its sums still lack them.
pub async fn make_good(shared: &Shared, through: Tick) {
    let stamp = lock(&shared.core).sequencer.last_stamp();
    while Some(Tick(shared.metrics.sealed_tick.get().cast_unsigned())) < stamp {
        tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
    }
    shared.inbox.ask(|requests| requests.made_good = Some(through));
}

//! The log: every acknowledged batch's declared fields, in checksummed segments.
//! `docs/internals/site.md` has the format.

pub mod columns;
pub mod format;
pub mod frame;
mod misread;
pub mod reached;
pub mod reread;
pub mod scrub;
mod segment;
mod translate;

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use format::{BatchGroup, Header, Logged};
pub use misread::{FILE as MISREAD_FILE, Misread};
use safezone_protocol::Tick;
use safezone_rules::RuleSet;
pub use segment::{Place, Segment};
pub use translate::Translation;

use crate::mirror::Mirror;
use crate::sequencer::Unsynced;
pub use crate::window::RECORD_TICKS;
use crate::{files, lock, watchdog};

/// A segment is read whole, so this is also the memory that a restart or an audit takes.
const SEGMENT_BYTES: u64 = 4 << 20;
/// A quiet site closes its segments too, so that old records are removed.
const SEGMENT_TICKS: u64 = 600;

#[cfg(test)]
thread_local! {
    /// So many of the next syncs and repairs fail.
    pub static FAILURES: std::cell::Cell<u32> = const { std::cell::Cell::new(0) };
}

#[cfg(test)]
fn fail_if_told() -> io::Result<()> {
    match FAILURES.replace(FAILURES.get().saturating_sub(1)) {
        0 => Ok(()),
        _ => Err(io::Error::other("the disk failed")),
    }
}

/// What the log holds. Readers take a copy.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// Oldest first.
    pub segments: VecDeque<Segment>,
    /// The last batch that was removed for its age.
    pub removed: Option<Place>,
    /// The positions that are known to be damaged or gone, each with the tick that their loss was reported under.
    pub holes: Vec<(Tick, RangeInclusive<u64>)>,
}

impl Catalog {
    /// The tick to report a hole under. An operator accepts a loss by its tick, so a new one gets at least `earliest`.
    fn date_hole(&mut self, tick: Tick, hole: RangeInclusive<u64>, earliest: Tick) -> Tick {
        let known = self.holes.iter().find(|(_, it)| it.contains(hole.start()) && it.contains(hole.end()));
        known.map(|(tick, _)| *tick).unwrap_or_else(|| {
            self.holes.push((tick.max(earliest), hole));
            tick.max(earliest)
        })
    }

    /// The last batch that it holds or has removed.
    fn position(&self) -> u64 {
        self.segments.back().map(|segment| segment.last).or(self.removed).unwrap_or_default().position
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes).sum()
    }

    /// The segments that may hold batches of these ticks.
    pub fn segments_of(&self, ticks: &Range<Tick>) -> impl DoubleEndedIterator<Item = &Segment> {
        self.segments.iter().filter(|it| it.last.tick >= ticks.start && it.first.tick < ticks.end)
    }

    /// Whether batches are missing between two segments, and may have been of these ticks.
    pub fn has_hole_in(&self, ticks: &Range<Tick>) -> bool {
        let mut before = self.removed.unwrap_or_default();
        self.segments.iter().filter(|segment| segment.bytes > 0).any(|Segment { first, last, .. }| {
            let before = std::mem::replace(&mut before, *last);
            first.position > before.position + 1 && before.tick < ticks.end && first.tick >= ticks.start
        })
    }

    /// The last batch of the segments that should go: those that end before `keep_from`, and, while the log is
    /// larger than `max_bytes`, those that end before `need_from`. None goes that has a batch after `position`.
    pub fn removable(
        &self,
        keep_from: Tick,
        need_from: Tick,
        max_bytes: u64,
        position: u64,
    ) -> Option<Place> {
        let mut bytes = self.bytes();
        let old = self.segments.iter().take_while(|segment| {
            let limit = if bytes > max_bytes { need_from } else { keep_from };
            bytes -= segment.bytes;
            segment.last.tick < limit && segment.last.position <= position
        });
        old.last().map(|segment| segment.last)
    }
}

/// The end of the log that is written.
#[derive(Debug)]
pub struct Log {
    dir: PathBuf,
    catalog: Arc<Mutex<Catalog>>,
    open: Option<Open>,
    /// The segment that a failed write may have left bytes in, as it was before.
    spoiled: Option<Segment>,
    /// Whether those bytes are a whole group, which a restart would take for acknowledged.
    is_spoiled_by_whole_group: bool,
    buffer: Vec<u8>,
    mirror: Option<Arc<Mirror>>,
}

#[derive(Debug)]
struct Open {
    file: File,
    segment: Segment,
    rules: Arc<RuleSet>,
}

impl Log {
    /// Goes on after the segments in `catalog`. It never appends to one of them.
    pub fn new(dir: PathBuf, catalog: Arc<Mutex<Catalog>>) -> Self {
        let (open, spoiled, buffer, mirror) = Default::default();
        Self { dir, catalog, open, spoiled, is_spoiled_by_whole_group: false, buffer, mirror }
    }

    /// Has what it holds, and each later change, shown to a partner.
    pub fn mirrored_to(self, mirror: Option<Arc<Mirror>>) -> Self {
        mirror.iter().for_each(|mirror| mirror.show_log(lock(&self.catalog).position()));
        Self { mirror, ..self }
    }

    /// Writes a group and syncs it. After an error, nothing more is written until [`Self::repair`] succeeds.
    pub fn append(
        &mut self,
        stamp: &Unsynced,
        rules: &Arc<RuleSet>,
        batches: Vec<Logged<'_>>,
    ) -> io::Result<()> {
        assert!(self.spoiled.is_none(), "the log must be repaired first");
        let (tick, span) = (stamp.tick(), stamp.span());
        let mirror = self.mirror.clone();
        let _watched = watchdog::watch();
        self.buffer.clear();
        let mut open = match self.open.take().filter(|open| open.takes(tick, rules)) {
            Some(open) => open,
            None => self.create(Place { tick, position: span.first }, rules)?,
        };
        BatchGroup { tick, first: span.first, batches }.put(&mut self.buffer);

        let is_new = open.segment.bytes == 0;
        let written = open.file.write_all(&self.buffer);
        let is_whole = written.is_ok();
        // The two disks sync side by side. A process that is killed is never behind its partner.
        if let Some(mirror) = mirror.as_ref().filter(|_| is_whole) {
            mirror.show_group(open.segment.first, open.segment.bytes + self.buffer.len() as u64, span.last);
        }
        let written = written.and_then(|()| open.file.sync_data());
        #[cfg(test)]
        let written = written.and_then(|()| fail_if_told());
        if let Err(error) = written.and_then(|()| if is_new { open.segment.sync_directory() } else { Ok(()) })
        {
            (self.spoiled, self.is_spoiled_by_whole_group) = (Some(open.segment), is_whole);
            return Err(error);
        }
        open.segment.last = Place { tick, position: span.last };
        open.segment.bytes += self.buffer.len() as u64;
        self.publish(&open.segment, is_new);
        if self.is_paired() {
            reached::note(files::parent(&self.dir), span.last);
        }
        self.open = Some(open);
        Ok(())
    }

    /// Durably removes whatever a failed write left, so that a restart cannot find a batch that was refused.
    /// Says whether there had been one.
    pub fn repair(&mut self) -> io::Result<bool> {
        #[cfg(test)]
        self.spoiled.as_ref().map_or(Ok(()), |_| fail_if_told())?;
        self.spoiled.as_ref().map_or(Ok(()), Segment::trim)?;
        if let Some(mirror) = self.mirror.as_ref().filter(|_| self.spoiled.is_some()) {
            mirror.show_log(lock(&self.catalog).position());
            mirror.wait()?;
        }
        self.is_spoiled_by_whole_group = false;
        Ok(self.spoiled.take().is_some())
    }

    /// Whether a start could find the group whose write failed. A cut that is not synced can be undone by a power loss.
    pub fn may_hold_failed_group(&self) -> bool {
        self.is_spoiled_by_whole_group
    }

    /// Removes the segments up to a batch. The caller has saved that they were meant to go.
    pub fn remove_through(&mut self, last: Place) -> io::Result<()> {
        self.open.take_if(|open| open.segment.first.position <= last.position);
        let old: Vec<Segment> = {
            let mut catalog = lock(&self.catalog);
            catalog.removed = Some(last);
            let count = catalog.segments.partition_point(|segment| segment.first.position <= last.position);
            catalog.segments.drain(..count).collect()
        };
        old.iter().try_for_each(Segment::remove)
    }

    fn is_paired(&self) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| mirror.tenure().0 > 0)
    }

    fn create(&mut self, first: Place, rules: &Arc<RuleSet>) -> io::Result<Open> {
        let segment = Segment::new(&self.dir, first);
        let file = File::create(&segment.path).inspect_err(|_| self.spoiled = Some(segment.clone()))?;
        let number = if self.is_paired() { rand::random() } else { 0 };
        Header::of(rules).put_numbered(&mut self.buffer, number);
        Ok(Open { file, segment, rules: Arc::clone(rules) })
    }

    fn publish(&self, segment: &Segment, is_new: bool) {
        let mut catalog = lock(&self.catalog);
        match catalog.segments.back_mut() {
            Some(last) if !is_new => (last.last, last.bytes) = (segment.last, segment.bytes),
            _ => catalog.segments.push_back(segment.clone()),
        }
    }
}

impl Open {
    fn takes(&self, tick: Tick, rules: &Arc<RuleSet>) -> bool {
        Arc::ptr_eq(rules, &self.rules)
            && self.segment.bytes < SEGMENT_BYTES
            && tick < self.segment.first.tick + SEGMENT_TICKS
            && files::is_in_place(&self.file, &self.segment.path, self.segment.bytes)
    }
}
